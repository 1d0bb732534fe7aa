"""Upgrades the tables that have no files: uploads, and those that queries made.

Their columns get the types that this release would have stored. A table that 0.2.0 made may have
lost types which nothing records, and is then stale until it is made again.
"""

from collections.abc import Awaitable, Callable

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.coordinator.access.rules import is_given
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.upgrade.old_rows import lost_types, renewed
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Fenced


class Uploads:
    def __init__(self, entries: Entries) -> None:
        self._entries = entries
        self._current = LRUCache[tuple[str, str], None](1 << 16)
        """The names and blobs that this release would store just as they are."""
        self.only_uploaded: Callable[[], Awaitable[set[str]]] | None = None
        """Given by a coordinator: the names under which its audit log shows nothing but uploads."""

    async def for_job(self, entry: Entry) -> Entry:
        """The entry to pin."""
        if _is_settled(entry) or is_given(entry.name) or not entry.lookup:
            return entry
        if (key := (entry.name, entry.lookup)) in self._current:
            return entry
        old = memoryview(await self._entries.blobs.get(entry.lookup))
        data = None if entry.is_retyped else await self._entries.errands.run("", renewed, old)
        if (doubt := await self._doubt(entry, old)) is None and data is None:
            self._current[key] = None
            return entry
        while True:
            now, revision = await self._entries.require(entry.name)
            new = replace(now, is_retyped=True, refresh_problem=doubt)
            if data is not None:
                new = replace(new, lookup=await self._entries.put(data), size=len(data))
            if now.lookup not in (entry.lookup, new.lookup):
                raise Fenced(f"{entry.name} has just been replaced")
            if _is_settled(now) or now == new:
                return now
            if await self._entries.write(new, revision):
                return new

    async def _doubt(self, entry: Entry, data: memoryview) -> str | None:
        if not entry.guard.id:  # 0.1.0 gave none, and had only uploads
            return None
        if not (lost := await self._entries.errands.run("", lost_types, data, entry.is_retyped)):
            return None
        if self.only_uploaded and entry.name.lower() in await self.only_uploaded():
            return None
        columns = ", ".join(f"{name} ({kind})" for name, kind in lost.items())
        return (
            f"0.2.0 stored it, and may have lost the types of {columns}. Make it again or, if they "
            "are right, replace it with its own rows, with allow_stale"
        )


def _is_settled(entry: Entry) -> bool:
    """0.4.0 and 0.5.0 retyped old rows without looking for lost types, so that stamp is not enough.

    The other fields show that it has been doubted already, or that 0.2.0 did not store it.
    """
    is_later = entry.kinds is not None or entry.origins is not None or not entry.is_lookup
    return entry.is_retyped and (is_later or entry.refresh_problem is not None)
