"""Finding a job's held runs for its planner, and keeping copies of other workers' runs."""

import shutil
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from foresum.model.codec import decode
from foresum.model.custody import CopyRuns, CustodyOrder, FindRuns
from foresum.model.errors import Error
from foresum.model.labels import RunLabel
from foresum.model.pieces import FetchExact, FetchHeavy, Replicate, job_lease
from foresum.model.tasks import Held, Holding
from foresum.system import Background
from foresum.worker.pieces import WorkerPieces

ROOM = 4
"""A copy is made only if the disk would still have room for so many times the job's pieces."""


class Custody:
    def __init__(self, name: str, pieces: WorkerPieces) -> None:
        self._name, self._pieces, self._background = name, pieces, Background()
        self._open = Counter[int]()
        """By link, the orders that have no answer yet."""

    def has_work(self, origin: int) -> bool:
        return origin in self._open

    def receive(self, origin: int, order: CustodyOrder, report: Callable[[Holding], None]) -> None:
        async def answer() -> None:
            held: list[Held] = []
            try:
                with suppress(Error, OSError):
                    if isinstance(order, FindRuns):
                        held = await self._find(order)
                    elif await self._has_room(order):
                        for run in order.held:
                            await self._copy(order, run)
                            held.append(run)
                report(Holding(held, job=order.job, number=order.number))
            finally:
                self._open -= Counter([origin])
                self._pieces.leases.tidy(job_lease(order.job))  # the job may have ended meanwhile

        self._open[origin] += 1
        self._pieces.leases.take(origin, order.job)
        self._background.start(answer())

    async def _find(self, order: FindRuns) -> list[Held]:
        pieces = await self._pieces.server.pieces_of(job_lease(order.job))
        labels = (decode(piece.label, RunLabel) for piece in pieces if piece.label)
        own = (label.held for label in labels if label.lineage == order.lineage)
        return [replace(run, worker=self._name) for run in own]

    async def _has_room(self, order: CopyRuns) -> bool:
        pieces = await self._pieces.server.pieces_of(job_lease(order.job))
        size = sum(piece.size for piece in pieces) + sum(run.size for run in order.held)
        return shutil.disk_usage(self._pieces.store.folder).free > ROOM * size

    async def _copy(self, order: CopyRuns, run: Held) -> None:
        holders = {name: address for name, address in order.peers.items() if name == run.worker}
        call = Replicate(job_lease(order.job), run.id, holders)
        await self._pieces.replicate(call, kind=FetchHeavy if order.is_urgent else FetchExact)
