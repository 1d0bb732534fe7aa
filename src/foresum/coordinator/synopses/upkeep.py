"""Keeps every table's samples and views built, whichever coordinator added it.

A table needs a build when it has new chunks, when its traffic calls for a new choice of rollups, or
when a regular sweep of the workers has for a while found one of its packs missing or one of its
chunks unsampled. A build starts from the stored synopsis, so it redoes only what is missing, and
commits each part as it is done. The sweep also removes the packs that no table or running job
refers to, from every worker as it comes to be connected.

A build is never given up for being slow. What holds it up, or why it failed for now, is kept in the
entry as `delay`. One that has only failed for a minute has a `problem`, and is still tried again.

One coordinator builds a table at a time. It writes a claim in the ledger once, and rewrites a beat
beside it until its result is committed. Another takes over a claim whose beat it has watched stand
still. Clocks only decide when to try that: the result is committed only if the claim is still the
builder's own. They are two keys so that a beat cannot fence the builder's own commit.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence, Set
from contextlib import contextmanager, suppress
from functools import partial
from math import inf
from typing import NamedTuple

import numpy as np
from async_lru import alru_cache
from msgspec.structs import replace

from foresum.blobs import owns_drafts
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.throttle import Throttle
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses.build_tasks import LOCATING_SECONDS, NO_WORKER_SECONDS, speeds
from foresum.coordinator.synopses.build_workers import BUILD_BYTES_S, Troubles
from foresum.coordinator.synopses.join_keys import Shared, SharedIds, is_compared, is_news
from foresum.coordinator.synopses.pack_holders import (
    Holdings,
    follow_stock,
    known_stocks,
    sweep_packs,
)
from foresum.coordinator.synopses.sampling import build_synopsis
from foresum.coordinator.synopses.store import SynopsisStore
from foresum.coordinator.synopses.traffic import Traffic, settled_until
from foresum.coordinator.synopses.whereabouts import Whereabouts
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import PURGE_CLEARED
from foresum.model.errors import ChunkError, Error, Fenced, NotFound, TableError, Unavailable
from foresum.model.messages.api import NO_ROOM
from foresum.model.synopses.placement import shard_copies
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Table
from foresum.synopses.lifecycle import MOST_GROWTH, Wanted
from foresum.synopses.rollups.forgetting import quoting
from foresum.synopses.rollups.layout import demand_key
from foresum.synopses.shards.building.thin import large_keys
from foresum.system import Background
from foresum.tables.amending import needs_no_build

CLAIMS, BEATS = "catalog/claims/", "catalog/beats/"
BEAT_SECONDS = 1.0
STALE_SECONDS, MOST_STALE = 5.0, 6
"""A beat may stand still for so long, and as long again for each minute of its build, up to so many
times in all."""
STALE_SECONDS_EACH = 1e-3
"""It may for so much longer for each chunk, as some steps of a build keep its coordinator busy."""
SWEEP_SECONDS = 5.0
GRACE_SECONDS = 15.0
"""How long samples may be missing before they are rebuilt. It doubles while that does not help."""
LONGEST_GRACE_SECONDS = 3600.0
UNREAD, TROUBLE = "unread files", "a failed build"
RETRY_SECONDS = 30.0
"""After a failure that waiting is unlikely to cure. After others, the pause rises to this."""
PATIENCE_SECONDS = 60.0
REST_SECONDS, REST_SECONDS_EACH = 2.0, 4e-4
"""After a build, and for each of the table's chunks, in which new files are left to scans. So those
of a growing table are taken many at a time."""
BUILD_READINGS = 10
"""A build by a new choice takes about as long as so many readings of the table."""
BUILDS = 4
TRIES = 8
"""Of a write to an entry, as refreshes may come between it and its read."""
log = logging.getLogger(__name__)


class _Lack:
    """Times the builds that are to make good what a table lacks.

    Each lost pack has its own clock, and the unread files have another. So one that cannot be
    made good delays no other.
    """

    def __init__(self) -> None:
        self._since: dict[str, float] = {}
        """Since when each thing has been lacking, or was last built for."""
        self._grace: dict[str, float] = {}
        """For each that a build has not made good, how long the next one waits."""

    def note(self, lacking: Set[str], since: float = inf) -> None:
        now = min(time.monotonic(), since)
        self._since = {id: min(self._since.get(id, now), now) for id in lacking}
        self._grace = {id: grace for id, grace in self._grace.items() if id in lacking}

    def due(self) -> set[str]:
        now, grace = time.monotonic(), self._grace
        return {id for id, at in self._since.items() if now - at >= grace.get(id, GRACE_SECONDS)}

    def note_build(self, began: float) -> None:
        """A build that began then has ended. It may not have seen what was lost since."""
        for id in [id for id, since in self._since.items() if since <= began]:
            grace = self._grace.get(id, GRACE_SECONDS)
            if began - self._since[id] >= grace:
                self._grace[id] = min(2 * grace, LONGEST_GRACE_SECONDS)
            self._since[id] = time.monotonic()


class _Watch:
    """What this coordinator knows of one table's samples."""

    def __init__(self) -> None:
        self.build: asyncio.Task[None] | None = None
        self.retry: tuple[str | None, float] = None, 0.0
        """The version that failed, and when to try it again."""
        self.beat = 0, 0.0
        """The revision of another's beat, and when it was first seen."""
        self.claimed_since: float | None = None
        self.lack = _Lack()
        self.trouble = _Lack()
        """Only a build clears a `delay` or a `problem`, so one is due even if nothing lacks now."""
        self.built = 0, -inf
        """The version that was last built, and when that was first seen."""
        self.awaited = 0
        self.failing_since: float | None = None
        """Since when its builds have failed, with nothing committed."""
        self.known_jobs = 0
        """If only traffic has called for its running build, that was chosen from so many."""

    def patience(self) -> float:
        """With another's still beat. The longer its build has run, the more a takeover wastes."""
        self.claimed_since = self.claimed_since or self.beat[1]
        return STALE_SECONDS * min(1 + (self.beat[1] - self.claimed_since) / 60, MOST_STALE)

    def is_due(self, entry: Entry, is_review_due: bool, has_news: bool = False) -> bool:
        now = time.monotonic()
        self.trouble.note({TROUBLE} if entry.sampled and (entry.delay or entry.problem) else set())
        if entry.sampled and not (entry.delay or entry.problem):
            self.failing_since = None
        if entry.built != self.built[0]:
            self.built = entry.built, now
        is_resting = now < self.built[1] + REST_SECONDS + REST_SECONDS_EACH * entry.chunks
        if is_resting and not entry.sampled and self.awaited <= entry.built:
            return False
        if (self.failing_since or entry.table == self.retry[0]) and now < self.retry[1]:
            return False
        is_lacking = bool(self.lack.due() or self.trouble.due()) or has_news
        return not entry.sampled or is_lacking or is_review_due


class _Contents(NamedTuple):
    holdings: Holdings
    is_whole: bool


def _unsampled(synopsis: Synopsis) -> list[int]:
    """The places of the chunks that could not be read."""
    return np.flatnonzero(synopsis.summaries["id"].is_null().to_numpy()).tolist()


def _why_unsampled(table: Table, synopsis: Synopsis, troubles: Troubles, now: Table) -> str | None:
    """The chunks that the table has lost since are no problem."""
    if not (unread := [n for n in _unsampled(synopsis) if table.chunks[n].id in now.by_id]):
        return None
    first = table.chunks[unread[0]]
    why = f": {troubles.unread[first.id]}" if first.id in troubles.unread else ""
    return f"{len(unread)} of its files could not be sampled, first of them {first.path}{why}"


def _why_unsharded(table: Table, synopsis: Synopsis, troubles: Troubles) -> str | None:
    """As a `delay`, this has the build tried again, and raises an alert."""
    lacking = len(table.everything - synopsis.shards.chunks if synopsis.shards else table.chunks)
    if not (lacking and troubles.no_room):
        return None
    return f"{NO_ROOM}, so {lacking:,} of its files are scanned: {troubles.no_room}"


def _with_moves(made: Synopsis, base: list[Pack], stored: Synopsis | None) -> Synopsis:
    """A build's synopsis, with the holders that repairs have given packs since it knew `base`."""
    was, now = ({p.id: p.holders for p in ps} for ps in (base, stored.packs if stored else []))
    moved = {id: names for id, names in now.items() if names != was.get(id, names)}

    def placed(pack: Pack) -> Pack:
        is_moved = pack.id in moved and pack.holders[0] in (was[pack.id][0], moved[pack.id][0])
        return replace(pack, holders=moved[pack.id]) if is_moved else pack

    return replace(made, packs=list(map(placed, made.packs))) if moved else made


def _with_shard_moves(made: Synopsis, base: Sequence[Shards], stored: Synopsis | None) -> Synopsis:
    """As `_with_moves`. A shard that the build has given new holders keeps those."""
    later = stored.generations if stored else []
    was, now = ({shards.sharding: shards.holders for shards in each} for each in (base, later))

    def placed(shards: Shards) -> Shards:
        if shards.sharding not in was.keys() & now.keys():
            return shards
        triples = zip(shards.holders, was[shards.sharding], now[shards.sharding], strict=True)
        return replace(
            shards, holders=tuple(new if own == old else own for own, old, new in triples)
        )

    return made.with_generations(placed)


@contextmanager
def _noting_why(table: str) -> Iterator[None]:
    try:
        yield
    except (Unavailable, Fenced) as error:
        log.warning("the samples of %s are left for another try: %s", table, error)


class Upkeep:
    def __init__(
        self, entries: Entries, workers: Workers, traffic: Traffic, store: SynopsisStore
    ) -> None:
        self._store = store
        self._traffic, self._shared_ids = traffic, SharedIds(entries, traffic.tuning)
        self._entries, self._ledger, self._workers = entries, entries.ledger, workers
        self._watches: dict[str, _Watch] = {}
        self._wanted: dict[str, Entry] = {}
        self._shares: dict[str, Shared] = {}
        """These two are by lineage, as they last were."""
        self.throttle = Throttle(BUILDS)
        self._contents = alru_cache(maxsize=4)(self._load_contents)
        self._manned_at = time.monotonic()
        """When a worker was last seen to be connected."""

    async def look_after(self, entries: list[Entry]) -> None:
        """Start the builds that are due, and stop those of tables that are gone."""
        wanted = {e.lineage: e for e in entries if e.wants_synopses and not e.is_outdated}
        for lineage in self._watches.keys() - wanted.keys():
            if build := self._watches.pop(lineage).build:
                build.cancel()
            await self._ledger.commit({}, {}, [CLAIMS + lineage, BEATS + lineage])
        self._manned_at = time.monotonic() if self._workers.live else self._manned_at
        can_try = self._workers.live or time.monotonic() > self._manned_at + NO_WORKER_SECONDS
        self._shares, self._wanted = await self._shared_ids.of(entries), wanted
        for lineage, entry in wanted.items():
            if (watch := self._watches.get(lineage)) is None:
                watch = self._watches[lineage] = _Watch()
            is_free = watch.build is None or watch.build.done()
            if is_free and can_try and self._is_due(entry, watch):
                watch.build = asyncio.create_task(self._build_in_turn(entry, watch))

    def _is_due(self, entry: Entry, watch: _Watch) -> bool:
        has_news = is_news(entry, self._shares.get(entry.lineage, {}))
        return watch.is_due(entry, self._is_review_due(entry), has_news)

    async def _build_in_turn(self, due: Entry, watch: _Watch) -> None:
        """Another coordinator may have built it meanwhile."""
        async with self.throttle.turn(lambda: watch.awaited > due.built):
            entry = self._wanted.get(due.lineage)
            if entry and (entry is due or self._is_due(entry, watch)):
                await self._claim_and_build(entry, watch)

    def _is_review_due(self, entry: Entry) -> bool:
        def build_seconds() -> float:
            pace = BUILD_BYTES_S * (sum(speeds(self._workers.live).values()) or 1.0)
            return BUILD_READINGS * entry.size / pace

        return self._traffic.is_due(entry, build_seconds)

    async def wait(self, name: str) -> Entry:
        """The entry, once the workers hold all that is wanted for the files and jobs it has now."""
        started, (asked, _) = time.monotonic(), await self._entries.require(name)
        newest = self._traffic.insist(asked)
        self._entries.changed.set()
        while (entry := (await self._entries.require(name))[0]).wants_synopses:
            is_overtaken = entry.lineage == asked.lineage and entry.built >= asked.version
            is_built = entry.sampled or (is_overtaken and entry.version > asked.version)
            is_built = is_built and not is_news(entry, await self._shared(entry))
            if is_built and (entry.reviewed or 0.0) >= newest and await self._is_stored(entry):
                break
            self._watches.setdefault(entry.lineage, _Watch()).awaited = asked.version
            if entry.problem:
                raise TableError(f"cannot sample {entry.name}: {entry.problem}")
            if not self._workers.live:
                raise Unavailable(f"cannot sample {entry.name}: no worker is connected")
            await asyncio.sleep(min(0.02 + (time.monotonic() - started) / 20, BEAT_SECONDS / 2))
        return entry

    async def _shared(self, entry: Entry) -> Shared:
        if not is_compared(entry):
            return {}
        return (await self._shared_ids.of(await self._entries.all())).get(entry.lineage, {})

    async def _is_stored(self, entry: Entry) -> bool:
        """Whether the workers and the store have all its packs. A repair may be due at once."""
        held = (await self._contents(entry.synopsis)).holdings if entry.synopsis else Holdings([])
        if lost := await held.find_lost(self._workers):
            self._watches.setdefault(entry.lineage, _Watch()).lack.note(lost, since=-inf)
        return not lost and await self._store.has_all(held)

    async def has_lost(self, entry: Entry) -> bool:
        """Whether no worker has some piece of its synopses."""
        with suppress(NotFound):  # one that is lost is about to be built again
            held = (await self._contents(entry.synopsis)).holdings if entry.synopsis else None
            if held and (ids := await asyncio.to_thread(held.nowhere, known_stocks(self._workers))):
                return not ids.isdisjoint(await held.find_lost(self._workers))
        return False

    def stop(self) -> None:
        for watch in self._watches.values():
            if watch.build:
                watch.build.cancel()

    async def sweep(self, pinned: Callable[[], Awaitable[set[str]]]) -> None:
        entries: list[Entry] = []
        contents: dict[str, _Contents] = {}
        together = Holdings([])

        async def wanted() -> Holdings:
            nonlocal entries, contents, together
            entries = await self._entries.all()  # first: a job pins only what a table has named
            for entry in entries:
                if entry.synopsis not in contents:  # if it is lost, the next sweep does without it
                    await self._entries.synopsis_of(entry)
            blobs = {entry.synopsis for entry in entries if entry.synopsis} | await pinned()
            if blobs != contents.keys():
                contents = {b: contents.get(b) or await self._contents(b) for b in blobs}
                together = Holdings.of([each.holdings for each in contents.values()])
            return together

        following, follow = Background(), partial(follow_stock, self._workers)
        self._workers.on_join.append(lambda worker: following.start(follow(worker)))
        for worker in self._workers.live.values():
            following.start(follow(worker))
        while True:
            await asyncio.sleep(SWEEP_SECONDS)
            try:
                missing = await sweep_packs(self._workers, wanted)
            except Error as error:
                log.warning("cannot sweep the workers' synopses: %s", error)
            else:
                for entry in entries:
                    if entry.synopsis and (watch := self._watches.get(entry.lineage)):
                        holdings, is_whole = contents[entry.synopsis]
                        lost = missing and holdings.lost(known_stocks(self._workers)) & missing
                        watch.lack.note(lost if is_whole else lost | {UNREAD})

    async def _load_contents(self, blob: str) -> _Contents:
        synopsis = await self._entries.load(blob, Synopsis)
        return _Contents(Holdings.of([synopsis]), not _unsampled(synopsis))

    async def _claim_and_build(self, entry: Entry, watch: _Watch) -> None:
        key, beat = CLAIMS + entry.lineage, BEATS + entry.lineage
        with _noting_why(entry.name):
            other = await self._ledger.get(beat)
            if other and other.revision != watch.beat[0]:
                watch.beat = other.revision, time.monotonic()
            if other is None:
                watch.claimed_since = None
            elif (
                time.monotonic()
                < watch.beat[1] + watch.patience() + STALE_SECONDS_EACH * entry.chunks
            ):
                return
            seen = {beat: other.revision if other else 0}
            if (claim := await self._ledger.commit(seen, {key: b"1", beat: b"1"})) is None:
                return
            fence, watch.claimed_since, watch.known_jobs = {key: claim}, None, 0
            troubles, said, began = Troubles(), None, time.monotonic()
            work = asyncio.create_task(self._build_and_commit(entry, fence, watch, troubles))
            try:
                while not (await asyncio.wait([work], timeout=BEAT_SECONDS))[0]:
                    if watch.known_jobs and self._traffic.has_outdated(entry, watch.known_jobs):
                        raise Fenced("many more jobs have come since the build's choice")
                    with suppress(Unavailable):  # an election need not waste the build
                        if await self._ledger.commit(fence, {beat: b"1"}) is None:
                            raise Fenced("another coordinator has taken over the build")
                        if (delay := troubles.delay) != said:
                            await self._note(entry, fence, delay=delay)
                            said = delay
                if work.result():
                    watch.lack.note_build(began)
                    watch.trouble.note_build(began)
            finally:
                work.cancel()
                await self._ledger.commit(fence, {}, [key, beat])

    async def _build(
        self, due: Entry, fence: dict[str, int], watch: _Watch, troubles: Troubles
    ) -> None:
        if self._store.url and (stored := await self._entries.synopsis_of(due)):
            await self._store.await_restored(Holdings.of([stored]))
        name, began, cleared = due.name, time.monotonic(), self._traffic.cleared
        entry, _ = await self._entries.read(name)  # under the claim, so it has the last build
        if entry is None or not entry.wants_synopses or entry.lineage != due.lineage:
            raise Fenced(f"{name} is gone")
        table = await self._entries.load(entry.table, Table)
        previous = await self._entries.synopsis_of(entry)
        demands, newest = self._traffic.recent(entry)
        keys = {demand_key(name, table.layout), *(previous.forebears if previous else ())}
        demands = [demand for demand in demands if demand.table in keys]
        is_due, tuning = self._is_review_due(entry), self._traffic.tuning
        if is_due and entry.sampled and entry.reviewed is not None:
            watch.known_jobs = 0 if self._traffic.is_awaited(entry) else self._traffic.count(entry)
        ids = set(shared := await self._shared(entry)).union(*(each.joined for each in demands))
        is_outgrown = previous is None or table.sizes.sum() > MOST_GROWTH * previous.chosen_at
        # An id that only jobs have joined on waits for a review, or a repair would read all files.
        is_new = is_due or is_outgrown or is_news(entry, shared)
        joined = tuple(sorted(ids)) if is_new else None
        wanted = Wanted(entry.seed, entry.rollups, demands, is_due, tuning, joined, shared)
        wanted = replace(wanted, thin_seed=entry.thin_seed)
        built = replace(entry, reviewed=newest) if wanted.review else entry
        built = built if joined is None else replace(built, joined=joined, others_keys=shared)
        base = Holdings.of([previous] if previous else [])

        async def commit(synopsis: Synopsis, is_final: bool = False) -> None:
            nonlocal base
            watch.known_jobs *= not is_final
            done = built
            if is_final and wanted.review and demands and entry.built:
                done = replace(built, settled_until=settled_until(time.monotonic() - began))
            if is_final and joined is not None:  # only then, as each change has other tables read
                done = replace(done, large_keys=large_keys(synopsis, joined))
            await self._commit(done, table, fence, synopsis, base, is_final, troubles, cleared)
            base, watch.failing_since = Holdings.of([synopsis]), None

        conclude = partial(commit, is_final=True)
        following = asyncio.create_task(self._follow(entry, whereabouts := Whereabouts()))
        try:
            await build_synopsis(
                self._workers,
                table,
                wanted,
                previous,
                commit=commit,
                conclude=conclude,
                troubles=troubles,
                lineage=entry.lineage,
                copies=shard_copies(entry.copies),
                whereabouts=whereabouts,
            )
        finally:
            following.cancel()

    async def _follow(self, built: Entry, whereabouts: Whereabouts) -> None:
        while True:
            await asyncio.sleep(LOCATING_SECONDS)
            with suppress(Error):
                entry, _ = await self._entries.read(built.name)
                if entry and entry.lineage == built.lineage and entry.table != built.table:
                    whereabouts.newest, built = await self._entries.load(entry.table, Table), entry

    async def _build_and_commit(
        self, due: Entry, fence: dict[str, int], watch: _Watch, troubles: Troubles
    ) -> bool:
        """Commit the samples, or else why there are none. Says which."""
        try:
            await self._build(due, fence, watch, troubles)
        except Fenced:
            raise
        except Unavailable as error:
            log.warning("the samples of %s are left for another try: %s", due.name, error)
            now = time.monotonic()
            watch.failing_since = watch.failing_since or now
            failing_for = now - watch.failing_since
            watch.retry = due.table, now + min(failing_for / 2, RETRY_SECONDS)
            what = "problem" if failing_for > PATIENCE_SECONDS else "delay"
            await self._note(due, fence, **{what: str(error)})
        except Exception as error:
            is_bug = not isinstance(error, Error)
            log.error("cannot sample %s: %s", due.name, error, exc_info=is_bug)
            watch.retry = due.table, time.monotonic() + RETRY_SECONDS
            if not (isinstance(error, ChunkError) and await self._has_lost_chunks(due)):
                await self._note(due, fence, problem=str(error))
        else:
            return True
        return False

    async def _has_lost_chunks(self, due: Entry) -> bool:
        entry, _ = await self._entries.read(due.name)
        if entry is None or entry.lineage != due.lineage:
            return True
        then, now = [await self._entries.load(each.table, Table) for each in (due, entry)]
        return bool(then.everything - now.everything)

    async def _note(self, due: Entry, fence: dict[str, int], **words: str | None) -> None:
        for _ in range(TRIES):
            entry, revision = await self._entries.read(due.name)
            if entry is None or entry.lineage != due.lineage:
                return
            new = replace(entry, **words)
            if new == entry or await self._entries.write(new, revision, fence):
                return

    @owns_drafts
    async def _commit(
        self,
        built: Entry,
        table: Table,
        fence: dict[str, int],
        made: Synopsis,
        base: Holdings,
        is_final: bool,
        troubles: Troubles,
        cleared: int,
    ) -> None:
        """`cleared` is the last purge before the build. A later one may have taken its traffic."""
        for _ in range(TRIES):
            entry, revision = await self._entries.read(built.name)
            if entry is None or not entry.chunks or entry.lineage != built.lineage:
                break
            newer = await self._entries.load(entry.table, Table)
            stored = await self._entries.synopsis_of(entry)
            synopsis = _with_moves(made, base.packs, stored)
            synopsis = _with_shard_moves(synopsis, base.generations, stored)
            problem = _why_unsampled(table, synopsis, troubles, newer) if is_final else None
            if is_current := entry.table == built.table:
                blob = await self._entries.store_synopsis(synopsis, table, entry.synopsis)
            else:
                blob = await self._entries.store_carried(synopsis, table, newer, entry.synopsis)
            delay = _why_unsharded(table, synopsis, troubles)
            new = replace(entry, synopsis=blob, problem=problem, delay=delay)
            if is_final:
                is_whole = is_current or (needs_no_build(table, newer) and not problem)
                new = replace(new, sampled=is_whole, built=built.version, reviewed=built.reviewed)
                new = replace(new, settled_until=built.settled_until, joined=built.joined)
                new = replace(new, large_keys=built.large_keys, others_keys=built.others_keys)
            purged = self._traffic.cleared
            if purged != cleared and quoting(synopsis, self._traffic.asked(built.name)):
                raise Fenced(f"the rollups of {built.name} were chosen for jobs that are purged")
            if purged != cleared and any(built.others_keys.values()):
                raise Fenced(f"{built.name} may have learnt keys from a table that is purged")
            expect = fence | {PURGE_CLEARED: purged}
            if new == entry or await self._entries.write(new, revision, expect):
                return
        raise Fenced(f"{built.name} was dropped, replaced or taken over")
