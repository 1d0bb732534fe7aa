"""Plays steps onto a draft of the catalog: to show a connection its own writes, and to commit them.

They are played onto the tables as they now are, each time. So INSERTs that race all succeed, and a
commit that loses a race only plays them again: see `catalog.turns` for why that is rare. A step
fails if its table has been replaced, or if it is a DELETE and some of the rows that it read have
gone.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import AsyncExitStack, ExitStack, suppress
from functools import partial
from itertools import chain

from msgspec.structs import replace

from foresum.blobs import blob_id, owns_drafts
from foresum.coordinator.audit import records
from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.entries import OWNER, Entries
from foresum.coordinator.catalog.quotas import Held
from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.catalog.turns import to_edit, to_rewrite
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.manifests import Manifests
from foresum.coordinator.jobs.purged_jobs import origins_by_id
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.writes import litter
from foresum.coordinator.writes.batches import Inserts, Writes
from foresum.coordinator.writes.contents import Answered, Contents, Keep, Overtaken
from foresum.coordinator.writes.draft import Draft, detached
from foresum.coordinator.writes.leases import Leases
from foresum.ledger import Change as Commit
from foresum.ledger import View as Records
from foresum.ledger import fits, require_fit, revision_of
from foresum.ledger.batcher import MOST_KEYS
from foresum.model.catalog.access import Caller, Step, Uncommitted
from foresum.model.catalog.entry import RIGHTS, Entry, is_name
from foresum.model.catalog.purge import PURGE_BEGUN
from foresum.model.catalog.schemas import Schema, key_above
from foresum.model.codec import decode, encode
from foresum.model.config import Limits
from foresum.model.errors import Denied, Error, Fenced, NotFound, Refused, Unavailable
from foresum.model.job import Job
from foresum.model.messages.service import TableColumns
from foresum.model.snapshot import Manifest
from foresum.model.sql.change import Change
from foresum.model.sql.writing import TEMPORARY

MOST_STAGINGS = 64
After = Callable[[Entry, Sequence[Answered]], Awaitable[Entry]]


class Drafting:
    def __init__(
        self, limits: Limits, store: JobStore, manifests: Manifests, catalog: Catalog
    ) -> None:
        self._store, self._manifests = store, manifests
        self._inserts, self.leases = Inserts(store.mirror.records), Leases(store.mirror)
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

    async def draft_for(
        self, caller: Caller, change: Change, *more: Step, view: Records | None = None
    ) -> Draft:
        """As the caller's next statement finds its name, or as these steps would then leave it."""
        if not change.is_temporary:
            return await self._played(caller, [*_held(caller).lasting, *more], view=view)
        steps = _held(caller).temporary.get(change.name.lower(), [])
        return await self._played(caller, [*steps, *more], change.name, view)

    async def draft_of(
        self, caller: Caller, name: str, view: Records | None = None
    ) -> Draft | None:
        """If the caller's steps may have changed what that name means, in that view or by now."""
        held = _held(caller)
        is_written = any(
            step.change.cascades or name.lower() in map(str.lower, step.change.names)
            for step in held.lasting
        )
        if not (is_name(name) and (is_written or name.lower() in held.temporary)):
            return None
        if view is None:
            await self._store.mirror.sync()
        change = self.placed(caller, Change("drop", "table", name))
        draft = await self.draft_for(caller, change, view=view)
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
                with suppress(Denied):  # it was made from a table that has since been revoked
                    own = await self._played(caller, steps[:1], hidden=name)
                    table = await listed(own.access.table(caller, name))
                    tables.append(replace(table, schema=TEMPORARY))
        return tables

    async def commit(self, writes: Writes) -> None:
        """The edits of a table take turns. INSERTs that wait for theirs may share one commit."""
        mirror, turns, has_lost = self._store.mirror, self._catalog.turns, False
        edits = [step.change for step in writes.steps if step.change.is_edit]
        edited = sorted({change.name.lower() for change in edits})
        rewritten = {to_rewrite(change.name) for change in edits if change.verb == "delete"}

        def is_due() -> bool:
            return not writes.was_carried

        async with AsyncExitStack() as held:
            turns.release_unless(writes.holder, rewritten)
            held.enter_context(self._inserts.waiting(writes))
            await held.enter_async_context(turns.of(rewritten, writes.holder, True, is_due))
            names = list(map(to_edit, edited))
            insist = await held.enter_async_context(turns.of(names, writes.holder, False, is_due))
            if writes.was_carried:
                return
            for name in edited:  # a refresh would spoil it too
                await held.enter_async_context(self._catalog.refresher.turn(name))
            await mirror.sync()
            while writes.rule(self._records):
                if has_lost:
                    await insist()
                    await mirror.sync()
                batch = self._inserts.batch_of(writes)
                try:
                    has_lost = not await self._try(batch, has_lost)
                except Error:
                    if len(batch) == 1:
                        raise
                    self._inserts.part(batch)
                await mirror.sync()
                self._inserts.note_carried(batch)

    @owns_drafts
    async def _try(self, batch: Sequence[Writes], has_lost: bool) -> bool:
        """False if it has lost a race."""
        draft = Draft(self._records, (writes := batch[0]).caller, self._catalog.quotas)
        with ExitStack() as blobs:
            try:
                await self._play_all(draft, batch, partial(self._drafted, blobs))
                entries = await self._finished(draft)
                if (commit := self._commit_of(draft, batch)) is None:
                    return True
            except Error as error:
                await self._require_outdated(draft, writes, error)
                return False
            await asyncio.gather(*(each.require_caller() for each in batch))
            try:
                return await self._write(draft, entries, commit, has_lost)
            except Unavailable:
                self.contents.forget()
                raise
            except Refused as error:
                await self._require_outdated(draft, writes, error)
                return False

    async def _require_outdated(self, draft: Draft, writes: Writes, error: Error) -> None:
        """Raises the error, unless another try could end otherwise."""
        await self._store.mirror.sync()  # what stood in its way may be its own, earlier commit
        if writes.rule(self._records) and not draft.is_outdated():
            for name in (name for step in writes.steps for name in step.change.dated):
                receipts.require_turn(self._records, writes.calls(name))
            raise error

    async def _write(
        self, draft: Draft, entries: Mapping[str, Entry | None], commit: Commit, has_lost: bool
    ) -> bool:
        """The quotas are claimed last, so that no other table's writer can spoil what is slow."""
        for name, entry in entries.items():
            fence = await self._entries.write_ahead(entry, draft.stored(name)) if entry else {}
            commit = commit._replace(expect=fence | commit.expect)
        async with self._catalog.quotas.claiming(draft.require_room, has_lost) as claim:
            if draft.view.has_other_keys():
                return False
            return await self._entries.write_together(entries, receipts.together(commit, claim))

    async def _finished(self, draft: Draft) -> dict[str, Entry | None]:
        entries = {name: draft.entry(name) for name in draft.reach if draft.has_changed(name)}
        for name, entry in entries.items():
            stored = draft.stored(name)
            if entry and (stored is None or fits(encode(stored))):
                require_fit(f"the {entry.kind} {entry.name}", encode(entry))
            entries[name] = entry and await self.contents.with_synopsis(stored, entry)
        return entries

    def _commit_of(self, draft: Draft, batch: Sequence[Writes]) -> Commit | None:
        """All of it is made from one view. It leaves room for the fence, and for a claim."""
        view = self._records
        parts = [own for writes in batch if (own := writes.rule(view))]
        if len(parts) < len(batch):
            return None
        jobs = [(s.change, self._job(s)) for writes in batch for s in writes.steps if s.job]
        for change, job in jobs:
            if not change.is_edit and not _has_intent(view, job):
                raise Overtaken.of(change.name)
        for writes in batch:
            done = {(s.change.tag, s.change.name): s for s in writes.steps if _is_done(draft, s)}
            parts += (Commit({}, dict(self._record_of(draft, step))) for step in done.values())
            calls = map(writes.calls, draft.reach)
            parts += (draft.turn(c if len(batch) == 1 else c._replace(series="")) for c in calls)
            parts += (receipts.take_turn(view, writes.calls(name)) for name in draft.schema_names)
        entries = map(draft.entry, draft.reach)
        parts += draft.as_commit(), litter.adopting(view, [job for _, job in jobs], entries)
        commit = receipts.together(*parts)
        whole = receipts.together(commit, draft.require_room())
        if max(len(whole.expect), len(whole.put) + len(whole.delete)) > MOST_KEYS:
            raise Refused("one commit cannot make so many changes. Commit fewer at a time")
        sources = draft.sources
        if len(whole.expect | sources) > MOST_KEYS:  # two keys then stand for all that is left out
            marks = {key: at for key, at in sources.items() if not key.startswith(rules.JOB)}
            sources = {PURGE_BEGUN: revision_of(view, PURGE_BEGUN), RIGHTS: draft.rights} | marks
        more = [key for key in sources if key not in whole.expect]
        kept = sources.keys() - more[MOST_KEYS + 2 - len(whole.expect) :]
        return commit._replace(expect=commit.expect | {key: sources[key] for key in kept})

    def _record_of(self, draft: Draft, step: Step) -> tuple[tuple[str, bytes], ...]:
        if step.job:
            return records.of_made_table(self._job(step), step.change)
        sql = step.view.sql if step.view else ""
        return records.of_statement(
            draft.caller, step.change, sql, filter(draft.has_changed, draft.reach)
        )

    async def _play_all(self, draft: Draft, batch: Sequence[Writes], keep: Keep) -> None:
        """A batch's rows are added at once."""
        if len(batch) == 1:
            return await self._play(draft, batch[0].steps, keep, batch[0].answers)
        steps = [(step, writes.answers) for writes in batch for step in writes.steps]
        draft.is_needed(change := steps[0][0].change)
        jobs = [self._answered(step, answers) for step, answers in steps]
        return await self._edit(
            draft, change, jobs, partial(self.contents.after, keep=keep, afresh=True)
        )

    @owns_drafts
    async def _played(
        self, caller: Caller, steps: Sequence[Step], hidden: str = "", view: Records | None = None
    ) -> Draft:
        draft = Draft(view or self._records, caller, self._catalog.quotas, hidden)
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
        elif (answered := self._answered(step, answers)).job.edit and old:
            await self._edit(draft, change, [answered], after)
        else:
            user = answered.job.user
            blank = Entry(name=change.name, uploader=user, is_retyped=True, kinds=step.kinds)
            draft.create_table(await after(blank, [answered]), answered.job)

    async def _edit(
        self, draft: Draft, change: Change, jobs: Sequence[Answered], after: After
    ) -> None:
        old = draft.entry(change.name)
        assert old
        for job, _ in jobs:
            if not job.edit or old.birth != job.edit.birth:
                raise Overtaken.of(change.name)
            draft.require_editable(old, job)
        new = await after(old, jobs)
        for job, _ in jobs:
            draft.edit(old, new, job)
            old = new = draft.entry(change.name) or new

    def _answered(self, step: Step, answers: Mapping[str, Manifest]) -> Answered:
        return Answered(job := self._job(step), partial(self._answer, job, answers))

    def require_few(self, steps: Iterable[Step]) -> None:
        """A transaction is told at once if its commit could not end all its stagings."""
        if sum(bool(step.job and self._job(step).unloads) for step in steps) > MOST_STAGINGS:
            raise Refused(
                f"a transaction may write to tables of files {MOST_STAGINGS} times at most. "
                "Put more rows in each INSERT"
            )

    async def require_temporary_room(self, caller: Caller, step: Step) -> None:
        """The rows of a user's temporary tables here count beside those of their stored ones."""
        manifest = await self._answer(job := self._job(step), {})
        size = await self.contents.size_of(job, manifest)
        kept = Uncommitted((*_held(caller).steps, step)).temporary.values()
        own = Held(caller.user, not job.unloads, size)
        others = self.leases.held_beside(job.id, {each.job for each in chain(*kept)})
        self._catalog.quotas.require_bytes([own, *(x for x in others if x.user == caller.user)])
        self.leases.weigh(job.id, own)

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
