"""Tells a deleted output from one whose volume is not mounted here, as both are simply missing.

A COPY records its volume: the mount point, and the inode of the folder of `outputs` that it is in.
A worker's word that an output has gone counts only if it sees that same volume there.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from foresum.model.catalog.purge import CheckVolumes
from foresum.tables.stores import s3
from foresum.tables.stores.storage import inode


def volume_of(path: str, places: Iterable[str]) -> str:
    """Call it before making folders, as those go again if the COPY fails."""
    if s3.is_url(path):
        return ""
    place = _place_of(path, places) or _real(path).parent
    return _described(path, next(each for each in (place, *place.parents) if each.exists()))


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
        return volume == _described(path, Path(volume.partition("\0")[0]))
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
