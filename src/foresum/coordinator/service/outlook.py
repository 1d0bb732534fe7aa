"""A running job's time left, and its place in the queue. Neither costs its planner a commit."""

import time
from contextlib import suppress
from statistics import median

from async_lru import alru_cache
from cachetools import LRUCache

from foresum.coordinator.jobs.forecasts import Forecaster
from foresum.coordinator.jobs.service import Jobs
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.model.errors import Error
from foresum.model.forecast import Forecast
from foresum.model.job import Job
from foresum.model.messages.control import Census, Load
from foresum.model.messages.outlook import GetOutlook, Outlook

QUEUE_SECONDS = 0.25
"""A usual worker with more work than this has a queue."""
CALL_SECONDS = 5.0
FORECASTING_PART = 0.2
"""Of the time, a forecast may be under way."""
LEAST_DONE = 0.05
"""A job's pace is judged once it has spent this share of its predicted cost."""


def _turn(status: Status) -> tuple[bool, float]:
    return status.progress.first_ready is not None, status.job.submitted


class OutlookAnswers:
    def __init__(self, store: JobStore, jobs: Jobs, planners: Planners) -> None:
        self._store, self._jobs, self._planners = store, jobs, planners
        self._has_queues = alru_cache(maxsize=1, ttl=1.0)(self._ask_for_queues)
        self._forecaster, self._next_forecast = Forecaster(store, planners), 0.0
        self._forecasts = LRUCache[tuple[str, float], Forecast | None](2048)
        self.answers: Answers = {GetOutlook: self._get}

    async def _get(self, _: Visit, ask: GetOutlook) -> Outlook:
        job, progress = status = self._jobs.known(ask.id)
        elapsed = max(0.0, (progress.ended or time.time()) - job.submitted)
        cost, left, behind = progress.cost or 0.0, None, 0
        if progress.state == "running":
            with suppress(Error):
                if await self._has_queues():
                    behind = sum(_turn(s) < _turn(status) for s in self._store.running.values())
                if whole := await self._forecast(job):
                    done = cost / whole.cost if whole.cost else 0.0
                    end = elapsed / done if done >= LEAST_DONE else whole.seconds_to_exact
                    left = end - elapsed if end > elapsed else None
        return Outlook(elapsed, cost, left, behind)

    async def _ask_for_queues(self) -> bool:
        link = self._planners.least_busy().link
        loads = (await link.call(Census(), dict[str, Load], CALL_SECONDS)).values()
        return median([load.early + load.sweep for load in loads] or [0.0]) > QUEUE_SECONDS

    async def _forecast(self, job: Job) -> Forecast | None:
        """A crowd of watchers must not add to the load that they wait for, so some go without."""
        key, now = (job.id, job.submitted), time.monotonic()
        if key not in self._forecasts and now >= self._next_forecast:
            self._next_forecast = now + CALL_SECONDS
            self._forecasts[key] = (await self._forecaster.outline(job)).forecast
            self._next_forecast = now + (time.monotonic() - now) / FORECASTING_PART
        return self._forecasts.get(key)
