"""What a worker offers to the code that serves table and sample calls on it."""

from collections.abc import Callable
from pathlib import Path
from typing import Protocol, TypeVar

from foresum.executors.lookups import LookupCache
from foresum.scan.source import ChunkSource
from foresum.synopses.samples import PackStore
from foresum.synopses.samples.loan import PackLoan
from foresum.wire import Link
from foresum.worker.kinds import Context
from foresum.worker.storage.pieces import WorkerPieces

T = TypeVar("T")


class WorkerHost(Protocol):
    name: str
    folder: Path
    data: Path
    """Where its own chunks are."""
    source: ChunkSource
    packs: PackStore
    lookups: LookupCache
    pieces: WorkerPieces
    chore_cpu: dict[str, float]
    """Chores have computed for so many seconds, by the name of their function."""

    async def background(
        self, function: Callable[..., T], *args: object, reads: int = 0, urgent_for: str = ""
    ) -> T:
        """Run `function(engine, *args)` in an executor, in its turn, throttled as if it `reads`
        bytes. The function must be importable, and the rest picklable.

        If someone waits for it, `urgent_for` names the account that it is ranked by."""

    def expect_samples(self, lineage: str, size: float) -> None:
        """As `calls.ExpectSamples`."""

    def context(self, packs: PackLoan) -> Context:
        """For a task's kind to perform it in."""

    async def peer(self, address: str) -> Link:
        """An open link to another worker. Raises `Unavailable`."""

    async def ask_coordinator(self, message: object, reply: type[T], patience: float) -> T:
        """Call on any that can answer. Raises `Unavailable` once all have been tried."""

    def has_cluster_stopped(self) -> bool:
        """Whether no coordinator's port is open, which a cut or an overload does not cause."""
