"""Signs that a chunk's rows have gone to another path, as when a log is rotated."""

import re
from collections.abc import Collection, Mapping
from contextlib import suppress
from math import inf
from pathlib import Path, PurePosixPath

from foresum.model.table import Chunk, FileFormat
from foresum.tables.listing import Listed, kind_of
from foresum.tables.storage import GROWN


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


def renamed(chunks: Mapping[str, Chunk], changed: Mapping[str, list[Listed]]) -> dict[str, str]:
    """Of the paths that now have another file: where their chunk's own has gone."""
    places = {(h, file.inode): file.path for h, files in changed.items() for file in files}
    return {
        path: places[holder, inode]
        for path in {file.path for files in changed.values() for file in files} & chunks.keys()
        for holder, _, inode in chunks[path].copies
        if inode and places.get((holder, inode), path) != path
    }


def copied(
    outlived: list[Chunk], fresh: list[Chunk], begun_anew: Collection[str], form: FileFormat
) -> set[str]:
    """The paths of those `outlived` chunks of text whose rows the `fresh` ones would count again.

    Nothing proves that of a file that grew before it was copied, or that was compressed. It is
    taken to be so if the file has been begun anew, and either is a log or has lent its name, to a
    file that has room for its rows.
    """
    if not (outlived and fresh):
        return set()
    contents = {chunk.fingerprint.removesuffix(GROWN) for chunk in fresh}
    room = dict[str | None, float]()  # the most, by the stem of the file's name, and of any file
    for chunk in fresh:
        name, is_plain = PurePosixPath(chunk.path).name, kind_of(chunk.path, form)[1] == "none"
        for stem in None, *(name[: mark.start()] for mark in re.finditer(r"[-_.]\d", name)):
            room[stem] = max(room.get(stem, 0), chunk.size if is_plain else inf)

    def is_copied(chunk: Chunk) -> bool:
        stem = None if chunk.fingerprint.endswith(GROWN) else PurePosixPath(chunk.path).stem
        is_rotated = chunk.path in begun_anew and room.get(stem, -1) >= chunk.size
        return is_rotated or chunk.fingerprint.removesuffix(GROWN) in contents

    return {chunk.path for chunk in outlived if is_copied(chunk)}
