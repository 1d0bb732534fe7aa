"""A query's work is predicted from the catalog alone, and is then priced on the present pool."""

from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from foresum.engine import Engine
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.errors import Unavailable
from foresum.model.forecast import Forecast
from foresum.model.plan import Plan
from foresum.model.table import Table
from foresum.planner.graphs import PinnedTable, PreparedGraph
from foresum.scheduler.pool import Machine
from foresum.synopses.access import access_paths, pruned_by_summaries

FIXED_SECONDS = 0.03
"""For submitting, compiling and publishing."""


class Work(NamedTuple):
    words: str
    cpu: float = 0.0
    size: float = 0.0
    splits: int = 0
    """The most machines that can share it."""


def work_of_plan(engine: Engine, plan: Plan, pinned: PinnedTable, is_frank: bool) -> list[Work]:
    """Unless it `is_frank`, the words name no column."""
    _, table, synopsis = pinned
    engine.use_time_zone(plan.time_zone)
    pruned = pruned_by_summaries(engine, plan, table, synopsis)
    paths = access_paths(engine, plan, table, synopsis, left := table.everything - pruned, pruned)
    work = [Work(f"{table.name}: {len(pruned):,} of {len(table.chunks):,} chunks are pruned")]
    work += map(Work, paths.reasons if is_frank else ())
    for read in paths.reads:
        rows, size = sum(p.rows for p in read.packs), sum(p.size for p in read.packs)
        work.append(Work("", rows * costs.ROLLUP_ROW_CPU, size * costs.SHARE_READ, len(read.packs)))
    return [*work, _scan("", table, left - paths.rolled, plan.columns)]


def work_of_graph(prepared: PreparedGraph, tables: Sequence[PinnedTable]) -> Iterator[Work]:
    by_version = {each.version: each.table for each in tables}
    for _, version, read, wanted, pruned in prepared.scans:
        words = f"{read.table}: {len(wanted):,} chunks are scanned, and {len(pruned):,} are pruned"
        yield _scan(words, by_version[version], wanted, [c.name for c in read.columns])
    yield Work(f"it runs as {len(prepared.graph.fragments)} fragments")


def _scan(words: str, table: Table, chunks: ChunkSet, columns: Collection[str]) -> Work:
    stored = float(table.sizes[np.searchsorted(table.ids, chunks.to_array())].sum())
    size = stored * table.layout.share(columns)
    return Work(words, size * costs.STORED_BYTE_CPU, size, len(chunks))


def priced(work: Sequence[Work], machines: Collection[Machine], now: float) -> Forecast:
    """Each machine is taken to do a share of the work that follows its speed."""
    if not machines:
        raise Unavailable("no worker is up, so there is no pool to predict for")
    seconds, cost = FIXED_SECONDS, 0.0
    for _, cpu, size, splits in filter(lambda each: each.splits, work):
        used = min(splits, len(machines))
        cpu += used * costs.QUERY_CPU + splits * costs.ITEM_CPU
        pace = sum(1 / costs.machine_seconds(m.hello.machine, cpu, size) for m in machines)
        seconds += len(machines) / used / pace
        cost += sum(m.hello.machine.price for m in machines) / pace / 3600
    seconds += float(np.median([machine.wait("urgent", now) for machine in machines]))
    words = "\n".join(each.words for each in work if each.words)
    return Forecast(int(sum(each.size for each in work)), seconds, seconds, cost, words)
