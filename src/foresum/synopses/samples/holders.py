"""Which workers hold which packs.

A read waits for its slowest pack, so packs go only to the faster half of the pool, and there in
proportion to speed. Every job reads the shallow layers, which are small, so those get many holders.
The others get a third from the whole pool, whose slower half has memory and time to spare: a job
that finds no holder of a deep pack must scan most of that pack's chunks instead.

A large view has many packs, a job reads few of them, and a scan can stand in for one. So those have
two holders, from the whole pool. A small or merged view has few, which all its jobs read, so they
are spread like a shallow layer. In a pool with cells, they go to all but the relays and the slowest
workers: a crowd takes the relays' cores, and would overload the rest of the faster half.

A pack's holders form a tree, in their order, and each fetches it from its parent.
"""

import heapq
from collections import Counter
from collections.abc import Callable, Container, Mapping
from functools import partial

from msgspec.structs import replace

from foresum.model.synopses.synopsis import Pack
from foresum.synopses.samples.draw import SAMPLES

LAYER_ROWS_EACH, VIEW_ROWS_EACH = 300_000, 75_000
"""A layer is copied until each eligible worker holds about this many of its rows."""
LEAST_HOLDERS, MOST_HOLDERS = 2, 128
"""Among the eligible."""
LEAST_COPIES, VIEW_COPIES = 3, 2
SLOWEST = 0.25
"""A much-read pack is kept from workers with less than this share of the best speed."""
FAN = 3
"""The children of a holder."""


def ancestors(pack: Pack, name: str) -> list[str]:
    """From a holder's parent up to the first holder. Another worker has none."""
    place, found = pack.holders.index(name) if name in pack.holders else 0, []
    while place:
        place = (place - 1) // FAN
        found.append(pack.holders[place])
    return found


def sources(pack: Pack, name: str) -> list[str]:
    """Whom a worker asks for a pack, in turn: its ancestors, and then the first few holders."""
    names = dict.fromkeys([*ancestors(pack, name), *pack.holders[: FAN + 1]])
    return [other for other in names if other != name]


def eligible(speeds: Mapping[str, float]) -> list[str]:
    """The fastest classes that together have half the pool's speed, and two workers."""
    chosen: list[str] = []
    lacking = sum(speeds.values()) / 2
    for name in sorted(speeds, key=lambda name: (-speeds[name], name)):
        if lacking <= 0 and len(chosen) >= LEAST_HOLDERS and speeds[name] < speeds[chosen[-1]]:
            break
        chosen.append(name)
        lacking -= speeds[name]
    return chosen


def readers(speeds: Mapping[str, float], relays: Container[str]) -> list[str]:
    """Those that a small or merged view is spread over, if they are not the `eligible`."""
    slowest = SLOWEST * max(speeds.values(), default=0.0)
    others = [name for name in speeds if name not in relays and speeds[name] >= slowest]
    return others if relays and len(others) >= LEAST_HOLDERS else []


def spread(
    packs: list[Pack], speeds: Mapping[str, float], relays: Container[str] = ()
) -> list[Pack]:
    """Add holders to the packs that have too few."""
    faster, layer_rows = eligible(speeds), Counter[object]()
    for pack in packs:
        layer_rows[pack.part, pack.layer] += pack.rows

    def copies(among: list[str], pack: Pack) -> int:
        is_sample = pack.part in SAMPLES
        each = LAYER_ROWS_EACH if is_sample else VIEW_ROWS_EACH
        even = len(among) * each // max(layer_rows[pack.part, pack.layer], 1)
        is_common = is_sample or pack.spans or even > VIEW_COPIES
        if not is_common or among is not (faster if is_sample else wider):
            return 0
        return min(max(even, LEAST_HOLDERS), MOST_HOLDERS)

    wider = readers(speeds, relays) or faster
    for among in [faster] if wider is faster else [faster, wider]:
        packs = _add(packs, {name: speeds[name] for name in among}, partial(copies, among))
    return _add(packs, speeds, least_copies)


def least_copies(pack: Pack) -> int:
    return LEAST_COPIES if pack.part in SAMPLES else VIEW_COPIES


def _add(
    packs: list[Pack], speeds: Mapping[str, float], copies: Callable[[Pack], int]
) -> list[Pack]:
    """Give each pack so many holders among `speeds`, always adding the least loaded by speed."""
    held = Counter[str]()
    for pack in packs:
        held.update(dict.fromkeys(pack.holders, pack.rows))
    queue = sorted(((held[name] + LAYER_ROWS_EACH) / speeds[name], name) for name in speeds)
    result = []
    for pack in packs:
        holders, taken = dict.fromkeys(pack.holders), []
        wanted = min(copies(pack), len(speeds)) + sum(name not in speeds for name in holders)
        while queue and len(holders) < wanted:
            load, name = heapq.heappop(queue)
            taken.append((load if name in holders else load + pack.rows / speeds[name], name))
            holders[name] = None
        for entry in taken:
            heapq.heappush(queue, entry)
        result.append(replace(pack, holders=tuple(holders)) if taken else pack)
    return result
