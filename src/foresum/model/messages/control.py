"""What a coordinator exchanges with its planners and with workers."""

from typing import Literal

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from msgspec import Struct
from pyroaring import AbstractBitMap, FrozenBitMap

from foresum.model.catalog.entry import View
from foresum.model.causes import Cause
from foresum.model.job import Awaited, ColumnsByTable, Job, RouteKind
from foresum.model.snapshot import Manifest


class Planners(Struct, frozen=True):
    """The reply to a worker's `Hello`: the addresses of this coordinator's planners."""

    addresses: list[str]
    relays: list[str] | None = None
    """In a large pool, the worker reaches them through these. It is told again if they change."""


class Attach(Struct, frozen=True):
    """A planner's first message. If the link closes, the planner drops all its jobs."""

    number: int


class Preload(Struct, frozen=True):
    """Fetch these blobs of a table now, so that its first job does not wait for them."""

    table: str
    synopsis: str | None


class KeepPartials(Struct, frozen=True):
    """Runs that a job has kept for the next one with this hint: see `planner.partials`."""

    hint: bytes
    data: bytes


class HasKept(Struct, frozen=True):
    hint: bytes
    keeper: str


class GetKept(Struct, frozen=True):
    """The reply is the `data`, or empty."""

    hint: bytes


class Start(Struct, frozen=True):
    """Compile and run a job. The reply is `Started`, or `QueryError` if its SQL is refused."""

    job: Job
    epoch: int
    last: Manifest | None = None
    retry_after: float = 0.0
    """If it is not 0, a job that would scan is refused as `Overloaded`, for so many seconds."""
    kept: KeepPartials | None = None
    """If the job may take runs from an earlier one, and is to keep its own."""
    spent: float = 0.0
    """By its earlier owners."""
    is_adopted: bool = False
    """Its epoch does not tell, as coordinators take turns in those."""
    holders: dict[str, str] = {}
    """For some of its tables' versions, a later one that says where their files now are."""
    only_compiles: bool = False
    """Whether it is not to run yet, as when it must wait for its turn."""


class Started(Struct, frozen=True):
    reads: ColumnsByTable
    route: RouteKind
    """These two are as in `Job`."""
    is_brief: bool = False
    """Whether it has nothing to scan, and so should end at once."""


class Compile(Struct, frozen=True):
    """The reply is `Compiled`. Nothing is run, and the job need not be recorded."""

    is_cancellable = True

    job: Job


class Excludes(Struct, frozen=True):
    """Whether the job's filters rule out these files of a large table, by their folders."""

    is_cancellable = True

    job: Job
    table: str
    paths: tuple[str, ...]


class Sketch(Struct, frozen=True):
    """As `Compile`, but the reply is the `Outline` of the job's answer."""

    is_cancellable = True

    job: Job


class NameTables(Struct, frozen=True):
    """The reply lists the stored tables that a query names."""

    is_cancellable = True

    user: str
    sql: str


class MentionTables(Struct, frozen=True):
    """As `NameTables`, but with those that the query names and does not read."""

    is_cancellable = True

    user: str
    sql: str


class SpellOut(Struct, frozen=True):
    """Write these views, which are by name, into the query. The reply is `Spelled`."""

    is_cancellable = True

    user: str
    sql: str
    views: dict[str, View]
    hidden: dict[str, list[str]] = {}
    """By table, the columns that the user may not read. No view may depend on one."""
    own: list[str] = []
    """The views that the user made."""
    unseen: dict[str, dict[str, list[str]]] = {}
    """By any other view, and by table, the columns that were hidden from its maker."""
    columns: dict[str, dict[str, str]] = {}
    """The types in each table, unless all the views are known to be in DuckDB's dialect."""
    made: dict[str, dict[str, str]] = {}
    """And the `Entry.kinds` of each table and view that has them."""
    known: list[str] = []
    """The views whose text the user may know."""


class Spelled(Struct, frozen=True):
    sql: str
    doubted: list[str] = []
    """The views that an earlier release may have made over Postgres, with another meaning."""


class Stop(Struct, frozen=True):
    job: str
    epoch: int
    is_over: bool = True
    """If not, workers keep its large state for its next owner."""


class Publish(Struct, frozen=True):
    """Make a snapshot durable and commit it. The reply is the acknowledgement.

    The coordinator keeps trying until it knows the outcome, so the only failure is `Fenced`,
    but for a full disk or a bug.
    An exact snapshot ends the job in the same commit.
    """

    epoch: int
    manifest: Manifest


class Loss(Struct, frozen=True):
    """A chunk that could not be read from any copy."""

    table: str
    """The version that has it."""
    chunk: int


class Conclude(Struct, frozen=True):
    """End a job short of the exact answer or, with "running", say what it is waiting for."""

    job: str
    epoch: int
    state: Literal["running", "stopped", "failed"]
    message: str
    loss: Loss | None = None
    """What it failed on, if that was a file. It may then move instead."""
    awaits: Awaited = ""
    lacks_money: bool = False
    """Whether it was stopped for its `max_cost`."""
    cause: Cause = ""


class Bill(Struct, frozen=True):
    """Record all that a job has spent in one epoch, even if that epoch or the job is over."""

    job: str
    epoch: int
    cost: float


class Describe(Struct, frozen=True):
    """Ask a job's planner how it stands. The reply is a `Story`."""

    job: str


class Event(Struct, frozen=True):
    """One line of a job's log."""

    age: float
    """Seconds since submit."""
    state: str
    """The planner's, after the event."""
    text: str


class Story(Struct, frozen=True):
    chunks: pa.Table
    """By chunk: `id`, `significance` (null until ranked), `state` (pruned, waiting, running or
    scanned), `machine` (the class that has or had it), and `access` (pruned, rollup or scan)."""
    events: list[Event] = []
    submitted: float | None = None
    """If a planner tells it, its job's. An earlier job may have had the same id."""


_NONE = FrozenBitMap()


def access_column(
    ids: npt.NDArray[np.uint32],
    pruned: AbstractBitMap,
    rolled: AbstractBitMap,
    laid: AbstractBitMap = _NONE,
) -> pa.Array:
    paths = np.full(len(ids), "scan", object)
    paths[np.searchsorted(ids, laid.to_array())] = "layout"
    paths[np.searchsorted(ids, rolled.to_array())] = "rollup"
    paths[np.searchsorted(ids, pruned.to_array())] = "pruned"
    return pa.array(paths, pa.string())


class Census(Struct, frozen=True):
    """Ask a planner how busy the workers are. The reply is a `Load` for each, by name."""


class AskUnscanned(Struct, frozen=True):
    """Ask a planner which chunks of this version a job has left, if samples of them would help."""

    job: str
    epoch: int
    table: str


class Load(Struct, frozen=True, array_like=True):
    early: float = 0.0
    sweep: float = 0.0
    """These two are the predicted seconds of work that is queued in each lane."""
    draining: bool = False


class Drain(Struct, frozen=True):
    """Tell a worker to take no more work, finish what it has, and exit."""


class GetBlob(Struct, frozen=True):
    """The reply is the blob's bytes, from whichever coordinator has them."""

    id: str


class PagePlace(Struct, frozen=True):
    """Where a page would go. Each name need only differ from its siblings'."""

    answer: str = ""
    part: str = ""
    attempt: str = ""
    number: int | None = None
    """The next, if it is not given."""
    size: int = 0
    """The page's bytes before it was compressed."""


class PutPage(Struct, frozen=True):
    """Store a page of a job's answer on a majority. The reply is its blob id."""

    job: str
    data: memoryview
    place: PagePlace | None = PagePlace()
    """None if its answer's size has been checked already."""
