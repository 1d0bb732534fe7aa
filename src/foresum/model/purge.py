"""What a purge keeps in the ledger, tells its caller, and asks of workers."""

from collections.abc import Set

from msgspec import Struct

from foresum.model.codec import ChunkSet
from foresum.model.entry import TABLES, Places, key_of
from foresum.model.service import TableWrite, UsersAsk

PURGES = "catalog/purges/"
PURGE_BEGUN, PURGE_CLEARED = "catalog/purge-begun", "catalog/purge-cleared"
"""Marks. Any purge writes one with its table's new entry, and the other once the ledger names
nothing of the old files."""
UNMOUNTED = "catalog/unmounted/"
"""By name, the `Former` folders of its tables. A purge of that name bars those that are missing."""


def unmounted_key(name: str) -> str:
    return UNMOUNTED + key_of(name).removeprefix(TABLES)


def purge_key(name: str) -> str:
    return PURGES + key_of(name).removeprefix(TABLES)


class Former(Struct, frozen=True):
    """Where on workers' disks the dropped or replaced tables of a name had files."""

    source: str = ""
    ended: float = 0.0
    """These two are the last one's."""
    places: Places = Places()
    """Only its `folders` and `unmounted`."""


class Removed(Struct, frozen=True):
    jobs: int = 0
    snapshots: int = 0
    versions: int = 0
    """Of the table, each with its list of files and their summaries."""
    packs: dict[str, int] = {}
    """How many of each kind the table had."""
    pack_bytes: int = 0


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
    """These two are the chunks that those workers hold, and the lineage that it began."""
    waits: dict[str, tuple[str, ...]] = {}
    """By coordinator, what that has long been waiting for."""
    barred: dict[str, float] = {}
    source: str = ""
    """These two are the forgotten workers whose older files may have been erased, each with the
    time of a purge, and where on their disks those lie. They outlast a drop."""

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
    """Those that will when they return. With both empty, the purge is complete."""
    waiting: tuple[str, ...] = ()
    """A sentence for each thing that it has long been waiting for."""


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


class ClearScratch(Struct, frozen=True):
    """Have a planner's executors let go of their files."""


class DropDrafts(Struct, frozen=True):
    """Remove the packs that are half written. A build that is writing one does it again."""
