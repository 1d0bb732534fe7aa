"""Holds jobs to the rule that an answer is of the files as they were at most 30 s before its
submit, or else says that it is stale.

A `Follower` for each table keeps that true in the background, so a submit nearly always only reads
a time. It waits for a round, briefly, if the table has been idle, a worker has just joined, or
files have just been lost. If that is not enough, its job waits for the look: see `jobs.moving`.

Two kinds of job look at the files themselves, as they read none: one that joins to a table's stored
rows, and one that would reuse another's answer where a rollup would have checked each file.
"""

import asyncio
import time
import zlib
from collections.abc import Collection, Mapping
from contextlib import nullcontext
from functools import partial
from itertools import chain
from math import inf
from typing import Protocol

from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.throttle import Throttle
from foresum.coordinator.files import content_hashes
from foresum.coordinator.files.announced_follower import AnnouncedFollower
from foresum.coordinator.files.follower import Follower
from foresum.coordinator.files.listings import UNKNOWN_LISTING, Differences, Looker, differences
from foresum.coordinator.files.lookups import Lookups
from foresum.coordinator.files.open_files import Races
from foresum.coordinator.files.refresher import Refresher
from foresum.coordinator.files.remedies import for_lost, in_brief
from foresum.coordinator.files.scrubbing import Scrubs
from foresum.coordinator.synopses.pack_holders import ask_all
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import ChunkError, Fenced, TableError, Unavailable
from foresum.model.table import Chunk
from foresum.system import Background
from foresum.tables import ON_WORKERS, SHARED
from foresum.tables.erased import digest
from foresum.tables.replicas import ListReplicas, Replica, family_of, piece_of
from foresum.tables.sources.unfinished import CLOSED_SECONDS
from foresum.tables.sources.watching import Stirred
from foresum.tables.stores import s3

FRESH_SECONDS = 30.0
ROUND_SECONDS, LOSS_SECONDS = 5.0, 1.0 + CLOSED_SECONDS
"""Submits wait for a round that has not run for so long: one that is overdue, or takes a loss.
The latter first lets new text files lie still."""
LOOK_SECONDS, OUTAGE_SECONDS = 2.0, 5.0
MOVE_SECONDS = 60.0
LOOKUP_TRIES = 3
REFRESHES = 8


class Upgrader(Protocol):
    """See `upgrade.tables.Upgrades`."""

    async def for_job(self, entry: Entry) -> Entry: ...
    async def await_attempt(self, entry: Entry) -> None: ...
    async def give_way(self, lineage: str) -> None: ...


class Following:
    def __init__(
        self,
        entries: Entries,
        looker: Looker,
        refresher: Refresher,
        lookups: Lookups,
        seat: tuple[int, int],
        upgrades: Upgrader,
    ) -> None:
        """`seat` is this coordinator's number, and how many there are."""
        self._parts, self._seat = (entries, looker, refresher), seat
        self._looker, self._refresher, self._lookups = looker, refresher, lookups
        self._upgrades = upgrades
        self._followers: dict[str, Follower] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._hashing: dict[str, tuple[object, asyncio.Task[None]]] = {}
        """The latest reading of files whole, and the version for which it began."""
        self._proved: dict[str, int] = {}
        """The version whose samples its footers were last held to. These four are by lineage."""
        self._background = Background()
        self._scrubs, self.throttle = Scrubs(refresher), Throttle(REFRESHES)
        self.races = Races(entries, looker.workers, self._background)

    def look_after(self, entries: list[Entry]) -> None:
        followed = {entry.lineage: entry for entry in entries if entry.source}
        for lineage in self._followers.keys() - followed.keys():
            self._followers.pop(lineage).stop()
            self._proved.pop(lineage, None)
            self._tasks.pop(lineage).cancel()
            if reading := self._hashing.pop(lineage, None):
                reading[1].cancel()
        self._scrubs.look_after(followed)
        for entry in followed.values():
            if (follower := self._follower(entry)).newcomers():
                follower.stir(())
            version, task = self._hashing.get(entry.lineage, (None, None))
            is_due = version != (entry.table, entry.samples) and not entry.is_outdated
            is_due = is_due and not (entry.samples and entry.source.startswith(ON_WORKERS))
            if is_due and (task is None or task.done()):
                delay = 0.0 if self._leads(entry) else content_hashes.LEADERS_SECONDS
                work = content_hashes.fill_in(self._parts[0], self._refresher, entry, delay)
                task = self._background.start(work)
                self._hashing[entry.lineage] = (entry.table, entry.samples), task

    def learn(self, entry: Entry) -> None:
        if entry.source.startswith(ON_WORKERS):
            self._background.start(self._follower(entry).note_workers())
        elif entry.source:
            self._follower(entry)

    def stop(self) -> None:
        self._scrubs.look_after({})
        self._background.cancel()
        for follower in self._followers.values():
            follower.stop()

    def hear(self, notice: Stirred) -> None:
        for follower in self._followers.values():
            if follower.entry.source == notice.source:
                follower.hear(notice)

    def describe(self, entry: Entry, since: float = -inf, asked: float = inf) -> Entry:
        """The entry, with all that is known here. It is stale unless checked since that time.

        A job's 30 s are counted from when it was `asked`, however long it has waited since.
        """
        if entry.lineage not in self._followers:
            return entry
        if (follower := self._follower(entry)).entry.is_announced:
            damage = in_brief(self._scrubs.doubts(entry := follower.entry), "; ")
            entry = replace(entry, warnings=(*entry.warnings, *_told_aside(follower)))
            return replace(entry, absent=follower.absent, refresh_problem=damage or None)
        entry, clock, now = follower.entry, time.time(), time.monotonic()  # a pause adds to age
        drift = entry.drift[1] if entry.drift[0] == entry.surveys else ""
        doubts = {*(follower.firm_doubts or [drift])} - {"", entry.refresh_problem}
        doubts |= self._scrubs.doubts(entry)
        doubts |= follower.unclaimed
        problem = "; ".join(filter(None, [entry.refresh_problem, in_brief(doubts, "; ")]))
        if follower.unchecked or follower.doubts:
            since = max(since, min(now, asked) - _max_age(entry))
        if follower.checked < since:
            why = follower.unchecked or in_brief(follower.doubts.values())
            why = why or "listing them takes too long"
            problem = problem or f"they have not been checked for {_max_age(entry):.0f} s: {why}"
        age = now - min(follower.checked, follower.absent_checked)
        checked = clock - age if age < inf else None
        if checked is None and follower.checked > -inf:  # an absent holder was never seen here
            checked = entry.added
        if follower.awaited:
            waiting = f"the table waits for {follower.awaited}, which is still being written"
            entry = replace(entry, warnings=(*entry.warnings, waiting))
        if entry.aside[0]:
            told = f"files are set aside until they change or are accepted: {entry.aside[1]}"
            entry = replace(entry, warnings=(*entry.warnings, told))
        entry = replace(entry, warnings=(*entry.warnings, *_told_aside(follower)))
        entry = replace(entry, checked=checked, absent=follower.absent)
        return replace(entry, refresh_problem=problem or None)

    async def for_job(self, entry: Entry, is_joined: bool, asked: float = inf) -> Entry:
        """The entry to pin, for a job that is submitted now, or was by then. It may be newer,
        unless statements write it: a job reads all such tables at one revision.

        The files of those never change, so none is stale for want of a look.
        """
        newest = await self._newest(entry, is_joined, asked)
        if not entry.folders:
            return newest
        if not entry.source:  # it is as a transaction has left it
            return await self.as_it_was(entry, entry, is_joined)
        follower = self._followers.get(newest.lineage)
        if follower and newest.refresh_problem and not newest.is_outdated:
            known = self.describe(follower.entry, asked=-inf).refresh_problem
            newest = replace(newest, refresh_problem=known)
        if newest.source == entry.source:
            return newest
        if entry.is_outdated:
            raise Fenced(f"{entry.name} has been written while it was upgraded")
        return await self.as_it_was(entry, newest, is_joined)

    async def as_it_was(self, earlier: Entry, newest: Entry, is_joined: bool) -> Entry:
        """A written table's earlier version, with what is known of the files of its newest."""
        earlier = replace(earlier, refresh_problem=newest.refresh_problem, checked=newest.checked)
        return await self._lookups.of_earlier(earlier) if is_joined else earlier

    async def _newest(self, entry: Entry, is_joined: bool, asked: float) -> Entry:
        asked = min(asked, time.monotonic())
        entry = await self._upgrades.for_job(entry)
        if not entry.source or (entry.is_outdated and entry.refresh_problem):
            return entry
        if self._proved.get(entry.lineage) != (built := entry.built):
            entry = await self._refresher.correct(entry)
            self._proved[entry.lineage] = built
        follower, now = self._follower(entry), time.monotonic()
        follower.use()
        is_old = follower.checked < (due := asked - _max_age(entry) + 1)
        if is_old and not (follower.firm_doubts or await follower.is_beyond_rounds(due)):
            is_due = follower.newcomers() or follower.has_regained_workers
            since = now if is_due else max(now - FRESH_SECONDS / 2, follower.relearnt)
            await follower.await_round(since, ROUND_SECONDS)
        elif await self._unlisted(follower):
            await follower.await_round(now, ROUND_SECONDS)
        await follower.await_round(follower.loss_round, LOSS_SECONDS)
        if follower.unclaimed:  # a refresh may have taken them back
            follower.learn(entry)
            await follower.await_round(follower.relearnt, ROUND_SECONDS)
        if follower.deletes and not follower.entry.pinned:
            raise TableError(f"{entry.name} would count rows that are deleted: {follower.deletes}")
        if is_joined and (entry.lookup or self._lookups.may_lack_rows(entry)):
            entry = await self._pin_with_rows(follower, asked)
        else:
            entry = self._pin(follower, entry, asked)
        if entry.is_announced:  # it lacks nothing that absent workers have
            return replace(entry, absent=())
        if self._has_drifted(entry):  # so that a job reads each file that it needs, or fails by it
            entry = replace(entry, synopsis=None)
        if not entry.refresh_problem and (late := await self._unlisted(follower)):
            problem = f"the files on {in_brief(late)} are not yet counted"
            return replace(entry, refresh_problem=problem)
        if entry.refresh_problem:
            return replace(entry, disputed=await self._disputed(follower, entry, asked))
        return entry

    async def _disputed(self, follower: Follower, entry: Entry, asked: float) -> tuple[str, ...]:
        """As `Entry.disputed`, with one file of each folder."""
        places, table = await self._refresher.places(entry), await self._refresher.table(entry)
        is_late, stored = await self._unlisted(follower), follower.entry
        if is_late or stored.survey != entry.survey or entry.pinned:
            return ()
        if stored.refresh_problem and digest(stored.refresh_problem) != places.confined:
            return ()
        has_doubts = follower.firm_doubts or follower.unclaimed or self._scrubs.doubts(entry)
        if has_doubts or follower.others_checked < asked - _max_age(entry):
            return ()
        doubted = (table.by_id[id].path for id in places.doubted if id in table.by_id)
        paths = chain(doubted, *places.pending.values())
        return tuple({path.rpartition("/")[0]: path for path in paths}.values())

    async def has_looked(self, lineage: str, asked: float) -> bool:
        """Whether no further look could clear a job that was submitted by then. It waits a little.

        An absent worker's own disk is not waited for, nor is one that fails.
        """
        follower = self._followers.get(lineage)
        if follower is None or follower.firm_doubts or follower.entry.refresh_problem:
            return True
        if follower.checked >= (
            due := asked - _max_age(follower.entry)
        ) and not await self._unlisted(follower):
            return True
        if await follower.is_beyond_rounds(due):
            return True
        is_due = follower.is_failing or follower.newcomers()
        if not await follower.await_round(time.monotonic() if is_due else asked, ROUND_SECONDS):
            return False
        return not follower.is_failing or follower.entry.source.startswith(ON_WORKERS)

    def is_down(self, lineage: str) -> bool:
        """Whether its shared storage has long failed to be listed, by workers that were there."""
        follower = self._followers.get(lineage)
        return bool(follower and time.monotonic() >= follower.failing_since + OUTAGE_SECONDS)

    async def may_reuse(self, entry: Entry) -> bool:
        """Whether no file is lost, where that is cheap to prove. If not, it is looked into."""
        if not entry.source or entry.source.startswith(ON_WORKERS) or s3.is_url(entry.source):
            return not self._has_drifted(entry)
        found = await self._look(entry, [SHARED])
        if found and found.lost and not entry.refresh_problem:
            self.suspect(entry.lineage)
        return found is not None and not found.lost

    def has_lost(self, lineage: str, since: float, was_told: bool) -> bool:
        """Whether a table that follows its files may have lost some since that time."""
        if (follower := self._followers.get(lineage)) is None or follower.entry.pinned:
            return False
        if was_told:
            return follower.stirred_at >= since
        return follower.lost_at >= since or follower.is_suspect

    def suspect(self, lineage: str) -> None:
        """Have every holder looked at, as a file has been found lost."""
        if follower := self._followers.get(lineage):
            follower.stir(self._looker.holders(follower.entry.source), is_loss=True)
            self.races.meet_loss(follower)

    def hasten(self, lineage: str, *holders: str) -> None:
        """Have these holders' files looked at now."""
        if follower := self._followers.get(lineage):
            follower.stir(holders)

    def is_refused(self, lineage: str, holders: Collection[str], since: float) -> bool:
        """Whether a chunk's holder has since been looked at, and the table could take nothing.

        Its source is then empty or cannot be listed, say, which no refresh notes in the entry.
        """
        if (follower := self._followers.get(lineage)) is None or follower.tried < since:
            return False
        present = self._looker.holders(follower.entry.source)
        return any(
            holder in follower.doubts and holder in present for holder in holders or [SHARED]
        )

    def is_as_it_was(self, lineage: str, chunk: Chunk, since: float) -> bool:
        """Whether its own holders have since listed it so. The table's others may be down."""
        if (follower := self._followers.get(lineage)) is None or follower.entry.refresh_problem:
            return False
        is_checked = follower.has_checked(chunk.holders or [SHARED], since)
        return is_checked and not follower.is_unfinished(chunk.path)

    async def has_other_replica(self, lineage: str, chunk: Chunk) -> bool:
        """Whether a connected worker has a sound one that the chunk does not name."""
        if (follower := self._followers.get(lineage)) is None or not chunk.holders:
            return False
        name, workers = follower.entry.name, self._looker.workers
        orders = dict.fromkeys(
            workers.live.keys() - {*chunk.replicas}, ListReplicas(family_of(name))
        )
        stocks, id = await ask_all(workers, orders, list[Replica]), piece_of(name, chunk)
        return any(r.id == id and not r.is_rotten for stock in stocks.values() for r in stock)

    async def is_endless(self, lineage: str, chunk: Chunk) -> bool:
        """Whether it is being written, and is text, which a program may add to for ever."""
        follower = self._followers.get(lineage)
        if follower is None or not follower.is_unfinished(chunk.path):
            return False
        return (await self._refresher.table(follower.entry)).layout.format != "parquet"

    def checked_since(self, lineage: str, times: Mapping[str, float]) -> set[str]:
        """Those of these workers whose files have been checked since their own times."""
        if (follower := self._followers.get(lineage)) is None or follower.tried < follower.relearnt:
            return set()
        return {name for name, at in times.items() if follower.has_checked([name], at)}

    def has_aside(self, lineage: str) -> bool:
        follower = self._followers.get(lineage)
        return bool(follower and (follower.aside or follower.unclaimed))

    def failing(self, lineage: str) -> set[str]:
        """The holders whose files are in doubt, as when their disks cannot be read."""
        follower = self._followers.get(lineage)
        return set(follower.doubts if follower and not follower.entry.pinned else ())

    def drifted(self, lineage: str) -> dict[str, list[str]]:
        """By holder, the files of a pinned table that it no longer has as they were."""
        follower = self._followers.get(lineage)
        return follower.drifted if follower else {}

    async def places(self, entry: Entry) -> SourceState:
        """With those as pending."""
        places = await self._refresher.places(entry)
        return replace(places, pending=places.pending | self.drifted(entry.lineage))

    async def refuse_lost(self, entry: Entry, chunk: Chunk | None) -> None:
        """Raises `TableError` if the chunk went with a disk, or has vanished."""
        places, path = await self._refresher.places(entry), chunk.path if chunk else ""
        own = {holder: {path: tops[path]} for holder, tops in places.lost.items() if path in tops}
        for why in for_lost(entry.name, own, places):
            raise TableError(why)

    async def catch_up(self, lineage: str, is_needed: bool) -> Entry | None:
        """The table, once its losses are taken, or soon. None if its jobs keep their versions.

        If they are needed, it waits longer, and raises `Unavailable` if a fault prevents that.
        """
        if (follower := self._followers.get(lineage)) is None or follower.entry.pinned:
            return None
        patience = MOVE_SECONDS if is_needed else ROUND_SECONDS
        with self.races.recovering(follower.entry) if is_needed else nullcontext():
            for _ in range(3):  # a day's files are not all deleted at once
                await follower.await_round(follower.loss_round, patience)
        if is_needed and follower.is_failing:
            raise Unavailable(f"cannot check {follower.entry.name}: {follower.unchecked}")
        return follower.entry

    async def await_losses(self, lineage: str) -> None:
        """A pinned table takes none, but strikes off the copies that went with a disk."""
        if (follower := self._followers.get(lineage)) and follower.entry.source.startswith(
            ON_WORKERS
        ):
            await follower.await_round(follower.loss_round, ROUND_SECONDS)

    async def list_whole(self, entry: Entry, chunk: Chunk) -> None:
        """So that the next round proves it checked. A watched source is seldom listed whole."""
        places, holders = await self._refresher.places(entry), chunk.holders or (SHARED,)
        if not entry.is_announced and set(holders).issubset(self._looker.holders(entry.source)):
            await self._looker.look(entry.source, places, holders, is_thorough=True)

    def _has_drifted(self, entry: Entry) -> bool:
        follower = self._followers.get(entry.lineage)
        return bool(entry.pinned and follower and follower.drifted)

    def _leads(self, entry: Entry) -> bool:
        return zlib.crc32(entry.lineage.encode()) % self._seat[1] == self._seat[0]

    def _follower(self, entry: Entry) -> Follower:
        if follower := self._followers.get(entry.lineage):
            follower.learn(entry)
            if (entry := follower.entry).is_announced != isinstance(follower, AnnouncedFollower):
                self._tasks.pop(entry.lineage).cancel()
                follower.stop()
                follower = None
        if follower is None:
            kind = AnnouncedFollower if entry.is_announced else Follower
            follower = kind(entry, self._leads(entry), *self._parts)
            follower.throttle = self.throttle
            for other in self._followers.values() if entry.source.startswith(ON_WORKERS) else ():
                follower.succeed(other)
            self._followers[entry.lineage] = follower
            self._tasks[entry.lineage] = self._background.start(self._follow(follower))
        return follower

    async def _follow(self, follower: Follower) -> None:
        await self._upgrades.await_attempt(follower.entry)  # which each new version would spoil
        await follower.run(partial(self._upgrades.give_way, follower.entry.lineage))

    async def _unlisted(self, follower: Follower) -> set[str]:
        """The workers that have just connected, and that the table's last survey did not see.

        So too those whose files were struck off by a coordinator that cannot reach them.
        """
        if follower.entry.is_announced or not follower.entry.source.startswith(ON_WORKERS):
            return set()
        places, live = await self._refresher.places(follower.entry), self._looker.workers.live
        struck, new = set[str](), follower.newcomers()
        if not follower.entry.pinned and UNKNOWN_LISTING in places.digests.values():
            struck = {name for name in live if places.digests.get(name) == UNKNOWN_LISTING}
        if struck:
            follower.stir(struck)
        return struck | set(new).difference(places.listed) if new else struck

    def _pin(self, follower: Follower, entry: Entry, asked: float) -> Entry:
        if self._followers.get(entry.lineage) is not follower:
            raise Fenced(f"{entry.name} has just been dropped or replaced")
        return self.describe(entry, asked - _max_age(entry), asked)

    async def _look(self, entry: Entry, holders: list[str]) -> Differences | None:
        """None if an answer did not come in time, and those that did show no difference."""
        places, found = await self._refresher.places(entry), Differences([], [], [])
        looks = await self._looker.look(entry.source, places, holders, timeout=LOOK_SECONDS)
        for holder, seen in looks.seen.items():
            if seen.files or seen.gone or seen.is_whole:
                more = differences(await self._refresher.table(entry), holder, seen)
                found = Differences(*(a + b for a, b in zip(found, more, strict=True)))
        return None if looks.failed and not any(found) else found

    async def _pin_with_rows(self, follower: Follower, asked: float) -> Entry:
        """The version whose rows were read, if one that has no stored rows has overtaken it."""
        before, read = self._pin(follower, follower.entry, asked), await self._joinable(follower)
        entry = self._pin(follower, read, asked)
        if entry.lookup or not read.lookup:
            return entry
        return replace(
            read, guard=entry.guard, refresh_problem=before.refresh_problem, checked=before.checked
        )

    async def _joinable(self, follower: Follower) -> Entry:
        """With its rows. A file may go while they are read, or the look may have failed."""
        lineage = follower.entry.lineage
        for _ in range(LOOKUP_TRIES):
            await self._verify_lookup(follower)
            tried = follower.entry
            try:
                with self.races.reading(tried):
                    return await self._lookups.complete(tried)
            except ChunkError:
                self.suspect(lineage)
                await self.catch_up(lineage, is_needed=True)
                if follower.entry.table == tried.table:
                    raise
        raise Unavailable(f"cannot join to {tried.name} yet: its files go as they are read")

    async def _verify_lookup(self, follower: Follower) -> None:
        """Every holder is looked at. A join never uses the old rows of a rewritten one."""
        if follower.entry.is_announced:
            return
        for is_last in (False, False, True):
            entry = follower.entry
            holders = list(self._looker.holders(entry.source))
            found = await self._look(entry, holders)
            if found is None or not any(found) or is_last:
                break
            follower.stir(holders)
            await follower.await_round(time.monotonic(), ROUND_SECONDS)
            if entry.pinned:
                return
        if found and found.changed:
            why = self.describe(entry).refresh_problem
            kind = ChunkError if why and not follower.is_suspect else Unavailable
            raise kind(
                f"cannot join to {entry.name}, as {in_brief(found.changed)} has changed: "
                f"{why or 'it is not yet refreshed'}"
            )


def _told_aside(follower: Follower) -> list[str]:
    told = f"replicas that the table does not use are set aside: {in_brief(follower.aside)}"
    return [told] if follower.aside else []


def _max_age(entry: Entry) -> float:
    return entry.max_age or FRESH_SECONDS
