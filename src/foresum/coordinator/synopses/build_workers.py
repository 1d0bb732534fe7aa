"""The workers of one build: calling on them, dealing chunks out to them, and letting them go.

A call lasts while its worker answers, as it may wait its turn. The workers end those that hang.
"""

import asyncio
import logging
import random
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Hashable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from hashlib import blake2b
from itertools import count
from time import monotonic
from typing import TypeVar
from uuid import uuid4

from msgspec.structs import replace

from foresum.coordinator.pool.workers import Worker, Workers
from foresum.coordinator.synopses.build_tasks import Lane, RemoteTask, assign
from foresum.coordinator.synopses.paces import Paces, speed
from foresum.coordinator.synopses.pack_holders import ask_all
from foresum.coordinator.synopses.piggyback import Piggyback
from foresum.coordinator.synopses.whereabouts import Whereabouts
from foresum.model.errors import DiskFull, Error, Unavailable
from foresum.model.synopses.synopsis import Choice
from foresum.model.table import Chunk
from foresum.scheduler.bars import Bars
from foresum.synopses.bundles import Bundler
from foresum.synopses.samples import calls
from foresum.synopses.samples.executor import spread_few
from foresum.wire import WHILE_ALIVE

T = TypeVar("T")
Ask = Callable[[Chunk, list[Chunk]], object]
"""Makes the call about a chunk, given those that the same worker will be asked about next."""

BUILD_BYTES_S, CHUNK_SECONDS, CHOICE_SECONDS = 150e6, 0.05, 5.0
"""What a full core is first expected to need."""
CHOOSERS = 3
LOGGED_SECONDS, LOGGED_WORKERS = 1.0, 3
log = logging.getLogger(__name__)


@dataclass
class Troubles:
    """A build keeps these current."""

    delay: str | None = None
    """What it has long been waiting for."""
    unread: dict[int, str] = field(default_factory=dict)
    """Why each of these chunks could not be read."""
    no_room: str = ""
    """Why a worker last refused to store rows for shards."""


class Crew:
    def __init__(
        self,
        workers: Workers,
        troubles: Troubles,
        lineage: str = "",
        whereabouts: Whereabouts | None = None,
    ) -> None:
        self.workers, self._troubles, self.paces = workers, troubles, Paces()
        self._whereabouts = whereabouts or Whereabouts()
        self.build, self._lineage = lineage + uuid4().hex, lineage
        self.best: dict[int, str] = {}
        """By chunk, a worker that need not read its file again."""
        self.piggyback, self.shard_lane, self.turns = Piggyback(), Lane({}), count(1)
        self._joined: set[str] = set()
        """The workers that may have something of the build's."""
        self._has_ended = False
        self._bars, self._began = Bars(), monotonic()

    async def disband(self) -> None:
        self._has_ended = True
        orders = dict.fromkeys(sorted(self._joined), calls.EndBuild(self.build))
        await ask_all(self.workers, orders, type(None))

    async def log_costs(self) -> None:
        """The costs are those of all the workers' chores since the last long build."""
        if (seconds := self.age) > 5 * LOGGED_SECONDS:
            asks = dict.fromkeys(self._joined, calls.TakeCosts())
            replies = await ask_all(self.workers, asks, dict[str, float])
            costs = sum(map(Counter, replies.values()), Counter[str]()).most_common()
            told = ", ".join(f"{name} {cpu:.1f}" for name, cpu in costs)
            log.info("a build ended after %.1f s. Its CPU seconds: %s", seconds, told)

    async def tell(self, messages: Mapping[str, object]) -> set[str]:
        """Gives those of the workers that act on theirs in good time."""
        if self._has_ended:
            raise asyncio.CancelledError
        self._joined.update(messages)
        return set(await ask_all(self.workers, messages, type(None)))

    def expect_samples(self, size: float) -> None:
        """Tell each worker its share of so many bytes. One that misses this only loses time."""
        live = {} if self._has_ended or not self._lineage else self.workers.live
        whole = sum(map(speed, live.values()))
        self._joined.update(live)
        for worker in live.values():
            own = size * speed(worker) / whole
            worker.link.send(calls.ExpectSamples(self.build, self._lineage, own))

    async def call(self, worker: Worker, message: object, reply: type[T]) -> T:
        """None may follow the build's end, as it would begin the build again on that worker."""
        if self._has_ended:
            raise asyncio.CancelledError
        self._joined.add(worker.hello.name)
        return await worker.link.call(message, reply, WHILE_ALIVE)

    def note_full(self, error: DiskFull) -> None:
        self._troubles.no_room = str(error)

    def blame(self, caller: Worker, peers: set[str], unreached: set[str]) -> None:
        """It had nothing from some of the peers that it called on."""
        for name in self._bars.culprits(caller.hello.name, peers, unreached, now := monotonic()):
            log.warning("%s is cut off from its peers: its part of a build goes to others", name)
            self._bars.add(name, now, now - self._began)

    async def assign(
        self, tasks: list[RemoteTask], among: Collection[str] = (), lane: Lane | None = None
    ) -> None:
        def pool() -> Mapping[str, Worker]:
            live = self.workers.live
            return {name: live[name] for name in among if name in live} if among else live

        if barred := self._bars.at(began := monotonic()):
            sound = self.workers.live.keys() - barred
            among = sound.intersection(among) or sound if among else ()
            for task in tasks:
                task.only = sound.intersection(task.only or among or sound) or task.only
                task.best = None if task.best in barred else task.best
        on_delay = partial(setattr, self._troubles, "delay")
        busy = await assign(tasks, pool, on_delay, lane, self.paces)
        self.workers.charge(self._lineage, busy)
        if tasks and (seconds := monotonic() - began) > LOGGED_SECONDS:
            log.info(
                "a build took %.1f s, from %.1f s on, with %.1f cores at %d tasks such as %s%s",
                seconds,
                began - self._began,
                busy / seconds,
                len(tasks),
                tasks[0].purpose,
                self._tail(tasks, began),
            )

    @property
    def age(self) -> float:
        return monotonic() - self._began

    def _tail(self, tasks: list[RemoteTask], began: float) -> str:
        """Says when the tasks ended, and what the last workers did."""

        def told(name: str) -> str:
            own, worker = [e for e in ends if e.worker == name], self.workers.live.get(name)
            return (
                f"{name} (speed {speed(worker) if worker else 0:g}) at {own[-1].at - began:.1f} s, "
                f"with {len(own)} in {sum(each.seconds for each in own):.1f} s"
            )

        if not (ends := sorted(task.ending for task in tasks if task.ending)):
            return ""
        half, most = (ends[int(share * len(ends))].at - began for share in (0.5, 0.9))
        last = [*dict.fromkeys(each.worker for each in reversed(ends))][:LOGGED_WORKERS]
        return (
            f". Half were done after {half:.1f} s, and nine tenths after {most:.1f}. "
            f"The last were {'; '.join(map(told, last))}"
        )

    async def for_bundles(
        self,
        bundler: Bundler,
        chunks: list[Chunk],
        kind: Callable[[Chunk], Hashable],
        ask: Callable[[list[Chunk]], object],
        reply: type[T],
        collect: Callable[[list[Chunk], Worker, T], None],
        lane: Lane | None = None,
    ) -> set[int]:
        """For the small ones of the chunks, in bundles of one `kind`. Gives those that are done."""
        done, given, live = set[int](), Counter[str](), self.workers.live

        def reader(chunk: Chunk) -> str | None:
            """Few chunks have the same holders, so each is bundled with others of just one."""
            names = [name for name in chunk.holders if name in live]
            if chunk.id in self.best or not names:
                return self.best.get(chunk.id)
            given[name := min(names, key=lambda n: (given[n] + 1) / speed(live[n]))] += 1
            return name

        async def run(chunks: list[Chunk], worker: Worker) -> None:
            result = await self.call(worker, ask(list(map(self._whereabouts.of, chunks))), reply)
            if chunks[0].id not in done:
                done.update(chunk.id for chunk in chunks)
                collect(chunks, worker, result)

        chunks = [self._whereabouts.of(chunk) for chunk in chunks if chunk in bundler]
        chunks = [c for c in chunks if not c.holders or not live.keys().isdisjoint(c.holders)]
        bundles = bundler.cut(chunks, max(1, len(live)), lambda c: (reader(c), kind(c)))
        await self.assign([self._reading(partial(run, some), some) for some in bundles], (), lane)
        return done

    async def for_each(
        self,
        chunks: list[Chunk],
        ask: Ask,
        reply: type[T],
        collect: Callable[[Chunk, Worker, T], None],
        length: int = 1,
    ) -> None:
        """`collect` is called once for each chunk that can be read. A worker takes `length`."""
        for chunk, error in await self.try_each(chunks, ask, reply, collect, length):
            log.warning("%s is left without samples: %s", chunk.path, error)
            self._troubles.unread[chunk.id] = str(error)

    async def try_each(
        self,
        chunks: list[Chunk],
        ask: Ask,
        reply: type[T],
        collect: Callable[[Chunk, Worker, T], None],
        length: int = 1,
        lane: Lane | None = None,
    ) -> list[tuple[Chunk, Error]]:
        """As `for_each`, but it gives the chunks that cannot be read, each with the reason."""
        done: set[int] = set()

        async def run(some: list[Chunk], worker: Worker) -> None:
            while some := [chunk for chunk in some if chunk.id not in done]:
                chunk = self._whereabouts.of(some[0])
                result = await self.call(worker, ask(chunk, some[1:]), reply)
                if chunk.id not in done:
                    done.add(chunk.id)
                    collect(chunk, worker, result)

        if length > 1:  # what a bad chunk leaves of its run is then done singly
            runs = [chunks[start : start + length] for start in range(0, len(chunks), length)]
            await self.assign([self._reading(partial(run, some), some) for some in runs])
            chunks = [chunk for chunk in chunks if chunk.id not in done]
        tasks = [self._reading(partial(run, [c]), [c]) for c in chunks]
        await self.assign(tasks, lane=lane)
        failed = [(c, each.error) for c, each in zip(chunks, tasks, strict=True) if each.error]
        for chunk, error in failed:
            if isinstance(error, Unavailable) and not chunk.holders:
                kind = DiskFull if isinstance(error, DiskFull) else Unavailable
                raise kind(f"cannot read {chunk.path}: {error}")
        return failed

    def _reading(self, run: Callable[[Worker], Awaitable[None]], chunks: list[Chunk]) -> RemoteTask:
        def readers() -> set[str]:
            holders = self._whereabouts.holders(chunks)
            return holders - self._bars.at(monotonic()) or holders

        first, seconds = chunks[0], CHUNK_SECONDS + sum(c.size for c in chunks) / BUILD_BYTES_S
        best, purpose = self.best.get(first.id), f"reading {first.path}"
        return RemoteTask(run, readers(), best, seconds, purpose, readers)

    async def choose(
        self,
        chunks: list[Chunk],
        choice: Choice,
        asks: Sequence[Callable[[Choice], object]],
        reply: type[T],
    ) -> list[T | None]:
        """Each on one fast worker, by the chunks that it can read. None where that is refused.

        The first of several goes to the same worker in every build. By other chunks, another
        choice could seem better by chance, and its views would be built for nothing.
        """
        chosen: dict[int, T] = {}
        chunks = list(map(self._whereabouts.of, chunks))

        async def run(number: int, worker: Worker) -> None:
            own = [c for c in chunks if worker.hello.name in c.holders or not c.holders]
            ask = asks[number](replace(choice, chunks=spread_few(own)))
            chosen.setdefault(number, await self.call(worker, ask, reply))

        able = [worker.hello.name for worker in _fastest(self.workers.live, chunks, self._lineage)]
        tasks = [_choosing(partial(run, number), able) for number in range(len(asks))]
        if able and tasks[1:]:
            tasks[0].best = able[0]
        elif able[1:] and len({speed(self.workers.live[name]) for name in able}) == 1:
            tasks[0].best = able[-1]  # so as not to wait behind that one
        await self.assign(tasks if able else [])
        for number, task in enumerate(tasks):
            if number not in chosen and not task.refusals:
                why = f"no worker could choose the synopses: {task.error}"
                raise Unavailable(why) from task.error
        return [chosen.get(number) for number in range(len(asks))]


def _choosing(run: Callable[[Worker], Awaitable[None]], able: list[str]) -> RemoteTask:
    return RemoteTask(run, able, seconds=CHOICE_SECONDS, purpose="choosing the synopses")


def _fastest(live: Mapping[str, Worker], chunks: list[Chunk], seed: str) -> list[Worker]:
    """Gives a few that can read some of these. The seed picks the first, and chance the rest."""
    names = {name for chunk in chunks for name in chunk.holders or ("",)}
    able = [worker for name, worker in live.items() if name in names or "" in names]
    able.sort(key=lambda w: (-speed(w), blake2b((seed + w.hello.name).encode()).digest()))
    rest = random.sample(able[1:], len(able[1:]))
    return (able[:1] + sorted(rest, key=speed, reverse=True))[:CHOOSERS]
