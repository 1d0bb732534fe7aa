"""Keeps the synopsis store in line with the tables, and brings back what the pool has lost.

A piece that no worker has is put on one worker's disk. The repairs of packs and of shards then find
it there, and give it its holders.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Set

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.synopses import upkeep
from foresum.coordinator.synopses.pack_holders import Holdings, ask_all, known_stocks
from foresum.coordinator.synopses.repair_loop import Rounds
from foresum.coordinator.synopses.store import SynopsisStore
from foresum.ledger import Mirror
from foresum.model.catalog.entry import Entry
from foresum.model.errors import Error
from foresum.model.synopses.placement import Site, place_shards, shard_copies
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Table
from foresum.synopses.samples import holders
from foresum.synopses.samples.calls import Stock, TakeStock

RETRY_SECONDS = 5.0
log = logging.getLogger(__name__)


class StoreRepair(Rounds):
    def __init__(
        self,
        entries: Entries,
        mirror: Mirror,
        workers: Workers,
        is_in_charge: Callable[[], bool],
        pinned: Callable[[], Awaitable[set[str]]],
        store: SynopsisStore,
    ) -> None:
        """`pinned` gives the synopses of the running jobs."""
        super().__init__(entries, mirror, workers, is_in_charge)
        self._pinned, self._store, self._retry_at = pinned, store, 0.0

    async def repair(self, entry: Entry) -> set[str]:
        if not (self._store.url and entry.synopsis and (facts := self._news(entry))):
            return set()
        if time.monotonic() < self._retry_at:  # the store may lack any worker's pieces
            return set(self._leaving)
        synopsis = await self._entries.load(entry.synopsis, Synopsis)
        holdings = Holdings.of([synopsis])
        try:
            nowhere = await asyncio.to_thread(holdings.nowhere, known_stocks(self._workers))
            if lost := nowhere & await self._store.names():
                await self._restore(entry, synopsis, lost, facts.sites)
            givers = await self._store.deposit(holdings)
        except Error:
            self._retry_at = time.monotonic() + RETRY_SECONDS
            raise
        if not (lost or givers):
            self._settled[entry.lineage] = facts
        return givers

    async def sweep(self) -> None:
        async def wanted() -> Holdings:
            blobs = {entry.synopsis for entry in await self._entries.all()} | await self._pinned()
            return Holdings.of([await self._entries.load(b, Synopsis) for b in blobs if b])

        while self._store.url:
            began = time.process_time()
            try:
                if (
                    self._is_in_charge()
                    and self._workers.live
                    and CLOSED not in self._mirror.records
                ):
                    await self._store.sweep(wanted)
            except Error as error:
                log.warning("cannot sweep the synopsis store: %s", error)
            await asyncio.sleep(min(upkeep.SWEEP_SECONDS + 99 * (time.process_time() - began), 60))

    async def _restore(
        self, entry: Entry, synopsis: Synopsis, lost: Set[str], sites: dict[str, Site]
    ) -> None:
        table = await self._entries.load(entry.table, Table)
        packs = [pack for pack in synopsis.packs if pack.id in lost]
        absent = {name for pack in packs for name in pack.holders}.difference(sites)
        takers = dict(_takers_of_packs(packs, sites, self._awaited(absent).keys()))
        copies = shard_copies(entry.copies)
        for shards in synopsis.generations:
            facts = shards, lost, sites, self._awaited_holders(shards, sites), table
            takers |= await asyncio.to_thread(_takers_of_segments, *facts, copies)
        self._full.update(dict.fromkeys(await self._store.withdraw(takers)))
        asks = dict.fromkeys(takers.values(), TakeStock())
        for name, stock in (await ask_all(self._workers, asks, Stock)).items():
            if worker := self._workers.live.get(name):
                worker.stock = stock


def _takers_of_packs(
    packs: Iterable[Pack], sites: Mapping[str, Site], awaited: Set[str]
) -> Iterator[tuple[str, str]]:
    """The shallow layers come first, as most jobs read them."""
    speeds = {name: s.weight for name, s in sites.items() if s.weight and not s.is_leaving}
    faster = holders.eligible(speeds)
    for turn, pack in enumerate(sorted(packs, key=lambda pack: pack.layer)):
        if faster and awaited.isdisjoint(pack.holders):
            yield (
                pack.id,
                next((n for n in pack.holders if n in speeds), faster[turn % len(faster)]),
            )


def _takers_of_segments(
    shards: Shards,
    lost: Set[str],
    sites: dict[str, Site],
    awaited: dict[str, Site],
    table: Table,
    copies: int,
) -> dict[str, str]:
    """Each goes to a worker that repair would choose for its shard."""
    if not (own := sorted((shards.segments[id][1], id) for id in shards.segments.keys() & lost)):
        return {}
    seed, files = int(shards.sharding.name, 36), (chunk.holders for chunk in table.chunks)
    placed = place_shards(
        shards.sharding.count, sites | awaited, seed, shards.holders, files, copies
    )
    able = [[name for name in names if name in sites and sites[name].weight] for names in placed]
    return {
        id: able[shard][0]
        for shard, id in own
        if able[shard] and awaited.keys().isdisjoint(shards.holders[shard])
    }
