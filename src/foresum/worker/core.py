"""A worker's decisions: events in, instructions out, with no clock and no I/O.

Each public method is an event. It takes the time, and returns what the shell must now do. The
shell must also call `tick` at `wake_at()`.

    new -> preparing -> queued <-> running -> storing -> over

A task is prepared (its inputs are fetched), waits for its turn, and runs as one step; a scan
returns to the queue until its chunks are used up. A step's result takes effect only once the
throttle has been paid for it.

Invariant: each chunk of a scan is in just one place: the queue, the running step, the unreported
run, or an outcome that has been sent. Nothing is sent for a task that is over.
"""

from math import inf
from typing import get_args

from foresum.model.codec import ChunkSet
from foresum.model.errors import ChunkError, Error, OutOfMemory, QueryError
from foresum.model.machine import MachineClass
from foresum.model.snapshot import Page, Run
from foresum.model.table import Chunk, bulk
from foresum.model.tasks import (
    Assign,
    Failed,
    Forget,
    Gather,
    Gathered,
    Held,
    Lane,
    Measured,
    Order,
    Outcome,
    Read,
    Recall,
    Reduce,
    Reduced,
    Released,
    Scan,
    Scanned,
)
from foresum.worker import costs
from foresum.worker.batching import able_sharers, next_batch
from foresum.worker.fairness import (
    CHORES,
    Allowances,
    Shares,
    fair_sharers,
    next_early,
    next_sweep,
    user_of,
)
from foresum.worker.throttle import Slot, Throttle
from foresum.worker.work import (
    MOST_JOBS,
    Chore,
    Discard,
    Inputs,
    Instruction,
    Interrupt,
    Job,
    Missing,
    Partition,
    Prepare,
    Product,
    Resolve,
    Result,
    Send,
    Slice,
    Store,
    Work,
)

EXPRESS_CPU = 0.05
"""The most that a task in the express slot is predicted to take."""
OPEN_REDUCES = 3
"""Each holds its whole partition in memory. One is fetched, one folded and one stored."""
MEMORY_RETRIES = 1
"""A step may run out of memory because of the query in another slot."""


class Core:
    def __init__(self, machine: MachineClass) -> None:
        self._machine = machine
        self._throttle = Throttle(machine)
        self._shares: dict[Lane, Shares] = {lane: Shares(machine, lane) for lane in get_args(Lane)}
        self._allowances = Allowances()
        self._jobs: dict[int, dict[str, Job]] = {}
        self._works: dict[Work, None] = {}
        """All that are not over, in order of arrival."""
        self._early: dict[Work, None] = {}
        self._reduces: dict[Work, None] = {}
        self._sweep: dict[Work, float] = {}
        self._unreported: dict[Work, float] = {}
        """Parts of it, so that no event walks a long sweep. Two give how long, and when due."""
        self._chores: list[Chore] = []
        self._steps: dict[Slot, Slice] = {}
        self._lengths: dict[Slot, float] = {}
        self._unpaid: dict[Slot, Result] = {}
        self._out: list[Instruction] = []

    def receive(self, origin: int, message: Order, now: float) -> list[Instruction]:
        jobs = self._jobs.setdefault(origin, {})
        job = jobs.get(message.job)
        if isinstance(message, Assign):
            if job is None and message.brief is not None:
                job = jobs[message.job] = Job(origin, message.job, message.brief)
            self._assign(origin, job, message, now)
        elif isinstance(message, Recall):
            self._recall(origin, job.works.get(message.number) if job else None, message, now)
        elif isinstance(message, Forget) and job is not None:
            self._forget(jobs.pop(message.job))
        return self.tick(now)

    def disconnect(self, origin: int, now: float) -> list[Instruction]:
        for job in self._jobs.pop(origin, {}).values():
            self._forget(job)
        return self.tick(now)

    def add_chore(self, chore: Chore, now: float) -> list[Instruction]:
        self._chores.append(chore)
        return self.tick(now)

    def prepared(self, work: Work, inputs: Inputs, now: float) -> list[Instruction]:
        if work.state == "preparing":
            work.state, work.inputs = "queued", inputs
            self._review(work, now)
        return self.tick(now)

    def finished(self, slot: Slot, result: Result, now: float) -> list[Instruction]:
        self._unpaid[slot] = result
        self._throttle.bill(slot, result.cpu, result.size)
        return self.tick(now)

    def stored(self, order: Store, pages: list[Page], now: float) -> list[Instruction]:
        if order.work.state == "storing":
            self._report(order.work, Reduced, digest=order.partition.digest, pages=pages)
            self._end(order.work)
        return self.tick(now)

    def failed(self, work: Work, error: Exception, now: float) -> list[Instruction]:
        """A `Prepare` or `Store` has failed."""
        if work.state != "over":
            self._fail(work, error)
        return self.tick(now)

    def tick(self, now: float) -> list[Instruction]:
        self._throttle.advance(now)
        for slot in list(self._unpaid):
            if self._throttle.is_paid(slot) or _is_abandoned(self._steps[slot]):
                step = self._steps.pop(slot)
                self._settle(step, self._unpaid.pop(slot), now)
                for work in step.works:
                    self._review(work, now)
        if now >= min(self._unreported.values(), default=inf):
            for work in [work for work, due in self._unreported.items() if now >= due]:
                self._review(work, now)
        self._open_reduces()
        self._start_early(self._allowances.review(self._early, self._works, now))
        self._start_sweep()
        out, self._out = self._out, []
        return out

    def wake_at(self) -> float:
        return min(self._throttle.wake_at(), min(self._unreported.values(), default=inf))

    def backlogs(self) -> tuple[float, float]:
        """The predicted seconds of work in the early lane and in the sweep."""
        seconds: dict[Lane, float] = {"early": 0.0, "sweep": sum(self._sweep.values())}
        for work in self._early:
            seconds["sweep" if user_of(work) in self.over_quota else "early"] += costs.predict(
                self._machine, work
            )
        for step in self._steps.values():
            lane: Lane = "sweep" if step.slot == "sweep" else "early"
            seconds[lane] += self._lengths[step.slot] / 2  # on average, half is left
        return seconds["early"], seconds["sweep"]

    def has_work(self, origin: int) -> bool:
        return any(job.works for job in self._jobs.get(origin, {}).values())

    @property
    def over_quota(self) -> set[str]:
        return self._allowances.over_quota

    @property
    def is_idle(self) -> bool:
        return not (self._works or self._chores or self._steps)

    def _assign(self, origin: int, job: Job | None, order: Assign, now: float) -> None:
        if job is None:
            message = "the worker has not been told of this job"
            failure = Failed("transient", message, job=order.job, number=order.number)
            self._out.append(Send(origin, failure))
            return
        task = order.task
        work = job.works[order.number] = Work(job, order.number, order.lane, task, order.peers)
        self._works[work] = None
        if work.lane == "early":
            self._early[work] = None
        if isinstance(task, Scan):
            _requeue(work, task.chunks)
            work.report_at, job.need = now + task.report_every, task.need
            if task.report_every == 0:
                work.most_chunks = 1
        if isinstance(task, Gather | Reduce):
            self._reduces[work] = None
        elif isinstance(task, Read) or job.brief.lookups:
            self._prepare(work)
        else:
            work.state = "queued"
        self._review(work, now)

    def _prepare(self, work: Work) -> None:
        work.state = "preparing"
        self._out.append(Prepare(work))

    def _open_reduces(self) -> None:
        waiting = [work for work in self._reduces if work.state == "new"]
        for work in waiting[: max(0, OPEN_REDUCES - len(self._reduces) + len(waiting))]:
            self._prepare(work)

    def _recall(self, origin: int, work: Work | None, order: Recall, now: float) -> None:
        if work is not None and not work.is_scan:
            self._end(work)
            return
        released: list[int] = []
        while work is not None and work.queue and len(released) < order.count:
            chunk = work.queue.popitem()[1]
            work.bulk -= bulk(chunk)
            released.append(chunk.id)
        outcome = Released(ChunkSet(released), job=order.job, number=order.number)
        self._out.append(Send(origin, outcome))
        if work is not None:
            self._review(work, now)

    def _forget(self, job: Job) -> None:
        job.is_forgotten = True
        for work in list(job.works.values()):
            self._end(work)
        self._out.append(Discard(job))

    def _end(self, work: Work) -> None:
        work.state = "over"
        del self._works[work], work.job.works[work.number]
        for part in (self._early, self._reduces, self._sweep, self._unreported):
            part.pop(work, None)
        for slot, step in self._steps.items():
            if work in step.works and slot not in self._unpaid and _is_abandoned(step):
                self._out.append(Interrupt(slot))

    def _start_early(self, works: list[Work]) -> None:
        if "express" in self._steps and "early" in self._steps:
            return
        shares = self._shares["early"]
        shares.level({user_of(work) for work in works})
        for slot in ("express", "early"):
            if slot not in self._steps:
                queued = [w for w in works if w.state == "queued" and self._fits(slot, w)]
                if queued:
                    self._start(slot, next_early(self._machine, shares, queued), [])

    def _fits(self, slot: Slot, work: Work) -> bool:
        if slot != "express":
            return True
        most = EXPRESS_CPU / self._machine.cpu
        return not work.is_scan and costs.predict(self._machine, work) <= most

    def _start_sweep(self) -> None:
        if "sweep" in self._steps:
            return
        works = [work for work in self._works if work.lane == "sweep" and work.state == "queued"]
        queued: list[Work | Chore] = [*self._chores[:1], *works]
        shares = self._shares["sweep"]
        shares.level({user_of(item) for item in queued})
        if not queued:
            return
        # Jobs whose shared step failed go first, so that they rejoin the others soon.
        suspects = (work for work in works if 1 < work.most_jobs < MOST_JOBS)
        first = next(suspects, None) or next_sweep(self._machine, shares, queued)
        if isinstance(first, Chore):
            self._begin(Slice("sweep", [], chore=self._chores.pop(0)))
        else:
            able = able_sharers(first, works)
            self._start("sweep", first, fair_sharers(self._machine, shares, first, able))

    def _start(self, slot: Slot, work: Work, sharers: list[Work]) -> None:
        if work.is_scan:
            is_crowded = slot != "sweep" or any(w.job is not work.job for w in self._works)
            self._begin(Slice(slot, *next_batch(self._machine, work, sharers, is_crowded)))
        else:
            self._begin(Slice(slot, [work]))

    def _begin(self, step: Slice) -> None:
        for work in step.works:
            work.state = "running"
            for chunk in step.chunks:
                work.bulk -= bulk(work.queue.pop(chunk.id))
            self._review(work, -inf)
        self._steps[step.slot] = step
        rate = sum(costs.time_rate(self._machine, work.job) for work in step.works)
        self._lengths[step.slot] = rate * sum(map(bulk, step.chunks))
        self._throttle.begin(step.slot)
        self._out.append(step)

    def _settle(self, step: Slice, result: Result, now: float) -> None:
        seconds = self._throttle.end(step.slot)
        if step.chore is not None:
            self._shares["sweep"].charge(CHORES, seconds)
            self._out.append(Resolve(step.chore, result))
        for place, work in enumerate(step.works):
            part = 1 / len(step.works)
            self._shares[work.lane].charge(user_of(work), seconds * part)
            if work.lane == "early":
                self._allowances.charge(user_of(work), seconds, now)
            work.seconds += seconds * part
            if work.job.is_forgotten:
                self._out.append(Discard(work.job))  # the step may have held one more run
            if work.state == "over":
                continue
            work.state = "queued"
            if result.error is not None:
                self._recover(work, step, result.error)
                continue
            product, work.memory_failures = result.products[place], 0
            if work.most_jobs > 1:
                work.most_jobs = MOST_JOBS
            if step.chunks:
                done = _keep_unscanned(work, step.chunks, product)
                costs.learn(work.job, done, result.cpu * part, seconds * part, product)
            self._take(work, product)

    def _take(self, work: Work, product: Product) -> None:
        if isinstance(work.task, Gather):
            self._report(work, Gathered, **{"run" if isinstance(product, Run) else "held": product})
            self._end(work)
        elif isinstance(product, Run):
            work.run = product
        elif isinstance(product, Held):
            work.run = None
            self._report(work, Scanned, held=product)
        elif isinstance(product, Partition):
            work.state, work.inputs = "storing", Inputs({}, [])
            self._out.append(Store(work, product))
        else:
            self._report(work, Measured, moments=product)
            self._end(work)

    def _recover(self, work: Work, step: Slice, error: Exception) -> None:
        """Narrow a failure down to what caused it, and let the rest go on."""
        chunks = step.chunks
        bad = error.chunk if isinstance(error, ChunkError) else None
        if any(chunk.id == bad for chunk in chunks):
            self._report(work, Failed, kind="chunk", message=str(error), chunk=bad)
            chunks = [chunk for chunk in chunks if chunk.id != bad]
        elif len(step.works) > 1:
            work.most_jobs = len(step.works) // 2
        elif isinstance(error, OutOfMemory) and len(chunks) > 1:
            work.most_chunks = len(chunks) // 2
        elif isinstance(error, OutOfMemory) and work.memory_failures < MEMORY_RETRIES:
            work.memory_failures += 1
        else:
            self._fail(work, error)
            return
        _requeue(work, chunks)

    def _fail(self, work: Work, error: Exception) -> None:
        if isinstance(error, Missing):
            self._report(work, Failed, kind="missing", message=str(error), missing=error.ids)
        elif isinstance(error, ChunkError) and not work.is_scan:
            self._report(work, Failed, kind="chunk", message=str(error), chunk=error.chunk)
        elif isinstance(error, Error | OSError):
            is_fatal = isinstance(error, QueryError) and not isinstance(work.task, Gather)
            kind = "query" if is_fatal else "transient"
            self._report(work, Failed, kind=kind, message=str(error) or type(error).__name__)
        else:
            self._report(work, Failed, kind="internal", message=repr(error))
        self._end(work)

    def _review(self, work: Work, now: float) -> None:
        """After any change to a task: a scan that is between steps may report, or be over."""
        self._unreported.pop(work, None)
        if work.lane == "sweep" and work.state != "over":
            self._sweep[work] = costs.predict(self._machine, work)
        if work.state != "queued" or not isinstance(work.task, Scan):
            return
        if work.run is not None and (now >= work.report_at or not work.queue):
            self._report(work, Scanned, run=work.run)
            work.run, work.report_at = None, now + work.task.report_every
        if not work.queue:
            self._end(work)
        elif work.run is not None:
            self._unreported[work] = work.report_at

    def _report(self, work: Work, kind: type[Outcome], /, **fields: object) -> None:
        outcome = kind(job=work.job.name, number=work.number, seconds=work.seconds, **fields)
        work.seconds = 0.0
        self._out.append(Send(work.job.origin, outcome))


def _requeue(work: Work, chunks: list[Chunk]) -> None:
    work.queue = {chunk.id: chunk for chunk in chunks} | work.queue
    work.bulk += sum(map(bulk, chunks))


def _keep_unscanned(work: Work, chunks: list[Chunk], product: Product) -> list[Chunk]:
    """Requeue what a batch that filled its memory has left. Returns the rest."""
    if not isinstance(product, Held):
        return chunks
    _requeue(work, [chunk for chunk in chunks if chunk.id not in product.chunks])
    return [chunk for chunk in chunks if chunk.id in product.chunks]


def _is_abandoned(step: Slice) -> bool:
    """A machine that really was slow would have been interrupted, so such a step owes nothing."""
    return step.chore is None and all(work.state == "over" for work in step.works)
