"""What the simulated jobs compute. `Counting` and `Real` are the two kinds."""

from contextlib import AbstractContextManager
from typing import Any, Protocol

from foresum.fold import Partition
from foresum.model.messages.tasks import Gather, Held, JobSpec, Merge, Probe, Read, Reduce
from foresum.model.plan import Plan
from foresum.model.snapshot import Manifest, Run
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Chunk, Table


class Workload(Protocol):
    engine: Any
    table: Table
    synopsis: Synopsis | None
    most_inline: float
    """Workers hold a run with more rows, whatever their task allows."""

    def installed(self) -> AbstractContextManager[object]:
        """While this is open, `foresum.fold` and the planner work on this workload's states."""

    def scan(self, plan: Plan, chunks: list[Chunk]) -> Run: ...

    def cost(self, plans: list[Plan], chunks: list[Chunk]) -> tuple[float, int]:
        """The CPU seconds and the bytes read of one shared scan."""

    def measure(self, plan: Plan, task: Read | Probe) -> Any: ...

    def hold(self, spec: JobSpec, run: Run, worker: str) -> Held:
        """It keeps every run for good. The simulated workers know which of them can be had."""

    def gather(self, spec: JobSpec, task: Gather, worker: str) -> Run | Held | dict[str, Any]: ...

    def hold_table(self, table: Any, worker: str) -> Held: ...

    def combine(self, spec: JobSpec, task: Merge) -> Any:
        """The run or table that a merge makes, before it is sent or held."""

    def reduce(self, spec: JobSpec, task: Reduce, worker: str) -> Partition: ...

    def verify(self, sql: str, manifest: Manifest) -> None:
        """Raises `Violation` unless it rests on just the chunks that it lists, each once."""
