"""Has writers take turns at what each would otherwise spoil for the others.

Those of one coordinator wait in line here. Coordinators race until one loses. It then puts a ticket
in the ledger, and while there is any for that name, they all go in the order of their tickets.

A turn only saves work, as each commit still expects all that it read. So a ticket that is no longer
being renewed is passed over. Whoever takes one turn within another must keep to this order:
`to_rewrite`, `to_edit`, and then the keys of the quotas.

    cluster/turns/<id>    its names, and the revision at which it was first written
"""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence, Set
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from typing import NamedTuple
from weakref import WeakValueDictionary

from foresum.ledger import Change, Mirror, Record
from foresum.model.codec import decode, encode
from foresum.model.errors import Unavailable
from foresum.system import Background, wait_for

TICKETS = "cluster/turns/"
RENEW_SECONDS, LAPSE_SECONDS = 1.0, 4.0
IDLE_SECONDS, LOOK_SECONDS = 3.0, 0.1
"""A reservation ends once its holder has done nothing for the first of these."""
Insist = Callable[[], Awaitable[None]]
"""For a writer who has lost a race. The other coordinators then wait for it too."""


def to_rewrite(table: str) -> str:
    """The turn of those who replace some of its rows. INSERTs go on meanwhile."""
    return f"rewrite {table.lower()}"


def to_edit(table: str) -> str:
    """The turn to work out and commit its next version."""
    return f"edit {table.lower()}"


class _Ticket(NamedTuple):
    names: frozenset[str]
    place: int
    seen: float
    """When it was last seen to be written, by this process's clock."""


@dataclass
class _Reservation:
    is_busy: Callable[[], bool]
    granted: asyncio.Future[None]
    used: float = 0.0
    is_released: bool = False


class Turns:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._background = mirror, Background(is_vital=False)
        self._lines = WeakValueDictionary[str, asyncio.Lock]()
        self._tickets: dict[str, _Ticket] = {}
        self._reserved: dict[str, dict[str, _Reservation]] = {}
        """By holder, and then by name."""
        self._changed = asyncio.Event()
        mirror.listeners.append(self._follow)

    @asynccontextmanager
    async def of(
        self,
        names: Collection[str],
        holder: str = "",
        insists: bool = False,
        is_due: Callable[[], bool] = lambda: True,
    ) -> AsyncIterator[Insist]:
        """But for those that `holder` has reserved. One that is no longer due needs no ticket."""
        own = {name for name, each in self._reserved.get(holder, {}).items() if each.granted.done()}
        wanted, has_ticket = frozenset(names) - own, False

        async def insist() -> None:
            nonlocal has_ticket
            if wanted and not has_ticket and is_due():
                has_ticket = True
                await held.enter_async_context(self._ticket(wanted))

        async with AsyncExitStack() as held:
            for name in sorted(wanted):
                await held.enter_async_context(self._lines.setdefault(name, asyncio.Lock()))
            if insists or any(ticket.names & wanted for ticket in self._tickets.values()):
                await insist()
            yield insist

    async def reserve(self, names: Sequence[str], holder: str, is_busy: Callable[[], bool]) -> None:
        """Take each in that order, and keep them past this call, until `release` or idleness."""
        for name in names:
            own = self._reserved.setdefault(holder, {})
            if (reservation := own.get(name)) is None:
                reservation = own[name] = _Reservation(is_busy, asyncio.Future())
                self._background.start(self._keep(name, holder, reservation))
            reservation.used = time.monotonic()
            try:
                await asyncio.shield(reservation.granted)
            except asyncio.CancelledError:
                self.release(holder)
                raise

    def release_unless(self, holder: str, names: Set[str]) -> None:
        """Two who each kept one turn while they waited for the other's would wait for ever."""
        if not names <= self._reserved.get(holder, {}).keys():
            self.release(holder)

    def release(self, holder: str) -> None:
        for reservation in self._reserved.pop(holder, {}).values():
            reservation.is_released = True
            self._wake()

    async def _keep(self, name: str, holder: str, own: _Reservation) -> None:
        try:
            with suppress(Unavailable):  # then its holder does without
                async with self.of([name], insists=True, is_due=lambda: not own.is_released):
                    own.granted.set_result(None)
                    own.used = time.monotonic()
                    while not own.is_released and time.monotonic() < own.used + IDLE_SECONDS:
                        await self._await_change()
                        own.used = time.monotonic() if own.is_busy() else own.used
        finally:
            if not own.granted.done():
                own.granted.set_result(None)
            if not own.is_released:
                del self._reserved[holder][name]
                if not self._reserved[holder]:
                    del self._reserved[holder]

    @asynccontextmanager
    async def _ticket(self, names: frozenset[str]) -> AsyncIterator[None]:
        key, ended = TICKETS + secrets.token_hex(8), asyncio.Event()
        self._background.start(self._renew(key, ended))
        try:
            await self._commit(Change({}, {key: encode((names, 0))}))
            while key in self._tickets and (ahead := self._ahead_of(key)):
                lapsed = time.monotonic() - LAPSE_SECONDS
                if gone := tuple(each for each in ahead if self._tickets[each].seen < lapsed):
                    await self._commit(Change({}, {}, gone))
                else:
                    await self._await_change()
            yield
        finally:
            ended.set()

    def _ahead_of(self, key: str) -> list[str]:
        own, tickets = self._tickets[key], self._tickets.items()
        return [k for k, t in tickets if t.names & own.names and (t.place, k) < (own.place, key)]

    async def _renew(self, key: str, ended: asyncio.Event) -> None:
        while not ended.is_set():
            with suppress(TimeoutError):
                await wait_for(ended.wait(), RENEW_SECONDS)
            if not ended.is_set() and (ticket := self._tickets.get(key)):
                expect = {key: self._mirror.records[key].revision}
                with suppress(Unavailable):
                    await self._commit(Change(expect, {key: encode(ticket[:2])}))
        with suppress(Unavailable):
            await self._commit(Change({}, {}, (key,)))

    async def _commit(self, change: Change) -> None:
        try:
            await wait_for(self._mirror.commit(change), LAPSE_SECONDS)
        except TimeoutError:
            raise Unavailable("the ledger is not taking writes") from None

    async def _await_change(self) -> None:
        with suppress(TimeoutError):
            await wait_for(self._changed.wait(), LOOK_SECONDS)

    def _wake(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for key in (key for key in changes if key.startswith(TICKETS)):
            self._tickets.pop(key, None)
            if record := changes[key]:
                names, place = decode(record.value, tuple[frozenset[str], int])
                self._tickets[key] = _Ticket(names, place or record.revision, time.monotonic())
            self._wake()
