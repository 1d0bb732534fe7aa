"""How many tasks share out a fragment's bytes, and whether a join's side is worth broadcasting."""

from dataclasses import dataclass
from math import ceil, sqrt

from foresum.model.tuning import ExchangeTuning

MOST_WAVES = 3
"""A worker gets no more of a fragment's tasks, unless they would then be too large."""
FINER = 4
REPAID, STREAMED = 16, 4
"""A scan holds few of its rows at once, so its task may pass `task_bytes` to repay its hash tables.
These are the most that it reads, in multiples of those tables and of that limit."""
MOVED, TESTED = 2.0, 0.5
"""What a byte of the large side costs if it is exchanged, or if it only meets a Bloom filter. A
byte that a task puts in its hash table costs 1."""


@dataclass(frozen=True)
class Sizing:
    tuning: ExchangeTuning
    workers: int
    """The pool's size when the job first began. Its later owners keep to the same."""

    def tasks(self, size: float, shared: float = 0, *, is_scan: bool = False) -> int:
        """Each task also reads `shared` bytes. The count is even among workers, where it can be."""
        tuning, workers = self.tuning, self.workers
        fine = size / tuning.task_size(size)
        count = max(sqrt(size / (tuning.grain_bytes + shared)), min(fine, workers))
        count = min(count, MOST_WAVES * workers)
        repaying = min(REPAID * shared * is_scan, STREAMED * tuning.task_bytes)
        least = size / max(tuning.task_bytes, repaying)
        if max(count, least) < 0.75 * workers:
            return max(1, round(count), ceil(least))
        return workers * max(round(count / workers), ceil(least / workers))

    def finer(self, tasks: int, size: float, shared: float) -> int:
        """The count for a job that keeps losing workers. Each loss delays a stage by one task."""
        worth = size / (2 * self.tuning.grain_bytes + shared)
        return max(tasks, int(min(FINER * tasks, FINER * self.workers, worth)))

    def broadcasts(self, small: float, shared: float, large: float, *, has_filter: bool) -> bool:
        """Whether the large side's tasks should each read the small one, beside `shared` bytes."""
        cost = small * self.tasks(large, small + shared, is_scan=True)
        fits = small + shared <= self.tuning.task_bytes
        return fits and cost <= large * (TESTED if has_filter else MOVED)
