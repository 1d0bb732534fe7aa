"""Files that a process keeps open, so that a job can still read them once they are deleted.

Only a job that deletions have already moved asks for this. Each file takes room on its disk for as
long as it is held.
"""

import os
import resource
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

from foresum.model.table import Chunk

UNUSED_SECONDS = 10.0
MOST_HELD = 256
"""Of the files that one task has yet to read."""


class _Held(NamedTuple):
    file: BinaryIO
    modified: int
    wanted_at: float


class Holdings:
    def __init__(self) -> None:
        self._held: dict[tuple[str, tuple[int, ...]], _Held] = {}

    def hold(self, path: str, chunk: Chunk) -> None:
        """If it is just as it was inspected, and there are descriptors to spare."""
        key, now = (chunk.path, chunk.stamps), time.monotonic()
        if key in self._held:
            self._held[key] = self._held[key]._replace(wanted_at=now)
        elif len(self._held) < resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4:
            with suppress(OSError):  # which its reader will meet too
                file = Path(path).open("rb", buffering=0)  # noqa: SIM115
                status = os.fstat(file.fileno())
                if status.st_ctime_ns in chunk.stamps:
                    self._held[key] = _Held(file, status.st_mtime_ns, now)
                else:
                    file.close()

    def has_deleted(self, chunk: Chunk) -> bool:
        """Whether it is held, has no name left, and was not written to before it lost its last."""
        with suppress(OSError):
            if held := self._held.get((chunk.path, chunk.stamps)):
                status = os.fstat(held.file.fileno())
                is_same = (status.st_size, status.st_mtime_ns) == (chunk.size, held.modified)
                return is_same and not status.st_nlink
        return False

    @contextmanager
    def copied(self, chunk: Chunk) -> Iterator[Path]:
        """Readers need a path."""
        file = self._held[chunk.path, chunk.stamps].file
        with tempfile.NamedTemporaryFile(prefix="foresum-") as copy:
            file.seek(0)
            shutil.copyfileobj(file, copy)
            copy.flush()
            yield Path(copy.name)

    def release_unused(self) -> None:
        for key, held in list(self._held.items()):
            if time.monotonic() > held.wanted_at + UNUSED_SECONDS:
                self._held.pop(key).file.close()
