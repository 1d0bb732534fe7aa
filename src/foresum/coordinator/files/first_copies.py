"""Gives announced files their replicas before they count, so that no one loss can take a file that
jobs need, or the rows of the files that it replaces.

It names none in a table. The repair finds them, as it picks the same workers.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.pool import drains
from foresum.coordinator.pool.groups import Groups
from foresum.coordinator.pool.placement import Copy, Need, plan
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses.paces import speed
from foresum.ledger import View
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import ChunkError, Error, TableError
from foresum.model.synopses.placement import Site, site_of
from foresum.model.table import Chunk, Table
from foresum.tables.replicas import (
    MakeReplica,
    Offer,
    copying_seconds,
    label_of,
    wanted,
    with_piece,
)
from foresum.tables.safety import Safety

RESTART_SECONDS, REST_SECONDS, RETRY_SECONDS = 15.0, 10.0, 0.25
"""Copies that cannot be made are waited for while a worker may be restarting. One that has failed
to take a copy is given none for a while."""
log = logging.getLogger(__name__)


class FirstCopies:
    """For one call. A worker sends one copy at a time, and receives one."""

    def __init__(self, workers: Workers, view: View) -> None:
        self._view = view
        self._workers, self._made = workers, defaultdict[str, set[str]](set)
        self._resting: TTLCache[str, None] = TTLCache(1 << 16, REST_SECONDS)
        self._sending = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._receiving = defaultdict[str, asyncio.Lock](asyncio.Lock)

    async def make(
        self,
        entry: Entry,
        table: Table,
        new: list[Chunk],
        require_caller: Callable[[], Awaitable[object]],
    ) -> None:
        """Raises `TableError` if these chunks of the table cannot be given their copies."""
        chunks = {chunk.piece: chunk for chunk in (with_piece(entry.name, each) for each in new)}
        progressed = time.monotonic()
        while True:
            await require_caller()
            live = self._workers.live
            speeds = {name: speed(worker) for name, worker in live.items()}
            shunned = {*self._resting, *drains.files_left(self._view, self._workers)}
            sites = {
                name: site_of(each.hello, weight=each.is_answering and name not in shunned)
                for name, each in live.items()
            }
            short, copies = await asyncio.to_thread(self._plan, entry, table, chunks, sites, speeds)
            if not short:
                return
            if any(await asyncio.gather(*(self._copy(chunks[c.key], c) for c in copies))):
                progressed = time.monotonic()
            elif time.monotonic() > progressed + RESTART_SECONDS:
                self._workers.require_reach()
                raise TableError(
                    f"{in_brief([chunk.path for chunk in short])} could not be given its "
                    f"{wanted(short[0], entry.copies)} copies, so nothing was changed. See that "
                    "its worker and enough others are up, and have room"
                )
            else:
                await asyncio.sleep(RETRY_SECONDS)

    def _plan(
        self,
        entry: Entry,
        table: Table,
        chunks: dict[str, Chunk],
        sites: dict[str, Site],
        speeds: dict[str, float],
    ) -> tuple[list[Chunk], list[Copy]]:
        safety, groups = Safety(sites, SourceState(), entry.copies), Groups(table, sites, speeds)

        def helps(chunk: Chunk, name: str, held: list[str]) -> bool:
            return safety.would_help(chunk, held, name)

        needs = [
            Need(id, chunk.size, held, len(held) + lack, (), partial(helps, chunk), group)
            for id, chunk in chunks.items()
            for held in [safety.counted([*chunk.holders, *sorted(self._made[id])])]
            if (lack := safety.due(chunk, held))
            for group in [groups.of(chunk, wanted(chunk, entry.copies))]
        ]
        return [chunks[need.key] for need in needs], list(plan(needs, sites))

    async def _copy(self, chunk: Chunk, copy: Copy) -> bool:
        name, live, seconds = copy.sources[0], self._workers.live, copying_seconds(chunk)
        async with self._sending[name], self._receiving[copy.target]:
            if not ((source := live.get(name)) and (target := live.get(copy.target))):
                return False
            label = replace(label_of(chunk, SourceState()), chunk=None)  # it does not count yet
            order = MakeReplica(chunk, {name: source.hello.address}, label)
            try:
                if name in chunk.holders:
                    await source.link.call(Offer(chunk), type(None), seconds)
                await target.link.call(order, type(None), seconds)
            except ChunkError as error:
                raise TableError(f"{error}. Nothing was changed") from error
            except Error as error:
                log.warning("cannot copy %s to %s: %s", chunk.path, copy.target, error)
                self._resting[copy.target] = None
                return False
        self._made[chunk.piece].add(copy.target)
        return True
