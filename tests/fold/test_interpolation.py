"""A continuous quantile of each type has just the digits that DuckDB gives it."""

import pytest

from foresum.fold import rollup
from tests.fold.rig import Rig

ROWS = """
    SELECT range % 700 % (range % 41 + 1) + 41 * (range % 7) AS g, (hash(range) >> 4)::BIGINT AS h
    FROM range({} * 1500, {} * 1500)"""
NANOS = f"make_timestamp_ns(h - {10**17})"
VALUES = [
    "((h % 1999 - 500) / 100)::DECIMAL(4, 2)",
    "((h % 999 - 300) / 20)::DECIMAL(9, 2)",
    "(h // 10)::DECIMAL(18, 0)",
    "(h::HUGEINT * h // 1000)::DECIMAL(38, 3)",
    "make_timestamp(h // 1000)",
    "make_timestamptz(h // 1000)",
    "make_timestamp(h // 1000)::DATE",
    f"make_timestamp(h // 1000 - {10**15})::TIMESTAMP_S",
    "make_timestamp(h // 1000)::TIMESTAMP_MS",
    NANOS,
    f"{NANOS}::TIMESTAMPTZ_NS",
    "make_timestamp(h // 1000)::TIME",
    "TIMETZ '00:00:00+03' + to_microseconds(h % 80000000000)",
    "to_months(h % 3) + to_microseconds(h % 1000000007)",
]


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    return Rig(tmp_path_factory.mktemp("pairs"), [ROWS.format(n, n + 1) for n in range(5)])


@pytest.mark.parametrize("value", VALUES)
def test_every_digit_matches(rig, value):
    shares = () if "to_months" in value else (0.95, 0.37)
    calls = [f"median({value})", *(f"quantile_cont({value}, {share})" for share in shares)]
    rig.check(f"SELECT g, {', '.join(f'{call}::TEXT' for call in calls)} FROM events GROUP BY 1")


def test_quantiles_are_found_with_no_filter(rig, monkeypatch):
    """DuckDB's memory grows with the square of their number, and a PIVOT may have hundreds."""
    made, neighbours = [], rollup._neighbours_sql
    monkeypatch.setattr(
        rollup, "_neighbours_sql", lambda *a: made.append(neighbours(*a)) or made[-1]
    )
    calls = "median(h % 9) FILTER (h % 2 = 0), quantile_disc(h::TEXT, 0.3) FILTER (h % 2 = 1)"
    rig.check(f"SELECT g, {calls} FROM events GROUP BY 1")
    assert made
    assert "FILTER" not in str(made)
