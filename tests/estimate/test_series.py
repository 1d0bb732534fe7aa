"""Which queries are series, and what the summaries prove about their keys."""

import duckdb
import numpy as np
import pytest

from foresum import fold, scan
from foresum.compiler.expressions import Namer, constant, function
from foresum.compiler.series import Listed
from foresum.compiler.tree import Join, Pair, Project, Scan, SetOperation, Shared, Tree, Values
from foresum.engine import literal
from foresum.model.job import Request
from foresum.sql import key_values
from tests.sql.harness import Bench

COLUMNS = """TIMESTAMP '2026-03-28 20:17' + to_minutes(n) AS ts, (ts || '+00')::TIMESTAMPTZ AS at_,
    ts::DATE AS day, ts::TIMESTAMP_NS AS nanos, nullif(n // 500, 2) AS batch, n % 700 AS dense,
    chr(97 + (n // 400)::INT) AS name, n % 2 = 0 AS flag, n / 7 AS amount"""


@pytest.fixture(scope="module")
def bench(tmp_path_factory):
    """Four files of 600 minutes, over the night when Europe's clocks go forward."""
    folder = tmp_path_factory.mktemp("minutes")
    for i in range(4):
        rows = f"SELECT {COLUMNS} FROM range({600 * i}, {600 * i + 600}) r(n)"
        duckdb.execute(f"COPY ({rows}) TO {literal(str(folder / f'{i}.parquet'))}")
    return Bench(folder)


def grouped(keys, where="true"):
    return f"SELECT {keys}, count(*) FROM events WHERE {where} GROUP BY ALL"


@pytest.mark.parametrize(
    ("keys", "where", "is_series"),
    [
        ("date_trunc('hour', ts)", "true", True),
        ("strftime(at_, '%Y-%m'), dayofweek(day)", "true", True),
        ("to_timestamp(dense // 60 * 60)", "true", True),
        ("name", "name IN ('a', 'b')", True),
        ("name", "name = ANY(['a', 'b'])", True),
        ("name", "name IN ['a', 'b']", True),
        ("upper(name), day", "flag AND (name = 'a' OR 'b' = name OR name IS NULL)", True),
        ("dense % 10", "dense % 10 IN (1, 2)", True),
        ("name", "true", False),
        ("name, day", "true", False),
        ("name", "name NOT IN ('a', 'b')", False),
        ("name", "name = 'a' OR flag", False),
        ("batch", "batch = dense", False),
    ],
)
def test_a_series_has_time_buckets_or_listed_values_for_keys(bench, keys, where, is_series):
    assert bench.plan(grouped(keys, where)).is_series == is_series


@pytest.mark.parametrize(("cut", "rows"), [("", 1000), ("LIMIT 400", 400), ("LIMIT 2000", 1000)])
def test_a_long_series_has_a_thousand_headline_rows(bench, cut, rows):
    engine, plan, table = bench.engine, bench.plan(f"{grouped('ts')} {cut}"), bench.table
    raw = scan.scan(engine, plan, table.layout, table.chunks, {}, bench.source)
    run = fold.run_of(engine, plan, table.everything, raw)
    assert len(fold.finish(engine, plan, run, Request("")).headline) == rows


def possible(bench, key, where, zone="UTC"):
    plan = bench.plan(grouped(key, where), time_zone=zone)
    return key_values(bench.engine, plan, bench.layout, bench.summaries, np.ones(4, bool))[0]


@pytest.mark.parametrize("zone", ["UTC", "Europe/Paris", "Asia/Kathmandu"])
@pytest.mark.parametrize(
    ("key", "where"),
    [
        ("date_trunc('hour', ts)", "ts >= '2026-03-29 01:30' AND ts < '2026-03-30'"),
        ("date_trunc('hour', at_)", "true"),
        ("at_::DATE", "at_ BETWEEN '2026-03-29 00:00' AND '2026-03-30 03:00'"),
        ("date_trunc('week', nanos)", "true"),
        ("hour(at_ AT TIME ZONE 'Asia/Kolkata')", "true"),
        ("time_bucket(INTERVAL 7 MINUTE, ts)", "true"),
        ("strftime(ts, '%d %H')", "ts::DATE = '2026-03-29'"),
        ("day", "day <> '2026-03-29'"),
        ("batch", "true"),
        ("batch + 1", "batch > 0"),
        ("upper(name)", "name IN ('a', 'c', 'z')"),
        ("flag", "true"),
    ],
)
def test_the_summaries_give_just_the_keys_of_each_chunk(bench, key, where, zone):
    known = possible(bench, key, where, zone)
    for chunk in range(4):
        rows = f"{where} AND round(amount * 7) BETWEEN {600 * chunk} AND {600 * chunk + 599}"
        truth = set(bench.truth(grouped(key, rows), zone)[0].to_pylist())
        assert set(known.values.take(known.atom[known.chunk == chunk]).to_pylist()) == truth
    assert not known.holds_any.any()


@pytest.mark.parametrize("key", ["ts", "epoch(ts) // 3600", "amount", "batch + dense"])
def test_a_key_that_they_cannot_follow_is_left_unknown(bench, key):
    assert possible(bench, key, "true") is None


def test_a_list_that_doubles_at_every_step_is_read_once():
    fresh = Namer()
    listed = Values([], [item := fresh("INTEGER")], [[constant("1", "INTEGER")]])
    ctes = {0: listed}
    for step in range(60):
        uses = [Shared([], step, {fresh("INTEGER"): item}) for _ in "ab"]
        item = fresh("INTEGER")
        ctes[step + 1] = SetOperation(uses, "UNION ALL", [item], [use.columns for use in uses])
    key, own = fresh("INTEGER"), fresh("INTEGER")
    sides = [Scan([], "events", {key: "batch"}), Shared([], 60, {own: item})]
    tree = Tree(Join(sides, "SEMI", [Pair(key, "=", own)], []), [], ctes, {}, fresh)
    assert Listed(tree).is_series([key])


def test_a_column_that_keeps_its_name_through_a_change_is_not_its_own_source():
    key = (fresh := Namer())("INTEGER")
    rows = Project([Scan([], "events", {key: "batch"})], {key: function("abs", key.type, key)})
    both = SetOperation([rows, rows], "UNION ALL", [key], [[key], [key]])
    assert not Listed(Tree(both, [], {}, {}, fresh)).is_series([key])
