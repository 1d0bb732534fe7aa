"""Every write over Postgres stores Postgres's values, or is refused."""

from contextlib import suppress
from decimal import ROUND_HALF_UP, Decimal

import pytest
from psycopg import errors

import foresum
from tests.postgres.server import INITDB, real_postgres
from tests.postgres.storing import Trial
from tests.writes.rig import run

LONG = Decimal("0.123456789012345678901234567890123456789012345")


def column(pg, sql):
    return [value for (value,) in pg.execute(sql)]


@pytest.mark.skipif(not INITDB, reason="needs a PostgreSQL server")
def test_random_writes_store_what_postgres_stores(pg):
    with real_postgres() as server:
        (trial := Trial(server, pg)).run(1, 150)
    assert not trial.differences, "\n".join(trial.differences)
    assert trial.counts["same"] > 5 * trial.counts["refused"]


@pytest.mark.parametrize(
    ("kind", "rows", "values", "due"),
    [
        ("int", "SELECT avg(n) FROM (VALUES (2), (3)) v(n)", [], [3]),
        ("numeric(8, 2)", "WITH v AS (SELECT 28500 AS n) SELECT n / 1e5 FROM v", [], ["0.29"]),
        ("text", "((VALUES (1.10), (2)))", [], ["1.10", "2"]),
        ("text", "VALUES (1), (2.5),", [], ["1", "2.5"]),
        (
            "text",
            "VALUES (1e3), (1e15::float8), (1234567::real)",
            [],
            ["1.234567e+06", "1000", "1e+15"],
        ),
        ("numeric(38, 9)", "VALUES (1e20)", [], ["100000000000000000000.000000000"]),
        ("numeric(38, 9)", "SELECT %s", [123456789.12345679], ["123456789.123457000"]),
        ("numeric(38, 20)", "VALUES (%s)", [LONG], ["0.12345678901234567890"]),
        ("numeric(38, 20)", "SELECT %s", [LONG], ["0.12345678901234567890"]),
    ],
)
def test_each_form_has_postgress_casts(pg, kind, rows, values, due):
    pg.execute(f"CREATE TABLE t (x {kind})")
    pg.execute(f"INSERT INTO t {rows}", values or None)
    assert list(map(str, column(pg, "SELECT x FROM t ORDER BY x"))) == list(map(str, due))


@pytest.mark.parametrize(
    "write",
    [
        "CREATE TABLE t (k int, x numeric(20, 2)); INSERT INTO t SELECT k, sum(n) / 1e6",
        "CREATE TABLE t AS SELECT k, (sum(n) / 1e6)::numeric(20, 2) AS x",
    ],
)
def test_a_total_is_rounded_once(pg, write):
    wholes = [0, 1, 99_999, 1_234_567, 1_234_567_890, 159_901_657_987, -1_234_567_890]
    micros = [x * 10**6 + part for x in wholes for part in (124_900, 125_000, 285_000, 995_000)]
    micros += [1_234_567_890_124_996, -1_234_567_890_124_996]
    pg.execute("CREATE TABLE s (k int, n bigint)")
    pg.execute(f"INSERT INTO s VALUES {', '.join(map(str, enumerate(micros)))}")
    pg.execute(f"{write} FROM s GROUP BY k")
    due = [Decimal(n).scaleb(-6).quantize(Decimal("0.01"), ROUND_HALF_UP) for n in micros]
    assert column(pg, "SELECT x FROM t ORDER BY k") == due


def test_a_long_total_is_made_whole_unless_it_is_near_a_tie(pg):
    pg.execute("CREATE TABLE s (k int, ns bigint)")
    pg.execute(
        "INSERT INTO s VALUES (1, 15990165798774490), (2, -15990165499999000), "
        "(3, 1700000000499999999)"
    )
    pg.execute("CREATE TABLE t (x bigint)")
    pg.execute("INSERT INTO t SELECT sum(ns) / 1e9 FROM s WHERE k < 3 GROUP BY k")
    assert column(pg, "SELECT x FROM t ORDER BY x") == [-15990165, 15990166]
    assert column(pg, "SELECT round(sum(ns) / 1e9) FROM s WHERE k = 1") == [15990166]
    for sql in (
        "INSERT INTO t SELECT sum(ns) / 1e9 FROM s WHERE k = 3",
        "INSERT INTO t SELECT sum(ns) / 1e9 * 1e9 FROM s WHERE k = 1",
        "SELECT round(x), floor(x) FROM (SELECT sum(ns) / 1e9 AS x FROM s WHERE k = 1) q",
    ):
        with pytest.raises(errors.FeatureNotSupported, match="15 digits"):
            pg.execute(sql)


@pytest.mark.parametrize(
    ("value", "due"),
    [
        ("{'a': 1, 'b': 'x'}", {"a": 1, "b": "x"}),
        ("{'a': 1.5::DECIMAL(4, 1)}", {"a": 1.5}),
        ("map {'a': 1}", [["a", 1]]),
        ("[1.5::DECIMAL(4, 1)]", [Decimal("1.5")]),
    ],
)
def test_a_type_with_a_comma_is_shown_and_copied(db, pg, value, due):
    run(db, f"CREATE TABLE t AS SELECT {value} AS x")
    pg.execute("INSERT INTO t SELECT * FROM t")
    assert column(pg, "SELECT * FROM t") == [due, due]


def test_a_query_that_does_not_fit_is_refused(pg):
    pg.execute("CREATE TABLE t (ts timestamp, b bytea)")
    for rows, why in (
        ("SELECT '2026-03-01 1:00 PM'::text, NULL", "not supported over Postgres"),
        ("SELECT NULL, NULL, 3", "2 values"),
        ("SELECT NULL", "columns"),
        ("SELECT NULL, '\\x0102'::text", "bytea"),
    ):
        with pytest.raises(errors.Error, match=why):
            pg.execute(f"INSERT INTO t {rows}")


@pytest.mark.parametrize("using", ["", "USING iceberg"])
@pytest.mark.parametrize(
    "first", ["round(100.04, 1)", "n::numeric", "sum(n::bigint) OVER ()", "round(n)", "x"]
)
def test_a_made_table_does_not_round_later_rows(db, pg, first, using):
    pg.execute("CREATE TABLE s AS SELECT 100 AS n, 100.0 AS x")
    pg.execute(f"CREATE TABLE t {using} AS SELECT {first} AS x FROM s")
    for rows in "SELECT 148.07", "VALUES (1), ('148.07')", "SELECT 14807 / 100.0 FROM s":
        with pytest.raises(errors.FeatureNotSupported, match="Rounding a value for x"):
            pg.execute(f"INSERT INTO t {rows}")
    with pytest.raises(foresum.Error, match="Rounding a value for x"):
        run(db, "INSERT INTO t VALUES (1), ('148.07')")
    pg.execute("INSERT INTO t SELECT 148.00 UNION ALL SELECT (0.1::float8 + 0.2) * 10")
    assert column(pg, "SELECT x FROM t ORDER BY x") == [3, 100, 148]


def test_a_real_has_six_digits_in_a_column_of_means(pg):
    pg.execute("CREATE TABLE t AS SELECT avg(n) AS x FROM (VALUES (1)) v(n)")
    pg.execute("INSERT INTO t SELECT 148.07::real")
    assert column(pg, "SELECT x::float8 FROM t ORDER BY 1") == [1, 148.07]


def test_a_column_whose_digits_were_stated_still_rounds(pg):
    pg.execute("CREATE TABLE s (x numeric(8, 1))")
    pg.execute("CREATE VIEW v AS SELECT coalesce(x, x) AS x FROM s")
    pg.execute("CREATE TABLE t AS SELECT x, (x * 2)::numeric(9, 1) AS y FROM v")
    pg.execute("INSERT INTO t SELECT 148.07, 0.25")
    assert pg.execute("SELECT * FROM t").fetchall() == [(Decimal("148.1"), Decimal("0.3"))]


@pytest.mark.parametrize("using", ["", "USING iceberg"])
def test_a_column_of_nulls_is_text(pg, using):
    pg.execute(f"CREATE TABLE t {using} AS SELECT *, %s AS b FROM (SELECT NULL AS a) q", [None])
    pg.execute("INSERT INTO t VALUES ('x', 'y')")
    assert pg.execute("SELECT max(a), max(b) FROM t").fetchall() == [("x", "y")]


@pytest.mark.parametrize("using", ["", "USING iceberg"])
def test_json_is_sent_as_json(pg, using):
    pg.execute(f"CREATE TABLE t (id int, x json) {using}")
    pg.execute("""INSERT INTO t VALUES (1, '{"a": [1]}')""")
    for sql in (
        "SELECT x FROM t",
        "SELECT x FROM t WHERE id = 1 ORDER BY id LIMIT 5",
        "SELECT any_value(x) FROM t GROUP BY id",
        "SELECT a.x FROM t a JOIN t b USING (id)",
        """SELECT '{"a": [1]}'::json""",
    ):
        assert column(pg, sql) == [{"a": [1]}], sql
        assert pg.execute(sql, binary=True, prepare=True).fetchall() == [({"a": [1]},)], sql
        pg.pgconn.prepare(b"", sql.encode())
        assert pg.pgconn.describe_prepared(b"").ftype(0) == 114, sql


def test_extract_is_a_numeric_in_a_view_that_is_rewritten(pg):
    pg.execute("CREATE TABLE t AS SELECT timestamptz '2026-03-01 00:02:30+00' AS ts")
    seconds = "extract(epoch FROM ts - timestamptz '2026-03-01 00:00+00')"
    pg.execute(
        f"CREATE VIEW v AS SELECT {seconds} AS s, date_part('minute', ts) AS m FROM t GROUP BY 1, 2"
    )
    pg.execute("CREATE VIEW w AS SELECT * FROM v ORDER BY s DESC")
    assert pg.execute("SELECT round(s / 60), round(m / 4) FROM w").fetchall() == [(3, 0)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cast to text is not checked")
def test_a_long_mean_keeps_its_digits_as_text_or_is_refused(pg):
    pg.execute("CREATE TABLE s AS SELECT 1799601781770039301 AS n; CREATE TABLE t (x text)")
    with suppress(errors.FeatureNotSupported):
        pg.execute("INSERT INTO t SELECT round(avg(n) OVER () * 0.5) FROM s")
        assert column(pg, "SELECT x FROM t") == ["899800890885019651"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is nudged across the tie")
def test_a_total_of_sixteen_digits_that_is_just_under_a_tie_is_rounded_down(pg):
    pg.execute("CREATE TABLE s AS SELECT 7931801499999999 AS ns; CREATE TABLE t (v bigint)")
    with suppress(errors.FeatureNotSupported):
        pg.execute("INSERT INTO t SELECT sum(ns) / 1e9 FROM s")
        assert column(pg, "SELECT v FROM t") == [7931801]


@pytest.mark.xfail(strict=True, raises=errors.FeatureNotSupported, reason="no tie is looked for")
def test_a_long_total_can_be_divided_twice_into_an_integer(pg):
    pg.execute("CREATE TABLE s AS SELECT 15990165798774490 AS ns; CREATE TABLE t (v bigint)")
    pg.execute("INSERT INTO t SELECT sum(ns) / 1e9 / 60 FROM s")
    assert column(pg, "SELECT v FROM t") == [266503]
