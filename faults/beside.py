"""Runs clients beside the load for as long as the faults last, and waits for their last calls."""

import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import TypeVar

import foresum
from faults.record import Asked, Record

T = TypeVar("T")

PATIENCE = 180
"""Seconds that jobs have to finish once the faults are over. Past that they count as hung."""

Client = Callable[[threading.Event], None]
"""The event is set once the faults are over."""


def insist(call: Callable[[], T]) -> T:
    """Repeats a call for as long as faults keep it from being answered."""
    while True:
        with suppress(foresum.Unavailable, foresum.Refused):
            return call()
        time.sleep(0.5)


@contextmanager
def beside(record: Record, clients: Mapping[str, Client]) -> Iterator[None]:
    """The faults belong inside the block. A client that raises or hangs fails the run."""

    def run(name: str) -> None:
        try:
            clients[name](over)
        except Exception as error:
            record.add(Asked(name, "a call", "failed", repr(error)))

    over = threading.Event()
    threads = [threading.Thread(target=run, name=n, args=[n], daemon=True) for n in clients]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
    deadline = time.monotonic() + PATIENCE
    for thread in threads:
        thread.join(max(0.0, deadline - time.monotonic()))
        if thread.is_alive():
            record.add(Asked(thread.name, "the last call", "failed", "it has not ended"))
