"""More holders for a pack whose own are all busy, or soon would be.

Any worker can read any pack, once it has fetched it. That pays when the wait at every holder is
well over the time to fetch. Each pack has its own order of *recruits*, which every planner works
out alike, so they all turn to the same workers and a hot pack is fetched only a few times. A
recruit keeps the pack in memory until others push it out. Nothing is recorded or agreed.

A crowd is placed within a second, which is too soon to fetch a large pack many times. So a pack
that is read again and again also gains recruits beforehand, which fetch it while nobody waits.

A copy takes as much CPU as five or ten reads, and a third of it is the holder's. In a crowd no core
is spare, so a recruit must then be earned by reads.
"""

import zlib
from collections.abc import Container, Mapping
from itertools import islice

from cachetools import TTLCache

from foresum.model import costs
from foresum.model.synopses.synopsis import Pack
from foresum.scheduler.machines import Machine

DECODED_ROW_CPU = 1e-7
GAIN = 2.0
"""A recruit must be expected to begin so many times sooner than any holder."""
CANDIDATES, MOST_RECRUITS = 4, 64
"""Those that are weighed at a time, and all that a pack may have."""
KEPT_SECONDS, KEPT_PACKS = 600.0, 4096
SPREAD, LEAST_HOT_ROWS = 24, 100_000
"""A common read should have so many workers to choose from, if its packs have so many rows."""
FETCH_AHEAD_SECONDS = 2.0
SLOWEST = 0.25
"""A recruit has at least this share of the speed of its pack's first holder."""
EARNING_READS, EARNING_SECONDS = 3, 10.0
"""In a crowd, a pack gains at most one recruit for so many of a planner's reads, so far apart."""
STRIDE = 7919
"""A prime, so that two packs which share one recruit seldom share the next."""


class Recruits:
    """One for all of a planner's jobs."""

    def __init__(self, relays: Container[str] = ()) -> None:
        """`relays` are never recruited, as a crowd's messages take their cores."""
        self._now, self._relays = 0.0, relays
        self._of = TTLCache[str, tuple[str, ...]](KEPT_PACKS, KEPT_SECONDS, lambda: self._now)
        self._reads = TTLCache[str, int](KEPT_PACKS, KEPT_SECONDS, lambda: self._now)
        self._fetching = TTLCache[tuple[str, str], None](
            KEPT_PACKS, FETCH_AHEAD_SECONDS, lambda: self._now
        )
        """By pack and recruit."""
        self._earned = TTLCache[str, int](KEPT_PACKS, EARNING_SECONDS, lambda: self._now)
        self._sorted: tuple[object, list[str]] = None, []

    def all_of(self, pack: Pack) -> tuple[str, ...]:
        return tuple(dict.fromkeys(pack.holders + self._of.get(pack.id, ())))

    def foresee(
        self, pack: Pack, packs: int, usable: Mapping[str, Machine], now: float
    ) -> tuple[str, ...]:
        """Note a read of it among so many packs. Gives the new recruits that should fetch it."""
        self._now, most = now, min(SPREAD, len(usable) // 2) // packs
        if most <= len(pack.holders) or pack.rows < LEAST_HOT_ROWS or pack.holders[0] not in usable:
            return ()
        reads = self._reads[pack.id] = min(self._reads.get(pack.id, 0) + 1, SPREAD)
        lacking = min(1 << reads, most) - len(readers := self.all_of(pack))
        new = tuple(m.name for m in self._candidates(pack, readers, usable, max(0, lacking)))
        self._of[pack.id] = self._of.get(pack.id, ()) + new
        self._fetching.update(dict.fromkeys((pack.id, name) for name in new))
        return new

    def readers(
        self, pack: Pack, usable: Mapping[str, Machine], now: float, is_crowded: bool = False
    ) -> tuple[str, ...]:
        """Its holders and recruits, with one more if all are busy. In a crowd, relays are."""
        self._now = now
        recruits = self._of.get(pack.id, ())
        holders = tuple(n for n in pack.holders if not (is_crowded and n in self._relays))
        readers = holders + recruits
        earned = self._earned[pack.id] = self._earned.get(pack.id, 0) + 1
        if pack.holders[0] not in usable or len(recruits) >= MOST_RECRUITS:
            return readers
        fetching = costs.FETCH_SECONDS + pack.size * costs.FETCH_BYTE_SECONDS
        decoding, soonest = costs.QUERY_CPU + pack.rows * DECODED_ROW_CPU, float("inf")
        ready = holders + tuple(n for n in recruits if (pack.id, n) not in self._fetching)
        for names in ready, readers:
            for machine in filter(None, map(usable.get, names)):
                if (soonest := min(soonest, machine.read_wait(now))) < GAIN * (fetching + decoding):
                    return names
        if is_crowded and earned < EARNING_READS:
            return readers + tuple(n for n in pack.holders if n not in holders)
        for machine in self._candidates(pack, readers, usable, CANDIDATES):
            if GAIN * (machine.read_wait(now) + fetching + decoding / machine.speed) < soonest:
                self._of[pack.id], self._earned[pack.id] = (*recruits, machine.name), 0
                return *readers, machine.name
        return readers

    def _candidates(
        self, pack: Pack, readers: tuple[str, ...], usable: Mapping[str, Machine], count: int
    ) -> list[Machine]:
        if self._sorted[0] is not usable:
            self._sorted = usable, sorted(usable)
        names, first = self._sorted[1], zlib.crc32(pack.id.encode())
        order = (names[(first + step * STRIDE) % len(names)] for step in range(len(names)))
        others = (usable[name] for name in order if name not in readers)
        others = (machine for machine in others if machine.name not in self._relays)
        slowest = SLOWEST * usable[pack.holders[0]].hello.machine.cpu
        return list(islice((m for m in others if m.hello.machine.cpu >= slowest), count))
