"""Makes a table equal to its files: when a client asks, and when `following` finds them changed.

A refresh takes every change that it can. What it had to leave out, or why a client's refresh
failed, is kept in the entry as `refresh_problem`, and each job that pins the table repeats that.

Surveys overlap, on any coordinators. One is committed only if no other was committed while it ran,
so an older view of the files never replaces a newer one.
"""

import asyncio
import dataclasses
from collections.abc import AsyncIterator, Collection, Mapping, Set
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from weakref import WeakValueDictionary

import numpy as np
from async_lru import alru_cache
from msgspec.structs import replace

from foresum.blobs import owns_drafts
from foresum.coordinator.catalog.attempts import Attempt
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.catalog.renames import with_renames
from foresum.coordinator.files import (
    announcements,
    forgetting,
    losses,
    orphan_replicas,
    pinned_holders,
    predecessors,
    reconcile,
    remedies,
    set_aside,
    tombstones,
)
from foresum.coordinator.files.evidence import Terms
from foresum.coordinator.files.forgetting import Sight
from foresum.coordinator.files.history import Histories, labels_in, may_share_files, names_over
from foresum.coordinator.files.listings import Looker, Looks, as_listings
from foresum.coordinator.files.lookups import Lookups
from foresum.coordinator.files.reconcile import Surveyed
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.files.retired_replicas import Retirements, retirements
from foresum.coordinator.files.shared_replicas import borrow
from foresum.coordinator.files.source_state import expected, renumbered
from foresum.coordinator.files.worker_calls import process_of
from foresum.coordinator.restoring import RESTORED
from foresum.model.catalog.entry import Entry, SourceState, key_of
from foresum.model.errors import NotFound, TableError, Unavailable
from foresum.model.messages.api import NO_WAIVER, Waiver
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import READER_EDITION, Chunk, Table
from foresum.tables import ON_WORKERS, amending, duplicates, replicas
from foresum.tables.erased import Screen
from foresum.tables.parquet import proving
from foresum.tables.replicas import Label, Reason
from foresum.tables.sources.listing import matches
from foresum.tables.stores import s3

MOST_WARNINGS = 10
MOST_LISTINGS = 4
TURN_SECONDS = 1.0
EAGER_BYTES, EAGER_OBJECTS = 64 << 10, 8
OF_A_VERSION = (
    *("version", "table", "synopsis", "lookup", "chunks", "rows", "size"),
    *("sampled", "problem", "warnings", "is_deferred"),
)
"""The fields of an entry that a refresh sets. Others may change while it runs."""


class Unsettled(Unavailable):
    """The files are between two states, so the table keeps its version for now."""


class Refresher:
    def __init__(self, entries: Entries, looker: Looker, lookups: Lookups) -> None:
        self._entries, self.looker, self._lookups = entries, looker, lookups
        self._workers, self.histories = looker.workers, Histories(entries)
        self._retired = Retirements(entries)
        self._turns = WeakValueDictionary[str, asyncio.Lock]()
        self._places = alru_cache(maxsize=512)(self._load_places)

    async def places(self, entry: Entry) -> SourceState:
        return await self._places(entry.places) if entry.places else SourceState()

    async def table(self, entry: Entry) -> Table:
        return await self._entries.load(entry.table, Table)

    async def synopsis(self, entry: Entry) -> Synopsis | None:
        return await self._entries.synopsis_of(entry)

    @asynccontextmanager
    async def turn(self, name: str) -> AsyncIterator[None]:
        """Two surveys at once would spoil one. So each waits for the other, if that is brief."""
        lock = self._turns.setdefault(key_of(name), asyncio.Lock())
        async with AsyncExitStack() as held:
            with suppress(TimeoutError):
                async with asyncio.timeout(TURN_SECONDS):
                    await held.enter_async_context(lock)
            yield

    def is_surveying(self, name: str) -> bool:
        return (lock := self._turns.get(key_of(name))) is not None and lock.locked()

    async def refresh(
        self, name: str, attempt: Attempt | None = None, waiver: Waiver = NO_WAIVER
    ) -> None:
        """It is committed even if nothing changed, to shut out older surveys.

        Absent workers are awaited before its survey, which any commit in that time would spoil.
        """
        if waiver.forget_absent and (entry := (await self._entries.require(name))[0]).table:
            facts = entry.source, await self.table(entry), await self.places(entry)
            await reconcile.await_workers(self._workers, expected(*facts))
        async with self.turn(name):
            await self._refresh(name, attempt, waiver)

    async def _refresh(self, name: str, attempt: Attempt | None, waiver: Waiver) -> None:
        while True:
            entry, revision = await self._entries.require(name)
            if entry.is_lookup:
                return await attempt.commit(entry, revision) if attempt else None
            try:
                if await self.commit(entry, await self._noting(entry, waiver), attempt):
                    return None
            except NotFound:  # a version's blobs are swept soon after another has taken its place
                if (await self._entries.require(name))[0].survey == entry.survey:
                    raise

    async def _noting(self, entry: Entry, waiver: Waiver) -> Surveyed:
        if entry.is_announced:
            facts = await self.table(entry), await self.places(entry)
            terms = await self.terms(entry, waiver)
            return await announcements.refreshed(self._workers, entry, *facts, terms)
        try:
            return await self._resurvey(entry, await self.terms(entry, waiver))
        except set_aside.Unmatched as error:
            raise TableError(str(error)) from None
        except TableError as error:
            await self._note(entry, str(error))
            raise TableError(str(error)) from error

    async def take(
        self,
        entry: Entry,
        looks: Looks,
        listed: Collection[str],
        may_wait: bool,
        busy: Set[str],
        deleted: Set[str] = frozenset(),
    ) -> Entry | None:
        """Commit what was seen. None if another survey came first.

        A file that cannot be read while it is being written is no reason to call the table stale.
        But no version is fresh that has lost rows which may lie in such a file, or whose listing
        may be torn. If it `may_wait` for a better one, it raises `Unsettled`. The `busy` paths
        have been waited for long enough. The `deleted` ones were told of by workers that have died.
        """
        if looks.is_torn and may_wait:
            raise Unsettled("its files are being moved")
        before, places = await self.table(entry), await self.places(entry)
        terms = dataclasses.replace(await self.terms(entry, NO_WAIVER), removed=deleted)
        found = await reconcile.resurvey(
            self._workers, entry.source, before, places, looks, listed, terms, True, busy
        )
        if found.is_settling and found.is_partial and may_wait and not entry.refresh_problem:
            raise Unsettled(f"its files are changing: {found.problem}")
        is_stale = entry.refresh_problem and not _has_taken_all(places, found)
        if found.is_settling and not (found.is_partial or is_stale):
            found = found._replace(left_out=[], unsure=[])
        is_news = (found.places, found.problem) != (places, entry.refresh_problem)
        if _is_same(before, found.table) and not is_news:
            return entry
        return await self.commit(entry, found, None)

    async def terms(self, entry: Entry, waiver: Waiver) -> Terms:
        screen = await self.histories.screen(entry.name, entry.source, await self.table(entry))
        return await self._terms(entry, screen, waiver, [entry.name])

    async def _terms(
        self, entry: Entry, screen: Screen, waiver: Waiver, names: Collection[str]
    ) -> Terms:
        """With the tombstones of these names."""
        ended = await self._retired.ended(*(names if entry.source.startswith(ON_WORKERS) else ()))
        terms = Terms(screen, ended, waiver, entry.retention, proves=not entry.samples)
        is_restored = entry.source.startswith(ON_WORKERS) and await self._entries.ledger.get(
            RESTORED
        )
        return dataclasses.replace(terms, is_restored=bool(is_restored))

    async def _first_terms(self, blank: Entry, screen: Screen, waiver: Waiver) -> Terms:
        """A file that has ended has done so for every table that may come to cover it, unless the
        table that this replaces follows its files, and has counted it again."""
        is_local = blank.source.startswith(ON_WORKERS)
        names = await names_over(self._entries, blank.source) if is_local else set()
        terms = await self._terms(blank, screen, waiver, {blank.name.lower(), *names})
        old = (await self._entries.read(blank.name))[0] if len(terms.ended) else None
        with suppress(NotFound):  # a table whose blobs are lost is mended by replacing it
            if old and old.table and not old.pinned:
                counted = (await self.table(old)).chunks
                ended = await asyncio.to_thread(tombstones.without, terms.ended, counted)
                return dataclasses.replace(terms, ended=ended)
        return terms

    async def correct(self, entry: Entry) -> Entry:
        """Without the footers that its synopsis has disproved. It may be a newer entry."""
        while entry.synopsis:
            if stored := await self._entries.synopsis_of(entry):  # which drops one that is lost
                before = await self.table(entry)
                table = await asyncio.to_thread(proving.corrected, before, stored.summaries)
                if table is None:
                    break
                await self.amend(entry, table)
            entry, _ = await self._entries.require(entry.name)
        return entry

    async def amend(
        self,
        entry: Entry,
        table: Table,
        places: SourceState | None = None,
        unsure: Collection[str] = (),
    ) -> Entry | None:
        """Commit another account of the same files. None if they have been surveyed since."""
        problems = filter(None, [entry.refresh_problem, *unsure])
        places = places or await self.places(entry)
        places = await asyncio.to_thread(renumbered, places, await self.table(entry), table)
        return await self.commit(entry, Surveyed(table, places, [], list(problems)), None)

    async def strike_lost(self, entry: Entry, looks: Looks) -> bool:
        """Of a pinned table, as holders are no part of what it keeps to. Says if any were lost."""
        before, places = await self.table(entry), await self.places(entry)
        after, places = await pinned_holders.corrected(self._workers, before, places, looks)
        if after is not before:
            await self.amend(entry, after, places)
        return after is not before

    async def note_drained(self, name: str, worker: str, is_so: bool = True) -> None:
        """A worker that has handed over its files will not be absent once it has left."""
        process = process_of(self._workers, worker)
        while process and (entry := (await self._entries.read(name))[0]) and entry.source:
            places = await self.places(entry)
            others = {n: id for n, id in places.drained.items() if n != worker}
            new = replace(places, drained=others | {worker: process} if is_so else others)
            if new == places:
                return
            async with self.turn(name):
                if await self.amend(entry, await self.table(entry), new):
                    return

    async def reclaim(
        self, entry: Entry, names: Collection[str]
    ) -> tuple[Entry, orphan_replicas.Search, set[str]]:
        """Take back what these workers have set aside. Also says why any make it stale."""
        facts = self._workers, self._entries
        while True:
            table, places = await self.table(entry), await self.places(entry)
            kept = set_aside.pieces_in(places)
            found = await orphan_replicas.search(*facts, names, entry.source, table, kept=kept)
            if not found.keepers:
                return entry, found, set()
            newest, _ = await self._entries.require(entry.name)
            if newest.lineage != entry.lineage:
                raise NotFound(f"{entry.name} has been replaced")
            if newest.survey != entry.survey:
                entry = newest
                continue
            if entry.pinned or entry.is_announced or not found.wanted:
                return entry, found, _told(entry, found, {a.label.path for a in found.wanted})
            live = self._workers.live
            found = await orphan_replicas.search(*facts, live, entry.source, table, kept=kept)
            screen = await self.histories.screen(entry.name, entry.source, table)
            after, places, lacking = await orphan_replicas.take_back(
                self._workers, entry.source, table, places, found.wanted, screen
            )
            told = [*filter(None, [entry.refresh_problem]), *remedies.for_doubted(after, places)]
            taken = Surveyed(after, places, [], list(set(told)))
            if new := entry if _is_same(table, after) else await self.commit(entry, taken, None):
                return new, found, _told(entry, found, lacking)

    async def _with_reclaimed(
        self,
        source: str,
        found: Surveyed,
        terms: Terms,
        *earlier: Table,
        recorded: Mapping[str, Label] = {},
        sure: Collection[str] = (),
    ) -> Surveyed:
        if not source.startswith(ON_WORKERS):
            return found
        workers, table, places = self._workers, found.table, found.places
        facts = workers, self._entries, places.listed, source
        kept = {*set_aside.pieces_in(places, terms.waiver.accept), *found.retired}
        aside = await orphan_replicas.search(*facts, *earlier, table, recorded=recorded, kept=kept)
        table = table if earlier else replicas.with_chunks(table, aside.twins)
        wanted, retired = aside.as_waived(terms.waiver, earlier[0].by_path if earlier else (), sure)
        if wanted:
            table, places, _ = await orphan_replicas.take_back(
                workers, source, table, places, wanted, terms.applied_screen
            )
        if not table.chunks and found.left_out:
            problem = in_brief(found.left_out, "; ")
            raise TableError(f"{problem}. No other file is left, so pass that option to this add")
        if not table.chunks:
            raise reconcile.no_files(source)
        unsure = dict.fromkeys(found.unsure + remedies.for_doubted(table, places))
        places, retired = set_aside.without_counted(places, table), {**found.retired, **retired}
        return found._replace(table=table, places=places, unsure=list(unsure), retired=retired)

    async def first_version(self, blank: Entry, screen: Screen, waiver: Waiver) -> Entry:
        terms, recorded = await self._first_terms(blank, screen, waiver), {}
        facts = blank.name, blank.source, blank.reader, terms
        found = await reconcile.survey(self.looker, *facts, await self._still_aside(blank, waiver))
        if blank.source.startswith(ON_WORKERS):
            recorded = await borrow(self._workers, self._entries, blank.source, found.table)
            old, _ = await self._entries.read(blank.name)
            own = await self._last_files(blank.name, old)
            recorded |= {} if old else own
            places = orphan_replicas.with_doubts(found.table, found.places, own.values(), waiver)
            found = found._replace(places=places)
        found = await self._with_reclaimed(blank.source, found, terms, recorded=recorded)
        found = found._replace(table=await self._as_wanted_before(blank, found.table))
        entry = await self._uncommitted(replace(blank, edition=READER_EDITION), found)
        return await self.caught_up(entry, screen, waiver) if found.is_overtaken else entry

    async def _still_aside(self, blank: Entry, waiver: Waiver) -> SourceState:
        """What the table that this replaces has set aside."""
        old, _ = await self._entries.read(blank.name)
        with suppress(NotFound):  # a table whose blobs are lost is mended by replacing it
            if old and old.aside[0]:
                return set_aside.inherited(
                    await self.places(old),
                    lambda path: (
                        not matches(path, waiver.accept)
                        and (
                            old.source == blank.source or orphan_replicas.covers(blank.source, path)
                        )
                    ),
                )
        return SourceState()

    async def ends_before(self, old: Entry | None, new: Entry) -> dict[str, bytes]:
        """To write with a first version: what has ended under other names, or since a drop."""
        if not new.source.startswith(ON_WORKERS):
            return {}
        table, labels = await self.table(new), await self._last_files(new.name, old)
        reasons, rows = await orphan_replicas.ended_meanwhile(self._workers, labels, table)
        dropped = await self._dropped_files(new)
        _, more = await orphan_replicas.ended_meanwhile(self._workers, dropped, table)
        rows = np.concatenate([more, rows])
        others = await names_over(self._entries, new.source) - {new.name.lower()}
        if len(theirs := await self._retired.ended(*others)):
            own = await self._retired.ended(new.name)
            rows = np.concatenate([await asyncio.to_thread(tombstones.beyond, theirs, own), rows])
        absent = {name for label in labels.values() for name in label.homes} - {*self._workers.live}
        return await self._retired.adding(new.name, reasons, rows, table.chunks, Sight(absent))

    async def refuse_unwitnessed(self, old: Entry | None, new: Entry, waiver: Waiver) -> None:
        """A first version must not lack the earlier tables' files, unless they have ended."""
        if not new.source.startswith(ON_WORKERS):
            return
        labels = await self._dropped_files(new)
        with suppress(NotFound):  # a table whose blobs are lost is mended by replacing it
            if old is None:
                labels |= await self.histories.last_originals(new.name)
            elif old.table:
                labels |= await self._last_files(new.name, old)
        if labels:
            names = {new.name.lower(), *await names_over(self._entries, new.source)}
            table, ended = await self.table(new), await self._retired.ended(*names)
            await predecessors.refuse_unwitnessed(self._workers, new, table, labels, ended, waiver)

    async def _dropped_files(self, new: Entry) -> dict[str, Label]:
        """Those in its source that tables of other names had when they were dropped."""
        labels = dict[str, Label]()
        for name in await names_over(self._entries, new.source) - {new.name.lower()}:
            with suppress(NotFound):
                if (await self._entries.read(name))[0] is None:
                    labels |= await self.histories.last_originals(name)
        return await asyncio.to_thread(
            lambda: {id: f for id, f in labels.items() if orphan_replicas.lists(new.source, f.path)}
        )

    async def _last_files(self, name: str, old: Entry | None) -> dict[str, Label]:
        """What is known of those of the table that is being replaced, or else was dropped."""
        with suppress(NotFound):  # a table whose blobs are lost is mended by replacing it
            if old is None:
                return await self.histories.last_files(name)
            if old.table:
                table, places = await self.table(old), await self.places(old)
                return await asyncio.to_thread(labels_in, table, places, ())
        return {}

    async def _as_wanted_before(self, blank: Entry, table: Table) -> Table:
        """A file that was repaired in the table that this replaces still wants as many copies."""
        old, _ = await self._entries.read(blank.name)
        if not (old and old.table and may_share_files(old.source, blank.source)):
            return table
        with suppress(NotFound):  # a table whose blobs are lost is mended by replacing it
            repaired = {c.path: c.wanted for c in (await self.table(old)).chunks if c.wanted}
            kept = (c for c in table.chunks if repaired.get(c.path, 0) > replicas.wanted(c))
            return replicas.with_chunks(
                table, {chunk.id: replace(chunk, wanted=repaired[chunk.path]) for chunk in kept}
            )
        return table

    async def refuse_losses(self, old: Entry, before: Table, new: Entry) -> None:
        """A table that replaces another must not lack the files which that has lost with a disk."""
        is_moved = old.source.startswith(ON_WORKERS) != new.source.startswith(ON_WORKERS)
        if is_moved or s3.is_url(old.source) or s3.is_url(new.source):
            return
        after = await self.table(new)
        paths = before.by_path.keys() - after.by_path.keys()
        if old.source != new.source:
            paths = {path for path in paths if orphan_replicas.covers(new.source, path)}
        if not paths:
            return
        with suppress(NotFound):  # a table whose blobs are lost is mended by replacing it
            places = await self.places(old)
            looks = await self.looker.look_thoroughly(new.source, SourceState())
            held = await asyncio.to_thread(as_listings, before)
            now = {holder: seen.files for holder, seen in looks.seen.items()}
            checked = await losses.check_folders(self._workers, looks, held, now, places)
            every = losses.joined(checked.lost, places.lost)
            for holder in now.keys() & held.keys():  # a deletion of any copy counts
                paths -= {file.path for file in held[holder]}.difference(every.get(holder, ()))
            lost = losses.joined(
                {h: {p: at[p] for p in at.keys() & paths} for h, at in every.items()}
            )
            if lost:
                raise TableError(
                    in_brief(remedies.for_lost(old.name, lost, places, "add it"), "; ")
                )

    async def caught_up(self, entry: Entry, screen: Screen, waiver: Waiver) -> Entry:
        """A first version that is not yet committed, with the changes since it was made."""
        terms = await self._first_terms(entry, screen, waiver)
        return await self._uncommitted(entry, await self._resurvey(entry, terms))

    async def _uncommitted(self, entry: Entry, found: Surveyed) -> Entry:
        places = await self._entries.store(found.places)
        entry = await self.with_table(entry, found.table, may_defer=bool(entry.folders))
        aside = set_aside.told(found.places)
        return replace(entry, places=places, refresh_problem=found.problem, aside=aside)

    async def _resurvey(self, entry: Entry, terms: Terms) -> Surveyed:
        """It lists again if a file changed after its listing, and then reads only what is left."""
        source, table, places = entry.source, await self.table(entry), await self.places(entry)
        first, given_up, witnesses = table, set[str](), dict[str, Mapping[str, str]]()
        doubted = {table.by_id[id].path for id in places.doubted if id in table.by_id}
        await reconcile.await_workers(self._workers, ())
        places = await set_aside.as_waived(self.looker, source, table, places, terms.waiver)
        retired, released = dict[str, Reason](), list[Chunk]()
        for _ in range(MOST_LISTINGS):
            await reconcile.await_workers(self._workers, ())
            looks = await self.looker.look_thoroughly(source, places)
            found = await reconcile.resurvey(self._workers, source, table, places, looks, (), terms)
            given_up.update(found.given_up)
            witnesses.update(found.witnesses)
            retired, released = {**retired, **found.retired}, [*released, *found.released]
            if not found.is_overtaken:
                break
            table, places = found.table, found.places
        if given_up:  # they may have replicas that the table had yet to name
            first = replace(first, chunks=[c for c in first.chunks if c.path not in given_up])
        found = found._replace(given_up=given_up, witnesses=witnesses)
        found = found._replace(retired=retired, released=released)
        return await self._with_reclaimed(source, found, terms, first, sure=given_up - doubted)

    async def with_table(self, entry: Entry, table: Table, may_defer: bool = False) -> Entry:
        """The entry of a new version, which has no samples yet.

        With `may_defer`, a small table's rows are left to the first join that needs them. Else one
        that gains a file each second would be read and stored whole each second.
        """
        rows = int(table.summaries["rows"].to_numpy().sum())
        size = int(table.sizes.sum())
        is_many = s3.is_url(entry.source) and len(table.chunks) > EAGER_OBJECTS
        is_slow = is_many or size > EAGER_BYTES
        is_put_off = may_defer and is_slow and bool(entry.lookup or entry.is_deferred)
        lookup = None if is_put_off else await self._lookups.try_to_store(table)
        notes = (note for _, note in table.layout.notes[:MOST_WARNINGS])
        return replace(
            entry,
            is_deferred=lookup is None and self._lookups.may_fit(table),
            version=entry.version + 1,
            table=await self._entries.store(table, like=entry.table),
            synopsis=None,
            lookup=lookup,
            chunks=len(table.chunks),
            rows=rows,
            size=size,
            sampled=not table.chunks,
            problem=None,
            warnings=(*duplicates.warnings(table), *notes),
        )

    async def _note(self, entry: Entry, problem: str) -> None:
        """Record why the table may differ from its files, unless it has been surveyed since."""
        with suppress(Unavailable):
            while True:
                now, revision = await self._entries.read(entry.name)
                if now is None or now.survey != entry.survey or now.refresh_problem == problem:
                    return
                if await self._entries.write(replace(now, refresh_problem=problem), revision):
                    return

    @owns_drafts
    async def commit(
        self, surveyed: Entry, found: Surveyed, attempt: Attempt | None
    ) -> Entry | None:
        """None if the survey is spoilt. Samples that were stored meanwhile do not spoil it."""
        before = await self.table(surveyed)
        is_same = _is_same(before, found.table)
        version = None if is_same else await self.with_table(surveyed, found.table, not attempt)
        places = await self._entries.store(found.places)
        history = await self.histories.after_refresh(surveyed.name, before, found.table)
        history |= await self._ends_in(
            before, await self.places(surveyed), found, surveyed.is_announced
        )
        while True:
            entry, revision = await self._entries.require(surveyed.name)
            if entry.survey != surveyed.survey:
                return None
            new = replace(
                entry, surveys=entry.surveys + 1, places=places, refresh_problem=found.problem
            )
            new = replace(new, aside=set_aside.told(found.places))
            if version:
                new = replace(new, **{field: getattr(version, field) for field in OF_A_VERSION})
            if version and version.chunks and entry.synopsis:
                if (stored := await self._entries.synopsis_of(entry)) is None:
                    continue
                carried = await self._entries.store_carried(
                    stored, before, found.table, entry.synopsis
                )
                is_built = entry.sampled and not entry.problem
                is_built = is_built and amending.needs_no_build(before, found.table)
                new = replace(new, synopsis=carried, sampled=is_built)
            new, beside = await with_renames(self._entries, new, before, found.table)
            beside |= history
            if attempt:
                message = f"{in_brief(found.left_out, '; ')}. All other changes were taken"
                error = TableError(message) if found.left_out else None
                await attempt.commit(new, revision, error, beside=beside)
            elif await self._entries.write(new, revision, put=beside):
                return new

    async def _ends_in(
        self, before: Table, places: SourceState, found: Surveyed, is_announced: bool
    ) -> dict[str, bytes]:
        """A file that was given up while in doubt may have been deleted, so it gets a tombstone."""
        after, given_up = found.table, found.given_up
        reasons = await asyncio.to_thread(retirements, before, after, given_up)
        sure = {
            path
            for path in given_up
            if path in before.by_path and before.by_path[path].id not in places.doubted
        }
        facts = before, after, found.witnesses, sure, is_announced
        rows = await asyncio.to_thread(tombstones.between, *facts)
        released = (tombstones.rows_of(chunk, {}, {}) for chunk in found.released)
        rows = np.concatenate([rows, *released]) if before.is_local else rows
        new = [after.by_id[id] for id in after.everything - before.everything if after.is_local]
        sight = forgetting.sight_after(places, found.places) if before.is_local else Sight()
        reasons |= found.retired if before.is_local else {}
        return await self._retired.adding(before.name, reasons, rows, new, sight)

    async def _load_places(self, blob: str) -> SourceState:
        return await self._entries.load(blob, SourceState)


def _told(entry: Entry, found: orphan_replicas.Search, lacking: set[str]) -> set[str]:
    contested = {found.paths[id] for id in found.contested}
    return remedies.for_unclaimed(entry.name, lacking, contested)


def _has_taken_all(before: SourceState, found: Surveyed) -> bool:
    """Whether some files were left out before, and the table now has them all."""
    old, new = (
        {p for paths in each.pending.values() for p in paths} for each in (before, found.places)
    )
    return bool(old) and all(path in found.table.by_path and path not in new for path in old)


def _is_same(before: Table, after: Table) -> bool:
    return (after.chunks, after.layout) == (before.chunks, before.layout)
