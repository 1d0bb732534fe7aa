"""The time left follows the chunks that a job has counted, however wrong its forecast was."""

from types import SimpleNamespace as Fake
from unittest.mock import AsyncMock

import pytest

from foresum.coordinator.jobs.store import Status
from foresum.coordinator.service import outlook
from foresum.coordinator.service.outlook import Mark
from foresum.model.forecast import Forecast
from foresum.model.job import Progress


@pytest.mark.parametrize(
    ("marks", "left"),
    [
        pytest.param([Mark(0.5, 0.2, 29)], 1, id="cheap, after a long wait"),
        pytest.param([Mark(0.5, 3, 29)], 29, id="dearer than predicted"),
        pytest.param([Mark(0.5, 3, 29), Mark()], 39, id="behind another"),
        pytest.param([Mark()], None, id="late"),
    ],
)
async def test_the_time_left_30_s_into_a_job_that_was_to_take_10(marks, left, monkeypatch):
    running = {n: Status(Fake(id=n, submitted=n * 1e-9), Progress("c")) for n in range(len(marks))}
    monkeypatch.setattr(outlook, "time", Fake(time=lambda: 30))
    answers = outlook.OutlookAnswers(Fake(running=running), Fake(known=running.get), None)
    answers._has_queues = AsyncMock(return_value=True)
    answers._forecast = AsyncMock(return_value=Forecast(seconds_to_exact=10, cost=1))
    answers._marks = AsyncMock(side_effect=lambda id, *_: marks[id])
    now = await answers._get(None, Fake(id=len(marks) - 1))
    assert (now.left, now.is_late) == (pytest.approx(left), left is None)
