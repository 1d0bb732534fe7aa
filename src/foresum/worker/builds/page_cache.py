"""Keeps a build's pass over the files from pushing segments and packs out of the page cache."""

import asyncio
import os
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import psutil

from foresum.model.table import Chunk

CROWDED_SHARE = 1 / 3
"""If a build reads this share of the machine's memory, the cache cannot also hold the files' second
copies and the synopses. Jobs need the synopses most."""


class PageCache:
    def __init__(self, data: Path) -> None:
        self._data, self._room = data, CROWDED_SHARE * psutil.virtual_memory().total
        self._sampled, self._is_crowded = Counter[str](), False

    def note_sampled(self, build: str, chunk: Chunk) -> None:
        """The build has read all of this file, and may read it once more."""
        self._sampled = Counter({build: self._sampled[build] + chunk.size})
        self._is_crowded |= self._sampled[build] > self._room

    async def release(self, chunks: Iterable[Chunk]) -> None:
        """A build has read these files for the last time."""
        for chunk in chunks if self._is_crowded and hasattr(os, "posix_fadvise") else ():
            await asyncio.to_thread(_drop, self._data / chunk.path)


def _drop(path: Path) -> None:
    with suppress(OSError), path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
