"""The tasks that planners have given a worker, from their arrival to their last outcome.

    new -> preparing -> queued <-> running -> storing -> over

A task is prepared (its inputs are fetched), waits for its turn, and runs as one slice; a scan
returns to the queue until its chunks are used up.

Invariant: each chunk of a scan is in just one place: the queue, a slice, the unreported run, or an
outcome that has been sent. Nothing is sent for a task that is over.
"""

from collections.abc import Callable
from functools import partial
from math import inf

from foresum.fold import Partition
from foresum.model.codec import ChunkSet
from foresum.model.errors import ChunkError
from foresum.model.machine import MachineClass
from foresum.model.messages.exchange import CopyOutput, RunFragment
from foresum.model.messages.tasks import (
    ROW_BYTES,
    Assign,
    Failed,
    Gather,
    Held,
    Order,
    Outcome,
    Recall,
    Reduce,
    Released,
    RollupRead,
    Scan,
    Scanned,
    ShardRead,
    Urgency,
    weight,
)
from foresum.model.snapshot import Run
from foresum.model.table import Chunk, bulk
from foresum.model.tuning import WorkerTuning
from foresum.worker import costs, failures
from foresum.worker.kinds import kind_of
from foresum.worker.queueing.queue import CLOSING_LEAD, Demand, Queue
from foresum.worker.queueing.timeshare import Timeshare
from foresum.worker.work import (
    MOST_JOBS,
    Discard,
    Inputs,
    Instruction,
    Job,
    Prepare,
    Product,
    Send,
    Slice,
    Store,
    Work,
)

EDGE_CHUNKS = 4
"""A sweep of so few, by a job that needs little of the pool, is closing work. It is usually the
edge of a window whose other chunks come from a rollup."""


class Tasks:
    def __init__(
        self,
        machine: MachineClass,
        tuning: WorkerTuning,
        queue: Queue,
        time: Timeshare,
        out: list[Instruction],
    ) -> None:
        """Instructions are appended to `out`."""
        self._machine, self._tuning = machine, tuning
        self._queue, self._time, self._out = queue, time, out
        self._jobs: dict[int, dict[str, Job]] = {}
        self._folds: dict[Work, None] = {}
        """The tasks that fetch held runs. Only a few at a time may have done so."""
        self._unreported: dict[Work, float] = {}
        """The scans that have a run to report, and when it is due."""

    def receive(self, origin: int, message: Order, now: float) -> None:
        jobs = self._jobs.setdefault(origin, {})
        job = jobs.get(message.job)
        if isinstance(message, Assign):
            if job is None and message.spec is not None:
                job = jobs[message.job] = Job(origin, message.job, message.spec, Demand(now))
            self._assign(origin, job, message, now)
        elif isinstance(message, Recall):
            self._recall(origin, job.works.get(message.number) if job else None, message, now)
        elif job is not None and isinstance(message, Urgency):
            self._set_urgency(job, message.is_urgent, message.need, now)
        elif job is not None:
            self._forget(jobs.pop(message.job))

    def disconnect(self, origin: int) -> None:
        for job in self._jobs.pop(origin, {}).values():
            self._forget(job)

    def knows(self, job: str) -> bool:
        return any(job in jobs for jobs in self._jobs.values())

    def has_work(self, origin: int) -> bool:
        return any(job.works for job in self._jobs.get(origin, {}).values())

    def next_report(self) -> float:
        return min(self._unreported.values(), default=inf)

    def report_due(self, now: float) -> None:
        if now >= self.next_report():
            for work in [work for work, due in self._unreported.items() if now >= due]:
                self.review(work, now)

    def begin(self, begun: Slice) -> None:
        for work in begun.works:
            work.state, work.slice = "running", begun
            self._unreported.pop(work, None)
            for chunk in begun.chunks:
                del work.queue[chunk.id]
            is_due = not work.queue or self._queue.now + begun.predicted >= work.report_at
            work.is_reporting = is_due and work.keeps_more

    def open_folds(self) -> None:
        """Each job has its own few, so that none waits for another's."""
        opened: dict[Job, int] = {}
        for work in self._folds:
            opened[work.job] = count = opened.get(work.job, 0) + 1
            if work.state == "new" and count <= self._tuning.open_reduces:
                self._prepare(work)

    def take(self, work: Work, chunks: list[Chunk], product: Product) -> None:
        if work.is_scan:
            self._take_scanned(work, chunks, product)
        elif isinstance(product, Partition):
            work.state, work.inputs = "storing", Inputs({}, [])
            self._out.append(Store(work, product))
        else:
            self.report(work, kind_of(work.task).outcome(product))
            self.end(work)

    def recover(self, work: Work, failed: Slice, error: Exception) -> None:
        requeue(work, failed.chunks)
        cause = failures.narrow(work, failed, error, self._tuning.tries)
        if isinstance(cause, ChunkError) and cause.chunk in work.queue:
            work.bulk -= bulk(work.queue.pop(cause.chunk))
            self.report(work, partial(Failed, "chunk", str(cause), cause.chunk))
        elif cause is not None:
            self.report(work, failures.outcome_of(work, cause))
            self.end(work)

    def review(self, work: Work, now: float) -> None:
        """After any change to a task: a scan that is between slices may report, or be over."""
        self._unreported.pop(work, None)
        if work.state == "queued" and isinstance(work.task, Scan):
            can_send = work.run is not None and not work.must_hold
            if work.run is not None and ((can_send and now >= work.report_at) or not work.queue):
                self.report(work, partial(Scanned, work.run))
                work.run, work.report_at = None, now + work.task.report_every
            if not work.queue:
                self.end(work)
            elif work.run is not None and can_send:
                self._unreported[work] = work.report_at
        if work.state != "over":
            work.is_runnable = work.state in ("queued", "running")
            work.left = 0.0 if work.state == "storing" else costs.expect(self._machine, work)
            self._queue.put(work)

    def report(self, work: Work, outcome: Callable[..., Outcome]) -> None:
        now = self._queue.now
        stamped = outcome(
            job=work.job.name,
            number=work.number,
            seconds=work.seconds,
            waited=max(0.0, now - work.since - work.seconds),
            cpu=work.cpu,
            bytes_read=work.bytes_read,
        )
        work.seconds, work.cpu, work.bytes_read, work.since = 0.0, 0.0, 0, now
        self._out.append(Send(work.job.origin, stamped))

    def end(self, work: Work) -> None:
        work.state = "over"
        del work.job.works[work.number]
        self._queue.remove(work)
        self._folds.pop(work, None)
        self._unreported.pop(work, None)
        left, work.slice = work.slice, None
        if left is None:
            return
        others = [each for each in left.works if each.slice is left]
        if not others:
            self._time.end(left)  # what it owes is forgiven, as a slow machine would have stopped
        elif left.result is None and not any(each.was_restarted for each in others):
            is_recalled = not (left.chunks or work.job.is_forgotten)  # so it is probably short
            due = inf if is_recalled else self._queue.now + self._tuning.cancel_delay
            left.abort_at = min(left.abort_at, due)

    def _assign(self, origin: int, job: Job | None, order: Assign, now: float) -> None:
        if job is None:
            message = "the worker has not been told of this job"
            failure = Failed("transient", message, job=order.job, number=order.number)
            self._out.append(Send(origin, failure))
            return
        task, kind, is_early = order.task, kind_of(order.task), order.lane == "early"
        if order.urgent is not None:
            self._set_urgency(job, order.urgent, order.need or job.demand.need, now)
        demand = job.demand if kind.is_bulk or isinstance(task, ShardRead) else Demand(now)
        if kind.fetches_runs:
            demand = job.folding = job.folding or demand
        if isinstance(task, Gather | Reduce | RunFragment):
            demand.need = order.need  # these come a few at a time, and must not pass for small
        elif isinstance(task, RollupRead):
            demand.need = CLOSING_LEAD * order.need  # a part of a large read has no lead
        work = job.works[order.number] = Work(
            user=job.spec.user,
            allowance=job.spec.allowance,
            demand=demand,
            is_urgent=is_early if job.is_urgent is None else job.is_urgent,
            order=(job.spec.submitted, not is_early, order.number),
            is_early=is_early,
            is_closing=kind.is_closing or self._is_edge(order),
            job=job,
            number=order.number,
            task=task,
            peers=order.peers,
            since=now,
        )
        if isinstance(task, Scan):
            work.queue = {chunk.id: chunk for chunk in task.chunks}
            work.bulk, work.report_at = sum(map(bulk, task.chunks)), now + task.report_every
            if task.report_every == 0:
                work.most_chunks = 1
            demand.weight = 1.0
        is_few = 0 < len(work.queue) <= EDGE_CHUNKS and not is_early
        if order.need and (is_few or isinstance(task, ShardRead | RollupRead | Gather | Reduce)):
            seconds = costs.expect(self._machine, work)
            demand.weigh(max(order.need, demand.need), seconds, work.is_closing)
        if kind.fetches_runs:
            self._folds[work] = None
        elif kind.packs(task) or job.spec.lookups or isinstance(task, CopyOutput):
            self._prepare(work)
        else:
            work.state = "queued"
        self.review(work, now)

    def _is_edge(self, order: Assign) -> bool:
        if not isinstance(task := order.task, Scan) or len(task.chunks) > EDGE_CHUNKS:
            return False
        return (
            order.lane == "sweep"
            and bool(order.urgent)
            and 0 < order.need <= self._tuning.short_cpu
        )

    def _set_urgency(self, job: Job, is_urgent: bool, need: float, now: float) -> None:
        if job.is_urgent and not is_urgent:
            job.demand.since = now
        job.is_urgent, job.demand.need = is_urgent, need
        for work in job.works.values():
            work.is_urgent = is_urgent
            self._queue.put(work)

    def _prepare(self, work: Work) -> None:
        work.state = "preparing"
        self._out.append(Prepare(work))

    def _recall(self, origin: int, work: Work | None, order: Recall, now: float) -> None:
        if order.spares_begun:
            if work and work.slice is None and isinstance(task := work.task, ShardRead):
                self.report(work, partial(Released, ChunkSet(task.shards)))
                self.end(work)
            return
        if work is not None and not work.is_scan:
            self.end(work)
            return
        released: list[int] = []
        spared = int(work is not None and _needs_a_slice(work))
        while work is not None and len(work.queue) > spared and len(released) < order.count:
            chunk = work.queue.popitem()[1]
            work.bulk -= bulk(chunk)
            released.append(chunk.id)
        outcome = Released(ChunkSet(released), job=order.job, number=order.number)
        self._out.append(Send(origin, outcome))
        if work is not None:
            self.review(work, now)

    def _forget(self, job: Job) -> None:
        job.is_forgotten = True
        for work in list(job.works.values()):
            self.end(work)

    def discard(self, job: Job) -> None:
        """Delete what an executor wrote too late, unless another link still has the job."""
        if not self.knows(job.name):
            self._out.append(Discard(job))

    def _take_scanned(self, work: Work, chunks: list[Chunk], product: Product) -> None:
        if isinstance(product, Held):
            assert isinstance(work.task, Scan)
            work.run, work.job.run_weight = None, max(product.rows, product.size // ROW_BYTES)
            work.report_at = self._queue.now + work.task.report_every
            self.report(work, partial(Scanned, held=product))
        else:
            assert isinstance(product, Run)
            work.run, work.job.run_weight = product, weight(product.state)
        work.bulk -= sum(map(bulk, chunks))
        work.failures = work.job.crashed_chunks = 0
        work.least_length, work.was_restarted, work.is_suspect = 0.0, False, False
        if not work.is_loner:
            work.most_jobs = MOST_JOBS


def _needs_a_slice(work: Work) -> bool:
    """Whether one more must begin, to hold a run that is too large to send."""
    has_run = not work.is_reporting if work.slice else work.run is not None
    return has_run and work.must_hold


def requeue(work: Work, chunks: list[Chunk]) -> None:
    work.queue = {chunk.id: chunk for chunk in chunks} | work.queue
