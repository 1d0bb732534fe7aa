"""The jobs that wait for their turn, as their user or their group is running all that it may.

Such a job is recorded, but no planner has seen it. Every coordinator works out from the ledger
which are due, and the owner then adopts those as it would orphans. So the queue outlasts any
coordinator, and a job that need not wait pays nothing for it.

Submits that race on several coordinators can take a group past its limit. Its newest jobs are then
put back in the queue.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cached_property
from math import inf

from foresum.coordinator.jobs.groups import Groups
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.model.job import Job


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
        store.listeners.append(self._follow)

    def count(self, word: str, name: str) -> int:
        return self._counts[word, name]

    def must_wait(self, job: Job, starting: Iterable[Job]) -> bool:
        """`starting` has the jobs that are under way here, and not yet in the ledger."""
        if not job.pins:
            return False
        name, others = job.allowance.group, [each for each in starting if each.pins]
        own = self.count("unready", job.user) + self.count("waiting", job.user)
        own += sum(each.user == job.user for each in others)
        if own >= self._groups.unready_jobs_per_user(name):
            return True
        if (most := self._groups[name].running_jobs) is None:
            return False
        taken = self.count("running", name) + self.count("queued", name)
        return taken + sum(each.allowance.group == name for each in others) >= most

    def is_due(self, id: str) -> bool:
        return id in self._line and not self._line[id][0]

    def standing(self, id: str) -> str:
        """Where a queued job stands, in words."""
        place, limit = self._line.get(id, (0, ""))
        return f"it is number {place} in line, as {limit}" if place else "it is about to start"

    def excess(self) -> Iterator[str]:
        """The newest jobs of each group that runs too many, if they have no snapshot yet."""
        for name, group in self._groups.all.items():
            if (over := self.count("running", name) - (group.running_jobs or inf)) > 0:
                running = (s for s in self._store.running.values() if s.job.allowance.group == name)
                blank = (s for s in running if s.job.pins and not s.progress.version)
                newest = sorted((s for s in blank if not s.progress.awaits), key=_age)
                yield from (status.job.id for status in newest[-int(over) :])

    @cached_property
    def _line(self) -> dict[str, tuple[int, str]]:
        """Each one's place, or 0 if it is due, and the limit that it waits for.

        A group's users take turns, and each one's jobs go oldest first.
        """
        ranks, ranked = Counter[str](), []
        for status in sorted(self.queued.values(), key=_age):
            ranks[user := status.job.user] += 1
            ranked.append((self.count("unready", user) + ranks[user], _age(status), status.job))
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
        if (status := self._store.running.get(id)) and status.job.pins:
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
