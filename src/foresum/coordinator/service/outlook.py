"""A running job's time left, and how many jobs go first. Neither costs its planner a commit.

The time left goes by the job's own recent pace, which shows both what its chunks cost and what
share of the pool it gets. Until it has one, none is told.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from statistics import median
from typing import NamedTuple

from async_lru import alru_cache

from foresum.coordinator.jobs.service import Jobs
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.model.codec import decode
from foresum.model.errors import Error
from foresum.model.messages.control import Census, Load
from foresum.model.messages.outlook import GetOutlook, Outlook
from foresum.model.snapshot import Manifest

QUEUE_SECONDS = 0.25
"""A usual worker with more work than this has a queue."""
CALL_SECONDS = 5.0
LEAST_DONE, MOST_MARKS = 0.1, 6
"""A pace is judged over this share of the chunks, if the latest so many snapshots span it."""


class Mark(NamedTuple):
    """How far a job had come at a snapshot. `done` is the share of its chunks that it counted."""

    done: float
    elapsed: float


def _goes_first(other: Status, own: Status) -> bool:
    """Workers share their time among users, so another's job goes first only by being urgent."""
    if other.progress.first_ready or other.progress.awaits:
        return False
    if own.progress.first_ready:
        return not own.job.request.awaits_exact
    return other.job.user == own.job.user and other.job.submitted < own.job.submitted


class OutlookAnswers:
    def __init__(
        self, store: JobStore, jobs: Jobs, planners: Planners, is_pool_up: Callable[[], bool]
    ) -> None:
        self._store, self._jobs, self._planners = store, jobs, planners
        self._is_pool_up = is_pool_up
        self._has_queues = alru_cache(maxsize=1, ttl=1.0)(self._ask_for_queues)
        self._marks = alru_cache(maxsize=8192)(self._read_mark)
        self.answers: Answers = {GetOutlook: self._get}

    async def _get(self, _: Visit, ask: GetOutlook) -> Outlook:
        job, progress = status = self._jobs.known(ask.id)
        elapsed = max(0.0, (progress.ended or time.time()) - job.submitted)
        left, behind = None, 0
        if progress.state == "running" and not progress.awaits and self._is_pool_up():
            with suppress(Error):
                if await self._has_queues():
                    behind = sum(_goes_first(x, status) for x in self._store.running.values())
                if (end := await self._end(status)) is not None:
                    left = end - elapsed
        is_late = left is not None and left <= 0
        return Outlook(elapsed, progress.cost or 0.0, None if is_late else left, behind, is_late)

    async def _end(self, status: Status) -> float | None:
        """The age at which it should have counted every chunk."""
        job, version = status.job, status.progress.version
        for earlier in range(version - 1, max(version - MOST_MARKS, 0), -1):
            old, new = [await self._marks(job.id, job.submitted, v) for v in (earlier, version)]
            if (done := new.done - old.done) >= LEAST_DONE:
                return new.elapsed + (1 - new.done) * (new.elapsed - old.elapsed) / done
        return None

    async def _read_mark(self, id: str, _submitted: float, version: int) -> Mark:
        manifest = decode(await self._jobs.manifest(id, version), Manifest)
        counts = manifest.counts()
        needed = await self._jobs.count_chunks(list(manifest.table_names)) - counts["pruned"]
        return Mark(counts["scanned"] / max(1, needed), manifest.elapsed)

    async def _ask_for_queues(self) -> bool:
        link = self._planners.least_busy().link
        loads = (await link.call(Census(), dict[str, Load], CALL_SECONDS)).values()
        return median([load.early + load.sweep for load in loads] or [0.0]) > QUEUE_SECONDS
