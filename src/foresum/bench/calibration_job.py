"""One job, played in this process as a planner would run it, up to its first ready snapshot.

It uses the product's own compiler, samples, scans and estimator. Only the cluster is imitated: the
chunks at the top of the ranking are handed out a few at a time, and come back in an order that the
caller may bias.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import pyarrow as pa

from foresum import fold, scan
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.estimate import Estimate, Estimator, choose_blocks, measure
from foresum.estimate.excerpt_measure import list_keys, read_excerpt
from foresum.estimate.measure import read_packs
from foresum.estimate.pointers.measure import read_blocks, read_pointers
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.messages.tasks import (
    BlockProbe,
    CoverRead,
    ExtremesRead,
    KeyProbe,
    KeyRead,
    PointerRead,
    Probe,
    Read,
)
from foresum.model.snapshot import Run
from foresum.model.synopses.excerpt import OWN_COLUMNS
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.scan.source import ChunkSource
from foresum.synopses.rollups import covers
from foresum.synopses.samples import PackStore
from foresum.synopses.samples.packfile import BLOCK

IN_FLIGHT = 4
"""So many chunks are being scanned for each one that has finished at the next look."""
FAR = 5
"""While bounds are this many times too wide, looks are three times fewer."""


class Look(NamedTuple):
    estimate: Estimate
    run: Run


@dataclass(eq=False)
class Rehearsal:
    """One query on one table. Its exact scans are kept, since no seed changes them."""

    engine: Engine
    source: ChunkSource
    store: PackStore
    table: Table
    request: Request
    lookups: dict[str, pa.Table] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.plan = compile_query(
            self.engine, self.request, self.table.name, self.table.layout, self.lookups, 0.0
        )
        self._runs: dict[int, Run] = {}

    def estimator(self, synopsis: Synopsis | None, seed: int) -> Estimator:
        return Estimator(
            self.engine, self.plan, self.request, self.table, synopsis, self.lookups, seed
        )

    def run(self, chunks: ChunkSet | list[int], before: Run | None = None) -> Run:
        """The exact partials of these chunks, added to those `before`."""
        engine, plan, table = self.engine, self.plan, self.table
        for chunk in set(chunks) - self._runs.keys():
            raw = scan.scan(
                engine, plan, table.layout, [table.by_id[chunk]], self.lookups, self.source
            )
            self._runs[chunk] = fold.run_of(engine, plan, ChunkSet([chunk]), raw)
        runs = [self._runs[chunk] for chunk in chunks]
        return fold.merge(engine, plan, runs if before is None else [before, *runs])

    def moments(self, task: Read | Probe) -> pa.Table:
        engine, columns = self.engine, self.plan.columns
        if isinstance(task, KeyProbe):
            with self.source.open(engine, self.table.layout, task.chunks, columns) as rows:
                return list_keys(engine, self.plan, rows, task.span, self.lookups)
        if isinstance(task, CoverRead):
            loan = self.store.lend(task.packs, covers.columns_of(self.plan, task))
            found = covers.read(engine, self.plan, self.table.layout, task, loan, self.lookups)
            self.store.take_back(loan.fresh)
            return found
        if isinstance(task, KeyRead | ExtremesRead):
            loan = self.store.lend(task.packs, (*columns, *OWN_COLUMNS))
            found = read_excerpt(engine, self.plan, task, loan, self.lookups)
            self.store.take_back(loan.fresh)
            return found
        if isinstance(task, BlockProbe):
            layout = self.table.layout
            return read_blocks(engine, self.plan, layout, task, self.source, self.lookups)
        if isinstance(task, PointerRead):
            loan = self.store.lend(task.packs, (*columns, BLOCK))
            found = read_pointers(engine, self.plan, self.table.layout, task, loan, self.lookups)
            self.store.take_back(loan.fresh)
            return found
        if isinstance(task, Read):
            loan = self.store.lend(task.packs, columns)
            found = read_packs(engine, self.plan, self.table.layout, task, loan, self.lookups)
            self.store.take_back(loan.fresh)
            return found
        blocks = choose_blocks(task)
        with self.source.open(engine, self.table.layout, task.chunks, columns, blocks) as rows:
            return measure(engine, self.plan, rows, task, self.lookups)

    def look(self, estimator: Estimator, run: Run) -> Estimate:
        while tasks := estimator.wants(run.chunks):
            for task in tasks:
                estimator.receive(task, self.moments(task))
        return estimator.estimate(run)

    def looks(
        self,
        estimator: Estimator,
        slowness: Callable[[int], float] = lambda _: 0.0,
        step: float = 0.0,
    ) -> Iterator[Look]:
        """Every early snapshot, up to the first ready one.

        Between two looks, `step` of the unscanned chunks finish, and at least one.
        """
        run = self.run([])
        while len(run.chunks) + len(estimator.pruned) < len(self.table.chunks):
            estimate = self.look(estimator, run)
            if run.chunks or estimate.sampled:
                yield Look(estimate, run)
                if estimate.answer.ready:
                    return
            if not estimate.deepen:
                order = estimator.rank(run).order.tolist()
                count = max(
                    1, math.ceil(step * len(order) * (3 if estimate.shortfall > FAR else 1))
                )
                run = self.run(sorted(order[: IN_FLIGHT * count], key=slowness)[:count], run)
