"""Lets a few pieces of upkeep run at once, so that hundreds of tables cannot fill the event loop.

Those that somebody awaits go first. One that lasts may only be waiting, for a slow disk or for an
absent worker, and must not hold up the other tables. So it soon stops counting if this process has
time to spare. Otherwise load may be why it lasts, so each stops counting later than the one before.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

TICK, LATE_SECONDS, BUSY_SHARE = 0.25, 0.02, 0.5
"""There is time to spare if a tick is no later, and no more of it was spent computing."""
BRIEF_SECONDS, LONG_SECONDS = 1.0, 10.0
"""One counts for the first if so. Otherwise it counts for the second, and as long again for each
that no longer does."""


class Throttle:
    def __init__(self, most: int) -> None:
        self._most = most
        self.gives_way_to: Throttle | None = None
        """While that has a line, only one runs here, besides those that are awaited."""
        self._timer: asyncio.TimerHandle | None = None
        self._line: dict[asyncio.Future[None], Callable[[], bool]] = {}
        self._counted: dict[asyncio.Future[None], float] = {}
        """When each began."""
        self._uncounted: set[asyncio.Future[None]] = set()

    @asynccontextmanager
    async def turn(self, is_awaited: Callable[[], bool]) -> AsyncIterator[None]:
        self._line[called := asyncio.Future[None]()] = is_awaited
        try:
            self._call()
            await asyncio.shield(called)
            yield
        finally:
            self._line.pop(called, None)
            self._uncounted.discard(called)
            if self._counted.pop(called, None) is not None:
                self._call()

    def _call(self) -> None:
        line, now = self._line, time.monotonic()
        while line and len(self._counted) < self._most:
            called = next((each for each in line if line[each]()), None)
            if not called and self._counted and self.gives_way_to and self.gives_way_to._line:
                break
            del line[called := called or next(iter(line))]
            self._counted[called] = now
            called.set_result(None)
        if line and self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(TICK, self._tick, now + TICK, time.process_time())

    def _tick(self, due: float, computed: float) -> None:
        self._timer, now = None, time.monotonic()
        is_idle = now - due < LATE_SECONDS and time.process_time() - computed < BUSY_SHARE * TICK
        for each, began in list(self._counted.items()):
            if now - began >= (
                BRIEF_SECONDS if is_idle else LONG_SECONDS * (len(self._uncounted) + 1)
            ):
                del self._counted[each]
                self._uncounted.add(each)
        self._call()
