"""A worker's part in building synopses.

It reads and draws chunks in executors, serves the staged rows to the peers that pack them,
and writes packs of its own. Rows and packs pass only between workers.
"""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.errors import ChunkError, Crashed, Unavailable
from foresum.model.pieces import (
    SYNOPSES,
    Fetch,
    Fetched,
    FetchStaged,
    Lease,
    PiecesMissing,
    Replicate,
    StagedRows,
)
from foresum.model.synopses.synopsis import Pack, View
from foresum.model.table import Layout
from foresum.pieces.fetching import FETCHED_BYTES, Caller, Wanted
from foresum.scan.source import ChunkSource
from foresum.synopses import bundles, kinds, redrawing
from foresum.synopses.reading import DRAWN, Kept, draw_chunk, read_chunk, stored_bytes
from foresum.synopses.samples import calls
from foresum.synopses.samples.draw import Trial, profile, profiles, try_out
from foresum.synopses.samples.executor import DEFAULT_SIZES
from foresum.synopses.samples.staging import Staging, unpack
from foresum.system import wait_for
from foresum.wire import Handlers, Link
from foresum.worker.builds.registry import Builds, storing
from foresum.worker.builds.sharding import ShardBuilder
from foresum.worker.host import WorkerHost
from foresum.worker.storage.packs import Holder, download, keep

T = TypeVar("T")
Made = tuple[int, memoryview]
"""A pack's rows and bytes."""

PEERS_AT_ONCE = 12
PACK_ROOM = 4 * DEFAULT_SIZES.pack_bytes
"""Each of a pack's sources may reply with its share of this, so that many can be asked at once."""
EARLY_DIALS, EARLY_DIAL_SECONDS = 256, 3.0
"""So many peers are dialled ahead of their turn, as a first packet may take seconds to arrive."""
ROWS_TIMEOUT = 15.0
ROWS_TRIES, ROWS_PATIENCE = 8, 40.0
"""A shallow pack needs rows from every worker, and one that gives none must draw them again."""


def handlers(host: WorkerHost) -> Handlers:
    """Call it once for a worker."""
    holder = Holder(host)
    builder = _Builder(host, holder, builds := Builds(host, holder))
    return {
        **holder.handlers,
        **ShardBuilder(host, builds).handlers,
        calls.ReadChunk: builds.pressing(builder.read_chunk),
        calls.ReadBundle: builder.read_bundle,
        calls.DrawBundle: builder.draw_bundle,
        calls.ExpectSamples: builds.expect_samples,
        calls.TryOut: builder.try_out,
        calls.Draw: builder.draw,
        redrawing.Redraw: builder.redraw,
        calls.ChooseViews: builds.pressing(builder.choose_views),
        calls.WritePack: builds.pressing(builder.write_pack),
        calls.MergePacks: builds.pressing(builder.merge_packs),
        calls.Adopt: builder.adopt,
        calls.Hold: builder.hold,
        calls.KeepPacks: builds.keep,
        calls.EndBuild: builds.end,
        calls.TakeCosts: lambda *_: {name: host.chore_cpu.pop(name) for name in [*host.chore_cpu]},
    }


def _read(
    engine: Engine, source: ChunkSource, staging: Staging, call: calls.ReadChunk
) -> calls.Findings:
    build, chunk = call.build, call.chunk
    with storing(staging, build, "rollups"):
        path = staging.candidates(build, chunk.id)
        found, views = read_chunk(
            engine, source, call.layout, chunk, call.reading, path, call.ahead
        )
        for name, layers in views.items():
            staging.put_view(build, chunk.id, name, layers)
    return found


def _try_out(
    engine: Engine, source: ChunkSource, _: Staging, call: calls.TryOut, kept_at: Path | None
) -> Trial:
    drawn = draw_chunk(engine, source, call.layout, call.chunk, call.recipe, kept_at)
    return try_out(call.layout, drawn, call.recipe)


def _draw(
    engine: Engine, source: ChunkSource, staging: Staging, call: calls.Draw, kept_at: Path | None
) -> list[float]:
    with storing(staging, call.build, "samples"):
        drawn = draw_chunk(engine, source, call.layout, call.chunk, call.recipe, kept_at)
        staging.put(call.build, call.chunk.id, drawn, call.recipe)
        if not call.recipe.is_provisional:
            staging.candidates(call.build, call.chunk.id).unlink(missing_ok=True)
    return profile(drawn, call.recipe)


def _read_bundle(
    engine: Engine, source: ChunkSource, staging: Staging, call: calls.ReadBundle
) -> calls.BundleFindings:
    build, file = call.build, bundles.name_of(call.chunks)
    with storing(staging, build, "rollups"):
        path = staging.candidates(build, file)
        found, views = bundles.read(engine, source, call.layout, call.chunks, call.reading, path)
        for name, layers in views.items():
            staging.put_view(build, file, name, layers)
    return found


def _draw_bundle(
    engine: Engine,
    source: ChunkSource,
    staging: Staging,
    call: calls.DrawBundle,
    covering: dict[int | str, ChunkSet],
) -> list[list[float]]:
    kept_at = {staging.candidates(call.build, file): ids for file, ids in covering.items()}
    with storing(staging, call.build, "samples"):
        drawn = bundles.draw(engine, source, call.layout, call.chunks, call.recipe, kept_at)
        staging.put(call.build, bundles.name_of(call.chunks), drawn, call.recipe)
    return profiles(drawn, call.recipe, call.chunks)


def _encode(_: Engine, layout: Layout, view: View | None, parts: list[memoryview]) -> Made:
    rows, data = kinds.pack_of(layout, view, map(unpack, parts))
    return rows, memoryview(data)


def _merge(engine: Engine, call: calls.MergePacks, stored: list[memoryview]) -> Made:
    parts = dict(zip(call.parts, stored, strict=True))
    rows, data = kinds.merged_pack(engine, call.layout, call.view, call.order, parts)
    return rows, memoryview(data)


class _Builder:
    def __init__(self, host: WorkerHost, holder: Holder, builds: Builds) -> None:
        self._host, self._holder, self._builds, self._staging = host, holder, builds, builds.staging
        self._join, self._kept = builds.join, builds.kept
        host.pieces.server.readers[StagedRows] = self._read_staged

    async def read_chunk(self, link: Link, call: calls.ReadChunk) -> calls.Findings:
        self._join(link, call.build)
        kept = self._kept[call.build]
        size = stored_bytes(self._host.source, call.layout, call.chunk, call.reading)
        found = await self._run(_read, call, reads=size)
        kept.note(call.chunk, call.reading, found)
        if call.reading.summarise:
            self._builds.page_cache.note_sampled(call.build, call.chunk)
        else:
            await self._builds.page_cache.release([call.chunk])
        return found

    async def try_out(self, link: Link, call: calls.TryOut) -> Trial:
        return await self._from_candidates(_try_out, link, call)

    async def draw(self, link: Link, call: calls.Draw) -> list[float]:
        self._join(link, call.build)
        self._kept[call.build].bundles[DRAWN].pop(call.chunk.id, None)
        return await self._from_candidates(_draw, link, call)

    async def read_bundle(self, link: Link, call: calls.ReadBundle) -> calls.BundleFindings:
        self._join(link, call.build)
        host, kept = self._host, self._kept[call.build]
        size = sum(stored_bytes(host.source, call.layout, c, call.reading) for c in call.chunks)
        found = await host.background(_read_bundle, host.source, self._staging, call, reads=size)
        kept.note_bundle(bundles.name_of(call.chunks), call.chunks, call.reading, found)
        return found

    async def draw_bundle(self, link: Link, call: calls.DrawBundle) -> list[list[float]]:
        self._join(link, call.build)
        host, kept = self._host, self._kept[call.build]
        covering = kept.covering(call.layout, call.chunks, call.recipe)
        covered = ChunkSet().union(*covering.values())
        size = sum(chunk.size for chunk in call.chunks if chunk.id not in covered)
        found = await host.background(
            _draw_bundle, host.source, self._staging, call, covering, reads=size
        )
        kept.bundles[DRAWN] |= dict.fromkeys(
            (c.id for c in call.chunks), bundles.name_of(call.chunks)
        )
        return found

    async def _from_candidates(
        self, function: Callable[..., T], link: Link, call: calls.TryOut | calls.Draw
    ) -> T:
        """Or from the chunk's file, if they will not do."""
        self._join(link, call.build)
        if self._kept[call.build].covers(call.layout, call.chunk, call.recipe):
            path = self._staging.candidates(call.build, call.chunk.id)
            return await self._run(function, call, path, reads=0)
        return await self._run(function, call, None, reads=call.chunk.size)

    async def redraw(self, _: Link, call: redrawing.Redraw) -> bytes:
        host = self._host
        return await host.background(redrawing.rows_of, host.source, call, reads=call.chunk.size)

    async def choose_views(self, _: Link, call: calls.ChooseViews) -> list[View]:
        host, size = self._host, sum(chunk.size for chunk in call.choice.chunks)
        return await host.background(kinds.choose, host.source, call.choice, call.kind, reads=size)

    async def _run(
        self,
        function: Callable[..., T],
        call: calls.ReadChunk | calls.TryOut | calls.Draw,
        *args: object,
        reads: int,
    ) -> T:
        host, chunk = self._host, call.chunk
        try:
            return await host.background(
                function, host.source, self._staging, call, *args, reads=reads
            )
        except Crashed as error:
            raise ChunkError(f"cannot read {chunk.path}: {error}", chunk.id) from error

    def _read_staged(self, request: Fetch, rows: StagedRows) -> Fetched:
        kept = self._kept.get(request.lease.owner, Kept())
        return self._staging.read(request, rows, kept.bundles[DRAWN if rows.rates else rows.part])

    async def write_pack(self, link: Link, call: calls.WritePack) -> calls.Written:
        failed, parts, lease = list[str](), list[memoryview](), Lease("build", call.build)
        caller = Caller(
            {address: address for address in call.sources},
            FetchStaged,
            is_waiting=lambda: self._builds.is_running(call.build, written),
            tries=ROWS_TRIES,
            patience=ROWS_TIMEOUT,
            retry_for=ROWS_PATIENCE,
        )

        async def take(reply: Fetched) -> None:
            parts.extend(reply.data)

        async def gather(address: str) -> None:
            rows = call.sources[address]
            size = min(FETCHED_BYTES // PEERS_AT_ONCE, PACK_ROOM // len(call.sources))
            wanted = Wanted(rows.part, [address], size)
            try:
                async with dials:
                    with suppress(Unavailable, TimeoutError):
                        await wait_for(self._host.peer(address), EARLY_DIAL_SECONDS)
                    await self._host.pieces.fetcher.fetch(caller, lease, [wanted], rows, take)
            except PiecesMissing:
                failed.append(address)

        written, dials = self._join(link, call.build), asyncio.Semaphore(EARLY_DIALS)
        # In one order, every writer would call on the same peers at the same time.
        await asyncio.gather(*map(gather, random.sample(list(call.sources), len(call.sources))))
        if failed:
            return calls.Written(failed=failed)
        return await self._write(
            call.build, written, call.id, _encode, call.layout, call.view, parts
        )

    async def merge_packs(self, link: Link, call: calls.MergePacks) -> calls.Written:
        written = self._join(link, call.build)
        turns = asyncio.Semaphore(PEERS_AT_ONCE)

        async def fetch(part: Pack) -> memoryview:
            async with turns:
                return memoryview(await download(self._host, part, call.peers))

        parts = await asyncio.gather(*map(fetch, call.parts))
        return await self._write(call.build, written, call.order.id, _merge, call, parts)

    async def adopt(self, link: Link, call: calls.Adopt) -> None:
        with self._builds.adding(call.build, self._join(link, call.build), call.id):
            await keep(self._host, Replicate(SYNOPSES, call.id, call.holders))

    async def hold(self, link: Link, call: calls.Hold) -> None:
        if call.build:
            self._join(link, call.build, has_staging=False)
            self._holder.guard(call.build, (pack.id for pack in call.packs))
        await self._holder.hold(call)

    async def _write(
        self, build: str, written: set[str], pack_id: str, make: Callable[..., Made], *args: object
    ) -> calls.Written:
        rows, data = await self._host.background(make, *args)
        await self._save(build, written, pack_id, data)
        return calls.Written(rows, len(data))

    async def _save(
        self, build: str, written: set[str], pack_id: str, data: bytes | memoryview
    ) -> None:
        with self._builds.adding(build, written, pack_id), self._builds.disk():
            await asyncio.to_thread(self._host.packs.save, pack_id, data)
