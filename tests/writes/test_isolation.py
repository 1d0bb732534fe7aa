"""A transaction has one time, and the isolation that it asked for."""

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg import errors

import foresum
from tests.writes.rig import run

LOAD = "INSERT INTO t SELECT 9 WHERE NOT EXISTS (SELECT 1 FROM t WHERE x = 9)"
OPENINGS = [
    ["BEGIN ISOLATION LEVEL SERIALIZABLE"],
    ["START TRANSACTION READ WRITE, ISOLATION LEVEL REPEATABLE READ"],
    ["BEGIN", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"],
    ["BEGIN", "SET transaction_isolation = 'Repeatable Read'", "RESET ALL"],
    ["SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN"],
    ["SET default_transaction_isolation TO serializable", "BEGIN"],
    ["BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT 1", "COMMIT AND CHAIN"],
]


def value(pg, sql):
    return pg.execute(sql).fetchone()[0]


def make(db, using=""):
    run(db, f"CREATE TABLE t {using} AS SELECT 1 AS x")
    run(db, "CREATE TABLE u AS SELECT 2 AS x")


@pytest.mark.parametrize("using", ["", "USING iceberg"])
def test_each_statement_has_the_time_of_its_transaction(db, pg, using):
    make(db, using)
    pg.execute("CREATE VIEW clock AS SELECT now() AS ts FROM t")
    with pg.transaction():
        began = value(pg, "SELECT now()")
        pg.execute(f"CREATE TABLE times {using} AS SELECT current_timestamp AS ts FROM t")
        pg.execute("INSERT INTO times VALUES (transaction_timestamp())")
        for sql in (
            "SELECT max(now()) FROM t",
            "SELECT ts FROM clock",
            "SELECT max(now()) FROM t a JOIN t b USING (x)",
            "SELECT now() FROM (SELECT max(x) AS x FROM t) a, (SELECT min(x) FROM t) b",
            "SELECT max(now()) FROM pg_class",
        ):
            assert value(pg, sql) == began, sql
        assert pg.execute("DELETE FROM times WHERE ts = now()").rowcount == 2
    assert began < value(pg, "SELECT now() FROM t") < value(pg, "SELECT now()")


@pytest.mark.parametrize("opening", OPENINGS)
def test_of_two_loaders_of_one_day_the_later_fails(db, pg, opening):
    make(db)
    for sql in (*opening, LOAD):
        pg.execute(sql)
    run(db, LOAD)
    with pytest.raises(errors.SerializationFailure, match="t has changed"):
        pg.execute("COMMIT")
    assert run(db, "SELECT count(*) FROM t WHERE x = 9") == [(1,)]


@pytest.mark.parametrize("using", ["", "USING iceberg"])
@pytest.mark.parametrize("last", ["DELETE FROM t", "SELECT * FROM t", "SELECT * FROM v"])
def test_no_statement_sees_what_came_after_the_first(db, pg, using, last):
    make(db, using)
    pg.execute("CREATE VIEW v AS SELECT * FROM t")
    pg.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    pg.execute("INSERT INTO u SELECT * FROM t" if "DELETE" in last else "SELECT 1")
    run(db, "INSERT INTO t VALUES (3)")
    with pytest.raises(errors.SerializationFailure):
        pg.execute(last)
    pg.execute("ROLLBACK")


@pytest.mark.parametrize("is_changed", [False, True])
def test_a_table_is_checked_through_its_renames(db, pg, is_changed):
    make(db)
    pg.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert value(pg, "SELECT count(*) FROM t") == 1
    run(db, f"INSERT INTO {'t' if is_changed else 'u'} VALUES (3)")
    pg.execute("ALTER TABLE t RENAME TO older")
    pg.execute("ALTER TABLE older RENAME TO oldest")
    if is_changed:
        with pytest.raises(errors.SerializationFailure, match="t has changed"):
            pg.execute("SELECT count(*) FROM oldest")
    else:
        assert value(pg, "SELECT count(*) FROM oldest") == 1
    pg.execute("COMMIT")
    assert value(pg, f"SELECT count(*) FROM {'t' if is_changed else 'oldest'}") == 1 + is_changed


def test_a_skew_of_writes_is_refused(db, pg):
    make(db)
    pg.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    pg.execute("INSERT INTO u SELECT count(*) FROM t")
    run(db, "INSERT INTO t SELECT count(*) FROM u")
    with pytest.raises(errors.SerializationFailure):
        pg.execute("COMMIT")


@pytest.mark.parametrize("using", ["", "USING iceberg"])
def test_its_own_writes_and_others_to_other_tables_are_no_conflict(db, pg, using):
    make(db, using)
    pg.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    pg.execute("CREATE TEMPORARY TABLE own AS SELECT * FROM t")
    pg.execute("CREATE TABLE made AS SELECT * FROM own")
    pg.execute("INSERT INTO t SELECT x + 1 FROM made")
    pg.execute("INSERT INTO u VALUES (4)")
    run(db, "INSERT INTO u VALUES (5)")
    assert pg.execute("DELETE FROM t WHERE x = 1").rowcount == 1
    pg.execute("COMMIT")
    assert run(db, "FROM t UNION ALL FROM u ORDER BY x") == [(2,), (2,), (4,), (5,)]


def test_a_table_of_files_is_held_from_its_first_read(cluster, db, pg, tmp_path):
    def arrive(name):
        pq.write_table(pa.table({"name": [name]}), tmp_path / f"{name}.parquet")
        return name == "a" or files.refresh()

    make(db)
    arrive("a")
    files = (operator := foresum.connect(cluster.url)).add_table("arrivals", tmp_path)
    operator.grant("arrivals", "ann")
    pg.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
    arrive("b")
    pg.execute("INSERT INTO u SELECT count(*) FROM arrivals")
    arrive("c")
    pg.execute("SAVEPOINT before")
    with pytest.raises(errors.SerializationFailure):
        pg.execute("SELECT count(*) FROM arrivals")
    pg.execute("ROLLBACK TO before; COMMIT")
    assert run(db, "FROM u") == [(2,), (2,)]
    files.drop()
    operator.close()


def test_the_level_is_shown_and_lasts_for_one_transaction(cluster, pg):
    pg.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    assert value(pg, "SHOW transaction isolation level") == "serializable"
    pg.execute("COMMIT; BEGIN; SELECT 1")
    assert value(pg, "SHOW transaction_isolation") == "read committed"
    with pytest.raises(errors.ActiveSqlTransaction):
        pg.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
    options = "-c default_transaction_isolation=serializable"
    with psycopg.connect(cluster.postgres_url, options=options) as other:
        assert value(other, "SHOW transaction_isolation") == "serializable"


@pytest.mark.parametrize(
    "sql",
    [
        "SET TRANSACTION SNAPSHOT '00000003-0000001B-1'",
        "SET TRANSACTION ISOLATION LEVEL SNAPSHOT",
        "SET default_transaction_isolation = 'snapshot'",
        "SET search_path = public, pg_temp",
        "SET extra_float_digits = 0",
        "SET timezone_abbreviations = 'India'",
        "SET scalar_subquery_error_on_multiple_rows = false",
    ],
)
def test_a_mode_that_cannot_be_honoured_is_refused(pg, sql):
    with pytest.raises((errors.FeatureNotSupported, errors.InvalidParameterValue)):
        pg.execute(sql)


def test_a_rollback_closes_the_cursors_that_came_after_its_savepoint(db, pg):
    make(db)
    pg.execute("BEGIN; DECLARE early CURSOR FOR FROM t; SAVEPOINT s; INSERT INTO t VALUES (9)")
    pg.execute("DECLARE late CURSOR FOR FROM t; ROLLBACK TO s")
    assert pg.execute("FETCH ALL FROM early").fetchall() == [(1,)]
    with pytest.raises(errors.InvalidCursorName):
        pg.execute("FETCH ALL FROM late")


def test_a_transaction_that_has_read_stays_read_only(pg):
    with pytest.raises(errors.ActiveSqlTransaction):
        pg.execute("BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE")


def test_a_view_of_columns_that_are_granted_is_in_the_snapshot_too(cluster, db):
    run(db, "CREATE TABLE t AS SELECT 1 AS x, 2 AS hidden")
    run(db, "CREATE VIEW v AS SELECT * FROM t")
    db.grant("t", "bob", columns=["x"])
    db.grant("v", "bob")
    with psycopg.connect(cluster.postgres_url, user="bob", autocommit=True) as bob:
        bob.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        assert value(bob, "SELECT x FROM v") == 1
