"""Planning a job again, once rows that its graph took to be few have proved to be many."""

from collections.abc import Callable
from math import inf

from foresum.planner.composite.graphs import PreparedGraph, prepare_warily
from foresum.scheduler import Execution, Host
from foresum.scheduler.fragments.shaping import Misjudged
from foresum.scheduler.hosting import Replanned


class RecutExecution(Replanned):
    def __init__(
        self,
        host: Host,
        first: PreparedGraph,
        question: tuple[object, ...],
        run: Callable[[PreparedGraph], Execution],
    ) -> None:
        """`question` has the arguments of `prepare_warily`."""
        self._host, self._question, self._run, self._is_recut = host, question, run, False
        self._running = run(first)

    def step(self, now: float) -> float:
        try:
            return super().step(now)
        except Misjudged:
            if self._is_recut:
                raise
        dispatcher, self._running, self._is_recut = self._host.dispatcher, None, True
        dispatcher.note("some rows are far larger than was guessed, so it is planned again")
        for owner in dict.fromkeys(dispatcher.owners.values()):
            owner.stop()
        self._host.call("compiling", prepare_warily, self._question, self._go_on)
        return inf

    def _go_on(self, prepared: PreparedGraph) -> None:
        self._running = self._run(prepared)
