"""The exchange that turns one span's chunks into segments.

Each worker deals its chunks into parcels, whose parts are numbered so that each writer's shards lie
together. A writer then asks each dealer once. In a large pool that would be a million small calls,
so dealers form teams, and each member first gathers a stretch of the parts from its whole team.
Writers then ask one relay of each team, and n workers make about 2 n √n calls.

A relay is only a short cut: without it, writers ask its dealers. The chunks of a dealer that is
lost are dealt again.
"""

import logging
from collections import defaultdict
from functools import partial
from itertools import accumulate, pairwise
from math import isqrt
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.assigning import Errand, speed
from foresum.coordinator.catalog.crew import BUILD_BYTES_S, CHUNK_SECONDS, Crew
from foresum.coordinator.workers import Worker
from foresum.model.codec import ChunkSet
from foresum.model.errors import DiskFull
from foresum.model.pieces import Lease, Parts, Release
from foresum.model.shards import Sharding, Span
from foresum.model.table import Chunk, Table
from foresum.synopses.bundles import Bundler
from foresum.synopses.shards.building import calls
from foresum.synopses.shards.building.dealer import PARCEL_ROWS

MOST_DIRECT = 200
"""More dealers than this are asked by way of relays."""
log = logging.getLogger(__name__)


class Incomplete(Exception):
    """A span cannot be made of just the chunks that it must have."""


class _Dealt(NamedTuple):
    worker: Worker
    chunks: list[int]
    parcels: calls.Parcels


class _Relay(NamedTuple):
    worker: Worker
    parts: Parts
    ids: frozenset[str]


class Exchange:
    def __init__(
        self, crew: Crew, table: Table, sharding: Sharding, span: Span, batches: list[list[int]]
    ) -> None:
        """Each batch has the shards that one call will write."""
        self._crew, self._table, self._sharding = crew, table, sharding
        self.span, self.refused = span, ChunkSet()
        """The span loses the chunks that cannot be read or are refused."""
        self.rows = 0
        self._batches = batches
        self._starts = list(accumulate(map(len, batches), initial=0))
        self._dealt: list[_Dealt] = []
        self._relays: list[_Relay] = []
        self._stored = defaultdict[str, list[str]](list)
        """By worker, the ids of all the parcels that it has made."""

    async def deal(self, may_shrink: bool) -> None:
        """Deals the chunks that have no parcels on a live worker. Raises `Incomplete`."""
        is_first = not self._stored
        self._dealt = [each for each in self._dealt if not each.worker.link.closed.done()]
        await self._deal([self._table.by_id[id] for id in self.span.chunks - self._chunks()])
        chunks, has_parcels = self._chunks(), any(each.parcels.sizes for each in self._dealt)
        if not has_parcels or (chunks != self.span.chunks and not may_shrink):
            raise Incomplete
        self.span = replace(self.span, chunks=chunks)
        self.rows = sum(each.parcels.rows for each in self._dealt)
        self._dealt.sort(key=lambda each: each.chunks)
        if is_first and len(self._stored) > MOST_DIRECT:
            await self._crew.assign(self._relaying())

    def _chunks(self) -> ChunkSet:
        return ChunkSet(id for each in self._dealt for id in each.chunks)

    async def _deal(self, chunks: list[Chunk]) -> None:
        def ask(some: list[Chunk]) -> calls.Deal:
            is_bundle = len(some) > 1 and some[0] in bundler
            build, columns = self._crew.build, self.span.columns
            return calls.Deal(build, table.layout, some, is_bundle, self._sharding, columns, shards)

        def collect(some: list[Chunk], worker: Worker, parcels: calls.Parcels) -> None:
            if not parcels.is_refused:
                self._dealt.append(_Dealt(worker, [chunk.id for chunk in some], parcels))
                self._stored[worker.hello.name] += parcels.sizes
            elif len(some) == 1:
                self.refused |= ChunkSet([some[0].id])

        crew, table, bundler = self._crew, self._table, Bundler(self._table)
        shards = np.concatenate(self._batches).astype(np.uint16).tobytes()
        runs = bundler.with_runs(table, PARCEL_ROWS)
        await crew.for_bundles(runs, chunks, bundler.__contains__, ask, calls.Parcels, collect)
        done = self._chunks() | self.refused
        errors = await crew.try_each(
            [chunk for chunk in chunks if chunk.id not in done],
            lambda chunk, _: ask([chunk]),
            calls.Parcels,
            lambda chunk, worker, parcels: collect([chunk], worker, parcels),
        )
        for chunk, error in errors:
            log.warning("%s is left without shards: %s", chunk.path, error)
        if not self._dealt and (full := [e for _, e in errors if isinstance(e, DiskFull)]):
            raise full[0]

    def _relaying(self) -> list[Errand]:
        """Teams are alike in speed, and a member relays a stretch that suits its own."""

        async def run(team: list[_Dealt], parts: Parts, worker: Worker) -> None:
            sources, ending = self._sources(team, parts, []), f"-{parts.first}"
            if await self._crew.call(worker, calls.Relay(self._crew.build, sources, ending), bool):
                ids = frozenset(id for each in team for id in each.parcels.sizes)
                self._relays.append(_Relay(worker, parts, ids))
                self._stored[worker.hello.name] += [id + ending for id in ids]

        workers = sorted({e.worker.hello.name: e.worker for e in self._dealt}.values(), key=speed)
        errands, count = [], isqrt(len(workers))
        for members in (workers[first::count] for first in range(count)):
            names = [worker.hello.name for worker in members]
            team = [each for each in self._dealt if each.worker.hello.name in names]
            shares = np.cumsum([0, *map(speed, members)])
            cuts = np.rint(shares / shares[-1] * len(self._batches)).astype(int).tolist()
            for name, (first, end) in zip(names, pairwise(cuts), strict=True):
                parts = Parts(self._starts[first], self._starts[end])
                seconds = CHUNK_SECONDS + self._sources(team, parts, []).size / BUILD_BYTES_S
                errand = Errand(partial(run, team, parts), (), name, seconds, "relaying shards")
                errands += [errand] if first < end else []
        return errands

    def _sources(self, dealt: list[_Dealt], parts: Parts, relays: list[_Relay]) -> calls.Sources:
        """Names each parcel once. A relay may also have some whose chunks were dealt again."""
        able = (r for r in relays if r.parts.first <= parts.first < r.parts.end)
        relayed = {id: r for r in able if not r.worker.link.closed.done() for id in r.ids}
        parcels, size = defaultdict[str, list[str]](list), 0
        for worker, _, made in dealt:
            size += sum(made.sizes.values())
            for id in made.sizes:
                if relay := relayed.get(id):
                    parcels[relay.worker.hello.address].append(f"{id}-{relay.parts.first}")
                else:
                    parcels[worker.hello.address].append(id)
        return calls.Sources(parts, parcels, size * (parts.end - parts.first) // self._starts[-1])

    async def write(self, batch: int, worker: Worker) -> calls.Written:
        """If some parcels cannot be had, their chunks are left for `deal` to deal again."""
        if sum(len(each.chunks) for each in self._dealt) < len(self.span.chunks):
            return calls.Written()
        sources = self._sources(self._dealt, Parts(*self._starts[batch : batch + 2]), self._relays)
        shards, crew = self._batches[batch], self._crew
        call = calls.Write(crew.build, self._sharding, self.span, shards, sources)
        if failed := set((reply := await crew.call(worker, call, calls.Written)).failed):
            log.warning("%d workers gave no parcels for some shards", len(failed))
            names = {each.hello.address: name for name, each in crew.workers.live.items()}
            asked, silent = (
                {names[a] for a in names.keys() & s} for s in (sources.parcels, failed)
            )
            crew.blame(worker, asked, silent)
            self._dealt = [e for e in self._dealt if e.worker.hello.address not in failed]
            self._relays = [r for r in self._relays if r.worker.hello.address not in failed]
        return reply

    async def release(self) -> None:
        lease = Lease("build", self._crew.build)
        await self._crew.tell({name: Release(lease, ids) for name, ids in self._stored.items()})
