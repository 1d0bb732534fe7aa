"""Keeps each shard on two or three workers, and the workers' shares even, as the pool changes.

A round has workers copy the segments that `resharding` chooses, and then commits the new holders of
the shards that have arrived whole. So a job never looks for a shard where it has yet to be. The old
copies go once no running job names their holders.
"""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.pool.workers import Worker, Workers
from foresum.coordinator.synopses.build_workers import Crew, Troubles
from foresum.coordinator.synopses.pack_holders import addresses, ask_all, known_stocks
from foresum.coordinator.synopses.repair_loop import ROUND_SECONDS, Rounds
from foresum.coordinator.synopses.shard_moves import Move, batch_of, moves_for, surplus
from foresum.ledger import Mirror
from foresum.model.catalog.entry import Entry
from foresum.model.errors import DiskFull, Error
from foresum.model.synopses.placement import shard_copies
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.synopses.samples.calls import KeepPacks, Remove, Stock, TakeStock
from foresum.synopses.shards.building.calls import Copy

COPY_SECONDS, SLOWEST_BYTES_S = 30.0, 1e6
REST_SECONDS = 5.0
"""A move that has failed is not tried again for so long."""
log = logging.getLogger(__name__)


class ShardRepair(Rounds):
    def __init__(
        self,
        entries: Entries,
        mirror: Mirror,
        workers: Workers,
        is_in_charge: Callable[[], bool],
        pinned: Callable[[], Awaitable[set[str]]],
    ) -> None:
        """`pinned` gives the synopses of the running jobs."""
        super().__init__(entries, mirror, workers, is_in_charge)
        self._pinned = pinned
        self._failed: TTLCache[object, None] = TTLCache(1 << 16, REST_SECONDS, time.monotonic)

    async def repair(self, entry: Entry) -> set[str]:
        if not ((facts := self._news(entry)) and entry.synopsis):
            return set()
        busy, is_settled, copies = set[str](), True, shard_copies(entry.copies)
        table = await self._entries.load(entry.table, Table)
        for shards in (await self._entries.load(entry.synopsis, Synopsis)).generations:
            stocks = known_stocks(self._workers)
            awaited = self._awaited_holders(shards, facts.sites)
            disks = {name: stock.on_disk for name, stock in stocks.items()}
            facing = facts.sites | awaited, disks, set(self._full), table.chunks, copies
            due, name = await asyncio.to_thread(moves_for, shards, *facing), shards.sharding.name
            if moves := [move for move in due if (name, move.shard, move.new) not in self._failed]:
                await self._move(entry, shards, batch_of(moves, copies))
            is_tidy = not moves and await self._drop_surplus(entry, shards, stocks)
            is_settled &= is_tidy and not (due or awaited)
            busy.update(*(move.givers for move in moves))
        if is_settled:
            self._settled[entry.lineage] = self._proved[entry.lineage] = facts
        return busy

    async def _move(self, entry: Entry, shards: Shards, moves: list[Move]) -> None:
        def placed(now: Shards) -> Shards:
            """A build may meanwhile have changed holders, or added a span to copy first."""
            if now.sharding != shards.sharding or _spans(now) - _spans(shards):
                return now
            return replace(
                now, holders=tuple(made.get(old, old[1]) for old in enumerate(now.holders))
            )

        def change(old: Synopsis) -> Synopsis:
            return old.with_generations(placed)

        arrived, made = await self._copy(entry, moves), {}
        for move in moves:
            if not all(
                arrived.get(name, set()) >= own.keys() for name, own in move.fetches.items()
            ):
                self._failed[shards.sharding.name, move.shard, move.new] = None
            elif move.new != move.old:
                made[move.shard, move.old] = move.new
        if made:
            await self._amend(entry, change)
            log.info("gave %d shards of %s new holders", len(made), entry.name)

    async def _copy(self, entry: Entry, moves: list[Move]) -> dict[str, set[str]]:
        """Gives the segments that have reached each worker. They stay, whatever happens next."""

        async def fetch(name: str, worker: Worker) -> None:
            try:
                async with asyncio.timeout(COPY_SECONDS + sizes[name] / SLOWEST_BYTES_S):
                    call = Copy(crew.build, wanted[name], sizes[name])
                    ids = await crew.call(worker, call, list[str])
                    await crew.call(worker, KeepPacks(crew.build, ids), type(None))
                    worker.stock = await crew.call(worker, TakeStock(), Stock)
                arrived[name] = set(ids)
                is_unable = not ids and all(map(self._answers, set().union(*wanted[name].values())))
            except (Error, TimeoutError) as error:
                log.warning("cannot copy shards of %s to %s: %r", entry.name, name, error)
                is_unable = isinstance(error, DiskFull) or self._answers(name)
            if is_unable:
                self._full[name] = None

        def is_hopeful(name: str) -> bool:
            """A worker would wait far longer for a source that is gone, and hold up the round."""
            sources = filter(None, wanted[name].values())
            has_sources = all(any(map(self._answers, own)) for own in sources)
            return self._answers(name) and has_sources

        crew, live = Crew(self._workers, Troubles(), entry.lineage), self._workers.live
        wanted, sizes = defaultdict[str, dict[str, dict[str, str]]](dict), Counter[str]()
        arrived: dict[str, set[str]] = {}
        for move in moves:
            for name, own in move.fetches.items():
                sizes[name] += move.size
                for id, having in own.items():
                    wanted[name][id] = addresses(self._workers, [*filter(self._answers, having)])
        tasks = {n: asyncio.create_task(fetch(n, live[n])) for n in wanted if n in live}
        try:
            while awaited := [t for n, t in tasks.items() if not t.done() and is_hopeful(n)]:
                await asyncio.wait(awaited, timeout=ROUND_SECONDS)
        finally:
            for task in tasks.values():
                task.cancel()
            await crew.disband()
        return arrived

    def _answers(self, name: str) -> bool:
        return name in self._workers.live and self._workers.live[name].is_answering

    async def _drop_surplus(self, entry: Entry, shards: Shards, stocks: dict[str, Stock]) -> bool:
        """Says whether there was none. The entry is read after the stocks, so it is no older."""
        disks = {name: stock.on_disk for name, stock in stocks.items()}
        if not await asyncio.to_thread(surplus, shards, [], disks):
            return True
        if (await self._entries.require(entry.name))[0].synopsis == entry.synopsis:
            pinned = [await self._entries.load(blob, Synopsis) for blob in await self._pinned()]
            read = [each for own in pinned for each in (own.shards, *own.thin) if each]
            spare = await asyncio.to_thread(surplus, shards, read, disks)
            orders = {name: Remove(ids, stocks[name].version) for name, ids in spare.items()}
            await ask_all(self._workers, orders, type(None))
        return False


def _spans(shards: Shards) -> set[str]:
    return {span.name for span in shards.all_spans}
