"""Signs that a chunk's rows have gone to another path, as when a log is rotated."""

import re
from collections.abc import Collection, Mapping
from pathlib import PurePosixPath

from foresum.model.table import Chunk
from foresum.tables.listing import Listed
from foresum.tables.storage import GROWN


def is_begun_anew(was: Listed, now: Listed) -> bool:
    """Whether it is shorter, or is another file."""
    return now.size < was.size or bool(was.inode and now.inode and was.inode != now.inode)


def renamed(chunks: Mapping[str, Chunk], changed: Mapping[str, list[Listed]]) -> dict[str, str]:
    """Of the paths that now have another file: where their chunk's own has gone."""
    places = {(h, file.inode): file.path for h, files in changed.items() for file in files}
    return {
        path: places[holder, inode]
        for path in {file.path for files in changed.values() for file in files} & chunks.keys()
        for holder, _, inode in chunks[path].copies
        if inode and places.get((holder, inode), path) != path
    }


def copied(outlived: list[Chunk], fresh: list[Chunk], begun_anew: Collection[str]) -> set[str]:
    """The paths of those `outlived` chunks of text whose rows the `fresh` ones would count again.

    Nothing proves that of a file that grew before it was copied, or that was compressed. It is
    taken to be so if the file has been begun anew, and either is a log or has lent its name.
    """
    if not (outlived and fresh):
        return set()
    contents = {chunk.fingerprint.removesuffix(GROWN) for chunk in fresh}
    names = [PurePosixPath(chunk.path).name for chunk in fresh]
    stems = {name[: mark.start()] for name in names for mark in re.finditer(r"[-_.]\d", name)}

    def is_copied(chunk: Chunk) -> bool:
        is_log = chunk.fingerprint.endswith(GROWN) or PurePosixPath(chunk.path).stem in stems
        is_rotated = is_log and chunk.path in begun_anew
        return is_rotated or chunk.fingerprint.removesuffix(GROWN) in contents

    return {chunk.path for chunk in outlived if is_copied(chunk)}
