"""The binder and the reader: what they keep of a query, and what they refuse."""

from datetime import date

import pyarrow as pa
import pytest

from foresum.compiler import Binder, tree_sql
from foresum.compiler.binding import binder
from foresum.compiler.binding.fields import check_fields
from foresum.model.errors import QueryError
from tests.compiler.runner import Runner

CONSTANTS = r"""
    'nan'::DOUBLE; '-inf'::FLOAT; 0.1::FLOAT; [-0.0::DOUBLE]; 1e-320; -2147483648; -0.05;
    5::UHUGEINT;
    -1.5::DECIMAL(30,2); 7::DECIMAL(4,0); '1969-12-31 23:59:59.999999999'::TIMESTAMP_NS; 'NAN';
    '2020-01-01'::TIMESTAMP_S; 'infinity'::DATE; '-infinity'::TIMESTAMP; '0001-01-01'::DATE;
    '2020-01-01 01:02:03.5+05'::TIMESTAMPTZ; md5('a')::UUID; 'b'::ENUM('a', 'b'); MAP {1: 2};
    '1:00:00-05:30'::TIMETZ; '24:00:00'::TIME; [1, 2]::INT[2]; 'a\x00'::BLOB; '{}'::JSON;
    'it''s {0}' || chr(0); {'a b': [1, NULL], 'INTERVAL': 2}; (1, 'x'); INTERVAL '-1 month 3 days'
"""


@pytest.mark.parametrize("value", [each.strip() for each in CONSTANTS.split(";")])
def test_a_constant_keeps_its_value_and_type_across_an_exchange(runner, duck, value):
    rows = f"(SELECT b, if(b > 3, {value}, NULL) AS v FROM visits GROUP BY ALL)"
    sql = f"SELECT DISTINCT v::VARCHAR AS text, typeof(v) AS type FROM {rows} ORDER BY 1"
    assert runner.answer(sql) == duck.sql(sql).to_arrow_table()


def test_a_tree_prints_as_sql_with_the_same_answer(runner, duck):
    sql = """WITH top AS (SELECT a, count(*) AS n FROM visits GROUP BY a)
        SELECT s, n FROM orders JOIN top USING (a) WHERE n < (SELECT max(n) FROM top)
        ORDER BY ALL"""
    tree = Binder(runner.facts).bind(sql)
    assert [(each.name, each.type) for each in tree.columns] == [("s", "VARCHAR"), ("n", "BIGINT")]
    assert duck.sql(tree_sql(tree)).fetchall() == duck.sql(sql).fetchall() != []


def test_the_clock_is_stopped_in_the_jobs_zone_unless_a_column_has_its_name(runner):
    sql = """SELECT today() AS today, (SELECT current_date FROM (SELECT 7 AS current_date)) AS own,
        current_date AS word, count(*) * ? FROM visits"""
    (row,) = runner.answer(sql, time_zone="America/New_York", params=[0]).to_pylist()
    day = date(2026, 11, 2)
    assert row == {"today": day, "own": 7, "word": day, "(count_star() * $1)": 0}


def test_a_join_is_pivoted_by_many_values(runner, duck):
    rows, values = "(SELECT v.* FROM visits v JOIN orders USING (a))", tuple(range(30))
    sql = f"PIVOT {rows} ON b IN {values} USING count(*), sum(d), max(t) GROUP BY s ORDER BY s"
    assert runner.answer(sql) == duck.sql(sql).to_arrow_table()


def test_nanoseconds_are_cut_off():
    last = pa.table({"t": pa.array([86_400 * 10**9 - 1], pa.timestamp("ns"))})
    sql = "SELECT t::TIMESTAMP::DATE AS day, date_part('day', t) AS number FROM log"
    found = Runner({"log": [last]}, {}).answer(sql)
    assert found.to_pylist() == [{"day": date(1970, 1, 1), "number": 1}]


@pytest.mark.parametrize(
    ("sql", "words"),
    [
        ("SELECT random() FROM visits", "The function random"),
        ("FROM read_csv('x.csv')", "The table function read_csv"),
        ("FROM visits USING SAMPLE 3", "SAMPLE"),
        ("FROM visits POSITIONAL JOIN orders", "POSITIONAL JOIN"),
        ("FROM visits LIMIT 10%", "LIMIT"),
        ("SELECT first(a) FROM visits", "give it an ORDER BY"),
        ("SELECT fill(x) OVER (ORDER BY b) FROM visits", "fill"),
        ("SELECT max(a, b) FROM visits", "second argument that varies"),
        ("FROM visits l ASOF FULL JOIN orders r ON l.t >= r.t", "ASOF FULL"),
        ("SELECT sum(a) OVER (ORDER BY b ROWS 1 PRECEDING EXCLUDE TIES) FROM visits", "EXCLUDE"),
        ("SELECT a::VARIANT FROM visits", "Moving a VARIANT"),
    ],
)
def test_what_could_differ_between_attempts_is_refused_by_name(runner, sql, words):
    with pytest.raises(QueryError, match=words) as refusal:
        runner.plan(sql)
    assert refusal.value.is_unsupported


def test_a_malformed_constant_is_an_error_before_any_row_meets_it(runner):
    with pytest.raises(QueryError, match="soon"):
        runner.plan("FROM visits JOIN orders o USING (a) WHERE o.t > 'soon'")


def test_a_query_sees_only_the_tables_that_it_is_given(runner):
    runner.plan("FROM visits")
    with pytest.raises(QueryError, match="There is no table visits"):
        Binder({"orders": runner.facts["orders"]}).bind("FROM visits")


def test_the_binder_can_open_no_file(tmp_path):
    (tmp_path / "rows.csv").write_text("a\n1\n")
    with pytest.raises(QueryError, match="disabled"):
        Binder({}).describe(f"FROM read_csv('{tmp_path / 'rows.csv'}')")
    for is_optimized in (False, True):
        with pytest.raises(QueryError, match="locked"):
            binder._engine(is_optimized).execute("SET enable_external_access = true")


@pytest.mark.parametrize("field", [{"novelty": 1}, {"unpruned_offset": 5}, {"type": "LOGICAL_NEW"}])
def test_a_plan_with_anything_unknown_is_refused(field):
    node = {"type": "LOGICAL_LIMIT", "children": [], "unpruned_offset": 2**64 - 1}
    assert check_fields(node) == "LIMIT"
    with pytest.raises(QueryError, match="not supported"):
        check_fields(node | field)
