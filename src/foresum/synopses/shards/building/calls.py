"""What a build asks of a worker about shards. Each class names its reply."""

import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.pieces import Parts
from foresum.model.synopses.rollup import Footprint, Rollup
from foresum.model.synopses.shards import Design, Facts, ShardedRollup, Sharding, Span
from foresum.model.synopses.synopsis import Choice, Pack, View
from foresum.model.table import Chunk, Column, Layout


class Chosen(Struct, frozen=True):
    sharding: Sharding
    design: Design
    thin: "tuple[Chosen, ...] | None" = None
    """The reply to a lesson with `joined` columns has these, and no design of its own."""


class Lesson(Struct, frozen=True):
    """What a table's shards are chosen from, beside a `Choice`."""

    sample: list[Pack]
    rate: float
    """The sample keeps a row of weight 1 with this probability."""
    footprints: list[Footprint]
    """The oldest job's comes first."""
    present: Chosen | None
    room: float
    """One copy of the shards may take so many bytes."""
    row_bytes: float = 0.0
    """The present design has proved to take so many bytes a row, if that is known."""
    joined: tuple[str, ...] = ()
    """If it names any columns, the choice is of thin shards by those."""
    deeper: int = 0
    deeper_rate: float = 0.0
    """The last so many packs serve only to rank the heavy keys, and raise the rate to this."""


class RollupLesson(Struct, frozen=True):
    """What a table's sharded rollups are chosen from, beside a `Choice`."""

    time: Column | None
    block_rows: dict[int, float]
    """By width of bucket, the widest first, the rows that are added up in one."""
    sample: list[tuple[ChunkSet, int]]
    """Candidates are sized on some of these widest blocks, each of which has so many rows."""
    blocks: dict[int, list[ChunkSet]]
    """By width, the blocks that those consist of."""
    spans: list[Span]
    """These spans of the table's own rows have them."""
    holders: int
    present: list[tuple[ShardedRollup, float, float]]
    """Each comes without its spans, but with its rows and its bytes for each row of the table."""
    room: float
    """One copy of them all may take so many bytes."""
    sharding: Sharding


class ChooseRollups(Struct, frozen=True):
    """Choose by the segments that this worker has.

    Reply: a list of `ShardedRollup` with no spans, the most useful first.
    """

    build: str
    choice: Choice
    lesson: RollupLesson


class Choose(Struct, frozen=True):
    """Reply: a list of one `Chosen`, or of none if no shards are worth their room."""

    build: str
    choice: Choice
    lesson: Lesson
    peers: dict[str, str]


class Deal(Struct, frozen=True):
    """Read these chunks, and keep their rows as parcels under the build's lease.

    Reply: `Parcels`.
    """

    build: str
    layout: Layout
    chunks: list[Chunk]
    is_bundle: bool
    sharding: Sharding
    columns: tuple[Column, ...]
    shards: bytes
    """The shard of each part, as uint16. The rows of any other shard are left out."""
    views: dict[str, View] = {}
    """These are derived from the same reading and staged, as by `ReadChunk`."""
    rollup: Rollup | None = None
    """If this is set, each chunk's rows of it are dealt in place of the chunk's own."""
    homes: dict[int, tuple[int, ...]] = {}
    """Those go only to these shards, by the chunk's id."""
    fan: int = 1
    """Each shard has so many parts in a row."""

    def of_span(self, span: Span) -> "Deal":
        homes = {c.id: span.homes_of[c.id] for c in self.chunks if span.rollup}
        return replace(self, rollup=span.rollup, homes=homes, fan=span.fan)


class Parcels(Struct, frozen=True):
    sizes: dict[str, int] = {}
    """The bytes of each parcel, by its id."""
    rows: int = 0
    is_refused: bool = False
    """Whether a value cannot be stored. If so, nothing was dealt."""
    counts: dict[int, dict[str, list[int]]] = {}
    """If views were asked for, it has the rows of each layer, by chunk and view."""


class Sources(Struct, frozen=True):
    """Some parts of some parcels."""

    parts: Parts
    parcels: dict[str, list[str]]
    """The ids that each worker has, by its address."""
    size: int
    """The parts take about so many bytes in all."""


class Relay(Struct, frozen=True):
    """Keep these parts of many parcels as one parcel, with the same numbers for its parts.

    Reply: `Parcels`, which is refused if some could not be had.
    """

    build: str
    sources: Sources


class Write(Struct, frozen=True):
    """Keep these shards' segments of a span on disk. Reply: `Written`."""

    build: str
    sharding: Sharding
    span: Span
    shards: list[int]
    sources: Sources
    """Its parts are in the order of the shards."""


class Merge(Struct, frozen=True):
    """As `Write`, from the same shards' segments of other spans."""

    build: str
    sharding: Sharding
    span: Span
    shards: dict[int, dict[str, str]]
    """Each shard has the addresses of its holders, by their names."""
    parts: list[Span]


class Written(Struct, frozen=True):
    facts: dict[int, Facts] = {}
    failed: list[str] = []
    """These addresses did not give their parcels, and so nothing was written."""
    peaks: pa.Table | None = None
    """These bound all the new segments together, whose facts come without their own."""


class Copy(Struct, frozen=True):
    """Keep these segments on disk, each from one of the workers beside it.

    Reply: the ids of those that are then there.
    """

    build: str
    segments: dict[str, dict[str, str]]
    size: int


class Tally(Struct, frozen=True):
    """Add up the facts of these shards' segments.

    Reply: `Written`, without the shards that this worker lacks a segment of.
    """

    segments: dict[int, list[str]]
