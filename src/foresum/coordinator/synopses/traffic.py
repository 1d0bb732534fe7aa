"""What each table's jobs have asked of its views, and when to choose those again.

A job's demand is committed with its first snapshot. So every coordinator knows the whole traffic,
after a restart too, for as long as the jobs are kept. A demand may quote a value, so a table has
no traffic while a purge has yet to delete its jobs.
"""

import time
from collections import defaultdict
from collections.abc import Callable
from statistics import median

from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import Purge
from foresum.model.synopses.rollup import Demand
from foresum.model.tuning import RollupTuning
from foresum.synopses.rollups.forgetting import Text, texts_of

RECENT_JOBS = 2000
"""Rollups are chosen from so many."""
LEAST_NEW, NEW_SHARE, KNOWN_JOBS = 30, 0.5, 500
"""A choice is due after so many new jobs, and this share of those that the last one knew, counting
so many at most. So a shift in the traffic is met within a few hundred jobs."""
OUTDATING = 4
"""A choice from fewer than `KNOWN_JOBS` is not worth building once so many times as many have come.
"""
WAIT_SHARE = 0.05
"""For someone who waits on the table, this share is enough."""
REST, LONGEST_REST_SECONDS = 9, 6 * 3600.0
"""After a choice by traffic, and the building that followed, none is due for so many times as long.
So following the traffic takes a tenth of the time at most, however large the table."""


def settled_until(seconds: float) -> float:
    """After a choice by traffic that has just taken so long."""
    return time.time() + min(REST * seconds, LONGEST_REST_SECONDS)


class Traffic:
    def __init__(self, tuning: RollupTuning) -> None:
        self.tuning = tuning
        self._jobs: dict[str, dict[tuple[str, int], tuple[float, Demand]]] = defaultdict(dict)
        """By table, and by job and stage, with the time of its submit."""
        self._tables: dict[str, dict[int, str]] = defaultdict(dict)
        self._insisted: dict[str, float] = {}
        self._is_purging: dict[str, bool] = {}
        self.cleared = 0
        """The revision of `PURGE_CLEARED`. All jobs that were purged by then are forgotten."""

    def note(self, job: str, submitted: float, demand: Demand, stage: int = 0) -> None:
        self._tables[job][stage] = table = demand.table.rpartition("/")[0]
        self._jobs[table][job, stage] = submitted, demand

    def forget(self, job: str) -> None:
        for stage, table in self._tables.pop(job, {}).items():
            del self._jobs[table][job, stage]

    def heed(self, purge: Purge) -> None:
        self._is_purging[purge.table.lower()] = not purge.is_cleared

    def recent(self, entry: Entry) -> tuple[list[Demand], float]:
        """The demands, and a time that is no earlier than any of their jobs'."""
        jobs = sorted(self._of(entry), key=lambda job: job[0])[-RECENT_JOBS:]
        times = [self._insisted.get(entry.name.lower(), 0.0), *(at for at, _ in jobs[-1:])]
        return [demand for _, demand in jobs], max(times)

    def asked(self, table: str) -> set[Text]:
        """By all the jobs that are kept."""
        return texts_of(demand for _, demand in self._jobs.get(table.lower(), {}).values())

    def is_due(self, entry: Entry, build_seconds: Callable[[], float] = float) -> bool:
        """Unless someone waits, half of the new jobs must be as old as a build takes. Traffic that
        has only begun would outdate its own choice before that was built."""
        if entry.reviewed is None:  # as in a table that was stored before there were views
            return True
        if self.is_awaited(entry):
            return True
        is_settled = time.time() < entry.settled_until <= time.time() + LONGEST_REST_SECONDS
        is_free = self.tuning.follows_traffic and not is_settled
        if not (is_free and self._has_grown(entry, LEAST_NEW, NEW_SHARE)):
            return False
        new = [submitted for submitted, _ in self._of(entry) if submitted > entry.reviewed]
        age = max(time.time() - median(new), 0.0)
        return len(new) >= RECENT_JOBS or age >= min(build_seconds(), LONGEST_REST_SECONDS)

    def is_awaited(self, entry: Entry) -> bool:
        return self._insisted.get(entry.name.lower(), 0.0) > (entry.reviewed or 0.0)

    def has_outdated(self, entry: Entry, known: int) -> bool:
        """Whether a choice from so many jobs should be given up."""
        return known < KNOWN_JOBS and self.count(entry) >= OUTDATING * known

    def count(self, entry: Entry) -> int:
        return len(self._of(entry))

    def insist(self, entry: Entry) -> float:
        """Make a choice due if it might differ. Gives the time that `reviewed` will then reach."""
        if not self._has_grown(entry, 1, WAIT_SHARE):
            return 0.0
        newest = self._insisted[entry.name.lower()] = self.recent(entry)[1]
        return newest

    def _of(self, entry: Entry) -> list[tuple[float, Demand]]:
        name = entry.name.lower()
        return [] if self._is_purging.get(name) else list(self._jobs.get(name, {}).values())

    def _has_grown(self, entry: Entry, least: int, share: float) -> bool:
        jobs = self._of(entry)
        new = sum(submitted > (entry.reviewed or 0.0) for submitted, _ in jobs)
        return new >= max(least, share * min(len(jobs) - new, KNOWN_JOBS))
