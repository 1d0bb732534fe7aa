import os
from pathlib import Path

import foresum
from foresum.bench.oracle import is_same
from foresum.model.tuning import PlannerTuning, StateTuning, Tuning
from tests.waiting import eventually

REACH = "SELECT region, count(DISTINCT user_id) AS users, count(*) AS n FROM events GROUP BY 1"


def test_a_job_is_exact_though_a_gatherer_and_another_groups_holder_are_killed(
    ad_log, true_answer, tmp_path, monkeypatch
):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("gated")), prepend=os.pathsep)
    monkeypatch.setenv("GATE", str(tmp_path))
    tuning = Tuning(PlannerTuning(sent_rows=0), state=StateTuning(few_holders=0))
    with (
        foresum.LocalCluster(workers=9, planners=1, tuning=tuning) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", ad_log, samples=False)
        job = db.submit(REACH)
        eventually(lambda: len(list(tmp_path.glob("*.group"))) >= 2)
        groups = tmp_path.glob("*.group")
        doomed, *_, bereft = sorted(groups, key=lambda group: len(group.read_text().split()))
        holder = next(name for name in bereft.read_text().split() if name != bereft.stem)
        for node in cluster.nodes:
            if node.name in (doomed.stem, holder):
                node.kill()
        (tmp_path / "open").touch()
        assert is_same(REACH, job.result(), true_answer(REACH))
