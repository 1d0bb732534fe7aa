"""Finding the winners of a top N, before the shards are read in full.

Every shard is scouted as `synopses.shards.scouting` describes. If the reports settle the winners,
the stage's read is narrowed to them. Whatever goes wrong, the stage just reads all the groups.
"""

from collections.abc import Callable
from math import ceil, inf

from msgspec.structs import replace

from foresum.engine import Engine
from foresum.estimate.shards.digests import ranks_by_total
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.planner.accumulator import Accumulator
from foresum.planner.budgets.budget import Budget
from foresum.planner.context import Context
from foresum.planner.inputs import Source
from foresum.planner.shards.cells import CellShardReads
from foresum.planner.shards.reads import ShardReads
from foresum.synopses.shards import scouting

COST_SHARE = 0.05
"""Scouts of an extreme are predicted to cost this share of the full read."""
SPARE, LEAST_REPORTED = 4, 4
"""A shard reports so many times its share of the winners, and so many groups more."""


class Scouting:
    def __init__(
        self,
        context: Context,
        shards: ShardReads,
        runs: Accumulator,
        budget: Budget,
        chunks_wanted: Callable[[], int],
    ) -> None:
        """`runs` has the stage's other chunks, whose groups may also win."""
        self._context, self._shards, self._runs = context, shards, runs
        self._budget, self._chunks_wanted = budget, chunks_wanted
        self._scouts: ShardReads | None = None
        self._reports: list[Run] = []
        self._is_computing, self._until = False, inf
        self.is_over = self.has_narrowed = False
        """Once the read is narrowed, its state serves this very answer and no other."""

    def step(self, now: float) -> None:
        context, runs = self._context, self._runs
        if self._is_computing or self.is_over:
            return
        if (scouts := self._scouts) is None:
            self._is_computing, source = True, context.source
            asked = source, context.plan
            context.compute.call("scouting", may_scout, asked, self._begin, source.reused)
            return
        if not scouts.is_done:
            scouts.schedule(now)
        elif sum(len(report.chunks) for report in self._reports) < scouts.total:
            self.stop()
        elif len(runs.inline) + len(scouts.chunks) >= self._chunks_wanted():
            args = context.plan, context.source.table.layout, self._reports, list(runs.parts)
            self._is_computing = True
            context.compute.call("scouting", scouting.narrowed, args, self._narrow)
        else:
            self._until = min(self._until, now + self._shards.need(now))
        if not self._is_computing and (scouts.loss or runs.held or now > self._until):
            self.stop()

    def stop(self) -> None:
        self.is_over = True
        if self._scouts:
            self._scouts.cancel()

    def _begin(self, is_safe: bool) -> None:
        context, path, plan = self._context, self._shards.path, self._context.plan
        self._is_computing, self.is_over = False, self.is_over or not is_safe
        if self.is_over:
            return
        now, share = context.shared.clock(), 1.0 if ranks_by_total(plan) else COST_SHARE
        count = LEAST_REPORTED + ceil(
            SPARE * (plan.offset + (plan.limit or 0)) / self._shards.total
        )
        size, rows = int(share * path.read.size), int(share * path.read.rows)
        read = replace(path.read, scouts=count, size=size, rows=rows, program=b"")
        path = path._replace(read=read, cpu=share * path.cpu, files_cpu=0.0)
        scouts = self._scouts = CellShardReads(context, self._runs, self._budget, path)
        scouts.listeners.append(lambda outcome: self._reports.extend(outcome.digests))
        scouts.release()
        context.dispatcher.need = self._shards.need(now)
        context.life.note("scouting the shards for the groups that make the limit")

    def _narrow(self, found: tuple[bytes, int] | None) -> None:
        shards = self._shards
        if found and not self.is_over:
            shards.path = shards.path._replace(read=replace(shards.path.read, program=found[0]))
            self.has_narrowed = True
            self._context.life.note(f"counting only the {found[1]} groups that can make the limit")
        self.is_over, self._reports = True, []


def may_scout(engine: Engine, source: Source, plan: Plan) -> bool:
    """An executor runs this."""
    summaries = (source.synopsis or source.table).summaries
    return scouting.is_safe(engine, plan, source.table.layout, summaries)
