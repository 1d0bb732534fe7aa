"""Which new text files need not lie still, by what a watch has heard of them.

Where a file goes every second or so, a version that waited for each new one would have lost another
before any job could read it. See journal/bug-rolling-text-files-starved-jobs.md.
"""

from collections import deque
from math import inf

from inotify_simple import flags

LULL_SECONDS, LULLS = 3.0, 3
"""A source rolls once it has lost a file in each of so many spells of that length."""


class Rolling:
    def __init__(self) -> None:
        self._last: dict[str, int] = {}
        """By path, its latest event: a rename to it, its creation, or the first close since."""
        self._losses: deque[float] = deque(maxlen=64)
        self._reopened = -inf

    def hear(self, path: str, mask: int, is_listed: bool, now: float) -> None:
        if mask & (flags.Q_OVERFLOW | flags.MOVE_SELF):
            self._last.clear()
        elif mask & (flags.DELETE | flags.MOVED_FROM):
            self._last.pop(path, None)
            if is_listed and now > max(self._losses, default=-inf) + LULL_SECONDS / 10:
                self._losses.append(now)
        elif mask & (flags.CREATE | flags.MOVED_TO):
            self._last[path] = mask
        elif mask & flags.CLOSE_WRITE and self._last.get(path) == flags.CREATE:
            self._last[path] = flags.CLOSE_WRITE
        elif mask & flags.MODIFY and self._last.get(path) != flags.CREATE:
            self._last.pop(path, None)
            self._reopened = now if is_listed else self._reopened

    def finished(self, paths: list[str], now: float) -> list[str]:
        """Those that were renamed into place. If the source rolls, and none of its files has been
        added to meanwhile, also those that were written in one go."""
        spells = {(now - at) // LULL_SECONDS for at in self._losses}
        rolls = spells.issuperset(range(LULLS)) and now > self._reopened + LULLS * LULL_SECONDS
        signs = (flags.MOVED_TO, flags.CLOSE_WRITE) if rolls else (flags.MOVED_TO,)
        return [path for path in paths if self._last.get(path) in signs]
