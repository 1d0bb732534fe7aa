"""Which kind of number Postgres takes an expression for.

DuckDB's type does not settle it. `extract` gives an integer there and a `numeric` in Postgres, and
a mean or a quotient of exact numbers is a DOUBLE there and a `numeric` in Postgres.
"""

import re
from collections.abc import Iterator, Sequence
from enum import IntEnum

from foresum.model.sql.types import INTEGERS
from foresum.model.sql.writing import OPEN_KIND
from foresum.sql.postgres.origins import Source, Stored, named
from foresum.sql.postgres.reading import FLOATS, Reading, form_of, operands
from foresum.sql.syntax.parse import Node, table_key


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
_WIDEST = _names("+ - * / % & | ~ @ abs mod greatest least min max nullif CASE OPERATOR_COALESCE")
_FIRST = _names("lag lead first_value last_value nth_value any_value")
MEANS = _names("avg stddev stddev_samp stddev_pop variance var_samp var_pop")
_REAL = _names("round trunc floor ceil ceiling sign sqrt exp ln log log10 pow power ^")
"""These have no form for integers, which they take as floats."""
_INEXACT = MEANS | _names("/ sqrt exp ln log log10 pow power ^")
_WIDE = _names("BIGINT HUGEINT UINTEGER UBIGINT UHUGEINT")
_SHORT = _names("""array_length array_position bit_length cardinality char_length character_length
    json_array_length length ntile octet_length position strpos -""")
"""These have 32 bits in Postgres. The last is a difference of dates."""
_UNTRACED = (
    "Over Postgres, this use of the view's column {} is not supported. "
    "Cast it to numeric or to float8."
)
TRACED = _WIDEST | _FIRST | MEANS | _REAL | {"sum"}
"""The forms whose kind turns on their operands'."""
_OF_FIRST_LIST = _FIRST | _names("ARRAY_SLICE ARRAY_EXTRACT unnest array_agg list min max nullif")
LISTING = _OF_FIRST_LIST | _names("""ARRAY_CONSTRUCTOR list_value array_append array_prepend
    array_cat || greatest least CASE OPERATOR_COALESCE""")
"""The forms that put values into an array, hand them on, or take them out."""

AS_NUMERIC = "CAST(CAST({} AS DOUBLE) AS DOUBLE)"
"""A `numeric` that is held in a DOUBLE. The idle cast tells that to the readers of a view."""


def kind_of(reading: Reading, node: Source, outer: str = "") -> Kind:
    """`outer` is the type of the column that it gives, if it does."""
    type = reading.type_of(node) or outer
    if isinstance(node, Stored):
        return _of_stored(reading, node, type)
    if sources := reading.origins.sources(node):
        return max(kind_of(reading, source, type) for source in sources) or _of_type(type)
    form = form_of(node)
    if form in ("CONSTANT", "PARAMETER") and not reading.type_of(node):
        if (whole := reading.whole(node)) is not None:
            return Kind(1 + (abs(whole) >= 2**31) + (abs(whole) >= 2**63))
        return Kind.NUMERIC if node.get("literal", {}).get("kind") == "NUMERIC" else Kind.UNTYPED
    if form in ("ARRAY_EXTRACT", "unnest") and type == "DOUBLE":
        return Kind.NUMERIC if holds_numerics(reading, operands(node)[0]) else Kind.FLOAT
    if form == "date_part":
        return Kind.NUMERIC if is_extract(reading, node) else Kind.FLOAT
    if form == "CAST" and (_target(node) == "DECIMAL" or is_marked(reading, node)):
        return Kind.NUMERIC
    if form in TRACED and (kind := _of_call(reading, node)) not in (Kind.UNTYPED, Kind.OTHER):
        return kind
    if form == "quantile_cont" and type.startswith("DECIMAL"):
        return Kind.FLOAT
    return _of_type("INTEGER" if type in _WIDE and form in _SHORT else type)


def is_extract(reading: Reading, node: Node) -> bool:
    return form_of(node) == "date_part" and reading.written(node).startswith("extract")


def items_of(reading: Reading, array: Source) -> Iterator[tuple[Reading, Source]]:
    """What gives its items, each with the query or view that has it. Some may be arrays still."""
    parts: Sequence[Source]
    if isinstance(array, Stored):
        own = (view := reading.view(array.table)) or reading
        parts = named(view.origins.columns(view.query), array.column) or () if view else ()
    else:
        own, parts, form = reading, reading.origins.sources(array), form_of(array)
        if form in LISTING:
            parts = operands(array)[: 1 if form in _OF_FIRST_LIST else None]
    if not parts or reading.type_of(array) not in ("", "LIST"):
        yield reading, array
    else:
        yield from (item for part in parts for item in items_of(own, part))


def holds_numerics(reading: Reading, array: Node) -> bool:
    kinds = {Kind.UNTYPED}
    for own, item in items_of(reading, array):
        if not (type := own.full_type_of(item)).endswith("[]"):
            kinds.add(kind_of(own, item))
        elif isinstance(item, dict) and "DECIMAL" in str(item.get("type_expr")):
            kinds.add(Kind.NUMERIC)
        else:
            kinds.add(_of_type(type.rstrip("[]")))
    return max(kinds) == Kind.NUMERIC


def kinds_of_columns(reading: Reading) -> Iterator[tuple[str, Source, str]]:
    """Of the query's own, each that is known to be a number, with its name if any and its item."""
    for name, sources in reading.origins.columns(reading.query):
        kind = max((kind_of(reading, source) for source in sources), default=Kind.OTHER)
        if kind == Kind.NUMERIC and reading.is_table and not _stated(reading, sources):
            yield name, sources[0], OPEN_KIND
        elif Kind.UNTYPED < kind < Kind.OTHER:
            yield name, sources[0], kind.name


def _stated(reading: Reading, numbers: Sequence[Source]) -> str:
    """The digits that Postgres has on record for a choice among these, if all have the same."""
    stated = {_stated_for(reading, number) for number in numbers}
    return stated.pop() if len(stated) == 1 else ""


def _stated_for(reading: Reading, number: Source) -> str:
    if isinstance(number, Stored):
        if view := reading.view(number.table):
            return _stated(view, named(view.origins.columns(view.query), number.column) or ())
        type = reading.type_of(number)
        return type if type.startswith("DECIMAL") and _noted(reading, number) != OPEN_KIND else ""
    if (form := form_of(number)) == "CAST" and _target(number) == "DECIMAL":
        digits = [str(reading.whole(each)) for each in number["type_expr"]["children"]]
        return f"DECIMAL({','.join([*digits, '0'][:2])})" if digits else ""
    if form in ("CASE", "OPERATOR_COALESCE", "greatest", "least", "nullif"):
        return _stated(reading, operands(number)[: 1 if form == "nullif" else None])
    return _stated(reading, reading.origins.sources(number))


def may_be_inexact(reading: Reading, node: Source) -> bool:
    """False unless it may be a `numeric` that was computed in a DOUBLE. It binds nothing."""
    if isinstance(node, Stored):
        is_computed = reading.view(node.table) or _as_made(reading, node) == Kind.NUMERIC
        return reading.type_of(node) == "DOUBLE" and bool(is_computed)
    if (form := form_of(node)) in _INEXACT:
        return True
    if form == "date_part":
        return bool(re.match(r"extract\W+(sec|millis|ms)", reading.written(node)))
    if form == "CAST":
        return _target(node) == "DECIMAL" and not node["type_expr"]["children"]
    parts = operands(node) if form in TRACED or form in LISTING - {"||"} else []
    return any(may_be_inexact(reading, part) for part in (*parts, *reading.origins.sources(node)))


def _of_type(type: str) -> Kind:
    if type in FLOATS:
        return Kind.FLOAT
    if type.startswith("DECIMAL") and "[" not in type:
        return Kind.NUMERIC
    return Kind.BIGINT if type in _WIDE else Kind.INTEGER if type in INTEGERS else Kind.OTHER


def _of_stored(reading: Reading, column: Stored, type: str) -> Kind:
    if type not in ("DOUBLE", "DECIMAL(38,0)", *_WIDE):
        return _of_type(type)
    if not (view := reading.view(column.table)):
        return _as_made(reading, column) or _of_type(type)
    sources = named(view.origins.columns(view.query), column.column) or ()
    kind = max((kind_of(view, source, type) for source in sources), default=_of_type(type))
    if view.doubt and type == "DOUBLE":  # it may quote what the caller is not to know
        reading.doubt = _UNTRACED.format(column.column)
    is_quotient = type == "DOUBLE" and kind in WHOLE  # of integers, as other clients may write
    return Kind.FLOAT if is_quotient else kind


def _as_made(reading: Reading, column: Stored) -> Kind:
    kind = _noted(reading, column)
    return Kind.NUMERIC if kind == OPEN_KIND else Kind.__members__.get(kind, Kind.UNTYPED)


def _noted(reading: Reading, column: Stored) -> str:
    return reading.made.get(column.table, {}).get(table_key(column.column), "")


def _target(node: Node) -> str:
    return str(node.get("type_expr", {}).get("type_name", ""))


def is_marked(reading: Reading, cast: Node) -> bool:
    is_double = _target(cast) == _target(cast["child"]) == "DOUBLE"
    return is_double and reading.written(cast["type_expr"]) == "double"  # no name of Postgres's


def _of_call(reading: Reading, node: Node) -> Kind:
    form, parts = form_of(node), operands(node)
    parts = parts[:3:2] if form in ("lag", "lead") else parts[:1] if form in _FIRST else parts
    widest = max((kind_of(reading, part) for part in parts), default=Kind.OTHER)
    if widest not in WHOLE or form in _WIDEST | _FIRST:
        return widest
    if form == "sum":
        return Kind(widest + 1)
    has_places = form in ("round", "trunc", "log") and len(parts) == 2
    return Kind.NUMERIC if form in MEANS or has_places else Kind.FLOAT
