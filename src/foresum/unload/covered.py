"""Moves written tables onto a volume that is mounted over them.

A bare mount point that nothing lists looks just like a plain folder, so tables are written there.
A worker keeps such a folder open, and can still read it once a mount has hidden it. It keeps none
open on another volume, as that could then not be unmounted.
"""

import fcntl
import logging
import os
import select
import shutil
import time
from contextlib import suppress
from pathlib import Path

from foresum.model.table_files import ROOT
from foresum.system import drafted, sync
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
    hidden, root = Path(f"/proc/self/fd/{bare}/{ROOT}"), Path(place, ROOT)
    fcntl.flock(bare, fcntl.LOCK_EX)  # against this machine's other workers
    try:
        if not hidden.is_dir() or (root.exists() and root.samefile(hidden)):
            return
        for folder, _, names in os.walk(hidden, onerror=_raise):
            if not (target := root / Path(folder).relative_to(hidden)).is_dir():
                target.mkdir(parents=True)
                share(target, target.parent.stat())
                sync(target.parent)
            for name in names:
                if not (target / name).exists():
                    with drafted(target / name, durable=True) as draft:
                        share(shutil.copyfile(Path(folder, name), draft), target.stat())
        with drafted(volumes.mark_of(volume), durable=True) as draft:
            draft.touch()
        shutil.rmtree(hidden)
        log.warning("tables were written beneath the mount at %s, and are now moved onto it", place)
    finally:
        fcntl.flock(bare, fcntl.LOCK_UN)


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
