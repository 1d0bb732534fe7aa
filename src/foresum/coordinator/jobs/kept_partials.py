"""Holds the runs that ended jobs kept, for the next job that asks the same of a changed table.

They are bytes here, found by a *hint*: the request without its times. Only an executor opens
them, and it checks that they fit (see `planner.partials`). They are in one coordinator's memory,
within a budget. It tells the others, which fetch them if the next job comes to them.
"""

import hashlib
import re
from contextlib import suppress

from cachetools import LRUCache
from msgspec import json

from foresum.model.codec import encode
from foresum.model.config import Config
from foresum.model.errors import Unavailable
from foresum.model.job import Job
from foresum.model.messages.control import GetKept, HasKept, KeepPartials
from foresum.model.shortcuts import REUSE
from foresum.system import Background
from foresum.wire import Channel, Handlers
from foresum.wire.tls import node_context

BUDGET = 256 << 20
HINTS = 1 << 16
PEER_SECONDS = 0.2
TIME = re.compile(rb"\d{4}-\d\d-\d\d([ T][\d:.+-]+)?")


def hint(job: Job) -> bytes | None:
    """None if the job may take nothing from another."""
    if not (job.request.reuse and REUSE.applies_to(job)):
        return None
    asked = TIME.sub(b"", json.encode(job.request))
    return hashlib.sha256(encode((asked, job.lineage, job.lookups))).digest()


def afresh(job: Job) -> KeepPartials | None:
    """For a job that is to take nothing, and still keep its own runs."""
    return KeepPartials(key, b"") if (key := hint(job)) else None


class Keeping:
    def __init__(self, config: Config, me: str) -> None:
        self._me, self._background = me, Background()
        self._kept: LRUCache[bytes, bytes] = LRUCache(BUDGET, lambda data: len(data) + 200)
        self._keepers: LRUCache[bytes, str] = LRUCache(HINTS)
        tls = node_context(config.certificates, server=False)
        self._peers = {m.name: Channel(m.address, tls) for m in config.coordinators if m.name != me}
        self.handlers: Handlers = {
            KeepPartials: lambda _, order: self._keep(order),
            HasKept: lambda _, news: self._keepers.update({news.hint: news.keeper}),
            GetKept: lambda _, wanted: self._kept.get(wanted.hint, b""),
        }

    async def for_job(self, job: Job) -> KeepPartials | None:
        """What the job may take, which may be nothing, and where it is to keep its own."""
        if (key := hint(job)) is None:
            return None
        data = b""
        if peer := self._peers.get(self._keepers.get(key, "")):
            with suppress(Unavailable):
                data = await peer.call(GetKept(key), bytes, PEER_SECONDS)
        return KeepPartials(key, data or self._kept.get(key, b""))

    def forget_all(self) -> None:
        self._kept.clear()

    def _keep(self, order: KeepPartials) -> None:
        async def tell(peer: Channel) -> None:
            with suppress(Unavailable):
                await peer.call(HasKept(order.hint, self._me), type(None), PEER_SECONDS)

        self._kept[order.hint], self._keepers[order.hint] = order.data, self._me
        for peer in self._peers.values():
            self._background.start(tell(peer))
