"""Mixed types prune no matching row, and no shortcut decides whether a query fails."""

from datetime import datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum import scan
from foresum.model.errors import QueryError
from foresum.sql import limits, prune
from tests.sql.harness import Bench


@pytest.fixture(scope="module")
def days(tmp_path_factory):
    """A file a day. Only the last has a code that is no number, and it has no shop 2."""
    folder = tmp_path_factory.mktemp("days")
    for day in range(1, 6):
        times = [datetime(2026, 3, day) + timedelta(hours=h) for h in range(24)]
        columns = {
            "ts": times,
            "ns": pa.array(times, pa.timestamp("ns")),
            "day": [time.date() for time in times],
            "n": [day] * 24,
            "f": pa.array([day / 10] * 24, pa.float32()),
            "big": [2**53 + day] * 24,
            "shop": [1, 3] * 12 if day == 5 else [1, 2, 3] * 8,
            "code": ["n/a" if day == 5 else f"0{day}"] * 24,
            "digits": [f"0{day}"] * 24,
        }
        pq.write_table(pa.table(columns), folder / f"{day}.parquet")
    return Bench(folder)


def count(where):
    return f"SELECT count(*) FROM events WHERE {where}"


@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
@pytest.mark.parametrize("negation", ["", "NOT"])
@pytest.mark.parametrize(
    ("term", "test"),
    [
        ("ts", "BETWEEN '2026-03-03 00:00:00+09' AND TIMESTAMPTZ '2026-04-01'"),
        ("ts", "IN ('2026-03-03 02:00:00+09', TIMESTAMPTZ '2026-04-01')"),
        ("day", "BETWEEN '2026-03-03 12:00' AND TIMESTAMP '2026-04-01'"),
        ("ts::DATE", "BETWEEN DATE '2026-03-02' + INTERVAL 0 DAY AND '2026-03-03 12:00'"),
        ("day", "IN ('2026-03-02 23:00:00-01', TIMESTAMPTZ '2026-04-01')"),
        ("ns", "IN (TIMESTAMPTZ '2026-03-02', TIMESTAMPTZ '2026-03-09')"),
        ("n", "BETWEEN '2.4' AND 9.5"),
        ("n", "IN ('2.4', 3.0)"),
        ("f", "BETWEEN 0.3 AND 0.3e0"),
        ("f", "IN (0.1, 0.2, 7e0)"),
        ("big", "BETWEEN 9007199254740993 AND 9007199254740992e0"),
        ("big", "IN (9007199254740992, 1e0)"),
        ("digits", "IN ('2', 3)"),
        ("year(ts)", "BETWEEN '2026.4' AND 2030.5"),
        ("'2026-03-03 12:00'", "BETWEEN day AND ts"),
    ],
)
def test_between_and_in_cast_all_operands_alike(days, term, test, negation, zone):
    days.check(count(f"{term} {negation} {test}"), time_zone=zone)


@pytest.mark.parametrize(
    ("where", "params", "kept"),
    [
        ("ts BETWEEN '2026-03-04 00:00:00+09' AND now()", None, [2, 3, 4]),
        ("ts BETWEEN ? AND ?", [datetime(2026, 3, 2), datetime(2026, 3, 2, 9)], [1]),
        ("n BETWEEN 2 AND 3.5", None, [1, 2]),
        ("n IN ?", [[1, 5]], [0, 4]),
        ("n = ANY(?)", [[1, 5]], [0, 4]),
    ],
)
def test_they_still_prune(days, where, params, kept):
    plan = days.plan(count(where), params)
    pruned = prune(days.engine, plan, days.layout, days.table.summaries)
    assert (~pruned).nonzero()[0].tolist() == kept


@pytest.mark.parametrize(
    "rest",
    [
        "FROM events WHERE list_bool_or(list_transform(['%2', '%3'], lambda p: code LIKE p))",
        "FROM events WHERE ns = TIMESTAMPTZ '2026-03-02' AND n < 4",
        "FILTER (WHERE n - 2) FROM events",
        "FILTER (WHERE NULL) FROM events WHERE n - 1",
    ],
)
def test_what_duckdb_binds_binds_here(days, rest):
    days.check(f"SELECT count(*) {rest}")


def test_a_number_as_a_condition_can_be_fused(days):
    plans = [days.plan(count(where)) for where in ("shop", "shop - 1", "shop = 1", "true")]
    raws = scan.scan_many(days.engine, plans, days.layout, days.table.chunks, days.source)
    assert [sum(raw["_rows"].to_pylist()) for raw in raws] == [120, 76, 44, 120]


def outcome(days, where, summaries):
    plan = days.plan(count(where))
    pruned = limits(days.engine, plan, days.layout, summaries, None, days.table.summaries).pruned
    chunks = [chunk for chunk, out in zip(days.table.chunks, pruned, strict=True) if not out]
    try:
        raws = [scan.scan(days.engine, plan, days.layout, [c], {}, days.source) for c in chunks]
    except QueryError:
        return "fails"
    return sum(sum(raw["_rows"].to_pylist()) for raw in raws)


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        ("code::INT > 2", "fails"),
        ("code = 2", "fails"),
        ("code::INT > 2 AND shop = 1", "fails"),
        ("code::INT > 2 OR shop = 2", "fails"),
        ("code::INT > 2 AND shop = 2", 16),
        ("code::INT > 2 AND (shop = 2 OR n = 0)", 16),
        ("code::INT > 2 AND abs(shop) = 2", 16),
        ("abs(shop) = 2 AND code::INT > 2", 16),
        ("code::INT + n > 2 AND abs(shop) = 2", 24),
        ("code::INT > 2 AND abs(shop) IN (SELECT 2)", 16),
        ("code::INT > 2 AND list_sum(list_transform([1], lambda v: v * shop)) = 2", 16),
    ],
)
def test_samples_do_not_decide_whether_a_filter_fails(days, where, expected):
    assert outcome(days, where, days.table.summaries) == expected
    assert outcome(days, where, days.summaries) == expected


def test_fusing_hides_no_failure(days):
    plans = [days.plan(count(f"{more} abs(n) > 3")) for more in ("code::INT + n > 2 AND", "")]
    with pytest.raises(QueryError, match="n/a"):
        scan.scan_many(days.engine, plans, days.layout, days.table.chunks, days.source)


def test_a_malformed_constant_fails_though_no_row_would_meet_it(days):
    with pytest.raises(QueryError, match="soon"):
        days.plan(count("shop = 99 AND ts > 'soon'"))


@pytest.mark.parametrize(
    "source",
    [
        "events, labels WHERE n = num",
        "labels, events WHERE num = n AND label <> 'c'",
        "events CROSS JOIN labels WHERE n = num",
        "events JOIN labels ON true, countries WHERE n = num AND rate = shop",
    ],
)
def test_a_join_written_in_where_is_a_join_on_its_keys(days, source):
    sql = f"SELECT label, count(*) FROM {source} GROUP BY 1"
    days.check(sql)
    assert days.plan(sql).fanout == 3 or "countries" in source
    assert "CROSS" not in days.plan(sql).joins
