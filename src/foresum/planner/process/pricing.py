"""A query's work is predicted from the catalog alone, and is then priced on the present pool."""

from collections.abc import Collection, Iterator, Sequence
from heapq import nlargest
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from foresum.engine import Engine
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.errors import Unavailable
from foresum.model.forecast import FIXED_SECONDS, Forecast
from foresum.model.plan import Plan
from foresum.model.table import Table
from foresum.planner.composite.graphs import PinnedTable, PreparedGraph
from foresum.scheduler.machines import Machine
from foresum.synopses.access import access_paths, pruned_by_summaries
from foresum.synopses.shards.effort import keeps_values

UNSIZED = "unsized"
EXCHANGE_SCANS = 3
"""Moving rows by key and using them, against scanning them."""
ROLLUP_CALL_CPU = 0.004
"""DuckDB plans a read of a rollup on each worker that is called."""


class Work(NamedTuple):
    words: str
    kind: str = ""
    cpu: float = 0.0
    size: float = 0.0
    splits: int = 0
    """The most machines that can share it."""


def pruned_in(engine: Engine, plan: Plan, pinned: PinnedTable) -> ChunkSet:
    engine.use_time_zone(plan.time_zone)
    return pruned_by_summaries(engine, plan, pinned.table, pinned.synopsis)


def work_of_plan(engine: Engine, plan: Plan, pinned: PinnedTable, is_frank: bool) -> list[Work]:
    """Unless it `is_frank`, the words name no column."""
    _, table, synopsis = pinned
    pruned = pruned_in(engine, plan, pinned)
    paths = access_paths(engine, plan, table, synopsis, left := table.everything - pruned, pruned)
    work = [Work(f"{table.name}: {len(pruned):,} of {len(table.chunks):,} chunks are pruned")]
    work += map(Work, paths.reasons if is_frank else ())
    for read in paths.reads:
        cpu = ROLLUP_CALL_CPU + sum(pack.rows for pack in read.packs) * costs.ROLLUP_ROW_CPU
        size = sum(pack.size for pack in read.packs) * costs.SHARE_READ
        work.append(Work("", "rollups", cpu, size, len(read.packs)))
    left -= paths.rolled
    if (path := paths.shards) and synopsis and synopsis.shards:
        count, left = synopsis.shards.sharding.count, left - path.chunks
        work.append(Work("", "shards", count * path.cpu, count * path.read.size, count))
    if plan.listing and plan.listing.is_by_place and plan.listing.most and not plan.filter:
        left = left[:1]
    words = f"{len(left):,} chunks are scanned" * bool(left and len(work) == 1)
    work.append(scan := _scan(words, table, left, plan.columns))
    if keeps_values(plan):
        work.append(_exchange(scan))
    return work


def work_of_graph(prepared: PreparedGraph, tables: Sequence[PinnedTable]) -> Iterator[Work]:
    by_version = {each.version: each.table for each in tables}
    for each in prepared.scans:
        counts = f"{len(each.wanted):,} chunks are read, and {len(each.pruned):,} are pruned"
        table, columns = by_version[each.version], [column.name for column in each.read.columns]
        yield (scan := _scan(f"{table.name}: {counts}", table, each.wanted, columns))
        yield _exchange(scan)
    count = len(prepared.graph.fragments)
    yield Work(f"it runs as {count} fragments", "fragments", count * costs.MEASURING_CPU, 0, 1)


def _scan(words: str, table: Table, chunks: ChunkSet, columns: Collection[str]) -> Work:
    stored = float(table.sizes[np.searchsorted(table.ids, chunks.to_array())].sum())
    size = stored * table.layout.share(columns)
    return Work(words, "files", size * costs.STORED_BYTE_CPU, size, len(chunks))


def _exchange(scan: Work) -> Work:
    return Work("", "exchange", EXCHANGE_SCANS * scan.cpu, 0, scan.splits)


def priced(work: Sequence[Work], machines: Collection[Machine], now: float) -> Forecast:
    """Each machine is taken to do a share of the work that follows its speed.

    Rollups lie on the fastest machines.
    """
    if not machines:
        raise Unavailable("no worker is up, so there is no pool to predict for")
    queued = float(np.median([machine.wait("urgent", now) for machine in machines]))
    seconds, cost, route = FIXED_SECONDS + queued, 0.0, set()
    for _, kind, cpu, size, splits in filter(lambda each: each.splits, work):
        used = min(splits, len(machines))
        able = nlargest(used, machines, key=attrgetter("speed")) if kind == "rollups" else machines
        cpu += used * costs.QUERY_CPU + splits * costs.ITEM_CPU * (kind != "shards")
        pace = sum(1 / costs.machine_seconds(m.hello.machine, cpu, size) for m in able)
        seconds += len(able) / used / pace
        cost += sum(m.hello.machine.price for m in able) / pace / 3600
        route.add(kind)
    words, size = "\n".join(filter(None, (w.words for w in work))), sum(w.size for w in work)
    is_sized = all(each.kind != UNSIZED for each in work)
    return Forecast(
        int(size), seconds, seconds, cost, words, queued, tuple(sorted(route)), is_sized
    )
