"""Keeps the `History` of each name: which files have left its tables, and which were erased.

The record is written only in a commit that changes the name's entry, so that guards it too.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from itertools import takewhile
from pathlib import PurePosixPath

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.model.catalog.entry import Entry, Places
from foresum.model.catalog.purge import History, Purge, history_key, purge_key
from foresum.model.codec import decode, encode
from foresum.model.errors import NotFound
from foresum.model.table import Table
from foresum.tables import ON_WORKERS
from foresum.tables.erased import DIGEST, NONE, Digests, Screen, digests_in
from foresum.tables.sources.listing import WILDCARD

RECENT_BYTES = 4096
"""Of digests that lie in the ledger itself, so that a deletion seldom rewrites a blob."""


class Histories:
    def __init__(self, entries: Entries) -> None:
        self._entries = entries

    async def read(self, name: str) -> History:
        record = await self._entries.ledger.get(history_key(name))
        return decode(record.value, History) if record else History()

    async def last_purge(self, name: str) -> Purge | None:
        record = await self._entries.ledger.get(purge_key(name))
        return decode(record.value, Purge) if record else None

    async def screen(self, name: str, source: str, table: Table | None) -> Screen:
        if (purge := await self.last_purge(name)) is None:
            return Screen()
        history = await self.read(name)
        bars = purge.barred if may_share_files(purge.source, source) else {}
        return Screen(await self.load(history.erased), await self.departed(history), bars, table)

    async def after_refresh(self, name: str, before: Table, after: Table) -> dict[str, bytes]:
        """The record to write with the new version, if that has lost any file."""
        if not (gone := before.everything - after.everything):
            return {}
        return {history_key(name): encode(await self._added(await self.read(name), before, gone))}

    async def after_end(self, old: Entry) -> dict[str, bytes]:
        """The record to write as a table is dropped or replaced. A damaged one leaves less."""
        if not old.table:
            return {}
        history = await self.read(old.name)
        history = replace(history, sources=sorted({*history.sources, old.source}))
        with suppress(NotFound):
            history = await self._added(history, await self._entries.load(old.table, Table))
            if old.places:
                history = history.with_notes(await self._entries.load(old.places, Places))
        return {history_key(old.name): encode(history)}

    async def departed(self, history: History) -> Digests:
        return np.union1d(np.frombuffer(history.recent, DIGEST), await self.load(history.departed))

    async def load(self, blob: str | None) -> Digests:
        return np.frombuffer(await self._entries.blobs.get(blob), DIGEST) if blob else NONE

    async def store(self, digests: Digests) -> str | None:
        return await self._entries.put(digests.tobytes()) if len(digests) else None

    async def _added(self, old: History, table: Table, ids: Iterable[int] | None = None) -> History:
        digests = await asyncio.to_thread(digests_in, table, ids)
        new = replace(old, recent=old.recent + digests.tobytes())
        if len(new.recent) <= RECENT_BYTES:
            return new
        return replace(new, recent=b"", departed=await self.store(await self.departed(new)))


def may_share_files(*sources: str) -> bool:
    """On the workers' own disks."""
    paths = (PurePosixPath(source.removeprefix(ON_WORKERS)).parts for source in sources)
    roots = (takewhile(lambda part: not WILDCARD.search(part), parts) for parts in paths)
    is_nested = all(len(set(parts)) == 1 for parts in zip(*roots, strict=False))
    return is_nested and all(source.startswith(ON_WORKERS) for source in sources)
