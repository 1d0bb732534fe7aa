"""Reuse, budgets and pinned tables, for jobs that count from shards."""

import duckdb
import pytest

import foresum
from foresum.bench.adlog import AdLog
from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning

LOG = AdLog(chunks=24, rows=5_000, users=5_000)
CAPPED = "sum(least(price_micros, 4321) + latency_ms)"
TOTALS = f"SELECT device, {CAPPED} FROM {{}} GROUP BY 1 ORDER BY 1"
USERS = "SELECT device, count(DISTINCT user_id) FROM {} GROUP BY 1 ORDER BY 1"
TOP = """SELECT publisher_id, max(bid_cpm), sum(latency_ms) FROM {} WHERE latency_ms > 10
    GROUP BY 1 ORDER BY 2 DESC LIMIT 3"""


@pytest.fixture(scope="module")
def db():
    rollups = RollupTuning(least_sharded_rows=0, total_budget=1000, key_budget=0)
    tuning = Tuning(PlannerTuning(quick_scan=0, sent_rows=1_000_000), rollups=rollups)
    cluster = foresum.LocalCluster(workers=2, planners=1, tuning=tuning)
    with cluster, foresum.connect(cluster.url) as db:
        yield db


def added(db, folder, name, **options):
    for number in range(LOG.chunks):
        LOG.write(folder, number)
    return db.add_table(name, folder, seed=1, **options).wait()


def add_a_high_bid(folder):
    """Its publisher was not among the top."""
    files = f"'{folder}/*.parquet'"
    others = f"publisher_id < 9 AND publisher_id NOT IN (SELECT #1 FROM ({TOP.format(files)}))"
    row = (
        f"SELECT * REPLACE (1e9 AS bid_cpm) FROM {files} WHERE latency_ms > 10 AND won AND {others}"
    )
    duckdb.execute(f"COPY ({row} LIMIT 1) TO '{folder}.parquet'")
    folder.with_name(f"{folder.name}.parquet").rename(folder / "new.parquet")


def is_right(job, sql, folder, **options):
    rows = [tuple(row.values()) for row in job.result(**options).to_pylist()]
    return rows == duckdb.sql(sql.format(f"'{folder}/*.parquet'")).fetchall()


def has_logged(job, words):
    return any(words in event.text for event in job.log())


def test_a_job_takes_from_the_last_only_state_that_is_whole(db, tmp_path):
    table = added(db, tmp_path, "events")
    for sql in TOTALS, USERS, TOP:
        job = db.submit(sql.format("events"))
        assert is_right(job, sql, tmp_path) and job.wait_exact().manifest.shards
        assert db.submit(sql.format("events")).wait_exact().reused
    assert has_logged(job, "counting only the 3 groups") and job.verify() == []
    add_a_high_bid(tmp_path)
    table.refresh()
    table.wait()
    for sql in TOTALS, USERS, TOP:
        assert is_right(job := db.submit(sql.format("events")), sql, tmp_path)
        assert has_logged(job, f"took {LOG.chunks} chunks from the last job") == (sql == TOTALS)


def test_a_pinned_table_counts_only_its_own_files_from_its_shards(db, tmp_path):
    table, sql = added(db, tmp_path, "pinned", pinned=True), TOTALS.format("pinned")
    before = db.submit(sql, reuse=False).result()
    add_a_high_bid(tmp_path)
    job = db.submit(sql, reuse=False, deadline=600)
    assert job.result(allow_stale=True) == before and job.wait_exact().manifest.shards
    min(tmp_path.glob("*.parquet")).unlink()
    table.refresh()
    assert is_right(job := db.submit(sql, reuse=False), TOTALS, tmp_path)
    assert len(job.wait_exact().manifest.shards.chunks) >= LOG.chunks - 1
