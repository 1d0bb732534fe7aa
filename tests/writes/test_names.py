"""Schemas, renames and temporary tables, and transactions that write several names."""

import ibis
import pandas as pd
import psycopg
import pytest
import sqlalchemy
from psycopg import errors

import foresum
from tests.writes.rig import by_pyiceberg, days, run


@pytest.fixture
def schema(db):
    run(db, "CREATE SCHEMA lab")
    yield
    run(db, "DROP SCHEMA IF EXISTS lab CASCADE")


def names(db):
    return [table.name for table in db.tables() if table.info.owner == "ann"]


def test_a_table_in_a_schema_is_apart_from_one_of_its_name_elsewhere(db, pg, schema):
    pg.execute("CREATE TABLE t AS SELECT 1 AS x; CREATE TABLE lab.t AS SELECT 7 AS x")
    pg.execute("CREATE VIEW foresum.lab.v AS WITH t AS (SELECT 0.5 AS x) SELECT x // 2 FROM lab.t")
    sql = "SELECT lab.t.x + p.x + (FROM lab.v) FROM foresum.lab.t, t AS p"
    assert run(db, sql) == pg.execute(sql).fetchall() == [(11,)]
    assert run(db, "SHOW TABLES") == [("lab.t",), ("lab.v",), ("t",)]
    listing = "SELECT schemaname, tablename FROM pg_tables ORDER BY 1"
    assert pg.execute(listing).fetchall() == [("lab", "t"), ("public", "t")]
    for outer, inner in ("public", "lab"), ("lab", "public"):
        sql = f"FROM {outer}.t WHERE EXISTS (FROM {inner}.t WHERE {outer}.t.x = x)"
        with pytest.raises(psycopg.Error):  # the inner table must not be taken for it
            pg.execute(sql)
    with pytest.raises(errors.FeatureNotSupported, match="search_path"):
        pg.execute("SET search_path = lab, public; FROM t")


def test_only_its_owner_fills_or_drops_a_schema_and_only_to_its_quota(cluster, db, schema):
    with foresum.connect(cluster.url, "bob") as bob, foresum.connect(cluster.url) as operator:
        for sql in "CREATE TABLE lab.t AS SELECT 1", 'CREATE VIEW "lab.v" AS SELECT 1':
            with pytest.raises(foresum.Denied, match="only ann"):
                run(bob, sql)
        for act in lambda: bob.upload("lab.u", {"x": [1]}), lambda: run(bob, "DROP SCHEMA lab"):
            with pytest.raises(foresum.Denied, match="only ann"):
                act()
        run(operator, "ALTER SCHEMA lab SET (tables = 1, mb = 1)")
    run(db, "CREATE TABLE lab.t USING iceberg AS SELECT md5('') AS x")
    with pytest.raises(foresum.Refused, match="its quota allows 1"):
        db.upload("lab.u", {"x": [1]})
    with pytest.raises(foresum.Error, match="its quota of mb allows 1"):
        run(db, "INSERT INTO lab.t SELECT md5(range::TEXT) FROM range(100000)")
    with pytest.raises(foresum.TableError, match="not empty"):
        run(db, "DROP SCHEMA lab")
    assert run(db, "SELECT count(*) FROM lab.t") == [(1,)]
    run(db, "DROP SCHEMA lab CASCADE")
    with pytest.raises(foresum.NotFound, match="no schema lab"):
        run(db, "CREATE TABLE lab.t AS SELECT 1")
    assert names(db) == []


@pytest.mark.parametrize("using", ["", "USING iceberg"])
def test_a_renamed_table_keeps_its_rows_and_grants(cluster, db, using):
    run(db, f"CREATE TABLE old {using} AS {days(0, 2)}")
    run(db, "CREATE TABLE taken AS SELECT 1")
    db.grant("old", "bob")
    with pytest.raises(foresum.TableError, match="already a table taken"):
        run(db, "ALTER TABLE old RENAME TO taken")
    run(db, "ALTER TABLE old RENAME TO new")
    run(db, "DELETE FROM new WHERE day = 0")
    assert names(db) == ["new", "taken"]
    with foresum.connect(cluster.url, "bob") as bob:
        assert run(bob, "SELECT sum(spend) FROM new") == [(499_500,)]
    assert db.table("new").wait().info.rows == 1000


@pytest.mark.parametrize("using", ["", "USING iceberg"])
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_a_transaction_sees_all_its_writes_and_others_see_all_or_none(db, pg, using, ending):
    pg.execute(f"CREATE TABLE t {using} AS {days(0, 2)}")
    old, new = [(0, 1000), (1, 1000)], [(1, 1000), (3, 5)]
    totals = "SELECT day, count(*) FROM t GROUP BY 1 ORDER BY 1"
    for sql in (
        *("BEGIN", f"CREATE TABLE next {using} AS FROM t", f"INSERT INTO next {days(2, 4, 5)}"),
        *("SAVEPOINT a", "DELETE FROM next", "ROLLBACK TO a", "DELETE FROM next WHERE day % 2 = 0"),
        *("ALTER TABLE t RENAME TO last", "ALTER TABLE next RENAME TO t"),
        "CREATE VIEW both_ AS FROM t UNION ALL FROM last",
    ):
        pg.execute(sql)
    assert pg.execute(totals).fetchall() == new
    assert pg.execute("SELECT count(*) FROM both_").fetchall() == [(3005,)]
    assert pg.execute("SHOW TABLES").fetchall() == [("both_",), ("last",), ("t",)]
    assert (names(db), run(db, totals)) == (["t"], old)
    pg.execute(ending)
    due = (["both_", "last", "t"], new) if ending == "COMMIT" else (["t"], old)
    assert (names(db), run(db, totals)) == due
    assert not using or len(by_pyiceberg(db, "t")) == sum(count for _, count in due[1])


@pytest.mark.parametrize("using", ["", "USING iceberg"])
def test_a_temporary_table_is_its_connections_alone(cluster, db, pg, using):
    pg.execute("CREATE TABLE t AS SELECT 0 AS x; CREATE VIEW v AS FROM t")
    pg.execute(f"CREATE TEMP TABLE t {using} AS SELECT 1 AS x")
    pg.execute("INSERT INTO t VALUES (2), (3); DELETE FROM t WHERE x = 3")
    pg.execute("BEGIN; DROP TABLE t; ROLLBACK")
    assert pg.execute("FROM t ORDER BY 1").fetchall() == [(1,), (2,)]
    with psycopg.connect(cluster.postgres_url, user="ann") as other:
        assert other.execute("FROM t").fetchall() == [(0,)]
    writes = "INSERT INTO public.t VALUES (9)", "DELETE FROM public.t", "CREATE VIEW w AS FROM t"
    for sql in "FROM v", "FROM public.t", *writes:
        with pytest.raises(errors.FeatureNotSupported, match="temporary table has that name"):
            pg.execute(sql)
    pg.execute("CREATE TABLE kept AS FROM t; DROP TABLE t")
    assert pg.execute("SELECT (FROM t), count(*) FROM kept").fetchall() == [(0, 2)]
    with pytest.raises(foresum.QueryError, match="only over Postgres"):
        run(db, "CREATE TEMP TABLE u AS SELECT 1")


def test_a_temporary_view_may_read_temporary_tables(db, pg):
    pg.execute("CREATE TEMP TABLE t (x int); CREATE TEMP VIEW v AS SELECT x + 1 AS y FROM t")
    pg.execute("INSERT INTO t VALUES (1)")
    assert pg.execute("FROM v").fetchall() == [(2,)] and names(db) == []
    listing = "SELECT table_name, column_name FROM foresum.information_schema.columns ORDER BY 1"
    assert pg.execute(listing).fetchall() == [("t", "x"), ("v", "y")]
    pg.execute("DISCARD TEMP")
    assert pg.execute(listing).fetchall() == []
    pg.execute("CREATE TABLE t (x int); CREATE TEMP VIEW v AS FROM public.t")
    with pytest.raises(errors.FeatureNotSupported, match="reads another of that name"):
        pg.execute("CREATE TEMP TABLE t (x int)")


def test_pandas_writes_replaces_and_appends(cluster, db):
    url = sqlalchemy.make_url(cluster.postgres_url).set(drivername="postgresql+psycopg")
    engine = sqlalchemy.create_engine(url.set(username="ann"), poolclass=sqlalchemy.NullPool)
    at = pd.to_datetime(["2024-01-01 01:02:03.5", None]).as_unit("us")
    frame = pd.DataFrame({"n": [1, 2], "x": [0.1, None], "s": ["007", "it's"], "at": at})
    frame.to_sql("frame", engine)  # with an index
    for mode, method in ("replace", "multi"), ("append", None):
        frame.to_sql("frame", engine, index=False, if_exists=mode, method=method)
    read = pd.read_sql("SELECT * FROM frame", engine)
    pd.testing.assert_frame_equal(
        read, pd.concat([frame] * 2, ignore_index=True), check_dtype=False
    )


def test_ibis_joins_a_frame(cluster, db):
    db.upload("t", {"k": ["a", "b", "b"]})
    port = sqlalchemy.make_url(cluster.postgres_url).port
    client = ibis.postgres.connect(host="127.0.0.1", port=port, user="ann", database="foresum")
    frame = ibis.memtable({"k": ["b", "c"], "x": [1.5, 2.0]})
    assert client.table("t").join(frame, "k").x.sum().execute() == 3
    client.disconnect()
