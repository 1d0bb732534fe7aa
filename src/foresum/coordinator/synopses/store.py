"""The synopsis store, which has a lasting copy of each committed pack and segment.

Only workers touch it. A cluster has a folder of its own there, named by its ledger's id, and the
ledger lists each such folder that it, or a cluster that it was restored from, has ever used.
Nothing in the store is irreplaceable, and an id stands for one content, so a listing may be old.
"""

import asyncio
import logging
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Set
from contextlib import suppress
from math import inf
from typing import TypeVar

from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.restoring import LEDGER_ID
from foresum.coordinator.synopses.pack_holders import Holdings, known_stocks
from foresum.ledger import Ledger, View, keys_under
from foresum.model.errors import Error, Unavailable
from foresum.model.messages.store import Deposit, Discard, ListStore, MakeStore, Withdraw

T = TypeVar("T")

STORES, NO_VOLUME = "catalog/stores/", b"1"
"""A folder's record has its volume: see `unload.volumes`. One in S3, or of 0.6.0, has none."""
LISTING_SECONDS, RECENT_SECONDS = 300.0, 5.0
"""A listing serves for the first, or for the second if a build or a client waits on it."""
PIECES_AT_ONCE, DISCARDS_AT_ONCE, WORKERS_TRIED = 32, 1000, 3
PATIENCE, POLL_SECONDS = 15.0, 0.2
STALLED_SECONDS = 60.0
"""A build waits no longer for the next lost piece to come back."""
log = logging.getLogger(__name__)


class SynopsisStore:
    def __init__(self, root: str | None, ledger: Ledger, view: View, workers: Workers) -> None:
        """With no `root` it has nothing, and takes nothing."""
        self._root, self._ledger, self._view, self._workers = root, ledger, view, workers
        self._names, self._listed_at, self._listing = set[str](), -inf, asyncio.Lock()

    @property
    def url(self) -> str | None:
        ledger = self._view[LEDGER_ID].value.decode() if self._root else ""
        return self._root and f"{self._root.rstrip('/')}/{ledger}"

    async def names(self, within: float = LISTING_SECONDS) -> Set[str]:
        """As they were at most so many seconds ago. Raises `Unavailable`."""
        since = time.monotonic() - within
        async with self._listing:
            if (url := self.url) and self._listed_at < since:
                began = time.monotonic()
                if await self._ledger.get(STORES + url):
                    self._names = await self._ask_any(ListStore(url), set[str])
                self._listed_at = began
        return self._names

    async def deposit(self, holdings: Holdings) -> set[str]:
        """Has one batch copied. Gives the workers that had any to copy. Raises `Unavailable`."""
        if not (url := self.url) or not (due := holdings.ids() - await self.names()):
            return set()
        if not await self._ledger.get(STORES + url):
            volume = await self._ask_any(MakeStore(url), str)
            await self._ledger.commit({}, {STORES + url: volume.encode() or NO_VOLUME})
        stocks, batches, givers = known_stocks(self._workers), dict[str, list[str]](), set[str]()
        for name in random.sample(list(stocks), len(stocks)):  # some may be unable
            if own := list(stocks[name].on_disk & due):
                due.difference_update(batch := own[:PIECES_AT_ONCE])
                batches[name] = batch
                givers.add(name)
        replies = await self._ask_each({n: Deposit(url, ids) for n, ids in batches.items()})
        errors = [reply for reply in replies.values() if isinstance(reply, Error)]
        if errors and len(errors) == len(replies):
            raise errors[0]
        self._names.update(*(reply for reply in replies.values() if isinstance(reply, list)))
        return givers

    async def has_all(self, holdings: Holdings) -> bool:
        """If not, some more are copied. Raises `Unavailable`."""
        await self.names(RECENT_SECONDS)
        await self.deposit(holdings)
        return not self.url or holdings.ids() <= await self.names()

    async def withdraw(self, takers: Mapping[str, str]) -> set[str]:
        """Has a batch of these pieces put on the workers beside them. Gives those that failed."""
        batches, url = defaultdict[str, list[str]](list), self.url or ""
        for id, name in takers.items():
            batches[name] += [id] * (len(batches[name]) < PIECES_AT_ONCE)
        replies = await self._ask_each({n: Withdraw(url, ids) for n, ids in batches.items()})
        self._names.difference_update(*(r for r in replies.values() if isinstance(r, list)))
        return {name for name, reply in replies.items() if isinstance(reply, Error)}

    async def await_restored(self, holdings: Holdings) -> None:
        """Waits while lost pieces are coming back, so that a build does not make them again."""
        least, until = inf, inf
        with suppress(Unavailable):
            while self.url and time.monotonic() < until:
                stocks = known_stocks(self._workers)
                lost = await asyncio.to_thread(holdings.lost, stocks)
                if not (lost and (left := len(lost & await self.names(RECENT_SECONDS)))):
                    return
                if left < least:
                    least, until = left, time.monotonic() + STALLED_SECONDS
                await asyncio.sleep(POLL_SECONDS + len(stocks) / 200)

    async def sweep(
        self, wanted: Callable[[], Awaitable[Holdings]], within: float = LISTING_SECONDS
    ) -> None:
        """Deletes all else, and the drafts of pieces that are whole. Raises `Unavailable`."""
        if not (url := self.url) or not (names := set(await self.names(within))):
            return
        ids = await asyncio.to_thread((await wanted()).ids)
        due = ids - names
        spare = [name for name in names - ids if name.partition(".")[0] not in due]
        for start in range(0, len(spare), DISCARDS_AT_ONCE):
            await self._ask_any(Discard(url, spare[start : start + DISCARDS_AT_ONCE]), type(None))
        self._names.difference_update(spare)

    def former(self) -> dict[str, str]:
        """The other folders, with their volumes. Another cluster may be using them."""
        keys = (key for key in keys_under(self._view, STORES) if key != STORES + (self.url or ""))
        values = {key.removeprefix(STORES): self._view[key].value for key in keys}
        return {url: "" if own == NO_VOLUME else own.decode() for url, own in values.items()}

    async def forget(self, gone: Set[str]) -> None:
        """Those of the former folders that have proved empty."""
        for url in gone & self.former().keys():
            await self._ledger.commit({}, {}, [STORES + url])

    async def _ask_any(self, call: object, reply: type[T]) -> T:
        able = [worker for worker in self._workers.live.values() if worker.is_answering]
        failure = Unavailable("no worker is connected, to reach the synopsis store")
        for worker in random.sample(able, min(len(able), WORKERS_TRIED)):
            try:
                return await worker.link.call_while_alive(call, reply, PATIENCE)
            except Unavailable as error:
                failure = error
        raise failure

    async def _ask_each(self, calls: Mapping[str, object]) -> dict[str, list[str] | Error]:
        async def ask(name: str) -> list[str] | Error:
            try:
                if (worker := self._workers.live.get(name)) is None:
                    raise Unavailable("it has left")
                return await worker.link.call_while_alive(calls[name], list[str], PATIENCE)
            except Error as error:
                log.warning("%s has failed with the synopsis store: %s", name, error)
                return error

        return dict(zip(calls, await asyncio.gather(*map(ask, calls)), strict=True))
