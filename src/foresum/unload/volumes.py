"""Tells a deleted output from one whose volume is not mounted here, as both are simply missing.

A COPY records its volume: the mount point, and the inode of the folder of `outputs` that it is in.
A worker's word that an output has gone counts only if it sees that same volume there.

For the same reason, nothing is written where a mount is known to be missing.
"""

import os
import re
from collections.abc import Iterable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from foresum.model.catalog.purge import CheckVolumes
from foresum.model.table_files import ROOT
from foresum.model.unload import FindMount
from foresum.tables.stores import s3
from foresum.tables.stores.storage import inode

DECLARED, MOUNTED = Path("/etc/fstab"), Path("/proc/self/mounts")


def mount_of(path: str) -> str:
    """Unlike `os.path.ismount`, it knows a folder that is bound from the same disk."""
    return _deepest(path, _points(MOUNTED))


def find_mount(order: FindMount) -> str:
    return mount_of(order.path) if Path(order.path).is_dir() else ""


def missing_mount(path: str, known: Iterable[str] = ()) -> str:
    """One of these, or of this machine's own list, that would hide the path once it is mounted."""
    mounted = _points(MOUNTED)
    due = _deepest(path, {*known, *_points(DECLARED), *mounted})
    return due if mounted and due not in {"/", *mounted} else ""


def _points(table: Path) -> set[str]:
    try:
        rows = [line.split() for line in os.fsdecode(table.read_bytes()).splitlines()]
    except OSError:
        return set()
    points = (row[1] for row in rows if len(row) > 2 and row[0][0] != "#" and row[1][0] == "/")
    return {
        os.path.normpath(re.sub(r"\\([0-7]{3})", lambda m: chr(int(m[1], 8)), p)) for p in points
    }


def _deepest(path: str, points: set[str]) -> str:
    folders = map(str, (real := _real(path), *real.parents))
    return next((folder for folder in folders if folder in points), "/")


def volume_of(path: str, places: Iterable[str]) -> str:
    """Call it before making folders, as those go again if the COPY fails."""
    if s3.is_url(path):
        return ""
    place = _place_of(path, places) or _real(path).parent
    return _described(path, next(each for each in (place, *place.parents) if each.exists()))


def mark_of(volume: str) -> Path:
    """It lies on the volume to which that one's tables have been moved: see `covered`."""
    name = f".moved-{sha256(os.fsencode(volume)).hexdigest()[:16]}"
    return Path(volume.partition("\0")[0], ROOT, name)


def check_volumes(order: CheckVolumes) -> list[str]:
    return [path for path, own in order.paths.items() if not _is_seen(path, own, order.places)]


def _is_seen(path: str, volumes: set[str], places: list[str]) -> bool:
    """An empty folder at the path is how an operator says that a volume has gone for good."""
    with suppress(OSError):
        if s3.is_url(path) or (Path(path).is_dir() and not any(Path(path).iterdir())):
            return True
        return all(_is_here(path, volume, places) for volume in volumes)
    return False


def _is_here(path: str, volume: str, places: list[str]) -> bool:
    if volume:
        anchor = Path(volume.partition("\0")[0])
        return volume == _described(path, anchor) or (
            f"/{ROOT}/" in path and mark_of(volume).exists()
        )
    place = _place_of(path, places)  # 0.5.0 recorded none, but a bare mount point is empty
    return place is not None and (place.is_mount() or any(place.iterdir()))


def _described(path: str, anchor: Path) -> str:
    mount = next(folder for folder in _real(path).parents if os.path.ismount(folder))
    return f"{anchor}\0{inode(str(anchor), anchor.stat())}\0{mount}"


def _place_of(path: str, places: Iterable[str]) -> Path | None:
    folders = {_real(place) for place in places if not s3.is_url(place)}
    return next((folder for folder in _real(path).parents if folder in folders), None)


def _real(path: str) -> Path:
    return Path(os.path.realpath(path))
