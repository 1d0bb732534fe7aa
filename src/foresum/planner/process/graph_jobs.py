"""Starts the jobs that run as graphs of fragments: joins and windows over large tables' rows.

The planner hosts each one, and so keeps its budget, publishes its answer and fences it.
"""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from math import inf
from typing import Protocol, TypeVar
from uuid import uuid4

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from foresum.model.caching import SizedCache
from foresum.model.codec import ChunkSet, encode
from foresum.model.config import Config
from foresum.model.digests import digested
from foresum.model.errors import NotFound, Overloaded, QueryError
from foresum.model.job import STAGE_MARK, Job
from foresum.model.messages.control import Conclude, Publish, Start, Story, access_column
from foresum.model.messages.exchange import ShardRows
from foresum.model.messages.tasks import fragment_spec
from foresum.model.snapshot import Answer, ChunkStates, Manifest
from foresum.model.synopses.rollup import Demand
from foresum.model.table import NO_TABLE, Table
from foresum.planner import Inputs, Planner
from foresum.planner.composite.graphs import (
    Floors,
    PinnedTable,
    PreparedGraph,
    manifest_of,
)
from foresum.planner.composite.routes import Query, graph_of
from foresum.planner.composite.slices import (
    Slice,
    SlicedExecution,
    are_edges_cheap,
    first_share_for,
    is_worth_slicing,
    slices_in,
    soonest_first,
)
from foresum.planner.composite.slicing import UNSTORED, SlicePlan
from foresum.planner.inputs import Source
from foresum.planner.packs.rollups import checks_files
from foresum.planner.process.edges import EdgeExecution
from foresum.planner.process.pivoting import PivotExecution
from foresum.planner.process.recutting import RecutExecution
from foresum.scheduler import Execution, Host
from foresum.scheduler.fragments import FragmentExecution, ShardedChunks, TableScan
from foresum.synopses.rollups.layout import demand_key

T = TypeVar("T")


class Process(Protocol):
    """The planner's process."""

    config: Config

    async def compile(
        self,
        key: str,
        user: str,
        function: Callable[..., T],
        args: tuple[object, ...],
        reused: tuple[object, ...] = (),
    ) -> T: ...

    def stop(self, job: str, epoch: int) -> None: ...

    def wake(self) -> None: ...


def _sharded(job: Job, read: ShardRows | None, pinned: PinnedTable) -> ShardedChunks | None:
    _, table, synopsis = pinned
    if not (read and read.chunks and synopsis):
        return None
    (shards,) = (each for each in synopsis.generations if each.sharding == read.sharding)
    ids = read.chunks if checks_files(Source(job, table, synopsis, {}), len(read.chunks)) else ()
    return ShardedChunks(read, shards.holders, [table.by_id[id] for id in ids])


def _scans(job: Job, prepared: PreparedGraph, tables: list[PinnedTable]) -> dict[int, TableScan]:
    by_version, scans = {each.version: each.table for each in tables}, {}
    for scan in prepared.scans:
        if scan.fragment is not None:
            table = by_version[scan.version]
            chunks = [table.by_id[chunk] for chunk in scan.wanted]
            share = sum(chunk.size for chunk in chunks) / max(1, int(table.sizes.sum()))
            rows = share * (pc.sum(table.summaries["rows"]).as_py() or 0) or inf
            pinned = next(each for each in tables if each.version == scan.version)
            sharded = _sharded(job, prepared.sharded.get(scan.fragment), pinned)
            scans[scan.fragment] = TableScan(table.layout, chunks, scan.version, rows, sharded)
    return scans


def _thin(
    job: Job, plan: SlicePlan, prepared: PreparedGraph, tables: list[PinnedTable]
) -> dict[int, list[ShardedChunks]]:
    """By fragment, the thin shards that have some of the chunks which it scans."""
    by_version, found = {each.version: each for each in tables}, {}
    for fragment, version, _, wanted, _ in prepared.scans:
        if fragment is not None:
            reads = (replace(read, chunks=read.chunks & wanted) for read in plan.thin[fragment])
            found[fragment] = [s for r in reads if (s := _sharded(job, r, by_version[version]))]
    return found


def _run_edges(
    host: Host,
    job: Job,
    tables: list[PinnedTable],
    most: int,
    whole: dict[int, TableScan] | None,
    then: Callable[[Answer | None], None],
    prepared: PreparedGraph,
) -> Execution | None:
    """`whole` has the exact answer's scans. A replay has none, and reads files at any cost."""
    scans = _scans(job, prepared if whole else prepared._replace(sharded={}), tables)
    if whole and not are_edges_cheap(prepared.graph, scans, whole):
        then(None)
        return None
    return FragmentExecution(host.dispatcher, prepared.graph, scans, job.lookups, most, then)


def _asking_for_thin(
    manifest: Manifest, prepared: PreparedGraph, tables: dict[str, Table]
) -> Manifest:
    """The same snapshot, with a demand for thin shards by the columns that each scan is cut by."""
    stages = list(manifest.stages)
    for place, scan in enumerate(prepared.scans):
        origins = (
            () if scan.fragment is None else prepared.graph.fragments[scan.fragment].output.origins
        )
        if joined := tuple(filter(None, origins)):
            table, stage = tables[scan.version], stages[place]
            demand = Demand(demand_key(table.name, table.layout), (), (), 0.0, (), joined=joined)
            stages[place] = replace(stage, manifest=replace(stage.manifest, demand=demand))
    return replace(manifest, stages=stages)


STORY_BYTES = 8 << 20


class GraphJobs:
    def __init__(self, process: Process, planner: Planner) -> None:
        self._process, self._planner = process, planner
        self._chunks = SizedCache[tuple[str, float], tuple[NDArray[np.uint32], ChunkStates]](
            STORY_BYTES, lambda kept: kept[0].nbytes + len(encode(kept[1]))
        )
        """Of each job's own table, by the job's id and the time of its submit."""
        self._reruns: dict[str, asyncio.Future[pa.Table]] = {}

    async def prepare(self, query: Query, key: str = "") -> PreparedGraph:
        """Raises `QueryError` if the query is refused."""
        return await self._process.compile(key, query.job.user, graph_of, (query,), query.reused)

    def start(self, order: Start, query: Query, prepared: PreparedGraph) -> None:
        if order.retry_after and any(scan.wanted for scan in prepared.scans):
            raise Overloaded.of("the workers have more scans than they can do", order.retry_after)
        self._host(order, (order.job, query.tables, query.lookups, query.floors), prepared)

    async def rerun(self, query: Query, basis: bytes) -> pa.Table:
        """The answer's checksums, from a run over files that prunes and inherits nothing.

        Given an early snapshot's `basis`, it gives that snapshot's cells instead.
        """
        job, tables = query.job, query.tables
        if job.unloads:
            raise QueryError("a COPY keeps no rows to verify. Run its query, and verify that")
        none = ChunkSet()
        floors = {each.version: ChunkStates(each.table.everything, none, none) for each in tables}
        prepared = await self.prepare(query._replace(floors=floors))
        replay = (
            slices_in(basis, prepared.slices[0] if prepared.slices else None) if basis else None
        )

        def checking(prepared: PreparedGraph) -> PreparedGraph:
            slices = prepared.slices if replay else None
            return prepared._replace(graph=digested(prepared.graph), sharded={}, slices=slices)

        request = replace(job.request, deadline=None, max_cost=None)
        job = replace(job, id=f"{uuid4().hex}{STAGE_MARK}0", request=request)
        question = job, tables, query.lookups, floors
        self._reruns[job.id] = checksums = asyncio.Future[pa.Table]()
        try:
            self._host(Start(job, 1), question, prepared, checking, replay)
            return await checksums
        finally:
            del self._reruns[job.id]
            self._process.stop(job.id, 1)

    def hear(self, id: str, message: Publish | Conclude) -> None:
        """What the planner says of a job that the coordinator does not know. It may be a rerun."""
        if (checksums := self._reruns.get(id)) and not checksums.done():
            if isinstance(message, Publish):
                checksums.set_result(message.manifest.answer.cells)
            elif message.state != "running":
                checksums.set_exception(QueryError(message.message))

    def story(self, id: str, logged: Story) -> Story:
        """The planner's story, with the chunks of the job's own table if it is one of these."""
        if len(logged.chunks):
            return logged
        if (known := self._chunks.get((id, logged.submitted or 0.0))) is None:
            raise NotFound(f"no planner remembers job {id}")
        ids, (scanned, _, pruned) = known
        is_in = [np.isin(ids, chunks.to_array()) for chunks in (scanned, pruned)]
        columns = {
            "id": ids,
            "significance": pa.nulls(len(ids), pa.float64()),
            "state": np.select(is_in, ["scanned", "pruned"], "running"),
            "machine": pa.nulls(len(ids), pa.string()),
            "access": access_column(ids, pruned, ChunkSet()),
        }
        return replace(logged, chunks=pa.table(columns))

    def _host(
        self,
        order: Start,
        question: tuple[Job, list[PinnedTable], dict[str, pa.Table], Floors],
        prepared: PreparedGraph,
        change: Callable[[PreparedGraph], PreparedGraph] = lambda same: same,
        replay: list[Slice] | None = None,
    ) -> None:
        """`question` is what was prepared, and `change` is applied to the graph of its answer."""
        (job, tables, *_), last = question, order.last
        most, is_resumed = self._process.config.limits.lookup_mb << 20, order.is_adopted
        by_version = {each.version: each.table for each in tables}
        own, key = by_version.get(job.table, NO_TABLE), (job.id, job.submitted)
        wanted = ChunkSet().union(*(s.wanted for s in prepared.scans if s.version == job.table))
        ids = own.ids
        self._chunks[key] = ids, ChunkStates(ChunkSet(), ChunkSet(), own.everything - wanted)

        def execution(host: Host) -> Execution:
            def run_list(own: PreparedGraph, then: Callable[[Answer], None]) -> Execution:
                scans = _scans(job, own, tables)
                return FragmentExecution(host.dispatcher, own.graph, scans, job.lookups, most, then)

            def run_query(own: PreparedGraph) -> Execution:
                """However often it is planned, a job has the columns that it began with."""
                return answering(host, change(own.with_measures(prepared.own_outline.measures)))

            def run(own: PreparedGraph, small_bytes: int) -> Execution:
                steps = question, run_list, run_query, small_bytes
                return PivotExecution(host, own, *steps) if own.lists_values else run_query(own)

            return RecutExecution(host, prepared, question, run)

        def answering(host: Host, prepared: PreparedGraph) -> Execution:
            def finish(answer: Answer) -> None:
                manifest = manifest_of(job, prepared, answer)
                if prepared.no_slices == UNSTORED and is_worth_slicing(host.dispatcher, scans):
                    manifest = _asking_for_thin(manifest, prepared, by_version)
                host.finish(manifest)
                self._chunks[key] = ids, manifest.chunks

            def exact() -> Execution:
                return FragmentExecution(
                    host.dispatcher,
                    prepared.graph,
                    scans,
                    job.lookups,
                    most,
                    finish,
                    is_resumed,
                    job.unloads,
                )

            def sliced(wanted: Slice, then: Callable[[Answer | None], None]) -> Execution:
                if wanted.core:
                    run = partial(_run_edges, host, job, tables, most, None if replay else scans)
                    return EdgeExecution(host, question, wanted.core, partial(run, then))
                own = wanted.of_scans(plan, wholes, thin)
                return FragmentExecution(host.dispatcher, plan.graph, own, job.lookups, most, then)

            def publish(answer: Answer, slices: list[Slice]) -> None:
                host.publish(manifest_of(job, early, answer, encode(slices)))

            scans = _scans(job, prepared, tables)
            if prepared.slices is None:
                host.dispatcher.note(f"it has no early answer, as {prepared.no_slices}")
                return exact()
            if not replay and (is_resumed or not is_worth_slicing(host.dispatcher, scans)):
                return exact()
            plan, early = prepared.slices
            wholes = _scans(job, early._replace(sharded={}) if replay else early, tables)
            seed = job.id if job.request.seed is None else job.request.seed
            thin, rest = ({}, None) if replay else (_thin(job, plan, early, tables), exact)
            steps, share = (sliced, publish, rest), first_share_for(host.dispatcher, scans)
            arrange = partial(soonest_first, host.dispatcher.machines, thin, plan.bits)
            return SlicedExecution(host, plan, job.request, seed, *steps, replay, share, arrange)

        age = max(time.time() - job.submitted, last.elapsed if last else 0.0)
        inputs = Inputs(job, order.epoch, last, own, None, {}, age, order.spent)
        spec = fragment_spec(job.user, job.submitted, prepared.graph.time_zone)
        spec = replace(spec, allowance=job.allowance)
        self._planner.host(inputs, spec, execution)
        self._process.wake()
