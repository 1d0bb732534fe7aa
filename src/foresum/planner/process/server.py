"""A planner process: the sockets and the clock around `foresum.planner`.

It runs no SQL: its executors do, and they keep nothing on disk but what a large sort spills. Its
coordinator gives it jobs and makes its snapshots durable, and if that link closes the process ends,
since its jobs will be given to another under a new epoch.
"""

import asyncio
import gc
import logging
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from typing import TypeVar, cast
from weakref import WeakKeyDictionary

import pyarrow as pa
from cachetools import LRUCache
from msgspec.structs import replace

from foresum.blobs.versions import KEPT_BYTES, Versions, size_of
from foresum.executors import Executors
from foresum.executors.errands import carry_out
from foresum.executors.lookups import LookupCache
from foresum.fold.plain import Fields
from foresum.model.catalog.purge import ClearScratch, ForgetQueries
from foresum.model.catalog.versions import reusable
from foresum.model.codec import ChunkSet
from foresum.model.config import Config, Member
from foresum.model.digests import Rerun
from foresum.model.errors import Error, Fenced, NotFound, OutOfMemory, Overloaded
from foresum.model.forecast import FindPruned, Predict
from foresum.model.job import STAGE_MARK, Job
from foresum.model.messages.api import Compiled, Outline
from foresum.model.messages.control import (
    AskUnscanned,
    Attach,
    Bill,
    Census,
    Compile,
    Conclude,
    Describe,
    Excludes,
    GetBlob,
    KeepPartials,
    Load,
    MentionTables,
    NameTables,
    Preload,
    Publish,
    Sketch,
    Spelled,
    SpellOut,
    Start,
    Started,
    Stop,
    Story,
)
from foresum.model.messages.errands import RunErrand
from foresum.model.messages.service import Evaluate, Translate, Translation
from foresum.model.snapshot import Manifest
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.planner import (
    Computation,
    Inputs,
    Planner,
    Prepared,
    Source,
    hold,
    prepare,
    resume_of,
    tables_named,
    warm,
)
from foresum.planner.composite import routes, scripts
from foresum.planner.composite.exclusion import excludes
from foresum.planner.composite.graphs import PinnedTable, PreparedGraph
from foresum.planner.composite.routes import Graph, Leaf, OfLeaf, Query, Route, Stages, Whole
from foresum.planner.composite.scripts import Question
from foresum.planner.compute.computations import prepare_plan
from foresum.planner.job import RunningJob
from foresum.planner.outlet import WorkerOrder
from foresum.planner.partials import Recorder, keep
from foresum.planner.passing import would_pass
from foresum.planner.process.evaluating import evaluate
from foresum.planner.process.executor_queue import COMPILING, CallQueue, Meter, OutOfCpu
from foresum.planner.process.forecasting import forecast, pruned_of
from foresum.planner.process.graph_jobs import GraphJobs
from foresum.planner.process.metering import long_call
from foresum.planner.process.outlining import outline_of
from foresum.planner.process.plain_finish import finished_here
from foresum.planner.process.sending import publish, put_page
from foresum.planner.process.staged_jobs import StagedJobs
from foresum.planner.process.worker_links import Hub
from foresum.sql.postgres.compared import compared_types
from foresum.sql.postgres.views import spell_out_views, translate_over_views
from foresum.sql.syntax.reads import tables_mentioned
from foresum.system import Background
from foresum.tables.parquet.unproved import AsProved
from foresum.tables.replicas import relocated
from foresum.wire import Handlers, Link, dial, listen
from foresum.wire.tls import node_context

T = TypeVar("T")
log = logging.getLogger(__name__)


class PlannerProcess:
    def __init__(self, config: Config, executors: Executors) -> None:
        self.config = config
        self._planner = Planner(self, time.monotonic, config.tuning, config.limits)
        self._hub = Hub(self._planner, config)
        self._executors = executors
        self._calls = CallQueue(executors, config.tuning.planner)
        self._background = Background()
        self._starting: dict[str, set[object]] = {}
        """By a job's id and epoch, a mark for each of its compilations. They may overlap."""
        self._recorders = WeakKeyDictionary[RunningJob, tuple[bytes, Recorder]]()
        """For each job that is to keep its runs, with its hint."""
        self._fields = WeakKeyDictionary[RunningJob, Fields | None]()
        self._versions, self._as_proved = Versions(self.fetch), AsProved()
        self._relocated = LRUCache[str, tuple[Table, int]](KEPT_BYTES, lambda kept: kept[1])
        """Versions of tables with their files' new holders, and the size of each."""
        self._lookups = LookupCache(config.limits.lookup_mb, self.fetch)
        self._staged = StagedJobs(self, self._planner)
        self._graphs = GraphJobs(self, self._planner)
        self._stepper = self._hub.stepper

    async def run(self, member: Member, number: int) -> None:
        config = self.config
        await self._prime(warm)
        server_tls = node_context(config.certificates, server=True)
        server = await listen(member.planner_address(number), self._hub.handlers, server_tls)
        orders: Handlers = {
            Preload: self._preload,
            Start: self._start,
            Stop: lambda _, order: self.stop(order.job, order.epoch, order.is_over),
            Compile: self._plan,
            Excludes: self._excludes,
            Sketch: self._outline,
            Predict: self._predict,
            FindPruned: self._find_pruned,
            Rerun: self._rerun,
            Evaluate: self._evaluate,
            Translate: self._translate,
            NameTables: self._name_tables,
            MentionTables: self._mention_tables,
            SpellOut: self._spell_out,
            RunErrand: self._run_errand,
            Describe: self._describe,
            Census: self._census,
            AskUnscanned: lambda _, ask: self._planner.unscanned(ask.job, ask.epoch, ask.table),
            ClearScratch: lambda *_: self._executors.clear_scratch(),
            ForgetQueries: self._forget_queries,
        }
        client_tls = node_context(config.certificates, server=False)
        self._coordinator = await dial(member.address, orders, client_tls)
        self._coordinator.send(Attach(number))
        gc.freeze()
        self._background.start(self._hub.run())
        await self._coordinator.closed
        server.close()

    def to_worker(self, name: str, message: WorkerOrder) -> None:
        self._hub.send(name, message)

    def to_coordinator(self, message: Publish | Conclude) -> None:
        id = message.job if isinstance(message, Conclude) else message.manifest.job
        if STAGE_MARK in id:
            self._staged.hear(id, message)
            self._graphs.hear(id, message)
        if isinstance(message, Publish):
            self._background.start(self._publish(message))
        elif STAGE_MARK not in id:
            self._coordinator.send(message)

    async def _publish(self, order: Publish) -> None:
        job, epoch, planner = order.manifest.job, order.epoch, self._planner
        running = planner.jobs.get(f"{job}/{epoch}")
        try:
            if STAGE_MARK not in job:
                await publish(self._coordinator, order, lambda: f"{job}/{epoch}" in planner.jobs)
        except Fenced:
            planner.stop(job, epoch)
        except Exception as error:
            planner.reject(job, epoch, error)
        else:
            planner.acknowledge(job, epoch)
            if running and order.manifest.exact:  # a try that is given up leaves nothing
                self._background.start(self._keep(running, order.manifest.pruned))
        self._stepper.wake()

    async def _keep(self, job: RunningJob, pruned: ChunkSet) -> None:
        hint, recorder = self._recorders.pop(job, (b"", None))
        if recorder:
            user, seconds = job.inputs.job.user, self.config.limits.finish_seconds
            call = Computation(
                "", user, "keeping runs", keep, (recorder, pruned), (), is_urgent=False
            )
            id = job.inputs.job.id
            try:
                data = cast(bytes, await self._calls.submit(call, seconds))
                data = self._staged.bundle(id, data) if STAGE_MARK in id else data
            except Exception as error:  # its message may quote rows
                log.warning("cannot keep the runs: %s", type(error).__name__, extra={"job": id})
            else:
                self._coordinator.send(KeepPartials(hint, data))

    def to_executor(self, computation: Computation) -> None:
        def settle(done: "asyncio.Future[object]") -> None:
            if not done.cancelled():
                error = cast(Exception | None, done.exception())
                self._planner.computed(computation, None if error else done.result(), error)
                self._stepper.wake()

        job = self._planner.jobs.get(computation.job)
        if (
            job
            and computation.is_light
            and (fields := self._fields.get(job))
            and (own := finished_here(computation, fields))
        ):
            (result := asyncio.Future[object]()).set_result(own)
        else:
            meter = long_call(job.charge, job.account.settle) if job else None
            result = self._calls.submit(computation, self.config.limits.finish_seconds, meter)
        result.add_done_callback(settle)

    def bill(self, bill: Bill) -> None:
        self._coordinator.send(bill)

    def withdraw(self, job: str) -> None:
        self._calls.withdraw(job)

    async def _preload(self, _: Link, order: Preload) -> None:
        with suppress(Error):  # the first job will try again
            table, synopsis = await self.load(order.table, order.synopsis)
            await self._prime(hold, *reusable(table), *(reusable(synopsis) if synopsis else ()))

    async def _forget_queries(self, _: Link, __: ForgetQueries) -> None:
        self._executors.retire()
        with suppress(Error):  # the next job will start another
            await self._prime(warm)

    async def _prime(self, function: Callable[..., None], *reused: object) -> None:
        """Make a call in each of the executors that are always kept."""
        computation = Computation("", "", "loading", function, reused, reused, is_urgent=False)
        seconds, count = self.config.limits.finish_seconds, self.config.tuning.planner.executors
        await asyncio.gather(*(self._calls.submit(computation, seconds) for _ in range(count)))

    async def load(self, table: str, synopsis: str | None) -> tuple[Table, Synopsis | None]:
        listed = await self.table(table)
        with suppress(NotFound):  # without one that is lost, every chunk is scanned
            if synopsis:
                return self._as_proved(listed, await self._versions.load(synopsis, Synopsis))
        return self._as_proved(listed, None)

    async def _query(self, job: Job, last: Manifest | None = None) -> Query:
        tables = [PinnedTable(p.table, *await self.load(p.table, p.synopsis)) for p in job.pins]
        if [each.table.name for each in tables[1:]] != list(job.others):  # `Job.stage` goes by them
            raise Error("internal error: a job's tables are not pinned under their own names")
        lookups = {name: await self.lookup(blob) for name, blob in job.lookups.items()}
        config, floors = self.config, last.by_table() if last else {}
        if last and last.scanned and not (job.route or last.stages):  # an earlier release began it
            job = replace(job, route="leaf")
        return Query(job, tables, lookups, config.limits.lookup_mb, config.tuning.planner, floors)

    async def _route(self, key: str, query: Query, of_leaf: OfLeaf[T]) -> Route[T]:
        try:
            return await self._choose(key, query, of_leaf)
        except (OutOfCpu, OutOfMemory):
            if query.job.route or query.floors:  # it must go on as it began
                raise
        return await self._choose(key, query._replace(settles=True), of_leaf)

    async def _choose(self, key: str, query: Query, of_leaf: OfLeaf[T]) -> Route[T]:
        job = query.job
        route: Route[T] | Whole
        route = await self.compile(key, job.user, routes.choose, (query, of_leaf), query.reused)
        if not isinstance(route, Whole):
            return route
        args = query, route, (rows := await self.lookup(job.whole or ""))
        return await self.compile(key, job.user, routes.choose_over, args, (*query.reused, rows))

    async def _start(self, _: Link, order: Start) -> Started:
        job, key, began = order.job, f"{order.job.id}/{order.epoch}", time.monotonic()
        with self._compiling(key) as require_wanted:
            await self._relocate(order.holders)
            query = await self._query(job, order.last)
            query = query._replace(kept=_kept(order), may_ask_for_rows=True)
            require_wanted()
            of_leaf = partial(prepare_plan, scanned=_resumed(order), quick=self._planner.quick())
            route = await self._route(key, query, of_leaf)
            require_wanted()
            started = _started(route)
            if order.only_compiles:
                return started
            if isinstance(route, Leaf):
                to_scan = self._start_leaf(order, query.source, route.made, began)
                return replace(started, is_brief=not to_scan)
            if isinstance(route, Graph):
                self._graphs.start(order, query, route.prepared)
                return started
            question, table = query.question, await self.table(job.table)
            if route.is_whole:
                question = question.over(await self.lookup(job.whole or ""))
            require_wanted()
            await self._staged.start(order, table, question, route.stage_plan)
            return started

    async def start_graph(
        self, order: Start, graph: PreparedGraph | None = None, measures: list[int] | None = None
    ) -> None:
        """Of a job whose stages have ended, or turned out not to serve."""
        job, key = order.job, f"{order.job.id}/{order.epoch}"
        with self._compiling(key) as require_wanted:
            query = await self._query(replace(job, lookups={}) if graph else job, order.last)
            graph = graph or await self._graphs.prepare(query, key)
            graph = graph if measures is None else graph.with_measures(measures)
            require_wanted()
            self._graphs.start(order, query, graph)

    async def start_stage(self, order: Start) -> None:
        job, key, began = order.job, f"{order.job.id}/{order.epoch}", time.monotonic()
        with self._compiling(key) as require_wanted:
            source = (await self._query(job)).source
            require_wanted()
            args = source, _resumed(order), self._planner.quick(), _kept(order)
            prepared = await self.compile(key, job.user, prepare, args, source.reused)
            require_wanted()
            self._start_leaf(order, source, prepared, began)

    def _start_leaf(self, order: Start, source: Source, prepared: Prepared, began: float) -> int:
        """Gives the number of chunks that it must scan, or read from shards."""
        job, last, key = order.job, order.last, f"{order.job.id}/{order.epoch}"
        spared = prepared.pruned | prepared.paths.rolled
        spared |= prepared.recorder.taken.chunks if prepared.recorder else ChunkSet()
        left = source.table.everything - spared
        ask = self.config, self._planner, source, prepared, left
        if order.retry_after and not would_pass(*ask, time.monotonic()):
            raise Overloaded.of("the workers have more scans than they can do", order.retry_after)
        age = max(time.time() - job.submitted, last.elapsed if last else 0.0)
        tables = source.table, source.synopsis, source.lookups
        inputs = Inputs(job, order.epoch, last, *tables, age, order.spent, time.monotonic() - began)
        self._planner.start(inputs, prepared)
        if running := self._planner.jobs.get(key):
            self._fields[running] = prepared.fields
        if order.kept and prepared.recorder:
            self._recorders[self._planner.jobs[key]] = order.kept.hint, prepared.recorder
        self._stepper.wake()
        return len(left)

    @contextmanager
    def _compiling(self, key: str) -> Iterator[Callable[[], None]]:
        """Gives a check that raises `Fenced` if the job has been stopped meanwhile."""

        def require_wanted() -> None:
            if mark not in self._starting.get(key, ()):
                raise Fenced("the job was stopped")

        marks = self._starting.setdefault(key, set())
        marks.add(mark := object())
        try:
            yield require_wanted
        finally:
            marks.discard(mark)
            if not self._starting.get(key):
                self._starting.pop(key, None)

    async def _plan(self, _: Link, order: Compile) -> Compiled:
        job = order.job
        route = await self._route("", await self._query(job), routes.nothing_more)
        if isinstance(route, Leaf):
            return Compiled(job, route.plan)
        if isinstance(route, Graph):
            return Compiled(job, route.alone, graph=route.prepared.graph)
        return Compiled(job, route.alone, route.stage_plan.plans, route.stage_plan.script.rest)

    async def _excludes(self, _: Link, order: Excludes) -> bool:
        args = (query := await self._query(order.job)), order.table, list(order.paths)
        return await self.compile("", order.job.user, excludes, args, query.reused)

    async def _predict(self, _: Link, order: Predict) -> Outline:
        route = await self._route("", query := await self._query(order.job), routes.nothing_more)
        return Outline(
            [], [], pa.table({}), forecast=await forecast(self, self._planner, query, route)
        )

    async def _find_pruned(self, _: Link, order: FindPruned) -> ChunkSet:
        route = await self._route("", query := await self._query(order.job), routes.nothing_more)
        return await pruned_of(self, query, route, order.table)

    async def _outline(self, _: Link, order: Sketch) -> Outline:
        route = await self._route("", await self._query(order.job), outline_of)
        if isinstance(route, Stages):
            return await self.compile("", order.job.user, scripts.outline_of, (route.stage_plan,))
        return route.made if isinstance(route, Leaf) else route.prepared.outline

    async def _rerun(self, _: Link, order: Rerun) -> pa.Table:
        await self._relocate(order.newest)
        return await self._graphs.rerun(await self._query(order.job), order.basis)

    async def _spell_out(self, _: Link, order: SpellOut) -> Spelled:
        return await self.compile("", order.user, spell_out_views, (order,))

    async def _run_errand(self, _: Link, order: RunErrand) -> memoryview:
        args = order.module, order.name, order.args
        return await self.compute("", order.user, "reading what was sent", carry_out, *args)

    async def _mention_tables(self, _: Link, order: MentionTables) -> list[str]:
        return await self.compile("", order.user, tables_mentioned, (order.sql,))

    async def _evaluate(self, _: Link, ask: Evaluate) -> pa.Table:
        args = ask.sql, ask.time_zone, ask.setup, ask.tables, ask.open_params, ask.now
        return await self.compile("", ask.caller.user, evaluate, args)

    async def _translate(self, _: Link, ask: Translate) -> Translation:
        if ask.is_for_types:
            args = ask.sql, ask.params, ask.columns
            return await self.compile("", ask.caller.user, compared_types, args)
        return await self.compile("", ask.caller.user, translate_over_views, (ask,))

    async def _name_tables(self, _: Link, order: NameTables) -> list[str]:
        return await self.compile("", order.user, tables_named, (order.sql,))

    async def compile(
        self,
        key: str,
        user: str,
        function: Callable[..., T],
        args: tuple[object, ...],
        reused: tuple[object, ...] = (),
        purpose: str = COMPILING,
        meter: Meter | None = None,
    ) -> T:
        computation, limits = (
            Computation(key, user, purpose, function, args, reused),
            self.config.limits,
        )
        seconds = limits.compile_seconds if purpose == COMPILING else limits.finish_seconds
        result = self._calls.submit(computation, seconds, meter)
        try:
            await asyncio.wait([result])
        finally:
            result.cancel()  # unless it is done: its caller has gone
        if result.cancelled():
            raise Fenced("the job was stopped")
        return cast(T, result.result())

    async def compute(
        self,
        key: str,
        user: str,
        purpose: str,
        function: Callable[..., T],
        *args: object,
        meter: Meter | None = None,
    ) -> T:
        lookups = (rows for x in args if isinstance(x, Question) for rows in x.lookups.values())
        return await self.compile(key, user, function, args, tuple(lookups), purpose, meter)

    def stop(self, job: str, epoch: int, is_over: bool = True) -> None:
        self._starting.pop(key := f"{job}/{epoch}", None)
        self._planner.stop(job, epoch, is_over)
        self._staged.stop(job, epoch)
        self._calls.withdraw(key)
        self._stepper.wake()

    def wake(self) -> None:
        self._stepper.wake()

    async def send(self, message: Publish | Conclude) -> None:
        if isinstance(message, Conclude):
            if message.state != "running":
                self._planner.settle(message.job, message.epoch)
            return self._coordinator.send(message)
        return await publish(self._coordinator, message, lambda: True)

    async def store(self, job: str, rows: pa.Table) -> str:
        return (await put_page(self._coordinator, job, rows, lambda: True)).blob

    async def table(self, version: str) -> Table:
        """With the latest holders that any job has been told of. They are no part of a version."""
        kept = self._relocated.get(version)
        return kept[0] if kept else await self._versions.load(version, Table)

    async def _relocate(self, newest: Mapping[str, str]) -> None:
        for version, later in newest.items():
            if later != version:
                old, new = [await self._versions.load(each, Table) for each in (version, later)]
                if old.is_local:
                    moved = replace(old, chunks=relocated(old.chunks, new))
                    self._relocated[version] = moved, size_of(old)

    def _describe(self, _: Link, order: Describe) -> Story:
        with suppress(NotFound):
            return self._graphs.story(order.job, self._planner.story(order.job))
        return self._staged.story(order.job)

    def _census(self, _: Link, __: Census) -> dict[str, Load]:
        now = time.monotonic()
        return {
            name: Load(max(0.0, m.early_free - now), max(0.0, m.sweep_free - now), m.draining)
            for name, m in self._planner.pool.machines.items()
        }

    async def fetch(self, blob: str) -> bytes:
        return await self._coordinator.begin_call(GetBlob(blob), bytes)

    async def lookup(self, blob: str) -> pa.Table:
        return await self._lookups.get(blob)


def _kept(order: Start) -> bytes | None:
    return order.kept.data if order.kept else None


def _started(route: Route[Prepared]) -> Started:
    if isinstance(route, Leaf):
        return Started(route.made.reads or {}, "leaf")
    if isinstance(route, Graph):
        return Started(route.prepared.reads, "graph")
    return Started(route.reads, "stages")


def _resumed(order: Start) -> ChunkSet:
    return run.chunks if (run := resume_of(order.job, order.last)) else ChunkSet()


async def run_planner(config: Config, member: Member, number: int, executors: Executors) -> None:
    try:
        await PlannerProcess(config, executors).run(member, number)
    finally:
        executors.close()
