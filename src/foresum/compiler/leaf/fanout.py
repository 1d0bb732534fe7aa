"""The most rows of a lookup that one row of the table can be joined to.

Bounds widen with it, so it is counted from the lookup itself. Rows that match together agree on
each key that the join equates, in the type in which DuckDB compares it. If the join also puts a
value between two of the lookup's columns, their ranges overlap, and a sweep finds how many can.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from foresum.compiler.leaf.joins import Join
from foresum.model.sql.types import INTEGERS
from foresum.sql.expressions.expression import BETWEEN, Expr, conjuncts, operator
from foresum.sql.pruning.probe import MIRRORS

Types = Callable[[list[str]], list[str]]
"""Gives the types of some expressions over the joined rows."""


class Comparison(NamedTuple):
    """`theirs symbol ours`, where only the first reads the lookup."""

    theirs: Expr
    symbol: str
    ours: Expr


def most_matches_sql(join: Join, where: Sequence[Expr], types: Types, casts: bool) -> str:
    """A query for that number. It gives null if no row can match."""
    alias = join.lookup.alias
    conditions = [join.condition, *(each for each in where if _relations(each) == {"t", alias})]
    found = [
        c for each in conditions for part in conjuncts(each) for c in _comparisons(part, alias)
    ]
    found = [c for c in found if casts or _are_alike(types([c.theirs.sql, c.ours.sql]))]
    keys = [_as_compared(c, types) for c in found if c.symbol == "="]
    present = " AND ".join(f"{key} IS NOT NULL" for key in keys) or "true"
    rows = f"FROM {join.lookup.sql} WHERE {present}"
    counts = [f"SELECT count(*) AS n {rows} GROUP BY ({', '.join(keys)})"]
    for start in (c for c in found if c.symbol in ("<", "<=")):
        for end in (c for c in found if c.symbol in (">", ">=") and c.ours == start.ours):
            low, high = _as_compared(start, types), _as_compared(end, types)
            if len(set(types([low, high]))) == 1:
                is_closed = (start.symbol, end.symbol) == ("<=", ">=")
                counts.append(_overlaps_sql(rows, keys, low, high, is_closed))
    return f"SELECT least({', '.join(f'(SELECT max(n) FROM ({sql}))' for sql in counts)})"


def _relations(x: Expr) -> set[str]:
    return {part.text for part in x.walk() if part.kind == "name"}


def _are_alike(types: list[str]) -> bool:
    return len(set(types)) == 1 or set(types) <= INTEGERS


def _comparisons(condition: Expr, alias: str) -> Iterator[Comparison]:
    match condition.kind, condition.text, condition.args:
        case "form", text, (x, low, high) if text == BETWEEN:
            yield from _comparisons(operator(">=", x, low), alias)
            yield from _comparisons(operator("<=", x, high), alias)
        case "operator", "OR", (a, b):  # A null end is an open one.
            for test, other in ((a, b), (b, a)):
                for each in _comparisons(other, alias):
                    if each.symbol != "=" and test == operator("IS NULL", each.theirs):
                        yield each
        case "operator", symbol, (a, b) if symbol in MIRRORS and symbol != "<>":
            for theirs, way, ours in ((a, symbol, b), (b, MIRRORS[symbol], a)):
                if _relations(theirs) == {alias} and not any(ours.columns(alias)):
                    yield Comparison(theirs, way, ours)


def _as_compared(comparison: Comparison, types: Types) -> str:
    """The lookup's side, after the cast that the comparison implies. That may merge two values."""
    theirs, ours = comparison.theirs.sql, comparison.ours.sql
    own, other = types([theirs, ours])
    if other == "VARCHAR" or _are_alike([own, other]):
        return theirs
    common = other if own == "VARCHAR" else types([f"coalesce({theirs}, {ours})"])[0]
    return f"TRY_CAST({theirs} AS {common})"


def _overlaps_sql(rows: str, keys: list[str], low: str, high: str, is_closed: bool) -> str:
    """After each start or end of a range, how many are open. A null end is taken as unlimited."""
    names = [f"key{i}" for i in range(len(keys))]
    items = "".join(f"{key} AS {name}, " for key, name in zip(keys, names, strict=True))
    is_empty = f"{low} {'>' if is_closed else '>='} {high}"
    ranges = f"SELECT {items}{low} AS low, {high} AS high {rows} AND ({is_empty}) IS NOT TRUE"
    starts, ends = "SELECT *, low AS edge, 1 AS step", "SELECT *, high, -1"
    edges = f"{starts} FROM ({ranges}) UNION ALL {ends} FROM ({ranges}) WHERE high NOT NULL"
    order = f"ORDER BY edge NULLS FIRST, step {'DESC' if is_closed else 'ASC'}"
    window = f"PARTITION BY {', '.join(names) or 'NULL'} {order}"
    return f"SELECT sum(step) OVER ({window}) AS n FROM ({edges})"
