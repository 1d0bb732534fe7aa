"""Each chunk's usual machine, which is the same for every job and planner.

It is weighted rendezvous hashing, with bounded loads. Each pair of a chunk and a machine has a
score, from a hash of the two and the machine's speed. A chunk asks for the machine that scores
best. A machine keeps its best chunks up to its share of the table, and the others ask again
elsewhere. So shares are even, and a machine that comes or goes moves little but its own chunks.
"""

from bisect import bisect_left
from hashlib import blake2b

import numpy as np
import numpy.typing as npt
from cachetools import LRUCache

from foresum.model.table import OPENING_BYTES, Table
from foresum.scheduler.placement import assign
from foresum.scheduler.pool import Machine

Hashes = npt.NDArray[np.uint32]
Floats = npt.NDArray[np.float64]
Places = npt.NDArray[np.intp]

CACHED_TABLES = 8
ROOM = 1.02
"""A machine may have so many times its share."""
OVERFULL = 1.05
"""Of that, for a machine to give up chunks that have another holder."""
ROUNDS = 12
PAIRS_AT_ONCE = 1 << 16


class Affinity:
    def __init__(self) -> None:
        self._cache: LRUCache[str, tuple[set[str], dict[int, str]]] = LRUCache(CACHED_TABLES)

    def of(self, version: str, table: Table, machines: dict[str, Machine]) -> dict[int, str]:
        names, affinity = self._cache.get(version, (set(), {}))
        if names != machines.keys():
            affinity = _usual_machines(table, machines) if machines else {}
            self._cache[version] = set(machines), affinity
        return affinity


def _usual_machines(table: Table, machines: dict[str, Machine]) -> dict[int, str]:
    names, sizes = sorted(machines), (table.sizes + OPENING_BYTES).astype(np.float64)
    digests = b"".join(blake2b(name.encode(), digest_size=4).digest() for name in names)
    seeds, keys = np.frombuffer(digests, "<u4"), _mix(_mix(table.ids + np.uint32(1)))
    speeds = np.array([machines[name].hello.machine.cpu for name in names])
    shares, loads = ROOM * sizes.sum() * speeds / speeds.sum(), np.zeros(len(names))
    holders = _holders(table, names) if table.is_local else None
    owners, is_open = np.full(len(keys), -1), np.ones(len(names), np.bool_)
    for _ in range(ROUNDS):
        if not (len(asking := np.flatnonzero(owners < 0)) and is_open.any()):
            break
        if holders is None:
            choices = _best_of_each_class(keys[asking], seeds, speeds, is_open)
        else:
            choices = holders[asking]
        scores = _scores(_mix(keys[asking, None] ^ seeds[choices]), speeds[choices])
        scores[(choices < 0) | ~is_open[choices]] = np.inf
        asked, scores = choices[np.arange(len(asking)), scores.argmin(axis=1)], scores.min(axis=1)
        order = np.lexsort((scores, asked))
        order = order[np.isfinite(scores[order])]
        asking, asked = asking[order], asked[order]
        before = np.cumsum(sizes[asking]) - sizes[asking]
        before -= before[np.searchsorted(asked, asked)]
        fits = loads[asked] + before + sizes[asking] / 2 <= shares[asked]
        owners[asking[fits]], is_open[asked[~fits]] = asked[fits], False
        np.add.at(loads, asked[fits], sizes[asking[fits]])

    waits = dict(zip(names, (loads / speeds).tolist(), strict=True))
    rest = assign(
        np.flatnonzero(owners < 0).tolist(),
        lambda at: float(sizes[at]),
        machines,
        lambda machine: waits[machine.name],
        (lambda at: table.chunks[at].holders) if table.is_local else None,
        speed=lambda machine: machine.hello.machine.cpu,
    )
    for name, own in rest.assignments.items():
        owners[own] = bisect_left(names, name)
    if holders is not None:
        _relieve(owners, holders, sizes, shares)
    placed = zip(table.ids.tolist(), owners.tolist(), strict=True)
    return {id: names[owner] for id, owner in placed if owner >= 0}


def _relieve(owners: Places, holders: Places, sizes: Floats, shares: Floats) -> None:
    """A chunk whose holders were all full has overfilled one, which may have others to spare."""
    loads = np.bincount(owners[owners >= 0], sizes[owners >= 0], len(shares))
    for _ in range(2):
        is_over = (owners >= 0) & (loads > OVERFULL * shares)[owners]
        for at in np.flatnonzero(is_over).tolist():
            own, others = owners[at], [other for other in holders[at].tolist() if other >= 0]
            fullness, other = min(((loads[o] + sizes[at]) / shares[o], o) for o in others)
            if max(fullness, OVERFULL) < loads[own] / shares[own]:
                owners[at] = other
                loads[own], loads[other] = loads[own] - sizes[at], loads[other] + sizes[at]


def _holders(table: Table, names: list[str]) -> Places:
    """Chunk × copy: the place of its holder, or -1."""
    places, copies = (
        {n: at for at, n in enumerate(names)},
        max(len(c.holders) for c in table.chunks),
    )
    padded = ((*chunk.holders, *[""] * (copies - len(chunk.holders))) for chunk in table.chunks)
    return np.array([places.get(name, -1) for own in padded for name in own]).reshape(-1, copies)


def _best_of_each_class(
    keys: Hashes, seeds: Hashes, speeds: Floats, is_open: npt.NDArray[np.bool_]
) -> Places:
    """Chunk × speed. Among machines of one speed the highest hash wins, with no logarithm."""
    columns = []
    for speed in np.unique(speeds[is_open]):
        places = np.flatnonzero(is_open & (speeds == speed))
        parts = np.array_split(keys, len(keys) * len(places) // PAIRS_AT_ONCE + 1)
        own = seeds[places]
        columns.append(places[np.concatenate([_mix(p[:, None] ^ own).argmax(1) for p in parts])])
    return np.stack(columns, axis=1)


def _scores(hashes: Hashes, speeds: Floats) -> Floats:
    """The least is the best. A machine's chance of that is in proportion to its speed."""
    scores: Floats = -np.log((hashes + 0.5) / 2**32) / speeds
    return scores


def _mix(values: Hashes) -> Hashes:
    values = values * np.uint32(0x9E3779B1)
    values ^= values >> np.uint32(15)
    values *= np.uint32(0x85EBCA6B)
    return values
