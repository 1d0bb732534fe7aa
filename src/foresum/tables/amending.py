"""Surveys a change to a table at the cost of the change.

A `Survey` costs in proportion to its table. So it is given an *extract*: the chunks at the paths
that changed, and a few witnesses that stand for all the others, one for each shape and for each
`key=value` folder. Those settle the columns just as the whole table would. If the columns come out
as they were, the result is spliced back. If not, the whole table must be surveyed.
"""

from collections.abc import Collection, Sequence
from itertools import compress

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.table import Chunk, Shape, Table
from foresum.tables import ambiguity, duplicates, merges, summaries

DRIFT = 0.02
"""The columns' shares of the bytes are left as they are until one is off by so much. Jobs share a
scan only if their tables' layouts are equal."""


def needs_no_build(before: Table, after: Table) -> bool:
    """Whether all that was built for one is whole for the other, as after files were hashed."""
    is_alike = (before.everything, before.layout) == (after.everything, after.layout)
    return is_alike and not after.is_local


def extract(table: Table, paths: Collection[str]) -> Table:
    """The chunks at these paths, and the witnesses. Or all, if that is no more."""
    shapes = table.layout.shapes
    touched = {table.by_path[path].id for path in paths if path in table.by_path}
    others = (
        [chunk for chunk in table.chunks if chunk.id not in touched] if touched else table.chunks
    )
    witnesses: dict[object, Chunk] = {chunk.shape: chunk for chunk in reversed(others)}
    if any(shape.partitions for shape in shapes):
        for folder, chunk in {c.path[: c.path.rfind("/") + 1]: c for c in others}.items():
            witnesses |= {(chunk.shape, name): chunk for name in folder.split("/") if "=" in name}
    witnesses |= {chunk.path: chunk for chunk in merges.witnesses(others, paths)}
    ids = sorted(touched.union(chunk.id for chunk in witnesses.values()))
    if len(ids) == len(table.chunks):
        return table
    places = np.searchsorted(table.ids, ids)
    chunks = [table.chunks[place] for place in places]
    return replace(table, chunks=chunks, summaries=summaries.rows_at(table.summaries, places))


def splice(table: Table, before: Table, after: Table) -> Table | None:
    """The table, whose extract has become `after`. None if that changes how the rest is read, or
    if the rest may have the rows of a new file."""
    if before is table:
        return after
    old, new = table.layout, after.layout
    is_alike = (old.format, old.columns, old.stated) == (new.format, new.columns, new.stated)
    if not (is_alike and set(old.shapes) <= set(new.shapes)):
        return None
    if not table.summaries.schema.equals(after.summaries.schema):
        return None
    numbers = {shape: n for n, shape in enumerate(dict.fromkeys((*old.shapes, *new.shapes)))}
    now = {c.id: replace(c, shape=numbers[new.shapes[c.shape]]) for c in after.chunks}
    chunks, rows = list(table.chunks), table.summaries
    for chunk, place in zip(before.chunks, np.searchsorted(table.ids, before.ids), strict=True):
        if now.get(chunk.id, chunk) != chunk:
            chunks[place] = now[chunk.id]
    if gone := before.everything - after.everything:
        chunks = [chunk for chunk in chunks if chunk.id not in gone]
        rows = summaries.rows_at(rows, np.flatnonzero(~np.isin(table.ids, gone.to_array())))
    fresh = [chunk for chunk in now.values() if chunk.id >= table.next_id]
    if fresh:
        added = after.summaries.slice(len(now) - len(fresh))
        filled = list(compress(fresh, added["rows"].to_pylist()))
        if not table.reader.accept_duplicates and _may_repeat(chunks, filled, tuple(numbers)):
            return None
        if _may_be_merged(table, gone, fresh, added, tuple(numbers)):
            return None
        rows = pa.concat_tables([rows, added])
    shares = summaries.shares(rows, len(old.columns)) if old.shares else ()
    if np.abs(np.subtract(shares, old.shares)).max(initial=0) < DRIFT:
        shares = old.shares
    layout = replace(old, shapes=tuple(numbers), shares=shares, figures=new.figures)
    notes = {name: note for name, note in (*new.notes, *old.notes) if name}
    notes = ambiguity.table_note(layout, chunks + fresh) | notes
    layout = replace(layout, notes=tuple(notes.items()))
    table = replace(table, layout=layout, chunks=chunks + fresh, summaries=rows)
    return replace(table, next_id=after.next_id, field_ids=after.field_ids or table.field_ids)


def _may_repeat(counted: list[Chunk], new: list[Chunk], shapes: Sequence[Shape]) -> bool:
    new = [chunk for chunk in new if not chunk.logged]
    sizes = {chunk.path: chunk.size for chunk in new if chunk.outline}
    unhashed = {chunk.size for chunk in counted if chunk.outline} if new else set()
    return (
        any(duplicates.find(counted, (), new, shapes))
        or bool(duplicates.of_known_sizes(counted, sizes))
        or any(chunk.size in unhashed for chunk in new)
    )


def _may_be_merged(
    table: Table, gone: ChunkSet, fresh: list[Chunk], added: pa.Table, shapes: Sequence[Shape]
) -> bool:
    pairs = zip(fresh, added["rows"].to_pylist(), strict=True)
    new = [merges.Sized(chunk, rows) for chunk, rows in pairs if chunk.rows_digest]
    if table.reader.accept_duplicates or not new:
        return False
    before = merges.sized(table)
    counted = [one for one in before if one.chunk.id not in gone]
    return any(merges.find(counted, [one for one in before if one.chunk.id in gone], new, shapes))
