"""The jobs in the ledger, decoded, and the one way to change them.

The store follows the mirror, so reading it costs nothing, and whoever waits on a job wakes as
its commit reaches this coordinator.
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple

from foresum.coordinator.jobs import rules
from foresum.ledger import Change, Mirror, Record, View, extra_seconds
from foresum.model.codec import decode
from foresum.model.errors import NotFound, Unavailable
from foresum.model.job import Job, Progress
from foresum.system import fair_timeout

COMMIT_SECONDS = 1.0
"""A commit in flight when etcd's leader dies is never answered, so it is soon tried again."""
BILL_SECONDS = 0.15


class Status(NamedTuple):
    job: Job
    progress: Progress


class JobStore:
    def __init__(self, mirror: Mirror) -> None:
        self.mirror = mirror
        self.jobs: dict[str, Status] = {}
        self.running: dict[str, Status] = {}
        self.listeners: list[Callable[[str], None]] = []
        """Each is told the id of every job that changes."""
        self._changed: dict[str, asyncio.Event] = {}
        mirror.listeners.append(self._follow)

    def status(self, id: str) -> Status:
        if id not in self.jobs:
            raise NotFound(f"there is no job {id}")
        return self.jobs[id]

    def stored(self, id: str, version: int) -> rules.Stored:
        if (found := rules.stored(self.mirror.records, id, version)) is None:
            raise NotFound(f"job {id} has no snapshot {version or 'yet'}")
        return found

    async def change(self, id: str) -> None:
        """Wait for the next change to a job that is running."""
        await self._changed.setdefault(id, asyncio.Event()).wait()

    async def await_bill(self, id: str) -> None:
        """Give the planner of a job that has just been cancelled a moment to record its cost."""
        with suppress(TimeoutError):
            async with asyncio.timeout(BILL_SECONDS):
                await self.change(id)
        if id not in self.running:
            self._changed.pop(id, None)

    async def settle(self, rule: Callable[[View], Change | None]) -> None:
        """Apply a rule until its work is done and this store shows it.

        Raises `Unavailable` if there is no quorum, and then the change may yet take effect.
        """
        unanswered = 0
        while change := rule(self.mirror.records):
            unanswered += 1
            with suppress(Unavailable, TimeoutError):
                async with fair_timeout(COMMIT_SECONDS + extra_seconds(change.put)):
                    if await self.mirror.commit(change):
                        return
                    unanswered = 0
            if unanswered > 3:
                raise Unavailable("the ledger is not taking writes")
            await self.mirror.sync()

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        ids = [k.removeprefix(rules.PROGRESS) for k in changes if k.startswith(rules.PROGRESS)]
        for id in ids:
            self.running.pop(id, None)
            known = self.jobs.pop(id, None)
            if progress := rules.progress_of(self.mirror.records, id):
                if known and rules.JOB + id not in changes:
                    job = known.job
                else:
                    job = decode(self.mirror.records[rules.JOB + id].value, Job)
                self.jobs[id] = Status(job, progress)
                if progress.state == "running":
                    self.running[id] = self.jobs[id]
        for key, record in changes.items():  # a purge rewrites ended jobs, and not their progress
            id = key.removeprefix(rules.JOB)
            if record and id != key and id in self.jobs and rules.PROGRESS + id not in changes:
                self.jobs[id] = self.jobs[id]._replace(job=decode(record.value, Job))
        for id in ids:
            if waiters := self._changed.pop(id, None):
                waiters.set()
            for listener in self.listeners:
                listener(id)
