"""Building a table's synopsis on the workers.

The steps of a build run on a thread, and hand each batch of work to the event loop. Only summaries
and counts come back here. Every call can be repeated with the same result, so the cure for any
fault is to do the work again elsewhere.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from time import monotonic
from typing import Any, TypeVar
from uuid import uuid4

import pyarrow as pa
from msgspec.structs import replace

from foresum.coordinator.catalog.assigning import NO_WORKER_SECONDS, TICK, Errand, assign, speeds
from foresum.coordinator.catalog.holding import ask_all, peers_of, take_stock, unstored, warm
from foresum.coordinator.workers import Worker, Workers
from foresum.model.codec import ChunkSet
from foresum.model.errors import Unavailable
from foresum.model.synopsis import Pack, Recipe, Synopsis
from foresum.model.table import Chunk, Table
from foresum.samples import calls, holders
from foresum.samples.build import build
from foresum.samples.draw import Trial
from foresum.samples.executor import DEFAULT_SIZES, Sizes
from foresum.samples.layers import chunks_of, rates_of

T = TypeVar("T")

CALL_TIMEOUT = 120.0
SLOWEST_BYTES_S = 1e6
"""A call about a chunk gets longer than `CALL_TIMEOUT`, by the time to read it at this speed."""
ROUNDS = 8
log = logging.getLogger(__name__)


async def build_synopsis(
    workers: Workers,
    table: Table,
    seed: int,
    previous: Synopsis | None,
    sizes: Sizes = DEFAULT_SIZES,
) -> Synopsis:
    """Chunks that cannot be read now are left without samples. Raises `Unavailable`."""
    await _await_holders(workers, previous.packs if previous else [])
    executor = _Pool(workers, table)
    packs: list[Pack] = []
    try:
        synopsis = await executor.build(seed, sizes, previous)
        for _ in range(ROUNDS):  # a worker may have died with the packs that it wrote
            if not unstored(await take_stock(workers), synopsis.packs):
                break
            synopsis = await executor.build(seed, sizes, synopsis)
        packs = holders.spread(synopsis.packs, speeds(workers.live))
        await warm(workers, [(name, pack) for pack in packs for name in pack.holders])
    finally:
        await executor.disband(packs)
    return replace(synopsis, packs=packs)


async def _await_holders(workers: Workers, packs: list[Pack]) -> None:
    """Absent workers get a moment to come back, as after a restart, before they are replaced."""
    names, patience = {pack.holders[0] for pack in packs}, monotonic() + NO_WORKER_SECONDS
    while names - workers.live.keys() and monotonic() < patience:
        await asyncio.sleep(TICK)


class _Pool:
    """The workers as a `BuildExecutor`. The methods of that protocol are for the build's thread."""

    def __init__(self, workers: Workers, table: Table) -> None:
        self._workers, self._table = workers, table
        self._id = uuid4().hex
        self._loop = asyncio.get_running_loop()
        self._thread = ThreadPoolExecutor(1)  # its own, lest long builds fill the shared ones
        self._ended: Future[Any] = Future()
        self._drawing: Recipe | None = None
        self._staged: dict[int, Worker] = {}

    async def build(self, seed: int, sizes: Sizes, previous: Synopsis | None) -> Synopsis:
        steps = partial(build, self, self._table, seed, sizes, previous)
        return await self._loop.run_in_executor(self._thread, steps)

    def summarise(self, chunks: list[Chunk]) -> list[pa.Table]:
        tables: list[pa.Table] = []
        loose: list[pa.Table] = []

        def collect(_: Chunk, __: Worker, row: pa.Table) -> None:
            loose.append(row)
            if len(loose) == 64:
                tables.append(pa.concat_tables(loose).combine_chunks())
                loose.clear()

        ask = partial(calls.Summarise, self._table.layout)
        self._wait(self._for_each(chunks, ask, pa.Table, collect))
        return tables + loose

    def trial(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, Trial]:
        trials: dict[int, Trial] = {}
        ask = partial(calls.TryOut, self._table.layout, recipe=recipe)
        self._wait(self._for_each(chunks, ask, Trial, lambda c, _, t: trials.update({c.id: t})))
        return trials

    def draw(self, chunks: list[Chunk], recipe: Recipe) -> dict[int, list[float]]:
        self._drawing, self._staged = recipe, {}
        return self._wait(self._draw(chunks))

    def pack(self, orders: list[Pack], recipe: Recipe) -> list[Pack]:
        return self._wait(self._pack(orders, recipe))

    def merge(self, orders: list[tuple[Pack, list[Pack]]]) -> list[Pack]:
        written: dict[str, Pack] = {}

        async def run(order: Pack, parts: list[Pack], worker: Worker) -> None:
            peers = peers_of(self._workers, parts)
            ask = calls.MergePacks(
                self._id, self._table.layout, order.id, order.chunks, parts, peers
            )
            _record(
                written, order, worker, await worker.link.call(ask, calls.Written, CALL_TIMEOUT)
            )

        self._wait(self._deal_packs([Errand(partial(run, *order)) for order in orders]))
        return [written[order.id] for order, _ in orders]

    def find(self, packs: list[Pack]) -> list[Pack]:
        return self._wait(self._find(packs))

    async def disband(self, packs: list[Pack]) -> None:
        self._ended.set_result(None)
        self._thread.shutdown(wait=False)
        live, keep = self._workers.live, defaultdict[str, list[str]](list)
        for pack in packs:
            keep[pack.holders[0]].append(pack.id)
        await ask_all(
            self._workers, {n: calls.EndBuild(self._id, keep[n]) for n in live}, type(None)
        )

    def _wait(self, work: Coroutine[Any, Any, T]) -> T:
        result = asyncio.run_coroutine_threadsafe(work, self._loop)
        self._ended.add_done_callback(lambda _: result.cancel())
        return result.result()

    async def _for_each(
        self,
        chunks: list[Chunk],
        ask: Callable[[Chunk], object],
        reply: type[T],
        collect: Callable[[Chunk, Worker, T], None],
    ) -> None:
        """`collect` is called once for each chunk that can be read."""
        done: set[int] = set()

        async def run(chunk: Chunk, worker: Worker) -> None:
            timeout = CALL_TIMEOUT + chunk.size / SLOWEST_BYTES_S
            result = await worker.link.call(ask(chunk), reply, timeout)
            if chunk.id not in done:
                done.add(chunk.id)
                collect(chunk, worker, result)

        errands = [Errand(partial(run, chunk), chunk.holders) for chunk in chunks]
        await assign(errands, lambda: dict(self._workers.live))
        for chunk, errand in zip(chunks, errands, strict=True):
            if isinstance(errand.error, Unavailable) and not chunk.holders:
                raise errand.error
            if errand.error:
                log.warning("%s is left without samples: %s", chunk.path, errand.error)

    async def _draw(self, chunks: list[Chunk]) -> dict[int, list[float]]:
        profiles = {}

        def collect(chunk: Chunk, worker: Worker, profile: list[float]) -> None:
            profiles[chunk.id], self._staged[chunk.id] = profile, worker

        assert self._drawing
        ask = partial(calls.Draw, self._id, self._table.layout, recipe=self._drawing)
        await self._for_each(chunks, ask, list[float], collect)
        return profiles

    async def _pack(self, orders: list[Pack], recipe: Recipe) -> list[Pack]:
        written: dict[str, Pack] = {}
        for _ in range(ROUNDS):
            left = [order for order in orders if order.id not in written]
            if not left:
                return [written[order.id] for order in orders]
            needed = chunks_of(left)
            await self._draw([self._table.by_id[c] for c in needed if not self._is_staged(c)])
            if not all(map(self._is_staged, needed)):
                continue
            await self._deal_packs([Errand(partial(self._write, o, recipe, written)) for o in left])
        raise Unavailable("workers kept failing while the samples were packed")

    def _is_staged(self, chunk: int) -> bool:
        return chunk in self._staged and not self._staged[chunk].link.closed.done()

    async def _deal_packs(self, errands: list[Errand]) -> None:
        """To the workers that should hold packs or, if those cannot, to any."""

        def eligible() -> dict[str, Worker]:
            live = self._workers.live
            return {name: live[name] for name in holders.eligible(speeds(live))}

        await assign(errands, eligible)
        errands = [Errand(errand.run) for errand in errands if errand.error]
        await assign(errands, lambda: dict(self._workers.live))
        if error := next((errand.error for errand in errands if errand.error), None):
            raise Unavailable(f"a pack of samples cannot be stored: {error}")

    async def _find(self, packs: list[Pack]) -> list[Pack]:
        stocks = await take_stock(self._workers)
        on_disk = {pack: name for name, stock in stocks.items() for pack in stock.on_disk}

        async def find(pack: Pack) -> Pack | None:
            present = [name for name in pack.holders if name in stocks]
            first = next((n for n in present if pack.id in stocks[n].on_disk), on_disk.get(pack.id))
            for name in present:
                if first is None and pack.id in stocks[name].in_memory:
                    adopt = {name: calls.Adopt(self._id, pack.id)}
                    first = next(iter(await ask_all(self._workers, adopt, type(None))), None)
            return replace(pack, holders=tuple(dict.fromkeys([first, *present]))) if first else None

        return [pack for pack in await asyncio.gather(*map(find, packs)) if pack]

    async def _write(
        self, order: Pack, recipe: Recipe, written: dict[str, Pack], worker: Worker
    ) -> None:
        """If some of its rows have to be drawn again, the pack is left for the next round."""
        staged_at = defaultdict[str, list[int]](list)
        for chunk in order.chunks:
            if not self._is_staged(chunk):
                return
            staged_at[self._staged[chunk].hello.address].append(chunk)
        sources = {
            address: calls.TakeRows(
                self._id, ChunkSet(chunks), order.sample, rates_of(recipe, order)
            )
            for address, chunks in staged_at.items()
        }
        ask = calls.WritePack(self._id, self._table.layout, order.id, sources)
        reply = await worker.link.call(ask, calls.Written, CALL_TIMEOUT)
        if reply.failed:
            log.warning("%d workers gave no rows for a pack", len(reply.failed))
            self._staged = {
                c: w for c, w in self._staged.items() if w.hello.address not in reply.failed
            }
        else:
            _record(written, order, worker, reply)


def _record(written: dict[str, Pack], order: Pack, worker: Worker, reply: calls.Written) -> None:
    """The first worker to finish a pack is its holder."""
    pack = replace(order, rows=reply.rows, size=reply.size, holders=(worker.hello.name,))
    written.setdefault(order.id, pack)
