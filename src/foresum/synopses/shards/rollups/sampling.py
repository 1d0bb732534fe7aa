"""The rows on which sharded rollups are sized: what one worker's shards have of a few blocks.

A shard is an even sample of every chunk. A worker's own files would not do, as they lie days apart.
"""

from math import ceil
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.errors import NotFound
from foresum.model.synopses.shards import Span
from foresum.synopses.rollups.building import bucket_key
from foresum.synopses.samples.store import SUFFIX
from foresum.synopses.shards import segments
from foresum.synopses.shards.building.calls import RollupLesson

MOST_ROWS, MOST_CELLS = 3_000_000, 48_000_000


class Sample(NamedTuple):
    rows: pa.Table
    whole: int
    """Its blocks have so many rows in all the shards."""
    names: set[str]
    """It has these of the table's columns."""
    blocks: dict[int, str]
    chunks: dict[int, str]
    """By width, these two give SQL for the buckets of each block, and of each chunk."""


def draw(engine: Engine, folder: Path, lesson: RollupLesson) -> Sample:
    """Raises `NotFound` if the folder has none of the shards."""

    def path(span: Span, shard: int) -> Path:
        return folder / f"{sharding.segment_id(span.name, shard)}{SUFFIX}"

    sharding, spans, chunks, whole = lesson.sharding, lesson.spans, ChunkSet(), 0
    own = [n for n in range(sharding.count) if all(path(span, n).exists() for span in spans)]
    if not own:
        raise NotFound("this worker has no shard to size rollups on")
    columns = [c for c in spans[0].columns if c != sharding.key]
    columns = [c for c in columns if all(c in span.columns for span in spans)]
    most = min(MOST_ROWS, MOST_CELLS / (len(columns) + 1))
    for block, rows in lesson.sample:
        if whole * len(own) < most * sharding.count / 2:
            chunks, whole = chunks | block, whole + rows
    parts = [
        segments.read(engine, path(span, shard), columns, chunks & span.chunks)
        for shard in own[: ceil(most * sharding.count / max(whole, 1))]
        for span in spans
        if chunks.intersect(span.chunks)
    ]
    return sample_of(pa.concat_tables(parts), whole, lesson)


def sample_of(rows: pa.Table, whole: int, lesson: RollupLesson) -> Sample:
    """The rows have `_chunk`."""
    names, ids, blocks, chunks = set(rows.column_names), rows["_chunk"].to_numpy(), {}, {}
    for width, own in lesson.blocks.items():
        members = np.concatenate([block.to_array() for block in own])
        labels, order = np.repeat(np.arange(len(own)), list(map(len, own))), members.argsort()
        label = labels[order].astype(np.int32).take(members[order].searchsorted(ids))
        rows = rows.append_column(f"_block {width}", [label])
        time = lesson.time if lesson.time and lesson.time.name in names else None
        bucket = bucket_key(time, width).sql if time else "0"
        blocks[width], chunks[width] = f'(t."_block {width}", {bucket})', f"(t._chunk, {bucket})"
    return Sample(rows, whole, names, blocks, chunks)
