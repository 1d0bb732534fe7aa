"""Drawing both samples from one chunk.

For each sample, a row gets a uniform number u by hashing its place in the chunk with a key made of
the seed, the chunk and the sample. Its priority is u / weight, and it is kept at any rate above its
priority. So depths nest, a rate can be lowered after the draw, and a draw can be repeated.
"""

import re
from hashlib import blake2b
from typing import get_args

import numpy as np
import pyarrow as pa
from msgspec import Struct

from foresum.engine import Engine, quote
from foresum.model.synopsis import Recipe, Sample
from foresum.model.table import Chunk, Column, Layout
from foresum.samples.packfile import write_pack
from foresum.samples.weights import STEP, Floats, round_up, weight_sql
from foresum.scan.source import ChunkSource

SAMPLES: tuple[Sample, ...] = get_args(Sample)
RATES: Floats = 2.0 ** (np.arange(-68, 1) / 2)
"""A profile holds the number of rows that a sample is expected to have at each of these rates."""
_STORED_AS_TEXT = re.compile(r"\b(INTERVAL|TIME WITH TIME ZONE|U?HUGEINT|BIT)\b")
"""These types do not come back the same from Arrow and Parquet."""


class Trial(Struct, frozen=True):
    profile: list[float]
    rows: int
    size: int
    """The bytes that so many rows add to a pack."""
    overhead: int
    """The bytes of a pack with next to no rows."""


def draw(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, recipe: Recipe
) -> pa.Table:
    """The rows that either sample may keep at its deepest rate, in the chunk's order.

    They have `_chunk`, `_weight`, and their priorities as `_estimate` and `_rank`.
    """
    uniforms = ", ".join(
        f"hash(xor(_place, {_key(recipe.seed, chunk.id, s)}::UBIGINT)) * {2.0**-64!r} AS _{s}"
        for s in SAMPLES
    )
    may_keep = " OR ".join(
        f"_{s} <= _weight * '{recipe.rates[s][-1] * STEP!r}'::DOUBLE" for s in SAMPLES
    )
    stored = ", ".join(_storable(column) for column in layout.columns)
    with source.open(engine, layout, [chunk], [column.name for column in layout.columns]) as rows:
        drawn = engine.query(
            f"""SELECT {stored}, _chunk, _weight, _estimate, _rank FROM (
                SELECT * EXCLUDE (_place), {weight_sql(recipe)} AS _weight, {uniforms}
                FROM (SELECT *, (row_number() OVER ())::UBIGINT AS _place FROM {rows.sql} AS t)
            ) WHERE {may_keep}""",
            **rows.tables,
        )
    columns = dict(zip(drawn.column_names, drawn.columns, strict=True))
    weights = round_up(drawn["_weight"].to_numpy())
    columns["_weight"] = weights.astype(np.float32)
    columns |= {f"_{s}": drawn[f"_{s}"].to_numpy() / weights for s in SAMPLES}
    return pa.table(columns)


def _storable(column: Column) -> str:
    name = quote(column.name)
    return f"{name}::VARCHAR AS {name}" if _STORED_AS_TEXT.search(column.type) else name


def _key(seed: int, chunk: int, sample: Sample) -> int:
    return int.from_bytes(blake2b(f"{seed} {chunk} {sample}".encode(), digest_size=8).digest())


def between(drawn: pa.Table, sample: str, low: float, high: float) -> pa.Table:
    """The rows that `sample` keeps at rate `high` but not at rate `low`, as a pack holds them."""
    return drawn.drop_columns([f"_{s}" for s in SAMPLES]).filter(
        is_between(drawn, sample, low, high)
    )


def is_between(drawn: pa.Table, sample: str, low: float, high: float) -> pa.Array:
    priority = drawn[f"_{sample}"].to_numpy()
    return pa.array((low <= priority) & (priority < high))


def profile(drawn: pa.Table, recipe: Recipe) -> list[float]:
    """The chunk's profile. Rates are chosen from it, so it looks only at the ranking sample."""
    rate = recipe.rates["rank"][-1]
    kept = drawn["_weight"].to_numpy().astype(np.float64)[drawn["_rank"].to_numpy() < rate]
    weights, counts = np.unique(kept, return_counts=True)
    rows = counts / np.minimum(1, rate * weights)
    expected: list[float] = (np.minimum(1, np.outer(RATES, weights)) * rows).sum(axis=1).tolist()
    return expected


def try_out(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, recipe: Recipe
) -> Trial:
    """Draw and pack a chunk's ranking sample, only to measure it."""
    drawn = draw(engine, source, layout, chunk, recipe)
    rows = between(drawn, "rank", 0, recipe.rates["rank"][-1])
    overhead, size = len(write_pack(layout, rows[:1])), len(write_pack(layout, rows))
    return Trial(profile(drawn, recipe), len(rows), size - overhead, overhead)
