"""Counting the edges of a series, whose graph can be planned only once a slice has shown them."""

from collections.abc import Callable

from foresum.compiler.slicing import Core
from foresum.planner.composite.graphs import PreparedGraph, prepare_edges
from foresum.scheduler import Execution, Host
from foresum.scheduler.hosting import Replanned


class EdgeExecution(Replanned):
    def __init__(
        self,
        host: Host,
        question: tuple[object, ...],
        core: Core,
        run: Callable[[PreparedGraph], Execution | None],
    ) -> None:
        """`question` has the arguments of `prepare_edges` that come before the core."""
        self._run = run
        host.call("compiling", prepare_edges, (*question, core), self._go_on)

    def _go_on(self, prepared: PreparedGraph) -> None:
        self._running = self._run(prepared)
