"""One client's conversation, in simple queries or in the extended protocol's steps.

A statement is parsed, bound to parameters as a portal, and executed. After an error, messages are
passed over until the next `Sync`. Most clients describe a portal just before they execute it. That
description is put off until the next message, so that the answer can give it, and the query is
compiled only once.

A cancel comes on a connection of its own, which any gateway of the coordinator may take. So a
connection's key also names its jobs, and the front cancels those.
"""

import asyncio
import logging
import secrets
import ssl
import struct
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa

from foresum.gateway.front import Front
from foresum.gateway.http.arrivals import Arrivals
from foresum.gateway.identity import Identities
from foresum.gateway.postgres import types
from foresum.gateway.postgres.handshake import Opening, open_connection
from foresum.gateway.postgres.messages import (
    VIOLATION,
    Fields,
    Heading,
    SqlError,
    formats_for,
    message,
    read_message,
    report,
    row_description,
    state_of,
)
from foresum.gateway.postgres.rows import data_rows
from foresum.gateway.postgres.settings import SessionSettings
from foresum.gateway.postgres.statements import StatementRunner, is_query
from foresum.gateway.queries import STALL_SECONDS, WRITE_BYTES, QuerySession
from foresum.model.config import Limits
from foresum.model.errors import Error
from foresum.model.lexing import Token, statements
from foresum.model.parameters import Parameter, portable
from foresum.model.service import CancelByKey, label_of
from foresum.system import Background

HANDSHAKE_SECONDS = 30.0
MOST_STATEMENTS, MOST_TOKENS, MOST_PORTALS = 1024, 200_000, 32
PIECE_ROWS, THREADED_ROWS, AHEAD = 1 << 16, 2000, 4
LONG_BYTES = 1 << 14
"""So much may have filled the socket, so that its rest came late."""
log = logging.getLogger(__name__)


class Statement(NamedTuple):
    tokens: list[Token]
    oids: list[int]
    """Of its parameters."""
    promised: list[Heading]
    """Its columns, once it has been described."""


@dataclass
class Portal:
    statement: Statement
    params: list[Parameter]
    formats: list[int]
    headings: list[Heading] | None = None
    pieces: AsyncIterator[pa.Table] | None = None
    rest: pa.Table | None = None


class Reader(asyncio.StreamReader):
    """It knows when the oldest of the bytes that it holds reached this machine."""

    _buffer: bytearray
    _transport: asyncio.BaseTransport | None

    def __init__(self, arrivals: Arrivals) -> None:
        super().__init__()
        self._arrivals, self.arrived = arrivals, time.monotonic()

    def feed_data(self, data: Any) -> None:
        if not self._buffer:
            with suppress(OSError):  # it has been closed
                self.arrived = self._arrivals.time_on(self._transport, len(data) >= LONG_BYTES)
        super().feed_data(data)


class Postgres:
    """What a gateway's connections share."""

    def __init__(
        self, front: Front, limits: Limits, tls: ssl.SSLContext | None, identities: Identities
    ) -> None:
        self.front, self.limits, self.chores = front, limits, Background()
        self._tls, self._identities, self._arrivals = tls, identities, Arrivals()

    def protocol(self) -> asyncio.Protocol:
        return _Watched(Reader(self._arrivals), self._serve, self.chores)

    async def _serve(self, reader: Reader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.IncompleteReadError):
            try:
                async with asyncio.timeout(HANDSHAKE_SECONDS):
                    opening = await open_connection(reader, writer, self._tls, self._identities)
                if isinstance(opening, bytes):
                    await asyncio.shield(self.chores.start(self._cancel(opening)))
                else:
                    conversation = Conversation(self, reader, writer, opening)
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


class Conversation:
    def __init__(
        self,
        shared: Postgres,
        reader: Reader,
        writer: asyncio.StreamWriter,
        opening: Opening,
    ) -> None:
        self._reader, self._writer, self._identify = reader, writer, opening.identify
        self._most, self.key = shared.limits.query_bytes, secrets.token_bytes(8)
        self._settings = SessionSettings(opening.settings)
        session = QuerySession(shared.front, self._identify(), lambda: not writer.is_closing())
        self._runner = StatementRunner(session, self._settings, label_of(self.key), shared.chores)
        self._statements: dict[str, Statement] = {}
        self._portals: dict[str, Portal] = {}
        self._undescribed: Portal | None = None
        self._arrived = reader.arrived
        """Of the message in hand."""
        self._unsent: list[bytes | memoryview] = []
        self._steps: dict[bytes, Callable[[Fields], Awaitable[None]]] = {
            b"Q": self._simple_query,
            b"P": self._parse,
            b"B": self._bind,
            b"D": self._describe,
            b"E": self._execute,
            b"C": self._close,
        }

    async def run(self) -> None:
        self._unsent += message(b"R", bytes(4)), message(b"K", self.key)
        await self._ready()
        has_failed = False
        while True:
            letter, fields = await read_message(self._reader, self._most + 1024)
            self._arrived = self._reader.arrived
            if letter == b"X":
                return
            if letter not in (*self._steps, b"S", b"H"):
                raise SqlError(VIOLATION, f"there is no message {letter!r}")
            has_failed = has_failed or not await self._step(letter, fields)
            if letter in b"SQ":
                has_failed = False
                await self._ready()
            elif letter == b"H" or has_failed or len(self._unsent) > 64:
                await self._flush()

    async def _step(self, letter: bytes, fields: Fields) -> bool:
        try:
            if letter != b"E":
                await self._describe_portal()
            if letter in self._steps:
                await self._steps[letter](fields)
        except OSError:
            raise
        except Exception as error:
            if not isinstance(error, Error):
                log.exception("a Postgres message %r failed", letter)
            self._undescribed = None
            self._unsent.append(report("ERROR", state_of(error), str(error)))
            return False
        return True

    async def _ready(self) -> None:
        if not (is_in_transaction := self._runner.is_in_transaction):
            self._portals.clear()
        self._unsent += (message(b"S", *pair) for pair in self._settings.news().items())
        self._unsent.append(message(b"Z", b"T" if is_in_transaction else b"I"))
        await self._flush()

    async def _flush(self) -> None:
        """A client that has stopped reading is dropped, or it would hold its rows here for ever."""
        data, self._unsent = memoryview(b"".join(self._unsent)), []
        for start in range(0, len(data), WRITE_BYTES):
            if self._writer.is_closing():
                raise ConnectionResetError("the client has gone")
            self._writer.write(data[start : start + WRITE_BYTES])
            try:
                async with asyncio.timeout(STALL_SECONDS):
                    await self._writer.drain()
            except TimeoutError:
                self._writer.transport.abort()
                raise

    async def _simple_query(self, fields: Fields) -> None:
        for tokens in statements(fields.text()) or [[]]:
            await self._run(
                Portal(Statement(tokens, [], []), [], []), 0, is_described=is_query(tokens)
            )

    async def _parse(self, fields: Fields) -> None:
        name, (tokens, *others), oids = (
            fields.text(),
            statements(fields.text()) or [[]],
            fields.numbers(4),
        )
        if others:
            raise SqlError("42601", "a prepared statement can have only one command")
        if name and name in self._statements:
            raise SqlError("42P05", f"there is already a prepared statement {name}")
        kept = [len(statement.tokens) for statement in self._statements.values()] if name else []
        if len(kept) >= MOST_STATEMENTS or sum(kept) >= MOST_TOKENS:
            raise SqlError(
                "54000", "this connection keeps too many prepared statements: close some"
            )
        used = max((int(t.text[1:]) for t in tokens if t.kind == "parameter"), default=0)
        if used >= 1 << 16:
            raise SqlError("42P02", f"there can be no parameter ${used}")
        self._statements[name] = Statement(tokens, oids + [0] * (used - len(oids)), [])
        self._unsent.append(message(b"1"))

    async def _bind(self, fields: Fields) -> None:
        name, statement, codes = fields.text(), self._statement(fields.text()), fields.numbers(2)
        values = [fields.value() for _ in range(fields.number(2, signed=False))]
        if len(values) != (wanted := len(statement.oids)):
            raise SqlError(VIOLATION, f"the statement has {wanted} parameters, not {len(values)}")
        if name not in self._portals and len(self._portals) >= MOST_PORTALS:
            raise SqlError("54000", f"a connection may keep {MOST_PORTALS} portals at most")
        params = map(types.parameter, statement.oids, values, formats_for(codes, wanted))
        self._portals[name] = Portal(statement, list(portable(params) or []), fields.numbers(2))
        self._unsent.append(message(b"2"))

    async def _describe(self, fields: Fields) -> None:
        if fields.take(1) == b"P":
            self._undescribed = self._portal(fields.text())
            return
        tokens, oids, promised = self._statement(fields.text())
        if is_query(tokens):
            self._identify()
            examples = list(portable(map(types.example_of, oids)) or [])
            promised[:] = await self._runner.describe(tokens, examples)
        known = [types.TEXT.oid if oid in types.UNKNOWN else oid for oid in oids]
        self._unsent.append(message(b"t", struct.pack(f"!H{len(known)}I", len(known), *known)))
        self._unsent.append(_description(tokens, promised, []))

    async def _describe_portal(self) -> None:
        if portal := self._undescribed:
            self._undescribed, tokens = None, portal.statement.tokens
            if is_query(tokens) and portal.headings is None:
                self._identify()
                portal.headings = await self._runner.describe(tokens, portal.params)
            self._unsent.append(_description(tokens, portal.headings or [], portal.formats))

    async def _execute(self, fields: Fields) -> None:
        portal, most = self._portal(fields.text()), fields.number(4)
        if portal is not self._undescribed:
            await self._describe_portal()
        is_described, self._undescribed = self._undescribed is not None, None
        await self._run(portal, max(most, 0), is_described)

    async def _close(self, fields: Fields) -> None:
        (self._portals if fields.take(1) == b"P" else self._statements).pop(fields.text(), None)
        self._unsent.append(message(b"3"))

    async def _run(self, portal: Portal, most: int, is_described: bool) -> None:
        tokens = portal.statement.tokens
        self._identify()
        if is_query(tokens) and portal.pieces is None:
            headings, pieces, warnings = await self._runner.query(tokens, portal.params)
            told = portal.headings or ([] if is_described else portal.statement.promised)
            if told and [h.oid for h in told] != [h.oid for h in headings]:
                raise SqlError("0A000", "cached plan must not change result type")
            portal.headings, portal.pieces = headings, pieces
            self._unsent += (report("WARNING", "01000", warning) for warning in warnings)
        if is_described:
            self._unsent.append(_description(tokens, portal.headings or [], portal.formats))
        if is_query(tokens):
            count = await self._send_rows(portal, most)
            is_whole = not most or count < most
            self._unsent.append(message(b"C", f"SELECT {count}") if is_whole else message(b"s"))
        elif tag := await self._runner.change(tokens, portal.params, self._arrived):
            self._unsent.append(message(b"C", tag))
        else:
            self._unsent.append(message(b"C", self._command(tokens)) if tokens else message(b"I"))

    def _command(self, tokens: list[Token]) -> str:
        match [token.name for token in tokens]:
            case ["deallocate", *_, "all"] | ["discard", "all"]:
                self._statements.clear()
            case ["deallocate", *_, name]:
                self._statements.pop(name, None)
        return "DEALLOCATE" if tokens[0].name == "deallocate" else self._runner.command(tokens)

    async def _send_rows(self, portal: Portal, most: int) -> int:
        """Several pieces are encoded at once, on threads, while earlier ones are written."""
        assert portal.pieces is not None and portal.headings is not None
        form = portal.headings, formats_for(portal.formats, len(portal.headings))
        count, coming = 0, deque[asyncio.Future[memoryview]]()
        while not most or count < most:
            if not portal.rest:
                portal.rest = await anext(portal.pieces, None)
            if portal.rest is None:
                break
            piece = portal.rest[: min(PIECE_ROWS, most - count if most else PIECE_ROWS)]
            portal.rest, count = portal.rest[len(piece) :], count + len(piece)
            if len(piece) < THREADED_ROWS and not coming:
                self._unsent.append(data_rows(piece, *form))
            else:
                coming.append(asyncio.ensure_future(asyncio.to_thread(data_rows, piece, *form)))
            if len(coming) > AHEAD:
                self._unsent.append(await coming.popleft())
            if sum(map(len, self._unsent)) > WRITE_BYTES:
                await self._flush()
        self._unsent += [await piece for piece in coming]
        return count

    def _statement(self, name: str) -> Statement:
        if name not in self._statements:
            raise SqlError("26000", f"there is no prepared statement {name}")
        return self._statements[name]

    def _portal(self, name: str) -> Portal:
        if name not in self._portals:
            raise SqlError("34000", f"there is no portal {name}")
        return self._portals[name]


def _description(tokens: list[Token], headings: list[Heading], formats: list[int]) -> bytes:
    if not is_query(tokens):
        return message(b"n")
    return row_description(headings, formats_for(formats, len(headings)))
