"""Which fragments can run on the shards that they join or group by, so that those rows stay.

A shard has all the rows of its light keys. If a fragment's inputs are hashed by the key of a
sharded scan, a task on a holder of the shard computes that scan's part itself. The other inputs
are dealt by the same rule, and so are the scan's chunks that are in no shard yet. Only the rows
whose key is null or heavy pass through the exchange's usual partitions.
"""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from foresum.model.fragments import Fragment, FragmentGraph, Input
from foresum.model.synopses.shards import Sharding
from foresum.model.tuning import ExchangeTuning
from foresum.scheduler.fragments.forecast import TableScan

MOST_TASK_SIZES = 8
"""A shard's task cannot be split, and may read up to so many times `task_bytes`."""
MOST_DEALT = 4
"""Rows that move are dealt to at most so many times `most_partitions` shards."""


class Colocation(NamedTuple):
    sharding: Sharding
    key: int
    """This is the place of the sharding's key among the exchange's."""
    staying: tuple[Input, ...]
    """Each of these is one fragment, which scans those shards."""


def colocations(
    graph: FragmentGraph,
    scans: Mapping[int, TableScan],
    sizes: Mapping[int, int],
    tuning: ExchangeTuning,
) -> dict[int, Colocation]:
    """By fragment, the choice that leaves the most bytes in place, if that is half of them."""
    reads = [(id, read) for f in graph.fragments for read in f.inputs for id in read.fragments]
    readers = Counter(id for id, _ in reads)
    sharers = Counter(id for id, read in reads if not read.is_whole)

    def kept(choice: Colocation) -> int:
        return sum(sizes[read.fragments[0]] for read in choice.staying)

    def fits(choice: Colocation, ids: list[int]) -> bool:
        size, count = sum(sizes[id] for id in ids), choice.sharding.count
        moves = len(choice.staying) < len(ids) or any(scans[id].files for id in ids)
        is_too_fine = moves and count > MOST_DEALT * tuning.most_partitions
        most = min(2 * kept(choice), count * MOST_TASK_SIZES * tuning.task_bytes)
        return size <= most and not is_too_fine

    found = {}
    for fragment in graph.fragments:
        ids = [id for read in fragment.inputs if not read.is_whole for id in read.fragments]
        choices = [c for c in _choices(graph, fragment, scans, readers) if fits(c, ids)]
        if choices and all(sharers[id] == 1 for id in ids):
            found[fragment.id] = max(choices, key=kept)
    return found


def _choices(
    graph: FragmentGraph, fragment: Fragment, scans: Mapping[int, TableScan], readers: Counter[int]
) -> Iterator[Colocation]:
    staying: dict[tuple[Sharding, int], list[Input]] = {}
    for read in fragment.inputs:
        id, *more = read.fragments
        if read.is_whole or more or readers[id] > 1 or id not in scans:
            continue
        sharded, origins = scans[id].sharded, graph.fragments[id].output.origins
        if sharded and (key := sharded.read.sharding.key) and key.name in origins:
            staying.setdefault((sharded.read.sharding, origins.index(key.name)), []).append(read)
    return (Colocation(*choice, tuple(reads)) for choice, reads in staying.items())
