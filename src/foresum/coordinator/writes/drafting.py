"""Plays steps onto a draft of the catalog: to show a connection its own writes, and to commit them.

They are played onto the tables as they now are, each time. So INSERTs that race all succeed, and a
commit that loses a race only plays them again. A step fails if its table has been replaced, or if
it is a DELETE and some of the rows that it read have gone.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import AsyncExitStack, ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

from msgspec.structs import replace

from foresum.blobs import blob_id
from foresum.coordinator.audit import records
from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.entries import OWNER, Entries
from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.manifests import Manifests
from foresum.coordinator.jobs.purged_jobs import origins_by_id
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.writes import litter
from foresum.coordinator.writes.contents import Contents, Keep, Overtaken
from foresum.coordinator.writes.draft import Draft, detached
from foresum.ledger import Change as Commit
from foresum.ledger import View as Records
from foresum.ledger import fits, require_fit, revision_of
from foresum.ledger.batcher import MOST_KEYS
from foresum.model.catalog.access import Caller, Step, Uncommitted
from foresum.model.catalog.entry import Entry, is_name
from foresum.model.catalog.schemas import Schema, key_above
from foresum.model.codec import decode, encode
from foresum.model.config import Limits
from foresum.model.errors import Error, Fenced, NotFound, Refused, Unavailable
from foresum.model.job import Job
from foresum.model.messages.service import TableColumns
from foresum.model.snapshot import Manifest
from foresum.model.sql.change import Change
from foresum.model.sql.writing import TEMPORARY

MOST_STAGINGS = 64
Rule = Callable[[Records], Commit | None]
After = Callable[[Entry, Job, Callable[[], Awaitable[Manifest]]], Awaitable[Entry]]
Check = Callable[[], Awaitable[None]]
"""Raises if the client has hung up. Its call may then be so old that the job's id has been used,
deleted and forgotten since."""


@dataclass
class Writes:
    """Steps that are to take effect together with what a rule gives, unless it gives nothing."""

    caller: Caller
    steps: Sequence[Step]
    rule: Rule
    calls: Callable[[str], Call]
    """By which each name takes its turn."""
    require_caller: Check
    answers: Mapping[str, Manifest] = field(default_factory=dict)
    """By job, those that are not yet published."""


class Drafting:
    def __init__(
        self, limits: Limits, store: JobStore, manifests: Manifests, catalog: Catalog
    ) -> None:
        self._limits, self._store, self._manifests = limits, store, manifests
        self._catalog, self._records = catalog, store.mirror.records
        self._entries: Entries = catalog.entries
        self.contents = Contents(
            catalog, catalog.entries, catalog.refresher.looker.workers, limits.lookup_mb
        )

    def placed(self, caller: Caller, change: Change) -> Change:
        """A name means a temporary table if there is one, unless it is being created."""
        if change.verb == "create" or change.kind == "schema":
            return change
        is_temporary = change.name.lower() in _held(caller).temporary
        return change._replace(is_temporary=is_temporary or change.is_temporary)

    async def draft_for(self, caller: Caller, change: Change, *more: Step) -> Draft:
        """As the caller's next statement finds its name, or as these steps would then leave it."""
        if not change.is_temporary:
            return await self._played(caller, [*_held(caller).lasting, *more])
        steps = _held(caller).temporary.get(change.name.lower(), [])
        return await self._played(caller, [*steps, *more], hidden=change.name)

    async def draft_of(self, caller: Caller, name: str) -> Draft | None:
        """If the caller's steps may have changed what that name means."""
        held = _held(caller)
        is_written = any(
            step.change.cascades or name.lower() in map(str.lower, step.change.names)
            for step in held.lasting
        )
        if not (is_name(name) and (is_written or name.lower() in held.temporary)):
            return None
        await self._store.mirror.sync()
        draft = await self.draft_for(caller, self.placed(caller, Change("drop", "table", name)))
        return draft if draft.has_changed(name) else None

    async def to_pin(self, draft: Draft, name: str) -> Entry:
        """Its blobs are written, so a job's record may name them if it expects the fence."""
        if (entry := draft.entry(name)) is None:
            raise NotFound(f"there is no table {name}")
        for blob in filter(None, (entry.table, entry.lookup)):
            await self._entries.write_out(blob)
        if not entry.view:  # its job's guard does not say which table it is
            own = origins_by_id(self._records, [entry])
            entry = replace(entry, origins=own | (entry.origins or {}))
        return replace(detached(entry), guard=draft.guard_of(name))

    async def schemas(self, caller: Caller) -> list[Schema]:
        await self._store.mirror.sync()
        return list((await self._played(caller, _held(caller).lasting)).schemas().values())

    async def listing(self, caller: Caller) -> list[TableColumns]:
        """Of every table and view that the caller may read, each in its schema."""
        await self._store.mirror.sync()
        draft, columns = await self._played(caller, _held(caller).lasting), self._catalog.columns

        async def listed(entry: Entry) -> TableColumns:
            if view := entry.view:
                return TableColumns(entry.name, 0, 0, view.columns, view.sql)
            return TableColumns(entry.name, entry.rows, entry.size, await columns.all_types(entry))

        tables = [t for t in await columns.listing(caller) if not draft.has_changed(t.name)]
        changed = filter(None, map(draft.entry, filter(draft.has_changed, draft.reach)))
        tables += [await listed(entry) for entry in changed]
        for at, table in enumerate(tables):
            if schema := draft.schema(key_above(table.name)):
                tables[at] = replace(table, name=table.name.partition(".")[2], schema=schema.name)
        for name, steps in _held(caller).temporary.items():
            if steps[0].view or steps[0].job in self._store.jobs:
                own = await self._played(caller, steps[:1], hidden=name)
                tables.append(
                    replace(await listed(own.access.table(caller, name)), schema=TEMPORARY)
                )
        return tables

    async def commit(self, writes: Writes) -> None:
        mirror = self._store.mirror
        edited = sorted({step.change.name.lower() for step in writes.steps if step.change.is_edit})
        async with AsyncExitStack() as turns:
            for name in edited:  # or each of several could spoil the work of all the others
                await turns.enter_async_context(self._catalog.refresher.turn(name))
            await mirror.sync()
            while writes.rule(self._records):
                with ExitStack() as blobs:
                    await self._try(writes, partial(self._drafted, blobs))
                await mirror.sync()

    async def _try(self, writes: Writes, keep: Keep) -> None:
        draft = Draft(self._records, writes.caller, self._limits)
        try:
            await self._play(draft, writes.steps, keep, writes.answers)
            entries = await self._finished(draft)
            if (commit := self._commit_of(draft, writes)) is None:
                return
        except Error:
            await self._store.mirror.sync()  # what stood in its way may be its own, earlier commit
            if writes.rule(self._records) is None or draft.is_outdated():
                return
            for name in (name for step in writes.steps for name in step.change.names):
                receipts.require_turn(self._records, writes.calls(name))
            raise
        await writes.require_caller()
        try:
            await self._entries.write_together(entries, commit)
        except Unavailable:
            self.contents.forget()
            raise

    async def _finished(self, draft: Draft) -> dict[str, Entry | None]:
        entries = {name: draft.entry(name) for name in draft.reach if draft.has_changed(name)}
        for name, entry in entries.items():
            stored = draft.stored(name)
            if entry and (stored is None or fits(encode(stored))):
                require_fit(f"the {entry.kind} {entry.name}", encode(entry))
            entries[name] = entry and await self.contents.with_synopsis(stored, entry)
        return entries

    def _commit_of(self, draft: Draft, writes: Writes) -> Commit | None:
        """All of it is made from one view."""
        view, caller = self._records, writes.caller
        if (own := writes.rule(view)) is None:
            return None
        jobs = [(step.change, self._job(step)) for step in writes.steps if step.job]
        for change, job in jobs:
            if not change.is_edit and not _has_intent(view, job):
                raise Overtaken.of(change.name)
        room = draft.require_room()
        audited = {(s.change.tag, s.change.name): s for s in writes.steps if _is_done(draft, s)}
        commit = receipts.together(
            own,
            draft.as_commit(),
            *(draft.turn(writes.calls(name)) for name in draft.reach),
            Commit(room, dict.fromkeys(room, b"")),
            litter.adopting(view, [job for _, job in jobs], map(draft.entry, draft.reach)),
            *(Commit({}, dict(self._record_of(caller, step))) for step in audited.values()),
        )
        if max(len(commit.expect), len(commit.put) + len(commit.delete)) > MOST_KEYS:
            raise Refused("one commit cannot make so many changes. Commit fewer at a time")
        sources = dict(islice(draft.sources.items(), MOST_KEYS - len(commit.expect)))
        return commit._replace(expect=commit.expect | sources)

    def _record_of(self, caller: Caller, step: Step) -> tuple[tuple[str, bytes], ...]:
        if step.job:
            return records.of_made_table(self._job(step), step.change)
        sql = step.view.sql if step.view else ""
        return records.of_statement(caller, step.change, sql)

    async def _played(self, caller: Caller, steps: Sequence[Step], hidden: str = "") -> Draft:
        draft = Draft(self._records, caller, self._limits, hidden)
        await self._play(draft, steps, partial(self._entries.blobs.put, owner=OWNER), {})
        return draft

    async def _play(
        self, draft: Draft, steps: Sequence[Step], keep: Keep, answers: Mapping[str, Manifest]
    ) -> None:
        """Nothing names the blobs of a result that is remembered, so they may have been swept."""

        async def play(afresh: bool) -> None:
            for step in steps:
                await self._play_one(draft, step, answers, partial(after, afresh=afresh))

        after = partial(self.contents.after, keep=keep)
        try:
            await play(afresh=False)
            for entry in filter(None, map(draft.entry, filter(draft.has_changed, draft.reach))):
                await self.contents.require_blobs(entry)
        except NotFound:
            draft.clear()
            await play(afresh=True)

    async def _play_one(
        self, draft: Draft, step: Step, answers: Mapping[str, Manifest], after: After
    ) -> None:
        is_needed = draft.is_needed(change := step.change)
        if change.verb == "create" and change.names and is_needed != bool(step.job or step.view):
            raise Overtaken.of(change.name)
        old = draft.entry(change.name) if change.names else None
        if not is_needed:
            draft.pass_over(change)
        elif change.kind == "schema":
            draft.change_schema(change)
        elif change.verb == "drop":
            draft.drop(change.name)
        elif change.verb == "rename" and old:
            draft.rename(old, await self.contents.renamed(old, change.to))
        elif step.view:
            draft.create_view(change.name, step.view)
        else:
            job = self._job(step)
            answer = partial(self._answer, job, answers)
            if job.edit and old:
                if old.birth != job.edit.birth:
                    raise Overtaken.of(change.name)
                draft.require_editable(old, job)
                draft.edit(old, await after(old, job, answer), job)
            else:
                blank = Entry(
                    name=change.name, uploader=job.user, is_retyped=True, kinds=step.kinds
                )
                draft.create_table(await after(blank, job, answer), job)

    def require_few(self, steps: Iterable[Step]) -> None:
        """A transaction is told at once if its commit could not end all its stagings."""
        if sum(bool(step.job and self._job(step).unloads) for step in steps) > MOST_STAGINGS:
            raise Refused(
                f"a transaction may write to tables of files {MOST_STAGINGS} times at most. "
                "Put more rows in each INSERT"
            )

    async def count(self, step: Step) -> int:
        job = self._job(step)
        return await self.contents.count(job, await self._answer(job, {}))

    def _job(self, step: Step) -> Job:
        name, status = step.change.name, self._store.jobs.get(step.job)
        again = "Drop it" if step.change.is_temporary else "Send the transaction again"
        if status is None or (
            status.job.unloads and not rules.staging_of(self._records, status.job)
        ):
            raise Fenced(f"the job that wrote {name} was deleted, or its files were. {again}")
        if not status.job.makes:  # IF NOT EXISTS found a table after all
            raise Overtaken.of(name)
        return status.job

    async def _answer(self, job: Job, unpublished: Mapping[str, Manifest]) -> Manifest:
        if job.id in unpublished:
            return unpublished[job.id]
        version = self._store.status(job.id).progress.version
        return decode(await self._manifests.get(job.id, version), Manifest)

    async def _drafted(self, blobs: ExitStack, data: memoryview) -> str:
        blob = await asyncio.to_thread(blob_id, data, OWNER)
        blobs.enter_context(self._entries.drafted(blob, data))
        return blob


def _held(caller: Caller) -> Uncommitted:
    return caller.uncommitted or Uncommitted()


def _is_done(draft: Draft, step: Step) -> bool:
    names: Iterable[str] = step.change.names
    return all(draft.reach.get(name.lower(), "idle") != "idle" for name in names)


def _has_intent(view: Records, job: Job) -> bool:
    assert job.makes
    key = receipts.intent_key(job.makes.name, job.user, job.id)
    return key in view or old_intent(view, job) is not None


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
