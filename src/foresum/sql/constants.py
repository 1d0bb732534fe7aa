"""Earlier stages' results are written into a stage as constants, wherever that means the same.

Summaries, rollups, the layout and the kernel all judge a comparison with a constant, and few of
them one with a lookup. So a scalar subquery becomes its value, a short one after IN a list, and a
joined result of one row gives its values to the filter.
"""

from collections.abc import Iterator, Set
from contextlib import suppress

from foresum.engine import literal
from foresum.model.errors import QueryError
from foresum.model.types import INTEGERS
from foresum.sql.drafting import Drafter, become, clauses, is_subquery, outermost
from foresum.sql.join import shared_names
from foresum.sql.parse import Node, children, table_key, walk

LONGEST_LIST = 1000
_WRITTEN_OUT = ("VARCHAR", "BOOLEAN", "FLOAT", "DOUBLE", "DECIMAL", "DATE", "TIME", "INTERVAL")
"""The types that come back the same from their text, besides the integers."""


class Constants:
    def __init__(self, drafter: Drafter, stages: Set[str], awaited: Set[str]) -> None:
        """Of these stages, some are `awaited`. A scalar that needs one is written as null."""
        self._drafter, self._stages, self._awaited = drafter, stages, awaited

    def write_into(self, query: Node) -> None:
        sources: dict[int, Node] = {}
        for node in walk(query):
            if node.get("type") == "SELECT_NODE":
                own = outermost({"from": node["from_table"], "rest": clauses(node)}, is_subquery)
                sources |= {id(each): node["from_table"] for each in own}
                for join, source in list(_joined(node["from_table"])):
                    self._row(node, join, source)
            elif is_subquery(node) and self._is_of_results(node["subquery"]["node"]):
                is_list, rows = node["subquery_type"] == "ANY", sources.get(id(node))
                constant = self._list(node, rows) if is_list else self._value(node)
                if constant:
                    become(node, constant | {"alias": node["alias"]})

    def _is_of_results(self, query: Node) -> bool:
        drafter = self._drafter
        reads_any = not self._stages.isdisjoint(drafter.lookups_of(query))
        return reads_any and not drafter.reads_large(query) and drafter.binds(query)

    def _is_awaited(self, node: Node) -> bool:
        return not self._awaited.isdisjoint(self._drafter.lookups_of(node))

    def _value(self, value: Node, source: Node | None = None) -> Node | None:
        drafter, source = self._drafter, source or self._drafter.source("(SELECT 1)")
        (column,) = drafter.columns(drafter.query("SELECT _0 FROM _1", value, source))
        if column.type.endswith("]") or not column.type.startswith((*_WRITTEN_OUT, *INTEGERS)):
            return None
        as_text = drafter.query("SELECT CAST(_0 AS VARCHAR) FROM _1", value, source)
        text = None if self._is_awaited(as_text) else drafter.run(as_text)[0][0].as_py()
        return drafter.value(f"CAST({_constant(text, column.type)} AS {column.type})")

    def _may_be_json(self, value: Node, source: Node | None) -> bool:
        """DuckDB compares JSON with a subquery's values by other rules than with a list's."""
        drafter = self._drafter
        with suppress(QueryError):  # it uses an alias, or an outer query's column
            if source:
                columns = drafter.columns(drafter.query("SELECT _0 FROM _1", value, source))
                return any(column.type == "JSON" for column in columns)
        return True

    def _list(self, subquery: Node, source: Node | None) -> Node | None:
        drafter, inner = self._drafter, subquery["subquery"]["node"]
        first, *others = drafter.columns(inner)
        is_plain = first.type in (*INTEGERS, "VARCHAR", "DATE") and not others
        if (
            subquery["comparison_type"] != "COMPARE_EQUAL"
            or not is_plain
            or self._is_awaited(inner)
            or self._may_be_json(subquery["child"], source)
        ):
            return None
        listing = f"SELECT DISTINCT v::VARCHAR FROM _0 AS r(v) ORDER BY 1 LIMIT {LONGEST_LIST + 1}"
        texts = drafter.run(drafter.query(listing, inner))[0].to_pylist()
        if not 0 < len(texts) <= LONGEST_LIST or any("\0" in (text or "") for text in texts):
            return None
        items = (_constant(text, first.type) for text in texts)
        items = (f"CAST({item} AS DATE)" for item in items) if first.type == "DATE" else items
        return drafter.value(f"_0 IN ({', '.join(items)})", subquery["child"])

    def _row(self, select: Node, join: Node, source: Node) -> None:
        """The join itself goes, if nothing else needs it."""
        drafter = self._drafter
        alone = drafter.query("FROM _0", source)
        if not self._is_of_results(alone) or self._is_awaited(alone):
            return
        if len(drafter.run(drafter.query("FROM _0 LIMIT 2", source))) != 1:
            return
        alias, names = (
            table_key(source["alias"]),
            {table_key(c.name) for c in drafter.columns(alone)},
        )

        joins = [node for node in walk(select["from_table"]) if node.get("type") == "JOIN"]
        merged = {table_key(name) for each in joins for name in shared_names(each, names, names)}

        def is_ours(node: Node) -> bool:
            *path, name = map(table_key, node.get("column_names") or [""])
            return name in names and (path == [alias] or not (path or name in merged))

        where = {"where": select["where_clause"]}
        if not any(outermost(where, lambda node: node.get("class") == "LAMBDA")):
            for use in list(outermost(where, is_ours)):
                become(use, self._value(use, source) or use)
        is_used = any(
            node.get("class") == "STAR" or {alias, *names} & set(map(table_key, _names(node)))
            for node in _apart_from(select, source)
        )
        others = [join.get(side) for side in ("left", "right") if join.get(side) is not source]
        if len(others) == 1 and not (is_used or join["condition"]):
            become(join, others[0] or {})


def _joined(source: Node) -> Iterator[tuple[Node, Node]]:
    """Each subquery that only plain inner joins lead to, with its join."""
    is_plain = source["type"] == "JOIN" and source["ref_type"] in ("REGULAR", "CROSS")
    if is_plain and source["join_type"] == "INNER" and not source["using_columns"]:
        for side in ("left", "right"):
            yield from _joined(source[side])
        yield from [
            (source, source[s]) for s in ("left", "right") if source[s]["type"] == "SUBQUERY"
        ]


def _apart_from(node: Node, source: Node) -> Iterator[Node]:
    if node is not source:
        yield node
        for child in children(node):
            yield from _apart_from(child, source)


def _names(node: Node) -> list[str]:
    return list(node.get("column_names", ()))


def _constant(text: str | None, kind: str) -> str:
    if text is None:
        return "NULL"
    if kind in INTEGERS:
        return text
    return " || chr(0) || ".join(map(literal, text.split("\0")))
