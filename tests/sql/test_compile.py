"""What a plan says, and what is refused."""

import pytest

from foresum.model.errors import QueryError
from foresum.model.job import Tolerance
from foresum.model.plan import Aggregate, Key, Order, Output
from foresum.sql import table_names
from foresum.sql.syntax.functions import AGGREGATES, CLOCKS, OPERATORS, SCALARS, WINDOWS
from foresum.sql.syntax.mistake import suggest

NARROW = "(SELECT id, n FROM events) AS events"


def test_a_plan_is_cut_at_the_aggregation(messy):
    plan = messy.plan("""
        SELECT upper(country) AS c, sum(price) AS spend, spend / count(*) FILTER (won) AS mean
        FROM events WHERE n > 0 GROUP BY c HAVING sum(price) > 5 ORDER BY mean DESC LIMIT 3""")
    assert plan.columns == ("country", "n", "price", "won")
    assert plan.filter == '(t."n" > 0)'
    assert plan.keys == (Key('upper(t."country")', "VARCHAR"),)
    assert plan.aggregates == (
        Aggregate("sum", 't."price"', "BIGINT", "HUGEINT"),
        Aggregate("count", "1", "INTEGER", "BIGINT", 't."won"'),
    )
    assert plan.outputs == (
        Output("c", "k0", is_measure=False),
        Output("spend", "a0", is_measure=True, subtotal=0),
        Output("mean", "(a0 / a1)", is_measure=True),
    )
    assert (plan.having, plan.order, plan.limit) == (
        "(a0 > 5)",
        (Order("(a0 / a1)", True, False),),
        3,
    )


def test_simple_ctes_leave_no_trace(messy):
    nested = """WITH w AS (SELECT * FROM events WHERE won),
        s AS (SELECT n, sum(price) AS spend FROM w GROUP BY n)
        SELECT * FROM s WHERE spend > 5 ORDER BY spend LIMIT 2"""
    flat = """SELECT n, sum(price) AS spend FROM events WHERE won GROUP BY n HAVING spend > 5
        ORDER BY spend LIMIT 2"""
    assert messy.plan(nested) == messy.plan(flat)


@pytest.mark.parametrize(
    ("outer", "flat"),
    [
        (
            "SELECT s / (SELECT sum(s) FROM c) AS x FROM c",
            "SELECT sum(price) / sum(sum(price)) OVER () AS x FROM events GROUP BY country",
        ),
        (
            "SELECT s * rate AS x FROM c JOIN countries USING (country)",
            """SELECT sum(price) * rate AS x FROM events JOIN countries USING (country)
            GROUP BY country, rate""",
        ),
    ],
)
def test_common_outer_queries_keep_their_early_bounds(messy, outer, flat):
    cte = "WITH c AS (SELECT country, sum(price) AS s FROM events GROUP BY country) "
    assert messy.plan(cte + outer) == messy.plan(flat)


@pytest.mark.parametrize(
    ("join", "fanout"),
    [
        ("JOIN countries c ON c.country = upper(events.country)", 1),
        ("JOIN labels ON n = num", 3),
        ("JOIN labels ON n = num AND label = device", 1),
        ("JOIN labels ON n < num", 6),
        ("SEMI JOIN labels ON n < num", 1),
        ("JOIN labels ON n = num CROSS JOIN countries", 15),
        ("JOIN (VALUES ('1'), ('01')) v(text) ON n = text", 2),
        ("JOIN (VALUES ('1'), ('2'), ('x')) v(text) ON n = text", 1),
        ("JOIN (VALUES (1.0), (2.0), (2.5)) v(x) ON n = x", 1),
        ("JOIN (VALUES (16777216), (16777217)) v(x) ON n::FLOAT = x", 2),
        ("JOIN (VALUES (0, 5), (5, 9), (9, 9)) v(a, b) ON n >= a AND n < b", 1),
        ("JOIN (VALUES (0, 5), (5, 9), (20, 1)) v(a, b) ON n BETWEEN a AND b", 2),
        ("JOIN (VALUES (0, 5), (5, NULL), (7, 8)) v(a, b) ON a < n AND (b IS NULL OR n <= b)", 2),
        ("JOIN (VALUES (0, 5), (5, 9)) v(a, b) ON n >= a AND n + 9 < b", 2),
        (
            ", (VALUES ('x', 0, 5), ('y', 0, 5)) v(k, a, b) WHERE device = k AND n BETWEEN a AND b",
            1,
        ),
    ],
)
def test_fanout(messy, join, fanout):
    assert messy.plan(f"SELECT count(*) FROM events {join}").fanout == fanout


def test_table_names_leave_out_ctes():
    sql = """WITH a AS (FROM 'logs/*.parquet'), b AS (FROM b)
        SELECT count(*) FROM a JOIN b USING (x) WHERE y IN (FROM Names) AND z IN (FROM names)"""
    assert table_names(sql) == ["logs/*.parquet", "b", "Names"]


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("", "Expected one statement, but found 0"),
        ("SELECT count(*) FROM events; SELECT 1", "but found 2"),
        ("DROP TABLE events", "other than SELECT"),
        ("COPY events TO 'out.csv'", "other than SELECT"),
        ("EXPLAIN SELECT count(*) FROM events", "The exceptions are"),
        ("FROM events ORDER BY random() LIMIT 3", "use hash"),
        ("SELECT count(*) FROM events WHERE n = '\0'", "NUL"),
        ("SELECT count(*) FROM read_csv('x.csv')", "table function read_csv"),
        ("SELECT count(*) FROM events, 'x.csv'", "no table x.csv"),
        ("WITH 'x.csv' AS (FROM 'x.csv') SELECT count(*) FROM events, 'x.csv'", "no table x.csv"),
        ("SELECT count(*), (FROM glob('*')) FROM events", "table function glob"),
        ("SELECT count(*) FROM events, pg_catalog.pg_tables", "qualified table name"),
        ("SELECT count(*) FROM events, duckdb_tables", "no table duckdb_tables"),
        ("SELECT count(*) FROM events WHERE random() < 0.5", "function random"),
        ("SELECT current_setting('threads'), count(*) FROM events", "function current_setting"),
        ("SELECT getenv('HOME'), count(*) FROM events", "function getenv"),
        ("SELECT max(c), uuid() FROM (SELECT count(*) c FROM events)", "function uuid"),
        ("SELECT max(age(ts)) FROM events", "age with one argument"),
        ("SELECT unnest(geo), count(*) FROM events GROUP BY 1", "UNNEST of struct"),
        ("SELECT sum(_weight) FROM events", "no column _weight"),
        ("SELECT count(*) FROM events GROUP BY _chunk", "no column _chunk"),
        ("SELECT count(*) FROM events USING SAMPLE 5", "SAMPLE"),
        ("SELECT country COLLATE nocase, count(*) FROM events GROUP BY 1", "COLLATE"),
        ("SELECT sum(sum(n)) FROM events", "cannot be nested"),
        ("SELECT count(*) FROM events WHERE sum(n) > 0", "WHERE clause cannot contain aggregates"),
        ("SELECT n, count(*) FROM events", "must appear in the GROUP BY"),
        ("SELECT count(*) FROM events GROUP BY 3", "between 1 and 1"),
        ("SELECT count(country) FROM events, countries", "Ambiguous"),
        ("WITH RECURSIVE r AS (FROM events UNION FROM r) SELECT count(*) FROM r", "recursive CTE"),
        ("SELECT count(*) FROM events WHERE n = ?", "Parameter 1 has no value"),
        ("SELECT sum(country) FROM events", r"sum\(VARCHAR\)"),
    ],
)
def test_refusals_name_their_cause(messy, sql, message):
    with pytest.raises(QueryError, match=message):
        messy.plan(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT n FROM events QUALIFY count(*) OVER () > 9",
        "FROM events QUALIFY rank() OVER (ORDER BY n) = 1 LIMIT 5",
        "SELECT sum(r) FROM (SELECT rank() OVER () AS r FROM events)",
        "SELECT count(*) FROM events WHERE n > (SELECT avg(n) FROM events)",
        "SELECT count(*) FROM events WHERE n IN (SELECT n + 1 FROM events)",
        "SELECT count(*) FROM events a JOIN events b USING (id)",
        "SELECT count(*) FROM (FROM events UNION ALL FROM events)",
        "SELECT count(*) FROM countries LEFT JOIN events USING (country)",
        "SELECT count(*) FROM events FULL JOIN countries USING (country)",
        "SELECT count(*) FROM events ASOF JOIN labels ON n >= num",
        "SELECT first(n) FROM events",
        "SELECT mad(n) FROM events",
        "SELECT skewness(n) FROM events",
        "SUMMARIZE events",
        "SELECT count(*) FROM events LIMIT 10%",
        "SELECT avg(ts) FROM events",
    ],
)
def test_what_one_plan_cannot_hold_is_left_to_stages_or_fragments(messy, sql):
    with pytest.raises(QueryError) as refusal:
        messy.plan(sql)
    assert refusal.value.is_unsupported


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(COLUMNS('n')) FROM events",
        f"SELECT n FROM {NARROW} ORDER BY COLUMNS(* EXCLUDE (n)) LIMIT 1",
        f"SELECT n FROM {NARROW} ORDER BY COLUMNS(* REPLACE (-n AS n)) LIMIT 1",
        f"SELECT n FROM {NARROW} ORDER BY COLUMNS(* EXCLUDE (events.n)) LIMIT 1",
        f"SELECT n FROM {NARROW} ORDER BY COLUMNS(*), n LIMIT 1",
        "SELECT DISTINCT ON (n) n FROM events",
        "SELECT quantile_cont(n, -0.5) FROM events",
    ],
)
def test_names_mean_what_duckdbs_binder_says(messy, sql):
    messy.check(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n::TEXT AS d, concat(d, 'x'), d < '2' FROM events",
        "SELECT n::TEXT AS n, max(id) FROM events GROUP BY events.n "
        "QUALIFY count(*) OVER () > 0 AND n < '2'",
        "SELECT (n % 2)::TINYINT * 100::INT * 100, (n % 2)::TINYINT * (50 + 50) * 100 FROM events",
        "SELECT 100 AS a, (n % 2)::TINYINT * a FROM events",
        "SELECT (id + 16777216) BETWEEN 16777217 AND 2e7::FLOAT FROM events",
        "SELECT id FROM events WHERE won AND (id + 16777216) BETWEEN 16777217 AND 2e7::FLOAT",
        "SELECT cash::DECIMAL(18, 3) + 1, count(*) FROM events GROUP BY cash::DECIMAL(18, 3)",
        "SELECT fsum(n), favg(n), count(*) FILTER (n IS TRUE) FROM events",
    ],
)
def test_only_the_casts_that_duckdb_adds_again_are_left_out(messy, sql):
    messy.check(sql)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"params": [1]}, "no place for parameter 1"),
        ({"time_zone": "Mars/Olympus"}, "Mars/Olympus"),
        ({"targets": {"spnd": Tolerance(0.1)}}, "Did you mean spend"),
    ],
)
def test_options_are_checked(messy, options, message):
    with pytest.raises(QueryError, match=message):
        messy.plan("SELECT sum(price) AS spend FROM events", **options)


def test_queries_that_explode_are_refused(messy):
    doubling = ", ".join(f"x{i} + x{i} AS x{i + 1}" for i in range(40))
    ctes = ", ".join(f"c{i + 1} AS (FROM c{i} a, c{i} b)" for i in range(40))
    for sql in (
        f"SELECT sum(n) AS x0, {doubling} FROM events",
        f"WITH c0 AS (FROM labels), {ctes} SELECT count(*) FROM events, c40",
        f"SELECT sum({' + '.join(['n'] * 900)}) FROM events",
    ):
        with pytest.raises(QueryError, match=r"more than|too deeply"):
            messy.plan(sql)


def test_a_name_near_one_word_of_a_column_suggests_it():
    assert suggest("pryce", ["price_micros", "country"]) == " Did you mean price_micros?"


def test_an_unknown_column_is_pointed_at_with_near_names(messy):
    with pytest.raises(QueryError) as error:
        messy.plan("SELECT count(*)\nFROM events WHERE 'é' = contry\nLIMIT 1")
    assert str(error.value).splitlines() == [
        "There is no column contry. Did you mean country?",
        "",
        "LINE 2: FROM events WHERE 'é' = contry",
        "                                ^",
    ]


@pytest.mark.parametrize(
    ("sql", "word"),
    [
        ("SELECT 'éé', count(*) FORM events", "events"),
        ("SELECT count(*) FROM events WHERE lower(n) = 'a'", "lower"),
        ("SELECT count(*) FROM events e WHERE e.prise > 0", "e.prise"),
        ("SELECT count(*), date_trunk('day', ts) FROM events", "date_trunk"),
        ("SELECT count(*) FROM events JOIN countrys USING (country)", "countrys"),
    ],
)
def test_the_caret_is_under_the_fault(messy, sql, word):
    with pytest.raises(QueryError) as error:
        messy.plan(sql)
    *_, line, caret = str(error.value).splitlines()
    assert line[caret.index("^") :].startswith(word)


def test_every_listed_function_exists_and_none_is_volatile(messy):
    known = messy.truth("SELECT lower(function_name) AS name, stability FROM duckdb_functions()")
    names = set(known["name"].to_pylist())
    volatile = {row["name"] for row in known.to_pylist() if row["stability"] == "VOLATILE"}
    assert (SCALARS | AGGREGATES | WINDOWS) - OPERATORS - names == {"date"}  # That one is a cast.
    assert not SCALARS & (volatile | CLOCKS.keys())


@pytest.mark.parametrize("ending", ["", ";\n", " -- a note", "; -- a note"])
def test_a_text_may_end_in_a_semicolon_or_a_comment(messy, ending):
    assert messy.plan(f"SELECT count(*) FROM events{ending}").outputs[0].name == "count_star()"


def test_a_cte_may_hide_the_table(messy):
    sql = (
        "WITH events AS (SELECT n AS m FROM events) SELECT m, count(*) AS c FROM events GROUP BY m"
    )
    assert [output.name for output in messy.plan(sql).outputs] == ["m", "c"]


def test_types_are_not_carried_over_from_another_join(messy):
    for value, type in ("1", "INTEGER"), ("'a'", "VARCHAR"):
        joined = f"events JOIN (VALUES (1, {value})) AS v(n, label) USING (n)"
        assert messy.plan(f"SELECT label, count(*) FROM {joined} GROUP BY 1").keys[0].type == type
