"""What an upgrade knows of a lake's log.

A table does not store its log's schema, only a digest. If the log still has that schema, the files
are inspected under it. If not, as in a table that was pinned before a column was renamed, they are
inspected as plain Parquet, and keep the names and the deleted rows that the table has for them.
"""

import asyncio
from collections import defaultdict
from contextlib import suppress

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.coordinator.files.listings import Looker
from foresum.coordinator.files.reconcile import await_workers
from foresum.engine import Engine, quote
from foresum.model.catalog.entry import SourceState
from foresum.model.errors import TableError
from foresum.model.table import Chunk, Table
from foresum.tables import SHARED
from foresum.tables.inspection import Group, under_names
from foresum.tables.lakes.commit import Declared
from foresum.tables.lakes.evolution import declared_columns, field_ids
from foresum.tables.sources.watching import Seen


async def with_log(looker: Looker, source: str, table: Table) -> tuple[Table, Declared | None]:
    """The table with its files as the log now describes them, and the log's schema.

    The table as it is and None, if it is no lake, or the log is gone or has another schema.
    """
    if any(chunk.logged for chunk in table.chunks):
        await await_workers(looker.workers, ())
        with suppress(TableError):
            seen = (await looker.look_thoroughly(source, SourceState())).seen[SHARED]
            return await asyncio.to_thread(as_logged, table, seen)
    return table, None


def as_logged(table: Table, seen: Seen) -> tuple[Table, Declared | None]:
    if seen.declared is None or not _has_schema(table, seen.declared):
        return table, None
    digest, listed = seen.declared.digest, {file.path: file.logged for file in seen.files}

    def renewed(chunk: Chunk) -> Chunk:
        assert chunk.logged
        now = listed.get(chunk.path) or chunk.logged
        reused = now.reused if chunk.logged.reused is None else chunk.logged.reused
        return replace(chunk, logged=replace(chunk.logged, schema=digest, reused=reused))

    return replace(table, chunks=list(map(renewed, table.chunks))), seen.declared


def _has_schema(table: Table, declared: Declared) -> bool:
    """Earlier releases' digests of a Delta table's schema did not repeat."""
    if all(chunk.logged and chunk.logged.schema == declared.digest for chunk in table.chunks):
        return True
    layout = table.layout
    if declared.has_ids or field_ids(declared) != table.field_ids:
        return False
    stated = {c.name.lower(): c.type for c in layout.columns if c.name in layout.stated}
    with suppress(TableError):
        return declared_columns(Engine(), declared, {}, stated) == layout.columns
    return False


def as_stored(table: Table, groups: list[Group]) -> tuple[Declared, list[Group]]:
    """A schema with the table's columns, and plain Parquet's findings as they would be under it.

    The log's type of a column with a stated one is not stored. It is taken for a time with no zone,
    which any stated type may convert.
    """
    layout = table.layout
    kinds = {c.name: "TIMESTAMP" if c.name in layout.stated else c.type for c in layout.columns}
    nulls = ", ".join(f"NULL::{kind} AS {quote(name)}" for name, kind in kinds.items())
    declared, parts = Declared(Engine().query(f"SELECT {nulls} LIMIT 0")), list[Group]()
    rows = dict(zip(table.by_path, table.summaries["rows"].to_pylist(), strict=True))
    for group in groups:
        alike = defaultdict[int, list[int]](list)
        for place, file in enumerate(group.files):
            alike[table.by_path[file.path].shape].append(place)
        parts += [_as_stored(table, group.at(places), rows) for places in alike.values()]
    return declared, parts


def _as_stored(table: Table, group: Group, rows: dict[str, int]) -> Group:
    """The files have one shape in the table."""
    chunks = [table.by_path[file.path] for file in group.files]
    old, shape, found = table.layout.shapes[chunks[0].shape], group.shape, group.summaries
    if old.written and shape.columns not in (old.written, old.columns):
        raise TableError(f"{chunks[0].path} has other types than it had, under an earlier schema")
    quirks = tuple(pair for pair in shape.quirks or () if pair[1] != "unfiled")
    shape = replace(shape, quirks=quirks, partitions=old.partitions, index="", key_types=())
    shape = under_names(shape, old.columns if old.written else shape.columns)
    if old.has_deletes:  # the footer's counts include the deleted rows
        columns = dict(zip(found.column_names, found.columns, strict=True))
        for name in (name for name in columns if name.startswith("nulls")):
            counts = columns[name].cast(pa.int64())
            columns[name] = pc.if_else(pc.equal(counts, 0), counts, None)
        found = pa.table(columns | {"rows": [rows[chunk.path] for chunk in chunks]})
    files = [replace(f, logged=c.logged) for f, c in zip(group.files, chunks, strict=True)]
    shape = replace(shape, has_deletes=old.has_deletes)
    return replace(group, shape=shape, files=files, summaries=found)
