"""A table's first samples go ahead of the scans that they would spare.

Jobs that are not ready outrank a build, so one analyst who asks without pause would keep a new
table from its samples. Such jobs may therefore delay them by only a share of the time that they
take. They have most of that at once, so a new table's first job is seldom slowed. After that their
scans wait while a build has work here. Light work, and that of all other jobs, is ranked as ever.
"""

from dataclasses import dataclass

from foresum.model.tuning import WorkerTuning
from foresum.worker.queueing.queue import Item, Queue
from foresum.worker.work import TABLE_WORK, Slice, Work

TRICKLE = 0.04
"""Of the build's time so far, that those scans have besides."""
BYTE_SECONDS = 1e-8
"""What a chore is expected to take, until one has been timed."""
LEAST_TURN = 0.2
"""Scans that have been held go on only once they are owed so many seconds."""


@dataclass
class _Lead:
    size: float
    """This worker should read about so many bytes for the samples."""
    built: float = 0.0
    passed: float = 0.0
    """These two are the seconds that chores have had, and that scans have been charged."""
    is_holding: bool = False


class FirstSamples:
    def __init__(self, tuning: WorkerTuning, queue: Queue) -> None:
        self._tuning, self._queue = tuning, queue
        self._leads: dict[str, _Lead] = {}
        """By the lineage of the table."""
        self._byte_seconds = BYTE_SECONDS

    def expect(self, lineage: str, size: float) -> None:
        """With no size, they have been stored or given up."""
        self._leads.pop(lineage, None)
        if size:
            self._leads[lineage] = _Lead(size)

    def first(self, *, is_urgent: bool) -> Item | None:
        """As the queue's, but for the scans that are held."""
        first = self._queue.first(is_urgent=is_urgent)
        if not (first and self._leads and self._is_held(first)):
            return first
        others = (i for i in self._queue.runnable(is_urgent=is_urgent) if not self._is_held(i))
        return min(others, key=self._queue.place, default=None)

    def note_time(self, running: Slice, seconds: float) -> None:
        if not self._leads:
            return
        chore, is_building = running.chore, self._queue.first_of(TABLE_WORK) is not None
        if chore and chore.reads and running.result:
            self._byte_seconds = max(running.paid, running.owed) / chore.reads
        passing = {work.job.spec.awaits for work in running.works if work.is_scan}
        for lineage, lead in self._leads.items():
            lead.built += seconds * (chore is not None)
            # The allowance runs down while the build works elsewhere too. Otherwise each of its
            # steps could wait for that of another worker.
            lead.passed += seconds * (lineage in passing and (is_building or not lead.is_holding))
            whole = max(lead.built, lead.size * self._byte_seconds)
            owed = self._tuning.ahead_of_samples * whole + TRICKLE * lead.built - lead.passed
            lead.is_holding = owed < LEAST_TURN * lead.is_holding

    def _is_held(self, item: Item) -> bool:
        if not (isinstance(item, Work) and item.is_scan):
            return False
        lead = self._leads.get(item.job.spec.awaits)
        is_due = lead is not None and lead.is_holding and self._queue.first_of(TABLE_WORK)
        return bool(is_due) and self._queue.usage(item) > self._tuning.light
