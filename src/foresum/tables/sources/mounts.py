"""Tells files that were deleted from files that went with their disk.

A listing lacks both. So a worker notes what each folder is while it has files, and looks again once
they are missing. A file was deleted if a folder that leads to it, on its own disk, is still the one
that was noted. Otherwise the file is lost, whatever has been written in its place. Where folders
have only numbers, which a new disk gives out again, the disk too must be the one that was noted.

A file may be lost too if another, empty folder stands in for the nearest one that is left of its
path. On the same disk that folder is only `remade`, as a user may have swapped it or any above it.
But an empty `key=value` folder under the same parent is a partition that has been cleared. Nor is
anything lost if the old folder is found elsewhere among the files, or its inode is given out again.
"""

import fcntl
import os
import zlib
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path

import psutil
from msgspec import Struct

from foresum.tables.stores.storage import MADE_UP_INODES, REMOTE, file_system

GET_GENERATION = 0x80087601
"""Linux's FS_IOC_GETVERSION. It tells a folder from an earlier one with the same inode number."""
GET_GEOMETRY, GEOMETRY_BYTES, UUID = 0x80705864, 112, slice(64, 80)
"""XFS_IOC_FSGEOMETRY_V1, the size of its reply, and where that has the file system's UUID."""
TOP = "//"
"""In `identities`, it follows the path of a disk's top folder, and the value names that disk. A top
folder is a mount point, or the worker's own data folder."""
LINK = "//>"
"""Likewise it follows the path of a link, and the value names its target and that one's disk."""
ANY_DISK = 1
"""0.3.0 noted this of every mount point. It proves nothing."""


class CheckFolders(Struct, frozen=True):
    """Asks a worker about the folders of a table's files. The reply is `Folders`."""

    holding: dict[str, str]
    """The folders that hold files now, each with the path of one."""
    emptied: list[str] = []
    """The folders in which none of the table's files is left as it was."""
    noted: dict[str, int] = {}
    """The `identities` of the last reply."""
    tenancy: str = ""
    """The id of the worker's folder, which a new disk does not have."""


class Folders(Struct, frozen=True):
    identities: dict[str, int]
    lost: dict[str, str]
    """The emptied folders whose files are lost, each with the top folder of the missing disk."""
    remade: list[str] = []
    """Those of them where only a plain folder has given way to an empty one, on the same disk."""
    found: list[str] = []
    """The others of which the nearest folder that is left is the very one that was noted."""


class FindFilled(Struct, frozen=True):
    """Asks a worker which of these paths are files, or folders with files. The reply is a list."""

    paths: list[str]


def check_folders(order: CheckFolders, base: Path) -> Folders:
    """`base` is this worker's data folder."""
    noted = order.noted
    kinds = {mount.mountpoint: mount.fstype for mount in psutil.disk_partitions(all=True)}
    identity = cache(lambda folder: identity_of(base / folder))
    mounted = cache(lambda folder: kinds.get(os.path.realpath(base / folder), ""))

    def disk(folder: str) -> int:
        tenancy = order.tenancy if folder == "." else ""
        return zlib.crc32(f"{_file_system_id(base / folder)} {tenancy}".encode())

    def is_same(folder: str) -> bool:
        return noted.get(folder) == identity(folder)

    def missing_disk(chain: list[str]) -> str | None:
        is_alike = False
        for folder in chain:
            if (then := noted.get(folder + LINK)) and 0 < then ^ _behind(base / folder) < 1 << 32:
                return folder  # it leads to the same place, which is on another disk
            if REMOTE.fullmatch(kind := mounted(folder)) or MADE_UP_INODES.fullmatch(kind):
                break  # its numbers differ from one machine or mount to the next
            if folder in noted and (kind or folder == "." or folder + TOP in noted):
                is_its_disk = noted.get(folder + TOP) == disk(folder)
                return None if is_its_disk and (is_alike or is_same(folder)) else folder
            if is_same(folder) and any(_generation(base / folder)):
                break
            is_alike = is_alike or is_same(folder)
        return None

    def is_in_place(folder: str) -> bool:
        return is_same(str(Path(folder).parent)) and not (base / folder).is_symlink()

    def stand_in(chain: list[str]) -> str | None:
        nearest = _nearest(base, chain)
        is_cleared = is_same(nearest) or ("=" in Path(nearest).name and is_in_place(nearest))
        return None if is_cleared or has_files(base / nearest) else nearest

    chains = {folder: with_parents([folder]) for folder in order.emptied}
    lost = {
        f: top for f, chain in chains.items() if (top := missing_disk(chain) or stand_in(chain))
    }
    folders = with_parents(order.holding)
    now = {folder: identity(folder) for folder in folders}
    remade = {
        f: noted.get(top, 0)
        for f, top in (lost.items() if noted and not lacks_disks(noted) else ())
        if top != "." and not mounted(top) and not missing_disk(chains[f])
    }
    present = set(now.values())
    for f, old in list(remade.items()):
        if old and (old in present or (old ^ identity(lost[f])) % (1 << 32) == 0):
            del lost[f], remade[f]
    now |= {folder + TOP: disk(folder) for folder in folders if folder == "." or mounted(folder)}
    now |= {folder + LINK: mark for folder in folders if (mark := _behind(base / folder))}
    # A disk may have gone since it was listed, and what is in its place must not be noted.
    if any(noted.get(key, value) != value for key, value in now.items()):
        there = (f for f, file in order.holding.items() if os.path.isfile(base / file))  # noqa: PTH113
        left = set(folders).difference(with_parents(there))
        now |= _notes_of(left, noted)
    left_of = {f: _nearest(base, chain) for f, chain in chains.items() if f not in lost}
    found = [f for f, at in left_of.items() if is_same(at) and _is_on_disk(chains[f], at, noted)]
    return Folders(now, lost, list(remade), found)


def _nearest(base: Path, chain: list[str]) -> str:
    return next((f for f in chain if os.path.isdir(base / f)), chain[-1])  # noqa: PTH112


def _is_on_disk(chain: list[str], folder: str, noted: Mapping[str, int]) -> bool:
    """Whether no mount point or link lay between the first of the chain and this one."""
    return not any(f + end in noted for f in chain[: chain.index(folder)] for end in (TOP, LINK))


def lacks_disks(noted: Mapping[str, int]) -> bool:
    """Whether an earlier release noted these folders, and not which disks they were on."""
    disks = [value for key, value in noted.items() if key.endswith(TOP)]
    return bool(noted) and (not disks or ANY_DISK in disks)


def notes_on(path: str, noted: Mapping[str, int]) -> dict[str, int]:
    """Those that tell whether the file at this path was deleted or lost."""
    return _notes_of(with_parents([folder_of(path)]), noted)


def _notes_of(folders: Iterable[str], noted: Mapping[str, int]) -> dict[str, int]:
    keys = (folder + end for folder in folders for end in ("", TOP, LINK))
    return {key: noted[key] for key in keys if key in noted}


def find_filled(order: FindFilled, base: Path) -> list[str]:
    return [p for p in order.paths if os.path.isfile(base / p) or has_files(base / p, True)]  # noqa: PTH113


def with_parents(folders: Iterable[str]) -> list[str]:
    paths = (path for folder in folders for path in (Path(folder), *Path(folder).parents))
    return list(dict.fromkeys(map(str, paths)))


def folder_of(path: str) -> str:
    return os.path.dirname(path) or "."  # noqa: PTH120


def identity_of(folder: Path) -> int:
    """The device is left out, as its number differs from one machine to the next."""
    inode = 0
    with suppress(OSError):  # it is gone or closed to us
        inode = folder.stat().st_ino
    return inode ^ zlib.crc32(_generation(folder)) << 32


def _behind(link: Path) -> int:
    """Its target, above 32 bits for the disk there. 0 if it is no link, or that disk has no id."""
    if not os.path.islink(link):  # noqa: PTH114
        return 0
    target = Path(os.path.realpath(link))
    if REMOTE.fullmatch(kind := file_system(str(target))) or MADE_UP_INODES.fullmatch(kind):
        return 0
    nearest = next(filter(os.path.isdir, (target, *target.parents)))
    disk = zlib.crc32(str(_file_system_id(nearest)).encode())
    return (zlib.crc32(os.fsencode(target)) >> 1 | 1) << 32 | disk


def _generation(folder: Path) -> bytes:
    with suppress(OSError):  # its file system may have none
        return _ioctl(folder, GET_GENERATION, 8)
    return b""


def _file_system_id(folder: Path) -> int:
    """All disks' top folders share an inode. XFS's id is its device, which a boot changes."""
    with suppress(OSError):
        if (id := os.statvfs(folder).f_fsid) != folder.stat().st_dev:
            return id
        return int.from_bytes(_ioctl(folder, GET_GEOMETRY, GEOMETRY_BYTES)[UUID])
    return 0


def _ioctl(folder: Path, request: int, size: int) -> bytes:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        return fcntl.ioctl(descriptor, request, bytes(size))
    finally:
        os.close(descriptor)


def has_files(folder: Path, through_links: bool = False) -> bool:
    """Hidden ones do not count, as mount points are often marked with one."""
    seen = set[str]()
    for parent, folders, names in os.walk(folder, followlinks=through_links):
        if (real := os.path.realpath(parent)) in seen:  # a link may lead back
            folders.clear()
        elif any(not name.startswith(".") for name in names):
            return True
        seen.add(real)
    return False
