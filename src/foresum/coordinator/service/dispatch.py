"""The one door through which every client's call comes, whatever its protocol.

What an ask is about decides what is checked, so a new one cannot forget to be. A job's guards are
checked before its handler runs and again after, against a ledger that has been caught up with
since the ask arrived. So no reply or error, however long awaited, gets past a revoke.

A token is checked in the same way, and by a write just before it commits. One that has committed
is never refused afterwards. The door also tells the audit log of each refusal, and of each call on
a job that shows its rows or ends it.
"""

import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from functools import partial
from typing import Any, NamedTuple

from foresum.coordinator.access.job_tables import listed
from foresum.coordinator.access.tokens import Tokens
from foresum.coordinator.audit import records
from foresum.coordinator.audit.recorder import Recorder
from foresum.coordinator.audit.records import Statement
from foresum.coordinator.audit.texts import Texts, may_quote_rows
from foresum.coordinator.catalog.columns import censored
from foresum.coordinator.jobs.holds import Shown
from foresum.coordinator.jobs.overtaking import if_overtaken
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.restoring import require_open
from foresum.coordinator.tables.service import Catalog
from foresum.model.catalog.audit import AuditRecord
from foresum.model.catalog.groups import GetOwnSettings, SetGroup
from foresum.model.errors import (
    Denied,
    Error,
    NotFound,
    Overloaded,
    QueryError,
    Refused,
    TableError,
    Unavailable,
    Unwanted,
)
from foresum.model.job import Job
from foresum.model.messages.api import JobInfo
from foresum.model.messages.service import (
    AboutJob,
    AboutTable,
    Ask,
    AwaitSamples,
    CancelJob,
    DeleteJob,
    DescribeQuery,
    DrainWorker,
    GetPool,
    IsWaiting,
    NextSnapshot,
    RunJob,
    RunRecount,
    Stowed,
    Submit,
    TableWrite,
    UsersAsk,
)
from foresum.model.messages.tokens import CheckToken, RevokeToken
from foresum.model.messages.transactions import CommitSteps, TryStep
from foresum.model.sql.statements import opens_a_write
from foresum.wire import WHILE_ALIVE, Handlers, Link

TOKEN_SECONDS = 2.0
"""No token is trusted by a mirror that may be further behind than this."""
WITHOUT_QUORUM = GetPool, CheckToken, GetOwnSettings
"""These tell nothing of tables or jobs, and are needed most when there is no quorum."""
WRITES = TableWrite, CommitSteps, CancelJob, DeleteJob, DrainWorker, SetGroup


class Visit(NamedTuple):
    """How an ask came."""

    link: Link
    arrived: float
    require_token: Callable[[], None]
    """It also raises while a restore has the cluster closed."""
    shown: Shown | None = None
    """Of a submit whose caller waits for the answer."""

    async def require_caller(self, ticket: int) -> None:
        if not await self.link.call(IsWaiting(ticket), bool, WHILE_ALIVE):
            raise Unwanted("the caller has hung up")
        self.require_token()


Answer = Callable[[Visit, Any], Awaitable[Any]]
Answers = Mapping[type, Answer]


class Door:
    def __init__(
        self,
        name: str,
        store: JobStore,
        catalog: Catalog,
        tokens: Tokens,
        recorder: Recorder,
        await_record: Callable[[str], Awaitable[None]],
    ) -> None:
        """`await_record` has a job recorded, if it is held here."""
        self._name, self._store, self._await_record = name, store, await_record
        self._catalog, self._access = catalog, catalog.access
        self._tokens, self._recorder = tokens, recorder
        self._texts = Texts(catalog.access, catalog.columns.errands)
        self.is_open = False
        """Whether the coordinator has recovered, and serves clients."""

    def handlers(self, answers: Answers) -> Handlers:
        handlers: Handlers = {kind: partial(self._answer, each) for kind, each in answers.items()}
        return {**handlers, RunJob: partial(self._run, answers)}

    async def _run(
        self, answers: Answers, link: Link, ask: RunJob
    ) -> tuple[JobInfo, Stowed | None]:
        """A submit and a read, each checked as if it came alone. One commit may do for both."""

        def shown(job: Job) -> dict[str, bytes]:
            reads.append(records.of_ask(read, listed(job)))
            return records.as_put(reads[-1])

        submit, arrived, reads = ask.submit, time.monotonic(), list[AuditRecord]()
        read = NextSnapshot(submit.caller, submit.id, 0, 0.0)
        job = await self._answer(answers[Submit], link, submit, arrived, shown)
        if (job.progress.state, job.progress.version) == ("exact", 1) and not _is_write(submit):
            for record in reads:
                self._recorder.note(record)
            with suppress(Error):  # the job stands, and its caller's own read will be told why
                return job, (await self._answer(answers[NextSnapshot], link, read, arrived))[0]
        return job, None

    async def _answer(
        self,
        answer: Answer,
        link: Link,
        ask: Ask[Any],
        arrived: float | None = None,
        shown: Shown | None = None,
    ) -> Any:
        if not isinstance(ask, UsersAsk):
            return await answer(Visit(link, time.monotonic(), lambda: None), ask)
        if not self.is_open:
            raise Unavailable(f"{self._name} is starting")
        visit = Visit(link, arrived or time.monotonic(), partial(self._require_welcome, ask), shown)
        is_probe = isinstance(ask, DescribeQuery) and ask.is_probe
        try:
            return await self._serve(answer, ask, visit)
        except Denied as error:
            if not is_probe:
                await self._record_refusal(ask, str(error))
            raise
        except Refused as error:
            why = (
                "the cluster is overloaded"
                if isinstance(error, Overloaded)
                else "it is over a limit"
            )
            await self._recorder.record(records.of_turned_away(ask, why))
            raise
        except QueryError:
            is_view = isinstance(ask, TryStep) and ask.step.view is not None
            is_own = is_view or (isinstance(ask, Submit | DescribeQuery) and not is_probe)
            if is_own and self._access.has_limits(ask.caller):
                await self._record_refusal(ask, "it is not valid with the columns that are granted")
            raise
        except (TableError, Unavailable) as error:
            if (text := censored(str(error))) != str(error) and self._may_be_of_hidden(ask):
                raise type(error)(text) from None
            raise

    def _require_welcome(self, ask: UsersAsk[Any]) -> None:
        self._tokens.require_valid(ask.caller)
        if not isinstance(ask, WITHOUT_QUORUM):
            require_open(self._store.mirror.records)

    def _may_be_of_hidden(self, ask: UsersAsk[Any]) -> bool:
        if isinstance(ask, AboutTable) and (entry := self._access.entry(ask.name)):
            return self._access.columns(ask.caller, entry) is not None
        return self._access.has_limits(ask.caller)

    async def _serve(self, answer: Answer, ask: UsersAsk[Any], visit: Visit) -> Any:
        if token := ask.caller.token:
            self._tokens.note_use(token)
        if isinstance(ask, DrainWorker):  # the one change that is not a commit
            await self._store.mirror.sync()
        elif token and isinstance(ask, (Submit, *WRITES)):
            await self._store.mirror.sync(within=TOKEN_SECONDS)
        visit.require_token()
        if isinstance(ask, AboutJob):
            await self._admit(ask, visit)
        elif isinstance(ask, AboutTable):
            await self._store.mirror.sync()
            self._access.table(ask.caller, ask.name)
        try:
            async with (
                self._waiting(ask),
                self._recording(ask),
                if_overtaken(self._store, Unavailable),
            ):
                reply = await answer(visit, ask)
        except Unavailable:
            raise
        except Exception as error:
            if isinstance(ask, Statement) and isinstance(error, QueryError):
                await self._record_if_read(ask, may_quote_rows(error))
            await self._confirm(ask, visit)
            raise
        if isinstance(ask, DescribeQuery):
            await self._record_if_read(ask)
        try:
            await self._confirm(ask, visit)
        except Denied:
            if not _is_write(ask):
                raise
        return reply

    async def _admit(self, ask: AboutJob[Any], visit: Visit) -> None:
        """A mirror that may be behind can let a read begin, but not refuse one."""
        if ask.id not in self._store.jobs:
            await self._await_record(ask.id)
        if ask.action == "read" and not isinstance(ask, RunRecount):
            with suppress(Denied, NotFound):
                return self._require(ask)
        await self._store.mirror.sync(since=visit.arrived)
        await self._catalog.learn_tables([self._store.status(ask.id)])
        return self._require(ask)

    async def _confirm(self, ask: UsersAsk[Any], visit: Visit) -> None:
        if isinstance(ask, AboutTable):
            self._access.table(ask.caller, ask.name)
        elif isinstance(ask, AboutJob) and ask.action == "read":
            await self._store.mirror.sync(since=visit.arrived)
            self._require(ask)
        if ask.caller.token and not isinstance(ask, (*WITHOUT_QUORUM, RevokeToken)):
            await self._store.mirror.sync(within=TOKEN_SECONDS)
            visit.require_token()

    def _waiting(self, ask: UsersAsk[Any]) -> AbstractAsyncContextManager[None]:
        is_long = isinstance(ask, NextSnapshot | AwaitSamples)
        return self._tokens.until_revoked(ask.caller) if is_long else nullcontext()

    def _recording(self, ask: UsersAsk[Any]) -> AbstractAsyncContextManager[None]:
        is_of_a_job = isinstance(ask, AboutJob) and not isinstance(ask, records.ABOUT_A_JOB_ONLY)
        if is_of_a_job or isinstance(ask, DrainWorker):
            return self._recorder.recording(self._record_of(ask))
        return nullcontext()

    async def _record_if_read(self, ask: Statement, is_quoted: bool = False) -> None:
        """To compile may read rows. With no job, an error or a PIVOT's columns then give values."""
        record = await self._texts.record_of(ask, most=None)
        is_quoted &= bool(record.sql)
        if record.tables and (is_quoted or await self._texts.finds_values(ask, record.tables)):
            record = await self._texts.checked(record, ask)
            await self._recorder.record(records.of_values_found(record))

    async def _record_refusal(self, ask: UsersAsk[Any], why: str) -> None:
        record = await self._record_with_tables(ask)
        if isinstance(ask, Statement):
            record = await self._texts.checked(record, ask)
        await self._recorder.record(records.refused(record, why))

    async def _record_with_tables(self, ask: UsersAsk[Any]) -> AuditRecord:
        if isinstance(ask, Statement):
            return await self._texts.record_of(ask)
        return self._record_of(ask)

    def _record_of(self, ask: UsersAsk[Any]) -> AuditRecord:
        status = self._store.jobs.get(ask.id) if isinstance(ask, AboutJob) else None
        return records.of_ask(ask, listed(status.job) if status else None)

    def _require(self, ask: AboutJob[Any]) -> None:
        self._access.require_job(ask.caller, self._store.status(ask.id).job, ask.action)


def _is_write(ask: UsersAsk[Any]) -> bool:
    if isinstance(ask, Submit):
        return opens_a_write(ask.request.sql)
    return isinstance(ask, WRITES)
