"""Frees the jobs that wait for a worker which their table no longer counts on.

If their files have new holders, the jobs are started again with those, and keep all that they have
done. If the table has given the files up, they move to its new version, as one that has lost a file
does.
"""

import asyncio
from contextlib import suppress
from functools import partial

from foresum.coordinator.jobs.ownership import Ownership, Tenure
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.version_moves import Moves
from foresum.model.errors import Fenced, JobStopped, TableError
from foresum.system import Background

LOOK_SECONDS = 1.0


class Stranded:
    def __init__(self, store: JobStore, ownership: Ownership, moves: Moves) -> None:
        self._store, self._ownership, self._moves = store, ownership, moves
        self._watched: set[Tenure] = set()
        self._background = Background()

    def follow(self, id: str) -> None:
        """A listener to the store."""
        tenure = self._ownership.tenures.get(id)
        if tenure and tenure not in self._watched and self._waits(tenure):
            self._watched.add(tenure)
            self._background.start(self._watch(tenure))

    def _waits(self, tenure: Tenure) -> bool:
        status = self._store.running.get(tenure.job.id)
        return status is not None and status.progress.awaits == "holder"

    async def _watch(self, tenure: Tenure) -> None:
        move = partial(self._moves.from_retired, tenure.job, tenure.epoch, tenure.holders)
        try:
            while self._waits(tenure) and not tenure.dropped.done():
                with suppress(Fenced, TableError, JobStopped):  # its planner heeds its deadline
                    await self._ownership.move(tenure, move)
                await asyncio.sleep(LOOK_SECONDS)
        finally:
            self._watched.discard(tenure)
