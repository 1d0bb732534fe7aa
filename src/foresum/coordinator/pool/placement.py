"""Chooses which copies to make next, and on which workers. It does no input or output.

Whatever has the fewest live copies goes first. A copy goes to a zone that has none, or else to such
a host. Among those, rendezvous hashing picks the worker, so a retry picks the same, and each worker
gets a share that follows its weight.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from hashlib import blake2b
from itertools import chain
from typing import NamedTuple

import numpy as np

from foresum.model.synopses.placement import Site


class Need(NamedTuple):
    key: str
    size: int
    holders: Collection[str]
    """The workers that have a copy. Those that are not in the pool are ignored."""
    wanted: int
    shunned: Collection[str] = ()
    """The workers that rank last for a copy."""
    admits: Callable[[str, list[str]], bool] | None = None
    """Whether a worker may be given a copy, besides those that these have, if not just any may."""
    preferred: Sequence[str] = ()
    """The workers that rank first for a copy."""


class Copy(NamedTuple):
    key: str
    target: str
    sources: tuple[str, ...]
    size: int


def staying(holders: Iterable[str], pool: Mapping[str, Site]) -> list[str]:
    """The holders whose copies count."""
    return [name for name in holders if name in pool and not pool[name].is_leaving]


def plan(needs: Iterable[Need], pool: Mapping[str, Site]) -> Iterator[Copy]:
    """The copies that would meet the needs, most urgent first. Take as many as there is room for.

    A need with no connected holder gets none, and no worker is given a second copy of anything.
    """
    names = [name for name, site in pool.items() if site.weight and not site.is_leaving]
    seeds = np.array([_hash(name) for name in names], np.uint64)
    weights = np.array([pool[name].weight for name in names])
    takers, has_zones = set(names), any(site.zone for site in pool.values())

    def rank(need: Need) -> Iterator[str]:
        yield from (name for name in need.preferred if name in takers and name not in need.shunned)
        mixed = (seeds ^ np.uint64(_hash(need.key))) * np.uint64(0x9E3779B97F4A7C15)
        mixed = (mixed ^ mixed >> np.uint64(32)) * np.uint64(0xD6E8FEB86659FD93)
        ranked = np.argsort(-np.log((mixed + 0.5) / 2.0**64) / weights)
        yield from (names[n] for n in ranked if names[n] not in need.shunned)
        yield from (names[n] for n in ranked if names[n] in need.shunned)

    short = [(need, staying(need.holders, pool)) for need in needs]
    for count in range(max((need.wanted for need, _ in short), default=0)):
        for need, held in short:
            if len(held) != count or count >= need.wanted:
                continue
            if not (sources := tuple(name for name in need.holders if name in pool)):
                continue
            zones, hosts = {pool[n].domain for n in held}, {pool[n].host for n in held}
            apart = chain(
                (name for name in rank(need) if pool[name].domain not in zones)
                if has_zones
                else (),
                (name for name in rank(need) if pool[name].host not in hosts),
            )
            others = (name for name in rank(need) if name not in held)
            able = (n for n in chain(apart, others) if not need.admits or need.admits(n, held))
            if target := next(able, None):
                held.append(target)
                yield Copy(need.key, target, sources, need.size)


def _hash(text: str) -> int:
    return int.from_bytes(blake2b(text.encode(), digest_size=8).digest())
