"""The tables of a cluster: adding, refreshing and dropping them, on any coordinator.

Each change is worked out from one revision of the table's entry, stored in blobs, and committed
only if the entry still stands; otherwise it is worked out again. A client's call is committed with
its receipt, so it takes effect once and in order: see `receipts`. A job pins the blobs that the
entry named when it was submitted, so no change here reaches a running job.

The ledger also lists every worker that has been seen. Only that can tell that a source on the
workers' own disks is about to be listed without some of them.
"""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Set
from contextlib import suppress
from functools import partial
from itertools import count

from cachetools import TTLCache
from msgspec.structs import asdict
from msgspec.structs import replace as changed

from foresum.blobs import Blobs, blob_id
from foresum.blobs.local import SMALL
from foresum.coordinator.access import job_tables
from foresum.coordinator.access.guards import guard_after
from foresum.coordinator.access.rules import Access, may_change
from foresum.coordinator.catalog import quotas, receipts
from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.catalog.columns import Columns
from foresum.coordinator.catalog.entries import OWNER, TABLES, Entries
from foresum.coordinator.catalog.renames import with_renames
from foresum.coordinator.catalog.turns import Turns
from foresum.coordinator.catalog.uploads.errands import StoredRows, uploaded
from foresum.coordinator.files import inventory, reconcile, refresh_lock, remedies, set_aside
from foresum.coordinator.files.add_notices import noticing
from foresum.coordinator.files.freshness import Following
from foresum.coordinator.files.history import may_share_files
from foresum.coordinator.files.listings import Looker
from foresum.coordinator.files.lookups import Lookups
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses.pack_holders import known_stocks
from foresum.coordinator.synopses.store import SynopsisStore
from foresum.coordinator.synopses.traffic import Traffic
from foresum.coordinator.synopses.upkeep import CLAIMS, Upkeep
from foresum.coordinator.tables.announcing import Announcer
from foresum.coordinator.tables.first_surveys import FirstSurveys
from foresum.coordinator.tables.health import build_state, count_short_shards
from foresum.coordinator.upgrade.tables import Upgrades
from foresum.ledger import Change, Ledger, Mirror, Record
from foresum.model.catalog.access import Caller, Grant, Grants
from foresum.model.catalog.entry import Entry, grants_key
from foresum.model.catalog.purge import PURGES, Purge
from foresum.model.catalog.schemas import key_above
from foresum.model.codec import decode, encode
from foresum.model.config import Config
from foresum.model.errors import Error, Fenced, NotFound, Refused, TableError, Unavailable
from foresum.model.job import Job
from foresum.model.messages.api import NewTable, TableOptions, Waiver
from foresum.model.synopses.placement import site_of
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.system import vital, wait_for
from foresum.tables import ON_WORKERS, replicas, settle
from foresum.tables.safety import Safety
from foresum.tables.sources.listing import matches

ROSTER = "catalog/workers"
TICK_SECONDS = 0.5
REST = 9
"""Each write calls for a pass over all tables, which then rests for so many times its length."""
CATCH_UP_SECONDS = 10.0
"""Catching up costs a commit, so most ticks take the mirror as it stands."""
EXPIRY_SECONDS = 10.0
KEPT_SURVEYS = 64, 60.0
"""How many, and for how many seconds."""
Surveyed = tuple[Entry, tuple[str, int] | None, float, float]
"""A first version, the survey of the old table that it followed, the time of the last purge that
it knew of, and the seconds that its last look took."""
MOST_GRANTS, MOST_GRANT_BYTES = 2000, 1 << 19


class Catalog:
    def __init__(
        self,
        ledger: Ledger,
        mirror: Mirror,
        blobs: Blobs,
        workers: Workers,
        config: Config,
        seat: int = 0,
    ) -> None:
        """`seat` is this coordinator's place among the cluster's."""
        self._ledger, self._mirror = ledger, mirror
        self._workers, self._limits = workers, config.limits
        self.access = Access(mirror.records)
        self.columns = Columns(blobs, self.access)
        self._entries = Entries(ledger, blobs, self.columns.errands)
        self.turns = Turns(mirror)
        self.quotas = quotas.Quotas(config.limits, mirror, self.turns)
        self.traffic = Traffic(config.tuning.rollups)
        self.synopsis_store = SynopsisStore(config.synopsis_store, ledger, mirror.records, workers)
        self._upkeep = Upkeep(self._entries, workers, self.traffic, self.synopsis_store)
        looker, lookups = Looker(workers), Lookups(self._entries, workers, config.limits.lookup_mb)
        self.refresher = Refresher(self._entries, looker, lookups)
        seats = seat, len(config.coordinators)
        self.upgrades = Upgrades(self._entries, self.refresher)
        self.following = Following(
            self._entries, looker, self.refresher, lookups, seats, self.upgrades
        )
        self._upkeep.throttle.gives_way_to = self.following.throttle
        self.announcer = Announcer(self._entries, mirror.records, self.refresher, self._safety)
        self._first_surveys = FirstSurveys[Entry](ledger)
        self._roster: set[str] = set()
        self._fenced: TTLCache[tuple[str, int], Surveyed] = TTLCache(*KEPT_SURVEYS)
        """For the next attempt at each add, or frequent refreshes would starve a slow one."""

    @property
    def entries(self) -> Entries:
        return self._entries

    async def get(self, name: str) -> Entry:
        return (await self._entries.require(name))[0]

    async def learn_tables(self, jobs: Iterable[tuple[Job, object]]) -> None:
        """Of jobs of the first releases, which are closed until then."""
        await job_tables.learn(self._entries.blobs, (job for job, _ in jobs))

    def attempt(
        self, call: receipts.Call, require_caller: Callable[[], Awaitable[None]]
    ) -> Attempt:
        """What each of the writes below is given."""
        return Attempt(self._entries, self._mirror, call, require_caller)

    async def add(
        self, attempt: Attempt, name: str, asked: NewTable, caller: Caller
    ) -> Entry | None:
        """The table can be queried when this returns. Adding it again as it is refreshes it."""
        self.access.require_operator(caller, "name a table's source")
        blank = Entry(
            name=name,
            source=settle(asked.source),
            added=time.time(),
            reader=asked.reader,
            samples=asked.samples,
            rollups=asked.rollups,
            seed=secrets.randbits(63) if asked.seed is None else asked.seed,
            thin_seed=asked.seed,
            refresh_every=asked.refresh_every,
            pinned=asked.pinned,
            lineage=secrets.token_hex(8),
            copies=asked.copies,
            retention=asked.retention,
            follow=asked.follow,
            max_age=asked.max_age,
        )
        _require_own_disks(blank)
        entry, surveyed_after, took = blank, None, 0.0
        waiver = Waiver(accept_erased=asked.accept_erased, accept=asked.accept)
        purged, place, histories = 0.0, None, self.refresher.histories

        async def step() -> None:
            nonlocal entry, surveyed_after, purged, took, place
            if place is None and (kept := self._fenced.pop(place := attempt.place, None)):
                entry, surveyed_after, purged, took = kept
            old, revision = await self._entries.read(name)
            if old:
                self.access.require_table(caller, old, "replace")
            if old and not asked.replace:
                if not _is_as_asked(old, blank, asked):
                    raise _taken(old)
                forgets = asked.forget_absent
                return await self._refresh(attempt, name, changed(waiver, forget_absent=forgets))
            rival = old.survey if old and old.source == blank.source else None
            began, before = time.monotonic(), await self._replaced(old, blank.source)
            last = purge.began if (purge := await histories.last_purge(name)) else 0.0
            has_new_aside = old is not None and rival != surveyed_after and old.aside != entry.aside
            if is_first := entry is blank or last != purged or has_new_aside:
                await self._muster(blank.source, asked.forget_absent)
            tell()
            screen = await histories.screen(name, blank.source, before)
            if is_first:
                survey = partial(self.refresher.first_version, blank, screen, waiver)
                call, mark = attempt.place
                entry = await self._first_surveys.run(name, call, (mark, rival, last), survey)
                surveyed_after, purged, took = rival, last, time.monotonic() - began
            elif rival != surveyed_after:  # it may have seen newer files
                if old and rival:
                    await refresh_lock.pause(self._mirror, old, took)
                entry, surveyed_after = await self.refresher.caught_up(entry, screen, waiver), rival
                took = time.monotonic() - began
            if old and before and not asked.forget_absent:
                await self.refresher.refuse_losses(old, before, entry)
            waived = changed(waiver, forget_absent=asked.forget_absent)
            await self.refresher.refuse_unwitnessed(old, entry, waived)
            version = old.version + 1 if old else 1
            private = bool(old and old.guard.private) if asked.private is None else asked.private
            guard = guard_after(old, entry, caller.user, private)
            left = await histories.after_end(old, self._workers.live) if old else {}
            left |= await self.refresher.ends_before(old, entry)
            new = changed(entry, version=version, guard=guard)
            new = await self._as_announced(new, is_added=True) if new.is_announced else new
            if before:
                after = await self.refresher.table(entry)
                new, grants = await with_renames(self._entries, new, before, after)
                left |= grants
            return await attempt.commit(new, revision, beside=left)

        try:
            with noticing(self._workers, blank.lineage, blank.source) as tell:
                added = await attempt.run(step)
        except (Fenced, Unavailable):
            if place and entry is not blank:
                self._fenced[place] = entry, surveyed_after, purged, took
            raise
        self._first_surveys.forget(attempt.place[0])
        return added

    async def alter(
        self, attempt: Attempt, name: str, asked: TableOptions, caller: Caller
    ) -> Entry | None:
        """Change options in place. Only what they newly call for is built."""
        is_refreshed = False

        async def step() -> None:
            nonlocal is_refreshed
            old, revision = await self._entries.require(name)
            self.access.require_table(caller, old, "replace")
            options = {field: value for field, value in asdict(asked).items() if value is not None}
            if options.pop("private", old.guard.private) != old.guard.private:
                guard = guard_after(old, old, caller.user, not old.guard.private)
            else:
                guard = old.guard
            if options and old.is_lookup:
                raise TableError(f"{old.name} was uploaded, so its only option is private")
            new, claims = changed(old, guard=guard, **options), {}
            new = changed(new, refresh_every=new.refresh_every or None)
            new = changed(new, retention=new.retention or None)
            _require_own_disks(new)
            if new.follow != old.follow:
                if not is_refreshed:
                    is_refreshed = True
                    return await self.refresher.refresh(name)
                new = await (self._as_announced if new.is_announced else self._as_watched)(new)
            if (new.pinned, new.follow) != (old.pinned, old.follow):  # which spoils any survey
                new = changed(new, surveys=old.surveys + 1)
            if (new.samples, new.rollups) != (old.samples, old.rollups):
                claims = {CLAIMS + old.lineage: b""} if old.samples else {}  # fences its build
                synopsis = old.synopsis if new.samples else None
                new = changed(new, synopsis=synopsis, sampled=False, built=0, reviewed=None)
            return await attempt.commit(new, revision, beside=claims)

        entry = await attempt.run(step)
        if is_refreshed and asked.follow == "watched":
            with suppress(Error):  # so that workers witness what is deleted once this returns
                await self.refresher.refresh(name)
        return entry

    async def refresh(self, attempt: Attempt, name: str, waiver: Waiver) -> Entry | None:
        """Pick up new, removed and rewritten files. Only those are sampled afterwards."""
        return await attempt.run(lambda: self._refresh(attempt, name, waiver))

    async def count_short(self, entry: Entry) -> tuple[int, int]:
        """How many of its files have too few live copies, and how many of those have none."""
        with suppress(NotFound):
            if entry.source.startswith(ON_WORKERS):
                table, safety = await self.refresher.table(entry), await self._safety(entry)
                return await asyncio.to_thread(safety.count_short, table)
        return 0, 0

    async def idle_globs(self, old: Entry, new: Entry, waiver: Waiver) -> list[str]:
        """Warns of those of a refresh that came to nothing."""
        told = []
        with suppress(NotFound):
            if (waiver.remove or waiver.accept) and not self.following.has_aside(old.lineage):
                before, after = await self.refresher.table(old), await self.refresher.table(new)
                aside = [set_aside.paths_in(await self.refresher.places(e)) for e in (old, new)]
                gone = (before.by_path.keys() - after.by_path.keys()) | (aside[0] - aside[1])
                if waiver.remove and not any(matches(path, waiver.remove) for path in gone):
                    told.append(f"`remove` matched no file that lacks an original: {waiver.remove}")
                if waiver.accept and not any(matches(p, waiver.accept) for p in after.by_path):
                    told.append(f"`accept` matched no file: {waiver.accept}")
        return told

    async def _safety(self, entry: Entry) -> Safety:
        places, failing = await self.following.places(entry), self.following.failing(entry.lineage)
        sites = {name: site_of(worker.hello) for name, worker in self._workers.live.items()}
        return Safety(sites, places, entry.copies, failing)

    async def _as_watched(self, entry: Entry) -> Entry:
        facts = await self.refresher.table(entry), await self.refresher.places(entry)
        return changed(entry, places=await self._entries.store(inventory.as_watched(*facts)))

    async def _as_announced(self, entry: Entry, is_added: bool = False) -> Entry:
        """A table that has just been surveyed, with the files that it then had."""
        why = entry.refresh_problem and is_added and remedies.for_add(entry.refresh_problem)
        facts = await self.refresher.places(entry), why or entry.refresh_problem
        places = inventory.of_watched(entry.name, self._workers, *facts)
        return changed(entry, places=await self._entries.store(places))

    async def count_short_shards(self, entry: Entry) -> int:
        with suppress(NotFound):
            if entry.synopsis and (
                shards := (await self._entries.load(entry.synopsis, Synopsis)).shards
            ):
                disks = {name: stock.on_disk for name, stock in known_stocks(self._workers).items()}
                return await asyncio.to_thread(count_short_shards, shards, disks)
        return 0

    def are_absent(self, holders: tuple[str, ...]) -> bool:
        return bool(holders) and self._workers.live.keys().isdisjoint(holders)

    async def read_upload(self, user: str, name: str, stream: memoryview) -> StoredRows:
        return await self.columns.errands.run(user, uploaded, name, stream, self._limits.lookup_mb)

    async def put_lookup(
        self,
        attempt: Attempt,
        name: str,
        stored: StoredRows,
        replace: bool,
        caller: Caller,
        private: bool | None = None,
    ) -> Entry | None:
        """Keep uploaded rows, for queries to join to. An analyst may replace only their own.

        They are private unless that is stated. Without `replace`, an upload may only be repeated.
        """
        data, rows = stored
        blob = await asyncio.to_thread(blob_id, data, OWNER)
        entry = Entry(name=name, lookup=blob, rows=rows, size=len(data), uploader=caller.user)
        entry = changed(entry, is_retyped=True, kinds=(), birth=secrets.token_hex(8))
        tries = count()

        async def step() -> None:
            old, revision = await self._entries.read(name)
            if old:
                self.access.require_table(caller, old, "read")
            if old and replace:
                self.access.require_table(caller, old, "replace")
            elif old and not (old.uploader in (None, caller.user) and may_change(caller, old)):
                raise _taken(old)  # whatever the rows, or they could be guessed
            is_repeated = old and old.is_lookup and not replace
            if old and is_repeated and await self.following.for_job(old, is_joined=False) != old:
                return await step()  # an earlier release's, as it would now be stored
            (claim := partial(self._claim, old, entry, caller))()
            if old and not replace:
                is_same = old.is_lookup and old.lookup == entry.lookup
                if not is_same or private not in (None, old.guard.private):
                    raise _taken(old)
                return await attempt.commit(old, revision)
            is_private = (not caller.is_everyone) if private is None else private
            guard = guard_after(old, entry, caller.user, is_private)
            new = changed(entry, version=old.version + 1 if old else 1, guard=guard)
            beside = (
                await self.refresher.histories.after_end(old, self._workers.live) if old else {}
            )
            with self._entries.drafted(blob, data):
                if len(data) > SMALL:  # which would take too long in its turn
                    await self._entries.write_ahead(new, old)
                async with self.quotas.claiming(claim, has_lost=next(tries) > 0) as claimed:
                    return await attempt.commit(new, revision, beside=beside, claim=claimed)

        return await attempt.run(step)

    async def drop(self, attempt: Attempt, name: str, caller: Caller) -> None:
        """Its blobs and samples go once no job needs them. Its files are never touched."""

        async def step() -> None:
            (entry, revision), left = await self._entries.read(name), {}
            if entry:
                self.access.require_table(caller, entry, "drop")
                left = await self.refresher.histories.after_end(entry, self._workers.live)
            await attempt.commit(None, revision, beside=left)

        await attempt.run(step)

    async def share(
        self, attempt: Attempt, name: str, grant: Grant, is_granted: bool, caller: Caller
    ) -> Entry | None:
        """Grant a private table, in place of any earlier grant to the same, or revoke that."""

        async def step() -> None:
            entry, revision = await self._entries.require(name)
            await self._mirror.reach(revision)  # which shows the grants as they then stood
            self.access.require_table(caller, entry, "share")
            before, guard = self.access.grants(caller, entry), entry.guard
            grants = [other for other in before if other.grantee != grant.grantee]
            if grant.columns is not None or (not is_granted and grants == before):
                if not guard.private:
                    raise TableError(f"{entry.name} is shared with all. Make it private first")
                if grant.user and grant.user == guard.owner:
                    raise TableError(f"{grant.user} owns {entry.name}, and can always read it")
            if is_granted and grant.columns is not None:
                columns = await self.columns.grantable(entry, grant.columns)
                grants.append(changed(grant, columns=columns))
            elif is_granted:
                grants.append(grant)
            stored = encode(Grants.of(guard.id, grants))
            if len(grants) > MOST_GRANTS or len(stored) > MOST_GRANT_BYTES:
                raise Refused(
                    f"a table can have {MOST_GRANTS} grants at most, of {MOST_GRANT_BYTES} bytes "
                    "in all: grant it to groups"
                )
            await attempt.commit(entry, revision, beside={grants_key(name): stored})

        return await attempt.run(step)

    async def wait_sampled(self, name: str) -> Entry:
        """The entry, once it has all the samples and rollups that it wants."""
        await self._mirror.sync()
        with suppress(Fenced):  # the version that a job would get, which may be yet to be made
            await self.following.for_job((await self._entries.require(name))[0], is_joined=False)
        return await self._upkeep.wait(name)

    async def build_state(self, entry: Entry) -> str:
        state = build_state(entry)
        return "lost" if state == "stored" and await self._upkeep.has_lost(entry) else state

    async def run(self, pinned: Callable[[], Awaitable[set[str]]]) -> None:
        """Keep samples built, tables following their files, the roster complete and receipts few.

        `pinned` gives the blob ids of the synopses of all jobs that have been accepted and run.
        """
        tables: dict[str, Entry] = {}

        def follow(changes: Mapping[str, Record | None]) -> None:
            for key, record in changes.items():
                if record and key.startswith(TABLES):
                    tables[key] = decode(record.value, Entry)
                    self.following.learn(tables[key])
                else:
                    tables.pop(key, None)

        follow(self._mirror.records)
        self._mirror.listeners.append(follow)
        sweeping = asyncio.create_task(vital(self._upkeep.sweep(pinned)))
        expiring = asyncio.create_task(vital(self._expire_receipts()))
        try:
            while True:
                within = 0.0 if self._entries.changed.is_set() else CATCH_UP_SECONDS
                self._entries.changed.clear()
                with suppress(Unavailable, NotFound):
                    if self._workers.live.keys() - self._roster:
                        await self.enrol()
                    await self._mirror.sync(within)
                    entries, began = list(tables.values()), time.thread_time()
                    await self._upkeep.look_after(entries)
                    self.upgrades.look_after(list(tables.values()))
                    self.following.look_after(list(tables.values()))
                    await asyncio.sleep(min(REST * (time.thread_time() - began), TICK_SECONDS))
                with suppress(TimeoutError):
                    await wait_for(self._entries.changed.wait(), TICK_SECONDS)
        finally:
            self._mirror.listeners.remove(follow)
            sweeping.cancel()
            expiring.cancel()
            self.following.stop()
            self._first_surveys.stop()
            self.upgrades.stop()
            self._upkeep.stop()

    async def _expire_receipts(self) -> None:
        while True:
            await asyncio.sleep(EXPIRY_SECONDS)
            with suppress(Unavailable):
                while change := receipts.expire(self._mirror.records):
                    await self._ledger.commit(*change)
                    await self._mirror.sync()

    def _claim(self, old: Entry | None, new: Entry, caller: Caller) -> Change:
        """Refuses an upload that would pass a limit."""
        if old and old.is_lookup and new.size <= old.size:
            return Change({}, {})
        if old is None:
            quotas.require_owner(caller, self.quotas.schema(key_above(new.name)))
        return self.quotas.claim([old] if old else [], [new], self.quotas.schema)

    async def _replaced(self, old: Entry | None, source: str) -> Table | None:
        """The table that one over this source is to replace, unless that would lose files."""
        with suppress(NotFound):  # a table whose blobs are lost is mended by replacing it
            if old and old.table:
                table = await self.refresher.table(old)
                paths = [chunk.path for chunk in replicas.orphans(table, self._workers.live)]
                if paths and may_share_files(old.source, source):
                    raise TableError(
                        f"only the pool's copies are left of {in_brief(paths)}, and they "
                        f"would go with {old.name}. Use alter, or drop it first: an add takes them "
                        "back, and a purge gives them up"
                    )
                return table
        return None

    async def _refresh(self, attempt: Attempt, name: str, waiver: Waiver) -> None:
        if waiver.remove_doubted and waiver.keep_doubted:
            raise TableError("pass only one of remove_doubted and keep_doubted")
        await refresh_lock.wait_out(self._mirror, name)
        if waiver.forget_absent and (entry := (await self._entries.require(name))[0]).source:
            await self._muster(entry.source, True)
        await self.refresher.refresh(name, attempt, waiver)

    async def _muster(self, source: str, forget_absent: bool) -> None:
        """Make sure that the workers who can list this source are here, or are forgotten."""
        expected = await self.enrol() if forget_absent or source.startswith(ON_WORKERS) else set()
        absent = await reconcile.await_workers(self._workers, expected)
        self._workers.require_reach(None if absent else ())
        if absent and not forget_absent:
            raise TableError(
                "the table would lack any files that only absent workers hold "
                f"({in_brief(absent, most=20)}). "
                "Start them or, if they are gone for good, add it with forget_absent"
            )
        if absent:
            await self._bar(absent)
            await self.enrol(absent)

    async def _bar(self, forgotten: Set[str]) -> None:
        """Note in each purge that still waits for these workers that they never returned."""
        for key in await self._ledger.list(PURGES):
            while record := await self._ledger.get(key):
                old = decode(record.value, Purge)
                began = old.revision or record.revision
                new = changed(old, barred=old.bars(forgotten), revision=began)
                change = {key: record.revision}, {key: encode(new)}
                if new.barred == old.barred or await self._ledger.commit(*change):
                    break

    async def enrol(self, forgotten: Set[str] = frozenset()) -> set[str]:
        """Gives every worker that has been seen, and not forgotten since."""
        while True:
            record = await self._ledger.get(ROSTER)
            before = decode(record.value, set[str]) if record else set()
            after = (before - forgotten) | self._workers.live.keys()
            expect = {ROSTER: record.revision if record else 0}
            if after == before or await self._ledger.commit(expect, {ROSTER: encode(after)}):
                self._roster = after
                return after


def _is_as_asked(old: Entry, new: Entry, asked: NewTable) -> bool:
    options = "source", "reader", "samples", "rollups", "refresh_every", "pinned", "copies"
    later = "retention", "follow", "max_age"
    is_alike = all(getattr(old, name) == getattr(new, name) for name in (*options, *later))
    return (
        is_alike and asked.seed in (None, old.seed) and asked.private in (None, old.guard.private)
    )


def _require_own_disks(entry: Entry) -> None:
    if entry.is_announced and not entry.source.startswith(ON_WORKERS):
        raise TableError(f"only files on the workers' own disks ({ON_WORKERS}...) can be announced")
    for option in ("pinned", "refresh_every", "retention") if entry.is_announced else ():
        if getattr(entry, option):
            raise TableError(f"only calls change an announced table, so turn off its {option}")
    for option in () if entry.source.startswith(ON_WORKERS) else ("copies", "retention"):
        if getattr(entry, option):
            raise TableError(
                f"{option} is only for files on the workers' own disks ({ON_WORKERS}...)"
            )


def _taken(old: Entry) -> TableError:
    return TableError(
        f"there is already a table {old.name}, added differently. Use alter or replace"
    )
