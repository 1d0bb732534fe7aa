"""A worker's decisions: events in, instructions out, with no clock and no I/O.

Each public method is an event. It takes the time, and returns what the shell must now do. The
shell must also call `tick` at `wake_at()`.

    new -> preparing -> queued <-> running -> storing -> over

A task is prepared (its inputs are fetched), waits for its turn, and runs as one slice; a scan
returns to the queue until its chunks are used up. `queue` says whose turn it is, and `timeshare`
gives that the machine. A slice's result takes effect only once it has been paid for.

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
from foresum.model.snapshot import Page, Run
from foresum.model.table import Chunk, bulk
from foresum.model.tasks import (
    Assign,
    Failed,
    Held,
    Order,
    Outcome,
    Recall,
    Reduced,
    Released,
    Scan,
    Scanned,
    Urgency,
)
from foresum.model.tuning import WorkerTuning
from foresum.worker import costs, failures
from foresum.worker.batching import next_slice
from foresum.worker.kinds import kind_of
from foresum.worker.queue import Demand, Queue
from foresum.worker.timeshare import Timeshare
from foresum.worker.work import (
    MOST_JOBS,
    Chore,
    Discard,
    Inputs,
    Instruction,
    Job,
    Prepare,
    Product,
    Resolve,
    Result,
    Send,
    Slice,
    Store,
    Turn,
    Work,
)


class Core:
    def __init__(self, machine: MachineClass, tuning: WorkerTuning) -> None:
        self._machine, self._tuning = machine, tuning
        self._out: list[Instruction] = []
        self._queue = Queue(machine, tuning)
        self._time = Timeshare(machine, tuning, self._queue, self._out)
        self._jobs: dict[int, dict[str, Job]] = {}
        self._folds: dict[Work, None] = {}
        """The tasks that fetch held runs. Only a few at a time may have done so."""
        self._unreported: dict[Work, float] = {}
        """The scans that have a run to report, and when it is due."""

    def receive(self, origin: int, message: Order, now: float) -> list[Instruction]:
        self._time.advance(now)
        jobs = self._jobs.setdefault(origin, {})
        job = jobs.get(message.job)
        if isinstance(message, Assign):
            if job is None and message.brief is not None:
                job = jobs[message.job] = Job(origin, message.job, message.brief, Demand(now))
            self._assign(origin, job, message, now)
        elif isinstance(message, Recall):
            self._recall(origin, job.works.get(message.number) if job else None, message, now)
        elif job is not None and isinstance(message, Urgency):
            self._set_urgency(job, message.is_urgent, message.need, now)
        elif job is not None:
            self._forget(jobs.pop(message.job))
        return self.tick(now)

    def disconnect(self, origin: int, now: float) -> list[Instruction]:
        self._time.advance(now)
        for job in self._jobs.pop(origin, {}).values():
            self._forget(job)
        return self.tick(now)

    def add_chore(self, chore: Chore, now: float) -> list[Instruction]:
        self._time.advance(now)
        self._queue.put(chore)
        return self.tick(now)

    def drop_chore(self, chore: Chore, now: float) -> list[Instruction]:
        """Nobody waits for it any longer."""
        self._time.advance(now)
        self._queue.remove(chore)
        if chore.slice is not None:
            self._time.end(chore.slice)
        return self.tick(now)

    def prepared(self, work: Work, inputs: Inputs, now: float) -> list[Instruction]:
        if work.state == "preparing":
            work.state, work.inputs = "queued", inputs
            self._review(work, now)
        return self.tick(now)

    def finished(self, ended: Slice, result: Result, now: float) -> list[Instruction]:
        if ended in self._time.slices:
            self._time.bill(ended, result)
        else:
            self._discard_strays(ended)
        return self.tick(now)

    def stored(self, order: Store, pages: list[Page], now: float) -> list[Instruction]:
        if order.work.state == "storing":
            digest, _, held, marks, stage = order.partition
            self._report(order.work, partial(Reduced, digest, pages, held, marks, stage))
            self._end(order.work)
        return self.tick(now)

    def failed(self, work: Work, error: Exception, now: float) -> list[Instruction]:
        """A `Prepare` or `Store` has failed."""
        if work.state != "over":
            self._report(work, failures.outcome_of(work, error))
            self._end(work)
        return self.tick(now)

    def tick(self, now: float) -> list[Instruction]:
        self._time.advance(now)
        for each in list(self._time.slices):
            if self._time.is_paid(each):
                self._settle(each, now)
            elif now >= each.abort_at:
                for work in self._abort(each, now):
                    work.was_restarted = True
            elif self._time.is_overdue(each):
                self._meet_overrun(each, now)
        if now >= min(self._unreported.values(), default=inf):
            for work in [work for work, due in self._unreported.items() if now >= due]:
                self._review(work, now)
        self._open_folds()
        self._time.run(self._choose(now))
        out = self._out.copy()
        self._out.clear()
        return out

    def wake_at(self) -> float:
        return min(self._time.wake_at(), min(self._unreported.values(), default=inf))

    def backlogs(self) -> tuple[float, float]:
        """The predicted seconds of work that a new small job would wait for, and of the rest."""
        return self._time.backlogs()

    def urgent_backlog(self) -> float:
        return self._queue.urgent_backlog()

    def has_work(self, origin: int) -> bool:
        return any(job.works for job in self._jobs.get(origin, {}).values())

    @property
    def is_idle(self) -> bool:
        return self._queue.is_empty

    def _assign(self, origin: int, job: Job | None, order: Assign, now: float) -> None:
        if job is None:
            message = "the worker has not been told of this job"
            failure = Failed("transient", message, job=order.job, number=order.number)
            self._out.append(Send(origin, failure))
            return
        task, kind, is_early = order.task, kind_of(order.task), order.lane == "early"
        if order.urgent is not None:
            self._set_urgency(job, order.urgent, order.need or job.demand.need, now)
        work = job.works[order.number] = Work(
            user=job.brief.user,
            demand=job.demand if kind.is_bulk else Demand(now),
            is_urgent=is_early if job.is_urgent is None else job.is_urgent,
            order=(job.brief.submitted, not is_early, order.number),
            is_early=is_early,
            job=job,
            number=order.number,
            task=task,
            peers=order.peers,
        )
        if isinstance(task, Scan):
            work.queue = {chunk.id: chunk for chunk in task.chunks}
            work.bulk, work.report_at = sum(map(bulk, task.chunks)), now + task.report_every
            if task.report_every == 0:
                work.most_chunks = 1
        if kind.fetches_runs:
            self._folds[work] = None
        elif kind.packs(task) or job.brief.lookups:
            self._prepare(work)
        else:
            work.state = "queued"
        self._review(work, now)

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

    def _open_folds(self) -> None:
        """Each job has its own few, so that none waits for another's."""
        opened: dict[Job, int] = {}
        for work in self._folds:
            opened[work.job] = count = opened.get(work.job, 0) + 1
            if work.state == "new" and count <= self._tuning.open_reduces:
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
            left.abort_at = min(left.abort_at, self._queue.now + self._tuning.cancel_delay)

    def _choose(self, now: float) -> Slice | None:
        if (first := self._time.first()) is None:
            return None
        if first.slice is not None:
            return first.slice
        length = costs.shortest_slice(self._machine, first)
        is_scan = isinstance(first, Work) and first.is_scan
        while not self._time.has_room(length, is_scan=is_scan):
            if soonest := self._time.soonest_to_end(length):
                return soonest
            self._abort(evicted := self._time.youngest(), now)
            ran = evicted.paid / len(evicted.turns) / max(len(evicted.chunks), 1)
            for turn in evicted.turns:
                turn.least_length = max(turn.least_length, ran)
        return self._begin(first)

    def _begin(self, first: Turn) -> Slice:
        if isinstance(first, Chore):
            first.slice = Slice([], max(first.left, first.least_length), chore=first)
            return first.slice
        assert isinstance(first, Work)
        if first.is_scan:
            begun = next_slice(self._machine, self._tuning, self._queue, first)
        else:
            begun = Slice([first], max(first.left, first.least_length))
        for work in begun.works:
            work.state, work.slice = "running", begun
            self._unreported.pop(work, None)
            for chunk in begun.chunks:
                del work.queue[chunk.id]
        return begun

    def _meet_overrun(self, overdue: Slice, now: float) -> None:
        """A shared scan is split, to be rid of its slow job. A lone one only shows its cost.

        A chore stops being urgent: nothing would ever cancel one that hangs on a file.
        """
        if overdue.chore is not None:
            overdue.chore.is_urgent = False
            self._queue.put(overdue.chore)
        elif len(overdue.works) > 1:
            for work in self._abort(overdue, now):
                work.most_jobs, work.is_suspect = len(overdue.works) // 2, False
        else:
            costs.learn_from_overrun(overdue)

    def _abort(self, aborted: Slice, now: float) -> list[Work]:
        """Put back what was in it. Returns the works that go on."""
        works = self._release(aborted, self._time.end(aborted))
        for work in works:
            _requeue(work, aborted.chunks)
            self._review(work, now)
        return works

    def _release(self, ended: Slice, seconds: float) -> list[Work]:
        works = [work for work in ended.works if work.slice is ended]
        for work in works:
            work.state, work.slice = "queued", None
            work.seconds += seconds / len(ended.works)
        if ended.chore is not None:
            ended.chore.slice = None
        return works

    def _settle(self, ended: Slice, now: float) -> None:
        result, seconds = ended.result, self._time.end(ended)
        assert result is not None
        works = self._release(ended, seconds)
        if ended.chore is not None:
            self._queue.remove(ended.chore)
            self._out.append(Resolve(ended.chore, result))
        self._discard_strays(ended)
        products = dict(zip(ended.works, result.products, strict=False))
        for work in works:
            if result.error is not None:
                self._recover(work, ended, result.error)
            elif work.is_scan:
                self._take_scanned(work, ended.chunks, products[work])
                part = 1 / len(ended.works)
                costs.learn(
                    work.job, ended.chunks, result.cpu * part, seconds * part, products[work]
                )
            else:
                self._take(work, products[work])
            self._review(work, now)

    def _discard_strays(self, ended: Slice) -> None:
        """It may have held one more run for a job that was forgotten meanwhile."""
        self._out += (Discard(work.job) for work in ended.works if work.job.is_forgotten)

    def _take_scanned(self, work: Work, chunks: list[Chunk], product: Product) -> None:
        if isinstance(product, Held):
            work.run = None
            self._report(work, partial(Scanned, held=product))
        else:
            assert isinstance(product, Run)
            work.run = product
        work.bulk -= sum(map(bulk, chunks))
        work.failures = work.job.crashed_chunks = 0
        work.least_length, work.was_restarted, work.is_suspect = 0.0, False, False
        if not work.is_loner:
            work.most_jobs = MOST_JOBS

    def _take(self, work: Work, product: Product) -> None:
        if isinstance(product, Partition):
            work.state, work.inputs = "storing", Inputs({}, [])
            self._out.append(Store(work, product))
        else:
            self._report(work, kind_of(work.task).outcome(product))
            self._end(work)

    def _recover(self, work: Work, failed: Slice, error: Exception) -> None:
        _requeue(work, failed.chunks)
        cause = failures.narrow(work, failed, error, self._tuning.tries)
        if isinstance(cause, ChunkError) and cause.chunk in work.queue:
            work.bulk -= bulk(work.queue.pop(cause.chunk))
            self._report(work, partial(Failed, "chunk", str(cause), cause.chunk))
        elif cause is not None:
            self._report(work, failures.outcome_of(work, cause))
            self._end(work)

    def _review(self, work: Work, now: float) -> None:
        """After any change to a task: a scan that is between slices may report, or be over."""
        self._unreported.pop(work, None)
        if work.state == "queued" and isinstance(work.task, Scan):
            if work.run is not None and (now >= work.report_at or not work.queue):
                self._report(work, partial(Scanned, work.run))
                work.run, work.report_at = None, now + work.task.report_every
            if not work.queue:
                self._end(work)
            elif work.run is not None:
                self._unreported[work] = work.report_at
        if work.state != "over":
            work.is_runnable = work.state in ("queued", "running")
            work.left = 0.0 if work.state == "storing" else costs.predict(self._machine, work)
            self._queue.put(work)

    def _report(self, work: Work, outcome: Callable[..., Outcome]) -> None:
        stamped = outcome(job=work.job.name, number=work.number, seconds=work.seconds)
        work.seconds = 0.0
        self._out.append(Send(work.job.origin, stamped))


def _requeue(work: Work, chunks: list[Chunk]) -> None:
    work.queue = {chunk.id: chunk for chunk in chunks} | work.queue
