"""Shards for the counting workload.

The real `synopses.shards.access` chooses the path. A state lists a *part* for each shard of each
chunk that went into it, so a shard that is counted twice, or beside its file, reaches the snapshot.
"""

import random
from collections import Counter
from collections.abc import Iterable

from foresum.model.codec import ChunkSet
from foresum.model.synopses.shards import Facts, Sharding, Shards, Span, tabulate
from foresum.model.table import Table

CHUNK_ROWS = 1_500_000


def shards_of(table: Table, chance: random.Random, names: list[str]) -> Shards:
    """They may lack the newest chunks, and may have one copy or two."""
    sharding, copies = Sharding("g", None, chance.randint(0, 4)), chance.choice([1, 2, 2, 2])
    ids = table.ids[: max(1, len(table.ids) - chance.choice([0, 0, 1, 8]))].tolist()
    parts = filter(None, (ids[: (cut := chance.randint(0, len(ids)))], ids[cut:]))
    spans = tuple(
        Span(f"s{n}", ChunkSet(own), (), rows=CHUNK_ROWS * len(own) * chance.choice([1, 30]))
        for n, own in enumerate(parts)
    )
    holders = (tuple(chance.sample(names, min(copies, len(names)))) for _ in range(sharding.count))
    return Shards(sharding, spans, tuple(holders), tabulate([Facts()] * sharding.count))


def parts_of(shards: Iterable[int], chunks: ChunkSet) -> tuple[int, ...]:
    return tuple((shard + 1) << 32 | chunk for shard in shards for chunk in chunks)


def as_chunks(counted: Iterable[int], total: int) -> list[int]:
    """Puts a chunk in place of its parts, wherever every one of those is there."""
    left, whole = Counter(counted), []
    for chunk in {part & 0xFFFFFFFF for part in left if part >> 32}:
        if all(map(left.__getitem__, parts := parts_of(range(total), ChunkSet([chunk])))):
            left.subtract(parts)
            whole.append(chunk)
    return sorted([*whole, *left.elements()])
