"""One lease's files on a worker, and what happens when the disk fills.

Nothing is recorded about the files anywhere else, so an executor may be killed at any moment.

Writing stops short of a full disk, which others need too. When a job meets that limit, the job that
has the most on the disk is evicted: it loses its files here, and is refused for a while, so that
its work goes to other workers. The other jobs carry on in the room that frees. A job that keeps
coming back to fill the disk is refused for good. If something else has filled it, writes are
refused and no job is blamed. A build or a repair evicts nobody, and is simply refused.
"""

import errno
import os
import shutil
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import quote
from uuid import uuid4

from foresum.model.disks import MOST_RESERVE, RESERVE_SHARE, OutOfDisk
from foresum.model.errors import DiskFull, Unavailable
from foresum.system import files_under

REFUSED_SECONDS, MOST_EVICTIONS = 15.0, 3
"""After each eviction, and before a job is refused for good."""
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


def require_room(folder: Path, size: int) -> None:
    """Raises `DiskFull` unless so many bytes can be written there."""
    disk = shutil.disk_usage(folder)
    if disk.free - size < _reserve(disk.total):
        raise DiskFull(f"a worker's disk is full, at {folder}")


def _reserve(total: int) -> int:
    return min(int(total * RESERVE_SHARE), MOST_RESERVE)


@dataclass(frozen=True)
class Room:
    root: Path
    """The folder that all leases of one kind share."""
    owner: str
    evicts: bool = field(default=True, kw_only=True)

    @property
    def folder(self) -> Path:
        return self.root / self._name

    @property
    def _name(self) -> str:
        return quote(self.owner, safe="").replace(".", "%2E")

    @property
    def is_unused(self) -> bool:
        """Whether it has no folder, and no mark of an eviction. Most jobs leave none."""
        folder = f"{self.root}/{self._name}"  # paths as text take a tenth of the time
        return not (os.access(folder, os.F_OK) or os.access(f"{folder}.evicted0", os.F_OK))

    def create(self) -> Path:
        """An empty working file, which goes with the lease at the latest."""
        path = self.folder / uuid4().hex[:16]

        def touch() -> None:
            self.folder.mkdir(exist_ok=True)
            path.touch()

        self.root.mkdir(parents=True, exist_ok=True)
        self._with_room(0, touch)
        return path

    def append(self, path: Path, parts: Sequence[bytes | memoryview]) -> None:
        """Raises `DiskFull`, or `OutOfDisk` if this job keeps the disk full."""
        end = path.stat().st_size if path.exists() else 0

        def write() -> None:
            with path.open("r+b") as file:
                file.truncate(end)  # an earlier try may have written some
                file.seek(end)
                file.writelines(parts)

        self._with_room(sum(map(len, parts)), write)

    def discard(self, trash: Path) -> None:
        """Move all the files to `trash`, which is quick, as deleting gigabytes is not."""
        try:
            self.folder.rename(trash)
        except OSError:  # there are none, or the disk is too full even for this
            shutil.rmtree(self.folder, ignore_errors=True)
        for mark in _marks(self.folder):
            mark.unlink(missing_ok=True)

    def _with_room(self, size: int, write: Callable[[], None]) -> None:
        while True:
            self._heed_evictions()
            disk = shutil.disk_usage(self.root)
            reserve = _reserve(disk.total)
            if disk.free - size >= reserve:
                try:
                    return write()
                except FileNotFoundError as error:  # it has just been evicted or released
                    raise Unavailable(f"{self.owner}'s files have left this worker") from error
                except OSError as error:
                    if error.errno not in _NO_ROOM:
                        raise
                    disk = shutil.disk_usage(self.root)
            if not self.evicts:
                raise DiskFull(f"a worker's disk is full, at {self.root}")
            if disk.free < reserve // 2:  # only a race, or something else, writes so far
                self._evict_largest(0, least=disk.total // 4)
            else:
                self._evict_largest(size, least=reserve // 4)

    def _heed_evictions(self) -> None:
        times = _evictions(self.folder)
        problem = f"the query's state has filled a worker's disk, at {self.root}"
        if len(times) >= MOST_EVICTIONS:
            raise OutOfDisk(f"{problem}: filter it, group it more coarsely, or add workers or disk")
        if _is_refused(times):
            raise DiskFull(problem)

    def _evict_largest(self, wanted: int, least: int) -> None:
        """A job with under `least` bytes is not why the disk is full."""
        sizes = {folder: _size(folder) for folder in self.root.iterdir() if folder.is_dir()}
        sizes[self.folder] = sizes.get(self.folder, 0) + wanted
        largest = max(sizes, key=sizes.__getitem__)
        if sizes[largest] <= least:
            raise DiskFull(f"a worker's disk is full, at {self.root}")
        shutil.rmtree(largest, ignore_errors=True)
        if not _is_refused(times := _evictions(largest)):  # or another writer has just done this
            _marks(largest)[min(len(times), MOST_EVICTIONS - 1)].touch()


def _marks(folder: Path) -> list[Path]:
    """Empty files, one made at each of a job's evictions."""
    return [Path(f"{folder}.evicted{number}") for number in range(MOST_EVICTIONS)]


def _evictions(folder: Path) -> list[float]:
    return [mark.stat().st_mtime for mark in _marks(folder) if mark.exists()]


def _is_refused(evictions: list[float]) -> bool:
    return bool(evictions) and abs(time.time() - evictions[-1]) < REFUSED_SECONDS


def _size(folder: Path) -> int:
    total = 0
    for path in files_under(folder):
        with suppress(FileNotFoundError):
            total += Path(path).stat().st_size
    return total
