"""What an open transaction has written, as its own queries see it, and the commit of a table.

Its CREATE TABLE AS is a job that ends without storing anything. The transaction reads that job's
exact answer, and its commit stores the same answer. Nothing has to be undone if it never commits.
"""

from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.coordinator.access.rules import seen_in
from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.entries import OWNER
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.ddl import Changes, Check
from foresum.coordinator.jobs.manifests import Manifests
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.tables.service import Catalog
from foresum.ledger import Change
from foresum.ledger import View as Records
from foresum.model.catalog.access import Caller, Guard, Uncommitted
from foresum.model.catalog.entry import Entry, View
from foresum.model.codec import decode, encode
from foresum.model.errors import Fenced, NotFound, QueryError
from foresum.model.job import Job
from foresum.model.snapshot import Manifest


class Holding:
    def __init__(
        self,
        store: JobStore,
        blobs: Blobs,
        manifests: Manifests,
        catalog: Catalog,
        planners: Planners,
        changes: Changes,
    ) -> None:
        self._store, self._blobs, self._manifests = store, blobs, manifests
        self._access, self._planners, self._changes = catalog.access, planners, changes

    async def entry(self, caller: Caller, held: Uncommitted) -> Entry:
        """It is private, and a table stays closed to whoever loses what it was made from."""
        if held.view:
            return await self._view(caller, held)
        if not held.job:
            raise NotFound(f"there is no table {held.name}")
        await self._store.mirror.sync()
        self._access.require_job(caller, job := self._job(held), "read")
        data, rows = await self._changes.rows_of(job, await self._manifest(job))
        return Entry(
            name=held.name,
            lookup=await self._blobs.put(data, OWNER),
            rows=rows,
            size=len(data),
            uploader=caller.user,
            is_retyped=True,
            origins=job.origins,
            kinds=held.kinds,
            guard=Guard(job.id, caller.user, private=True, shows=tuple(seen_in(job))),
        )

    async def commit(self, caller: Caller, since: int | None, require_caller: Check) -> None:
        """Its receipt shares the table's commit, so a repeat finds out how an attempt ended."""
        held = caller.uncommitted
        assert held is not None
        receipt, record = f"{receipts.RECEIPTS}commit-{held.job}", rules.JOB + held.job

        def rule(records: Records) -> Change | None:
            if receipt in records:
                return None
            if receipts.intent_key(held.name, caller.user, self._job(held).id) not in records:
                raise Fenced(receipts.WRITTEN_ELSEWHERE.format(held.name))
            expect = {receipt: 0, record: records[record].revision}
            return Change(expect, {receipt: encode(receipts.Receipt())})

        await self._store.mirror.sync()
        if rule(self._store.mirror.records):
            manifest = await self._manifest(job := self._job(held))
            await self._changes.store(job, manifest, rule, since, require_caller)

    async def _view(self, caller: Caller, held: Uncommitted) -> Entry:
        reads = await self._planners.table_names(caller.user, held.rewritten)
        below = (name for e in self._access.beneath(reads) if e.view for name in e.view.reads)
        if any(map(held.is_of, (*reads, *below))):
            raise QueryError(f"The view {held.name} would read itself.")
        view = View(held.view, tuple(reads), {}, dialect="postgres")
        view = replace(view, granted=self._access.granted_beneath(caller, view))
        guard = Guard("uncommitted", caller.user, True)
        return Entry(name=held.name, uploader=caller.user, view=view, guard=guard, kinds=())

    def _job(self, held: Uncommitted) -> Job:
        if (status := self._store.jobs.get(held.job)) is None:
            raise Fenced(f"the job that made {held.name} was deleted. Send the transaction again")
        if not status.job.makes:  # IF NOT EXISTS found a table after all
            raise Fenced(receipts.WRITTEN_ELSEWHERE.format(held.name))
        return status.job

    async def _manifest(self, job: Job) -> Manifest:
        version = self._store.status(job.id).progress.version
        return decode(await self._manifests.get(job.id, version), Manifest)
