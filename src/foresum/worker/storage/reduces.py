"""Reduces that outlive their job's owner.

What a job's first reduces make depends only on their `lineage` and partitions. So when the owner's
link closes, or the owner hands the job on, they run to their end and their outcomes are kept for as
long as the job's pieces are. The next owner asks for those in place of the same work.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from foresum.model.messages.tasks import Assign, Forget, Order, Outcome, Recall, Reduce, Reduced
from foresum.model.pieces import Lease, job_lease
from foresum.pieces.leases import LEASE_SECONDS
from foresum.system import Background


class Kept(NamedTuple):
    task: Reduce
    """Without its inputs."""
    outcome: "asyncio.Future[Reduced | None]"


class KeptReduces:
    """It stands between the links and the worker's core. An `origin` names a link."""

    def __init__(self, forward: Callable[[int, Order], None]) -> None:
        """`forward` gives the core an order."""
        self._forward, self._background = forward, Background()
        self._jobs: dict[tuple[int, str], dict[int, Kept]] = {}
        """By origin and name, each job that a link has here, and its reduces by number."""
        self._orphans: dict[tuple[int, str], dict[int, Kept]] = {}
        self.on_end: Callable[[Lease], None] = lambda _: None
        """Called once a job's orphans have ended. They may have outlasted its lease."""

    def receive(self, origin: int, order: Order) -> None:
        key = origin, order.job
        if isinstance(order, Assign):
            own = self._jobs.setdefault(key, {})
            if isinstance(task := order.task, Reduce) and task.lineage:
                own[order.number] = Kept(replace(task, held=[], inline={}), asyncio.Future())
        elif isinstance(order, Recall):
            _settle(self._jobs.get(key, {}).pop(order.number, None), None)
        elif isinstance(order, Forget):
            own = self._jobs.pop(key, {})
            if own and not order.is_over:
                self._orphans[key] = own
                self._background.start(self._see_out(origin, order))
                return
            orphans = map(self._orphans.__getitem__, self.orphans_of(order.job))
            for reduces in (own, *orphans) if order.is_over else ():
                for kept in reduces.values():
                    _settle(kept, None)
        self._forward(origin, order)

    def hear(self, origin: int, outcome: Outcome) -> None:
        own = self._jobs.get(key := (origin, outcome.job)) or self._orphans.get(key, {})
        _settle(own.get(outcome.number), outcome if isinstance(outcome, Reduced) else None)

    def disconnect(self, origin: int, then: Callable[[], None]) -> None:
        """`then` is called once the core has no more use for the link."""

        async def wait() -> None:
            await asyncio.sleep(LEASE_SECONDS)
            then()

        for job in [job for at, job in self._jobs if at == origin]:
            self.receive(origin, Forget(job, is_over=False))
        if any(at == origin for at, _ in self._orphans):
            self._background.start(wait())
        else:
            then()

    def of_earlier_owners(self, job: str) -> list[Kept]:
        """Those that have succeeded, or yet may."""
        lease, jobs = job_lease(job), (self._jobs | self._orphans).items()
        others = (own for (_, name), own in jobs if name != job and job_lease(name) == lease)
        every = (kept for own in others for kept in own.values())
        return [kept for kept in every if not kept.outcome.done() or kept.outcome.result()]

    def orphans_of(self, job: str) -> list[tuple[int, str]]:
        return [key for key in self._orphans if job_lease(key[1]) == job_lease(job)]

    async def _see_out(self, origin: int, order: Forget) -> None:
        own, loop = self._orphans[origin, order.job], asyncio.get_running_loop()
        until = loop.time() + LEASE_SECONDS
        await asyncio.wait([kept.outcome for kept in own.values()], timeout=LEASE_SECONDS)
        self._forward(origin, order)
        for kept in own.values():
            _settle(kept, None)
        self.on_end(job_lease(order.job))
        await asyncio.sleep(until - loop.time())
        self._orphans.pop((origin, order.job), None)


def _settle(kept: Kept | None, outcome: Reduced | None) -> None:
    if kept and not kept.outcome.done():
        kept.outcome.set_result(outcome)
