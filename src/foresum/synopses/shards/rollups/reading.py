"""Counting shards for a job that takes some chunks from a sharded rollup, and others from rows."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import pyarrow as pa

from foresum import fold
from foresum.engine import Engine
from foresum.fold.runs import combined, state_of
from foresum.fold.sections import padded
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import ShardedTotals, ShardRead
from foresum.model.plan import Plan
from foresum.model.table import Layout
from foresum.synopses.rollups.layout import STATE
from foresum.synopses.rollups.reading import Rewrite
from foresum.synopses.shards.segments import Meter, Query, ShardScan, shelf_of


def rewritten(plan: Plan, totals: ShardedTotals) -> tuple[Rewrite, Plan, Layout]:
    """Gives how the plan's state comes from the rollup, and what to ask of its segments."""
    names = tuple(column.name for column in totals.columns)
    stored = [name.removeprefix(STATE) for name in names if name.startswith(STATE)]
    rewrite = Rewrite(plan, totals.derivations, stored)
    return rewrite, rewrite.plan(names), Layout("parquet", totals.columns)


class TotalsScan:
    """It is used as a `ShardScan` is, and gives the same state as one of all the rows would."""

    def __init__(
        self,
        engine: Engine,
        folder: Path,
        room: int,
        task: ShardRead,
        query: Query,
        shards: Sequence[int],
        meter: Meter,
    ) -> None:
        """`query` is for the task's own spans, which have the rows at a window's edges."""
        totals = task.totals
        assert totals
        self._engine, self._plan = engine, query.plan
        self._rewrite, self._asked, layout = rewritten(query.plan, totals)
        own = Query(self._asked, layout, (), ChunkSet(), totals.program, query.lookups)
        self._shelves = [shelf_of(engine, folder, task.generation, room, totals.name)]
        self._shelves += [shelf_of(engine, folder, task.generation, room)] if query.spans else []
        self._totals = [
            (homes, ShardScan(engine, self._shelves[0], asked, list(homes), meter))
            for span in totals.spans
            if (homes := span.shards & ChunkSet(shards))
            for asked in [own._replace(spans=(span.name,), chunks=span.chunks)]
        ]
        self._edges = [ShardScan(engine, each, query, shards, meter) for each in self._shelves[1:]]
        self._scans = [scan for _, scan in self._totals] + self._edges

    @property
    def is_compiled(self) -> bool:
        return all(scan.is_compiled for scan in self._scans)

    def pieces(self, shards: Sequence[int]) -> Iterator[pa.Table]:
        for homes, scan in self._totals:
            for piece in filter(len, scan.pieces([shard for shard in shards if shard in homes])):
                yield self._rewrite.state(state_of(self._asked, piece))
        for scan in self._edges:
            yield from (scan.gather([piece]) for piece in filter(len, scan.pieces(shards)))

    def gather(self, pieces: list[pa.Table]) -> pa.Table:
        blank = fold.empty(self._engine, self._plan).state
        if len(pieces) == 1 and not self._edges and self.is_compiled:
            return pieces[0]
        states = [padded(piece, blank) for piece in pieces]
        return combined(self._engine, self._plan, states) if states else blank
