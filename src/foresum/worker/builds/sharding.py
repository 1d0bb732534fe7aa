"""A worker's part in building shards: dealing chunks, relaying parcels and writing segments.

Each step is a chore of about a second, so jobs take their turns in between. Fetched parts go to a
file, and only one segment's rows are in memory at a time.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from itertools import groupby, islice
from pathlib import Path
from uuid import uuid4

import numpy as np
from msgspec import structs

from foresum.engine import Engine
from foresum.model.errors import ChunkError, Crashed, NotFound, Unavailable
from foresum.model.pieces import (
    SYNOPSES,
    FetchBackground,
    Lease,
    Parts,
    PiecesMissing,
    Replicate,
)
from foresum.model.synopses.shards import Facts, ShardedRollup
from foresum.pieces import LeasedPieces, LocalPiece
from foresum.pieces.fetching import Caller, Wanted
from foresum.pieces.sinks import Spool
from foresum.scan.source import ChunkSource
from foresum.synopses.kinds import Layers, columns_of
from foresum.synopses.samples.staging import Staging
from foresum.synopses.shards import peaks
from foresum.synopses.shards.building import calls, choosing, dealer, records, writer
from foresum.synopses.shards.rollups.choosing import choose_rollups
from foresum.synopses.shards.segments import Damaged
from foresum.wire import Handlers, Link
from foresum.worker.builds.registry import Builds, storing
from foresum.worker.host import WorkerHost
from foresum.worker.storage.packs import download, keep

CHORE_BYTES = 32 << 20
"""One chore writes the segments of about so many bytes of parcels."""
FETCH_TRIES, SILENT_SECONDS, FETCH_PATIENCE = 8, 15.0, 40.0
"""A worker that gives no parcels must deal its chunks again, so it is waited for."""


class _Parcels(LeasedPieces):
    """A build's pieces. Writing one never brings back the folder of a build that has ended."""

    def create(self) -> Path:
        self._with_room(0, (path := self.folder / uuid4().hex).touch)
        return path

    def put(self, parts: Iterable[records.Part], at_once: int | None = None) -> tuple[str, int]:
        """So many parts are taken from an iterator for each write."""
        with self.draft() as draft:
            parts = iter(parts)
            while some := list(islice(parts, at_once)):
                draft.extend(some)
            return draft.commit(uuid4().hex[-12:]).id, draft.size


def _choose(
    engine: Engine,
    source: ChunkSource,
    staging: Staging,
    call: calls.Choose,
    packs: list[memoryview],
    path: Path,
) -> list[calls.Chosen]:
    with storing(staging, call.build, "shards"):
        chosen = choosing.choose(engine, source, call.choice, call.lesson, packs, path)
    return [chosen] if chosen else []


def _deal(
    engine: Engine, source: ChunkSource, parcels: _Parcels, staging: Staging, call: calls.Deal
) -> calls.Parcels:
    def stage(chunk: int, name: str, layers: Layers) -> None:
        with storing(staging, call.build, "rollups"):
            staging.put_view(call.build, chunk, name, layers)

    return dealer.deal(engine, source, call, parcels.put, stage)


def _relay(_: Engine, parcels: _Parcels, fetched: list[LocalPiece]) -> tuple[str, int]:
    by_shard = groupby(_interleaved(fetched, 0).parts(), lambda part: part[0] // len(fetched))
    return parcels.put(((n, memoryview(b"".join(d for _, d in own))) for n, own in by_shard), 8)


def _write(
    engine: Engine,
    staging: Staging,
    call: calls.Write,
    shards: dict[Path, LocalPiece],
) -> list[Facts]:
    facts = []
    for path, own in shards.items():
        parts = (data for _, data in own.parts())
        with storing(staging, call.build, "shards"):
            facts.append(writer.write_parts(engine, path, call.sharding, call.span, parts))
    return facts


def _add_up(
    engine: Engine, staging: Staging, call: calls.Write, path: Path, own: LocalPiece
) -> int:
    with storing(staging, call.build, "shards"):
        return writer.add_up_part(engine, path, call.span, (data for _, data in own.parts()))


def _write_totals(
    _: Engine, staging: Staging, call: calls.Write, path: Path, parts: list[Path], dealt: int
) -> Facts:
    with storing(staging, call.build, "shards"):
        return writer.write_totals(path, call.span, parts, dealt)


def _merge(
    engine: Engine, staging: Staging, call: calls.Merge, parts: list[Path], path: Path
) -> Facts:
    rows = writer.from_segments(engine, call.span, list(zip(call.parts, parts, strict=True)))
    with storing(staging, call.build, "shards"):
        return writer.write(path, call.sharding, call.span, rows)


def _written(facts: dict[int, Facts]) -> calls.Written:
    """Each segment's own peaks would come to gigabytes at a large pool's coordinator."""
    own = [each.peaks for each in facts.values() if each.peaks is not None]
    bare = {shard: structs.replace(each, peaks=None) for shard, each in facts.items()}
    return calls.Written(bare, peaks=peaks.widest(own) if len(own) == len(facts) > 0 else None)


def _interleaved(fetched: list[LocalPiece], first: int) -> LocalPiece:
    """Gives parcels that lie in one file as one piece: each one's first part, and so on."""
    extents = np.concatenate([each.extents for each in fetched])
    places = np.repeat(np.arange(len(fetched)), [len(each.extents) for each in fetched])
    extents["part"] = (extents["part"] - first) * len(fetched) + places
    return replace(fetched[0], extents=extents[np.argsort(extents["part"], kind="stable")])


class ShardBuilder:
    def __init__(self, host: WorkerHost, builds: Builds) -> None:
        self._host, self._builds, self._store = host, builds, host.packs
        self._turn = asyncio.Lock()
        """Calls compute one after another, so that the older one ends first. A relay takes no
        turn, as it is short and other workers wait for it."""
        self.handlers: Handlers = {
            calls.Choose: builds.pressing(self._choose),
            calls.ChooseRollups: builds.pressing(self._choose_rollups),
            calls.Deal: builds.pressing(self._deal),
            calls.Relay: self._relay,
            calls.Write: self._write,
            calls.Merge: self._merge,
            calls.Copy: self._copy,
            calls.Tally: lambda _, call: asyncio.to_thread(self._tally, call),
        }

    async def _choose(self, link: Link, call: calls.Choose) -> list[calls.Chosen]:
        self._builds.join(link, call.build)
        host, path = self._host, self._parcels(call.build).create()
        try:
            packs = [memoryview(await download(host, p, call.peers)) for p in call.lesson.sample]
        except NotFound as error:
            raise Unavailable(str(error)) from error
        size = sum(map(len, packs)) or sum(chunk.size for chunk in call.choice.chunks)
        staging = self._builds.staging
        return await host.background(_choose, host.source, staging, call, packs, path, reads=size)

    async def _choose_rollups(self, link: Link, call: calls.ChooseRollups) -> list[ShardedRollup]:
        self._builds.join(link, call.build)
        host, size = self._host, sum(chunk.size for chunk in call.choice.chunks)
        args = host.source, call.choice, call.lesson, self._store.folder
        return await host.background(choose_rollups, *args, reads=size)

    async def _deal(self, link: Link, call: calls.Deal) -> calls.Parcels:
        self._builds.join(link, call.build)
        host, names = self._host, {column.name for column in call.columns}
        names |= columns_of(call.layout, filter(None, [*call.views.values(), call.rollup]))
        size = sum(host.source.stored_bytes(call.layout, chunk, names) for chunk in call.chunks)
        writer.require_spare(host.folder, size)
        parcels, staging, first = self._parcels(call.build), self._builds.staging, call.chunks[0]
        try:
            dealt = await host.background(_deal, host.source, parcels, staging, call, reads=size)
        except Crashed as error:
            raise ChunkError(f"cannot read {first.path}: {error}", first.id) from error
        await self._builds.page_cache.release(call.chunks)
        return dealt

    async def _relay(self, link: Link, call: calls.Relay) -> calls.Parcels:
        written, parcels = self._builds.join(link, call.build), self._parcels(call.build)
        async with self._fetched(call.build, written, call.sources) as (fetched, _):
            fetched = [each for each in fetched if each.size]
            made = [await self._host.background(_relay, parcels, fetched)] if fetched else []
        return calls.Parcels(dict(made), is_refused=not made)

    async def _write(self, link: Link, call: calls.Write) -> calls.Written:
        written = self._builds.join(link, call.build)
        async with self._fetched(call.build, written, call.sources) as (fetched, failed):
            if failed:
                return calls.Written(failed=failed)
            async with self._turn:
                write = self._total_fetched if call.span.rollup else self._write_fetched
                facts = await write(call, written, fetched)
        return await asyncio.to_thread(_written, dict(zip(call.shards, facts, strict=True)))

    async def _write_fetched(
        self, call: calls.Write, written: set[str], fetched: list[LocalPiece]
    ) -> list[Facts]:
        ids = [call.sharding.segment_id(call.span.name, shard) for shard in call.shards]
        parts, count = _interleaved(fetched, call.sources.parts.first), len(fetched)
        staging, facts = self._builds.staging, list[Facts]()
        step = max(1, CHORE_BYTES * len(ids) // (parts.size + 1))
        for start in range(0, len(ids), step):
            some = {
                self._store.path(id): parts.select(Parts(slot * count, (slot + 1) * count))
                for slot, id in enumerate(ids[start : start + step], start)
            }
            await self._builds.give_way()
            with self._builds.adding(call.build, written, *(path.stem for path in some)):
                facts += await self._host.background(_write, staging, call, some)
                for path in some:
                    self._store.register(path.stem)
        return facts

    async def _total_fetched(
        self, call: calls.Write, written: set[str], fetched: list[LocalPiece]
    ) -> list[Facts]:
        """A rollup's segment may have been dealt far more rows than memory holds."""
        parts, count = _interleaved(fetched, call.sources.parts.first), len(fetched)
        run, staging, fan, facts = self._host.background, self._builds.staging, call.span.fan, []
        for place, shard in enumerate(call.shards):
            id, paths, dealt = call.sharding.segment_id(call.span.name, shard), list[Path](), 0
            try:
                for slot in range(place * fan, (place + 1) * fan):
                    await self._builds.give_way()
                    paths.append(self._parcels(call.build).create())
                    own = parts.select(Parts(slot * count, (slot + 1) * count))
                    dealt += await run(_add_up, staging, call, paths[-1], own)
                with self._builds.adding(call.build, written, id):
                    path = self._store.path(id)
                    facts.append(await run(_write_totals, staging, call, path, paths, dealt))
                    self._store.register(id)
            finally:
                for path in paths:
                    path.unlink(missing_ok=True)
        return facts

    @asynccontextmanager
    async def _fetched(
        self, build: str, written: set[str], sources: calls.Sources
    ) -> AsyncIterator[tuple[list[LocalPiece], list[str]]]:
        """Gives the parts of each parcel, or else the addresses that did not give theirs."""
        writer.require_spare(self._host.folder, 2 * sources.size)
        homes = {id: address for address, ids in sources.parcels.items() for id in ids}
        caller = Caller(
            {address: address for address in sources.parcels},
            FetchBackground,
            is_waiting=lambda: self._builds.is_running(build, written),
            tries=FETCH_TRIES,
            patience=SILENT_SECONDS,
            retry_for=FETCH_PATIENCE,
        )
        wanted = [Wanted(id, [at], 2 * sources.size // len(homes)) for id, at in homes.items()]
        spool, fetcher = Spool(self._parcels(build), caller), self._host.pieces.fetcher
        try:
            await fetcher.fetch(caller, Lease("build", build), wanted, sources.parts, spool.take)
        except PiecesMissing as missing:
            yield [], sorted({homes[id] for id in missing.ids})
        else:
            found = await spool.finish()
            yield [found[id] for id in homes], []
        finally:
            spool.path.unlink(missing_ok=True)

    async def _merge(self, link: Link, call: calls.Merge) -> calls.Written:
        """Leaves out a shard that has lost a segment."""
        written, facts = self._builds.join(link, call.build), {}
        for shard, holders in call.shards.items():
            for _ in range(2):  # a damaged copy is replaced by another holder's
                with suppress(NotFound):
                    facts[shard] = await self._merge_one(call, written, shard, holders)
                    break
        return await asyncio.to_thread(_written, facts)

    async def _merge_one(
        self, call: calls.Merge, written: set[str], shard: int, holders: dict[str, str]
    ) -> Facts:
        id, *old = (call.sharding.segment_id(span.name, shard) for span in (call.span, *call.parts))
        await self._obtain(call.build, written, dict.fromkeys(old, holders))
        path, *parts = map(self._store.path, (id, *old))
        writer.require_spare(
            self._host.folder, size := sum(p.size for p in call.parts) >> call.sharding.bits
        )
        with self._builds.adding(call.build, written, id):
            staging = self._builds.staging
            try:
                async with self._turn:
                    await self._builds.give_way()
                    facts = await self._host.background(
                        _merge, staging, call, parts, path, reads=size
                    )
            except Damaged as error:
                self._store.remove(error.path.stem)
                raise NotFound(str(error)) from error
            self._store.register(id)
        return facts

    async def _copy(self, link: Link, call: calls.Copy) -> list[str]:
        """Moving bytes leaves an executor a fifth of the core, so a build's own copies give way.

        A repair's do not. It stages nothing, and so has nothing `kept`.
        """
        written = self._builds.join(link, call.build, has_staging=False)
        writer.require_spare(self._host.folder, call.size)
        step = max(1, CHORE_BYTES * len(call.segments) // (call.size + 1))
        for number, (id, holders) in enumerate(call.segments.items()):
            if call.build in self._builds.kept and not number % step:
                await self._builds.give_way()
            with suppress(NotFound, Unavailable):
                await self._obtain(call.build, written, {id: holders})
        return [id for id in call.segments if self._store.path(id).exists()]

    async def _obtain(self, build: str, written: set[str], ids: dict[str, dict[str, str]]) -> None:
        for id, holders in ids.items():
            with self._builds.adding(build, written, id):
                await keep(self._host, Replicate(SYNOPSES, id, holders))

    def _tally(self, call: calls.Tally) -> calls.Written:
        paths = {shard: list(map(self._store.path, ids)) for shard, ids in call.segments.items()}
        return calls.Written({n: facts for n, own in paths.items() if (facts := writer.tally(own))})

    def _parcels(self, build: str) -> _Parcels:
        return _Parcels(self._host.pieces.store.root("build"), build, evicts=False)
