"""New files that have just the rows of several others of their partition, as after a compaction.

Such a file is left out until all those parts have gone. They go one by one, so each is marked with
the digest that it is a part of: see `row_digests`. Only a file that counts has replicas, so where
parts have any, it counts once the first has gone, and the table is stale until the last has.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from foresum.model.table import Chunk, Shape, Table
from foresum.tables.partitions import folders
from foresum.tables.stores.storage import HASHED_WHOLE

MOST_COMBINED = 16
"""Of so many files, every subset is tried. Of more, each run by age, by name and by size."""
MOST_TRIED = 32
"""Of the files that come together to a partition, the largest so many."""


class Sized(NamedTuple):
    chunk: Chunk
    rows: int


def sized(table: Table) -> list[Sized]:
    """Its chunks that have a digest."""
    pairs = zip(table.chunks, table.summaries["rows"].to_pylist(), strict=True)
    return [Sized(chunk, rows) for chunk, rows in pairs if chunk.rows_digest]


def find(
    counted: Sequence[Sized], gone: Sequence[Sized], new: Sequence[Sized], shapes: Sequence[Shape]
) -> Iterator[tuple[Chunk, list[Chunk]]]:
    """Each merged file, with those of its parts that are still there."""
    known: dict[tuple[int, str], object] = {}

    def partition(chunk: Chunk) -> object:
        if (key := (chunk.shape, _folder(chunk.path))) not in known:
            known[key] = frozenset(folders(chunk, shapes[chunk.shape], ()).items())
        return known[key]

    tried, others = defaultdict[object, list[Sized]](list), defaultdict[object, list[Sized]](list)
    for file in sorted((file for file in new if file.rows > 1), key=lambda file: -file.rows):
        tried[partition(file.chunk)].append(file)
    for file in (*counted, *gone, *new) if tried else ():
        if (key := partition(file.chunk)) in tried:
            others[key].append(file)
    absent = {file.chunk.id for file in gone}
    for key, files in tried.items():
        marked = defaultdict[int, list[Chunk]](list)
        for chunk in (chunk for chunk, _ in others[key] if chunk.merged_into):
            marked[chunk.merged_into].append(chunk)
        for place, (chunk, rows) in enumerate(files):
            parts = marked.get(chunk.rows_digest, [])
            if not parts and place < MOST_TRIED:
                parts = _parts(chunk.rows_digest, rows, others[key])
                parts *= all(map(_has_one_original, parts))
            if parts := [part for part in parts if part.id not in absent]:
                yield chunk, parts


def can_wait(merged: Chunk, parts: Sequence[Chunk]) -> bool:
    """Whether leaving it out takes no replicas from rows that are now only in it."""
    are_all = sum(part.rows_digest for part in parts) % 2**64 == merged.rows_digest
    return are_all or not any(part.replicas for part in parts)


def doubled(chunks: Sequence[Chunk]) -> list[str]:
    """Tells of the parts that count beside their merged file."""
    parts = [chunk for chunk in chunks if chunk.merged_into]
    paths = {chunk.rows_digest: chunk.path for chunk in chunks} if parts else {}
    return [
        f"the rows of {part.path} count twice, as {paths[part.merged_into]} has them too. "
        "Delete the first, or refresh with `set_aside` for it"
        for part in parts
        if part.merged_into in paths
    ]


def _has_one_original(chunk: Chunk) -> bool:
    """If not, a compaction may have deleted only some, and the rules for such doubts decide."""
    return len(chunk.stamps) == 1 and not chunk.wanted


def _parts(digest: int, rows: int, files: Sequence[Sized]) -> list[Chunk]:
    least = min(file.rows for file in files)
    chunks = [file.chunk for file in files if file.rows + least <= rows]
    if len(chunks) <= MOST_COMBINED:
        sums = np.zeros(1, np.uint64)
        for chunk in chunks:
            sums = np.concatenate([sums, sums + np.uint64(chunk.rows_digest)])
        for subset in np.flatnonzero(sums == np.uint64(digest)).tolist()[:1]:
            return [chunk for n, chunk in enumerate(chunks) if subset >> n & 1]
        return []
    for order in "id", "path", "size":
        chunks.sort(key=attrgetter(order))
        sums = np.array([0, *(chunk.rows_digest for chunk in chunks)], np.uint64).cumsum()
        _, starts, ends = np.intersect1d(sums + np.uint64(digest), sums, return_indices=True)
        for start, end in zip(starts, ends, strict=True):
            return chunks[start:end]
    return []


def suspects(counted: Iterable[Chunk], sizes: Mapping[str, int], is_add: bool) -> set[str]:
    """Of these new files, the large ones that lie beside small ones. Only they are decoded for it.

    A refresh may see only some of the counted files, so it cannot go by their bytes.
    """
    small = defaultdict[str, list[int]](list)
    for path, size in (*((c.path, c.size) for c in counted if c.rows_digest), *sizes.items()):
        small[_folder(path)] += [size] * (size <= HASHED_WHOLE)
    beside = {folder: (len(own), sum(own)) for folder, own in small.items()}
    return {
        path
        for path, size in sizes.items()
        for count, total in [beside[_folder(path)]]
        if size > HASHED_WHOLE and count > 1 and (not is_add or total > size / 2)
    }


def witnesses(chunks: Iterable[Chunk], paths: Iterable[str]) -> list[Chunk]:
    """Enough of these chunks for `suspects` to judge new files at those paths."""
    beside = {_folder(path): list[Chunk]() for path in paths}
    for chunk in chunks:
        if chunk.rows_digest and chunk.size <= HASHED_WHOLE:
            own = beside.get(_folder(chunk.path))
            if own is not None and len(own) < 2:
                own.append(chunk)
    return [chunk for own in beside.values() for chunk in own]


def _folder(path: str) -> str:
    return path.rpartition("/")[0]


def refusal(merged: Chunk, parts: Sequence[Chunk]) -> str:
    return (
        f"{merged.path} has just the rows of other files, such as {parts[0].path}, as when a "
        "folder is being compacted, so they would count twice. Delete those parts or, if the "
        "table's rows do repeat, add it with `accept_duplicates`"
    )
