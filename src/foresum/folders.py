"""What coordinators and workers both do to take a folder: mark it, lock it, and wait for room."""

import errno
import fcntl
import logging
import os
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self, TypeVar

from msgspec import DecodeError, json

from foresum.model.errors import Error
from foresum.system import sync

T = TypeVar("T")

RETRY_SECONDS = 0.5
log = logging.getLogger(__name__)


def with_room(step: Callable[[], T]) -> T:
    """Repeat a step of a node's start for as long as the disk is full. It blocks."""
    has_said = False
    while True:
        try:
            return step()
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            if not has_said:
                log.warning("waiting for room on the disk: %s", error)
            has_said = True
        time.sleep(RETRY_SECONDS)


def refuse_foreign(role: str, paths: Sequence[Path]) -> None:
    if paths:
        raise Error(
            f"a {role} would delete {min(paths)}, which Foresum has not made. "
            "Give it a folder of its own"
        )


class Mark:
    """A small JSON file that says whose a folder is. One process at a time may have it open."""

    def __init__(self, path: Path, role: str) -> None:
        self._path = path
        with_room(lambda: path.parent.mkdir(mode=0o700, parents=True, exist_ok=True))
        self._file = with_room(lambda: os.open(path, os.O_RDWR | os.O_CREAT, 0o600))
        try:
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            os.close(self._file)
            raise Error(f"another {role} is using {path.parent}") from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self._file)

    def read(self, kind: type[T]) -> T | None:
        text = os.pread(self._file, self._size(), 0).strip(b"\0")  # a power cut can leave zeros
        try:
            return json.decode(text, type=kind) if text else None
        except DecodeError as error:
            raise Error(f"{self._path} is damaged: {error}") from error

    def write(self, value: object) -> None:
        """In place: another file would not have the lock, and an emptied one would look new."""
        text = json.encode(value).ljust(self._size())

        def write() -> None:
            os.pwrite(self._file, text, 0)
            os.fsync(self._file)

        with_room(write)
        sync(self._path.parent)
        with suppress(PermissionError):  # then this account did not make the folder
            sync(self._path.absolute().parents[1])

    def _size(self) -> int:
        return os.fstat(self._file).st_size
