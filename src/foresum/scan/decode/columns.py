"""How a file stores a column, if that is a way in which the format allows its type to be stored.

The column's name and type are DuckDB's, and the footer is read by pyarrow. A column is found by its
place, as DuckDB renames those whose names clash, and is declined unless both agree on what it is.
"""

import json
from typing import Any, NamedTuple

import pyarrow.parquet as pq

from foresum.model.sql.types import INTEGERS
from foresum.model.table import Quirk, Shape
from foresum.scan.decode import values
from foresum.scan.decode.vector import Unsupported, whole_range
from foresum.tables.conversion import STANDARD_TIME_DAY
from foresum.tables.parquet.footers import leaves

HANDLED: set[Quirk] = {"statistics", "int96", "instant", "julian", "local_julian"}
_WIDTHS = {"INT32": 4, "FLOAT": 4, "INT64": 8, "DOUBLE": 8, "INT96": 12}
_FORMS = {"INT32": values.SIGNED, "INT64": values.SIGNED, "INT96": values.INT96}
_FORMS |= {"FLOAT": values.FLOATING, "DOUBLE": values.FLOATING}
_BITS = {"TINYINT": 8, "SMALLINT": 16, "INTEGER": 32, "BIGINT": 64}
_NANOSECONDS = {"milliseconds": 10**6, "microseconds": 10**3, "nanoseconds": 1}
_UNITS = {"TIMESTAMP_NS": 1, "TIMESTAMP_MS": 10**6, "TIMESTAMP_S": 10**9}


class Stored(NamedTuple):
    leaf: int
    kind: str
    physical: str
    width: int
    """In bytes, or 0 if it varies."""
    form: int
    is_optional: bool
    factor: int
    """Turns a stored time into its type's unit."""
    limits: tuple[int, int] | None
    """Of its values, in that unit, if it could be storing others."""
    is_believed: bool
    """Whether its statistics are."""
    name: str
    """As the file has it."""


def find_columns(footer: pq.FileMetaData, shape: Shape, kinds: dict[str, str]) -> dict[str, Stored]:
    is_flat = footer.num_columns == len(shape.columns)
    places = [range(i, i + 1) for i in range(footer.num_columns)] if is_flat else leaves(footer)
    found, schema = {}, footer.schema
    for column, own, numbers in zip(
        shape.columns, shape.written or shape.columns, places, strict=False
    ):
        if column.name in kinds:
            leaf = schema.column(numbers[0])
            if len(places) == len(shape.columns) and leaf.path == leaf.name == own.name:
                found[column.name] = _describe(
                    numbers[0], leaf, kinds[column.name], shape.quirks_of(column.name)
                )
    if found.keys() != kinds.keys():
        raise Unsupported("a column that is stored under another name")
    return found


def _describe(number: int, leaf: pq.ColumnSchema, kind: str, quirks: set[Quirk]) -> Stored:
    physical, logical = leaf.physical_type, json.loads(leaf.logical_type.to_json())
    levels = leaf.max_definition_level
    if not _is_allowed(kind, physical, logical) or leaf.max_repetition_level or levels > 1:
        raise Unsupported(f"{kind} stored as {physical}")
    width = leaf.length if physical == "FIXED_LEN_BYTE_ARRAY" else _WIDTHS.get(physical, 0)
    if physical == "FIXED_LEN_BYTE_ARRAY" and not 0 < width <= 16:
        raise Unsupported("a decimal of over 16 bytes")
    form = values.UNSIGNED if kind[0] == "U" else _FORMS.get(physical, values.BIG_ENDIAN)
    factor = 1
    if logical["Type"] == "Timestamp":
        factor = _NANOSECONDS[logical["timeUnit"]] // _UNITS.get(kind, 1000)
    is_narrow = kind.endswith(("TINYINT", "SMALLINT", "UBIGINT", ")"))
    limits = whole_range(kind) if is_narrow or factor > 1 else None
    if quirks & {"julian", "local_julian"}:  # later times are the same in both calendars
        day = 1 if kind == "DATE" else 86_400 * 10**9 // _UNITS.get(kind, 1000)
        limits = STANDARD_TIME_DAY * day, 2**63 - 1
    is_believed = "statistics" not in quirks
    return Stored(
        number, kind, physical, width, form, bool(levels), factor, limits, is_believed, leaf.name
    )


def _is_allowed(kind: str, physical: str, logical: dict[str, Any]) -> bool:
    name = logical["Type"]
    if kind.startswith("TIMESTAMP"):
        if physical == "INT96":
            return name == "None" and kind in ("TIMESTAMP", "TIMESTAMP WITH TIME ZONE")
        unit = _NANOSECONDS.get(logical.get("timeUnit", ""), 0)
        return (physical, name) == ("INT64", "Timestamp") and unit >= _UNITS.get(kind, 1000)
    if kind.startswith("DECIMAL"):
        return name == "Decimal" and kind == "DECIMAL({precision},{scale})".format(**logical)
    if kind in INTEGERS:
        bits, is_signed = _BITS.get(kind.removeprefix("U"), 0), kind[0] != "U"
        stated = {"Type": "Int", "bitWidth": bits, "isSigned": is_signed}
        is_stated = logical == stated or (name == "None" and is_signed and bits >= 32)
        return is_stated and physical == f"INT{max(bits, 32)}"
    if kind == "VARCHAR":
        return physical == "BYTE_ARRAY" and name in ("String", "Enum")
    return (physical, name) == (("INT32", "Date") if kind == "DATE" else (kind, "None"))
