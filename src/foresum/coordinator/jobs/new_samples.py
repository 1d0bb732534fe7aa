"""Moves the jobs that scan for want of samples to those that their table has since stored.

Such a job keeps its version of the table, and all that its last snapshot had counted. Its planner
says whether it has enough left to gain by that.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from async_lru import alru_cache
from msgspec.structs import replace

from foresum.blobs import owns_drafts
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.jobs.ownership import OwnedJob, Ownership
from foresum.coordinator.jobs.store import JobStore
from foresum.ledger import Record, revision_of
from foresum.model.catalog.entry import FENCE, TABLES, Entry
from foresum.model.codec import ChunkSet, decode
from foresum.model.errors import Error
from foresum.model.job import Job, Pin
from foresum.model.messages.control import AskUnscanned
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import READER_EDITION, Table
from foresum.synopses.carrying import carry_back
from foresum.synopses.samples.layers import chunks_of
from foresum.system import Background

SECOND_LOOK, CALL_SECONDS = 1.5, 5.0
"""A job that was too young to tell, or was still being recorded, is asked after the first."""
LEAST_COVER, LEAST_GAIN = 0.75, 0.2
"""The new samples must have the first share of the chunks that a job has left, and be worth the
second share more than its own. A chunk in provisional samples is worth a quarter."""
NOTICED = 0.02
"""Jobs are not asked about samples that are worth less than this share of their table more."""


class NewSamples:
    def __init__(self, store: JobStore, entries: Entries, ownership: Ownership) -> None:
        self._store, self._entries, self._ownership = store, entries, ownership
        self._latest: dict[str, Entry] = {}
        """By key."""
        self._background = Background()
        self._covered = alru_cache(16)(self._load_covered)
        store.mirror.listeners.append(self._follow)

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key in (key for key in changes if key.startswith(TABLES)):
            old = self._latest.pop(key, None)
            if (record := changes[key]) and (entry := decode(record.value, Entry)).synopsis:
                self._latest[key] = entry
                if old is None or old.synopsis != entry.synopsis:
                    self._background.start(self._offer(key))

    async def _offer(self, key: str) -> None:
        for pause in 0.0, SECOND_LOOK:
            await asyncio.sleep(pause)
            for owned in list(self._ownership.owned_jobs.values()):
                if (entry := self._latest.get(key)) and (pin := self._outdated(owned, entry)):
                    with suppress(Error):  # it goes on as it was, or is adopted
                        await self._consider(owned, pin, entry)

    def _outdated(self, owned: OwnedJob, entry: Entry) -> Pin | None:
        status = self._store.running.get(owned.job.id)
        if status is None or status.progress.first_ready or owned.job.makes or owned.job.unloads:
            return None
        pins = (pin for pin in owned.job.pins if pin.lineage == entry.lineage)
        return next((pin for pin in pins if pin.synopsis != entry.synopsis), None)

    async def _consider(self, owned: OwnedJob, pin: Pin, entry: Entry) -> None:
        whole = (await self._entries.load(pin.table, Table)).everything
        old, new = await self._covered(pin.synopsis), await self._covered(entry.synopsis)

        def gain(chunks: ChunkSet) -> float:
            before, after = (worth * len(chunks & own) for own, worth in (old, new))
            return (after - before) / max(len(chunks), 1)

        if owned.planner and not owned.dropped.done() and gain(whole) >= NOTICED:
            ask = AskUnscanned(owned.job.id, owned.epoch, pin.table)
            left = await owned.planner.link.call(ask, ChunkSet, CALL_SECONDS)
            if gain(left) >= LEAST_GAIN and len(left & new[0]) >= LEAST_COVER * len(left):
                self._background.start(self._move(owned, pin, entry))

    async def _move(self, owned: OwnedJob, pin: Pin, entry: Entry) -> None:
        with suppress(Error):
            await self._ownership.move(owned, partial(self._repin, owned, pin, entry))

    @owns_drafts
    async def _repin(self, owned: OwnedJob, pin: Pin, seen: Entry) -> bool:
        """The entry is read after the fence, so no sweep can have taken what it names."""
        await self._store.mirror.sync()
        fence, entries = revision_of(self._store.mirror.records, FENCE), self._entries
        entry, _ = await entries.read(seen.name)
        if owned.dropped.done() or not (entry and entry.synopsis and self._outdated(owned, entry)):
            return False
        blob = entry.synopsis
        if entry.table != pin.table:
            own, later = [await entries.load(each, Table) for each in (pin.table, entry.table)]
            synopsis = await entries.load(blob, Synopsis)
            if (carried := await asyncio.to_thread(carry_back, synopsis, later, own)) is None:
                return False
            await entries.write_out(blob := await entries.store_synopsis(carried, own, None))
        moves, job = self._ownership.moves, _pinning(owned.job, pin, blob)
        return moves is not None and await moves.to_samples(job, owned.epoch, fence)

    async def _load_covered(self, blob: str | None) -> tuple[ChunkSet, float]:
        """The chunks that it has samples of, and what each is worth."""
        synopsis = await self._entries.load(blob, Synopsis) if blob else None
        if not (synopsis and synopsis.recipe and synopsis.edition == READER_EDITION):
            return ChunkSet(), 0.0
        worth = 0.25 if synopsis.recipe.is_provisional else 1.0
        return chunks_of(synopsis.packs_of("estimate")), worth


def _pinning(job: Job, pin: Pin, blob: str) -> Job:
    others = {n: replace(p, synopsis=blob) if p == pin else p for n, p in job.others.items()}
    if pin != job.pins[0]:
        return replace(job, others=others)
    is_first = job.synopsis is None and not (job.left or others)
    return replace(job, synopsis=blob, others=others, began_cold=job.began_cold or is_first)
