"""Submits: from a request to a job that is running and recorded.

A job pins its tables as they stand after every write that was acknowledged before the submit. To
know that takes a commit, but the mirror is nearly always up to date already. So the first try does
not wait: it pins what the mirror shows, and the planner compiles while the mirror catches up. The
job is recorded only if that changed nothing which it rests on. Otherwise, or if it is refused for
any reason that may have passed, it starts again in the plain order. See `premises`.

Nor does the first try parse a text that mentions just one table of files. The planner parses it
anyway, and refuses it unless it names that table and no other.
"""

import asyncio
import re
import time
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import cache, partial
from math import inf
from typing import NamedTuple

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.coordinator.access.job_tables import listed
from foresum.coordinator.access.rules import is_given
from foresum.coordinator.access.tokens import REVOKED
from foresum.coordinator.audit import records
from foresum.coordinator.catalog.entries import key_of
from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.jobs import edits, rules
from foresum.coordinator.jobs.admission import Admission
from foresum.coordinator.jobs.client_liveness import while_wanted
from foresum.coordinator.jobs.copy_to import outline_of_report
from foresum.coordinator.jobs.ddl import Changes, Check, Settle, Statement, assume_waiting, report
from foresum.coordinator.jobs.forecasts import Forecaster
from foresum.coordinator.jobs.governor import Governor
from foresum.coordinator.jobs.holds import Hold, Shown
from foresum.coordinator.jobs.kept_partials import afresh
from foresum.coordinator.jobs.overtaking import if_overtaken
from foresum.coordinator.jobs.ownership import Ownership
from foresum.coordinator.jobs.pinning import excused, large_of, pin
from foresum.coordinator.jobs.premises import Premises, Stillness
from foresum.coordinator.jobs.purged_jobs import origins_by_id, origins_of
from foresum.coordinator.jobs.reading import statement_of
from foresum.coordinator.jobs.resolving import Resolved, Resolver, require_lasting
from foresum.coordinator.jobs.reuse import Reuse
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.jobs.versions import versions_pinned
from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.tables.service import Catalog
from foresum.ledger import revision_of
from foresum.model.catalog.access import Caller, Guard, Step, Uncommitted
from foresum.model.catalog.entry import FENCE, TABLES, Entry, View, grants_key, is_name
from foresum.model.catalog.purge import PURGE_BEGUN
from foresum.model.config import Limits
from foresum.model.errors import (
    Denied,
    Error,
    Fenced,
    NeedsRows,
    NotFound,
    Overloaded,
    QueryError,
    Refused,
    TableError,
    Unavailable,
    Unwanted,
)
from foresum.model.forecast import Forecast
from foresum.model.job import ColumnsByTable, Job, NewRows, Request
from foresum.model.messages.api import Outline
from foresum.model.messages.service import Sent, Translate, Translation
from foresum.model.messages.transactions import TryStep
from foresum.model.sql import writing
from foresum.model.sql.statements import Change
from foresum.model.unload import Destination
from foresum.sql import may_read_clock
from foresum.sql.syntax.parse import table_key
from foresum.wire import WHILE_ALIVE

REWRITTEN = 4
"""By so many times may a Postgres client's query outgrow `query_bytes` as it is rewritten."""
JOB_ID = re.compile(r"[A-Za-z0-9_-]{1,64}")
WORD = re.compile(r"\w+")
PIVOT = re.compile(r"(?i)\bpivot(_wider)?\b")
LISTING_SECONDS = 2.0
TRIES = 3
HEAVY_ROOM = 0.5
"""Users with jobs in line may fill this share of `running_jobs`. The rest is kept for others."""
RECHECK_SECONDS = 0.25
"""A first try asks after its client while it compiles, and again only if that took longer.
One whose record may be held asks just before its commit."""
RUSH, RUSH_SECONDS = 12, 0.5
"""So many users who submit here in so long are a crowd too, even if none of them has to wait."""
CROWD, CROWD_SECONDS = 16, 2.0
"""So many submits under way here at once are a crowd, which is taken to last for so long."""


class Submission(NamedTuple):
    id: str
    caller: Caller
    request: Request
    require_caller: Check
    admit: Callable[[], float]
    written: Request
    """As it was sent. `request` has only the query in it."""
    change: Change | None = None
    makes: NewRows | None = None
    settle: Settle | None = None
    """Records a statement's job together with its effect."""
    unread: tuple[str, ...] = ()
    """The tables that its text names, but that its job does not read."""
    unloads: Destination | None = None
    shown: Shown | None = None
    """If its caller waits for the answer, so that its record may too."""
    deleted: tuple[str, str] | None = None
    """Of a DELETE: its table with any alias, and its condition."""
    sent: Sent = Sent()
    found: Entry | None = None
    """The table that has the name which a statement is about."""
    submitted: float | None = None
    """Of a job that runs again."""


class Submits:
    def __init__(
        self,
        limits: Limits,
        store: JobStore,
        catalog: Catalog,
        ownership: Ownership,
        reuse: Reuse,
        admission: Admission,
        named: Container[str],
        resolver: Resolver,
        changes: Changes,
        governor: Governor,
    ) -> None:
        """`named` has the blobs that the ledger names."""
        self._limits, self._store, self._catalog = limits, store, catalog
        self._ownership, self._reuse, self._admission = ownership, reuse, admission
        self._view, self._named = store.mirror.records, named
        self._resolver, self._changes = resolver, changes
        self._groups, self._turns = governor.groups, governor.turns
        self._placed, self._errands = changes.drafting.placed, catalog.columns.errands
        self._read = partial(statement_of, catalog.columns.errands)
        self._using = catalog.entries.blobs.using
        changes.rivals.rerun = self._rerun
        changes.rivals.jobs_here = lambda: (each.job for each in ownership.owned_jobs.values())
        self._forecaster = Forecaster(store, ownership.planners)
        self._stillness = Stillness(store.mirror)
        self._submitting, self._crowded_at = 0, -inf
        self._recent_users: TTLCache[str, None] = TTLCache(RUSH, RUSH_SECONDS)
        store.mirror.batcher.is_crowded = lambda: self.is_crowded or len(self._recent_users) >= RUSH

    @property
    def is_crowded(self) -> bool:
        return self._submitting >= CROWD or time.monotonic() - self._crowded_at < CROWD_SECONDS

    async def submit(
        self,
        id: str,
        caller: Caller,
        request: Request,
        require_caller: Check,
        sent: Sent,
        shown: Shown | None,
    ) -> Status:
        if not JOB_ID.fullmatch(id):
            raise Refused("a job's id is up to 64 letters, digits, hyphens and underscores")
        self._require_short(request.sql, REWRITTEN if sent.series else 1)
        admit = cache(partial(self._admission.admit, id, caller.user))  # once for all its tries
        query, change, destination, is_explained, _ = await self._read(caller.user, request.sql)
        written, request = request, replace(request, sql=query)
        submission = Submission(
            id, caller, request, require_caller, admit, written, change, sent=sent
        )
        self._recent_users[caller.user] = None
        with self._in_line():
            if change:
                submission = submission._replace(change=(change := self._placed(caller, change)))
                call = await self._changes.call(id, caller, change, written.sql, sent)
                return await self._settle(
                    submission, Statement(change, caller, call, require_caller)
                )
            if destination:
                return await self._unload(submission, destination)
            if is_explained:
                return await self._explain(submission)
            parse = partial(self._table_names, submission)
            guess = self._only_table(request.sql)
            names, failure = guess or await parse(), None
            unread = await self._resolver.unread(caller, request.sql, names)
            submission = submission._replace(unread=tuple(unread), shown=shown)
            try:
                if await self._create_ahead(submission, names):
                    return self._store.status(id)
            except QueryError as error:
                failure = error
            tried, names = names, await parse() if guess else names
            if failure and list(map(key_of, names)) == list(map(key_of, tried)):
                raise failure
            return await self._record(submission, names)

    async def _table_names(self, submission: Submission) -> list[str]:
        user, sql = submission.caller.user, submission.request.sql
        async with while_wanted(submission.require_caller):
            return await self._ownership.planners.table_names(user, sql)

    async def _record(self, submission: Submission, names: list[str]) -> Status:
        for _ in range(TRIES):
            await self._store.mirror.sync()
            if submission.id not in self._store.jobs:
                with suppress(Fenced):
                    async with if_overtaken(self._store, Fenced):
                        await self._create(submission, names)
            if submission.id in self._store.jobs:
                return self._store.jobs[submission.id]
        raise Unavailable(f"job {submission.id} could not be started here")

    async def _unload(self, submission: Submission, destination: Destination) -> Status:
        (id, caller, request, *_), unloads = submission, self._ownership.unloads
        assert unloads
        names = await self._table_names(submission)
        unread = tuple(await self._resolver.unread(caller, request.sql, names))
        await self._store.mirror.sync()
        if id in self._store.jobs:
            return self._store.jobs[id]
        request = replace(request, stop_when_ready=False)
        opened = await unloads.open(id, caller, destination)
        submission = submission._replace(request=request, unread=unread, unloads=opened)
        try:
            return await self._record(submission, names)
        except Error as error:
            may_yet_land = isinstance(error, Unavailable) and not isinstance(error, Unwanted)
            if not may_yet_land:
                await unloads.close(opened)
            raise

    async def _explain(self, submission: Submission) -> Status:
        """Its job only gives the forecast, which is made here."""
        _, caller, request, *_ = submission
        async with while_wanted(submission.require_caller):
            outline = await self._outline(caller, request, is_explained=True)
        named = list(filter(is_name, outline.tables))
        named += await self._resolver.unread(caller, request.sql, named)
        assert outline.forecast
        said = Request(outline.forecast.sql, reuse=False)
        return await self._record(submission._replace(request=said, unread=tuple(named)), [])

    async def describe(self, caller: Caller, request: Request, is_listed: bool = False) -> Outline:
        """For a listing of columns, no file is checked unless a lookup has yet to be read. That
        raises `TimeoutError` unless it is soon done."""
        if not is_listed:
            self._admission.require_room()
        query, change, destination, is_explained, _ = await self._read(caller.user, request.sql)
        is_query = change is None or change.tag == "CREATE TABLE"
        request = (
            report(change, request) if change and not is_query else replace(request, sql=query)
        )
        outline = await self._outline(caller, request, change, is_listed)
        if is_explained:
            return replace(
                await self._outline(caller, Request(Forecast().sql)), tables=outline.tables
            )
        return replace(outline_of_report(), tables=outline.tables) if destination else outline

    async def _outline(
        self,
        caller: Caller,
        request: Request,
        change: Change | None = None,
        is_listed: bool = False,
        is_explained: bool = False,
    ) -> Outline:
        seconds, query = LISTING_SECONDS if is_listed else None, request.sql
        sketch = self._forecaster.outline if is_explained else self._ownership.planners.outline
        names = await self._ownership.planners.table_names(caller.user, query)
        await self._store.mirror.sync()
        if change:
            await self._changes.find(caller, change)
        resolved = await self._resolver.resolve(caller, request, names)
        request, entries = resolved.request, resolved.entries
        try:
            if not is_listed or (len(entries) > 1 and any(e.is_deferred for e in entries.values())):
                request, entries = await asyncio.wait_for(self._refreshed(resolved), seconds)
        except Fenced as error:
            raise Unavailable(str(error)) from error
        with self._resolver.discreetly(caller, entries, query):
            try:
                outline = await sketch(await self._pinned("", caller, request, entries))
            except NeedsRows as refusal:
                entries = await asyncio.wait_for(self._with_rows(entries, refusal), seconds)
                outline = await sketch(await self._pinned("", caller, request, entries))
        return replace(outline, tables=tuple(entries))

    def _require_short(self, sql: str, times: int = 1) -> None:
        if len(sql.encode()) > (most := self._limits.query_bytes * times):
            what = "a query" if times == 1 else "once it has Postgres's meaning, a query"
            raise Refused(f"{what} may take {most} bytes at most")

    async def translate(self, ask: Translate) -> Translation:
        """A table that the caller cannot read is left out, for the query's own submit to refuse."""
        self._require_short(ask.sql, REWRITTEN)
        planners, columns, views, made, earlier = self._ownership.planners, {}, {}, {}, []
        names = await planners.tables_mentioned(ask.caller.user, ask.sql)
        if not (ask.may_lag or (ask.after and rules.snapshot_key(*ask.after) in self._view)):
            await self._store.mirror.sync()
        for name in (due := list(set(map(table_key, names)))):
            with suppress(Denied, NotFound, QueryError, TableError):
                columns[name] = await self._types_in(ask.caller, name)
                entry = None if is_given(name) else await self._resolver.entry(ask.caller, name)
                made[name] = dict(entry.kinds or ()) if entry else {}
                if entry and entry.kinds is None and entry.origins is not None:
                    earlier.append(name)
                if entry and entry.view:
                    views[name] = entry.view
                    due += set(map(table_key, entry.view.reads)).difference(due)
        ask = replace(ask, columns=columns, views=views, made=made, earlier=earlier)
        if ask.assumed == ask.digest:
            return Translation("", assumed=ask.assumed)
        return await planners.least_busy().link.call(ask, Translation, WHILE_ALIVE)

    async def _types_in(self, caller: Caller, name: str) -> dict[str, str]:
        may_differ = caller.uncommitted and caller.uncommitted.steps
        entry = None if is_given(name) or may_differ else self._catalog.access.table(caller, name)
        if entry and (types := await self._catalog.columns.sql_types(caller, entry)):
            return types
        return await self._catalog.columns.described(caller, name)

    async def _settle(self, submission: Submission, statement: Statement) -> Status:
        """An error is final for all its attempts, unless it asks for another."""
        try:
            async with if_overtaken(self._store, Unavailable):
                return await self._carry_out(submission, statement)
        except (Unavailable, Fenced, Overloaded):
            raise
        except Error as error:
            await self._changes.refuse(statement.call, error)
            if submission.id not in self._store.jobs:
                raise
        return self._store.jobs[submission.id]

    async def try_step(self, ask: TryStep) -> tuple[Step | None, int]:
        caller, drafting = ask.caller, self._changes.drafting
        step = replace(ask.step, change=(change := self._placed(caller, ask.step.change)))
        await self._store.mirror.sync()
        held = caller.uncommitted or Uncommitted()
        if not step.job:
            if (
                change.verb == "drop"
                and change.is_temporary
                and change.name.lower() in held.temporary
            ):
                return step, 0  # even one that can no longer be read
            if not (await self._changes.find(caller, change))[0]:
                return replace(step, view=None), 0
            if change.has_rows:
                return None, 0
        if step.view:
            view = await self._view_of(caller, ask.rewritten)
            require_lasting(caller, "", () if change.is_temporary else view.reads)
            step = replace(step, view=replace(view, sql=step.view.sql, dialect="postgres"))
        draft = await drafting.draft_for(caller, change, step)
        if not change.is_temporary:
            draft.require_room()
            drafting.require_few([*held.lasting, step])
        elif step.job:
            await drafting.require_temporary_room(caller, step)
        return step, await drafting.count(step) if step.job else 0

    async def _carry_out(self, submission: Submission, statement: Statement) -> Status:
        id, planners = submission.id, self._ownership.planners
        for _ in range(TRIES):
            await self._store.mirror.sync()
            rules.require_undeleted(self._view, id)
            if id not in self._store.jobs:
                left = await self._prepared(submission, statement)
                names = await planners.table_names(left.caller.user, left.request.sql)
                with suppress(Fenced):
                    async with if_overtaken(self._store, Fenced):
                        await self._create(left, names)
            if id in self._store.jobs:
                return self._store.jobs[id]
        await self._changes.find_in_turn(statement)  # which may know why
        raise Unavailable(f"job {id} could not be started here")

    async def _prepared(self, submission: Submission, statement: Statement) -> Submission:
        """With the query that the statement's job runs, and the way to record it."""
        (change, caller, *_), request, changes = statement, submission.request, self._changes
        done, reads = submission._replace(request=report(change, request)), list[str]()
        (is_needed, table), unread = await changes.find_in_turn(statement), list[str]()
        submission, done = submission._replace(found=table), done._replace(found=table)
        if request.sql:
            with suppress(*[] if is_needed else [QueryError]):
                reads = await self._ownership.planners.table_names(caller.user, request.sql)
                unread = await self._resolver.unread(caller, request.sql, reads)
        if is_needed and change.has_rows:
            return await self._writing(submission._replace(unread=tuple(unread)), statement, table)
        named, view = list(filter(is_name, reads + unread)), None
        if is_needed and change.tag == "CREATE VIEW":
            async with while_wanted(submission.require_caller):
                view = await self._view_of(caller, request.sql)
        done = done._replace(unread=(*named, *self._under_views(caller, named)))
        return done._replace(settle=partial(changes.apply, statement, view))

    async def _rerun(self, job: Job, epoch: int) -> bool:
        """An edit starts again from its text. Its audit record must still tell what it reads."""
        assert job.makes
        assert job.written
        assert self._ownership.moves
        caller, written = job.makes.caller, job.written
        query, change, *_ = await self._read(caller.user, written.sql)
        assert change
        facts = job.id, caller, replace(written, sql=query), assume_waiting, float, written, change
        await self._store.mirror.sync()
        fence = revision_of(self._view, FENCE)
        statement = Statement(change, caller, Call(job.id, change.name), assume_waiting)
        left = await self._prepared(Submission(*facts, submitted=job.submitted), statement)
        names = await self._ownership.planners.table_names(caller.user, left.request.sql)
        resolved = await self._resolver.resolve(caller, left.request, names)
        request, entries = await self._refreshed(resolved)
        new = await self._job_of(left._replace(request=request), entries, with_rows=False)
        births = {each.edit and each.edit.birth for each in (job, new)}
        if len(births) > 1 or new.guards.keys() - job.guards.keys():
            return False
        new = replace(new, request=replace(job.request, sql=new.request.sql), moves=job.moves)
        new = replace(new, allowance=job.allowance)
        return await self._ownership.moves.to_edited(new, epoch, fence)

    async def _view_of(self, caller: Caller, sql: str) -> View:
        reads = await self._ownership.planners.table_names(caller.user, sql)
        unread = await self._resolver.unread(caller, sql, reads)
        outline = await self.describe(caller, Request(sql))
        view = await self._changes.view_of(caller.user, sql, reads, unread, outline)
        beneath = self._catalog.access.beneath(filter(is_name, reads + unread))
        if any(PIVOT.search(each.sql) for each in (view, *(e.view for e in beneath if e.view))):
            return replace(view, columns={})  # their names may be values, which a purge erases
        return view

    async def _writing(
        self, submission: Submission, statement: Statement, table: Entry | None
    ) -> Submission:
        """That of a statement whose job gives rows, for this table if there is one already."""
        (change, caller, *_), request = statement, submission.request
        held = replace(caller, uncommitted=caller.uncommitted and Uncommitted())
        makes, deleted = NewRows(change.name, change.replaces, held, 0), None
        unloader = self._ownership.unloads
        makes = makes._replace(can_be_files=bool(unloader and unloader.places))
        if table and change.is_edit:
            types = await self._catalog.columns.all_types(table)
            edits.require_editable(table, types)
            makes = makes._replace(edit=edits.edit_of(change, table))
        if table and change.verb == "insert":
            request = await self._inserting(caller, request, change, types, table)
        elif change.verb == "delete":
            deleted = await self._errands.run(caller.user, edits.deletion_of, request.sql)
            request = await self._remainder(caller, request, deleted, types)
        unloads = None
        if change.is_iceberg or (table and table.folders):
            own = table if change.is_edit else None
            unloads = await self._ownership.open_table(submission.id, held, own)
        return submission._replace(
            request=replace(request, stop_when_ready=False),
            makes=makes,
            settle=partial(self._changes.record_turn, statement, table),
            unloads=unloads,
            deleted=deleted,
        )

    async def _inserting(
        self, caller: Caller, request: Request, change: Change, types: dict[str, str], table: Entry
    ) -> Request:
        listed = writing.listed_types(change, types)
        kinds = dict(table.kinds or ())
        sql = await self._errands.run(caller.user, edits.cast_values, request.sql, listed, kinds)
        edits.require_fit(given := await self._outline(caller, replace(request, sql=sql)), listed)
        return replace(request, sql=edits.inserted(sql, given, listed, types, table))

    async def _remainder(
        self, caller: Caller, request: Request, deleted: tuple[str, str], types: dict[str, str]
    ) -> Request:
        """The condition is bound as a WHERE first, so its mistakes are those of its SELECT."""
        counting = "SELECT count(*) FROM {} WHERE {}".format(*deleted)
        await self._outline(caller, replace(request, sql=counting))
        sql = await self._errands.run(caller.user, edits.remainder, counting, types)
        return replace(request, sql=sql)

    async def _deleting(self, submission: Submission, job: Job, entries: dict[str, Entry]) -> Job:
        """A condition that reads the table must see all of it."""
        assert submission.change
        assert submission.deleted
        (source, condition), caller = submission.deleted, submission.caller
        planners, key = self._ownership.planners, key_of(submission.change.name)
        table = next(entry for name, entry in entries.items() if key_of(name) == key)
        if (
            submission.makes
            and submission.makes.edit
            and table.birth != submission.makes.edit.birth
        ):
            raise Fenced(f"{table.name} has been replaced")
        if bool(table.table) != bool(submission.unloads):
            raise Fenced(f"{table.name} has just become too large for a lookup")
        names = await planners.tables_mentioned(caller.user, f"SELECT {condition}")
        names += (name for entry in entries.values() if entry.view for name in entry.view.reads)
        matching = None
        if table.table and key not in map(key_of, names):
            counting = replace(job.request, sql=f"SELECT count(*) FROM {source} WHERE {condition}")
            matching = (await self._resolver.spelled(caller, counting, entries)).request
        return await edits.narrowed(self._catalog, planners, job, table, matching)

    def _under_views(self, caller: Caller, names: list[str]) -> list[str]:
        """The other tables whose values a text may quote, if its user could have read them."""
        access, found = self._catalog.access, set[str]()
        for name in names:
            with suppress(Denied):
                found |= {access.table(caller, each.name).name for each in access.beneath([name])}
        return sorted(name for name in found if name.lower() not in map(str.lower, names))

    def _only_table(self, sql: str) -> list[str]:
        """The planner lets a lookup go unnamed, and does not look into a CTE that is not used."""
        words = set(filter(is_name, WORD.findall(sql.lower())))
        names = [w for w in words if (TABLES + w if w.isascii() else key_of(w)) in self._view]
        entry = self._catalog.access.entry(names[0]) if len(names) == 1 else None
        return names if entry and entry.table and "with" not in words else []

    async def _create_ahead(self, submission: Submission, names: list[str]) -> bool:
        """Whether the job is recorded. A `QueryError` is true of the tables as they are now."""
        id, tables = submission.id, list(map(key_of, names))
        if id in self._store.jobs or not all(key in self._view for key in tables):
            return False
        if submission.unread or any(map(self._is_view, names)):  # other tables may be behind too
            return False
        keys = *tables, FENCE, rules.JOB + id, rules.DELETED + id
        if may_wait := bool(submission.shown) and not self.is_crowded and self._stillness.of(keys):
            token = submission.caller.token  # the rest is what asking after its caller would check
            keys += CLOSED, *map(grants_key, names), *([REVOKED + token.id] if token else ())
        mirror = self._store.mirror
        meanwhile = assume_waiting if submission.shown else submission.require_caller
        with closing(Premises(mirror, keys, meanwhile, may_wait)) as premises:
            try:
                await self._create(submission, names, premises)
            except QueryError:
                if await premises.are_true():
                    raise
            except (Unavailable, Overloaded):
                raise
            except Error:
                pass
            else:
                await mirror.sync(since=premises.began)
                return id in self._store.jobs
        return False

    async def _create(
        self,
        submission: Submission,
        names: list[str],
        premises: Premises | None = None,
        with_rows: bool = False,
    ) -> None:
        """With `premises`, the mirror may be behind until they are confirmed."""
        given = submission
        id, caller, request, require_caller, admit, *_ = submission
        fence, began = revision_of(self._view, FENCE), time.monotonic()
        rules.require_undeleted(self._view, id)
        resolved = await self._resolver.resolve(caller, request, names)
        self._resolver.require_committed(caller, resolved.entries)
        user, submission = caller.user, submission._replace(request=resolved.request)
        if self._admission.is_full and not self._may_be_spared(submission, resolved.entries):
            admit()  # to refuse it before its files are checked
        with self._using(blob for entry in resolved.entries.values() for blob in entry.blobs):
            request, entries = await self._refreshed(resolved, with_rows)
            job = await self._job_of(submission._replace(request=request), entries, with_rows)
        await self._reuse.await_held(job)
        leader, may_reuse = self._reuse.leader(job), True
        kept = None if leader else await self._ownership.keeping.for_job(job)
        if leader or (kept and kept.data):
            may_reuse = all([await self._catalog.following.may_reuse(e) for e in large_of(entries)])
        if not may_reuse:
            request, newer = await self._refreshed(resolved, with_rows)
            job = await self._job_of(submission._replace(request=request), newer, with_rows)
            kept = afresh(job)
        if earlier := self._ownership.owned_jobs.get(id):  # another try at the same submit
            async with earlier.turn:
                return
        self._admit(id, user, needs_disk=submission.change is None or bool(submission.makes))
        job = self._groups.bind(job, caller)
        leader = self._reuse.leader(job) if leader and may_reuse else None
        if leader:
            led = self._store.jobs[leader].job
            job = replace(job, reads=led.reads, route=led.route)

        async def check(is_answered: bool) -> dict[str, int]:
            """A sweep while it was being compiled need not undo that, unless it is a purge."""
            is_recent = time.monotonic() - began < self._limits.kept_seconds
            latest = await self._fence_after(job, fence) if is_recent else fence
            left = await premises.confirm(is_answered) if premises else {}
            was_asked = premises and not given.shown and time.monotonic() - began <= RECHECK_SECONDS
            if not was_asked or latest != fence:
                await require_caller()
            if not is_answered:  # or else it never runs, and has no more need of another's work
                self._admit(id, user)
                if premises and leader is None and may_reuse and self._reuse.leader(job):
                    raise Fenced("there is a job to share with after all")
            return {FENCE: latest} | left

        if must_wait := self._must_wait(job, leader):
            job = self._turns.in_line(job)
        retry_after = 0.0 if leader or must_wait else admit()
        stand_in = None if leader is None else partial(self._reuse.copy, leader=leader)
        writes = lambda job: records.of_query(caller, listed(job)), submission.settle
        is_brief = self._reuse.is_answered(leader) if leader else not job.pins
        hold = Hold.of(given.shown, is_brief, self.is_crowded) if given.shown else None
        try:
            with (
                self._resolver.discreetly(caller, entries, given.request.sql),
                self._using(job.blobs),
            ):
                await self._ownership.begin(
                    job,
                    stand_in,
                    check,
                    retry_after,
                    kept,
                    *writes,
                    require_caller,
                    hold,
                    must_wait,
                )
        except (Overloaded, QueryError) as error:
            self._admission.withdraw(id)
            if not isinstance(error, NeedsRows):
                raise
            if with_rows or len(large_of(entries)) != 1:
                raise QueryError(str(error)) from None
            await self._create(given, names, premises, with_rows=True)

    async def _fence_after(self, job: Job, fence: int) -> int:
        """The newest under which its blobs are safe. Those that have lapsed are stored again."""
        with suppress(NotFound):
            while revision_of(self._view, PURGE_BEGUN) <= fence < revision_of(self._view, FENCE):
                latest = revision_of(self._view, FENCE)
                await self._catalog.entries.write_again(set(job.blobs), self._named)
                fence = latest
        return fence

    def _must_wait(self, job: Job, leader: str | None) -> bool:
        """One whose answer is there already takes nobody's place."""
        starting = (x.job for x in self._ownership.owned_jobs.values() if not x.is_recorded)
        if (leader and self._reuse.is_answered(leader)) or not self._turns.must_wait(job, starting):
            return False
        self._admission.withdraw(job.id)
        return True

    async def _with_rows(self, entries: dict[str, Entry], refusal: NeedsRows) -> dict[str, Entry]:
        """The one large table's are stored, if they fit. Otherwise the refusal stands."""
        if len(large := large_of(entries)) == 1:
            whole = await self._catalog.following.for_job(large[0], is_joined=True)
            if whole.lookup:
                return {name: whole if e is large[0] else e for name, e in entries.items()}
        raise QueryError(str(refusal))

    def _may_be_spared(self, submission: Submission, stored: dict[str, Entry]) -> bool:
        """Whether it looks like a job that is under way here, or that reuse will answer."""
        with suppress(QueryError):
            if self._reuse.leader(pin("", "", submission.request, stored, {})):
                return True
        return submission.id in self._ownership.owned_jobs

    def _is_view(self, name: str) -> bool:
        entry = self._catalog.access.entry(name)
        return bool(entry and entry.view)

    async def _job_of(
        self, submission: Submission, entries: dict[str, Entry], with_rows: bool
    ) -> Job:
        """A statement's job is private, as its text may tell of private tables."""
        id, caller, request, _, _, written, change, makes, _, unread, unloads, *_ = submission
        stored, sent = self._catalog.access.entry, submission.sent
        versions = versions_pinned(caller, entries, stored) if sent.is_isolated else {}
        if submission.deleted and change:
            own = {n: e for n, e in entries.items() if key_of(n) == key_of(change.name)}
            entries = entries | {name: edits.by_the_file(entry) for name, entry in own.items()}
        elif makes and makes.edit and makes.edit.lookup and makes.edit.lookup not in self._named:
            await self._catalog.entries.write_out(makes.edit.lookup)
        job = await self._pinned(id, caller, request, entries, bool(makes))
        if sent.began and may_read_clock(request.sql):  # any other must stay like its repeats
            job = replace(job, began=sent.began)
        job = replace(job, versions=versions) if versions else job
        job = replace(job, submitted=submission.submitted or job.submitted)
        if with_rows and job.whole is None:
            job = replace(job, whole="")
        if change and not makes:
            guards = dict.fromkeys(
                (*(change.names or [change.name]), *unread), Guard(id, caller.user, private=True)
            )
            job = replace(job, guards=guards, visible={name.lower(): () for name in unread})
        elif unread:
            for entry in (named := self._catalog.access.beneath(unread)):
                self._catalog.access.require_table(caller, entry, "read")
            guards = self._catalog.access.guards_of(caller, unread) | job.guards
            job = replace(job, guards=guards, visible=self._visible(caller, named) | job.visible)
        named_too = (*job.guards, makes.name) if makes else job.guards
        origins = origins_of(self._view, entries, bool(makes), named_too)
        if change:  # its guards for these do not say which tables they are
            others = map(self._catalog.access.entry, () if makes else unread)
            origins = origins_by_id(self._view, filter(None, (submission.found, *others))) | origins
        job = replace(job, origins=origins)
        if makes:
            made = {name.lower(): e.made_from for name, e in entries.items() if e.made_from}
            job = replace(job, made_from=made)
        job = replace(job, unloads=unloads) if unloads else job
        job = job if written == request else replace(job, written=written, makes=makes)
        return await self._deleting(submission, job, entries) if submission.deleted else job

    async def _pinned(
        self,
        id: str,
        caller: Caller,
        request: Request,
        entries: dict[str, Entry],
        makes_table: bool = False,
    ) -> Job:
        """With only the columns that the caller has been granted."""
        visible = self._visible(caller, entries.values())
        job = pin(id, caller.user, request, entries, visible)
        lookups, narrowed = dict(job.lookups), self._catalog.columns.narrowed
        for name, blob in lookups.items():
            if (columns := visible.get(name.lower())) is not None:
                lookups[name] = await narrowed(blob, frozenset(columns), self._named, caller.user)
        uploads = {n: b for n, b in lookups.items() if entries[n].is_lookup and not is_given(n)}
        tables = [(caller, entry) for entry in entries.values() if entry.table]
        widened = self._catalog.columns.widened
        copies, loans = await widened(
            uploads, self._named, request.sql, makes_table, tables, caller.user
        )
        job = replace(job, originals={n: uploads[n] for n in copies}, loans=loans)
        lookups |= copies
        job = replace(job, lookups=lookups, groups=tuple(sorted(caller.groups)), visible=visible)
        for entry in entries.values() if job.stale else ():
            job = await excused(self._ownership.planners, job, entry)
        return job

    def _visible(self, caller: Caller, entries: Iterable[Entry]) -> ColumnsByTable:
        given = ((e.name.lower(), self._catalog.access.columns(caller, e)) for e in entries)
        return {name: tuple(sorted(columns)) for name, columns in given if columns is not None}

    async def _refreshed(
        self, resolved: Resolved, with_rows: bool = False
    ) -> tuple[Request, dict[str, Entry]]:
        entries = await self._checked(resolved.entries, with_rows)
        now = await self._resolver.respelled(resolved, entries)
        return now.request, now.entries

    async def _checked(self, stored: dict[str, Entry], with_rows: bool = False) -> dict[str, Entry]:
        main, entries = [entry.name for entry in large_of(stored)[:1]], {}
        for name, entry in stored.items():
            entries[name] = await self._catalog.following.for_job(
                entry, with_rows or entry.name not in main
            )
            if replace(entries[name].guard, renames=entry.guard.renames) != entry.guard:
                raise Fenced(f"{name} has been replaced")
        if [
            entry.name for entry in large_of(entries)[:1]
        ] != main:  # one proved too large to join to
            return await self._checked(entries, with_rows)
        return entries

    def _admit(self, id: str, user: str, needs_disk: bool = False) -> None:
        """Submits that race on other coordinators are not counted."""
        if needs_disk:
            self._admission.require_disk()
        running, owned_jobs = self._store.running, self._ownership.owned_jobs
        most, most_each = self._limits.running_jobs, self._limits.running_jobs_per_user
        if len(running) + len(owned_jobs) < min(HEAVY_ROOM * most, most_each):
            return
        users = {id: status.job.user for id, status in running.items()}
        users |= {id: owned.job.user for id, owned in owned_jobs.items()}
        users.pop(id, None)
        if len(users) >= most:
            raise Refused(f"the cluster is running its limit of {most} jobs. Try again later")
        if len(users) >= HEAVY_ROOM * most and self._turns.count("waiting", user):
            raise Refused(
                f"the cluster is nearly full, and {user} has jobs in line. Wait for those"
            )
        if list(users.values()).count(user) >= most_each:
            raise Refused(
                f"{user} is running the limit of {most_each} jobs. Wait for one, or cancel it"
            )

    @contextmanager
    def _in_line(self) -> Iterator[None]:
        self._submitting += 1
        try:
            yield
        finally:
            if self._submitting >= CROWD:
                self._crowded_at = time.monotonic()
            self._submitting -= 1
