"""A planner's end of its workers' links."""

from foresum.coordinator.planners.outbox import Outbox
from foresum.model.config import Config
from foresum.model.groups import Delegation, GroupReport
from foresum.model.machine import Hello
from foresum.model.tasks import Assign, Merge, Probe, Read, Report
from foresum.planner import Planner
from foresum.planner.outlet import WorkerOrder
from foresum.planner.stepping import Stepper
from foresum.wire import Handlers, Link


class Hub:
    def __init__(self, planner: Planner, config: Config) -> None:
        outbox = Outbox(config.planners, config.tuning.planner)
        self._planner, self._pool, self._outbox = planner, planner.pool, outbox
        self.lines: dict[str, Link] = {}
        self._names: dict[Link, str] = {}
        self.stepper = Stepper(planner.step, planner.pool, self.lines)
        self.handlers: Handlers = {
            Hello: self._greet,
            Report: self._hear,
            GroupReport: self._hear_group,
        }

    async def run(self) -> None:
        await self.stepper.run()

    def send(self, name: str, message: WorkerOrder) -> None:
        order = message.order if isinstance(message, Delegation) else message
        is_read = isinstance(order, Assign) and isinstance(order.task, Read | Probe | Merge)
        self._outbox.send(self.lines[name], message, is_urgent=is_read)

    def _greet(self, line: Link, hello: Hello) -> None:
        if old := self.lines.get(hello.name):
            self._part(old)
            old.close()
        self.lines[hello.name], self._names[line] = line, hello.name
        line.closed.add_done_callback(lambda _: self._part(line))
        self._planner.join(hello)
        self.stepper.wake()

    def _part(self, line: Link) -> None:
        if name := self._names.pop(line, None):
            self._planner.leave(name)
            del self.lines[name]
            self.stepper.wake()

    def _hear(self, line: Link, report: Report) -> None:
        if name := self._names.get(line):
            self._planner.hear(name, report)
            if report.outcomes:
                self.stepper.wake()

    def _hear_group(self, link: Link, report: GroupReport) -> None:
        if link in self._names:
            self._planner.hear_group(report)
            if report.outcomes:
                self.stepper.wake()
