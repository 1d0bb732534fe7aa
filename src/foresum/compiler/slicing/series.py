"""What tells which rows a series can have.

Every row of a series is a headline row, so a slice must show that it has missed none. It can if
each key is a function of one stored column, as that column's summaries and filter then list them.
It also can if its key comes from a list that the query generates.
"""

from collections.abc import Container
from typing import NamedTuple

from foresum.compiler.expressions import Expr
from foresum.compiler.printer import to_sql
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Join,
    Project,
    Scan,
    Shared,
    Tree,
    Unnest,
    Values,
)

PADDED = {"LEFT": [1], "SINGLE": [1], "RIGHT": [0], "FULL": [0, 1]}


class Origin(NamedTuple):
    """Every value of a group key is `key` of some row of a table that meets the `conditions`."""

    table: str
    column: str
    key: str
    conditions: list[str]
    """These two are SQL in which that column has another name."""


class Tracer:
    """Follows values back to where they were read. It loses one that an outer join may pad."""

    def __init__(self, tree: Tree, large: Container[str]) -> None:
        self._tree, self._sources, self._padded = tree, dict[Expr, Expr](), set[Expr]()
        self._stored, self._conditions = dict[Expr, tuple[str, str]](), list[Expr]()
        for rel in tree.walk():
            match rel:
                case Scan() if rel.table in large:
                    self._stored |= {column: (rel.table, own) for column, own in rel.names.items()}
                case Project():
                    self._sources |= {column: x for column, x in rel.items.items() if column != x}
                case Shared():
                    self._sources |= rel.names
                case Aggregate(keys=[_, *_], sets=None):
                    picks = ((c, x) for c, x in rel.calls.items() if x.name in ("min", "max"))
                    self._sources |= {
                        c: x.args[0] for c, x in picks if not (x.filter or x.args[1:])
                    }
                case Aggregate():
                    self._padded.update(rel.keys)
                case Filter(inputs=[Scan()]):
                    self._conditions += rel.conditions
                case Join():
                    self._padded.update(*(rel.inputs[n].columns for n in PADDED.get(rel.kind, ())))

    def origin_of(self, key: Expr, name: str) -> Origin | None:
        """Its SQL calls the column `t."name"`."""
        columns = _columns_of(value := self._traced(key))
        if len(columns) != 1 or (column := min(columns, key=str)) not in self._stored:
            return None
        named = {column: Expr(f't."{name}"', column.type)}
        own = [x.given(named).sql for x in self._conditions if _columns_of(x) == columns]
        return Origin(*self._stored[column], value.given(named).sql, own)

    def count_of(self, keys: list[Expr]) -> str:
        """Gives SQL for the most groups there can be, if the keys come from a generated list."""
        values = {self._tree.fresh(key.type): self._traced(key) for key in keys}
        needed = set[Expr]().union(*map(_columns_of, values.values()))
        for rel in self._tree.walk() if len(keys) == len(needed) == 1 else ():
            is_generated = not any(isinstance(each, Scan | Shared) for each in rel.walk())
            if isinstance(rel, Unnest | Values) and is_generated and needed <= {*rel.columns}:
                listed = to_sql(Project([rel], values))
                return f"SELECT count(*) FROM (SELECT DISTINCT * FROM ({listed}))"
        return ""

    def _traced(self, x: Expr) -> Expr:
        """Two columns may come from one, as its least and greatest do, so it follows only one."""
        while len(columns := _columns_of(x)) == 1:
            if (column := columns.pop()) in self._padded:
                return Expr("padded", x.type, name="column")
            if column not in self._sources or x.outgrows({column: self._sources[column]}):
                break
            x = x.given({column: self._sources[column]})
        return x


def _columns_of(x: Expr) -> set[Expr]:
    return {part for part in x.walk() if part.is_column}
