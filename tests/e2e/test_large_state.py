"""Every stage of large state on a real pool, with limits so low that a small table needs them."""

import os
from pathlib import Path

import pytest

import foresum
from foresum.bench.oracle import is_same
from foresum.model.tuning import PlannerTuning, StateTuning, Tuning
from tests.waiting import eventually

TUNING = Tuning(
    PlannerTuning(sent_rows=0, planner_rows=1000),
    state=StateTuning(task_bytes=500_000, thinned_rows=1000),
)
PAIRS = "SELECT publisher_id, count(DISTINCT user_id) AS n FROM events GROUP BY 1"
SPEND = "SELECT user_id, sum(price_micros) AS spend FROM events WHERE won GROUP BY 1"
QUERIES = [
    f"{PAIRS} ORDER BY 2 DESC, 1 LIMIT 10",
    "SELECT country, median(bid_cpm), count(DISTINCT user_id), sum(bid_cpm) FROM events GROUP BY 1",
    f"{SPEND} ORDER BY 2, 1",
    f"SELECT user_id, rank() OVER (ORDER BY spend) FROM ({SPEND}) ORDER BY 1",
    "SELECT region, user_id, count(*) FROM events GROUP BY ROLLUP (region, user_id)",
]


def held(cluster):
    return list(cluster.folder.glob("*/held*/*/*"))


def test_answers_are_exact_though_a_holder_is_killed_and_leave_no_file(ad_log, true_answer):
    with (
        foresum.LocalCluster(workers=3, planners=1, tuning=TUNING) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", ad_log, samples=False, rollups=False)
        jobs, doomed = [db.submit(sql) for sql in QUERIES], cluster.nodes[-1]
        eventually(lambda: any(doomed.folder.glob("held/*")))
        doomed.kill()
        doomed.start()
        for sql, job in zip(QUERIES, jobs, strict=True):
            assert is_same(sql, job.result(), true_answer(sql)), sql
        eventually(lambda: not held(cluster))


def test_a_full_disk_fails_the_job_that_filled_it_and_no_other(ad_log, true_answer, monkeypatch):
    small_disk = str(Path(__file__).with_name("small_disk"))
    monkeypatch.setenv("PYTHONPATH", small_disk, prepend=os.pathsep)
    monkeypatch.setenv("DISK_BYTES", "3000000")
    modest = f"{PAIRS} HAVING n > 9".replace("GROUP", "WHERE device = 'tv' GROUP")
    with (
        foresum.LocalCluster(workers=2, planners=1, tuning=TUNING) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", ad_log, samples=False, rollups=False)
        vast = db.submit("SELECT auction_id, min(ts), max(bid_cpm) FROM events GROUP BY 1")
        other = db.submit(modest)
        with pytest.raises(foresum.Error, match="has filled a worker's disk"):
            vast.result()
        assert is_same(modest, other.result(), true_answer(modest))
        eventually(lambda: not held(cluster))
