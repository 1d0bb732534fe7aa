"""A scan or a read that a scheduler carries out for its planner.

Each of the task's chunks or packs ends in exactly one message to the planner: in a merged result,
or handed back. The cell settles what it can, which is a member that is late, silent or lost while
another can stand in. All else is handed back, and the planner then deals with single workers: a
chunk whose other copy is in another cell, or one that cannot be read.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import cast

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.messages.cells import CellOutcome, Delegation
from foresum.model.messages.tasks import (
    Assign,
    Failed,
    Held,
    Measured,
    Outcome,
    Released,
    RolledUp,
    RollupRead,
    Scan,
    Scanned,
    ShardRead,
    ShardsCounted,
)
from foresum.model.snapshot import Run
from foresum.model.table import Chunk
from foresum.model.units import shards_in
from foresum.planner.packs.merging import MergeTree, Partial, Then, merged_here
from foresum.planner.packs.reads import PackTask, Reads, items_of, part_of
from foresum.planner.scans.stealing import Stealing
from foresum.planner.scans.tasks import Reporting, Scans
from foresum.planner.shards.reads import CROWD, HEDGE_SLACK, TELLING_CPU
from foresum.scheduler import Attempt, Policy, TaskSet
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Machine, compare_speeds


@dataclass
class Site:
    """What the tasks of one job share at a scheduler."""

    dispatcher: Dispatcher
    clock: Callable[[], float]
    report: Callable[[Callable[..., CellOutcome]], None]
    """Takes an outcome that lacks only its job."""
    is_large: bool = False
    """Whether the job's runs have proved too large to merge here."""

    def merge_runs(self, parts: list[Partial], rows: int, then: Then) -> MergeTree:
        """Large runs are passed on as they are: they are reduced by key when the job finishes."""
        most = self.dispatcher.tuning.planner.merged_rows

        def is_large(part: Partial) -> bool:
            return isinstance(part.value, Held) and (self.is_large or part.value.rows > most)

        def take(results: list[Partial], lost: list[Partial]) -> None:
            self.is_large = any(map(is_large, large + results))
            then(large + results, lost)

        small, large = [p for p in parts if not is_large(p)], list(filter(is_large, parts))
        tree = MergeTree(self.dispatcher, None, rows, take, most)
        tree.start(merged_here(self.dispatcher.plan, small, rows), self.clock())
        return tree


class DelegatedScan(Scans):
    """It is its own `RunSink`."""

    def __init__(
        self, site: Site, order: Assign, delegation: Delegation, chunks: dict[int, Chunk]
    ) -> None:
        task, dispatcher, now = cast(Scan, order.task), site.dispatcher, site.clock()
        self._site, self._number, self._task = site, order.number, task
        self._left, self.counted = BitMap(chunks), BitMap()
        """The first are neither reported nor handed back."""
        is_local = any(chunk.holders for chunk in chunks.values())
        super().__init__(dispatcher, chunks, self._left, self, is_local=is_local)
        self.pace, self._stealing = delegation.pace, Stealing(self)
        rows = dispatcher.tuning.cells.member_rows if task.inline_rows else 0
        self._reporting = Reporting(order.lane, task.report_every, rows, task.kept_rows)
        self._pending: list[Partial] = []
        self._tree: MergeTree | None = None
        self._flushed, self._flush_at = now - task.report_every / 2, inf
        self._is_recalled = False
        usable = self.machines(now)
        shares = {name: share for name, share in delegation.shares.items() if name in usable}
        self.dispatch(shares, self._reporting, now)

    @property
    def is_over(self) -> bool:
        return not self._left

    def take(self, run: Run | Held) -> bool:
        """A run waits a little for the other members', which are due at about the same time."""
        if self.counted.intersect(run.chunks):
            return False
        self.counted |= run.chunks
        self._pending.append(Partial(run, [run.chunks]))
        gap = self._task.report_every
        due = max(self._flushed + gap, self._site.clock() + gap / 4)
        self._flush_at = min(self._flush_at, due)
        return True

    def give_back(self, count: int) -> None:
        self._is_recalled = True
        self.recall(self._reporting.lane, count / max(1, len(self._left)))

    def check(self, now: float) -> None:
        super().check(now)
        is_sweep = self._reporting.lane == "sweep" and not self._is_recalled
        self._stealing.check(self.machines(now) if is_sweep else {}, now)

    def step(self, now: float) -> float:
        if self._is_recalled:
            self._answer_recall()
        elif self.waiting:
            self._dispatch_waiting(now)
        if (
            self._pending
            and not _is_merging(self._tree)
            and (now >= self._flush_at or not self.uncounted)
        ):
            parts, self._pending, self._flushed, self._flush_at = self._pending, [], now, inf
            self._tree = self._site.merge_runs(parts, self._task.inline_rows, self._deliver)
        if self.waiting and not self._is_recalled:  # a merge has just lost them
            return now
        return inf if _is_merging(self._tree) else self._flush_at

    def _fail(self, worker: str, splits: BitMap, outcome: Failed, now: float) -> None:
        """The planner will meet the same fault, and judge it."""
        self._hand_back(splits & self.waiting)

    def _dispatch_waiting(self, now: float) -> None:
        """The planner chooses among a chunk's copies, as only it sees them all."""
        members = self.dispatcher.machines.keys()
        self._hand_back(BitMap(c for c in self.waiting if not members >= set(self.holders(c))))
        placement = self.assign(list(self.waiting), self.machines(now), self._reporting.lane, now)
        self.dispatch(placement.assignments, self._reporting, now)
        self._hand_back(BitMap(placement.stranded))

    def help_beyond(self, chunks: AbstractBitMap, idle: dict[str, Machine]) -> float:
        """The speed of these chunks' idle holders in other cells, if those are like this one."""
        members = self._site.dispatcher.machines
        others = {name for c in chunks for name in self._chunks[c].holders if name not in members}
        return len(others) * sum(machine.speed for machine in idle.values()) / max(1, len(members))

    def _hand_back(self, chunks: AbstractBitMap) -> None:
        if chunks:
            self._release(chunks, late=self.laggards(self._site.clock()))

    def _answer_recall(self) -> None:
        if not any(task.asked and task.is_trusted for task in self.tasks.values()):
            self._is_recalled = False
            self._release(self.waiting, late=None)

    def _release(self, chunks: AbstractBitMap, late: list[str] | None) -> None:
        released = ChunkSet(chunks)
        self.withdraw(released)
        self._left -= released
        self._site.report(partial(Released, released, late, number=self._number))

    def _deliver(self, results: list[Partial], lost: list[Partial]) -> None:
        for run, _ in results:
            self._left -= run.chunks
            classes = {k: ChunkSet(own & run.chunks) for k, own in self.scanners.items()}
            sent, held = (None, run) if isinstance(run, Held) else (run, None)
            seconds = self.work(run.chunks)
            self._site.report(
                partial(Scanned, sent, held, classes, number=self._number, seconds=seconds)
            )
        again = BitMap().union(*(chunks for part in lost for chunks in part.of))
        self.counted -= again
        self.reopen(again)


class DelegatedRead:
    """It reports once, unless a member is late: then at once with the rest, so that the planner
    can have the late packs read elsewhere."""

    def __init__(self, site: Site, order: Assign, shares: dict[str, list[int]]) -> None:
        self._site, self._number, self._task = site, order.number, cast(PackTask, order.task)
        items = items_of(self._task)
        self._awaited = len(items)
        """The items that are being read."""
        self._unreported = len(items)
        self._pending: list[Partial] = []
        self._tree: MergeTree | None = None
        self.is_over = False
        task = replace(self._task, inline_rows=site.dispatcher.tuning.cells.member_rows)
        self._reads = Reads(site.dispatcher, task, self._settle)
        self._reads.start_placed(shares, site.clock())
        self._late_at = max((each.due for each in self._reads.attempts.values()), default=inf)

    def give_back(self, _: int) -> None:
        self.is_over = True
        self._reads.cancel()
        if self._tree:
            self._tree.cancel()

    def step(self, now: float) -> float:
        if self.is_over or _is_merging(self._tree):
            return inf
        if now >= self._late_at or not self._awaited:
            parts, self._pending, self._late_at = self._pending, [], inf
            task, rows = self._task, self._task.inline_rows
            if isinstance(task, RollupRead):
                self._tree = self._site.merge_runs(parts, rows, self._deliver)
            else:
                like = part_of(task, [])
                self._tree = MergeTree(self._site.dispatcher, like, rows, self._deliver)
                self._tree.start(parts, now)
        return self._late_at

    def _settle(self, part: PackTask, outcome: Measured | RolledUp | None) -> None:
        ids = [item.id for item in items_of(part)]
        self._awaited -= len(ids)
        if outcome is not None:
            made = outcome.run if isinstance(outcome, RolledUp) else outcome.moments
            self._pending.append(Partial(outcome.held or made, ids))

    def _deliver(self, results: list[Partial], _: list[Partial]) -> None:
        report = self._site.report
        kind = RolledUp if isinstance(self._task, RollupRead) else Measured
        for made, ids in results:
            self._unreported -= len(ids)
            sent, held = (None, made) if isinstance(made, Held) else (made, None)
            report(partial(kind, sent, held, ids, number=self._number))
        self.is_over = not (self._awaited or self._pending)
        if self.is_over and self._unreported:
            why = f"{self._unreported} of its parts could not be read in the cell"
            report(partial(Failed, "missing", why, number=self._number))
        elif not (self.is_over or results):
            report(partial(kind, None, None, [], number=self._number))


class DelegatedShards(TaskSet):
    """A split is one shard, which only the member that was given it may read.

    It reports once, unless a member is late: then at once with the rest, even if that is nothing,
    so that the planner can turn to the other holders. It reports again at growing gaps, as those
    may be stuck too. A last `Failed` lists the shards that members could not read. Those of a
    member that has fallen behind a crowd are `Released` meanwhile.
    """

    def __init__(self, site: Site, order: Assign, delegation: Delegation) -> None:
        super().__init__(site.dispatcher, Policy(order.lane, tries=1))
        self._site, self._number, self._task = site, order.number, cast(ShardRead, order.task)
        self._unreported, self._lacking = BitMap(self._task.shards), BitMap()
        self._pending: list[Partial] = []
        self._digests: list[Run] = []
        self._tree: MergeTree | None = None
        self._began, self.is_over = site.clock(), False
        self._stuck = site.dispatcher.tuning.cells.stuck
        self._move_at, self._observed = inf, dict[Machine, float]()
        usable = self.machines(self._began)
        for name, share in delegation.shares.items():
            if name in usable:
                self._ask(usable[name], share, delegation.files.get(name, []))
        self._late_at = (
            self._began + self._stuck + max(map(self._allowance, self._running()), default=0)
        )
        self._half, last = len(self.attempts) // 2, site.dispatcher.tuning.planner.moved_share
        self._movable = max(1.0, last * len(self.attempts)) if delegation.may_move else -1.0

    def cost(self, split: int) -> float:
        return 0.0

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, ShardsCounted)
        self._pending += [Partial(run, []) for run in (*outcome.runs, *outcome.held)]
        self._digests += outcome.digests
        self._compare(self.dispatcher.machines[worker], len(splits), outcome.seconds)
        if len(self.attempts) <= self._half:
            self._late_at = min(self._late_at, now + (now - self._began) + HEDGE_SLACK)
            self._half = -1
        if len(self.attempts) <= self._movable and self.dispatcher.is_urgent:
            self._move_at, self._movable = now + self.dispatcher.tuning.planner.move_patience, -1

    def hear(self, outcome: Outcome, now: float) -> None:
        attempt = self.attempts[outcome.number]
        if isinstance(outcome, Released):
            self._unreported -= outcome.chunks
            self._strike(attempt, outcome.chunks)
            self._site.report(partial(Released, outcome.chunks, number=self._number))
            return
        runs: list[Run | Held] = (
            [*outcome.runs, *outcome.held] if isinstance(outcome, ShardsCounted) else []
        )
        self._lacking |= attempt.left.difference(BitMap(), *(shards_in(r.chunks) for r in runs))
        self._strike(attempt, attempt.left & self._lacking)
        if attempt.left:
            super().hear(outcome, now)

    def schedule(self, now: float) -> None:
        """Only the planner knows a shard's other holder."""

    def late(self, now: float) -> list[Attempt]:
        return []

    def give_back(self, _: int) -> None:
        self.is_over = True
        self.cancel()
        if self._tree:
            self._tree.cancel()

    def step(self, now: float) -> float:
        if self.is_over or _is_merging(self._tree):
            return inf
        if now >= self._move_at:
            self._move_at = inf
            for attempt in self.attempts.values():
                self.dispatcher.recall(attempt.number, len(attempt.left), spares_begun=True)
        if now >= self._late_at or not self.attempts:
            parts, self._pending = self._pending, []
            self._late_at = now + max(self._stuck, now - self._began)
            self._tree = self._site.merge_runs(parts, self._task.inline_rows, self._deliver)
        return min(self._late_at, self._move_at)

    def _allowance(self, attempt: Attempt) -> float:
        member = attempt.machine
        own = len(attempt.left) * self._task.work / member.speed
        return self.speculation.allowance(self.dispatcher.wait(member, "sweep", self._began) + own)

    def _compare(self, member: Machine, shards: int, seconds: float) -> None:
        """Learn the members' speeds, unless a crowd's messages take their time."""
        cpu = seconds * member.speed - costs.SHARD_CALL_CPU
        if member.users < CROWD and cpu > TELLING_CPU / 4:
            self._observed[member] = cpu / shards
        if not self.attempts and len(self._observed) > len(self.dispatcher.machines) / 2:
            compare_speeds(self._observed)

    def _ask(self, member: Machine, shards: list[int], files: list[Chunk]) -> None:
        whole, now, part = self._task, self._began, len(shards) / len(self._task.shards)
        rows = whole.inline_rows and self.dispatcher.tuning.cells.member_rows
        task = replace(whole, shards=shards, files=files, inline_rows=rows)
        task = replace(task, size=int(part * whole.size), rows=int(part * whole.rows))
        self.add(shards)
        number = self.dispatcher.send(member, self.policy.lane, task, now)
        self._open(Attempt(number, member, BitMap(shards), now, 0.0, inf))

    def _deliver(self, results: list[Partial], _: list[Partial]) -> None:
        report, made = self._site.report, [part.value for part in results]
        if units := BitMap().union(BitMap(), *(run.chunks for run in made)):
            self._unreported -= shards_in(units)
            held = [run for run in made if isinstance(run, Held)]
            sent = [run for run in made if isinstance(run, Run)]
            digests = [digest for digest in self._digests if digest.chunks <= units]
            report(partial(ShardsCounted, sent, held, digests, number=self._number))
        self.is_over = not (self.attempts or self._pending)
        if self.is_over and self._unreported:
            why, lacking = f"{len(self._unreported)} shards were not read", map(str, self._lacking)
            report(partial(Failed, "missing", why, missing=list(lacking), number=self._number))
        elif self.attempts and not units:
            report(partial(ShardsCounted, [], [], [], number=self._number))


def _is_merging(tree: MergeTree | None) -> bool:
    return tree is not None and not tree.is_done
