"""Asks workers how a source's files differ from the listings that a table was made of.

Each worker answers for its own disk. Shared storage is watched by one worker, which every
coordinator picks alike, so that they share its listings. If it is slow or fails, the next is asked.
"""

import asyncio
import heapq
import logging
import random
import time
import zlib
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import cached_property
from typing import NamedTuple

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import SourceState
from foresum.model.errors import Error, HasDeletes, TableError, Unavailable
from foresum.model.table import Table
from foresum.tables import ON_WORKERS, SHARED, Listed
from foresum.tables.sources.listing import as_listed
from foresum.tables.sources.mounts import FindFilled
from foresum.tables.sources.watching import TORN, Look, Seen

LOOK_SECONDS = 120.0
CANDIDATES = 3
LATE_SECONDS = 0.25
"""Past four times its last listing's time, a worker is late by so much when the next is asked."""
CHOICE_SECONDS = 30.0
"""For so long, the worker that last answered is asked first."""
STILL_SECONDS = 10.0
"""An add or a refresh waits so long for files to stop moving."""
WITNESSES, WITNESS_SECONDS, AGREED_SECONDS = 16, 1.0, 10.0
"""So many other workers are asked about the folders that a listing found empty, for so long, and so
often."""
UNMOUNTED = "as if its disk were not mounted there"
UNKNOWN_LISTING = -1
"""No listing has this digest, so its holder's next one is sent whole."""
Listings = dict[str, list[Listed]]
log = logging.getLogger(__name__)


class Looks(NamedTuple):
    """By holder."""

    seen: dict[str, Seen]
    failed: dict[str, Error]
    as_of: dict[str, float]
    """The monotonic time before which every change is in `seen`."""
    by: dict[str, str]
    """The worker that answered. Another may see other mounts."""

    @property
    def is_torn(self) -> bool:
        return any(reply.doubt == TORN for reply in self.seen.values())

    def then(self, later: "Looks") -> "Looks":
        seen = {holder: reply for holder, reply in self.seen.items() if holder not in later.failed}
        times, by = self.as_of | later.as_of, self.by | later.by
        return Looks(seen | later.seen, self.failed | later.failed, times, by)


class Differences(NamedTuple):
    """Paths."""

    changed: list[str]
    gone: list[str]
    new: list[str]

    @property
    def lost(self) -> list[str]:
        return self.changed + self.gone


def differences(table: Table, holder: str, seen: Seen) -> Differences:
    """How the holder's files differ from its copies of the table's chunks."""
    found = Differences([], [], [])
    for file in seen.files:
        if not ((held := copy_of(table, holder, file.path)) and held.is_like(file)):
            (found.changed if held else found.new).append(file.path)
    absent: Collection[str] = seen.gone
    if seen.is_whole:
        absent = table.originals.get(holder, set()) - {file.path for file in seen.files}
    found.gone.extend(path for path in absent if copy_of(table, holder, path))
    return found


def has_overtaken(table: Table, looks: Looks, before: Table, earlier: Looks) -> bool:
    """Whether the table lacks only files that came after the `earlier` looks at that of `before`.

    Those tell only what differed then. The later `looks` vouch for all else.
    """
    for holder, seen in looks.seen.items():
        then, now = earlier.seen.get(holder), differences(table, holder, seen)
        if then is None or then.doubt or seen.doubt or any(differences(table, holder, then)):
            return False
        if now.lost or any(copy_of(before, holder, path) for path in now.new):
            return False
    return True


def as_listings(table: Table) -> Listings:
    """What its holders would list if nothing had changed."""
    listings = defaultdict(list)
    for chunk in table.chunks:
        for holder, file in as_listed(chunk).items():
            listings[holder].append(file)
    return dict(listings)


def copy_of(table: Table, holder: str, path: str) -> Listed | None:
    """What the holder would list at this path, if nothing had changed."""
    chunk = table.by_path.get(path)
    return as_listed(chunk).get(holder) if chunk else None


def _without(seen: Seen, aside: Mapping[str, int]) -> Seen:
    hidden = {f.path for f in seen.files if aside.get(f.path) == f.stamp} if aside else set()
    if not hidden:
        return seen
    files = [file for file in seen.files if file.path not in hidden]
    return replace(seen, files=files, gone=[*seen.gone, *hidden], aside=sorted(hidden))


class Looker:
    def __init__(self, workers: Workers) -> None:
        self.workers = workers
        self._watchers: TTLCache[str, tuple[list[str], float]] = TTLCache(4096, CHOICE_SECONDS)
        """By source: whom to ask, in order, and how long a listing took."""
        self._agreed: TTLCache[str, None] = TTLCache(4096, AGREED_SECONDS)
        self._dissenters: TTLCache[str, str] = TTLCache(4096, 3600)
        """The sources whose empty folders are so on other workers, and else one that differs."""

    @cached_property
    def first_asked(self) -> float:
        """The monotonic time at which a follower first had workers to ask."""
        return time.monotonic()

    def holders(self, source: str) -> Collection[str]:
        """Those that can be asked now."""
        return self.workers.live.keys() if source.startswith(ON_WORKERS) else (SHARED,)

    async def look_thoroughly(self, source: str, places: SourceState) -> Looks:
        """For an add or a refresh. Raises unless every holder that is connected answers."""
        deadline = time.monotonic() + STILL_SECONDS
        while True:
            looks = await self.look(source, places, self.holders(source), is_thorough=True)
            for error in looks.failed.values():
                raise error
            if not looks.is_torn or time.monotonic() > deadline:
                return looks

    async def look(
        self,
        source: str,
        places: SourceState,
        holders: Collection[str],
        within: float = 0.0,
        timeout: float = LOOK_SECONDS,
        is_thorough: bool = False,
    ) -> Looks:
        looks = Looks({}, {}, {}, {})

        async def ask(holder: str) -> None:
            aside = places.aside.get(holder, {})
            known = places.digests.get(holder), [*places.pending.get(holder, ()), *aside]
            order = Look(source, *known, within, is_thorough)
            sent = time.monotonic()
            try:
                if holder:
                    name, seen = holder, await self._call(holder, order, timeout)
                else:
                    name, seen = await self._race(order, timeout)
                    if seen.bare and not seen.doubt and (is_thorough or source not in self._agreed):
                        doubt = await self._dissent(source, name, seen.bare)
                        seen = replace(seen, doubt=doubt, is_disputed=bool(doubt))
            except Error as error:
                log.warning("cannot look at %s on %s: %s", source, holder or "any worker", error)
                looks.failed[holder] = error
            else:
                looks.seen[holder], looks.by[holder] = _without(seen, aside), name
                looks.as_of[holder] = sent - seen.age

        await asyncio.gather(*map(ask, list(holders)))
        return looks

    async def _dissent(self, source: str, lister: str, bare: list[str]) -> str:
        """Says so if the worker that lists shared storage lacks a mount that another has."""
        live = self.workers.live

        async def filled(name: str, folders: list[str]) -> list[str]:
            with suppress(Error):
                if folders and name in live:
                    order = FindFilled(folders)
                    return await live[name].link.call(order, list[str], WITNESS_SECONDS)
            return folders if name == lister else []

        names = [name for name, worker in live.items() if worker.is_answering and name != lister]
        names = random.sample(names, min(len(names), WITNESSES))
        names += {self._dissenters.pop(source, lister)}.difference(names, [lister])
        replies = await asyncio.gather(*(filled(name, bare) for name in names))
        for name, folders in zip(names, replies, strict=True):
            unseen = set(folders).difference(await filled(lister, folders))
            for folder in await filled(name, sorted(unseen)):  # a file may have come and gone
                self._dissenters[source] = name
                self._agreed.pop(source, None)
                return f"{folder} has files on other workers, but not on {lister}, {UNMOUNTED}"
        self._agreed[source] = None
        return ""

    async def _call(self, name: str, order: Look, timeout: float) -> Seen:
        if name not in self.workers.live:
            raise Unavailable(f"{name} is not connected")
        return await self.workers.live[name].link.call(order, Seen, timeout)

    async def _race(self, order: Look, timeout: float) -> tuple[str, Seen]:
        source, live = order.source, self.workers.live
        names, took = self._watchers.get(source, ([], 0.0))
        if is_new := not (names and names[0] in live):
            names = heapq.nlargest(CANDIDATES, live, lambda n: zlib.crc32(f"{n} {source}".encode()))
        waiting, deadline = list(names), time.monotonic() + timeout
        calls: dict[asyncio.Task[Seen], str] = {}
        errors: list[Error] = []
        try:
            while waiting or calls:
                if waiting:
                    name, left = waiting.pop(0), max(deadline - time.monotonic(), LATE_SECONDS)
                    calls[asyncio.create_task(self._call(name, order, left))] = name
                late = min(LATE_SECONDS + 4 * took, timeout / CANDIDATES) if waiting else None
                done, _ = await asyncio.wait(calls, timeout=late, return_when="FIRST_COMPLETED")
                for call in done:
                    name = calls.pop(call)
                    try:
                        seen = call.result()
                    except Error as error:
                        errors.append(error)
                        continue
                    if is_new or (name, seen.took) != (names[0], took):
                        self._watchers[source] = sorted(names, key=name.__ne__), seen.took
                    return name, seen
        finally:
            for call in calls:
                if not call.cancel():
                    call.exception()
        firm = [error for error in errors if isinstance(error, TableError)]
        firm.sort(key=lambda error: not isinstance(error, HasDeletes))
        raise (firm or errors or [Unavailable("no worker is connected")])[0]
