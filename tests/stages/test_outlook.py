"""The time left follows the pace at which a job counts its chunks."""

from types import SimpleNamespace as Fake
from unittest.mock import AsyncMock

import pytest

from foresum.coordinator.jobs.store import Status
from foresum.coordinator.service import outlook
from foresum.coordinator.service.outlook import Mark
from foresum.model.job import Progress, Request


@pytest.fixture
def at_30_s(monkeypatch):
    async def of_the_last(marks, others=(), is_pool_up=True, **progress):
        def status(id, user, **facts):
            job = Fake(id=id, user=user, submitted=id * 1e-9, request=Request(""))
            return Status(job, Progress("c", **facts))

        running = {id: status(id, user) for id, user in enumerate(others)}
        running[9] = status(9, "ann", version=len(marks), **progress)
        parts = Fake(running=running), Fake(known=running.get), None, lambda: is_pool_up
        answers = outlook.OutlookAnswers(*parts)
        answers._has_queues = AsyncMock(return_value=True)
        answers._marks = AsyncMock(side_effect=lambda _, __, version: Mark(*marks[version - 1]))
        return await answers._get(None, Fake(id=9))

    monkeypatch.setattr(outlook, "time", Fake(time=lambda: 30))
    return of_the_last


@pytest.mark.parametrize(
    ("marks", "left", "is_late"),
    [
        pytest.param([(0, 1), (0.1, 27), (0.5, 29)], 1.5, False, id="quick, after a long wait"),
        pytest.param([(0, 1), (0.45, 20), (0.5, 29)], 27, False, id="steady"),
        pytest.param([(0, 1), (0.05, 29)], None, False, id="too early to tell"),
        pytest.param([], None, False, id="no snapshot"),
        pytest.param([(0, 1), (0.5, 5)], None, True, id="late"),
    ],
)
async def test_the_time_left_does_not_add_the_work_of_others(at_30_s, marks, left, is_late):
    now = await at_30_s(marks, ["bob", "cy"])
    assert (now.left, now.is_late, now.behind) == (pytest.approx(left), is_late, 0)


async def test_none_is_told_while_nothing_can_run(at_30_s):
    marks = [(0, 1), (0.5, 29)]
    assert (await at_30_s(marks, is_pool_up=False)).left is None
    assert (await at_30_s(marks, awaits="holder")).left is None


async def test_it_is_behind_its_users_older_jobs_and_once_ready_behind_all_urgent_ones(at_30_s):
    assert (await at_30_s([], ["ann", "bob"])).behind == 1
    assert (await at_30_s([(0, 1)], ["ann", "bob"], first_ready=1)).behind == 2
