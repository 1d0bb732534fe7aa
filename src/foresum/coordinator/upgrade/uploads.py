"""Upgrades the tables that have no files: uploads, and those that queries made."""

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.coordinator.access.rules import is_given
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.uploads.errands import renewed
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Fenced


class Uploads:
    def __init__(self, entries: Entries) -> None:
        self._entries = entries
        self._current = LRUCache[str, None](1 << 16)
        """The blobs that this release would store just as they are."""

    async def for_job(self, entry: Entry) -> Entry:
        """An upload, as this release would have stored it."""
        is_known = entry.is_retyped or is_given(entry.name) or entry.lookup in self._current
        if is_known or not entry.lookup:
            return entry
        old = memoryview(await self._entries.blobs.get(entry.lookup))
        if (data := await self._entries.errands.run("", renewed, old)) is None:
            self._current[entry.lookup] = None
            return entry
        while True:
            now, revision = await self._entries.require(entry.name)
            new = replace(
                now, lookup=await self._entries.put(data), size=len(data), is_retyped=True
            )
            if now.lookup not in (entry.lookup, new.lookup):
                raise Fenced(f"{entry.name} has just been replaced")
            if now.lookup == new.lookup or await self._entries.write(new, revision):
                return new
