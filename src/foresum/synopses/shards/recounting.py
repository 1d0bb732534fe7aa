"""Counting shards from the files, to verify a snapshot.

The rows are dealt again and given to DuckDB, so neither a segment nor the loop over it is trusted.
"""

import numpy as np
import pyarrow as pa

from foresum import fold, scan
from foresum.engine import Engine
from foresum.model.codec import ChunkSet, table_from_bytes, table_to_bytes
from foresum.model.messages.tasks import ShardRecount
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.table import Chunk, Layout
from foresum.scan.guard import sparing_excluded_rows
from foresum.scan.pieces import Piece, read_pieces
from foresum.scan.source import ChunkSource
from foresum.synopses.shards.dealing import deal_piece

WAITING_ROWS = 1_000_000
"""So many rows are aggregated at a time."""


def recount(
    engine: Engine,
    source: ChunkSource,
    plan: Plan,
    layout: Layout,
    lookups: dict[str, pa.Table],
    task: ShardRecount,
) -> pa.Table:
    """Gives the state of each batch, in the form that `states_in` reads."""

    class Sieve:
        columns = (*plan.columns, *([task.sharding.key.name] if task.sharding.key else []))

        def __init__(self, chunk: Chunk) -> None:
            self._chunk, self.runs = chunk, list(runs)
            self._waiting = [list[pa.Table]() for _ in task.batches]

        def add(self, piece: Piece) -> None:
            owners = batch_of[deal_piece(task.sharding, self._chunk, piece).shards]
            for batch, tables in enumerate(self._waiting):
                if len(rows := np.flatnonzero(owners == batch)):
                    names = plan.columns
                    tables.append(piece.take(names, rows) if names else pa.table({"_row": rows}))
            if sum(len(table) for tables in self._waiting for table in tables) > WAITING_ROWS:
                self.flush()

        def flush(self) -> None:
            for batch, tables in enumerate(self._waiting):
                if tables:
                    raw = _aggregate(engine, plan, layout, pa.concat_tables(tables), lookups)
                    both = [self.runs[batch], fold.run_of(engine, plan, ChunkSet(), raw)]
                    self.runs[batch] = fold.merge(engine, plan, both)
                    tables.clear()

    def counted_with(chunk: Chunk) -> list[Run]:
        (sieve,) = read_pieces(engine, source, layout, chunk, lambda: [Sieve(chunk)])
        sieve.flush()
        return sieve.runs

    engine.use_time_zone(plan.time_zone)
    batch_of = np.full(task.sharding.count, -1)
    for batch, shards in enumerate(task.batches):
        batch_of[shards.to_array()] = batch
    runs = [fold.empty(engine, plan)] * len(task.batches)
    for chunk in task.chunks:
        runs = counted_with(chunk)
    states = [bytes(table_to_bytes(run.state)) for run in runs]
    return pa.table({"state": pa.array(states, pa.large_binary())})


def states_in(recounted: pa.Table) -> list[pa.Table]:
    return [table_from_bytes(state) for state in recounted["state"].to_pylist()]


@sparing_excluded_rows
def _aggregate(
    engine: Engine, plan: Plan, _: Layout, rows: pa.Table, lookups: dict[str, pa.Table]
) -> pa.Table:
    return scan.aggregate_table(engine, plan, rows, lookups)
