"""Large state: cut by a hash into partitions, each finished by itself into a small digest.

What a digest holds depends on the plan alone.

- Where a group can span partitions (no keys, grouping sets, or a COUNT(DISTINCT) spread by its
  values) it is the partition's totals, which the planner combines.
- Where rows need no other row, the partition's answer goes out as pages. The digest keeps back
  the rows that could be headline rows, with their sizes and the partition's total of each.
- Otherwise it is the groups that pass HAVING and could make the LIMIT.
"""

from itertools import pairwise

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.answer import (
    Lookups,
    answer_of,
    headline,
    most_headlines,
    order_sql,
    select_sql,
    size_columns,
    sizes_of,
    sizes_sql,
    typed_groups,
)
from foresum.fold.cutting import (
    Heap,
    arrange,
    groups_span_partitions,
    merge_partition,
    morsels,
    partition_hash,
)
from foresum.fold.rollup import combine_totals, roll_up
from foresum.fold.runs import state_of
from foresum.fold.state import stack
from foresum.fold.thinning import thin
from foresum.fold.values import groups_of
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, Run
from foresum.model.table import Chunk, Layout
from foresum.model.tasks import Reduced
from foresum.scan.query import list_rows
from foresum.scan.source import ChunkSource

_MOST_UNGROUPED_BYTES = 384 << 20


def split(engine: Engine, plan: Plan, run: Run, partitions: int) -> list[Run]:
    """The run's partitions. Each is labelled with all of its chunks."""
    state, ends = arrange(engine, plan, run.state, partition_hash(plan), partitions)
    return [Run(run.chunks, state[start:end]) for start, end in pairwise(ends)]


def join(states: list[pa.Table]) -> pa.Table:
    """Several partitions of one run, as one."""
    return states[0] if len(states) == 1 else stack(states).combine_chunks()


def scan_split(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    chunks: list[Chunk],
    lookups: Lookups,
    source: ChunkSource,
    partitions: int,
) -> list[Run]:
    """What scanning, `run_of` and `split` would give, but quicker where groups are very many.

    The rows are cut first and grouped afterwards. It stops at the chunk that fills its memory, so
    the runs may be of only the first few.
    """
    heap, done = Heap(engine, plan, partition_hash(plan), partitions), []
    for chunk in chunks:
        for raw in morsels(list_rows(engine, plan, layout, chunk, lookups, source)):
            heap.add(state_of(plan, raw))
        done.append(chunk.id)
        if heap.size > _MOST_UNGROUPED_BYTES:
            break
    ids = ChunkSet(done)
    return [Run(ids, state) for state in heap.partitions()]


def finish_partition(
    engine: Engine, plan: Plan, runs: list[Run]
) -> tuple[pa.Table, pa.Table | None]:
    """One partition's digest, and any rows of the answer that the digest leaves out."""
    totals = roll_up(engine, plan, merge_partition(engine, plan, thin(engine, plan, runs)).state)
    if groups_span_partitions(plan):
        return totals, None
    engine.use_time_zone(plan.time_zone)
    if _is_paged(plan):
        return _page(engine, plan, groups_of(plan, totals, is_transient=True))
    return groups_of(plan, _contenders(engine, plan, totals)), None


def finish_digests(
    engine: Engine,
    plan: Plan,
    parts: list[Reduced],
    request: Request,
    lookups: Lookups | None = None,
) -> Answer:
    """The exact answer, from every partition's outcome."""
    digests = [part.digest for part in parts]
    if groups_span_partitions(plan):
        groups = groups_of(plan, combine_totals(engine, plan, digests))
        return answer_of(engine, plan, groups, request, lookups)
    rows = pa.concat_tables(digests)
    if not _is_paged(plan):
        return answer_of(engine, plan, rows, request, lookups)
    measures = range(len(size_columns(plan)))
    sizes = sizes_of(rows.select([f"size{m}" for m in measures]))
    totals = sizes_of(rows.select([f"total{m}" for m in measures])).sum(axis=0)
    return Answer(
        rows.select(range(len(plan.outputs))),
        headline(sizes, plan, request, totals).tolist(),
        ready=True,
        pages=[page for part in parts for page in part.pages],
    )


def _is_paged(plan: Plan) -> bool:
    return not (plan.order or plan.limit is not None or plan.offset or plan.has_windows)


def _page(engine: Engine, plan: Plan, groups: pa.Table) -> tuple[pa.Table, pa.Table]:
    rows = engine.query(
        select_sql(plan, typed_groups(plan, "_groups"), sizes_sql(plan)), _groups=groups
    )
    cells = rows.select(range(len(plan.outputs)))
    sizes = sizes_of(rows.drop_columns(cells.column_names))

    most = most_headlines(plan)
    is_kept = np.full(len(cells), len(cells) <= most)
    if len(cells) > most:
        for size in sizes.T:
            is_kept[np.argpartition(size, -most)[-most:]] = True
    digest = cells.filter(is_kept)
    for m, size in enumerate(sizes.T):
        total = np.zeros(len(digest))
        total[:1] = size.sum()
        digest = digest.append_column(f"size{m}", pa.array(size[is_kept]))
        digest = digest.append_column(f"total{m}", pa.array(total))
    return digest, cells.filter(~is_kept)


def _contenders(engine: Engine, plan: Plan, totals: pa.Table) -> pa.Table:
    """The totals of the groups that could be in the answer."""
    is_cut = plan.limit is not None and not plan.has_windows
    if not (is_cut or plan.having):
        return totals
    cut = f"{order_sql(plan)} LIMIT {(plan.limit or 0) + plan.offset}" if is_cut else ""
    relation = typed_groups(plan, "_groups")
    sql = f"SELECT _row FROM {relation} AS groups WHERE {plan.having or 'true'} {cut}"
    groups = groups_of(plan, totals, is_transient=True)
    numbered = groups.append_column("_row", pa.arange(0, len(groups)))
    return totals.take(engine.query(sql, _groups=numbered)[0])
