"""Keeps the `History` of each name: which files have left its tables, and which were erased.

The record is written only in a commit that changes the name's entry, so that guards it too.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from itertools import takewhile
from pathlib import PurePosixPath
from urllib.parse import unquote

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files import deleted
from foresum.coordinator.files.retired_replicas import Retirements
from foresum.model.catalog.entry import FENCE, Entry, SourceState
from foresum.model.catalog.purge import HISTORIES, History, Purge, history_key, purge_key
from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.errors import NotFound, Unavailable
from foresum.model.table import Chunk, Table
from foresum.tables import ON_WORKERS
from foresum.tables.erased import (
    DIGEST,
    NONE,
    Digests,
    Screen,
    digests_in,
    recorded,
)
from foresum.tables.replicas import Label, orphans, piece_of, record_of
from foresum.tables.sources.listing import WILDCARD

Held = dict[frozenset[str], Digests]
"""Files, by the workers that have their originals."""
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
        erased, rows = await self.load(history.erased), await self.deleted_rows(history)
        return Screen(erased, await self.departed(history), bars, table, rows, is_purged=True)

    async def after_refresh(self, name: str, before: Table, after: Table) -> dict[str, bytes]:
        """The record to write with the new version, if that has lost any file."""
        if not (gone := before.everything - after.everything):
            return {}
        return {history_key(name): encode(await self._added(await self.read(name), before, gone))}

    async def after_end(self, old: Entry, live: Collection[str]) -> dict[str, bytes]:
        """The record to write as a table is dropped or replaced. A damaged one leaves less."""
        if not old.table or old.folders:  # whose files the cluster deletes itself
            return {}
        history = await self.read(old.name)
        history = replace(history, sources=sorted({*history.sources, old.source}))
        with suppress(NotFound):
            history = await self._added(
                history, table := await self._entries.load(old.table, Table)
            )
            held = await asyncio.to_thread(_by_holders, table) if table.is_local else {}
            history = replace(history, held=await self.store_held(held) or history.held)
            places = (
                await self._entries.load(old.places, SourceState) if old.places else SourceState()
            )
            history = history.with_notes(places)
            history = await self._with_labels(history, table, places, live)
        return {history_key(old.name): encode(history)}

    async def left_to_replicas(self, live: Collection[str]) -> list[Chunk]:
        """The files that tables of any name have, though no live worker has their originals."""
        found = list[Chunk]()
        for entry in await self._entries.all():
            if entry.table and entry.source.startswith(ON_WORKERS):
                with suppress(NotFound):
                    found += orphans(await self._entries.load(entry.table, Table), live)
        return found

    async def labels(self, history: History) -> dict[str, Label]:
        """By the id of a replica."""
        return await self._load_labels(history.labels)

    async def last_files(self, name: str) -> dict[str, Label]:
        """Likewise, with those of the last table's other files, as of a drop."""
        history = await self.read(name)
        return await self._load_labels(history.originals) | await self.labels(history)

    async def last_originals(self, name: str) -> dict[str, Label]:
        """Of just the last table's files."""
        return await self._load_labels((await self.read(name)).originals)

    async def _load_labels(self, blob: str | None) -> dict[str, Label]:
        return decode(await self._entries.blobs.get(blob), dict[str, Label]) if blob else {}

    async def _with_labels(
        self, history: History, table: Table, places: SourceState, live: Collection[str]
    ) -> History:
        """Earlier tables' labels only name their replicas, as this one may have outdated them."""
        labels = await self.labels(history)
        retired = await Retirements(self._entries).among(table.name, labels)
        labels = {
            id: replace(label, doubted_on=min(label.homes, default="a worker"), is_doubted=False)
            for id, label in labels.items()
            if id not in retired
        }
        own = await asyncio.to_thread(labels_in, table, places, live)
        replicated = {chunk.piece for chunk in table.chunks if chunk.replicas}
        labels |= {id: own[id] for id in replicated}
        blobs = [await self._entries.put(encode(each)) if each else None for each in (labels, own)]
        return replace(history, labels=blobs[0], originals=blobs[1])

    async def deleted_rows(self, history: History) -> deleted.Deleted:
        blob = history.deleted
        return deleted.from_bytes(await self._entries.blobs.get(blob)) if blob else {}

    async def with_deleted(self, history: History, rows: deleted.Deleted) -> History:
        blob = await self._entries.put(deleted.to_bytes(rows)) if any(rows.values()) else None
        return replace(history, deleted=blob)

    async def departed(self, history: History) -> Digests:
        return np.union1d(np.frombuffer(history.recent, DIGEST), await self.load(history.departed))

    async def load(self, blob: str | None) -> Digests:
        return np.frombuffer(await self._entries.blobs.get(blob), DIGEST) if blob else NONE

    async def store(self, digests: Digests) -> str | None:
        return await self._entries.put(digests.tobytes()) if len(digests) else None

    async def held(self, history: History) -> Held:
        data = await self._entries.blobs.get(history.held) if history.held else encode([])
        groups = decode(data, list[tuple[frozenset[str], bytes]])
        return {holders: np.frombuffer(digests, DIGEST) for holders, digests in groups}

    async def store_held(self, held: Held) -> str | None:
        groups = sorted(
            (sorted(holders), own.tobytes()) for holders, own in held.items() if len(own)
        )
        return await self._entries.put(encode(groups)) if groups else None

    async def amend(self, name: str, change: Callable[[History], Awaitable[History]]) -> None:
        """With no write to the entry, so a refresh may undo it. That must be safe."""
        ledger, key = self._entries.ledger, history_key(name)
        fence, record = await ledger.get(FENCE), await ledger.get(key)
        if record and (new := await change(old := decode(record.value, History))) != old:
            for blob in new.blobs - old.blobs:
                await self._entries.write_out(blob)
            expect = {key: record.revision, FENCE: fence.revision if fence else 0}
            if not await ledger.commit(expect, {key: encode(new)}):
                raise Unavailable(f"the list of the erased files of {name} has changed meanwhile")

    async def _added(self, old: History, table: Table, ids: ChunkSet | None = None) -> History:
        return await self.with_departed(old, await asyncio.to_thread(digests_in, table, ids))

    async def with_departed(self, old: History, digests: Digests) -> History:
        new = replace(old, recent=old.recent + digests.tobytes())
        if len(new.recent) <= RECENT_BYTES:
            return new
        return replace(new, recent=b"", departed=await self.store(await self.departed(new)))


def labels_in(table: Table, places: SourceState, live: Collection[str]) -> dict[str, Label]:
    """Of its files on workers' disks, less lone ones with no rows, which change no answer."""
    counts = table.summaries["rows"].to_pylist() if table.is_local and table.chunks else ()
    return {
        piece_of(table.name, chunk): record_of(chunk, places, live)
        for chunk, rows in zip(table.chunks, counts, strict=False)
        if rows != 0 or chunk.replicas or len(chunk.holders) > 1 or chunk.id in places.doubted
    }


def _by_holders(table: Table) -> Held:
    groups = defaultdict[frozenset[str], list[int]](list)
    for chunk in table.chunks:
        holders = frozenset(holder for holder, *_ in chunk.copies)
        groups[holders] += recorded(chunk)
    return {holders: np.array(digests, DIGEST) for holders, digests in groups.items()}


async def names_over(entries: Entries, source: str) -> set[str]:
    """Those that have, or have had, a table which may share files with this source."""
    now = {e.name.lower() for e in await entries.all() if may_share_files(e.source, source)}
    return now | {
        unquote(key.removeprefix(HISTORIES))
        for key, record in (await entries.ledger.list(HISTORIES)).items()
        if any(may_share_files(old, source) for old in decode(record.value, History).sources)
    }


def may_share_files(*sources: str) -> bool:
    """On the workers' own disks."""
    paths = (PurePosixPath(source.removeprefix(ON_WORKERS)).parts for source in sources)
    roots = (takewhile(lambda part: not WILDCARD.search(part), parts) for parts in paths)
    is_nested = all(len(set(parts)) == 1 for parts in zip(*roots, strict=False))
    return is_nested and all(source.startswith(ON_WORKERS) for source in sources)
