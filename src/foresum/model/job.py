"""What an analyst asks for, and what the ledger records of it."""

from collections.abc import Iterable
from math import inf
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct
from msgspec.structs import asdict, replace

from foresum.model.catalog.access import EVERYONE, Caller, Guard, Source
from foresum.model.causes import Cause
from foresum.model.sql.parameters import Parameters
from foresum.model.table import Layout
from foresum.model.unload import Destination

ANSWERS_EDITION = 8
"""Raised by a release that changes any query's answer, so that older results are not reused."""
STAGE_MARK = ":"
"""A stage runs under its job's id, this and its number. No client's id may hold it."""
SEEDS = 2**63
Seed = Annotated[int, Meta(ge=0, le=SEEDS - 1)]
Share = Annotated[float, Meta(gt=0, lt=1)]
Positive = Annotated[float, Meta(gt=0)]
JobState = Literal["running", "exact", "stopped", "cancelled", "failed"]
Awaited = Literal["", "holder", "worker", "table", "retry", "turn"]
"""What holds a job up: no worker that has some file is there, no worker at all is, its table is not
ready, a fault has yet to pass, or its user or group is running all the jobs that it may."""
RouteKind = Literal["leaf", "stages", "graph"]
ColumnsByTable = dict[str, tuple[str, ...]]
"""By the table's name in lower case."""


class Tolerance(Struct, frozen=True):
    """One column's target. Meeting either part is enough; with neither, it never blocks."""

    relative: Positive | None = None
    absolute: Positive | None = None

    @staticmethod
    def of(text: str) -> "Tolerance":
        """From `5%`, `100` or `none`. Raises `ValueError` for anything else."""
        if (text := text.strip().lower()) == "none":
            return Tolerance()
        if not 0 < (size := float(text.removesuffix("%"))) < inf:
            raise ValueError(f"a target must be over 0, and {text} is not")
        return Tolerance(relative=size / 100) if text.endswith("%") else Tolerance(absolute=size)


class Request(Struct, frozen=True):
    sql: str
    error: Share = 0.02
    confidence: Share = 0.95
    stop_when_ready: bool = False
    order: Literal["significance", "random"] = "significance"
    seed: Seed | None = None
    reuse: bool = True
    params: Parameters | None = None
    time_zone: str = "UTC"
    targets: dict[str, Tolerance] = {}
    """By output column, in place of `error`."""
    headline: Annotated[int, Meta(gt=0)] | Literal["all"] | None = None
    """How many of the largest groups are headline rows, in place of the default rule."""
    simultaneous: bool = False
    """Whether bounds hold for all headline cells at once."""
    deadline: Positive | None = None
    """Seconds from submit to the exact answer."""
    max_cost: Positive | None = None
    allow_stale: bool = False
    """Whether a stale answer may be given in a form that cannot say so, or become a table."""
    label: Annotated[str, Meta(max_length=63)] = ""
    """What its cost is booked under, such as a dashboard's name."""
    awaits_exact: bool = False
    """Whether someone waits for the exact answer, which then stays urgent once the job is ready."""


class Allowance(Struct, frozen=True, omit_defaults=True):
    """What a job's group allowed it at submit."""

    group: str = EVERYONE
    weight: float = 1.0
    cost: float | None = None
    """Its coordinator is to be told at once when it has spent so much."""
    round: int = 0
    """In its group's line. Among jobs whose users have as many running, the lowest goes first."""


class Pin(Struct, frozen=True):
    """One version of a large table. The fields are as in `Job`."""

    table: str
    synopsis: str | None
    lineage: str
    follows: bool = False


BEFORE = "(the table before)"
"""The name under which a job reads the lookup that its INSERT has made too large."""


class Edit(Struct, frozen=True):
    """An INSERT or a DELETE, and its table as it found it."""

    verb: Literal["insert", "delete"]
    birth: str
    rows: int
    """Those that the job's answer is to take the place of."""
    lookup: str = ""
    size: int = 0
    """These two are of the table's blob, unless it has files."""
    lineage: str = ""
    """That of the pin whose files a DELETE's answer is to take the place of."""


class NewRows(NamedTuple):
    """The table that a job's exact answer is to become."""

    name: str
    replaces: bool
    caller: Caller
    since: int
    """The ledger's revision at submit. The table must not have been written after it."""
    edit: Edit | None = None
    """If the answer is to be only a part of it."""
    can_be_files: bool = False
    """Whether an answer that is too large for a lookup can be written as files instead."""


class Loan(Struct, frozen=True):
    """Ordered categories that a job gives to columns which lack them, so that all compare."""

    takers: ColumnsByTable
    givers: ColumnsByTable


class Job(Struct, frozen=True):
    """The part of a job that changes only if it moves to a newer version of a table."""

    id: str
    user: str
    submitted: float
    """Unix time."""
    request: Request
    table: str
    """The blob id of the pinned `Table`. Empty if it reads no table of files."""
    synopsis: str | None
    """The blob id of the pinned `Synopsis`."""
    lookups: dict[str, str] = {}
    """For each lookup table that the query names, the id of its Arrow blob."""
    edition: int = 0
    """The `ANSWERS_EDITION` of the program that took it."""
    format: int = 1
    stale: tuple[str, ...] = ()
    """A sentence for each of its tables that was known, at submit, to differ from its files."""
    guards: dict[str, Guard] = {}
    """Of each of its tables, by name."""
    lineage: str = ""
    """Of the table that it aggregates."""
    checked: float | None = None
    """When its tables' files were last checked, as Unix time."""
    absent: tuple[str, ...] = ()
    """The workers whose own disks count for those tables, and could not be seen."""
    aside: dict[str, int] = {}
    """By table, how many of its files an operator has set aside."""
    moves: int = 0
    """How often it has moved to a newer version of a table."""
    left: tuple[str, ...] = ()
    """The versions that it has moved from since its first snapshot, which its snapshots name."""
    follows: bool = False
    """Whether `table` followed its source at submit, and was not pinned."""
    groups: tuple[str, ...] = ()
    """Its user's."""
    visible: ColumnsByTable = {}
    """Of each table that its user had been granted only in part. No other column exists for it."""
    reads: ColumnsByTable = {}
    """Found as it is compiled. A table that is left out counts as read in all that is visible."""

    others: dict[str, Pin] = {}
    """Its other large tables, by name."""
    whole: str | None = None
    """The blob id of the rows of `table`, if that is small enough to be a lookup. It is empty once
    the table has proved too large."""
    written: Request | None = None
    """What its user sent, if `request` is another: with views spelled out, for one."""
    makes: NewRows | None = None
    made_from: dict[str, tuple[Source, ...]] = {}
    """If it makes a table: by each made table that it reads, in lower case, what went into that."""
    is_input: bool = False
    """Of a stage: whether only its exact answer is of use."""
    originals: dict[str, str] = {}
    """Of each lookup that it reads a copy of, with a wider ENUM, the blob id that was copied."""
    loans: tuple[Loan, ...] = ()
    """Whose categories those ENUMs list."""
    origins: dict[str, float] = {}
    """The tables whose rows went into the made tables that it reads or makes, by `origin_key`. Each
    has the rank of its last purge before those rows were read, or 0."""
    rehomed: int = 0
    """How many of the last moves in `left` changed only its chunks' holders, or its samples."""
    began_cold: bool = False
    """Whether it had no synopsis until its first move."""
    unloads: Destination | None = None
    """Where its rows are written. Its answer then only says what was written."""
    rests_on_types: bool = False
    """Whether it reads a view of Postgres's dialect, translated for the types that it pinned."""
    route: RouteKind | None = None
    """As it was first compiled. A later owner takes it again, wherever there is a choice."""
    allowance: Allowance = Allowance()
    began: float | None = None
    """The Unix time of its transaction, if it has one and may read the clock."""
    versions: dict[str, str] = {}
    """Of its tables and views, if its transaction is isolated."""

    @property
    def now(self) -> float:
        """The query's `now()`."""
        return self.began or self.submitted

    @property
    def pins(self) -> list[Pin]:
        own = [Pin(self.table, self.synopsis, self.lineage, self.follows)] if self.table else []
        return own + list(self.others.values())

    @property
    def blobs(self) -> list[str]:
        versions = (blob for pin in self.pins for blob in (pin.table, pin.synopsis))
        blobs = *versions, *self.left, self.whole, *self.lookups.values()
        return [blob for blob in (*blobs, self.edit and self.edit.lookup) if blob]

    @property
    def edit(self) -> Edit | None:
        return self.makes.edit if self.makes else None

    @property
    def output(self) -> Destination | None:
        """That of a COPY."""
        return None if self.makes else self.unloads

    def stage(self, number: int, table: str, request: Request, lookups: dict[str, str]) -> "Job":
        """One of its stages, as a job of one large table."""
        pin = self.others.get(table) or self.pins[0]
        alone = replace(self, others={}, whole=None, written=None, makes=None, **asdict(pin))
        alone = replace(alone, route="leaf")
        return replace(alone, id=f"{self.id}{STAGE_MARK}{number}", request=request, lookups=lookups)

    def narrow(self, table: str, layout: Layout) -> Layout:
        """The table as its query is compiled against it."""
        if (visible := self.visible.get(table.lower())) is None:
            return layout
        columns = tuple(column for column in layout.columns if column.name in visible)
        notes = tuple(note for note in layout.notes if note[0] in visible)
        return replace(layout, columns=columns, notes=notes, shares=())


class Note(NamedTuple):
    """How a running job stands. The message is only for people to read."""

    message: str = ""
    awaits: Awaited = ""

    @staticmethod
    def gravest(notes: "Iterable[Note]") -> "Note":
        """Of those of a job's parts. Its owner can free one that awaits a holder, if it is told."""
        return max(notes, key=lambda n: (n.awaits == "holder", bool(n.awaits), n), default=Note())


class Progress(Struct, frozen=True):
    """The part that changes, always by compare-and-swap."""

    owner: str
    """The coordinator whose planner runs it."""
    epoch: int = 1
    state: JobState = "running"
    version: int = 0
    first_ready: int | None = None
    message: str = ""
    """Why it ended short of the exact answer, or what it is waiting for."""
    ended: float | None = None
    restarts: int = 0
    """How often it has been adopted since its last snapshot."""
    format: int = 1
    cost: float | None = None
    """All that it is known to have spent."""
    served_by: tuple[str, ...] = ()
    """What its snapshots were made from: kinds of synopsis, `files`, or `reuse`."""
    bills: tuple[tuple[int, float], ...] = ()
    """Each epoch, with its part of `cost`. Epoch 0 has what an earlier release recorded."""
    awaits: Awaited = ""
    cause: Cause = ""
    """Why it failed, or "limit" if its group's stopped it. Earlier releases recorded none."""
