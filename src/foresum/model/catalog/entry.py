"""What the ledger holds of a table. All that is large lies in the blobs that it names."""

from typing import Literal
from urllib.parse import quote

from msgspec import Struct

from foresum.model.catalog.access import Guard, Source
from foresum.model.catalog.view import View as View
from foresum.model.errors import TableError
from foresum.model.table import READER_EDITION, Chunk, ReaderOptions

FENCE = "cluster/fence"
"""A key written before tables' blobs are removed. A commit that newly names one expects it."""
TABLES, GRANTS = "catalog/tables/", "catalog/grants/"
TOMBSTONES, RETIRED = "catalog/closed/", "catalog/retired/"
FORMER_NAMES, RENAMED = "catalog/former/", "catalog/renamed/"
"""The second has, by id, the names that a table has had: see `coordinator.access.identity`."""
TENURES = "catalog/tenures/"
RIGHTS = "cluster/rights"
"""It is written with each grant and revoke, and when a table turns private or shared."""
UNWITNESSED = "?"
"""In `SourceState.lost`, in place of a disk: the file has vanished, and nobody saw it deleted."""
Follow = Literal["watched", "announced"]
"""Whether a table has the files that lie in its source, or those that calls have named."""


def is_name(name: str) -> bool:
    return 0 < len(name) <= 512 and name.isprintable()


def key_of(name: str) -> str:
    """Names are matched whatever their case. Slashes are escaped, as `/` ends a key prefix."""
    if not is_name(name):
        raise TableError(f"{name!r} cannot name a table: use 1 to 512 printable characters")
    return TABLES + quote(name.lower(), safe="")


def grants_key(name: str) -> str:
    """It is written only together with the table's entry."""
    return GRANTS + key_of(name).removeprefix(TABLES)


def closed_key(id: str, era: int) -> str:
    """It holds the private guard that has closed the jobs which read the table in that era."""
    return f"{TOMBSTONES}{id}.{era}"


def closed_key_by_name(name: str, guard: Guard) -> str:
    """Where 0.6.0 and earlier kept that."""
    return f"{TOMBSTONES}{key_of(name).removeprefix(TABLES)}/{guard.id}.{guard.era}"


def retired_key(name: str) -> str:
    """It is written only together with the table's entry."""
    return RETIRED + key_of(name).removeprefix(TABLES)


def tenure_key(name: str) -> str:
    """It is written when a table is renamed away from that name."""
    return TENURES + key_of(name).removeprefix(TABLES)


def former_key(name: str) -> str:
    """It lists bare names that tables had before they were given this one, and outlasts a drop."""
    return FORMER_NAMES + key_of(name).removeprefix(TABLES)


class Retired(Struct, frozen=True):
    """The files that have ended on workers' disks. It outlasts a drop."""

    recent: bytes = b""
    earlier: str | None = None
    """These two name the replicas that may go, each by the end of its id, and say why."""
    written: float = 0.0
    """The Unix time at which the last was added."""
    restored: tuple["Retired", ...] = ()
    """Those that came from backups. Their files may have come back since, so they remove none."""
    recent_ends: bytes = b""
    earlier_ends: str | None = None
    """These two are the files' tombstones. Each `earlier` is a blob."""

    @property
    def blobs(self) -> set[str]:
        blobs = self.earlier, self.earlier_ends, *(each.earlier for each in self.restored)
        return set(filter(None, blobs))


class GivenUp(Struct, frozen=True):
    """What a worker had when it was forgotten or lost a disk, so that later deletions count."""

    folders: dict[str, int]
    originals: dict[int, tuple[int, int]]
    """By chunk id, the stamp and the inode."""
    is_disk: bool = False


class PartialDeletion(Struct, frozen=True, array_like=True):
    holder: str
    since: float = 0.0
    """A coordinator's time from which another file may have had its rows, if one may."""


class SourceState(Struct, frozen=True):
    """What the last survey knew of a table's source, besides the files that count."""

    listed: list[str] = []
    """The workers whose own disks were listed."""
    folders: dict[str, dict[str, int]] = {}
    """By holder, the identity of each folder that leads to a file."""
    digests: dict[str, int] = {}
    """By holder, the digest of its listing."""
    pending: dict[str, list[str]] = {}
    """By holder, the paths at which the table differs from that listing."""
    proving: list[str] = []
    """Those of them where a new copy looks the same as the table's, and is still being hashed."""
    lost: dict[str, dict[str, str]] = {}
    """By holder, the paths of the table's files that went with a disk, and where that disk was."""
    forgotten: list[str] = []
    unmounted: dict[str, dict[str, int]] = {}
    """Only 0.3.0 wrote these two. They are the workers, and by worker the folders, whose files it
    gave up and did not fingerprint. The next purge bars them."""
    struck: dict[int, int] = {}
    """Only 0.5.0 wrote this, in place of tombstones. It has the originals that were struck off
    while out of sight, by a digest of the path and stamp."""
    rotten: dict[str, list[str]] = {}
    """By holder, the replicas' ids of the files whose copies there were found damaged."""
    examined: dict[str, str] = {}
    """By worker, the stint in which its listing was last gone through whole: see `stint_of`."""
    restarts: dict[str, int] = {}
    """By worker, a number for its latest new stint. They rise in the order of being examined."""
    absent_since: dict[str, int] = {}
    """By absent worker, the highest of those numbers while it was last seen."""
    drained: dict[str, str] = {}
    """The workers that have handed over their files, each with the process that did."""
    loners: list[str] = []
    """The workers that have had the only original of a file which the table no longer has there."""
    with_folder: list[str] = []
    """The workers that have the source's folder, if only an empty one."""
    given_up: dict[str, GivenUp] = {}
    doubted: dict[int, str] = {}
    """By id, the chunks that are counted though a user may have deleted them, and where."""
    partly_deleted: dict[int, PartialDeletion] = {}
    """By id, the chunks in no doubt that were deleted on one holder and are still on another."""
    aside: dict[str, dict[str, int]] = {}
    """By holder and path, the stamps of the copies that an operator has set aside."""
    confined: int = 0
    """The digest of the table's problem, if that is only about `pending` and `doubted` files."""
    first_later_id: int | None = None
    """The chunks before it came with the add, or before the upgrade that began to note this."""
    aside_files: dict[str, Chunk] = {}
    """By path, the files that counted until an operator set them aside. Their replicas stay."""
    aside_missed: dict[str, list[str]] = {}
    """By holder, the paths of the copies in `aside` that have gone with no witness."""
    unwatched: list[str] = []
    """The holders that have not been listed since the table was announced. None is a witness."""
    remade: dict[str, list[str]] = {}
    """By holder, those of the `lost` paths whose folder only gave way to an empty one."""


class Entry(Struct, frozen=True, kw_only=True):
    name: str
    source: str = ""
    """Empty for uploaded rows."""
    reader: ReaderOptions = ReaderOptions()
    samples: bool = False
    """Whether samples are wanted."""
    seed: int = 0
    thin_seed: int | None = None
    """The seed, if the user gave it. Tables that were given none keep thin shards of like ids."""
    refresh_every: float | None = None
    """In seconds."""
    lineage: str = ""
    """Drawn when the table is added or replaced. Chunk ids mean the same only within one."""
    version: int = 1
    """Rises with each refresh that finds a change."""
    surveys: int = 0
    """Rises with each refresh that is committed, even if it found none."""
    places: str | None = None
    """The blob id of its `SourceState`."""
    table: str | None = None
    """The blob id of the `Table`. Uploaded rows have none."""
    synopsis: str | None = None
    """The blob id of its `Synopsis`, which may lack the newest chunks' samples."""
    sampled: bool = False
    """Whether every chunk's samples have been stored."""
    lookup: str | None = None
    """The blob id of all its rows as an Arrow stream, if it is small enough to be joined to."""
    is_deferred: bool = False
    """Whether it is thought that small, though its rows have been left to the next join to read."""
    chunks: int = 0
    rows: int = 0
    size: int = 0
    problem: str | None = None
    """Why some or all of its samples could not be built."""
    refresh_problem: str | None = None
    """Why it may differ from its files: what its last refresh left out, or why that failed."""
    uploader: str | None = None
    """Whose limit it counts toward. They may replace or drop it, besides operators."""
    warnings: tuple[str, ...] = ()
    """About columns that may not have the type that was meant."""
    format: int = 1
    rollups: bool = True
    """Whether rollups are wanted, along with samples."""
    reviewed: float | None = None
    """When the newest job was submitted that its rollups were chosen by. None before any choice."""
    settled_until: float = 0.0
    """The Unix time before which traffic alone does not have them chosen again."""
    guard: Guard = Guard()
    built: int = 0
    """The newest version whose samples have been stored."""
    delay: str | None = None
    """What its build has long been waiting for."""
    pinned: bool = False
    """Whether it keeps its version until it is refreshed, rather than following its source."""
    drift: tuple[int, str] = (0, "")
    """How a pinned table's files were found to differ, after so many `surveys`."""
    checked: float | None = None
    """The Unix time before which every change to its files is in it. A coordinator adds this as it
    reads the entry, and it is never stored."""
    absent: tuple[str, ...] = ()
    """The workers whose own disks count, and are not connected. It is added as `checked` is."""
    disputed: tuple[str, ...] = ()
    """If it is stale only for these files, their paths. It is added for a job, and never stored."""
    aside: tuple[int, str] = (0, "")
    """How many files an operator has set aside, and the first few."""
    view: View | None = None
    """A view has no rows of its own."""
    is_retyped: bool = False
    """Of an upload: whether its columns have been given types that DuckDB reads rightly."""
    made_from: tuple[Source, ...] = ()
    """If a query made it, the private tables and columns that went into it. A `*` is unknown."""
    origins: dict[str, float] | None = None
    """If a query made it, as `Job.origins`. 0.3.0 kept none."""
    kinds: tuple[tuple[str, str], ...] | None = None
    """If a query made it over Postgres, columns with the kind of number that each is there. A mean
    is stored as a DOUBLE, but rounds as a `numeric` does. A table's also has its texts of a stated
    length. It is None in a made table or a view only if 0.4.0 or earlier made that."""
    copies: int | None = None
    """How many live copies of each file the workers' own disks should have, if that is stated."""
    retention: float | None = None
    """The age in seconds from which users delete its files, if that is stated."""
    added: float | None = None
    """The Unix time at which its add began. Every holder has been listed since then."""
    joined: tuple[str, ...] = ()
    """Its thin shards were last chosen for joins on these columns."""
    large_keys: dict[str, bytes] = {}
    """For each of those, the keys that have very many rows here, listed as in a `Sharding`."""
    others_keys: dict[str, bytes] = {}
    """The same of the other tables that have the column, as they were known at that choice."""
    edition: int = 0
    """The `READER_EDITION` that has inspected all its files."""
    follow: Follow = "watched"
    max_age: float | None = None
    """For so many seconds its files may go unchecked before it is stale, if not the default."""
    folders: tuple[str, ...] = ()
    """If statements have written it as files: where those lie. `source` is then a metadata file."""
    birth: str = ""
    """Drawn when rows are uploaded or made. An INSERT or a DELETE keeps it."""

    @property
    def is_written(self) -> bool:
        """Whether the cluster keeps its rows or its query, so that statements may change it."""
        return self.is_lookup or bool(self.folders)

    @property
    def is_announced(self) -> bool:
        return self.follow == "announced"

    @property
    def is_outdated(self) -> bool:
        """If so, no job or build may read its files until it has been upgraded."""
        return self.table is not None and self.edition < READER_EDITION

    @property
    def kind(self) -> str:
        return "view" if self.view else "table"

    @property
    def blobs(self) -> set[str]:
        return {blob for blob in (self.table, self.synopsis, self.lookup, self.places) if blob}

    @property
    def survey(self) -> tuple[str, int]:
        """Names the look at the files that it rests on."""
        return self.lineage, self.surveys

    @property
    def wants_synopses(self) -> bool:
        return self.samples and self.chunks > 0

    @property
    def is_made(self) -> bool:
        """Whether a query is known to have made it."""
        return self.origins is not None or bool(self.made_from)

    @property
    def is_lookup(self) -> bool:
        """Whether it has no files: it was uploaded, or made by a statement."""
        return self.table is None
