"""Signs that a file's rows have gone to another path, as when a log is rotated.

If that happens between a listing and the file's reading, the listing lacks the old lines. A
worker names the files that may now have them, its `heirs`, and the survey sees if it listed those.

If the file is then unreadable, its old chunk must not count beside the copy. A rename is known by
its inode, and a copy by its first bytes.
"""

from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path, PurePosixPath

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
    return now.size < was.size or _is_other(was, now)


def heirs(
    listed: Listed, now: Listed, had: Start | None, files: Iterable[Listed], folder: Path
) -> list[Listed]:
    """Those of the source's files that may have the lines that a changed one had when `listed`.

    A file that is only replaced or appended to must not wait for others to stop arriving. So unless
    it has been truncated, an heir needs a sign: its inode, its name, or the rows that it `had`.
    """
    own, is_replaced = PurePosixPath(listed.path), _is_other(listed, now)

    def has_sign(file: Listed) -> bool:
        name = PurePosixPath(file.path).name
        if is_replaced and (file.inode == listed.inode or _compression(file.path)):
            return True
        if (now.size < listed.size and not is_replaced) or (
            name != own.name and name.startswith(own.stem)
        ):
            return True
        return bool(had and had[0] <= listed.size and _begins(folder / file.path, [had]))

    newer = (f for f in files if f.stamp >= listed.stamp and f.path != listed.path)
    return [f for f in newer if (f.size >= listed.size or _compression(f.path)) and has_sign(f)]


def has_newcomer(files: list[Listed], listing: list[Listed], changed: list[Listed]) -> bool:
    """Whether the listing lacks one of these. One that it had as `changed` may have grown since."""
    listed, busy = ({file.path: file for file in each} for each in (listing, changed))

    def is_listed(file: Listed) -> bool:
        if file.path in busy:
            return not is_begun_anew(busy[file.path], file)
        return file.path in listed and listed[file.path].is_like(file)

    return not all(map(is_listed, files))


def renamed(chunks: Mapping[str, Chunk], changed: Mapping[str, list[Listed]]) -> dict[str, str]:
    """Of the paths that now have another file: where their chunk's own has gone."""
    places = {(h, file.inode): file.path for h, files in changed.items() for file in files}
    return {
        path: places[holder, inode]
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
    """Those that its text begins with. None if it has gone, or is being written in an archive."""

    def within(text: Path) -> list[Start]:
        whole = text.stat().st_size
        return [
            (size, fingerprint)
            for size, fingerprint in starts
            if size == whole or (size < whole and growing.lines_end(text, size) == size)
            if storage.matches(text, fingerprint, size)
        ]

    with suppress(OSError, pa.ArrowException):
        if compression := _compression(path.name):
            with growing.start_of(path, max(starts)[0], compression) as text:
                return within(text)
        return within(path)
    return []


def _is_other(was: Listed, now: Listed) -> bool:
    return bool(was.inode and now.inode and was.inode != now.inode)


def _compression(path: str) -> str | None:
    return COMPRESSIONS.get(PurePosixPath(path.lower()).suffix)
