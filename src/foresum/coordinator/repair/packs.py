"""Keeps each pack in its copies, and the workers' shares even, as the pool changes.

One coordinator does this for the cluster, in rounds, beside any build. A round has workers copy the
packs that `rehoming` moves, and then commits the new holders to the table's synopsis. The sweep
removes the old copies once no running job names them. Until the commit, the new copies count as a
build's own, so they go if the round fails or its coordinator dies.
"""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.catalog import upkeep
from foresum.coordinator.catalog.assigning import speeds
from foresum.coordinator.catalog.crew import Crew, Troubles
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.holding import (
    addresses,
    holds_for,
    known_stocks,
    stocks_for,
    unstored,
)
from foresum.coordinator.repair.rehoming import LEAST_SHARE, Move, Pool, moves_for
from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.workers import Workers
from foresum.ledger import Mirror
from foresum.model.codec import decode
from foresum.model.entry import TABLES, Entry
from foresum.model.errors import DiskFull, Error, NotFound, Unavailable
from foresum.model.placement import Site, host_of
from foresum.model.synopsis import Pack, Synopsis
from foresum.model.table import Table
from foresum.synopses.samples import calls, holders
from foresum.system import wait_for

ROUND_SECONDS, LOOK_SECONDS = 0.5, 30.0
"""A table is looked at whenever it or the pool has changed, and otherwise once in so long."""
GONE_SECONDS, START_SECONDS = 3.0, 15.0
"""A worker may be restarting for so long, and a coordinator waits so long for all to find it."""
BATCH_BYTES, COPIES_AT_ONCE = 256 << 20, 3
"""Each worker sends and receives about so much between two commits, and takes so many at once."""
COPY_SECONDS, SLOWEST_BYTES_S = 30.0, 1e6
REST_SECONDS, LOST_SECONDS = 10.0, 3600.0
"""A pack that could not be copied, or a worker whose disk is full, is left alone for the first. A
pack that is lost again within the second is left to the sweep, which slows its rebuilds."""
TRIES = 8
log = logging.getLogger(__name__)


class _Facts(NamedTuple):
    synopsis: str | None
    sites: dict[str, Site]
    disks: dict[str, int]
    """The number of packs on each worker's disk."""


def _homes(table: Table, block: Pack) -> Collection[str]:
    """A block is of use only on a worker that can also read its chunk's file."""
    chunk = table.by_id.get(block.chunks.min())
    return chunk.holders if chunk else block.holders


def _batch(moves: list[Move]) -> list[Move]:
    sent, received, batch = Counter[str](), Counter[str](), []
    for move in moves:
        source, target = move.sources[0], move.new.holders[0]
        if max(sent[source], received[target]) < BATCH_BYTES:
            sent[source] += move.new.size
            received[target] += move.new.size
            batch.append(move)
    return batch


class PackRepair:
    def __init__(
        self,
        entries: Entries,
        mirror: Mirror,
        workers: Workers,
        is_in_charge: Callable[[], bool],
    ) -> None:
        self._entries, self._mirror = entries, mirror
        self._workers, self._is_in_charge = workers, is_in_charge
        self._leaving: dict[str, asyncio.Event] = {}
        """Each event is set once its worker may go."""
        self._settled: TTLCache[str, _Facts] = TTLCache(1 << 16, LOOK_SECONDS)
        """By lineage, the facts from which it followed that there was nothing to do."""
        self._levelled: dict[str, object] = {}
        """By lineage, the pool over which the shares are even, or None while they are made so."""
        self._resting: TTLCache[str, None] = TTLCache(1 << 16, REST_SECONDS)
        self._full: TTLCache[str, None] = TTLCache(1 << 16, LOOK_SECONDS)
        self._lost: TTLCache[tuple[str, str], None] = TTLCache(1 << 16, LOST_SECONDS)
        self._began, self._wake = time.monotonic(), asyncio.Event()

    async def hand_over(self, name: str) -> None:
        """Returns once other workers have all of this one's packs that they can take."""
        if not self._is_in_charge():
            raise Unavailable("another coordinator repairs the tables' packs")
        if worker := self._workers.live.get(name):
            (may_go := self._leaving.setdefault(name, asyncio.Event())).clear()
            worker.link.closed.add_done_callback(lambda _: self._leaving.pop(name, may_go).set())
            self._wake.set()
            await may_go.wait()

    async def run(self) -> None:
        while True:
            self._wake.clear()
            leaving, busy, began = dict(self._leaving), set[str](), time.process_time()
            for entry in self._tables() if self._is_in_charge() else ():
                try:
                    busy |= await self.repair(entry)
                except Exception as error:  # one table must not stop the others' repair
                    why, is_bug = f"{entry.name}: {error}", not isinstance(error, Error)
                    log.warning("cannot repair the packs of %s", why, exc_info=is_bug)
            for name in leaving.keys() - busy:
                leaving[name].set()
            with suppress(TimeoutError):
                pause = min(ROUND_SECONDS + 9 * (time.process_time() - began), GONE_SECONDS)
                await wait_for(self._wake.wait(), ROUND_SECONDS / 10 if busy else pause)

    async def repair(self, entry: Entry) -> set[str]:
        """Make one batch of the table's moves. Returns the old holders of all that were due."""
        disks = {name: len(stock.on_disk) for name, stock in known_stocks(self._workers).items()}
        facts, last = _Facts(entry.synopsis, self._sites(), disks), self._settled.get(entry.lineage)
        if not (entry.wants_synopses and entry.synopsis and disks) or facts == last:
            return set()
        packs = (await self._entries.load(entry.synopsis, Synopsis)).packs
        stocks, members = await stocks_for(self._workers, packs), [*self._workers.live.values()]
        absent = {name for pack in packs for name in pack.holders}.difference(facts.sites)
        missing = unstored(stocks, packs)
        if last and last.sites == facts.sites and not (absent or missing or self._leaving):
            self._settled[entry.lineage] = facts
            return set()
        awaited = {n: Site(n, weight=0) for n in absent if not self._is_gone(n, GONE_SECONDS)}
        pool, levelled = Pool(facts.sites | awaited, stocks), self._levelled.get(entry.lineage, [])
        may_level = levelled != members and not awaited and len(disks) == len(members)
        least_share = may_level * (1.0 if levelled is None else LEAST_SHARE)
        homes = partial(_homes, await self._entries.load(entry.table, Table))
        due = await asyncio.to_thread(moves_for, packs, pool, homes, least_share)
        moves = [move for move in due if move.old.id not in self._resting]
        missing -= {move.old.id for move in due}
        lost = self._newly_lost([p for p in packs if p.id in missing and entry.sampled], stocks)
        made = await self._move(entry, _batch(moves), pool, bool(lost)) if moves or lost else 0
        self._lost.update(dict.fromkeys(lost))
        if may_level:
            self._levelled[entry.lineage] = members if made == len(due) else None
        if not due and all(self._is_gone(name, upkeep.GRACE_SECONDS) for name in absent):
            self._settled[entry.lineage] = facts
        return {name for move in moves for name in move.old.holders}

    def _tables(self) -> list[Entry]:
        records = self._mirror.records
        keys = [] if CLOSED in records else [key for key in records if key.startswith(TABLES)]
        tables = [decode(records[key].value, Entry) for key in keys]
        for lineage in self._levelled.keys() - {entry.lineage for entry in tables}:
            del self._levelled[lineage]
        return tables

    def _sites(self) -> dict[str, Site]:
        sites = {}
        for name, speed in speeds(self._workers.live).items():
            worker = self._workers.live[name]
            is_able = worker.stock is not None and worker.is_answering and name not in self._full
            host = host_of(worker.hello.address)
            sites[name] = Site(host, name in self._leaving, speed * is_able)
        return sites

    def _is_gone(self, name: str, seconds: float) -> bool:
        """Whether that worker has been absent for so long."""
        left = self._workers.left.get(name)
        due = self._began + START_SECONDS if left is None else left + max(seconds, GONE_SECONDS)
        return name not in self._workers.live and time.monotonic() >= due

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
            await crew.tell({name: calls.Keep(crew.build, ids) for name, ids in kept.items()})
            return sum(map(len, kept.values()))
        finally:
            await crew.disband()

    async def _commit(self, due: Entry, moves: list[Move], is_lacking: bool) -> list[Pack]:
        """Returns the packs that have their new holders. A build may have changed the others."""
        moved = {(move.old.id, move.old.holders): move.new.holders for move in moves}
        for _ in range(TRIES):
            entry, revision = await self._entries.read(due.name)
            if entry is None or entry.lineage != due.lineage or entry.synopsis is None:
                raise NotFound("the table was dropped or replaced")
            synopsis = await self._entries.load(entry.synopsis, Synopsis)
            changed = {
                pack.id: replace(pack, holders=names)
                for pack in synopsis.packs
                if (names := moved.get((pack.id, pack.holders)))
            }
            new, packs = entry, [changed.get(pack.id, pack) for pack in synopsis.packs]
            if is_lacking and entry.synopsis == due.synopsis:
                new = replace(new, sampled=False)
            if packs != synopsis.packs:
                table = await self._entries.load(entry.table, Table)
                after = replace(synopsis, packs=packs)
                blob = await self._entries.store_synopsis(after, table, entry.synopsis)
                new = replace(new, synopsis=blob)
            if new == entry or await self._entries.write(new, revision):
                return list(changed.values())
        raise Unavailable("the table kept changing")
