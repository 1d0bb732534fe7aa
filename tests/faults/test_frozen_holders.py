"""Jobs end rightly while workers that hold their shards stay frozen, with their links open."""

from collections import Counter

import pytest

import foresum
from faults.inject import paused
from foresum.model.tuning import RollupTuning, Tuning
from tests.waiting import eventually

SQL = """SELECT device, count(DISTINCT publisher_id), sum(price_micros) FROM events
    WHERE latency_ms % 7 <> campaign_id % 5 GROUP BY 1 ORDER BY 1"""


def copies(workers):
    return Counter(path.name for node in workers for path in node.folder.glob("packs/shard*"))


@pytest.mark.parametrize(("frozen", "path"), [(1, "layout"), (2, "scan")])
def test_the_other_copy_or_the_files_stand_in(ad_log, true_answer, frozen, path):
    tuning = Tuning(rollups=RollupTuning(least_sharded_rows=0, total_budget=10))
    with (
        foresum.LocalCluster(workers=3, planners=1, gateways=1, tuning=tuning) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", ad_log, seed=1).wait()
        workers = [node for node in cluster.nodes if node.role == "worker"]
        eventually(lambda: set(copies(workers).values()) == {2})
        (calm := db.submit(SQL)).result(120)
        assert set(calm.story()["access"].to_pylist()) == {"layout"}
        segment = next(workers[0].folder.glob("packs/shard*")).name
        holders = [node for node in workers if (node.folder / "packs" / segment).exists()]
        assert len(holders) == 2
        with paused([pid for node in holders[:frozen] for pid in node.pids]):
            rows = (job := db.submit(SQL, reuse=False)).result(120)
        assert rows.to_pylist() == true_answer(SQL).to_pylist()
        assert set(job.story()["access"].to_pylist()) == {path}, job.log()
