"""One coordinator's watch on one table: what it knows of the files, and since when.

A round asks the holders that are due how their files differ from the table's last survey. If they
do, it refreshes the table or, if that is pinned, notes why it is stale. A holder is due every few
seconds, when it connects, and when it says that its files have stirred. So a job asks no worker.

Times are this process's monotonic ones, and a round that finds no change writes nothing. Entries
only ever move to a newer view of the files, so a time that was proved for one holds for the next.

Every coordinator follows every table. One of them, the table's leader, hurries after new files,
and the others would take them a few seconds later. All hurry after a loss, which may fail jobs.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Set
from contextlib import suppress
from itertools import filterfalse
from math import inf

from async_lru import alru_cache
from msgspec.structs import replace

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.throttle import Throttle
from foresum.coordinator.files import partial_deletions
from foresum.coordinator.files.departures import Departures
from foresum.coordinator.files.former_homes import returned
from foresum.coordinator.files.listings import (
    LOOK_SECONDS,
    Looker,
    Looks,
    differences,
    has_overtaken,
)
from foresum.coordinator.files.reconcile import await_workers
from foresum.coordinator.files.refresher import Refresher, Unsettled
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.source_state import expected
from foresum.coordinator.files.worker_calls import stint_of
from foresum.coordinator.pool.workers import Worker
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import Error, HasDeletes, NotFound, TableError, Unavailable
from foresum.model.table import Table
from foresum.system import wait_for
from foresum.tables import ON_WORKERS, SHARED, Listed
from foresum.tables.replicas import last_homes, written_to
from foresum.tables.sources.mounts import lacks_disks
from foresum.tables.sources.watching import Stirred
from foresum.wire import Link

LEAST_GAP, LONGEST_GAP, IDLE_GAP = 2.0, 10.0, 300.0
"""The seconds between looks. They are longest if the workers tell of changes themselves."""
IN_USE_SECONDS = 600.0
"""A table is idle once it has had no job here for so long."""
REST, LEAST_REST = 4.0, 0.5
"""Unless a job waits, a refresh is followed by a rest of so many times its length."""
HOLDER_SECONDS = 10.0
"""A worker whose own disk hangs holds up the others' changes for no longer."""
UNSETTLED_SECONDS = 30.0
"""Files that never hold still are taken as they come after so long, and the table is then stale."""
JOIN_SECONDS = 3.0
"""A coordinator that has just started waits so long for workers, before it calls them absent."""
SLOW_LISTING_SECONDS = 2.0
"""A submit waits for no slower one to confirm that a file has been rewritten. An answer that is
known to count the replaced rows is stale meanwhile."""
GATHER_SECONDS = 0.02
"""Changes come in bursts."""
log = logging.getLogger(__name__)


class _BeingTaken(str):
    """A doubt that the refresh which is under way will settle."""


class Follower:
    def __init__(
        self, entry: Entry, is_leader: bool, entries: Entries, looker: Looker, refresher: Refresher
    ) -> None:
        self.entry, self._is_leader = entry, is_leader
        self._entries, self._looker, self._refresher = entries, looker, refresher
        self.used = self._refreshed = time.monotonic()
        self.checked = -inf
        """Every change that a connected holder had before this time is in `entry`, or else in its
        problem."""
        self.others_checked = -inf
        """The same, but for the files that the table has left out."""
        self._present_checked = -inf
        """As `checked`, if no absent holder held it back."""
        self.absent_checked = inf
        """The same, of the absent holders. Users are told the earlier of the two."""
        self.unchecked = ""
        """What keeps `checked` from being later."""
        self._listed: list[str] = []
        """The workers whose own disks have been listed for the table."""
        self._drained: set[str] = set()
        self.is_failing = False
        """Whether the last round met a fault that may pass."""
        self.failing_since = inf
        """When the first began of the latest rounds, if all had workers but no shared storage."""
        self.doubts: dict[str, str] = {}
        """By holder, how its files are known to differ."""
        self.deletes = ""
        """Why its rows must not be counted at all, as its log has deleted some."""
        self.drifted: dict[str, list[str]] = {}
        """Of a pinned table, the paths that each holder has lost, if it has lost any."""
        self.stirred_at = self.lost_at = -inf
        """When a worker last told of a possible loss, and when one was last seen or told of."""
        self.loss_round = -inf
        """A round that begins no earlier takes every loss that is known."""
        self.relearnt = -inf
        """When a survey last made the reasons for doubt out of date."""
        self.began = self.tried = -inf
        """When the latest round began, and the latest that has ended."""
        self.aside: list[str] = []
        """Names the replicas that are set aside under the table's name."""
        self.unclaimed: set[str] = set()
        """Says which of those may be of files that it should have, and has not taken back."""
        self.arriving: dict[str, list[Listed]] = {}
        """By holder, the files that are being taken."""
        self._keepers: set[str] = set()
        self._searched_with: set[str] = set()
        """The table's holders at the last search for replicas. Those of their files were named."""
        self._examined: dict[str, Link | None] = {}
        """By holder, the link over which all its files, folders and replicas were gone through."""
        self._as_of: dict[str, float] = {}
        age = max(time.time() - entry.added, 0.0) if entry.added and not entry.surveys else inf
        self._added = self.used - age
        """If the table is new, all its holders have been listed since then."""
        self._absence = ""
        """What `unchecked` says of absent workers. A survey does not put it out of date."""
        self._unfinished: dict[str, float] = {}
        """The files that are left out while they are written, and since when each has counted."""
        self._noted = entry.survey
        """The survey that left them out."""
        self._asked: dict[str, tuple[float, Link | None]] = {}
        self._all_asked: list[Worker] = []
        """The connected workers, when none of them was last seen to be a newcomer."""
        self._stirred: set[str] = set()
        self._departures = Departures(looker.workers, refresher)
        self._reverted: dict[str, float] = {}
        """By holder, the last return to an earlier listing for which surveys were shut out."""
        self._unsettled_since, self._awaited_since = inf, -inf
        self._in_line_since, self._in_line_for = inf, 0.0
        """Of the latest round. Its waits for a turn do not show that it is slow."""
        self.throttle = Throttle(1)
        """Of refreshes. All of a coordinator's followers are given the same."""
        self._gap, self._rest_until, self._retry_at = LEAST_GAP, -inf, -inf
        self._is_hurried = self._is_running = self._lacked_workers = False
        self._wake, self._ended = asyncio.Event(), asyncio.Event()
        self._missed = alru_cache(1)(self._find_missed)
        self._begin()

    def _begin(self) -> None:
        """For a subclass's own state."""

    def succeed(self, other: "Follower") -> None:
        """A purge gives a table a new lineage. Its absent holders are as well checked as before."""
        old, new, live = other.entry, self.entry, self._looker.workers.live
        is_same = (old.name, old.source, old.added) == (new.name, new.source, new.added)
        if is_same and old.added and old.surveys <= new.surveys and not old.is_announced:
            self._as_of |= {h: at for h, at in other._as_of.items() if h and h not in live}

    def stop(self) -> None:
        """Nobody may wait any longer for its rounds, which have been cancelled."""
        self.tried = inf
        self._ended.set()

    @property
    def is_suspect(self) -> bool:
        """Whether files may be lost that the table still has."""
        return self.tried < self.loss_round

    @property
    def firm_doubts(self) -> list[str]:
        """A change that is being taken is none. It only keeps `checked` from moving on."""
        return [why for why in self.doubts.values() if not isinstance(why, _BeingTaken)]

    @property
    def absent(self) -> tuple[str, ...]:
        away = filterfalse(self._looker.workers.live.__contains__, self._listed)
        return tuple(name for name in away if name not in self._drained)

    def has_checked(self, holders: Collection[str], since: float) -> bool:
        """Whether these holders' changes before that time have all been seen, whoever is away."""
        return all(self._as_of.get(h, -inf) >= since and h not in self.doubts for h in holders)

    @property
    def awaited(self) -> str:
        """Names the files that are left out until they are finished."""
        is_current = self._noted == self.entry.survey and not self.entry.refresh_problem
        return in_brief(self._unfinished) if is_current else ""

    def is_unfinished(self, path: str) -> bool:
        return path in self._unfinished

    def newcomers(self) -> list[str]:
        """The connected workers whose own disks have not been looked at since they connected."""
        if not self.entry.source.startswith(ON_WORKERS):
            return []
        live, asked = self._looker.workers.live, self._asked
        if (workers := list(live.values())) == self._all_asked:  # each submit asks this
            return []
        names = [name for name, w in live.items() if asked.get(name, (0, None))[1] is not w.link]
        self._all_asked = [] if names else workers
        return names

    @property
    def has_regained_workers(self) -> bool:
        """Whether there are some now, though the last round had none to ask."""
        return self._lacked_workers and bool(self._looker.workers.live)

    async def is_beyond_rounds(self, since: float) -> bool:
        """Whether only an absence keeps `checked` before that time, which no round can change.

        The newest entry is judged, as a survey since the last round may have forgotten the absent.
        """
        if not self.checked < since <= self._present_checked or self.entry.pinned:
            return False
        present = frozenset(self._looker.holders(self.entry.source))
        missed = await self._missed(self.entry.table, self.entry.places, present)
        return not self.newcomers() and any(self._as_of.get(h, inf) < since for h in missed)

    def learn(self, entry: Entry) -> None:
        is_noted = entry.refresh_problem not in (None, self.entry.refresh_problem)
        if is_noted and entry.survey == self.entry.survey:  # a refresh has failed
            self.stir(self._looker.holders(entry.source), is_loss=True)
        is_mended = self.entry.refresh_problem and not entry.refresh_problem
        had_doubts = self.doubts or self.unchecked or self.unclaimed or is_mended
        if entry.surveys > self.entry.surveys and (had_doubts or self.absent):
            self.stir(list(self.doubts))
            self.doubts, self.relearnt = {}, time.monotonic()
            self.unchecked = self.unchecked if self.unchecked == self._absence else ""
        if entry.surveys > self.entry.surveys:
            self.deletes, self.drifted = "", {}
            self._stirred.update(self._keepers if self.unclaimed else ())
        if entry.surveys >= self.entry.surveys:
            self.entry = entry

    async def note_workers(self) -> None:
        """Which ones count, without waiting for a round."""
        with suppress(Error):  # which a round tells of
            places = await self._refresher.places(entry := self.entry)
            if entry.places == self.entry.places:
                self._listed = sorted({*self._listed, *places.digests})
                self._drained = set(places.drained)

    def use(self) -> None:
        was_idle, self.used = self._is_idle(), time.monotonic()
        if was_idle:
            self._wake.set()

    def stir(self, holders: Collection[str], is_loss: bool = False) -> None:
        """Have these holders looked at afresh."""
        self._stirred.update(holders)
        if is_loss:
            self.stirred_at = self.lost_at = self.loss_round = time.monotonic()
        self._wake.set()

    def hear(self, notice: Stirred) -> None:
        if notice.departed:
            self._departures.hear(notice, self.entry)
        elif notice.is_loss or self._is_leader:
            self.stir([notice.holder], notice.is_loss)

    async def await_round(self, since: float, patience: float) -> bool:
        """Wait for a round that began after that time. False if one has taken too long."""
        self._awaited_since = max(self._awaited_since, since)
        with suppress(TimeoutError):
            while self.tried < since:
                is_running = self._is_running
                self._is_hurried = self._is_hurried or not is_running or self.began < since
                self._wake.set()
                now = time.monotonic()
                worked = min(now, self._in_line_since) - self.began - self._in_line_for
                left = patience - worked if is_running else patience
                await wait_for(self._ended.wait(), max(left, 0.0))
        return self.tried >= since

    async def run(self, give_way: Callable[[], Awaitable[None]] | None = None) -> None:
        """`give_way` is awaited before each round."""
        while True:
            if give_way:
                await give_way()
            self._is_hurried, self._is_running, self.began = False, True, time.monotonic()
            self._in_line_for, had_workers = 0.0, bool(self._looker.workers.live)
            if self.has_regained_workers:
                self._stirred.add(SHARED)
            try:
                await self._round()
            except Exception as error:  # nothing may stop it
                self.unchecked, is_bug = str(error), not isinstance(error, Error)
                self.is_failing, self._gap = isinstance(error, Unavailable), LEAST_GAP
                log.warning("cannot follow %s: %s", self.entry.name, error, exc_info=is_bug)
            self._is_running, self.tried = False, self.began
            self._lacked_workers = self.is_failing and not had_workers
            is_out = self.is_failing and had_workers and bool(self._looker.workers.live)
            is_out = is_out and not self.entry.source.startswith(ON_WORKERS)
            self.failing_since = min(self.failing_since, self.began) if is_out else inf
            self._ended.set()
            self._ended = asyncio.Event()
            await self._pause()

    async def _pause(self) -> None:
        while not self._is_hurried:
            self._wake.clear()
            now = time.monotonic()
            due = self.began + self._present_gap()
            if self._stirred or self.tried < self.relearnt or self.newcomers():
                due = min(due, self._rest_until)
            if due <= now:
                return await asyncio.sleep(GATHER_SECONDS)
            with suppress(TimeoutError):
                await wait_for(self._wake.wait(), due - now)
        return None

    def _is_awaited(self) -> bool:
        return self.tried < self._awaited_since or self.is_suspect

    def _is_idle(self) -> bool:
        return time.monotonic() - self.used > IN_USE_SECONDS

    def _present_gap(self) -> float:
        return min(IDLE_GAP if self._is_idle() else self._gap, self.entry.refresh_every or inf)

    async def _round(self) -> None:
        source, workers = self.entry.source, self._looker.workers
        if not self._asked:
            await await_workers(workers, ())
            left = self._looker.first_asked + JOIN_SECONDS - time.monotonic()
            await await_workers(workers, await self._holders() - {SHARED}, max(left, 0.0))
        gap, holders = self._present_gap(), self._looker.holders(source)
        links = {h: workers.live[h].link if h else None for h in holders}
        stirred, self._stirred = self._stirred, set()
        stirred = stirred.union(self.newcomers() if self._asked else ()) & links.keys()
        early = self.began - min(gap, LONGEST_GAP) / 2
        due = stirred | {h for h in links if self._asked.get(h, (-inf,))[0] < early}
        within = 0.0 if stirred else min(gap, LONGEST_GAP) / 2
        try:
            looks = await self._look_and_take(due, within)
            await self._reclaim({h: links[h] for h in looks.seen.keys() & links.keys()})
        finally:
            self._asked |= {holder: (self.began, links[holder]) for holder in due}
        await self._note_unfinished(looks)
        self._as_of |= {h: max(looks.as_of[h], self._as_of.get(h, -inf)) for h in looks.seen}
        failed = {h: str(e) for h, e in looks.failed.items() if isinstance(e, TableError)}
        self.doubts |= failed
        if isinstance(error := looks.failed.get(SHARED), HasDeletes) or looks.seen:
            self.deletes = str(error or "")
        self.is_failing = len(failed) < len(looks.failed)
        if looks.seen:
            is_told = all(seen.is_watched for seen in looks.seen.values())
            took = max(len(links) / 100, *(5 * seen.took for seen in looks.seen.values()))
            is_slow = is_told or not self._is_leader
            self._gap = LONGEST_GAP if is_slow else min(max(took, LEAST_GAP), LONGEST_GAP)
        if looks.failed:
            self._gap = LEAST_GAP
        await self._reckon(links, looks)

    async def _reclaim(self, seen: dict[str, Link | None]) -> None:
        new = {holder for holder, link in seen.items() if self._examined.get(holder) is not link}
        if self._searched_with - (holders := await self._holders()):  # some have been forgotten
            new |= self._looker.workers.live.keys()
        if new or not self._keepers.isdisjoint(seen):
            names = new | self._keepers
            while True:
                entry, found, lacking = await self._refresher.reclaim(self.entry, names)
                if not lacking or entry.surveys >= self.entry.surveys:
                    break  # else a refresh may have taken them meanwhile
            self.aside, self._keepers, self.unclaimed = found.others, found.keepers, lacking
            self.learn(entry)
        self._examined |= seen
        self._searched_with = holders

    def _is_unexamined(self, holder: str, places: SourceState) -> bool:
        """A worker may have returned with other disks, and with files that were struck off."""
        if worker := self._looker.workers.live.get(holder):
            has_been_away = places.examined.get(holder) != stint_of(self._looker.workers, holder)
            return has_been_away and self._examined.get(holder) is not worker.link
        return holder not in self._examined and lacks_disks(places.folders.get(holder, {}))

    async def _note_unfinished(self, looks: Looks) -> None:
        """A new Parquet file can have had a footer, and so rows, only since it was last written.
        Any other may have had rows since it was made, or since its holder was last looked at."""
        entry, before = self.entry, self._unfinished
        places, self._unfinished = await self._refresher.places(entry), {}
        self._noted = entry.survey
        for holder, paths in places.pending.items():
            table, seen = await self._refresher.table(entry), looks.seen.get(holder)
            ages = {f.path: seen.clock - f.stamp / 1e9 for f in seen.files} if seen else {}
            for path in set(paths).difference(places.proving):
                since = self._as_of.get(holder, -inf)
                if table.layout.format == "parquet" and path in ages and path not in table.by_path:
                    since = max(since, self.began - max(ages[path], 0.0))
                if seen and path in seen.created and path not in table.by_path:
                    since = max(since, self.began - seen.created[path])
                since = before.get(path, since)
                self._unfinished[path] = min(since, self._unfinished.get(path, inf))

    async def _reckon(self, present: Collection[str], looks: Looks) -> None:
        """The table is as well checked as its least checked holder.

        An absent one is left out only if it lacks the source's folder. One that has drained is not
        absent, but nobody knows if the last originals are still on it.
        """
        places = await self._refresher.places(self.entry)
        unseen = (await self._holders()).difference(present)
        away = unseen.difference(places.drained)
        table, known = await self._refresher.table(self.entry), {*present, *away}
        is_open = away and not self.entry.pinned
        missed = await asyncio.to_thread(written_to, table, places, away) if is_open else ()
        if drained := unseen - away:
            unseen = away | drained & await asyncio.to_thread(last_homes, table, present)
        self._as_of = dict.fromkeys(unseen, self._added) | self._as_of
        times = [self._as_of.get(h, -inf) for h in ({*present, *missed} if present else known)]
        self.others_checked = min(times, default=-inf)
        self.checked = min([*times, *self._unfinished.values()], default=-inf)
        times = [*(self._as_of.get(h, -inf) for h in present), *self._unfinished.values()]
        self._present_checked = min(times) if present else -inf
        self.absent_checked = min((self._as_of.get(h, -inf) for h in unseen), default=inf)
        self._listed = sorted(known - {SHARED})
        self.doubts = {holder: why for holder, why in self.doubts.items() if holder in known}
        if not present:
            self.unchecked = "no worker is connected"
        elif missed and not looks.failed:
            self.unchecked = self._absence = (
                f"new files may be on {in_brief(missed)} alone, which is not connected (if it is "
                "gone for good, refresh with forget_absent. A longer max_age allows for longer "
                "absences, and none makes a table stale that has follow='announced')"
            )
        elif self._unfinished and not (looks.failed or self.entry.refresh_problem):
            self.unchecked = f"{in_brief(self._unfinished)} is still being written"
        else:
            self.unchecked = in_brief(
                [f"{h}: {e}" if h else str(e) for h, e in looks.failed.items()]
            )

    async def _find_missed(
        self, version: str | None, state: str | None, present: frozenset[str]
    ) -> set[str]:
        entry = replace(self.entry, table=version, places=state)
        table, places = await self._refresher.table(entry), await self._refresher.places(entry)
        away = expected(entry.source, table, places).difference(present, places.drained)
        return await asyncio.to_thread(written_to, table, places, away)

    async def _holders(self) -> set[str]:
        if not self.entry.source.startswith(ON_WORKERS):
            return {SHARED}
        entry, refresher = self.entry, self._refresher
        return expected(entry.source, await refresher.table(entry), await refresher.places(entry))

    async def _look_and_take(self, due: set[str], within: float) -> Looks:
        """Gives the looks that `entry` now accounts for.

        While files keep coming, other coordinators may always be first to take them. It is enough
        that they have taken all that one of its own looks saw.
        """
        outrun: list[tuple[Table, Looks]] = []
        while True:
            if (entry := self.entry).is_announced:
                raise NotFound(f"{entry.name} is no longer watched")
            places = await self._refresher.places(entry)
            if (ended := await self._departures.settle(entry, self._as_of)) is None:
                await self._is_newest(entry)
                continue
            if ended:  # they may have been moved
                due, within = set(self._looker.holders(entry.source)), 0.0
            looks = await self._look(places, due, within)
            if await self._has_shut_out(entry, looks):
                continue
            is_timed = self.began - self._refreshed >= (entry.refresh_every or inf) * 0.9
            if entry.pinned and not is_timed:
                if await self._has_struck_lost(entry, looks):
                    continue
                await self._compare(entry, looks)
                return looks
            self._refreshed = self.began
            is_news = ended or self._is_news(entry, places, looks)
            if not (is_news or await self._has_disk_back(entry, looks)):
                self.doubts = {h: why for h, why in self.doubts.items() if h not in looks.seen}
                self._unsettled_since = inf
                return looks
            table = await self._refresher.table(entry)
            for before, earlier in reversed(outrun) if not (entry.refresh_problem or ended) else ():
                if await asyncio.to_thread(has_overtaken, table, looks, before, earlier):
                    self.doubts = {h: why for h, why in self.doubts.items() if h not in looks.seen}
                    self._stirred.update(looks.seen)
                    return looks._replace(as_of=earlier.as_of)
            self._in_line_since = time.monotonic()
            async with self.throttle.turn(self._is_awaited):
                self._in_line_for += (began := time.monotonic()) - self._in_line_since
                self._in_line_since = inf
                try:
                    async with self._refresher.turn(entry.name):
                        taken = await self._take(entry, places, looks, ended)
                finally:
                    rest = max(REST * (time.monotonic() - began), LEAST_REST)
                    self._rest_until = time.monotonic() + min(rest, LONGEST_GAP / 2)
                    self._retry_at = time.monotonic() + 4 * rest
            if taken:
                return taken
            outrun.append((table, looks))

    async def _has_shut_out(self, entry: Entry, looks: Looks) -> bool:
        """A survey that is under way may have seen a change that has since been undone.

        It would take the table back to an older view than these looks, unless a commit spoils it.
        """
        times = {holder: seen.reverted for holder, seen in looks.seen.items() if seen.reverted}
        if times.items() <= self._reverted.items():
            return False
        await self._refresher.amend(entry, await self._refresher.table(entry))
        await self._is_newest(entry)
        self._reverted |= times
        return True

    async def _look(self, places: SourceState, holders: set[str], within: float = 0.0) -> Looks:
        timeout = HOLDER_SECONDS if self.entry.source.startswith(ON_WORKERS) else LOOK_SECONDS
        whole = {holder for holder in holders if self._is_unexamined(holder, places)}
        places = replace(
            places, digests={h: d for h, d in places.digests.items() if h not in whole}
        )
        return await self._looker.look(self.entry.source, places, holders, within, timeout)

    def _is_news(self, entry: Entry, places: SourceState, looks: Looks) -> bool:
        if looks.seen and (entry.refresh_problem or places.pending) and self.began > self._retry_at:
            return True
        if not entry.refresh_problem and any(seen.doubt for seen in looks.seen.values()):
            return True
        if looks.seen and partial_deletions.is_overdue(places):
            return True
        listed, with_folder = set(places.listed), set(places.with_folder)
        return any(
            s.is_whole
            or s.digest != places.digests.get(h)
            or h not in listed
            or s.has_folder != (h in with_folder)
            for h, s in looks.seen.items()
        )

    async def _has_disk_back(self, entry: Entry, looks: Looks) -> bool:
        """A lost disk may return with none of its files, which no listing shows."""
        if not (places := await self._refresher.places(entry)).given_up:
            return False
        table = await self._refresher.table(entry)
        return bool(await returned(self._looker.workers, table, places, looks.seen))

    async def _take(
        self, entry: Entry, places: SourceState, looks: Looks, ended: Set[str] = frozenset()
    ) -> Looks | None:
        """None if the table has been surveyed since `entry`, which is then learnt.

        The loss of a last copy is confirmed by a second look at every holder: a listing takes
        time, and may have passed between the two halves of a move or a compaction.
        """
        if not await self._is_newest(entry):
            return None
        table, holders = await self._refresher.table(entry), self._looker.holders(entry.source)
        again = places.pending.keys() - looks.seen.keys() & set(holders)
        found = {h: differences(table, h, seen) for h, seen in looks.seen.items()}
        lost = {holder: set(own.lost) for holder, own in found.items()}
        for holder, paths in lost.items() if self.entry.survey == entry.survey else ():
            news = paths.difference(places.pending.get(holder, ()))
            if news := {
                p for p in news if all(p in lost.get(h, ()) for h in table.by_path[p].holders)
            }:
                why, seen = f"{in_brief(news)} has changed or gone", looks.seen[holder]
                is_rewritten = not (seen.declared or news.isdisjoint(found[holder].changed))
                kind = str if is_rewritten and seen.took > SLOW_LISTING_SECONDS else _BeingTaken
                self.doubts.setdefault(holder, kind(f"{why}, and is being refreshed"))
                self.lost_at, again = time.monotonic(), set(holders)
                self.loss_round = max(self.loss_round, self.began)
        asked = set[str]()
        while due := (again | _concerned(table, looks, holders)) - asked - looks.failed.keys():
            looks, asked = looks.then(await self._look(places, due)), asked | due
        if not looks.seen:
            return looks
        listed = places.listed or table.holders
        may_wait = self.began < self._unsettled_since + UNSETTLED_SECONDS
        busy = {p for p, at in self._unfinished.items() if self.began > at + UNSETTLED_SECONDS}
        self.arriving = {holder: seen.files for holder, seen in looks.seen.items()}
        try:
            taken = await self._refresher.take(entry, looks, listed, may_wait, busy, ended)
        except Unsettled:
            self._try_again(looks)
            raise
        except TableError as error:
            if may_wait and await self._has_later_commit(places, looks):
                self._try_again(looks)
                raise Unsettled(f"its files are changing: {error}") from error
            self.doubts |= dict.fromkeys(looks.seen, str(error))
            return looks._replace(seen={})
        finally:
            self.arriving = {}
        if taken is None:
            await self._is_newest(entry)
            return None
        self.learn(taken)
        if not taken.refresh_problem:
            self._unsettled_since = inf
        self.doubts = {h: why for h, why in self.doubts.items() if h not in looks.seen}
        return looks

    def _try_again(self, looks: Looks) -> None:
        self._unsettled_since = min(self._unsettled_since, self.began)
        self._stirred.update(looks.seen)

    async def _has_later_commit(self, places: SourceState, looks: Looks) -> bool:
        """Of a lake. The files of the commit that was listed may then have been vacuumed."""
        if not ((seen := looks.seen.get(SHARED)) and seen.declared):
            return False
        later = (await self._look(places, {SHARED})).seen.get(SHARED)
        return later is not None and later.digest != seen.digest

    async def _is_newest(self, entry: Entry) -> bool:
        newest, _ = await self._entries.read(entry.name)
        if newest is None or newest.lineage != entry.lineage:
            raise NotFound(f"{entry.name} has been dropped or replaced")
        self.learn(newest)
        return newest.survey == entry.survey

    async def _record_drift(self, entry: Entry, why: str) -> None:
        """Before anyone is told, so that a job says so whichever coordinator takes it."""
        while True:
            newest, revision = await self._entries.require(entry.name)
            if (newest.lineage, newest.surveys) != (entry.lineage, entry.surveys):
                return
            noted = replace(newest, drift=(entry.surveys, why))
            if noted == newest or await self._entries.write(noted, revision):
                return

    async def _has_struck_lost(self, entry: Entry, looks: Looks) -> bool:
        if not entry.source.startswith(ON_WORKERS):
            return False
        table, places = await self._refresher.table(entry), await self._refresher.places(entry)
        seen = {
            holder: reply
            for holder, reply in looks.seen.items()
            if (holder in places.given_up and reply.files)
            or not set(differences(table, holder, reply).gone) <= set(self.drifted.get(holder, ()))
        }
        is_struck = seen and await self._refresher.strike_lost(entry, looks._replace(seen=seen))
        return bool(is_struck) and not await self._is_newest(entry)

    async def _compare(self, entry: Entry, looks: Looks) -> None:
        """Of a pinned table."""
        doubts, drifted = {}, {h: lost for h, lost in self.drifted.items() if h not in looks.seen}
        for holder, seen in looks.seen.items():
            if seen.doubt:
                doubts[holder] = seen.doubt
            if seen.files or seen.gone or seen.is_whole:
                table = await self._refresher.table(entry)
                found = differences(table, holder, seen)
                if found.lost:
                    drifted[holder] = found.lost
                    doubts[holder] = (
                        f"{in_brief(found.lost)} has changed or gone since it was pinned"
                    )
                elif found.new:
                    doubts[holder] = f"{in_brief(found.new)} is not counted until a refresh"
        known = {h: why for h, why in self.doubts.items() if h not in looks.seen} | doubts
        if bool(known) != bool(self.doubts):
            await self._record_drift(entry, in_brief(set(known.values()), "; "))
        if entry.survey == self.entry.survey:
            self.doubts, self.drifted = known, drifted
            for holder in doubts:
                del looks.seen[holder]
        else:
            self.stir(looks.seen)
            looks.seen.clear()


def _concerned(table: Table, looks: Looks, live: Collection[str]) -> set[str]:
    """The other holders of the files that differ, as nothing is believed of one that is not asked.

    If a file's last live original has gone, it may have been moved to any worker.
    """
    found = {holder: differences(table, holder, seen) for holder, seen in looks.seen.items()}
    gone, others = {holder: set(own.gone) for holder, own in found.items()}, set[str]()
    for holder, own in found.items():
        for path in table.by_path.keys() & {*own.lost, *own.new}:
            homes = {name for name, _, _ in table.by_path[path].copies if name in live}
            if homes and holder and all(path in gone.get(name, ()) for name in homes):
                return set(live)
            others |= homes - {holder}
    return others
