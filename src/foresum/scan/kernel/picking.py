"""The rows of a few row groups that pass a filter, for DuckDB to do the rest with.

DuckDB takes several times as long as the kernel to open a file and filter its rows, and few pass.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.plan import Plan
from foresum.model.table import Chunk, Layout
from foresum.scan import decode
from foresum.scan.decode import ParquetChunk, Unsupported, to_arrow
from foresum.scan.decode.file import BATCH_ROWS, TEXT_BYTES
from foresum.scan.kernel.program import SCANS_OFF, programs_of
from foresum.scan.kernel.rows import Rows, batch_of
from foresum.scan.source import ChunkSource, has_row_groups
from foresum.tables.stores import s3

MOST_ROWS = 1_000_000
"""That pass, in one chunk."""


def pick_rows(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    chunk: Chunk,
    source: ChunkSource,
    choose: Callable[[int], Sequence[int]],
) -> list[pa.Table] | None:
    """The plan's columns, `_chunk` and `_block`, or None if DuckDB must read the chunk.

    It must read an object too, as the decoder would fetch whole columns.
    """
    is_local = not s3.is_url(chunk.path) and has_row_groups(layout, chunk)
    if not (is_local and decode.can_read(layout, chunk, plan.columns)):
        return None
    cache, found = programs_of(engine), list[pa.Table]()
    if not (program := cache.find([plan], layout)[0]):
        return None
    kinds = {column.name: column.type for column in layout.columns if column.name in plan.columns}
    types = {name: decode.arrow_type(engine, kind, plan.time_zone) for name, kind in kinds.items()}
    with suppress(Unsupported):
        with decode.open_chunk(source, layout, chunk, plan.columns, cache.texts) as file:
            sizes = (layout.share([name]) for name, kind in kinds.items() if kind == "VARCHAR")
            if max(sizes, default=0) * chunk.size > TEXT_BYTES * sum(file.rows):
                raise Unsupported("texts that hardly repeat")
            for groups in _batches(file, choose(len(file.rows))):
                if not (rows := Rows(batch_of(file, groups)).meeting(program.conditions)):
                    continue
                if rows.count + sum(map(len, found)) > MOST_ROWS:
                    raise Unsupported("too many rows to hold")
                ends = np.cumsum([file.rows[number] for number in groups])
                own = {n: to_arrow(rows.column(n), kind, cache.texts) for n, kind in types.items()}
                own["_chunk"] = np.full(rows.count, chunk.id, np.uint32)
                own["_block"] = np.array(groups, np.uint32)[ends.searchsorted(rows.places, "right")]
                found.append(pa.table(own))
        return found
    program.scans_off = SCANS_OFF
    return None


def _batches(file: ParquetChunk, chosen: Sequence[int]) -> Iterator[list[int]]:
    groups = [number for number in sorted(chosen) if file.rows[number]]
    length = max(1, BATCH_ROWS // max((file.rows[number] for number in groups), default=1))
    return (groups[start : start + length] for start in range(0, len(groups), length))
