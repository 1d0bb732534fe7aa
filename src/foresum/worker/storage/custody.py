"""Finding a job's held runs for its planner, and keeping copies of other workers' runs."""

import asyncio
import shutil
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from foresum.model.codec import decode
from foresum.model.errors import Error
from foresum.model.messages.custody import CopyRuns, CustodyOrder, FindRuns, ResumeReduce
from foresum.model.messages.exchange import OUTPUT_PREFIX
from foresum.model.messages.labels import RunLabel
from foresum.model.messages.tasks import Failed, Held, Holding, Outcome
from foresum.model.pieces import FetchExact, FetchHeavy, Replicate, job_lease
from foresum.system import Background
from foresum.worker.storage.pieces import WorkerPieces
from foresum.worker.storage.reduces import KeptReduces

JobKey = tuple[int, str]
"""A link, and the name of one of its jobs."""
ROOM = 4
"""A copy is made only if the disk would still have room for so many times the job's pieces."""


class Custody:
    def __init__(
        self,
        name: str,
        pieces: WorkerPieces,
        reduces: KeptReduces,
        inherit: Callable[[JobKey, JobKey], None],
    ) -> None:
        """`inherit` moves what one job has spent, and not reported, to another."""
        self._reduces, self._inherit = reduces, inherit
        reduces.on_end = pieces.leases.tidy
        self._name, self._pieces, self._background = name, pieces, Background()
        self._open = Counter[int]()
        """By link, the orders that have no answer yet."""

    def has_work(self, origin: int) -> bool:
        return origin in self._open

    def receive(self, origin: int, order: CustodyOrder, report: Callable[[Outcome], None]) -> None:
        async def answer() -> None:
            try:
                if isinstance(order, ResumeReduce):
                    report(await self._resume(origin, order))
                else:
                    report(await self._hold(order))
            finally:
                self._open -= Counter([origin])
                self._pieces.leases.tidy(job_lease(order.job))  # the job may have ended meanwhile

        self._open[origin] += 1
        self._pieces.leases.take(origin, order.job)
        self._background.start(answer())

    async def _hold(self, order: FindRuns | CopyRuns) -> Holding:
        answer = Holding([], [], job=order.job, number=order.number)
        with suppress(Error, OSError):
            if isinstance(order, FindRuns):
                answer.reduces.extend(k.task for k in self._reduces.of_earlier_owners(order.job))
                answer.held.extend(await self._find(order))
            elif await self._has_room(order):
                for run in order.held:
                    await self._copy(order, run)
                    answer.held.append(run)
        return answer

    async def _resume(self, origin: int, order: ResumeReduce) -> Outcome:
        for task, outcome in self._reduces.of_earlier_owners(order.job):
            if task == order.task and (made := await asyncio.shield(outcome)):
                for orphan in self._reduces.orphans_of(order.job):
                    self._inherit(orphan, (origin, order.job))
                return replace(made, job=order.job, number=order.number)
        why = "the task that an earlier owner began did not end"
        return Failed("transient", why, job=order.job, number=order.number)

    async def _find(self, order: FindRuns) -> list[Held]:
        pieces = await self._pieces.server.pieces_of(job_lease(order.job))
        runs = (each for each in pieces if each.label and not each.id.startswith(OUTPUT_PREFIX))
        labels = (decode(piece.label, RunLabel) for piece in runs)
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
