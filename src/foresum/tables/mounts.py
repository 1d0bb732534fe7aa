"""Tells files that were deleted from files whose disk is no longer mounted.

Both leave an empty folder. But a mount point is not the folder that was mounted on it, so each
folder's identity is noted while it has files. Files count as deleted unless the nearest folder that
is left of their path holds no file and is not the one that was noted, or a folder that was a mount
point has gone altogether or is one no longer. An empty folder in the place of a `key=value` one
that was no mount point is a partition that has been cleared.
"""

import fcntl
import os
import zlib
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec import Struct

GET_GENERATION = 0x80087601
"""Linux's FS_IOC_GETVERSION. It tells a folder from an earlier one with the same inode number."""
MOUNTED = "//"
"""After a folder's path in `identities`, it says that the folder is a mount point."""


class CheckFolders(Struct, frozen=True):
    """Asks a worker about the folders of a table's files. The reply is `Folders`."""

    holding: list[str]
    """The folders that hold files now."""
    emptied: list[str]
    """Those that held some, and hold none now."""
    noted: dict[str, int]
    """The `identities` of the last reply."""
    witnesses: dict[str, str] = {}
    """For each of those folders, one of the files that it held."""
    bare: list[str] = []
    """Folders in which another worker found nothing."""
    sought: list[str] = []
    """Mount points that have lost their disks."""


class Folders(Struct, frozen=True):
    identities: dict[str, int]
    unmounted: dict[str, str]
    """For some of the emptied folders, the mount point."""
    filled: list[str] = []
    """Those of the bare folders that hold files here."""
    mounted: list[str] = []
    """The mount points that lead to a folder which holds files, or are sought and hold some."""
    bared: list[str] = []
    """Those that were mount points, and are without their disks. They may show hidden files."""
    swapped: list[str] = []
    """The emptied folders in whose place another now lies, with files."""


def check_folders(order: CheckFolders, base: Path) -> Folders:
    """`base` is this worker's own folder. What is closed to it counts as not there."""
    unmounted, points = {}, {mount.mountpoint for mount in psutil.disk_partitions(all=True)}

    def is_mounted(folder: str) -> bool:
        return os.path.realpath(base / folder) in points

    def is_same(folder: str) -> bool:
        return order.noted.get(folder) == _identity(base / folder)

    def is_lost(folder: str) -> bool:
        return folder + MOUNTED in order.noted and not (is_mounted(folder) or is_same(folder))

    def is_cleared(folder: str) -> bool:
        is_plain = folder + MOUNTED not in order.noted and not _is(Path.is_symlink, base / folder)
        return is_plain and "=" in Path(folder).name and is_same(str(Path(folder).parent))

    swapped = []
    for folder in order.emptied:
        chain = with_parents([folder])
        nearest = next((above for above in chain if _is(Path.is_dir, base / above)), chain[-1])
        if mounts := [each for each in chain if is_lost(each)]:
            unmounted[folder] = mounts[-1]
        elif folder in order.witnesses and _is(Path.is_file, base / order.witnesses[folder]):
            unmounted[folder] = folder  # it was away only while it was listed
        elif not (is_same(nearest) or is_cleared(nearest)):
            if not _has_files(base / nearest):
                unmounted[folder] = nearest
            elif nearest == folder:
                swapped.append(folder)
    holding, kept = with_parents(order.holding), with_parents(unmounted)
    identities = {folder: _identity(base / folder) for folder in holding}
    mounted = list(filter(is_mounted, holding))
    identities |= {f + MOUNTED: 1 for f in mounted}
    changed = {f for f in holding if order.noted.get(f, identities[f]) != identities[f]}
    kept += changed - _still_holding(order, base, changed, identities)
    identities |= {
        f + MOUNTED: 1 for f in holding if f not in changed and f + MOUNTED in order.noted
    }
    identities |= _only(order.noted, kept + [f + MOUNTED for f in kept])
    bared = list(filter(is_lost, with_parents([*order.holding, *order.emptied])))
    mounted += [f for f in order.sought if is_mounted(f) and _has_files(base / f)]
    filled = [f for f in order.bare if _has_files(base / f)]
    return Folders(identities, unmounted, filled, mounted, bared, swapped)


def _still_holding(
    order: CheckFolders, base: Path, folders: set[str], identities: Mapping[str, int]
) -> set[str]:
    """A disk may have gone since it was listed, and its bare mount point must not be noted."""
    there = (f for f in order.holding if folders and (base / order.witnesses.get(f, f)).is_file())
    found = folders.intersection(with_parents(there))
    return {folder for folder in found if _identity(base / folder) == identities[folder]}


def with_parents(folders: Iterable[str]) -> list[str]:
    paths = (path for folder in folders for path in (Path(folder), *Path(folder).parents))
    return list(dict.fromkeys(map(str, paths)))


def _is(kind: Callable[[Path], bool], path: Path) -> bool:
    with suppress(PermissionError):
        return kind(path)
    return False


def _only(noted: Mapping[str, int], folders: list[str]) -> dict[str, int]:
    return {folder: noted[folder] for folder in folders if folder in noted}


def _identity(folder: Path) -> int:
    """The device is left out, as its number differs from one machine to the next."""
    inode, generation = 0, b""
    with suppress(OSError):  # it is gone or closed to us, or its file system has no generations
        inode = folder.stat().st_ino
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            generation = fcntl.ioctl(descriptor, GET_GENERATION, bytes(8))
        finally:
            os.close(descriptor)
    return inode ^ zlib.crc32(generation) << 32


def _has_files(folder: Path) -> bool:
    """Hidden ones do not count, as mount points are often marked with one."""
    return any(not name.startswith(".") for _, _, names in os.walk(folder) for name in names)
