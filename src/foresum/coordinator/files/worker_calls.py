"""Puts many questions about files to the workers, each to one that can answer it."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from foresum.coordinator.pool.workers import Worker, Workers
from foresum.coordinator.synopses.build_tasks import RemoteTask, assign
from foresum.model.errors import Error, Unavailable
from foresum.model.messages.tasks import SinceProgress
from foresum.tables import Findings
from foresum.wire import WHILE_ALIVE, Link

T = TypeVar("T")

CALL_SECONDS, PROGRESS_SECONDS = 60.0, 10.0


async def _call_while_reading(link: Link, message: object, reply: type[T], timeout: float) -> T:
    """The timeout runs from the worker's last progress, as a small archive may unpack to much."""
    call = asyncio.ensure_future(link.call(message, reply, WHILE_ALIVE))
    try:
        idle = 0.0
        while not (await asyncio.wait([call], timeout=timeout - idle))[0]:
            idle = await link.call(SinceProgress(), float, PROGRESS_SECONDS)
            if idle >= timeout and not call.done():
                raise Unavailable(f"no progress with {type(message).__name__} in {timeout:.0f} s")
        return call.result()
    finally:
        if not call.cancel():
            call.exception()


def process_of(workers: Workers, name: str) -> str | None:
    """None if the worker is not connected."""
    worker = workers.live.get(name)
    return worker.hello.tenancy.process if worker and worker.hello.tenancy else None


def stint_of(workers: Workers, name: str) -> str | None:
    """It differs once the worker has been down or cut off, as its users may not have reached it."""
    process = process_of(workers, name)
    return process and f"{process}/{workers.live[name].hello.stint}"


async def ask_each(
    workers: Workers,
    orders: Sequence[tuple[object, Sequence[str], float]],
    reply: type[T],
    gives_way: bool = False,
) -> list[T]:
    """The reply to each order: a message, who can answer it (if not just anyone) and how long.

    If nobody waits for them, a slow one is not soon put to a second worker too.
    """
    replies: dict[int, T] = {}

    async def run(number: int, worker: Worker) -> None:
        message, _, seconds = orders[number]
        call = partial(_call_while_reading, worker.link) if reply is Findings else worker.link.call
        replies.setdefault(number, await call(message, reply, seconds))

    async def work_through(name: str, numbers: list[int]) -> None:
        """What only one worker can do needs no scheduling, unless it fails."""
        with suppress(Error):
            for number in numbers:
                if worker := workers.live.get(name):
                    await run(number, worker)

    own = defaultdict(list)
    for number, (_, only, _) in enumerate(orders):
        if len(only) == 1:
            own[only[0]].append(number)
    await asyncio.gather(*(work_through(name, numbers) for name, numbers in own.items()))
    left = [number for number in range(len(orders)) if number not in replies]
    tasks = [RemoteTask(partial(run, number), orders[number][1]) for number in left]
    for number, task in zip(left, tasks, strict=True) if gives_way else ():
        task.seconds = orders[number][2] / 10
    await assign(tasks, lambda: dict(workers.live))
    for task in tasks:
        if isinstance(task.error, Unavailable):
            who = " or ".join(task.only) or "any worker"
            raise Unavailable(f"no answer about files from {who}: {task.error}")
        if task.error:
            raise task.error
    return [replies[number] for number in range(len(orders))]
