"""The words that the core and its shell share: queued work, slices, and instructions.

`Work` is a planner's task as the worker holds it, and a `Chore` is a coordinator's. A `Slice` is
one call in an executor, which does a whole task or one batch of a scan. The core never looks inside
a run, a table or a chore.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from math import inf
from typing import Any, Literal, NamedTuple, TypeAlias

import pyarrow as pa
from msgspec.structs import replace

from foresum import scan
from foresum.fold import Extent, Partition
from foresum.model.messages.exchange import TaskOutput
from foresum.model.messages.tasks import Held, JobSpec, Outcome, Scan, Task
from foresum.model.snapshot import Run
from foresum.model.table import BYTE_SECONDS, Chunk, Layout
from foresum.pieces import LeasedPieces, LocalPiece
from foresum.worker.queueing.queue import Demand, Item

MOST_JOBS, MOST_CHUNKS = 1024, 256
"""In one slice."""
CACHED_GROUPS = 250_000
"""DuckDB groups so many quicker than the rows can be listed and cut."""
TABLE_WORK = "\0tables"
"""Chores count as the work of users whose names begin so."""

Computing = Literal["light", "heavy", "nothing urgent"]
"""What has the core now."""


@lru_cache(maxsize=64)
def _one_copy(layout: Layout) -> Layout:
    """So that an executor is sent a table's layout once, and not with each job."""
    return layout


@dataclass(eq=False)
class Job:
    """A job as one planner link knows it."""

    origin: int
    """Names the link."""
    name: str
    spec: JobSpec
    demand: Demand
    """Its pass over the table."""
    folding: Demand | None = None
    """Its folds, which are all that is left of it when they begin. So they pass long scans."""
    used: float = 0.0
    """The seconds of this machine that all its tasks have had."""
    is_urgent: bool | None = None
    """None until its planner says."""
    works: dict[int, "Work"] = field(default_factory=dict)
    cpu_rate: float = BYTE_SECONDS
    time_rate: float = 0.0
    """These two are the CPU and machine seconds that scanning takes for each unit of `bulk`."""
    held_rows: int | None = None
    """Of its largest run that was too large to keep in memory, if there has been one."""
    run_weight: int | None = None
    """Of its latest run, if it has made one."""
    crashed_chunks: int = 0
    """Since it last scanned one."""
    is_frugal: bool = False
    """Whether it has run out of memory by itself, as a scan of very long values does."""
    is_forgotten: bool = False

    def __post_init__(self) -> None:
        self.spec = replace(self.spec, layout=_one_copy(self.spec.layout))

    @property
    def is_wide(self) -> bool:
        return self.held_rows is not None

    @property
    def may_be_vast(self) -> bool:
        """Whether it counts distinct values that have not proved few. To group a chunk's million
        pairs takes ten times as long as to list them."""
        return self.spec.plan.counts_distinct and (self.is_wide or not self.time_rate)

    @cached_property
    def fusion_key(self) -> Hashable | None:
        """Jobs with the same one gain from scanning together."""
        key = scan.fuse_key(self.spec.plan)
        return None if key is None else (key, self.spec.layout)


@dataclass(eq=False, kw_only=True)
class Turn(Item):
    """Anything that waits for the machine."""

    slice: "Slice | None" = None
    """While it is in one."""
    least_length: float = 0.0
    """For which its last slice ran, if that was evicted."""


@dataclass(eq=False, kw_only=True)
class Work(Turn):
    job: Job
    number: int
    task: Task
    peers: dict[str, str]
    state: Literal["new", "preparing", "queued", "running", "storing", "over"] = "new"
    inputs: "Inputs" = field(default_factory=lambda: Inputs({}, []))
    queue: dict[int, Chunk] = field(default_factory=dict)
    """A scan's unstarted chunks, in order."""
    bulk: int = 0
    """Of those, and of the chunks in its slice."""
    run: Run | None = None
    """What has been scanned and paid for, but not reported."""
    seconds: float = 0.0
    cpu: float = 0.0
    bytes_read: int = 0
    since: float = 0.0
    """It has used these three since that time, and has yet to report them."""
    report_at: float = 0.0
    is_reporting: bool = False
    """Whether its slice must leave a run that can be reported: small enough, or held."""
    most_chunks: int = MOST_CHUNKS
    """In one slice. It falls when a batch fails."""
    most_jobs: int = MOST_JOBS
    """In one slice. It falls when a shared scan fails, and is restored by success."""
    is_suspect: bool = False
    """Whether it was in a shared scan that failed quickly, and has not been cleared."""
    is_loner: bool = False
    """Whether it never shares again, as it or one other job made a shared scan fail."""
    was_restarted: bool = False
    """Whether its last slice was killed to be rid of another job."""
    failures: int = 0
    """The executors in a row that have died of it, when it had each to itself."""

    @property
    def is_scan(self) -> bool:
        return isinstance(self.task, Scan)

    @property
    def may_borrow(self) -> bool:
        """Whether it has failed even frugally. The worker's share of memory changes as its
        neighbours come and go, so that is not what decides whether a query fits."""
        return self.job.is_frugal and self.failures > 1

    @property
    def keeps_more(self) -> bool:
        """Whether a scan may keep a larger run in memory than it may send."""
        return isinstance(self.task, Scan) and self.task.kept_rows > self.task.inline_rows

    @property
    def must_hold(self) -> bool:
        """Whether a scan's run may be too large to send. Only a slice can hold it."""
        assert isinstance(self.task, Scan)
        weight = self.task.kept_rows if self.job.run_weight is None else self.job.run_weight
        return self.keeps_more and weight > self.task.inline_rows

    @property
    def cuts_first(self) -> bool:
        """Whether a scan's next run should have so many groups that its rows are best cut first.

        That also takes the least memory, so it is how a chunk that ran out is tried again.
        """
        assert isinstance(self.task, Scan)
        rows = self.job.held_rows
        is_vast = not self.task.inline_rows if rows is None else rows > CACHED_GROUPS
        return is_vast or self.job.may_be_vast or self.failures > 0


@dataclass(eq=False, kw_only=True)
class Chore(Turn):
    """Table work: `function(engine, *args)`, in an executor."""

    function: Callable[..., Any]
    args: tuple[object, ...]
    reads: int = 0


@dataclass(frozen=True)
class Inputs:
    """What a task needs from other nodes."""

    lookups: dict[str, pa.Table]
    runs: list[Extent]
    """The file of those that were fetched lasts as long as this object."""
    parts: dict[tuple[str, str], LocalPiece] = field(default_factory=dict)
    """What a fragment's task reads of each source, by relation and id. These last as long, too."""
    at_hand: dict[str, LeasedPieces] = field(default_factory=dict)
    """By holder, the job's pieces that are on this machine, and so were not fetched."""


@dataclass(eq=False)
class Slice:
    """Instruction: start this in an executor, then tell `Core.finished`, even if it is aborted."""

    works: list[Work]
    """Several only for scans that share `chunks`. None for a chore."""
    predicted: float
    chunks: list[Chunk] = field(default_factory=list)
    chore: Chore | None = None
    paid: float = 0.0
    charged: float = 0.0
    owed: float = 0.0
    look_at: float = 0.0
    """In machine seconds: what it has had; how much of that the queue has been told of; what its
    result costs; and when the queue is next looked at."""
    progressed: float = 0.0
    """What it had been `paid` when it was last seen to read or write."""
    abort_at: float = inf
    result: "Result | None" = None
    shares: dict[Turn, float] = field(default_factory=dict)
    """Its works pay these parts of its cost, or else equal ones."""

    def share_of(self, turn: Turn) -> float:
        return self.shares[turn] if self.shares else 1 / len(self.turns)

    @property
    def turns(self) -> "list[Work] | list[Chore]":
        return [self.chore] if self.chore else self.works

    @property
    def leader(self) -> Turn:
        """The first that is still in it."""
        return next(turn for turn in self.turns if turn.slice is self)


class ShardRuns(NamedTuple):
    """These are the fields of `ShardsCounted`."""

    runs: list[Run]
    held: list[Held]
    digests: list[Run]


Product: TypeAlias = (
    Run | Held | Partition | dict[str, pa.Table] | pa.Table | list[TaskOutput] | ShardRuns
)
"""A scan's run, which includes `Work.run`; the same but held; a partition; sketches; moments; the
outputs of fragments; or the runs of shards."""


@dataclass(frozen=True)
class Result:
    cpu: float
    size: int
    """The bytes read."""
    products: list[Product]
    """One for each of the slice's works, or for its chore, unless it failed."""
    error: Exception | None = None


@dataclass(frozen=True)
class Pause:
    slice: Slice


@dataclass(frozen=True)
class Resume:
    slice: Slice


@dataclass(frozen=True)
class Abort:
    slice: Slice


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


Instruction = Slice | Pause | Resume | Abort | Prepare | Store | Send | Discard | Resolve
