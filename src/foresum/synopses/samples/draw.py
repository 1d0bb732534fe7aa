"""Drawing both samples from one chunk.

For each sample, a row gets a uniform number u by hashing its place in the chunk with a key made of
the seed, the chunk and the sample. Its priority is u / weight, and it is kept at any rate above its
priority. So depths nest, a rate can be lowered after the draw, and a draw can be repeated.

A draw has two steps. A `Sieve` takes the rows that a recipe may keep, each with its u, and `refine`
weighs them. The sieve may use a more generous recipe than the final one: see `candidates`.
"""

from collections.abc import Callable
from functools import partial
from hashlib import blake2b
from typing import get_args

import numpy as np
import pyarrow as pa
from msgspec import Struct

from foresum.engine import Engine
from foresum.model.synopses.synopsis import Recipe, Sample
from foresum.model.table import Chunk, Layout
from foresum.native import Flags, Int64s, compiled
from foresum.scan.pieces import Entries, Piece, read_pieces
from foresum.scan.source import ChunkSource
from foresum.synopses.samples.packfile import BLOCK, UNDIVIDED_BYTES, write_pack
from foresum.synopses.samples.weights import STEP, Floats, round_up, weigh

SAMPLES: tuple[Sample, ...] = get_args(Sample)
RATES: Floats = 2.0 ** (np.arange(-68, 1) / 2)
"""A profile holds the number of rows that a sample is expected to have at each of these rates."""
_MIXER, _HALF = np.uint64(0xD6E8FEB86659FD93), np.uint64(32)


class Trial(Struct, frozen=True):
    profile: list[float]
    rows: int
    size: int
    """The bytes that so many rows add to a pack."""
    overhead: int
    """The bytes of a pack with next to no rows."""


class Sieve:
    """Gives `keep` the rows of each piece that the recipe may draw, with u as `_{sample}`."""

    def __init__(
        self, layout: Layout, chunk: Chunk, recipe: Recipe, keep: Callable[[pa.Table], object]
    ) -> None:
        self.columns = [column.name for column in layout.columns]
        self._chunk, self._recipe, self._keep = chunk, recipe, keep

    def add(self, piece: Piece) -> None:
        recipe, is_kept, seeds = self._recipe, np.zeros(piece.count, bool), {}
        weights = weigh(recipe, piece.count, piece.entries)
        places = piece.places() + np.uint64(1)
        for sample in SAMPLES:
            seeds[sample] = places ^ piece.for_rows(self._chunk, partial(_key, recipe.seed, sample))
            limit = np.array([recipe.rates[sample][-1] * STEP * 2.0**63])
            _mark_kept(seeds[sample].view(np.int64), weights, limit, is_kept)
        rows = np.flatnonzero(is_kept)
        table = piece.take(self.columns, rows)
        table = table.append_column("_chunk", pa.array(piece.owners(self._chunk, rows)))
        is_divided = self._chunk.size > UNDIVIDED_BYTES
        blocks = piece.blocks(rows) if is_divided else np.zeros(len(rows), np.uint32)
        table = table.append_column(BLOCK, pa.array(blocks))
        for sample in SAMPLES:
            table = table.append_column(f"_{sample}", pa.array(mix(seeds[sample][rows]) * 2.0**-64))
        self._keep(table)


@compiled
def _mark_kept(seeds: Int64s, weights: Floats, limit: Floats, is_kept: Flags) -> None:
    """Hashes as `mix` does, and marks each row whose hash, halved, is within its weighted limit."""
    for i in range(len(seeds)):
        number = np.uint64(seeds[i])
        for _ in range(2):
            number = (number ^ number >> _HALF) * _MIXER
        is_kept[i] |= np.int64((number ^ number >> _HALF) >> np.uint64(1)) <= weights[i] * limit[0]


def refine(sieved: pa.Table, recipe: Recipe) -> pa.Table:
    """The rows that either sample keeps at its deepest rate.

    They have `_chunk`, `_block`, `_weight`, and their priorities as `_estimate` and `_rank`.
    """
    weights = round_up(weigh(recipe, len(sieved), lambda name: Entries(sieved[name])))
    columns = dict(zip(sieved.column_names, sieved.columns, strict=True))
    priorities = {s: columns.pop(f"_{s}").to_numpy() / weights for s in SAMPLES}
    columns["_weight"] = weights.astype(np.float32)
    columns |= {f"_{s}": priorities[s] for s in SAMPLES}
    is_kept = np.logical_or(*(priorities[s] < recipe.rates[s][-1] for s in SAMPLES))
    return pa.table(columns).filter(is_kept)


def draw(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, recipe: Recipe
) -> pa.Table:
    """As `refine` gives them, in the chunk's order."""
    parts: list[pa.Table] = []

    def begin() -> list[Sieve]:
        parts.clear()
        return [Sieve(layout, chunk, recipe, lambda t: parts.append(refine(t, recipe)))]

    read_pieces(engine, source, layout, chunk, begin)
    return pa.concat_tables(parts)


def mix(numbers: np.ndarray) -> np.ndarray:
    """In place, as DuckDB hashes integers. Stored samples were drawn by it, so it must stay."""
    for _ in range(2):
        numbers ^= numbers >> _HALF
        numbers *= _MIXER
    numbers ^= numbers >> _HALF
    return numbers


def _key(seed: int, sample: Sample, chunk: Chunk) -> np.uint64:
    digest = blake2b(f"{seed} {chunk.id} {sample}".encode(), digest_size=8).digest()
    return np.uint64(int.from_bytes(digest))


def between(drawn: pa.Table, sample: str, low: float, high: float) -> pa.Table:
    """The rows that `sample` keeps at rate `high` but not at rate `low`, as a pack holds them."""
    return drawn.drop_columns([f"_{s}" for s in SAMPLES]).filter(
        is_between(drawn, sample, low, high)
    )


def is_between(drawn: pa.Table, sample: str, low: float, high: float) -> np.ndarray:
    priority = drawn[f"_{sample}"].to_numpy()
    is_within: np.ndarray = (low <= priority) & (priority < high)
    return is_within


def profile(drawn: pa.Table, recipe: Recipe) -> list[float]:
    """The chunk's profile. Rates are chosen from it, so it looks only at the ranking sample."""
    rate = recipe.rates["rank"][-1]
    kept = drawn["_weight"].to_numpy().astype(np.float64)[drawn["_rank"].to_numpy() < rate]
    weights, counts = np.unique(kept, return_counts=True)
    rows = counts / np.minimum(1, rate * weights)
    expected: list[float] = (np.minimum(1, np.outer(RATES, weights)) * rows).sum(axis=1).tolist()
    return expected


def profiles(drawn: pa.Table, recipe: Recipe, chunks: list[Chunk]) -> list[list[float]]:
    """Of each of the chunks that were drawn together."""
    ranking = drawn.select(["_chunk", "_weight", "_rank"]).sort_by("_chunk")
    owners, ids = ranking["_chunk"].to_numpy(), [chunk.id for chunk in chunks]
    ends = zip(owners.searchsorted(ids), owners.searchsorted(ids, "right"), strict=True)
    return [profile(ranking[start:end], recipe) for start, end in ends]


def try_out(layout: Layout, drawn: pa.Table, recipe: Recipe) -> Trial:
    """Pack a chunk's ranking sample, only to measure it."""
    rows = between(drawn, "rank", 0, recipe.rates["rank"][-1])
    overhead, size = len(write_pack(layout, rows[:1])), len(write_pack(layout, rows))
    return Trial(profile(drawn, recipe), len(rows), size - overhead, overhead)
