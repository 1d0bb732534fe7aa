"""The grants that hold a job up: their unstarted chunks are stolen, and the others duplicated.

Work is stolen for machines that have run dry, from the grants that would end last. A grant that has
begun and is overdue is duplicated as `speculation` allows.

On a busy pool no machine runs dry, and a job that is not ready would wait for the longest queue.
So its last grants are *rescued* by machines that have done their own part of it. Its last few
chunks then wait on both machines: one that moved to and fro might never reach the front of a queue.

A cell's scheduler runs this same code over its members, so here a cell is never late: work is
only stolen from it, by cells that have none.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable
from math import ceil, inf

from pyroaring import AbstractBitMap

from foresum.model.tasks import Lane
from foresum.planner.scans import FEW_CHUNKS, Scans
from foresum.scheduler.pool import NEARLY_IDLE, Cell, Machine
from foresum.scheduler.tasks import SHORTLIST

Help = Callable[[AbstractBitMap, dict[str, Machine]], float]


class Stragglers:
    def __init__(self, scans: Scans, help_beyond: Help = lambda *_: 0.0) -> None:
        """In a cell, `help_beyond` is the speed that other cells may lend to some chunks, given
        who is idle."""
        self._scans, self._grants, self._help_beyond = scans, scans.grants, help_beyond
        self._dispatcher, self._speculation = scans.dispatcher, scans.dispatcher.speculation
        self._duplicates = scans.dispatcher.pool.duplicates

    def check(self, helpers: dict[str, Machine], now: float) -> None:
        """Speculate on late grants, and move unstarted work to those of `helpers` that are idle.

        To a job that is not ready, a machine that has only ready jobs' work is idle.
        """
        pool, queue = self._dispatcher.pool, self._dispatcher.queue("sweep")
        delegated = (
            [n for n, g in self._grants.items() if isinstance(g.machine, Cell)]
            if pool.cells
            else []
        )
        if delegated and helpers and not self._scans.is_local:
            self._steal_from_cells(delegated, now)
        free = pool.idle(queue, now) if helpers and len(delegated) < len(self._grants) else []
        idle = {m.name: m for m in free if helpers.get(m.name) is m}
        late: dict[Lane, list[int]] = defaultdict(list)
        for attempt in self._scans.late(now):
            late[self._grants[attempt.number].reporting.lane].append(attempt.number)
        for lane, numbers in late.items():
            able = idle
            if lane == "early":
                able = self._speculation.helpers(self._scans.machines(now), now)
            self._speculate(numbers, able, lane, now)
        if idle:
            self._steal_from_latest(idle, now)
        if self._dispatcher.is_urgent and len(idle) < len(helpers):
            self._rescue(helpers, now)

    def _rescue(self, helpers: dict[str, Machine], now: float) -> None:
        """Duplicate the grants that are overdue by as long as that should take."""
        scans, grants, slack = self._scans, self._grants, self._speculation.slack
        quiet = [n for n, g in grants.items() if now > max(g.heard + slack, g.weighed_again)]
        quiet = [n for n in quiet if grants[n].is_trusted and not grants[n].asked]
        quiet = [number for number in quiet if not isinstance(grants[number].machine, Cell)]
        if not quiet:
            return
        busy = {grant.machine for grant in grants.values()}
        spare = {n: m for n, m in helpers.items() if m not in busy and m.cell not in busy}
        for number in heapq.nsmallest(SHORTLIST, quiet, key=lambda n: grants[n].heard):
            if not (spare and self._duplicates.has_room(now)):
                return
            grant, chunks = grants[number], grants[number].left - scans.done
            work, grant.weighed_again = scans.work(chunks), now + (now - grant.heard) / 4
            overdue = now - grant.heard - self._speculation.allowance(work / grant.machine.speed)
            if not chunks or overdue * len(spare) < work:
                continue
            able = scans.holders_among(chunks, spare) if scans.is_local else spare
            placement = scans.assign(list(chunks), able, "sweep", now, is_rescue=True)
            ends = list(placement.finish.values())
            if stranded := placement.stranded:
                work = sum(map(scans.cost, stranded))
                ends.append(work / speed if (speed := self._help_beyond(chunks, spare)) else inf)
            if max(ends) <= overdue:
                grant.is_begun |= len(scans.uncounted) <= FEW_CHUNKS  # so it is not recalled
                scans.duplicate(grant, placement.assignments, now)
                spare = {n: m for n, m in spare.items() if n not in placement.assignments}

    def _steal_from_latest(self, idle: dict[str, Machine], now: float) -> None:
        """The job ends with its last grant, so one that is well ahead of that is left alone."""
        sweeps = [
            n for n, g in self._grants.items() if g.is_trusted and g.reporting.lane == "sweep"
        ]
        sweeps = [number for number in sweeps if not isinstance(self._grants[number].machine, Cell)]
        queue = self._dispatcher.queue("sweep")
        latest = sorted(sweeps, key=lambda number: -self._grants[number].machine.wait(queue, now))
        if not latest:
            return
        speeds = [machine.speed for machine in idle.values()]
        share = max(sum(speeds) / len(self._grants), *speeds)
        longest, stolen = self._grants[latest[0]].machine.wait(queue, now), 0
        for number in latest[:SHORTLIST]:
            grant = self._grants[number]
            is_critical = now > grant.due or 2 * grant.machine.wait(queue, now) >= longest
            if is_critical and stolen < len(idle):
                stolen += self._steal(number, idle, share, now)
        if stolen:  # keep other jobs from counting on the same machines
            for machine in idle.values():
                machine.book(queue, 2 * NEARLY_IDLE, now)

    def _steal_from_cells(self, numbers: list[int], now: float) -> None:
        """For idle cells that have done their part. A scheduler evens out a short wait sooner."""
        queue, cells = self._dispatcher.queue("sweep"), self._dispatcher.pool.cells.values()
        slack, grants = self._speculation.slack, self._grants
        spare = set(cells).difference(grants[number].machine for number in numbers)
        idle = [g for g in cells if g in spare and g.riders and g.wait(queue, now) <= NEARLY_IDLE]
        late = [
            n
            for n in (numbers if idle else ())
            if grants[n].machine.wait(queue, now) > slack or now > grants[n].due
        ]
        if late:
            help_ = sum(cell.speed for cell in idle) / len(late)
            if sum(self._steal(number, {}, help_, now) for number in late):
                for cell in idle:
                    cell.book(queue, slack, now)

    def _steal(self, number: int, idle: dict[str, Machine], help_: float, now: float) -> bool:
        grant = self._grants[number]
        if grant.asked or grant.is_begun or now < grant.calm_until:
            return False
        if self._scans.is_local:
            idle = self._scans.holders_among(grant.left, idle)
            help_ = sum(machine.speed for machine in idle.values())
            help_ += self._help_beyond(grant.left, idle)
        wait, last = grant.machine.wait(self._dispatcher.queue("sweep"), now), grant.left.max()
        if not help_ or (now < grant.due and wait * help_ < 1.5 * self._scans.cost(last)):
            grant.due = min(grant.due, now + self._speculation.allowance(wait))
            return False
        grant.calm_until = now + min(wait / 4, self._speculation.slack)
        grant.is_stolen = True
        self._scans.recall_from(
            number, ceil(len(grant.left) * help_ / (help_ + grant.machine.speed))
        )
        return True

    def _speculate(
        self, numbers: list[int], machines: dict[str, Machine], lane: Lane, now: float
    ) -> None:
        """Speculate on those of the late grants that others can start on soon enough."""
        if not self._scans.is_local:
            cost, queue = (
                self._scans.cost(self._grants[numbers[0]].left.min()),
                self._dispatcher.queue(lane),
            )
            best = heapq.nsmallest(
                SHORTLIST, machines.values(), key=lambda m: m.wait(queue, now) + cost / m.speed
            )
            machines = {machine.name: machine for machine in best}
            numbers = heapq.nsmallest(SHORTLIST, numbers, key=lambda n: self._grants[n].due)
        for number in numbers if machines else ():
            if not self._duplicates.has_room(now):
                return
            grant = self._grants[number]
            chunks = grant.left - self._scans.done
            able = self._scans.holders_among(chunks, machines) if self._scans.is_local else machines
            others = {name: m for name, m in able.items() if m is not grant.machine}
            horizon = self._speculation.horizon(grant.due, now)
            placement = self._scans.assign(list(chunks), others, lane, now, horizon, is_rescue=True)
            if placement.count == len(chunks):
                self._scans.duplicate(grant, placement.assignments, now)
            elif self._help_beyond(chunks, machines):
                self._scans.distrust(grant, now)
