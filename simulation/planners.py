"""A planner: the real process, with executors that compute in this one and take virtual time."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from types import SimpleNamespace
from typing import Any, cast

from msgspec import json

from foresum.model.config import Config, Member
from foresum.model.errors import Fenced
from foresum.model.messages.cells import CellReport
from foresum.model.messages.control import Conclude, Publish
from foresum.model.messages.tasks import Report
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.planner.process import sending
from foresum.planner.process.server import PlannerProcess
from foresum.system import TICK
from foresum.wire import Link
from simulation.checker import Checker
from simulation.network import Network, Process
from simulation.workload import Workload
from simulation.world import Act, Details, this_node


class Preloaded(PlannerProcess):
    async def load(self, table: str, synopsis: str | None) -> tuple[Table, Synopsis | None]:
        load = this_node().load
        return load.table, load.synopsis


class PlannerNode(Process):
    def __init__(
        self,
        network: Network,
        config: Config,
        member: Member,
        number: int,
        load: Workload,
        checker: Checker,
    ) -> None:
        super().__init__(network, f"{member.name}.p{number}", member.name)
        self.load, self.checker = load, checker
        self.slow_until = self.frozen_until = 0.0
        """No computation ends before the first, and no thread runs before the second."""
        self.within(self._boot, config, member, number)

    def start(self, _: object, __: float, function: Act, *args: object, **___: object) -> object:
        """As `Executors.start`, for a call that comes with its limit of time."""

        def end() -> None:
            if not result.done():
                result.set_exception(error) if error else result.set_result(value)

        result, value, error = self.create_future(), None, None
        try:
            value = function(self.load.engine, *args)
        except Exception as failure:
            error = failure
        self.call_later(self.computing_time(), end)
        began = self.world.now
        return SimpleNamespace(
            result=result, cancel=result.cancel, sent=0, cpu_so_far=lambda: self.world.now - began
        )

    def computing_time(self) -> float:
        """Of the computation that has just been made."""
        return self.world.latency() + max(0.0, self.slow_until - self.world.now)

    def sent(self, message: object) -> None:
        if isinstance(message, Publish | Conclude):
            self.world.check(self.checker.proposed, message)

    def heard(self, message: object) -> None:
        if isinstance(message, Report | CellReport) and message.outcomes:
            self.world.check(self.checker.reported, self.planner, message)

    def take(self, act: Act, details: Details) -> None:
        super().take(act, details)
        if self.is_alive:
            self.checker.inspect(self.planner)

    def freeze(self, seconds: float) -> None:
        self.frozen_until = max(self.frozen_until, self.world.now + seconds)
        self.pause(seconds)

    def _boot(self, config: Config, member: Member, number: int) -> None:
        process = self.process = Preloaded(config, cast(Any, self))
        self.planner = process._planner
        running = self.create_task(process.run(member, number))
        running.add_done_callback(lambda _: self.world.after(0.0, None, self.kill))


@asynccontextmanager
async def child(*command: str, **_: object) -> AsyncIterator[object]:
    """Starts the planner that a supervisor's command names, and passes on its ticks."""
    owner, ticks = this_node(), asyncio.StreamReader()
    planner: PlannerNode = owner.spawn(*json.decode(command[-2], type=tuple[Any, Member, int])[1:])

    def tick() -> None:
        if not planner.is_alive:
            ticks.feed_eof()
            return
        if owner.world.now >= planner.frozen_until:
            ticks.feed_data(b".")
        owner.later(TICK, tick)

    tick()
    try:
        yield SimpleNamespace(stdout=ticks, pid=0, returncode=-9)
    finally:
        owner.world.after(0.0, None, planner.kill)


async def publish(link: Link, order: Publish, is_wanted: Callable[[], bool]) -> None:
    node: PlannerNode = this_node()
    try:
        await sending.publish(link, order, is_wanted)
    except Fenced:
        node.world.note("an owner was fenced", node.name, order.manifest.job, order.epoch)
        raise
    node.world.check(node.checker.acknowledged, order.manifest.job, order.manifest.version)
