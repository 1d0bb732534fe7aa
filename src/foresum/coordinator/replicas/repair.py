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
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable
from contextlib import aclosing, asynccontextmanager, suppress
from functools import partial
from itertools import islice
from math import inf

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files import copy_records
from foresum.coordinator.files.losses import joined
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.retired_replicas import Retirements
from foresum.coordinator.files.source_state import still_drained
from foresum.coordinator.files.worker_calls import CALL_SECONDS
from foresum.coordinator.pool import drains
from foresum.coordinator.pool.placement import Copy, Need, plan
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.replicas import draining
from foresum.coordinator.replicas.copy_counts import Pool, Reckoning, Short, reckon
from foresum.coordinator.replicas.drain_proofs import Vouching
from foresum.coordinator.replicas.members import Member
from foresum.coordinator.replicas.originals import Originals
from foresum.coordinator.replicas.strays import Sweeper
from foresum.coordinator.replicas.surplus import Surplus
from foresum.coordinator.restoring import CLOSED, RESTORED
from foresum.coordinator.synopses.paces import speed
from foresum.coordinator.synopses.pack_holders import ask_all
from foresum.coordinator.tables.service import Catalog
from foresum.ledger import Mirror
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import TABLES, Entry, SourceState
from foresum.model.catalog.purge import HISTORIES
from foresum.model.errors import ChunkError, DiskFull, Error, NotFound, Unavailable
from foresum.model.synopses.placement import site_of
from foresum.model.table import Chunk
from foresum.system import Background, wait_for
from foresum.tables import ON_WORKERS
from foresum.tables.replicas import (
    Handed,
    HandOverFiles,
    ListReplicas,
    MakeReplica,
    Offer,
    Replica,
    copying_seconds,
    family_of,
    label_of,
    with_chunks,
)
from foresum.tables.sources.mounts import FindFilled

ROUND_SECONDS, LEAST_GAP = 0.5, 0.5
GRACE_SECONDS = 5.0
"""A file is short for so long before it is copied. A worker may be restarting, or a user may be
halfway through writing or deleting the file's copies."""
SETTLED_SECONDS = 30.0
"""A worker has been connected for so long before a replica is removed for its sake."""
RESTART_SECONDS = 30.0
"""A drain that needs a worker which has just gone waits so long for it."""
SAMPLES_SECONDS = 120.0
"""For at most so long after an add, its files' first replicas wait for its first samples. Moving
bytes takes a worker's core from those, and no job is early without them."""
NEW_FILES_SECONDS = 60.0
"""A drain waits no longer for files that its tables did not have. They may never end, or count."""
STOCK_SECONDS, REST_SECONDS = 60.0, 10.0
"""Every worker is asked for its replicas so often. A full disk, or a pair of workers that has
failed a copy, is not tried again for so long."""
ROUTINE_STOCKS = 64
"""A round asks so many of the workers whose turn it merely is. All at once would stall the loop."""
PUT_OFF_SECONDS = 20.0
"""A commit would spoil a survey that is under way, and waits so long for it."""
GATHER_SECONDS_EACH = 3e-3
"""A commit waits for the copies that are still to come, for up to so long for each of the table's
chunks. Every planner must load the new version before its next job."""
WRITERS_SECONDS = 2.0
"""But no longer, if a writer may be waiting."""
QUEUED_BYTES, QUEUED_FILES = 256 << 20, 64
"""A worker is given no more to copy while it has so much still to receive."""
MOST_NAMED, NEEDS_A_TURN = 20, 256
OPERATOR = Caller("", manages_cluster=True, manages_all_jobs=True)
log = logging.getLogger(__name__)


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
        self._members: dict[str, Member] = {}
        self._reckoned: dict[str, tuple[object, Reckoning]] = {}
        """By lineage, the last reckoning and all that it followed from."""
        self._lineages: set[str] = set()
        self._put_off: dict[str, float] = {}
        self._swept: object = None
        self._short_since: dict[str, float] = {}
        self._unsound: TTLCache[tuple[str, str], None] = TTLCache(1 << 16, REST_SECONDS)
        """The pieces of which a holder has just failed to give a sound copy."""
        self._failed: TTLCache[tuple[str, str], None] = TTLCache(1 << 16, REST_SECONDS)
        """The sources and targets between which a copy has lately failed."""
        self._retirements = Retirements(entries)
        self._ends: dict[str, float] = {}
        """By family, the earliest time for a new label."""
        self._sweeper = Sweeper(entries, mirror, workers)
        self._surplus = Surplus(mirror, workers, self._members, catalog.refresher.table)
        self.originals = Originals(catalog.refresher, self._tables, self._members, self._surplus)
        self._vouching = Vouching(self._members, self._surplus)
        self._standing, self._judged = draining.Standing(-inf, [], {}, False), asyncio.Event()
        self._asked: dict[str, float] = {}
        """When each leaving worker began to wait for its proof."""
        self._restarting: TTLCache[str, None] = TTLCache(1 << 16, RESTART_SECONDS)
        """The workers that have just gone with no drain."""
        self._wake, self._copies = asyncio.Event(), Background()

    async def hand_over(self, call: HandOverFiles) -> Handed:
        """The proof rests only on what is seen after it is asked for, and voids any earlier one."""
        self._muster()
        if (member := self._members.get(name := call.name)) is None:
            raise Unavailable(f"this coordinator does not repair the files of {name}")
        member.is_leaving, deadline, told = True, time.monotonic() + call.seconds, ""
        member.leaving_since = min(member.leaving_since, time.monotonic())
        awaited: list[str] = []
        if name not in self._asked:
            await self._mirror.sync()
            may_have_tables = self._tables() or CLOSED in self._mirror.records
            if not (may_have_tables or member.stock is None or member.stock):
                return Handed(in_brief(await self._unclaimed(member)), True)
            for entry in self._tables():
                await self._catalog.refresher.note_drained(entry.name, name, is_so=False)
                if entry.is_announced:  # nothing else tells at once of a copy that has gone
                    self._catalog.following.hasten(entry.lineage, *self._members)
            self._restock(self._members)
        since = self._asked.setdefault(name, time.monotonic())
        while self._members.get(name) is member and time.monotonic() < deadline:
            standing, judged = self._standing, self._judged
            if standing.began >= since and name in standing.left and member.stock is not None:
                (awaited, stuck, written), untaken = standing.left[name], list[str]()
                if not awaited:
                    age = time.monotonic() - member.leaving_since
                    new = await draining.untaken(self._catalog, name, standing.tables, age)
                    written = new.written
                    untaken, stuck = new.awaited, stuck + new.stuck + await self._unclaimed(member)
                    awaited = await self._unread(name, standing.tables, stuck)
                has_old = await self._has_old(member, standing.tables, awaited)
                awaited, now = awaited + untaken, time.monotonic()
                is_kept_by_new = awaited and not has_old
                member.only_new_since = min(member.only_new_since, now) if is_kept_by_new else inf
                told = in_brief({*awaited, *stuck}, most=MOST_NAMED)
                if now > member.only_new_since + NEW_FILES_SECONDS:
                    self._asked.pop(name, None)
                    return Handed(told, True)
                is_alone = all(other.is_leaving for other in self._members.values())
                is_alone = is_alone and not self._restarting
                if written and not (awaited or is_alone):
                    awaited = [
                        f"the next files of {source}, still written to" for source in written
                    ]
                    told = in_brief({*awaited, *stuck}, most=MOST_NAMED)
                if standing.is_recorded and (is_alone or not awaited):
                    for entry in standing.tables if call.is_last and not (awaited or stuck) else ():
                        await self._catalog.refresher.note_drained(entry.name, name)
                    self._asked.pop(name, None)
                    await drains.note(self._mirror, member.worker.hello, 0)
                    return Handed(told, True)
            self._wake.set()
            with suppress(TimeoutError):
                await wait_for(judged.wait(), max(deadline - time.monotonic(), 0.0))
        if awaited:
            await drains.note(self._mirror, member.worker.hello, len(set(awaited)))
        return Handed(told, False, len(set(awaited)))

    async def _has_old(self, member: Member, tables: list[Entry], paths: list[str]) -> bool:
        """Whether any is of a file from before its drain."""
        old = set(paths)
        for entry in tables:
            table = await self._catalog.refresher.table(entry)
            first = member.first_new.setdefault(entry.lineage, table.next_id)
            old -= {path for path in old & table.by_path.keys() if table.by_path[path].id >= first}
        return bool(old)

    async def _unread(self, name: str, tables: list[Entry], stuck: list[str]) -> list[str]:
        refresher, paths = self._catalog.refresher, []
        for entry in tables:
            table, places = await refresher.table(entry), await refresher.places(entry)
            paths += await self._vouching.unread(name, table, places, stuck)
        return paths

    async def _unclaimed(self, member: Member) -> list[str]:
        """A ledger that has never had a table may stand in for a lost one, until a restore."""
        if any(key.startswith((TABLES, HISTORIES, RESTORED)) for key in self._mirror.records):
            return []
        filled = await member.worker.link.call(FindFilled(["."]), list[str], CALL_SECONDS)
        why = "the cluster has never had a table, and no backup has been restored"
        return [f"the files in its data folder, as {why}"] if filled else []

    async def is_holder(self, name: str) -> bool:
        tables = [await self._catalog.refresher.table(entry) for entry in self._tables()]
        return any(name in table.holders for table in tables)

    async def run(self) -> None:
        self._surplus.proofs.start(self.originals.run())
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
            self._surplus.proofs.cancel()

    async def _round(self) -> None:
        self._muster()
        self._vouching.forget_if_idle()
        if not self._members or CLOSED in self._mirror.records:
            return
        is_idle = not any(member.queued for member in self._members.values())
        began, tables = time.monotonic(), self._tables()
        if (lineages := {entry.lineage for entry in tables}) - self._lineages:
            self._restock(self._members)  # an add may have had replicas copied
        for entry in tables:
            with suppress(Error):  # which its reckoning tells of
                await self.originals.recall(entry)
        self._lineages, pool = lineages, await self._pool()
        self._reckoned = {e.lineage: r for e in tables if (r := self._reckoned.get(e.lineage))}
        short, later, is_recorded = list[Short](), set[str](), True
        extra: list[tuple[Copy, Chunk, SourceState]] = []
        for entry in tables:
            try:
                found = await self._reckon(entry, pool)
                places = await self._catalog.refresher.places(entry)
                short, extra = short + found.short, extra or [(*e, places) for e in found.extra]
                if found.short and await self._awaits_samples(entry):
                    later.update(file.chunk.piece for file in found.short if file.may_wait(pool))
                is_copying = not is_idle or await self._can_copy(found.short, pool)
                is_recorded &= await self._record(entry, found, pool, is_copying)
            except NotFound:  # it is damaged, or that version has just gone
                is_recorded &= any(entry.survey == now.survey for now in self._tables())
            except Exception as error:  # one table must not stop the others' repair
                is_bug = not isinstance(error, Error)
                log.warning("cannot repair the files of %s: %s", entry.name, error, exc_info=is_bug)
                is_recorded = False
        due = [file for file in short if file.chunk.piece not in later]
        await self._begin_copies(due + draining.set_aside(self._sweeper.aside, pool), pool)
        if is_idle and is_recorded and not any(m.queued for m in self._members.values()):
            self._begin_extra(extra)
        await self._sweep(tables)
        short += draining.set_aside(self._sweeper.aside, pool)
        has_silent = bool(self._members.keys() - pool.sites.keys() or self._restarting)
        left = await asyncio.to_thread(draining.unsafe, short, pool, has_silent)
        self._standing = draining.Standing(began, tables, left, is_recorded)
        self._judged.set()
        self._judged = asyncio.Event()

    async def _awaits_samples(self, entry: Entry) -> bool:
        """Whether it is new, and its first samples are still being drawn."""
        is_new = 0 <= time.time() - (entry.added or 0.0) < SAMPLES_SECONDS
        if not (is_new and entry.samples) or entry.built or entry.problem or entry.delay:
            return False
        synopsis = await self._catalog.refresher.synopsis(entry)
        return not (synopsis and synopsis.recipe and not synopsis.recipe.is_provisional)

    async def _sweep(self, tables: list[Entry]) -> None:
        stocks = {name: m.stock for name, m in self._members.items() if m.stock is not None}
        is_watched = self._sweeper.has_unnamed and time.monotonic() // STOCK_SECONDS
        state = [(entry.table, entry.refresh_problem) for entry in tables], stocks, is_watched
        if state != self._swept or self._sweeper.is_waiting:
            changed = await self._sweeper.sweep(stocks, GRACE_SECONDS, SETTLED_SECONDS)
            self._restock(changed)
            self._swept = None if changed else state

    def _tables(self) -> list[Entry]:
        return [e for e in self._catalog.access.tables(OPERATOR) if e.source.startswith(ON_WORKERS)]

    def _muster(self) -> None:
        live = self._workers.live if self._is_in_charge() else {}
        for name, member in list(self._members.items()):
            if live.get(name) is not member.worker:
                del self._members[name]
                self._asked.pop(name, None)
                if not (member.is_leaving or name in self._workers.live):
                    self._restarting[name] = None
        new = live.keys() - self._members.keys()
        leaving = drains.files_left(self._mirror.records, self._workers) if new else {}
        for name in new:
            self._members[name] = Member(live[name], is_leaving=name in leaving)
            self._restarting.pop(name, None)

    async def _pool(self) -> Pool:
        now = time.monotonic()
        due = {
            name: member
            for name, member in self._members.items()
            if member.stocked < now - STOCK_SECONDS and member.worker.is_answering
        }
        routine = [name for name in due if due[name].stocked > -inf]
        for name in sorted(routine, key=lambda name: due[name].stocked)[ROUTINE_STOCKS:]:
            del due[name]
        for member in due.values():
            member.stocked = now
        asks = {
            name: ListReplicas(with_removed=member.stock is None, is_in_charge=True)
            for name, member in due.items()
        }
        lists = await ask_all(self._workers, asks, list[Replica])
        for name, member in due.items():
            if (stock := lists.get(name)) is None:
                member.stocked -= STOCK_SECONDS - REST_SECONDS
            member.take_stock(stock)
        members, rotted = self._members.items(), defaultdict[str, set[str]](set)
        is_draining = any(member.is_leaving for _, member in members)
        sites = {
            name: site_of(m.worker.hello, m.is_leaving, float(is_able))
            for name, m in members
            for is_able in [m.stock is not None and m.rests_until < now]
            if m.is_leaving or not is_draining or (m.stock is not None and m.worker.is_answering)
        }
        for id, name in ((id, name) for name, member in members for id in member.rotten):
            rotted[id].add(name)
        spoilt = defaultdict[str, set[str]](set)
        for id, name in self._surplus.spoilt:
            spoilt[id].add(name)
        stocks = {name: member.ids for name, member in members if member.stock is not None}
        speeds = {name: speed(m.worker) for name, m in members if not m.is_leaving}
        return Pool(sites, stocks, rotted, speeds, spoilt)

    async def _reckon(self, entry: Entry, pool: Pool) -> Reckoning:
        following, refresher = self._catalog.following, self._catalog.refresher
        early = time.monotonic() - SETTLED_SECONDS
        joined = {name: m.joined for name, m in self._members.items() if m.joined < early}
        trust = following.checked_since(entry.lineage, joined), following.failing(entry.lineage)
        drifted = following.drifted(entry.lineage)
        facts = entry.table, entry.places, entry.copies, pool, trust, drifted
        if (last := self._reckoned.get(entry.lineage)) is None or last[0] != facts:
            table, places = await refresher.table(entry), await following.places(entry)
            self._ends[family_of(entry.name)] = await self._retirements.just_after(entry.name)
            found = await asyncio.to_thread(reckon, entry, table, places, pool, *trust)
            last = self._reckoned[entry.lineage] = facts, found
        return last[1]

    async def _record(self, entry: Entry, found: Reckoning, pool: Pool, is_copying: bool) -> bool:
        """False if the table has yet to name some of its replicas."""
        refresher = self._catalog.refresher
        self._restock(await self._surplus.shed(entry, found))
        table, places = await refresher.table(entry), await refresher.places(entry)
        drained = still_drained(self._workers, places)
        if not found.changed and (found.rotten, drained) == (places.rotten, places.drained):
            return True
        now = time.monotonic()
        waited = now - self._put_off.setdefault(entry.lineage, now)
        most = GATHER_SECONDS_EACH * entry.chunks
        may_gather = is_copying and waited < (
            min(most, WRITERS_SECONDS) if found.is_awaited else most
        )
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
        places = replace(places, rotten=found.rotten, drained=drained)
        ours = copy_records.State(with_chunks(table, found.changed), places)
        async with self._catalog.announcer.turn(entry.lineage), refresher.turn(entry.name):
            _, is_whole = await copy_records.record(refresher, self._entries, entry, ours)
        if lost or found.regained:
            self._catalog.following.suspect(entry.lineage)
        self._wake.set()
        return is_whole

    def _restock(self, names: Iterable[str]) -> None:
        """Have these workers asked again."""
        for name in self._members.keys() & names:
            self._members[name].stocked = -inf

    def _sources(self, id: str, holders: Iterable[str], target: str) -> list[str]:
        able = (name for name in holders if name in self._members and name != target)
        return [n for n in able if (id, n) not in self._unsound and (n, target) not in self._failed]

    def _admits(self, file: Short, name: str, held: list[str]) -> bool:
        has_source = bool(self._sources(file.chunk.piece, file.sound, name))
        return has_source and file.safety.would_help(file.chunk, held, name)

    def _need(self, file: Short, suspects: Iterable[str] = ()) -> Need:
        """A worker with an unsound original ranks last, as no replica there can be named yet."""
        chunk, sound = file.chunk, file.sound
        most = len(file.safety.counted(sound)) + file.safety.due(chunk, sound)
        most *= bool(self._sources(chunk.piece, sound, ""))
        shunned = set(chunk.holders).difference(sound).union(suspects)
        admits = partial(self._admits, file)
        return Need(chunk.piece, chunk.size, sound, most, shunned, admits, file.group)

    async def _needs(
        self, files: list[Short], suspects: Iterable[str] = ()
    ) -> AsyncGenerator[list[Need], None]:
        """A few at a time, as a large table's thousands would hold up the loop."""
        for start in range(0, len(files), NEEDS_A_TURN):
            await asyncio.sleep(0)
            yield [self._need(file, suspects) for file in files[start : start + NEEDS_A_TURN]]

    async def _can_copy(self, files: list[Short], pool: Pool) -> bool:
        async with aclosing(self._needs(files)) as turns:
            async for needs in turns:
                if any(plan(needs, pool.sites)):
                    return True
        return False

    async def _begin_copies(self, short: list[Short], pool: Pool) -> None:
        """Whichever end fails a copy, the worker at fault is the one that fails the most."""
        now, members, files = time.monotonic(), self._members, {f.chunk.piece: f for f in short}
        self._short_since = {id: self._short_since.get(id, now) for id in files}
        leaving = {name for name, site in pool.sites.items() if site.is_leaving}
        queued = {id for member in members.values() for id in member.queued}
        worst = max((member.strikes for member in members.values()), default=0)
        suspects = [name for name, member in members.items() if member.strikes == worst > 0]
        due = [
            file
            for id, file in files.items()
            if self._short_since[id] < now - GRACE_SECONDS
            or file.is_awaited
            or not leaving.isdisjoint(file.sound)
            if id not in queued
        ]
        needs = [need async for some in self._needs(due, suspects) for need in some]
        needs.sort(
            key=lambda need: (set(need.holders) <= {*suspects}, not leaving & {*need.holders})
        )
        copies = islice(plan(needs, pool.sites), 4 * max(QUEUED_FILES, len(members)))
        for number, copy in enumerate(copies, 1):
            if not number % QUEUED_FILES:
                await asyncio.sleep(0)  # a large pool's thousands would hold up the loop
            target, file = members.get(copy.target), files[copy.key]
            sizes = target.queued_from(copy.sources) if target else [QUEUED_BYTES]
            if target and len(sizes) < QUEUED_FILES and sum(sizes) < QUEUED_BYTES:
                target.queued[copy.key] = copy
                order = self._order(file.chunk, file.places, file.aside)
                self._copies.start(self._copy(copy, order, target))

    def _begin_extra(self, extra: list[tuple[Copy, Chunk, SourceState]]) -> None:
        """A worker that has only just joined may have files that are yet to be listed."""
        for copy, chunk, places in extra:
            target = self._members.get(copy.target)
            if target and target.joined < time.monotonic() - GRACE_SECONDS:
                target.queued[copy.key] = copy
                order = self._order(chunk, places)
                self._copies.start(self._copy(copy, order, target, is_extra=True))

    def _order(
        self, chunk: Chunk, places: SourceState, aside: Replica | None = None
    ) -> MakeReplica:
        """It has no source yet."""
        if aside:
            return MakeReplica(chunk, {}, aside.label, aside.made)
        label, end = label_of(chunk, places), self._ends.get(chunk.piece.partition("-")[0], 0.0)
        return MakeReplica(chunk, {}, replace(label, counted=max(label.counted, end)))

    async def _copy(
        self, copy: Copy, order: MakeReplica, target: Member, *, is_extra: bool = False
    ) -> None:
        """It is left to the next round if either worker fails another while this one waits."""
        able = partial(self._sources, copy.key, copy.sources, copy.target)
        try:
            if not (sources := [self._members[name] for name in able()]):
                return
            source = min(sources, key=lambda member: (member.strikes, member.promised))
            strikes = source.strikes + target.strikes
            async with _transfer(source, target):
                is_wanted = is_extra or copy.key in self._short_since
                is_able = target.rests_until < time.monotonic() and not target.is_leaving
                if is_wanted and is_able and source.strikes + target.strikes <= strikes:
                    await self._send(order, source, target)
        finally:
            target.queued.pop(copy.key, None)
            target.stocked = -inf
            self._wake.set()

    async def _send(self, order: MakeReplica, source: Member, target: Member) -> None:
        name, to = source.worker.hello.name, target.worker.hello.name
        chunk, order = order.chunk, replace(order, sources={name: source.worker.hello.address})
        try:
            if name not in chunk.replicas:
                await source.worker.link.call(Offer(chunk), type(None), copying_seconds(chunk))
            await target.worker.link.call(order, type(None), copying_seconds(chunk))
        except Error as error:
            log.warning("cannot copy %s from %s to %s: %s", chunk.path, name, to, error)
            if isinstance(error, ChunkError | NotFound):
                self._unsound[chunk.piece, name] = None
                self._copies.start(self._surplus.prove(source, chunk))
            elif isinstance(error, DiskFull):
                target.rests_until = time.monotonic() + REST_SECONDS
            else:
                self._failed[name, to] = None
                source.strikes, target.strikes = source.strikes + 1, target.strikes + 1
        else:
            source.strikes = target.strikes = 0
            self._vouching.note(chunk, target)


@asynccontextmanager
async def _transfer(source: Member, target: Member) -> AsyncIterator[None]:
    """Waits until both are free. Neither is kept from other copies meanwhile."""
    ends = source.can_send, target.can_receive
    source.promised += 1
    try:
        while busy := [end for end in ends if not end.is_set()]:
            await busy[0].wait()
        for end in ends:
            end.clear()
        try:
            yield
        finally:
            for end in ends:
                end.set()
    finally:
        source.promised -= 1
