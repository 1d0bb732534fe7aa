"""When a worker deletes a job's pieces.

The pieces stay while any planner or scheduler has the job on this worker, and go as soon as the
last of those says that the job is over. If its link closes instead, they stay for a while, so that
the job's next owner or scheduler finds them.
"""

import asyncio
from collections.abc import Callable

from foresum.model.pieces import Lease, job_lease

LEASE_SECONDS = 30.0
"""This is longer than it takes to elect a leader and have another coordinator adopt a job."""


class JobLeases:
    """A `job` is named with its epoch, and an `origin` names the link that has the job."""

    def __init__(self, delete: Callable[[Lease], None]) -> None:
        self._delete = delete
        self._users: dict[Lease, set[tuple[int, str]]] = {}
        self._timers: dict[Lease, asyncio.TimerHandle] = {}

    def take(self, origin: int, job: str) -> None:
        self._users.setdefault(job_lease(job), set()).add((origin, job))

    def take_over(self, origin: int, job: str) -> None:
        """As `take`, but only if the job has a lease here."""
        if self._is_kept(job_lease(job)):
            self.take(origin, job)

    def give_up(self, origin: int, job: str, *, is_over: bool) -> None:
        users = self._users.get(lease := job_lease(job), set())
        if is_over:
            self._stop_timer(lease)
        else:
            self.renew(lease)
        users.discard((origin, job))
        if not users:
            self._users.pop(lease, None)
        self.tidy(lease)

    def has_jobs(self, origin: int) -> bool:
        return any(at == origin for users in self._users.values() for at, _ in users)

    def disconnect(self, origin: int) -> None:
        jobs = (job for users in self._users.values() for at, job in users if at == origin)
        for job in sorted(jobs):
            self.give_up(origin, job, is_over=False)

    def renew(self, lease: Lease) -> None:
        """If the lease still runs, it does so for `LEASE_SECONDS` more at least."""
        if self._is_kept(lease):
            self._stop_timer(lease)
            loop = asyncio.get_running_loop()
            self._timers[lease] = loop.call_later(LEASE_SECONDS, self.expire, lease)

    def expire(self, lease: Lease) -> None:
        """Wait no longer for a next owner."""
        self._stop_timer(lease)
        self.tidy(lease)

    def tidy(self, lease: Lease) -> None:
        """Delete the lease's files if nothing keeps them. An executor may write some late."""
        if not self._is_kept(lease):
            self._delete(lease)

    def _is_kept(self, lease: Lease) -> bool:
        return lease in self._users or lease in self._timers

    def _stop_timer(self, lease: Lease) -> None:
        if timer := self._timers.pop(lease, None):
            timer.cancel()
