"""The jobs that wait for their turn, as their user or their group is running all that it may.

Such a job is compiled and recorded, but not run. Every coordinator works out from the ledger
which are due, and the owner then adopts those as it would orphans. So the queue outlasts any
coordinator, and a job that need not wait pays nothing for it.

Submits that race on several coordinators can take a group past its limit. The jobs that came too
late are then put back in the queue.
"""

import os
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cached_property
from math import inf

from msgspec.structs import replace

from foresum.coordinator.jobs.groups import Groups, is_limited
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.model.job import Job

QUEUES_ALL = "FORESUM_QUEUE_EVERY_JOB"
"""If this is in a coordinator's environment, each job passes through the queue. That delays it, so
it is only for tests, which show that nothing else changes: see the journal's `one-start.md`."""


def _age(status: Status) -> tuple[float, str]:
    return status.job.submitted, status.job.id


class Turns:
    def __init__(self, store: JobStore, groups: Groups) -> None:
        self._store, self._groups = store, groups
        self.queued: dict[str, Status] = {}
        self._counts = Counter[tuple[str, str]]()
        """By a word and a name: a group's jobs that are "running" or "queued", and a user's that
        are "unready" or "waiting"."""
        self._counted: dict[str, list[tuple[str, str]]] = {}
        self._queues_all = QUEUES_ALL in os.environ
        store.listeners.append(self._follow)

    def count(self, word: str, name: str) -> int:
        return self._counts[word, name]

    def must_wait(self, job: Job, starting: Iterable[Job]) -> bool:
        """`starting` has the jobs that are under way here, and not yet in the ledger."""
        if self._queues_all or not is_limited(job):
            return self._queues_all
        name, others = job.allowance.group, list(filter(is_limited, starting))
        own = self.count("unready", job.user) + self.count("waiting", job.user)
        own += sum(each.user == job.user for each in others)
        if own >= self._groups.unready_jobs_per_user(name):
            return True
        if (most := self._groups[name].running_jobs) is None:
            return False
        taken = self.count("running", name) + self.count("queued", name)
        return taken + sum(each.allowance.group == name for each in others) >= most

    def in_line(self, job: Job) -> Job:
        """With its round: the one that its group has reached, or that after its user's last."""
        group, running, queued, own = job.allowance.group, [0], list[int](), [0]
        for other, progress in self._store.running.values():
            if other.allowance.group == group and is_limited(other):
                (queued if progress.awaits == "turn" else running).append(other.allowance.round)
                own += [other.allowance.round + 1] * (other.user == job.user)
        round = max(*running, *own, min(queued, default=0))
        return replace(job, allowance=replace(job.allowance, round=round))

    def is_due(self, id: str) -> bool:
        """A job may have been queued under limits that no longer apply to it."""
        return not self._line.get(id, (0, ""))[0]

    def standing(self, id: str) -> str:
        """Where a queued job stands, in words."""
        place, limit = self._line.get(id, (0, ""))
        return f"it is number {place} in line, as {limit}" if place else "it is about to start"

    def excess(self) -> Iterator[str]:
        """The jobs that took each group past its limit, if they have no snapshot yet."""
        for name, group in self._groups.all.items():
            if (over := self.count("running", name) - (group.running_jobs or inf)) > 0:
                running = (s for s in self._store.running.values() if s.job.allowance.group == name)
                counted = (s for s in running if is_limited(s.job) and s.progress.awaits != "turn")
                for job, progress in sorted(counted, key=_age)[-int(over) :]:
                    if not (progress.version or progress.awaits):
                        yield job.id

    @cached_property
    def _line(self) -> dict[str, tuple[int, str]]:
        """Each one's place, or 0 if it is due, and the limit that it waits for.

        A group's users take turns, and each one's jobs go oldest first.
        """
        ranks, ranked = Counter[tuple[str, str]](), []
        for status in sorted(self.queued.values(), key=_age):
            ranks[own := ((job := status.job).user, job.allowance.group)] += 1
            rank = self.count("unready", job.user) + ranks[own]
            ranked.append((rank, (job.allowance.round, _age(status)), job))
        line, taken = {}, defaultdict[str, int](int)
        for rank, _, job in sorted(ranked, key=lambda each: each[:2]):
            name = job.allowance.group
            each, most = self._groups.unready_jobs_per_user(name), self._groups[name].running_jobs
            if rank > each:
                line[job.id] = rank - each, f"its user may have {each} jobs that are not ready"
                continue
            taken[name] += 1
            over = self.count("running", name) + taken[name] - most if most else 0
            line[job.id] = max(over, 0), f"its group may run {most} at once"
        return line

    def reconsider(self) -> None:
        """A group may have other limits by now."""
        vars(self).pop("_line", None)

    def _follow(self, id: str) -> None:
        self._counts.subtract(before := self._counted.pop(id, []))
        self.queued.pop(id, None)
        if (status := self._store.running.get(id)) and is_limited(status.job):
            (job, progress), name = status, status.job.allowance.group
            if progress.awaits == "turn":
                self.queued[id], keys = status, [("queued", name), ("waiting", job.user)]
            else:
                is_urgent = job.request.awaits_exact or not progress.first_ready
                is_unready = is_urgent and not progress.awaits
                keys = [("running", name)] + [("unready", job.user)] * is_unready
            self._counts.update(keys)
            self._counted[id] = keys
        for key in before:
            if not self._counts[key]:
                del self._counts[key]
        self.reconsider()
