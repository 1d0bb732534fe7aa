"""A CTE has the same rows in each of its uses, though a stage takes a copy of it.

Ties go by the columns that are read, and one stage may read fewer than the whole query. So they
are broken in place, as soon as the CTE reads no large table.
"""

from foresum.sql.drafting import Drafter, may_tie
from foresum.sql.parse import Node, walk
from foresum.sql.ties import break_ties
from foresum.sql.unread import unread_columns


class Reused:
    """The `parts` of the `whole` query that may be read more than once."""

    def __init__(self, drafter: Drafter, whole: Node, parts: list[Node]) -> None:
        self._drafter, self._whole, self._parts = drafter, whole, parts
        self._settled: dict[int, Node] = {}
        self._settled |= self._finished()  # the intake has seen to these

    def break_ties(self) -> None:
        if finished := self._finished():
            unread = unread_columns(self._drafter, self._whole)
            for key, query in finished.items():
                break_ties(self._drafter, query, unread.get(key, frozenset()))
            self._settled |= finished

    def _finished(self) -> dict[int, Node]:
        queries = {id(node): node for node in walk({"parts": self._parts}) if "cte_map" in node}
        return {
            key: query
            for key, query in queries.items()
            if key not in self._settled and may_tie(query) and not self._drafter.reads_large(query)
        }
