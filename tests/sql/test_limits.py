"""Limits are tight where analysts need them to be. That they are sound is in test_random.py."""

from datetime import datetime
from math import inf

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.model.synopses.synopsis import Recipe
from foresum.model.table import Column, Layout
from foresum.sql import Limits, limits, prune
from tests.sql.harness import Bench
from tests.sql.messy import LOOKUPS

STATISTICS = {
    ("ts", "TIMESTAMP"): {
        "min": [datetime(2026, 11, day) for day in (1, 5, 9)],
        "max": [datetime(2026, 11, day, 23) for day in (4, 8, 12)],
    },
    ("country", "VARCHAR"): {"values": [["DE", "US"], ["JP"], None], "nulls": [0, 0, 0]},
    ("device", "VARCHAR"): {"min": ["phone", "phone", "tablet"], "max": ["tv", "tablet", "tv"]},
    ("advertiser", "INTEGER"): {"min": [1, 1, 8], "max": [9, 9, 9], "values": [[1, 9], None, None]},
    ("price", "BIGINT"): {"min": [0, -40, None], "max": [5000, 60, None], "nulls": [70, 70, 100]},
    ("bid", "DOUBLE"): {"min": [1.0] * 3, "max": [2000.0, 8.0, 8.0], "nan": [False, False, None]},
    ("fraud", "BOOLEAN"): {"min": [False] * 3, "max": [True, True, False], "nulls": [0, 0, 0]},
}
LAYOUT = Layout("parquet", tuple(Column(*column) for column in STATISTICS))
SUMMARIES = pa.table(
    {"rows": [100] * 3}
    | {f"{k}{i}": v for i, known in enumerate(STATISTICS.values()) for k, v in known.items()}
)
RECIPE = Recipe(0, {"price": 100, "bid": 4, "fraud": 0.01}, {}, {"device": {"tv": 5, "tablet": 2}})
ENGINE = Engine()


def plan_of(sql: str):
    return compile_query(ENGINE, Request(sql), "events", LAYOUT, LOOKUPS, 0)


def limits_of(sql: str, recipe: Recipe | None = RECIPE) -> Limits:
    return limits(ENGINE, plan_of(sql), LAYOUT, SUMMARIES, recipe)


def near(*values: float):
    return pytest.approx(values, rel=1e-4, abs=1e-30)


@pytest.mark.parametrize(
    ("where", "kept"),
    [
        ("ts >= '2026-11-09'", [2]),
        ("ts::DATE = '2026-11-08'", [1]),
        (
            "date_trunc('day', ts) BETWEEN DATE '2026-11-05' - INTERVAL 1 DAY AND '2026-11-05'",
            [0, 1],
        ),
        ("year(ts) = 2025", []),
        ("country = 'JP'", [1, 2]),
        ("lower(country) LIKE 'u%'", [0, 2]),
        ("country NOT IN ('DE', 'US')", [1, 2]),
        ("country IS NULL", []),
        ("device = 'tv'", [0, 2]),
        ("advertiser = 5", [1]),
        ("advertiser IN (3, 7) OR advertiser > 9", [1]),
        ("price IS NOT NULL", [0, 1]),
        ("price * bid > 500", [0]),
        ("fraud AND NOT device >= 'tv'", [0, 1]),
        ("bid < 1", []),
        ("bid > 100", [0, 2]),  # The last chunk may hold a NaN, which is above every number.
    ],
)
def test_pruning(where, kept):
    plan = plan_of(f"SELECT count(*) FROM events WHERE {where}")
    assert (~prune(ENGINE, plan, LAYOUT, SUMMARIES)).nonzero()[0].tolist() == kept


@pytest.mark.parametrize(
    ("where", "weight"),
    [
        ("true", 1),
        ("fraud", 100),
        ("fraud IS TRUE", 100),
        ("NOT fraud", 1),
        ("bid > 1500", 375),
        ("NOT bid <= 40", 10),
        ("fraud AND bid > 1500", 375),
        ("fraud OR bid > 1500", 100),
        ("fraud OR advertiser = 1", 1),
        ("device = 'tv'", 5),
        ("device IN ('tv', 'tablet')", 2),
        ("device IN ('tv', 'phone')", 1),
    ],
)
def test_the_least_weight_that_a_filter_implies(where, weight):
    assert limits_of(f"SELECT count(*) FROM events WHERE {where}").row_weight[:1] == near(weight)


@pytest.mark.parametrize(
    ("call", "up", "down"),
    [
        ("sum(price)", (100, 60, 0), (0, 40, 0)),
        ("sum(-price / 1000)", (0, 0.04, 0), (0.1, 0.06, 0)),
        ("sum(price) FILTER (fraud)", (50, 0.6, 0), (0, 0.4, 0)),
        ("sum(CASE WHEN fraud THEN 1 ELSE 0 END)", (0.01, 0.01, 0), (0, 0, 0)),
        ("sum(CASE WHEN NOT fraud THEN 0 ELSE price END)", (50, 0.6, 0), (0, 0.4, 0)),
        ("sum(fraud)", (0.01, 0.01, 0), (0, 0, 0)),
        ("count_if(fraud AND bid > 800)", (0.005, 0, 0), (0, 0, 0)),
        ("count(CASE WHEN fraud THEN 1 END)", (0.01, 0.01, 0), (0, 0, 0)),
        ("sum(price * bid)", (20_000, 240, 0), (0, 160, 0)),
        ("sum(coalesce(price, 0))", (100, 60, 0), (0, 40, 0)),
        ("sum(least(price, 10))", (10, 10, 10), (0, 40, 0)),
        ("sum(bid)", (4, 4, inf), (0, 0, 0)),
        ("sum(bid) FILTER (isfinite(bid))", (4, 4, 4), (0, 0, 0)),
        ("sum(price % 7)", (7, 7, 0), (0, 7, 0)),
        ("sum(pow(price, 2))", (500_000, 3600, 0), (0, 0, 0)),
        ("sum(hour(ts)) FILTER (fraud)", (0.23, 0.23, 0), (0, 0, 0)),
        ("sum(1 / price)", (inf, inf, 0), (inf, inf, 0)),
        ("sum(length(country))", (inf, inf, inf), (0, 0, 0)),
    ],
)
def test_the_most_that_one_sampled_row_can_add(call, up, down):
    found = limits_of(f"SELECT {call} FROM events")
    assert found.up[0] == near(*up)
    assert found.down[0] == near(*down)


@pytest.mark.parametrize("days", ["date_diff('day', ts::DATE, ts)", "epoch(ts - ts::DATE) / 86400"])
def test_a_duration_is_no_longer_than_its_chunk_and_a_few_days(days):
    found = limits_of(f"SELECT avg({days}) FROM events")
    assert ((found.high[0] > 3.95) & (found.high[0] < 11) & (found.low[0] > -11)).all()


def test_values_whose_squares_underflow_have_no_sampled_bounds():
    tiny = pa.table({"rows": [9], "min5": [0.0], "max5": [1e-300], "nan5": [False]})
    found = limits(ENGINE, plan_of("SELECT sum(bid) FROM events"), LAYOUT, tiny, None)
    assert (found.up[0].tolist(), found.down[0].tolist()) == ([inf], [inf])


def test_a_local_time_that_the_clocks_skipped_is_not_pruned():
    """New York had no 02:30 that day. DuckDB takes it for 03:30, which is after the maximum."""
    ends = {"min0": [datetime(2026, 3, 8, 2, 30)], "max0": [datetime(2026, 3, 8, 3)]}
    sql = "SELECT count(*) FROM events WHERE ts > TIMESTAMPTZ '2026-03-08 03:15:00-04'"
    plan = compile_query(
        ENGINE, Request(sql, time_zone="America/New_York"), "events", LAYOUT, {}, 0
    )
    assert prune(ENGINE, plan, LAYOUT, pa.table({"rows": [2], **ends})).tolist() == [False]


def test_without_weights_the_range_is_all_there_is():
    found = limits_of("SELECT sum(price) FROM events WHERE price < 1000", recipe=None)
    assert found.possible[0].tolist() == [True, True, False]
    assert found.low[0] == near(0, -40, 0)
    assert found.high[0].tolist() == found.up[0].tolist() == [1000, 60, 0]


def test_a_join_brings_its_lookups_range_and_fanout():
    rated = limits_of("SELECT sum(price * rate) FROM events JOIN countries USING (country)")
    assert rated.up[0] == near(300, 180, 0)
    repeated = limits_of("SELECT sum(price) FROM events JOIN labels ON advertiser = num")
    assert repeated.up[0] == near(300, 180, 0)


def test_a_number_inside_a_struct_has_its_range(tmp_path):
    orders = [{"Sum": {"net": 2.5}, "id": "7"}, {"Sum": {"net": -1.0}, "id": "x"}, None]
    pq.write_table(pa.table({"order": orders}), tmp_path / "0.parquet")
    bench = Bench(tmp_path)
    plan = bench.plan('SELECT sum("order".sum.NET), sum("order".id::INT) FROM events')
    found = limits(bench.engine, plan, bench.layout, bench.summaries, None)
    assert [found.low[0][0], found.high[0][0], found.high[1][0]] == near(-1, 2.5, inf)
