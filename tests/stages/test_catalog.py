"""Views, tables made by a query, and the statements that describe them."""

import subprocess

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum import dbapi
from foresum.model.config import Limits
from tests.waiting import eventually


def column(db, sql):
    return db.submit(sql).result(120)[0].to_pylist()


def test_a_view_is_queried_as_the_tables_beneath_it(db, duck, check):
    for sql in (
        "CREATE VIEW wins AS SELECT *, price_micros / 1e6 AS usd FROM events WHERE won",
        'CREATE VIEW "By Region" (place, spend) AS SELECT region, sum(usd) FROM wins GROUP BY 1',
    ):
        assert column(db, sql) == ["CREATE VIEW"]
        duck.execute(sql)
    job = check("SELECT device, sum(usd) FROM wins GROUP BY 1")
    assert job.plan().table == "events"
    assert db.job(job.id).request.sql == "SELECT device, sum(usd) FROM wins GROUP BY 1"
    check('SELECT place, spend / (SELECT sum(usd) FROM wins) FROM "by region"')
    check("WITH wins AS (FROM wins WHERE clicked) SELECT count(*) + ? AS n FROM wins", params=[1])
    check('DESCRIBE "By Region"')
    hidden = "WITH events AS (SELECT 1) SELECT count(*) FROM wins"
    assert column(db, hidden) == column(db, "SELECT count(*) FROM events WHERE won")
    assert db.table("wins").info.view.startswith("SELECT *, price")


def test_a_view_that_is_replaced_is_not_answered_by_reuse(db):
    for number in (1, 2):
        column(db, f"CREATE OR REPLACE VIEW n AS SELECT max(latency_ms * 0) + {number} FROM events")
        assert column(db, "FROM n") == [number]
    column(db, "CREATE VIEW IF NOT EXISTS n AS SELECT 3")
    assert column(db, "FROM n") == [2]
    assert column(db, "DROP VIEW n") == column(db, "DROP VIEW IF EXISTS n") == ["DROP VIEW"]
    with pytest.raises(foresum.Error, match="no table n"):
        db.submit("FROM n")


def test_a_table_is_made_of_an_exact_answer(db, duck, check):
    sql = "CREATE TABLE busy AS SELECT publisher_id, count(*) AS n FROM events GROUP BY 1"
    job = db.submit(sql, stop_when_ready=True)
    duck.execute(sql)
    assert len(job.result(120)) == db.table("busy").info.rows
    check("SELECT sum(n), count(*) FROM older JOIN busy USING (publisher_id)")
    column(db, "CREATE TABLE IF NOT EXISTS busy AS SELECT 1")
    assert db.table("busy").info.rows > 1
    column(db, "CREATE OR REPLACE TABLE busy AS SELECT max(n) AS n FROM busy")
    assert db.table("busy").info.rows == 1
    column(db, "DROP TABLE busy")
    assert "busy" not in column(db, "SHOW TABLES")


def test_a_stored_sum_is_divided_as_a_whole_number(db, duck):
    sql = "CREATE TABLE sums AS SELECT region, sum(latency_ms) AS ms FROM events GROUP BY 1"
    db.submit(sql).result(120)
    duck.execute(sql)
    sql = "SELECT ms // 1009 FROM sums ORDER BY region"
    assert column(db, sql) == [n for (n,) in duck.execute(sql).fetchall()]
    column(db, "DROP TABLE sums")


def test_a_table_that_is_too_large_fails_its_job_if_there_are_no_outputs():
    with (
        foresum.LocalCluster(workers=0, planners=1, limits=Limits(lookup_mb=2)) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        job = db.submit("CREATE TABLE ids AS FROM range(1000000)")
        with pytest.raises(foresum.Error, match=r"larger than the 2 MB.*no `outputs`"):
            job.result(120)
        assert "ids" not in column(db, "SHOW TABLES")


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("CREATE VIEW events AS SELECT 1", "already a table events"),
        ("CREATE OR REPLACE VIEW events AS SELECT 1", "events is a table"),
        ("CREATE TABLE regions AS SELECT 1", "already a table regions"),
        ("DROP VIEW events", "events is a table"),
        ("DROP TABLE small", "small is a table of files"),
        ("CREATE OR REPLACE TABLE small AS SELECT 1", "small is a table of files"),
        ("DROP TABLE nothing", "no table nothing"),
        ("CREATE VIEW v AS SELECT nothing FROM events", "no column nothing"),
        ("CREATE VIEW v AS SELECT 1 AS a, 2 AS A", "a name of its own"),
        ("CREATE VIEW v AS SELECT ?", "has no value"),
        ("CREATE TABLE t (x INTEGER NOT NULL)", "AS SELECT"),
        ("CREATE MACRO usd(x) AS x / 1e6", "not supported"),
        ("DROP TABLE regions, small", "not supported"),
        ("CREATE VIEW v AS SELECT 1; DROP TABLE regions", "statement"),
    ],
)
def test_a_bad_statement_changes_nothing(db, sql, message):
    before = column(db, "SHOW TABLES")
    with pytest.raises(foresum.Error, match=message):
        db.submit(sql)
    assert column(db, "SHOW TABLES") == before


def test_views_cannot_form_a_circle(db):
    column(db, "CREATE VIEW one AS SELECT 1 AS x")
    column(db, "CREATE VIEW two AS FROM one")
    with pytest.raises(foresum.Error, match="would read itself"):
        db.submit("CREATE OR REPLACE VIEW one AS FROM two")


def test_every_interface_runs_the_same_statements(cluster, db):
    types = "SELECT data_type FROM information_schema.columns WHERE table_name = '{}'"
    kinds = (
        "SELECT table_type FROM information_schema.tables WHERE table_name LIKE 'made%' ORDER BY 1"
    )
    with psycopg.connect(cluster.postgres_url, autocommit=True) as postgres:
        made = postgres.execute("CREATE TABLE made AS SELECT region FROM events GROUP BY 1")
        assert made.statusmessage == f"SELECT {db.table('made').info.rows}"
        view = postgres.execute("CREATE VIEW public.made_view AS SELECT count(*) AS n FROM made")
        assert view.statusmessage == "CREATE VIEW"
        assert postgres.execute(kinds).fetchall() == [("BASE TABLE",), ("VIEW",)]
        assert postgres.execute(types.format("made_view")).fetchall() == [("bigint",)]
        assert postgres.execute("DESCRIBE made").fetchone()[:2] == ("region", "VARCHAR")
        definition = "SELECT definition FROM pg_views WHERE viewname = 'made_view'"
        assert "FROM made" in postgres.execute(definition).fetchone()[0]
    assert column(db, kinds) == ["BASE TABLE", "VIEW"]
    assert column(db, types.format("regions")) == ["VARCHAR", "VARCHAR[]"]
    with dbapi.connect(cluster.url) as connection:
        assert connection.cursor().execute("DROP VIEW made_view").fetchall() == [("DROP VIEW",)]
    script = "DROP TABLE made; SHOW TABLES;"
    shell = ["foresum", "shell", "--url", cluster.url]
    shown = subprocess.run(shell, input=script, text=True, capture_output=True, check=True).stdout
    assert "regions" in shown
    assert "made" not in shown


def test_a_views_columns_are_listed_as_they_now_are(db):
    def listed():
        sql = "SELECT data_type FROM information_schema.columns WHERE table_name = 'widened'"
        return db.submit(sql).result()[0].to_pylist(), list(db.table("widened").columns().values())

    table = db.upload("widening", {"x": [1]})
    db.submit("CREATE VIEW widened AS SELECT max(x) AS top FROM widening").result()
    db.submit("CREATE VIEW of_columns AS FROM information_schema.columns").result()
    assert listed() == (["BIGINT"], ["BIGINT"])
    db.upload("widening", {"x": [10.75]}, replace=True)
    assert listed() == (["DOUBLE"], ["DOUBLE"])
    table.drop()
    assert len(listed()[0]) == 1
    for view in ("widened", "of_columns"):
        db.table(view).drop()


def test_views_are_listed_while_no_worker_answers(tmp_path):
    for name in "ab":
        pq.write_table(pa.table({"k": [1], name: [2]}), tmp_path / f"{name}.parquet")
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        for name in "ab":
            db.add_table(name, tmp_path / f"{name}.parquet", samples=False)
        db.submit(
            "CREATE VIEW v AS SELECT sum(a) AS a, max(b) AS b FROM a JOIN b USING (k)"
        ).result()
        cluster.nodes[1].kill()
        eventually(lambda: not db.pool().workers)
        assert db.submit("SHOW TABLES").result()[0].to_pylist() == ["a", "b", "v"]
