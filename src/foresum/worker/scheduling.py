"""The sockets and the clock around a `Scheduler`, on a worker that a planner has appointed.

It lasts as long as the appointment and the planner's link. Its links to the members go with it, and
so does all the work that it gave them.
"""

import asyncio
import logging
import ssl
import time
from functools import partial
from itertools import count
from math import inf

from foresum.model.groups import Delegation, GroupOutcome, Lead, Roster
from foresum.model.machine import Hello
from foresum.model.tasks import Report
from foresum.model.tuning import Tuning
from foresum.planner.outlet import WorkerOrder
from foresum.planner.scheduler import Scheduler
from foresum.planner.stepping import Stepper
from foresum.wire import Handlers, Link, keep
from foresum.worker.links import BUSY_BEAT, Reporter

_appointments = count(1)
log = logging.getLogger(__name__)


class Appointment:
    def __init__(
        self, planner: Link, group: int, tuning: Tuning, tls: ssl.SSLContext | None
    ) -> None:
        self.group, self._tls, self._number = group, tls, next(_appointments)
        self._scheduler = scheduler = Scheduler(self, time.monotonic, tuning)
        self._planner = planner
        self._links: dict[str, Link] = {}
        self._dialling: dict[Hello, asyncio.Task[None]] = {}
        report = partial(scheduler.report, group)
        self._reporter = Reporter(planner, report, lambda: scheduler.is_busy)
        self._stepper = Stepper(self._step, scheduler.pool, self._links)
        self._pulse = asyncio.create_task(self._stepper.run())

    @property
    def is_idle(self) -> bool:
        return not self._scheduler.jobs

    def enrol(self, roster: Roster) -> None:
        self._note("schedules for a group", [hello.name for hello in roster.members])
        for hello in [hello for hello in self._dialling if hello not in roster.members]:
            self._dialling.pop(hello).cancel()
        for hello in [hello for hello in roster.members if hello not in self._dialling]:
            handlers: Handlers = {Report: partial(self._hear, hello)}
            kept = keep(hello.address, handlers, self._tls, partial(self._lead, hello.name))
            self._dialling[hello] = asyncio.create_task(kept)

    def receive(self, delegation: Delegation) -> None:
        self._scheduler.receive(delegation)
        self._reporter.hasten(BUSY_BEAT)
        self._stepper.wake()

    def end(self) -> None:
        self._note("no longer schedules for a group", [])
        self._reporter.close()
        for task in (self._pulse, *self._dialling.values()):
            task.cancel()

    def to_worker(self, name: str, message: WorkerOrder) -> None:
        self._links[name].send(message)

    def to_planner(self, outcome: GroupOutcome) -> None:
        self._reporter.add(outcome)

    def _note(self, what: str, members: list[str]) -> None:
        log.info(what, extra={"appointment": self._number, "members": members})

    def _step(self) -> float:
        """After a bug its state cannot be trusted, so the planner is made to replace it."""
        try:
            return self._scheduler.step()
        except Exception:
            log.exception("the scheduler failed")
            self._planner.close()
            return inf

    async def _lead(self, name: str, link: Link) -> None:
        self._part(name)
        self._links[name] = link
        link.send(Lead())
        try:
            await asyncio.shield(link.closed)
        finally:
            if self._links.get(name) is link:
                self._part(name)

    def _part(self, name: str) -> None:
        if name in self._links:
            self._scheduler.leave(name)
            self._links.pop(name).close()
            self._stepper.wake()

    def _hear(self, hello: Hello, link: Link, report: Report) -> None:
        if self._links.get(hello.name) is link:
            if hello.name not in self._scheduler.pool.machines:
                self._reporter.hasten(BUSY_BEAT)
            self._scheduler.hear(hello, report)
            if report.outcomes:
                self._stepper.wake()
