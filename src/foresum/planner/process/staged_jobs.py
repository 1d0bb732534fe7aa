"""Starts the jobs that run in stages, and keeps what outlasts each. `staged_job` runs one."""

import asyncio
from contextlib import suppress
from typing import Any

from cachetools import LRUCache
from msgspec.structs import replace

from foresum.model.caching import SizedCache
from foresum.model.codec import ChunkSet, encode
from foresum.model.errors import Fenced, NotFound
from foresum.model.job import STAGE_MARK, Job
from foresum.model.messages.control import Conclude, Publish, Start, Story
from foresum.model.table import Table
from foresum.planner import Planner
from foresum.planner.composite.scripts import Question, StagePlan
from foresum.planner.partials import Kept
from foresum.planner.planner import ENDED_KEPT
from foresum.planner.process.staged_job import Host, StagedJob
from foresum.system import Background, vital

BUNDLE_BYTES = 64 << 20


class StagedJobs:
    def __init__(self, host: Host, planner: Planner) -> None:
        self._host, self._planner, self._background = host, planner, Background(is_vital=False)
        self._running: dict[tuple[str, int], StagedJob] = {}
        self._tasks: dict[tuple[str, int], asyncio.Task[None]] = {}
        """These two are by id and epoch."""
        self._stages: LRUCache[str, tuple[str, float, dict[str, Job]]] = LRUCache(ENDED_KEPT)
        """By job, with the version of its own table."""
        self._kept = SizedCache[str, dict[str, bytes]](BUNDLE_BYTES)

    async def start(
        self, order: Start, table: Table, question: Question, stage_plan: StagePlan
    ) -> None:
        """`table` is the job's own. It returns once the first stages have begun."""
        key, begun = (order.job.id, order.epoch), asyncio.Future[None]()
        running = StagedJob(self._host, order, table, question, stage_plan)
        self._tasks[key] = task = self._background.start(self._run(order, running, begun))
        ends: list[asyncio.Future[Any]] = [begun, task]
        await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
        if task.cancelled():
            raise Fenced("the job was stopped")
        if not begun.done():
            task.result()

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

    async def _run(self, order: Start, running: StagedJob, begun: "asyncio.Future[None]") -> None:
        job, key = order.job, (order.job.id, order.epoch)
        try:
            self._running[key] = running
            self._stages[job.id] = job.table, job.submitted, running.stages
            await running.begin()
            begun.set_result(None)
            await vital(running.run())
        finally:
            self._tasks.pop(key, None)
            if ended := self._running.pop(key, None):
                ended.release()
