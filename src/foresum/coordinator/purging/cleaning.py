"""One coordinator's share of every purge that the ledger records.

Its folder has a mark of the last purge that its disk was cleaned after, and of that purge's
ledger. So a disk that was away, has been rolled back or has had another ledger is cleaned, whatever
the record says of it.

One that starts may copy old blobs, or an old log, from one that is not clean yet. So it removes its
barrier only once it has cleaned up, and until then whoever is struck off lists it in their place.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from foresum.coordinator.access import job_tables
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.copy_to import STAGINGS, Staging, is_foreign, is_held
from foresum.coordinator.jobs.purged_jobs import AUDIT, QUOTING, is_earlier, purge_of
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.purging import clearing, erasing, granted, labels, originals, replicas
from foresum.coordinator.purging.beginning import Beginning
from foresum.coordinator.purging.inspecting import Inspector, Tell
from foresum.coordinator.purging.unlearning import Unlearning
from foresum.coordinator.restoring import CLOSED, LEDGER_ID
from foresum.coordinator.tables.service import ROSTER
from foresum.ledger import BARRIERS, revision_of
from foresum.model.catalog.entry import FENCE, key_of
from foresum.model.catalog.purge import PURGE_CLEARED, PURGES, Purge, origin_key
from foresum.model.codec import decode
from foresum.model.errors import Error, TableError
from foresum.system import drafted, files_under
from foresum.tables import SHARED

TICK, RETRY_SECONDS = 0.5, 1.0
LONG_SECONDS = 3.0
"""After so long, a purge's status says what it waits for."""
MARK = "purged"
log = logging.getLogger(__name__)


@dataclass
class Cleaner:
    name: str
    folder: Path
    beginning: Beginning
    unlearning: Unlearning
    inspector: Inspector
    planners: Planners
    sweep: Callable[[], Awaitable[None]]
    """Removes from this coordinator all blobs that the ledger does not name, and kept results."""
    scrub: Callable[[int], Awaitable[None]]
    """Removes from its ledger's files all that it has not held since a purge's revision."""
    remask: Callable[[], Awaitable[None]]
    """Takes from the audit log what may be values."""
    purges: dict[str, Purge] = field(default_factory=dict)
    """By key."""

    def __post_init__(self) -> None:
        self._store = self.beginning.store
        self._view = self._store.mirror.records
        self._store.mirror.listeners.append(self._follow)
        self._waits: dict[object, tuple[float, str]] = {}
        """By step, since when it has been held up, and by what."""
        self._compared: dict[str, list[int]] = {}
        """By purge, the `_state` in which its unseen files were last looked for."""
        self._cleaned = ""
        with suppress(OSError, ValueError):
            self._cleaned = (self.folder / MARK).read_text()

    async def run(self) -> None:
        steps = self._clear_ledger, self._list_holders, self._clean_workers, self._clean_self
        async with asyncio.TaskGroup() as group:
            for step in *steps, self._tell_waits:
                group.create_task(self._repeat(step))

    async def _repeat(self, step: Callable[[Tell], Awaitable[str | None]]) -> None:
        """A step that is not done gives or raises the reason. It is then taken at a slower pace."""

        def tell(why: str) -> None:
            since, _ = self._waits.get(step, (time.monotonic(), ""))
            self._waits[step] = since, why

        while True:
            await asyncio.sleep(RETRY_SECONDS if step in self._waits else TICK)
            if CLOSED in self._view:  # a restore has yet to load some jobs, or the roster
                continue
            if why := await _trying(partial(step, tell)):
                tell(why)
            else:
                self._waits.pop(step, None)

    async def _clear_ledger(self, _: Tell) -> None:
        for key, purge in list(self.purges.items()):
            if purge.is_cleared:
                await self._clear_audit(key)
                continue
            jobs = await self.beginning.jobs_on(purge.table, *QUOTING)
            jobs = [job for job in jobs if job.id in self._store.jobs]
            jobs = [job for job in jobs if is_earlier(self._view, purge, job)]
            if outputs := self.beginning.written:
                await outputs.note_late(purge, jobs)
            ids = [job.id for job in jobs]
            blanks = clearing.blank_receipts, clearing.blank_views
            for rule in partial(clearing.delete_jobs, ids=ids), *blanks:
                while rule(self._view, key):
                    await self._store.settle(partial(rule, key=key))
            await labels.forget(self._store, purge.table)
            blobs, archive = self.beginning.entries.blobs, self.beginning.archive
            await granted.forget_lost_columns(purge.table, self._store, blobs, archive)
            await self._clear_audit(key)
            await self.beginning.note_made(purge)
            await self._store.settle(
                partial(clearing.mark_cleared, key=key, revision=purge.revision)
            )

    async def _clear_audit(self, key: str) -> None:
        while (purge := self.purges[key]).audit_step:
            if purge.audit_step == "mask":
                await self.remask()
            else:
                jobs, marks = self._store.jobs.values(), {AUDIT, origin_key(AUDIT)}
                ids = [j.id for j, _ in jobs if marks & {*job_tables.names_of(j), *j.origins}]
                rule = partial(clearing.delete_jobs, key=key, ids=ids)
                while self.purges[key].audit_step and rule(self._view):
                    await self._store.settle(rule)
            await self._store.settle(partial(clearing.end_audit_step, key=key, old=purge))

    async def _list_holders(self, _: Tell) -> str | None:
        """Those that were absent, once they are back or forgotten. One table holds up no other."""
        why = None
        for key, purge in self._cleared().items():
            has_returned = not purge.unlisted.isdisjoint(self.inspector.workers.live)
            lacks_files = purge.unseen and not purge.unlisted and self._has_changed(key, purge)
            if has_returned or lacks_files or self._forgotten(purge.unlisted & purge.workers):
                why = await _trying(partial(self._catch_up, key, purge, has_returned)) or why
        return why

    async def _catch_up(self, key: str, purge: Purge, has_returned: bool) -> None:
        state = self._state(key, purge)
        forgotten = self._forgotten(purge.workers)
        holders, unseen = await self.beginning.catch_up(purge, has_returned, forgotten)
        rule = partial(clearing.mark_listed, holders=holders, unseen=unseen)
        await self._store.settle(partial(rule, key=key, revision=purge.revision))
        self._compared[key] = state

    def _has_changed(self, key: str, purge: Purge) -> bool:
        return self._compared.get(key) != self._state(key, purge)

    def _state(self, key: str, purge: Purge) -> list[int]:
        return [revision_of(self._view, each) for each in (key, key_of(purge.table), FENCE)]

    async def _clean_workers(self, tell: Tell) -> str | None:
        purges, live = self._cleared(), self.inspector.workers.live.keys()
        for key, purge in purges.items():
            if forgotten := self._forgotten(purge.workers):
                rule = partial(clearing.bar, key=key, revision=purge.revision, forgotten=forgotten)
                await self._store.settle(rule)
                await self._strike_off({key: purge}, set(), forgotten)
            if gone := self._forgotten(purge.kept.keys()):
                rule = partial(clearing.note_kept, kept=dict.fromkeys(gone, frozenset[str]()))
                await self._store.settle(partial(rule, key=key, revision=purge.revision))
            if gone := self._forgotten(purge.originals.keys() - {SHARED}):
                rule = partial(clearing.note_originals, seen=dict.fromkeys(gone, ()))
                rule = partial(rule, source=purge.originals_at)
                await self._store.settle(partial(rule, key=key, revision=purge.revision))
        names = {name for purge in purges.values() for name in purge.workers & live}
        clean = await self.inspector.await_clean(names, tell) if names else set()
        refresher = self.beginning.refresher
        for key, purge in purges.items():
            if back := clean & purge.workers:
                await erasing.spare(refresher.histories, refresher.looker, purge.table, back)
                clean -= await self._note_kept(key, purge, back)
                await originals.review(self._store, self.beginning.entries, refresher, purge, back)
        await self._strike_off(purges, set(), clean)
        silent = names.intersection(live) - clean
        return f"{in_brief(silent)} does not answer, or cannot read its folder" if silent else None

    async def _note_kept(self, key: str, purge: Purge, names: set[str]) -> set[str]:
        """Gives those of these workers that did not answer."""
        facts = self.beginning.entries, self.inspector.workers, purge.table
        stocks = await replicas.suspects(*facts, names)
        kept = {name: {r.id.partition(".")[0] for r in own} for name, own in stocks.items()}
        rule = partial(clearing.note_kept, key=key, revision=purge.revision, kept=kept)
        await self._store.settle(rule)
        if purge.is_of_lineage:
            paths = {r.label.path for own in stocks.values() for r in own if r.label}
            rule = partial(clearing.note_aside, key=key, revision=purge.revision, paths=paths)
            await self._store.settle(rule)
        return names - stocks.keys()

    async def _clean_self(self, tell: Tell) -> None:
        purges, cleared = self._cleared(), revision_of(self._view, PURGE_CLEARED)
        mark = f"{self._view[LEDGER_ID].value.decode()} {cleared}"
        started = revision_of(self._view, barrier := BARRIERS + self.name)
        has_copied = started and any(purge.coordinators for purge in purges.values())
        if cleared and (self._cleaned != mark or has_copied):
            while jobs := await self.unlearning.run():
                tell(f"running jobs use a rollup that quotes a purged job: {in_brief(jobs)}")
                await asyncio.sleep(RETRY_SECONDS)
            tell(f"{self.name} is sweeping its blobs and rewriting its ledger's files")
            await self.sweep()
            await self.scrub(cleared)
            self.planners.forget_queries()
            tell(f"{self.name} has a query whose temporary files are older than the purge")
            await self._outlast_spills()
            await self._outlast_stagings(tell)
            workers = list(self.inspector.workers.live)
            await self.inspector.await_clean(workers, tell)  # of its own builds
            await self.sweep()  # of copies that were on their way
            with drafted(self.folder / MARK) as draft:
                draft.write_text(mark)
            self._cleaned = mark
            log.info("this coordinator's disk is clean of all that has been purged")
        elif cleared and started:  # if there was no quorum, it copied before it could say so
            await self.sweep()
        await self._store.settle(partial(rules.forget, key=barrier, up_to=started))
        if any(self.name in purge.coordinators for purge in purges.values()):
            await self._store.mirror.sync()  # to see who has started during the sweep
            await self._strike_off(purges, {self.name}, set())

    async def _outlast_spills(self) -> None:
        folders = list(self.folder.glob("spill-*"))
        left = await asyncio.to_thread(files_under, *folders)
        while left := left & await asyncio.to_thread(files_under, *folders):
            await self.planners.clear_scratch()
            await asyncio.sleep(TICK)

    async def _outlast_stagings(self, tell: Tell) -> None:
        """The hidden folders of earlier COPYs, but for those of jobs that may still run."""
        keys = [key for key in self._view if key.startswith(STAGINGS)]
        for key in keys:
            while record := self._view.get(key):
                staging, workers = decode(record.value, Staging), self.inspector.workers
                if staging.job in self._store.running or is_foreign(staging, workers):
                    break
                if is_held(staging, self._store):
                    break
                tell("the hidden folder of a COPY that has ended is yet to be removed")
                log.debug("a purge waits for %s", staging.destination.staging)
                await asyncio.sleep(TICK)

    async def _tell_waits(self, _: Tell) -> None:
        due = time.monotonic() - LONG_SECONDS
        waits = tuple(sorted({why for since, why in self._waits.values() if since < due}))
        for key, purge in list(self.purges.items()):
            own = waits if purge.coordinators or purge.workers else ()
            if own != purge.waits.get(self.name, ()):
                rule = partial(clearing.tell_waits, coordinator=self.name, waits=own)
                await self._store.settle(partial(rule, key=key, revision=purge.revision))

    def _forgotten(self, names: Set[str]) -> frozenset[str]:
        """Those of these workers that an operator has since said are gone for good."""
        if not (names and ROSTER in self._view):
            return frozenset()
        known = decode(self._view[ROSTER].value, set[str])
        return frozenset(names).difference(known, self.inspector.workers.live)

    async def _strike_off(
        self, purges: Mapping[str, Purge], coordinators: Set[str], workers: Set[str]
    ) -> None:
        for key, purge in purges.items():
            done = purge.workers & workers - purge.unlisted
            if purge.coordinators & coordinators or done:
                rule = partial(clearing.strike_off, coordinators=coordinators, workers=done)
                rule = partial(rule, members=self.beginning.coordinators)
                await self._store.settle(partial(rule, key=key, revision=purge.revision))

    def _cleared(self) -> dict[str, Purge]:
        return {
            key: purge
            for key, purge in self.purges.items()
            if purge.is_cleared and not purge.audit_step
        }

    def _follow(self, changes: Mapping[str, object]) -> None:
        for key in changes:
            if key.startswith(PURGES):
                self.purges[key] = purge_of(self._view, key)


async def _trying(step: Callable[[], Awaitable[str | None]]) -> str | None:
    try:
        return await step()
    except TableError as error:  # which may quote a file, and the reason is stored
        log.warning("a step of a purge will be tried again: %s", error)
        return "a file of a worker that has returned cannot be taken: see the table's status"
    except (Error, OSError) as error:
        log.warning("a step of a purge will be tried again: %s", error)
        return str(error)
