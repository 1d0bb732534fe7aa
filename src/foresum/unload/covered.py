"""Moves written tables onto a volume that is mounted over them.

A bare mount point that nothing lists looks just like a plain folder, so tables are written there.
A worker keeps such a folder open, and can still read it once a mount has hidden it. It keeps none
open on another volume, as that could then not be unmounted.
"""

import fcntl
import filecmp
import logging
import os
import select
import shutil
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import NamedTemporaryFile

from foresum.model.table_files import ROOT
from foresum.system import DRAFT, drafted, sync
from foresum.unload import volumes
from foresum.unload.stores import share

LOOK_SECONDS = 5.0
log = logging.getLogger(__name__)


def watch(place: str) -> None:
    """Runs for ever, in a thread."""
    held = None
    with volumes.MOUNTED.open() as mounts:
        (changes := select.poll()).register(mounts, select.POLLPRI)
        while True:
            try:
                if now := _opened(place):
                    if held:
                        os.close(held[0])
                    held = now
                elif held and volumes.mount_of(place) != "/":
                    move(*held, place)
            except OSError as error:
                log.error("cannot move the tables beneath the mount at %s: %s", place, error)
                time.sleep(LOOK_SECONDS)
            changes.poll(1000 * LOOK_SECONDS)


def move(bare: int, volume: str, place: str) -> None:
    """Each step may be repeated. The mark lets sweeps take the new volume for the old."""
    if not (hidden := Path(f"/proc/self/fd/{bare}/{ROOT}")).is_dir():
        return
    with ExitStack() as held:
        fcntl.flock(bare, fcntl.LOCK_EX)  # against this machine's other workers
        held.callback(fcntl.flock, bare, fcntl.LOCK_UN)
        mounted = os.open(place, os.O_RDONLY | os.O_DIRECTORY)  # or it could go midway
        held.callback(os.close, mounted)
        root = Path(f"/proc/self/fd/{mounted}/{ROOT}")
        if not hidden.is_dir() or _shows(root, hidden) or _shows(hidden, root):
            return
        if rivals := _copy(hidden, root):
            raise OSError(f"the volume has other bytes at {ROOT}/{min(rivals)}")
        with drafted(root / volumes.mark_of(volume).name, durable=True) as draft:
            draft.touch()
        shutil.rmtree(hidden)
        log.warning("tables were written beneath the mount at %s, and are now moved onto it", place)


def _shows(view: Path, folder: Path) -> bool:
    """As an overlay or an export of that folder does, though its inodes are its own."""
    if not (view.is_dir() and folder.is_dir()):
        return False
    with NamedTemporaryFile(dir=folder, prefix=".", suffix=DRAFT) as probe:
        return (view / Path(probe.name).name).exists()


def _copy(hidden: Path, root: Path) -> list[Path]:
    """Gives the files whose names are taken. They never change, so a shorter one was cut short."""
    rivals = []
    for folder, _, names in os.walk(hidden, onerror=_raise):
        if not (target := root / Path(folder).relative_to(hidden)).is_dir():
            target.mkdir()
            share(target, target.parent.stat())
        for name in names:
            original, copy = Path(folder, name), target / name
            if not copy.exists() or copy.stat().st_size < original.stat().st_size:
                with drafted(copy, durable=True) as draft:
                    share(shutil.copyfile(original, draft), target.stat())
            elif filecmp.cmp(original, copy, shallow=False):
                sync(copy)
            else:
                rivals.append(original.relative_to(hidden))
        sync(target)
        sync(target.parent)
    return rivals


def _opened(place: str) -> tuple[int, str] | None:
    """With its volume, if it is on the root file system."""
    if volumes.mount_of(place) != "/":
        return None
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        volume = volumes.volume_of(f"{place}/{ROOT}", [place])
        bare = os.open(place, os.O_RDONLY | os.O_DIRECTORY)
        if volumes.mount_of(place) == "/":
            return bare, volume
        os.close(bare)
    return None


def _raise(error: OSError) -> None:
    raise error
