"""A statement that says it timed out has changed nothing."""

import psycopg
import pyarrow as pa
import pytest

import foresum
from tests.postgres.test_queries import SLOW


@pytest.mark.parametrize("sql", ["DROP TABLE timed", "CREATE OR REPLACE TABLE timed AS SELECT 2"])
def test_a_statement_takes_effect_just_if_it_does_not_time_out(shared_cluster, sql):
    with foresum.connect(shared_cluster.url, "tim") as db:
        for step in range(30):
            db.upload("timed", pa.table({"x": [1]}), replace=True)
            with psycopg.connect(shared_cluster.postgres_url, user="tim", autocommit=True) as pg:
                pg.execute(f"SET statement_timeout = {round(1.2**step)}")
                try:
                    is_done = bool(pg.execute(sql))
                except psycopg.errors.QueryCanceled:
                    is_done = False
            is_there = "timed" in [table.name for table in db.tables()]
            is_kept = is_there and db.submit("FROM timed").result(120).column_names == ["x"]
            assert is_done != is_kept
        db.submit("DROP TABLE IF EXISTS timed").result(120)


def test_a_slow_one_is_cancelled(shared_cluster, db):
    with psycopg.connect(shared_cluster.postgres_url, user="tom", autocommit=True) as pg:
        pg.execute("SET statement_timeout = '1s'")
        with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
            pg.execute(f"CREATE TABLE too_slow AS {SLOW}")
    assert [job.progress.state for job in db.jobs("tom")] == ["cancelled"]
