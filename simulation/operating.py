"""What the product gets from its operating system, swapped for the simulation's.

These are the only seams: clocks, chance, sockets, child processes, and a worker's disk and
executors. Above them run the product's own links, workers, schedulers, planners and owners.
"""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import count
from types import SimpleNamespace
from typing import Any
from uuid import UUID

from foresum.coordinator.jobs import ownership
from foresum.coordinator.planners import supervisor
from foresum.coordinator.synopses import build_workers
from foresum.ledger import batcher
from foresum.pieces import retrying
from foresum.planner.process import server
from foresum.wire import link, tunnel
from foresum.worker import node
from foresum.worker.storage import pieces
from simulation import checker, network, planners, workers
from simulation.patching import patched
from simulation.world import Node, Violation


class Complaints(logging.Handler):
    """An error in a node's log ends the run."""

    def emit(self, record: logging.LogRecord) -> None:
        if isinstance(here := asyncio._get_running_loop(), Node) and here.is_alive:
            here.world.log(here.name, "says:", record.getMessage())
            if record.levelno >= logging.ERROR and not here.world.failure:
                cause = record.exc_info[1] if record.exc_info else None
                here.world.failure = cause or Violation(record.getMessage())


def _clock(real: Callable[[], float]) -> Callable[[], float]:
    return lambda: here.time() if isinstance(here := asyncio._get_running_loop(), Node) else real()


def _as_completed(works: list[Any], real: Any = asyncio.as_completed) -> Any:
    """It would start them in the order of their addresses."""
    return real([asyncio.ensure_future(work) for work in works])


def _nothing(*_: object) -> None:
    pass


@contextmanager
def installed() -> Iterator[None]:
    """Every node that is made meanwhile ends with it."""
    chance, monotonic = random.getstate(), _clock(time.monotonic)
    no_calls, builds = SimpleNamespace(handlers=lambda _: {}), count()
    with (
        patched(time, monotonic=monotonic, time=_clock(time.time)),
        patched(retrying, monotonic=monotonic),
        patched(batcher, monotonic=monotonic),
        patched(build_workers, monotonic=monotonic, uuid4=lambda: UUID(int=next(builds))),
        patched(asyncio, as_completed=_as_completed),
        patched(logging.getLogger("foresum"), handlers=[Complaints()], propagate=False),
        patched(link, accept=network.accept, encode=network.encode, decode=network.decode),
        patched(tunnel, encode=network.encode, decode=network.decode),
        patched(ownership, decode=lambda manifest, _: manifest),
        patched(supervisor, child=planners.child, state_of=_nothing),
        patched(server, publish=planners.publish, warm=_nothing),
        patched(server, gc=SimpleNamespace(freeze=_nothing)),
        patched(node, files=no_calls, building=no_calls, PackStore=_nothing),
        patched(node, Memory=lambda *_: SimpleNamespace(run=asyncio.Event().wait)),
        patched(node, Runner=workers.Runner),
        checker.noting_attempts(),
        patched(pieces, PieceServer=workers.PieceServer),
        patched(node, Transfers=workers.Transfers, Custody=workers.Custody),
    ):
        try:
            yield
        finally:
            for each in list(Node.living):
                Node.kill(each)
            random.setstate(chance)
