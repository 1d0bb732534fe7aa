"""Statements that change the catalog. Each is a job, so it comes through every protocol alike.

A statement takes effect in one commit with its job, so never without it and never twice. A view is
stored, or a name dropped, in the commit that records the job, which then only says what was done.
CREATE TABLE AS is the job of its query, and the table is stored with the exact snapshot.
In a Postgres transaction it is stored by the commit: see `holding`.

A statement takes its turn among the writes to its name as any call does: see `catalog.receipts`.
"""

import hashlib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from foresum.blobs import Blobs
from foresum.coordinator.access.rules import may_change
from foresum.coordinator.audit.records import of_made_table, of_statement
from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.attempts import Rule
from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.catalog.uploads.errands import StoredRows, made
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.tables.service import Catalog
from foresum.ledger import Change as Commit
from foresum.ledger import View as Records
from foresum.ledger import revision_of
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import View, key_of
from foresum.model.codec import encode
from foresum.model.config import Limits
from foresum.model.errors import (
    Error,
    Fenced,
    QueryError,
    Refused,
    Stale,
    TableError,
    Unavailable,
    rebuild,
)
from foresum.model.job import Job, Request
from foresum.model.messages.api import Failure, Outline
from foresum.model.messages.service import Sent
from foresum.model.snapshot import Manifest
from foresum.model.sql.statements import Change, opens_a_change

Check = Callable[[], Awaitable[None]]
"""Raises if the client has hung up. Its call may then be so old that the job's id has been used,
deleted and forgotten since."""
Settle = Callable[[Rule], Awaitable[None]]
"""Commits what a rule of `jobs.rules` gives, as `JobStore.settle` does, and perhaps more."""
MOST_SOURCES = 100
"""etcd takes 128 expectations in a commit."""


class Statement(NamedTuple):
    change: Change
    caller: Caller
    call: Call
    """Its id is the job's."""
    require_caller: Check


def has_taken_effect(job: Job) -> bool:
    """Whether it only says what was done as it was recorded."""
    return bool(job.written and not job.makes and opens_a_change(job.written.sql))


def report(change: Change, request: Request) -> Request:
    """The query of a job that has nothing left to do."""
    return Request(f"SELECT '{change.tag}' AS statement", time_zone=request.time_zone, reuse=False)


class Changes:
    def __init__(self, limits: Limits, store: JobStore, blobs: Blobs, catalog: Catalog) -> None:
        self._limits, self._store, self._blobs, self._catalog = limits, store, blobs, catalog
        self._records, self._access = store.mirror.records, catalog.access

    async def call(self, id: str, caller: Caller, change: Change, sql: str, sent: Sent) -> Call:
        key_of(change.name)
        call = Call(id, change.name, sent.since, True, sent.since is None, (), sent.series, caller)
        if not sent.series:  # a Postgres statement has only one attempt
            digest = hashlib.sha256(encode((id, caller.user, sql))).hexdigest()
            call = call._replace(refusal=f"{receipts.RECEIPTS}refused-{digest[:32]}")
        return call

    async def refuse(self, call: Call, error: Error) -> None:
        """Shut out its other attempts, unless one has recorded its job. The store then has that."""
        receipt, key = encode(receipts.Receipt(failure=Failure.of(error))), rules.PROGRESS + call.id
        if call.refusal and not call.is_undated:
            refusal = Commit({key: 0}, {call.refusal: receipt})
            await self._store.settle(lambda records: None if key in records else refusal)

    def require_possible(self, caller: Caller, change: Change) -> None:
        """Raises what the statement would, if it were carried out now."""
        key_of(change.name)
        self._catalog.definitions.is_needed(change, caller, self._access.entry(change.name))

    def is_needed(self, statement: Statement) -> bool:
        """Raises if it may not be done, or comes too late. The mirror must have caught up."""
        change, caller, call, _ = statement
        if self._catalog.definitions.is_needed(change, caller, self._access.entry(change.name)):
            receipts.require_turn(self._records, call)
            return True
        return False

    async def record_idle(self, statement: Statement, rule: Rule) -> None:
        """It changes nothing. If its caller could have, it still shuts out their older calls."""
        change, caller, call, _ = statement

        def beside(records: Records) -> Commit:
            old, key = self._access.entry(change.name), key_of(change.name)
            if self._catalog.definitions.is_needed(change, caller, old):
                raise Fenced(f"{change.name} has been written meanwhile")
            stands = Commit({key: revision_of(records, key)}, {})
            with suppress(Fenced, Refused):
                is_marked = old is None or may_change(caller, old)
                stands = receipts.together(stands, receipts.take_turn(records, call, is_marked))
                if change.verb == "drop":
                    return receipts.together(stands, receipts.end_intents(records, call, True))
            return stands

        await self._store.settle(partial(_both, rule, beside))

    async def record_intent(self, statement: Statement, rule: Rule) -> None:
        _, caller, call, _ = statement

        def beside(records: Records) -> Commit:
            if not self.is_needed(statement):
                raise Fenced(f"{call.table} has been written meanwhile")
            intent = {receipts.intent_key(call.table, caller.user, call.id): call.series.encode()}
            turn = receipts.take_turn(records, call, is_marked=caller.uncommitted is None)
            return receipts.together(Commit({}, intent), turn)

        await self._store.settle(partial(_both, rule, beside))

    async def apply(self, statement: Statement, view: View | None, rule: Rule) -> None:
        """Store the view, or drop what the statement names."""
        change, caller, call, require_caller = statement

        def beside(records: Records) -> Commit:
            """Or two views that are replaced at once could each come to read the other."""
            beneath = list(view.reads if view else ())
            for name in beneath:  # with those that are missing, as they may be made meanwhile
                if (entry := self._access.entry(name)) and entry.view:
                    beneath += set(entry.view.reads).difference(beneath)
            if key_of(change.name) in map(key_of, beneath):
                raise QueryError(f"The view {change.name} would read itself.")
            return _unwritten(records, beneath)

        record = _of_drop(caller, change.kind, change.name)
        record += of_statement(caller, change.tag, change.name, view.sql if view else "")
        call, rule = call._replace(beside=record), partial(_both, rule, beside)
        attempt = self._catalog.attempt(call, require_caller, rule)
        await self._catalog.definitions.apply(attempt, change, view, caller)

    async def keep(self, job: Job, manifest: Manifest, rule: Rule) -> None:
        """Publish the exact answer of a CREATE TABLE AS, and store it unless that must wait."""
        assert job.makes
        name, size = job.makes.name, sum(page.size for page in manifest.answer.pages)
        await self._store.mirror.sync()
        if self._was_kept_apart(job):
            return await self._store.settle(rule)
        if manifest.stale and not job.request.allow_stale:
            raise Stale.of(manifest.stale, "run the statement with allow_stale")
        if size > (most := self._limits.lookup_mb) << 20:
            raise Refused(f"{name} is larger than the {most} MB that limits.lookup_mb allows")
        if job.makes.caller.uncommitted:
            _require_distinct("table", manifest.names)
            return await self._store.settle(rule)
        return await self.store(job, manifest, rule, None, assume_waiting)

    async def store(
        self, job: Job, manifest: Manifest, rule: Rule, since: int | None, require_caller: Check
    ) -> None:
        """Make a job's exact answer its table. What came from a private table stays so."""
        assert job.makes
        name, replaces, caller, _ = job.makes
        private = bool(self._access.private_sources(job))

        def beside(records: Records) -> Commit:
            self._require_intent(job)
            self._access.require_job(caller, job, "read")  # there may have been a revoke
            if bool(self._access.private_sources(job)) != private:
                raise Unavailable(f"a table that job {job.id} reads has been made private")
            return _unwritten(records, list(job.guards))

        record = _of_drop(caller, "table", name) + of_made_table(job)
        intent = self._records.get(receipts.intent_key(name, job.user, job.id))
        series = intent.value.decode() if intent else ""
        call = Call(job.id, name, since, beside=record, series=series)
        attempt = self._catalog.attempt(call, require_caller, partial(_both, rule, beside))
        rows, replaces = await self.rows_of(job, manifest), replaces or caller.has_dropped(name)
        await self._catalog.put_lookup(attempt, name, rows, replaces, caller, private or None, job)

    async def view_of(
        self, user: str, sql: str, reads: list[str], mentions: list[str], outline: Outline
    ) -> View:
        _require_distinct("view", outline.names)
        columns = await self._catalog.columns.of_outline(user, outline)
        return View(sql, tuple(reads), columns, tuple(mentions), dialect="duckdb")

    async def rows_of(self, job: Job, manifest: Manifest) -> StoredRows:
        assert job.makes
        columns, most_mb = self._catalog.columns, self._limits.lookup_mb
        pages = [await self._blobs.get(page.blob) for page in manifest.answer.pages]
        name, read = job.makes.name, await columns.schemas(job.lookups.values())
        return await columns.errands.run(job.user, made, name, manifest, pages, read, most_mb)

    def _require_intent(self, job: Job) -> None:
        assert job.makes
        key = receipts.intent_key(name := job.makes.name, job.user, job.id)
        if key not in self._records and old_intent(self._records, job) is None:
            raise TableError(f"{name} was written by someone else while the query ran")

    def _was_kept_apart(self, job: Job) -> bool:
        """An earlier release stored the table, with a receipt, before it published."""
        digest = hashlib.sha256(encode((job.id, job.submitted))).hexdigest()
        receipt = receipts.receipt_of(self._records, Call(f"job-{digest[:32]}", ""))
        if receipt and receipt.failure:
            raise rebuild(receipt.failure.error, receipt.failure.message)
        return receipt is not None


def old_intent(records: Records, job: Job) -> Commit | None:
    """An earlier release recorded a revision in its place, which a restore makes void."""
    if not (job.makes and 0 < job.makes.since < revision_of(records, rules.JOB + job.id)):
        return None
    key, progress = receipts.intent_key(job.makes.name, job.user, job.id), rules.PROGRESS + job.id
    now = rules.progress_of(records, job.id)
    if key in records or now is None or now.state != "running":
        return None
    with suppress(Fenced, Refused):
        call = Call(job.id, job.makes.name, job.makes.since, heeds_refreshes=False)
        intent = Commit({progress: records[progress].revision}, {key: b""})
        return receipts.together(intent, receipts.take_turn(records, call, is_marked=False))
    return None


async def assume_waiting() -> None:
    pass


def _require_distinct(kind: str, columns: list[str]) -> None:
    if len({name.lower() for name in columns}) < len(columns):
        raise QueryError(f"Each column of a {kind} must have a name of its own.")


def _of_drop(caller: Caller, kind: str, name: str) -> tuple[tuple[str, bytes], ...]:
    """The audit record of a DROP that is committed together with a CREATE."""
    return of_statement(caller, f"DROP {kind}", name, "") if caller.has_dropped(name) else ()


def _unwritten(records: Records, tables: list[str]) -> Commit:
    marks = map(receipts.mark_key, list(dict.fromkeys(tables))[:MOST_SOURCES])
    return Commit({mark: revision_of(records, mark) for mark in marks}, {})


def _both(rule: Rule, beside: Callable[[Records], Commit], records: Records) -> Commit | None:
    own = rule(records)
    return own and receipts.together(own, beside(records))
