"""What a job's budget allows one stage: which classes sweep it, and when it gives up.

Classes are taken cheapest first, until the job should end in time or could not pay for the next.
That choice is made again as the job learns its own pace. Chunks are assigned only as far as the
money left should cover them. A job whose measured pace is far from its limits says so at once.
It still has until its deadline, but spends no more on an exact answer that it cannot pay for.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf
from typing import NamedTuple

from foresum.model.machine import MachineClass
from foresum.model.messages.tasks import Probe
from foresum.model.tuning import PlannerTuning
from foresum.planner.budgets.budget import Budget
from foresum.planner.scans.tasks import Scans
from foresum.scheduler.machines import Machine

CHECKS = 20
"""About how often in a sweep each worker reports, and the classes are chosen again."""
LEAST_GAP = 0.05


class Option(NamedTuple):
    """What it takes these classes to scan the rest."""

    classes: frozenset[MachineClass]
    seconds: float
    queueing: float
    """The seconds that other jobs' work may add."""
    cost: float


class Allotment:
    def __init__(self, budget: Budget, scans: Scans, tuning: PlannerTuning) -> None:
        self._budget, self._deadline, self._most = budget, budget.deadline, budget.most
        self._scans, self._tuning = scans, tuning
        self._classes: frozenset[MachineClass] = frozenset()
        self._next_review = 0.0
        self._is_too_dear = self._was_measured = False
        self.is_set = budget.is_set
        self.warning = ""
        """Why the exact answer is out of reach."""
        self.report_every = inf
        self.is_broke = False
        """The money left buys no chunk, and none is being scanned."""

    def sweepers(self, now: float) -> dict[str, Machine]:
        machines = self._scans.machines(now)
        if not (self.is_set and machines):
            return machines
        if now >= self._next_review or self._was_measured != self._scans.is_measured:
            self._review(machines, now)
        return {n: m for n, m in machines.items() if m.hello.machine in self._classes} or machines

    def priority_scanners(self, now: float) -> dict[str, Machine]:
        """A deadline is no reason to be ready later, but a lack of money is."""
        return self._scans.machines(now) if self._most == inf else self.sweepers(now)

    def afford(self, order: list[int], machines: dict[str, Machine]) -> list[int]:
        """As many of these chunks as the money covers, beside those already assigned."""
        if self._most == inf or not machines:
            return order
        price = _price_of_work(machines)
        money = self._budget.money * (1 if self._scans.is_measured else self._tuning.first_stake)
        for task in self._scans.tasks.values():
            money -= self._scans.work(task.left) / task.machine.speed * _price(task.machine)
        if not self._scans.is_measured:
            order = order[: max(0, len(machines) - len(self._scans.tasks))]
        least = 0 if self._scans.is_measured or self._scans.tasks else 1
        for count, chunk in enumerate(order):
            money -= self._scans.cost(chunk) * price
            if money < 0 and count >= least:
                self.is_broke = not (count or self._scans.tasks)
                return order[:count]
        self.is_broke = False
        return order

    def can_probe(self, task: Probe, now: float) -> bool:
        """Probes give nothing until all are in, so they must not be what the money runs out on."""
        if self._most == inf or not (machines := self._scans.machines(now)):
            return True
        work = sum(self._scans.cost(chunk.id) * task.share(chunk) for chunk in task.chunks)
        return work * _price_of_work(machines) <= self._tuning.first_stake * self._budget.money

    def excuse(self, now: float, *, is_ready: bool, is_published: bool) -> str:
        """Why the job must stop now, if it must. `is_published`: no better snapshot is coming."""
        if self._most < inf and is_ready:
            self.sweepers(now)  # which brings the forecast up to date
            if self._is_too_dear:
                return self.warning
        if self._budget.money < 0 or (self.is_broke and (is_ready or is_published)):
            return f"it reached its max_cost of {self._most:g}"
        return ""

    def _review(self, machines: dict[str, Machine], now: float) -> None:
        seconds, money = self._budget.seconds(now), self._budget.money
        options = list(self._options(machines, now))
        payable = [
            option for option in options if option.cost * self._tuning.budget_margin <= money
        ] or options[:1]
        if self._most < inf and not self._scans.is_measured:
            payable = options[:1]
        usable = (
            seconds - self._tuning.deadline_reserve * self._deadline
            if self._deadline < inf
            else 0.0
        )
        timely = (
            o for o in payable if (o.seconds + o.queueing) * self._tuning.budget_margin <= usable
        )
        chosen = next(timely, payable[-1])
        if self._classes and chosen.classes != self._classes:
            self._scans.recall("sweep")
        self._classes, self._was_measured = chosen.classes, self._scans.is_measured
        gap = max(LEAST_GAP, min(chosen.seconds, seconds) / CHECKS)
        self.report_every, self._next_review = gap, now + 2 * gap
        self.warning = ""
        self._is_too_dear = (
            self._scans.is_measured and options[0].cost > self._tuning.out_of_reach * money
        )
        if self._is_too_dear:
            self.warning = f"it cannot keep to its max_cost of {self._most:g}"
            self.warning += f", as it needs about {options[0].cost:.2g} more"
        elif self._scans.is_measured and options[-1].seconds > self._tuning.out_of_reach * seconds:
            self.warning = f"it is not expected to meet its deadline of {self._deadline:g} s"

    def _options(self, machines: dict[str, Machine], now: float) -> Iterator[Option]:
        """The cheapest class, the cheapest two, and so on."""
        members: dict[MachineClass, list[Machine]] = defaultdict(list)
        own: dict[MachineClass, float] = defaultdict(float)
        for machine in machines.values():
            members[machine.hello.machine].append(machine)
        for task in self._scans.tasks.values():
            own[task.machine.hello.machine] += self._scans.work(task.left)
        work = self._scans.work(self._scans.uncounted)
        ladder = sorted(members, key=lambda kind: kind.price / kind.cpu)
        speed = price = others = 0.0
        for step, kind in enumerate(ladder, 1):
            speed += sum(machine.speed for machine in members[kind])
            price += sum(map(_price, members[kind]))
            others += max(
                0.0, sum(m.wait("sweep", now) * m.speed for m in members[kind]) - own[kind]
            )
            yield Option(
                frozenset(ladder[:step]), work / speed, others / speed, work / speed * price
            )


def _price_of_work(machines: dict[str, Machine]) -> float:
    """For a second of work at full speed, shared out by speed."""
    return sum(map(_price, machines.values())) / sum(m.speed for m in machines.values())


def _price(machine: Machine) -> float:
    return machine.hello.machine.price / 3600
