"""Earlier stages' results are written into a stage as constants, wherever that means the same.

Summaries, rollups, shards and the kernel all judge a comparison with a constant, and few of
them one with a lookup. So a scalar subquery becomes its value, a short one after IN a list, and a
joined result of one row its values.
"""

from collections.abc import Callable, Set
from dataclasses import replace

import pyarrow as pa

from foresum.compiler.determinism.serial import serial_sql
from foresum.compiler.expressions import Expr, constant, slots
from foresum.compiler.printer import subquery_sql
from foresum.compiler.tree import Filter, Join, Rel, Subquery, Tree, adding, outer_columns
from foresum.engine import literal
from foresum.model.sql.types import INTEGERS

LONGEST_LIST = 1000

_WRITTEN_OUT = ("VARCHAR", "BOOLEAN", "FLOAT", "DOUBLE", "DECIMAL", "DATE", "TIME", "INTERVAL")
"""The types that come back the same from their text, besides the integers."""


class Constants:
    def __init__(
        self, tree: Tree, run: Callable[[str], pa.Table], stages: Set[str], awaited: Set[str]
    ) -> None:
        """Of these stages, some are `awaited`. A scalar that needs one is written as null."""
        self._tree, self._run, self._stages, self._awaited = tree, run, stages, awaited

    def put(self, tree: Tree) -> Tree:
        return replace(tree, root=tree.root.rewritten(self._rule))

    def _rule(self, rel: Rel) -> Rel:
        if isinstance(rel, Subquery) and self._is_of_results(rel.inputs[1]):
            value = self._scalar(rel) if rel.value else self._list(rel)
            return adding(rel.inputs[0], {rel.column: value}) if value else rel
        if isinstance(rel, Join) and rel.kind == "INNER" and not (rel.is_asof or rel.is_lateral):
            for rows, result in (rel.inputs, rel.inputs[::-1]):
                if self._is_of_results(result) and (values := self._row(result)):
                    joined = adding(rows, values)
                    return Filter([joined], rel.conditions) if rel.conditions else joined
        return rel

    def _is_of_results(self, rel: Rel) -> bool:
        reads_any = not self._stages.isdisjoint(self._tree.tables_in(rel))
        return reads_any and not (self._tree.reads_large(rel) or outer_columns(rel))

    def _source(self, rel: Rel) -> str | None:
        """Its SQL, unless it needs a result that is awaited."""
        is_known = self._awaited.isdisjoint(self._tree.tables_in(rel))
        return f"({serial_sql(self._tree, rel)})" if is_known else None

    def _scalar(self, rel: Subquery) -> Expr | None:
        if not _can_be_written(rel.column):
            return None
        if not (source := self._source(rel.inputs[1])):
            return _typed(None, rel.column.type)
        text = self._run(f"SELECT {subquery_sql(rel, source)}::VARCHAR")[0][0].as_py()
        return _typed(text, rel.column.type)

    def _list(self, rel: Subquery) -> Expr | None:
        """DuckDB compares JSON with a subquery's values by other rules than with a list's."""
        if len(rel.tests) != 1 or not (source := self._source(rel.inputs[1])):
            return None
        ((x, operator, item),) = rel.tests
        if operator != "=" or x.type == "JSON" or item.type not in (*INTEGERS, "VARCHAR", "DATE"):
            return None
        sql = f"SELECT DISTINCT ({item.sql})::VARCHAR FROM {source} ORDER BY 1"
        texts = self._run(f"{sql} LIMIT {LONGEST_LIST + 1}")[0].to_pylist()
        if not 0 < len(texts) <= LONGEST_LIST or any("\0" in (text or "") for text in texts):
            return None
        write = _typed if item.type == "DATE" else _literal
        items = [write(text, item.type) for text in texts]
        return Expr(f"({{}} IN ({slots(items)}))", "BOOLEAN", (x, *items), "IN")

    def _row(self, rel: Rel) -> dict[Expr, Expr]:
        """The value of each column, if the relation has one row and all of it can be written."""
        columns = rel.columns
        if not (columns and all(map(_can_be_written, columns)) and (source := self._source(rel))):
            return {}
        rows = self._run(
            f"SELECT {', '.join(f'{c}::VARCHAR' for c in columns)} FROM {source} LIMIT 2"
        )
        pairs = zip(columns, rows.columns, strict=True)
        return {c: _typed(texts[0].as_py(), c.type) for c, texts in pairs if len(rows) == 1}


def _can_be_written(x: Expr) -> bool:
    return x.type.startswith((*_WRITTEN_OUT, *INTEGERS)) and not x.type.endswith("]")


def _typed(text: str | None, type: str) -> Expr:
    return Expr(f"CAST({{}} AS {type})", type, (_literal(text, type),), "cast")


def _literal(text: str | None, type: str) -> Expr:
    if text is None or type in INTEGERS:
        return constant(text or "NULL", type)
    return constant(" || chr(0) || ".join(map(literal, text.split("\0"))), type)
