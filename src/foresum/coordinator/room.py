"""How much room the coordinators' disks have, and what is done as it runs out.

All of them store the same blobs, so they fill together. What counts is the room that a majority
has: one full disk neither refuses work nor costs anybody a job. With ever less of it,

1. old jobs expire, if that makes enough room,
2. large blobs wait,
3. new work is refused, but not what deletes,
4. all blobs wait. The rest is the ledger's, without which nothing could be deleted.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from math import inf

from foresum.blobs.local import FLOOR, RESERVE
from foresum.coordinator.jobs.failure_detector import BEAT_SECONDS, FailureDetector
from foresum.model.errors import Overloaded

LEAST_FOR_NEW_WORK = (FLOOR + RESERVE) // 2
"""What is left above the floor is for the work that has been accepted."""
RETRY_SECONDS = 2.0


class Room:
    def __init__(self, measure: Callable[[], int], detector: FailureDetector, count: int) -> None:
        """`measure` gives the free bytes of this disk, which is one of `count`. It may block."""
        self._measure, self._detector, self._majority = measure, detector, count // 2 + 1

    def free(self) -> float:
        """The bytes that a majority has. Unless so many have said, there is no known bound."""
        known = sorted(self._detector.free_bytes(), reverse=True)
        return known[self._majority - 1] if len(known) >= self._majority else inf

    def require(self) -> None:
        if (free := self.free()) < LEAST_FOR_NEW_WORK:
            why = (
                f"the coordinators' disks are full, with {free / 2**20:.0f} MB free. Delete jobs, "
                "drop uploaded tables, or give the coordinators more room"
            )
            raise Overloaded.of(why, RETRY_SECONDS)

    async def run(self) -> None:
        while True:
            with suppress(OSError):
                self._detector.free = await asyncio.to_thread(self._measure)
            await asyncio.sleep(BEAT_SECONDS)
