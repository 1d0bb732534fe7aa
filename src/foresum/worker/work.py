"""The words that the core and its shell share: queued work, steps, and instructions.

`Work` is a task as the worker holds it. A `Slice` is one turn of a slot, which does a whole task
or one batch of a scan. The core never looks inside a run, a table or a chore.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Literal, TypeAlias

import pyarrow as pa

from foresum import scan
from foresum.engine import Engine
from foresum.model.errors import Error
from foresum.model.snapshot import Run
from foresum.model.table import BYTE_SECONDS, Chunk
from foresum.model.tasks import Brief, Held, Lane, Outcome, Scan, Task
from foresum.worker.throttle import Slot

MOST_JOBS = 1024
CACHED_GROUPS = 250_000
"""DuckDB groups so many quicker than the rows can be listed and cut."""


class Missing(Error):
    """Packs or held runs cannot be had."""

    def __init__(self, message: str, ids: list[str]) -> None:
        super().__init__(message)
        self.ids = ids


@dataclass(eq=False)
class Job:
    """A job as one planner link knows it."""

    origin: int
    """Names the link."""
    name: str
    brief: Brief
    works: dict[int, "Work"] = field(default_factory=dict)
    cpu_rate: float = BYTE_SECONDS
    time_rate: float = 0.0
    """These two are the CPU and machine seconds that scanning takes for each unit of `bulk`."""
    held_rows: int | None = None
    """Of its largest run that was too large to send, if there has been one."""
    need: float = 0.0
    """From its latest scan."""
    is_forgotten: bool = False

    @property
    def is_wide(self) -> bool:
        return self.held_rows is not None

    @cached_property
    def fusion_key(self) -> Hashable | None:
        """Jobs with the same one gain from scanning together."""
        key = scan.fuse_key(self.brief.plan)
        return None if key is None else (key, self.brief.layout)


@dataclass(eq=False)
class Work:
    job: Job
    number: int
    lane: Lane
    task: Task
    peers: dict[str, str]
    state: Literal["new", "preparing", "queued", "running", "storing", "over"] = "new"
    inputs: "Inputs" = field(default_factory=lambda: Inputs({}, []))
    queue: dict[int, Chunk] = field(default_factory=dict)
    """A scan's unstarted chunks, in order."""
    bulk: int = 0
    """Of `queue`."""
    run: Run | None = None
    """What has been scanned and paid for, but not reported."""
    seconds: float = 0.0
    """Machine time not yet reported."""
    report_at: float = 0.0
    most_chunks: int = 256
    """In one batch. It falls when a batch fails."""
    most_jobs: int = MOST_JOBS
    """In one step. It falls when a shared step fails, and is restored by success unless it is 1."""
    memory_failures: int = 0

    @property
    def is_scan(self) -> bool:
        return isinstance(self.task, Scan)

    @property
    def cuts_first(self) -> bool:
        """Whether a scan's next run should have so many groups that its rows are best cut first."""
        assert isinstance(self.task, Scan)
        rows = self.job.held_rows
        is_vast = not self.task.inline_rows if rows is None else rows > CACHED_GROUPS
        return is_vast and self.run is None


@dataclass(frozen=True)
class Inputs:
    """What a task needs from other nodes."""

    lookups: dict[str, pa.Table]
    runs: list[Run]


@dataclass(eq=False)
class Chore:
    """Table work for a coordinator."""

    fn: Callable[[Engine], Any]
    submitted: float
    reads: int = 0


@dataclass(frozen=True, eq=False)
class Slice:
    """Instruction: run this on the slot's thread, then tell `Core.finished`."""

    slot: Slot
    works: list[Work]
    """Several only for scans that share `chunks`. None for a chore."""
    chunks: list[Chunk] = field(default_factory=list)
    chore: Chore | None = None


@dataclass(frozen=True)
class Partition:
    """A finished key partition, whose pages are not yet stored."""

    digest: pa.Table
    pages: list[tuple[memoryview, int]]
    """Each is Arrow IPC, and its number of rows."""


Product: TypeAlias = Run | Held | Partition | pa.Table
"""A scan's run, which includes `Work.run`; the same but held; a partition; or moments."""


@dataclass(frozen=True)
class Result:
    cpu: float
    size: int
    """The bytes read."""
    products: list[Product]
    """One for each of the step's works, or for its chore, unless it failed."""
    error: Exception | None = None


@dataclass(frozen=True)
class Prepare:
    """Instruction: gather the task's inputs, then tell `Core.prepared` or `Core.failed`."""

    work: Work


@dataclass(frozen=True)
class Store:
    """Instruction: make the pages durable, then tell `Core.stored` or `Core.failed`."""

    work: Work
    partition: Partition


@dataclass(frozen=True)
class Interrupt:
    """Instruction: abort the slot's step. `Core.finished` must still be told."""

    slot: Slot


@dataclass(frozen=True)
class Send:
    origin: int
    outcome: Outcome


@dataclass(frozen=True)
class Discard:
    """Instruction: drop the job's held runs."""

    job: Job


@dataclass(frozen=True)
class Resolve:
    """Instruction: hand a chore's result to whoever waits for it."""

    chore: Chore
    result: Result


Instruction = Slice | Prepare | Store | Interrupt | Send | Discard | Resolve
