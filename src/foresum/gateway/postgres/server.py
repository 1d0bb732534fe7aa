"""Taking connections, and ending their jobs when they go.

A cancel comes on a connection of its own, which any gateway of the coordinator may take. The front
passes it on to the others. A connection's key also names its jobs, so a cancel that comes to
another coordinator still ends those.
"""

import asyncio
import ssl
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial

from foresum.gateway.front import Front
from foresum.gateway.identity import Identities
from foresum.gateway.postgres.connection import Conversation
from foresum.gateway.postgres.handshake import open_connection
from foresum.gateway.postgres.messages import Reader, report, state_of
from foresum.model.config import Limits
from foresum.model.errors import Error
from foresum.model.messages.service import CancelByKey
from foresum.model.messages.transactions import Interrupt
from foresum.system import Background

HANDSHAKE_SECONDS = 30.0


class Postgres:
    """What a gateway's connections share."""

    def __init__(
        self, front: Front, limits: Limits, tls: ssl.SSLContext | None, identities: Identities
    ) -> None:
        self.front, self.limits, self.chores = front, limits, Background(is_vital=False)
        self._tls, self._identities = tls, identities

    def protocol(self) -> asyncio.Protocol:
        return _Watched(Reader(), self._serve, self.chores)

    async def _serve(self, reader: Reader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.IncompleteReadError):
            try:
                async with asyncio.timeout(HANDSHAKE_SECONDS):
                    opening = await open_connection(reader, writer, self._tls, self._identities)
                if isinstance(opening, bytes):
                    await asyncio.shield(self.chores.start(self._interrupt(opening)))
                else:
                    conversation = Conversation(
                        self.front, self.limits, self.chores, reader, writer, opening
                    )
                    end = partial(self._cut_off, writer, conversation.key)
                    with self._identities.watching(opening.identify(), end):
                        await conversation.run()
            except Error as error:
                if not writer.is_closing():
                    writer.write(report("FATAL", state_of(error), str(error)))

    def _cut_off(self, writer: asyncio.StreamWriter, key: bytes) -> None:
        """Its own token could no longer cancel its job."""
        writer.transport.abort()
        self.chores.start(self._cancel(key))

    async def _interrupt(self, key: bytes) -> None:
        if cancel := self.front.cancels.get(key):
            return cancel()
        with suppress(Error):
            if await self.front.ask(Interrupt(key)):
                return None
        return await self._cancel(key)

    async def _cancel(self, key: bytes) -> None:
        with suppress(Error):
            await self.front.ask(CancelByKey(key))


class _Watched(asyncio.StreamReaderProtocol):
    """Its task is cancelled when the client goes, and with it the job that it waits for."""

    def __init__(
        self,
        reader: Reader,
        serve: Callable[[Reader, asyncio.StreamWriter], Awaitable[None]],
        chores: Background,
    ) -> None:
        self._serving: asyncio.Task[None] | None = None

        def begin(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self._serving = self._serving or chores.start(serve(reader, writer))  # type: ignore[arg-type]

        super().__init__(reader, begin)

    def eof_received(self) -> bool:
        super().eof_received()
        return False

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        if self._serving:  # it first takes what has arrived, which may be a whole cancel
            asyncio.get_running_loop().call_soon(self._serving.cancel)
