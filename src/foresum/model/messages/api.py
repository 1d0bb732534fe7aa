"""What clients and coordinators exchange over HTTP. See docs/reference/http-api.md."""

from typing import Annotated, Literal

import pyarrow as pa
from msgspec import Meta, Struct

from foresum.model.catalog.access import Grant
from foresum.model.catalog.entry import Follow
from foresum.model.errors import Denied, NoBlob, NotFound, facts_of, kind_of
from foresum.model.forecast import Forecast
from foresum.model.fragments import FragmentGraph
from foresum.model.job import Job, Positive, Progress, Request, Seed
from foresum.model.machine import MachineClass
from foresum.model.plan import Plan
from foresum.model.snapshot import Manifest
from foresum.model.table import ReaderOptions

KEEPALIVE_SECONDS = 1.0
"""The seconds that a coordinator may keep a client that prefers it waiting for a sign of life."""
CROWD_KEEPALIVE_SECONDS = 3
"""The same, for a client that prefers this `wait` because a reply had `CROWDED_HEADER`."""
CROWDED_HEADER = "Foresum-Crowded"
NO_ROOM = "the workers have no room for its shards"
"""A table's `problem` may begin with this, though its samples are stored."""
USER_HEADER = "Foresum-User"
KEY_HEADER = "Idempotency-Key"
SINCE_HEADER = "Foresum-Since"
STORED = "application/vnd.msgpack"
"""A submit that accepts this is given `Answered` if its job ends at once."""
TOKEN_BYTES = 32 << 10
MaxAge = Annotated[float, Meta(ge=30)]
"""Seconds."""
Copies = Annotated[int, Meta(ge=1, le=16)]


def checked_token(token: str) -> str:
    if len(token) > TOKEN_BYTES:
        raise Denied.of_token(f"it has over {TOKEN_BYTES >> 10} KB, so give it fewer groups")
    return token


class Failure(Struct, frozen=True, omit_defaults=True):
    error: str
    """The name of a class in `foresum.model.errors`."""
    message: str
    retry_after: float | None = None
    bad_token: bool = False

    @classmethod
    def of(cls, error: Exception) -> "Failure":
        kind = NotFound if isinstance(error, NoBlob) else kind_of(error)
        return cls(kind.__name__, str(error), **facts_of(error))


class JobInfo(Struct, frozen=True):
    id: str
    user: str
    submitted: float
    request: Request
    progress: Progress
    tables: tuple[str, ...] = ()
    """The names of those that it reads."""
    changed: tuple[str, ...] = ()
    """Those, besides its first large table, that now have other rows than it read."""
    uncommitted: bool = False
    """Whether it reads or writes what only its Postgres connection sees."""


class Compiled(Struct, frozen=True):
    job: Job
    plan: Plan | None
    """None unless one plan can hold it."""
    stages: list[Plan] = []
    """If it is cut up. A constant that comes from an earlier stage is null here."""
    rest: str | None = None
    """What is run over their results, unless the last gives the answer."""
    graph: FragmentGraph | None = None
    """Its fragments, if it joins large tables or runs a window over their rows."""


class Outline(Struct, frozen=True):
    """The columns of a query's exact answer."""

    names: list[str]
    measures: list[int]
    """The places of those that depend on an aggregate, and so have bounds in an early answer."""
    cells: pa.Table
    """It has no rows."""
    tables: tuple[str, ...] = ()
    """The tables and views that the query reads, also through views."""
    forecast: Forecast | None = None
    """If one was asked for."""

    @property
    def types(self) -> list[pa.DataType]:
        return list(self.cells.schema.types)


class Update(Struct, frozen=True):
    """The reply to a wait for a job's next snapshot."""

    progress: Progress
    manifest: Manifest | None
    is_whole: bool = False
    """Whether nothing is withheld from the caller, who may then know the paths of the chunks."""


class Answered(Struct, frozen=True):
    job: JobInfo
    update: Update


class ChunkList(Struct, frozen=True):
    """The chunks of one version of a table."""

    ids: list[int]
    paths: list[str]
    pieces: dict[str, int] = {}
    """The length of each stretch of the list, by a key that names its contents. Those that the
    caller said it knows are left out of `ids` and `paths`."""


class NewTable(Struct, frozen=True):
    source: str
    samples: bool = True
    seed: Seed | None = None
    replace: bool = False
    refresh_every: Positive | None = None
    """Seconds."""
    forget_absent: bool = False
    """Whether files on workers' own disks may be listed while some workers are down."""
    reader: ReaderOptions = ReaderOptions()
    rollups: bool = True
    pinned: bool = False
    """Whether it keeps its version until it is refreshed, rather than following its source."""
    private: bool | None = None
    """Unless it is stated, a new table is shared, and one that is replaced stays as it was."""
    copies: Copies | None = None
    """How many live copies of each file the workers keep. By default, as many as it has had."""
    accept_erased: bool = False
    retention: Positive | None = None
    """Seconds. An older file that vanishes from a worker's own disk is taken to be deleted."""
    accept: str = ""
    follow: Follow = "watched"
    max_age: MaxAge | None = None


class Announcement(Struct, frozen=True):
    """A change to an announced table's files."""

    paths: tuple[str, ...] = ()
    """From the workers' data folders."""
    remove: tuple[str, ...] = ()
    """Paths or globs."""
    accept_erased: bool = False
    accept_removed: bool = False
    """Whether bytes that a call has removed or replaced may count again at their path."""


class Waiver(Struct, frozen=True):
    """What an operator lets one refresh do, which no table does by itself."""

    forget_absent: bool = False
    """Give up the files that only absent workers hold, and those that went with a disk."""
    accept_erased: bool = False
    """Count the files that are there now though a purge has erased or barred them."""
    remove: str = ""
    """A glob. Remove the files that match it, if no worker is seen to have an original."""
    accept: str = ""
    """A glob. Count what is at these paths, though it was left out or is in doubt."""
    remove_doubted: bool = False
    keep_doubted: bool = False
    """These two settle the files that the table has said may have been deleted."""
    set_aside: str = ""
    """A glob. Do without the files that match it, until they change or are accepted."""


NO_WAIVER = Waiver()


class TableOptions(Struct, frozen=True, omit_defaults=True):
    """Those of a table's options that are to change. None leaves one as it is."""

    samples: bool | None = None
    rollups: bool | None = None
    pinned: bool | None = None
    private: bool | None = None
    refresh_every: Annotated[float, Meta(ge=0)] | None = None
    """Seconds, or 0 for no timer."""
    copies: Copies | None = None
    retention: Annotated[float, Meta(ge=0)] | None = None
    """Seconds, or 0 for none."""
    follow: Follow | None = None
    max_age: MaxAge | None = None


class TableInfo(Struct, frozen=True):
    name: str
    source: str | None
    """None for an uploaded lookup table."""
    version: str | None
    chunks: int
    rows: int
    bytes: int
    samples: Literal["stored", "building", "none"]
    problem: str
    """Why the last refresh or sampling failed, if it did."""
    warnings: tuple[str, ...] = ()
    """About columns that may not have the type that was meant."""
    stale: str = ""
    """Why it may differ from its files, if that is known."""
    pinned: bool = False
    checked: float | None = None
    """When its files were last checked, as Unix time."""
    private: bool = False
    owner: str = ""
    view: str | None = None
    """A view's query."""
    readers: tuple[str, ...] = ()
    """The users who have been granted any of it."""
    grants: tuple[Grant, ...] = ()
    """Only its owner and operators are told of these two."""
    absent: tuple[str, ...] = ()
    """The workers that are away. Files that reached their disks since they left are not known."""
    follow: Follow = "watched"
    copies: int | None = None
    retention: float | None = None
    max_age: float | None = None


class Sharing(Struct, frozen=True):
    columns: tuple[str, ...] | None = None


class WorkerInfo(Struct, frozen=True):
    name: str
    address: str
    machine: MachineClass
    early_backlog: float
    sweep_backlog: float
    """These two are the predicted seconds of work that is queued in each lane."""
    draining: bool
    files_left: int = 0
    """Those that its drain is waiting for."""


class DrainInfo(Struct, frozen=True):
    state: Literal["running", "proved", "failed", "unknown"]
    """It is unknown if the worker has gone without a word. That may yet come back."""
    left: str = ""
    """Names what one that has failed did not hand over."""


class PoolInfo(Struct, frozen=True):
    coordinators: dict[str, bool]
    """Whether each is fit to own jobs."""
    workers: list[WorkerInfo]
    busy_workers: int
    price: float
    busy_price: float
    """These two are for an hour: of all workers, and of those that have work."""
    running_jobs: int
    ready_jobs: int
    """Of those that are running."""
    absent: tuple[str, ...] = ()
    """The workers that have been seen and not forgotten, and are not connected."""
    drains: dict[str, DrainInfo] = {}
    """By worker, those that operators have lately asked for. Only they are told."""


class Health(Struct, frozen=True):
    name: str
    ok: bool
    """Whether it has recovered, and reaches a quorum that takes writes."""
    workers: int
    crowded: bool = False
    """Whether submits are coming so fast that any coordinator may be slow to answer."""
    problem: str = ""
    """Why it is not `ok`."""
    slow: bool = False
    """Whether it is far slower than the other coordinators, so that clients should prefer them."""
    unfit: int = 0
    """How many other coordinators it has given up."""
