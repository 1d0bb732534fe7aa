"""Whatever goes wrong in an estimate, the job reaches its exact answer."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.model.job import Tolerance
from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning
from foresum.planner.compute.faults import FAILED

SPEND = "SELECT sum(price_micros) AS spend FROM events WHERE latency_ms % 3 = 1"
PLANTED = """
from foresum.estimate import Estimator
from foresum.estimate.shards import ShardEstimator
from foresum.planner.composite import scripts, slices

def fail(*_):
    raise ZeroDivisionError("a planted fault")

def estimate_slices(*_):
    fail()

def estimate(self, run, plain=Estimator.estimate):
    return fail() if self._study.table.name == "events" else plain(self, run)

Estimator.estimate, ShardEstimator.estimate, scripts.compose = estimate, fail, fail
slices.estimate_slices = estimate_slices
"""


@pytest.mark.parametrize(
    "options", [{"error": 1e-160}, {"targets": {"spend": Tolerance(absolute=1e-200)}}]
)
def test_a_tiny_target_gives_the_exact_answer(db, true_answer, options):
    job = db.submit(SPEND, reuse=False, **options)
    assert job.result() == true_answer(SPEND)
    assert not any(FAILED in event.text for event in job.log())


def test_one_huge_float_fails_no_sum(db, tmp_path):
    for number in range(12):
        cost = np.random.default_rng(number).integers(1, 99, 50_000).astype(float)
        cost[5] = 1e300 if number == 3 else 0
        pq.write_table(
            pa.table({"cost": cost, "id": np.arange(50_000)}), tmp_path / f"{number}.parquet"
        )
    table = db.add_table("costs", tmp_path, rollups=False).wait()
    job = db.submit("SELECT sum(cost) FROM costs WHERE id % 10 <> 5")
    rows = pq.read_table(list(tmp_path.iterdir()))
    assert (
        job.result()[0][0].as_py() == rows["cost"].to_numpy()[np.array(rows["id"]) % 10 != 5].sum()
    )
    assert not any(FAILED in event.text for event in job.log())
    table.drop()


def test_a_bug_in_an_estimate_is_logged_and_costs_only_the_early_answers(
    ad_log, true_answer, tmp_path, monkeypatch
):
    (tmp_path / "sitecustomize.py").write_text(PLANTED)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), os.pathsep)
    rollups = RollupTuning(least_sharded_rows=0, total_budget=1000, budget=0, key_budget=0)
    tuning = Tuning(PlannerTuning(quick_scan=0), rollups=rollups)
    queries = [
        SPEND,
        "SELECT count(DISTINCT user_id) FROM events",
        "SELECT count(*) FROM (SELECT user_id FROM events GROUP BY 1 HAVING count(*) > 2)",
    ]
    with (
        foresum.LocalCluster(workers=2, planners=1, throttle=True, tuning=tuning) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", ad_log, seed=1).wait()
        for sql in queries:
            assert db.submit(sql, error=0.3).result() == true_answer(sql)
        log = cluster.nodes[0].folder / "node.log"
        assert FAILED in log.read_text()
        log.unlink()  # or it would fail this test, as it does any other
