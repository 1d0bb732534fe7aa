"""Has the files of one add read only once, however often its client asks again, and wherever.

A client takes a busy coordinator for a silent one, and goes to the next. So a survey outlasts the
attempt that began it, and its coordinator keeps renewing a claim in the ledger. Others send the
client on while that claim is being renewed. A claim is only a saving: receipts keep a call to once.
"""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from typing import Generic, TypeVar

from cachetools import TTLCache

from foresum.coordinator.catalog.receipts import mark_key
from foresum.ledger import Ledger
from foresum.model.codec import decode, encode
from foresum.model.errors import Unavailable
from foresum.system import Background

T = TypeVar("T")

RENEW_SECONDS, LEAST_LIFE, LONGEST_LIFE = 1.0, 5.0, 30.0
"""A claim that is not renewed holds for as long as its survey had run, within the last two."""
KEPT_SECONDS = 60.0
"""A survey goes on, and its result is kept, for so long after its client was last heard."""


class FirstSurveys(Generic[T]):
    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._me = ledger, secrets.token_hex(8)
        self._background = Background(is_vital=False)
        self._tasks: dict[Hashable, asyncio.Task[T]] = {}
        self._wanted: TTLCache[Hashable, None] = TTLCache(1024, KEPT_SECONDS)
        self._seen: TTLCache[tuple[str, int], float] = TTLCache(1024, 10 * KEPT_SECONDS)
        """When each revision of another's claim was first seen here."""

    async def run(
        self, table: str, call: str, terms: Hashable, survey: Callable[[], Awaitable[T]]
    ) -> T:
        """Attempts on the same `terms` share a result. Raises `Unavailable` if a peer has it."""
        claim, key = f"{mark_key(table)}/adding", (call, terms)  # it expires as marks do
        if key not in self._tasks:
            await self._give_way(claim, call)
        self._wanted[key] = None
        if (task := self._tasks.get(key)) is None:
            task = self._tasks[key] = asyncio.ensure_future(survey())
            self._background.start(self._keep(claim, call, key))
        while not (await asyncio.wait([task], timeout=RENEW_SECONDS))[0]:
            self._wanted[key] = None
        if task.cancelled():
            raise Unavailable("the add was given up")
        if task.exception():
            self._tasks.pop(key, None)
        return task.result()

    def forget(self, call: str) -> None:
        """It has been settled."""
        for key in [key for key in self._wanted if isinstance(key, tuple) and key[0] == call]:
            del self._wanted[key]

    def stop(self) -> None:
        self._background.cancel()

    async def _give_way(self, claim: str, call: str) -> None:
        if record := await self._ledger.get(claim):
            claimed, owner, life = decode(record.value, tuple[str, str, float])
            seen = self._seen.setdefault((claim, record.revision), time.monotonic())
            if claimed == call and owner != self._me and time.monotonic() < seen + life:
                raise Unavailable("another coordinator is reading the files for this add")

    async def _keep(self, claim: str, call: str, key: Hashable) -> None:
        task, began = self._tasks[key], time.monotonic()
        try:
            while key in self._wanted and self._tasks.get(key) is task:
                await asyncio.sleep(RENEW_SECONDS)
                if not task.done():
                    life = min(max(time.monotonic() - began, LEAST_LIFE), LONGEST_LIFE)
                    with suppress(Unavailable):
                        await self._ledger.commit({}, {claim: encode((call, self._me, life))})
        finally:
            if self._tasks.get(key) is task:
                del self._tasks[key]
            if not task.cancel() and not task.cancelled():
                task.exception()
