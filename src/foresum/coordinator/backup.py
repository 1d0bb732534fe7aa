"""A coordinator's side of backup and restore. `foresum.cluster.operate` has the operator's side.

A restore begins a new history, in which the old ledger's revisions mean nothing. So the cluster is
closed until it ends, what was ordered by revision is loaded in that order, and a second attempt
begins by removing what the first has loaded.
"""

import asyncio
import hashlib
from collections.abc import Callable, Iterable
from functools import partial

import numpy as np
from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.coordinator.catalog.entries import OWNER
from foresum.coordinator.catalog.receipts import FLOOR, MARKS
from foresum.coordinator.files import deleted
from foresum.coordinator.files.retired_replicas import as_restored
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.copy_to import STAGINGS, Staging
from foresum.coordinator.jobs.purged_jobs import purge_of
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.prefixes import KEPT, MERGED
from foresum.coordinator.restoring import (
    CLOSED,
    LEDGER_ID,
    RESTORED,
    Closure,
    closure_of,
    require_attempt,
    why_closed,
)
from foresum.coordinator.retention import Retention, blobs_named
from foresum.coordinator.tables.service import ROSTER
from foresum.coordinator.upgrade.backups import with_marks
from foresum.coordinator.upgrade.records import upgrade_records
from foresum.ledger import Change, View, keys_under, revision_of
from foresum.model.catalog.entry import FENCE, RETIRED, TABLES, Entry, Retired
from foresum.model.catalog.purge import HISTORIES, PURGE_CLEARED, PURGES, History, Leftover, Purge
from foresum.model.codec import decode, encode
from foresum.model.errors import Refused, Unavailable
from foresum.model.job import Job, Progress
from foresum.model.messages.backup import (
    BeginRestore,
    Dump,
    Dumped,
    EndRestore,
    LoadBlob,
    LoadRecords,
)
from foresum.model.table_files import FOLDERS, Folder
from foresum.tables import ON_WORKERS
from foresum.tables.erased import DIGEST, Digests
from foresum.wire import Handlers

PURGE_SECONDS, POLL_SECONDS = 30.0, 0.1


def loading_order(dumped: Dumped, blob: Callable[[str], memoryview]) -> dict[str, bytes]:
    """A job exists once it has its progress, and is as old as that record."""
    for key, value in dumped.records.items():
        blobs_named(key, value)  # a record that cannot be decoded would stop every coordinator
    records = with_marks(dumped, blob)

    def place(key: str) -> tuple[int, float]:
        if not key.startswith(rules.PROGRESS):
            return key.startswith((MARKS, *MERGED)), 0.0
        ended = decode(records[key], Progress).ended
        return (3, 0.0) if ended is None else (2, ended)

    return {key: records[key] for key in sorted(records, key=place)}


class Backups:
    def __init__(
        self, store: JobStore, blobs: Blobs, retention: Retention, members: Iterable[str] = ()
    ) -> None:
        """`members` are the coordinators."""
        self._store, self._retention = store, retention
        self._blobs, self._members = blobs, frozenset(members)
        self._view = store.mirror.records
        self.handlers: Handlers = {
            Dump: lambda _, __: self._dump(),
            BeginRestore: lambda _, order: self._begin(order.attempt),
            LoadBlob: lambda _, blob: blobs.put(blob.data, blob.owner),
            LoadRecords: lambda _, order: self._load(order),
            EndRestore: lambda _, order: self._end(order.attempt),
        }

    async def _catch_up(self) -> None:
        await self._store.mirror.sync()
        if LEDGER_ID not in self._view:
            raise Unavailable("the cluster is starting")

    async def _dump(self) -> Dumped:
        """A purge that has begun must first delete its jobs, or a restore would keep them."""
        view = self._view
        for _ in range(int(PURGE_SECONDS / POLL_SECONDS)):
            await self._catch_up()
            if why := why_closed(view):
                raise Refused(why)
            await self._retention.require_roots()
            if all(purge_of(view, key).is_cleared for key in view if key.startswith(PURGES)):
                break
            await asyncio.sleep(POLL_SECONDS)
        else:
            raise Unavailable("a purge has yet to delete its jobs")
        records = {k: record.value for k, record in view.items() if k.startswith(KEPT + MERGED)}
        return Dumped(records, list(self._retention.named), derived=self._retention.derived())

    async def _begin(self, attempt: str) -> None:
        """No commit can expect a range to be empty. So it is looked at again once it is closed."""

        def close(view: View) -> Change | None:
            closure = closure_of(view)
            if closure and (closure.attempt == attempt or closure.stage == "checking"):
                return None
            if closure is None and _has_tables_or_jobs(view):
                return None
            # Clients' writes that are on their way expect the fence or the floor.
            expect = {key: revision_of(view, key) for key in (CLOSED, FLOOR)}
            put = {FENCE: b"", FLOOR: view[FLOOR].value if FLOOR in view else encode(0)}
            put[CLOSED] = encode(Closure("loading" if closure else "checking", attempt))
            return Change(expect, put, (*KEPT, MARKS) if closure else ())

        def check(view: View) -> Change | None:
            if (closure := closure_of(view)) is None or closure.stage != "checking":
                return None
            if _has_tables_or_jobs(view):
                return rules.forget(view, CLOSED, view[CLOSED].revision)
            return _advance(view, Closure("loading", attempt), {})._replace(delete=KEPT)

        await self._catch_up()
        await self._store.settle(close)
        await self._store.settle(check)
        if CLOSED not in self._view:
            raise Refused("a backup can be restored only into a cluster with no tables or jobs")
        for key in keys_under(self._view, PURGES):
            await self._store.settle(partial(_undo, key=key, attempt=attempt))

    async def _load(self, order: LoadRecords) -> None:
        await self._store.mirror.sync()
        rebased = partial(_rebased, attempt=order.attempt, revision=self._store.mirror.revision)
        records = {k: rebased(k, v, members=self._members) for k, v in order.records.items()}
        histories = {
            key: encode(await self._joined(self._view[key].value, records[key]))
            for key in records.keys() & self._view.keys()
            if key.startswith(HISTORIES)
        }

        def rule(view: View) -> Change | None:
            closure = require_attempt(view, order.attempt)
            if closure.batches > order.number:  # the call has been repeated
                return None
            put = {k: v for k, v in records.items() if not (k.startswith(MERGED) and k in view)}
            for key in records.keys() & view.keys():
                if key.startswith(PURGES):
                    put[key] = encode(_resumed(purge_of(view, key), decode(records[key], Purge)))
                elif key.startswith(FOLDERS):
                    put[key] = rebased(key, view[key].value)
            if ROSTER in records and ROSTER in view:
                rosters = records[ROSTER], view[ROSTER].value
                put[ROSTER] = encode({name for each in rosters for name in decode(each, set[str])})
            return _advance(view, replace(closure, batches=order.number + 1), put | histories)

        await self._store.settle(rule)

    async def _joined(self, *stored: bytes) -> History:
        """What either has erased stays so, unless that one has accepted it since."""

        async def load(blob: str | None) -> Digests:
            return np.frombuffer(await self._blobs.get(blob) if blob else b"", DIGEST)

        async def store(digests: Digests) -> str | None:
            return await self._blobs.put(digests.tobytes(), OWNER) if len(digests) else None

        own, loaded = both = [decode(each, History) for each in stored]
        erased = [await load(each.erased) for each in both]
        gone = [np.union1d(np.frombuffer(h.recent, DIGEST), await load(h.departed)) for h in both]
        barred = np.concat([np.setdiff1d(*pair) for pair in zip(erased, gone, strict=True)])
        rows = deleted.Deleted()
        for blob in filter(None, (own.deleted, loaded.deleted)):
            rows = deleted.united(rows, deleted.from_bytes(await self._blobs.get(blob)))
        return replace(
            loaded.with_notes(own.places),
            sources=sorted({*own.sources, *loaded.sources}),
            recent=b"",
            departed=await store(np.setdiff1d(np.concat(gone), barred)),
            erased=await store(np.union1d(*erased)),
            deleted=await self._blobs.put(deleted.to_bytes(rows), OWNER) if rows else None,
        )

    async def _end(self, attempt: str) -> None:
        def rule(view: View) -> Change | None:
            if RESTORED in view and view[RESTORED].value == attempt.encode():
                return None
            require_attempt(view, attempt)
            put = {RESTORED: attempt.encode()}
            if any(purge_of(view, key).coordinators for key in view if key.startswith(PURGES)):
                put[PURGE_CLEARED] = b""  # each coordinator does its part again
            return Change({CLOSED: view[CLOSED].revision}, put, (CLOSED,))

        await self._store.mirror.sync()
        await upgrade_records(self._store)
        await self._store.settle(rule)


def _has_tables_or_jobs(view: View) -> bool:
    return any(key.startswith((TABLES, rules.JOB)) for key in view)


def _advance(view: View, closure: Closure, put: dict[str, bytes]) -> Change:
    expect = {key: revision_of(view, key) for key in (CLOSED, *put)}
    return Change(expect, put | {CLOSED: encode(closure)})


def _undo(view: View, key: str, attempt: str) -> Change | None:
    """The backup may bring back what it erased, unless that proves to have this purge too."""
    purge, closure = purge_of(view, key), require_attempt(view, attempt)
    if purge.undone >= purge.rank or closure.batches:  # the call may have been repeated
        return None
    expect = {each: view[each].revision for each in (key, CLOSED)}
    return Change(expect, {key: encode(replace(purge, undone=purge.rank))})


def _resumed(own: Purge, loaded: Purge) -> Purge:
    """The backup's record of a purge, with all that the cluster's own has yet to do or keep out.

    The cluster has no tables or jobs, so only the backup's lineages and made tables mean anything.
    """
    bars = sorted([*own.barred.items(), *loaded.barred.items()])
    return replace(
        loaded,
        coordinators=own.coordinators | loaded.coordinators,
        workers=own.workers | loaded.workers,
        barred=dict(bars),
        undone=own.undone if own.undone > loaded.rank else loaded.undone,
        leftovers=(own.leftovers or {}) | (loaded.leftovers or {}) or loaded.leftovers,
        is_listed=own.is_listed and loaded.is_listed,
        originals=own.originals | loaded.originals,
        originals_at=loaded.originals_at or own.originals_at,
        knew_until=max(own.knew_until or own.began, loaded.knew_until or loaded.began),
        source=ON_WORKERS if own.barred and own.source != loaded.source else loaded.source,
    )


def _only_named(leftover: Leftover) -> Leftover:
    return replace(leftover, kind="unknown") if leftover.kind in ("folder", "foreign") else leftover


def _rebased(
    key: str, value: bytes, attempt: str, revision: int, members: frozenset[str] = frozenset()
) -> bytes:
    """A record as the new cluster must have it.

    Within a lineage, a chunk's id stands for one file. A table that goes back to an earlier version
    deals ids out again, and nodes may remember them. So each lineage becomes a new one.
    """

    def anew(lineage: str) -> str:
        return lineage and hashlib.sha256(f"{attempt} {lineage}".encode()).hexdigest()[:16]

    if key.startswith(TABLES):  # a backup holds no packs
        entry = decode(value, Entry)
        return encode(replace(entry, sampled=False, built=0, lineage=anew(entry.lineage)))
    if key.startswith(rules.JOB):
        job = decode(value, Job)
        if job.makes and job.makes.since:
            job = replace(job, makes=job.makes._replace(since=revision))
        others = {name: replace(pin, lineage=anew(pin.lineage)) for name, pin in job.others.items()}
        return encode(replace(job, lineage=anew(job.lineage), others=others))
    if key.startswith(PURGES):
        purge = decode(value, Purge)
        purge = replace(purge, lineage=anew(purge.lineage), successor=anew(purge.successor))
        purge = replace(purge, knew_until=purge.knew_until or purge.began)
        if purge.leftovers:  # its folders may have the only copy of later writes
            left = {path: _only_named(each) for path, each in purge.leftovers.items()}
            purge = replace(purge, leftovers=left)
        return encode(replace(purge, coordinators=purge.coordinators and members, waits={}))
    if key.startswith(RETIRED):
        return encode(as_restored(decode(value, Retired)))
    if key.startswith(FOLDERS):
        return encode(replace(decode(value, Folder), is_restored=True, swept=None))
    if key.startswith(STAGINGS):  # no job goes on with it
        return encode(replace(decode(value, Staging), job="", is_restored=True))
    return value
