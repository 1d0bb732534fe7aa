"""What executors work out for a stage that lists rows: which chunks to try, and which to spare."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum import fold
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Held
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.planner.inputs import Source
from foresum.sql.pruning.listing import Contest

GROWTH = 4
"""So many times the chunks that are counted may be wanted."""
OFFSET_BYTES = 4
"""The least that a text or a list takes."""


class Lineup(NamedTuple):
    chunks: list[int]
    """Those that may give a row of the answer, the likeliest first."""
    first_wave: int
    least_bytes: int = 0
    """Of the rows, where the summaries tell how many there are."""


def line_up(engine: Engine, source: Source, plan: Plan, pruned: ChunkSet) -> Lineup:
    assert plan.listing
    table, most = source.table, plan.listing.most
    rows = np.nan_to_num(np.asarray(table.summaries["rows"], np.float64))
    is_whole = not (plan.filter or plan.joins)
    count = min(rows.sum(), np.inf if most is None else most) if is_whole else 0
    size = int(count * sum(map(_width, fold.empty(engine, plan).state.schema.types[:-1])))
    if most is None:
        return Lineup(chunks := list(table.everything - pruned), len(chunks), size)
    order = _contest(engine, source, plan).likeliest_first() if most else []
    chunks = [chunk for chunk in order if chunk not in pruned]
    fewest = 1 + np.searchsorted(np.cumsum(rows[np.searchsorted(table.ids, chunks)]), most)
    return Lineup(chunks, int(fewest) * (1 if is_whole else GROWTH), size)


def judge(
    engine: Engine, source: Source, plan: Plan, runs: list[Run], held: list[Held]
) -> tuple[Run, ChunkSet]:
    """The runs as one, and the chunks that are outranked."""
    run = fold.merge(engine, plan, runs)
    return run, _contest(engine, source, plan).outranked(run.state, held)


def _contest(engine: Engine, source: Source, plan: Plan) -> Contest:
    return Contest(engine, plan, source.table, (source.synopsis or source.table).summaries)


def _width(kind: pa.DataType) -> float:
    return float(kind.bit_width / 8) if pa.types.is_primitive(kind) else OFFSET_BYTES
