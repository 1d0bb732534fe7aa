"""A planner's groups of workers, and who schedules for each.

In a large pool a planner cuts the workers into groups, and appoints a member of each as its
scheduler. It agrees nothing with other planners, which have groups and schedulers of their own. A
worker stays in its group, and one that joins fills a gap. Work goes through a scheduler only to the
members that it has lately heard from, so it never matters that a group is half formed.

A scheduler holds nothing that cannot be made again. One that is lost or silent is replaced by
another member, and its unreported work is granted anew. That adds load, so silence may replace only
a few in a while: if many are silent, the fault is more likely the planner's own.
"""

from collections import deque
from dataclasses import dataclass, field
from heapq import heapreplace
from itertools import count
from math import inf
from random import Random

from foresum.model.groups import GroupReport, Roster
from foresum.model.machine import Hello, MachineClass
from foresum.model.tuning import GroupTuning
from foresum.scheduler.dispatch import WorkerOutlet
from foresum.scheduler.pool import Group, Machine, Pool


@dataclass(eq=False)
class Cell:
    """Some workers, whoever schedules for them."""

    members: dict[str, Machine] = field(default_factory=dict)
    group: Group | None = None
    is_changed: bool = True


class Groups:
    def __init__(self, pool: Pool, outlet: WorkerOutlet, tuning: GroupTuning, seed: str) -> None:
        """Planners with different seeds tend to appoint different members."""
        self._pool, self._outlet, self._tuning, self._chance = pool, outlet, tuning, Random(seed)
        self._cells: list[Cell] = []
        self._cell_of: dict[str, Cell] = {}
        self._numbers = count()
        self._replaced: deque[float] = deque()
        """When silent schedulers were, lately."""
        self.due = inf
        """When `review` next has something to do."""

    def join(self, now: float) -> None:
        if len(self._pool.machines) >= self._tuning.least_pool or self._cells:
            self.due = min(self.due, now + self._tuning.review_gap)

    def leave(self, name: str) -> list[Group]:
        """Returns the groups that are lost with this worker."""
        if cell := self._cell_of.pop(name, None):
            del cell.members[name]
            cell.is_changed, self.due = True, -inf
        lost = [group for group in self._pool.groups.values() if group.scheduler == name]
        for group in lost:
            self._drop(group)
        return lost

    def take_beat(self, group: Group, now: float) -> None:
        group.expected = now + (self._tuning.silence if group.tasks else self._tuning.idle_silence)
        group.owes_report = False

    def take_loads(self, report: GroupReport, now: float) -> None:
        group, machines = self._pool.groups[report.group], self._pool.machines
        load = report.load
        group.take_load(load.whole, now)
        group.speed_ratio = load.whole.speed_ratio
        for member in load.surprises:
            if (machine := machines.get(member.name)) and not machine.tasks:  # or it reports itself
                machine.take_load(member, now)
                machine.speed_ratio = member.speed_ratio
        if load.answering is not None and load.revision > group.revision:  # a beat may overtake
            before, group.revision = group.answering, load.revision
            group.answering = {machines[name] for name in load.answering if name in machines}
            for machine in () if group.draining else group.answering:
                machine.group = group
            self._doubt(before - group.answering, group, now)

    def review(self, now: float) -> list[Group]:
        """Returns the groups that it has given up."""
        if now < self.due:
            return []
        self._place_newcomers()
        lost = [
            g for g in self._pool.groups.values() if g.is_silent(now) and self._may_replace(now)
        ]
        for group in lost:
            self._outlet.to_worker(group.scheduler, Roster(group.number, []))
            self._doubt({*group.answering, self._pool.machines[group.scheduler]}, group, now)
            self._drop(group)
        self._cells = [cell for cell in self._cells if cell.members]
        for cell in self._cells:
            self._staff(cell, now)
        beats = (group.expected for group in self._pool.groups.values())
        is_whole = all(cell.group for cell in self._cells)
        soonest = min([now + self._tuning.silence / 3, *beats]) if is_whole else now
        self.due = max(soonest, now + self._tuning.review_gap) if self._cells else inf
        return lost

    def _place_newcomers(self) -> None:
        machines = self._pool.machines
        if len(machines) == len(self._cell_of):
            return
        names = [name for name in machines if name not in self._cell_of]
        self._chance.shuffle(names)  # workers often join class by class
        self._cells += [
            Cell() for _ in range(len(self._cells), -(-len(machines) // self._tuning.size))
        ]
        smallest = sorted((len(cell.members), at) for at, cell in enumerate(self._cells))
        for name in names:
            size, at = smallest[0]
            heapreplace(smallest, (size + 1, at))
            cell = self._cell_of[name] = self._cells[at]
            cell.members[name], cell.is_changed = machines[name], True

    def _may_replace(self, now: float) -> bool:
        while self._replaced and self._replaced[0] < now - self._tuning.replacing_seconds:
            self._replaced.popleft()
        if len(self._replaced) >= max(2, self._tuning.replaced_share * len(self._cells)):
            return False
        self._replaced.append(now)
        return True

    def _staff(self, cell: Cell, now: float) -> None:
        """See that it has a scheduler, who knows its members. One that drains ends its work."""
        group = cell.group
        if group and self._pool.machines[group.scheduler].draining:
            group.draining, cell.group = True, None
            self._disown(group)
        if cell.group is None:
            able = [m for m in cell.members.values() if not (m.draining or m.is_silent(now))]
            if not able:
                return
            self._chance.shuffle(able)
            chosen = max(able, key=lambda machine: machine.hello.machine.cpu)
            hello = Hello(f"the group of {chosen.name}", "", MachineClass("group", 1.0, None, 0.0))
            cell.group = Group(hello, now + self._tuning.idle_silence)
            cell.group.number, cell.group.scheduler = next(self._numbers), chosen.name
            self._pool.groups[cell.group.number], cell.is_changed = cell.group, True
        if cell.is_changed:
            cell.is_changed, group = False, cell.group
            group.members |= cell.members.keys()
            hellos = [machine.hello for machine in cell.members.values()]
            self._outlet.to_worker(group.scheduler, Roster(group.number, hellos))

    def _doubt(self, machines: set[Machine], group: Group, now: float) -> None:
        """Their scheduler no longer vouches for them, so they get no work until they report."""
        for machine in machines:
            if machine.group is group:
                machine.group = None
            if not machine.tasks:
                self._pool.doubt(machine, now)

    def _disown(self, group: Group) -> None:
        for machine in group.answering:
            if machine.group is group:
                machine.group = None

    def _drop(self, group: Group) -> None:
        del self._pool.groups[group.number]
        self._disown(group)
        for cell in self._cells:
            if cell.group is group:
                cell.group = None
