"""Chooses the copies of segments that bring shards to their holders. It does no input or output."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Set
from typing import NamedTuple

from foresum.coordinator.pool.placement import staying
from foresum.model.synopses.placement import COPIES, Site, place_shards
from foresum.model.synopses.shards import Shards
from foresum.model.table import Chunk

BATCH_BYTES = 512 << 20
"""Each worker sends and receives about so much between two commits. Planners must load each."""

Disks = Mapping[str, Set[str]]
"""The ids of what each worker has on its disk, if it has said."""


class Move(NamedTuple):
    shard: int
    old: tuple[str, ...]
    new: tuple[str, ...]
    fetches: dict[str, dict[str, list[str]]]
    """By new holder, each segment that it lacks, with the workers that have that."""
    copies: int
    """How many of the old holders have all that there is of the shard, and are staying."""
    size: int

    @property
    def givers(self) -> set[str]:
        """A build may have put a span on workers that were the holders only when it began."""
        return set(self.old).union(
            *(names for own in self.fetches.values() for names in own.values())
        )


def moves_for(
    shards: Shards,
    sites: Mapping[str, Site],
    disks: Disks,
    full: Collection[str] = (),
    chunks: Iterable[Chunk] = (),
    wanted: int = COPIES,
) -> list[Move]:
    """The shards that need copying or new holders, those with the fewest copies first.

    A holder that may only be restarting has a site and no disk, and is taken to have everything. A
    `full` one is replaced if it lacks anything. A segment that is on no disk is left to a build.
    """
    found = defaultdict[int, dict[str, list[str]]](dict)
    for name, disk in disks.items():
        for id in sorted(shards.segments.keys() & disk):
            found[shards.segments[id][1]].setdefault(id, []).append(name)

    def lacks(name: str, shard: int) -> dict[str, list[str]]:
        known = found[shard].items() if name in disks else ()
        return {id: having for id, having in known if name not in having}

    before = [
        [name for name in names if not (name in full and lacks(name, shard))]
        for shard, names in enumerate(shards.holders)
    ]
    count, moves = shards.sharding.count, []
    counts = Counter(shard for _, shard in shards.segments.values())
    size = sum(span.size for span in shards.all_spans) // count
    seed, files = int(shards.sharding.name, 36), (chunk.holders for chunk in chunks)
    for shard, new in enumerate(place_shards(count, sites, seed, before, files, wanted)):
        old = shards.holders[shard]
        if not new or (len(found[shard]) < counts[shard] and disks.keys().isdisjoint(old)):
            continue
        new = old if set(new) == set(old) else new
        fetches = {name: lacking for name in new if (lacking := lacks(name, shard))}
        if fetches or new != old:
            copies = sum(not lacks(name, shard) for name in staying(old, sites))
            moves.append(Move(shard, old, new, fetches, copies, size))
    return sorted(moves, key=lambda move: move.copies)


def batch_of(moves: list[Move], wanted: int = COPIES) -> list[Move]:
    """The moves to make at once. Each asks its least busy source first.

    No shard is moved for the sake of even shares while another is short of copies.
    """
    sent, received, batch = Counter[str](), Counter[str](), []
    for move in [move for move in moves if move.copies < wanted] or moves:
        lists = [having for own in move.fetches.values() for having in own.values()]
        for having in lists:
            having.sort(key=sent.__getitem__)
        sources = {having[0] for having in lists}
        loads = [0, *map(sent.__getitem__, sources), *map(received.__getitem__, move.fetches)]
        if max(loads) < BATCH_BYTES:
            sent.update(dict.fromkeys(sources, move.size))
            received.update(dict.fromkeys(move.fetches, move.size))
            batch.append(move)
    return batch


def surplus(shards: Shards, pinned: Iterable[Shards], disks: Disks) -> dict[str, set[str]]:
    """By worker, the segments that all their holders have, and that no job looks for there."""
    versions = [shards, *(each for each in pinned if each.sharding == shards.sharding)]
    spare = defaultdict[str, set[str]](set)
    for name, disk in disks.items():
        own = {shard for version in versions for shard in version.held.get(name, ())}
        for id in shards.segments.keys() & disk:
            holders = shards.holders[shard := shards.segments[id][1]]
            if shard not in own and holders and all(id in disks.get(n, ()) for n in holders):
                spare[name].add(id)
    return dict(spare)
