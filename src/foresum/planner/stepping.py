"""The clock around a planner or a scheduler, in the process that runs one.

It calls `step` when that is due, and keeps the pool's idea of silence honest. A worker is not to
blame for time in which this process was busy or paused, nor for orders that have yet to leave it.
"""

import asyncio
import time
from collections.abc import Callable, Mapping
from itertools import count
from math import inf

from foresum.scheduler.pool import Pool
from foresum.wire import Link

PULSE, LOSS_PULSES = 0.1, 5


class Stepper:
    def __init__(
        self,
        step: Callable[[], float],
        pool: Pool,
        links: Mapping[str, Link],
        close: Callable[[str], None] | None = None,
    ) -> None:
        """`step` returns when it is next due. `links` are to the pool's workers. If some workers
        have none, `close` must be given, to part from any that stays silent."""
        self._step, self._pool, self._links = step, pool, links
        self._close = close or (lambda name: links[name].close())
        self._loop, self._pulse = asyncio.get_running_loop(), time.monotonic()
        self._timer: asyncio.Handle | None = None
        self._due = inf

    async def run(self) -> None:
        """Until it is cancelled, after which there are no more steps."""
        try:
            for pulses in count():
                await asyncio.sleep(PULSE)
                self.keep_time()
                for name in [name for name, link in self._links.items() if not link.is_clear]:
                    self._pool.await_orders(name)
                for name in self._pool.lost(self._pulse) if pulses % LOSS_PULSES == 0 else ():
                    self._close(name)
        finally:
            self._due = -inf
            if self._timer:
                self._timer.cancel()

    def wake(self, due: float = 0.0) -> None:
        if due < self._due:
            if self._timer:
                self._timer.cancel()
            self._due, wait, loop = due, due - time.monotonic(), self._loop
            self._timer = (
                loop.call_later(max(wait, 0.001), self._turn)
                if wait > 0
                else loop.call_soon(self._turn)
            )

    def _turn(self) -> None:
        self._timer, self._due = None, inf
        self.keep_time()
        self.wake(self._step())

    def keep_time(self) -> float:
        """Gives the time by which to judge silence."""
        now = time.monotonic()
        if (gap := now - self._pulse) > 2 * PULSE:
            self._pool.forgive(gap)
        self._pulse = now
        return now
