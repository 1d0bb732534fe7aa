"""The asks that start, list, read and end jobs."""

import heapq
import logging
import math
from functools import partial

from msgspec.structs import replace

from foresum.coordinator.access.job_tables import names_of
from foresum.coordinator.access.rules import Access
from foresum.coordinator.catalog.columns import Columns, censored
from foresum.coordinator.jobs.service import Jobs, Status
from foresum.coordinator.service.cancels import Cancels
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.model.catalog.access import UNCOMMITTED, Caller
from foresum.model.catalog.withholding import HIDDEN_VIEW, Withholding
from foresum.model.causes import DUCKDB_WORDS
from foresum.model.codec import encode
from foresum.model.errors import Denied, NotFound
from foresum.model.job import Job, Progress, Request
from foresum.model.messages import service
from foresum.model.messages.api import JobInfo
from foresum.model.messages.control import Story
from foresum.model.messages.transactions import (
    CommitSteps,
    GetTypes,
    GetVersions,
    ListSchemas,
    TryStep,
)
from foresum.model.sql.statements import opens_a_change, opens_a_write

log = logging.getLogger(__name__)


class JobAnswers:
    def __init__(self, jobs: Jobs, access: Access, columns: Columns) -> None:
        self._jobs, self._access, self._columns = jobs, access, columns
        self.answers: Answers = {
            **Cancels().answers,
            service.Submit: self._submit,
            CommitSteps: self._commit,
            TryStep: lambda _, ask: jobs.try_step(ask),
            GetTypes: lambda _, ask: jobs.types_in(ask.caller, ask.table),
            GetVersions: lambda _, ask: jobs.versions(ask),
            ListSchemas: lambda _, ask: jobs.drafting.schemas(ask.caller),
            service.ListColumns: lambda _, ask: jobs.drafting.listing(ask.caller),
            service.DescribeQuery: lambda _, ask: jobs.describe(ask.caller, ask.request),
            service.Evaluate: lambda _, ask: jobs.evaluate(ask),
            service.Translate: lambda _, ask: jobs.translate(ask),
            service.CancelByKey: self._cancel_by_key,
            service.ListJobs: self._list,
            service.GetJob: self._get,
            service.CancelJob: self._cancel,
            service.DeleteJob: self._delete,
            service.NextSnapshot: self._next,
            service.GetSnapshot: self._snapshot,
            service.CheckBlob: lambda _, ask: jobs.require_blob(ask.caller, ask.id, ask.blob),
            service.GetTableVersion: self._table_version,
            service.GetStory: self._story,
        }

    async def _submit(self, visit: Visit, ask: service.Submit) -> JobInfo:
        id, caller, waits = ask.id, ask.caller, partial(visit.require_caller, ask.ticket)
        if caller.uncommitted is not None and opens_a_change(ask.request.sql):
            self._jobs.drafting.leases.note(id, visit.link)
        status = await self._jobs.submit(id, caller, ask.request, waits, ask.sent, visit.shown)
        recorded = status.job.written or status.job.request
        if status.job.user != caller.user or not _is_same(recorded, ask.request):
            raise Denied(f"another job has the id {id}")
        is_shut_out = not self._access.may_read_job(caller, job := status.job)
        if is_shut_out and opens_a_write(ask.request.sql):  # a refusal would disown what is done
            return JobInfo(
                id, job.user, job.submitted, recorded, replace(status.progress, message="")
            )
        self._access.require_job(caller, job, "read")
        log.info("job submitted", extra={"job": id, "user": caller.user})
        return self._info(caller, status)

    async def _cancel_by_key(self, _: Visit, ask: service.CancelByKey) -> None:
        await self._jobs.cancel_all(service.label_of(ask.key) + ask.rest)

    async def _commit(self, visit: Visit, ask: CommitSteps) -> None:
        await self._jobs.commit(ask, partial(visit.require_caller, ask.ticket))

    async def _list(self, _: Visit, ask: service.ListJobs) -> list[JobInfo]:
        words = ask.search.casefold().split()

        def is_wanted(job: Job) -> bool:
            if job.submitted == ask.before:
                is_older = ask.before_id is not None and job.id > ask.before_id
            else:
                is_older = job.submitted < ask.before
            text = (
                f"{(job.written or job.request).sql} {job.user} {job.id}".casefold()
                if words
                else ""
            )
            return is_older and all(word in text for word in words)

        heap = [
            (-each.job.submitted, each.job.id, each)
            for each in await self._jobs.list(ask.user)
            if not ask.is_running or each.progress.state == "running"
            if not (words or ask.before < math.inf) or is_wanted(each.job)
        ]
        heapq.heapify(heap)
        newest: list[JobInfo] = []
        while heap and len(newest) < ask.limit:
            if self._access.may_read_job(ask.caller, (status := heapq.heappop(heap)[2]).job):
                newest.append(self._info(ask.caller, status))
        return newest

    async def _get(self, _: Visit, ask: service.GetJob) -> JobInfo:
        return self._info(ask.caller, await self._jobs.status(ask.id))

    async def _next(
        self, visit: Visit, ask: service.NextSnapshot
    ) -> tuple[service.Stowed | None, Progress]:
        stowed, progress = await self._jobs.next(ask.id, ask.after, ask.wait, visit.arrived)
        job = self._jobs.known(ask.id).job
        shown = stowed and self._shown(ask.caller, job, stowed)
        return shown, self._progress(ask.caller, job, progress)

    async def _snapshot(self, _: Visit, ask: service.GetSnapshot) -> service.Stowed:
        stowed = await self._jobs.snapshot(ask.id, ask.version)
        return self._shown(ask.caller, self._jobs.known(ask.id).job, stowed)

    def _shown(self, caller: Caller, job: Job, stowed: service.Stowed) -> service.Stowed:
        may_know_plan = self._access.may_know_plan(caller, job)
        if may_know_plan and not self._access.is_limited(caller, job):
            return stowed
        whole = frozenset(map(str.lower, self._access.read_whole(caller, job)))
        return replace(stowed, withholding=Withholding(whole, may_know_plan))

    async def _story(self, _: Visit, ask: service.GetStory) -> Story:
        story = await self._jobs.story(ask.id)
        if not self._access.may_know_plan(ask.caller, job := self._jobs.known(ask.id).job):
            return replace(story, events=[replace(e, text=HIDDEN_VIEW) for e in story.events])
        if not self._access.is_limited(ask.caller, job):
            return story
        hidden = set[str]()
        for entry in filter(None, map(self._access.entry, names_of(job))):
            hidden |= await self._columns.hidden(ask.caller, entry)
        events = [replace(event, text=censored(event.text, hidden)) for event in story.events]
        return replace(story, events=events)

    async def _table_version(self, _: Visit, ask: service.GetTableVersion) -> service.Shown:
        job = (await self._jobs.status(ask.id)).job
        if ask.version not in ("", *job.left, *(pin.table for pin in job.pins)):
            raise NotFound(f"job {job.id} has no table of that version")
        whole = frozenset(map(str.lower, self._access.read_whole(ask.caller, job)))
        is_limited = self._access.is_limited(ask.caller, job)
        return service.Shown(ask.version or job.table, whole if is_limited else None)

    async def _cancel(self, visit: Visit, ask: service.CancelJob) -> JobInfo:
        log.info("asked to cancel the job", extra={"job": ask.id, "user": ask.caller.user})
        await self._jobs.cancel(ask.id, partial(visit.require_caller, ask.ticket))
        job, progress = self._jobs.known(ask.id)
        self._access.require_job(ask.caller, job, "cancel")
        return self._info(ask.caller, Status(job, progress))

    async def _delete(self, visit: Visit, ask: service.DeleteJob) -> None:
        log.info("asked to delete the job", extra={"job": ask.id, "user": ask.caller.user})
        await self._jobs.delete(ask.id, partial(visit.require_caller, ask.ticket))

    def _info(self, caller: Caller, status: Status) -> JobInfo:
        job, progress = status.job, self._progress(caller, *status)
        request = job.written or job.request
        is_held = bool(job.makes and job.makes.caller.uncommitted)
        is_held |= any(guard.id == UNCOMMITTED for guard in job.guards.values())
        tables = names_of(job), self._changed(job), is_held
        return JobInfo(job.id, job.user, job.submitted, request, progress, *tables)

    def _changed(self, job: Job) -> tuple[str, ...]:
        read = job.lookups | job.originals | {name: pin.table for name, pin in job.others.items()}
        return tuple(
            entry.name
            for name, blob in read.items()
            if name.lower() not in job.visible  # or else it read a copy with fewer columns
            and (entry := self._access.entry(name))
            and blob not in (entry.lookup, entry.table)
        )

    def _progress(self, caller: Caller, job: Job, progress: Progress) -> Progress:
        """An error may quote the rows, and the spelled-out query."""
        if progress.awaits == "turn":
            return replace(progress, message=self._jobs.governor.turns.standing(job.id))
        may_quote = progress.message and progress.state in ("running", "failed")
        if may_quote and not self._access.may_know_plan(caller, job):
            kind = DUCKDB_WORDS.get(progress.cause)
            progress = replace(progress, message=f"{kind}: {HIDDEN_VIEW}" if kind else HIDDEN_VIEW)
        elif progress.state == "stopped" and not self._access.may_know_plan(caller, job):
            why, mark, _ = progress.message.partition(": ")  # and then what it said as it ran
            progress = replace(progress, message=why + (mark and mark + HIDDEN_VIEW))
        if not (progress.message and self._access.is_limited(caller, job)):
            return progress
        may_read = self._access.may_read_job(caller, job)
        return replace(progress, message=censored(progress.message) if may_read else "")


def _is_same(one: Request, other: Request) -> bool:
    """To Python, 1, 1.0 and True are equal, and so are structs whose fields differ in order."""

    def values(request: Request) -> bytes:
        params = request.params
        return encode(sorted(params.items()) if isinstance(params, dict) else params)

    return one == other and values(one) == values(other)
