"""The values that a group key can have, proved from the query alone.

`WHERE shop IN ('a', 'b')` tells when a series by shop has all its rows, even if the summaries list
no shops. A constant key has one value.
"""

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.plan import UNKNOWN_KEY, Plan
from foresum.model.sql.types import INTEGERS
from foresum.model.table import Layout
from foresum.scan import to_state
from foresum.sql import Expr, KeyValues, read_expressions
from foresum.sql.expressions.ends import only_column
from foresum.sql.expressions.expression import NULL, column

_PLAIN = (*(kind for kind in INTEGERS if "HUGE" not in kind), "VARCHAR")


def listed_values(
    engine: Engine, plan: Plan, layout: Layout, i: int, chunks: int
) -> KeyValues | None:
    """Of key i. Every chunk may hold each."""
    key, types = plan.keys[i], {each.name: each.type for each in layout.columns}
    if key.sql == UNKNOWN_KEY:
        return None
    where, tree = read_expressions(engine, [plan.filter or "true", key.sql])
    if not tree.find("name", "subquery") and key.spelling is None:
        try:
            return _anywhere(engine.query(f"SELECT {to_state(key.sql, key.type)}")[0], chunks)
        except QueryError:  # which the query raises only if a row matches
            return None
    if key.type not in _PLAIN:
        return None
    terms = {tree: key.type}
    if name := only_column(tree):
        terms[column("t", name)] = types[name]
    for term, kind in terms.items():
        if (
            kind in _PLAIN
            and (items := _items(where, term))
            and all(_is_of(x, kind) for x in items)
        ):
            rows = ", ".join(f"(TRY_CAST({item.sql} AS {kind}))" for item in items)
            value = f"try(CAST({tree.replace(term, Expr('name', 'item')).sql} AS {key.type}))"
            values = engine.query(f"SELECT {value} FROM (VALUES {rows}) AS items(item)")[0]
            return _anywhere(values, chunks)
    return None


def _anywhere(values: pa.ChunkedArray, chunks: int) -> KeyValues:
    none = np.zeros(0, np.intp)
    return KeyValues(values, none, none, np.ones(chunks, bool), np.zeros(chunks, bool))


def listed_items(where: Expr, name: str, kind: str) -> list[int] | list[str]:
    """The whole numbers or texts that a column must be one of. Empty if that is not known."""
    items = _items(where, column("t", name)) if kind in _PLAIN else []
    if not all(_is_of(x, kind) for x in items):
        return []
    literals = [item.find("literal") or NULL for item in items]
    if NULL in literals:
        return []
    return (
        [x.string or "" for x in literals] if kind == "VARCHAR" else [int(x.text) for x in literals]
    )


def _items(condition: Expr, term: Expr) -> list[Expr]:
    """What the term must be one of, for the condition to be true. Empty if that is not known."""
    match condition.kind, condition.text, condition.args:
        case "operator", "AND", parts:
            return min(filter(None, (_items(part, term) for part in parts)), key=len, default=[])
        case "operator", "OR", parts:
            each = [_items(part, term) for part in parts]
            return [item for items in each for item in items] if all(each) else []
        case "operator", "=" | "IN", (first, *items) if first == term:
            return items
        case "operator", "=", (item, second) if second == term:
            return [item]
        case "operator", "IS NULL", (first,) if first == term:
            return [NULL]
        case "call", "contains" | "list_contains", (items, second) if second == term:
            return list(items.args) if (items.kind, items.text) == ("call", "list_value") else []
    return []


def _is_of(x: Expr, kind: str) -> bool:
    """Whether it is a literal that equals just one value of that type."""
    if x.kind == "cast" and (x.text == kind or {x.text, kind} <= {*INTEGERS}):
        return _is_of(x.args[0], kind)
    return x == NULL or (x.string is not None if kind == "VARCHAR" else x.is_whole)
