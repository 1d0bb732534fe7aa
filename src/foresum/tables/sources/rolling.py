"""Which new text files need not lie still, by what a watch has heard of them.

Where a file goes every second or so, a version that waited for each new one would have lost another
before any job could read it. See journal/bug-rolling-text-files-starved-jobs.md.
"""

from collections import deque
from math import inf

from inotify_simple import flags

LULL_SECONDS, LULLS = 3.0, 3
"""A source rolls once it has lost a file in each of so many spells of that length."""
WARY_SECONDS = 60.0
"""After a renamed file is written to, a rename is for so long no sign that a file is whole."""


class Rolling:
    def __init__(self) -> None:
        self._renamed: set[str] = set()
        """The paths that were renamed to, and have not been written to since."""
        self._losses: deque[float] = deque(maxlen=64)
        self._misled = -inf

    def hear(self, path: str, mask: int, is_listed: bool, now: float) -> None:
        if mask & (flags.Q_OVERFLOW | flags.MOVE_SELF):
            self._renamed.clear()
        elif mask & (flags.DELETE | flags.MOVED_FROM):
            self._renamed.discard(path)
            if is_listed and now > max(self._losses, default=-inf) + LULL_SECONDS / 10:
                self._losses.append(now)
        elif mask & flags.MOVED_TO:
            self._renamed.add(path)
        elif mask & flags.MODIFY and path in self._renamed:
            self._renamed.remove(path)
            self._misled = now
        elif mask & flags.CREATE:
            self._renamed.discard(path)

    def finished(self, paths: list[str], now: float) -> list[str]:
        """If the source rolls, those that were renamed into place.

        A close is no such sign, since the writer may open its file again.
        """
        spells = {(now - at) // LULL_SECONDS for at in self._losses}
        if spells.issuperset(range(LULLS)) and now > self._misled + WARY_SECONDS:
            return [path for path in paths if path in self._renamed]
        return []
