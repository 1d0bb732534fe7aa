"""A ledger in a dictionary. With no threads, clock or disk, it also serves simulations."""

import asyncio
from collections.abc import AsyncIterator, Mapping, Sequence

from foresum.ledger.base import Record, Update, require_committable


class MemoryLedger:
    def __init__(self) -> None:
        self.records: dict[str, Record] = {}
        self._revision = 0
        self._watchers: set[asyncio.Queue[Update]] = set()

    async def get(self, key: str) -> Record | None:
        return self.records.get(key)

    async def list(self, prefix: str) -> dict[str, Record]:
        return {k: self.records[k] for k in sorted(k for k in self.records if k.startswith(prefix))}

    async def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> int | None:
        update = self.propose(expect, put, delete)
        return None if update is None else self.apply(update)

    async def revision(self) -> int:
        return self._revision

    async def watch(self) -> AsyncIterator[Update]:
        queue: asyncio.Queue[Update] = asyncio.Queue()
        self._watchers.add(queue)
        try:
            yield Update(self._revision, dict(self.records))
            while True:
                yield await queue.get()
        finally:
            self._watchers.discard(queue)

    async def close(self) -> None:
        pass

    def propose(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Update | None:
        """What a commit would change, or None if its expectation fails."""
        require_committable(expect, put, delete)
        absent = Record(b"", 0)
        if any(self.records.get(key, absent).revision != at for key, at in expect.items()):
            return None
        changes: dict[str, Record | None] = {k: None for k in delete if k in self.records}
        if prefixes := tuple(key for key in delete if key.endswith("/")):
            changes |= {key: None for key in self.records if key.startswith(prefixes)}
        revision = self._revision + 1
        return Update(revision, changes | {k: Record(value, revision) for k, value in put.items()})

    def apply(self, update: Update) -> int:
        for key, record in update.records.items():
            if record is None:
                del self.records[key]
            else:
                self.records[key] = record
        self._revision = update.revision
        for queue in self._watchers:
            queue.put_nowait(update)
        return update.revision
