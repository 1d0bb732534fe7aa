"""The cluster that a benchmark runs on, with its table."""

import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import Any

import foresum

Record = dict[str, Any]
"""One line of a benchmark's output."""


@dataclass(frozen=True)
class Pool:
    data: Path | None
    """The table's files. Without them, the cluster at `url` must have `events` already."""
    url: str | None
    coordinators: int
    workers: int
    throttle: bool
    samples: bool


@contextmanager
def open_pool(pool: Pool) -> Iterator[tuple[str, Record]]:
    """Gives the cluster's URL, and what it cost to add the table."""
    with ExitStack() as stack:
        url, folders = pool.url, []
        record: Record = {"record": "table"}
        if url is None:
            sizes = {"coordinators": pool.coordinators, "workers": pool.workers}
            record |= {**sizes, "throttle": pool.throttle}
            cluster = stack.enter_context(
                foresum.LocalCluster(None, pool.coordinators, pool.workers, pool.throttle)
            )
            url = cluster.url
            folders = [Path(node.folder) for node in cluster.nodes if node.role == "worker"]
        if pool.data is not None:
            record |= _add_table(url, pool.data, pool.samples, folders)
        yield url, record


def _add_table(url: str, data: Path, samples: bool, folders: list[Path]) -> Record:
    def stored() -> int:
        """Workers may remove their staging files and folders meanwhile."""
        size = 0
        for parent, _, names in chain.from_iterable(map(os.walk, folders)):
            for name in names:
                with suppress(FileNotFoundError):
                    size += Path(parent, name).stat().st_size
        return size

    sizes, before = [path.stat().st_size for path in data.glob("*.parquet")], stored()
    with foresum.connect(url) as db:
        began = time.monotonic()
        table = db.add_table("events", str(data.absolute()), samples=samples, seed=1, replace=True)
        added = time.monotonic()
        table.wait()
        sampled = time.monotonic()
    return {
        "chunks": len(sizes),
        "bytes": sum(sizes),
        "add_seconds": added - began,
        "sample_seconds": sampled - added,
        "sample_bytes": stored() - before if folders else None,
    }
