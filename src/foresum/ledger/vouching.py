"""Lets one of three members be stopped and started again while another is gone.

No disk can show that it is not an old copy. But a member that stops in good order tells one other
where its log ends, and that one keeps it in memory. If the member returns with the same log, it has
forgotten nothing, and the two are a sound majority.

That word must not outlive the member's next start, after which the same log would be an old one. So
it is given back once, and every start must reach both others unless it has had the word back. With
five members that would be to wait for more than a majority, so they do without.

One that stops in good order hands on the word that it keeps, and that word then goes no further. A
start may pass it on its way, and so asks twice.
"""

import asyncio
import secrets
from collections.abc import Mapping
from contextlib import suppress

from msgspec import Struct

from foresum.ledger.standing import Standing
from foresum.ledger.wal import Position
from foresum.model.errors import Unavailable
from foresum.wire import Channel, Handlers

SECONDS = 1.0


class Farewell(Struct, frozen=True):
    name: str
    log: Position
    ticket: str
    """The receiver's. If it has changed, this has been overtaken by a start."""
    kept: dict[str, Position] = {}
    """The other members' words, which the sender no longer keeps."""


class Starting(Struct, frozen=True):
    """The reply is the positions that the receiver kept for this member: one, or none."""

    name: str


class Vouching:
    def __init__(self, me: str, others: Mapping[str, Channel]) -> None:
        self._me, self._others = me, others if len(others) == 2 else {}
        self._kept: dict[str, Position] = {}
        self._handed: set[str] = set()
        """Those whose words did not come from themselves."""
        self._has_left = False
        self.ticket = secrets.token_hex(8)
        self.log: Position | None = None
        """Where this member's log is known to have ended. It holds until etcd starts."""
        self.handlers: Handlers = {
            Farewell: lambda _, farewell: self._keep(farewell),
            Starting: lambda _, news: self._give_back(news.name),
        }

    async def announce(self) -> set[str]:
        """Before each start. Returns those that may still keep a word of this member's."""
        unheard = await self._ask_back()
        return unheard if self.log else await self._ask_back()

    async def _ask_back(self) -> set[str]:
        calls = (c.call(Starting(self._me), list[Position], SECONDS) for c in self._others.values())
        replies = await asyncio.gather(*calls, return_exceptions=True)
        unheard = set()
        for name, reply in zip(self._others, replies, strict=True):
            if isinstance(reply, BaseException):
                unheard.add(name)
            elif reply:
                self.log = reply[0]
        return set() if self.log else unheard

    async def leave(self, log: Position, everyone: Mapping[str, Standing]) -> None:
        if name := next((n for n in self._others if n in everyone and everyone[n].ticket), None):
            kept = {n: self._kept.pop(n) for n in self._kept.keys() - self._handed - {name}}
            farewell = Farewell(self._me, log, everyone[name].ticket, kept)
            self._has_left = True
            with suppress(Unavailable):
                await self._others[name].call(farewell, type(None), SECONDS)

    def _keep(self, farewell: Farewell) -> None:
        if farewell.ticket == self.ticket:
            self._kept |= farewell.kept | {farewell.name: farewell.log}
            self._handed = self._handed.union(farewell.kept) - {farewell.name}

    def _give_back(self, name: str) -> list[Position]:
        if self._has_left:
            raise Unavailable("it has stopped, and may have handed on the word")
        self.ticket = secrets.token_hex(8)
        return [self._kept.pop(name)] if name in self._kept else []
