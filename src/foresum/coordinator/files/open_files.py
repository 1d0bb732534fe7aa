"""Lets jobs end though their tables' files keep being deleted.

A version may lose a file before any job can read it, as when each new text file must first lie
still. So once jobs have met losses in two versions, the workers hold the oldest files of each new
one, among which are those that the next will lose. See `tables.stores.holding`.

On a busy machine, a file may come and go between two versions, and a join may wait long for its
rows. So the files that are being taken are held too, as are the versions that joins are reading.

A long job outlasts that. So from its second loss until its end, its own versions are held too.
"""

import asyncio
import heapq
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress

from async_lru import alru_cache
from cachetools import TTLCache

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.follower import Follower
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Error
from foresum.model.job import Job
from foresum.model.table import Table
from foresum.system import Background
from foresum.tables import SHARED
from foresum.tables.stores import s3
from foresum.tables.stores.holding import UNUSED_SECONDS, HoldFiles, Key, key_of

FEWEST_HELD, MOST_DOUBLINGS = 64, 32
"""Of one version's files. Each loss doubles the number, until it has them all."""
MOST_ARRIVING = 4096
COPYING_LOSSES = 3
"""After so many, files that cannot be held open are copied. Each further one doubles their room."""
RACE_SECONDS, RENEWAL_SECONDS = 30.0, UNUSED_SECONDS / 10
Wanted = Callable[[], tuple[list[str], int]]
"""Gives the versions to hold, and how many losses have been met. With none, the race is over."""


class Races:
    def __init__(self, entries: Entries, workers: Workers, background: Background) -> None:
        self._entries, self._workers, self._background = entries, workers, background
        self._running: set[str] = set()
        self._met: TTLCache[str, set[str | None]] = TTLCache(4096, RACE_SECONDS)
        """By lineage, the versions in which jobs have lately met losses."""
        self._read: list[Entry] = []
        self._oldest = alru_cache(maxsize=16, ttl=UNUSED_SECONDS)(self._find_oldest)

    def meet_loss(self, follower: Follower) -> None:
        lineage = follower.entry.lineage
        self._met[lineage] = self._met.get(lineage, set()) | {follower.entry.table}

        def wanted() -> tuple[list[str], int]:
            is_on = min(follower.used, follower.lost_at) > time.monotonic() - RACE_SECONDS
            read = [each.table for each in self._read if each.lineage == lineage]
            is_on = is_on or lineage in self._met or bool(read)  # though no job is new
            version = follower.entry.table if is_on and not follower.entry.pinned else None
            versions = dict.fromkeys(filter(None, [version, *read] if version else []))
            return list(versions), len(self._met.get(lineage, ()))

        if len(self._met[lineage]) > 1:
            self._enter(lineage, wanted, follower)

    @contextmanager
    def reading(self, entry: Entry) -> Iterator[None]:
        """Meanwhile that version is held, if its table's are."""
        self._read.append(entry)
        try:
            yield
        finally:
            self._read.remove(entry)

    @contextmanager
    def recovering(self, entry: Entry) -> Iterator[None]:
        """A job waits for the next version. However long that takes, its loss is not forgotten."""
        met = self._met.get(entry.lineage, set())
        with self.reading(entry):
            yield
        if met:
            self._met[entry.lineage] = self._met.get(entry.lineage, set()) | met

    def enter(self, id: str, running: Callable[[], Job | None]) -> None:
        def wanted() -> tuple[list[str], int]:
            job = running()
            return ([pin.table for pin in job.pins if pin.follows], job.moves) if job else ([], 0)

        self._enter(id, wanted)

    def is_on(self, lineage: str) -> bool:
        return lineage in self._running

    def _enter(self, name: str, wanted: Wanted, follower: Follower | None = None) -> None:
        if name not in self._running:
            self._running.add(name)
            self._background.start(self._run(name, wanted, follower))

    async def _run(self, name: str, wanted: Wanted, follower: Follower | None) -> None:
        losses = 0
        while (now := wanted())[0]:
            losses = max(losses, now[1])
            if follower and (arriving := _arriving(follower)):
                await self._send(arriving, losses)
            for version in now[0]:
                with suppress(Error):  # its jobs then move again
                    await self._hold(version, losses)
            await asyncio.sleep(RENEWAL_SECONDS)
        self._running.remove(name)

    async def _hold(self, version: str, losses: int) -> None:
        own = await self._oldest(version, FEWEST_HELD << min(losses, MOST_DOUBLINGS))
        await self._send(own, losses)

    async def _send(self, own: Mapping[str, list[Key]], losses: int) -> None:
        copying = losses >= COPYING_LOSSES, min(max(losses - COPYING_LOSSES, 0), MOST_DOUBLINGS)
        calls = (
            worker.link.call(HoldFiles(files, *copying), int, RENEWAL_SECONDS)
            for name, worker in self._workers.live.items()
            if (files := own.get(SHARED) or own.get(name))
        )
        await asyncio.gather(*calls, return_exceptions=True)

    async def _find_oldest(self, version: str, count: int) -> dict[str, list[Key]]:
        """By holder."""
        chunks, own = (await self._entries.load(version, Table)).chunks, defaultdict(list)
        for chunk in await asyncio.to_thread(
            lambda: heapq.nsmallest(count, chunks, lambda each: min(each.stamps, default=0))
        ):
            for holder in chunk.holders or [SHARED]:
                own[holder].append(key_of(chunk))
        return own


def _arriving(follower: Follower) -> dict[str, list[Key]]:
    """By holder. An object's ETag is not known until it has been inspected."""
    if s3.is_url(follower.entry.source):
        return {}
    return {
        holder: [Key(file.path, "", file.size, (file.stamp,)) for file in files[:MOST_ARRIVING]]
        for holder, files in follower.arriving.items()
    }
