"""Keeps each file of a `workers:` table in as many live copies as it should have.

One coordinator does this for the cluster, in rounds. A round asks the workers whose replicas may
have changed what they hold, corrects each table's holders by that, removes the replicas that are
not wanted, and begins more copies. Nothing is remembered that the next round could not find out, so
any worker or coordinator may die at any point.

A worker sends one file at a time, and receives one. Both give way to its jobs' own transfers.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from math import inf

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.catalog.builds.assigning import speed
from foresum.coordinator.catalog.builds.holding import ask_all
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.service import Catalog
from foresum.coordinator.catalog.sources.losses import joined
from foresum.coordinator.repair import strays
from foresum.coordinator.repair.placement import Copy, Need, plan, staying
from foresum.coordinator.repair.reckoning import Pool, Reckoning, reckon
from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.workers import Worker, Workers
from foresum.ledger import Mirror
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry
from foresum.model.errors import ChunkError, Error, NotFound, Unavailable
from foresum.model.synopses.placement import Site, host_of
from foresum.model.table import Chunk
from foresum.system import Background, wait_for
from foresum.tables import ON_WORKERS
from foresum.tables.replicas import ListRotten, MakeReplica, Offer, with_chunks

ROUND_SECONDS, LEAST_GAP = 0.5, 0.5
GRACE_SECONDS = 5.0
"""A file is short for so long before it is copied. A worker may be restarting, or a user may be
halfway through writing or deleting the file's copies."""
SETTLED_SECONDS = 30.0
"""A worker has been connected for so long before a replica is removed for its sake."""
STOCK_SECONDS, REST_SECONDS = 60.0, 10.0
"""Every worker is asked for its replicas so often. One that has failed a copy rests for so long."""
PUT_OFF_SECONDS = 20.0
"""A commit would spoil a survey that is under way, and waits so long for it."""
GATHER_SECONDS_EACH = 3e-3
"""A commit waits for the copies that are still to come, for up to so long for each of the table's
chunks. Every planner must load the new version before its next job."""
CALL_SECONDS, SLOWEST_BYTES_S = 30.0, 1e6
QUEUED_BYTES, QUEUED_FILES = 256 << 20, 64
"""A worker is given no more to copy while it has so much still to receive."""
OPERATOR = Caller("", manages_cluster=True, manages_all_jobs=True)
log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Member:
    """What is known of a worker for as long as its link lasts."""

    worker: Worker
    joined: float = field(default_factory=time.monotonic)
    stock: set[str] | None = None
    rotten: list[str] = field(default_factory=list)
    stocked: float = -inf
    rests_until: float = -inf
    queued: dict[str, int] = field(default_factory=dict)
    """The size of each replica that it is making, or is about to."""
    sending: asyncio.Lock = field(default_factory=asyncio.Lock)
    receiving: asyncio.Lock = field(default_factory=asyncio.Lock)
    is_leaving: bool = False
    may_leave: asyncio.Event = field(default_factory=asyncio.Event)


class FileRepair:
    def __init__(
        self,
        catalog: Catalog,
        entries: Entries,
        mirror: Mirror,
        workers: Workers,
        is_in_charge: Callable[[], bool],
    ) -> None:
        self._catalog, self._entries, self._mirror = catalog, entries, mirror
        self._workers, self._is_in_charge = workers, is_in_charge
        self._members: dict[str, _Member] = {}
        self._reckoned: dict[str, tuple[object, Reckoning]] = {}
        """By lineage, the last reckoning and all that it followed from."""
        self._put_off: dict[str, float] = {}
        self._swept: object = None
        self._short_since: dict[str, float] = {}
        self._unsound: TTLCache[tuple[str, str], None] = TTLCache(1 << 16, STOCK_SECONDS)
        """The pieces of which a holder has lately failed to give a sound copy."""
        self._wake, self._copies = asyncio.Event(), Background()

    async def hand_over(self, name: str) -> None:
        """Returns once no file has its last copy on this worker, or no other can take it."""
        if not self._is_in_charge():
            raise Unavailable("another coordinator repairs the tables' files")
        self._muster()
        if member := self._members.get(name):
            member.is_leaving = True
            member.may_leave.clear()
            self._wake.set()
            await member.may_leave.wait()
        if member is None or self._members.get(name) is not member:
            raise Unavailable(f"this coordinator no longer repairs the files of {name}")

    async def is_holder(self, name: str) -> bool:
        tables = [await self._catalog.refresher.table(entry) for entry in self._tables()]
        return any(name in table.holders for table in tables)

    async def run(self) -> None:
        try:
            while True:
                self._wake.clear()
                began = time.monotonic()
                try:
                    await self._round()
                except Exception as error:  # nothing may stop it
                    is_bug = not isinstance(error, Error)
                    log.warning("cannot repair the tables' files: %s", error, exc_info=is_bug)
                await asyncio.sleep(min(LEAST_GAP + 2 * (time.monotonic() - began), GRACE_SECONDS))
                with suppress(TimeoutError):
                    await wait_for(self._wake.wait(), ROUND_SECONDS)
        finally:
            self._copies.cancel()

    async def _round(self) -> None:
        self._muster()
        if not self._members or CLOSED in self._mirror.records:
            return
        is_idle = not any(member.queued for member in self._members.values())
        pool, members = await self._pool(), dict(self._members)
        tables = self._tables()
        self._reckoned = {e.lineage: r for e in tables if (r := self._reckoned.get(e.lineage))}
        short, extra, is_recorded = list[tuple[Need, Chunk]](), list[tuple[Copy, Chunk]](), True
        for entry in tables:
            with suppress(NotFound):  # it has just been dropped, or is damaged
                found = await self._reckon(entry, pool)
                short, extra = short + found.short, extra or found.extra
                is_copying = not is_idle or any(self._can_copy(n, pool) for n, _ in found.short)
                is_recorded &= await self._record(entry, found, pool, is_copying)
        self._begin_copies(short, pool)
        if is_idle and is_recorded and not any(member.queued for member in members.values()):
            self._begin_extra(extra)
        last = (need for need, _ in short if not staying(need.holders, pool.sites))
        needed = {name for need in last if self._can_copy(need, pool) for name in need.holders}
        for name, site in pool.sites.items():
            if site.is_leaving and is_recorded and name not in needed:
                members[name].may_leave.set()
        if (state := ([entry.table for entry in tables], pool.stocks)) != self._swept:
            facts = self._entries, self._mirror, self._workers, pool.stocks
            removed = await strays.remove_strays(*facts)
            self._swept = None if self._restock(removed) else state

    def _tables(self) -> list[Entry]:
        return [e for e in self._catalog.access.tables(OPERATOR) if e.source.startswith(ON_WORKERS)]

    def _muster(self) -> None:
        live = self._workers.live if self._is_in_charge() else {}
        for name, member in list(self._members.items()):
            if live.get(name) is not member.worker:
                self._members.pop(name).may_leave.set()
        self._members |= {name: _Member(live[name]) for name in live.keys() - self._members.keys()}

    async def _pool(self) -> Pool:
        now = time.monotonic()
        due = {
            name: member
            for name, member in self._members.items()
            if member.stocked < now - STOCK_SECONDS and member.worker.is_answering
        }
        for member in due.values():
            member.stocked = now
        stocks = await strays.take_stock(self._workers, due)
        asks = {name: ListRotten() for name, stock in stocks.items() if stock}
        rotten = await ask_all(self._workers, asks, list[str])
        for name, member in due.items():
            member.rotten = rotten.get(name, [])
            if (stock := stocks.get(name)) is None:
                member.stocked -= STOCK_SECONDS - REST_SECONDS
            member.stock = stock
        sites = {
            name: Site(host_of(m.worker.hello.address), m.is_leaving, float(is_able))
            for name, m in self._members.items()
            for is_able in [m.stock is not None and m.rests_until < now]
        }
        members, rotted = self._members.items(), defaultdict[str, set[str]](set)
        for name, member in members:
            for id in member.rotten:
                rotted[id].add(name)
        speeds = {name: speed(m.worker) for name, m in members if not m.is_leaving}
        return Pool(sites, {n: m.stock for n, m in members if m.stock is not None}, rotted, speeds)

    async def _reckon(self, entry: Entry, pool: Pool) -> Reckoning:
        following, refresher = self._catalog.following, self._catalog.refresher
        early = time.monotonic() - SETTLED_SECONDS
        joined = {name: m.joined for name, m in self._members.items() if m.joined < early}
        trust = following.checked_since(entry.lineage, joined), following.failing(entry.lineage)
        drifted = following.drifted(entry.lineage)
        facts = entry.table, entry.places, entry.copies, pool, trust, drifted
        if (last := self._reckoned.get(entry.lineage)) is None or last[0] != facts:
            table, places = await refresher.table(entry), await refresher.places(entry)
            places = replace(places, pending=places.pending | drifted)
            found = await asyncio.to_thread(reckon, entry, table, places, pool, *trust)
            last = self._reckoned[entry.lineage] = facts, found
        return last[1]

    async def _record(self, entry: Entry, found: Reckoning, pool: Pool, is_copying: bool) -> bool:
        """False if the table has yet to name some of its replicas, as when a survey came first."""
        refresher = self._catalog.refresher
        if found.spare:
            await strays.release(self._workers, found.spare)
            self._restock(found.spare)
        if not found.changed:
            return True
        now = time.monotonic()
        waited = now - self._put_off.setdefault(entry.lineage, now)
        table, places = await refresher.table(entry), await refresher.places(entry)
        may_gather = is_copying and waited < GATHER_SECONDS_EACH * entry.chunks
        if (may_gather and not found.is_urgent(table, pool)) or (
            refresher.is_surveying(entry.name) and waited <= PUT_OFF_SECONDS
        ):
            return False
        self._put_off.pop(entry.lineage, None)
        lost = defaultdict[str, dict[str, str]](dict)
        for chunk in found.lost:
            for holder in chunk.holders:
                lost[holder][chunk.path] = "."
        pending = {h: sorted({*paths, *places.pending.get(h, ())}) for h, paths in lost.items()}
        still_lost = {
            holder: {p: top for p, top in tops.items() if p not in found.regained.get(holder, ())}
            for holder, tops in places.lost.items()
        }
        places = replace(places, lost=joined(still_lost, lost), pending=places.pending | pending)
        async with refresher.turn(entry.name):
            new = await refresher.amend(entry, with_chunks(table, found.changed), places)
        if lost or found.regained:
            self._catalog.following.suspect(entry.lineage)
        self._wake.set()
        return new is not None

    def _restock(self, changed: dict[str, set[str]]) -> bool:
        """Have those of these workers that had anything to remove asked again. Says if any had."""
        for name in changed.keys() & self._members.keys():
            if changed[name]:
                self._members[name].stocked = -inf
        return any(changed.values())

    def _can_copy(self, need: Need, pool: Pool) -> bool:
        has_source = any(
            n in pool.sites and (need.key, n) not in self._unsound for n in need.holders
        )
        return has_source and any(s.weight and not s.is_leaving for s in pool.sites.values())

    def _begin_copies(self, short: list[tuple[Need, Chunk]], pool: Pool) -> None:
        now, members = time.monotonic(), self._members
        self._short_since = {need.key: self._short_since.get(need.key, now) for need, _ in short}
        leaving = {name for name, site in pool.sites.items() if site.is_leaving}
        queued = {key for member in members.values() for key in member.queued}
        due = {
            need.key: (need, chunk)
            for need, chunk in short
            if self._short_since[need.key] < now - GRACE_SECONDS or leaving & set(need.holders)
            if need.key not in queued and self._can_copy(need, pool)
        }
        copies = plan([need for need, _ in due.values()], pool.sites)
        for copy in islice(copies, 4 * QUEUED_FILES):
            target = members.get(copy.target)
            sizes = target.queued.values() if target else [QUEUED_BYTES]
            if target and len(sizes) < QUEUED_FILES and sum(sizes) < QUEUED_BYTES:
                target.queued[copy.key] = copy.size
                self._copies.start(self._copy(copy, due[copy.key][1], target))

    def _begin_extra(self, extra: list[tuple[Copy, Chunk]]) -> None:
        """A worker that has only just joined may have files that are yet to be listed."""
        for copy, chunk in extra:
            target = self._members.get(copy.target)
            if target and target.joined < time.monotonic() - GRACE_SECONDS:
                target.queued[copy.key] = copy.size
                self._copies.start(self._copy(copy, chunk, target, is_extra=True))

    async def _copy(
        self, copy: Copy, chunk: Chunk, target: _Member, *, is_extra: bool = False
    ) -> None:
        name = ""
        try:
            async with target.receiving:
                names = (n for n in copy.sources if (copy.key, n) not in self._unsound)
                sources = {n: self._members[n] for n in names if n in self._members}
                is_wanted = is_extra or copy.key in self._short_since
                is_wanted &= target.rests_until < time.monotonic()
                if not (sources and is_wanted) or target.is_leaving:
                    return
                source = sources[name := min(sources, key=lambda n: sources[n].sending.locked())]
                async with source.sending:
                    if name not in chunk.replicas:
                        await source.worker.link.call(Offer(chunk), type(None), CALL_SECONDS)
                    order = MakeReplica(chunk, {name: source.worker.hello.address})
                    seconds = CALL_SECONDS + chunk.size / SLOWEST_BYTES_S
                    await target.worker.link.call(order, type(None), seconds)
        except Error as error:
            log.warning("cannot copy %s from %s to %s: %s", chunk.path, name, copy.target, error)
            if isinstance(error, ChunkError | NotFound):
                self._unsound[copy.key, name] = None
            elif name in self._workers.live:  # so the next try goes to another worker
                target.rests_until = time.monotonic() + REST_SECONDS
        finally:
            del target.queued[copy.key]
            target.stocked = -inf
            self._wake.set()
