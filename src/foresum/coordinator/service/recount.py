"""The asks behind `foresum explain` and `foresum verify`.

Whoever verifies a snapshot does the folding, so that a large one costs the coordinator nothing.
The coordinator only hands single tasks to workers. It has the job's plan compiled itself, and
checks that a task names just the job's own chunks and samples and holds no SQL beyond a column's
name, so a caller can reach no other file.
"""

import asyncio
import random
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
import pyarrow as pa
from async_lru import alru_cache
from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.coordinator.access.rules import Access
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.model.codec import ChunkSet, decode, encode, table_to_bytes
from foresum.model.digests import Rerun
from foresum.model.errors import ChunkError, Denied, NotFound, QueryError, Unavailable
from foresum.model.job import Job, Pin
from foresum.model.messages.api import Compiled
from foresum.model.messages.service import GetPlan, RunRecount, Stowed
from foresum.model.messages.tasks import (
    KeyProbe,
    KeyRead,
    PointerRead,
    Read,
    Recount,
    Repeatable,
    ShardRecount,
)
from foresum.model.plan import Plan
from foresum.model.snapshot import Manifest
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Chunk, Table
from foresum.sql.expressions.expression import column
from foresum.synopses.redrawing import GONE, Redraw
from foresum.synopses.rollups.spans import merged_part
from foresum.tables import ON_WORKERS
from foresum.tables.parquet.unproved import as_proved
from foresum.tables.replicas import relocated
from foresum.wire import WHILE_ALIVE

NO_HOLDER = "no worker that holds what the snapshot lists is connected"
LOOK_SECONDS = 1.0
DRAWN_AT_ONCE = 8


class Inputs(NamedTuple):
    compiled: Compiled
    table: Table
    synopsis: Synopsis | None = None


class RecountAnswers:
    def __init__(
        self, access: Access, store: JobStore, blobs: Blobs, planners: Planners, workers: Workers
    ) -> None:
        self._store, self._blobs, self._planners, self._workers = store, blobs, planners, workers
        self._access = access
        self.answers: Answers = {GetPlan: self._plan, RunRecount: self._recount}

    async def _plan(self, visit: Visit, ask: GetPlan) -> Compiled:
        await self._store.mirror.sync(since=visit.arrived)
        if not self._access.may_know_plan(caller := ask.caller, self._store.status(ask.id).job):
            raise Denied(f"the plan of {ask.id} has the text of a view that is hidden from you")
        job, inputs = await self._load(visit, ask.id, ask.stage)
        if self._access.is_limited(caller, job):  # its user may see more than this one
            job = replace(job, visible={})
        if not (caller.manages_all_jobs or caller.user == job.user):
            job = replace(job, groups=(), visible={})
        return replace(inputs.compiled, job=replace(job, makes=None, loans=()))

    async def _recount(self, visit: Visit, ask: RunRecount) -> bytes:
        job, inputs = await self._load(visit, ask.id, ask.stage)
        self._access.require_whole(ask.caller, job)
        has_published = self._store.status(ask.id).progress.version > 0
        if has_published and not ask.stage and (await self._last(ask.id)).fragments:
            return bytes(table_to_bytes(await self._rerun(job, ask.task)))
        if (plan := inputs.compiled.plan) is None:
            raise QueryError("bad request: name one of the job's stages")
        task = _checked(ask.task, plan, inputs)
        newest = await self._newest(job.pins[0]) if job.table else None
        task, live = await self._relocated(task, newest) if newest else task, self._workers.live
        items = task.packs if isinstance(task, Read) else task.chunks
        peers = {n: live[n].hello.address for item in items for n in item.holders if n in live}
        order = Recount(plan, inputs.table.layout, job.lookups, task, peers)
        if not (newest and isinstance(task, Read) and len(task.packs) == 1):
            return await self._at_holder(order, items)
        with suppress(NotFound, Unavailable):
            return await self._at_holder(order, items)
        return await self._at_holder(await self._redrawn(order, task, inputs, newest), [])

    async def _redrawn(self, order: Recount, task: Read, inputs: Inputs, newest: Pin) -> Recount:
        """With its pack's rows from the files. Pointers go by each row's place in the pack."""
        (pack,), table, synopsis = task.packs, inputs.table, inputs.synopsis
        own = [table.by_id[id] for id in pack.chunks & table.everything]
        is_whole = len(own) == len(pack.chunks)
        if not (synopsis and own) or (isinstance(task, PointerRead) and not is_whole):
            raise NotFound(GONE)
        merged = {merged_part(name): view for name, view in synopsis.views.items()}
        view = (synopsis.views | merged).get(pack.part)
        chunks = relocated(own, await self._blobs.versions.load(newest.table, Table))
        drawn, bare = list[bytes](), replace(pack, chunks=ChunkSet(), holders=())
        for start in range(0, len(chunks), DRAWN_AT_ONCE):
            drawn += await asyncio.gather(
                *(
                    self._at_holder(Redraw(table.layout, each, bare, synopsis.recipe, view), [each])
                    for each in chunks[start : start + DRAWN_AT_ONCE]
                )
            )
        return replace(order, redrawn=drawn, view=view)

    async def _at_holder(self, order: Recount | Redraw, items: Sequence[Pack | Chunk]) -> bytes:
        """Has a worker that holds all the items carry it out."""
        live = self._workers.live
        able = set(live).intersection(*(item.holders for item in items if item.holders))
        if not able:
            raise Unavailable(NO_HOLDER)
        workers = [live[name] for name in able]
        workers.sort(key=lambda worker: random.expovariate(worker.hello.machine.cpu))
        *others, last = workers if any(item.holders for item in items) else workers[:1]
        for worker in others:
            with suppress(ChunkError):  # its copy may have gone since the job ran
                return await worker.link.call(order, bytes, WHILE_ALIVE)
        return await last.link.call(order, bytes, WHILE_ALIVE)

    async def _rerun(self, job: Job, basis: bytes) -> pa.Table:
        """The ledger knows nothing of this run, so it lasts only while its caller waits, and
        never waits for a worker."""
        newest, tables = {pin.table: (await self._newest(pin)).table for pin in job.pins}, []
        for versions in newest.items():
            old, new = [await self._blobs.versions.load(each, Table) for each in versions]
            tables.append(replace(old, chunks=relocated(old.chunks, new)))
        run = asyncio.ensure_future(self._planners.rerun(Rerun(job, basis, newest)))
        try:
            while (live := self._workers.live) and not any(t.beyond(live) for t in tables):
                if (await asyncio.wait([run], timeout=LOOK_SECONDS))[0]:
                    return run.result()
            raise Unavailable(NO_HOLDER)
        finally:
            run.cancel()

    async def _newest(self, pin: Pin) -> Pin:
        """A table that has replaced its own can only say where its files now are."""
        entry = self._access.entry((await self._blobs.versions.head(pin.table, Table)).name)
        if entry and entry.table and entry.lineage == pin.lineage != "":
            return replace(pin, table=entry.table, synopsis=entry.synopsis)
        if entry and entry.table and entry.source.startswith(ON_WORKERS):
            return replace(pin, table=entry.table)
        return pin

    async def _relocated(self, task: Repeatable, newest: Pin) -> Repeatable:
        """Repairs may have moved its files or packs since the job ran."""
        load = self._blobs.versions.load
        if not isinstance(task, Read):
            return replace(task, chunks=relocated(task.chunks, await load(newest.table, Table)))
        packs = (await load(newest.synopsis, Synopsis)).packs if newest.synopsis else []
        now = {pack.id: pack.holders for pack in packs}
        return replace(
            task, packs=[replace(p, holders=now.get(p.id, p.holders)) for p in task.packs]
        )

    async def _load(self, visit: Visit, id: str, stage: int) -> tuple[Job, Inputs]:
        await self._store.mirror.sync(since=visit.arrived)
        job = self._store.status(id).job
        if stage:
            stages = (await self._last(id)).stages
            if stage > len(stages):
                raise NotFound(f"job {id} has no stage {stage}")
            each = stages[stage - 1]
            job = job.stage(stage, each.table, each.request, each.lookups)
        return job, await _inputs(self._blobs, self._planners, encode(job))

    async def _last(self, id: str) -> Manifest:
        stored = self._store.stored(id, self._store.status(id).progress.version)
        stowed = Stowed(stored.inline, "" if stored.inline else stored.manifest)
        return decode(await stowed.read(self._blobs.get), Manifest)


def _checked(body: bytes, plan: Plan, inputs: Inputs) -> Repeatable:
    try:
        task: Repeatable = decode(body, Repeatable)  # type: ignore[arg-type]
        listing = task.span if isinstance(task, KeyRead | KeyProbe) else task
        if (groups := getattr(listing, "only", None)) is not None:
            groups.validate(full=True)
    except (msgspec.DecodeError, pa.ArrowException, OSError) as error:
        raise QueryError(f"bad request: {error}") from error
    synopsis = inputs.synopsis
    if isinstance(task, Read):
        plain = {"1", *(column("t", name).sql for name in plan.columns)}
        has_sql = task.clues or not plain.issuperset(task.controls)
        is_own = not has_sql and all(synopsis and pack in synopsis.packs for pack in task.packs)
    else:
        is_own = all(inputs.table.by_id.get(chunk.id) == chunk for chunk in task.chunks)
    if isinstance(task, ShardRecount):
        shards = ChunkSet().union(ChunkSet(), *task.batches)
        sharding = synopsis.shards.sharding if synopsis and synopsis.shards else None
        is_own &= task.sharding == sharding and len(task.batches) <= len(shards)
        is_own = is_own and shards <= ChunkSet(range(task.sharding.count))
    if not is_own:
        raise Denied("a recount may name only the job's own chunks and samples, and no SQL")
    return task


@alru_cache(maxsize=4, ttl=60)
async def _inputs(blobs: Blobs, planners: Planners, encoded: bytes) -> Inputs:
    job = decode(encoded, Job)
    table = await blobs.versions.load(job.table, Table)
    compiled = await planners.compiled(job)
    with suppress(NotFound):  # its plan does not need a synopsis that is lost
        if job.synopsis:
            synopsis = await blobs.versions.load(job.synopsis, Synopsis)
            return Inputs(compiled, as_proved(table, synopsis)[0], synopsis)
    return Inputs(compiled, as_proved(table, None)[0])
