"""A transaction commits the rows that it read, and until then only it can read them."""

import psycopg
import pytest
from click.testing import CliRunner
from psycopg import errors

import foresum
from foresum.cli import main
from foresum.client.job import telling_outcome


@pytest.fixture
def hal(shared_cluster):
    with foresum.connect(shared_cluster.url, "hal") as db:
        yield db
        for table in db.tables():
            if table.name.startswith("held"):
                db.table(table.name).drop()


@pytest.fixture
def pg(shared_cluster, hal):
    with psycopg.connect(shared_cluster.postgres_url, user="hal") as connection:
        yield connection


def test_no_client_takes_a_rolled_back_writes_job_for_its_effect(shared_cluster, pg, hal):
    hal.upload("held_undone", {"x": [1, 2, 3]})
    pg.execute("DELETE FROM held_undone WHERE x < 3")
    pg.rollback()
    (job,) = (job for job in hal.jobs("hal") if "held_undone" in job.request.sql)
    with pytest.raises(foresum.QueryError, match="only if that commits"):
        job.resume()
    with pytest.raises(foresum.Error, match=r"^lost$"), telling_outcome(job):
        raise foresum.Error("lost")
    for verb in "show", "watch":
        arguments = ["jobs", verb, job.id, "--url", shared_cluster.url, "--user", "hal"]
        assert "only if that commits" in " ".join(
            CliRunner().invoke(main, arguments).stderr.split()
        )


def test_a_commit_stores_what_was_read_whatever_has_changed_since(pg, hal):
    hal.upload("held_source", {"x": [1, 2, 3]})
    made = "CREATE TABLE held AS SELECT x, hour(TIMESTAMPTZ 'epoch') h, now() t FROM held_source"
    assert pg.execute(made).statusmessage == "SELECT 3"
    read = pg.execute("FROM held").fetchall()
    hal.upload("held_source", {"x": [9]}, replace=True)
    pg.execute("SET TIME ZONE 'Asia/Tokyo'")
    assert pg.execute("FROM held").fetchall() == read
    assert "held" not in [table.name for table in hal.tables()]
    pg.commit()
    assert pg.execute("FROM held").fetchall() == read


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_a_name_that_exists_is_found_at_the_statement(pg, kind):
    pg.execute(f"CREATE {kind} IF NOT EXISTS held AS SELECT 7 AS x")
    assert pg.execute("SELECT x // 2 FROM held").fetchall() == [(3,)]
    pg.commit()
    pg.execute(f"CREATE {kind} IF NOT EXISTS held AS SELECT 8 AS x")
    assert pg.execute("FROM held").fetchall() == [(7,)]
    pg.commit()
    pg.autocommit = True
    with pytest.raises(psycopg.Error, match="already"):
        pg.execute(f"CREATE {kind} held AS SELECT 9; FROM held; ROLLBACK")


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_nobody_else_reads_a_query_of_what_is_uncommitted(shared_cluster, pg, hal, kind):
    before = {job.id for job in hal.jobs("hal")}
    pg.execute(f"CREATE {kind} held AS SELECT 4711 AS pay")
    assert pg.execute("FROM held").fetchall() == [(4711,)]
    pg.commit()
    assert len(own := {job.id for job in hal.jobs("hal")} - before) == 1 + (kind == "TABLE")
    with foresum.connect(shared_cluster.url, "eve") as eve:
        assert own.isdisjoint(job.id for job in eve.jobs("hal"))


def test_a_commit_fails_after_another_write_but_not_after_one_that_is_rolled_back(
    shared_cluster, pg, hal
):
    pg.execute("CREATE TABLE held AS SELECT 1 AS x")
    with psycopg.connect(shared_cluster.postgres_url, user="hal") as other:
        other.execute("CREATE TABLE held AS SELECT 2 AS x")
        other.rollback()
    pg.commit()
    pg.execute("CREATE OR REPLACE TABLE held AS SELECT x + 1 AS x FROM held")
    hal.upload("held", {"x": [5]}, replace=True)
    with pytest.raises(errors.SerializationFailure):
        pg.commit()
    assert pg.execute("FROM held").fetchall() == [(5,)]


def test_a_commit_fails_once_its_job_is_deleted(pg, hal):
    pg.execute("CREATE TABLE held AS SELECT 1 AS x")
    hal.job(hal.jobs("hal")[0].id).delete()
    with pytest.raises(errors.SerializationFailure, match="deleted"):
        pg.commit()
    assert "held" not in [table.name for table in hal.tables()]


@pytest.mark.parametrize(
    "sql", ["DROP TABLE held", "BEGIN; CREATE OR REPLACE TABLE held AS SELECT 3; COMMIT"]
)
def test_a_reply_to_another_client_of_a_pooler_dates_no_write(pg, hal, sql):
    pg.autocommit = True
    hal.upload("held", {"x": [2]})
    pg.execute("FROM held")
    with pytest.raises(errors.SerializationFailure):
        pg.execute(sql)
    assert pg.execute("FROM held").fetchall() == [(2,)]
    pg.execute(sql)


@pytest.mark.xfail(strict=True, reason="these are the very bytes of a client's own second try")
def test_nor_does_the_refusal_of_another_held_up_write(pg, hal):
    pg.autocommit = True
    hal.upload("held", {"x": [2]})
    for _ in range(2):
        with pytest.raises(errors.SerializationFailure):
            pg.execute("DROP TABLE held")


def test_a_cancel_needs_no_job_to_reach_its_statement(pg, hal):
    """The pipeline's commit has yet to be sent, and its job has ended."""
    pg.autocommit = True
    with pg.pipeline() as pipeline:
        pg.execute("CREATE TABLE held AS SELECT 1 AS x")
        pg.execute("SELECT 1").fetchall()
        pg.cancel()
        with pytest.raises(errors.QueryCanceled):
            pg.execute("SELECT 2").fetchall()
        pipeline.sync()
    assert "held" not in [table.name for table in hal.tables()]
    pg.cancel()
    assert pg.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_a_create_that_finds_its_name_shuts_out_an_older_drop(shared_cluster, pg, kind):
    pg.autocommit = True
    pg.execute(create := f"CREATE {kind} IF NOT EXISTS held AS SELECT 1 AS x")
    with psycopg.connect(shared_cluster.postgres_url, user="hal", autocommit=True) as held_up:
        pg.execute(create)
        with pytest.raises(errors.SerializationFailure):
            held_up.execute(f"DROP {kind} held")
    assert pg.execute("FROM held").fetchall() == [(1,)]


@pytest.mark.parametrize("before", ["", "DROP VIEW IF EXISTS held;"])
@pytest.mark.parametrize(
    "query", ["name FROM system.tables", "table_name FROM information_schema.tables"]
)
def test_a_view_of_the_catalog_can_be_made_and_is_read_once_committed(pg, before, query):
    pg.execute(f"{before} CREATE VIEW held AS SELECT {query}")
    with pytest.raises(errors.FeatureNotSupported, match="Commit"), pg.transaction():
        pg.execute("FROM held")
    pg.commit()
    assert ("held",) in pg.execute("FROM held").fetchall()


def test_columns_of_one_name_are_refused_at_the_statement(pg):
    with pytest.raises(psycopg.ProgrammingError, match="a name of its own"):
        pg.execute("CREATE TABLE held AS SELECT 1 AS x, 2 AS x")
