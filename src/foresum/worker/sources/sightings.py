"""The change times of all the files that a worker has listed on its own disks.

They are kept in its own folder, and each is stored before any coordinator is told of its file. So
if a table has a file whose time is not among them, that folder has gone back to an earlier state,
and so has all else on its disk. Times are kept as spans, which may take in more but never less.
"""

import threading
import time
from bisect import bisect_right
from collections.abc import Iterable
from contextlib import suppress
from math import inf
from pathlib import Path

from foresum.model.codec import decode, encode
from foresum.model.sealing import read_sealed, seal
from foresum.system import drafted

FILE, MOST_SPANS = "listed", 1024
Span = tuple[int, int]


class Sightings:
    """Making one blocks, as does `add`."""

    def __init__(self, folder: Path) -> None:
        self._path, self._began, self._adding = folder / FILE, time.time_ns(), threading.Lock()
        try:
            self._spans = decode(read_sealed(self._path), list[Span])
        except OSError:  # then any earlier file may have been listed
            self._store([(0, self._began)])

    def __contains__(self, stamp: int) -> bool:
        place = bisect_right(spans := self._spans, (stamp, inf))
        return place > 0 and stamp <= spans[place - 1][1]

    def add(self, stamps: Iterable[int]) -> None:
        """A file from before this process began vouches for no time but its own."""
        with self._adding:
            if new := [(min(stamp, self._began), stamp) for stamp in stamps if stamp not in self]:
                self._store(_merged(self._spans + new))

    def _store(self, spans: list[Span]) -> None:
        try:
            with drafted(self._path, durable=True) as draft:
                draft.write_bytes((data := encode(spans)) + seal(data))
        except OSError:  # the disk is full, and an old record would pass for a return to it
            with suppress(OSError):
                self._path.unlink()
        self._spans = spans


def _merged(spans: list[Span]) -> list[Span]:
    """In order, and apart. If there are too many, the narrowest gaps are closed."""
    starts, ends = (sorted(each) for each in zip(*spans, strict=True))
    gaps = sorted(zip(ends, starts[1:], strict=False), key=lambda gap: gap[0] - gap[1])
    gaps = sorted(gap for gap in gaps[: MOST_SPANS - 1] if gap[0] < gap[1])
    starts, ends = [starts[0], *(to for _, to in gaps)], [*(since for since, _ in gaps), ends[-1]]
    return list(zip(starts, ends, strict=True))
