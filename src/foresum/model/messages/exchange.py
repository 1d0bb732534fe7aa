"""The task that runs a fragment over one split, and the account of what it made.

A task's output is one piece, with a part for each partition. The piece's id comes from its lineage,
so any attempt's piece will do, under any owner of the job. A task carries all that a worker needs,
and so a worker knows nothing of the graph.
"""

from typing import Literal

from msgspec import Struct

from foresum.model.codec import ChunkSet
from foresum.model.pieces import MOST_PARTS
from foresum.model.synopses.shards import Sharding
from foresum.model.synopses.slices import KeySlice
from foresum.model.table import Chunk, Column, Layout
from foresum.model.unload import Destination

POSITIONS = 1 << 32
"""The hash of a row's keys gives it a position below this. A partition is a range of positions."""
OUTPUT_PREFIX = "rows-"
"""Begins the id of each task's output."""


def over(relations: dict[str, str], sql: str, select: str = "*") -> str:
    """A query that selects from `sql`, in which each of these names stands for its own query."""
    named = ", ".join(f"{name} AS NOT MATERIALIZED ({query})" for name, query in relations.items())
    return f"{'WITH ' * bool(named)}{named} SELECT {select} FROM (\n{sql}\n)"


class Source(Struct, frozen=True, array_like=True):
    """An earlier task's output."""

    id: str
    holder: str
    size: int
    """The bytes of it that are read."""
    spare: str = ""
    """Another holder, if there is one."""

    @property
    def holders(self) -> list[str]:
        return [self.holder, self.spare] if self.spare else [self.holder]


class ExchangeRead(Struct, frozen=True):
    """A relation that has the same parts, from `first` up to `end`, of each source."""

    relation: str
    columns: tuple[Column, ...]
    sources: list[Source]
    rows: int
    """An estimate, by which DuckDB chooses the side of a join to build."""
    first: int = 0
    end: int = MOST_PARTS
    is_broadcast: bool = False
    """Whether the worker keeps a copy of each source, for its later tasks and for its peers."""


class ChunkRead(Struct, frozen=True):
    """A relation that has some columns of a table's chunks."""

    relation: str
    columns: tuple[str, ...]
    layout: Layout
    chunks: list[Chunk]
    slice: KeySlice | None = None
    """If this is set, the relation has only the rows of those keys."""


class ShardRows(Struct, frozen=True):
    """A relation that has some columns of a table's shards, which the task's worker must hold.

    If it lacks one, the task fails as `missing`, and names `shards.PREFIX` as the lost piece.
    """

    relation: str
    columns: tuple[Column, ...]
    sharding: Sharding
    spans: tuple[str, ...]
    chunks: ChunkSet
    """The spans have all of these. The rows of their other chunks are masked."""
    rows: int
    size: int
    """These two are about how many rows, and how many stored bytes, are read of each shard."""
    program: bytes = b""
    """What `segments.translate` gave for the scan's filter. Rows that fail it may be left out."""
    kind: Literal["all", "light", "spread"] = "all"
    """It has all the rows, or those that lie in their key's shard, or the others."""
    shards: tuple[int, ...] = ()
    files: list[Chunk] = []
    """The worker must check that these are unchanged."""
    slice: KeySlice | None = None


class Route(Struct, frozen=True, tag=True):
    """Says what a task makes of its rows."""


class ByHash(Route, frozen=True):
    """Cuts the positions from `low` up to `high` into `count` equal partitions."""

    keys: tuple[str, ...]
    count: int
    spreads_nulls: bool = False
    """Whether a row with a null key takes its position from all its values, and the task's id."""
    low: int = 0
    high: int = POSITIONS
    whole_rows: int = 0
    """An output of at most so many rows has them all again in a last part, for the tasks that read
    it whole. Those would otherwise pay for each partition's frames."""
    dealt: tuple[str, Sharding] | None = None
    """One of the keys, and a sharding. A row that has a shard by that key goes to part `count` plus
    the shard's number. The partitions get only the rows whose key is null or heavy."""

    def start(self, partition: int) -> int:
        return self.low - (-partition * (self.high - self.low) // self.count)

    def partition(self, position: int) -> int:
        return (position - self.low) * self.count // (self.high - self.low)


class ByRange(Route, frozen=True):
    """Begins a new partition at each of the `cuts`, which are values of a BLOB column."""

    key: str
    cuts: tuple[bytes, ...] = ()
    samples: int = 0
    """How many of the keys to report, from which finer cuts can be chosen."""

    @property
    def count(self) -> int:
        return len(self.cuts) + 1


class Together(Route, frozen=True):
    """Makes one partition."""

    @property
    def count(self) -> int:
        return 1


class ToFilter(Together, frozen=True):
    """Keeps no rows, but a Bloom filter of their keys, in so many 64-bit words."""

    keys: tuple[str, ...]
    words: int


class ToAnswer(Together, frozen=True):
    """Stores the rows as pages of the answer, or sends them in the outcome if they are few."""

    inline_bytes: int = 0
    files: Destination | None = None
    """If so, the rows are staged there as files, and the answer's rows only list those."""
    names: tuple[str, ...] = ()
    """Of the files' columns."""


Partitioner = ByHash | ByRange | Together
AnyRoute = Partitioner | ToFilter | ToAnswer


def parts_of(route: AnyRoute) -> int:
    """How many parts the route shares its rows among."""
    return route.count + (route.dealt[1].count if isinstance(route, ByHash) and route.dealt else 0)


class KeyTest(Struct, frozen=True):
    """Drops the rows whose keys are not in the Bloom filter that one of the task's reads holds."""

    keys: tuple[str, ...]
    relation: str
    origin: str = ""
    """The column of the task's scan that its one key equals, if that is a BIGINT."""

    @property
    def sql(self) -> str:
        """Whether a row passes. In SQL, a filter that a task reads is a function of a hash."""
        return f"{self.relation}(hash({', '.join(self.keys)}))"


class RunFragment(Struct, frozen=True, tag=True):
    """Run some SQL over the relations that it names. The outcome is `Produced`, or for the
    answer's rows, `Reduced`."""

    id: str
    """The id of its output."""
    sql: str
    columns: tuple[Column, ...]
    route: AnyRoute
    scan: ChunkRead | None = None
    reads: list[ExchangeRead] = []
    lookups: dict[str, str] = {}
    """Blob ids, by relation name."""
    test: KeyTest | None = None
    cpu: float = 0.0
    """The seconds that it is expected to take."""
    shards: list[ShardRows] = []
    releases: list[str] = []
    """The ids of earlier outputs on its worker, which it deletes first."""
    unmatched: KeyTest | None = None
    """A test that its SQL calls, to keep only the scan's rows that fail."""

    @property
    def broadcasts(self) -> list[Source]:
        """The sources of which its worker keeps a copy."""
        return [source for each in self.reads if each.is_broadcast for source in each.sources]


class FindOutputs(Struct, frozen=True, tag=True):
    """List the outputs that the job's earlier owners left here. The outcome is `Produced`."""


class CopyOutput(Struct, frozen=True, tag=True):
    """Keep a copy of another worker's output. The outcome is a `Produced` that lists nothing."""

    source: Source


FragmentTask = RunFragment | FindOutputs | CopyOutput


class HotKey(Struct, frozen=True, array_like=True):
    position: int
    size: int
    """The bytes of its rows."""
    text: str


class TaskOutput(Struct, frozen=True, array_like=True):
    """What is in a task's piece. It is also the piece's label."""

    id: str
    rows: int
    digest: int
    """The sum of the keys' hashes. Two attempts that differ in this have not made the same rows."""
    offsets: bytes
    """As uint64: the bytes that come before each partition, and last the bytes of all."""
    hot: list[HotKey] = []
    samples: list[bytes] = []
    repeated: int = 0
    """The bytes of the part that has all its rows again, if there is one."""
    hashing: int = 0
    """What its maker's DuckDB gives as the hash of some fixed values."""
