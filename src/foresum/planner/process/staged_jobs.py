"""A planner's way with the queries that one plan cannot hold: `staged` runs each such job.

Every query is first compiled as one stage, so that the usual job pays nothing for this. One that is
refused, or that has several large tables or none, is cut up. If that is refused too and its table
is small, it is run whole by an executor. Otherwise it is left to `graphs`. One whose plan has an
outer query, and so no early answers, is cut up if that gives it some. One whose stages would hand
on millions of groups is left to `graphs` too: see `planner.composite.routing`.
"""

import asyncio
from contextlib import suppress
from typing import Any

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.compiler.stages.cutter import LOOKUP_LIMIT
from foresum.model.caching import SizedCache
from foresum.model.codec import ChunkSet, encode
from foresum.model.errors import Error, Fenced, NeedsRows, NotFound, QueryError
from foresum.model.job import STAGE_MARK, ColumnsByTable, Job
from foresum.model.messages.api import Compiled, Outline
from foresum.model.messages.control import Conclude, Publish, Start, Story
from foresum.model.plan import Plan
from foresum.model.table import Table
from foresum.planner import Planner
from foresum.planner.composite import routing, scripts
from foresum.planner.composite.scripts import Question, StagePlan
from foresum.planner.partials import Kept
from foresum.planner.planner import ENDED_KEPT
from foresum.planner.process.executor_queue import COMPILING
from foresum.planner.process.staged_job import Host, StagedJob
from foresum.system import Background, vital

BUNDLE_BYTES = 64 << 20


class Bulky(NeedsRows):
    """Stages could answer the query, but fragments are faster."""


class StagedJobs:
    def __init__(self, host: Host, planner: Planner) -> None:
        self._host, self._planner, self._background = host, planner, Background(is_vital=False)
        self._running: dict[tuple[str, int], StagedJob] = {}
        self._tasks: dict[tuple[str, int], asyncio.Task[None]] = {}
        """These two are by id and epoch."""
        self._stages: LRUCache[str, tuple[str, float, dict[str, Job]]] = LRUCache(ENDED_KEPT)
        """By job, with the version of its own table."""
        self._kept = SizedCache[str, dict[str, bytes]](BUNDLE_BYTES)

    async def start(self, order: Start, refusal: QueryError | None) -> ColumnsByTable:
        """Gives the job's `reads`. `refusal` is why it is not one stage, if that was tried."""
        key, begun = (order.job.id, order.epoch), asyncio.Future[ColumnsByTable]()
        self._tasks[key] = task = self._background.start(self._run(order, refusal, begun))
        ends: list[asyncio.Future[Any]] = [begun, task]
        await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
        if task.cancelled():
            raise Fenced("the job was stopped")
        if not begun.done():
            task.result()
        return begun.result()

    def stop(self, job: str, epoch: int) -> None:
        if task := self._tasks.pop((job, epoch), None):
            task.cancel()

    def hear(self, id: str, message: Publish | Conclude) -> None:
        """From the stage that has this id."""
        if running := self._running.get((id.partition(STAGE_MARK)[0], message.epoch)):
            running.hear(message)

    def bundle(self, id: str, data: bytes) -> bytes:
        """All that a job's stages have kept for the next like it, now that this one has."""
        job, _, number = id.partition(STAGE_MARK)
        stages = self._kept[job] = self._kept.get(job, {}) | {number: data}
        return encode(Kept(b"", "", [], ChunkSet(), stages=stages))

    async def is_better(self, job: Job, plan: Plan, key: str = "") -> bool:
        """Whether a job that has this plan is to be cut up all the same."""
        if plan.steps[1:] and not routing.has_many_groups(plan, await self._host.table(job.table)):
            return False
        if plan.outer is not None and not plan.is_part:
            try:
                _, _, stage_plan = await self._stage_plan(job, key, None)
            except QueryError as refusal:
                return isinstance(refusal, Bulky)
            return bool(plan.outer and stage_plan.early and stage_plan.script.rest)
        return False

    async def outline(self, job: Job, refusal: QueryError | None) -> Outline:
        _, _, stage_plan = await self._stage_plan(job, "", refusal)
        return await self._host.compute("", job.user, COMPILING, scripts.outline_of, stage_plan)

    async def compiled(self, job: Job, refusal: QueryError | None) -> Compiled:
        _, _, stage_plan = await self._stage_plan(job, "", refusal)
        return Compiled(job, None, stage_plan.plans, stage_plan.script.rest)

    def story(self, id: str) -> Story:
        """Its chunks are as the last stage over its own table has them."""
        version, submitted, stages = self._stages.get(id, ("", 0.0, {}))
        chunks, events = None, []
        for name, stage in stages.items():
            with suppress(NotFound):
                if (story := self._planner.story(stage.id)).submitted != submitted:
                    continue
                chunks = story.chunks if stage.table == version else chunks
                events += [replace(event, text=f"{name}: {event.text}") for event in story.events]
        if chunks is None:
            raise NotFound(f"no planner remembers job {id}")
        return Story(chunks, sorted(events, key=lambda event: event.age), submitted)

    async def _run(
        self, order: Start, refusal: QueryError | None, begun: "asyncio.Future[ColumnsByTable]"
    ) -> None:
        job, key = order.job, (order.job.id, order.epoch)
        try:
            stage_plan = await self._stage_plan(job, f"{job.id}/{order.epoch}", refusal)
            self._running[key] = running = StagedJob(self._host, order, *stage_plan)
            self._stages[job.id] = job.table, job.submitted, running.stages
            await running.begin()
            call = f"{job.id}/{order.epoch}", job.user, COMPILING, scripts.reads_of, stage_plan[1]
            begun.set_result(await self._host.compute(*call))
            await vital(running.run())
        finally:
            self._tasks.pop(key, None)
            if ended := self._running.pop(key, None):
                ended.release()

    async def _stage_plan(
        self, job: Job, key: str, refusal: QueryError | None
    ) -> tuple[Table, Question, StagePlan]:
        host = self._host
        tables = [await host.table(pin.table) for pin in job.pins]
        if [table.name for table in tables[1:]] != list(job.others):  # `Job.stage` goes by these
            raise Error("internal error: a job's tables are not pinned under their own names")
        lookups = {name: await host.lookup(blob) for name, blob in job.lookups.items()}
        question, own = Question.of(job, tables, lookups), await host.table(job.table)
        call = key, job.user, COMPILING, scripts.attempt, scripts.plan_stages
        stage_plan = await host.compute(*call, question, {})
        if isinstance(stage_plan, QueryError) and stage_plan.is_unsupported and job.whole:
            question = question.over(await host.lookup(job.whole))
            stage_plan = await host.compute(*call, question, {})
            if isinstance(stage_plan, StagePlan) and not job.unloads:  # as if the table were large
                stage_plan = stage_plan._replace(measures=await host.graph_measures(job, key))
        elif isinstance(stage_plan, QueryError) and stage_plan.is_unsupported:
            limit = f"{LOOKUP_LIMIT} ({host.config.limits.lookup_mb} MB)"
            raise NeedsRows(str(stage_plan).replace(LOOKUP_LIMIT, limit, 1))
        if isinstance(stage_plan, QueryError):
            is_vaguer = refusal and not (refusal.is_unsupported or stage_plan.is_unsupported)
            raise refusal if refusal and is_vaguer else stage_plan
        is_bulky = routing.has_bulky_result(stage_plan, tables, host.config.limits.lookup_mb << 20)
        if job.unloads:
            if stage_plan.script.columns:
                job.unloads.require_fit(stage_plan.script.columns)
            is_bulky |= routing.is_copied_by_fragments(stage_plan)
            stage_plan = stage_plan._replace(early={})
        if is_bulky and await host.compute(
            key, job.user, COMPILING, routing.can_be_graph, question
        ):
            raise Bulky("a stage's result would be too large to pass on quickly")
        return own, question, stage_plan
