"""A gateway's way to its coordinator's front process, and to the blobs on their common disk.

An ask lasts while the front answers. If that is paused, its gateways fall silent too, which is what
sends clients elsewhere. If it is only slow, queries take a `detour`.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from inspect import isawaitable
from itertools import count
from pathlib import Path
from typing import Any, Protocol, TypeVar, cast

from foresum.blobs import BlobReader
from foresum.blobs.versions import Versions
from foresum.gateway.listings import ListingTurns
from foresum.gateway.pages import Pages
from foresum.model.errors import NotFound, Unavailable, Unwanted
from foresum.model.messages import service
from foresum.model.messages.control import GetBlob
from foresum.model.messages.service import Ask, IsWaiting, RunRecount, UploadTable, reply_of
from foresum.model.messages.transactions import Interrupt, StillHeld
from foresum.model.sql.statements import opens_a_write
from foresum.wire import WHILE_ALIVE, Handlers

R = TypeVar("R")

READS = (
    service.DescribeQuery,
    service.Translate,
    service.Evaluate,
    service.ListColumns,
    service.GetJob,
    service.NextSnapshot,
    service.GetSnapshot,
    service.CheckBlob,
    service.GetTableVersion,
)


class Line(Protocol):
    async def call(self, message: object, reply: type[R], timeout: float) -> R: ...


class Shortcircuit:
    """A line to handlers in this process. They are given `back` in place of a link."""

    def __init__(self, handlers: Handlers, back: "Shortcircuit | None" = None) -> None:
        self._handlers, self._back = handlers, back

    async def call(self, message: object, reply: type[R], timeout: float) -> R:
        result = self._handlers[type(message)](cast(Any, self._back), message)
        return cast(R, await result if isawaitable(result) else result)


class Tickets:
    """The writes that are under way, each with the means to tell if its client still waits."""

    def __init__(self) -> None:
        self._open: dict[int, Callable[[], bool]] = {}
        self._numbers = count()
        self.cancels: dict[bytes, Callable[[], None]] = {}
        """By each Postgres connection's key, what tells it that its client no longer waits."""
        self.holders: dict[str, Callable[[list[str]], Iterable[str]]] = {}
        """By each one's label, what tells which of its jobs it still needs."""
        self.handlers: Handlers = {
            IsWaiting: lambda _, asked: self._is_waiting(asked.ticket),
            Interrupt: lambda _, asked: self._interrupt(asked.key),
            StillHeld: lambda _, asked: self._still_held(asked.jobs),
        }

    @contextmanager
    def issue(self, is_waiting: Callable[[], bool]) -> Iterator[int]:
        if not is_waiting():
            raise Unwanted("the caller has hung up")
        self._open[ticket := next(self._numbers)] = is_waiting
        try:
            yield ticket
        finally:
            del self._open[ticket]

    def _interrupt(self, key: bytes) -> bool:
        if cancel := self.cancels.get(key):
            cancel()
        return cancel is not None

    def _still_held(self, jobs: list[str]) -> list[str]:
        own, length = defaultdict[str, list[str]](list), len(service.label_of(b""))
        for job in jobs:
            own[job[:length]].append(job)
        return [job for x in own.keys() & self.holders.keys() for job in self.holders[x](own[x])]

    def _is_waiting(self, ticket: int) -> bool:
        return ticket in self._open and self._open[ticket]()


class Front:
    def __init__(self, quick: Line, bulk: Line, tickets: Tickets, blobs: Path) -> None:
        """Large messages take the `bulk` line, so that no submit queues behind one."""
        self._quick, self._bulk, self._disk = quick, bulk, BlobReader(blobs)
        self.ticket, self.versions = tickets.issue, Versions(self.blob)
        self.handlers, self.cancels = tickets.handlers, tickets.cancels
        self.holders, self.pages, self.listings = tickets.holders, Pages(self.blob), ListingTurns()
        self.detour: Line | None = None

    async def ask(self, ask: Ask[R]) -> R:
        if self.detour and _may_detour(ask):
            with suppress(Unavailable):
                return cast(R, await self.detour.call(ask, reply_of(type(ask)), WHILE_ALIVE))
        line = self._bulk if isinstance(ask, UploadTable | RunRecount) else self._quick
        return cast(R, await line.call(ask, reply_of(type(ask)), WHILE_ALIVE))

    async def blob(self, id: str) -> bytes:
        """Only for an id that the front has given, or has checked, for this caller."""
        with suppress(NotFound, OSError):
            return await asyncio.to_thread(self._disk.read, id)
        return await self._bulk.call(GetBlob(id), bytes, WHILE_ALIVE)


def _may_detour(ask: Ask[Any]) -> bool:
    """These asks are safe to repeat, and mean the same on any coordinator."""
    ask = ask.submit if isinstance(ask, service.RunJob) else ask
    if isinstance(ask, service.Submit):
        return not opens_a_write(ask.request.sql)
    return isinstance(ask, (*READS, service.CancelByKey))
