"""What a purge keeps in the ledger, tells its caller, and asks of workers."""

from collections.abc import Set
from hashlib import blake2b
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from foresum.model.catalog.entry import TABLES, SourceState, key_of
from foresum.model.codec import ChunkSet
from foresum.model.messages.service import TableWrite, UsersAsk

PURGES = "catalog/purges/"
PURGE_BEGUN, PURGE_CLEARED = "catalog/purge-begun", "catalog/purge-cleared"
"""Marks. Any purge writes one with its table's new entry, and the other once the ledger names
nothing of the old files."""
MOST_NAMED = 100
UNMOUNTED = HISTORIES = "catalog/unmounted/"
"""By name, a `History`. The key is named for what 0.3.0 kept there."""


def history_key(name: str) -> str:
    return HISTORIES + key_of(name).removeprefix(TABLES)


def origin_key(name: str) -> str:
    """Stands for a table in the jobs of users who may not know its name."""
    return blake2b(key_of(name).encode(), digest_size=8).hexdigest()


def purge_key(name: str) -> str:
    return PURGES + key_of(name).removeprefix(TABLES)


class History(Struct, frozen=True):
    """The files that have left the tables of one name, by their digests. It outlasts a drop."""

    sources: list[str] = []
    """Those of its dropped and replaced tables, where such files may still lie."""
    recent: bytes = b""
    departed: str | None = None
    """These two are of the files that have counted since the last purge. The second is a blob."""
    erased: str | None = None
    """The blob of those that purges have erased."""
    source: str = ""
    places: SourceState = SourceState()
    """These two are what 0.3.0 noted in place of digests."""
    held: str | None = None
    """The blob of the files of its last table on workers' disks to end, grouped by their holders.
    After a purge, of those that it erased only as their holders were absent."""
    deleted: str | None = None
    """The blob of `Screen.deleted`."""
    unseen: str | None = None
    """The blob of the last purge's unseen files. If it repeats itself, it erases only these."""
    labels: str | None = None
    """The blob of the labels of its ended tables' replicas. 0.4.0 put none beside them."""
    originals: str | None = None
    """Likewise, of all its last table's files."""
    copies: str | None = None
    """The blob of the audit ids of the COPYs that may have written the last purge's old rows."""

    @property
    def blobs(self) -> set[str]:
        blobs = self.departed, self.erased, self.held, self.deleted, self.unseen, self.labels
        return set(filter(None, (*blobs, self.copies, self.originals)))

    def with_notes(self, places: SourceState) -> "History":
        """With what 0.3.0 noted for a table that is ending, or is being purged."""
        own, other = self.places.unmounted, places.unmounted
        unmounted = {name: own.get(name, {}) | other.get(name, {}) for name in {*own, *other}}
        forgotten = sorted({*self.places.forgotten, *places.forgotten})
        return replace(self, places=replace(self.places, unmounted=unmounted, forgotten=forgotten))


class Removed(Struct, frozen=True):
    jobs: int = 0
    snapshots: int = 0
    versions: int = 0
    """Of the table, each with its list of files and their summaries."""
    packs: dict[str, int] = {}
    """How many of each kind the table had."""
    pack_bytes: int = 0


class Leftover(Struct, frozen=True, omit_defaults=True):
    """A place where old rows may lie, outside the nodes' own folders. Only proof strikes it off.

    | Kind | It is | Until |
    | --- | --- | --- |
    | folder | a written table's folder that the purge must sweep | it is swept |
    | foreign | such a one that may be another cluster's | it is empty, or proves our own |
    | unknown | a written table's folder, with rows of unknown origin | it is empty |
    | stray | a hidden folder of another's COPY, or a former synopsis store | it is empty |
    | output | that of a COPY which the ledger does not know | it is empty |
    | place | one of the `outputs`, after a restore | it is searched for the last three |
    | store | a folder of synopsis stores, after a restore | it is searched for strays |
    | bucket | an S3 prefix in which the cluster deletes | its old versions are deleted |
    """

    kind: Literal["folder", "foreign", "unknown", "stray", "output", "place", "store", "bucket"]
    volume: str = ""
    tables: tuple[str, ...] = ()
    """Those that have files there which may hold old rows, so that it must not be deleted."""
    problem: str = ""
    """Why it could not be looked at."""


class Purge(Struct, frozen=True):
    """A table's latest."""

    table: str
    user: str
    began: float
    removed: Removed
    coordinators: frozenset[str]
    workers: frozenset[str]
    """These two are the nodes whose disks are not yet known to be clean."""
    lineage: str = ""
    """The one that it ended."""
    is_of_lineage: bool = False
    """Whether it takes only that lineage's jobs, as the name has since passed to another table."""
    revision: int = 0
    """Of the commit that began it. The record has 0 until it is first rewritten."""
    is_cleared: bool = False
    format: int = 1
    unlisted: frozenset[str] = frozenset()
    """The absent workers whose own files it could not look at."""
    unseen: ChunkSet = ChunkSet()
    successor: str = ""
    """These two are the chunks whose originals it has yet to see, and the lineage that it began."""
    waits: dict[str, tuple[str, ...]] = {}
    """By coordinator, what that has long been waiting for."""
    barred: dict[str, float] = {}
    source: str = ""
    """These two are the forgotten workers whose older files may have been erased, each with the
    time of a purge, and where on their disks those lie. They outlast a drop."""
    made: tuple[str, ...] = ()
    """The tables that queries had made from its rows when it began, or have been since."""
    noted: dict[str, float] = {}
    """Of those, by key, the `rank` of the last purge at which each still had the old rows."""
    strays: tuple[str, ...] = ()
    """Only 0.6.0 and earlier wrote this, in place of `leftovers`."""
    aside: tuple[str, ...] = ()
    """Some files of which it has left replicas, as their table ended before it saw them. They stay
    named if another table takes those back, as their originals may have been corrected."""
    kept: dict[str, frozenset[str] | None] = {}
    """By cleaned worker, the ids of the replicas that it could not clear. None if they are many."""
    asked: float | None = None
    """When a user asked for it, if it has since repeated itself."""
    outputs: dict[str, float] = {}
    """As `PurgeInfo.written_results`. Each has 0 if `History.copies` lists all that wrote there."""
    audit_step: Literal["mask", "drop jobs", ""] = ""
    """What it has yet to do about the audit log, which jobs on `system.audit` have copied."""
    knew_until: float | None = None
    """If it came from a backup: it knows nothing of a file that has counted since this time."""
    ordinal: float = 0.0
    """Its `rank`. 0.5.0 and earlier had none."""
    leftovers: dict[str, Leftover] | None = None
    """By path, with `/.` after a store and `/*` after a bucket. 0.6.0 and earlier recorded none."""
    undone: float = 0.0
    """The `rank` of a purge of this name that a restore of an earlier backup has undone."""
    is_listed: bool = False
    """Whether the `leftovers` have been listed since it was cleared."""
    originals: dict[str, tuple[str, ...]] = {}
    originals_at: str = ""
    """These two are, by holder, the first few erased files that were last seen at an announced
    table's source, and that source."""

    @property
    def rank(self) -> float:
        """Higher than that of any purge, and any of `Job.origins`, that was recorded before it."""
        return self.ordinal or self.began

    def bars(self, forgotten: Set[str]) -> dict[str, float]:
        """With those that are now forgotten, and have not been back since it began."""
        return self.barred | dict.fromkeys(self.workers & forgotten, self.began)


class PurgeInfo(Struct, frozen=True):
    table: str
    user: str
    began: float
    removed: Removed
    working: tuple[str, ...]
    """The nodes that are cleaning their disks now."""
    absent: tuple[str, ...]
    """Those that will when they return, or when their read-only disks are mended. With both empty,
    the purge has done all that it can."""
    waiting: tuple[str, ...] = ()
    """A sentence for each thing that it has long been waiting for."""
    made_tables: tuple[str, ...] = ()
    """The tables that may have been made from its old rows. Drop or remake each, and purge it."""
    unseen_files: tuple[str, ...] = ()
    """The first few files whose originals are missing, so that the table may have old rows of them.
    Put each back, corrected, or give it up. If it lives on as a replica that no table has, purge
    the name again. Also the folders that cannot be looked at, for which `waiting` says why."""
    stray_folders: tuple[str, ...] = ()
    """The folders of COPYs and of written tables that may be another cluster's, and former synopsis
    stores. No table here has a file in them. Delete each."""
    written_results: tuple[str, ...] = ()
    """The first few folders in which earlier COPYs of it still lie. Delete or move each."""
    old_originals: tuple[str, ...] = ()
    """The first few files that have left an announced table, but not their disks. Delete each."""

    @property
    def names_leftovers(self) -> bool:
        files = self.unseen_files, self.stray_folders, self.written_results, self.old_originals
        return bool(self.made_tables) or any(files)

    @property
    def is_clean(self) -> bool:
        return not (self.working or self.absent or self.names_leftovers)


class PurgeTable(TableWrite[PurgeInfo], frozen=True):
    """It is answered once the purge has begun."""


class GetPurge(UsersAsk[PurgeInfo], frozen=True):
    name: str


class TakeInventory(Struct, frozen=True):
    """The reply is an `Inventory`."""


class Inventory(Struct, frozen=True):
    """What is on a worker's disk, besides packs and its own chunks."""

    builds: set[str]
    jobs: set[str]
    scratch: set[str]
    """Executors' files, and folders that are being deleted."""


class CheckDisk(Struct, frozen=True):
    """Asks a worker why it cannot change its own folder. The reply is empty if it can."""


class SearchPlace(Struct, frozen=True):
    """Asks a worker for the stagings, tables' folders and outputs in or at a place, or else for the
    synopsis stores there. The reply has a `Found` by path."""

    path: str
    mounts: frozenset[str] = frozenset()
    """Those that it has been seen on."""
    is_store: bool = False


class Found(Struct, frozen=True):
    kind: Literal["unknown", "stray", "output"]
    volume: str
    token: str = ""
    """Of the COPY that wrote it. A table's folder has its `rows_digest` instead."""


class DropVersions(Struct, frozen=True):
    """Asks a worker to delete what a versioned bucket keeps of the cluster's deleted objects."""

    url: str
    folders: list[str]
    """Those of tables that are purged. Of any other's, only an empty one loses its versions."""
    is_store: bool = False


class FindOutputs(Struct, frozen=True):
    """Asks a worker which of these destinations of COPYs may still hold rows."""

    paths: list[str]


class CheckVolumes(Struct, frozen=True):
    """Asks a worker about which of these destinations it proves nothing, as it may lack a mount."""

    paths: dict[str, set[str]]
    """Each with the volumes on which COPYs wrote there. One that was not recorded is empty."""
    places: list[str]


class ReadTokens(Struct, frozen=True):
    """Asks a worker for the token of the COPY that wrote each of these, where it can tell."""

    paths: list[str]


class ClearScratch(Struct, frozen=True):
    """Have a planner's executors let go of their files."""


class ForgetQueries(Struct, frozen=True):
    """Have a planner replace its executors, whose caches of plans may spell a purged value."""


class DropDrafts(Struct, frozen=True):
    """Remove the packs that are half written. A build that is writing one does it again."""
