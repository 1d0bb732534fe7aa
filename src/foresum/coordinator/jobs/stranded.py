"""Frees the jobs that wait for a worker which their table no longer counts on.

If their files have new holders, the jobs are started again with those, and keep all that they have
done. If the table has given the files up, they move to its new version, as one that has lost a file
does.
"""

import asyncio
from contextlib import suppress
from functools import partial

from foresum.coordinator.jobs.ownership import OwnedJob, Ownership
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.version_moves import Moves
from foresum.model.errors import Fenced, JobStopped, TableError
from foresum.system import Background

LOOK_SECONDS = 1.0


class Stranded:
    def __init__(self, store: JobStore, ownership: Ownership, moves: Moves) -> None:
        self._store, self._ownership, self._moves = store, ownership, moves
        self._watched: set[OwnedJob] = set()
        self._background = Background()

    def follow(self, id: str) -> None:
        """A listener to the store."""
        owned = self._ownership.owned_jobs.get(id)
        if owned and owned not in self._watched and self._waits(owned):
            self._watched.add(owned)
            self._background.start(self._watch(owned))

    def _waits(self, owned: OwnedJob) -> bool:
        status = self._store.running.get(owned.job.id)
        return status is not None and status.progress.awaits == "holder"

    async def _watch(self, owned: OwnedJob) -> None:
        move = partial(self._moves.from_retired, owned.job, owned.epoch, owned.holders)
        try:
            while self._waits(owned) and not owned.dropped.done():
                with suppress(Fenced, TableError, JobStopped):  # its planner heeds its deadline
                    await self._ownership.move(owned, move)
                await asyncio.sleep(LOOK_SECONDS)
        finally:
            self._watched.discard(owned)
