"""A planner whose CPU time counts: it is measured, and it passes on the virtual clock too.

The planner's own code, with its framing and encoding, is timed as it runs. Sockets and TLS are
charged at measured `Prices`, and so are its executors, which delay only their own job. Events wait
while the planner is busy, so one that is overloaded falls behind as a real one would. Unlike a
schedule, such a run is not the same twice.
"""

import time
from collections import Counter, defaultdict
from functools import partial
from typing import Any

from foresum.estimate import Estimate, Ranking
from foresum.model.codec import ChunkSet
from foresum.model.messages.cells import CellReport
from foresum.model.messages.tasks import Measured, Report, Scanned, ShardRead, ShardsCounted
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, Run
from foresum.model.units import units_of
from foresum.planner import Planner
from foresum.wire.tunnel import Parcel
from simulation.checker import Checker
from simulation.counting import Counting, Guesser, State
from simulation.network import Network
from simulation.planners import PlannerNode
from simulation.prices import Prices
from simulation.world import Act, Details

LEAST_PAUSE = 0.001


class Priced(Counting):
    """Stand-ins that run up the bill of the work that they stand for."""

    prices: Prices
    bill = 0.0

    def estimator(self, _: object, plan: Plan, *__: object) -> Guesser:
        self.bill += self.prices.start
        return PricedGuesser(self, plan)

    def count_shards(self, plan: Plan, task: ShardRead, shards: list[int]) -> Run:
        """The first shard stands for all the chunks, as to list every part would fill memory."""
        query = self.query(plan)
        ids = self.table.ids[query.pruned :].tolist() if 0 in shards else ()
        return Run(units_of(shards), State(tuple(ids), min(query.rows * len(shards), query.groups)))

    def merge(self, _: object, plan: Plan, runs: list[Run]) -> Run:
        self.bill += self.prices.fold * len(runs)
        return super().merge(_, plan, runs)

    def finish(self, _: object, __: Plan, run: Run, *___: object) -> Answer:
        self.bill += self.prices.finish
        return super().finish(_, __, run)


class PricedGuesser(Guesser):
    def __init__(self, load: Priced, plan: Plan) -> None:
        super().__init__(load.query(plan), load.table, load.synopsis)
        self._load = load

    def estimate(self, run: Run) -> Estimate:
        self._load.bill += self._load.prices.estimate
        return super().estimate(run)

    def rank(self, run: Run, away: ChunkSet) -> Ranking:
        self._load.bill += self._load.prices.rank
        return super().rank(run, away)


class Lenient(Checker):
    """It checks snapshots and the ledger, but not a planner's insides at every step."""

    def inspect(self, planner: Planner) -> None:
        pass

    def reported(self, planner: Planner, report: Report | CellReport) -> None:
        pass


class MeteredPlanner(PlannerNode):
    def __init__(self, network: Network, *where: Any, load: Priced, checker: Checker) -> None:
        self._free, self._began, self._prices = network.world.now, time.thread_time(), load.prices
        self._priced, self._links, self._planning = load, 0.0, 0.0
        self._is_beat = self._has_outcomes = False
        self._lent = 0.0
        self.spent: dict[str, float] = defaultdict(float)
        self.by_second: dict[int, float] = defaultdict(float)
        self.messages = Counter[str]()
        self.steps: list[float] = []
        """The CPU time of each stretch of planning, for which all other jobs waited."""
        super().__init__(network, *where, load=load, checker=checker)  # type: ignore[misc]

    def time(self) -> float:
        return max(self._free, self.world.now) + self._cpu() - self._began + self._links

    def sent(self, message: object) -> None:
        began = time.thread_time()
        super().sent(message)
        self._lent += time.thread_time() - began  # to the checker
        if message is not None and not isinstance(message, Parcel):  # its content has been priced
            order = getattr(message, "order", message)
            self.messages[type(getattr(order, "task", order)).__name__] += 1
            self._links += self._prices.send

    def heard(self, message: object) -> None:
        if isinstance(message, Report | CellReport):
            self._is_beat, self._has_outcomes = not message.outcomes, bool(message.outcomes)
            tables = sum(
                isinstance(outcome, Scanned | Measured | ShardsCounted)
                for outcome in message.outcomes
            )
            self._links += self._prices.heartbeat + self._prices.outcome * tables
            self.messages.update(type(outcome).__name__ for outcome in message.outcomes)

    def start(self, *call: Any, **options: Any) -> object:
        """An executor's work is priced, and takes none of the planner's own time."""
        began = time.thread_time()
        started = super().start(*call, **options)
        self._lent += time.thread_time() - began
        return started

    def _cpu(self) -> float:
        return time.thread_time() - self._lent

    def computing_time(self) -> float:
        seconds, self._priced.bill = self._priced.bill, 0.0
        self.spent["executors"] += seconds
        return seconds

    def take(self, act: Act, details: Details) -> None:
        if self.pauses:
            super().take(act, details)
            return
        self._began, self._links, self._planning = self._cpu(), 0.0, 0.0
        self._is_beat = self._has_outcomes = False
        self.within(act, *details)
        seconds = self._cpu() - self._began
        if self._is_beat:  # whose price includes all that was timed
            self._spend("heartbeats", max(seconds, self._links))
            return
        planning = seconds if self._has_outcomes else self._planning
        self.steps += [seconds] if self._has_outcomes else []
        self._spend("planning", planning)
        self._spend("the rest", seconds - planning)
        self._spend("messages" if self.planner.jobs or planning else "the rest", self._links)

    def _boot(self, *where: Any) -> None:
        """Time is a job's if it is spent in these, or on its outcomes."""
        super()._boot(*where)
        stepper = self.process._stepper
        for owner, name in (
            (self.planner, "start"),
            (self.planner, "computed"),
            (self.planner, "leave"),
            (stepper, "_step"),
        ):
            setattr(owner, name, partial(self._timed, getattr(owner, name)))

    def _timed(self, act: Act, *details: object) -> object:
        began, had_jobs = self._cpu(), bool(self.planner.jobs)
        result = act(*details)
        if had_jobs or self.planner.jobs:
            self.steps.append(self._cpu() - began)
            self._planning += self.steps[-1]
        return result

    def _spend(self, what: str, seconds: float) -> None:
        now = self.world.now
        self.spent[what] += seconds
        self.by_second[int(now)] += seconds
        self._free = max(self._free, now) + seconds
        if self._free - now > LEAST_PAUSE:
            self.pause(self._free - now)
