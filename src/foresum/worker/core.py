"""A worker's decisions: events in, instructions out, with no clock and no I/O.

Each public method is an event. It takes the time, and returns what the shell must now do. The
shell must also call `tick` at `wake_at()`.

`tasks` keeps what planners have asked for, `queue` says whose turn it is, and `timeshare` gives
that the machine. Here slices are begun, aborted and settled. A slice's result takes effect only
once it has been paid for.
"""

from functools import partial

from foresum.model.machine import MachineClass
from foresum.model.messages.tasks import (
    Order,
    Reduced,
)
from foresum.model.snapshot import Page
from foresum.model.tuning import WorkerTuning
from foresum.worker import costs, failures
from foresum.worker.queueing.batching import next_slice, shared_read
from foresum.worker.queueing.queue import Queue
from foresum.worker.queueing.timeshare import BUILD_SHARE, Timeshare
from foresum.worker.tasks import Tasks, requeue
from foresum.worker.work import (
    Chore,
    Computing,
    Inputs,
    Instruction,
    Resolve,
    Result,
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
        self._tasks = Tasks(machine, tuning, self._queue, self._time, self._out)
        self._overrun: set[Chore] = set()
        """The urgent chores that have outrun their forecast."""

    def receive(self, origin: int, message: Order, now: float) -> list[Instruction]:
        self._time.advance(now)
        self._tasks.receive(origin, message, now)
        return self.tick(now)

    def disconnect(self, origin: int, now: float) -> list[Instruction]:
        self._time.advance(now)
        self._tasks.disconnect(origin)
        self._time.read_meter(origin)
        return self.tick(now)

    def add_chore(self, chore: Chore, now: float) -> list[Instruction]:
        self._time.advance(now)
        self._queue.put(chore)
        return self.tick(now)

    def drop_chore(self, chore: Chore, now: float) -> list[Instruction]:
        """Nobody waits for it any longer."""
        self._time.advance(now)
        self._queue.remove(chore)
        self._overrun.discard(chore)
        if chore.slice is not None:
            self._time.end(chore.slice)
        return self.tick(now)

    def expect_samples(self, lineage: str, size: float, now: float) -> list[Instruction]:
        self._time.advance(now)
        self._time.first_samples.expect(lineage, size)
        return self.tick(now)

    def progressed(self, running: Slice, now: float) -> list[Instruction]:
        """A chore has read or written more, so it does not hang."""
        running.progressed = running.paid
        return self.tick(now)

    def prepared(self, work: Work, inputs: Inputs, now: float) -> list[Instruction]:
        if work.state == "preparing":
            work.state, work.inputs = "queued", inputs
            self._tasks.review(work, now)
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
            self._tasks.report(order.work, partial(Reduced, digest, pages, held, marks, stage))
            self._tasks.end(order.work)
        return self.tick(now)

    def failed(self, work: Work, error: Exception, now: float) -> list[Instruction]:
        """A `Prepare` or `Store` has failed."""
        if work.state != "over":
            self._tasks.report(work, failures.outcome_of(work, error))
            self._tasks.end(work)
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
        for chore in self._overrun:
            self._hold_to_share(chore, now)
        self._tasks.report_due(now)
        self._tasks.open_folds()
        self._time.run(self._choose(now))
        out = self._out.copy()
        self._out.clear()
        return out

    def wake_at(self) -> float:
        return min(self._time.wake_at(), self._tasks.next_report())

    def backlogs(self) -> tuple[float, float]:
        """The predicted seconds of work that a new small job would wait for, and of the rest."""
        return self._time.backlogs()

    def read_backlog(self) -> float:
        return self._time.slowness * self._queue.read_backlog()

    def urgent_backlog(self) -> float:
        return self._queue.urgent_backlog()

    def pace(self) -> float:
        return self._time.pace.at(self._queue.now)

    def read_meter(self, origin: int) -> dict[str, float]:
        return self._time.read_meter(origin)

    def move_meter(self, old: tuple[int, str], new: tuple[int, str]) -> None:
        self._time.move_meter(old, new)

    def users(self) -> int:
        return self._queue.users()

    def has_work(self, origin: int) -> bool:
        return self._tasks.has_work(origin)

    @property
    def computing(self) -> Computing:
        return self._time.computing

    @property
    def is_idle(self) -> bool:
        return self._queue.is_empty

    def _choose(self, now: float) -> Slice | None:
        if (first := self._time.first()) is None:
            return None
        if first.slice is not None:
            return first.slice
        length = costs.shortest_slice(self._machine, first)
        is_scan = isinstance(first, Work) and first.is_scan
        if is_scan and first.is_closing and not first.least_length:  # it passes as a read does
            is_scan, length = False, min(length, self._tuning.short_cpu)
        if is_scan and (common := self._time.common_scan(is_urgent=first.is_urgent)):
            return common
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
            begun = shared_read(self._machine, self._tuning, self._queue, first)
        self._tasks.begin(begun)
        return begun

    def _meet_overrun(self, overdue: Slice, now: float) -> None:
        """A shared scan is split, to be rid of its slow job. A lone one only shows its cost.

        An urgent chore is held to a share: nothing would ever cancel one that hangs on a file.
        """
        if (chore := overdue.chore) is not None:
            if chore.is_urgent:
                self._overrun.add(chore)
        elif len(overdue.works) > 1:
            for work in self._abort(overdue, now):
                work.most_jobs, work.is_suspect = len(overdue.works) // 2, False
        else:
            costs.learn_from_overrun(overdue)

    def _hold_to_share(self, chore: Chore, now: float) -> None:
        """It is urgent only while it has had less. As exact work, it might wait for minutes."""
        had = chore.slice.paid if chore.slice else 0.0
        if (is_owed := had < BUILD_SHARE * (now - chore.demand.since)) != chore.is_urgent:
            chore.is_urgent = is_owed
            self._queue.put(chore)

    def _abort(self, aborted: Slice, now: float) -> list[Work]:
        """Put back what was in it. Returns the works that go on."""
        works = self._release(aborted, self._time.end(aborted))
        for work in works:
            requeue(work, aborted.chunks)
            self._tasks.review(work, now)
        return works

    def _release(self, ended: Slice, seconds: float) -> list[Work]:
        works = [work for work in ended.works if work.slice is ended]
        for work in works:
            work.state, work.slice = "queued", None
            work.seconds += seconds * ended.share_of(work)
        if ended.chore is not None:
            ended.chore.slice = None
        return works

    def _settle(self, ended: Slice, now: float) -> None:
        result, seconds = ended.result, self._time.end(ended)
        assert result is not None
        works = self._release(ended, seconds)
        if ended.chore is not None:
            self._queue.remove(ended.chore)
            self._overrun.discard(ended.chore)
            self._out.append(Resolve(ended.chore, result))
        self._discard_strays(ended)
        products = dict(zip(ended.works, result.products, strict=False))
        for work in works:
            part = ended.share_of(work)
            work.cpu += result.cpu * part
            work.bytes_read += int(result.size * part)
            if result.error is not None:
                self._tasks.recover(work, ended, result.error)
            elif work in products:  # a shared read that runs long leaves its last ones undone
                self._tasks.take(work, ended.chunks, products[work])
                if work.is_scan:
                    costs.learn(
                        work, ended.chunks, result.cpu * part, seconds * part, products[work]
                    )
            self._tasks.review(work, now)

    def _discard_strays(self, ended: Slice) -> None:
        """It may have held one more run for a job that was forgotten meanwhile."""
        for work in ended.works:
            if work.job.is_forgotten:
                self._tasks.discard(work.job)
