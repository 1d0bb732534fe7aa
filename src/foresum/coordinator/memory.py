"""Gives back the memory that the main process is done with.

Whole lookups pass through it. The cycles that errors leave keep some alive, and Python collects by
the number of objects, not by their size. Allocators then keep what has been freed.
"""

import asyncio
import gc
import os
from contextlib import suppress

import pyarrow as pa

from foresum.executors.sizes import anonymous_bytes, malloc_trim

SLACK_BYTES = 64 << 20


class Tidier:
    def __init__(self) -> None:
        pa.set_memory_pool(pa.system_memory_pool())  # the default pool keeps what it frees
        self._needed = anonymous_bytes(os.getpid())

    async def tidy(self) -> None:
        """Only once it has grown, as a collection stops the loop for a moment."""
        with suppress(OSError):  # to read its size takes a descriptor, and none may be free
            if (size := anonymous_bytes(os.getpid())) > 1.25 * self._needed + SLACK_BYTES:
                gc.collect()
                if malloc_trim:
                    await asyncio.to_thread(malloc_trim, 0)
                self._needed = anonymous_bytes(os.getpid())
            self._needed = min(self._needed, size)
