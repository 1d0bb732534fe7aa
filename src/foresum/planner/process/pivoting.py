"""Running a query whose graph can be planned only once a PIVOT's values have been found."""

from collections.abc import Callable

from foresum.model.errors import QueryError
from foresum.model.snapshot import Answer
from foresum.planner.composite.graphs import PreparedGraph, prepare_graph
from foresum.scheduler import Execution, Host
from foresum.scheduler.hosting import Replanned
from foresum.sql.syntax.pivot import Values


class PivotExecution(Replanned):
    def __init__(
        self,
        host: Host,
        first: PreparedGraph,
        question: tuple[object, ...],
        run_list: Callable[[PreparedGraph, Callable[[Answer], None]], Execution],
        run_query: Callable[[PreparedGraph], Execution],
        small_bytes: int,
    ) -> None:
        """`question` has the arguments of `prepare_graph` that come before the values."""
        self._host, self._question, self._known = host, question, list[Values]()
        self._run_list, self._run_query, self._small_bytes = run_list, run_query, small_bytes
        self._running = run_list(first, self._take)

    def _take(self, answer: Answer) -> None:
        if answer.pages:
            raise QueryError("The values of this PIVOT are too long to be the names of columns.")
        self._known.append(answer.cells[0].to_pylist())
        self._running = None
        args = *self._question, self._known, self._small_bytes
        self._host.call("compiling", prepare_graph, args, self._go_on)

    def _go_on(self, prepared: PreparedGraph) -> None:
        if prepared.lists_values:
            self._running = self._run_list(prepared, self._take)
        else:
            self._running = self._run_query(prepared)
