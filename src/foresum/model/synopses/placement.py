"""Chooses the workers that hold a table's shards. It does no input or output.

Each worker has a quota of copies that follows its speed. Copies stay where they are while their
workers are within their quotas, and the others are dealt to the workers that have room.

A shard that loses both copies costs a reading of the whole table. So where the quotas allow, its
holders are *partners*: two workers that have the only copies of one of the table's files. A fault
that spares the files then spares the shards. Three copies in a pool with zones begin in small
groups: see `ring_order`, and journal/design/files/zones.md.
"""

import math
import random
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence, Set
from hashlib import blake2b
from heapq import heappop, heappush, heapreplace
from itertools import accumulate, permutations
from typing import NamedTuple

from foresum.model.machine import Hello

COPIES, GROUPED_COPIES = 2, 3
"""Budgets count the first number. A table with more `copies` of its files has the second."""
RINGS = 3
"""Fewer leave the load of a slow or lost worker to too few peers, and more are more often hit."""
TRIES = 32
"""So many workers in line are tried for a copy that must lie apart from another."""


class Site(NamedTuple):
    """A connected worker."""

    host: str
    is_leaving: bool = False
    """If so, its copies can be read, but do not count, and it is given none."""
    weight: float = 1.0
    """Its speed. At 0 it is given no more copies, as when its disk is full."""
    zone: str = ""

    @property
    def domain(self) -> str:
        """What may fail with it. A host that is in no zone counts as one."""
        return f"zone {self.zone}" if self.zone else self.host


def host_of(address: str) -> str:
    return address.rpartition(":")[0]


def site_of(hello: Hello, is_leaving: bool = False, weight: float = 1.0) -> Site:
    return Site(hello.host or host_of(hello.address), is_leaving, weight, hello.zone)


def domains_of(pool: Mapping[str, Site]) -> dict[str, str]:
    """By staying worker, the widest kind of thing that it may fail with, of which the workers that
    can take copies have several: zones, or else hosts, or else workers."""
    staying = {name: site for name, site in pool.items() if not site.is_leaving}
    for kind in "domain", "host":
        if len({getattr(site, kind) for site in staying.values() if site.weight}) > 1:
            return {name: getattr(site, kind) for name, site in staying.items()}
    return {name: name for name in staying}


def shard_copies(file_copies: int | None) -> int:
    return GROUPED_COPIES if (file_copies or 0) >= GROUPED_COPIES else COPIES


def ring_order(names: Iterable[str], pool: Mapping[str, Site], ring: int) -> list[str]:
    """Zone by zone. If each has an arc that follows its speed, and copies lie evenly spaced round
    the ring, there are only about as many sets of holders as workers."""
    return sorted(
        names, key=lambda name: (pool[name].domain, blake2b(f"{ring} {name}".encode()).digest())
    )


def place_shards(
    count: int,
    pool: Mapping[str, Site],
    seed: int,
    before: Sequence[Sequence[str]] = (),
    files: Iterable[Sequence[str]] = (),
    copies: int = COPIES,
) -> list[tuple[str, ...]]:
    """The holders of each of `count` shards, the faster first.

    A shard has so many holders, each in its own zone, or else on its own host. With only two of
    those, its three are in both. A fast holder is paired with a slow one where there is a choice.
    `before` gives each shard's holders until now. They are kept as far as the quotas allow, so a
    result that is passed back with the same pool does not change. `files` gives the holders of each
    of the table's files.
    """
    draw = random.Random(seed)
    takers = sorted(name for name, site in pool.items() if site.weight and not site.is_leaving)
    draw.shuffle(takers)
    wide = domains_of(pool)
    domains = _narrowed(wide, takers, pool, copies)
    quotas, partners = _quotas(count, takers, pool, domains, copies), _partners(files, domains)
    zones = {wide[name] for name in takers if pool[name].zone}
    if not any(before) and len(zones) >= copies >= GROUPED_COPIES:
        before = draw.sample(_groups(count, pool, quotas, copies), count)
    shards = [
        list({domains[name]: name for name in held if name in domains}.values())[:copies]
        for held in before or [()] * count
    ]
    for held in shards if domains is not wide else ():
        if len({wide[name] for name in held}) == 1:
            del held[COPIES:]
    partners = partners if copies == COPIES else {}
    deal = _Deal(draw.sample(shards, count), pool, domains, wide, quotas, partners)
    deal.fill(draw, copies)
    while (partners and deal.level(to_partners=True)) or deal.level(False) or deal.unblock():
        pass
    return [tuple(sorted(held, key=lambda name: -pool[name].weight)) for held in shards]


def _narrowed(
    wide: dict[str, str], takers: list[str], pool: Mapping[str, Site], copies: int
) -> dict[str, str]:
    """The widest domains of which there are as many as copies: these, or else hosts or workers."""
    if not len({wide[name] for name in takers}) < copies <= len(takers):
        return wide
    hosts = {name: f"{domain} {pool[name].host}" for name, domain in wide.items()}
    return hosts if len({hosts[name] for name in takers}) >= copies else {n: n for n in wide}


def _groups(
    count: int, pool: Mapping[str, Site], quotas: Mapping[str, float], copies: int
) -> list[list[str]]:
    groups = []
    for number in range(RINGS):
        ring = ring_order(quotas, pool, number)
        ends = list(accumulate(quotas[name] for name in ring[:-1]))
        turns = (range(shard, copies * count, count) for shard in range(number, count, RINGS))
        groups += [[ring[bisect(ends, point + 0.5)] for point in points] for points in turns]
    return groups


def _partners(files: Iterable[Sequence[str]], staying: Container[str]) -> dict[str, set[str]]:
    partners = defaultdict[str, set[str]](set)
    for holders in files:
        if len(names := [name for name in holders if name in staying]) == COPIES:
            for name, other in permutations(names):
                partners[name].add(other)
    return dict(partners)


def _quotas(
    count: int, takers: list[str], pool: Mapping[str, Site], domains: Mapping[str, str], copies: int
) -> dict[str, float]:
    """A domain holds at most one copy of a shard, so it weighs no more than one copy's share."""
    weights = defaultdict[str, float](float)
    for name in takers:
        weights[domains[name]] += pool[name].weight
    copies, ranked = min(copies, len(weights)), sorted(weights.values(), reverse=True)
    most = min((math.fsum(ranked[full:]) / (copies - full) for full in range(copies)), default=0.0)
    capped = {domain: min(own, most) for domain, own in weights.items()}
    each = copies * count / (math.fsum(capped.values()) or 1)
    scale = {domain: each * capped[domain] / own for domain, own in weights.items()}
    return {name: round(pool[name].weight * scale[domains[name]], 6) for name in takers}


class _Deal:
    """Changes the lists of holders in place. No two holders of a shard share a failure domain, and
    no three share a `wide` one."""

    def __init__(
        self,
        shards: list[list[str]],
        pool: Mapping[str, Site],
        domains: Mapping[str, str],
        wide: Mapping[str, str],
        quotas: dict[str, float],
        partners: Mapping[str, Set[str]],
    ) -> None:
        self._partners, self._wide = partners, wide
        self._shards, self._pool, self._domains, self._quotas = shards, pool, domains, quotas
        self._load = Counter(name for held in shards for name in held)
        self._heaps = defaultdict[str, list[tuple[float, int, str]]](list)
        """By `wide` domain, its workers with their excess."""
        for order, name in enumerate(quotas):
            heappush(self._heaps[wide[name]], (self._excess(name), order, name))

    def fill(self, draw: random.Random, wanted: int) -> None:
        """Give each shard its missing copies. The slowest holders get the fastest partners."""
        seats = self._turns(-1)[: sum(wanted - len(held) for held in self._shards)]
        draw.shuffle(seats)
        seats.sort(key=lambda name: self._pool[name].weight)
        for copies in range(wanted):
            short = [held for held in self._shards if len(held) == copies]
            for held in sorted(short, key=lambda held: [self._pool[n].weight for n in held]):
                if name := self._partner_for(held) or self._take_seat(seats, held):
                    held.append(name)
                    self._load[name] += 1

    def _partner_for(self, held: list[str]) -> str | None:
        """Gives the fastest that has room, or else the least full."""

        def rank(name: str) -> tuple[float, float, str]:
            excess = self._excess(name)
            return -self._pool[name].weight * (excess <= -0.5), excess, name

        known = self._partners.get(held[0], ()) if held else ()
        able = (name for name in known if name in self._quotas and self._is_apart(name, held))
        return min(able, key=rank, default=None)

    def _take_seat(self, seats: list[str], held: list[str]) -> str | None:
        for place in range(len(seats))[:-TRIES:-1]:
            if self._is_apart(seats[place], held):
                return seats.pop(place)
        return self._emptiest(held)

    def _emptiest(self, held: list[str]) -> str | None:
        """Of those that may share a shard with these. Workers only gain copies in a fill, so one
        whose place in its heap is out of date need only be moved down."""
        wides, found = {self._wide[name] for name in held}, []
        for wide, heap in self._heaps.items():
            if wide in wides and (self._domains is self._wide or (held[1:] and len(wides) == 1)):
                continue
            passed = []
            while heap:
                excess, order, name = heap[0]
                if excess != self._excess(name):
                    heapreplace(heap, (self._excess(name), order, name))
                elif self._is_apart(name, held):
                    found.append(heap[0])
                    break
                else:
                    passed.append(heappop(heap))
            for each in passed:
                heappush(heap, each)
        return min(found)[2] if found else None

    def level(self, to_partners: bool) -> bool:
        """Pass copies from the fullest workers to the emptiest, and say whether any moved.

        A copy moves only if one of the two is a whole copy from its quota.
        """
        holdings, givers, takers = self._holdings(), self._turns(1), self._turns(-1)[::-1]
        has_moved = False
        refused = set[tuple[str, str]]()
        for giver in givers:
            for place in range(len(takers))[:-TRIES:-1]:
                if not self._may_pass(giver, taker := takers[place]):
                    continue
                if (kinds := (giver, taker if to_partners else self._domains[taker])) in refused:
                    continue
                if self._pass(holdings[giver], giver, taker, to_partners):
                    del takers[place]
                    has_moved = True
                    break
                refused.add(kinds)
        return has_moved

    def unblock(self) -> bool:
        """Gives a copy to a worker that is far short, from any that could then take another's.

        Such a worker may share every shard of those that are above their quotas.
        """
        taker = min(self._quotas, key=self._excess, default=None)
        if taker is None or self._excess(taker) > -2:
            return False
        givers = (name for name in self._quotas if self._excess(name) > self._excess(taker) + 1)
        holdings = self._holdings()
        return any(self._pass(holdings[name], name, taker, to_partners=False) for name in givers)

    def _holdings(self) -> dict[str, list[list[str]]]:
        holdings = defaultdict[str, list[list[str]]](list)
        for held in self._shards:
            for name in held:
                holdings[name].append(held)
        return holdings

    def _turns(self, sign: int) -> list[str]:
        """The workers above their quotas, or below, once for each copy, the furthest first."""
        turns = [
            (copies - sign * self._excess(name), name)
            for name in self._quotas
            for copies in range(math.ceil(sign * self._excess(name)))
        ]
        return [name for _, name in sorted(turns, key=lambda turn: turn[0])]

    def _may_pass(self, giver: str, taker: str) -> bool:
        return self._excess(giver) >= 1 or self._excess(taker) <= -1

    def _pass(self, holding: list[list[str]], giver: str, taker: str, to_partners: bool) -> bool:
        for place in reversed(range(len(holding))):
            others = [name for name in holding[place] if name != giver]
            if to_partners and not self._partners.get(taker, set()) >= set(others):
                continue
            if self._is_apart(taker, others):
                held = holding.pop(place)
                held[held.index(giver)] = taker
                self._load[giver] -= 1
                self._load[taker] += 1
                return True
        return False

    def _excess(self, name: str) -> float:
        return self._load[name] - self._quotas[name]

    def _is_apart(self, name: str, held: list[str]) -> bool:
        if len(held) > 1 and all(self._wide[name] == self._wide[other] for other in held):
            return False
        return all(self._domains[name] != self._domains[other] for other in held)
