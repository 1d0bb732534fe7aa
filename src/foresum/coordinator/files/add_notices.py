"""Tells the workers of an add over their disks, so that their drains wait for it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from foresum.coordinator.pool.workers import Workers
from foresum.model.catalog.entry import Entry
from foresum.tables import ON_WORKERS
from foresum.tables.replicas import Adding
from foresum.wire import Link


@contextmanager
def announcing(workers: Workers, blank: Entry) -> Iterator[Callable[[], None]]:
    """Gives a function that tells those which are connected, and have not been told."""
    told, news = set[Link](), Adding(blank.lineage, blank.source)

    def announce() -> None:
        live = workers.live.values() if blank.source.startswith(ON_WORKERS) else ()
        for link in {worker.link for worker in live} - told:
            link.send(news)
            told.add(link)

    try:
        yield announce
    finally:
        for link in told:
            link.send(replace(news, has_ended=True))
