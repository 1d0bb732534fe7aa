"""A date or a local time that meets an instant is in the job's zone, where DuckDB takes UTC."""

import duckdb
import pyarrow.parquet as pq
import pytest

from foresum.model.errors import QueryError
from tests.compiler.runner import Runner
from tests.sql.desk import Desk

ZONE = "America/New_York"
HOURS = """SELECT i AS id, TIMESTAMPTZ '2024-06-01 00:00:00-04' + to_hours(i) AS us,
    us::TIMESTAMPTZ_NS AS ns FROM range(72) r(i)"""
DAYS = "SELECT DATE '2024-06-02' AS d, d::TIMESTAMP AS t"
MIDNIGHT = 24
TESTS = [
    *("{z} = {x}", "{z} IN ({x}, {x})", "{z} BETWEEN {x} AND {x}", "{z} IN [{x}]"),
    *("{z} = ANY([{x}])", "{z} IN (SELECT {x})", "{x} IN (SELECT {z})", "{z} = (SELECT {x})"),
    *("NOT ({z} NOT IN (SELECT {x}))", "{z} IN (VALUES ({x}))", "[{z}] IN (SELECT [{x}])"),
    *("{z} >= ALL(SELECT {x}) AND {z} <= ANY(SELECT {x})", "coalesce({x}, {z}) = {z}"),
    *("greatest({x}, {z}) = least({x}, {z})", "[{x}] = [{z}]", "nullif({z}, {x}) IS NULL"),
    *("CASE WHEN id < 0 THEN {z} ELSE {x} END = {z}", "date_diff('hour', {x}, {z}) = 0"),
    *("list_contains([{x}], {z})", "{x}::TIMESTAMPTZ_NS = {z}", "{z}::TIMESTAMP_S = {x}"),
]
JOINS = [
    "hours JOIN days ON {z} = {x}",
    "hours JOIN (SELECT {x} AS {z} FROM days) USING ({z})",
    "hours WHERE {z} IN (SELECT {x} FROM days)",
    "hours WHERE {z} IN (SELECT {x} FROM days WHERE id > day(d))",
    "hours WHERE {z} IN (SELECT max({x}) FROM days, hours)",
    "hours JOIN (SELECT {z} AS a FROM hours INTERSECT SELECT {x} FROM days) ON a = {z}",
    "(SELECT {x} AS a FROM days) ASOF JOIN hours ON a >= {z}",
    "hours WHERE ({z}, 1) IN (SELECT {x}, 1 FROM days)",
]


@pytest.fixture(scope="module", params=["usual", "whole", "fragments"])
def ids(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("hours")
    hours, days = (duckdb.sql(sql).to_arrow_table() for sql in (HOURS, DAYS))
    pq.write_table(hours, folder / "0.parquet")
    route = {
        "usual": lambda: Desk({"hours": folder}, {"days": days}, ZONE),
        "whole": lambda: Desk({"unread": folder}, {"hours": hours, "days": days}, ZONE),
        "fragments": lambda: Runner({"hours": [hours[:30], hours[30:]]}, {"days": days}),
    }[request.param]()
    options = {"time_zone": ZONE} if request.param == "fragments" else {}
    return lambda rows: route.answer(f"SELECT list(id) FROM {rows}", **options)[0][0].as_py()


@pytest.mark.parametrize("z", ["us", "ns"])
@pytest.mark.parametrize("x", ["d", "t", "DATE '2024-06-02'", "TIMESTAMP '2024-06-02'"])
def test_a_local_midnight_is_that_of_the_jobs_zone(ids, z, x):
    forms = [*JOINS, *(f"hours{', days' * (len(x) == 1)} WHERE {test}" for test in TESTS)]
    found = {rows: ids(rows) for rows in (form.format(z=z, x=x) for form in forms)}
    assert {rows: own for rows, own in found.items() if own != [MIDNIGHT]} == {}


@pytest.mark.parametrize("test", ["us IN (SELECT {} FROM days)", "ns = (SELECT {} FROM days)"])
def test_a_query_that_duckdb_runs_as_written_must_have_its_cast(tmp_path, test):
    hours, days = (duckdb.sql(sql).to_arrow_table() for sql in (HOURS, DAYS))
    pq.write_table(hours, tmp_path / "0.parquet")
    desk = Desk({"unread": tmp_path}, {"hours": hours, "days": days}, ZONE)
    sql = f"SELECT id FROM hours WHERE {test} LIMIT 100%"
    assert desk.answer(sql.format("d::TIMESTAMPTZ"))[0].to_pylist() == [MIDNIGHT]
    with pytest.raises(QueryError, match="Cast it to TIMESTAMPTZ"):
        desk.answer(sql.format("d"))
