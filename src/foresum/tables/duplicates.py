"""New files that have the bytes and the partition of a file that counts.

A move by a copy and a deletion has both files for a while, as does a log that is being compressed.
So the second is left out until either goes. Files with no rows are often alike, and do no harm.

Of files that come together, one counts, and an add is refused.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain

from foresum.model.table import Chunk, Shape, Table
from foresum.tables.partitions import folders
from foresum.tables.stores.storage import HASHED_WHOLE


@dataclass
class _Alike:
    """Files with the same bytes and partition."""

    first: Chunk
    counted: list[Chunk] = field(default_factory=list)
    gone: list[Chunk] = field(default_factory=list)
    new: list[Chunk] = field(default_factory=list)


def find(
    counted: Sequence[Chunk], gone: Collection[Chunk], new: Sequence[Chunk], shapes: Sequence[Shape]
) -> Iterator[tuple[Chunk, Chunk]]:
    """Each duplicate, with its original. A file may take the place of one that has just `gone`."""
    groups, by_mark = list[_Alike](), defaultdict[object, list[_Alike]](list)

    def group_of(chunk: Chunk) -> _Alike:
        partition = frozenset(folders(chunk, shapes[chunk.shape], ()).items())
        known = [by_mark[mark, partition] for mark in _marks(chunk)]
        group = next((g for g in chain(*known) if not _differ(chunk, g.first)), None)
        if group is None:
            groups.append(group := _Alike(chunk))
            for each in known:
                each.append(group)
        return group

    for chunk in new:
        group_of(chunk).new.append(chunk)
    if not (wanted := {mark for chunk in new for mark in _marks(chunk)}):
        return
    for chunk in (c for c in counted if not wanted.isdisjoint(_marks(c))):
        group_of(chunk).counted.append(chunk)
    for chunk in (c for c in gone if not wanted.isdisjoint(_marks(c))):
        group_of(chunk).gone.append(chunk)
    for group in groups:
        if group.counted or group.gone:
            original = (group.counted or group.new or group.gone)[0]
            yield from ((chunk, original) for chunk in group.new[len(group.gone) :])
        else:
            yield from ((chunk, group.new[0]) for chunk in group.new[1:])


def _marks(chunk: Chunk) -> list[str]:
    """Two files with the same bytes share one, if both have been read whole or both outlined."""
    marks = chunk.unpacked, chunk.content, chunk.outline, chunk.fingerprint
    return [mark for mark in marks if mark]


def _differ(one: Chunk, other: Chunk) -> bool:
    """A large file's fingerprint leaves out its middle, so hashes of all the bytes overrule it."""
    hashes = [{chunk.unpacked, chunk.content} - {""} for chunk in (one, other)]
    return bool(one.content and other.content) and hashes[0].isdisjoint(hashes[1])


def of_known_sizes(counted: Iterable[Chunk], sizes: Mapping[str, int]) -> set[str]:
    """The paths of the large files that are as long as another, which counts.

    One of those must be both outlined and read whole, as the other may have been either.
    """
    large = {size for size in sizes.values() if size > HASHED_WHOLE}
    known = {c.size for c in counted if c.size in large and c.path not in sizes} if large else ()
    return {path for path, size in sizes.items() if size in known}


def refusal(duplicate: Chunk, original: Chunk) -> str:
    return (
        f"{duplicate.path} has the same bytes as {original.path}, as when a file is being moved, "
        "so its rows would count twice. If the table's batches do repeat, add it with "
        "`accept_duplicates`. If one is a spare copy, delete it"
    )


def warnings(table: Table) -> list[str]:
    """Of a table that is one pair of such files, which only an earlier release would add."""
    if len(table.chunks) != 2 or table.reader.accept_duplicates:
        return []
    first, second = table.chunks
    if first.logged or not any(table.summaries["rows"].to_pylist()):
        return []
    return [
        f"{copy.path} has the same bytes as {original.path}, and both count. If one is a spare "
        "copy, delete it. If the batch does repeat, state `accept_duplicates`"
        for copy, original in find([first], (), [second], table.layout.shapes)
    ]
