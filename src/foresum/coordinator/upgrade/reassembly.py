"""Makes an old table anew from what its files were found to be, as if it were being added.

Its chunks keep their ids, holders and replicas, so no record of a file's life is touched.
"""

from collections import Counter, defaultdict
from collections.abc import Container
from urllib.parse import unquote

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.files.reconcile import assemble
from foresum.coordinator.upgrade import lakes
from foresum.coordinator.upgrade.inspections import Found
from foresum.model.errors import TableError
from foresum.model.table import NO_TABLE, Chunk, Shape, Table
from foresum.tables import SHARED, Findings, Listed, Survey
from foresum.tables.inspection import Group
from foresum.tables.lakes.commit import Declared
from foresum.tables.parquet.proving import remembering
from foresum.tables.sources.listing import set_aside

SKIPS_SPARES = 2
"""The first edition whose listings left out the spare copies of partitions."""
TYPES_LAST = {"parquet": 1, "csv": 2, "jsonl": 2}
"""By format, the first edition whose columns keep their types."""
OF_A_LIFE = "id", "fingerprint", "holders", "stamps", "inodes", "wanted", "piece"
"""The fields of a chunk that no inspection finds."""


def without_spares(table: Table, source: str) -> Table | None:
    """Without the spare copies of partitions, or None if it has none.

    Raises `TableError` if a folder may be either.
    """
    is_old = any(s.partitions and s.edition < SKIPS_SPARES for s in table.layout.shapes)
    if not is_old or any(chunk.logged for chunk in table.chunks):
        return None
    held = defaultdict[str, list[str]](list)
    for chunk in table.chunks:
        for holder, _, _ in chunk.copies:
            held[holder].append(chunk.path)
    if not (spare := {path for paths in held.values() for path in set_aside(source, paths)}):
        return None
    if not (rest := without_paths(table, spare)).chunks:
        raise TableError(f"all its files are in spare copies of partitions, such as {min(spare)}")
    return rest


def without_paths(table: Table, paths: Container[str]) -> Table:
    places = np.flatnonzero([chunk.path not in paths for chunk in table.chunks])
    chunks = [table.chunks[place] for place in places]
    return replace(table, chunks=chunks, summaries=table.summaries.take(places))


def reassembled(old: Table, source: str, found: list[Found], declared: Declared | None) -> Table:
    """`found` is by chunk. Raises `TableError` if a new table would not take all these files."""
    if not old.chunks:
        return old
    groups = _groups(found)
    if has_lost_schema := (declared is None and any(chunk.logged for chunk in old.chunks)):
        declared, groups = lakes.as_stored(old, groups)
    files = [file for group in groups for file in group.files]
    is_typed = all(shape.edition >= TYPES_LAST[old.layout.format] for shape in old.layout.shapes)
    typed_as, listings = old if is_typed else NO_TABLE, {SHARED: files}
    reader = replace(old.reader, accept_duplicates=True)  # only a new file can be a duplicate
    survey = Survey(old.name, listings, None, source, reader, declared, typed_as=typed_as)
    survey.receive(SHARED, Findings(groups, {}))
    new = assemble(survey)
    if survey.left_out:
        raise TableError(survey.left_out[0])
    new = remembering(old, new)
    places = {chunk.path: place for place, chunk in enumerate(new.chunks)}
    order = np.array([places[chunk.path] for chunk in old.chunks])
    chunks = [_with_life(new.chunks[n], chunk) for n, chunk in zip(order, old.chunks, strict=True)]
    return replace(
        new,
        reader=old.reader,
        chunks=chunks,
        summaries=new.summaries.take(order),
        next_id=max(old.next_id, chunks[-1].id + 1),
        field_ids=old.field_ids if has_lost_schema else new.field_ids,
    )


def refused(old: Table, source: str, found: list[Found]) -> set[str]:
    """The files that would be left out, if a table of one typical file were to gain the others."""

    def shape_of(each: Found) -> Shape:
        return each.group.shape

    counts = Counter(map(shape_of, found))
    first = max(found, key=lambda f: (shape_of(f).dialect.ending == "line", counts[shape_of(f)]))
    files, table = list[Listed](), None
    reader = replace(old.reader, accept_duplicates=True)
    for some in [first], [each for each in found if each is not first]:
        groups = _groups(some)
        files += (file for group in groups for file in group.files)
        survey = Survey(old.name, {SHARED: files}, table, source, reader, typed_as=old)
        survey.receive(SHARED, Findings(groups, {}))
        table = assemble(survey)
    return old.by_path.keys() - (table.by_path if table else {})


def keeps_samples(old: Table, new: Table) -> bool:
    """Whether its rows are plain Parquet values, which every edition reads alike."""
    layout, columns = new.layout, {column.name.lower(): column for column in new.layout.columns}
    folders = {name for chunk in new.chunks for name in chunk.path.split("/")[:-1] if "=" in name}
    by_folder = {unquote(name.partition("=")[0]).lower() for name in folders}

    def is_plain(shape: Shape) -> bool:
        return (
            not (shape.index or shape.written or shape.dialect.is_copied)
            and all(quirk == "statistics" for _, quirk in shape.quirks or ())
            and all(c == columns.get(c.name.lower()) for c in shape.columns)
            and by_folder.isdisjoint(column.name.lower() for column in shape.columns)
        )

    return (
        (layout.format, layout.columns, layout.stated) == ("parquet", old.layout.columns, ())
        and not any(chunk.logged for chunk in new.chunks)
        and all(map(is_plain, layout.shapes))
    )


def _groups(found: list[Found]) -> list[Group]:
    """Without their other files, which were not sound or have left the table."""
    places = defaultdict[int, list[int]](list)
    for each in found:
        places[id(each.group)].append(each.place)
    groups = {id(each.group): each.group for each in found}
    return [group.at(places[key]) for key, group in groups.items()]


def _with_life(new: Chunk, old: Chunk) -> Chunk:
    """If the hashing of the file was put off, it keeps the hashes that it had until then."""
    kept = {name: getattr(old, name) for name in OF_A_LIFE}
    return replace(new, **kept, content=new.content or old.content, sums=new.sums or old.sums)
