"""Records that need no commit of their own: they go with whichever leaves next.

To catch up with the ledger takes a write to its log anyway. So a record that is added before a read
catches up is durable when the read returns, at no further cost. A rider expects nothing, and may be
written twice if its commit's outcome was not learnt.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from foresum.ledger.base import Change
from foresum.ledger.batcher import MOST_BYTES, MOST_KEYS


class Rider(NamedTuple):
    key: str
    value: bytes
    stored: "asyncio.Future[None]"
    """Cancel it to withdraw the record, unless that has left."""


class Riders:
    def __init__(self) -> None:
        self.waiting: dict[str, Rider] = {}

    def add(self, key: str, value: bytes) -> Rider:
        rider = Rider(key, value, asyncio.get_running_loop().create_future())
        rider.stored.add_done_callback(lambda _: self.waiting.pop(key, None))
        return self.waiting.setdefault(key, rider)

    @contextmanager
    def boarding(self, change: Change) -> Iterator[tuple[Change, list[Rider]]]:
        """The change with as many as fit. Those that are not stored by the end wait again."""
        aboard, put = list[Rider](), dict(change.put)
        size = sum(map(len, put.values()))
        for rider in self.waiting.values():
            size += len(rider.value)
            if len(put) + len(change.delete) >= MOST_KEYS or (put and size > MOST_BYTES):
                break
            aboard.append(rider)
            put[rider.key] = rider.value
        for rider in aboard:
            del self.waiting[rider.key]
        try:
            yield change._replace(put=put), aboard
        finally:
            self.waiting |= {rider.key: rider for rider in aboard if not rider.stored.done()}
