"""Building a table's synopsis on the workers.

The steps of a build run on a thread, and hand each batch of work to the event loop. Only summaries
and counts come back here. Every call can be repeated with the same result, so the cure for any
fault is to do the work again elsewhere.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from math import inf
from time import monotonic
from typing import Any, TypeVar

from msgspec.structs import replace

from foresum.coordinator.pool.workers import Worker, Workers
from foresum.coordinator.synopses.build_tasks import (
    NO_WORKER_SECONDS,
    TICK,
    RemoteTask,
    speeds,
)
from foresum.coordinator.synopses.build_workers import BUILD_BYTES_S, Crew, Troubles
from foresum.coordinator.synopses.pack_holders import Holdings, peers_of
from foresum.coordinator.synopses.publishing import Commit, Publication
from foresum.coordinator.synopses.sharding import PoolShards
from foresum.coordinator.synopses.whereabouts import Whereabouts
from foresum.model.codec import ChunkSet
from foresum.model.errors import Unavailable
from foresum.model.pieces import StagedRows
from foresum.model.synopses.placement import COPIES
from foresum.model.synopses.synopsis import Choice, Pack, Recipe, Synopsis, View
from foresum.model.table import Chunk, Table
from foresum.model.tuning import RollupTuning
from foresum.synopses.bundles import Bundler
from foresum.synopses.kinds import KINDS
from foresum.synopses.lifecycle import Wanted, build
from foresum.synopses.samples import calls, holders
from foresum.synopses.samples.draw import Trial
from foresum.synopses.samples.executor import DEFAULT_SIZES, Harvest, Sizes
from foresum.synopses.samples.layers import chunks_of, rates_of
from foresum.tables.stores import s3

T = TypeVar("T")

ROUNDS = 8
QUIET_SECONDS = 1.0
"""A build publishes nothing for so long, as a short one is soon done."""
LONG_SECONDS = 3.0
"""A first build that reads for longer stores its samples before it begins on the views."""
NOTICED_SECONDS = 0.02
"""Jobs give way to the first samples of a table that takes longer to read."""
WAVE_SECONDS, WAVE_CHUNKS = 20.0, 4
"""A first wave takes about so long, and gives each worker so many."""
PACK_SECONDS, MERGED_ROW_SECONDS = 0.5, 1e-6
"""What a full core is first expected to need for one."""
RUN_CHUNKS = 6
"""A worker takes up to so many S3 objects in a row, and fetches each while it reads the last."""
log = logging.getLogger(__name__)


async def _ignore(_: Synopsis) -> None:
    pass


async def build_synopsis(
    workers: Workers,
    table: Table,
    wanted: Wanted,
    previous: Synopsis | None,
    sizes: Sizes = DEFAULT_SIZES,
    commit: Commit | None = None,
    conclude: Commit = _ignore,
    troubles: Troubles | None = None,
    lineage: str = "",
    copies: int = COPIES,
    whereabouts: Whereabouts | None = None,
) -> Synopsis:
    """Chunks that cannot be read now are left without samples. Raises `Unavailable`.

    `commit` is given each part of the work as it becomes usable, and `conclude` the result. No
    sweep takes their packs meanwhile. Each shard gets so many `copies`. The caller may keep the
    `whereabouts` current.
    """
    if not workers.live:
        raise Unavailable("no worker is connected")
    await _await_holders(workers, published := Holdings.of([previous] if previous else []))
    crew = Crew(workers, troubles or Troubles(), lineage, whereabouts)
    publication = Publication(crew, published.packs)
    executor = _Pool(crew, publication, table, commit, wanted.tuning, copies)
    try:
        synopsis = await executor.build(wanted, sizes, previous)
        for _ in range(ROUNDS):  # a worker may have died with the packs that it wrote
            if not await Holdings.of([synopsis]).find_lost(workers):
                break
            synopsis = await executor.build(replace(wanted, review=False), sizes, synopsis)
        synopsis = await publication.hand_over(synopsis, conclude, is_final=True)
    finally:
        executor.stop()
        await crew.disband()
    await crew.log_costs()
    return synopsis


async def _await_holders(workers: Workers, held: Holdings) -> None:
    """Absent workers get a moment to come back, as after a restart, before they are replaced."""
    names, began = {pack.holders[0] for pack in held.packs}, monotonic()
    for shards in held.generations:
        names.update(*filter(workers.live.keys().isdisjoint, shards.holders))

    def may_return(name: str) -> bool:
        return monotonic() < min(workers.left.get(name, inf), began) + NO_WORKER_SECONDS

    while any(map(may_return, names - workers.live.keys())):
        await asyncio.sleep(TICK)


class _Pool:
    """The workers as a `BuildExecutor`. That protocol's methods are for the build's threads."""

    is_parallel = True

    def __init__(
        self,
        crew: Crew,
        publication: Publication,
        table: Table,
        commit: Commit | None,
        tuning: RollupTuning,
        copies: int,
    ) -> None:
        self._crew, self._workers, self._id = crew, crew.workers, crew.build
        self._publication, self._table, self._commit = publication, table, commit
        self._began, self._is_expected = monotonic(), False
        self._loop = asyncio.get_running_loop()
        self._thread = ThreadPoolExecutor(1)  # its own, lest long builds fill the shared ones
        self._ended: Future[Any] = Future()
        self._bundler = Bundler(table)
        self._stage_again: Callable[[list[Chunk]], Awaitable[object]]
        """Stages some chunks' rows for the packs that come next."""
        self._staged: dict[int, Worker] = {}
        self._shards = PoolShards(crew, table, self._wait, tuning.most_direct, copies)

    async def build(self, wanted: Wanted, sizes: Sizes, previous: Synopsis | None) -> Synopsis:
        steps = partial(build, self, self._shards, self._table, wanted, sizes, previous)
        return await self._loop.run_in_executor(self._thread, steps)

    def stop(self) -> None:
        self._ended.set_result(None)
        self._thread.shutdown(wait=False)

    @property
    def hands(self) -> int:
        return len(self._workers.live)

    def first_wave(self, chunks: list[Chunk]) -> int:
        share = WAVE_SECONDS / self._seconds(chunks)
        least = max(1, WAVE_CHUNKS * len(self._workers.live), int(share * len(chunks)))
        return least if self._commit else len(chunks)

    def expect_samples(self, chunks: list[Chunk]) -> None:
        size = sum(c.size for c in chunks) if self._seconds(chunks) > NOTICED_SECONDS else 0
        if size or self._is_expected:
            self._loop.call_soon_threadsafe(self._crew.expect_samples, size)
        self._is_expected = bool(size)

    def handy(self, chunks: list[Chunk]) -> list[Chunk]:
        known = speeds(dict(self._workers.live))
        best = [max((known.get(name, 0.0) for name in c.holders), default=1.0) for c in chunks]
        usual = sorted(best)[len(best) // 2]
        return [chunk for chunk, own in zip(chunks, best, strict=True) if own >= usual]

    def is_long(self, chunks: list[Chunk]) -> bool:
        """Objects are never read twice for this, as fetching them is most of their time."""
        is_local = bool(chunks and self._commit) and not s3.is_url(chunks[0].path)
        return is_local and not self._bundler and self._seconds(chunks) > LONG_SECONDS

    def _seconds(self, chunks: list[Chunk]) -> float:
        """Gives about how long the pool takes to read these."""
        machines = [worker.hello.machine for worker in list(self._workers.live.values())]
        pace = sum(min(m.cpu * BUILD_BYTES_S, (m.read_mb_s or inf) * 1e6) for m in machines)
        return sum(map(self._bundler.bulk, chunks)) / pace if pace else inf

    def publish(self, synopsis: Synopsis, at_once: bool = False) -> bool:
        if not (self._commit and (at_once or monotonic() >= self._began + QUIET_SECONDS)):
            return False
        self._wait(self._publication.hand_over(synopsis, self._commit, is_final=False))
        return True

    def derive_while_dealing(self, chunks: Iterable[int], views: dict[str, View]) -> None:
        self._loop.call_soon_threadsafe(self._crew.piggyback.offer, chunks, views)

    def read(self, readings: Mapping[int, calls.Reading]) -> Harvest:
        def stage(chunks: list[Chunk]) -> Coroutine[Any, Any, object]:
            return self._read({c.id: calls.Reading(views=readings[c.id].views) for c in chunks})

        self._stage_again, self._staged = stage, {}
        return self._wait(self._read(readings))

    async def _read(self, readings: Mapping[int, calls.Reading]) -> Harvest:
        found, layout = Harvest(), self._table.layout

        def note(chunk: Chunk, worker: Worker, has_candidates: bool) -> None:
            self._staged[chunk.id] = worker
            if has_candidates:
                self._crew.best[chunk.id] = worker.hello.name

        def collect(chunk: Chunk, worker: Worker, findings: calls.Findings) -> None:
            found.add(chunk, findings)
            note(chunk, worker, findings.has_candidates)

        def collect_all(chunks: list[Chunk], worker: Worker, all: calls.BundleFindings) -> None:
            found.summaries += [] if all.summaries is None else [all.summaries]
            for place, chunk in enumerate(chunks):
                found.counts[chunk.id] = {view: each[place] for view, each in all.counts.items()}
                note(chunk, worker, all.has_candidates)

        def kind(chunk: Chunk) -> Hashable:
            reading = readings[chunk.id]
            return reading.summarise, reading.guess is None, *reading.views

        for id, result in (dealt := await self._crew.piggyback.take(readings)).items():
            collect(self._table.by_id[id], *result)
        chunks = [self._table.by_id[chunk] for chunk in readings if chunk not in dealt]
        done = await self._crew.for_bundles(
            self._bundler,
            chunks,
            kind,
            lambda some: calls.ReadBundle(self._id, layout, some, readings[some[0].id]),
            calls.BundleFindings,
            collect_all,
        )
        chunks = [chunk for chunk in chunks if chunk.id not in done]
        length = min(RUN_CHUNKS, len(chunks) // (2 * len(self._workers.live) + 1))
        await self._crew.for_each(
            chunks,
            lambda chunk, ahead: calls.ReadChunk(
                self._id, layout, chunk, readings[chunk.id], ahead
            ),
            calls.Findings,
            collect,
            length if length and s3.is_url(chunks[0].path) else 1,
        )
        return found

    def trial(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, Trial]:
        trials: dict[int, Trial] = {}

        def ask(chunk: Chunk, _: object) -> calls.TryOut:
            return calls.TryOut(self._id, self._table.layout, chunk, recipe)

        self._wait(
            self._crew.for_each(chunks, ask, Trial, lambda c, _, t: trials.update({c.id: t}))
        )
        return trials

    def draw(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, list[float]]:
        self._stage_again, self._staged = partial(self._draw, recipe), {}
        profiles = self._wait(self._draw(recipe, chunks))
        if not recipe.is_provisional:
            self._crew.best.clear()  # their workers have removed them
        return profiles

    def choose(self, chunks: list[Chunk], choice: Choice) -> list[View]:
        """A kind whose choice fails keeps the views that it has."""
        asks = [partial(calls.ChooseViews, kind=number) for number in range(len(KINDS))]
        chosen, views = (
            self._wait(self._crew.choose(chunks, choice, asks, list[View])),
            list[View](),
        )
        for kind, own in zip(KINDS, chosen, strict=True):
            views += (
                [view for view, _ in choice.views if type(view) is kind] if own is None else own
            )
        return views

    def pack(self, orders: list[Pack], source: Recipe | Mapping[str, View]) -> list[Pack]:
        return self._wait(self._pack(orders, source))

    def merge(self, orders: list[tuple[Pack, list[Pack]]], views: Mapping[str, View]) -> list[Pack]:
        written: dict[str, Pack] = {}

        async def run(order: Pack, parts: list[Pack], worker: Worker) -> None:
            peers = peers_of(self._workers, parts)
            view = views.get(order.part)
            ask = calls.MergePacks(self._id, self._table.layout, order, parts, peers, view)
            self._record(written, order, worker, await self._crew.call(worker, ask, calls.Written))

        tasks = [
            _packing(partial(run, order, parts), sum(part.rows for part in parts))
            for order, parts in orders
        ]
        self._wait(self._assign_packs(tasks, to_anyone=bool(views)))
        return [written[order.id] for order, _ in orders]

    def find(self, packs: list[Pack]) -> list[Pack]:
        return self._wait(self._publication.find(packs))

    def _record(
        self, written: dict[str, Pack], order: Pack, worker: Worker, reply: calls.Written
    ) -> None:
        """The first worker to finish a pack is its holder."""
        pack = replace(order, rows=reply.rows, size=reply.size, holders=(worker.hello.name,))
        written.setdefault(order.id, pack)
        self._publication.written.add(order.id)

    def _wait(self, work: Coroutine[Any, Any, T]) -> T:
        result = asyncio.run_coroutine_threadsafe(work, self._loop)
        self._ended.add_done_callback(lambda _: result.cancel())
        return result.result()

    async def _draw(self, recipe: Recipe, chunks: list[Chunk]) -> dict[int, list[float]]:
        profiles, layout = {}, self._table.layout

        def collect(chunk: Chunk, worker: Worker, profile: list[float]) -> None:
            profiles[chunk.id], self._staged[chunk.id] = profile, worker

        def collect_all(some: list[Chunk], worker: Worker, all: list[list[float]]) -> None:
            for chunk, profile in zip(some, all, strict=True):
                collect(chunk, worker, profile)

        done = await self._crew.for_bundles(
            self._bundler,
            chunks,
            lambda _: None,
            lambda some: calls.DrawBundle(self._id, layout, some, recipe),
            list[list[float]],
            collect_all,
        )
        await self._crew.for_each(
            [chunk for chunk in chunks if chunk.id not in done],
            lambda chunk, _: calls.Draw(self._id, layout, chunk, recipe),
            list[float],
            collect,
        )
        return profiles

    async def _pack(self, orders: list[Pack], source: Recipe | Mapping[str, View]) -> list[Pack]:
        written: dict[str, Pack] = {}
        for _ in range(ROUNDS):
            left = [order for order in orders if order.id not in written]
            if not left:
                return [written[order.id] for order in orders]
            needed = chunks_of(left)
            unstaged = [self._table.by_id[c] for c in needed if not self._is_staged(c)]
            await self._stage_again(unstaged)
            if not all(map(self._is_staged, needed)):
                continue
            tasks = [_packing(partial(self._write, o, source, written)) for o in left]
            await self._assign_packs(tasks, to_anyone=not isinstance(source, Recipe))
        raise Unavailable("workers kept failing while the samples were packed")

    def _is_staged(self, chunk: int) -> bool:
        return chunk in self._staged and not self._staged[chunk].link.closed.done()

    async def _assign_packs(self, tasks: list[RemoteTask], to_anyone: bool) -> None:
        """To the workers that should hold packs or, if those cannot, to any."""
        if tasks and not to_anyone:
            await self._crew.assign(tasks, holders.eligible(speeds(self._workers.live)))
            tasks = [_packing(task.run) for task in tasks if task.error]
        await self._crew.assign(tasks)
        if error := next((task.error for task in tasks if task.error), None):
            raise Unavailable(f"a pack of samples cannot be stored: {error}") from error

    async def _write(
        self,
        order: Pack,
        source: Recipe | Mapping[str, View],
        written: dict[str, Pack],
        worker: Worker,
    ) -> None:
        """If some of its rows have to be drawn again, the pack is left for the next round."""
        staged_at, names = defaultdict[str, list[int]](list), dict[str, str]()
        for chunk in order.chunks:
            if not self._is_staged(chunk):
                return
            hello = self._staged[chunk].hello
            staged_at[hello.address].append(chunk)
            names[hello.address] = hello.name
        rates = rates_of(source, order) if isinstance(source, Recipe) else None
        view = None if isinstance(source, Recipe) else source[order.part]
        sources = {
            address: StagedRows(ChunkSet(chunks), order.part, order.layer, rates)
            for address, chunks in staged_at.items()
        }
        ask = calls.WritePack(self._id, self._table.layout, order.id, sources, view)
        reply = await self._crew.call(worker, ask, calls.Written)
        if reply.failed:
            log.warning("%d workers gave no rows for a pack", len(reply.failed))
            self._crew.blame(worker, set(names.values()), {names[at] for at in reply.failed})
            self._staged = {
                c: w for c, w in self._staged.items() if w.hello.address not in reply.failed
            }
        else:
            self._record(written, order, worker, reply)


def _packing(run: Callable[[Worker], Awaitable[None]], merged_rows: int = 0) -> RemoteTask:
    return RemoteTask(
        run, seconds=PACK_SECONDS + MERGED_ROW_SECONDS * merged_rows, purpose="writing a pack"
    )
