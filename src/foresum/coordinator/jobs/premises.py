"""What a submit's first try takes from a mirror that may be behind, and the proof that it was not.

The usual proof is to catch up meanwhile, and find the same revisions. A job that is recorded with
its answer needs no such call, as its one commit can expect those revisions. But then a change that
comes after the submit restarts it too. So that is left to the commit only for a moment, and only
if those records are few and have been still.
"""

import asyncio
import time
from collections.abc import Iterable, Mapping

from cachetools import TTLCache

from foresum.coordinator.jobs.ddl import Check
from foresum.ledger import Mirror, revision_of
from foresum.ledger.batcher import MOST_KEYS
from foresum.model.catalog.entry import FENCE, TABLES
from foresum.model.errors import Fenced

PATIENCE, STILL_SECONDS = 0.1, 5.0


class Stillness:
    """Knows which tables have changed lately."""

    def __init__(self, mirror: Mirror) -> None:
        self._changed: TTLCache[str, None] = TTLCache(1 << 16, STILL_SECONDS)
        mirror.listeners.append(self._follow)

    def of(self, keys: Iterable[str]) -> bool:
        return not any(key in self._changed for key in keys)

    def _follow(self, changes: Mapping[str, object]) -> None:
        for key in changes:
            if key.startswith((TABLES, FENCE)):
                self._changed[key] = None


class Premises:
    def __init__(
        self, mirror: Mirror, keys: Iterable[str], require_caller: Check, may_wait: bool
    ) -> None:
        self._mirror, self._require_caller, self.began = mirror, require_caller, time.monotonic()
        self._seen = {key: revision_of(mirror.records, key) for key in keys}
        self._proof: asyncio.Task[bool] | None = None
        self._timer: asyncio.TimerHandle | None = None
        if may_wait and len(self._seen) <= MOST_KEYS:
            self._timer = asyncio.get_running_loop().call_later(PATIENCE, self.are_true)
        else:
            self.are_true()

    def are_true(self) -> "asyncio.Task[bool]":
        self._proof = self._proof or asyncio.create_task(self._prove())
        return self._proof

    async def confirm(self, is_answered: bool) -> dict[str, int]:
        """Gives those that are left for the commit to expect."""
        if is_answered and self._timer and not self._proof:
            self._timer.cancel()
            return self._seen
        if not await self.are_true():
            raise Fenced("the mirror was behind")
        return {}

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._proof and not (self._proof.cancel() or self._proof.cancelled()):
            self._proof.exception()

    async def _prove(self) -> bool:
        await self._mirror.sync(since=self.began)
        await self._require_caller()
        return all(revision_of(self._mirror.records, k) == at for k, at in self._seen.items())
