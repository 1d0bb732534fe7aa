"""A sharded rollup gives the bits that a scan gives, as its table changes and its segments go.

A chunk spans seven and a half hours, the first from 21:10 on 22 October. So the days' blocks are
chunks 0, 1 to 3, 4 to 6, 7 to 9, and 10 to 11.
"""

import random
from itertools import product

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model import costs
from foresum.model.synopses.rollup import WHOLE, Bins
from foresum.model.table import Column
from foresum.model.units import shards_in
from foresum.sql import read_expressions
from foresum.synopses.census import census
from foresum.synopses.rollups.bins import bins_of, key_sql
from foresum.synopses.rollups.forgetting import quoting, trimmed, without
from foresum.synopses.shards import access
from foresum.synopses.shards.rollups.layout import Timeline
from foresum.synopses.shards.rollups.placing import grouped
from tests.rollups.rig import COLUMNS, ROWS
from tests.rollups.sharded_rig import TUNING, ShardedRig
from tests.rollups.test_answers import ALL, FILTERS, GROUPS, KEYS, OUTPUTS

FLOATS = ["score > 2", "score * 4 <= 37", "score BETWEEN -1.5 AND 0", "score = 0", "score > 0.1"]
RAGGED = ["ts >= '2026-10-23 09:41'", "ts < '2026-10-25 23:07:01'"]
SPEND = "SELECT colour, sum(price), avg(score), count(micros) FROM t GROUP BY 1"


@pytest.fixture
def rig(tmp_path, monkeypatch):
    return ShardedRig(tmp_path, monkeypatch)


def test_random_queries_keep_their_bits(rig):
    rig.store_sharded(
        rig.sharded(KEYS),
        rig.sharded(KEYS, "zoned", 3600),
        rig.sharded("colour paid", "", WHOLE),
        rig.sharded(f"{KEYS} score", "ts", 3600),
    )
    chance, served = random.Random(1), []
    for _ in range(200):
        conditions = chance.sample(FILTERS + FLOATS + RAGGED, chance.randrange(3))
        where = " AND ".join(f"({each})" for each in conditions) or "true"
        outputs = chance.choice([*OUTPUTS, "count_if(score >= 8), sum(price) FILTER (score < -3)"])
        items = ", ".join([*chance.sample(GROUPS, chance.randrange(3)), outputs])
        zone = chance.choice(["UTC", "UTC", "Europe/London", "Asia/Kolkata"])
        sql = f"SELECT {items} FROM t WHERE {where} GROUP BY ALL"
        served.append(len(rig.check_totals(sql, zone)))
    assert served.count(12) > 60
    assert sum(0 < count < 12 for count in served) > 30


def test_what_is_served(rig):
    rig.store_sharded(rig.sharded(f"{KEYS} score"))
    for outputs in OUTPUTS:
        assert rig.check_totals(f"SELECT paid, {outputs} FROM t GROUP BY ROLLUP (paid)") == ALL
    joined = "SELECT town, avg(score) FROM t JOIN shops ON shops.shop = t.shop GROUP BY 1"
    assert rig.check_totals(joined) == ALL
    for where, chunks in {
        "ts >= '2026-10-24'": range(3, 12),
        "ts >= '2026-10-24 09:41'": range(7, 12),
        "ts >= '2026-10-23 09:41' AND ts < '2026-10-26 03:00'": range(4, 10),
        "score * 4 > 37": ALL,
        "score > 17": (),
        "score > 0.1": (),
        "score + 1 > 2": (),
        "hour(ts) = 3": (),
    }.items():
        assert rig.check_totals(f"SELECT sum(price) FROM t WHERE {where}") == set(chunks), where


def test_it_follows_new_rewritten_and_removed_files(rig):
    rig.store_sharded(rig.sharded("colour paid"))
    rig.write(12, COLUMNS, ROWS)
    (rig.data / "002.parquet").unlink()
    rig.write(5, COLUMNS.replace("- 200", "- 300"), ROWS + 1)
    rig.follow()
    assert rig.check_totals(SPEND) == {0, 7, 8, 9, 10, 11}
    (kept,) = rig.keep()
    assert rig.check_totals(SPEND) == set(rig.table.everything)
    assert sum(len(span.chunks) for span in kept.spans) == len(rig.table.chunks)


def test_small_spans_become_one(rig):
    rig.store_sharded(rig.sharded("colour paid"))
    counts = []
    for number in range(12, 22):
        rig.write(number, COLUMNS, ROWS)
        counts.append(len(rig.keep()[0].spans))
    assert min(counts[1:]) < counts[0] < max(counts) <= 10
    assert len(rig.check_totals(SPEND)) == 22


def test_a_lost_segment_is_made_again(rig):
    (first,) = rig.store_sharded(rig.sharded("colour paid"))
    sharding, lost = rig.synopsis.shards.sharding, first.spans[0]
    rig.store.remove(sharding.segment_id(lost.name, lost.homes[0][0]))
    (second,) = rig.keep()
    assert first.spans[0] not in second.spans and first.spans[1] in second.spans
    assert rig.check_totals(SPEND) == ALL
    count = sum(len(span.shards_of(sharding)) for span in second.spans)
    assert census(rig.synopsis)["sharded rollups"] == (count, second.size, 12)


def test_a_job_reads_only_the_few_shards_that_have_its_days(rig):
    def shards(where):
        path = rig.check_shards(f"SELECT sum(price) FROM t WHERE {where}")
        return set(range(8)) - set(shards_in(path.blank.chunks) if path.blank else ())

    rig.store_sharded(replace(rig.sharded(f"{KEYS} score", "ts", 3600), dealt=0.7))
    days = [
        shards(f"ts >= '2026-10-{day} 06:00' AND ts < '2026-10-{day} 18:00'") for day in (23, 25)
    ]
    assert all(0 < len(own) <= 2 for own in days) and days[0].isdisjoint(days[1])
    assert len(shards("ts >= '2026-10-23 09:41'")) == 8


def test_it_takes_a_job_from_the_chunks_rollup_only_if_that_is_vast(rig, monkeypatch):
    rig.store_rollups(rig.rollup("colour paid"))
    rig.store_sharded(rig.sharded("colour paid"))
    assert rig.synopsis.packs and not rig.check_totals(SPEND)
    monkeypatch.setattr(costs, "ROLLUP_ROW_CPU", 1.0)
    monkeypatch.setattr(access, "LEAST_UNDERCUT", 1e9)
    assert rig.check_totals(SPEND) == ALL


def test_a_block_has_as_few_segments_as_it_fills():
    groups = grouped([0.4, 0.4, 0.4, 2.5, 0.1, 0.0, 1.0])
    assert list(map(list, groups)) == [[0], [0], [1], [2, 3, 4], [5], [5], [6]]


def test_a_chunk_whose_totals_do_not_fit_is_left_to_the_shards(rig):
    rig.write(8, COLUMNS.replace("WHEN 77 THEN 'inf'::DOUBLE", f"WHEN {8 * ROWS} THEN 1e200"), ROWS)
    (kept,) = rig.store_sharded(rig.sharded("colour paid"))
    assert len(kept.refused) == 1
    assert rig.check_totals(SPEND) == set(rig.table.everything - kept.refused)


def test_one_that_proves_too_large_gives_way_to_the_next(rig):
    large, small = rig.sharded(f"{KEYS} score", "ts", 3600), rig.sharded("paid")
    sizes = [each.size for each in rig.store_sharded(large, small)]
    budget = 2 * (sizes[1] + sizes[0] / 2) / rig.table.sizes.sum()
    assert [each.name for each in rig.keep(replace(TUNING, sharded_budget=budget))] == [small.name]
    assert rig.keep(replace(TUNING, sharded_budget=0)) == ()


def test_a_changed_column_ends_those_that_use_it(rig):
    _, other = rig.store_sharded(rig.sharded("discount"), rig.sharded("colour"))
    rig.write(12, COLUMNS.replace("DECIMAL(4, 2)", "DECIMAL(9, 3)"), ROWS)
    rig.follow()
    assert rig.synopsis.shards.rollups == (other,)
    assert rig.check_totals(SPEND) == ALL


def test_a_stray_time_does_not_thin_the_other_blocks():
    starts = np.arange(24) * 21_600.0 + 1_800_057_600
    line = Timeline(
        Column("ts", "TIMESTAMP"),
        np.arange(24, dtype="u4"),
        np.full(24, 100),
        starts,
        starts + 21_599,
    )
    assert line.block_rows(86_400) == 400
    assert line._replace(starts=np.append(86_400, starts[1:])).block_rows(86_400) == 400


def test_a_purge_takes_those_that_quote_a_job(rig):
    (own,) = rig.store_sharded(rig.sharded("paid"))
    texts = {(each.argument, each.filter) for each in own.rollup.measures}
    assert quoting(rig.synopsis, texts) == {}
    found = quoting(rig.synopsis, set())
    assert found.keys() == {own.name}
    for rest in without(rig.synopsis, found.keys()), trimmed(rig.synopsis, found):
        assert 't."price" * t."shop"' not in repr(rest) and rest.shards.spans


@pytest.mark.parametrize("kind", ["DOUBLE", "FLOAT"])
def test_a_binned_float_compares_as_it_did(kind):
    engine, dtype = Engine(), np.float64 if kind == "DOUBLE" else np.float32
    edges = np.array([0, -0.0, 0.25, 0.5, 1, 2.5, 3, 4, 9.25, 16, 4096, np.inf], dtype)
    edges = np.append(edges, -edges)
    near = [np.nextafter(edges, dtype(end)) for end in (-np.inf, np.inf)]
    rows = pa.table({"x": pa.array([*np.concatenate([edges, *near]).tolist(), np.nan, None])})
    forms = ['t."x" {} {}', '4 * t."x" {} {}']
    numbers = ["0", "0.5", "(-0.25)", "2.5", "3", "(-3)", "37", "1e0", "4096", "(-4096)"]
    tests = [f.format(*rest) for f, *rest in product(forms, ["<", "<=", "=", ">"], numbers)]
    for test in [*tests, 't."x" BETWEEN 1 AND 2.5', 't."x" IN (0, 3)', 't."x" IS NULL']:
        bins = bins_of(read_expressions(engine, [test]), "x")
        for own in bins, bins | Bins("x", 2**-6, -8.0, 8.0):
            sources = (
                f"SELECT {x} AS x FROM (SELECT x::{kind} AS x FROM rows) t"
                for x in ("x", key_sql(Column("x", kind), [own]))
            )
            plain, binned = (
                engine.query(f"SELECT {test} FROM ({x}) t", rows=rows) for x in sources
            )
            assert plain == binned, test
    for test in ['t."x" > 0.1', 't."x" * 3 > 6', 't."x" > t."y"', 't."x" / 2 > 0', 't."x" > 5000']:
        assert bins_of(read_expressions(engine, [test]), "x") is None


@pytest.mark.parametrize("score", ["NULL", "0", "'-inf'", "'inf'", "'nan'"])
def test_days_in_which_a_measure_has_one_value_keep_their_bits(rig, score):
    others = COLUMNS.partition("if(paid,")[0]
    filled = f"NULL::BIGINT AS micros, 0::DECIMAL(12, 2) AS price, {score}::DOUBLE AS score"
    rig.store_sharded(rig.sharded("colour paid"))
    for number in 13, 14, 15:
        rig.write(number, others + filled, ROWS)
    rig.keep()
    calls = "count(micros), sum(micros), avg(price), sum(score), avg(score), count(score)"
    for start in "2026-10-27 06:10", "2026-10-24":
        assert rig.check_totals(f"SELECT paid, {calls} FROM t WHERE ts >= '{start}' GROUP BY 1")
