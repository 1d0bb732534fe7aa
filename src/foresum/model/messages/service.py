"""What a gateway asks of its coordinator. Each class's type argument is its reply.

The base class says what is being asked about, and so what the caller must be allowed. That is
checked in `foresum.coordinator.service.dispatch`, for every protocol alike.
"""

import hashlib
import zlib
from collections.abc import Awaitable, Callable
from functools import cache
from typing import Any, ClassVar, Generic, Literal, NamedTuple, TypeVar, get_args

import pyarrow as pa
from msgspec import Struct, json

from foresum.model.catalog.access import Caller, Grant
from foresum.model.catalog.entry import View
from foresum.model.catalog.withholding import Withholding
from foresum.model.codec import decode, encode
from foresum.model.errors import Unavailable
from foresum.model.job import Progress, Request
from foresum.model.messages.api import (
    Announcement,
    Compiled,
    Health,
    JobInfo,
    NewTable,
    Outline,
    PoolInfo,
    TableInfo,
    TableOptions,
)
from foresum.model.messages.control import Story
from foresum.model.snapshot import Manifest
from foresum.model.sql.parameters import Parameter

R = TypeVar("R")
JobAction = Literal["read", "cancel", "delete"]


class Ask(Struct, Generic[R], frozen=True):
    """What anyone may know."""


class UsersAsk(Ask[R], frozen=True):
    caller: Caller


class AboutJob(UsersAsk[R], frozen=True):
    id: str
    action: ClassVar[JobAction] = "read"


class AboutTable(UsersAsk[R], frozen=True):
    """A read of one."""

    name: str


@cache
def reply_of(kind: type[Ask[Any]]) -> Any:
    (reply,) = get_args(kind.__orig_bases__[0])  # type: ignore[attr-defined]
    return reply


class IsWaiting(Struct, frozen=True):
    """The coordinator's one question: whether the client behind a write still wants it.

    It is asked between reading the ledger and committing to it. So a write that sat in a paused
    process cannot land after something that its client did once it had given up.
    """

    ticket: int


class Sent(NamedTuple):
    """Where a statement stands among the writes to its name."""

    since: int | None = None
    """The revision that its client read before sending it."""
    series: str = ""
    """The same for all the statements of one Postgres connection."""
    began: float | None = None
    """The Unix time of its transaction."""
    is_isolated: bool = False
    """Whether its job is to note the versions that it reads."""


class Submit(UsersAsk[JobInfo], frozen=True):
    id: str
    request: Request
    ticket: int
    sent: Sent


class DescribeQuery(UsersAsk[Outline], frozen=True):
    is_cancellable = True

    request: Request
    is_probe: bool = False
    """Whether the gateway wrote it. If it is refused, the caller's own statement is sent next."""
    is_to_run: bool = False
    """Whether the caller asked to run it, so that a refusal is recorded as a submit's would be."""


class Evaluate(UsersAsk[pa.Table], frozen=True):
    """Run a SELECT that reads only `tables`, and the views that `setup` makes of them.

    It has Postgres's meaning. The keys of the reply's metadata are its `Translation.numerics`.
    """

    is_cancellable = True

    sql: str
    time_zone: str
    setup: str
    tables: dict[str, pa.Table]
    open_params: list[Parameter] | None = None
    """If so, nothing is run. The reply has one row, whose columns are `Translation.compared`."""
    now: float = 0.0


class Translation(Struct, frozen=True):
    """A Postgres client's query, as SQL to which DuckDB gives the same meaning."""

    sql: str
    spent: list[str] = []
    """The parameters whose values have been written into it."""
    numerics: list[str] = []
    """The names of columns that are `numeric` to Postgres, and may be DOUBLE to DuckDB."""
    limits: dict[str, float] = {}
    """For those that may lose digits, by lower-case name or `at_place`, the size where they do."""
    sides: dict[int, str] = {}
    """By its place, each column that is to show a bound of its value: "lo" or "hi"."""
    refusal: str = ""
    """Why it must not be run. A mistake in the query may be the cause, and is to be told first."""
    compared: dict[str, list[str]] = {}
    """By parameter, the type of each thing that it is compared with, if that was asked."""
    kinds: dict[str, str] = {}
    """If the query makes a table or a view, its `Entry.kinds`."""
    warnings: list[str] = []
    assumed: bytes = b""
    """A digest of the types and views that it rests on."""


class Translate(UsersAsk[Translation], frozen=True):
    is_cancellable = True

    sql: str
    params: list[Parameter]
    columns: dict[str, dict[str, str]] = {}
    """The types in each table that it names. The coordinator fills these in for its planner."""
    is_for_types: bool = False
    """Whether only `Translation.compared` is wanted."""
    views: dict[str, View] = {}
    """The views that it reads. The coordinator fills these in too."""
    made: dict[str, dict[str, str]] = {}
    """And the `Entry.kinds` of its tables."""
    makes: str = ""
    """Whether it is to become a "table" or a "view"."""
    earlier: list[str] = []
    """Those of its tables that a query made under an earlier release."""
    assumed: bytes = b""
    """Of an earlier translation. If it still holds, the reply has nothing else."""
    may_lag: bool = False
    """Whether the ledger need not be caught up with, as `assumed` will be checked afterwards."""
    after: tuple[str, int] | None = None
    """A job of this statement, and its snapshot. A mirror that has that has caught up enough."""

    @property
    def digest(self) -> bytes:
        """For `Translation.assumed`."""
        known = json.encode((self.columns, self.views, self.made), order="sorted")
        return hashlib.sha256(known).digest()


class CancelByKey(Ask[None], frozen=True):
    """Cancel the jobs whose ids begin with this secret's label. To know it is the permission."""

    key: bytes
    rest: str = ""
    """What follows the label in one job's id, if the connection's later jobs are to be spared."""


def label_of(key: bytes) -> str:
    return f"pg-{hashlib.sha256(key).hexdigest()[:20]}-"


class ListJobs(UsersAsk[list[JobInfo]], frozen=True):
    user: str | None
    limit: int
    search: str = ""
    """Words, each of which must be in a job's SQL, user or id."""
    before: float = float("inf")
    before_id: str | None = None
    """Only the jobs listed after one that has this time of submit, and this id."""
    is_running: bool = False
    """Whether only those that have not ended are wanted."""


class GetJob(AboutJob[JobInfo], frozen=True):
    pass


class CancelJob(AboutJob[JobInfo], frozen=True):
    ticket: int
    action: ClassVar[JobAction] = "cancel"


class DeleteJob(AboutJob[None], frozen=True):
    ticket: int
    action: ClassVar[JobAction] = "delete"


class Stowed(Struct, frozen=True):
    """A manifest as it is stored: compressed, or else in a blob."""

    inline: bytes
    blob: str
    withholding: Withholding | None = None
    """What the one who asked is not to be shown."""

    async def read(self, fetch: Callable[[str], Awaitable[bytes]]) -> bytes:
        try:
            data = await fetch(self.blob) if self.blob else zlib.decompress(self.inline)
        except zlib.error as error:
            raise Unavailable(f"this copy of a snapshot is damaged: {error}") from error
        return (
            encode(self.withholding.applied(decode(data, Manifest))) if self.withholding else data
        )


class RunJob(Ask[tuple[JobInfo, Stowed | None]], frozen=True):
    """A submit, and the exact answer too if the job ends at once. That counts as a read."""

    submit: Submit


class NextSnapshot(AboutJob[tuple[Stowed | None, Progress]], frozen=True):
    after: int
    wait: float


class GetSnapshot(AboutJob[Stowed], frozen=True):
    version: int | None


class CheckBlob(AboutJob[None], frozen=True):
    """Raises unless the blob is one of the job's. The gateway then reads it for itself."""

    blob: str


class Shown(Struct, frozen=True):
    """A version of a table, as one caller may know its chunks."""

    version: str
    with_paths: frozenset[str] | None
    """Of which tables they may be told the paths, by name in lower case. None is all."""


class GetTableVersion(AboutJob[Shown], frozen=True):
    version: str = ""
    """One that its snapshots may name. By default, the newest of its largest table."""


class GetStory(AboutJob[Story], frozen=True):
    pass


class GetPlan(AboutJob[Compiled], frozen=True):
    stage: int = 0
    """From 1: one of the stages that its snapshots list."""


class RunRecount(AboutJob[bytes], frozen=True):
    is_cancellable = True

    task: bytes
    stage: int = 0


class ListTables(UsersAsk[list[TableInfo]], frozen=True):
    pass


class TableColumns(Struct, frozen=True):
    name: str
    rows: int
    size: int
    columns: dict[str, str]
    """With DuckDB's types."""
    view: str = ""
    """A view's query."""
    schema: str = "public"
    """If it is in another, `name` is its own name there."""


class ListColumns(UsersAsk[list[TableColumns]], frozen=True):
    """Of every table that the caller may read."""


class GetTable(AboutTable[TableInfo], frozen=True):
    pass


class GetColumns(AboutTable[dict[str, str]], frozen=True):
    pass


class AwaitSamples(AboutTable[TableInfo | None], frozen=True):
    """The reply is None if it is time to ask again."""


class GetRevision(UsersAsk[int], frozen=True):
    may_lag: bool = False


class TableWrite(UsersAsk[R], frozen=True):
    """Whether it is allowed rests on the entry that it replaces, and is checked with that."""

    name: str
    call: str
    """The same in every attempt at it."""
    since: int | None
    ticket: int


class AddTable(TableWrite[TableInfo | None], frozen=True):
    table: NewTable


class AlterTable(TableWrite[TableInfo | None], frozen=True):
    options: TableOptions


class RefreshTable(TableWrite[TableInfo | None], frozen=True):
    forget_absent: bool
    accept_erased: bool = False
    remove: str = ""
    accept: str = ""
    remove_doubted: bool = False
    keep_doubted: bool = False
    set_aside: str = ""
    """These are the fields of a `Waiver`."""


class AnnounceFiles(TableWrite[TableInfo | None], frozen=True):
    files: Announcement


class UploadTable(TableWrite[TableInfo | None], frozen=True):
    stream: bytes
    """As it was sent. The gateway has found that it is sound, and fits."""
    rows: int
    replace: bool
    private: bool | None


class DropTable(TableWrite[None], frozen=True):
    pass


class ShareTable(TableWrite[None], frozen=True):
    grant: Grant
    is_granted: bool


class GetPool(UsersAsk[PoolInfo], frozen=True):
    pass


class DrainWorker(UsersAsk[None], frozen=True):
    name: str


class GetHealth(Ask[Health], frozen=True):
    pass


class RequireQuorum(Ask[None], frozen=True):
    is_crowded: bool = False
    """Whether a crowd is waiting at the gateway."""


class AwaitDetour(Ask[str], frozen=True):
    """The reply is the address of a quick coordinator if this one is slow, and is otherwise empty.

    It comes once that differs from what the gateway knows, or after some seconds.
    """

    known: str


class GetMetrics(Ask[tuple[bytes, str]], frozen=True):
    """The reply is the text and its media type."""


class CountReplies(Ask[None], frozen=True):
    by_status: dict[int, int]
