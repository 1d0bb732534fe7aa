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
from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Steps, at_once
from foresum.scheduler.placement import assigning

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
CHUNKS_A_STEP, PARTS_A_STEP = 1024, 16


class Affinity:
    def __init__(self) -> None:
        self._cache = LRUCache[str, tuple[set[str], dict[int, str], Steps[None]]](CACHED_TABLES)

    def finding(
        self, version: str, table: Table, machines: dict[str, Machine]
    ) -> Steps[dict[int, str]]:
        """Jobs that ask at the same time share the steps."""
        if version not in self._cache or self._cache[version][0] != machines.keys():
            found: dict[int, str] = {}
            self._cache[version] = set(machines), found, _find(table, dict(machines), found)
        _, found, steps = self._cache[version]
        for _ in steps:
            yield
        return found

    of = at_once(finding)


def _find(table: Table, machines: dict[str, Machine], found: dict[int, str]) -> Steps[None]:
    if not machines:
        return
    is_long = len(table.chunks) > CHUNKS_A_STEP
    names, sizes = sorted(machines), (table.sizes + OPENING_BYTES).astype(np.float64)
    digests = b"".join(blake2b(name.encode(), digest_size=4).digest() for name in names)
    seeds, keys = np.frombuffer(digests, "<u4"), _mix(_mix(table.ids + np.uint32(1)))
    if is_long:
        yield
    speeds = np.array([machines[name].hello.machine.cpu for name in names])
    shares, loads = ROOM * sizes.sum() * speeds / speeds.sum(), np.zeros(len(names))
    if is_long:
        yield
    holders = (yield from _holders(table, names)) if table.is_local else None
    owners, is_open = np.full(len(keys), -1), np.ones(len(names), np.bool_)
    for _ in range(ROUNDS):
        if not (len(asking := np.flatnonzero(owners < 0)) and is_open.any()):
            break
        if is_long:
            yield
        if holders is None:
            choices = yield from _best_of_each_class(keys[asking], seeds, speeds, is_open)
        else:
            choices = holders[asking]
        scores = _scores(_mix(keys[asking, None] ^ seeds[choices]), speeds[choices])
        scores[(choices < 0) | ~is_open[choices]] = np.inf
        asked, scores = choices[np.arange(len(asking)), scores.argmin(axis=1)], scores.min(axis=1)
        if is_long:
            yield
        order = np.lexsort((scores, asked))
        order = order[np.isfinite(scores[order])]
        asking, asked = asking[order], asked[order]
        before = np.cumsum(sizes[asking]) - sizes[asking]
        before -= before[np.searchsorted(asked, asked)]
        fits = loads[asked] + before + sizes[asking] / 2 <= shares[asked]
        owners[asking[fits]], is_open[asked[~fits]] = asked[fits], False
        np.add.at(loads, asked[fits], sizes[asking[fits]])

    waits = dict(zip(names, (loads / speeds).tolist(), strict=True))
    rest = yield from assigning(
        np.flatnonzero(owners < 0).tolist(),
        lambda at: float(sizes[at]),
        machines,
        lambda machine: waits[machine.name],
        (lambda at: table.chunks[at].holders) if table.is_local else None,
        speed=lambda machine: machine.hello.machine.cpu,
        each_step=CHUNKS_A_STEP // 4,
    )
    for name, own in rest.assignments.items():
        owners[own] = bisect_left(names, name)
    if holders is not None:
        yield from _relieve(owners, holders, sizes, shares)
    placed = zip(table.ids.tolist(), owners.tolist(), strict=True)
    if is_long:
        yield
    found.update((id, names[owner]) for id, owner in placed if owner >= 0)


def _relieve(owners: Places, holders: Places, sizes: Floats, shares: Floats) -> Steps[None]:
    """A chunk whose holders were all full has overfilled one, which may have others to spare."""
    loads = np.bincount(owners[owners >= 0], sizes[owners >= 0], len(shares))
    for _ in range(2):
        is_over = (owners >= 0) & (loads > OVERFULL * shares)[owners]
        for count, at in enumerate(np.flatnonzero(is_over).tolist(), 1):
            if not count % (CHUNKS_A_STEP // 4):
                yield
            own, others = owners[at], [other for other in holders[at].tolist() if other >= 0]
            fullness, other = min(((loads[o] + sizes[at]) / shares[o], o) for o in others)
            if max(fullness, OVERFULL) < loads[own] / shares[own]:
                owners[at] = other
                loads[own], loads[other] = loads[own] - sizes[at], loads[other] + sizes[at]


def _holders(table: Table, names: list[str]) -> Steps[Places]:
    """Chunk × copy: the place of its holder, or -1."""
    places, rows = {name: at for at, name in enumerate(names)}, []
    copies = max(len(chunk.holders) for chunk in table.chunks)
    for first in range(0, len(table.chunks), CHUNKS_A_STEP):
        if first:
            yield
        chunks = table.chunks[first : first + CHUNKS_A_STEP]
        padded = ((*chunk.holders, *[""] * (copies - len(chunk.holders))) for chunk in chunks)
        rows.append(np.array([places.get(name, -1) for own in padded for name in own]))
    return np.concatenate(rows).reshape(-1, copies)


def _best_of_each_class(
    keys: Hashes, seeds: Hashes, speeds: Floats, is_open: npt.NDArray[np.bool_]
) -> Steps[Places]:
    """Chunk × speed. Among machines of one speed the highest hash wins, with no logarithm."""
    columns = []
    for speed in np.unique(speeds[is_open]):
        places = np.flatnonzero(is_open & (speeds == speed))
        parts = np.array_split(keys, len(keys) * len(places) // PAIRS_AT_ONCE + 1)
        own, best = seeds[places], []
        for count, part in enumerate(parts, 1):
            best.append(_mix(part[:, None] ^ own).argmax(1))
            if not count % PARTS_A_STEP:
                yield
        columns.append(places[np.concatenate(best)])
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
