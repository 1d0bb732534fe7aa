"""The repair of shards, while workers come and go and a build adds spans.

The coordinator's own `ShardRepair`, roll of workers and links run here. A worker is only a set of
segments that it copies over those links, and the catalog is one value that commits replace.
"""

import asyncio
import random
import time
import traceback
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from types import SimpleNamespace
from typing import Any, cast

from msgspec import Struct
from msgspec.structs import replace

from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses.pack_holders import follow_stock
from foresum.coordinator.synopses.shard_repair import ShardRepair
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.codec import ChunkSet, encode
from foresum.model.errors import DiskFull, Error
from foresum.model.machine import STANDARD_POOL, Hello, MachineClass
from foresum.model.synopses.placement import Site, place_shards
from foresum.model.synopses.shards import Facts, Sharding, Shards, Span, tabulate
from foresum.model.synopses.synopsis import Synopsis
from foresum.synopses.samples.calls import EndBuild, KeepPacks, Remove, Stock, TakeStock
from foresum.synopses.shards.building.calls import Copy
from foresum.tables.replicas import HandOver
from foresum.wire import WHILE_ALIVE, Handlers, Link, dial, keep, listen
from simulation import operating
from simulation.network import Network, Process
from simulation.patching import patched
from simulation.schedule import Outcome
from simulation.world import World, require

SHARDING, SPAN_BYTES = Sharding("g", None, 4), 800 << 20
SETTLE_SECONDS, PATIENCE = 120.0, 5.0


class Has(Struct, frozen=True):
    id: str


class Catalog:
    """It stands for `Entries` and the `Mirror`. A synopsis's blob is its place in a list."""

    def __init__(self, world: World, shards: Shards) -> None:
        self._world, self._revision = world, 0
        self.synopses = [Synopsis(cast(Any, None), shards=shards)]
        files = [SimpleNamespace(holders=(f"w{n}", f"w{n + 3}")) for n in range(16)]
        self.table = SimpleNamespace(chunks=files)
        self.entry = Entry(
            name="t", table="0", synopsis="0", samples=True, sampled=True, lineage="0", chunks=1
        )

    @property
    def records(self) -> dict[str, object]:
        return {TABLES + "t": SimpleNamespace(value=encode(self.entry))}

    @property
    def shards(self) -> Shards:
        return cast(Shards, self.synopses[int(self.entry.synopsis or 0)].shards)

    async def read(self, _: str) -> tuple[Entry, int]:
        await asyncio.sleep(self._world.latency())
        return self.entry, self._revision

    require = read

    async def load(self, blob: str, kind: type) -> object:
        return self.synopses[int(blob)] if kind is Synopsis else self.table

    async def store_synopsis(self, synopsis: Synopsis, *_: object) -> str:
        self.synopses.append(synopsis)
        return str(len(self.synopses) - 1)

    async def write(self, entry: Entry, revision: int) -> bool:
        await asyncio.sleep(self._world.random.choice([0.002, 0.002, 1.0]))
        if is_current := revision == self._revision:
            self.entry, self._revision = entry, revision + 1
        self._world.note("shards got new holders" if is_current else "a repair lost its race")
        return is_current

    def publish(self, shards: Shards) -> None:
        self.synopses.append(replace(self.synopses[0], shards=shards))
        self.entry = replace(self.entry, synopsis=str(len(self.synopses) - 1))
        self._revision += 1


class Holder(Process):
    def __init__(self, scene: "Scene", name: str, kind: MachineClass, disk: set[str]) -> None:
        super().__init__(scene.network, name, f"host{int(name[1:]) // 2}")
        self._scene, self.kind, self.disk, self.is_full = scene, kind, disk, False
        self._stock = Stock(0, set(), set(), set(), set(), set())
        self._coordinator: Link | None = None
        self.create_task(self._run())

    async def drain(self) -> None:
        while True:
            with suppress(Error):
                if self._coordinator:
                    await self._coordinator.call(HandOver(self.name), type(None), WHILE_ALIVE)
                    break
            await asyncio.sleep(0.25)
        self.world.after(0.0, None, self._scene.see_off, self)

    async def _run(self) -> None:
        async def greet(link: Link) -> None:
            link.send(Hello(self.name, f"{host}:{port}", self.kind))
            self._coordinator = link
            await asyncio.shield(link.closed)

        serving: Handlers = {Has: lambda _, call: call.id in self.disk}
        server = await listen(f"{self.host.address}:0", serving, None)
        host, port = server.sockets[0].getsockname()
        handlers: Handlers = {TakeStock: self._take_stock, Copy: self._copy, Remove: self._remove}
        handlers = {**handlers, **dict.fromkeys([KeepPacks, EndBuild], lambda *_: None)}
        await keep(self._scene.address, handlers, None, greet)

    async def _take_stock(self, link: Link, call: TakeStock) -> Stock:
        while True:
            if self.disk != self._stock.on_disk:
                version = self._stock.version + 1
                self._stock = replace(self._stock, version=version, on_disk=set(self.disk))
            if self._stock.version != call.unless or link.closed.done():
                return self._stock
            await asyncio.sleep(0.5)

    async def _copy(self, _: Link, call: Copy) -> list[str]:
        if self.is_full:
            self.world.note("a full disk refused a copy")
            raise DiskFull("it is full")
        for id, sources in call.segments.items():
            for address in sources.values():
                with suppress(Error):
                    if id not in self.disk:
                        await self._fetch(id, address)
        return [id for id in call.segments if id in self.disk]

    async def _fetch(self, id: str, address: str) -> None:
        link = await dial(address, {}, None)
        await asyncio.sleep(self.world.random.uniform(0, 0.4))
        try:
            self.disk.update([id] if await link.call(Has(id), bool, PATIENCE) else [])
        finally:
            link.close()

    def _remove(self, _: Link, call: Remove) -> None:
        self.world.check(self._scene.check_removal, self.name, call.ids)
        self.disk -= call.ids


class Repairer(Process):
    def __init__(self, scene: "Scene") -> None:
        super().__init__(scene.network, "c0", "c0")
        self.create_task(self._run(scene))

    async def _run(self, scene: "Scene") -> None:
        async def pinned() -> set[str]:
            return set(scene.pins)

        workers, catalog = Workers(), cast(Any, scene.catalog)
        workers.on_join.append(lambda worker: self.create_task(follow_stock(workers, worker)))
        repair = ShardRepair(catalog, catalog, workers, lambda: True, pinned)
        handlers: Handlers = {Hello: workers.join, HandOver: lambda _, c: repair.hand_over(c.name)}
        await listen(scene.address, handlers, None)
        await asyncio.gather(workers.run(), repair.run())


class Scene:
    def __init__(self, world: World) -> None:
        self.world, self.network, self._chance = world, Network(world, 125e6, 1), world.random
        self.address, self._numbers = f"{self.network.host('c0').address}:1", count()
        self.pins: list[str] = []
        self.is_gentle = self._chance.random() < 0.4
        """If so, workers only join and drain, and so no segment may be lost."""
        for _ in range(self._chance.randint(6, 10)):
            self.join()
        holders = tuple(place_shards(SHARDING.count, self._sites(), int(SHARDING.name, 36)))
        facts = tabulate([Facts()] * SHARDING.count)
        self.catalog = Catalog(world, Shards(SHARDING, (), holders, facts))
        self._spared = self._chance.sample(self.up, 5)
        """These are never gone for good, so that there are always three hosts."""
        self.add_span()
        Repairer(self)

    @property
    def up(self) -> list[Holder]:
        return [n for n in self.world.nodes.values() if isinstance(n, Holder) and n.is_alive]

    def play(self) -> None:
        world, gentle = self.world, [self.join, self.drain, self.drain, self.add_span, self.pin]
        rough = [self.kill, self.restart, self.pause, self.fill_disk, self.rot, self.kill_repairer]
        world.run(3.0)
        for event in self._chance.choices(gentle if self.is_gentle else gentle + rough, k=12):
            world.note(event.__name__)
            event()
            world.run(world.now + self._chance.choice([0.0, 0.1, 0.5, 1.0, 4.0]))
        give_up = world.now + SETTLE_SECONDS
        world.run(world.now + 15)
        while (trouble := self._trouble()) and world.now < give_up:
            world.run(world.now + 2)
        require(not trouble, "{}", trouble)

    # Events

    def join(self) -> None:
        Holder(self, f"w{next(self._numbers)}", self._chance.choice([*STANDARD_POOL]), set())

    def drain(self) -> None:
        for holder in self._leaver():
            holder.create_task(holder.drain())

    def kill(self) -> None:
        for holder in self._leaver():
            holder.kill(quietly=self._chance.random() < 0.3)

    def restart(self) -> None:
        (old := self._chance.choice(self.up)).kill()
        disk = self._chance.choice([old.disk, set()])
        self.world.after(self._chance.uniform(0, 10), None, Holder, self, old.name, old.kind, disk)

    def pause(self) -> None:
        self._chance.choice(self.up).pause(self._chance.uniform(0, 13))

    def fill_disk(self) -> None:
        (holder := self._chance.choice(self.up)).is_full = True
        self.world.after(self._chance.uniform(0, 13), None, setattr, holder, "is_full", False)

    def rot(self) -> None:
        if disk := self._chance.choice(self.up).disk:
            disk.remove(self._chance.choice(sorted(disk)))

    def kill_repairer(self) -> None:
        if self.world.nodes["c0"].is_alive:
            self.world.nodes["c0"].kill()
            self.world.after(self._chance.uniform(0, 3), None, Repairer, self)

    def pin(self) -> None:
        self.pins.append(blob := self.catalog.entry.synopsis or "")
        self.world.after(self._chance.uniform(0, 13), None, self.pins.remove, blob)

    def add_span(self) -> None:
        """The build may have known an earlier synopsis's holders."""
        now, names = self.catalog.shards, {holder.name for holder in self.up}
        known = now if self.is_gentle else self._chance.choice(self.catalog.synopses[-2:]).shards
        span = Span(f"s{len(now.spans)}", ChunkSet(), (), size=SPAN_BYTES)
        for shard, holders in enumerate((known or now).holders):
            for name in names.intersection(holders):
                self.world.nodes[name].disk.add(SHARDING.segment_id(span.name, shard))
        self.catalog.publish(replace(now, spans=(*now.spans, span)))

    # Checks

    def see_off(self, holder: Holder) -> None:
        self.world.note("a worker had handed over")
        holder.kill()
        is_named = holder.name in self.catalog.shards.held
        require(not (self.is_gentle and is_named), "{} left as a holder", holder.name)

    def check_removal(self, name: str, ids: set[str]) -> None:
        """A worker that is paused may act on an order long after it was given."""
        self.world.note("a surplus copy was removed")
        pinned = (self.catalog.synopses[int(blob)].shards for blob in self.pins)
        for shards in filter(None, (self.catalog.shards, *pinned)) if self.is_gentle else ():
            own = {id for shard in shards.held.get(name, ()) for id in shards.segment_ids(shard)}
            require(own.isdisjoint(ids), "{} lost a segment that jobs look for there", name)

    def _trouble(self) -> str:
        """A shard that has lost a segment for good is left to a build."""
        shards, sites = self.catalog.shards, self._sites()
        having = {id: {each.name for each in self.up if id in each.disk} for id in shards.segments}
        lost = {shards.segments[id][1] for id, names in having.items() if not names}
        require(not (lost and self.is_gentle), "shards {} were lost", lost)
        for id, (_, shard) in shards.segments.items():
            is_placed = having[id] == set(shards.holders[shard])
            if shard not in lost and not (
                is_placed and len({sites[n].host for n in having[id]}) == 2
            ):
                return f"{id} is on {having[id]}, and its holders are {shards.holders[shard]}"
        fair = Counter(name for names in place_shards(SHARDING.count, sites, 0) for name in names)
        uneven = [name for name in sites if abs(len(shards.held.get(name, ())) - fair[name]) > 2]
        return f"{uneven} do not hold their shares" if uneven and not lost else ""

    def _sites(self) -> dict[str, Site]:
        return {each.name: Site(each.host.address, weight=each.kind.cpu) for each in self.up}

    def _leaver(self) -> list[Holder]:
        able = [each for each in self.up if all(each.name != kept.name for kept in self._spared)]
        return self._chance.sample(able, min(1, len(able)))


async def _in_no_thread(function: Callable[..., object], *args: object) -> object:
    result = function(*args)
    await asyncio.sleep(0.01)
    return result


def play_repairs(seed: int, *, traced: bool = False) -> Outcome:
    world, problem = World(seed), None
    world.trace = [] if traced else None
    try:
        with (
            operating.installed(),
            patched(asyncio, to_thread=_in_no_thread),
            patched(time, process_time=lambda: 0.0),  # a round rests in proportion to it
        ):
            random.seed(seed)
            Scene(world).play()
    except Exception as error:
        problem = f"{type(error).__name__}: {error}"
        world.log(traceback.format_exc())
    return Outcome(seed, problem, world.steps, world.seen, world.trace or [])
