"""The relay of a cell, which stands between its members and every planner.

Nobody appoints a relay: a worker becomes one when members enrol with it, and stops when the last
has left. It passes on their tunnels' parcels, and runs a `Scheduler` for the work that planners
delegate. It holds nothing that cannot be sent or made again.
"""

import asyncio
import logging
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from foresum.model.messages.cells import CellOutcome, CellReport, Delegation, Enrol, OpenCell, Reach
from foresum.model.messages.tasks import Assign, Forget, Report, ShardRead
from foresum.model.tuning import Tuning
from foresum.planner.cells.scheduler import Client, Scheduler
from foresum.planner.outlet import WorkerOrder
from foresum.planner.shards.reads import CROWD
from foresum.planner.stepping import Stepper
from foresum.system import Background
from foresum.wire import Handlers, Link, keep
from foresum.wire.tunnel import CLOSED, Parcel, Post
from foresum.worker.network.reporting import Reporter

NEEDS_WAITED = 8
"""A job in a crowd should wait at least so many times its need, for those that need less."""
log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Planner:
    link: Link
    client: Client
    reporter: Reporter
    riders: dict[str, Parcel] = field(default_factory=dict)
    """By member, the parcel that closes its tunnel if the member is lost."""


class Relay:
    def __init__(
        self, name: str, tuning: Tuning, tls: ssl.SSLContext | None, on_idle: Callable[[], None]
    ) -> None:
        self._name, self._tuning, self._tls, self._post = name, tuning, tls, Post()
        self._scheduler = Scheduler(self, time.monotonic, tuning)
        self._members: dict[str, Link] = {}
        self._names: dict[Link, str] = {}
        self._planners: dict[str, _Planner] = {}
        self._dialled, self._background = set[str](), Background()
        self._on_idle, self._logged = on_idle, set[str]()
        self.handlers: Handlers = {Enrol: self._enrol, Report: self._hear, Parcel: self._pass_up}

    @property
    def is_idle(self) -> bool:
        return not self._scheduler.jobs

    def drain(self) -> None:
        """It finishes the jobs that it has, and its members turn to their standby."""
        self._scheduler.is_draining = True
        self._tell_reach()
        for planner in self._planners.values():
            planner.reporter.hasten(0.0)

    def close(self) -> None:
        self._background.cancel()
        self._dialled.clear()

    def to_worker(self, name: str, message: WorkerOrder) -> None:
        (link := self._members[name]).gather(message)
        if delay := self._delay_of(name, message):
            link.flush_within(delay)
        else:
            link.flush_soon()

    def _delay_of(self, name: str, order: WorkerOrder) -> float:
        """Writes take most of a busy relay's core. So in a crowd, what can wait shares one."""
        if self._scheduler.crowd() < self._tuning.planner.relay_crowd:
            return 0.0
        if isinstance(order, Assign):
            is_long = isinstance(order.task, ShardRead) and not order.task.digest
            is_queued = is_long and self._scheduler.pool.machines[name].users >= CROWD
            return min(NEEDS_WAITED * order.need, self._tuning.cells.beat / 2) if is_queued else 0.0
        return self._tuning.cells.beat if isinstance(order, Forget) else 0.0

    # Members

    def _enrol(self, link: Link, enrolment: Enrol) -> None:
        if link not in self._names:
            if old := self._members.get(name := enrolment.hello.name):
                self._part(old)
            if not self._members:
                self._stepper = Stepper(self._step, self._scheduler.pool, self._members)
                self._background.start(self._stepper.run())
            self._members[name], self._names[link] = link, name
            link.closed.add_done_callback(lambda _: self._part(link))
            self._scheduler.pool.join(enrolment.hello, time.monotonic())
            link.probe_after()
            link.send(self._reach())
        for address in sorted({*enrolment.planners} - self._dialled):
            handlers: Handlers = {
                Parcel: partial(self._pass_down, address),
                Delegation: partial(self._schedule, address),
            }
            kept = keep(address, handlers, self._tls, partial(self._serve, address))
            self._background.start(kept)
            self._dialled.add(address)

    def _part(self, link: Link) -> None:
        if name := self._names.pop(link, None):
            self._scheduler.leave(name)
            self._members.pop(name).close()
            for planner in self._planners.values():
                if last := planner.riders.pop(name, None):
                    planner.link.send(last)
            self._stepper.wake()
            if not self._members:
                self.close()

    def _hear(self, link: Link, report: Report) -> None:
        if name := self._names.get(link):
            self._scheduler.hear(name, report)
            if report.outcomes:
                self._stepper.wake()

    def _pass_up(self, link: Link, parcel: Parcel) -> None:
        """A parcel with no route says that the member's tunnel has moved to another relay."""
        if (name := self._names.get(link)) and (planner := self._planners.get(parcel.peer)):
            if not parcel.route:
                planner.riders.pop(name, None)
                return
            if name not in planner.riders:
                planner.reporter.hasten(0.0)
            planner.riders[name] = replace(parcel, peer=name, kind=CLOSED, body=b"")
            self._post.send(planner.link, replace(parcel, peer=name))

    def _log_riders(self) -> None:
        riders = set[str]().union(*(planner.riders for planner in self._planners.values()))
        if riders != self._logged:
            log.info("relays for %d workers", len(riders), extra={"riders": sorted(riders)})
            self._logged = riders

    def _reach(self) -> Reach:
        return Reach(list(self._planners), self._scheduler.is_draining)

    def _tell_reach(self) -> None:
        for link in self._members.values():
            link.send(self._reach())

    # Planners

    async def _serve(self, address: str, link: Link) -> None:
        def report(outcomes: list[CellOutcome]) -> CellReport | None:
            self._log_riders()
            is_due = outcomes or planner.riders or client.jobs or client.spent
            return self._scheduler.report(client, outcomes) if is_due else None

        link.make_trunk()
        link.send(OpenCell(self._name))
        reporter = Reporter(link, report, lambda: True, self._tuning.cells.beat)
        client: Client = Client(reporter.add)
        planner = self._planners[address] = _Planner(link, client, reporter)
        self._tell_reach()
        try:
            await asyncio.shield(link.closed)
        finally:
            del self._planners[address]
            self._log_riders()
            self._tell_reach()
            self._scheduler.dismiss(client)
            self._on_idle()

    def _pass_down(self, address: str, link: Link, parcel: Parcel) -> None:
        if member := self._members.get(parcel.peer):
            self._post.send(member, replace(parcel, peer=address))
        else:
            self._post.refuse(link, parcel)

    def _schedule(self, address: str, _: Link, delegation: Delegation) -> None:
        if planner := self._planners.get(address):
            self._scheduler.receive(planner.client, delegation)
            self._stepper.wake()
            if self.is_idle:
                self._on_idle()

    def _step(self) -> float:
        """After a bug its jobs cannot be trusted, so their planners are made to take them back."""
        try:
            return self._scheduler.step()
        except Exception:
            log.exception("the scheduler failed")
            for planner in self._planners.values():
                planner.link.close()
            return time.monotonic() + self._tuning.cells.beat
