"""What clients can do with jobs. Any coordinator answers for any job.

Every call catches up with the ledger, so it reflects all that was acknowledged before it
began, anywhere. A coordinator that cannot catch up refuses with `Unavailable`.
"""

import asyncio
import time
from collections.abc import Callable, Container, Mapping
from contextlib import suppress
from functools import partial

import pyarrow as pa
from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.coordinator.access.job_tables import listed
from foresum.coordinator.audit.records import of_cancel_by_key
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.admission import Admission
from foresum.coordinator.jobs.ddl import Changes, Check, assume_waiting, has_taken_effect
from foresum.coordinator.jobs.governor import Governor
from foresum.coordinator.jobs.holds import Shown
from foresum.coordinator.jobs.manifests import Manifests, owner_for
from foresum.coordinator.jobs.ownership import Ownership
from foresum.coordinator.jobs.pages import PageCount
from foresum.coordinator.jobs.repinning import Repinning
from foresum.coordinator.jobs.resolving import Resolver
from foresum.coordinator.jobs.reuse import Reuse
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.jobs.stories import Stories
from foresum.coordinator.jobs.stranded import Stranded
from foresum.coordinator.jobs.submitting import Submits
from foresum.coordinator.jobs.version_moves import Moves
from foresum.coordinator.jobs.versions import version_of, versions_read
from foresum.coordinator.restoring import own_revision
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.writes.drafting import Drafting
from foresum.ledger import Change, View
from foresum.model.catalog.access import Caller, Step
from foresum.model.catalog.versions import is_root
from foresum.model.config import Limits
from foresum.model.errors import Fenced, NotFound, Unavailable
from foresum.model.job import STAGE_MARK, Progress, Request
from foresum.model.messages.api import Outline
from foresum.model.messages.control import PutPage, Story
from foresum.model.messages.service import Evaluate, Sent, Stowed, Translate, Translation
from foresum.model.messages.transactions import CommitSteps, GetVersions, TryStep
from foresum.model.sql.writing import assigned_types
from foresum.model.table import Table
from foresum.wire import WHILE_ALIVE

__all__ = ["Jobs", "Status"]

CHECK_SECONDS = 1.0
"""How often a waiting client's coordinator makes sure that no news means no news."""


class Jobs:
    def __init__(
        self,
        limits: Limits,
        store: JobStore,
        blobs: Blobs,
        manifests: Manifests,
        catalog: Catalog,
        ownership: Ownership,
        stories: Stories,
        admission: Admission,
        named: Container[str],
    ) -> None:
        self._limits, self._store, self._blobs = limits, store, blobs
        self._catalog, self._manifests, self._stories = catalog, manifests, stories
        reuse = Reuse(store, manifests, ownership)
        self.drafting = Drafting(limits, store, manifests, catalog)
        ownership.changes = self._changes = changes = Changes(store, catalog, self.drafting)
        self.resolver = Resolver(catalog, blobs, ownership.planners, store, self.drafting)
        parts = catalog, ownership, reuse, admission, named, self.resolver, changes
        self.governor = Governor(limits, store)
        ownership.is_due = partial(reuse.may_start, self.governor.turns.is_due)
        self._submits = Submits(limits, store, *parts, self.governor)
        self._ownership = ownership
        self._pages: dict[str, PageCount] = {}
        repinning = Repinning(catalog, blobs, named, ownership.planners)
        ownership.moves = Moves(store, catalog.following, repinning)
        store.listeners += self._forget_pages, Stranded(store, ownership, ownership.moves).follow

    @property
    def is_crowded(self) -> bool:
        return self._submits.is_crowded

    async def submit(
        self,
        id: str,
        caller: Caller,
        request: Request,
        require_caller: Check = assume_waiting,
        sent: Sent | None = None,
        shown: Shown | None = None,
    ) -> Status:
        """Returns once the job is durable. If the id is taken, that job is returned.

        With `shown`, a job that ends at once is recorded with its answer: see `holds`.
        """
        sent = sent or Sent()
        sent = sent._replace(since=own_revision(self._store.mirror.records, sent.since))
        return await self._submits.submit(id, caller, request, require_caller, sent, shown)

    async def try_step(self, ask: TryStep) -> tuple[Step | None, int]:
        return await self._submits.try_step(ask)

    async def commit(self, ask: CommitSteps, require_caller: Check) -> None:
        own = partial(own_revision, self._store.mirror.records)
        since = {name: own(revision) or 0 for name, revision in ask.since.items()}
        await self._changes.commit(
            replace(ask, sent=own(ask.sent) or 0, since=since), require_caller
        )

    async def types_in(self, caller: Caller, table: str) -> dict[str, str]:
        await self._store.mirror.sync()
        entry = await self.resolver.entry(caller, table)
        types = await self._catalog.columns.sql_types(caller, entry)
        return assigned_types(types, dict(entry.kinds or ()))

    async def versions(self, ask: GetVersions) -> dict[str, str]:
        if ask.job:
            return versions_read((await self.status(ask.job)).job, self._catalog.access.entry)
        return {each.name.lower(): version_of(each) for each in await self._catalog.entries.all()}

    async def describe(self, caller: Caller, request: Request, is_listed: bool = False) -> Outline:
        return await self._submits.describe(caller, request, is_listed)

    async def translate(self, ask: Translate) -> Translation:
        return await self._submits.translate(ask)

    async def evaluate(self, ask: Evaluate) -> pa.Table:
        return await self._ownership.planners.least_busy().link.call(ask, pa.Table, WHILE_ALIVE)

    async def cancel_all(self, prefix: str) -> None:
        """Those that are running here, or are about to be recorded."""
        for id in [
            id
            for id in {*self._store.running, *self._ownership.owned_jobs}
            if id.startswith(prefix)
        ]:
            with suppress(NotFound):
                await self._await_record(id)
                await self.cancel(id, beside=of_cancel_by_key(listed(self.known(id).job)))

    def is_held(self, id: str) -> bool:
        return id in (owned := self._ownership.owned_jobs) and owned[id].is_held

    def known(self, id: str) -> Status:
        """Without catching up."""
        return self._store.status(id)

    async def status(self, id: str) -> Status:
        await self._store.mirror.sync()
        return self._store.status(id)

    async def cancel(
        self, id: str, require_caller: Check = assume_waiting, beside: Mapping[str, bytes] = {}
    ) -> None:
        """A statement that has taken effect is left to say so. `beside` shares the commit."""

        def rule(view: View) -> Change | None:
            is_done = has_taken_effect(self.known(id).job)
            change = None if is_done else rules.cancel(view, id, time.time())
            return change and change._replace(put={**change.put, **beside})

        running = self._store.running.get(id)
        await self._end(id, rule, require_caller)
        ended = self._store.jobs.get(id)
        if running and ended and ended.progress.bills == running.progress.bills:
            await self._store.await_bill(id)

    async def delete(self, id: str, require_caller: Check = assume_waiting) -> None:
        await self._end(id, lambda view: rules.delete(view, id), require_caller)

    async def snapshot(self, id: str, version: int | None = None) -> Stowed:
        """That one, or the newest."""
        newest = (await self.status(id)).progress.version
        return self._manifests.stowed(id, newest if version is None else version)

    async def manifest(self, id: str, version: int) -> bytes:
        """An encoded `Manifest`."""
        return await self._manifests.get(id, version)

    async def count_chunks(self, versions: list[str]) -> int:
        return sum([len((await self._blobs.versions.load(v, Table)).ids) for v in versions])

    async def next(
        self, id: str, after: int, timeout: float, arrived: float | None = None
    ) -> tuple[Stowed | None, Progress]:
        """The first ready snapshot if it is past `after`, or else the newest past it.

        It is None if time runs out, or if the job ends or has a new message with nothing newer.
        """
        arrived = arrived or time.monotonic()
        deadline = arrived + timeout
        if not self._ownership.await_commit(id):  # which would itself catch up
            await self._store.mirror.sync(since=arrived)
        progress = self._store.status(id).progress
        said = progress.message
        while progress.version <= after and progress.state == "running":
            if (left := deadline - time.monotonic()) <= 0 or progress.message not in ("", said):
                break
            try:
                async with asyncio.timeout(min(left, CHECK_SECONDS)):
                    await self._store.change(id)
            except TimeoutError:
                await self._store.mirror.sync(within=CHECK_SECONDS)
            progress = self._store.status(id).progress
        await self._store.mirror.sync(since=arrived)
        progress = self._store.status(id).progress
        if progress.version <= after:
            return None, progress
        return self._manifests.stowed(id, rules.next_version(progress, after)), progress

    async def require_blob(self, caller: Caller, id: str, blob: str) -> None:
        """Raises unless it is a page of one of the job's snapshots, or one of its tables."""
        job, progress = await self.status(id)
        snapshots = (
            rules.stored(self._store.mirror.records, id, v) for v in range(progress.version, 0, -1)
        )
        pinned = job.blobs
        if blob not in pinned and any(stored and blob in stored.pages for stored in snapshots):
            return
        self._catalog.access.require_whole(caller, job)
        if blob in pinned:
            return
        roots = [await self._blobs.versions.root(id) for id in pinned if is_root(id)]
        if not any(blob in root.parts for root in roots):
            raise NotFound(f"job {id} has no blob {blob}")

    async def story(self, id: str) -> Story:
        return await self._stories.tell(await self.status(id))

    async def put_page(self, page: PutPage) -> str:
        """Only a recorded, running job may store one, which is what keeps it from the sweep."""
        id, is_a_stages, _ = page.job.partition(STAGE_MARK)
        page = PutPage(id, page.data, page.place)
        if page.job not in self._store.jobs:
            await self._await_record(page.job)
        if page.job not in self._store.running:
            raise Fenced(f"job {page.job} has ended")
        size = self._pages.setdefault(page.job, PageCount(self._limits.result_mb)).add(page)
        if not is_a_stages:
            await self._ownership.note_size(id, size)
        return await self._blobs.put(page.data, owner_for(page.job), is_page=True)

    async def _end(
        self, id: str, rule: Callable[[View], Change | None], require_caller: Check
    ) -> None:
        """The rule is applied to the job that has this id now, and to no later one."""
        born, jobs = (await self.status(id)).job.submitted, self._store.jobs
        await require_caller()
        await self._store.settle(
            lambda view: rule(view) if id in jobs and jobs[id].job.submitted == born else None
        )

    async def _await_record(self, id: str) -> None:
        """Work begins before the job is recorded, and may outrun the record."""
        deadline = time.monotonic() + 5
        await self._ownership.await_record(id)
        while id not in self._store.jobs and rules.DELETED + id not in self._store.mirror.records:
            if time.monotonic() > deadline:
                raise Unavailable(f"job {id} is not recorded")
            await asyncio.sleep(0.005)

    def _forget_pages(self, id: str) -> None:
        if id not in self._store.running:
            self._pages.pop(id, None)

    async def list(self, user: str | None = None) -> list[Status]:  # last: it hides the built-in
        await self._store.mirror.sync()
        await self._catalog.learn_tables(self._store.jobs.values())
        return [status for status in self._store.jobs.values() if user in (None, status.job.user)]
