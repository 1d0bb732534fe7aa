"""Unstarted chunks are stolen for machines that have run dry, from the tasks that would end last.

A cell's scheduler runs this same code over its members. A planner steals from a whole cell, for
cells that have no work.
"""

from math import ceil

from foresum.planner.scans.tasks import Scans
from foresum.scheduler.machines import Cell, Machine
from foresum.scheduler.pool import NEARLY_IDLE
from foresum.scheduler.tasks import SHORTLIST


class Stealing:
    def __init__(self, scans: Scans) -> None:
        self._scans, self._tasks = scans, scans.tasks
        self._dispatcher, self._speculation = scans.dispatcher, scans.dispatcher.speculation

    def check(self, helpers: dict[str, Machine], now: float) -> None:
        """To a job that is not ready, a helper that has only ready jobs' work is idle."""
        pool, queue = self._dispatcher.pool, self._dispatcher.queue("sweep")
        tasks = self._tasks.items() if pool.cells else ()
        delegated = [number for number, task in tasks if isinstance(task.machine, Cell)]
        if delegated and helpers and not self._scans.is_local:
            self._steal_from_cells(delegated, now)
        free = pool.idle(queue, now) if helpers and len(delegated) < len(self._tasks) else []
        if idle := {m.name: m for m in free if helpers.get(m.name) is m}:
            self._steal_from_latest(idle, now)

    def _steal_from_latest(self, idle: dict[str, Machine], now: float) -> None:
        """The job ends with its last task, so one that is well ahead of that is left alone."""
        sweeps = [n for n, g in self._tasks.items() if g.is_trusted and g.reporting.lane == "sweep"]
        sweeps = [number for number in sweeps if not isinstance(self._tasks[number].machine, Cell)]
        queue = self._dispatcher.queue("sweep")
        latest = sorted(sweeps, key=lambda number: -self._tasks[number].machine.wait(queue, now))
        if not latest:
            return
        speeds = [machine.speed for machine in idle.values()]
        share = max(sum(speeds) / len(self._tasks), *speeds)
        longest, stolen = self._tasks[latest[0]].machine.wait(queue, now), 0
        for number in latest[:SHORTLIST]:
            task = self._tasks[number]
            is_critical = now > task.due or 2 * task.machine.wait(queue, now) >= longest
            if is_critical and stolen < len(idle):
                stolen += self._steal(number, idle, share, now)
        if stolen:  # keep other jobs from counting on the same machines
            for machine in idle.values():
                machine.book(queue, 2 * NEARLY_IDLE, now)

    def _steal_from_cells(self, numbers: list[int], now: float) -> None:
        """For idle cells that have done their part. A scheduler evens out a short wait sooner."""
        queue, cells = self._dispatcher.queue("sweep"), self._dispatcher.pool.cells.values()
        slack, tasks = self._speculation.slack, self._tasks
        spare = set(cells).difference(tasks[number].machine for number in numbers)
        idle = [g for g in cells if g in spare and g.riders and g.wait(queue, now) <= NEARLY_IDLE]
        late = [
            n
            for n in (numbers if idle else ())
            if tasks[n].machine.wait(queue, now) > slack or now > tasks[n].due
        ]
        if late:
            help_ = sum(cell.speed for cell in idle) / len(late)
            if sum(self._steal(number, {}, help_, now) for number in late):
                for cell in idle:
                    cell.book(queue, slack, now)

    def _steal(self, number: int, idle: dict[str, Machine], help_: float, now: float) -> bool:
        task = self._tasks[number]
        if task.asked or task.is_begun or now < task.calm_until:
            return False
        if self._scans.is_local:
            idle = self._scans.holders_among(task.left, idle)
            help_ = sum(machine.speed for machine in idle.values())
            help_ += self._scans.help_beyond(task.left, idle)
        wait, last = task.machine.wait(self._dispatcher.queue("sweep"), now), task.left.max()
        if not help_ or (now < task.due and wait * help_ < 1.5 * self._scans.cost(last)):
            task.due = min(task.due, now + self._speculation.allowance(wait))
            return False
        task.calm_until = now + min(wait / 4, self._speculation.slack)
        task.is_stolen = True
        self._scans.recall_from(number, ceil(len(task.left) * help_ / (help_ + task.machine.speed)))
        return True
