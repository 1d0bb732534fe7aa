"""Which files a worker has ever listed on its own disks, by path and size.

A restored ledger lacks the tombstones of the files that came and went since its backup. A worker
that had one stands in for those. It keeps only digests, as a path may spell a value that is purged.

Every method blocks.
"""

import os
import threading
from collections.abc import Iterable, Mapping
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path

from cachetools import FIFOCache

from foresum.model.codec import encode
from foresum.system import drafted
from foresum.tables import Listed

FILE, MARK_BYTES, MOST_MARKS = "listed", 8, 1 << 17


class Recollection:
    def __init__(self, data: Path, own: Path) -> None:
        self._data, self._path, self._lock = data, own / FILE, threading.Lock()
        self._marks, stored = FIFOCache[bytes, None](MOST_MARKS), b""
        with suppress(OSError):
            stored = self._path.read_bytes()
        for start in range(0, len(stored), MARK_BYTES):
            self._marks[stored[start : start + MARK_BYTES]] = None
        self._rewrite()

    def note(self, files: Iterable[Listed]) -> None:
        with self._lock:
            new = [mark for f in files if (mark := _mark(f.path, f.size)) not in self._marks]
            self._marks.update(dict.fromkeys(new))
            self._stored += len(new)
            if self._stored > 2 * MOST_MARKS:
                self._rewrite()
            elif new:
                with suppress(OSError), self._path.open("ab") as record:
                    record.write(b"".join(new))

    def find(self, sizes: Mapping[str, int]) -> list[str]:
        """Those that it has had, and lacks."""
        had = (path for path, size in sizes.items() if _mark(path, size) in self._marks)
        return [path for path in had if not os.path.lexists(self._data / path)]

    def forget(self, sizes: Mapping[str, int]) -> None:
        with self._lock:
            for path, size in sizes.items():
                self._marks.pop(_mark(path, size), None)
            self._rewrite()

    def _rewrite(self) -> None:
        self._stored = len(self._marks)
        with suppress(OSError), drafted(self._path) as draft:
            draft.write_bytes(b"".join(self._marks))


def _mark(path: str, size: int) -> bytes:
    return blake2b(encode((path, size)), digest_size=MARK_BYTES).digest()
