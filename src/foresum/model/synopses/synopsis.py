"""What is learnt once about a table's chunks and shared by all jobs: summaries, samples and views.

There are two independent samples. One ranks chunks and the other estimates them. In each, a row
of weight w is kept at depth d with probability `min(1, rates[d] * w)`. Depths are nested, and
layer d holds just the rows that depth d adds, so a read at depth d covers layers 0 to d.
"""

from collections.abc import Callable, Sequence
from functools import cached_property, reduce
from typing import Literal, NamedTuple, TypeAlias

import pyarrow as pa
from cachetools import LRUCache
from msgspec import Struct, field, json
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.synopses.excerpt import Extremes, KeySample, Use
from foresum.model.synopses.rollup import Demand, Rollup
from foresum.model.synopses.shards import Shards
from foresum.model.table import Chunk, Layout
from foresum.model.tuning import RollupTuning

Sample = Literal["estimate", "rank"]
View: TypeAlias = Rollup | KeySample | Extremes
"""Rows that are derived from each chunk alone, in `layers` layers. See `synopses.kinds`."""


class Recipe(Struct, frozen=True):
    """How rows are weighted. A row's weight is the largest of 1 and all that applies below."""

    seed: int
    scales: dict[str, float]
    """For a numeric or boolean column, `abs(value) / scale`."""
    rates: dict[Sample, list[float]]
    """By depth, rising. Both samples have the same number of depths."""
    boosts: dict[str, dict[str, float]] = {}
    """For a text column, the weight of each rare value."""
    chosen_for: ChunkSet = field(default_factory=ChunkSet)
    """The chunks whose summaries the weights were chosen from."""
    is_provisional: bool = False
    """Whether its samples are thin ones, which serve only until a long build ends."""
    has_blocks: bool = False
    """Whether all its packs have `_block`. Those of 0.5.0 have not."""


MOST_COVERED = 50_000


class Pack(Struct, frozen=True, array_like=True):
    """One layer of a sample or a view, for some chunks.

    A sample's has the columns that the table had when it was written, `_chunk`, `_weight` and
    `_block`.
    """

    id: str
    part: str
    """A `Sample`, or the name of a view."""
    layer: int
    chunks: ChunkSet
    """It may name chunks that have since left the table."""
    rows: int
    size: int
    holders: tuple[str, ...]
    """The first keeps it on disk. The others keep it in memory, fetching it when they must."""
    spans: tuple[ChunkSet, ...] = ()
    """If it is of a merged rollup, the sets of chunks whose rows are added together."""


def _spans_in(packs: list[Pack]) -> int:
    """A pack takes as much memory as about so many."""
    return sum(20 + len(pack.spans) for pack in packs) + 20


class Total(NamedTuple):
    """Of the packs of one part."""

    rows: int
    chunks: ChunkSet


class Synopsis(Struct, frozen=True, dict=True, weakref=True):
    """Stored as in `versions`. A chunk is in just one pack of each part and layer, or in none."""

    summaries: pa.Table
    """A row for each chunk of the table, in its order. Null always means "not known".

    `rows`, `blocks` (parts that can be read alone) and `block_rows` (the most in one block); then
    for column number i of the layout: `min{i}` and `max{i}` (of its type, over values that are
    neither null nor NaN), `nulls{i}`, `nan{i}` (whether it holds one), `values{i}` (a list of all
    distinct non-null values) and `bytes{i}` (its stored size). Any of these may be left out.
    A text file's column of text may have `odd{i}`, a value that is no number.

    Building samples adds `id` (null until the chunk has been read), `mass{i}` (the sum of the
    finite magnitudes), `wild{i}` (how many are NaN or infinite) and, for text, `counts{i}` (the
    rows with each of `values{i}`). It also adds those that `field_summary` names, and
    `is_disproved` (whether the rows of some row group contradict its statistics). A text or a list
    has `longest{i}`, in bytes or items. JSON has `numbers{i}`, which lists for each key its
    `json_mark`, and then about the least and the greatest number under it.
    """
    recipe: Recipe | None = None
    packs: list[Pack] = []
    format: int = 1
    views: dict[str, View] = {}
    """By name, the most useful first."""
    ranged: dict[str, float] | None = None
    """The columns that rollups keep by bucket, each with a typical chunk's span. None if the table
    is to have no rollups."""
    chosen_at: int = 0
    """The table's bytes when its views were chosen."""
    edition: int = 0
    """The `table.READER_EDITION` that read the files for it."""
    forebears: tuple[str, ...] = ()
    """The `Demand.table` of earlier versions, which had fewer or narrower columns."""
    shards: Shards | None = None
    """The generation that jobs read. It has at least one span."""
    next_shards: Shards | None = None
    """A generation that is being built. It replaces the other once it has as many chunks."""
    unsharded_at: int = 0
    """The table's bytes when it was last found that no shards would fit their budget."""
    thin: tuple[Shards, ...] = ()
    """Each has a small share of one id that jobs may join on. Only early answers read them."""

    @property
    def generations(self) -> list[Shards]:
        return [each for each in (self.shards, self.next_shards, *self.thin) if each]

    def with_generations(self, change: Callable[[Shards], Shards]) -> "Synopsis":
        shards, coming = (each and change(each) for each in (self.shards, self.next_shards))
        return replace(self, shards=shards, next_shards=coming, thin=tuple(map(change, self.thin)))

    @cached_property
    def covers(self) -> LRUCache[bytes, list[Pack]]:
        """Of its rollups, as `rollups.access` finds them. It is bounded by their spans."""
        return LRUCache(MOST_COVERED, lambda packs: min(MOST_COVERED, _spans_in(packs)))

    def packs_of(self, part: str) -> list[Pack]:
        """All jobs share the list: never change it."""
        return self.parts.get(part, [])

    @cached_property
    def parts(self) -> dict[str, list[Pack]]:
        parts: dict[str, list[Pack]] = {}
        for pack in self.packs:
            parts.setdefault(pack.part, []).append(pack)
        return parts

    @cached_property
    def totals(self) -> dict[str, Total]:
        """By view. A large table has thousands of packs, and each job weighs all its rollups."""
        return {
            name: Total(sum(p.rows for p in packs), ChunkSet().union(*(p.chunks for p in packs)))
            for name, packs in zip(self.views, map(self.packs_of, self.views), strict=True)
        }

    @property
    def has_rollups(self) -> bool:
        return any(isinstance(view, Rollup) for view in self.views.values())


class Choice(Struct, frozen=True):
    """What a table's views are chosen from."""

    layout: Layout
    chunks: list[Chunk]
    """A few to try them on, which the chooser can read."""
    size: int
    rows: int
    """These two are of the whole table."""
    seed: int
    ranged: dict[str, float] | None
    demands: list[Demand]
    views: list[tuple[View, int]]
    """The present ones, with their bytes."""
    uses: list[Use] = []
    tuning: RollupTuning = RollupTuning()


MARK_FACTOR, MARK_MODULUS = 1_000_003, 1 << 32


def json_mark(key: str) -> int:
    """What stands for a key of a JSON object in `Synopsis.summaries`, as a key may be a value."""
    return reduce(lambda mark, byte: mark * MARK_FACTOR + byte, key.encode(), 0) % MARK_MODULUS


def field_summary(end: str, column: int, path: Sequence[str]) -> str:
    """The name in `Synopsis.summaries` of the `min` or `max` of a number inside a struct.

    It is a double: NaN if that is the greatest, and 0 where the field has no value.
    """
    return f"{end}{column}_{json.encode([name.lower() for name in path]).hex()}"
