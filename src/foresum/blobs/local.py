"""One coordinator's blobs, a file each. Every method blocks, and is safe on any thread.

A blob's id, and its file's name, is `<owner>.<SHA-256 in hex>`. Owners share no blobs, so
removing what one stored cannot harm another. A file gets its name only once it is on disk, and
is checked against the name on every read.
"""

import errno
import hashlib
import logging
import os
import re
import shutil
import tempfile
import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from foresum.model.errors import NoBlob, NotFound
from foresum.system import sync

FORMAT = "v1"
SMALL = 256 << 10
RESERVE, FLOOR, VITAL_FLOOR = 256 << 20, 128 << 20, 16 << 20
"""What a large blob, a small one and a vital one leave free, so that the ledger can still delete
them. etcd takes room for its log 64 MB at a time."""
ID = re.compile(r"[\w-]{1,80}\.[0-9a-f]{64}", re.ASCII)
log = logging.getLogger(__name__)


def blob_id(data: bytes | memoryview, owner: str) -> str:
    label = re.sub(r"[^\w-]", "-", owner, flags=re.ASCII)[:80]
    return f"{label}.{hashlib.sha256(data).hexdigest()}"


def owner_of(id: str) -> str:
    return id.partition(".")[0]


class BlobReader:
    """Any process of the coordinator may have one."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder / FORMAT
        self.damaged: set[str] = set()
        """Those whose last read did not match. They count as missing, so repair replaces them."""

    def read(self, id: str) -> bytes:
        """A damaged file is kept: it may be the only copy, and the fault may be in the read."""
        path = self._path(id)
        with suppress(FileNotFoundError):
            data = path.read_bytes()
            if blob_id(data, owner_of(id)) == id:
                self.damaged.discard(id)
                return data
            if id not in self.damaged:
                log.error("%s does not match its hash", path)
            self.damaged.add(id)
        raise NoBlob.of(id)

    def _path(self, id: str) -> Path:
        if not ID.fullmatch(id):
            raise NotFound(f"{id!r} is not a blob id")
        return self._folder / id


class LocalBlobStore(BlobReader):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self._folder.mkdir(parents=True, exist_ok=True)
        for made in (folder, folder.parent):
            sync(made)
        for torn in self._folder.glob("*.part"):
            torn.unlink()
        self.vital: set[str] = set()
        """Those that the coordinator cannot start without. Each is on another's disk already."""
        self._condemned: set[str] = set()
        self._verdict = threading.Lock()

    def ids(self) -> set[str]:
        return self._files() - self.damaged

    def _files(self) -> set[str]:
        return {file.name for file in os.scandir(self._folder) if ID.fullmatch(file.name)}

    def sizes(self) -> dict[str, int]:
        sizes = {}
        for id in self.ids():
            with suppress(FileNotFoundError):
                sizes[id] = self._path(id).stat().st_size
        return sizes

    def lacks(self, ids: Iterable[str]) -> list[str]:
        return [id for id in ids if id in self.damaged or not self._path(id).exists()]

    def free(self) -> int:
        return shutil.disk_usage(self._folder).free

    def capacity(self) -> int:
        """The bytes that large blobs could take, if nothing else were on the disk."""
        return shutil.disk_usage(self._folder).total - RESERVE

    def write(self, id: str, data: bytes | memoryview) -> None:
        """Returns once the blob would survive a power cut."""
        path = self._path(id)
        left = VITAL_FLOOR if id in self.vital else RESERVE if len(data) > SMALL else FLOOR
        if self.free() - len(data) < left:
            if self.sound([id]):  # it is only to be spared
                with suppress(NotFound):
                    self.spare(id)
                    return sync(self._folder)
            raise OSError(errno.ENOSPC, f"under {left >> 20} MB is free", str(self._folder))
        descriptor, part = tempfile.mkstemp(".part", dir=self._folder)
        try:
            with os.fdopen(descriptor, "wb") as file:
                file.write(data)
                file.flush()
                os.fsync(file)
            with self._verdict:
                self._condemned.discard(id)
                Path(part).replace(path)
                self.damaged.discard(id)
        except OSError:
            Path(part).unlink(missing_ok=True)
            raise
        return sync(self._folder)

    def read_some(self, ids: list[str], enough: int) -> dict[str, bytes]:
        """Those that are here, until they come to `enough` bytes. `NotFound` if none is."""
        found: dict[str, bytes] = {}
        failure: Exception = NoBlob.of(ids[0])
        for id in ids:
            try:
                with suppress(NotFound):
                    found[id] = self.read(id)
                    if (enough := enough - len(found[id])) <= 0:
                        break
            except OSError as error:  # it must not hold up the others, nor pass for absent
                failure = error
        if not found:
            raise failure
        return found

    def sound(self, ids: list[str]) -> list[str]:
        """Those that can be read now, and match their hash."""
        found = []
        for id in ids:
            with suppress(NotFound, OSError):
                self.read(id)
                found.append(id)
        return found

    def condemn(self) -> set[str]:
        """List the blobs that `remove` may take. Writing one again spares it."""
        with self._verdict:
            self._condemned = self._files()
            return set(self._condemned)

    def spare(self, id: str) -> None:
        """As if it were written again. Raises `NotFound` unless it is here."""
        with self._verdict:
            if self.lacks([id]):
                raise NoBlob.of(id)
            self._condemned.discard(id)

    def remove(self, ids: Iterable[str]) -> None:
        for id in ids:
            with self._verdict:
                if id in self._condemned:
                    self._path(id).unlink(missing_ok=True)
                    self.damaged.discard(id)
