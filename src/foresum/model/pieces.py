"""Pieces: immutable bytes that workers keep and pass to each other.

A piece is known by its lease and its id. The id comes from the piece's content or lineage, and
never from a worker, a link or an epoch, so any holder's copy will do. Two attempts at one piece may
write different bytes that mean the same. A reader therefore takes a piece from one holder alone.

A piece has numbered parts, such as an exchange's partitions, and most of them may be empty. A plain
file is a piece whose bytes are all in part 0. `foresum.pieces` has the store and the fetch.
"""

from typing import Literal

from msgspec import Struct

from foresum.model.codec import ChunkSet
from foresum.model.errors import Error

REPLY_BYTES = 4 << 20
"""A reply to a fetch has little more than this, however large the pieces are."""
MOST_PARTS = 1 << 31

LeaseKind = Literal["job", "build", "table", "synopses", "lookups"]


class Lease(Struct, frozen=True, array_like=True):
    """What keeps some pieces on a worker. They all go when it is released.

    A job's lease runs out soon after the worker last hears of the job, and a build's ends with the
    build. Neither outlives the worker's process. A table's lease is for copies of its files, which
    are synced to the disk, and stay until they are released. Packs stay for as long as a table or
    a job names them, and lookups for as long as they are used.
    """

    kind: LeaseKind
    owner: str = ""


SYNOPSES, LOOKUPS = Lease("synopses"), Lease("lookups")


def job_lease(job: str) -> Lease:
    """The lease of a job, given its id or the `id/epoch` by which a worker knows it."""
    return Lease("job", job.rpartition("/")[0] or job)


class Piece(Struct, frozen=True, array_like=True):
    """One worker's copy of a piece."""

    id: str
    size: int
    checksum: int
    label: bytes = b""
    """The writer's account of what is in the piece. The store does not read it."""


class Parts(Struct, frozen=True, tag=True):
    """Selects a piece's parts from `first` up to `end`."""

    first: int = 0
    end: int = MOST_PARTS


class RunRows(Struct, frozen=True, tag=True):
    """Selects the rows of held runs in the partitions from `first` up to `end`, whose sort keys are
    from `low` up to `high`. The reply's data are blocks, with all those runs' rows together."""

    first: int = 0
    end: int = MOST_PARTS
    low: bytes | None = None
    high: bytes | None = None


class StagedRows(Struct, frozen=True, tag=True):
    """Selects what a build has staged of these chunks for one layer of a sample or a view. The
    reply's data are compressed tables. A sample's rows have their priorities in `rates`."""

    chunks: ChunkSet
    part: str
    layer: int
    rates: tuple[float, float] | None


Selection = Parts | RunRows | StagedRows


class Fetch(Struct, frozen=True):
    """A call to a worker for the same selection of each of some pieces. Reply: `Fetched`.

    This class is for a small job that someone waits for. Some subclasses give way to the worker's
    other work. Each has its own room in the flow control, so that no class waits behind another.
    """

    lease: Lease
    ids: list[str]
    select: Selection = Parts()
    limit: int = REPLY_BYTES
    """The reply ends once it has so many bytes."""
    skip: int = 0
    """How far the caller has come in the first piece, by the holder's own count."""
    checksum: int = 0
    """With `skip`, the checksum of the copy that the caller has begun."""


class FetchHeavy(Fetch, frozen=True):
    """For an urgent job that has much to move."""


class FetchExact(Fetch, frozen=True):
    """For a job that is ready."""


class FetchBackground(Fetch, frozen=True):
    """For a repair."""


class FetchShared(Fetch, frozen=True):
    """For a pack or a lookup, which any number of jobs may be waiting for."""


class FetchStaged(Fetch, frozen=True):
    """For a build."""


FETCHES = Fetch, FetchHeavy, FetchExact, FetchBackground, FetchShared, FetchStaged


class Section(Struct, frozen=True, array_like=True):
    """Describes what a reply has of one piece."""

    piece: Piece
    is_first: bool
    """If so, the caller drops whatever it has had of this piece from another holder."""
    extents: bytes = b""
    """The part, size and checksum of each stretch. If there are none, all is in part 0."""


class Fetched(Struct, frozen=True):
    data: list[memoryview]
    sections: list[Section] = []
    """If `Parts` were selected, there is one for each item of `data`."""
    rest: Fetch | None = None
    """What to ask next. The pieces that it does not name are complete, or missing."""
    missing: list[str] = []
    """The pieces that the worker lacks, or has found damaged."""


class ListPieces(Struct, frozen=True):
    """A call to a worker, which also renews a job's lease. Reply: a list of `Piece`."""

    lease: Lease


class Locate(Struct, frozen=True):
    """A call to a worker, by one that may be on the same machine. Reply: `Location`."""


class Location(Struct, frozen=True):
    """Where a worker's folder is. Whoever finds the same at that path shares its file system."""

    host: str
    folder: str
    device: int
    inode: int


class Release(Struct, frozen=True):
    """Tells a worker to delete these pieces, or with None, all that the lease has."""

    lease: Lease
    ids: list[str] | None = None


class Replicate(Struct, frozen=True):
    """Tells a worker to keep its own copy of a piece. Reply: that `Piece`.

    The call raises `DiskFull`, or `NotFound` if every holder lacks the piece, or `Unavailable` if
    a holder that may have it cannot be reached.
    """

    lease: Lease
    id: str
    holders: dict[str, str]
    """Addresses by name, in the order in which to ask."""
    relays: int = 0
    """So many of the first holders are ancestors in a tree down which the piece spreads. Each is
    first told to get the piece, from the holders that come after it."""
    to_disk: bool = True
    """A pack may be kept in memory alone, and a lookup always is."""


class PiecesMissing(Error):
    """Some pieces cannot be had. The `unreached` holders may still have theirs."""

    def __init__(
        self, message: str, ids: list[str] | None = None, unreached: list[str] | None = None
    ) -> None:
        super().__init__(message)
        self.ids, self.unreached = ids or [], unreached or []
