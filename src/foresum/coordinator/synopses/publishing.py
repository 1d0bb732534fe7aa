"""Where a build's packs lie: finding those that it began with, and giving new ones their holders.

A pack that has been published stays where it is, so a build costs the pool only what it adds.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping

from msgspec.structs import replace

from foresum.coordinator.synopses.build_tasks import (
    speeds,
)
from foresum.coordinator.synopses.build_workers import Crew
from foresum.coordinator.synopses.pack_holders import (
    holds_for,
    stocks_for,
    unstored,
    warm,
)
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.synopses.samples import calls, holders
from foresum.system import Background

Commit = Callable[[Synopsis], Awaitable[object]]


class Publication:
    def __init__(self, crew: Crew, published: list[Pack]) -> None:
        self._crew, self._warming = crew, Background()
        self._placed = {pack.id: pack.holders for pack in published}
        """The holders of the packs that have been published."""
        self.written: set[str] = set()
        """The packs that have been written since."""
        self._cold: dict[tuple[str, str], Pack] = {}
        """By holder and id, the copies that this build has published."""

    async def find(self, packs: list[Pack]) -> list[Pack]:
        """Those that still exist. One that is left only in memory is put on that disk."""
        stocks = await stocks_for(self._crew.workers, packs)
        lost = unstored(stocks, packs)
        on_disk = {id: name for name, stock in stocks.items() for id in stock.on_disk & lost}

        async def recover(pack: Pack) -> Pack | None:
            present = [name for name in pack.holders if name in stocks]
            first = next((n for n in present if pack.id in stocks[n].on_disk), on_disk.get(pack.id))
            for name in present:
                if first is None and pack.id in stocks[name].in_memory:
                    adopt = calls.Adopt(self._crew.build, pack.id)
                    first = name if await self._crew.tell({name: adopt}) else None
            return replace(pack, holders=tuple(dict.fromkeys([first, *present]))) if first else None

        recovered = await asyncio.gather(*(recover(pack) for pack in packs if pack.id in lost))
        moved = {pack.id: pack for pack in recovered if pack}
        self.written.update(moved)  # a holder with a new disk has the same name, and must keep them
        return [moved.get(p.id, p) for p in packs if p.id in moved or p.id not in lost]

    async def hand_over(self, synopsis: Synopsis, commit: Commit, is_final: bool) -> Synopsis:
        """Give its packs all their holders, and commit it. A final one's are warm by then."""
        packs = await asyncio.to_thread(
            self._place, synopsis.packs, speeds(self._crew.workers.live)
        )
        keep, new = defaultdict[str, list[str]](list), list[tuple[str, Pack]]()
        for pack in packs:
            before = self._placed.get(pack.id, ())
            if pack.holders != before or pack.id in self.written:
                keep[pack.holders[0]].append(pack.id)
                new += [(name, pack) for name in pack.holders if name not in before[1:]]
            self._placed[pack.id] = pack.holders
        self.written -= {pack.id for pack in packs}
        self._cold |= {(name, pack.id): pack for name, pack in new}
        await self._crew.tell(
            {name: calls.KeepPacks(self._crew.build, keep[name]) for name in keep}
        )
        if is_final:
            now = {pack.id: pack for pack in packs}
            cold = [(name, now[id]) for name, id in self._cold if id in now]
            await self._crew.tell(holds_for(self._crew.workers, cold, self._crew.build))
        await commit(synopsis := replace(synopsis, packs=packs))
        if not is_final:
            self._warming.start(warm(self._crew.workers, new))
        return synopsis

    def _place(self, packs: list[Pack], live: Mapping[str, float]) -> list[Pack]:
        """Those that were published stay where they are."""
        placed = []
        for pack in packs:
            first, *others = dict.fromkeys(pack.holders + self._placed.get(pack.id, ()))
            names = (first, *filter(live.__contains__, others))
            placed.append(pack if names == pack.holders else replace(pack, holders=names))
        return holders.spread(placed, live, self._crew.workers.relays)
