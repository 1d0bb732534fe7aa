"""Planning a job again, once rows that its graph took to be few have proved to be many."""

from collections.abc import Callable
from math import inf

from foresum.compiler.fragments.cutter import SMALL_BYTES
from foresum.planner.composite.graphs import PreparedGraph, as_last_resort, prepare_warily
from foresum.scheduler import Execution, Host
from foresum.scheduler.fragments.shaping import Misjudged, Unwieldy
from foresum.scheduler.hosting import Replanned


class RecutExecution(Replanned):
    def __init__(
        self,
        host: Host,
        first: PreparedGraph,
        question: tuple[object, ...],
        run: Callable[[PreparedGraph, int], Execution],
    ) -> None:
        """`question` has the arguments of `prepare_warily`. `run` is told the `small_bytes`."""
        self._host, self._question, self._run, self._first = host, question, run, first
        self._refusal: Misjudged | None = None
        self._running = run(first, SMALL_BYTES)

    def step(self, now: float) -> float:
        try:
            return super().step(now)
        except Misjudged as refusal:
            if self._refusal:
                raise
            self._refusal = refusal
        dispatcher, self._running = self._host.dispatcher, None
        dispatcher.note("some rows are far larger than was guessed, so it is planned again")
        dispatcher.stop()
        self._host.call("compiling", prepare_warily, self._question, self._go_on)
        return inf

    def _go_on(self, prepared: PreparedGraph) -> None:
        # The graph that lists a PIVOT's values tells nothing of the one that follows it.
        is_same = prepared.graph == as_last_resort(self._first.graph) and not prepared.lists_values
        if self._refusal and is_same and not isinstance(self._refusal, Unwieldy):
            raise self._refusal
        self._running = self._run(prepared, 0)
