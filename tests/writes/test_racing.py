"""Writes that are valid in any order all succeed, however they overlap."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.table import StaticTable

import foresum
from foresum.coordinator.catalog.turns import IDLE_SECONDS
from tests.waiting import eventually
from tests.writes.rig import by_pyiceberg, run

STORES = pytest.mark.parametrize("using", ["", "USING iceberg"])


def at_once(call, items):
    with ThreadPoolExecutor(len(items := list(items))) as threads:
        return list(threads.map(call, items))


def writes_audited(cluster):
    with foresum.connect(cluster.url) as operator:
        return operator.audit(limit=100_000)["action"].to_pylist().count("insert")


def connected(cluster, **options):
    return closing(psycopg.connect(cluster.postgres_url, user="ann", **options))


@STORES
def test_a_crowd_of_inserts_all_count_once(cluster, db, using):
    def insert(number):
        if number % 3:
            return run(db, f"INSERT INTO t VALUES ({number})")[0][0]
        with connected(cluster, autocommit=True) as pg:
            return pg.execute(f"INSERT INTO t VALUES ({number})").rowcount

    run(db, f"CREATE TABLE t (x BIGINT) {using}")
    before = writes_audited(cluster)
    assert at_once(insert, range(30)) == [1] * 30
    assert run(db, "FROM t ORDER BY 1") == [(number,) for number in range(30)]
    assert writes_audited(cluster) - before == 30
    if using:
        assert sorted(by_pyiceberg(db, "t")["x"].to_pylist()) == list(range(30))


def test_small_manifests_are_merged(db):
    run(db, "CREATE TABLE t (x BIGINT) USING iceberg")
    for number in range(18):
        run(db, f"INSERT INTO t VALUES ({number})")
    run(db, "DELETE FROM t WHERE x = 3")
    table = StaticTable.from_metadata(db.table("t").info.source)
    assert len(table.current_snapshot().manifests(table.io)) <= 3
    rows = [number for number in range(18) if number != 3]
    assert sorted(table.scan().to_arrow()["x"].to_pylist()) == rows
    assert run(db, "SELECT sum(x) FROM t") == [(sum(rows),)]


@STORES
def test_deletes_of_other_rows_all_succeed(cluster, db, using):
    def delete(number):
        sql = f"DELETE FROM t WHERE x = {number}"
        if number % 2:
            return run(db, sql)[0][0]
        with connected(cluster, autocommit=number % 4 == 0) as pg:
            count = pg.execute(sql).rowcount
            pg.commit()
            return count

    run(db, f"CREATE TABLE t {using} AS FROM range(20) r(x)")
    assert at_once(delete, range(10)) == [1] * 10
    assert run(db, "FROM t ORDER BY 1") == [(number,) for number in range(10, 20)]


def test_deletes_of_one_row_count_it_once(db):
    run(db, "CREATE TABLE t AS FROM range(3) r(x)")
    counts = at_once(lambda _: run(db, "DELETE FROM t WHERE x = 1")[0][0], range(4))
    assert sorted(counts) == [0, 0, 0, 1] and run(db, "FROM t ORDER BY 1") == [(0,), (2,)]


def test_inserts_that_together_outgrow_a_lookup_all_succeed(db):
    run(db, "CREATE TABLE t (x BIGINT)")
    counts = at_once(lambda _: run(db, "INSERT INTO t FROM range(70000)"), range(4))
    assert counts == [[(70_000,)]] * 4 and len(by_pyiceberg(db, "t")) == 280_000


def test_a_null_that_overfills_a_lookup_makes_it_files(db):
    db.upload("t", pa.table({"v": pa.array([7] * 950_000, pa.int8())}))
    assert run(db, "INSERT INTO t VALUES (NULL)") == [(1,)]
    assert run(db, "SELECT count(*), count(v) FROM t") == [(950_001, 950_000)]


@pytest.mark.parametrize(
    "sql", ["{}", "BEGIN; {}; COMMIT", "{}; INSERT INTO t SELECT 3 WHERE false"]
)
def test_a_delete_succeeds_after_anothers_earlier_insert(db, pg, sql):
    pg.execute("CREATE TABLE t AS SELECT 1 AS x")
    run(db, "INSERT INTO t VALUES (2)")
    pg.execute(sql.format("DELETE FROM t WHERE x = 1"))
    assert run(db, "FROM t") == [(2,)]


@pytest.mark.parametrize(
    ("later", "table"),
    [("CREATE TABLE s.new AS SELECT 2 AS x", "s.new"), ("INSERT INTO s.old VALUES (2)", "s.old")],
)
def test_a_dropped_schema_takes_no_later_write_with_it(db, pg, later, table):
    pg.execute("CREATE SCHEMA s; CREATE TABLE s.old AS SELECT 1 AS x")
    pg.execute("BEGIN")
    pg.execute("DROP SCHEMA s CASCADE")
    run(db, later)
    with pytest.raises(psycopg.errors.SerializationFailure):
        pg.execute("COMMIT")
    assert run(db, f"FROM {table} WHERE x = 2") == [(2,)]
    pg.execute("DROP SCHEMA s CASCADE")
    with pytest.raises(foresum.NotFound):
        run(db, f"FROM {table}")


def test_an_older_schema_statement_does_not_undo_a_later_one(db, pg):
    pg.execute("CREATE SCHEMA s")
    pg.execute("BEGIN")
    pg.execute("DROP SCHEMA s")
    run(db, "DROP SCHEMA s")
    run(db, "CREATE SCHEMA s")
    with pytest.raises(psycopg.errors.SerializationFailure):
        pg.execute("COMMIT")
    run(db, "DROP SCHEMA s")


def test_a_connections_job_cannot_be_resumed_outside_it(db, pg):
    pg.execute("CREATE TABLE t AS SELECT 1 AS x; CREATE TEMPORARY TABLE t AS SELECT 'a' AS x")
    with pytest.raises(psycopg.DataError):
        pg.execute("DELETE FROM t WHERE x::INT = 1")
    with pytest.raises(foresum.QueryError, match="on that connection"):
        db.jobs("ann")[0].resume()
    assert run(db, "FROM t") == [(1,)]


def test_an_insert_leaves_a_larger_tables_rows_to_the_join_that_needs_them(db, pg):
    join = "SELECT count(*) FROM t a JOIN t b ON a.x + 30000 < b.x"
    run(db, "CREATE TABLE t USING iceberg AS SELECT range AS x, hash(range) FROM range(20000)")
    with pg.transaction():
        pg.execute("INSERT INTO t VALUES (30002, 0)")
        assert pg.execute(join).fetchall() == [(2,)]
    assert run(db, join) == [(2,)]


def test_transactions_that_delete_in_opposite_orders_both_end(cluster, db):
    def finish(number):
        pg, table = connections[number], "ut"[number]
        try:
            pg.execute(f"DELETE FROM {table} WHERE x = {number}")
            pg.commit()
        except psycopg.errors.SerializationFailure:
            return None
        return number

    for table in "tu":
        run(db, f"CREATE TABLE {table} AS FROM range(2) r(x)")
    with connected(cluster) as first, connected(cluster) as second:
        connections = first, second
        for number, table in enumerate("tu"):
            connections[number].execute(f"DELETE FROM {table} WHERE x = {number}")
        done = set(at_once(finish, range(2))) - {None}
    assert done and run(db, "FROM t") == run(db, "FROM u") == [(x,) for x in {0, 1} - done]


@pytest.mark.parametrize("ahead", ["Postgres", "Python"])
def test_deletes_that_wait_in_their_groups_line_all_succeed(cluster, db, ahead):
    def delete(number):
        with connected(cluster, autocommit=True) as pg:
            return pg.execute(f"DELETE FROM t WHERE x = {number}").rowcount

    def in_line():
        return sum(job.progress.awaits == "turn" for job in db.jobs("ann"))

    run(db, "CREATE TABLE t AS FROM range(5) r(x)")
    run(db, "CREATE TABLE busy USING iceberg AS FROM range(1000000) r(x)")
    with foresum.connect(cluster.url) as operator, ThreadPoolExecutor() as threads:
        operator.set_group("narrow", users=["ann"], running_jobs=1)
        try:
            blocker = db.submit("SELECT max(md5(repeat(x::VARCHAR, 50000))) FROM busy")
            first = db.submit("DELETE FROM t WHERE x = 4") if ahead == "Python" else None
            counts = threads.map(delete, range(4))
            eventually(lambda: in_line() > bool(first))
            time.sleep(IDLE_SECONDS + 1)
            assert in_line() == 1 + bool(first)
            blocker.cancel()
            assert list(counts) == [1] * 4
            assert not first or first.result(120).to_pylist() == [{"rows": 1}]
        finally:
            blocker.cancel()
            operator.drop_group("narrow")
    assert run(db, "FROM t") == ([] if first else [(4,)])
