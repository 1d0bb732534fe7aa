"""What an executor finds in the stored rows of an earlier release's upload or made table."""

import re
from collections.abc import Iterator
from contextlib import suppress

import pyarrow as pa

from foresum.coordinator.catalog.uploads import categories
from foresum.coordinator.catalog.uploads.retyping import converted
from foresum.engine import Engine
from foresum.executors.errands import errand
from foresum.model.arrow.crossing import stored_types
from foresum.model.arrow.intervals import with_intervals
from foresum.model.arrow.spelling import types_in
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.errors import TableError

UUID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


@errand
def renewed(data: memoryview) -> memoryview | None:
    """The rows as they would now be stored. None if that is the same.

    A column that would now be refused stays as it is, so that the others can still be read.
    """
    rows = old = table_from_bytes(bytes(data))
    for place in range(old.num_columns):
        with suppress(pa.ArrowException, TableError):
            alone = converted(with_intervals(old.select([place])))
            rows = rows.set_column(place, alone.field(0), alone[0])
    with suppress(pa.ArrowException):
        rows = categories.noted(rows, may_refuse=False, sent=old)
    return None if bytes(new := table_to_bytes(rows)) == bytes(data) else new


@errand
def lost_types(data: memoryview, is_retyped: bool) -> dict[str, str]:
    """By column, a type that it, or a member of it, may have had before 0.2.0 stored it.

    That release kept no note of a query's types, so a `UUID` is stored just as text is. A column is
    in doubt only if every one of its values is one that such a type would have left.

    Retyping turns the `ENUM`s of a column that has one in an array or a union into plain text.
    """
    rows = table_from_bytes(bytes(data))
    if b"pandas" in (rows.schema.metadata or {}) or stored_types(rows.schema):
        return {}
    engine, columns = Engine(), zip(rows.column_names, rows.columns, strict=True)
    lost = {name: kind for name, each in columns for kind in _kinds(engine, each.combine_chunks())}
    decoded = (field.name for field in rows.schema if is_retyped and _may_be_decoded(field.type))
    return dict.fromkeys(decoded, "ENUM") | lost


def _may_be_decoded(kind: pa.DataType) -> bool:
    holders = (k for k in types_in(kind) if pa.types.is_fixed_size_list(k) or pa.types.is_union(k))
    return any(pa.string() in types_in(holder) for holder in holders)


def _kinds(engine: Engine, values: pa.Array) -> Iterator[str]:
    kind, values = values.type, values.drop_null()
    if not len(values):
        return
    if pa.types.is_struct(kind):
        for member in values.flatten():
            yield from _kinds(engine, member)
    elif pa.types.is_union(kind):
        for number in range(kind.num_fields):
            yield from _kinds(engine, values.field(number))
    elif pa.types.is_nested(kind):
        yield from _kinds(engine, values.values)
    elif pa.types.is_dictionary(kind) and not kind.ordered:
        yield "ENUM"
    elif kind == pa.time64("us"):
        yield "TIMETZ"
    elif kind == pa.decimal128(38, 0) and any(abs(n) >= 2**63 for n in values.to_pylist()):
        yield "HUGEINT"  # a smaller one was stored as a BIGINT
    elif kind == pa.binary() and all(map(_is_bits, values.to_pylist())):
        yield "BIT"
    elif kind == pa.string():
        texts = values.unique()
        if all(map(UUID.fullmatch, texts.to_pylist())):
            yield "UUID"
        elif _are_json(engine, texts):
            yield "JSON"


def _is_bits(value: bytes) -> bool:
    """DuckDB's first byte counts the bits that pad the second, which are all set."""
    return len(value) > 1 and value[0] < 8 and value[1] >> (8 - value[0]) == (1 << value[0]) - 1


def _are_json(engine: Engine, texts: pa.Array) -> bool:
    """By DuckDB's reading, which takes bare numbers, `NaN` and `[1,]` too."""
    found = engine.query("SELECT bool_and(json_valid(x)) FROM t", t=pa.table({"x": texts}))
    return bool(found[0][0].as_py())
