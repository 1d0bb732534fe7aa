"""A job's transfers give way to the work that its slices would give way to.

Sending and fetching runs take the same core as slices do, but outside the queue. A shuffle of
gigabytes would keep a read of 10 ms waiting for seconds. So a heavy job's fetches wait at a gate
that is shut while a light slice computes, and a ready job's or a repair's at one that is shut for
any urgent slice.

A gate that has long been shut opens for a moment regardless, so a shuffle keeps a share of
the time, however many fetches it has and however much other work comes.
"""

import asyncio
from contextlib import suppress
from math import inf

from foresum.model.pieces import Fetch, FetchBackground, FetchExact, FetchHeavy
from foresum.worker.work import Computing, Work

HEAVY_SECONDS = 0.25
"""Of this machine's time, for a job's scans and folds together."""
SHUT, OPEN = 0.4, 0.1
"""The turns that a gate takes, while the other work goes on."""


def kind_of_fetch(work: Work) -> type[Fetch]:
    if not work.is_urgent:
        return FetchExact
    used = sum(demand.used for demand in {work.demand, work.job.demand})
    size = used + max(work.demand.need, work.left * work.demand.weight)
    return FetchHeavy if size > HEAVY_SECONDS else Fetch


class _Gate:
    def __init__(self) -> None:
        self._clear = asyncio.Event()
        self._clear.set()
        self._opens_at = -inf

    def set(self, *, is_shut: bool) -> None:
        (self._clear.clear if is_shut else self._clear.set)()

    async def go_through(self) -> None:
        if self._clear.is_set():
            return
        if (now := asyncio.get_running_loop().time()) > self._opens_at + OPEN:
            self._opens_at = now + SHUT
        if now < self._opens_at:
            with suppress(TimeoutError):
                async with asyncio.timeout_at(self._opens_at):
                    await self._clear.wait()


class RightOfWay:
    def __init__(self) -> None:
        self._gates: dict[type[Fetch], _Gate] = {FetchHeavy: _Gate(), FetchExact: _Gate()}
        self._gates[FetchBackground] = self._gates[FetchExact]

    def set(self, computing: Computing) -> None:
        self._gates[FetchHeavy].set(is_shut=computing == "light")
        self._gates[FetchExact].set(is_shut=computing != "nothing urgent")

    async def give_way(self, kind: type[Fetch]) -> None:
        if gate := self._gates.get(kind):
            await gate.go_through()
