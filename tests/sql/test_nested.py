"""Unions, padded joins, clashing names and the manual's rules, on each path that a query can take.

A case that begins with `ordered` is compared in order. `«ours¦DuckDB's»` spells out a rule.
"""

import math
import re
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.compiler.stages.cutter import cut_up
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.sql.statements import read_statement
from foresum.sql import table_names
from foresum.sql.syntax.drafting import Drafter
from tests.differential.nested import LARGE, fails_alike, write_tables
from tests.differential.nesting import spelled
from tests.sql.desk import Desk
from tests.sql.messy import difference

CASES = dict(re.findall(r"-- (.*)\n([^;]*);", Path(__file__).with_name("nested.sql").read_text()))
EXISTS = "SELECT count(*) FROM events o WHERE EXISTS (SELECT {} FROM archive a WHERE a.k = o.k {})"


def with_union(sql):
    union = "WITH u AS (FROM events UNION ALL FROM archive)"
    return f"{union}, {sql[5:]}" if sql.startswith("WITH") else f"{union} {sql}"


@pytest.fixture(scope="module")
def places(tmp_path_factory):
    folder = tmp_path_factory.mktemp("nested")
    duck, lookups = write_tables(folder, seed=1)
    return Desk({name: folder / name for name in LARGE}, lookups), duck


@pytest.mark.parametrize("case", CASES)
def test_it_gives_duckdbs_answer(places, case):
    (desk, duck), sql = places, with_union(CASES[case])
    truth = duck.sql(spelled(sql, 2)).to_arrow_table()
    assert not difference(desk.answer(spelled(sql, 1)), truth, case.startswith("ordered"))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT k, count(*) OVER (PARTITION BY k) FROM u",
        "SELECT DISTINCT k FROM u QUALIFY count(*) OVER (PARTITION BY k) > 9",
        "SELECT DISTINCT count(*) OVER () FROM tiers LEFT JOIN events USING (k)",
        "SELECT DISTINCT count(*) OVER () FROM events",
        "SELECT stddev(id) FROM tiers LEFT JOIN u USING (k)",
        "SELECT quantile_cont(cash, 0.1 ORDER BY cash DESC) FROM events",
        "FROM tiers t LEFT JOIN LATERAL (FROM events WHERE k = t.k) ON true",
        "FROM (SELECT max(ts), (SELECT min(ts)) FROM events), (SELECT count(*) FROM u)",
        "FROM (SELECT max(COLUMNS(*)) FROM (SELECT ts, id FROM events)), (FROM u LIMIT 1)",
        "SELECT e::TEXT AS e FROM events e",
        EXISTS.format("(SELECT max(a.id))", ""),
        EXISTS.format("1", "ORDER BY sum(id)"),
        EXISTS.format("zip, count(*)", "GROUP BY ALL"),
        EXISTS.format("unnest((SELECT range(zip - o.k)))", ""),
        "FROM tiers WHERE EXISTS (WITH c AS (FROM archive WHERE name = _m0) "
        "FROM (SELECT 'a' AS _m0), c)",
    ],
)
def test_what_stages_cannot_hold_gives_duckdbs_answer_too(places, sql):
    (desk, duck), sql = places, with_union(sql)
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


@pytest.mark.parametrize(
    "source",
    [
        "(FROM charges UNION ALL FROM refunds)",
        "(FROM charges UNION ALL FROM (FROM refunds UNION ALL FROM refunds WHERE false))",
        "(FROM charges UNION ALL SELECT x FROM upload WHERE x < 0)",
        "(VALUES (1), (2)) AS v(k) LEFT JOIN (FROM charges UNION ALL FROM refunds) ON k = 1",
        "upload",
    ],
)
def test_a_sum_of_floats_is_rounded_once(tmp_path, source):
    amounts = [1e300, *(i * 1234.56 for i in range(1, 3000))]
    tables = {"charges": [*amounts, 0.01], "refunds": [-x for x in amounts]}
    for name, values in tables.items():
        (tmp_path / name).mkdir()
        pq.write_table(pa.table({"x": values}), tmp_path / name / "0.parquet")
    values = tables["charges"] + tables["refunds"]
    desk = Desk({name: tmp_path / name for name in tables}, {"upload": pa.table({"x": values})})
    found = desk.answer(f"SELECT sum(x) AS total, avg(x) AS mean FROM {source}").to_pylist()
    assert found == [{"total": math.fsum(values), "mean": math.fsum(values) / len(values)}]


@pytest.mark.parametrize("latest", ["max(ts) FROM log)::TIMESTAMP", "max(ts)::TIMESTAMP FROM log)"])
def test_nanoseconds_are_cut_off_an_earlier_result_too(tmp_path, latest):
    times = pa.array([1_999, 5_999], pa.timestamp("ns"))
    pq.write_table(pa.table({"ts": times}), tmp_path / "0.parquet")
    sql = f"SELECT count(*) AS n FROM log WHERE ts::TIMESTAMP = (SELECT {latest}"
    assert Desk({"log": tmp_path}, {}).answer(sql).to_pylist() == [{"n": 1}]


def test_a_union_whose_member_is_null_is_named(places):
    sql = "SELECT union_tag(x) tag FROM (SELECT union_value(a := k) x FROM events {} GROUP BY 1)"
    assert set(places[0].answer(sql.format("WHERE k > 1"))["tag"].to_pylist()) == {"a"}
    with pytest.raises(QueryError, match="a UNION whose member is null"):
        places[0].answer(sql.format(""))


def test_a_join_of_text_to_numbers_fails_as_in_duckdb(places):
    """Without its optimizer DuckDB casts nothing here, as the numbers are all null."""
    desk, duck = places
    sql = """SELECT count(*) FROM tiers NATURAL LEFT JOIN
        (SELECT k AS z FROM events UNION ALL BY NAME SELECT {} AS _m0 FROM upload WHERE id < 3)"""
    with pytest.raises(QueryError, match="Could not convert string 'x'") as failure:
        desk.answer(sql.format("id"))
    assert fails_alike(duck, sql.format("id"), failure.value)
    assert not fails_alike(duck, sql.format("name"), failure.value)
    assert desk.answer(sql.format("name"))[0].to_pylist() == [3]


@pytest.mark.parametrize("table", ["events", "upload", "u"])
@pytest.mark.parametrize(
    "use",
    [
        "SELECT k, count(*) / (SELECT count(*) FROM r) AS x FROM {} GROUP BY 1 HAVING x > 0.2",
        "SELECT k, rank() OVER (ORDER BY count(*) / (SELECT count(*) FROM r)) FROM {} GROUP BY 1",
        "SELECT k + (SELECT min(k) FROM r) AS x FROM {} WHERE x > 3",
    ],
)
def test_a_subquery_of_a_cte_that_has_one_is_no_side_effect(places, table, use):
    desk, duck = places
    text = "WITH r AS (FROM upload WHERE k >= (SELECT {})) " + use.format(table)
    for least in ("avg(k) FROM events", "k FROM tiers WHERE k = 1", "k FROM tiers WHERE k = 2"):
        sql = with_union(text.format(least))
        assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)
    with pytest.raises(QueryError, match="More than one row"):
        desk.answer(with_union(text.format("k FROM tiers")))


@pytest.mark.parametrize(
    ("items", "keys"),
    [
        ("k, max(d) AS {0}", "ALL"),
        ("d AS {0}, count(*)", "ALL"),
        ("{0} AS x, max(d) AS {0}", "ALL"),
        ("{0} AS x, max(d) AS {0}", "1"),
        ("{0} AS x, max(d) AS {0}", "x"),
        ("*, max(d) AS {0}", "ALL"),
        ("* EXCLUDE ({0}), max(d) AS {0}", "ALL"),
        ("* REPLACE (d AS {0}), count(*)", "1, 2, 3"),
    ],
)
def test_a_name_of_the_clock_in_having(places, items, keys):
    desk, duck = places
    sql = f"""SELECT {items} FROM (SELECT k, DATE '2001-01-01' + zip AS d, d + k AS {{0}}
        FROM events) GROUP BY {keys} HAVING {{0}} < DATE '2001-01-05'""".format('"current_date"')
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


def test_a_column_may_be_called_pivot():
    sql = "SELECT k AS pivot, t.pivot FROM events JOIN tiers t ON true"
    assert read_statement(sql).query == sql


def test_an_expression_of_an_alias_is_not_the_key_that_it_spells(places):
    desk, duck = places
    sql = """SELECT price AS p, price IS NULL, count(*) FROM events
        GROUP BY ROLLUP (1, price IS NULL) HAVING p IS NULL"""
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


@pytest.mark.parametrize("table", ["events", "u"])
@pytest.mark.parametrize(
    "sets", ["ROLLUP (1, {0})", "CUBE (p, {0})", "GROUPING SETS ((price), ({0}), ())"]
)
@pytest.mark.parametrize(
    ("key", "item", "clause"),
    [
        ("coalesce(price, 5)", "1", "HAVING coalesce(p, 5) = 5"),
        ("price + 1", "p + 1", ""),
        ("abs(price)", "count(*) OVER (PARTITION BY abs(p))", ""),
        ("price IN (1, 2)", "1", "QUALIFY count(*) OVER () > 0 AND p IN (1, 2)"),
        ("-price", "grouping(price)", "ORDER BY -p, 1, 2, 3"),
        ("price + 0", "sum(p + 0)", "HAVING p + 0 > 2"),
    ],
)
def test_an_alias_in_each_clause_over_grouping_sets(places, table, sets, key, item, clause):
    desk, duck = places
    sql = f"SELECT price AS p, {item} AS x, count(*) FROM {table} GROUP BY {sets.format(key)} "
    sql = with_union(sql + clause)
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), "ORDER" in clause)


@pytest.mark.parametrize("table", ["events", "upload"])
def test_a_union_is_sorted_by_a_column_of_a_pivot_that_lists_no_values(places, table):
    desk, duck = places
    sql = f"""WITH p AS (PIVOT (SELECT k, zip, price FROM {table}) ON zip USING sum(price))
        SELECT k, 1, "1" AS v FROM p UNION ALL SELECT k, 2, "2" FROM p ORDER BY p.k, 2"""
    found = desk.answer(read_statement(sql).query)
    assert not difference(found, duck.sql(sql).to_arrow_table(), True)


def test_a_literal_that_spells_a_key_of_grouping_sets_is_that_key(places):
    desk, duck = places
    sql = "SELECT 2 AS p, k + 2, count(*) FROM events GROUP BY ROLLUP (k, 1)"
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


@pytest.mark.parametrize("table", ["events", "u"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 2 AS p, 2, k + 2, k + 02, sum(k + 2), (SELECT 2) FROM {} GROUP BY k, ROLLUP (p)",
        "SELECT 2 AS p, k + 2, k * 2 FROM {} AS t GROUP BY k, CUBE (1, t.k + 2)",
        "SELECT 2 AS k, k + 2, count(*) FROM {} GROUP BY ROLLUP (zip), k",
        "SELECT 2::INT AS p, 2 AS q, k + 2::INT, k + 2 FROM {} GROUP BY k, ROLLUP (1)",
        "SELECT name || 'a', 'a', k + 2.5 FROM {} GROUP BY name, k, CUBE ('a', 2.5)",
        "SELECT 2 AS p, count(*) FROM {} WHERE k > 2 GROUP BY ROLLUP (1, k) HAVING count(*) > 2",
        "SELECT 2 AS p, sum(2) OVER () FROM {} GROUP BY k, ROLLUP (1) ORDER BY 2, 1 LIMIT 2",
        "SELECT *, 2, k + 2 FROM (SELECT k, zip FROM {}) GROUP BY 1, 2, ROLLUP (3)",
        "SELECT * REPLACE (2 AS zip), k + 2 FROM (SELECT k, zip FROM {}) GROUP BY 1, ROLLUP (2)",
        "SELECT 4 AS p, k + (SELECT max(k) FROM archive) FROM {} GROUP BY k, ROLLUP (1)",
        "SELECT k + (SELECT max(k) FROM archive) FROM {} GROUP BY k, ROLLUP (k + 4::INT)",
        """SELECT (SELECT max(k) FROM archive), (SELECT min(k) + 4 FROM archive),
            k + (SELECT max(k) FROM archive) FROM {} GROUP BY k, ROLLUP (1)""",
    ],
)
def test_only_what_is_written_alike_spells_a_constant_key(places, table, sql):
    (desk, duck), sql = places, with_union(sql.format(table))
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 'é', 2 AS p, k > $1, k > 2 FROM events GROUP BY k, ROLLUP (2)",
        "SELECT $1 AS p, k + $1, k + $2, k + 2::INT FROM events GROUP BY k, ROLLUP (1)",
    ],
)
def test_a_parameter_spells_only_itself(places, sql):
    (desk, duck), params = places, [2] * (1 + ("$2" in sql))
    truth = duck.sql(sql, params=params).to_arrow_table()
    assert not difference(desk.answer(sql, params), truth, False)


@pytest.mark.parametrize("table", ["events", "upload"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT k AS a, id AS b FROM {0} UNION ALL SELECT id, k FROM {0} ORDER BY k",
        "SELECT k a, id b FROM {0} UNION SELECT 1, 2 UNION SELECT id, k FROM {0} ORDER BY k",
        "SELECT k AS a, id FROM {0} UNION ALL BY NAME SELECT zip AS k FROM {0} ORDER BY k",
        "SELECT id, e.k % 3 FROM {0} e UNION ALL SELECT k % 3, id FROM {0} ORDER BY k % 3",
        "SELECT id AS k, e.k % 3 FROM {0} e UNION ALL SELECT 0, 0 ORDER BY k % 3",
        "SELECT id AS k, k % 3 FROM {0} UNION ALL SELECT 0, 0 ORDER BY k % 3, k + 0",
        "SELECT 0 AS a, 0 AS b UNION SELECT id, k FROM {0} UNION BY NAME SELECT 9 AS k ORDER BY k",
    ],
)
def test_a_union_is_sorted_by_any_arms_name_before_any_arms_expression(places, table, sql):
    (desk, duck), sql = places, f"{sql.format(table)} DESC, 1, 2 LIMIT 5"
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), True)


def test_the_parts_of_a_sum_of_floats_do_not_repeat_its_filter(places):
    """DuckDB's memory grows with the square of their number."""
    desk, duck = places
    sums = ", ".join(f"sum(id / 4) FILTER (k = {k})" for k in range(6))
    sql = f"SELECT zip, {sums} FROM upload GROUP BY zip"
    script = cut_up(desk.engine, Request(sql), {}, desk.lookups, {}, 0.0)
    assert script.rest.count("FILTER") <= 6
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


def test_a_correlated_subquery_in_a_sum_of_floats_is_not_run_for_each_part(places):
    desk, duck = places
    sql = "SELECT sum(tiny * (SELECT avg(id) FROM upload b WHERE b.k = a.k)) FROM upload a"
    script = cut_up(desk.engine, Request(sql), {}, desk.lookups, {}, 0.0)
    assert script.rest.count("b.k = a.k") <= 2  # one is never evaluated
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False, least=0)


@pytest.mark.parametrize("table", ["upload", "(SELECT k, id, zip FROM events GROUP BY ALL)"])
def test_a_pivot_of_many_columns_keeps_each_measure(places, table):
    desk, duck = places
    measures = "sum(id), count(*), avg(id / 4), min(id::TEXT), count(zip), max(zip)"
    values = ", ".join(map(str, range(1, 16)))
    rows = f"(SELECT k, id, zip, id % 14 AS day FROM {table})"
    sql = f"FROM {rows} PIVOT ({measures} FOR day IN ({values}) GROUP BY k)"
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


@pytest.mark.parametrize("measure", ["sum(id)", "count(*)", "max(zip)"])
def test_a_pivot_of_a_lookup_has_no_filter_for_each_value(places, measure):
    """DuckDB's memory grows with the square of their number, and 365 pass a worker's ceiling."""
    desk, _ = places
    sql = f"FROM upload PIVOT ({measure} FOR id IN {tuple(range(100))} GROUP BY k)"
    assert "FILTER" not in cut_up(desk.engine, Request(sql), {}, desk.lookups, {}, 0.0).rest


@pytest.mark.parametrize("measure", ["first(id)", "list(zip)", "count(DISTINCT id)"])
def test_nor_has_it_for_a_measure_that_cannot_do_without(places, measure):
    desk, _ = places
    sql = f"FROM upload PIVOT ({measure} FOR id IN {tuple(range(100))} GROUP BY k)"
    assert cut_up(desk.engine, Request(sql), {}, desk.lookups, {}, 0.0).rest.count("FILTER") == 1


@pytest.mark.parametrize(
    "items",
    [
        "k, zip AS k0, (SELECT count(*) FROM tiers t WHERE t.k = k0)",
        "zip AS x, k AS k0, (SELECT count(*) FROM tiers t WHERE t.k >= k0 AND x > 3)",
        "zip AS k1, k AS k0, (SELECT count(*) FROM tiers t WHERE t.k >= k0 AND k1 > 3)",
        "zip, k, count(*) AS a0, (SELECT count(*) FROM upload WHERE id < a0)",
    ],
)
def test_a_subquery_uses_an_alias_that_is_one_of_our_own_names(places, items):
    (desk, duck), sql = places, f"SELECT {items} FROM events GROUP BY zip, k"
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


def test_an_array_of_a_subquery_is_refused_by_its_own_name():
    with pytest.raises(QueryError, match=r"^ARRAY\(SELECT \.\.\.\) is not supported. Write"):
        table_names("SELECT ARRAY(SELECT k FROM tiers ORDER BY k)")
    with pytest.raises(QueryError, match=r"^A column by #"):
        table_names("SELECT #1 FROM tiers")


def test_a_lateral_subquery_has_the_star_of_a_large_table(places):
    desk, duck = places
    sql = "SELECT count(*), sum(x.k) FROM events t, LATERAL (SELECT t.*) x"
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


def test_the_sums_of_a_wide_pivot_over_a_padded_join_are_typed_together(places, monkeypatch):
    """Each binding is of the whole FROM, which has a column for each of them."""
    (desk, duck), bound, columns = places, [], Drafter.columns
    monkeypatch.setattr(Drafter, "columns", lambda d, query: bound.append(1) or columns(d, query))
    rows, counts = "(SELECT k, zip, id FROM tiers LEFT JOIN events USING (k))", []
    for values in (1, 2), tuple(range(20)):
        sql = f"FROM {rows} PIVOT (sum(id) FOR zip IN {values} GROUP BY k)"
        assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)
        counts.append(len(bound) - sum(counts))
    assert counts[1] < counts[0] + 18
