"""Holds files for as long as coordinators keep asking. See `tables.stores.holding`."""

import asyncio
from contextlib import suppress
from pathlib import Path

from foresum.system import Background, wait_for
from foresum.tables.stores.holding import HOLDINGS, HoldFiles

TIDY_SECONDS, MOST_WAITING = 1.0, 64


class Holder:
    """One order at a time, so that a mount which hangs takes only one thread."""

    def __init__(self, data: Path, scratch: Path) -> None:
        self._folders = data, scratch
        self._background, self._is_running = Background(), False
        self._orders: asyncio.Queue[HoldFiles] = asyncio.Queue(MOST_WAITING)

    async def hold(self, order: HoldFiles) -> int:
        with suppress(asyncio.QueueFull):  # it will be sent again
            self._orders.put_nowait(order)
        if not self._is_running:
            self._is_running = True
            self._background.start(self._run())
        return self._orders.qsize()

    async def _run(self) -> None:
        held = 0
        while held or not self._orders.empty():
            order = HoldFiles([])
            with suppress(TimeoutError):
                order = await wait_for(self._orders.get(), TIDY_SECONDS)
            held = await asyncio.to_thread(HOLDINGS.hold, order, *self._folders)
        self._is_running = False
