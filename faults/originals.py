"""Takes workers' own copies of tables' files for good, so that the pool's replicas are all it has.

A file with two copies outlives one loss at a time. So in a run with these faults, a round takes
only one worker's disk, and first waits until each file is on two. The disks are searched for that,
and the cluster's own count is not believed. Originals are never put back, so in a long run most
files are copies of copies.
"""

import random
import shutil
import signal
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import mkdtemp
from zlib import crc32

from faults.builds import COPIED
from faults.cluster import Cluster, Node, send, wait_until
from faults.inject import Scene, killed
from foresum.tables.replicas import family_of

FOLDERS = {"local": "logs", COPIED: COPIED}
"""Of the tables that have two copies of each file."""
NOTICE = 30


@contextmanager
def lose_originals(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """Its folders are moved away and empty ones take their place, which counts as a lost disk."""
    [node], count = nodes, 0
    with killed(nodes):
        shutil.rmtree(node.folder, ignore_errors=True)
        for folder in filter(Path.exists, (_folder(scene.cluster, node, t) for t in FOLDERS)):
            count += len(list(folder.iterdir()))
            folder.rename(mkdtemp(dir=scene.cluster.folder / "chunks", prefix="lost-"))
            folder.mkdir()
        yield f"{count} files"


@contextmanager
def replace_worker(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """The same loss, after notice to drain."""
    nodes[0].expect_exit(0)
    send([nodes[0].pid], signal.SIGTERM)
    has_left = wait_until(lambda: not nodes[0].is_running(), NOTICE)
    with lose_originals(scene, nodes, dice) as detail:
        yield detail if has_left else f"{detail}, still draining"


class Census:
    """It must be made while every original is in place."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._files = {
            (table, crc32(path.read_bytes())): f"{table}'s {path.name}"
            for table in FOLDERS
            for node in cluster.workers
            for path in _folder(cluster, node, table).glob("*.parquet")
        }

    def short(self) -> list[str]:
        """The files whose bytes are on fewer than two workers."""
        copies = Counter(file for node in self._cluster.workers for file in set(self._held(node)))
        return [
            f"{name} has {copies[file]}" for file, name in self._files.items() if copies[file] < 2
        ]

    def _held(self, node: Node) -> Iterator[tuple[str, int]]:
        kept = [path for path in node.files("file-copies") if path.name == path.parent.name]
        for table in FOLDERS:
            replicas = (path for path in kept if path.name.startswith(family_of(table)))
            for path in (*_folder(self._cluster, node, table).glob("*.parquet"), *replicas):
                with suppress(FileNotFoundError):
                    yield table, crc32(path.read_bytes())


def _folder(cluster: Cluster, node: Node, table: str) -> Path:
    return cluster.copy_path(node, "").with_name(FOLDERS[table])
