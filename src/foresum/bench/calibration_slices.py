"""One job of joins or windows, played in this process over slices of its keys.

It uses the product's own rules, waves and estimator. DuckDB runs each slice as one query.
"""

from collections.abc import Callable
from typing import Any, cast

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.bench.calibration_shards import DealtTable
from foresum.compiler import Binder, TableFacts, lookup_facts, tree_sql
from foresum.compiler.slicing import edge_totals
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.snapshot import Answer
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.planner.composite.slices import Slice, SlicedExecution
from foresum.planner.composite.slicing import plan_slices
from foresum.scheduler import Execution, Host
from foresum.synopses.shards.census import largest_key
from foresum.synopses.shards.slices import rows_in

MODES = WHOLE, THIN = "slices", "thin slices"
"""Thin shards have an eighth of the keys. Each seed stands for another hash."""
THIN_BITS = 3


class SlicedRehearsal:
    def __init__(
        self,
        engine: Engine,
        table: Table,
        dealt: DealtTable,
        request: Request,
        lookups: dict[str, pa.Table],
        mode: str = WHOLE,
    ) -> None:
        self._engine, self._dealt, self._request, self._lookups = engine, dealt, request, lookups
        facts = {name: lookup_facts(rows) for name, rows in lookups.items()}
        facts["events"] = TableFacts(table.layout.columns, 10**6, is_large=True)
        tree = Binder(facts).bind(request.sql)
        self._is_thin = mode == THIN
        synopsis = _thinned(dealt.synopsis, dealt.catalog) if self._is_thin else dealt.synopsis
        self._tree, self.slices = plan_slices(
            tree, {"events": (table, synopsis)}, request, engine, lookups
        )
        self.plan = self.slices.outer.plan
        self._counted: dict[Slice, pa.Table] = {}
        """The totals of the heavy keys and of edges, which are the same for every seed."""

    def waves(self, seed: int) -> list[tuple[Answer, float]]:
        """Gives each answer that is published, and the share of the ranges that it rests on."""
        host, published = _Host(self._engine), list[tuple[Answer, float]]()
        shuffled = np.random.default_rng(seed).permutation(1 << self.slices.bits)

        def run(wanted: Slice, then: Callable[[Answer | None], None]) -> Execution:
            if self._is_thin:
                wanted = replace(wanted, ranges=ChunkSet(shuffled[[*wanted.ranges]].tolist()))
            host.due.append(lambda: then(Answer(self._totals(wanted), [], True)))
            return cast(Execution, None)

        def publish(answer: Answer, slices: list[Slice]) -> None:
            published.append((answer, sum(len(x.ranges) for x in slices) / 2**self.slices.bits))

        SlicedExecution(cast(Host, host), self.slices, self._request, seed, run, publish, _nothing)
        while host.due:
            host.due.pop(0)()
        return published

    def _totals(self, wanted: Slice) -> pa.Table:
        if wanted in self._counted:
            return self._counted[wanted]
        tree, period, shards = self._tree, self.slices.outer.period, self._dealt.shards
        if wanted.core and period is not None:
            tree = edge_totals(tree, period, wanted.core, self.plan.time_zone) or tree
            rows = pa.concat_tables(shards)
        else:
            own = self.slices.slice_of("events", wanted.ranges, wanted.has_heavy)
            numbers = own.shards(self._dealt.catalog.sharding)
            rows = rows_in(own, pa.concat_tables(shards[number] for number in numbers))
        sql = f"WITH events AS (FROM _slice) FROM ({tree_sql(tree)})"
        totals = self._engine.query(sql, _slice=rows, **self._lookups)
        if wanted.has_heavy or wanted.core:
            self._counted[wanted] = totals
        return totals


def _thinned(synopsis: Synopsis, whole: Shards) -> Synopsis:
    sharding = replace(
        whole.sharding, bits=whole.sharding.bits - THIN_BITS, thin=THIN_BITS, keeps_spread=False
    )
    most = largest_key(whole.by_shard(), ())
    spans = tuple(replace(span, census=most) for span in whole.spans)
    thin = Shards(sharding, spans, ((),) * sharding.count, whole.facts[: sharding.count])
    spread = replace(thin, sharding=replace(sharding, keeps_spread=True))
    return replace(synopsis, shards=None, thin=(thin, spread))


class _Host:
    def __init__(self, engine: Engine) -> None:
        self._engine, self.dispatcher, self.due = engine, self, list[Callable[[], None]]()

    def note(self, text: str) -> None:
        """The job's log is not kept."""

    def call(self, _: str, function: Any, args: tuple[object, ...], then: Any, **__: Any) -> None:
        """An estimate that fails here fails the trial."""
        self.due.append(lambda: then(function(self._engine, *args)))


def _nothing() -> Execution:
    return cast(Execution, None)
