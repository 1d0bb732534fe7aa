"""Which shards get a rollup's blocks.

A job calls a holder for each segment that it reads, and a call costs as much as a million rows. So
a block has as few segments as memory allows, and small neighbours share one. Those go to fast
workers first, each to another, so that neither their writing nor the busiest days fall on a few.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from math import ceil

from foresum.model.synopses.shards import Shards

Homes = tuple[tuple[int, ...], ...]


def grouped(loads: Iterable[float]) -> list[range]:
    """Numbers the segments of blocks that would each fill so many."""
    groups, count, room = [], 0, 0.0
    for load in loads:
        if load > room or not count:
            own = max(ceil(load), 1)
            count, room = count + own, own if own == 1 else load
        groups.append(range(count - own, count))
        room -= load
    return groups


class Placer:
    def __init__(self, shards: Shards) -> None:
        spans = (span for each in shards.rollups for span in each.spans)
        self._uses = Counter(n for span in spans for n in span.shards_of(shards.sharding))
        self._turns = list(_turns(shards))

    def homes(self, groups: list[range]) -> Homes:
        """There must be no more segments than shards."""
        ranked = sorted(range(len(self._turns)), key=lambda n: (self._uses[n], self._turns[n]))
        self._uses.update(ranked[: groups[-1].stop])
        return tuple(tuple(ranked[place] for place in group) for group in groups)


def _turns(shards: Shards) -> Iterator[float]:
    """A worker holds shards in proportion to its speed, and so takes turns in proportion too."""
    taken, held = Counter[str](), {name: len(own) for name, own in shards.held.items()}
    for names in shards.holders:
        taken[name := max(names, key=held.__getitem__, default="")] += 1
        yield taken[name] / held.get(name, 1)
