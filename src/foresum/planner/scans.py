"""Getting each of a job's chunks scanned: who has been granted it, and what comes back.

A chunk that is not yet counted is either `waiting` or in a trusted grant. Work moves in two steps,
a recall and then a new grant, so the runs of trusted grants never overlap. A grant that
`stragglers` finds silent or overdue loses that trust: its chunks are duplicated, each as a run of
its own. If the original then reports an overlapping run, the accumulator refuses it, and the
duplicates still cover the rest.

Grants for many workers at once go through their groups, each as one grant. What a group hands back
is granted to single workers from then on.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from itertools import chain
from math import ceil, inf
from typing import Protocol

from pyroaring import AbstractBitMap, BitMap

from foresum.model.errors import ChunkError
from foresum.model.snapshot import Run
from foresum.model.table import Chunk
from foresum.model.tasks import Failed, Held, Lane, Released, Scan, Scanned
from foresum.planner.scan_placer import ScanPlacer
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.pool import Group, Machine

BEGUN_SHARE = 0.75
"""Of a batch that is found to have begun, about so much is taken to be left."""


class RunSink(Protocol):
    """Where the runs go."""

    counted: BitMap

    def take(self, run: Run | Held) -> bool:
        """False if any of its chunks has been counted."""


@dataclass(frozen=True)
class Reporting:
    """How workers are to report a grant."""

    lane: Lane
    report_every: float
    inline_rows: int
    kept_rows: int = 0
    is_direct: bool = False
    """Whether it must not go through a group."""


@dataclass(slots=True)
class Grant:
    machine: Machine
    reporting: Reporting
    left: BitMap
    """Neither reported nor released."""
    due: float
    calm_until: float
    """It is not recalled before this."""
    heard: float
    """When it was made, or last gave a run."""
    weighed_again: float = 0.0
    """No rescue of it is considered before this."""
    asked: int = 0
    """The chunks asked for by a recall that has no answer yet."""
    is_begun: bool = False
    """Whether all that is left has been started."""
    is_trusted: bool = True
    is_stolen: bool = False
    """Whether its last recall was to give chunks to others."""


class Scans(ScanPlacer):
    def __init__(
        self,
        dispatcher: Dispatcher,
        chunks: dict[int, Chunk],
        wanted: AbstractBitMap,
        accumulator: RunSink,
        note: Callable[[str], None],
        *,
        is_local: bool,
    ) -> None:
        """`note` takes a line for the job's log."""
        super().__init__(dispatcher, chunks, is_local=is_local)
        self._speculation, self._accumulator, self._note = dispatcher.speculation, accumulator, note
        self._doubled, self._handed_back = BitMap(), BitMap()
        self._wanted, self._is_holding = BitMap(wanted), False
        self.waiting = self.uncounted
        self.grants: dict[int, Grant] = {}
        self.watched: dict[int, Grant] = {}
        """The few grants that can be late or be outrun: early, begun, or sharing doubled chunks."""
        self.scanners: dict[str, BitMap] = defaultdict(BitMap)
        """The chunks that each class has scanned."""
        self.tranches: Sequence[AbstractBitMap] = ()
        """Sets of chunks that the sweep grants apart, so that no run mixes them."""
        self.obstacle = ""
        """Why some chunks cannot be granted now."""
        self.setback = inf, ""
        """When and why a scan first failed for a passing reason, if none has succeeded since."""

    @property
    def counted(self) -> BitMap:
        return self._accumulator.counted

    @property
    def uncounted(self) -> BitMap:
        return self._wanted - self._accumulator.counted

    def grant(self, assignments: dict[str, list[int]], reporting: Reporting, now: float) -> None:
        if self._is_holding and reporting.inline_rows:
            reporting = replace(reporting, inline_rows=0, kept_rows=0)
        for tranche in self.tranches if reporting.lane == "sweep" else ():
            inside = {n: [c for c in ids if c in tranche] for n, ids in assignments.items()}
            assignments = {
                n: [c for c in ids if c not in tranche] for n, ids in assignments.items()
            }
            self._grant({name: ids for name, ids in inside.items() if ids}, reporting, now)
        self._grant({name: ids for name, ids in assignments.items() if ids}, reporting, now)

    def _grant(self, assignments: dict[str, list[int]], reporting: Reporting, now: float) -> None:
        dispatcher, troubled = self.dispatcher, self._doubled | self._handed_back
        direct = assignments if reporting.is_direct or not reporting.report_every else {}
        if troubled and not direct:
            direct = {n: ids for n, ids in assignments.items() if any(c in troubled for c in ids)}
        rest, bundles = dispatcher.bundle({n: s for n, s in assignments.items() if n not in direct})
        for name, assignment in (direct | rest).items():
            self._leave_home(chunk for chunk in assignment if self.home(chunk) != name)
            machine, chunks = dispatcher.machines[name], [self._chunks[c] for c in assignment]
            task = Scan(chunks, reporting.report_every, reporting.inline_rows, reporting.kept_rows)
            number = dispatcher.send(machine, reporting.lane, task, now)
            work = sum(map(self.cost, assignment))
            self._open(number, reporting, BitMap(assignment), work, now)
        for group, shares in bundles.items():
            self._delegate(group, shares, reporting, now)
        if bundles:
            first, count = next(iter(bundles)).scheduler, len(bundles)
            self._note(f"granted through {count} groups, the first scheduled by {first}")

    def _delegate(
        self, group: Group, shares: dict[str, list[int]], reporting: Reporting, now: float
    ) -> None:
        dispatcher, left = self.dispatcher, BitMap(chain.from_iterable(shares.values()))
        work, queue = self.work(left), dispatcher.queue(reporting.lane)
        for name, share in shares.items():
            if self._has_blocks:
                self._leave_home(chunk for chunk in share if self.home(chunk) != name)
            member = dispatcher.machines[name]
            member.book(queue, work * len(share) / len(left) / member.speed, now)
        known = group.known[dispatcher.table] = group.known.get(dispatcher.table, BitMap())
        chunks, rows = [self._chunks[c] for c in left - known], reporting.inline_rows * len(shares)
        known |= left
        blocks = {c: b for c in left if (b := self._chunks[c].block)} if self._has_blocks else {}
        task = Scan(chunks, reporting.report_every, rows, reporting.kept_rows)
        number = dispatcher.delegate(
            group, reporting.lane, task, shares, now, pace=self.pace, blocks=blocks
        )
        self._open(number, reporting, left, work, now)

    def _open(
        self, number: int, reporting: Reporting, left: BitMap, work: float, now: float
    ) -> None:
        machine, queue = self.dispatcher.open[number], self.dispatcher.queue(reporting.lane)
        machine.book(queue, seconds := work / machine.speed, now)
        due = now + self._speculation.allowance(machine.wait(queue, now))
        grant = self.grants[number] = Grant(machine, reporting, left, due, now + seconds / 4, now)
        is_watched = reporting.lane == "early" or left.intersect(self._doubled)
        if is_watched and not isinstance(machine, Group):
            self.watched[number] = grant
        self.waiting -= left
        if reporting.report_every:
            self.dispatcher.pool.duplicates.earn(len(left), now)

    def hear(self, machine: Machine, outcome: Scanned | Released | Failed, now: float) -> None:
        """Raises `ChunkError` once a chunk has failed on every copy."""
        grant = self.grants.get(outcome.number)
        if isinstance(outcome, Scanned):
            run = outcome.run or outcome.held
            assert run is not None
            self.setback = inf, ""
            done: AbstractBitMap = run.chunks
            if done <= self._wanted and self._accumulator.take(run):
                self.waiting -= done
                for kind, own in (
                    outcome.classes or {machine.hello.machine.name: run.chunks}
                ).items():
                    self.scanners[kind] |= own
            self._learn(machine, done, outcome.seconds)
            if grant is not None:
                grant.heard = now
        elif grant is None:
            return
        elif isinstance(outcome, Released) and isinstance(machine, Group):
            done = outcome.chunks
            self._take_back(grant, outcome, now)
        elif isinstance(outcome, Released):
            done = outcome.chunks
            self._note_lag(grant, now)
            self._stolen.update(done if grant.is_stolen else ())
            if len(done) < grant.asked:
                grant.is_begun, self.watched[outcome.number] = True, grant
                usual = self.work(grant.left - done) / machine.hello.machine.cpu
                grant.due = now + self._speculation.allowance(BEGUN_SHARE * usual)
            grant.asked, grant.is_stolen = 0, False
        elif outcome.chunk is not None:
            done = BitMap([outcome.chunk])
            has_hope = self._note_unreadable(machine, outcome.chunk, now)
            if not has_hope and outcome.chunk not in self.counted:
                raise ChunkError(outcome.message, outcome.chunk)
            self.obstacle = outcome.message
        else:
            done = BitMap(grant.left)
            self._resting[machine.name] = now + self._tuning.failure_rest
            self.setback = min(self.setback, (now, outcome.message))
            self.obstacle = outcome.message
        if grant is not None:
            self._strike(outcome.number, done)

    def lose(self, machine: Machine) -> None:
        for number, grant in list(self.grants.items()):
            if grant.machine is machine:
                self._strike(number, BitMap(grant.left))

    def give_up(self, number: int, chunks: AbstractBitMap) -> None:
        """A grant has failed on these, and they wait again. No fault is noted."""
        self._strike(number, chunks)

    def dismiss(self) -> None:
        for number, grant in self.grants.items():
            self.dispatcher.abandon(number, len(grant.left))
        self.grants.clear()
        self.watched.clear()

    def drop_outrun(self) -> None:
        """Stop waiting for the grants whose chunks others have counted."""
        for number in [n for n, g in self.watched.items() if g.left <= self.counted]:
            del self.watched[number]
            self.dispatcher.abandon(number, len(self.grants.pop(number).left))

    def requeue(self, chunks: AbstractBitMap) -> None:
        missing = (self._wanted & chunks) - self._accumulator.counted
        if missing.intersect(self._doubled):
            for grant in self.watched.values():
                if grant.is_trusted:
                    missing -= grant.left
        self.waiting |= missing

    def want(self, chunks: AbstractBitMap) -> None:
        self._wanted |= chunks
        self.waiting |= chunks

    def prune(self, chunks: AbstractBitMap) -> None:
        """Want these no more. They are waiting, though a distrusted grant may yet report some."""
        self._wanted -= chunks
        self.waiting -= chunks

    def recall(self, lane: Lane, share: float = 1.0) -> None:
        """Take back from a lane all that has not begun, or this share of each grant."""
        for number, grant in self.grants.items():
            if grant.reporting.lane == lane and not (grant.asked or grant.is_begun):
                self.recall_from(number, ceil(share * len(grant.left)))

    def hold_runs(self, is_holding: bool) -> None:
        """While this is on, no grant lets a run be sent, and those that did are taken back."""
        self._is_holding = is_holding
        for number, grant in self.grants.items() if is_holding else ():
            if grant.reporting.inline_rows and not (grant.asked or grant.is_begun):
                self.recall_from(number, len(grant.left))

    def recall_from(self, number: int, count: int) -> None:
        self.grants[number].asked = count
        self.dispatcher.recall(number, count)

    def distrust(self, number: int, now: float) -> BitMap:
        """Stop counting on a grant. Returns its chunks, which are waiting again."""
        grant = self.grants[number]
        chunks = grant.left - self._accumulator.counted
        grant.is_trusted, self.watched[number] = False, grant
        self._note_lag(grant, now)
        why = "silent" if grant.machine.is_silent(now) else "late"
        self._note(f"{grant.machine.name} is {why}: duplicating {len(chunks)} chunks")
        self._doubled |= chunks
        self.dispatcher.pool.duplicates.spend(len(chunks))
        self.waiting |= chunks
        if not (grant.asked or grant.is_begun):
            self.recall_from(number, len(grant.left))
        return chunks

    def _take_back(self, grant: Grant, outcome: Released, now: float) -> None:
        """From a group."""
        if outcome.late is None:
            self._stolen.update(outcome.chunks if grant.is_stolen else ())
            grant.is_begun, grant.asked, grant.is_stolen = not outcome.chunks, 0, False
            return
        self._handed_back |= outcome.chunks
        for machine in filter(None, map(self.dispatcher.machines.get, outcome.late)):
            self._lags[machine] = now + self._tuning.failure_rest

    def _note_lag(self, grant: Grant, now: float) -> None:
        """A machine that has slowed still reports a short queue, and would win its chunks back."""
        if now > grant.due:
            self._lags[grant.machine] = now + self._speculation.horizon(grant.due, now)

    def _strike(self, number: int, chunks: AbstractBitMap) -> None:
        grant = self.grants[number]
        grant.left -= chunks
        if not grant.left:
            del self.grants[number]
            self.watched.pop(number, None)
            self.dispatcher.close(number)
        self.requeue(chunks)
