"""Which shards form a wave, and who reads each.

Each shard in turn goes to the machine that would finish one more soonest, which draws it at random
from its own. No choice looks at a shard's rows, so the wave is a fair sample.
"""

import heapq
from collections.abc import Iterable, Iterator
from math import inf
from random import Random
from statistics import fmean

from foresum.estimate.shards.estimator import LEAST_WORKERS
from foresum.planner.shards.reads import ShardReads
from foresum.scheduler.machines import Machine
from foresum.scheduler.placement import sample, usual

MOST_WORKERS, MOST_CELLS = 160, 100_000
"""A wave may call up to the first number at a time, if their digests should have no more rows than
the second. That bounds the cost of its estimate in a pool of any size."""
WEIGHED = 384
"""In a pool of over twice as many, a wave chooses among a sample of the machines."""


class Drawing:
    def __init__(
        self,
        shards: ShardReads,
        machines: dict[str, Machine],
        chance: Random,
        now: float,
        is_blind: bool,
    ) -> None:
        """A job in random order `is_blind`, and takes all machines to be alike."""
        self._shards, self._machines, self._chance, self._now = shards, machines, chance, now
        self._alike = fmean(map(shards.seconds, machines.values())) if is_blind and machines else 0
        self.shares: dict[str, list[int]] = {}

    def give(self, shards: Iterable[int]) -> None:
        """Adds these very shards."""
        for shard in shards:
            name = min(self._shards.holders(shard), key=self._finish, default="")
            self.shares.setdefault(name, []).append(shard)

    def draw(self, count: int, but: Iterable[int], rows: float, is_frugal: bool) -> None:
        """Adds so many at random. Each worker's digest should have about so many rows.

        A call and its digest cost about what three shards do. So a wave that `is_frugal` gives each
        worker as many as a read of them all would.
        """
        chance, taken = self._chance, set(but)
        frugal = count * len(self._machines) / self._shards.total if is_frugal else inf
        width = max(min(MOST_CELLS // rows, MOST_WORKERS, frugal), LEAST_WORKERS)
        place = chance.getrandbits(16) if len(self._machines) > WEIGHED else 0
        some = sorted(sample(self._machines, max(WEIGHED, 2 * count), place))
        others = sorted(
            ((self._finish(name), chance.random(), name) for name in some), reverse=True
        )
        turns, draws = list[tuple[float, float, str]](), dict[str, Iterator[int]]()
        while count and (turns or others):
            while others and len(turns) < width:
                heapq.heappush(turns, turn := others.pop())
                draws[turn[2]] = self._drawn(turn[2], taken)
            _, lot, name = heapq.heappop(turns)
            if (pick := next(draws[name], None)) is not None:
                taken.add(pick)
                self.shares.setdefault(name, []).append(pick)
                heapq.heappush(turns, (self._finish(name), lot, name))
                count -= 1

    def _finish(self, name: str) -> float:
        if (machine := self._machines.get(name)) is None:
            return inf
        each = self._alike or self._shards.seconds(machine)
        return machine.wait("early", self._now) + (len(self.shares.get(name, ())) + 1) * each

    def _drawn(self, name: str, taken: set[int]) -> Iterator[int]:
        """Those that it usually reads come first, as they are in its memory."""
        own = self._chance.sample(held := self._shards.catalog.held[name], len(held))
        own.sort(key=lambda shard: usual(shard, self._shards.holders(shard)) != name)
        yield from (shard for shard in own if shard not in taken)
