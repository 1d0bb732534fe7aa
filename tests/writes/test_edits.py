"""INSERT and DELETE do what DuckDB's do, to a lookup and to a table of files alike."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pandas as pd
import psycopg
import pytest

import foresum
from tests.writes.rig import by_pyiceberg, days, run

STORES = pytest.mark.parametrize("using", ["", "USING iceberg"])
SCRIPT = [
    f"INSERT INTO t {days(3, 5, 10)}",
    "INSERT INTO t VALUES (9, 1, NULL), ('10', 2.5, 3)",
    "INSERT INTO t (spend, day) SELECT 7, 11",
    "INSERT INTO t SELECT day + 20, n, spend FROM t WHERE day = 1",
    "DELETE FROM t WHERE day = 3",
    "DELETE FROM t WHERE spend > 12",  # which is null for some
    "DELETE FROM t WHERE day = 1000",
    "DELETE FROM t WHERE day = 4 AND n < (SELECT max(day) / 8.0 FROM t)",
    "DELETE FROM t AS x WHERE x.day IN (SELECT day FROM gone)",
    "DELETE FROM t WHERE EXISTS (FROM gone WHERE t.n = gone.day + 1)",
    "DELETE FROM t WHERE n NOT IN (SELECT nullif(day, 2) FROM gone)",
    "INSERT INTO t FROM t WHERE false",
    "INSERT INTO t FROM t WHERE NOT (day IS DISTINCT FROM 3 OR day <> 3)",
    "DELETE FROM t",
    "INSERT INTO t VALUES (1, 2, 3)",
]


@STORES
@pytest.mark.parametrize("client", ["Python", "Postgres"])
def test_each_statement_counts_and_leaves_the_rows_that_duckdbs_does(db, pg, using, client):
    duck = duckdb.connect()
    for sql in (
        f"CREATE TABLE t {{}} AS {days(0, 3, 10)}",
        "CREATE TABLE gone AS FROM range(1, 3) r(day)",
    ):
        pg.execute(sql.format(using))
        duck.execute(sql.format(""))
    for sql in SCRIPT:
        count = run(db, sql)[0][0] if client == "Python" else pg.execute(sql).rowcount
        assert count == duck.execute(sql).fetchone()[0], sql
        rows = duck.execute("FROM t ORDER BY ALL").fetchall()
        assert run(db, "FROM t ORDER BY ALL") == rows, sql
        if using:
            read = by_pyiceberg(db, "t")
            assert duckdb.from_arrow(read).order("ALL").fetchall() == rows


def test_a_day_comes_and_goes_without_touching_the_other_days_files(db):
    def files():
        (job := db.submit("SELECT count(*) FROM t")).result(60)
        return {*job.snapshot().chunks.scanned, *job.snapshot().chunks.pruned}

    run(db, f"CREATE TABLE t USING iceberg AS {days(0, 5)}")
    before = files()
    run(db, f"INSERT INTO t {days(5, 6)}")
    assert before < files()
    assert run(db, "DELETE FROM t WHERE day = 5") == [(1000,)] and files() == before


@pytest.mark.parametrize("rows", [30_000, 300_000])
def test_a_lookup_that_outgrows_its_limit_becomes_files(db, rows):
    run(db, f"CREATE TABLE t AS {days(0, 1, 30_000)}")
    db.grant("t", "bob")
    assert run(
        db, f"INSERT INTO t SELECT 1, range, (SELECT count(*) FROM t) FROM range({rows})"
    ) == [(rows,)]
    totals = run(db, "SELECT day, count(*), max(spend) FROM t GROUP BY 1 ORDER BY 1")
    assert totals == [(0, 30_000, 0), (1, rows, 30_000)]
    assert len(by_pyiceberg(db, "t")) == 30_000 + rows and db.table("t").info.readers == ("bob",)


def test_a_shared_lookup_outgrows_its_limit_by_rows_of_no_table(db):
    run(db, "CREATE TABLE t AS SELECT 1::BIGINT AS x")
    db.grant("t", "bob")
    run(db, "INSERT INTO t FROM range(300000)")
    assert len(by_pyiceberg(db, "t")) == 300_001 and db.table("t").info.readers == ("bob",)


def test_one_of_two_that_together_outgrow_a_lookup_is_to_be_sent_again(db, pg):
    pg.execute("CREATE TABLE t (x bigint)")
    pg.execute("BEGIN; " + (insert := "INSERT INTO t FROM range(100000)"))
    run(db, insert)
    with pytest.raises(psycopg.errors.SerializationFailure):
        pg.execute("COMMIT")
    assert pg.execute(insert).rowcount == 100_000 and len(by_pyiceberg(db, "t")) == 200_000


def test_an_upload_takes_rows_and_keeps_its_types(db, pg):
    frame = {"code": pd.Categorical(["a"]), "at": pd.to_datetime(["2024-01-01T00:00Z"]), "x": [0.5]}
    db.upload("t", pd.DataFrame(frame))
    types = run(db, "DESCRIBE t")
    run(db, "INSERT INTO t VALUES ('007', '2024-01-02', ?), (1, NULL, 'nan')", params=[2])
    with pg.transaction():
        pg.execute("INSERT INTO t (x, code) VALUES (%s, %s), (4, 1)", ["1.5", "008"])
    assert run(db, "SELECT code, x::TEXT FROM t") == [
        *[("a", "0.5"), ("007", "2.0"), ("1", "nan"), ("008", "1.5"), ("1", "4.0")]
    ]
    assert run(db, "DESCRIBE t") == types


def test_a_condition_over_postgres_has_postgress_meaning(pg):
    pg.execute("CREATE TABLE t AS FROM range(6) r(n)")
    assert pg.execute("DELETE FROM t WHERE round(n::float8 / 2) = %s", [2]).rowcount == 3
    with pytest.raises(psycopg.errors.DivisionByZero):
        pg.execute("DELETE FROM t WHERE 1.0 / n > 0")
    assert pg.execute("SELECT count(*) FROM t").fetchall() == [(3,)]
    assert pg.execute("TRUNCATE t").statusmessage == "TRUNCATE TABLE"
    assert pg.execute("FROM t").fetchall() == []


def test_so_has_a_value(pg):
    pg.execute("CREATE TABLE t (b bytea, l int[], f float)")
    pg.execute(r"INSERT INTO t VALUES ('\x0102', '{1,2}', 0.1)")
    with pytest.raises(psycopg.Error, match="Cast it to bytea"):
        pg.execute(r"INSERT INTO t (b) SELECT '\x0102'")
    assert pg.execute("FROM t").fetchall() == [(b"\1\2", [1, 2], 0.1)]


@STORES
def test_inserts_that_race_each_other_and_a_delete_all_count(db, using):
    run(db, f"CREATE TABLE t {using} AS SELECT -1 AS x")
    statements = [f"INSERT INTO t VALUES ({n})" for n in range(8)]
    statements.insert(2, "DELETE FROM t WHERE x < 0")
    with ThreadPoolExecutor(4) as threads:
        assert list(threads.map(lambda sql: run(db, sql), statements)) == [[(1,)]] * 9
    assert run(db, "FROM t ORDER BY 1") == [(n,) for n in range(8)]


@STORES
def test_a_delete_fails_if_its_rows_have_changed_and_never_brings_one_back(db, pg, using):
    pg.execute(f"CREATE TABLE t {using} AS FROM range(3)")
    pg.execute("BEGIN")
    pg.execute("DELETE FROM t WHERE range = 0")
    run(db, "DELETE FROM t WHERE range = 1")
    with pytest.raises(psycopg.errors.SerializationFailure):
        pg.execute("COMMIT")
    assert run(db, "FROM t ORDER BY 1") == [(0,), (2,)]


@pytest.mark.parametrize(
    ("held", "other"),
    [
        ("CREATE OR REPLACE TABLE t AS FROM t", "INSERT INTO t VALUES (2)"),
        ("INSERT INTO t VALUES (3)", "CREATE OR REPLACE TABLE t AS VALUES (1), (2)"),
        ("DELETE FROM t WHERE x = 2; INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (2)"),
    ],
)
def test_an_older_write_does_not_undo_one_that_was_acknowledged(db, pg, held, other):
    pg.execute("CREATE TABLE t AS SELECT 1 AS x")
    pg.execute(f"BEGIN; {held}")
    run(db, other)
    with pytest.raises(psycopg.errors.SerializationFailure):
        pg.execute("COMMIT")
    assert run(db, "FROM t ORDER BY 1") == [(1,), (2,)]


@pytest.mark.parametrize(
    ("sql", "why"),
    [
        ("INSERT INTO t VALUES (1)", "must have 2 values"),
        ("INSERT INTO t SELECT 1, 2, 3", "must have 2 values"),
        ("INSERT INTO t (x, z) VALUES (1, 2)", "no column z"),
        ("INSERT INTO t (x, X) VALUES (1, 2)", "only once"),
        ("INSERT INTO t VALUES (1, 2), ('one', 2)", "one"),
        ("INSERT INTO t VALUES (1, 2) RETURNING x", "not supported"),
        ("INSERT INTO t VALUES (1, 2) ON CONFLICT DO NOTHING", "not supported"),
        ("INSERT INTO nothing VALUES (1, 2)", "no table nothing"),
        ("INSERT INTO v VALUES (1, 2)", "is a view"),
        ("DELETE FROM t WHERE x = 1) OR (true", "not supported"),
        ("DELETE FROM t WHERE x = 1 LIMIT 1", "not supported"),
        ("DELETE FROM t RETURNING", "not supported"),
        ("DELETE FROM t AS WHERE", "not supported"),
        ("DELETE FROM t USING v WHERE x = v.x", "EXISTS in place of USING"),
        ("DELETE FROM t WHERE SELECT true", "not supported"),
        ("DELETE FROM t WHERE (SELECT true) UNION (SELECT true)", "not supported"),
        ("CREATE TABLE u (x numeric)", "no digits stated"),
        ("DELETE FROM t x = 1", "not supported"),
        ("DELETE FROM t WHERE", "not supported"),
        ("TRUNCATE t, v", "not supported"),
        ("UPDATE t SET x = 2", "not supported|refused"),
        ("ALTER TABLE t ADD COLUMN z int", "not supported"),
        ("CREATE TABLE u (x int PRIMARY KEY)", "no constraints"),
    ],
)
def test_what_cannot_be_done_is_refused_and_changes_nothing(db, pg, sql, why):
    pg.execute("CREATE TABLE t AS SELECT 1 AS x, 2 AS y; CREATE VIEW v AS FROM t")
    with pytest.raises(foresum.Error, match=why):
        run(db, sql)
    with pytest.raises(psycopg.Error, match=why):
        pg.execute(sql)
    assert run(db, "FROM t") == [(1, 2)]
