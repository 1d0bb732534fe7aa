"""Signs that a chunk's rows have gone to another path, as when a log is rotated.

A name or an inode, which is soon reused, is only a reason to wait for the next listing. A chunk is
given up only for a file that begins with its bytes.
"""

from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
from msgspec import Struct

from foresum.model.table import Chunk
from foresum.tables import growing, storage
from foresum.tables.listing import COMPRESSIONS, Listed

Start = tuple[int, str]
"""A chunk's size and fingerprint."""


class FindStarts(Struct, frozen=True):
    """Asks a worker which chunks one of its files begins with. The reply is a list of paths."""

    files: list[str]
    sought: dict[str, Start]
    """By the chunk's path."""


def is_begun_anew(was: Listed, now: Listed) -> bool:
    """Whether it is shorter, or is another file."""
    return now.size < was.size or bool(was.inode and now.inode and was.inode != now.inode)


def came_after(listed: Listed, now: Listed, path: Path, is_log: bool) -> bool:
    """Whether the file at that local path may have been rotated since it was listed.

    One that is no log may just have been replaced, and a truncated one may have its size again.
    Then only a newer file that is named after it tells.
    """
    if is_log and is_begun_anew(listed, now):
        return True
    if now.stamp == listed.stamp or path.parent.stat().st_ctime_ns <= listed.stamp:
        return False
    for other in path.parent.iterdir():
        if other != path and other.name.startswith(path.stem):
            with suppress(FileNotFoundError):
                if other.stat().st_ctime_ns > listed.stamp:
                    return True
    return False


def renamed(chunks: Mapping[str, Chunk], changed: Mapping[str, list[Listed]]) -> set[str]:
    """The paths that now have another file, while their chunk's inode is at another path."""
    places = {(h, file.inode): file.path for h, files in changed.items() for file in files}
    return {
        path
        for path in {file.path for files in changed.values() for file in files} & chunks.keys()
        for holder, _, inode in chunks[path].copies
        if inode and places.get((holder, inode), path) != path
    }


def copied(outlived: list[Chunk], fresh: list[Chunk]) -> set[str]:
    """The paths of those `outlived` chunks that have just the bytes of a `fresh` one."""
    contents = {chunk.fingerprint.removesuffix(storage.GROWN) for chunk in fresh}
    return {c.path for c in outlived if c.fingerprint.removesuffix(storage.GROWN) in contents}


def find_starts(order: FindStarts, folder: Path) -> list[str]:
    starts = set(order.sought.values())
    found = {start for path in order.files for start in _begins(folder / path, starts)}
    return [path for path, start in order.sought.items() if start in found]


def _begins(path: Path, starts: Collection[Start]) -> list[Start]:
    """Those that it or its text begins with. None if it has gone, or is a half-written archive."""

    def within(text: Path, is_archive: bool = False) -> list[Start]:
        whole = text.stat().st_size
        found = {
            (size, storage.fingerprint(text, is_grown, size) + storage.GROWN * is_grown)
            for size, is_grown in {(size, each.endswith(storage.GROWN)) for size, each in starts}
            if size == whole or (size < whole and (is_archive or _is_between_lines(text, size)))
        }
        return [start for start in starts if start in found]

    with suppress(OSError, pa.ArrowException):
        if compression := COMPRESSIONS.get(path.suffix.lower()):
            with growing.start_of(path, max(starts)[0], compression) as text:
                return within(text) + within(path, is_archive=True)
        return within(path)
    return []


def _is_between_lines(text: Path, at: int) -> bool:
    with text.open("rb") as file:
        file.seek(at)
        return file.read(1) in b"\r\n" or growing.lines_end(text, at) == at
