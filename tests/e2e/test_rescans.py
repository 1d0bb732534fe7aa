"""State is lost on a real pool, in the middle of each stage of a reduce, and is made again."""

import os
from collections import Counter
from pathlib import Path

import duckdb
import pytest

import foresum
from foresum.model.tuning import PlannerTuning, StateTuning, Tuning

TUNING = Tuning(
    PlannerTuning(sent_rows=0, planner_rows=1000),
    state=StateTuning(task_bytes=60_000),
)
ROWS = """SELECT i AS id, i % 60000 AS u, i % 4 AS c, md5(i::TEXT) AS h,
if(hash(i) % 2 = 0, -0.0::DOUBLE, 0.0::DOUBLE) AS zero FROM range({0}, {0} + 10000) r(i)"""
NAMES = "(VALUES (0, 'a'), (1, 'b'), (1, 'c')) names(c, name)"


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rows")
    for number in range(12):
        duckdb.sql(f"COPY ({ROWS.format(10000 * number)}) TO '{folder}/{number:02}.parquet'")
    return folder


@pytest.fixture(scope="module")
def db(files):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).with_name("forgetful")), prepend=os.pathsep)
        with (
            foresum.LocalCluster(workers=2, planners=1, tuning=TUNING) as cluster,
            foresum.connect(cluster.url) as db,
        ):
            db.add_table("t", files, samples=False, rollups=False)
            yield db


def rows_of(job):
    rows = list(zip(*job.result().to_pydict().values(), strict=True))
    assert any("cannot fetch the state" in event.text for event in job.log()), "no reduce failed"
    return rows


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id, h FROM t",
        "SELECT id, h FROM t LIMIT 90000 OFFSET 5000",
        "SELECT id, h FROM t ORDER BY h LIMIT 90000 OFFSET 5000",
        f"SELECT id, h, name FROM t JOIN {NAMES} USING (c)",
        "SELECT id, h FROM t WHERE c < 3 UNION ALL SELECT u, h FROM t WHERE c > 0",
        "SELECT u, count(*) FROM (SELECT u FROM t LIMIT 90000) GROUP BY 1",
    ],
)
def test_no_row_is_repeated_or_lost(db, files, sql):
    truth = duckdb.sql(f"WITH t AS (FROM '{files}/*.parquet') FROM ({sql})").fetchall()
    assert Counter(rows_of(db.submit(sql))) == Counter(truth)


def test_nor_in_a_table_that_is_made_of_them(db):
    rows_of(db.submit("CREATE TABLE made AS SELECT id, h FROM t"))
    counts = db.submit("SELECT count(*), count(DISTINCT id) FROM made").result()
    assert [column[0].as_py() for column in counts] == [120_000, 120_000]


def test_nor_a_group_whose_key_can_be_written_in_two_ways(db):
    groups = "SELECT zero, u, count(*) AS n FROM t GROUP BY ALL"
    sql = f"SELECT u, zero::TEXT, sum(n) FROM ({groups}) GROUP BY ALL"
    assert sorted(u for u, _, _ in rows_of(db.submit(sql))) == list(range(60000))
