"""Keeping what workers hold in line with the packs that tables and jobs refer to.

No worker is polled. Each has one call open, which it answers when its stock has changed, so a pool
at rest costs nothing. A sweep compares those stocks with what is wanted, and tells only the workers
that differ.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from typing import TypeVar

from msgspec.structs import replace

from foresum.coordinator.pool.workers import Worker, Workers
from foresum.model.errors import Error
from foresum.model.synopses.shards import Shards
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.synopses.samples import calls, holders
from foresum.system import Background
from foresum.wire import WHILE_ALIVE

T = TypeVar("T")

TIMEOUT, LATEST = 5.0, 600.0
"""A reply is awaited for the first. A message that is not taken up by the second is withdrawn."""
STOCKS_A_SECOND = 200
"""The most that a coordinator takes in, as when a build changes every worker's."""
_asking = Background()


@dataclass(frozen=True)
class Holdings:
    """What the workers should hold for some synopses. Its sets are shared: never change them."""

    packs: list[Pack]
    generations: Sequence[Shards] = ()
    agreed: dict[str, calls.Stock] = field(default_factory=dict, compare=False)
    """The last stocks in which a sweep found just these."""

    @staticmethod
    def of(parts: "Collection[Synopsis | Holdings]") -> "Holdings":
        generations = [shards for part in parts for shards in part.generations]
        return Holdings([pack for part in parts for pack in part.packs], generations)

    @cached_property
    def segments(self) -> set[str]:
        return set[str]().union(*(shards.segments for shards in self.generations))

    @cached_property
    def pack_ids(self) -> set[str]:
        return {pack.id for pack in self.packs}

    @cached_property
    def saved(self) -> dict[str, set[str]]:
        """By worker, the packs that it is to have on disk."""
        saved = defaultdict[str, set[str]](set)
        for pack in self.packs:
            saved[pack.holders[0]].add(pack.id)
        return dict(saved)

    @cached_property
    def held(self) -> dict[str, dict[str, Pack]]:
        """By worker and id, all the packs that it is to have."""
        held = defaultdict[str, dict[str, Pack]](dict)
        for pack in self.packs:
            for name in pack.holders:
                held[name][pack.id] = pack
        return dict(held)

    def ids(self) -> set[str]:
        return self.segments | self.pack_ids

    def unstored(self, stocks: Mapping[str, calls.Stock]) -> set[str]:
        """Gives the packs that are not on their first holder's disk."""
        saved = self.saved.items()
        return set[str]().union(
            *(ids - stocks[n].on_disk if n in stocks else ids for n, ids in saved)
        )

    def nowhere(self, stocks: Mapping[str, calls.Stock]) -> set[str]:
        """Gives the pieces of which no worker has any copy."""
        return self.ids().difference(*(s.on_disk | s.in_memory for s in stocks.values()))

    def lost(self, stocks: Mapping[str, calls.Stock]) -> set[str]:
        """Gives the packs that are not on their first holder's disk, and segments on no disk."""
        segments = self.segments.difference(*(stock.on_disk for stock in stocks.values()))
        return self.unstored(stocks) | segments

    async def find_lost(self, workers: Workers) -> set[str]:
        """As `lost`, but it first asks the holders of whatever seems to be."""
        seeming = self.lost(stocks := await stocks_for(workers, self.packs))
        names = {
            name
            for shards in self.generations
            for id in seeming & shards.segments.keys()
            for name in shards.holders[shards.segments[id][1]]
        }
        stocks |= await ask_all(workers, dict.fromkeys(names, calls.TakeStock()), calls.Stock)
        return self.lost(stocks) if names else seeming


async def follow_stock(workers: Workers, worker: Worker) -> None:
    """Keep `worker.stock` current, until its link closes."""
    with suppress(Error):
        while True:
            known = worker.stock.version if worker.stock else None
            stock = await worker.link.call(calls.TakeStock(known), calls.Stock, WHILE_ALIVE)
            if worker.stock and stock.on_disk == worker.stock.on_disk:  # see `Rounds._news`
                stock = replace(stock, on_disk=worker.stock.on_disk)
            worker.stock = stock
            await asyncio.sleep(len(workers.live) / STOCKS_A_SECOND)


async def sweep_packs(workers: Workers, wanted: Callable[[], Awaitable[Holdings]]) -> set[str]:
    """Remove what is not `wanted`, and have holders fetch and decode the packs that they lack.

    Returns the ids of what is lost. The stocks are from before `wanted` is called, so a pack whose
    synopsis is committed in between is safe.
    """
    stocks = known_stocks(workers)
    holdings = await wanted()
    if stocks and stocks == holdings.agreed:
        return set()
    removals, cold = await asyncio.to_thread(mismatches, stocks, holdings)
    await asyncio.gather(ask_all(workers, removals, type(None)), warm(workers, cold))
    if not ((lost := await asyncio.to_thread(holdings.lost, stocks)) or removals or cold):
        holdings.agreed.clear()
        holdings.agreed.update(stocks)
    return lost


def mismatches(
    stocks: Mapping[str, calls.Stock], wanted: Holdings
) -> tuple[dict[str, calls.Remove], list[tuple[str, Pack]]]:
    """A copy on another disk is spared while the disk that should have the pack does not.

    A wanted segment is spared on every disk, as repair drops its surplus copies.
    """
    scarce, removals, cold = wanted.unstored(stocks), {}, list[tuple[str, Pack]]()
    for name, stock in stocks.items():
        strays = stock.on_disk - wanted.segments - wanted.saved.get(name, set()) - scarce
        if unwanted := ((stock.met - wanted.pack_ids) | strays) - stock.fresh:
            removals[name] = calls.Remove(unwanted, stock.version)
        held = wanted.held.get(name, {})
        if lacking := set(held) - stock.met - stock.tried:
            cold += [(name, pack) for id, pack in held.items() if id in lacking]
    return removals, cold


def known_stocks(workers: Workers) -> dict[str, calls.Stock]:
    return {name: worker.stock for name, worker in workers.live.items() if worker.stock}


async def stocks_for(workers: Workers, packs: list[Pack]) -> dict[str, calls.Stock]:
    """The known stocks may lag a little, so the holders of what seems to be lost are asked."""
    stocks = known_stocks(workers)
    lost = unstored(stocks, packs)
    names = {name for pack in packs if pack.id in lost for name in pack.holders[: holders.FAN + 1]}
    return stocks | await ask_all(workers, dict.fromkeys(names, calls.TakeStock()), calls.Stock)


def unstored(stocks: Mapping[str, calls.Stock], packs: list[Pack]) -> set[str]:
    return Holdings(packs).unstored(stocks)


async def warm(workers: Workers, holdings: Iterable[tuple[str, Pack]]) -> None:
    await ask_all(workers, holds_for(workers, holdings), type(None))


def holds_for(
    workers: Workers, holdings: Iterable[tuple[str, Pack]], build: str = ""
) -> dict[str, calls.Hold]:
    """The calls that have each named worker fetch and decode the pack beside it."""
    held = defaultdict(list)
    for name, pack in holdings:
        held[name].append(pack)
    holds = {}
    for name, packs in held.items():
        sources = {source for pack in packs for source in holders.sources(pack, name)}
        holds[name] = calls.Hold(packs, addresses(workers, sources), build)
    return holds


def addresses(workers: Workers, names: Collection[str]) -> dict[str, str]:
    return {name: workers.live[name].hello.address for name in names if name in workers.live}


def peers_of(workers: Workers, packs: Iterable[Pack]) -> dict[str, str]:
    return addresses(workers, {name for pack in packs for name in pack.holders[: holders.FAN + 1]})


async def ask_all(workers: Workers, messages: Mapping[str, object], reply: type[T]) -> dict[str, T]:
    """The replies that come in time. A worker that takes longer still acts on its message."""
    replies = {}

    async def ask(name: str, worker: Worker) -> None:
        with suppress(Error):
            replies[name] = await worker.link.call(messages[name], reply, LATEST)

    live = {name: workers.live[name] for name in messages if name in workers.live}
    asked = {name: _asking.start(ask(name, worker)) for name, worker in live.items()}
    if awaited := [task for name, task in asked.items() if live[name].is_answering]:
        await asyncio.wait(awaited, timeout=TIMEOUT)
    return dict(replies)
