"""The exchange that turns one span's chunks into segments.

Each worker deals its chunks into parcels, whose parts are numbered so that each writer's shards lie
together. A writer then asks each dealer once. In a large pool that would be a million small calls,
so dealers form teams, and each member first gathers a stretch of the parts from its whole team,
into one parcel. Writers then ask one relay of each team, and n workers make about 2 n √n calls.

A relay is only a short cut: without it, writers ask its dealers. The chunks of a dealer that is
lost are dealt again.
"""

import logging
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from itertools import accumulate, pairwise
from math import isqrt
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.catalog.assigning import Errand, Lane, speed
from foresum.coordinator.catalog.crew import CHUNK_SECONDS, Crew
from foresum.coordinator.workers import Worker
from foresum.model.codec import ChunkSet
from foresum.model.errors import DiskFull, Error
from foresum.model.pieces import Lease, Parts, Release
from foresum.model.shards import Sharding, Span
from foresum.model.table import Chunk, Table
from foresum.synopses.bundles import Bundler
from foresum.synopses.shards.building import calls
from foresum.synopses.shards.building.dealer import PARCEL_ROWS

MOST_DIRECT = 200
"""More dealers than this are asked by way of relays."""
RELAYED_BYTES_S = 50e6
LEAST_SPARE = 0.2
"""A worker relays in proportion to this and the part of its core that its class leaves unused."""
log = logging.getLogger(__name__)


class Incomplete(Exception):
    """A span cannot be made of just the chunks that it must have."""


def lane_for(crew: Crew, span: Span, *, is_dealing: bool = False) -> Lane:
    """All dealing goes first, as the views wait for it. Then the newest span does."""
    return crew.shard_lane.at(not is_dealing, -max(span.chunks, default=0))


class _Dealt(NamedTuple):
    worker: Worker
    chunks: list[int]
    parcels: calls.Parcels


class _Relay(NamedTuple):
    worker: Worker
    parts: Parts
    ids: list[str]


class _Team(NamedTuple):
    dealt: list[_Dealt]
    relays: list[_Relay]
    """Each has some parts of just the parcels that are `dealt`."""

    def without(self, is_lost: Callable[[Worker], bool]) -> "_Team":
        dealt = [each for each in self.dealt if not is_lost(each.worker)]
        relays = [each for each in self.relays if not is_lost(each.worker)]
        return _Team(dealt, relays if len(dealt) == len(self.dealt) else [])

    def holders(self, parts: Parts) -> list[tuple[Worker, Iterable[str]]]:
        """Gives the workers to ask for these parts, each with the ids of its parcels."""
        for worker, own, ids in self.relays:
            if own.first <= parts.first < own.end:
                return [(worker, ids)]
        return [(each.worker, each.parcels.sizes) for each in self.dealt]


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
        self._teams: list[_Team] = []
        self._size, self._is_whole = 0, False
        self._stored = defaultdict[str, list[str]](list)
        """By worker, the ids of all the parcels that it has made."""

    async def deal(self, may_shrink: bool) -> None:
        """Deals the chunks that have no parcels on a live worker. Raises `Incomplete`."""
        self._teams = [
            team.without(lambda worker: worker.link.closed.done()) for team in self._teams
        ]
        self._teams.append(_Team([], []))
        await self._deal([self._table.by_id[id] for id in self.span.chunks - self._chunks()])
        dealt, chunks = [each for team in self._teams for each in team.dealt], self._chunks()
        if not any(e.parcels.sizes for e in dealt) or (
            chunks != self.span.chunks and not may_shrink
        ):
            raise Incomplete
        self.span, self._is_whole = replace(self.span, chunks=chunks), True
        self.rows, self._size = sum(each.parcels.rows for each in dealt), _size(dealt)
        if len(self._teams) == 1 and len(self._stored) > MOST_DIRECT:
            await self._crew.assign(self._relaying(dealt), lane=lane_for(self._crew, self.span))

    def _chunks(self) -> ChunkSet:
        return ChunkSet(id for team in self._teams for each in team.dealt for id in each.chunks)

    async def _deal(self, chunks: list[Chunk]) -> None:
        def ask(some: list[Chunk]) -> calls.Deal:
            is_bundle = len(some) > 1 and some[0] in bundler
            build, columns = self._crew.build, self.span.columns
            views = {} if is_bundle else crew.piggyback.views_for(some)
            return calls.Deal(
                build, table.layout, some, is_bundle, self._sharding, columns, shards, views
            )

        def collect(some: list[Chunk], worker: Worker, parcels: calls.Parcels) -> None:
            if not parcels.is_refused:
                dealt.append(_Dealt(worker, [chunk.id for chunk in some], parcels))
                self._stored[worker.hello.name] += parcels.sizes
                crew.piggyback.note(worker, parcels.counts)
            elif len(some) == 1:
                self.refused |= ChunkSet([some[0].id])

        async def singly() -> list[tuple[Chunk, Error]]:
            done = self._chunks() | self.refused
            return await crew.try_each(
                [chunk for chunk in chunks if chunk.id not in done],
                lambda chunk, _: ask([chunk]),
                calls.Parcels,
                lambda chunk, worker, parcels: collect([chunk], worker, parcels),
                lane=lane,
            )

        crew, table, bundler = self._crew, self._table, Bundler(self._table)
        dealt = self._teams[-1].dealt
        shards = np.concatenate(self._batches).astype(np.uint16).tobytes()
        runs = bundler.with_runs(table, PARCEL_ROWS)
        lane = lane_for(crew, self.span, is_dealing=True)
        kind = bundler.__contains__
        await crew.for_bundles(runs, chunks, kind, ask, calls.Parcels, collect, lane)
        errors = await singly()
        had_views = any(crew.piggyback.views_for([chunk]) for chunk, _ in errors)
        crew.piggyback.finish(chunks)
        errors = await singly() if had_views else errors
        for chunk, error in errors:
            log.warning("%s is left without shards: %s", chunk.path, error)
        if not self._chunks() and (full := [e for _, e in errors if isinstance(e, DiskFull)]):
            raise full[0]

    def _relaying(self, dealt: list[_Dealt]) -> list[Errand]:
        """Forms teams that are alike in speed, and gives each member a stretch to relay.

        Every span has the same teams, so that a worker has few peers to dial.
        """

        async def run(team: _Team, parts: Parts, size: int, worker: Worker) -> None:
            call = calls.Relay(
                self._crew.build, self._sources([_Team(team.dealt, [])], parts, size)
            )
            if ids := list((await self._crew.call(worker, call, calls.Parcels)).sizes):
                team.relays.append(_Relay(worker, parts, ids))
                self._stored[worker.hello.name] += ids

        known = {name: each for name, each in self._crew.workers.live.items() if each.is_answering}
        known |= {each.worker.hello.name: each.worker for each in dealt}
        workers = sorted((known[name] for name in sorted(known)), key=speed)
        errands, count, self._teams = [], isqrt(len(workers)), []
        for members in (workers[first::count] for first in range(count)):
            names = dict.fromkeys(worker.hello.name for worker in members)
            if not (own := [each for each in dealt if each.worker.hello.name in names]):
                continue
            self._teams.append(team := _Team(own, []))
            spare = (LEAST_SPARE + max(1 - speed(member), 0) for member in members)
            shares, size = np.cumsum([0, *spare]), _size(team.dealt)
            cuts = np.rint(shares / shares[-1] * len(self._batches)).astype(int).tolist()
            for name, (first, end) in zip(names, pairwise(cuts), strict=True):
                relay = partial(run, team, Parts(self._starts[first], self._starts[end]), size)
                seconds = CHUNK_SECONDS + size * (end - first) / cuts[-1] / RELAYED_BYTES_S
                errands += [Errand(relay, (), name, seconds, "relaying shards")] * (first < end)
        return errands

    def _sources(self, teams: list[_Team], parts: Parts, size: int) -> calls.Sources:
        """`size` is that of all the parts of these teams' parcels."""
        parcels = defaultdict[str, list[str]](list)
        for worker, ids in (pair for team in teams for pair in team.holders(parts)):
            parcels[worker.hello.address] += ids
        return calls.Sources(parts, parcels, size * (parts.end - parts.first) // self._starts[-1])

    async def write(self, batch: int, worker: Worker) -> calls.Written:
        """If some parcels cannot be had, their chunks are left for `deal` to deal again."""
        if not self._is_whole:
            return calls.Written()
        sources = self._sources(self._teams, Parts(*self._starts[batch : batch + 2]), self._size)
        shards, crew = self._batches[batch], self._crew
        call = calls.Write(crew.build, self._sharding, self.span, shards, sources)
        if failed := set((reply := await crew.call(worker, call, calls.Written)).failed):
            log.warning("%d workers gave no parcels for some shards", len(failed))
            names = {each.hello.address: name for name, each in crew.workers.live.items()}
            asked, silent = (
                {names[a] for a in names.keys() & s} for s in (sources.parcels, failed)
            )
            crew.blame(worker, asked, silent)
            self._teams = [
                t.without(lambda each: each.hello.address in failed) for t in self._teams
            ]
            self._is_whole = self._chunks() == self.span.chunks
        return reply

    async def release(self) -> None:
        lease = Lease("build", self._crew.build)
        await self._crew.tell({name: Release(lease, ids) for name, ids in self._stored.items()})


def _size(dealt: list[_Dealt]) -> int:
    return sum(size for each in dealt for size in each.parcels.sizes.values())
