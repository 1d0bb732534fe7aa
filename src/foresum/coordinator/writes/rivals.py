"""Keeps a statement from losing to other writers time after time, by reserving their turns.

A DELETE's answer is the rows that stay, so it is of no use once another has rewritten them.

- Over Postgres its count is told before its commit. So it waits for the table's other DELETEs
  before it reads anything, and they wait for its commit while its connection goes on writing.
  If it has lost all the same by the end of its job, its gateway sends it again.
- Elsewhere a submit does not wait. A job that has lost runs again, and the others wait for that.
  So does an INSERT whose lookup others have filled, or turned into files.

A statement is also refused if any edit has come since its client read the revision. If that happens
twice, the edits wait until it has been sent again.
"""

from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial

from cachetools import TTLCache

from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.catalog.turns import Turns, to_edit, to_rewrite
from foresum.coordinator.jobs.store import JobStore
from foresum.model.catalog.entry import Entry
from foresum.model.job import Job

MOST_MOVES = 25
"""A job loses more than once only if its reservation has lapsed, as by a fault."""
Rerun = Callable[[Job, int], Awaitable[bool]]
"""Moves a job of that epoch to its tables as they now are. False if it cannot be."""


class Rivals:
    def __init__(self, store: JobStore, turns: Turns) -> None:
        self._store, self._turns = store, turns
        self._refused: TTLCache[str, None] = TTLCache(4096, 60.0)
        self._working = Counter[str]()
        self.jobs_here: Callable[[], Iterable[Job]] = tuple
        self.rerun: Rerun | None = None
        """These two are given by `Submits`."""

    async def before_delete(self, call: Call) -> None:
        await self._reserve(call.series, call.table, to_rewrite(call.table))

    async def after_refusal(self, call: Call) -> None:
        if call.id in self._refused:
            await self._reserve(call.id, call.table, to_edit(call.table))
        self._refused[call.id] = None

    async def run_again(self, job: Job, epoch: int, table: Entry | None) -> bool:
        """False if it cannot, as when its table has been replaced."""
        is_same = table and job.edit and table.birth == job.edit.birth
        if not (table and job.edit and is_same and self.rerun and job.moves < MOST_MOVES):
            return False
        is_outgrowing = job.edit.verb == "insert" and table.is_lookup
        names = [to_rewrite(table.name)] if is_outgrowing or job.edit.verb == "delete" else []
        self.release(job.id)
        await self._reserve(job.id, table.name, *names, *[to_edit(table.name)] * is_outgrowing)
        return await self.rerun(job, epoch)

    def release(self, holder: str) -> None:
        self._turns.release(holder)

    @contextmanager
    def working(self, holder: str) -> Iterator[None]:
        """For what it does while it has no job here."""
        self._working[holder] += 1
        try:
            yield
        finally:
            self._working -= Counter([holder])

    async def _reserve(self, holder: str, table: str, *names: str) -> None:
        await self._turns.reserve(names, holder, partial(self._is_busy, holder, table))

    def _is_busy(self, holder: str, table: str) -> bool:
        """A connection's label begins the ids of its jobs. One that a fault holds up is idle.

        So is one in its group's line, if a job that has a place there may be waiting for it.
        """
        running = self._store.running
        own = (job.id for job in self.jobs_here() if job.makes and job.id.startswith(holder))
        if holder in self._working or any(
            not (s and s.progress.awaits) for s in map(running.get, own)
        ):
            return True
        edits = [
            (job, progress.awaits == "turn") for job, progress in running.values() if job.makes
        ]
        is_in_line = any(is_queued and job.id.startswith(holder) for job, is_queued in edits)
        return is_in_line and not any(
            _may_wait(j, table) for j, is_queued in edits if not is_queued
        )


def _may_wait(job: Job, table: str) -> bool:
    """Whether it could wait for that table's turn to rewrite, once it has run."""
    if not (job.makes and job.edit) or job.makes.caller.uncommitted:
        return False
    is_rewriting = job.edit.verb == "delete" or bool(job.edit.lookup)
    return is_rewriting and job.makes.name.lower() == table.lower()
