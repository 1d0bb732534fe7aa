"""Cuts one worker from one coordinator, with no need of root."""

from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import replace

import foresum
from foresum.cluster import ports
from foresum.cluster.local import Node


@contextmanager
def cut(cluster: foresum.LocalCluster, worker: Node, coordinator: int) -> Iterator[None]:
    """The worker is started again, and looks for that one at a port where nothing listens."""
    launch, members = worker._launch, list(cluster.config.coordinators)
    with ports.reserve_any() as deaf:
        members[coordinator] = replace(members[coordinator], port=deaf.getsockname()[1])
        worker._launch = replace(launch, config=replace(launch.config, coordinators=tuple(members)))
        worker.kill()
        worker.start()
        try:
            yield
        finally:
            worker._launch = launch
            worker.kill()
            worker.start()


def at(cluster: foresum.LocalCluster, coordinator: int) -> foresum.Connection:
    """It turns to no other, and soon gives up."""
    member = cluster.config.coordinators[coordinator]
    return foresum.connect(f"http://{member.host}:{member.port}", timeout=2)
