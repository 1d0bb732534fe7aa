"""The exchange that turns one span's chunks into segments.

Each worker deals its chunks into parcels, whose parts are numbered so that each writer's shards lie
together. A writer then asks each dealer once. In a large pool that would be a million small calls,
so dealers form teams, and each member first gathers a stretch of the parts from its whole team,
into one parcel. Writers then ask one relay of each team, and n workers make about 2 n √n calls.

A relay is only a short cut: without it, writers ask its dealers. A relay still serves once one of
its dealers is lost, so that loss holds up few writers. For those, the lost chunks are dealt again
within the same team, and relayed again.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, pairwise
from math import isqrt
from typing import Any, NamedTuple, TypeGuard

import numpy as np
from msgspec.structs import replace

from foresum.coordinator.pool.workers import Worker
from foresum.coordinator.synopses.build_tasks import Lane, RemoteTask
from foresum.coordinator.synopses.build_workers import CHUNK_SECONDS, LOGGED_SECONDS, Crew
from foresum.coordinator.synopses.paces import speed
from foresum.model.codec import ChunkSet
from foresum.model.errors import DiskFull, Error
from foresum.model.pieces import Lease, Parts, Release
from foresum.model.synopses.shards import Sharding, Span
from foresum.model.table import Chunk, Table
from foresum.synopses.bundles import Bundler
from foresum.synopses.shards.building import calls
from foresum.synopses.shards.building.dealer import PARCEL_ROWS

TRIES = 4
"""So many times, a step that met a lost worker is taken again before its round has ended."""
RELAYED_BYTES_S = 50e6
LEAST_SPARE = 0.2
"""A worker relays in proportion to this and the part of its core that its class leaves unused."""
log = logging.getLogger(__name__)


class Incomplete(Exception):
    """A span cannot be made of just the chunks that it must have."""


def lane_for(crew: Crew, span: Span, *, is_dealing: bool = False) -> Lane:
    """All dealing goes first, as the views wait for it, and the newest span leads in each step.

    Spans are dealt one after another, so that each is relayed while the next is dealt.

    Totals have few writers, so their writing goes first, and others deal the next spans meanwhile.
    """
    if span.rollup:
        return crew.shard_lane.at(next(crew.turns) if is_dealing else 0)
    age = -max(span.chunks, default=0)
    return crew.shard_lane.at(age) if is_dealing else crew.shard_lane.at(1, age)


@contextmanager
def phase(crew: Crew, span: Span, done: str) -> Iterator[None]:
    began = crew.age
    yield
    if crew.age > began + LOGGED_SECONDS:
        facts = span.name, len(span.chunks), "totals" if span.rollup else "rows", done
        log.info("span %s of %d chunks' %s was %s from %.1f to %.1f s", *facts, began, crew.age)


_Holders = list[tuple[Worker, Iterable[str]]]
"""The workers to ask for some parts, each with the ids of its parcels."""


class _Dealt(NamedTuple):
    worker: Worker
    chunks: list[int]
    parcels: calls.Parcels


@dataclass
class _Relay:
    parts: Parts
    best: str
    """This worker should make it."""
    worker: Worker | None = None
    """It has these parts of all the team's chunks, in the parcels with these `ids`."""
    ids: list[str] = field(default_factory=list)


@dataclass
class _Team:
    chunks: ChunkSet
    dealt: list[_Dealt] = field(default_factory=list)
    relays: list[_Relay] = field(default_factory=list)

    @property
    def lacking(self) -> ChunkSet:
        return self.chunks - ChunkSet(id for each in self.dealt for id in each.chunks)

    @property
    def dealers(self) -> _Holders:
        return [(each.worker, each.parcels.sizes) for each in self.dealt]

    def strike(self, is_lost: Callable[[Worker], bool]) -> None:
        self.dealt[:] = [each for each in self.dealt if not is_lost(each.worker)]
        for relay in self.relays:
            relay.worker = None if relay.worker is None or is_lost(relay.worker) else relay.worker

    def holders(self, parts: Parts, is_mending: bool) -> _Holders | None:
        """Gives None if some chunks must first be dealt again, or are about to be relayed."""
        for relay in self.relays:
            if relay.parts.first <= parts.first < relay.parts.end and _is_up(relay.worker):
                return [(relay.worker, relay.ids)]
        return self.dealers if self.is_whole() and not (is_mending and self.relays) else None

    def is_whole(self) -> bool:
        return all(_is_up(each.worker) for each in self.dealt) and not self.lacking


def _is_up(worker: Worker | None) -> TypeGuard[Worker]:
    return worker is not None and not worker.link.closed.done()


class Exchange:
    def __init__(
        self,
        crew: Crew,
        table: Table,
        sharding: Sharding,
        span: Span,
        batches: list[list[int]],
        most_direct: int,
    ) -> None:
        """Each batch has the shards that one call will write."""
        self._crew, self._table, self._sharding = crew, table, sharding
        self.span, self.refused = span, ChunkSet()
        """The span loses the chunks that cannot be read or are refused."""
        self.rows = self._size = 0
        self._batches, self._most_direct = batches, most_direct
        self._starts = list(accumulate((len(batch) * span.fan for batch in batches), initial=0))
        self._teams = [_Team(span.chunks)]
        self._mending: asyncio.Task[None] | None = None
        self._stored = defaultdict[str, list[str]](list)
        """By worker, the ids of all the parcels that it has made."""

    async def begin(self, may_shrink: bool) -> None:
        """Deals all the chunks. Raises `Incomplete`."""
        (whole,) = self._teams
        with phase(self._crew, self.span, "dealt"):
            await self._replenish(whole, lane_for(self._crew, self.span, is_dealing=True))
        if not _size(whole.dealt) or (whole.lacking and not may_shrink):
            raise Incomplete
        whole.chunks = whole.chunks - whole.lacking
        self.span = replace(self.span, chunks=whole.chunks)
        self.rows, self._size = sum(each.parcels.rows for each in whole.dealt), _size(whole.dealt)
        if len(self._stored) > self._most_direct:
            self._teams = list(self._teams_of(whole.dealt))
        with phase(self._crew, self.span, f"relayed, as {self._size:,} bytes,"):
            await self._relay()

    def mend(self) -> asyncio.Task[None]:
        """Makes again what lost workers had. It raises `Incomplete`, and from then on always does.

        Its dealing is outside the lane, as the writes that wait for it may have filled that.
        """

        async def run() -> None:
            if not all(await asyncio.gather(*(self._replenish(t, None) for t in self._teams))):
                raise Incomplete
            await self._relay()

        if (last := self._mending) is None or (last.done() and not last.exception()):
            last = self._mending = asyncio.create_task(run())
        return last

    async def _replenish(self, team: _Team, lane: Lane | None) -> bool:
        """Says whether all its chunks could be read."""
        is_read = True
        for _ in range(TRIES):
            team.strike(lambda worker: not _is_up(worker))
            if lacking := team.lacking - self.refused:
                is_read = await self._deal([self._table.by_id[id] for id in lacking], team, lane)
            if all(_is_up(each.worker) for each in team.dealt):
                break
        return is_read and not team.chunks.intersect(self.refused)

    async def _deal(self, chunks: list[Chunk], team: _Team, lane: Lane | None) -> bool:
        def ask(some: list[Chunk]) -> calls.Deal:
            is_bundle = len(some) > 1 and some[0] in bundler
            build, columns = self._crew.build, self.span.columns
            views = {} if is_bundle else crew.piggyback.views_for(some)
            rest = self._sharding, columns, shards, views
            return calls.Deal(build, table.layout, some, is_bundle, *rest).of_span(self.span)

        def collect(some: list[Chunk], worker: Worker, parcels: calls.Parcels) -> None:
            if not parcels.is_refused:
                team.dealt.append(_Dealt(worker, [chunk.id for chunk in some], parcels))
                self._stored[worker.hello.name] += parcels.sizes
                crew.piggyback.note(worker, parcels.counts)
            elif len(some) == 1:
                self.refused |= ChunkSet([some[0].id])

        async def singly() -> list[tuple[Chunk, Error]]:
            left = team.lacking - self.refused
            return await crew.try_each(
                [chunk for chunk in chunks if chunk.id in left],
                lambda chunk, _: ask([chunk]),
                calls.Parcels,
                lambda chunk, worker, parcels: collect([chunk], worker, parcels),
                lane=lane,
            )

        crew, table, bundler = self._crew, self._table, Bundler(self._table)
        shards = np.concatenate(self._batches).astype(np.uint16).tobytes()
        runs = bundler.with_runs(table, PARCEL_ROWS)
        kind = bundler.__contains__
        await crew.for_bundles(runs, chunks, kind, ask, calls.Parcels, collect, lane)
        errors = await singly()
        had_views = any(crew.piggyback.views_for([chunk]) for chunk, _ in errors)
        crew.piggyback.finish(chunks)
        errors = await singly() if had_views else errors
        for chunk, error in errors:
            log.warning("%s is left without shards: %s", chunk.path, error)
        full = [error for _, error in errors if isinstance(error, DiskFull)]
        for error in full:
            crew.note_full(error)
        if full and not any(each.dealt for each in self._teams):
            raise full[0]
        return not errors

    def _teams_of(self, dealt: list[_Dealt]) -> Iterator[_Team]:
        """Forms teams that are alike in speed, and gives each member a stretch to relay.

        Every span has the same teams, so that a worker has few peers to dial.
        """
        known = {name: each for name, each in self._crew.workers.live.items() if each.is_answering}
        known |= {each.worker.hello.name: each.worker for each in dealt}
        workers = sorted((known[name] for name in sorted(known)), key=speed)
        count = isqrt(len(workers))
        for members in (workers[first::count] for first in range(count)):
            names = dict.fromkeys(worker.hello.name for worker in members)
            if not (own := [each for each in dealt if each.worker.hello.name in names]):
                continue
            shares = np.cumsum([0, *map(self._spare, members)])
            cuts = np.rint(shares / shares[-1] * len(self._batches)).astype(int).tolist()
            relays = [
                _Relay(Parts(self._starts[first], self._starts[end]), name)
                for name, (first, end) in zip(names, pairwise(cuts), strict=True)
                if first < end
            ]
            yield _Team(ChunkSet(id for each in own for id in each.chunks), own, relays)

    def _spare(self, worker: Worker) -> float:
        return (LEAST_SPARE + max(1 - speed(worker), 0)) / self._crew.paces.slowness(worker)

    async def _relay(self) -> None:
        """Makes the relays that are lacking, as far as their dealers last.

        They begin at once, as a throttled worker moves bytes in the time that it would sleep.
        """

        async def run(team: _Team, relay: _Relay, size: int, worker: Worker) -> None:
            if not team.is_whole():
                return
            call = calls.Relay(crew.build, self._sources(team.dealers, relay.parts, size))
            reply = asyncio.create_task(crew.call(worker, call, calls.Parcels))
            try:  # the worker would wait far longer for a dealer that is gone
                ends: set[asyncio.Future[Any]] = {
                    reply,
                    *(e.worker.link.closed for e in team.dealt),
                }
                await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
                if reply.done() and (ids := list(reply.result().sizes)):
                    relay.worker, relay.ids = worker, ids
                    self._stored[worker.hello.name] += ids
            finally:
                reply.cancel()

        crew, tasks = self._crew, list[RemoteTask]()
        for team, size in [(team, _size(team.dealt)) for team in self._teams]:
            for relay in (each for each in team.relays if each.worker is None):
                seconds = CHUNK_SECONDS + self._share(relay.parts, size) / RELAYED_BYTES_S
                make = partial(run, team, relay, size)
                tasks.append(RemoteTask(make, (), relay.best, seconds, "relaying shards"))
        await crew.assign(tasks, lane=crew.shard_lane.aside)

    def _share(self, parts: Parts, size: int) -> int:
        return size * (parts.end - parts.first) // self._starts[-1]

    def _sources(self, holders: _Holders, parts: Parts, size: int) -> calls.Sources:
        """`size` is that of all the parts of the holders' chunks."""
        parcels = defaultdict[str, list[str]](list)
        for worker, ids in holders:
            parcels[worker.hello.address] += ids
        return calls.Sources(parts, parcels, self._share(parts, size))

    async def write(self, batch: int, worker: Worker) -> calls.Written:
        """It waits for what lost workers had. If other parcels cannot be had, it writes nothing."""
        parts, crew = Parts(*self._starts[batch : batch + 2]), self._crew
        for _ in range(TRIES):
            is_mending = bool(self._mending and not self._mending.done())
            if None in (found := [team.holders(parts, is_mending) for team in self._teams]):
                await asyncio.wait([self.mend()])
                continue
            holders = [pair for own in found for pair in own or ()]
            sources = self._sources(holders, parts, self._size)
            call = calls.Write(crew.build, self._sharding, self.span, self._batches[batch], sources)
            if not (reply := await crew.call(worker, call, calls.Written)).failed:
                return reply
            log.warning("%d workers gave no parcels for some shards", len(reply.failed))
            live = {each.hello.address: each.hello.name for each, _ in holders if _is_up(each)}
            if silent := live.keys() & reply.failed:
                crew.blame(worker, set(live.values()), {live[address] for address in silent})
                for team in self._teams:
                    team.strike(lambda each: each.hello.address in silent)
                break
        return calls.Written()

    async def release(self) -> None:
        if self._mending:
            self._mending.cancel()
        lease = Lease("build", self._crew.build)
        await self._crew.tell({name: Release(lease, ids) for name, ids in self._stored.items()})


def _size(dealt: list[_Dealt]) -> int:
    return sum(size for each in dealt for size in each.parcels.sizes.values())
