"""Tells the workers that files on their disks are being added, so that their drains wait."""

from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from foresum.coordinator.pool.workers import Workers
from foresum.tables import ON_WORKERS
from foresum.tables.replicas import Adding
from foresum.wire import Link


@contextmanager
def noticing(
    workers: Workers, id: str, source: str, only: Collection[str] | None = None
) -> Iterator[Callable[[], None]]:
    """Gives a function that tells those which are connected, and have not been told."""
    told, news = set[Link](), Adding(id, source)

    def tell() -> None:
        live = workers.live if source.startswith(ON_WORKERS) else {}
        for link in {live[name].link for name in live if only is None or name in only} - told:
            link.send(news)
            told.add(link)

    try:
        yield tell
    finally:
        for link in told:
            link.send(replace(news, has_ended=True))
