"""Compile, prune, scan, fold and finish, against DuckDB on the text as it was written."""

import math
import re
import subprocess
import sysconfig
from datetime import date, datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.sql.harness import Bench
from tests.sql.messy import NOW, write_messy

FIXTURES = dict(
    re.findall(r"^-- (.*)\n([^-\n].*)$", Path(__file__).with_name("answers.sql").read_text(), re.M)
)

Q1 = """
SELECT l_returnflag, l_linestatus, sum(l_quantity) AS sum_qty,
    sum(l_extendedprice) AS sum_base_price,
    sum(l_extendedprice * (1 - l_discount)) AS sum_disc_price,
    sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)) AS sum_charge,
    avg(l_quantity) AS avg_qty, avg(l_extendedprice) AS avg_price, avg(l_discount) AS avg_disc,
    count(*) AS count_order
FROM lineitem WHERE l_shipdate <= DATE '1998-12-01' - INTERVAL '90' DAY
GROUP BY l_returnflag, l_linestatus ORDER BY l_returnflag, l_linestatus
"""
Q6 = """
SELECT sum(l_extendedprice * l_discount) AS revenue FROM lineitem
WHERE l_shipdate >= DATE '1994-01-01' AND l_shipdate < DATE '1994-01-01' + INTERVAL '1' YEAR
    AND l_discount BETWEEN 0.06 - 0.01 AND 0.06 + 0.01 AND l_quantity < 24
"""


@pytest.mark.parametrize("name", FIXTURES)
def test_fixture(messy, name):
    messy.check(FIXTURES[name], is_ordered=name.endswith("in order"))


def test_tpch_q1_and_q6(tmp_path):
    generator = Path(sysconfig.get_path("scripts")) / "tpchgen-cli"
    options = ["--scale-factor=0.02", "--tables=lineitem", "--parts=4", f"--output-dir={tmp_path}"]
    subprocess.run([generator, "parquet", *options], check=True, capture_output=True)
    lineitem = Bench(tmp_path / "lineitem", "lineitem")
    assert len(lineitem.answer(Q1)) == 4
    lineitem.check(Q1, is_ordered=True)
    lineitem.check(Q6)


def test_days_and_hours_are_those_of_the_jobs_time_zone(messy):
    for unit in ("day", "hour"):
        sql = f"""SELECT date_trunc('{unit}', tz), count(*) FROM events
            WHERE tz < '2026-11-02' GROUP BY 1"""
        messy.check(sql, time_zone="America/New_York")


def test_the_clock_stops_at_submit(messy):
    sql = "SELECT now(), current_date, localtimestamp, today() AS d, count(*) FROM events"
    answer = messy.answer(sql, time_zone="America/New_York")
    assert answer.column_names == messy.truth(sql).column_names
    yesterday = date(2026, 11, 2)
    local = datetime(2026, 11, 2, 21, 30)
    assert [column[0].as_py() for column in answer.columns[:4]] == [
        NOW,
        yesterday,
        local,
        yesterday,
    ]


def test_the_time_of_day_stops_too_even_in_a_subquery(messy):
    sql = "SELECT (SELECT localtime)::TEXT, (SELECT current_time)::TEXT, count(*) FROM events"
    answer = messy.answer(sql, time_zone="America/New_York")
    assert [column[0].as_py() for column in answer.columns[:2]] == ["21:30:00", "21:30:00-05"]


def test_the_clock_stops_in_filters_and_outer_queries(messy):
    sql = """SELECT max(c), {now} > '2026-11-04' AS late FROM (
        SELECT count(*) AS c FROM events WHERE tz > {now} - INTERVAL 1 DAY GROUP BY n)"""
    truth = messy.truth(sql.format(now=f"TIMESTAMPTZ '{NOW}'"))
    assert messy.answer(sql.format(now="current_timestamp")) == truth


@pytest.mark.parametrize(
    ("marks", "params"),
    [
        (["?"] * 5, ["it's", -1, 0.5, None, 2]),
        (["$5", "$4", "$3", "$2", "$1"], [2, None, 0.5, -1, "it's"]),
        (["$c", "$N", "$b", "$w", "$top"], {"c": "it's", "n": -1, "b": 0.5, "w": None, "top": 2}),
    ],
)
def test_parameters(messy, marks, params):
    sql = """SELECT n, 'é?' AS "$1", count(*) FROM events WHERE (country = {} OR 1 -{} < n)
        AND bid >= {} AND coalesce({}, true) GROUP BY n ORDER BY n LIMIT {}"""
    truth = messy.truth(sql.format("'it''s'", "(-1)", 0.5, "NULL", 2))
    assert len(truth) == 2
    assert messy.answer(sql.format(*marks), params=params) == truth


def test_a_parameter_stays_text(messy):
    sql = "SELECT count(*) AS c FROM events WHERE country = ?"
    assert messy.answer(sql, params=["') OR ('' = '"]).to_pylist() == [{"c": 0}]


@pytest.mark.parametrize("name", ["logs/*.parquet", "groups", "t"])
def test_a_table_may_have_any_name(tmp_path, name):
    write_messy(tmp_path, seed=2)
    bench = Bench(tmp_path, name)
    bench.check(f"SELECT n, count(*) FROM '{name}' GROUP BY n")
    bench.check(f"SELECT max(c) FROM (SELECT count(*) AS c FROM '{name}' GROUP BY n)")


@pytest.mark.parametrize("kind", [pa.float32(), pa.float64()])
@pytest.mark.parametrize("last", [2.5, math.nan])
def test_a_float_maximum_comes_from_the_rows_and_not_the_footer(tmp_path, kind, last):
    pq.write_table(pa.table({"x": pa.array([1.0, 2.0, last], kind)}), tmp_path / "0.parquet")
    Bench(tmp_path).check("SELECT max(x), min(x), count(*) FROM events")
