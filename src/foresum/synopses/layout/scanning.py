"""A scan's runs from blocks: the same, bit for bit, as from the chunks' files.

The job's whole filter is applied to the rows of its leaves, by the kernel or else by DuckDB.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import pyarrow as pa

from foresum import fold
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.layout import block_id
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.table import Chunk, Layout
from foresum.scan import query
from foresum.scan.guard import sparing_excluded_rows
from foresum.scan.kernel import Kernel, list_batches
from foresum.synopses.layout.blockfile import Block, Damaged
from foresum.synopses.layout.reading import LeafRows
from foresum.synopses.samples.store import SUFFIX

T = TypeVar("T")

TABLE_ROWS = 1_000_000
"""DuckDB is given so many at a time."""


def from_blocks(
    folder: Path,
    layout: str,
    chunks: Sequence[Chunk],
    cells: ChunkSet,
    read: Callable[[LeafRows], T],
    bands: int | None = None,
) -> tuple[T | None, int]:
    """What `read` makes of the sound blocks in a pack store's folder, and the bytes that it read.

    A damaged block is removed, so that it is built again.
    """
    blocks = []
    for chunk in chunks:
        path = folder / f"{block_id(layout, chunk.id)}{SUFFIX}"
        try:
            blocks.append(Block(path, chunk.fingerprint))
        except Damaged:
            _remove(path)
    while blocks:
        try:
            return read(rows := LeafRows(blocks, cells, bands)), rows.bytes_read
        except Damaged as error:
            if all(block.path != error.path for block in blocks):
                raise  # `read` has other blocks too
            _remove(error.path)
            blocks = [block for block in blocks if block.path != error.path]
    return None, 0


def _remove(path: Path) -> None:
    with suppress(OSError):
        path.unlink()


def aggregate(
    engine: Engine,
    plans: Sequence[Plan],
    layout: Layout,
    rows: LeafRows,
    lookups: dict[str, pa.Table],
    may_stop: bool = False,
) -> list[Run]:
    """For each of the plans, which share a `fuse_key` if they are several. Raises `Damaged`."""
    kernel = Kernel(engine, plans, layout, may_stop)
    raws = kernel.finish(rows.batches(kernel.texts))

    def run(plan: Plan, raw: pa.Table | None) -> Run:
        if raw is not None:
            return fold.run_of(engine, plan, rows.chunks, raw)
        columns = [column for column in layout.columns if column.name in plan.columns]
        parts = [
            fold.run_of(engine, plan, ChunkSet(), _by_duckdb(engine, plan, layout, table, lookups))
            for table in rows.tables(engine, columns, TABLE_ROWS)
        ]
        return Run(rows.chunks, (fold.merge(engine, plan, parts) if parts[1:] else parts[0]).state)

    return [run(plan, raws.pop(0)) for plan in plans]


def listed(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    rows: LeafRows,
    lookups: dict[str, pa.Table],
    by_kernel: bool,
) -> Iterator[pa.Table]:
    """The raw table in pieces that are not grouped. The kernel may raise `Unsupported` halfway."""
    columns = [column for column in layout.columns if column.name in plan.columns]
    return (by_kernel and list_batches(engine, plan, layout, rows.batches)) or (
        piece
        for table in rows.tables(engine, columns, TABLE_ROWS)
        for piece in query.list_table(engine, plan, table, lookups, TABLE_ROWS)
    )


@sparing_excluded_rows
def _by_duckdb(
    engine: Engine, plan: Plan, _: Layout, table: pa.Table, lookups: dict[str, pa.Table]
) -> pa.Table:
    return query.aggregate_table(engine, plan, table, lookups)
