"""A worker's share of its machine's memory, and how all its processes together are kept within it.

The workers on a machine, or in a container, divide most of its memory equally. Each leaves a locked
file in a common folder, so they count each other with no setting, and a share follows their number.
The limits on one task and on stored packs are parts of the share, and fit in it together.

But a worker has several executors, and all but one are idle or paused. So their sizes are read:
seldom at rest, and during a call the more often the less room is left. Over the share, or when the
machine is short for any reason, idle executors go first, then paused ones, whose calls start again
in their turn, and then stored packs. The executor that is running fails if it is too large by
itself. But no call is ended while the machine has its reserve: until then, memory is lent.
"""

import asyncio
import fcntl
import os
import random
import tempfile
import zlib
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import IO, NamedTuple
from uuid import uuid4

import psutil

from foresum.executors import Executors
from foresum.executors.sizes import anonymous_bytes, malloc_trim
from foresum.synopses.samples import PackStore

MB = 1 << 20
WORKERS_PART, PLENTY = 0.75, 0.3
"""Of the machine: for all its workers; and what leaves stored packs alone, if available."""
RESERVE, LAST_RESERVE = 0.18, 0.04
"""What a worker leaves available: if it has over half of its share, and otherwise."""
TRIMMED = 64 * MB
"""When the worker's own process has grown by this, it returns to the kernel what it has freed."""
AT_REST = 200 * MB
"""What a worker's processes take before they do anything."""
TASK_PART, LEAST_TASK_MB = 2 / 3, 512
ENGINE_PART, PACK_PART = 0.5, 0.4
"""Of the limit on one task: for DuckDB, and for stored packs."""
FASTEST_GROWTH = 2000 * MB
"""A second."""
CHECK_GAPS, COUNT_GAP = (0.02, 0.5), 2.0
COMMON = Path("/dev/shm")
"""Services often have temporary folders of their own, but share this one."""
CGROUPS, OWN_CGROUP = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")


class Cgroup(NamedTuple):
    folder: Path
    limit: int

    def available(self) -> int:
        """Files that it has cached can be dropped, and do not count."""
        facts = dict(map(str.split, (self.folder / "memory.stat").read_text().splitlines()))
        taken = ("anon", "shmem") if "anon" in facts else ("total_rss", "total_shmem")
        return self.limit - sum(int(facts.get(name, 0)) for name in taken)


def tightest_cgroup() -> Cgroup | None:
    """Of those that this process is in, by either version of Linux's interface."""
    found = []
    with suppress(OSError):
        for _, kinds, path in (line.split(":", 2) for line in OWN_CGROUP.read_text().splitlines()):
            name = {"": "memory.max", "memory": "memory.limit_in_bytes"}.get(kinds)
            own = Path(path.lstrip("/"))
            for folder in (CGROUPS / kinds / each for each in (own, *own.parents) if name):
                with suppress(OSError, ValueError):
                    found.append(Cgroup(folder, int((folder / str(name)).read_text())))
    limited = [group for group in found if group.limit < psutil.virtual_memory().total]
    return min(limited, key=lambda group: group.limit, default=None)


class Neighbours:
    """The workers of this account on this machine. A lock ends with its process."""

    def __init__(self, cgroup: Cgroup | None) -> None:
        shared = COMMON if COMMON.is_dir() else Path(tempfile.gettempdir())
        self._folder = shared / f"foresum-workers-{os.geteuid()}"
        self._group = f"{zlib.crc32(bytes(cgroup.folder)) if cgroup else 0:08x}"
        self._path = self._folder / f"{self._group}-{uuid4().hex}"
        self._mark: IO[str] | None = None

    def count(self) -> tuple[int, int]:
        """On the machine, and in this one's cgroup. Both count this one, which it enrols."""
        try:
            is_new = self._mark is None or not self._path.exists()
            if is_new:
                self._enrol()
            marks = [path.name for path in self._folder.iterdir()]
            tried = marks if is_new else random.sample(marks, min(len(marks), 8))
            live = set(marks) - {name for name in tried if self._remove_if_dead(name)}
        except OSError:
            return 1, 1
        groups = Counter(name.partition("-")[0] for name in live)
        return max(len(live), 1), max(groups[self._group], 1)

    def leave(self) -> None:
        if self._mark:
            self._path.unlink(missing_ok=True)
            self._mark.close()

    def _enrol(self) -> None:
        self.leave()
        self._folder.mkdir(mode=0o700, exist_ok=True)
        if self._folder.lstat().st_uid != os.geteuid():
            raise PermissionError(f"{self._folder} is another account's")
        self._mark = self._path.open("w")
        fcntl.flock(self._mark, fcntl.LOCK_EX)

    def _remove_if_dead(self, name: str) -> bool:
        try:
            with (self._folder / name).open() as mark:
                fcntl.flock(mark, fcntl.LOCK_SH | fcntl.LOCK_NB)
                (self._folder / name).unlink()
        except BlockingIOError:
            return False
        except FileNotFoundError:
            pass
        return True


class Memory:
    def __init__(self, most_task_mb: int, executors: Executors, packs: PackStore) -> None:
        self._most_task_mb, self._executors, self._packs = most_task_mb, executors, packs
        self._cgroup, self._machine = tightest_cgroup(), psutil.virtual_memory().total
        self._size: int = self._cgroup.limit if self._cgroup else self._machine
        self._neighbours = Neighbours(self._cgroup)
        self._own_at_rest = anonymous_bytes(os.getpid())
        self._trimmed_at = self._own_at_rest
        self._room = 0
        """The bytes that are surely left, however fast calls have grown since the last check."""
        self.share, self.task_mb = 0, most_task_mb
        """In bytes, for all that the worker adds to its size at rest; and for one task."""

    def engine_mb(self, may_borrow: bool) -> int:
        """A task that borrows has all that the setting allows, while the reserve lasts."""
        return int((self._most_task_mb if may_borrow else self.task_mb) * ENGINE_PART)

    async def run(self) -> None:
        try:
            await asyncio.gather(self._follow_neighbours(), self._guard())
        finally:
            self._neighbours.leave()

    async def _follow_neighbours(self) -> None:
        gap = COUNT_GAP / 16  # workers tend to start together
        while True:
            with suppress(OSError):  # to read a size takes a descriptor, and none may be free
                on_machine, in_cgroup = self._neighbours.count()
                each = self._machine / on_machine
                each = min(each, self._cgroup.limit / in_cgroup) if self._cgroup else each
                self.share = int(each * WORKERS_PART) - AT_REST
                fitting = int(self.share * TASK_PART / MB) // 128 * 128
                self.task_mb = min(self._most_task_mb, max(fitting, LEAST_TASK_MB))
                await self._trim()
                self._make_room()
            await asyncio.sleep(gap := min(2 * gap, COUNT_GAP))

    async def _guard(self) -> None:
        while True:
            await self._executors.is_busy.wait()
            await asyncio.sleep(CHECK_GAPS[0])
            self._room -= int(FASTEST_GROWTH * CHECK_GAPS[0])
            if (
                self._executors.has_calls() or self._room < 0
            ):  # a check costs more than a short call
                with suppress(OSError):
                    gap = min(self._make_room() / FASTEST_GROWTH, CHECK_GAPS[1])
                    await asyncio.sleep(gap - CHECK_GAPS[0])
                self._room = 0

    async def _trim(self) -> None:
        """A build passes gigabytes through this process, and malloc would keep the peak."""
        size = anonymous_bytes(os.getpid())
        self._trimmed_at = min(self._trimmed_at, size)
        if size > self._own_at_rest + TRIMMED and size != self._trimmed_at and malloc_trim:
            await asyncio.to_thread(malloc_trim, 0)
            self._trimmed_at = anonymous_bytes(os.getpid())

    def _make_room(self) -> int:
        """Returns the bytes that are then left. A tiny share still lets one task run."""
        own = anonymous_bytes(os.getpid()) - self._own_at_rest + self._packs.size
        share = max(self.share, int(LEAST_TASK_MB * MB / TASK_PART))
        used, available = own + self._executors.size(), self._available()
        excess = min(int(RESERVE * self._size) - available, used - share // 2)
        room = min(share - used, -excess, available - int(LAST_RESERVE * self._size))
        is_lent = available > PLENTY * self._size
        is_short = available < RESERVE * self._size
        most_running = max(share - own, self.task_mb * MB // 2) if is_short else None
        room += self._executors.shed(-room, most_running)
        most_mb = int(self.task_mb * PACK_PART)
        fitting = most_mb if is_lent else (self._packs.size + room) // MB
        self._packs.resize(min(most_mb, max(fitting, most_mb // 4)))
        self._room = room
        return room

    def _available(self) -> int:
        available = int(psutil.virtual_memory().available)
        with suppress(OSError, ValueError):
            available = min(available, self._cgroup.available()) if self._cgroup else available
        return available
