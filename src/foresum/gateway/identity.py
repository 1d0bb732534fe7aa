"""Whom a token speaks for, for every protocol alike, and for how long.

The coordinator refuses each call of a revoked token. But a Postgres session or a download may go on
for long without one, so their tokens are asked after every second.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from foresum.gateway import tokens
from foresum.gateway.front import Front
from foresum.gateway.oidc import Provider
from foresum.model.catalog.access import Caller
from foresum.model.catalog.audit import NoteStranger
from foresum.model.config import Config
from foresum.model.errors import Denied, Unavailable
from foresum.model.messages.tokens import WhichRevoked

WATCH_SECONDS = 1.0


class Identities:
    def __init__(self, config: Config, front: Front) -> None:
        self.front = front
        self._key = None if config.certificates is None else tokens.read_key(config.certificates)
        self._provider = config.oidc and Provider(config.oidc)
        self._watched: dict[Callable[[], None], str] = {}

    @property
    def needs_token(self) -> bool:
        return self._key is not None

    async def verify(self, token: str) -> Caller:
        if self._key is None:
            raise Denied("a cluster without certificates has no tokens")
        if self._provider and not tokens.is_own(token):
            return tokens.unexpired(await self._provider.identify(token))
        return tokens.verify(self._key, token)

    async def admit(self, token: str, transport: asyncio.BaseTransport | None) -> Caller:
        """As `verify`, and a refusal goes into the audit log. Strangers choose none of its text."""
        try:
            return await self.verify(token)
        except Denied as error:
            why = "an expired token" if error.has_expired else "a token that is not valid"
            await self.note_stranger(transport, why)
            raise

    async def note_stranger(self, transport: asyncio.BaseTransport | None, why: str) -> None:
        peer = transport and transport.get_extra_info("peername")
        with suppress(Unavailable):
            await self.front.ask(NoteStranger(peer[0] if peer else "", why))

    @contextmanager
    def watching(self, caller: Caller, end: Callable[[], None]) -> Iterator[None]:
        """Calls `end` if the caller's token is revoked meanwhile."""
        if caller.token:
            self._watched[end] = caller.token.id
        try:
            yield
        finally:
            self._watched.pop(end, None)

    @contextmanager
    def streaming(self, caller: Caller, end: Callable[[], None]) -> Iterator[None]:
        """Calls `end` if the caller's token expires meanwhile."""
        left = caller.token.expires - time.time() if caller.token else None
        timer = None if left is None else asyncio.get_running_loop().call_later(left, end)
        try:
            yield
        finally:
            if timer:
                timer.cancel()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(WATCH_SECONDS)
            with suppress(Unavailable):
                ids = list(set(self._watched.values()))
                revoked = await self.front.ask(WhichRevoked(ids)) if ids else []
                for end in [end for end, id in self._watched.items() if id in revoked]:
                    end()
