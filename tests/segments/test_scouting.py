"""A top N is the same from its winners' rows as from all, or is not narrowed."""

import duckdb
import pytest

from foresum import fold
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.snapshot import Run
from foresum.model.units import units_of
from foresum.synopses.shards import scouting, segments
from tests.segments.rig import Sharded

ROWS = """
SELECT
    hash(i, 1) % 5000 AS user_id, nullif(hash(i, 2) % 3000, 7)::BIGINT * 1000003 AS site,
    'it''s ' || hash(i, 3) % 40 AS label, x, x::FLOAT AS single, (x * 1000)::BIGINT AS whole,
    x::DECIMAL(12, 3) AS money, -exp(x / 50) AS negative, least(x, 3) AS capped,
    if(i % 100_000 = 5, 'nan'::DOUBLE, x) AS wild, if(hash(i, 2) % 3000 = 7, x + 50, x) AS by_null,
    if(i % 3 = 0, x, NULL) AS sparse,
    make_timestamp(1_800_000_000_000_000 + (x * 1e12)::BIGINT) AS ts,
    DATE '2000-01-01' + (x * 100)::INT AS day, (i % 1000)::VARCHAR AS digits,
    nullif(floor(3000 ^ (hash(i, 5) % 1e6 / 1e6))::INT, 2) AS shop, abs(x * 1000)::BIGINT AS amount,
    if(i >= 450_000, 'new', floor(500 ^ (hash(i, 6) % 1e6 / 1e6))::VARCHAR) AS item
FROM (
    SELECT i, ln((1 + hash(i, 4) % 1e9) / 1e9) * if(i % 2, 9, -7) + (i = 450_001)::INT * 99 AS x
    FROM range({0}, {1}) t(i)
)"""


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    folder = tmp_path_factory.mktemp("scouting")
    for number, rows in enumerate([(0, 200_000), (200_000, 450_000), (450_000, 451_000)]):
        duckdb.execute(f"COPY ({ROWS.format(*rows)}) TO '{folder}/{number}.parquet'")
    return Sharded(folder, "user_id", sort_by={"site": 0.5})


def winners_and_all(events, select, order):
    """Gives both answers, or None if the read is not narrowed. The shards lack the last file."""
    sql = f"SELECT {select} FROM events GROUP BY ALL ORDER BY {order}"
    engine, plan, layout = events.engine, events.plan(sql), events.table.layout
    summaries = events.table.summaries
    if not (scouting.contest_of(plan) and scouting.is_safe(engine, plan, layout, summaries)):
        return None

    def run(spans, chunks, units, **changes):
        scan = events.scan(plan, spans=spans, chunks=ChunkSet(chunks), owns_keys=False, **changes)
        return Run(units, scan.state(events.shards))

    query, others = segments.Query(plan, layout, ("s0",), ChunkSet([0, 1])), []
    shelf = segments.shelf_of(engine, events.packs, "g")
    others.append(run(("s2",), [2], ChunkSet([2])))
    reports = [
        Run(units_of([shard]), scouting.scout(engine, shelf, query, [shard], segments.Meter(), 20))
        for shard in events.shards
    ]
    if not (found := scouting.narrowed(engine, plan, layout, reports, others)):
        return None
    runs = [run(("s0",), [0, 1], units_of(events.shards), program=x) for x in (found[0], b"")]
    assert len(runs[0].state) < len(runs[1].state) / 20
    merged = (fold.merge(engine, plan, [each, *others]) for each in runs)
    return [str(fold.finish(engine, plan, x, Request(sql), {}).cells.to_pylist()) for x in merged]


@pytest.mark.parametrize(("function", "way"), [("max", "DESC"), ("min", "")])
@pytest.mark.parametrize(
    "name", ["x", "single", "whole", "money", "negative", "wild", "by_null", "sparse", "ts", "day"]
)
def test_the_winners_alone_give_the_answer(events, function, way, name):
    select = f"site, label, {function}({name}) AS best, avg(x), count(*)"
    narrow, whole = winners_and_all(events, select, f"best {way}, 1, 2 LIMIT 6 OFFSET 2")
    assert narrow == whole


def test_a_scaled_extreme_is_scouted_too(events):
    narrow, whole = winners_and_all(events, "site, max(whole) / 1e3, sum(x)", "2 DESC LIMIT 18")
    assert narrow == whole


@pytest.mark.parametrize(
    "total", ["count(*)", "count(*) FILTER (x > 3)", "sum(amount) / 1e3", "count_if(sparse > 0)"]
)
def test_the_largest_totals_of_pairs_are_found_from_those_of_each_key(events, total):
    narrow, whole = winners_and_all(events, f"shop, item, {total}, avg(x)", "3 DESC, 1, 2 LIMIT 9")
    assert narrow == whole


@pytest.mark.parametrize(
    ("select", "order"),
    [
        ("shop, item, sum(whole)", "3 DESC LIMIT 5"),
        ("site, label, count(*)", "3 DESC LIMIT 5"),
        ("site, max(capped), sum(x)", "2 DESC, 3 LIMIT 5"),
        ("site, max(x), sum(x)", "2 DESC LIMIT 100"),
        ("site, max(x), sum(digits::INT)", "2 DESC LIMIT 5"),
        ("site, max(sparse), sum(x)", "2 DESC NULLS FIRST LIMIT 5"),
        ("site, max(x), sum(x)", "2 LIMIT 5"),
        ("site, max(x), sum(sum(x)) OVER ()", "2 DESC LIMIT 5"),
    ],
)
def test_a_read_is_not_narrowed_if_other_groups_may_matter(events, select, order):
    assert winners_and_all(events, select, order) is None
