"""Getting each of a job's chunks scanned: which worker has it, and what comes back.

A scan's task is an attempt at many chunks. It reports them a few at a time, and can give back those
that it has not begun. Work moves in two steps, a recall and then a new task, so the runs of
trusted tasks never overlap. The chunks of a task that has lost that trust are duplicated, each as
a run of its own. If the original then reports an overlapping run, the accumulator refuses it, and
the duplicates still cover the rest.

Tasks for many workers at once go through their cells, each as one task. What a cell hands back
is assigned to single workers from then on.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import chain
from math import ceil, inf
from typing import Protocol, cast

from pyroaring import AbstractBitMap, BitMap

from foresum.model.messages.tasks import Failed, Held, Lane, Outcome, Released, Scan, Scanned
from foresum.model.snapshot import Run
from foresum.model.table import Chunk, bulk
from foresum.planner.scans.placer import ScanPlacer
from foresum.scheduler import Attempt
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Cell, Machine
from foresum.scheduler.pacing import Steps, at_once

TASK_EFFORT = 8
"""To send a task takes as long as to place so many chunks."""
FEW_CHUNKS = 8
"""A job with no more left is like a short read: only how soon they end matters."""
BEGUN_SHARE = 0.75
"""Of a batch that is found to have begun, about so much is taken to be left."""


class RunSink(Protocol):
    """Where the runs go."""

    counted: BitMap

    def take(self, run: Run | Held) -> bool:
        """False if any of its chunks has been counted."""


@dataclass(frozen=True)
class Reporting:
    """How workers are to report a task."""

    lane: Lane
    report_every: float
    inline_rows: int
    kept_rows: int = 0
    is_direct: bool = False
    """Whether it must not go through a cell."""


@dataclass(slots=True, eq=False, kw_only=True)
class ScanTask(Attempt):
    reporting: Reporting
    calm_until: float
    """It is not recalled before this."""
    heard: float
    """When it was made, or last gave a run."""
    asked: int = 0
    """The chunks asked for by a recall that has no answer yet."""
    is_begun: bool = False
    """Whether all that is left has been started."""
    is_stolen: bool = False
    """Whether its last recall was to give chunks to others."""


class Scans(ScanPlacer):
    def __init__(
        self,
        dispatcher: Dispatcher,
        chunks: dict[int, Chunk],
        wanted: AbstractBitMap,
        accumulator: RunSink,
        *,
        is_local: bool,
    ) -> None:
        super().__init__(dispatcher, chunks, is_local=is_local)
        self._speculation, self._accumulator = dispatcher.speculation, accumulator
        self.done = accumulator.counted
        self._handed_back, self._is_holding = BitMap(), False
        self.tasks = cast(dict[int, ScanTask], self.attempts)
        self.scanners: dict[str, BitMap] = defaultdict(BitMap)
        """The chunks that each class has scanned."""
        self.tranches: Sequence[AbstractBitMap] = ()
        """Sets of chunks that the sweep assigns apart, so that no run mixes them."""
        self.sweepers: Callable[[float], dict[str, Machine]] = self.machines
        """Gives the machines that the job's limits let it sweep on."""
        self.failing_since = inf
        """When a scan first failed for a passing reason, if none has succeeded since."""
        self.obstacle = ""
        """Why some chunks cannot be assigned now."""
        self.add(wanted)

    @property
    def uncounted(self) -> BitMap:
        return self.wanted - self.done

    @property
    def to_scan(self) -> BitMap:
        """The uncounted chunks, but for those that are being read from rollups."""
        return (
            self.waiting.union(BitMap(), *(task.left for task in self.tasks.values())) - self.done
        )

    def dispatch(self, assignments: dict[str, list[int]], reporting: Reporting, now: float) -> None:
        at_once(self.dispatching)(assignments, reporting, lambda: now)

    def dispatching(
        self, assignments: dict[str, list[int]], reporting: Reporting, clock: Callable[[], float]
    ) -> Steps[None]:
        """Of the chunks that still wait, to those of the workers that are still there."""
        if self._is_holding and reporting.inline_rows:
            reporting = replace(reporting, inline_rows=0, kept_rows=0)
        for tranche in self.tranches if reporting.lane == "sweep" else ():
            inside = {n: [c for c in ids if c in tranche] for n, ids in assignments.items()}
            yield from self._dispatch(
                {n: ids for n, ids in inside.items() if ids}, reporting, clock
            )
        yield from self._dispatch(assignments, reporting, clock)

    def _dispatch(
        self, assignments: dict[str, list[int]], reporting: Reporting, clock: Callable[[], float]
    ) -> Steps[None]:
        dispatcher, troubled = self.dispatcher, self._doubled | self._handed_back
        direct = assignments if reporting.is_direct or not reporting.report_every else {}
        if troubled and not direct:
            direct = {n: ids for n, ids in assignments.items() if any(c in troubled for c in ids)}
        rest, bundles = dispatcher.bundle({n: s for n, s in assignments.items() if n not in direct})
        singles = ((None, {name: ids}) for name, ids in (direct | rest).items())
        effort = 0
        for cell, planned in chain[tuple[Cell | None, dict[str, list[int]]]](
            singles, bundles.items()
        ):
            if effort >= self._tuning.placed_chunks:
                effort = 0
                yield
            there = (name for name in planned if name in dispatcher.machines)
            waiting = ((name, [c for c in planned[name] if c in self.waiting]) for name in there)
            if not (shares := {name: ids for name, ids in waiting if ids}):
                continue
            effort += TASK_EFFORT + sum(map(len, shares.values()))
            if cell is None:
                self._send_task(*shares.popitem(), reporting, clock())
            elif dispatcher.pool.has(cell):
                self._delegate(cell, shares, reporting, clock())
        if bundles:
            first, count = next(iter(bundles)).relay, len(bundles)
            self.dispatcher.note(f"assigned through {count} cells, the first relayed by {first}")

    def _send_task(self, name: str, share: list[int], reporting: Reporting, now: float) -> None:
        machine, chunks = self.dispatcher.machines[name], [self._chunks[c] for c in share]
        task = Scan(chunks, reporting.report_every, reporting.inline_rows, reporting.kept_rows)
        number = self.dispatcher.send(machine, reporting.lane, task, now)
        self._open_task(number, reporting, BitMap(share), sum(map(bulk, chunks)) * self.pace, now)

    def _delegate(
        self, cell: Cell, shares: dict[str, list[int]], reporting: Reporting, now: float
    ) -> None:
        dispatcher, left = self.dispatcher, BitMap(chain.from_iterable(shares.values()))
        work, queue = self.work(left), dispatcher.queue(reporting.lane)
        for name, share in shares.items():
            member = dispatcher.machines[name]
            member.book(queue, work * len(share) / len(left) / member.speed, now)
        known = cell.known[dispatcher.table] = cell.known.get(dispatcher.table, BitMap())
        chunks, rows = [self._chunks[c] for c in left - known], reporting.inline_rows * len(shares)
        known |= left
        task = Scan(chunks, reporting.report_every, rows, reporting.kept_rows)
        number = dispatcher.delegate(cell, reporting.lane, task, shares, now, pace=self.pace)
        self._open_task(number, reporting, left, work, now)

    def _open_task(
        self, number: int, reporting: Reporting, left: BitMap, work: float, now: float
    ) -> None:
        machine, queue = self.dispatcher.open[number], self.dispatcher.queue(reporting.lane)
        machine.book(queue, seconds := work / machine.speed, now)
        due = now + self._speculation.allowance(machine.wait(queue, now))
        calm = now + seconds / 4
        self._open(
            ScanTask(
                number, machine, left, now, 0, due, reporting=reporting, calm_until=calm, heard=now
            )
        )
        if reporting.report_every:
            self.dispatcher.pool.duplicates.earn(len(left), now)

    def hear(self, outcome: Outcome, now: float) -> None:
        task = self.tasks[outcome.number]
        if isinstance(outcome, Released):
            self._take_back(task, outcome, now)
            self._strike(task, outcome.chunks)
        else:
            task.heard = now
            super().hear(outcome, now)
        if outcome.number in self.tasks and not self._is_of_use(task):
            self._abandon(task)

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, Scanned)
        self.failing_since, classes = inf, outcome.classes
        if machine := self.dispatcher.machines.get(worker):
            self.scanners[machine.hello.machine.name] |= splits
        for kind, own in classes.items():
            self.scanners[kind] |= own

    def check(self, now: float) -> None:
        silent: dict[Reporting, BitMap] = defaultdict(BitMap)
        for attempt in self._heed_silence(now):
            silent[self.tasks[attempt.number].reporting] |= attempt.left
        for reporting, chunks in silent.items():
            waiting = list(chunks & self.waiting)
            placement = self.assign(waiting, self.machines(now), reporting.lane, now)
            self.dispatch(placement.assignments, replace(reporting, report_every=0.0), now)
        self._heed_lateness(now)

    def adopt(self, run: Held) -> bool:
        """Count a run that no task has reported, unless some of its chunks are not needed."""
        if not (run.chunks <= self.wanted and self._accumulator.take(run)):
            return False
        assigned = run.chunks - self.waiting
        self.waiting -= run.chunks
        self._drop_needless(assigned)
        return True

    def help_beyond(self, chunks: AbstractBitMap, idle: dict[str, Machine]) -> float:
        """In a cell, the speed that other cells may lend to some chunks, given who is idle here."""
        return 0.0

    def reopen(self, splits: Iterable[int]) -> None:
        """Those of the chunks that the accumulator no longer counts wait again."""
        self._requeue(BitMap(splits))

    def recall(self, lane: Lane, share: float = 1.0) -> None:
        """Take back from a lane all that has not begun, or this share of each task."""
        for number, task in self.tasks.items():
            if task.reporting.lane == lane and not (task.asked or task.is_begun):
                self.recall_from(number, ceil(share * len(task.left)))

    def hold_runs(self, is_holding: bool) -> None:
        """While this is on, no task lets a run be sent, and those that did are taken back."""
        self._is_holding = is_holding
        for number, task in self.tasks.items() if is_holding else ():
            if task.reporting.inline_rows and not (task.asked or task.is_begun):
                self.recall_from(number, len(task.left))

    def recall_from(self, number: int, count: int) -> None:
        self.tasks[number].asked = count
        self.dispatcher.recall(number, count)

    def distrust(self, attempt: Attempt, now: float) -> None:
        super().distrust(attempt, now)
        task, machine = self.tasks[attempt.number], attempt.machine
        self._note_lag(task, now)
        why, count = "silent" if machine.is_silent(now) else "late", len(task.left - self.done)
        self.dispatcher.note(f"{machine.name} is {why}: duplicating {count} chunks")
        if not (task.asked or task.is_begun):
            self.recall_from(task.number, len(task.left))

    def _reported(self, attempt: Attempt, outcome: Outcome) -> BitMap:
        if isinstance(outcome, Failed):
            return BitMap(attempt.left if outcome.chunk is None else [outcome.chunk])
        return BitMap(_run_of(outcome).chunks)

    def _claim(self, splits: BitMap, outcome: Outcome) -> bool:
        return self._accumulator.take(_run_of(outcome))

    def _is_of_use(self, attempt: Attempt) -> bool:
        return not attempt.left & self.wanted <= self.done

    def _silent(self, now: float) -> list[Attempt]:
        """A silent cell's relay loses its link, and the cell its work."""
        return [each for each in super()._silent(now) if not isinstance(each.machine, Cell)]

    def _due(self, attempt: Attempt) -> float:
        """A ready job's task is stolen from until it has begun, and only then can be late. On a
        busy pool no machine runs dry to steal, so an urgent task is also late if it stays quiet.
        A cell looks after its own members, unless all are stuck."""
        task = self.tasks[attempt.number]
        if isinstance(task.machine, Cell):
            return task.heard + (task.due - task.began) + self.dispatcher.tuning.cells.stuck
        if task.reporting.lane == "early":
            return task.due
        due = task.due if task.is_begun else inf
        if task.asked or not self.dispatcher.is_urgent:
            return due
        work = len(task.left) * self.cost(task.left.min())
        return min(due, task.heard + self._speculation.allowance(work / task.machine.speed))

    def _volunteers(self, late: list[Attempt], now: float) -> dict[str, Machine]:
        if self.tasks[late[0].number].reporting.lane == "early":
            return self.machines(now)
        busy = {task.machine for task in self.tasks.values()}
        return {n: m for n, m in self.sweepers(now).items() if busy.isdisjoint((m, m.cell))}

    def _duplicate(
        self, attempt: Attempt, helpers: dict[str, Machine], horizon: float, now: float
    ) -> Collection[str]:
        """A chunk may take long. If the task is known to be stuck, its helpers need only begin."""
        task, chunks = self.tasks[attempt.number], attempt.left - self.done
        lane = task.reporting.lane
        able = self.holders_among(chunks, helpers) if self.is_local else helpers
        is_stuck = task.is_begun or lane == "early"
        if not (chunks and (is_stuck or self.work(chunks) < horizon * len(helpers))):
            return ()
        placement = self.assign(list(chunks), able, lane, now, horizon, is_rescue=True)
        ends, stranded = list(placement.finish.values()), placement.stranded
        if stranded and (speed := self.help_beyond(chunks, helpers)):
            ends.append(sum(map(self.cost, stranded)) / speed)
        elif placement.count < len(chunks):
            return ()
        if not is_stuck and max(ends) > horizon:
            return ()
        # The last few wait on both machines, as one that moved to and fro might never be begun.
        task.is_begun |= not is_stuck and len(self.to_scan) <= FEW_CHUNKS
        self.distrust(task, now)
        self.dispatch(placement.assignments, replace(task.reporting, report_every=0.0), now)
        return placement.assignments if lane == "sweep" else ()

    def _fail(self, worker: str, splits: BitMap, outcome: Failed, now: float) -> None:
        """A whole task fails for no fault of its chunks, so its worker rests from them all."""
        self.obstacle, blame = outcome.message, self.dispatcher.blame
        if outcome.chunk is not None:
            super()._fail(worker, splits, outcome, now)
            return
        blame.judge_fault(outcome, now)
        blame.judge_hindrance(worker, outcome, map(self.holders, self.uncounted), now)
        self._resting[worker] = now + self._tuning.failure_rest
        self.failing_since = min(self.failing_since, now)
        if outcome.kind == "disk":
            for holders in set(map(self.holders, self.uncounted)):
                blame.judge_disk(worker, outcome, holders, 1, now)

    def _take_back(self, task: ScanTask, outcome: Released, now: float) -> None:
        chunks, machine = outcome.chunks, task.machine
        if outcome.late is not None:  # a cell has handed them back unasked
            self._handed_back |= chunks
            for member in filter(None, map(self.dispatcher.machines.get, outcome.late)):
                self._lags[member] = now + self._tuning.failure_rest
            return
        self._stolen.update(chunks if task.is_stolen else ())
        if isinstance(machine, Cell):
            task.is_begun = not chunks
        else:
            self._note_lag(task, now)
            if len(chunks) < task.asked:
                usual = self.work(task.left - chunks) / machine.hello.machine.cpu
                task.due = now + self._speculation.allowance(BEGUN_SHARE * usual)
                task.is_begun = True
        task.asked, task.is_stolen = 0, False

    def _note_lag(self, task: ScanTask, now: float) -> None:
        """A machine that has slowed still reports a short queue, and would win its chunks back."""
        if now > task.due:
            self._lags[task.machine] = now + self._speculation.horizon(task.due, now)


def _run_of(outcome: Outcome) -> Run | Held:
    assert isinstance(outcome, Scanned)
    run = outcome.run or outcome.held
    assert run is not None
    return run
