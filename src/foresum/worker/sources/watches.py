"""The sources that a worker watches for its coordinators.

Listing is all waiting, so it is done in a thread, outside the queue. Callers who wait together
share the next listing. A coordinator that has looked is told once of the next new file, and once of
the next loss, so a stream of changes costs it no more messages than it makes looks. But it is told
of every file that leaves the worker's own disk.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from pathlib import Path

from foresum.tables import ON_WORKERS, SHARED, Listed
from foresum.tables.sources.watching import Look, Notifier, Seen, Stirred, Watch
from foresum.wire import Link

UNUSED_SECONDS = 900.0
LEAST_TRIES, TRYING_SECONDS = 4, 0.5
Note = Callable[[list[Listed]], None]


class _Source:
    def __init__(
        self, source: str, holder: str, folder: Path, notifier: Notifier | None, note: Note | None
    ) -> None:
        self._source, self._holder = source, holder
        self.watch = Watch(
            source, folder, notifier, self._stir, note, self._depart if holder else None
        )
        self.callers: set[Link] = set()
        self._departed: dict[str, int] = {}
        self.turn = asyncio.Lock()
        self.untold: dict[bool, set[Link]] = {False: set(), True: set()}
        """Who is to be told of a new file, and of a loss."""
        self.expiry: asyncio.TimerHandle | None = None

    def _stir(self, is_loss: bool) -> None:
        while self.untold[is_loss]:
            self.untold[is_loss].pop().send(Stirred(self._source, self._holder, is_loss))

    def _depart(self, files: list[Listed]) -> None:
        if files and not self._departed:
            asyncio.get_running_loop().call_soon(self._tell_departed)
        self._departed |= {file.path: file.stamp for file in files}

    def _tell_departed(self) -> None:
        notice = Stirred(self._source, self._holder, True, self._departed, self.watch.bases())
        self._departed = {}
        for link in self.callers:
            link.send(notice)


class Watches:
    def __init__(self, name: str, folder: Path, note: Note | None = None) -> None:
        """`note` is told of the files on the worker's own disks, as a `Watch` tells of them."""
        self._name, self._folder, self._note = name, folder, note
        self._sources: dict[str, _Source] = {}
        self._notifier: Notifier | None = None

    async def look(self, link: Link, order: Look) -> Seen:
        asked, source = time.monotonic(), self._open(order.source)
        async with source.turn:
            if self._notifier:
                self._notifier.drain()
            for links in source.callers, *source.untold.values():
                links -= {known for known in links if known.closed.done()}
                links.add(link)
            if not source.watch.is_current(order, asked):
                await self._update(source.watch, order, asked)
            return source.watch.seen(order, asked)

    async def _update(self, watch: Watch, order: Look, asked: float) -> None:
        """Until a listing is confirmed, or it is clear that the files do not hold still."""
        deadline = time.monotonic() + TRYING_SECONDS
        for tries in count(1):
            await asyncio.to_thread(watch.update, order, asked)
            if watch.has_looked(order, asked):
                break
            if tries >= LEAST_TRIES and time.monotonic() > deadline:
                watch.give_up()
                break
            if self._notifier:
                self._notifier.drain()

    def _open(self, name: str) -> _Source:
        loop = asyncio.get_running_loop()
        if name not in self._sources:
            if self._notifier is None:
                with suppress(OSError, AttributeError):  # there are too many, or it is not Linux
                    self._notifier = Notifier()
                    loop.add_reader(self._notifier.fileno(), self._notifier.drain)
            holder = self._name if name.startswith(ON_WORKERS) else SHARED
            note = self._note if holder else None
            self._sources[name] = _Source(name, holder, self._folder, self._notifier, note)
        source = self._sources[name]
        if source.expiry:
            source.expiry.cancel()
        source.expiry = loop.call_later(
            UNUSED_SECONDS, lambda: self._sources.pop(name).watch.close()
        )
        return source
