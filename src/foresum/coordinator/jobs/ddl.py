"""Statements that change the catalog. Each is a job, so it comes through every protocol alike.

A statement takes effect in one commit with its job, so never without it and never twice. One that
has no rows is carried out by the commit that records the job, which then only says what was done.
CREATE TABLE AS, INSERT and DELETE are the jobs of their queries, and take effect with the exact
snapshot. In a Postgres transaction they do not, and its commit carries them out.

A statement takes its turn among the writes to its name as any call does: see `catalog.receipts`.
What it then does is in `coordinator.writes`.
"""

import hashlib
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.jobs import rules, versions
from foresum.coordinator.jobs.client_liveness import while_wanted
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.writes.batches import Check as Check
from foresum.coordinator.writes.batches import Rule as Rule
from foresum.coordinator.writes.batches import Writes
from foresum.coordinator.writes.contents import Overtaken
from foresum.coordinator.writes.drafting import Drafting
from foresum.coordinator.writes.rivals import Rivals
from foresum.ledger import Change as Commit
from foresum.ledger import View as Records
from foresum.ledger import revision_of
from foresum.model.catalog.access import Caller, Step
from foresum.model.catalog.entry import Entry, View, key_of
from foresum.model.codec import encode
from foresum.model.errors import (
    Error,
    Fenced,
    QueryError,
    Stale,
    TableError,
    Unavailable,
    rebuild,
)
from foresum.model.job import Job, Request
from foresum.model.messages.api import Failure, Outline
from foresum.model.messages.service import Sent
from foresum.model.messages.transactions import CommitSteps
from foresum.model.snapshot import Answer, Manifest
from foresum.model.sql.statements import Change, opens_a_change

Settle = Callable[[Rule], Awaitable[None]]
"""Commits what a rule of `jobs.rules` gives, as `JobStore.settle` does, and perhaps more."""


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
    """The query of a job that has nothing left to do. An edit's has the columns of its answer."""
    items = "0::BIGINT AS rows" if change.is_edit else f"'{change.tag}' AS statement"
    return Request(f"SELECT {items}", time_zone=request.time_zone, reuse=False)


class Changes:
    def __init__(self, store: JobStore, catalog: Catalog, drafting: Drafting) -> None:
        self._store, self._catalog, self._records = store, catalog, store.mirror.records
        self.drafting, self.contents = drafting, drafting.contents
        self.rivals, self.leases = Rivals(store, catalog.turns), drafting.leases

    async def call(self, id: str, caller: Caller, change: Change, sql: str, sent: Sent) -> Call:
        """An INSERT undoes nothing, so it need not know of the other edits, nor have a date.

        Nor need a connection's DELETE, whose date may be as old as the connection.
        """
        key_of(change.name)
        call = Call(id, change.name, sent.since, True, sent.since is None, (), sent.series, caller)
        if change.verb == "insert":
            call = call._replace(is_undated=False, heeds_refreshes=False)
        elif change.verb == "delete" and sent.series:
            call = call._replace(heeds_refreshes=False)
        if not sent.series:  # a Postgres statement has only one attempt
            digest = hashlib.sha256(encode((id, caller.user, sql))).hexdigest()
            call = call._replace(refusal=f"{receipts.RECEIPTS}refused-{digest[:32]}")
        return call

    async def refuse(self, call: Call, error: Error) -> None:
        """Shut out its other attempts, unless one has recorded its job. The store then has that."""
        self.rivals.release(call.series or call.id)
        receipt, key = encode(receipts.Receipt(failure=Failure.of(error))), rules.PROGRESS + call.id
        if call.refusal and not call.is_undated:
            refusal = Commit({key: 0}, {call.refusal: receipt})
            await self._store.settle(lambda records: None if key in records else refusal)

    async def find(self, caller: Caller, change: Change) -> tuple[bool, Entry | None]:
        """Whether there is anything to do, and its table. Raises if it may not be done."""
        change = self.drafting.placed(caller, change)
        if change.is_temporary and caller.uncommitted is None:
            raise QueryError("A temporary table is not supported here, but only over Postgres.")
        draft = await self.drafting.draft_for(caller, change)
        return draft.is_needed(change), draft.entry(change.name) if change.names else None

    async def find_in_turn(self, statement: Statement) -> tuple[bool, Entry | None]:
        """Also raises if it comes too late. The mirror must have caught up."""
        change, caller, call, require_caller = statement
        is_needed, entry = await self.find(caller, change)
        if call.series and change.verb == "delete" and not change.is_temporary:
            async with while_wanted(require_caller):
                await self.rivals.before_delete(call)
            await self._store.mirror.sync()
            is_needed, entry = await self.find(caller, change)
        try:
            if is_needed:
                self._turn(change, call)
        except Fenced:
            if entry and not call.series:
                await self.rivals.after_refusal(call)
            raise
        return is_needed, entry

    async def record_turn(self, statement: Statement, found: Entry | None, rule: Rule) -> None:
        """Record a job that is to write rows. A CREATE's has an intent. `found` is its table."""
        change, caller, call, _ = statement

        def with_turn(records: Records) -> Commit | None:
            if (own := rule(records)) is None:
                return None
            own = receipts.together(own, receipts.accepting(records, call), self.leases.of(call.id))
            turn = self._turn(change, call, is_marked=caller.uncommitted is None)
            if change.is_edit or change.is_temporary:
                return receipts.together(own, turn)
            if not caller.uncommitted and _rows(self._catalog.access.entry(call.table)) != _rows(
                found
            ):
                raise Fenced(f"{call.table} has been written meanwhile")
            intent = {receipts.intent_key(call.table, caller.user, call.id): call.series.encode()}
            return receipts.together(own, Commit({}, intent), turn)

        await self._store.settle(with_turn)
        self.rivals.release(call.id)

    async def apply(self, statement: Statement, view: View | None, rule: Rule) -> None:
        """Carry out one that has no rows, or has nothing to do."""
        change, caller, call, require_caller = statement
        if caller.uncommitted:  # its transaction will find that it has no rows
            return await self._store.settle(rule)

        def with_receipt(records: Records) -> Commit | None:
            own = rule(records)
            return own and receipts.together(own, receipts.accepting(records, call))

        calls, steps = partial(_for_table, call), [Step(change, view=view)]
        with self.rivals.working(call.id):
            await self.drafting.commit(Writes(caller, steps, with_receipt, calls, require_caller))
        return self.rivals.release(call.id)

    async def published(self, job: Job, manifest: Manifest) -> Manifest:
        """Once it has taken effect, a job whose answer is not the table only counts its rows."""
        if not job.makes or job.makes.caller.uncommitted or not (job.edit or job.unloads):
            return manifest
        cells = pa.table({"v0": pa.array([await self.contents.count(job, manifest)], pa.int64())})
        manifest = replace(manifest, names=["rows"], measures=[], subtotals=[], resume=None)
        return replace(manifest, answer=Answer(cells, [0], True))

    async def keep(self, job: Job, manifest: Manifest, rule: Rule) -> None:
        """Publish a statement's exact answer, and carry it out unless that must wait."""
        assert job.makes
        name, replaces, caller, _, edit, _ = job.makes
        await self._store.mirror.sync()
        if self._was_kept_apart(job):
            return await self._store.settle(rule)
        if manifest.stale and not job.request.allow_stale:
            raise Stale.of(manifest.stale, "run the statement with allow_stale")
        if caller.uncommitted:
            _require_distinct("table", manifest.names)
            return await self._store.settle(rule)
        steps = [Step(Change(edit.verb if edit else "create", "table", name, replaces), job.id)]
        calls, answers = partial(_for_table, Call(job.id, name)), {job.id: manifest}
        try:
            writes = Writes(caller, steps, rule, calls, assume_waiting, answers, holder=job.id)
            await self.drafting.commit(writes)
        except Overtaken as error:
            if not rule(self._records):  # which raises unless the job is still ours
                return None
            epoch, table = (
                self._store.status(job.id).progress.epoch,
                self._catalog.access.entry(name),
            )
            if await self.rivals.run_again(job, epoch, table):
                raise Fenced(f"job {job.id} runs again, as {error}") from None
            self.rivals.release(job.id)
            raise TableError(str(error)) from None
        return self.rivals.release(job.id)

    async def commit(self, ask: CommitSteps, require_caller: Check) -> None:
        """Its receipt shares the commit, so a repeat finds out how an attempt ended."""
        assert ask.caller.uncommitted
        receipt = f"{receipts.RECEIPTS}commit-{ask.id}"

        def rule(records: Records) -> Commit | None:
            if receipt in records:
                return None
            if ask.sent < receipts.floor_of(records):
                raise Unavailable("the commit is too old to tell whether it has taken effect")
            expect = {receipt: 0, receipts.FLOOR: revision_of(records, receipts.FLOOR)}
            expect |= versions.unchanged(records, ask.read, self._catalog.access.entry)
            return Commit(expect, {receipt: encode(receipts.Receipt())})

        steps = ask.caller.uncommitted.lasting
        calls = partial(self._call_in, ask, steps)
        writes = Writes(ask.caller, steps, rule, calls, require_caller, holder=ask.series)
        try:
            with self.rivals.working(ask.series):
                await self.drafting.commit(writes)
        except Overtaken as error:
            raise Fenced(f"{error}. Send the transaction again if you still want it") from None
        finally:
            self.rivals.release(ask.series)

    def _call_in(self, ask: CommitSteps, steps: list[Step], name: str) -> Call:
        """A table that goes with its schema has the schema's date, if that is the earlier.

        Edits are fenced only by those that came once the first had begun, and a lone one by none.
        """
        name, dropped = name.lower(), (s.change for s in steps if s.change.tag == "DROP SCHEMA")
        above = [key for each in dropped if name.startswith(key := each.dated[0].lower())]
        since = min((ask.since[n] for n in (name, *above) if n in ask.since), default=None)
        call = Call(ask.id, name, since, series=ask.series, caller=ask.caller)
        own = [step for step in steps if name in map(str.lower, step.change.names)]
        if above or not (own and all(step.change.is_edit for step in own)):
            return call
        began = revision_of(self._records, rules.JOB + own[0].job)
        return call._replace(heeds_refreshes=len(own) > 1, edits_since=began)

    async def view_of(
        self, user: str, sql: str, reads: list[str], mentions: list[str], outline: Outline
    ) -> View:
        _require_distinct("view", outline.names)
        columns = await self._catalog.columns.of_outline(user, outline)
        return View(sql, tuple(reads), columns, tuple(mentions), dialect="duckdb")

    def _turn(self, change: Change, call: Call, is_marked: bool = False) -> Commit:
        if change.is_temporary or not change.names:
            return Commit({}, {})
        return receipts.take_turn(self._records, call, is_marked and not change.is_edit)

    def _was_kept_apart(self, job: Job) -> bool:
        """An earlier release stored the table, with a receipt, before it published."""
        digest = hashlib.sha256(encode((job.id, job.submitted))).hexdigest()
        receipt = receipts.receipt_of(self._records, Call(f"job-{digest[:32]}", ""))
        if receipt and receipt.failure:
            raise rebuild(receipt.failure.error, receipt.failure.message)
        return receipt is not None


async def assume_waiting() -> None:
    pass


def _for_table(call: Call, name: str) -> Call:
    return call._replace(table=name)


def _rows(entry: Entry | None) -> tuple[str, str] | None:
    return (entry.guard.id, entry.birth) if entry else None


def _require_distinct(kind: str, columns: list[str]) -> None:
    if len({name.lower() for name in columns}) < len(columns):
        raise QueryError(f"Each column of a {kind} must have a name of its own.")
