"""Reads of shards that go through cells, so that a planner sends and takes one message a cell.

The planner still chooses each shard's holder. A cell reports its shards merged into one run. If
some members are late, it first reports the others', and the rest is then duplicated like any late
read. Whatever a cell fails to read goes straight to a holder.

To weigh thousands of holders would take longer than to read their shards. So a large read follows a
*standing plan*, which shares out the shards by speed and price alone, and which all jobs use.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from math import inf
from weakref import WeakKeyDictionary

from cachetools import LRUCache
from msgspec.structs import replace
from pyroaring import BitMap

from foresum.model.messages.tasks import ALL_ROWS, Failed, Outcome
from foresum.planner.accumulator import Accumulator
from foresum.planner.budgets.budget import Budget
from foresum.planner.context import Context
from foresum.planner.shards.reads import ShardReads
from foresum.scheduler import Attempt, TaskSet
from foresum.scheduler.machines import Cell
from foresum.scheduler.pacing import Steps, step_on
from foresum.scheduler.pool import Pool
from foresum.synopses.shards.access import ShardPath

LEAST_STANDING = 512
"""A read of fewer shards is placed by the holders' loads."""
STEP_SHARDS = 512
"""One step sends about so many, or plans four times as many."""
PLAN_SECONDS, PLANS_KEPT, CELLS_HELPED = 30.0, 16, 2

Shares = dict[str, list[int]]


class _StandingPlan:
    def __init__(
        self, holders: Sequence[tuple[str, ...]], pool: Pool, is_thrifty: bool, now: float
    ) -> None:
        self.holders, self.until = holders, now + PLAN_SECONDS
        self.shares: Shares = {}
        steps = defaultdict[str, float](lambda: inf)
        for name, machine in pool.usable(now).items():
            kind = machine.hello.machine
            weight = kind.price / kind.cpu if is_thrifty and kind.price else 1.0
            steps[name] = weight / machine.cpu
        self.making: Steps[None] | None = self._make(steps)

    def _make(self, steps: defaultdict[str, float]) -> Steps[None]:
        """`steps` has what one more shard adds to each worker's end."""
        ends, owners = steps.copy(), [""] * len(self.holders)
        for shard, names in chain(enumerate(self.holders), enumerate(self.holders)):
            if not shard % (4 * STEP_SHARDS):
                yield
            if steps[owners[shard]] < inf:  # the second pass knows the later shards
                ends[owners[shard]] -= steps[owners[shard]]
            owner = owners[shard] = min(names, key=ends.__getitem__, default="")
            ends[owner] += steps[owner]
        yield
        for shard, owner in enumerate(owners):
            self.shares.setdefault(owner, []).append(shard)


_plans = WeakKeyDictionary[Pool, LRUCache[object, _StandingPlan]]()


class CellShardReads(ShardReads):
    def __init__(
        self, context: Context, accumulator: Accumulator, budget: Budget, path: ShardPath | None
    ) -> None:
        super().__init__(context, accumulator, budget, path)
        self._members: dict[int, str] = {}
        """The member that was given each shard which has been delegated."""
        self._sending: Steps[None] | None = None
        self._may_stand = not budget.is_set

    def schedule(self, now: float) -> None:
        self._review_trial(now)
        if self._may_stand and self._is_free and self.dispatcher.pool.cells:
            self._may_stand = False
            if len(self.waiting) >= LEAST_STANDING and not self.dispatcher.bars:
                self._sending = self._send_by_plan()
        if self._sending:
            self._sending, self.dispatcher.is_behind = step_on(self._sending), True
        else:
            super().schedule(now)

    def hear(self, outcome: Outcome, now: float) -> None:
        if not isinstance((attempt := self.attempts[outcome.number]).machine, Cell):
            super().hear(outcome, now)
            return
        if isinstance(outcome, Failed):
            for shard in map(int, outcome.missing):
                self._pass_over(self._members[shard], BitMap([shard]))
            self._strike(attempt, BitMap(attempt.left))
        else:
            TaskSet.hear(self, outcome, now)
            attempt.due = min(attempt.due, now)  # a cell sends a part only if the rest is late
        self._judge(now)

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
        """The jobs that want it before it is made take turns at making it."""
        pool, holders = self.dispatcher.pool, self.catalog.holders
        plans, now = _plans.setdefault(pool, LRUCache(PLANS_KEPT)), self._context.shared.clock()
        key = (
            self.path.read.generation,
            pool.is_crowded,
            (is_thrifty := not self.dispatcher.is_urgent),
        )
        if not ((plan := plans.get(key)) and now < plan.until and plan.holders == holders):
            plan = plans[key] = _StandingPlan(holders, pool, is_thrifty, now)
        while plan.making:
            plan.making = step_on(plan.making)
            yield
        return plan.shares

    def _is_fresh(self, shard: int) -> bool:
        is_tried = shard in self._members or shard in self._histories or shard in self._doubled
        return shard in self.waiting and not is_tried

    def _send_shares(self, shares: Shares, ends: Mapping[str, float], now: float) -> None:
        dispatcher, is_few = self.dispatcher, self._budget.is_set or not self.dispatcher.pool.cells
        fresh = {} if is_few else {n: s for n, s in shares.items() if all(map(self._is_fresh, s))}
        bundles = dispatcher.bundle(fresh)[1]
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
            number = dispatcher.delegate(
                cell, "early" if task.digest else "sweep", task, own, now, files=files
            )
            self._open(Attempt(number, cell, BitMap(shards), now, 0.0, inf))

    def _by_member(self, shards: Iterable[int]) -> Shares:
        shares: Shares = {}
        for shard in shards:
            shares.setdefault(self._members[shard], []).append(shard)
        return shares

    def _worker(self, machine: str, split: int) -> str:
        return machine if machine in self.dispatcher.machines else self._members.get(split, machine)

    def _due(self, attempt: Attempt) -> float:
        return attempt.due if isinstance(attempt.machine, Cell) else super()._due(attempt)

    def _speculate(self, late: list[Attempt], now: float) -> None:
        """What is left of a cell's read goes to many holders, so a check helps only a few cells.

        In a crowd most members are late, and duplicates would only lengthen every queue.
        """
        cells = sorted((a for a in late if isinstance(a.machine, Cell)), key=self._due)
        others = [attempt for attempt in late if not isinstance(attempt.machine, Cell)]
        if cells and self.dispatcher.pool.is_crowded:
            owed = sum(len(a.left) for a in self.attempts.values() if isinstance(a.machine, Cell))
            cells = cells if owed <= self._tuning.crowd_hedged_share * len(self._members) else []
        super()._speculate(cells[:CELLS_HELPED] + others, now)

    def _learn(self, attempt: Attempt, splits: BitMap, outcome: Outcome, now: float) -> None:
        if not isinstance(attempt.machine, Cell):
            super()._learn(attempt, splits, outcome, now)
