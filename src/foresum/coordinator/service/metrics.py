"""Prometheus metrics. They name no user, table or query, so they need no token.

Each coordinator times only the jobs that it owns, so the histograms add up over coordinators.
Gauges are worked out at each scrape, so they cost a job nothing.
"""

import asyncio
import logging
import time
from collections import Counter as Tally
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, get_args

from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Counter,
    Gauge,
    Histogram,
    ProcessCollector,
    generate_latest,
)

from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.coordinator.service.network import Network
from foresum.coordinator.service.pool import PoolAnswers
from foresum.coordinator.service.table_gauges import TableGauges
from foresum.coordinator.tables.health import Censuses
from foresum.coordinator.tables.service import Catalog
from foresum.model.catalog.purge import Purge
from foresum.model.errors import Denied, Error, Overloaded, Refused, Unavailable
from foresum.model.job import JobState, Progress
from foresum.model.messages.api import PoolInfo
from foresum.model.messages.service import CountReplies, GetMetrics
from foresum.wire import Handlers, Link

SECONDS = (0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300, 900, 3600, 10800)
AGES = (1, 2.5, 5, 10, 20, 30, 60, 300)
REASONS: dict[type[Error], str] = {
    Overloaded: "overloaded",
    Refused: "limit",
    Denied: "denied",
    Unavailable: "unavailable",
}
log = logging.getLogger(__name__)


class Metrics:
    def __init__(
        self, pool: PoolAnswers, catalog: Catalog, censuses: Censuses, purges: Mapping[str, Purge]
    ) -> None:
        self._pool, self._registry = pool, CollectorRegistry()
        self._watched: dict[str, Progress] = {}
        ProcessCollector(registry=self._registry)
        ours: dict[str, Any] = {"namespace": "foresum", "registry": self._registry}
        self._requests = Counter("http_requests", "Replies, by status", ["status"], **ours)
        self._ended = Counter("jobs_ended", "Jobs that ended here", ["state"], **ours)
        self._ready = Histogram("ready_seconds", "Submit to ready", buckets=SECONDS, **ours)
        self._exact = Histogram("exact_seconds", "Submit to exact", buckets=SECONDS, **ours)
        self._healthy = Gauge("healthy", "Whether /health says that it is", **ours)
        self._closed = Gauge("closed", "Whether clients are refused until a restore ends", **ours)
        self._slow = Gauge("slow", "Whether it is far slower than the others", **ours)
        self._fit = Gauge("coordinators_fit", "Coordinators that can own jobs", **ours)
        self._running = Gauge("jobs_running", "In the whole cluster", ["ready"], **ours)
        self._workers = Gauge("workers", "Connected workers", ["class"], **ours)
        self._backlog = Gauge("backlog_seconds", "Queued work, over all workers", ["lane"], **ours)
        self._price = Gauge("busy_price", "The price an hour of the workers with work", **ours)
        self._wait = Gauge("longest_wait_seconds", "Of running jobs that are not ready", **ours)
        self._refusals = Counter("refusals", "Calls that were refused here", ["reason"], **ours)
        for reason in REASONS.values():  # so that the first of each is seen as a rise
            self._refusals.labels(reason)
        for state in set(get_args(JobState)) - {"running"}:
            self._ended.labels(state)
        self._stale = Counter("stale_jobs", "Jobs that ended here, and said so", **ours)
        self._age = Histogram("file_check_age_seconds", "At submit", buckets=AGES, **ours)
        self._tables, self._network = (
            TableGauges(catalog, censuses, purges, pool.store.mirror.records, **ours),
            Network(pool, **ours),
        )
        pool.store.listeners.append(self._follow)
        self.answers: Answers = {GetMetrics: self._serve, CountReplies: self._count}

    def counting_refusals(self, handlers: Handlers) -> Handlers:
        async def answer(handle: Callable[[Link, Any], Any], link: Link, ask: object) -> object:
            try:
                return await handle(link, ask)
            except tuple(REASONS) as error:
                kind = next(kind for kind in REASONS if isinstance(error, kind))
                self._refusals.labels(REASONS[kind]).inc()
                raise

        return {kind: partial(answer, handle) for kind, handle in handlers.items()}

    async def _serve(self, _: Visit, __: GetMetrics) -> tuple[bytes, str]:
        self._healthy.set((health := await self._pool.health()).ok)
        self._closed.set(CLOSED in self._pool.store.mirror.records)
        self._slow.set(health.slow)
        with suppress(Unavailable):
            self._note(await self._pool.pool())
        running = self._pool.store.running.values()
        waits = (time.time() - job.submitted for job, its in running if not its.first_ready)
        self._wait.set(max(waits, default=0.0))
        await asyncio.gather(self._tables.read(), self._network.count())
        return generate_latest(self._registry), CONTENT_TYPE_LATEST

    async def _count(self, _: Visit, replies: CountReplies) -> None:
        for status, count in replies.by_status.items():
            self._requests.labels(status).inc(count)

    def _note(self, pool: PoolInfo) -> None:
        self._fit.set(sum(pool.coordinators.values()))
        self._running.labels("true").set(pool.ready_jobs)
        self._running.labels("false").set(pool.running_jobs - pool.ready_jobs)
        self._workers.clear()
        for name, count in Tally(worker.machine.name for worker in pool.workers).items():
            self._workers.labels(name).set(count)
        self._backlog.labels("early").set(sum(worker.early_backlog for worker in pool.workers))
        self._backlog.labels("sweep").set(sum(worker.sweep_backlog for worker in pool.workers))
        self._price.set(pool.busy_price)

    def _follow(self, id: str) -> None:
        before, status = self._watched.pop(id, None), self._pool.store.jobs.get(id)
        if status is None or status.progress.owner != self._pool.name:
            return
        progress, age = status.progress, time.time() - status.job.submitted
        if progress.state == "running":
            self._watched[id] = progress
        if before is None and progress.version and self._pool.jobs.is_held(id):
            before = Progress(progress.owner)  # it was recorded with its answer
        if before is None:
            return
        if progress.first_ready and not before.first_ready:
            self._ready.observe(age)
            log.info("job ready", extra={"job": id, "seconds": round(age, 3)})
        if progress.state == "exact":
            self._exact.observe(age)
        if progress.state != "running":
            self._ended.labels(progress.state).inc()
            self._stale.inc(bool(status.job.stale))
            if status.job.checked and not status.job.moves:
                self._age.observe(max(status.job.submitted - status.job.checked, 0.0))
            reason = "" if progress.state == "failed" else progress.message  # it may quote a row
            details = {"job": id, "seconds": round(age, 3), "reason": reason}
            log.info("job %s", progress.state, extra=details)
