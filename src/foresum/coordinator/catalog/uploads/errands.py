"""What is done with the rows of uploads and made tables. The main process has only their bytes."""

from functools import cache
from typing import NamedTuple

import pyarrow as pa

from foresum.coordinator.catalog.uploads import categories, retyping
from foresum.coordinator.catalog.uploads.trimming import trimmed
from foresum.engine import Engine
from foresum.executors.errands import errand
from foresum.model.arrow.crossing import as_stored
from foresum.model.codec import decode, encode, table_from_bytes, table_to_bytes
from foresum.model.errors import Refused, TableError
from foresum.model.job import Loan
from foresum.model.snapshot import Manifest
from foresum.sql.syntax.intake import sql_types
from foresum.sql.syntax.mistake import suggest

TYPED_AT_ONCE = 256


class StoredRows(NamedTuple):
    data: memoryview
    rows: int


def _schema(data: bytes) -> pa.Schema:
    return pa.ipc.read_schema(pa.py_buffer(data))


def stored(name: str, rows: pa.Table, most_mb: int) -> StoredRows:
    if (data := retyping.stored(rows, most_mb << 20)) is None:
        raise Refused(f"{name} is larger than the {most_mb} MB allowed for a lookup")
    if len({column.lower() for column in rows.column_names}) < max(1, rows.num_columns):
        raise TableError(f"{name} must have columns, each with a name of its own")
    return StoredRows(data, len(rows))


def _rows(data: memoryview) -> pa.Table:
    """From a copy, as a part of a message is not aligned."""
    return table_from_bytes(bytes(data))


@errand
def uploaded(name: str, stream: memoryview, most_mb: int) -> StoredRows:
    return stored(name, _rows(stream), most_mb)


@errand
def made(
    name: str, manifest: Manifest, pages: list[bytes], read: list[bytes], most_mb: int
) -> StoredRows:
    """An answer as a table, whose ENUMs stay comparable as those in the schemas that it `read` are.

    Their dictionaries and other notes list the job's ENUMs, which may tell of other columns.
    """
    first = [manifest.answer.cells] * bool(len(manifest.answer.cells) or not pages)
    rows = as_stored(manifest.values(pa.concat_tables([*first, *map(table_from_bytes, pages)])))
    rows = categories.inherited(rows, map(_schema, read))
    notes = enumerate(field.metadata or {} for field in rows.schema)
    parted = [place for place, each in notes if categories.PART in each]
    return stored(name, trimmed(rows, parted), most_mb)


@errand
def spliced(
    name: str, now: memoryview, then: memoryview | None, new: list[memoryview], most_mb: int
) -> StoredRows | None:
    """A lookup with the new rows at its end, or else in place of those that it had `then`.

    None if it no longer begins with those. An upload's columns get DuckDB's own Arrow types.
    """
    engine = _engine()

    def read(data: memoryview) -> pa.Table:
        return as_stored(engine.query("FROM given", given=_rows(data)))

    if then is not None and bytes(then) == bytes(now):
        parts = [*map(read, new)]
    elif then is None:
        parts = [read(now), *map(read, new)]
    elif _same((rows := read(now))[: len(before := read(then))], before):
        parts = [*map(read, new), rows[len(before) :]]
    else:
        return None
    whole = pa.concat_tables(parts).combine_chunks()
    if sql_types(whole.schema) != sql_types(_rows(now).schema):
        raise TableError(f"the columns of {name} would not keep their types")
    return stored(name, whole, most_mb)


_engine = cache(Engine)


def _same(one: pa.Table, other: pa.Table) -> bool:
    """To Arrow a NaN equals nothing, so they may also be the same bytes."""
    pair = (bytes(table_to_bytes(rows.combine_chunks())) for rows in (one, other))
    return bool(one.equals(other)) or next(pair) == next(pair)


@errand
def narrowed(data: memoryview, columns: frozenset[str]) -> memoryview:
    rows = _rows(data)
    rows = rows.select([name for name in rows.column_names if name in columns])
    return table_to_bytes(rows.replace_schema_metadata())


@errand
def widenings(
    uploads: dict[str, bytes], stated: dict[str, dict[str, str]], sql: str, makes_table: bool
) -> tuple[dict[str, bytes], tuple[Loan, ...]]:
    """What `widened` is to do to each upload, of which these are the schemas."""
    schemas = {name: _schema(data) for name, data in uploads.items()}
    types = {kind for columns in stated.values() for kind in columns.values()}
    by_table = categories.changes(schemas, sql, types, makes_table)
    loans = categories.loans(schemas, stated, by_table)
    return {name: encode(changes) for name, changes in by_table.items()}, loans


@errand
def widened(data: memoryview, changes: bytes) -> memoryview:
    return table_to_bytes(categories.changed(_rows(data), decode(changes, categories.Changes)))


@errand
def types_of(schema: bytes) -> dict[str, str]:
    """DuckDB's. Its time grows with the square of the columns that it is given at once."""
    fields, types = list(_schema(schema)), dict[str, str]()
    for start in range(0, len(fields), TYPED_AT_ONCE):
        types |= sql_types(pa.schema(fields[start : start + TYPED_AT_ONCE]))
    return types


@errand
def suggestion(name: str, columns: list[str]) -> str:
    return suggest(name, columns)
