"""More holders for a pack whose own are all busy.

Any worker can read any pack, once it has fetched it. That pays when the wait at every holder is
well over the time to fetch. Each pack has its own order of *recruits*, which every planner works
out alike, so they all turn to the same workers and a hot pack is fetched only a few times. A
recruit keeps the pack in memory until others push it out. Nothing is recorded or agreed.
"""

from __future__ import annotations

import zlib
from collections.abc import Mapping
from typing import TYPE_CHECKING

from cachetools import TTLCache

from foresum.model import costs
from foresum.model.synopsis import Pack

if TYPE_CHECKING:
    from foresum.scheduler.pool import Machine

DECODED_ROW_CPU = 1e-7
GAIN = 2.0
"""A recruit must be expected to begin so many times sooner than any holder."""
CANDIDATES, MOST_RECRUITS = 4, 64
"""Those that are weighed at a time, and all that a pack may have."""
KEPT_SECONDS, KEPT_PACKS = 120.0, 4096
STRIDE = 7919
"""A prime, so that two packs which share one recruit seldom share the next."""


class Recruits:
    """One for all of a planner's jobs."""

    def __init__(self) -> None:
        self._now = 0.0
        self._of = TTLCache[str, tuple[str, ...]](KEPT_PACKS, KEPT_SECONDS, lambda: self._now)
        self._sorted: tuple[object, list[str]] = None, []

    def readers(self, pack: Pack, usable: Mapping[str, Machine], now: float) -> tuple[str, ...]:
        """Its holders and recruits, with one more if all are busy."""
        self._now = now
        recruits = self._of.get(pack.id, ())
        readers = pack.holders + recruits
        if pack.holders[0] not in usable or len(recruits) >= MOST_RECRUITS:
            return readers
        fetching = costs.FETCH_SECONDS + pack.size * costs.FETCH_BYTE_SECONDS
        decoding, soonest = costs.QUERY_CPU + pack.rows * DECODED_ROW_CPU, float("inf")
        for machine in filter(None, map(usable.get, readers)):
            if (soonest := min(soonest, machine.read_wait(now))) < GAIN * (fetching + decoding):
                return readers
        for machine in self._candidates(pack, readers, usable):
            if GAIN * (machine.read_wait(now) + fetching + decoding / machine.speed) < soonest:
                self._of[pack.id] = *recruits, machine.name
                return *readers, machine.name
        return readers

    def _candidates(
        self, pack: Pack, readers: tuple[str, ...], usable: Mapping[str, Machine]
    ) -> list[Machine]:
        if self._sorted[0] is not usable:
            self._sorted = usable, sorted(usable)
        names, first = self._sorted[1], zlib.crc32(pack.id.encode())
        steps = range(min(len(names), len(readers) + CANDIDATES))
        order = (names[(first + step * STRIDE) % len(names)] for step in steps)
        return [usable[name] for name in order if name not in readers][:CANDIDATES]
