"""Chooses new holders for a table's packs as workers come and go. It does no input or output.

1. Workers that have left, or are leaving, are struck out, and each pack gets its copies back.
2. If some worker has under half of its share, the fullest workers pass it some of what they hold.
3. Each pack that is on no holder's disk goes on that of the holder with the fewest.

A pack of which no worker has a copy is left as it is, for a build to make again.
"""

import heapq
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from foresum.coordinator.pool.placement import Need, plan, staying
from foresum.model.synopses.placement import Site, domains_of
from foresum.model.synopses.synopsis import Pack
from foresum.synopses.samples import holders
from foresum.synopses.samples.calls import Stock

LEAST_SHARE = 0.5
GIVERS_ASKED = 8
"""A worker takes no more once so many of the fullest have nothing for it."""


class Pool(NamedTuple):
    sites: Mapping[str, Site]
    """Each weight is a speed. A worker that may only be restarting has a site, and no stock."""
    stocks: Mapping[str, Stock]
    relays: frozenset[str] = frozenset()


class Move(NamedTuple):
    old: Pack
    new: Pack
    sources: tuple[str, ...]
    """The workers that have a copy now."""


def moves_for(packs: list[Pack], pool: Pool, least_share: float) -> list[Move]:
    """The packs whose holders should change, those with the fewest lasting copies first.

    Shares are evened out if some worker has under `least_share` of its own. Unless that is 0, the
    packs that most jobs read also get as many holders as a pool of this size should have.
    """
    sites, copies = pool.sites, _copies(packs, pool.stocks)
    speeds = {name: s.weight for name, s in sites.items() if s.weight and not s.is_leaving}
    if not speeds:
        return []
    found = [pack for pack in packs if pack.id in copies]
    placed = _restore(found, sites, speeds, copies)
    placed = _put_on_disks(placed, pool, speeds, copies)
    if least_share:
        placed = holders.spread(placed, speeds, pool.relays)
        faster, readers = set(holders.eligible(speeds)), set(holders.readers(speeds, pool.relays))
        slower = speeds.keys() - faster
        for tier in faster - readers, faster & readers, slower - readers, slower & readers:
            own = {name: speeds[name] for name in tier}
            placed = _level(placed, own, least_share)
    before = {pack.id: pack for pack in found}
    moves = [
        Move(before[pack.id], pack, tuple(copies[pack.id]))
        for pack in placed
        if pack.holders != before[pack.id].holders or not _is_stored(pack, pack.holders[0], pool)
    ]
    return sorted(moves, key=lambda move: len(staying(move.sources, sites)))


def _copies(packs: list[Pack], stocks: Mapping[str, Stock]) -> dict[str, list[str]]:
    ids, copies = {pack.id for pack in packs}, defaultdict[str, list[str]](list)
    for name, stock in stocks.items():
        for id in (stock.on_disk | stock.in_memory) & ids:
            copies[id].append(name)
    return dict(copies)


def _is_stored(pack: Pack, name: str, pool: Pool) -> bool:
    """A first holder that has no stock is taken at the synopsis's word."""
    stock = pool.stocks.get(name)
    return pack.id in stock.on_disk if stock else name == pack.holders[0]


def _restore(
    packs: list[Pack],
    sites: Mapping[str, Site],
    speeds: Mapping[str, float],
    copies: Mapping[str, list[str]],
) -> list[Pack]:
    """A pack that lies all in one zone or on one host gets one more holder, if there is another."""
    needs, names, domains = [], dict[str, list[str]](), domains_of(sites)
    is_spread = len({(sites[name].zone, sites[name].host) for name in speeds}) > 1
    for pack in packs:
        names[pack.id] = held = staying(pack.holders, sites) or staying(copies[pack.id], sites)[:1]
        is_crowded = is_spread and len({domains[name] for name in held}) == 1
        if len(held) < (wanted := max(holders.least_copies(pack), len(held) + is_crowded)):
            needs.append(Need(pack.id, pack.size, tuple(held or copies[pack.id]), wanted))
    for copy in plan(needs, sites):
        names[copy.key].append(copy.target)
    return [replace(pack, holders=tuple(names[pack.id])) for pack in packs]


def _put_on_disks(
    packs: list[Pack], pool: Pool, speeds: Mapping[str, float], copies: Mapping[str, list[str]]
) -> list[Pack]:
    stored = Counter({name: len(stock.on_disk) for name, stock in pool.stocks.items()})

    def keeper(pack: Pack) -> str:
        if kept := [name for name in pack.holders if _is_stored(pack, name, pool)]:
            return kept[0]
        able = [name for name in pack.holders if name in speeds] or speeds
        stored[name := min(able, key=lambda n: (stored[n], n not in copies[pack.id], n))] += 1
        return name

    return [replace(p, holders=tuple(dict.fromkeys([keeper(p), *p.holders]))) for p in packs]


def _weight(pack: Pack) -> int:
    return pack.rows + 1


def _level(packs: list[Pack], speeds: Mapping[str, float], least_share: float) -> list[Pack]:
    """The emptiest worker takes a pack from the fullest that has one, while that evens them out.

    A worker gives its packs in the order of a hash. So a new worker gets some of every age.
    """
    load, held = dict.fromkeys(speeds, 0), {name: dict[int, None]() for name in speeds}
    packs = sorted(packs, key=lambda pack: zlib.crc32(pack.id.encode()))
    for place, pack in enumerate(packs):
        for name in speeds.keys() & pack.holders:
            load[name] += _weight(pack)
            held[name][place] = None
    mean = sum(load.values()) / (sum(speeds.values()) or 1)
    if all(load[name] >= least_share * mean * speeds[name] for name in speeds):
        return packs
    takers = sorted((load[n] / speeds[n], n) for n in speeds if load[n] < mean * speeds[n])
    givers = sorted((-load[n] / speeds[n], n) for n in speeds if load[n] > mean * speeds[n])

    def offers(giver: str, taker: str) -> Iterator[int]:
        for place in held[giver]:
            pack = packs[place]
            is_fairer = (load[taker] + _weight(pack)) / speeds[taker] < load[giver] / speeds[giver]
            if is_fairer and taker not in pack.holders:
                yield place

    while takers:
        taker, asked = heapq.heappop(takers)[1], list[str]()
        while givers and len(asked) < GIVERS_ASKED:
            asked.append(giver := heapq.heappop(givers)[1])
            if (at := next(offers(giver, taker), None)) is not None:
                names = tuple(taker if name == giver else name for name in packs[at].holders)
                packs[at] = replace(packs[at], holders=names)
                del held[giver][at]
                load[giver] -= _weight(packs[at])
                load[taker] += _weight(packs[at])
                heapq.heappush(takers, (load[taker] / speeds[taker], taker))
                break
        for giver in asked:
            heapq.heappush(givers, (-load[giver] / speeds[giver], giver))
    return packs
