"""Which kind of number Postgres takes an expression for.

DuckDB's type does not settle it. `extract` gives an integer there and a `numeric` in Postgres, and
a mean or a quotient of exact numbers is a DOUBLE there and a `numeric` in Postgres.
"""

from enum import IntEnum

from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.reading import FLOATS, Reading, form_of, operands
from foresum.sql.syntax.parse import Node


class Kind(IntEnum):
    """Arithmetic gives the greatest of its operands' kinds."""

    UNTYPED = 0
    INTEGER = 1
    BIGINT = 2
    NUMERIC = 3
    FLOAT = 4
    OTHER = 5


def _names(text: str) -> frozenset[str]:
    return frozenset(text.split())


WHOLE = Kind.INTEGER, Kind.BIGINT
_WIDEST = _names("+ - * / % @ abs mod greatest least min max nullif CASE OPERATOR_COALESCE")
_FIRST = _names("lag lead first_value last_value nth_value any_value")
_MEANS = _names("avg stddev stddev_samp stddev_pop variance var_samp var_pop")
_REAL = _names("round trunc floor ceil ceiling sign sqrt exp ln log log10 pow power ^")
"""These have no form for integers, which they take as floats."""
TRACED = _WIDEST | _FIRST | _MEANS | _REAL | {"sum"}
"""The forms whose kind turns on their operands'."""


def kind_of(reading: Reading, node: Node) -> Kind:
    type, node = reading.type_of(node), reading.origin(node)
    form = form_of(node)
    if form in ("CONSTANT", "PARAMETER") and not type:
        if (whole := reading.whole(node)) is not None:
            return Kind(1 + (abs(whole) >= 2**31) + (abs(whole) >= 2**63))
        return Kind.NUMERIC if node.get("literal", {}).get("kind") == "NUMERIC" else Kind.UNTYPED
    if form == "date_part":
        return Kind.NUMERIC if reading.written(node).startswith("extract") else Kind.FLOAT
    if form == "CAST" and node["type_expr"]["type_name"] == "DECIMAL":
        return Kind.NUMERIC
    if form in TRACED and (kind := _of_call(reading, node)) not in (Kind.UNTYPED, Kind.OTHER):
        return kind
    if type in FLOATS or (form == "quantile_cont" and type.startswith("DECIMAL")):
        return Kind.FLOAT
    if type.startswith("DECIMAL"):
        return Kind.NUMERIC
    is_stated = form in ("CAST", "PARAMETER", "count", "count_star") or reading.is_stored(node)
    if type == "BIGINT" and is_stated:  # `length` and its like have 32 bits in Postgres
        return Kind.BIGINT
    return Kind.INTEGER if type in INTEGERS else Kind.OTHER


def _of_call(reading: Reading, node: Node) -> Kind:
    form, parts = form_of(node), operands(node)
    parts = parts[:1] if form in _FIRST else parts
    widest = max((kind_of(reading, part) for part in parts), default=Kind.OTHER)
    if widest not in WHOLE or form in _WIDEST | _FIRST:
        return widest
    if form == "sum":
        return Kind(widest + 1)
    has_places = form in ("round", "trunc") and len(parts) == 2
    return Kind.NUMERIC if form in _MEANS or has_places else Kind.FLOAT
