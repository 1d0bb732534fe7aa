"""A write over Postgres whose source changes its types while the job runs."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest

from tests.waiting import eventually

QUERY = """SELECT sum(spend::numeric) AS s FROM retyped
    WHERE spend < (SELECT avg(latency_ms) + 100 FROM older)"""


@pytest.fixture
def run_across_a_change(cluster, db, hold):
    def run(sql):
        with psycopg.connect(cluster.postgres_url, autocommit=True) as pg:
            pg.execute("SET foresum.reuse = off")
            hold(1, 2)
            earlier = {job.id for job in db.jobs()}
            with ThreadPoolExecutor() as pool:
                reply = pool.submit(pg.execute, sql)
                try:
                    eventually(lambda: reply.done() or {job.id for job in db.jobs()} - earlier)
                    db.upload("retyped", pa.table({"spend": [1.25, 2.25]}), **options)
                finally:
                    hold()
                return reply.result()

    options = {"private": False, "replace": True}
    db.upload("retyped", pa.table({"spend": [1, 2]}), **options)
    yield run
    db.table("retyped").drop()


def test_a_table_is_made_again(run_across_a_change, db):
    run_across_a_change(f"CREATE TABLE remade AS {QUERY}")
    found = db.submit("FROM remade").result().to_pylist()
    db.table("remade").drop()
    assert found == [{"s": 3.5}]


def test_a_copy_says_to_delete_its_files(run_across_a_change, outputs):
    with pytest.raises(psycopg.errors.StatementCompletionUnknown, match="Delete them"):
        run_across_a_change(f"COPY ({QUERY}) TO '{outputs}/retyped'")
