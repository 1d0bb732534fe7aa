"""The asks about how the cluster is, and the one that drains a worker.

Load is read from one of this coordinator's planners, which hear every worker's backlog anyway.
"""

import asyncio
import random
import time
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from foresum.coordinator.access.rules import Access
from foresum.coordinator.jobs.failure_detector import FailureDetector
from foresum.coordinator.jobs.service import Jobs
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.pool import drains
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.coordinator.tables.service import ROSTER
from foresum.ledger import Ledger, Mirror
from foresum.ledger.base import retried
from foresum.model.codec import decode
from foresum.model.config import Config
from foresum.model.errors import NotFound, Unavailable
from foresum.model.messages import service
from foresum.model.messages.api import Health, PoolInfo, WorkerInfo
from foresum.model.messages.control import Census, Drain, Load

SECONDS = 2.0
QUORUM_WAIT, QUORUM_FRESH = 0.5, 0.25
QUORUM_TRIES = (QUORUM_WAIT,) * 4
DETOUR_LOOKS, DETOUR_GAP = 10, 0.5
SLOWER = 3
"""A hurried caller waits `QUORUM_WAIT`, or so many times what the last read took."""
CROWD_FRESH = 4.0
"""In a crowd, callers are not sent elsewhere while the ledger has answered within so long."""


class Quorum:
    """Whether the ledger answers now. All who ask at about one time share one read.

    In a crowd that read may be late, and then the other calls to the ledger are the proof. A
    slow ledger is not a lost one: callers who were told so would go elsewhere, and add to the load.
    """

    def __init__(self, ledger: Ledger, mirror: Mirror) -> None:
        self._ledger, self._mirror, self._asked = ledger, mirror, float("-inf")
        self._probe: asyncio.Task[bool] | None = None
        self._took = 0.0

    async def is_reached(self, is_hurried: bool = False, is_crowded: bool = False) -> bool:
        """A caller that could turn to another coordinator `is_hurried`."""
        now = time.monotonic()
        if now - self._mirror.reached < (CROWD_FRESH if is_crowded else QUORUM_FRESH):
            return True
        if self._probe is None or (self._probe.done() and now - self._asked > QUORUM_FRESH):
            self._probe, self._asked = asyncio.create_task(self._read()), now
        probe, patience = self._probe, max(QUORUM_WAIT, SLOWER * self._took)
        await asyncio.wait([probe], timeout=patience if is_hurried else None)
        return (probe.done() and probe.result()) or self._mirror.reached > now

    async def _read(self) -> bool:
        async def read() -> None:
            began = time.monotonic()
            await self._ledger.get("health")
            self._took = time.monotonic() - began

        try:
            await retried(read, QUORUM_TRIES)
        except (TimeoutError, Unavailable):
            return False
        return True


@dataclass
class PoolAnswers:
    config: Config
    name: str
    trouble: Callable[[], str]
    """Why this coordinator cannot serve, whatever its quorum. Empty if it can."""
    quorum: Quorum
    access: Access
    store: JobStore
    jobs: Jobs
    workers: Workers
    planners: Planners
    detector: FailureDetector

    @property
    def answers(self) -> Answers:
        return {
            service.GetHealth: lambda _, __: self.health(),
            service.RequireQuorum: self._require_quorum,
            service.AwaitDetour: self._await_detour,
            service.GetPool: self._get_pool,
            service.DrainWorker: self._drain,
        }

    async def health(self) -> Health:
        if not (problem := self.trouble()) and not await self.quorum.is_reached():
            problem = "it cannot reach a quorum"
        facts = not problem, len(self.workers.live), self.jobs.is_crowded, problem
        return Health(self.name, *facts, slow=self.detector.is_slow, unfit=self.detector.given_up)

    async def pool(self) -> PoolInfo:
        loads = await self.planners.least_busy().link.call(Census(), dict[str, Load], SECONDS)
        left = drains.files_left(self.store.mirror.records, self.workers)
        workers = [
            WorkerInfo(name, hello.address, hello.machine, *queue, left.get(name, 0))
            for name in sorted(self.workers.live)
            for hello, load in [(self.workers.live[name].hello, loads.get(name, Load()))]
            for queue in [(load.early, load.sweep, load.draining)]
        ]
        busy = [worker for worker in workers if worker.early_backlog or worker.sweep_backlog]
        running = [status.progress for status in self.store.running.values()]
        roster = self.store.mirror.records.get(ROSTER)
        seen = decode(roster.value, set[str]) if roster else set()
        return PoolInfo(
            coordinators={m.name: m.name in self.detector.fit for m in self.config.coordinators},
            workers=workers,
            busy_workers=len(busy),
            price=sum(worker.machine.price for worker in workers),
            busy_price=sum(worker.machine.price for worker in busy),
            running_jobs=len(running),
            ready_jobs=sum(progress.first_ready is not None for progress in running),
            absent=tuple(sorted(seen - self.workers.live.keys())),
        )

    async def _get_pool(self, _: Visit, ask: service.GetPool) -> PoolInfo:
        info, view = await self.pool(), self.store.mirror.records
        may_see = ask.caller.manages_cluster
        return replace(info, drains=drains.asked(view, self.workers)) if may_see else info

    async def _require_quorum(self, _: Visit, ask: service.RequireQuorum) -> None:
        is_crowded = ask.is_crowded or self.jobs.is_crowded
        if not await self.quorum.is_reached(is_hurried=True, is_crowded=is_crowded):
            raise Unavailable(f"{self.name} cannot reach a quorum")

    async def _await_detour(self, _: Visit, ask: service.AwaitDetour) -> str:
        detector, members = self.detector, self.config.coordinators
        for _look in range(DETOUR_LOOKS):
            quick = set(detector.verdicts.fit) - detector.slow - {self.name}
            choices = [m.address for m in members if m.name in quick and detector.is_slow] or [""]
            if ask.known not in choices:
                return random.choice(choices)
            await asyncio.sleep(DETOUR_GAP)
        return ask.known

    async def _drain(self, _: Visit, ask: service.DrainWorker) -> None:
        self.access.require_operator(ask.caller, "drain a worker")
        if (worker := self.workers.live.get(ask.name)) is None:
            self.workers.require_reach([ask.name])
            raise NotFound(f"no worker named {ask.name} is connected")
        await drains.note_asked(self.store.mirror, worker.hello)
        await worker.link.call(Drain(), type(None), SECONDS)
