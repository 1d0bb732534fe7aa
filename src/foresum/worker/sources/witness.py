"""What a worker can swear to about a file that has gone from its own disks, or been replaced.

A deletion looks just like a disk that has gone back to a snapshot. So a worker calls a file deleted
only if it has listed that very file, and the disk cannot have gone back since:

- This process listed it. No disk is put back under a running worker without its folder showing so.
- Or an earlier process did, since the machine started, and the file has left the very same folder,
  on the disk that has this record. To put that disk back would put the record back too.

Every method blocks.
"""

import os
import threading
from collections.abc import Iterable
from contextlib import suppress
from functools import cache, lru_cache
from hashlib import blake2b
from itertools import islice
from pathlib import Path

import psutil
from cachetools import FIFOCache

from foresum.model.codec import encode
from foresum.model.table import Chunk
from foresum.system import drafted
from foresum.tables import Listed
from foresum.tables.replicas import BeginsWith, Fate, FindWitnessed, ForgetWitnessed, Label, Trace
from foresum.tables.sources.mounts import (
    CheckFolders,
    check_folders,
    folder_of,
    identity_of,
    with_parents,
)
from foresum.tables.stores import storage
from foresum.worker.sources.recollection import Recollection

FILE, MARK_BYTES, PIECE_BYTES = "witnessed", 8, 1 << 18
MOST_MARKS = 1 << 17
"""Of each kind. A file whose mark is pushed out is only put in doubt, if it goes meanwhile."""


class Witness:
    def __init__(self, name: str, data: Path, own: Path) -> None:
        self._name, self._data, self._path = name, data, own / FILE
        self._device, self._boot, self._lock = own.stat().st_dev, _boot(), threading.Lock()
        self._listed = FIFOCache[bytes, None](MOST_MARKS)
        self.recollection = Recollection(data, own)
        self._lasting, stored = FIFOCache[bytes, None](MOST_MARKS), b""
        with suppress(OSError):
            stored = self._path.read_bytes()
        for start in range(0, len(stored), MARK_BYTES):
            self._lasting[stored[start : start + MARK_BYTES]] = None
        self._rewrite()

    def note(self, files: Iterable[Listed]) -> None:
        """These have been listed, or are just about to leave the listing."""
        place_of, new = cache(self._place_of), []
        self.recollection.note(files := list(files))
        with self._lock:
            for file in files:
                is_known = (mark := _mark(file.path, file.stamp)) in self._listed
                self._listed[mark] = None
                if not is_known and (place := place_of(folder_of(file.path))):
                    lasting = _mark(file.path, file.stamp, place)
                    if lasting not in self._lasting and os.path.lexists(self._data / file.path):
                        self._lasting[lasting] = None
                        new.append(lasting)
            self._stored += len(new)
            if self._stored > 2 * MOST_MARKS:
                self._rewrite()
            elif new:
                with suppress(OSError), self._path.open("ab") as record:
                    record.write(b"".join(new))

    def find(self, order: FindWitnessed) -> list[str]:
        place_of, away = cache(self._place_of), set(order.away)

        def has_listed(path: str, stamp: int) -> bool:
            if path not in away and _mark(path, stamp) in self._listed:
                return True
            return _mark(path, stamp, place_of(folder_of(path))) in self._lasting

        def has_changed(path: str, stamp: int) -> bool:
            """Whoever deletes a file changes a folder that leads to it, or to a link's target."""
            places = [self._data / each for each in with_parents([path])]
            if os.path.islink(places[0]):  # noqa: PTH114
                above = Path(os.path.realpath(places[0])).parents
                places += islice(filter(os.path.exists, above), 1)
            return not all(_is_older(place, stamp) for place in places)

        places = order.in_place.items()
        unwritten = {p for p, now in places if _is_unwritten(self._data / now, order.stamps[p])}
        stamps = ((path, at) for path, at in order.stamps.items() if path not in unwritten)
        return [path for path, at in stamps if has_listed(path, at) and has_changed(path, at)]

    def forget(self, order: ForgetWitnessed) -> None:
        self.recollection.forget(order.sizes)
        place_of = cache(self._place_of)
        with self._lock:
            for path, stamp in order.stamps.items():
                self._listed.pop(_mark(path, stamp), None)
                self._lasting.pop(_mark(path, stamp, place_of(folder_of(path))), None)
            with suppress(OSError):  # first, as a full disk would keep the old record
                self._path.unlink()
            self._rewrite()

    def trace(self, order: Trace) -> list[Fate]:
        @cache
        def fate_of_folder(folder: str, noted: tuple[tuple[str, int], ...]) -> Fate:
            if not noted:
                return "unknown"
            now = check_folders(CheckFolders({}, [folder], dict(noted), order.tenancy), self._data)
            return "cleared" if now.remade else "lost" if now.lost else "there"

        def fate(label: Label) -> Fate:
            home, path = label.homes[self._name], self._data / label.path
            place = folder_of(label.path), tuple(home.folders.items())
            try:
                if path.stat().st_ctime_ns == home.stamp or _has_bytes(path, label):
                    return "there"
                end: Fate = "overwritten"
            except FileNotFoundError:
                end = "deleted"
            except OSError:
                return "unknown"
            folder = fate_of_folder(*place)
            if not self.find(FindWitnessed({label.path: home.stamp})):
                return "lost" if folder in ("cleared", "lost") else "unknown"
            return end if folder == "there" else folder

        return list(map(fate, order.labels))

    def _place_of(self, folder: str) -> tuple[str, int] | None:
        """This start of the machine and this very folder, if that is on the record's disk."""
        with suppress(OSError):
            if (path := self._data / folder).stat().st_dev == self._device:
                return self._boot, identity_of(path)
        return None

    def _rewrite(self) -> None:
        self._stored = len(self._lasting)
        with suppress(OSError), drafted(self._path) as draft:
            draft.write_bytes(b"".join(self._lasting))


def begins_with(order: BeginsWith, data: Path) -> bool:
    chunk, expected = order.chunk, order.chunk.content or order.chunk.fingerprint
    with suppress(OSError):
        return _hash_of_start(data / order.file.path, order.file.stamp, chunk.size) == expected
    return False


@lru_cache(maxsize=4096)
def _hash_of_start(path: Path, _stamp: int, size: int) -> str:
    """As `content_of` would give, of a file of just so many bytes."""
    with path.open("rb") as file:
        if size <= storage.HASHED_WHOLE:
            return storage.fingerprint_of(file.read(size))
        sizes = (min(PIECE_BYTES, size - start) for start in range(0, size, PIECE_BYTES))
        return storage.digest_of(map(file.read, sizes))


def _mark(*facts: object) -> bytes:
    """It is a digest, as a path may spell a value that is purged."""
    return blake2b(encode(facts), digest_size=MARK_BYTES).digest()


def _boot() -> str:
    with suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text()
    return str(psutil.boot_time())


def _is_older(path: Path, stamp: int) -> bool:
    """Than a file that came at that time. So is a path at which there is nothing."""
    with suppress(OSError):
        return max(path.lstat().st_ctime_ns, path.stat().st_ctime_ns) < stamp
    return True


def _is_unwritten(path: Path, stamp: int) -> bool:
    """Since it had that change time. No `chmod`, link or rename rewrites bytes that rotted."""
    with suppress(OSError):
        return path.stat().st_mtime_ns <= stamp
    return False


def _has_bytes(path: Path, label: Label) -> bool:
    """False of a large file too, whose fingerprint proves nothing once its stamp has changed."""
    with suppress(ValueError):
        storage.check(str(path), Chunk(0, label.path, label.fingerprint, label.size))
        return True
    return False
