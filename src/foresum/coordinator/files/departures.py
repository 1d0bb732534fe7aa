"""Keeps what workers have said of files that left their disks, until a survey has taken that.

A survey needs the worker. If that dies first, and its disk with it, the file would pass for a lost
one, and its replica would count for ever. So the worker's word ends it, if the table has all else
that was on that disk. If not, its rows may have gone into a new file there, and it is in doubt.
"""

import time
from collections.abc import Mapping
from contextlib import suppress
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from foresum.coordinator.files import remedies
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.files.worker_calls import process_of
from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import NotFound
from foresum.model.table import Chunk
from foresum.tables.sources.watching import Stirred


class Departure(NamedTuple):
    path: str
    holder: str
    stamp: int
    bases: tuple[int, ...]
    process: str | None
    heard: float
    places: str | None
    """The table's at that time. A survey may since have found the disk lost."""

    def is_of(self, chunk: Chunk, places: SourceState) -> bool:
        """Whether that very original is still named, or has only been written off with its disk."""
        former = places.given_up.get(self.holder)
        stamps = [stamp for holder, stamp, _ in chunk.copies if holder == self.holder]
        stamps += former.originals.get(chunk.id, ())[:1] if former else ()
        return self.stamp in stamps and chunk.id not in places.doubted


class Departures:
    def __init__(self, workers: Workers, refresher: Refresher) -> None:
        self._workers, self._refresher = workers, refresher
        self._open: set[Departure] = set()

    def hear(self, notice: Stirred, entry: Entry) -> None:
        facts = (
            notice.bases,
            process_of(self._workers, notice.holder),
            time.monotonic(),
            entry.places,
        )
        for path, stamp in notice.departed.items():
            self._open.add(Departure(path, notice.holder, stamp, *facts))

    async def settle(self, entry: Entry, as_of: Mapping[str, float]) -> set[str] | None:
        """The paths that a survey is to end. None if doubts were due, so there is a newer entry.

        `as_of` says when each holder was last looked at.
        """
        if not self._open:
            return set()
        table, places = await self._refresher.table(entry), await self._refresher.places(entry)
        doubted, ended = {}, set()
        for each in list(self._open):
            if not ((chunk := table.by_path.get(each.path)) and each.is_of(chunk, places)):
                self._open.remove(each)
            elif not self._workers.elsewhere().isdisjoint([each.holder, *chunk.holders]):
                continue  # another coordinator can ask them
            elif not each.process or process_of(self._workers, each.holder) != each.process:
                homes = (h for h, _, _ in chunk.copies if h != each.holder)
                looked = [as_of.get(h, -inf) for h in homes if h in self._workers.live]
                if not (looked or entry.pinned) and await self._is_sure(each, entry):
                    ended.add(each.path)
                elif not looked:
                    doubted[chunk.id] = each.holder
                elif max(looked) > each.heard:  # it was one copy of several
                    self._open.remove(each)
        if doubted:
            places = replace(places, doubted=places.doubted | doubted)
            await self._refresher.amend(entry, table, places, remedies.for_doubted(table, places))
        return None if doubted else ended

    async def _is_sure(self, each: Departure, entry: Entry) -> bool:
        """Whether the table has had all else that was on that disk."""
        for blob in each.places, entry.places:
            with suppress(NotFound):
                places = await self._refresher.places(replace(entry, places=blob))
                if places.digests.get(each.holder) in each.bases:
                    return each.holder not in places.pending
        return False
