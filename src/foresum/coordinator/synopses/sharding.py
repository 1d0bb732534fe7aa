"""Building a table's shards on the workers.

One holder of each shard writes its segment, and the others fetch that. A span is done once each of
its segments is on at least one holder: repair makes the copies that are still lacking. Every call
can be repeated, so the cure for any fault is another round of whatever is missing.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple, Protocol, TypeVar

from msgspec.structs import replace

from foresum.coordinator.pool.workers import Worker
from foresum.coordinator.synopses.build_tasks import RemoteTask
from foresum.coordinator.synopses.build_workers import CHUNK_SECONDS, Crew
from foresum.coordinator.synopses.paces import speed
from foresum.coordinator.synopses.pack_holders import Holdings, addresses, ask_all, peers_of
from foresum.coordinator.synopses.shard_exchange import Exchange, Incomplete, lane_for, phase
from foresum.model.codec import ChunkSet
from foresum.model.errors import Crashed, DiskFull, Error, OutOfMemory, Unavailable
from foresum.model.synopses.placement import place_shards, site_of
from foresum.model.synopses.shards import Facts, ShardedRollup, Sharding, Shards, Span
from foresum.model.synopses.synopsis import Choice
from foresum.model.table import Chunk, Table
from foresum.synopses.samples.calls import KeepPacks
from foresum.synopses.shards.building import calls
from foresum.synopses.shards.building.upkeep import Stored

T = TypeVar("T")

ROUNDS = 8
BATCH_ROWS = 8_000_000
"""One call writes the segments of about so many rows at most."""
ROW_SECONDS = 1e-6
"""A full core is first expected to need so long to fetch and write a row."""
HOLDER_COST, MERGER_COST, WRITER_COST = 0.55, 1.2, 2.1
"""Moving bytes takes a worker's core too, whatever its class. If a full core writes a row in a unit
of time, each holder needs the first of these. The one that makes it needs one of the others too."""
COPY_SECONDS = 5.0
"""A copy is no longer waited for once its worker has been silent for so long."""
log = logging.getLogger(__name__)


class Wait(Protocol):
    def __call__(self, work: Coroutine[Any, Any, T]) -> T:
        """Runs work on the event loop, from a thread of the build."""


class PoolShards:
    """The workers as a `ShardExecutor`."""

    spans_at_once, totals_at_once = 4, 10

    def __init__(self, crew: Crew, table: Table, wait: Wait, most_direct: int, copies: int) -> None:
        self._crew, self._table, self._wait, self._most_direct = crew, table, wait, most_direct
        self._copies, self._full = copies, set[str]()
        """These workers have had no room."""
        self._homes: dict[Sharding, _Homes] = {}

    def _making(self, shards: Shards, span: Span) -> "_Making":
        homes = self._homes.setdefault(shards.sharding, _Homes(shards, self._table, self._copies))
        return _Making(self._crew, shards, span, self._full, homes)

    def choose(
        self, chunks: list[Chunk], choice: Choice, lesson: calls.Lesson
    ) -> calls.Chosen | None:
        """A table whose choice fails keeps what it has."""

        def ask(own: Choice) -> calls.Choose:
            return calls.Choose(crew.build, own, lesson, peers_of(crew.workers, lesson.sample))

        crew = self._crew
        (chosen,) = self._wait(crew.choose(chunks, choice, [ask], list[calls.Chosen]))
        return lesson.present if chosen is None else next(iter(chosen), None)

    def choose_rollups(
        self, chunks: list[Chunk], choice: Choice, lesson: calls.RollupLesson
    ) -> list[ShardedRollup]:
        def ask(own: Choice) -> calls.ChooseRollups:
            return calls.ChooseRollups(self._crew.build, own, lesson)

        work = self._crew.choose(chunks, choice, [ask], list[ShardedRollup])
        (chosen,) = self._wait(work)
        return [each for each, *_ in lesson.present] if chosen is None else chosen

    def lost(self, shards: Shards) -> set[tuple[str, int]]:
        ids = self._wait(Holdings([], [shards]).find_lost(self._crew.workers))
        return {shards.segments[id] for id in ids}

    def deal(self, shards: Shards, span: Span, only: list[int] | None = None) -> Stored:
        try:
            return self._wait(self._deal(shards, span, only))
        except DiskFull as error:
            self._crew.note_full(error)
            raise

    async def _deal(self, shards: Shards, span: Span, only: list[int] | None) -> Stored:
        making = self._making(shards, span)
        batches = [batch.shards for batch in await making.plan(only, WRITER_COST)]
        exchange = Exchange(
            self._crew, self._table, shards.sharding, span, batches, self._most_direct
        )
        try:
            await exchange.begin(may_shrink=only is None)
            with phase(self._crew, span, "written and copied"):
                facts = await making.run(exchange.write, exchange.mend)
        except Incomplete:
            return Stored(ChunkSet(), exchange.refused, {}, ())
        finally:
            await exchange.release()
        if (rows := sum(each.rows + each.merged for each in facts.values())) != exchange.rows:
            raise Unavailable(f"{exchange.rows} rows were dealt to shards, but {rows} were stored")
        return Stored(exchange.span.chunks, exchange.refused, facts, tuple(making.holders))

    def merge(self, shards: Shards, span: Span, parts: Sequence[Span]) -> dict[int, Facts] | None:
        return self._wait(self._merge(shards, span, list(parts)))

    async def _merge(
        self, shards: Shards, span: Span, parts: list[Span]
    ) -> dict[int, Facts] | None:
        async def write(batch: int, worker: Worker) -> calls.Written:
            own = {n: addresses(crew.workers, shards.holders[n]) for n in batches[batch].shards}
            call = calls.Merge(crew.build, shards.sharding, span, own, parts)
            reply = await crew.call(worker, call, calls.Written)
            lacking.update(own.keys() - reply.facts.keys())
            return reply

        async def go_on() -> None:
            if lacking:
                raise Incomplete

        crew, lacking = self._crew, set[int]()
        batches = await (making := self._making(shards, span)).plan(
            None, MERGER_COST, is_merge=True
        )
        try:
            with phase(crew, span, "merged and copied"):
                return await making.run(write, go_on)
        except Incomplete:
            return None

    def tally(self, shards: Shards) -> dict[int, Facts]:
        asks = {
            name: calls.Tally({shard: shards.segment_ids(shard) for shard in own})
            for name, own in shards.held.items()
        }
        replies = self._wait(ask_all(self._crew.workers, asks, calls.Written))
        return {shard: facts for reply in replies.values() for shard, facts in reply.facts.items()}


class _Batch(NamedTuple):
    writer: str
    shards: list[int]


class _Homes:
    """The spans of one generation share this, as several are made at once."""

    def __init__(self, shards: Shards, table: Table, copies: int) -> None:
        self.files, self.copies = [chunk.holders for chunk in table.chunks], copies
        self.holders = list(shards.holders or [()] * shards.sharding.count)
        self.placing, self.has_spans = asyncio.Lock(), bool(shards.spans)
        self.given, self.held = defaultdict[str, float](float), defaultdict[str, float](float)
        """Each worker is to write so many rows, and to hold so many."""


class _Making:
    """Gets one span's segments written, and onto their holders' disks."""

    def __init__(
        self, crew: Crew, shards: Shards, span: Span, full: set[str], homes: _Homes
    ) -> None:
        self._crew, self._live, self._full = crew, crew.workers.live, full
        self._shards, self._id = shards, partial(shards.sharding.segment_id, span.name)
        self._all, self._is_totals = span.shards_of(shards.sharding), span.rollup is not None
        self._rows = span.rows / len(self._all) + 1
        self._homes, self.holders, self._lane = homes, homes.holders, lane_for(crew, span)
        self._batches: list[_Batch] = []
        self._is_merge = False
        self._copies = defaultdict[int, list[Worker]](list)
        self._facts: dict[int, Facts] = {}

    async def plan(
        self, only: list[int] | None, cost: float, is_merge: bool = False
    ) -> list[_Batch]:
        """Shares out the writing of these shards, or of all, so that holders end together.

        Spans of totals are written one after another, so each goes to its own fastest holders.
        """
        wanted, live, self._is_merge = only or self._all, self._live, is_merge
        await self._place(wanted)
        rows, writers, held = self._rows, dict[int, str](), self._homes.held
        given = defaultdict[str, float](float) if self._is_totals else self._homes.given

        def finish(name: str) -> float:
            own = given[name] + rows
            if self._is_totals:
                return own / speed(live[name])
            end = max(own / speed(live[name]), cost * own + HOLDER_COST * held[name])
            return end * self._crew.paces.slowness(live[name])

        for name in (name for shard in wanted for name in self.holders[shard]):
            held[name] += 0 if self._is_totals else rows
        for shard in wanted * 3:  # the later passes even out the first
            given[writers.get(shard, "")] -= rows
            able = filter(live.__contains__, self.holders[shard])
            writers[shard] = min(able, key=finish, default="")
            given[writers[shard]] += rows
        own, step = defaultdict[str, list[int]](list), max(1, int(BATCH_ROWS / rows))
        for shard, name in writers.items():
            own[name].append(shard)
        self._batches = [
            _Batch(name, shards[start : start + step])
            for name, shards in sorted(own.items())
            for start in range(0, len(shards), step)
        ]
        return self._batches

    async def _place(self, wanted: list[int]) -> None:
        async with self._homes.placing:
            await self._rehome(wanted)

    async def _rehome(self, wanted: list[int]) -> None:
        """Gives new holders to those of the shards that have none left.

        If all a shard's holders are full, one stays for its other spans, until the repair has
        copied those to the new ones. A merge moves no such shard, as it commits no holders.
        """
        live, has_spans = self._live.keys(), self._homes.has_spans
        usable = live if has_spans and self._is_merge else live - self._full
        if homeless := {shard for shard in wanted if usable.isdisjoint(self.holders[shard])}:
            pool = {
                name: site_of(each.hello, False, speed(each) * is_able)
                for name, each in self._live.items()
                for is_able in [each.is_answering and name not in self._full]
            }
            before = list(self.holders)
            for shard in homeless:
                before[shard] = tuple(filter(live.__contains__, before[shard]))[: int(has_spans)]
            seed, files = int(self._shards.sharding.name, 36), self._homes.files
            facts = len(before), pool, seed, before, files, self._homes.copies
            placed = await asyncio.to_thread(place_shards, *facts)
            for shard in homeless:
                if not (before[shard] and self._full.issuperset(placed[shard])):
                    self.holders[shard] = placed[shard]
        if self._full and any(self._full >= live & set(self.holders[shard]) for shard in wanted):
            raise DiskFull(f"there is no room for shards on {', '.join(sorted(self._full)[:3])}")

    async def run(
        self,
        write: Callable[[int, Worker], Awaitable[calls.Written]],
        mend: Callable[[], Awaitable[None]],
    ) -> dict[int, Facts]:
        """`write` has a worker write a batch, and `mend` prepares for another round."""

        async def run(number: int, worker: Worker) -> None:
            reply = await self._noting_room(worker, write(number, worker))
            for shard, facts in reply.facts.items():
                self._facts.setdefault(shard, replace(facts, peaks=reply.peaks))
                self._copies[shard].append(worker)
            copying.create_task(self._copy(list(reply.facts)))

        wanted, error = [shard for batch in self._batches for shard in batch.shards], None
        for _ in range(ROUNDS):
            tasks = [
                RemoteTask(partial(run, number), (), writer, seconds, "writing shards")
                for number, (writer, shards) in enumerate(self._batches)
                for seconds in [CHUNK_SECONDS + len(shards) * (0.01 + ROW_SECONDS * self._rows)]
                if not all(map(self._having, shards))
            ]
            async with asyncio.TaskGroup() as copying:
                await self._crew.assign(tasks, lane=self._lane)
            error = next((task.error for task in tasks if task.error), error)
            await self._place(wanted)
            await self._copy(wanted)
            if not any(self._having(n).keys().isdisjoint(self.holders[n]) for n in wanted):
                self._homes.has_spans = True
                await self._keep(wanted)
                return self._facts
            if refusal := next((e.error for e in tasks if e.refusals and e.error), None):
                if isinstance(refusal, OutOfMemory | Crashed):
                    raise OutOfMemory(str(refusal))
                log.warning("some chunks are left without shards: %s", refusal)
                raise Incomplete
            await mend()
        raise Unavailable(f"workers kept failing while shards were written: {error}") from error

    def _having(self, shard: int) -> dict[str, str]:
        """Gives the addresses, by name, of the workers that have a shard's new segment."""
        workers = (each for each in self._copies[shard] if not each.link.closed.done())
        return {worker.hello.name: worker.hello.address for worker in workers}

    async def _noting_room(self, worker: Worker, call: Awaitable[T]) -> T:
        try:
            return await call
        except DiskFull:
            self._full.add(worker.hello.name)
            raise

    async def _copy(self, wanted: list[int]) -> None:
        """Has each holder fetch what it lacks, for as long as it shows signs of life."""

        async def run(worker: Worker, shards: list[int]) -> None:
            size = sum(self._facts[shard].size for shard in shards)
            call = calls.Copy(crew.build, {self._id(n): self._having(n) for n in shards}, size)
            with suppress(Error):
                had = set(await self._noting_room(worker, crew.call(worker, call, list[str])))
                for shard in shards:
                    self._copies[shard] += [worker] * (self._id(shard) in had)

        crew, lacking = self._crew, defaultdict[str, list[int]](list)
        for shard in wanted:
            for name in self.holders[shard] if (having := self._having(shard)) else ():
                if name in self._live and name not in having and name not in self._full:
                    lacking[name].append(shard)
        tasks = {
            asyncio.create_task(run(self._live[n], own)): self._live[n]
            for n, own in lacking.items()
        }
        try:
            while awaited := [
                t for t, worker in tasks.items() if worker.is_answering and not t.done()
            ]:
                await asyncio.wait(awaited, timeout=COPY_SECONDS)
        finally:
            for task in tasks:
                task.cancel()

    async def _keep(self, wanted: list[int]) -> None:
        ids = defaultdict[str, list[str]](list)
        for shard in wanted:
            for name in self.holders[shard]:
                ids[name].append(self._id(shard))
        await self._crew.tell({name: KeepPacks(self._crew.build, own) for name, own in ids.items()})
