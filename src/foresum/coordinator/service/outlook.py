"""A running job's time left, and its place in the queue. Neither costs its planner a commit."""

import time
from contextlib import suppress
from statistics import median
from typing import NamedTuple

from async_lru import alru_cache
from cachetools import LRUCache

from foresum.coordinator.jobs.forecasts import Forecaster
from foresum.coordinator.jobs.service import Jobs
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.model.codec import decode
from foresum.model.errors import Error
from foresum.model.forecast import Forecast
from foresum.model.job import Job
from foresum.model.messages.control import Census, Load
from foresum.model.messages.outlook import GetOutlook, Outlook
from foresum.model.snapshot import Manifest

QUEUE_SECONDS = 0.25
"""A usual worker with more work than this has a queue."""
CALL_SECONDS = 5.0
FORECASTING_PART = 0.2
"""Of the time, a forecast may be under way."""
LEAST_DONE = 0.05
"""A job's pace is judged once it has counted this share of its chunks."""
MOST_AHEAD = 8
"""Behind more jobs than this, the time left is not told."""


class Mark(NamedTuple):
    """How far a job had come at a snapshot. `done` is the share of its chunks that it counted."""

    done: float = 0.0
    cost: float = 0.0
    elapsed: float = 0.0

    def seconds_to_go(self, whole: Forecast) -> float:
        """With the pool to itself. Its pace is judged by cost, which time in a queue leaves out."""
        seconds = whole.seconds_to_exact - whole.queued
        cost = self.cost / self.done if LEAST_DONE <= self.done < 1 else whole.cost
        return seconds * (cost - self.cost) / whole.cost if whole.cost else seconds


def _turn(status: Status) -> tuple[bool, float]:
    return status.progress.first_ready is not None, status.job.submitted


class OutlookAnswers:
    def __init__(self, store: JobStore, jobs: Jobs, planners: Planners) -> None:
        self._store, self._jobs, self._planners = store, jobs, planners
        self._has_queues = alru_cache(maxsize=1, ttl=1.0)(self._ask_for_queues)
        self._forecaster, self._next_forecast = Forecaster(store, planners), 0.0
        self._forecasts = LRUCache[tuple[str, float], Forecast | None](2048)
        self._marks = alru_cache(maxsize=2048)(self._read_mark)
        self.answers: Answers = {GetOutlook: self._get}

    async def _get(self, _: Visit, ask: GetOutlook) -> Outlook:
        job, progress = status = self._jobs.known(ask.id)
        elapsed = max(0.0, (progress.ended or time.time()) - job.submitted)
        left, ahead = None, []
        if progress.state == "running":
            with suppress(Error):
                if await self._has_queues():
                    ahead = [s for s in self._store.running.values() if _turn(s) < _turn(status)]
                if len(ahead) <= MOST_AHEAD:
                    left = await self._left([*sorted(ahead, key=_turn), status])
        is_late = left is not None and left <= 0
        cost = progress.cost or 0.0
        return Outlook(elapsed, cost, None if is_late else left, len(ahead), is_late)

    async def _left(self, queue: list[Status]) -> float | None:
        """Until the last of them ends. The pool has worked on the first since its snapshot."""
        left = 0.0
        for status in reversed(queue):
            if not (whole := await self._forecast(job := status.job)):
                return None
            mark = await self._marks(job.id, job.submitted, status.progress.version)
            work = mark.seconds_to_go(whole)
            if status is queue[0]:
                work -= time.time() - job.submitted - mark.elapsed
            left += max(0.0, work)
        return left

    async def _read_mark(self, id: str, _submitted: float, version: int) -> Mark:
        if not version:
            return Mark()
        manifest = decode(await self._jobs.manifest(id, version), Manifest)
        counts = manifest.counts()
        needed = await self._jobs.count_chunks(list(manifest.table_names)) - counts["pruned"]
        return Mark(counts["scanned"] / max(1, needed), manifest.cost, manifest.elapsed)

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
