"""What a submit takes from a mirror that may be behind, and how that is proved.

The plain proof is to catch up, which costs the ledger as much as a commit. In a crowd one such
commit serves many submits. A lone submit would pay for it alone, so the commit that records its
job expects the revisions that it saw instead. If that commit is refused, the mirror catches up.
"""

import asyncio
import time
from collections.abc import Iterable

from foresum.ledger import Mirror, revision_of
from foresum.model.errors import Fenced

LAST_RECORDED = "cluster/last-recorded"
"""Every submit writes this empty key beside its record, to show that there has been one."""
PATIENCE, SETTLED = 0.05, 1.0
"""A change during the compile would have it done again. So a submit catches up after all once it
has taken the first of these times, or if anything that it rests on changed within the second."""
IN_TOUCH = 1.5
"""A mirror that has heard nothing for so long may be cut off. A commit that is sent from there
could take effect long after its submit was refused."""


class Premises:
    def __init__(self, mirror: Mirror, keys: Iterable[str]) -> None:
        """Catching up begins once the caller yields, unless it has been `put_off` by then."""
        self._mirror = mirror
        self._seen = {key: revision_of(mirror.records, key) for key in keys}
        self._loop = asyncio.get_running_loop()
        self._due = self._loop.call_soon(self._catch_up)
        self._proof: asyncio.Future[bool] | None = None
        self._is_put_off = self._is_tried = False

    def put_off(self) -> None:
        mirror, now = self._mirror, time.monotonic()
        is_in_touch = mirror.revision_at(now - IN_TOUCH) < mirror.revision
        is_settled = max(self._seen.values()) <= mirror.revision_at(now - SETTLED)
        if is_in_touch and is_settled and not (self._proof or self._is_put_off):
            self._due.cancel()
            self._due = self._loop.call_later(PATIENCE, self._catch_up)
            self._is_put_off = True

    async def hold(self) -> bool:
        """Catches up, and says whether that has left them all as they were."""
        return await self._catch_up()

    async def require(self) -> None:
        """Raises `Fenced` if they are known not to hold."""
        if self._is_put_off and not self._proof:
            self._due.cancel()
        elif not await self.hold():
            raise Fenced("the mirror was behind")

    def unproved(self) -> dict[str, int]:
        """What a try at the record's commit must expect. Raises `Fenced` if any has changed.

        Reuse and the limits on jobs go by the other jobs, so it expects that none has been missed.
        The mirror must catch up between two tries, and so only the first expects anything.
        """
        if self._proof:
            return {}
        if not self._are_unchanged():
            raise Fenced("the mirror was behind")
        is_first, self._is_tried = not self._is_tried, True
        last = revision_of(self._mirror.records, LAST_RECORDED)
        return self._seen | {LAST_RECORDED: last} if is_first else {}

    def close(self) -> None:
        self._due.cancel()
        if self._proof and not (self._proof.cancel() or self._proof.cancelled()):
            self._proof.exception()

    def _catch_up(self) -> "asyncio.Future[bool]":
        async def prove() -> bool:
            await self._mirror.sync()
            return self._are_unchanged()

        self._proof = self._proof or asyncio.create_task(prove())
        return self._proof

    def _are_unchanged(self) -> bool:
        return all(revision_of(self._mirror.records, key) == at for key, at in self._seen.items())
