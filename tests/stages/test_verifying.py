"""`verify` accuses no job for having been cut into stages by another release."""

import pytest

import foresum
from foresum.planner.composite import scripts


def test_an_earlier_releases_stages_are_not_called_faulty(db, monkeypatch):
    job = db.submit("SELECT count(*) FROM events WHERE user_id > (SELECT avg(user_id) FROM events)")
    job.result(120)

    def plan_stages(*facts, real=scripts.plan_stages):
        stage_plan = real(*facts)
        stages = [stage._replace(sql=stage.sql + " ") for stage in stage_plan.script.stages]
        return stage_plan._replace(script=stage_plan.script._replace(stages=stages))

    monkeypatch.setattr(scripts, "plan_stages", plan_stages)
    assert "was not run with" in job.verify()[0]
    monkeypatch.setattr("foresum.client.staged_verification.ANSWERS_EDITION", 10**6)
    with pytest.raises(foresum.Error, match="earlier release"):
        job.verify()
