"""The replicas on a worker's disk. Nothing else removes one, as it may be a file's last copy.

    file-copies/all/ID/              a piece, which a table names or which is set aside
    file-copies/all/ID/.label        which file it is
    file-copies/all/ID/.spare        a second copy of its index
    file-copies/removed/ID.N/PATH    a removed replica, under its file's path, until it expires

Every method blocks.
"""

import os
import secrets
import shutil
import threading
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path

from msgspec.structs import replace

from foresum.model.codec import decode, encode
from foresum.model.pieces import PiecesMissing
from foresum.model.sealing import read_sealed, seal
from foresum.pieces.extents import MOST_EXTENT_BYTES
from foresum.pieces.store import INDEX, LeasedPieces, index_of
from foresum.system import drafted
from foresum.tables.replicas import ID, Label, LendReplica, Reason, Replica
from foresum.tables.stores import storage

LABEL, SPARE = ".label", ".spare"
KEPT_SECONDS, LEAST_KEPT_SECONDS, LEAST_FREE = 86_400.0, 3600.0, 0.1
"""A removed replica is kept for the shorter time if under that share of the disk is free."""
VERSION_OF, LATEST_KEPT = "_", 2
"""A replaced file's N ends with that and a digest of its path, which its versions share."""


class Shelf:
    def __init__(self, pieces: LeasedPieces) -> None:
        self.pieces, self._removed = pieces, pieces.root / "removed"
        self.rotten: set[str] = set()
        self._changing = threading.Lock()

    def stock(self, family: str = "", with_removed: bool = False) -> list[Replica]:
        """A replica that is removed meanwhile is seen, as its new place is listed after its old."""
        found = [
            Replica(f.name, _label_in(f), _made(data), not self._is_usable(f.name), _size(data))
            for f in _folders(self.pieces.folder, family)
            for data in [f / f.name]
        ]
        for folder in _folders(self._removed, family) if with_removed else ():
            found.append(Replica(folder.name, _label_in(folder)))
        return found

    def check(self, id: str) -> bool:
        """Whether it is here, with every byte sound."""
        with suppress(PiecesMissing, FileNotFoundError):
            if self._opens(id) and self.pieces.open(id).is_sound():
                self.rotten.discard(id)
                return True
        if self.pieces.path(id).parent.exists():
            self.rotten.add(id)
        return False

    def label(self, labels: Mapping[str, Label]) -> None:
        """One that has lost its index gets another, if the fingerprint vouches for every byte."""
        for id, label in labels.items():
            path = self.pieces.path(id)
            with self._changing, suppress(OSError):  # which its next listing shows
                _write(path.with_name(LABEL), encode(label))
                if not self._opens(id) and _is_exactly(path, label):
                    _write(path.with_name(INDEX), index_of(path))
                    self.rotten.discard(id)
                _write(path.with_name(SPARE), bytes(read_sealed(path.with_name(INDEX))))

    def lend(self, order: LendReplica) -> None:
        """The copy has the same index, by which any damage is still found."""
        with self.pieces.draft() as draft:
            if not self._opens(order.new_id):
                old = self.pieces.open(order.id)
                with old.path.open("rb") as file:
                    while data := file.read(MOST_EXTENT_BYTES):
                        self.pieces.append(draft.path, [memoryview(data)])
                self.pieces.install(draft.path, replace(old.piece, id=order.new_id), old.extents)
        self.label({order.new_id: order.label})

    def remove(self, reasons: Mapping[str, Reason]) -> None:
        """Only a purge, or proof of enough other copies, deletes one at once."""
        with self._changing:
            for id, reason in reasons.items():
                with suppress(FileNotFoundError):
                    is_removed = Replica(self.pieces.path(id).name).is_removed
                    folder = self._removed / id if is_removed else self._put_away(id, reason)
                    if reason in ("purged", "surplus"):
                        shutil.rmtree(folder)
                self.rotten.discard(id)
            if "replaced" in reasons.values():
                self._thin()

    def expire(self) -> None:
        with self._changing:
            for folder in sorted(_folders(self._removed), key=_made):
                disk = shutil.disk_usage(folder)
                is_full = disk.free < LEAST_FREE * disk.total
                if time.time() - _made(folder) < (LEAST_KEPT_SECONDS if is_full else KEPT_SECONDS):
                    break
                shutil.rmtree(folder)

    def _thin(self) -> None:
        """Or a growing log would fill the disk. The largest version stays too, to undo a cut."""
        versions = defaultdict[tuple[str, str], list[Path]](list)
        for folder in _folders(self._removed):
            if file := folder.name.partition(VERSION_OF)[2]:
                versions[Replica(folder.name).family, file].append(folder)
        for folders in (each for each in versions.values() if len(each) > LATEST_KEPT):
            folders.sort(key=_made, reverse=True)
            largest = max(folders, key=lambda f: label.size if (label := _label_in(f)) else 0)
            for folder in set(folders[LATEST_KEPT:]) - {largest}:
                shutil.rmtree(folder)

    def _put_away(self, id: str, reason: Reason) -> Path:
        self._removed.mkdir(exist_ok=True)
        os.utime(folder := self.pieces.path(id).parent, (now := time.time(), now))
        label, name = _label_in(folder), f"{id}.{secrets.token_hex(4)}"
        if label and reason == "replaced":
            name += VERSION_OF + blake2b(encode(label.path), digest_size=12).hexdigest()
        folder = folder.rename(self._removed / name)
        with suppress(OSError):  # on a full disk it keeps its id for a name
            if label:
                (folder / label.path).parent.mkdir(parents=True, exist_ok=True)
                (folder / id).rename(folder / label.path)
        return folder

    def _is_usable(self, id: str) -> bool:
        return id not in self.rotten and self._opens(id)

    def _opens(self, id: str) -> bool:
        """If need be, by its spare index."""
        with suppress(PiecesMissing):
            return bool(self.pieces.open(id))
        with suppress(PiecesMissing, OSError):
            path = self.pieces.path(id)
            _write(path.with_name(INDEX), bytes(read_sealed(path.with_name(SPARE))))
            return bool(self.pieces.open(id))
        return False


def _folders(parent: Path, prefix: str = "") -> list[Path]:
    paths = sorted(parent.iterdir()) if parent.exists() else []
    return [path for path in paths if path.name.startswith(prefix) and ID.fullmatch(path.name)]


def _made(path: Path) -> float:
    with suppress(OSError):
        return path.stat().st_mtime
    return 0.0


def _size(path: Path) -> int:
    with suppress(OSError):
        return path.stat().st_size
    return 0


def _label_in(folder: Path) -> Label | None:
    with suppress(OSError):
        return decode(read_sealed(folder / LABEL), Label)
    return None


def _write(path: Path, data: bytes) -> None:
    with drafted(path, durable=True) as draft:
        draft.write_bytes(data + seal(data))


def _is_exactly(path: Path, label: Label) -> bool:
    is_conclusive = storage.is_conclusive(label.path, path.stat().st_size)
    return is_conclusive and storage.fingerprint(path) == label.fingerprint
