"""Gives back the memory that the main process is done with.

Whole lookups pass through it. The cycles that errors leave keep some alive, and Python collects by
the number of objects, not by their size. Allocators then keep what has been freed.

A full collection goes through every kept job, which stops the loop for a fifth of a second and
finds next to nothing. So what survives one is left out of the next, until the process has doubled.
"""

import asyncio
import gc
import os
from contextlib import suppress

import pyarrow as pa

from foresum.executors.sizes import anonymous_bytes, malloc_trim

SLACK_BYTES = 64 << 20
OLDEST = 2


def spare_survivors() -> None:
    """Only in a process that has a `Tidier`, as nothing else collects them."""

    def freeze(phase: str, facts: dict[str, int]) -> None:
        if phase == "stop" and facts["generation"] == OLDEST:
            gc.freeze()

    gc.callbacks.append(freeze)


class Tidier:
    def __init__(self) -> None:
        pa.set_memory_pool(pa.system_memory_pool())  # the default pool keeps what it frees
        self._needed = self._collected = anonymous_bytes(os.getpid())
        """Its least size since the last collection, and since the last that spared nothing."""

    async def tidy(self) -> None:
        """Only once it has grown, as a collection stops the loop for a moment."""
        with suppress(OSError):  # to read its size takes a descriptor, and none may be free
            if (size := anonymous_bytes(os.getpid())) > 1.25 * self._needed + SLACK_BYTES:
                if is_whole := size > 2 * self._collected + SLACK_BYTES:
                    gc.unfreeze()
                gc.collect()
                if malloc_trim:
                    await asyncio.to_thread(malloc_trim, 0)
                self._needed = anonymous_bytes(os.getpid())
                self._collected = self._needed if is_whole else self._collected
            self._needed, self._collected = min(self._needed, size), min(self._collected, size)
