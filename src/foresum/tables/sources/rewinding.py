"""Tells a disk that was put back from a snapshot from one on which files were deleted or rewritten.

Such a disk has the same folders as before. But whoever deletes or replaces a file changes its
folder, so a folder that was last changed before a file came has never had that file. Once that
folder is written to, only the worker's own folder can tell, if it is on that disk.
"""

import os
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path

from msgspec import Struct

from foresum.tables.sources.mounts import CheckFolders, check_folders, with_parents


class FindRewound(Struct, frozen=True):
    """Asks a worker which of these files its disk is too old to have had. The reply is a list."""

    stamps: Mapping[str, int]
    """By path."""
    noted: Mapping[str, int]
    """As in `CheckFolders`."""


class FindApart(Struct, frozen=True):
    """Asks a worker which of these paths are not on its own folder's disk. The reply is a list."""

    paths: list[str]
    stamps: list[int] = []
    """Of their files. The reply leaves out those whose disks have been mounted ever since."""


def find_apart(order: FindApart, base: Path, own: Path) -> list[str]:
    @cache
    def disk(folder: Path) -> int:
        for each in folder, *folder.parents:
            with suppress(OSError):
                return each.stat().st_dev
        return 0

    return [path for path in order.paths if disk((base / path).parent) != disk(own)]


def find_rewound(order: FindRewound, base: Path) -> list[str]:
    folders = {}
    for path, stamp in order.stamps.items():
        with suppress(OSError, StopIteration):
            there = (p for p in with_parents([path]) if os.path.lexists(base / p))
            nearest = [first, next(there)] if (first := next(there)) == path else [first]
            if all(_is_older(base / each, stamp) for each in nearest):
                folders[path] = nearest[-1]
    asked = CheckFolders({folder: path for path, folder in folders.items()})
    now = check_folders(asked, base).identities if folders else {}
    return [path for path, folder in folders.items() if now[folder] == order.noted.get(folder)]


def _is_older(path: Path, stamp: int) -> bool:
    """A link says nothing of the folder in which its file lies."""
    return (path.is_dir() or not path.is_symlink()) and path.stat().st_ctime_ns < stamp
