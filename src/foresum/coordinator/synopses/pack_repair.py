"""Keeps each pack in its copies, and the workers' shares even, as the pool changes.

One coordinator does this for the cluster, in rounds, beside any build. A round has workers copy the
packs that `rehoming` moves, and then commits the new holders to the table's synopsis. The sweep
removes the old copies once no running job names them. Until the commit, the new copies count as a
build's own, so they go if the round fails or its coordinator dies.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Collection

from cachetools import LRUCache, TTLCache
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses import upkeep
from foresum.coordinator.synopses.build_workers import Crew, Troubles
from foresum.coordinator.synopses.pack_holders import (
    addresses,
    holds_for,
    stocks_for,
    unstored,
)
from foresum.coordinator.synopses.pack_moves import LEAST_SHARE, Move, Pool, moves_for
from foresum.coordinator.synopses.repair_loop import Rounds
from foresum.ledger import Mirror
from foresum.model.catalog.entry import Entry
from foresum.model.errors import DiskFull, Error, Unavailable
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.synopses.samples import calls, holders

BATCH_BYTES, COPIES_AT_ONCE = 256 << 20, 3
"""Each worker sends and receives about so much between two commits, and takes so many at once."""
COPY_SECONDS, SLOWEST_BYTES_S = 30.0, 1e6
REST_SECONDS, LOST_SECONDS = 10.0, 3600.0
"""A pack that could not be copied, or a worker whose disk is full, is left alone for the first. A
pack that is lost again within the second is left to the sweep, which slows its rebuilds."""
log = logging.getLogger(__name__)


def _batch(moves: list[Move]) -> list[Move]:
    sent, received, batch = Counter[str](), Counter[str](), []
    for move in moves:
        source, target = move.sources[0], move.new.holders[0]
        if max(sent[source], received[target]) < BATCH_BYTES:
            sent[source] += move.new.size
            received[target] += move.new.size
            batch.append(move)
    return batch


class PackRepair(Rounds):
    def __init__(
        self, entries: Entries, mirror: Mirror, workers: Workers, is_in_charge: Callable[[], bool]
    ) -> None:
        super().__init__(entries, mirror, workers, is_in_charge)
        self._levelled = LRUCache[str, object](1 << 12)
        """By lineage, the pool over which the shares are even, or None while they are made so."""
        self._resting: TTLCache[str, None] = TTLCache(1 << 16, REST_SECONDS)
        self._lost: TTLCache[tuple[str, str], None] = TTLCache(1 << 16, LOST_SECONDS)

    async def repair(self, entry: Entry) -> set[str]:
        last = self._settled.get(entry.lineage)
        if not ((facts := self._news(entry)) and entry.synopsis):
            return set()
        packs = (await self._entries.load(entry.synopsis, Synopsis)).packs
        stocks, members = await stocks_for(self._workers, packs), [*self._workers.live.values()]
        absent = {name for pack in packs for name in pack.holders}.difference(facts.sites)
        missing = unstored(stocks, packs)
        if last and last.sites == facts.sites and not (absent or missing or self._leaving):
            self._settled[entry.lineage] = facts
            return set()
        awaited = self._awaited(absent)
        pool = Pool(facts.sites | awaited, stocks, self._workers.relays)
        levelled = self._levelled.get(entry.lineage, [])
        may_level = levelled != members and not awaited and len(facts.disks) == len(members)
        least_share = may_level * (1.0 if levelled is None else LEAST_SHARE)
        due = await asyncio.to_thread(moves_for, packs, pool, least_share)
        moves = [move for move in due if move.old.id not in self._resting]
        missing -= {move.old.id for move in due}
        lost = self._newly_lost([p for p in packs if p.id in missing and entry.sampled], stocks)
        made = await self._move(entry, _batch(moves), pool, bool(lost)) if moves or lost else 0
        self._lost.update(dict.fromkeys(lost))
        if may_level:
            self._levelled[entry.lineage] = members if made == len(due) else None
        if not due and all(self._is_gone(name, upkeep.GRACE_SECONDS) for name in absent):
            self._settled[entry.lineage] = facts
            if not missing:
                self._proved[entry.lineage] = facts
        return {name for move in moves for name in move.old.holders}

    def _newly_lost(self, packs: list[Pack], stocked: Collection[str]) -> set[tuple[str, str]]:
        """Of packs that cannot be copied, the id and holder of each whose disk is given up."""
        pairs = ((pack.id, pack.holders[0]) for pack in packs)
        return {
            (id, name)
            for id, name in pairs
            if name in stocked or self._is_gone(name, upkeep.GRACE_SECONDS)
            if (id, name) not in self._lost
        }

    async def _move(self, entry: Entry, moves: list[Move], pool: Pool, is_lacking: bool) -> int:
        """Returns how many moves were made. A table that `is_lacking` is marked as building."""
        crew = Crew(self._workers, Troubles(), entry.lineage)
        turns = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(COPIES_AT_ONCE))

        async def store(move: Move) -> bool:
            pack, name = move.new, move.new.holders[0]
            stock, worker = pool.stocks.get(name), self._workers.live.get(name)
            if name == move.old.holders[0] and (stock is None or pack.id in stock.on_disk):
                return True
            sources = [other for other in move.sources if other != name][: holders.FAN + 1]
            adopt = calls.Adopt(crew.build, pack.id, addresses(self._workers, sources))
            try:
                if worker is None:
                    raise Unavailable("it has left")
                async with turns[name], asyncio.timeout(COPY_SECONDS + pack.size / SLOWEST_BYTES_S):
                    await crew.call(worker, adopt, type(None))
            except (Error, TimeoutError) as error:
                log.warning("cannot copy pack %s to %s: %r", pack.id, name, error)
                if isinstance(error, DiskFull):
                    self._full[name] = None
                elif self._workers.live.keys() >= {name, *sources}:
                    self._resting[pack.id] = None
                return False
            return True

        try:
            are_stored = await asyncio.gather(*map(store, moves))
            moves = [move for move, is_stored in zip(moves, are_stored, strict=True) if is_stored]
            cold = [(n, m.new) for m in moves for n in m.new.holders if n not in m.old.holders]
            await crew.tell(holds_for(self._workers, cold, crew.build))
            kept = defaultdict[str, list[str]](list)
            for pack in await self._commit(entry, moves, is_lacking):
                kept[pack.holders[0]].append(pack.id)
            await crew.tell({name: calls.KeepPacks(crew.build, ids) for name, ids in kept.items()})
            return sum(map(len, kept.values()))
        finally:
            await crew.disband()

    async def _commit(self, due: Entry, moves: list[Move], is_lacking: bool) -> list[Pack]:
        """Returns the packs that have their new holders. A build may have changed the others."""
        moved = {(move.old.id, move.old.holders): move.new.holders for move in moves}
        changed: dict[str, Pack] = {}

        def change(synopsis: Synopsis) -> Synopsis:
            nonlocal changed
            changed = {
                pack.id: replace(pack, holders=names)
                for pack in synopsis.packs
                if (names := moved.get((pack.id, pack.holders)))
            }
            packs = [changed.get(pack.id, pack) for pack in synopsis.packs]
            return synopsis if packs == synopsis.packs else replace(synopsis, packs=packs)

        await self._amend(due, change, is_lacking)
        return list(changed.values())
