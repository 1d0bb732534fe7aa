"""The columns of an answer in which an infinity or a NaN can only come of a division by zero.

Postgres must have come to that division too, whatever its plan. So this holds where no divisor can
be checked, as in a view, beneath a join or under a LIMIT.
"""

import re
from collections.abc import Iterator

from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.origins import Source, Stored, named
from foresum.sql.postgres.reading import LITERALS, Reading, form_of, operands
from foresum.sql.syntax.parse import Node

_COUNTS = "count", "count_star", "row_number", "rank", "dense_rank"
_PLAIN = {
    *("+", "-", "*", "/", "//", "abs", "round", "round_even", "trunc", "floor", "ceil", "ceiling"),
    *("sum", "avg", "min", "max", "lag", "lead", "first_value", "last_value"),
    *("CAST", "CASE", "OPERATOR_COALESCE", "nullif", "greatest", "least"),
}
"""In Postgres, these make nothing but finite numbers of finite numbers."""


def finite_quotients(reading: Reading) -> Iterator[tuple[str, Source]]:
    """Each with its name if any, and its item."""
    columns = reading.origins.columns(reading.query)
    for name, sources in columns:
        alike = [x for own, each in columns if own == name for x in each] if name else sources
        forms = _forms(reading, alike, set())
        if "/" in forms and forms <= _PLAIN:
            yield name, sources[0]


def _forms(reading: Reading, values: list[Source], seen: set[int]) -> set[str]:
    """All that they are made with. Whatever may be infinite by itself adds a form of its own."""
    forms = set() if values else {"unknown"}
    for value in values:
        if isinstance(value, Stored):
            forms |= _of_stored(reading, value, seen)
        elif id(value) not in seen:
            seen.add(id(value))
            forms |= _of_node(reading, value, seen)
    return forms


def _of_stored(reading: Reading, column: Stored, seen: set[int]) -> set[str]:
    if (type := reading.type_of(column)) in INTEGERS or type.startswith("DECIMAL"):
        return set()
    if reading.made.get(column.table) and (view := reading.view(column.table)):  # over Postgres
        return _forms(view, named(view.origins.columns(view.query), column.column) or [], seen)
    return {type}


def _of_node(reading: Reading, node: Node, seen: set[int]) -> set[str]:
    if (form := form_of(node)) in _COUNTS:
        return set()
    if form in LITERALS:
        return {form} if re.search("inf|nan", str(reading.value(node)), re.I) else set()
    if form in _PLAIN:
        return {form} | _forms(reading, [*operands(node)], seen)
    return _forms(reading, reading.origins.sources(node), seen)
