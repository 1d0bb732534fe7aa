"""Joins of the table's rows to lookups, which are small enough to go whole to every worker.

A chunk can be joined alone only if each joined row comes from exactly one of its rows. That
allows inner, semi and anti joins, and outer joins that keep the table's side.
"""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from foresum.engine import quote
from foresum.model.table import Column
from foresum.sql.cut import check_row_level
from foresum.sql.expression import TRUE, Expr, conjoin, operator
from foresum.sql.mistake import unsupported
from foresum.sql.parse import Node, place, table_key
from foresum.sql.qualify import Binding, Scope


class Lookup(NamedTuple):
    alias: str
    source: Expr
    """If it has args, it is *lateral*: its rows depend on the row that they are joined to."""
    columns: list[Column]

    @property
    def sql(self) -> str:
        names = ", ".join(quote(c.name) for c in self.columns)
        return f"{self.source.sql} AS {self.alias}({names})"


class Join(NamedTuple):
    kind: str
    lookup: Lookup
    condition: Expr

    @property
    def reads(self) -> list[Expr]:
        return [self.condition, self.lookup.source]

    @property
    def sql(self) -> str:
        if (self.kind, self.condition) == ("INNER", TRUE):  # DuckDB would loop over all pairs
            return f"CROSS JOIN {self.lookup.sql}"
        return f"{self.kind} JOIN {self.lookup.sql} ON {self.condition.sql}"


def join(
    node: Node,
    is_mirrored: bool,
    ours: list[Binding],
    lookup: Lookup,
    theirs: list[Binding],
    read: Callable[[Node], Expr],
) -> tuple[Join, list[Binding]]:
    """The join, and the columns that it offers. If mirrored, the table was written on its right."""
    kind = _kind(node, is_mirrored)
    if kind is None:
        written = node["ref_type" if node["join_type"] == "INNER" else "join_type"]
        hint = "Aggregate the table in a CTE, and join the lookup to that."
        raise unsupported(f"This {written} JOIN to the table's rows", place(node), hint)
    pairs, columns = merge(node, *((theirs, ours) if is_mirrored else (ours, theirs)))
    condition = conjoin(operator("=", *(pair[::-1] if is_mirrored else pair)) for pair in pairs)
    if node["condition"]:
        condition = check_row_level(Scope(columns, {}).qualify(read(node["condition"])), "ON")
    offered = columns[: -len(theirs)] if kind in ("SEMI", "ANTI") else columns
    return Join(kind, lookup, condition), offered


def shared_names(node: Node, left: Iterable[str], right: Iterable[str]) -> list[str]:
    """Those of its USING or, if it is NATURAL, those that both sides have."""
    if node["ref_type"] == "NATURAL":
        return sorted(set(map(table_key, left)) & set(map(table_key, right)))
    return list(node["using_columns"])


def merge(
    node: Node, left: list[Binding], right: list[Binding]
) -> tuple[list[tuple[Expr, Expr]], list[Binding]]:
    """The values that a join's USING equates, and the columns of both sides after that."""
    shared = shared_names(node, (b.name for b in left), (b.name for b in right))
    names = [Expr("name", name, at=place(node)) for name in shared]
    pairs = [(Scope(left, {}).qualify(n), Scope(right, {}).qualify(n)) for n in names]
    for name, pair in zip(shared, pairs, strict=True):
        values = {"RIGHT": pair[1], "FULL": Expr("call", "coalesce", pair)}
        left = _merged(left, name, values.get(node["join_type"], pair[0]))
        right = _merged(right, name, None)
    return pairs, left + right


def _merged(side: list[Binding], name: str, value: Expr | None) -> list[Binding]:
    """The side's own column keeps only its full name. The USING's, if given, takes its place."""
    own = Scope(side, {}).reached_by(name)[0]
    at = next(i for i, binding in enumerate(side) if binding is own)
    shown = [Binding("", own.name, value, is_using=True)] if value else []
    return [*side[:at], *shown, own._replace(is_merged=True, is_using=False), *side[at + 1 :]]


def is_inner(node: Node) -> bool:
    return node["type"] == "JOIN" and _kind(node, is_mirrored=False) == "INNER"


def is_by_row(node: Node, is_mirrored: bool, lookup: Node) -> bool:
    """Whether `join` can make this join."""
    return _kind(node, is_mirrored) is not None and lookup["type"] != "JOIN"


def _kind(node: Node, is_mirrored: bool) -> str | None:
    """What it is with the table on the left, if the table's rows can be joined one by one."""
    if node["ref_type"] not in ("REGULAR", "NATURAL", "CROSS") or node["alias"]:
        return None
    if is_mirrored:
        return {"INNER": "INNER", "RIGHT": "LEFT"}.get(node["join_type"])
    return node["join_type"] if node["join_type"] in ("INNER", "LEFT", "SEMI", "ANTI") else None
