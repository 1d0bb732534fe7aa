"""Shards: a copy of the columns that jobs use, dealt to workers by the hash of an id.

A *span* is a set of chunks that were dealt together, and a *segment* is one shard of one span. The
catalog lists shards and spans, never segments: their ids follow from the two.
"""

from array import array
from collections.abc import Iterable, Sequence, Set
from functools import cached_property
from itertools import chain
from math import inf

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from msgspec import Struct, field

from foresum.model.codec import ChunkSet
from foresum.model.synopses.rollup import Rollup
from foresum.model.table import Column

PREFIX = "shard"
"""Every segment's id begins with this."""
SPREAD = "_spread"
"""Dealt rows have this boolean column, and `_chunk`, beside the table's own."""


class Sharding(Struct, frozen=True):
    """One generation of the rule that gives each row its shard. See `synopses.shards.dealing`."""

    name: str
    """The name is letters and digits, and is never used again for this table or another."""
    key: Column | None
    """A table with no key has only spread rows."""
    bits: int
    """There are `2**bits` shards."""
    heavy: bytes = b""
    """The top 32 bits of each heavy key's hash, as rising uint32. The catalog so holds no id."""
    thin: int = 0
    """The shards have only the light keys in the first `2**-thin` of the hash."""
    keeps_spread: bool = True
    """Whether they have all the rows of null and heavy keys. Thin shards that are a sample have
    none, and those that are kept for these rows have next to no others."""
    is_census: bool = False
    """Whether rows are dealt only to be counted, so that each segment is empty."""
    seed: int | None = None
    """It says which ranges of the hash are first. See `numbering`."""

    @property
    def count(self) -> int:
        return 1 << self.bits

    def has_keys_of(self, other: "Sharding") -> bool:
        """Whether the two have the same light keys."""
        return (self.key, self.heavy) == (other.key, other.heavy)

    def segment_id(self, span: str, shard: int) -> str:
        return segment_id(self.name, span, shard)


def marks_in(heavy: bytes) -> set[int]:
    """Reads a list of heavy keys, as a `Sharding` has it."""
    return set(array("I", heavy))


def heavy_list(marks: Set[int]) -> bytes:
    return array("I", sorted(marks)).tobytes()


def segment_id(generation: str, span: str, shard: int) -> str:
    """A holder keeps the segment under this id in its store of packs."""
    return f"{PREFIX}{generation}x{span}x{shard}"


class Span(Struct, frozen=True, dict=True):
    """A span of the table's own rows has one segment in every shard, even if that is empty."""

    name: str
    """The name is letters and digits, and is never used again."""
    chunks: ChunkSet
    """The set may name chunks that have since left the table. Readers must mask those."""
    columns: tuple[Column, ...]
    order: dict[str, float] = {}
    """Its segments are sorted by a k-d tree for this share of jobs that filter by each column."""
    rows: int = 0
    size: int = 0
    """The bytes of one copy of all its segments."""
    peaks: pa.Table | None = None
    """Finer bounds on what one key adds, as `synopses.shards.peaks` makes and reads them."""
    ranged: tuple[str, ...] = ()
    """Jobs were taken to filter these columns by order, and not for equality."""
    shed: tuple[str, ...] = ()
    """It goes without these columns of the design, to keep the table within its budget."""
    census: "Facts | None" = None
    """Thin shards keep here what one light key has at most in the span's chunks, whether they hold
    that key or not."""
    rollup: Rollup | None = None
    """If this is set, it has the rollup's rows, and `shed` names the columns that are all zero."""
    blocks: tuple[ChunkSet, ...] = ()
    """A rollup's rows are added up in each of these sets. Their `_chunk` is the set's least."""
    homes: tuple[tuple[int, ...], ...] = ()
    """For each block, the few shards that have its rows. The span has no segment in any other."""
    starts: tuple[int | None, ...] = ()
    """While it is dealt, each block has a round second here that lies within it, if any does."""
    fan: int = 1
    """A segment's rows are dealt in so many parts, each of which is added up by itself."""

    @cached_property
    def homes_of(self) -> dict[int, tuple[int, ...]]:
        """By chunk."""
        return {id: own for block, own in zip(self.blocks, self.homes, strict=True) for id in block}

    def shards_of(self, sharding: Sharding) -> list[int]:
        """Gives the shards in which it has a segment."""
        return sorted(set(chain(*self.homes)) if self.rollup else range(sharding.count))


class Design(Struct, frozen=True):
    """The columns and the order that a table's spans should have."""

    columns: tuple[Column, ...] = ()
    order: dict[str, float] = {}
    row_bytes: float = 0.0
    """A stored row takes about so many bytes."""
    ranged: tuple[str, ...] = ()
    spare: tuple[tuple[str, float], ...] = ()
    """The oldest chunks shed these columns in turn if room is short. Each has its bytes a row."""

    def without(self, shed: tuple[str, ...]) -> tuple[Column, ...]:
        return tuple(column for column in self.columns if column.name not in shed)


class ShardedRollup(Struct, frozen=True, dict=True):
    """A rollup of whole days or hours, each of which is dealt among a few of the shards.

    Its segments lie beside those of the table's own rows. See `synopses.shards.rollups`.
    """

    name: str
    rollup: Rollup
    columns: tuple[Column, ...]
    """These are its segments' columns: the keys, and then the state."""
    dealt: float = 1.0
    """Chunks that are rolled up alone are expected to keep this share of their rows."""
    kept: float = 1.0
    """Whole blocks are expected to keep this share."""
    spans: tuple[Span, ...] = ()
    refused: ChunkSet = field(default_factory=ChunkSet)
    """These chunks have a total that its columns cannot hold."""

    @property
    def title(self) -> str:
        return self.rollup.title.replace("rollup", "sharded rollup", 1)

    @property
    def size(self) -> int:
        return sum(span.size for span in self.spans)

    @cached_property
    def members(self) -> tuple[npt.NDArray[np.uint32], npt.NDArray[np.intp]]:
        """The chunks of all its spans' blocks in turn, and the place at which each block begins."""
        blocks = [block for span in self.spans for block in span.blocks]
        ids = np.fromiter(chain.from_iterable(blocks), np.uint32)
        return ids, np.cumsum([0, *map(len, blocks)])[:-1]


class Extent(Struct, frozen=True, array_like=True):
    """Bounds on a numeric or boolean column, as doubles. A NaN counts as infinity."""

    low: float = inf
    high: float = -inf
    peak: float = 0.0
    """The most that the magnitudes of one light key's values add up to, or of one spread row's."""


class Facts(Struct, frozen=True, array_like=True):
    """Upper bounds on what a segment or a shard holds. Masking chunks keeps them true."""

    rows: int = 0
    key_rows: int = 0
    """The most rows that one light key has. A spread row counts as a key of its own."""
    columns: dict[str, Extent] = {}
    size: int = 0
    """The bytes of one copy."""
    peaks: pa.Table | None = None
    """A segment that has just been written gives its part of `Span.peaks`."""
    outsize: "dict[int, Facts]" = {}
    """A census leaves these few keys out of its bounds. It gives each one's own, by its mark."""
    merged: int = 0
    """A rollup's segment was dealt so many rows more than it has."""

    def __add__(self, other: "Facts") -> "Facts":
        """Gives the facts of two segments of one shard together."""
        columns = dict(self.columns)
        for name, new in other.columns.items():
            old = columns.get(name, Extent())
            low, high = min(old.low, new.low), max(old.high, new.high)
            columns[name] = Extent(low, high, old.peak + new.peak)
        rows, key_rows = self.rows + other.rows, self.key_rows + other.key_rows
        return Facts(rows, key_rows, columns, self.size + other.size)


_TOTALS = "rows", "key_rows", "size"


def tabulate(facts: Sequence[Facts]) -> pa.Table:
    """Gives `Shards.facts` from the facts of each shard."""
    arrays = {name: pa.array([getattr(f, name) for f in facts], pa.int64()) for name in _TOTALS}
    for column in sorted({name for each in facts for name in each.columns}):
        extents = [each.columns.get(column, Extent()) for each in facts]
        for end in Extent.__struct_fields__:
            arrays[f"{end} {column}"] = pa.array([getattr(e, end) for e in extents], pa.float64())
    return pa.table(arrays)


class Shards(Struct, frozen=True, dict=True):
    """What the catalog keeps of one generation of a table's shards."""

    sharding: Sharding
    spans: tuple[Span, ...]
    """No chunk is in two spans. A chunk that is in none is read from its file."""
    holders: tuple[tuple[str, ...], ...]
    """By shard, the workers that were given all its segments. The first leans to be a fast one.
    A holder may since have died or lost its disk."""
    facts: pa.Table
    """The table has a row for each shard, over all spans. Read it by `fact` or `by_shard`."""
    design: Design = Design()
    refused: ChunkSet = field(default_factory=ChunkSet)
    """These chunks have a value that no segment can hold."""
    segment_rows: float = inf
    """Segments are kept below this, as writing a larger one has run out of memory."""
    rollups: tuple[ShardedRollup, ...] = ()
    """The most useful comes first."""

    @property
    def all_spans(self) -> list[Span]:
        """These are its own and its rollups'."""
        return [*self.spans, *(span for each in self.rollups for span in each.spans)]

    @cached_property
    def chunks(self) -> ChunkSet:
        return ChunkSet().union(ChunkSet(), *(span.chunks for span in self.spans))

    @cached_property
    def large_keys(self) -> set[int]:
        """The marks of its heavy keys, and of those that a census has found to be outsize."""
        return marks_in(self.sharding.heavy).union(
            *(s.census.outsize for s in self.spans if s.census)
        )

    def serving(self, columns: Iterable[str]) -> list[Span]:
        """Gives the spans that store all these columns."""
        needed = set(columns)
        return [span for span in self.spans if needed <= {column.name for column in span.columns}]

    def segment_ids(self, shard: int) -> list[str]:
        return [self.sharding.segment_id(span.name, shard) for span in self.spans]

    def fact(self, name: str, column: str | None = None) -> npt.NDArray[np.float64] | None:
        """Gives a field of `Facts`, or of a column's `Extent`, by shard. None means not known."""
        label = name if column is None else f"{name} {column}"
        if label not in self.facts.column_names:
            return None
        return np.asarray(self.facts[label].to_numpy(), np.float64)

    def by_shard(self) -> list[Facts]:
        names = [n.removeprefix("low ") for n in self.facts.column_names if n.startswith("low ")]
        return [
            Facts(
                row["rows"],
                row["key_rows"],
                {n: Extent(row[f"low {n}"], row[f"high {n}"], row[f"peak {n}"]) for n in names},
                row["size"],
            )
            for row in self.facts.to_pylist()
        ]

    @cached_property
    def held(self) -> dict[str, list[int]]:
        """By worker, its shards. All jobs share the lists, so never change them."""
        held: dict[str, list[int]] = {}
        for shard, names in enumerate(self.holders):
            for name in names:
                held.setdefault(name, []).append(shard)
        return held

    @cached_property
    def segments(self) -> dict[str, tuple[str, int]]:
        """By the id of each segment, its span's name and its shard."""
        pairs = ((s.name, shard) for s in self.all_spans for shard in s.shards_of(self.sharding))
        return {self.sharding.segment_id(*pair): pair for pair in pairs}
