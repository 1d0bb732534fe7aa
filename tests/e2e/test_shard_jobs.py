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
SIFTED = """SELECT user_id, median(latency_ms) FROM {} GROUP BY 1
    HAVING count(DISTINCT device) > 1 ORDER BY 2 DESC, 1 LIMIT 9"""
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
    for sql in TOTALS, USERS, SIFTED, TOP:
        job = db.submit(sql.format("events"))
        assert is_right(job, sql, tmp_path) and job.wait_exact().manifest.shards
        assert db.submit(sql.format("events")).wait_exact().reused
    assert has_logged(job, "counting only the 3 groups") and job.verify() == []
    add_a_high_bid(tmp_path)
    table.refresh()
    table.wait()
    for sql in TOTALS, USERS, SIFTED, TOP:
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


def test_no_other_job_of_the_same_groups_takes_what_scouts_have_left(db, tmp_path):
    """A scout's run is blank, and the read that it narrows has only the winners."""
    added(db, tmp_path, "scouted")
    job = db.submit(TOP.format("scouted"))
    assert is_right(job, TOP, tmp_path) and has_logged(job, "counting only the 3 groups")
    for rest in ("2 DESC, 1 LIMIT 9", "3 DESC, 1 LIMIT 3", "1"):
        sql = TOP.replace("2 DESC LIMIT 3", rest)
        assert is_right(db.submit(sql.format("scouted")), sql, tmp_path)


@pytest.fixture(scope="module")
def zeros(db, tmp_path_factory):
    """Only in the file where `x` is always null is `b` ever 0."""
    folder = tmp_path_factory.mktemp("zeros")
    for number in range(6):
        x, b = ("i", "i % 3 + 1") if number else ("NULL::BIGINT", "i % 3")
        rows = f"SELECT i % 5000 AS user_id, {x} AS x, i AS a, {b} AS b FROM range(20000) r(i)"
        duckdb.execute(f"COPY ({rows}) TO '{folder}/{number}.parquet'")
    db.add_table("zeros", folder, seed=1, accept_duplicates=True).wait()
    db.add_table("plain_zeros", folder, samples=False, accept_duplicates=True)
    return folder


WINDOWED = "SELECT sum(y) FROM (SELECT max(x + a // b) OVER (PARTITION BY user_id) AS y FROM {})"


def test_a_division_that_a_files_nulls_spare_fails_no_job_of_shards(db, zeros):
    job = db.submit((sql := "SELECT sum(x + a // b) FROM {}").format("zeros"))
    assert is_right(job, sql, zeros) and has_logged(job, "the query failed on the shards")


def test_in_a_window_it_has_one_outcome_from_shards_and_from_files(db, zeros):
    def outcome(table):
        try:
            return db.submit(WINDOWED.format(table)).result()
        except foresum.JobStopped as error:
            return "Division by zero" in str(error)

    assert outcome("zeros") == outcome("plain_zeros")


@pytest.mark.xfail(raises=foresum.JobStopped, strict=True, reason="moved rows are mixed")
def test_which_is_duckdbs(db, zeros):
    assert is_right(db.submit(WINDOWED.format("plain_zeros")), WINDOWED, zeros)
