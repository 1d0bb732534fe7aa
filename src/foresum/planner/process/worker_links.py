"""A planner's end of its workers' links and tunnels.

In a small pool each worker has a link, and beats on it. In a large one only relays do, and a worker
has a tunnel through its relay. Such a worker counts as answering for as long as the relay says so.

A relay that is silent loses its link, and so the work that was delegated to it. That adds load, so
only a few lose theirs in a while: if many are silent, the fault is more likely the planner's own.
"""

import asyncio
import time
from collections import deque
from dataclasses import dataclass, field
from math import inf

from foresum.model.config import Config
from foresum.model.machine import Hello, MachineClass
from foresum.model.messages.cells import CellLoad, CellReport, Delegation, OpenCell
from foresum.model.messages.tasks import Assign, Forget, Merge, Probe, Read, Report, RollupRead
from foresum.planner import Planner
from foresum.planner.outlet import WorkerOrder
from foresum.planner.process.outbox import Outbox
from foresum.planner.stepping import Stepper
from foresum.scheduler.machines import Cell, Machine
from foresum.wire import Handlers, Link
from foresum.wire.tunnel import CLOSED, LAZY_SECONDS, Line, Parcel, Post, Tunnel

PASSING = Read, RollupRead, Probe, Merge
"""These tasks are small and few, so they never wait in the outbox."""
FORGETTING_SECONDS = 0.005
"""So a job's answer leaves before its workers are dismissed, and in a crowd that needs no write."""
FADING = 0.1
"""The seconds by which a relay's lateness is forgotten in each second."""
CELL_CLASS = MachineClass("cell", 1.0, None, 0.0)


@dataclass(eq=False)
class _Relay:
    link: Link
    cell: Cell
    silent: list[str] = field(default_factory=list)
    due: float = inf
    """When its next beat should come."""
    lateness: float = 0.0
    """The most by which its beats have lately been late. A busy relay is not a lost one."""

    def is_silent(self, now: float) -> bool:
        """A standby, which carries nothing, sends no beats."""
        return self.cell.is_silent(now) and bool(self.cell.riders or self.cell.tasks)


class Hub:
    def __init__(self, planner: Planner, config: Config) -> None:
        tuning, outbox = config.tuning, Outbox(config.planners, config.tuning.planner)
        self._planner, self._pool, self._outbox = planner, planner.pool, outbox
        self._tuning, self._give_up, self._post = tuning.cells, tuning.planner.give_up, Post()
        self._pool.planners = config.planners * len(config.coordinators)
        self.lines: dict[str, Line] = {}
        self._names: dict[Line, str] = {}
        self._links: dict[str, Link] = {}
        """Those of the lines that are links."""
        self._relays: dict[Link, _Relay] = {}
        self._named: dict[str, _Relay] = {}
        self._dropped = deque[float]()
        """When silent relays have lately lost their links."""
        self.stepper = Stepper(planner.step, planner.pool, self._links, self._close)
        self.handlers: Handlers = {
            Hello: self._greet,
            Report: self._hear,
            OpenCell: self._open_cell,
            CellReport: self._hear_cell,
            Parcel: self._take,
        }

    async def run(self) -> None:
        await asyncio.gather(self.stepper.run(), self._watch_relays())

    def send(self, name: str, message: WorkerOrder) -> None:
        """A `Delegation` goes to the relay of that name."""
        line = self._named[name].link if isinstance(message, Delegation) else self.lines[name]
        order = message.order if isinstance(message, Delegation) else message
        is_lazy = isinstance(order, Forget) and self._pool.is_crowded
        if isinstance(line, Tunnel):
            line.send(message, is_lazy=is_lazy)
        elif is_lazy:
            line.gather(message)
            line.flush_within(LAZY_SECONDS)
        elif isinstance(message, Forget):
            line.gather(message)
            asyncio.get_running_loop().call_later(FORGETTING_SECONDS, line.flush)
        else:
            is_read = isinstance(order, Assign) and isinstance(order.task, PASSING)
            self._outbox.send(line, message, is_urgent=is_read)

    # Workers

    def _greet(self, line: Line, hello: Hello) -> None:
        if old := self.lines.get(hello.name):
            self._part(old)
            old.close()
        self.lines[hello.name], self._names[line] = line, hello.name
        if isinstance(line, Link):
            self._links[hello.name] = line
        line.closed.add_done_callback(lambda _: self._part(line))
        self._planner.join(hello)
        self.stepper.wake()

    def _part(self, line: Line) -> None:
        if name := self._names.pop(line, None):
            if isinstance(line, Tunnel) and line.link in self._relays:
                (cell := self._relays[line.link].cell).riders.discard(self._pool.machines[name])
                cell.members.discard(name)
            self._planner.leave(name)
            del self.lines[name]
            self._links.pop(name, None)
            self.stepper.wake()

    def _close(self, name: str) -> None:
        self.lines[name].close()

    def _hear(self, line: Line, report: Report) -> None:
        if name := self._names.get(line):
            self._planner.hear(name, report)
            if report.outcomes:
                self.stepper.wake()

    def _take(self, link: Link, parcel: Parcel) -> None:
        if (relay := self._relays.get(link)) is None:
            return
        tunnel = self.lines.get(parcel.peer)
        if not (isinstance(tunnel, Tunnel) and tunnel.is_for(parcel)):
            if parcel.target or parcel.kind == CLOSED:
                self._post.refuse(link, parcel)
                return
            tunnel = Tunnel(parcel.peer, {Hello: self._greet, Report: self._hear}, self._post)
        before = tunnel.link
        tunnel.take(link, parcel)
        if tunnel in self._names and tunnel.link is not before:
            machine, now = self._pool.machines[parcel.peer], time.monotonic()
            if before in self._relays:
                self._relays[before].cell.riders.discard(machine)
            if not (relay.cell.riders or relay.cell.tasks):
                relay.cell.expected, relay.due = now + self._tuning.silence, inf
            relay.cell.riders.add(machine)
            relay.cell.members.add(machine.name)
            relay.silent = [name for name in relay.silent if name != machine.name]
            self._vouch(relay, machine, now)
        if tunnel.closed.done():
            self._part(tunnel)
            self._post.refuse(link, parcel)

    # Relays

    def _open_cell(self, link: Link, opening: OpenCell) -> None:
        if old := self._named.get(name := opening.relay):
            self._drop(old)
        cell = Cell(Hello(f"the cell of {name}", "", CELL_CLASS), inf, relay=name)
        relay = self._relays[link] = self._named[name] = _Relay(link, cell)
        self._pool.cells[name] = cell
        link.closed.add_done_callback(lambda _: self._drop(relay))

    def _hear_cell(self, link: Link, report: CellReport) -> None:
        if relay := self._relays.get(link):
            cell, now = relay.cell, time.monotonic()
            self._take_load(relay, report.load, now)
            self._planner.hand_out(cell, report)
            silence = self._tuning.silence
            faded = relay.lateness - FADING * (now - cell.heard)
            relay.lateness, cell.heard = max(min(now - relay.due, silence), faded, 0.0), now
            relay.due = now + self._tuning.beat if cell.riders else inf
            cell.expected, cell.owes_report = now + silence + 2 * relay.lateness, False
            if report.outcomes:
                self.stepper.wake()

    def _take_load(self, relay: _Relay, load: CellLoad, now: float) -> None:
        cell, machines = relay.cell, self._pool.machines
        cell.take_load(load.whole, now)
        cell.speed_ratio = load.whole.speed_ratio
        for member in load.surprises:
            if machine := machines.get(member.name):
                machine.take_load(member, now)
                if not machine.tasks:  # or the planner measures its speed itself
                    machine.speed_ratio = member.speed_ratio
        if load.silent != relay.silent or load.is_draining != cell.draining:
            relay.silent, cell.draining = load.silent, load.is_draining
            for machine in relay.cell.riders:
                self._vouch(relay, machine, now)

    def _vouch(self, relay: _Relay, machine: Machine, now: float) -> None:
        is_answering = machine.name not in relay.silent
        machine.cell = relay.cell if is_answering and not relay.cell.draining else None
        self._pool.expect(machine, inf if is_answering else min(machine.expected, now))

    def _drop(self, relay: _Relay) -> None:
        """Its riders have a moment to come through their standby, unless it has been silent."""
        if self._relays.pop(relay.link, None):
            cell, now = relay.cell, time.monotonic()
            del self._named[cell.relay], self._pool.cells[cell.relay]
            relay.link.close()
            for machine in relay.cell.riders:
                machine.cell = None
                due = min(machine.expected, cell.expected, now + self._tuning.patience)
                self._pool.expect(machine, due)
            self._planner.lose(cell)
            self.stepper.wake()

    async def _watch_relays(self) -> None:
        while True:
            await asyncio.sleep(self._tuning.review_gap if self._relays else self._tuning.silence)
            now = self.stepper.keep_time()
            for relay in [relay for relay in self._relays.values() if now > relay.cell.expected]:
                if relay.is_silent(now - self._give_up) or (
                    relay.is_silent(now) and self._may_drop(now)
                ):
                    self._drop(relay)

    def _may_drop(self, now: float) -> bool:
        while self._dropped and self._dropped[0] < now - self._tuning.replacing_seconds:
            self._dropped.popleft()
        cells = sum(bool(relay.cell.riders) for relay in self._relays.values())
        if len(self._dropped) >= max(2, self._tuning.replaced_share * cells):
            return False
        self._dropped.append(now)
        return True
