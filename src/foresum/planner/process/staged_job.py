"""Runs a job of several stages, or of none, above the planner.

To the planner and the workers each stage is a job of its own, named `<job>:<number>`, over the
version of its table that the job pinned. So it is pruned, estimated, placed and recovered as any
other. Its snapshots come here, and not to the coordinator. A stage starts once the results that it
needs are exact. The job's snapshots are made from its stages' latest, and carry them, so the
next owner resumes each stage where it stood.

A stage that is ready yields to other jobs. But a difference of two estimates may need them far
narrower than was first asked. So if all are ready and the job is not, each is begun again from its
last snapshot, with a target of half its width.

A COPY publishes none of this. Its exact answer goes to a worker, which writes it.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from math import inf
from typing import Protocol, TypeVar

import pyarrow as pa
from msgspec.structs import replace

from foresum.compiler.stages.cutter import Stage
from foresum.estimate.composing import StageAnswer, widest_error
from foresum.model.causes import Sorted, cause_of
from foresum.model.codec import ChunkSet, decode, table_from_bytes
from foresum.model.config import Config
from foresum.model.errors import Error, Fenced, JobStopped, Overloaded, QueryError, Unavailable
from foresum.model.job import ANSWERS_EDITION, STAGE_MARK, Job, Note
from foresum.model.messages.control import Bill, Conclude, KeepPartials, Publish, Start
from foresum.model.snapshot import Answer, ChunkStates, Manifest, StageSnapshot
from foresum.model.table import Table
from foresum.planner.budgets.budget import Budget
from foresum.planner.composite import routing, scripts
from foresum.planner.composite.graphs import PreparedGraph, writing_graph
from foresum.planner.composite.scripts import Question, StagePlan
from foresum.planner.compute import computations
from foresum.planner.compute.faults import note_of
from foresum.planner.partials import Kept
from foresum.planner.process.executor_queue import COMPILING, Meter
from foresum.planner.process.metering import LastStep
from foresum.planner.process.sending import RETRY_SECONDS
from foresum.planner.publisher import Publisher

A = TypeVar("A")
T = TypeVar("T")

HELD_SHARE = 4
"""An executor is given results of at most one in so many of the bytes that it may use."""
KEPT_BYTES = 64 << 10
"""A snapshot keeps a stage's exact answer of up to this size, for the job's next owner."""
EARLY_ROWS = 100_000
"""No early answer is made of a stage's exact one that is longer."""
PART_BYTES = 64 << 20
"""The rows that a COPY is to write are stored in parts of about this size."""
MOST_NARROWINGS = 8
GROUP_BYTES = 1000
"""A small pool scans about so many stored bytes in the time that passing on one group takes."""
log = logging.getLogger(__name__)


class _Outgrown(Sorted):
    """Stages have failed where fragments may not, as when a result is too large to pass on."""


class _Uncut(QueryError):
    """Stages cannot run the rest of the query, which had no plan until a PIVOT's values were in."""


class Host(Protocol):
    """The planner's process."""

    config: Config

    async def compute(
        self,
        key: str,
        user: str,
        purpose: str,
        function: Callable[..., T],
        *args: object,
        meter: Meter | None = None,
    ) -> T: ...

    def bill(self, bill: Bill) -> None: ...

    async def start_stage(self, order: Start) -> None: ...

    async def start_graph(
        self, order: Start, graph: PreparedGraph | None = None, measures: list[int] | None = None
    ) -> object: ...

    def stop(self, job: str, epoch: int) -> None: ...

    async def table(self, version: str) -> Table: ...

    async def lookup(self, blob: str) -> pa.Table: ...

    async def fetch(self, blob: str) -> bytes: ...

    async def store(self, job: str, rows: pa.Table) -> str: ...

    async def send(self, message: Publish | Conclude) -> None:
        """Returns once a snapshot is acknowledged."""


class StagedJob:
    def __init__(
        self, host: Host, order: Start, table: Table, question: Question, stage_plan: StagePlan
    ) -> None:
        self._host, self._order, self._job = host, order, order.job
        self._table, self._question, self._stage_plan = table, question, stage_plan
        self._may_estimate = True
        self._publisher = Publisher(self, order.epoch, order.last, host.config.tuning.planner)
        age = max(time.time() - self._job.submitted, order.last.elapsed if order.last else 0.0)
        self._born = time.monotonic() - age
        self._last = order.last
        self._outgoing: list[Publish | Conclude] = []
        self._news = asyncio.Event()
        self._ending: Conclude | None = None
        self._messages: dict[str, Note] = {}
        self._said = Note()
        self.stages: dict[str, Job] = {}
        """Those that have begun. This and the rest are by the name of the stage's result."""
        self._latest: dict[str, Manifest] = {}
        self._begun: dict[str, Job] = {}
        """By id, with those that narrower ones have replaced."""
        self._narrowings, self._is_running = 0, False
        self._results: dict[str, pa.Table] = {}
        self._blobs: dict[str, str] = {}
        self._floors = order.last.by_table() if order.last else {}
        """What an earlier owner listed as scanned."""
        self._results_told = 0
        """A snapshot goes at once for each new one, so that no later owner computes it again."""
        self._is_stale = False
        """Whether a stage has news that the job's snapshots lack."""
        self._last_step = LastStep(self._job.request.max_cost, self._bill)

    def to_coordinator(self, message: Publish | Conclude) -> None:
        self._outgoing.append(message)

    def hear(self, message: Publish | Conclude) -> None:
        id = message.manifest.job if isinstance(message, Publish) else message.job
        name = next(name for name, job in self.stages.items() if job.id == id)
        if isinstance(message, Publish):
            first = self._latest.get(name, message.manifest)
            demand = first.demand if self._publisher.is_blank else None
            self._latest[name], self._is_stale = replace(message.manifest, demand=demand), True
            self._born = min(self._born, time.monotonic() - message.manifest.elapsed)
            if message.manifest.exact:  # it says so itself if it stops waiting before that
                self._messages.pop(name, None)
        elif message.state == "running":
            said = message.message and f"{name}: {message.message}"
            self._messages[name] = Note(said, message.awaits)
        elif self._ending is None:
            why = (
                f"{name} had its share of the max_cost, and " * message.lacks_money
                + message.message
            )
            self._ending = replace(message, job=self._job.id, message=why)
        self._news.set()

    async def begin(self) -> None:
        """Raises `Overloaded` as a job of one stage would."""
        retry_after, stages = self._order.retry_after, self._stage_plan.script.stages
        if retry_after and (any(stage.needs for stage in stages) or not self._stage_plan.names):
            raise Overloaded.of("the workers have more scans than they can do", retry_after)
        await self._start_due(retry_after)

    async def run(self) -> None:
        job, epoch, self._is_running = self._job, self._order.epoch, True
        try:
            await self._run_stages()
        except Fenced:
            pass
        except JobStopped as late:
            self._publisher.end(Conclude(job.id, epoch, "stopped", str(late)))
            with suppress(Fenced):
                await self._flush()
            self._host.stop(job.id, epoch)
        except Exception as error:
            if not isinstance(error, Error):
                log.exception("the job failed", extra={"job": job.id})
            why = str(error) if isinstance(error, Error) else f"internal error: {error!r}"
            why, _, _ = why.partition("\n\nLINE ")
            await self._host.send(Conclude(job.id, epoch, "failed", why, cause=cause_of(error)))

    async def _run_stages(self) -> None:
        """If stages turn out not to serve, the job begins again as a graph of fragments."""
        try:
            while not await self._advance():
                await self._wait()
        except (_Outgrown, _Uncut) as reason:
            try:
                await self._go_on_as(self._job, None)
            except QueryError as refusal:
                raise (reason if isinstance(reason, _Outgrown) else refusal) from None

    async def _go_on_as(self, job: Job, graph: PreparedGraph | None) -> None:
        self.release()
        order = replace(self._order, job=job, last=self._last, spent=self._cost, retry_after=0.0)
        measures = self._stage_plan.measures if self._stage_plan.names and not job.unloads else None
        await self._patiently(lambda own: self._host.start_graph(own, graph, measures), order)

    async def _write(self) -> bool:
        """Gives whether a COPY's answer is exact. It has then been handed on to be written."""
        job, script, results = self._job, self._stage_plan.script, self._results
        if not (job.unloads and script.columns) or len(self._latest) < len(script.stages):
            return False
        last = None if script.rest else self._latest[script.stages[-1].name]
        if not (last.exact if last else len(results) == len(script.stages)):
            return False
        job.unloads.require_fit(script.columns)
        try:
            answer = last.answer if last else await self._exact()
        except QueryError as error:
            raise _Outgrown(str(error)) from None
        rows, pages = answer.cells, [page.blob for page in answer.pages]
        length = 1 + len(rows) * PART_BYTES // max(1, rows.nbytes)
        starts = range(0, max(len(rows), not pages), length)
        blobs = [await self._host.store(job.id, rows.slice(start, length)) for start in starts]
        parts = {f"_part{number}": blob for number, blob in enumerate(blobs + pages)}
        made = ((stage.table, self._latest[stage.name]) for stage in script.stages)
        counted = [(table, manifest.table, manifest.chunks) for table, manifest in made]
        if job.table and all(version != job.table for _, version, _ in counted):
            counted.append((self._table.name, job.table, self._unstaged))
        job = replace(job, lookups=parts)
        await self._go_on_as(job, writing_graph(job, script.columns, counted))
        return True

    def release(self) -> None:
        for stage in self.stages.values():
            self._host.stop(stage.id, self._order.epoch)

    async def _wait(self) -> None:
        """For news, or until a withheld answer is due: a stalled stage brings no more news."""
        publisher, age = self._publisher, time.monotonic() - self._born
        try:
            async with asyncio.timeout(publisher.due - age if publisher.is_withholding else None):
                await self._news.wait()
        except TimeoutError:
            publisher.release()

    async def _advance(self) -> bool:
        """Act on the stages' news. Gives whether the job is over."""
        self._news.clear()
        ending = self._ending
        has_failed = ending and ending.state == "failed" and not ending.loss
        if ending and has_failed and (self._stage_plan.script.is_eager or self._job.unloads):
            raise _Outgrown(ending.message, ending.cause)
        while not ending and await self._take_results():
            if len(self.stages) < len(self._stage_plan.script.stages) or not self._stage_plan.names:
                args = scripts.plan_stages, self._question, self._results
                stage_plan = await self._compute(COMPILING, scripts.attempt, *args)
                if isinstance(stage_plan, QueryError):
                    raise _Uncut(str(stage_plan)) if stage_plan.is_unsupported else stage_plan
                self._stage_plan = stage_plan
                await self._start_due()
        if not ending and await self._write():
            return True
        is_over = not self._job.unloads and await self._offer()
        if self._job.request.stop_when_ready and self._publisher.is_enough:
            why = "it was asked to stop when ready"
            ending = ending or Conclude(self._job.id, self._order.epoch, "stopped", why)
        if ending and not is_over:
            self._publisher.end(ending)
        elif not is_over and (note := Note.gravest(self._messages.values())) != self._said:
            job, epoch, self._said = self._job.id, self._order.epoch, note
            self._outgoing.append(Conclude(job, epoch, "running", note.message, awaits=note.awaits))
        if ending or is_over:
            self.release()
        await self._flush()
        if not (is_over or ending or self._publisher.is_ready or self._news.is_set()):
            await self._narrow()
        return is_over or ending is not None

    async def _flush(self) -> None:
        while self._outgoing:
            await self._host.send(sent := self._outgoing.pop(0))
            if isinstance(sent, Publish):
                self._last = sent.manifest
                self._publisher.acknowledge()

    async def _narrow(self) -> None:
        names, latest = self._stage_plan.early if self._stage_plan.script.rest else (), self._latest
        are_ready = all(
            name in latest
            and latest[name].answer.ready
            and latest[name].job == self.stages[name].id
            for name in names
        )
        if not (names and are_ready) or self._narrowings == MOST_NARROWINGS:
            return
        self._narrowings += 1
        for name in names:
            old, last = self.stages[name], latest[name]
            can_resume = not last.exact and (last.resume or not last.scanned)
            if can_resume and (width := widest_error(StageAnswer(last.answer, last.measures))):
                self._host.stop(old.id, self._order.epoch)
                id = f"{old.id.partition('.')[0]}.{self._narrowings}"
                job = replace(old, id=id, request=replace(old.request, error=width / 2))
                self.stages[name] = self._begun[id] = job
                unready = replace(last, answer=replace(last.answer, ready=False))
                await self._patiently(
                    self._host.start_stage, Start(job, self._order.epoch, unready)
                )

    async def _start_due(self, retry_after: float = 0.0) -> None:
        stages, last = self._stage_plan.script.stages, self._order.last
        due = [s for s in stages if s.name not in self.stages and s.needs <= self._results.keys()]
        earlier = {each.name: each for each in last.stages} if last else {}
        starts = []
        for stage in due:
            job = await self._job_of(stage, stages.index(stage) + 1)
            self.stages[stage.name] = self._begun[job.id] = job
            before = earlier.get(stage.name)
            if before and before.request.sql != stage.sql:  # another release cut it otherwise
                before = None
            if before and before.lookups != job.lookups:  # a result came out otherwise this time
                stale = replace(before.manifest, resume=None)
                before = replace(before, manifest=stale, has_rows=False)
            if before and before.has_rows and job.edition == ANSWERS_EDITION:
                self._latest[stage.name] = replace(before.manifest, job=job.id, cost=0.0)
                self._news.set()
            else:
                resumed = replace(before.manifest, cost=0.0, exact=False) if before else None
                order = Start(job, self._order.epoch, resumed, retry_after, self._kept_by(job))
                starts.append(self._patiently(self._host.start_stage, order))
        for outcome in await asyncio.gather(*starts, return_exceptions=True):
            if outcome is not None:
                raise outcome

    def _kept_by(self, stage: Job) -> KeepPartials | None:
        """The runs of the same stage in the last job that asked this. It checks that they fit."""
        if (kept := self._order.kept) is None:
            return None
        stages = decode(kept.data, Kept).stages if kept.data else {}
        return KeepPartials(kept.hint, stages.get(stage.id.partition(STAGE_MARK)[2], b""))

    async def _job_of(self, stage: Stage, number: int) -> Job:
        job, early = self._job, self._stage_plan.early.get(stage.name)
        request = early or replace(job.request, targets={}, stop_when_ready=False)
        if most := job.request.max_cost:
            given = (
                each.request.max_cost or 0
                for n, each in self.stages.items()
                if n not in self._results
            )
            left = most - self._cost - sum(given)
            share = left / (len(self._stage_plan.script.stages) - len(self.stages))
            request = replace(request, max_cost=max(share, most * 1e-9))
        for name in stage.lookups:
            if name in self._results and name not in self._blobs:
                self._require_room(name, self._results[name].nbytes, is_lookup=True)
                self._blobs[name] = await self._host.store(job.id, self._results[name])
        lookups = {name: (job.lookups | self._blobs)[name] for name in stage.lookups}
        request = replace(request, sql=stage.sql, params=None)
        return replace(job.stage(number, stage.table, request, lookups), is_input=early is None)

    async def _take_results(self) -> bool:
        """Gives whether any stage has newly ended. The job's own answer is left in its pages."""
        script, count = self._stage_plan.script, len(self._results)
        for stage in script.stages[: -1 if script.rest is None else None]:
            manifest = self._latest.get(stage.name)
            if manifest and manifest.exact and stage.name not in self._results:
                cells, pages = manifest.answer.cells, manifest.answer.pages
                held = sum(rows.nbytes for rows in self._results.values())
                self._require_room(stage.name, held + cells.nbytes + sum(p.size for p in pages))
                await self._require_few(stage, len(cells) + sum(page.rows for page in pages))
                pieces = [
                    table_from_bytes(await self._patiently(self._host.fetch, page.blob))
                    for page in pages
                ]
                rows = pa.concat_tables([cells] * bool(len(cells) or not pieces) + pieces)
                self._results[stage.name] = await self._compute(
                    "finishing", scripts.result_of, stage, rows
                )
        return len(self._results) > count

    async def _require_few(self, stage: Stage, groups: int) -> None:
        """One executor may take longer over so many groups than the pool takes to begin again."""
        if groups < routing.LEAST_ROWS or any(plan.listing for plan in self._stage_plan.plans):
            return
        tables = [await self._patiently(self._host.table, pin.table) for pin in self._job.pins]
        is_bulky = groups * GROUP_BYTES > sum(table.sizes.sum() for table in tables)
        if is_bulky and await self._compute(COMPILING, routing.can_be_graph, self._question):
            raise _Outgrown(f"the result of {stage.name} has {groups:,} rows, which is too many")

    def _require_room(self, name: str, size: int, is_lookup: bool = False) -> None:
        limits = self._host.config.limits
        most = limits.lookup_mb if is_lookup else limits.planner_memory_mb // HELD_SHARE
        if size > most << 20:
            limit = "lookup_mb" if is_lookup else f"planner_memory_mb / {HELD_SHARE}"
            raise _Outgrown(
                f"the result of {name} takes {size >> 20} MB, and limits.{limit} allows {most} "
                "for a result that the query goes on to use. Filter or aggregate it further"
            )

    async def _offer(self) -> bool:
        """Offer the best answer that the stages give. True if that is the exact one."""
        stage_plan, latest, results = self._stage_plan, dict(self._latest), self._results
        stages, is_stale, self._is_stale = stage_plan.script.stages, self._is_stale, False
        if not stage_plan.names or len(latest) < len(stages):
            return False
        answer: Answer | None = None
        subtotals: list[int] = []
        if stage_plan.script.rest is None:
            last = latest[stages[-1].name]
            answer, subtotals, is_exact = last.answer, last.subtotals, last.exact
        elif is_exact := len(results) == len(stages):
            answer = await self._exact()
        elif is_stale and stage_plan.early and not all(each.exact for each in latest.values()):
            parts = {
                n: StageAnswer(m.answer, m.measures, m.exact)
                for n, m in latest.items()
                if n in stage_plan.early
            }
            if any(p.answer.pages or len(p.answer.cells) > EARLY_ROWS for p in parts.values()):
                return False
            args = self._question, stage_plan, results
            answer = await self._estimate(scripts.early_answer, *args, parts)
        if answer is None or not (is_exact or is_stale):
            return False
        manifest = self._manifest(answer, subtotals, is_exact, latest)
        states = manifest.by_table()
        if is_exact or all(
            floor.scanned <= states[at].scanned for at, floor in self._floors.items()
        ):
            self._publisher.offer(manifest, urgent=is_exact or len(results) > self._results_told)
            self._results_told = len(results)
        return is_exact

    async def _estimate(self, function: Callable[..., T], *args: object) -> T | None:
        try:
            return (
                await self._compute("estimating", function, *args) if self._may_estimate else None
            )
        except JobStopped:
            raise
        except Exception as fault:
            note_of(fault, self._job.id)
            self._may_estimate = False
            return None

    async def _exact(self) -> Answer:
        most, args = (
            self._host.config.limits.result_mb,
            (self._question, self._stage_plan, self._results),
        )
        call = computations.within_limit, most, scripts.exact_answer, *args
        async with self._last_step.metered(self._cost) as meter:
            return await self._compute("finishing", *call, meter=meter)

    @property
    def _unstaged(self) -> ChunkStates:
        """Its own table's chunks, if no stage reads them: it is read whole, or only described."""
        none, everything = ChunkSet(), self._table.everything
        if self._question.layouts:
            return ChunkStates(none, none, everything)
        return ChunkStates(everything, none, none)

    def _manifest(
        self, answer: Answer, subtotals: list[int], is_exact: bool, latest: dict[str, Manifest]
    ) -> Manifest:
        job, stage_plan = self._job, self._stage_plan
        stages = [
            _snapshot(stage, self._begun[latest[stage.name].job], latest[stage.name], is_exact)
            for stage in stage_plan.script.stages
        ]
        own = [each.manifest for each in stages if each.manifest.table == job.table]
        scanned, sampled, pruned = ChunkStates.joint(own) if own else self._unstaged
        unrolled = ChunkSet().union(*(each.scanned - each.rolled for each in own))
        return Manifest(
            job=job.id,
            version=0,
            table=job.table,
            names=stage_plan.names,
            measures=stage_plan.measures,
            subtotals=subtotals,
            answer=answer,
            exact=is_exact,
            confidence=job.request.confidence,
            scanned=scanned,
            sampled=sampled,
            pruned=pruned,
            cost=self._cost,
            elapsed=time.monotonic() - self._born,
            rolled=scanned - unrolled if own else ChunkSet(),
            stages=stages,
        )

    @property
    def _cost(self) -> float:
        before = max(self._order.spent, self._order.last.cost if self._order.last else 0.0)
        return before + self._cost_of_epoch

    @property
    def _cost_of_epoch(self) -> float:
        return sum(manifest.cost for manifest in self._latest.values()) + self._last_step.cost

    def _bill(self) -> None:
        self._host.bill(Bill(self._job.id, self._order.epoch, self._cost_of_epoch))

    async def _patiently(self, call: Callable[[A], Awaitable[T]], argument: A) -> T:
        """A blob that cannot be had now only delays a job, once its submit has been answered."""
        while True:
            try:
                return await call(argument)
            except Unavailable as error:
                if not self._is_running:
                    raise
                if (note := Note(f"trying again: {error}", "retry")) != self._said:
                    job, epoch, self._said = self._job.id, self._order.epoch, note
                    said = Conclude(job, epoch, "running", note.message, awaits=note.awaits)
                    await self._host.send(said)
                    self._news.set()  # so that it is taken back
                await asyncio.sleep(RETRY_SECONDS)

    async def _compute(
        self, purpose: str, function: Callable[..., T], *args: object, meter: Meter | None = None
    ) -> T:
        """Stages heed the deadline by themselves. This has a moment more, for their last news."""
        job, key = self._job, f"{self._job.id}/{self._order.epoch}"
        budget, grace = Budget(job.request, self._born, 0.0), self._host.config.tuning.planner
        left = max(0.0, budget.seconds(time.monotonic())) + 2 * grace.last_estimate
        try:
            async with asyncio.timeout(left if job.request.deadline else None):
                return await self._host.compute(
                    key, job.user, purpose, function, *args, meter=meter
                )
        except TimeoutError:
            raise JobStopped(f"{budget.lateness(inf)}, while {purpose}") from None


def _snapshot(stage: Stage, job: Job, manifest: Manifest, is_last: bool) -> StageSnapshot:
    answer = manifest.answer
    has_rows = manifest.exact and not (is_last or answer.pages or answer.cells.nbytes > KEPT_BYTES)
    if not has_rows:
        manifest = replace(manifest, answer=Answer(pa.table({}), [], answer.ready))
    return StageSnapshot(stage.name, stage.table, job.request, job.lookups, manifest, has_rows)
