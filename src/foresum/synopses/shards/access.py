"""What shards offer a job: the chunks whose spans have its columns, unless files are cheaper.

A read of shards calls every holder, however few chunks it wants. So a few chunks, such as those at
a window's edges, are read from their files.
"""

from typing import NamedTuple

import numpy as np

from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.shards import Shards, Span
from foresum.model.shortcuts import PRUNING
from foresum.model.table import BYTE_SECONDS, OPENING_BYTES
from foresum.model.tasks import ShardRead
from foresum.synopses.bids import Inquiry

SHARDS = PRUNING._replace(name="shards")
"""Rows come in another order, on which no aggregate depends."""


class ShardPath(NamedTuple):
    """A job counts some of its chunks by reading every shard."""

    chunks: ChunkSet
    read: ShardRead
    """The task names no shard, and has the `size` and `rows` of one. It also lists pruned chunks,
    as they add nothing, and to mask them would cost a column."""
    cpu: float
    """The seconds of a full core that one shard should take."""
    files_cpu: float
    """The same, for scanning all the chunks' files instead."""


def choose(inquiry: Inquiry, wanted: ChunkSet) -> tuple[ShardPath | None, str]:
    """Gives the way to count some of `wanted` from shards, and the reason why not all are."""
    plan, shards = inquiry.plan, inquiry.synopsis.shards
    if shards is None:
        return None, "" if inquiry.synopsis.ranged is None else "the table has no shards yet"
    if not SHARDS.applies_to(plan) or plan.listing:
        return None, "shards are turned off, or not known to be safe for this query"
    spans = [s for s in shards.serving(plan.columns) if s.chunks.intersect(wanted)]
    chunks, limit = wanted & ChunkSet().union(ChunkSet(), *(span.chunks for span in spans)), ""
    if rest := wanted - chunks:
        lean = [span.columns for span in shards.spans if span.chunks.intersect(rest)]
        lacking = {n for own in lean for n in set(plan.columns) - {column.name for column in own}}
        limit = "some chunks are not in the shards yet"
        limit = f"the shards lack {', '.join(sorted(lacking))}" if lacking else limit
    if not chunks:
        return None, limit
    path = _path(inquiry, shards, spans, chunks)
    calls = max(0, min(len(shards.held), shards.sharding.count) - len(chunks))
    if calls * costs.SHARD_CALL_CPU > path.files_cpu:
        return None, f"{len(chunks):,} files cost less than a call to every holder of shards"
    return path, limit


def _path(inquiry: Inquiry, shards: Shards, spans: list[Span], chunks: ChunkSet) -> ShardPath:
    plan, table, sharding = inquiry.plan, inquiry.table, shards.sharding
    rows = size = 0.0
    for span in spans:
        share = span.chunks.intersection_cardinality(chunks) / len(span.chunks) / sharding.count
        stored = table.layout.share([column.name for column in span.columns])
        rows += share * span.rows
        size += share * span.size * table.layout.share(plan.columns) / (stored or 1.0)
    is_alone = len(chunks) + len(inquiry.pruned) == len(table.chunks)
    key = sharding.key.name if sharding.key and is_alone and plan.counts_distinct else ""
    names = tuple(span.name for span in spans)
    listed = chunks.union(*(span.chunks & inquiry.pruned for span in spans))
    read = ShardRead(sharding.name, names, listed, sole_key=key, size=int(size), rows=int(rows))
    sizes = table.sizes[np.searchsorted(table.ids, chunks.to_array())]
    files = (float(sizes.sum()) + len(chunks) * OPENING_BYTES) * BYTE_SECONDS
    files *= costs.DISTINCT_SCANS if plan.counts_distinct else 1
    cpu = len(spans) * costs.SEGMENT_CPU + rows * costs.SHARD_ROW_CPU
    return ShardPath(chunks, read, cpu, files)
