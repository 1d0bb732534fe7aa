"""Jobs that ask the same thing of the same version of a table share its results.

The later job is a job like any other, with its own record and its own snapshots. But it is given
to no planner: its owner copies the earlier job's snapshots and messages into it as they come,
sharing their pages. If the earlier job is cancelled, deleted, moved or fails, or the copying owner
is lost, the later job is adopted, and a planner carries it on from the last snapshot copied.
"""

import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from math import inf

from msgspec.structs import replace

from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.manifests import Manifests
from foresum.coordinator.jobs.ownership import OwnedJob, Ownership, StandIn
from foresum.coordinator.jobs.store import JobStore
from foresum.ledger import revision_of
from foresum.model.codec import decode, encode
from foresum.model.errors import Error
from foresum.model.job import Allowance, Job, Note, Progress
from foresum.model.messages.control import Conclude, Publish
from foresum.model.shortcuts import REUSE
from foresum.model.snapshot import Manifest
from foresum.sql import may_read_clock

PREFERENCE = "exact", "stopped", "running"


def question(job: Job) -> bytes | None:
    """Equal for jobs that have the same answer. None where that cannot be known."""
    if not REUSE.applies_to(job) or may_read_clock(job.request.sql):
        return None
    request = replace(job.request, reuse=True, label="", awaits_exact=False)
    job = replace(job, id="", user="", groups=(), submitted=0.0, checked=None, moves=0, reads={})
    job = replace(job, written=None, absent=(), route=None, allowance=Allowance())
    return encode(replace(job, request=request))


def _is_held_back(progress: Progress) -> bool:
    """By the limits of its own user or group, which must not hold up another's job."""
    return progress.awaits == "turn" or progress.cause == "limit"


class Reuse:
    def __init__(self, store: JobStore, manifests: Manifests, ownership: Ownership) -> None:
        self._store, self._manifests, self._ownership = store, manifests, ownership
        self._jobs: dict[str, Job] = {}
        self._questions: dict[str, bytes | None] = {}
        self._askers: dict[bytes | None, dict[str, None]] = {}
        """In the order of their arrival."""
        self._unlisted: dict[str, str] = {}
        """By text, a job whose question is not yet worked out. Few texts ever come again."""
        store.listeners.append(self._follow)
        ownership.stand_in_for = self._stand_in_for

    def leader(self, job: Job) -> str | None:
        """The job whose results this one may take."""
        first: dict[str, str] = {}
        for id in self._alike(job):
            other, progress = self._store.jobs[id]
            is_over = progress.state != "running"
            if not _is_held_back(progress) and (is_over or self._may_follow(job, other)):
                first.setdefault(progress.state, id)
            if "exact" in first:
                break
        return next((first[state] for state in PREFERENCE if state in first), None)

    def may_start(self, is_due: Callable[[str], bool], id: str) -> bool:
        """Of queued jobs that come due together, the one that can lead the others goes first."""
        if not is_due(id):
            return False
        job = self._store.jobs[id].job
        alike = (self._store.jobs[other] for other in self._alike(job))
        queued = (other for other, progress in alike if progress.awaits == "turn")
        return not any(is_due(other.id) and self._may_follow(job, other) for other in queued)

    def is_answered(self, leader: str) -> bool:
        return self._store.jobs[leader].progress.state == "exact"

    async def await_held(self, job: Job) -> None:
        """One that asks the same, and is held here, is about to be recorded and then may lead."""
        for owned in self._ownership.owned_jobs.values() if job.request.reuse else ():
            is_alike = owned.is_held and owned.job.request.sql == job.request.sql
            if is_alike and (asked := question(job)) and asked == question(owned.job):
                async with owned.turn:
                    return

    async def copy(self, owned: OwnedJob, leader: str) -> None:
        """Returns when the job has ended, or must be run after all."""
        job, seen, version, said = owned.job, 0, 0, Note()
        with suppress(Error):
            while not owned.dropped.done():
                pinned, progress = self._store.status(leader)
                if pinned.pins != job.pins or _is_held_back(progress):
                    break
                if progress.version > seen:
                    is_over = progress.state != "running"
                    seen = progress.version if is_over else rules.next_version(progress, seen)
                    version += 1
                    await self._copy_snapshot(owned, version, leader, seen)
                elif progress.state == "running" and (progress.message, progress.awaits) != said:
                    why, awaits = said = Note(progress.message, progress.awaits)
                    order = Conclude(job.id, owned.epoch, "running", why, awaits=awaits)
                    await self._ownership.conclude(order)
                elif progress.state == "running":
                    await self._store.change(leader)
                elif progress.state == "stopped":
                    ending = Conclude(job.id, owned.epoch, "stopped", progress.message)
                    return await self._ownership.conclude(ending)
                else:
                    break
        return None

    def _alike(self, job: Job) -> Iterable[str]:
        if not job.request.reuse or (asked := question(job)) is None:
            return ()
        if id := self._unlisted.pop(job.request.sql, None):
            self._list(id)
        return self._askers.get(asked, ())

    def _may_follow(self, job: Job, running: Job) -> bool:
        """Not one that workers serve more slowly. Nor a later one, which may be following it."""
        own, other = (
            revision_of(self._store.mirror.records, rules.JOB + j.id) for j in (job, running)
        )
        is_as_heavy = running.allowance.weight >= job.allowance.weight
        is_as_urgent = running.request.awaits_exact >= job.request.awaits_exact
        return is_as_heavy and is_as_urgent and other < (own or inf)

    def _stand_in_for(self, job: Job) -> StandIn | None:
        leader = self.leader(job)
        is_alike = leader and self._store.jobs[leader].job.route == job.route
        return partial(self.copy, leader=leader) if leader and is_alike else None

    async def _copy_snapshot(self, owned: OwnedJob, version: int, leader: str, of: int) -> None:
        data = await self._manifests.get(leader, of)
        elapsed = max(time.time() - owned.job.submitted, 0.0)
        manifest = replace(decode(data, Manifest), job=owned.job.id, version=version)
        manifest = replace(manifest, cost=0.0, elapsed=elapsed, reused=True)
        await self._ownership.publish(
            Publish(owned.epoch, manifest), rules.snapshot_key(leader, of)
        )

    def _follow(self, id: str) -> None:
        status = self._store.jobs.get(id)
        if id in self._jobs and (status is None or status.job is not self._jobs[id]):
            self._forget(id)
        if status and id not in self._jobs:
            self._jobs[id] = status.job
            if earlier := self._unlisted.get(status.job.request.sql):
                self._list(earlier)
            self._unlisted[status.job.request.sql] = id

    def _list(self, id: str) -> None:
        asked = self._questions[id] = question(self._jobs[id])
        self._askers.setdefault(asked, {})[id] = None

    def _forget(self, id: str) -> None:
        job = self._jobs.pop(id)
        if id not in self._questions:
            del self._unlisted[job.request.sql]
            return
        del self._askers[asked := self._questions.pop(id)][id]
        if not self._askers[asked]:
            del self._askers[asked]
