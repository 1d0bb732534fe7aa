"""Reads of shards that go through cells, so that a planner sends and takes one message a cell.

The planner still chooses each shard's holder. A cell reports its shards merged into one run. If
some members are late, it first reports the others', and the rest is then duplicated like any late
read. Whatever a cell fails to read goes straight to a holder.

A large read follows a plan of `standing`. In a crowd it first waits for its turn: see `turns`.

A crowd shows which members cannot keep up. Their cell gives back the reads that they have not
begun, and those are shared out again, once. That wastes no work, as a duplicate would.
"""

from collections.abc import Iterable, Mapping
from itertools import chain
from math import inf

from msgspec.structs import replace
from pyroaring import BitMap

from foresum.model.messages.tasks import ALL_ROWS, Failed, Lane, Outcome, Released
from foresum.planner.accumulator import Accumulator
from foresum.planner.budgets.budget import Budget
from foresum.planner.context import Context
from foresum.planner.shards.reads import ShardReads
from foresum.planner.shards.standing import Aim, Shares, standing_plan
from foresum.scheduler import Attempt, TaskSet
from foresum.scheduler.machines import Cell, Machine
from foresum.scheduler.pacing import Steps, step_on
from foresum.scheduler.turns import has_turn
from foresum.synopses.shards.access import ShardPath

LEAST_STANDING = 512
"""A read of fewer shards is placed by the holders' loads."""
STEP_SHARDS = 512
"""One step sends about so many."""
CELLS_HELPED = 2
LIGHT = 1.2
"""A crowd's job is light if its shards need under so many times what its calls do. A lone job is
not, as it has had no trial, and a wrong guess could double its time."""


class CellShardReads(ShardReads):
    def __init__(
        self, context: Context, accumulator: Accumulator, budget: Budget, path: ShardPath | None
    ) -> None:
        super().__init__(context, accumulator, budget, path)
        self._members: dict[int, str] = {}
        """The member that was given each shard which has been delegated."""
        self._moved = BitMap()
        self._sending: Steps[None] | None = None
        self._may_stand, self._held_since = not budget.is_set, inf

    def schedule(self, now: float) -> None:
        self._review_trial(now)
        if self._may_stand and self._is_free and self.dispatcher.pool.cells:
            if self._must_wait(now):
                return
            self._may_stand = False
            if len(self.waiting) >= LEAST_STANDING and not self.dispatcher.bars:
                self._sending = self._send_by_plan()
        if self._sending:
            self._sending, self.dispatcher.is_behind = step_on(self._sending), True
        else:
            super().schedule(now)

    def hear(self, outcome: Outcome, now: float) -> None:
        attempt = self.attempts[outcome.number]
        if not isinstance(attempt.machine, Cell):
            super().hear(outcome, now)
            return
        if isinstance(outcome, Released):
            if member := self.dispatcher.machines.get(self._members[outcome.chunks.min()]):
                member.behind_until = now + self._tuning.behind_seconds
            self._moved |= outcome.chunks
            self._strike(attempt, outcome.chunks)
        elif isinstance(outcome, Failed):
            for shard in map(int, outcome.missing):
                self._pass_over(self._members[shard], BitMap([shard]))
            self._strike(attempt, BitMap(attempt.left))
        else:
            TaskSet.hear(self, outcome, now)
            attempt.due = min(attempt.due, now)  # a cell sends a part only if the rest is late
        self._judge(now)

    def _must_wait(self, now: float) -> bool:
        dispatcher, since = self.dispatcher, min(self._held_since, now)
        jobs = self._context.shared.dispatchers()
        if (
            dispatcher.is_urgent
            and self.waiting
            and not has_turn(dispatcher, jobs, now - since, now)
        ):
            self._held_since, dispatcher.placed_at = since, inf
            return True
        dispatcher.placed_at = now
        if since < now:
            dispatcher.timings.note_turn(now)
        return False

    def _send_by_plan(self) -> Steps[None]:
        """It leaves the shards whose holder by the plan is not in a cell that answers."""
        plan, pool, sent = (yield from self._standing_plan()), self.dispatcher.pool, 0
        for cell in list(pool.cells.values()):
            names = sorted(machine.name for machine in cell.riders if machine.cell is cell)
            own = ((name, list(filter(self._is_fresh, plan.get(name, ())))) for name in names)
            if shares := {name: share for name, share in own if share}:
                self._choose_inline_rows()
                self._delegate(cell, shares, self._context.shared.clock())
            if (sent := sent + sum(map(len, shares.values()))) >= STEP_SHARDS:
                sent = 0
                yield

    def _standing_plan(self) -> Steps[Shares]:
        dispatcher, now = self.dispatcher, self._context.shared.clock()
        need, calls = self.need(now), self.calls(len(dispatcher.machines), now)
        is_levelling = dispatcher.is_urgent and need < self._tuning.levelling
        is_light = dispatcher.pool.is_crowded and need < LIGHT * calls
        aim = Aim(self._may_save, self._tuning.levelling * is_levelling, is_light)
        return standing_plan(dispatcher.pool, self.path.read.generation, self.catalog, aim, now)

    def _is_fresh(self, shard: int) -> bool:
        return shard not in self._members and self._is_untroubled(shard)

    def _is_untroubled(self, shard: int) -> bool:
        return shard in self.waiting and not (shard in self._histories or shard in self._doubled)

    def _send_shares(self, shares: Shares, ends: Mapping[str, float], now: float) -> None:
        dispatcher, is_few = self.dispatcher, self._budget.is_set or not self.dispatcher.pool.cells
        fresh = {} if is_few else {n: s for n, s in shares.items() if all(map(self._is_fresh, s))}
        bundles = dispatcher.bundle(fresh)[1]
        for name, share in shares.items() if self._members and not dispatcher.bars else ():
            cell = dispatcher.machines[name].cell
            if cell and all(s in self._moved and self._is_untroubled(s) for s in share):
                bundles.setdefault(cell, {})[name] = share  # which has the job's spec already
        for cell, own in bundles.items():
            self._delegate(cell, own, now)
        sent = set[str]().union(*bundles.values())
        super()._send_shares({n: s for n, s in shares.items() if n not in sent}, ends, now)

    def _delegate(self, cell: Cell, shares: Shares, now: float) -> None:
        dispatcher = self.dispatcher
        if not self._members:
            dispatcher.note("reading shards through cells")
        for name, share in shares.items():
            self._members |= dict.fromkeys(share, name)
            seconds = len(share) * self.seconds(member := dispatcher.machines[name])
            member.book(dispatcher.queue("sweep"), seconds, now)
        for shards in self._tasks_of(list(chain.from_iterable(shares.values()))):
            task, own = self.task(shards, cell), self._by_member(shards)
            files = {n: self.task(share, cell).files for n, share in own.items() if task.files}
            task = replace(task, files=[], inline_rows=min(task.inline_rows * len(own), ALL_ROWS))
            lane: Lane = "early" if task.digest else "sweep"
            is_moved = shards[0] in self._moved
            may_move = dispatcher.pool.is_crowded and not (is_moved or task.digest)
            number = dispatcher.delegate(cell, lane, task, own, now, files=files, may_move=may_move)
            due = now + self._context.life.age if is_moved else inf  # it may have no peers there
            self._open(Attempt(number, cell, BitMap(shards), now, 0.0, due))

    def _by_member(self, shards: Iterable[int]) -> Shares:
        shares: Shares = {}
        for shard in shards:
            shares.setdefault(self._members[shard], []).append(shard)
        return shares

    def _wait(self, machine: Machine, now: float) -> float:
        """Once shards are moved, the job's turn has come on every worker that is not behind."""
        if not self._moved:
            return super()._wait(machine, now)
        return self._tuning.behind_seconds * (machine.behind_until > now)

    def _worker(self, machine: str, split: int) -> str:
        return machine if machine in self.dispatcher.machines else self._members.get(split, machine)

    def _due(self, attempt: Attempt) -> float:
        return attempt.due if isinstance(attempt.machine, Cell) else super()._due(attempt)

    def _speculate(self, late: list[Attempt], now: float) -> None:
        """What is left of a cell's read goes to many holders, so a check helps only a few cells.

        In a crowd most members are late, and duplicates would only lengthen every queue. But jobs
        that wait for a stuck cell are a crowd too.
        """
        cells = sorted((a for a in late if isinstance(a.machine, Cell)), key=self._due)
        others = [attempt for attempt in late if not isinstance(attempt.machine, Cell)]
        if cells and self.dispatcher.pool.is_crowded:
            owed = sum(len(a.left) for a in self.attempts.values() if isinstance(a.machine, Cell))
            if owed > self._tuning.crowd_hedged_share * len(self._members):
                cells = [a for a in cells if now > a.due + self.dispatcher.tuning.cells.stuck]
        super()._speculate(cells[:CELLS_HELPED] + others, now)

    def _learn(self, attempt: Attempt, splits: BitMap, outcome: Outcome, now: float) -> None:
        if not isinstance(attempt.machine, Cell):
            super()._learn(attempt, splits, outcome, now)
