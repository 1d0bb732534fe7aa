"""Whether a disk that refuses a page has been filled by the answer itself.

A disk that something else has filled is a machine's fault, and is waited out. But pages stay for as
long as their job runs, so jobs that wait for the room that they have taken would wait for ever. If
the answers being stored hold most of the disk, the largest of them fails.
"""

import errno
import threading
import time
from collections import Counter

from cachetools import LRUCache

from foresum.blobs.local import SMALL, LocalBlobStore, owner_of
from foresum.model.errors import QueryError

JOBS = 4096
STORING_SECONDS = 120.0
"""A job that has brought no page for so long is no longer storing its answer."""


class PageWriter:
    """It blocks, and is safe on any thread."""

    def __init__(self, local: LocalBlobStore) -> None:
        self._local, self._lock = local, threading.Lock()
        self._jobs: LRUCache[str, float] = LRUCache(JOBS)
        """When each last brought a page."""

    def write(self, id: str, data: bytes | memoryview) -> None:
        """Raises `QueryError` if its job's answer is too large for this disk."""
        job, now = owner_of(id), time.monotonic()
        with self._lock:
            self._jobs[job] = now
        try:
            self._local.write(id, data)
        except OSError as error:
            held = self._held(now - STORING_SECONDS) if error.errno == errno.ENOSPC else Counter()
            is_largest = held and held[job] == max(held.values())
            if is_largest and 2 * held.total() >= self._local.capacity():
                raise QueryError(
                    f"the answer has filled a coordinator's disk, with {held[job] >> 20} MB so "
                    "far. Ask for fewer rows or columns, or give the coordinators more room"
                ) from error
            raise

    def _held(self, since: float) -> Counter[str]:
        """By job that is storing. Small blobs may use the reserve, and so take nobody's room."""
        with self._lock:
            storing = {job for job, last in list(self._jobs.items()) if last >= since}
        held = Counter[str]()
        for id, size in self._local.sizes().items():
            if size > SMALL and (job := owner_of(id)) in storing:
                held[job] += size
        return held
