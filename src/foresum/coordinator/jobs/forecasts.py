"""A planner's forecast, corrected by how the most similar recent jobs really went.

The catalog does not show how fast the machines are, what an expression costs, or whether bounds
will be narrow enough. journal/design/jobs/predicting-cost.md says how near it comes.
"""

import asyncio
import heapq
import re
import zlib
from collections import defaultdict, deque
from contextlib import suppress
from functools import partial
from itertools import islice
from math import exp, log
from statistics import fmean, median

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.planners.supervisor import Planners
from foresum.model.codec import decode
from foresum.model.errors import Error, NotFound
from foresum.model.forecast import FIXED_SECONDS, Forecast, Predict
from foresum.model.job import Job
from foresum.model.messages.api import Outline
from foresum.model.snapshot import Manifest
from foresum.wire import WHILE_ALIVE

RECENT, CANDIDATES, NEIGHBOURS = 1000, 16, 3
"""Of so many jobs, so many with the likest texts are predicted. Those that take the same route
correct the cost, and so many of them tell how early the job should be ready."""
SHARPNESS, USUAL_LIKENESS = 4, 0.5
"""A job's error weighs its likeness to this power. The usual error counts as one more job's."""
OUTDATED = 0.6
"""A job that read other synopses is less alike by this factor."""
MOST_EXCESS = log(2)
"""A job that met cold caches may have cost many times more than the next will."""
WORD = re.compile(r"[^\W\d]\w*")
MOST_TEXT = 1000


def _words(job: Job) -> set[str]:
    return set(WORD.findall(job.request.sql[:MOST_TEXT].lower()))


def _likeness(job: Job, words: set[str], status: Status) -> float:
    share = len(words & (theirs := _words(status.job))) / len(words | theirs)
    return share if job.synopsis == status.job.synopsis else share * OUTDATED


def _error(status: Status, forecast: Forecast) -> float:
    return log((status.progress.cost or forecast.cost) / forecast.cost)


class Forecaster:
    def __init__(self, store: JobStore, planners: Planners) -> None:
        self._store, self._planners = store, planners
        self._earlier = LRUCache[tuple[str, float], Forecast](RECENT)
        self._errors = defaultdict[tuple[str, ...], deque[float]](lambda: deque(maxlen=20))
        """By route, those of the jobs that were last predicted."""

    async def outline(self, job: Job) -> Outline:
        """Gives one that has only a `forecast`."""
        outline = await self._predict(job)
        own, alike = outline.forecast or Forecast(), self._alike(job)
        pairs = zip(alike, await asyncio.gather(*map(self._forecast_of, alike)), strict=True)
        near = [(s, f) for s, f in pairs if f.cost and f.is_sized and f.route == own.route]
        if not near:
            return outline
        factor = self._correction(job, near)
        fixed = FIXED_SECONDS + own.queued
        exact = fixed + factor * (own.seconds_to_exact - fixed)
        ready = max(
            fixed, exact * median(self._ready_share(status) for status, _ in near[:NEIGHBOURS])
        )
        own = replace(own, cost=factor * own.cost, seconds_to_ready=ready, seconds_to_exact=exact)
        return replace(outline, forecast=own)

    def _correction(self, job: Job, near: list[tuple[Status, Forecast]]) -> float:
        words, usual = _words(job), median(self._errors[near[0][1].route])
        errors = [min(_error(*pair), usual + MOST_EXCESS) for pair in near]
        likenesses = [USUAL_LIKENESS, *(_likeness(job, words, status) for status, _ in near)]
        return exp(fmean([usual, *errors], [each**SHARPNESS for each in likenesses]))

    def _alike(self, job: Job) -> list[Status]:
        words, done = _words(job), []
        for status in islice(reversed(self._store.jobs.values()), RECENT):
            is_whole = status.progress.state == "exact" and "reuse" not in status.progress.served_by
            if is_whole and status.progress.cost and job.lineage == status.job.lineage != "":
                done.append(status)
        return heapq.nlargest(CANDIDATES, done, partial(_likeness, job, words))

    async def _forecast_of(self, status: Status) -> Forecast:
        if (key := (status.job.id, status.job.submitted)) not in self._earlier:
            with suppress(Error):
                found = (await self._predict(status.job)).forecast or Forecast()
                self._earlier[key] = replace(found, plan="")
                if found.cost:
                    self._errors[found.route].append(_error(status, found))
        return self._earlier.get(key, Forecast())

    async def _predict(self, job: Job) -> Outline:
        return await self._planners.least_busy().link.call(Predict(job), Outline, WHILE_ALIVE)

    def _ready_share(self, status: Status) -> float:
        """Of its time to the exact answer. Only a snapshot that is in the ledger is looked at."""
        job, progress = status
        if progress.first_ready and progress.first_ready < progress.version and progress.ended:
            with suppress(NotFound):
                if inline := self._store.stored(job.id, progress.first_ready).inline:
                    ready = decode(zlib.decompress(inline), Manifest).elapsed
                    return ready / max(ready, progress.ended - job.submitted, FIXED_SECONDS)
        return 1.0
