"""Runs a job of fragments on slices of its keys until it is ready, and then on all of them.

The first slice is a few ranges of the key's hash, drawn at random. Its estimate tells how many more
are needed. Unless the query only counts keys, the heavy keys are then counted too, and nothing is
published before they are in. A series may have its first and last periods counted in full. A
slice that gives too many groups, or that is refused, only ends the early part.
"""

import random
from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from itertools import pairwise
from math import ceil, inf

import numpy as np
import pyarrow.compute as pc
from msgspec import DecodeError, Struct

from foresum.compiler.slicing import Core
from foresum.engine import Engine
from foresum.estimate.shards.slices import Outlook, Totals, estimate_slices
from foresum.estimate.terms import aggregates_in
from foresum.model.codec import ChunkSet, decode
from foresum.model.errors import QueryError
from foresum.model.fragments import FragmentGraph
from foresum.model.job import Note, Request
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.model.tuning import PlannerTuning
from foresum.planner.composite.slicing import SlicePlan
from foresum.planner.compute.faults import FAILED
from foresum.scheduler import Dispatcher, Execution, Host
from foresum.scheduler.fragments import ShardedChunks, TableScan
from foresum.scheduler.machines import Machine
from foresum.sql import read_expressions

ROW_CPU, QUICK_SCANS = 4e-7, 10
"""A join or a window is taken to cost so many seconds a row. A job is sliced if it should take as
long as so many of `quick_scan`."""
SOME_CORES = 8
_COUNTS = {"count", "count_distinct"}
FIRST_SECONDS, MOST_FIRST_SHARE = 0.4, 1 / 32
"""The first slice should take the pool so long, which is about what its own steps take anyway."""
MOST_WAVES = 4
SPARE_KEYS = 16
"""These stand for null, which a FULL JOIN may keep once for each side, and for the few keys that
share a heavy key's mark."""
MOST_SHARE, MOST_LATER = 0.15, 0.75
"""The exact answer reads every slice again, so a job has a second only if this share of the keys
should do. It then seldom gives up, or the runs that were ready would be just the lucky ones."""
SPARE = 1.75
"""A forecast has a margin, and takes the unluckiest variance of many rows to last. So a job reads
all the ranges that are left if it is forecast to need up to so many times as many."""
MOST_EDGES = 1 / 3
"""A series' edges are counted only if the chunks that may hold them have this share of the rows."""
MOST_SIFTED = 2 / 3
"""The share may be this with the rows that are read only to be tested against a few keys."""


class Slice(Struct, frozen=True):
    """A snapshot's basis lists these."""

    ranges: ChunkSet
    has_heavy: bool = False
    core: Core | None = None
    """With this it has no ranges, but every key's rows in the periods outside the core."""

    def of_scans(
        self,
        plan: SlicePlan,
        scans: Mapping[int, TableScan],
        thin: Mapping[int, list[ShardedChunks]],
    ) -> dict[int, TableScan]:
        """A scan reads thin shards if they have all of the slice, for as many of its chunks."""
        tables, found = {f.id: f.scan.table for f in plan.graph.fragments if f.scan}, {}
        for id, scan in scans.items():
            wanted = plan.slice_of(tables[id], self.ranges, self.has_heavy)
            able = (
                s
                for s in (*thin.get(id, ()), scan.sharded)
                if s and wanted.is_within(s.read.sharding)
            )
            best = max(able, key=lambda each: len(each.read.chunks), default=scan.sharded)
            found[id] = scan._replace(sharded=best).only(wanted)
        return found


def slices_in(basis: bytes, plan: SlicePlan | None) -> list[Slice]:
    """Raises `QueryError` unless the basis is one that a job with this plan could have."""
    with suppress(DecodeError, ValueError):
        slices = decode(basis, list[Slice])
        drawn = [each.ranges for each in slices if not (each.has_heavy or each.core)]
        edges = [each for each in slices if each.core]
        if plan and drawn and all(drawn) and len(slices) <= MOST_WAVES + 2 and _fit(edges, plan):
            ranges = ChunkSet().union(*(each.ranges for each in slices))
            is_disjoint = sum(len(each.ranges) for each in slices) == len(ranges)
            if is_disjoint and ranges.max() < 2**plan.bits:
                return slices
    raise QueryError("bad request: the job has no such slices")


def _fit(edges: list[Slice], plan: SlicePlan) -> bool:
    if not edges or (period := plan.outer.period) is None:
        return not edges
    core, kind = edges[0].core, plan.outer.plan.keys[period].type
    is_own = core and core.fits(kind) and (core.last is not None) == plan.outer.has_last_edge
    return bool(is_own and edges == [Slice(ChunkSet(), core=core)])


def are_edges_cheap(
    graph: FragmentGraph, edges: Mapping[int, TableScan], whole: Mapping[int, TableScan]
) -> bool:
    """`edges` has the scans of that graph, and `whole` those of the exact answer."""
    sizes = {id: sum(chunk.size for chunk in scan.chunks) for id, scan in edges.items()}
    every = sum(chunk.size for scan in whole.values() for chunk in scan.chunks)
    joined = sum(size for id, size in sizes.items() if not graph.fragments[id].output.filter)
    return joined <= MOST_EDGES * every and sum(sizes.values()) <= MOST_SIFTED * every


def is_worth_slicing(dispatcher: Dispatcher, scans: Mapping[int, TableScan]) -> bool:
    """Whether the exact answer should take well over the time of a slice's own steps."""
    return _seconds(dispatcher, scans) > QUICK_SCANS * dispatcher.tuning.planner.quick_scan


def is_never_early(engine: Engine, plan: Plan) -> bool:
    """Whether a stage aggregates its groups again, or counts ids by the dates of a lookup.

    Or it counts repeats, as rows less ids. The stage would take those from unrelated samples.
    """

    def has_repeats(sql: str) -> bool:
        own = {plan.aggregates[i].function for i in aggregates_in(sql, len(plan.aggregates))}
        parts = read_expressions(engine, [sql])[0].walk() if own == _COUNTS else ()
        return any((p.kind, p.text, len(p.args)) == ("operator", "-", 2) for p in parts)

    is_dated = bool(plan.joins and plan.is_series and plan.counts_distinct)
    return plan.outer is not None or is_dated or any(has_repeats(x.sql) for x in plan.outputs)


def may_be_sliced(
    plan: Plan, table: Table, synopsis: Synopsis | None, tuning: PlannerTuning
) -> bool:
    """This goes by the table alone, so that each of a job's owners gives it the same route."""
    keys = (each.sharding.key for each in (synopsis.generations if synopsis else ()))
    seconds = (pc.sum((synopsis or table).summaries["rows"]).as_py() or 0) * ROW_CPU / SOME_CORES
    is_keyed = any(key and key.name in plan.columns for key in keys)
    return is_keyed and seconds > QUICK_SCANS * tuning.quick_scan


def first_share_for(dispatcher: Dispatcher, scans: Mapping[int, TableScan]) -> float:
    seconds = _seconds(dispatcher, scans)
    return min(FIRST_SECONDS / seconds, MOST_FIRST_SHARE) if 0 < seconds < inf else MOST_FIRST_SHARE


def soonest_first(
    machines: Mapping[str, Machine],
    thin: Mapping[int, list[ShardedChunks]],
    bits: int,
    ranges: list[int],
) -> list[int]:
    """Orders ranges so that any first few are even work for the fastest holders of their shards.

    It goes by the largest thin shards, if each range has its own. It never looks at their rows.
    """
    samples = [each for own in thin.values() for each in own if not each.read.sharding.keeps_spread]
    largest = max(samples, key=lambda each: each.read.rows << _depth(each), default=None)
    if largest is None or (finer := _depth(largest) - bits) < 0:
        return ranges
    steps = defaultdict(lambda: inf, {name: 1 / each.speed for name, each in machines.items()})
    free, ends = steps.copy(), dict.fromkeys(ranges, 0.0)
    for number in ranges:
        for holders in largest.holders[number << finer : number + 1 << finer]:
            name = min(holders, key=free.__getitem__)
            ends[number], free[name] = max(ends[number], free[name]), free[name] + steps[name]
    return sorted(ranges, key=ends.__getitem__)


def _depth(shards: ShardedChunks) -> int:
    return shards.read.sharding.thin + shards.read.sharding.bits


def _seconds(dispatcher: Dispatcher, scans: Mapping[int, TableScan]) -> float:
    speed = sum(machine.speed for machine in dispatcher.machines.values()) or 1.0
    return sum(scan.rows for scan in scans.values()) * ROW_CPU / speed


class SlicedExecution:
    def __init__(
        self,
        host: Host,
        plan: SlicePlan,
        request: Request,
        seed: str | int,
        run_slice: Callable[[Slice, Callable[[Answer | None], None]], Execution],
        publish: Callable[[Answer, list[Slice]], None],
        run_all: Callable[[], Execution] | None,
        replay: list[Slice] | None = None,
        first_share: float = 1 / 64,
        arrange: Callable[[list[int]], list[int]] = list,
    ) -> None:
        """With `replay`, it publishes the estimate from just those slices, and has no `run_all`.

        `run_slice` gives None for edges that would cost too much.
        """
        self._host, self._plan, self._request = host, plan, request
        self._run_slice, self._publish, self._run_all = run_slice, publish, run_all
        self._running: dict[Slice | None, Execution] = {}
        self._totals: dict[Slice, Totals | None] = {}
        self._unread, count = list[int](), 1 << plan.bits
        chance = np.random.default_rng(random.Random(seed).getrandbits(64))
        for start, end in pairwise([0, *plan.tiers]):
            tier = chance.permutation(np.setdiff1d(np.arange(start, end), [*plan.first])).tolist()
            self._unread += tier if start else arrange(tier)
        del self._unread[int(MOST_LATER * count) :]
        host.dispatcher.fallback = self._give_up if run_all else None
        is_slight = plan.needs_heavy and plan.heavy_share < first_share
        self._begin(
            replay
            or [*[Slice(plan.first, True)] * is_slight, self._draw(ceil(first_share * count))]
        )

    def step(self, now: float) -> float:
        try:
            return min([inf, *(execution.step(now) for execution in list(self._running.values()))])
        except QueryError as refusal:
            self._host.dispatcher.refuse(refusal)
            return now

    def lose(self, machine: Machine, now: float) -> None:
        for execution in self._running.values():
            execution.lose(machine, now)

    def progress(self) -> Note:
        return Note.gravest(each.progress() for each in self._running.values())

    def _draw(self, count: int) -> Slice:
        drawn, self._unread = self._unread[:count], self._unread[count:]
        return Slice(ChunkSet(drawn))

    def _begin(self, slices: list[Slice]) -> None:
        for each in slices:
            share = f"{len(each.ranges)} of {1 << self._plan.bits} ranges of the key"
            what = f"{'the heavy keys and ' * each.has_heavy}{share}"
            what = "the first and last periods in full" if each.core else what
            self._host.dispatcher.note(f"counting {what}")
            self._totals[each] = None
            self._running[each] = self._run_slice(each, partial(self._take, each))

    def _take(self, done: Slice, answer: Answer | None) -> None:
        if done not in self._running:  # edges were being planned when the job gave up
            return
        del self._running[done]
        if answer is None:
            del self._totals[done]
            self._plan = self._plan._replace(outer=self._plan.outer._replace(period=None))
        elif not answer.pages and len(answer.cells) < self._plan.outer.most_rows:
            self._totals[done] = Totals(done.ranges, answer.cells, done.has_heavy, done.core)
        plan = self._plan
        if self._running:
            return
        if None in self._totals.values():
            self._end("it has too many groups to estimate")
            return
        unread = len(plan.heavy) // 4 + SPARE_KEYS if plan.outer.counts_keys else 0
        args = plan.outer, plan.ends, self._request, plan.bits, list(self._totals.values()), unread
        give_up = partial(self._end, FAILED) if self._run_all else None
        self._host.call("estimating", estimate_slices, args, self._go_on, otherwise=give_up)

    def _go_on(self, found: Outlook) -> None:
        (answer, more, core), slices = found, list(self._totals)
        lacks_heavy = self._plan.needs_heavy and not any(each.has_heavy for each in slices)
        if not lacks_heavy:
            self._publish(answer, slices)
        waves = sum(not (each.has_heavy or each.core) for each in slices)
        drawn = sum(len(each.ranges) for each in slices if not each.has_heavy)
        if drawn + more <= SPARE * (drawn + len(self._unread)):
            more = min(more, len(self._unread) or more)
        can_go_on = 0 < more <= len(self._unread) and waves < MOST_WAVES
        can_go_on &= waves > 1 or len(slices[0].ranges) + more <= MOST_SHARE * 2**self._plan.bits
        whole = [Slice(self._plan.first, True)] * lacks_heavy
        whole += [Slice(ChunkSet(), core=core)] if core else []
        has_enough = answer.ready or (core and not more)
        if self._run_all and (whole if has_enough else can_go_on):
            self._begin(whole if has_enough else [*whole, self._draw(more)])
        else:
            self._end("it is ready" if answer.ready else f"no slice would do: {answer.waiting_on}")

    def _give_up(self, refusal: QueryError) -> None:
        """Slices have their own plan. If the fault is the query's, the exact run meets it too."""
        self._running.clear()
        self._end(f"a slice failed: {refusal}")

    def _end(self, why: str) -> None:
        self._host.dispatcher.fallback = None
        if self._run_all:
            self._host.dispatcher.note(f"counting all the keys, as {why}")
            self._running[None] = self._run_all()
