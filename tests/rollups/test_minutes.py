"""Old spans give up the seconds of their times, to make room for sharded rollups."""

import random

import pytest
from msgspec.structs import replace

from foresum.model.synopses.rollup import Demand, Footprint
from foresum.synopses.shards.building import spans
from foresum.synopses.shards.minutes import insisting
from tests.rollups.rig import COLUMNS, ROWS
from tests.rollups.sharded_rig import TUNING, ShardedRig
from tests.rollups.test_answers import ALL, FILTERS, GROUPS, OUTPUTS

UNEVEN = COLUMNS.replace(
    "to_seconds(n * 9) AS ts", "to_microseconds((n * 9e6 + hash(n) % 9e6)::BIGINT) AS ts"
)
FINER = [
    "ts >= '2026-10-23 04:40:02'",
    "ts < '2026-10-23 04:40:00.5'",
    "ts > TIMESTAMP '2026-10-23 11:00:07' - INTERVAL 1 HOUR",
    "ts <= '2026-10-23 09:41:00'",
    "ts >= '2026-10-23 09:41:00'",
    "second(ts) = 0",
    "ts = '2026-10-23 00:00:00'",
]


def job(*columns, rough=("ts", "zoned")):
    footprint = Footprint(("ts", "zoned", *columns), (), (), 1.0, 1.0, rough)
    return Demand("t", (), (), 1.0, (), footprint=footprint)


JOBS = [job("shop", "colour", "paid", "discount", "micros", "price", "score", "millis")] * 60


@pytest.fixture
def rig(tmp_path, monkeypatch):
    """Its budget is a twentieth short of what all its columns need."""
    rig = ShardedRig(tmp_path, monkeypatch)
    rig.fill(12, UNEVEN, ROWS)
    rig.keep(review=True, demands=JOBS)
    needed = 2 * sum(span.size for span in rig.synopsis.shards.spans)
    needed += sum(pack.size for pack in rig.synopsis.packs)
    rig.tight = replace(TUNING, total_budget=0.95 * needed / rig.table.sizes.sum())
    return rig


def coarse(rig):
    return {chunk for span in rig.synopsis.shards.spans if span.coarse for chunk in span.chunks}


def test_the_oldest_shed_their_seconds_first_and_answers_keep_their_bits(rig):
    rig.keep(rig.tight, review=True, demands=JOBS)
    shards, old = rig.synopsis.shards, {chunk.id for chunk in rig.table.chunks[:2]}
    assert old <= coarse(rig) and shards.design.lent
    assert all({*span.stored} == {*shards.design.columns} for span in shards.spans)

    def served(rest):
        path = rig.check_shards(f"SELECT {rest}")
        return set(path.chunks if path else ())

    assert (
        served("hour(ts), var_pop(price) FROM t WHERE ts >= '2026-10-22 21:41:00' GROUP BY 1")
        >= old
    )
    assert served("sum(price) FROM t WHERE ts >= '2026-10-22 21:41:07'") & old == {max(old)}
    assert not served("min(ts) FROM t") & old
    chance, counts = random.Random(1), []
    for _ in range(80):
        where = " AND ".join(f"({f})" for f in chance.sample(FILTERS + FINER, chance.randrange(3)))
        items = ", ".join([*chance.sample(GROUPS, chance.randrange(3)), chance.choice(OUTPUTS)])
        zone = chance.choice(["UTC", "UTC", "Europe/London", "Asia/Kolkata"])
        path = rig.check_shards(f"SELECT {items} FROM t WHERE {where or 'true'} GROUP BY ALL", zone)
        counts.append(len(path.chunks) if path else 0)
    assert counts.count(len(ALL)) > 20


def test_a_lost_coarse_segment_is_made_again_and_seconds_return_with_room(rig, monkeypatch):
    rig.keep(rig.tight, review=True, demands=JOBS)
    shards = rig.synopsis.shards
    rig.store.remove(shards.sharding.segment_id(shards.spans[0].name, 1))
    with monkeypatch.context() as patch:
        patch.setattr(spans, "is_to_deal_again", lambda *_: False)
        rig.keep(rig.tight)
    assert rig.synopsis.shards.spans[0] == shards.spans[0]
    assert len(rig.check_shards("SELECT ts::DATE, sum(price) FROM t GROUP BY 1").chunks) == 12
    assert spans.is_lacking(shards, replace(shards.spans[0], coarse=()))  # as 0.5.0 shed a time
    rig.keep()
    assert not coarse(rig)


def test_nothing_is_lent_once_jobs_need_the_seconds(rig):
    assert rig.synopsis.shards.design.lent
    for others in [job(rough=())] * 6, [insisting(rig.table, rig.synopsis, ["ts", "zoned"])]:
        rig.keep(review=True, demands=JOBS + others)
        assert not rig.synopsis.shards.design.lent
