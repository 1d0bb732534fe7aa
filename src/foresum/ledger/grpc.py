"""As much of gRPC over HTTP/2 as a client of etcd needs: calls that share a connection, and feeds.

No header of a reply is decoded. A call has succeeded if and only if its reply has a message, so
all that is lost is the wording of a refusal. Every failure is `Unavailable`.
"""

import asyncio
import struct
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable
from dataclasses import dataclass, field
from functools import cache
from typing import cast

from foresum.model.errors import Unavailable

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
HEAD, SETTING, NUMBER, PREFIX = map(struct.Struct, (">IBI", ">HI", ">I", ">BI"))
"""A frame's head begins with its length, in three bytes, and its kind."""
DATA, HEADERS, RESET, SETTINGS, PING, GOAWAY, WINDOW = 0, 1, 3, 4, 6, 7, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
INITIAL_WINDOW, CANCEL = 4, 8
FIRST_WINDOW, MOST_FRAME, OUR_WINDOW, LAST_STREAM = 65535, 1 << 14, 1 << 30, 1 << 30

Dial = Callable[[Callable[[], "Connection"]], Awaitable[tuple[asyncio.Transport, "Connection"]]]


@dataclass(eq=False)
class Stream:
    number: int
    unsent: memoryview
    is_feed: bool
    """Our side of a feed stays open, or the other would end it."""
    credit: int = 0
    """What may be sent, beyond the window that every stream starts with."""
    unread: bytearray = field(default_factory=bytearray)
    messages: asyncio.Queue[bytes | str] = field(default_factory=asyncio.Queue)
    """A text comes last, and says why."""

    async def receive(self) -> bytes:
        if isinstance(message := await self.messages.get(), str):
            raise Unavailable(message)
        return message


class Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.is_retired = False
        """It is then given no new stream, and closes after its last."""
        self._streams: dict[int, Stream] = {}
        self._sending: deque[Stream] = deque()
        self._credit = self._stream_credit = FIRST_WINDOW
        self._last, self._taken = -1, 0
        self._unread = bytearray()
        self._frames = [
            PREFACE,
            _frame(SETTINGS, 0, 0, SETTING.pack(INITIAL_WINDOW, OUR_WINDOW)),
            _frame(WINDOW, 0, 0, NUMBER.pack(OUR_WINDOW)),
        ]

    def open(self, path: str, message: bytes, is_feed: bool = False) -> Stream:
        self._last += 2
        body = memoryview(PREFIX.pack(0, len(message)) + message)
        stream = self._streams[self._last] = Stream(self._last, body, is_feed)
        if self.is_retired:
            self._fail("the connection closed")
        self.is_retired |= self._last > LAST_STREAM
        self._frames.append(_frame(HEADERS, END_HEADERS, stream.number, _headers(path)))
        self._sending.append(stream)
        self._flush()
        return stream

    def close(self, stream: Stream, is_answered: bool) -> None:
        """A stream that went unanswered retires the connection, as that may have been cut."""
        del self._streams[stream.number]
        if not is_answered:
            self.is_retired, stream.unsent = True, stream.unsent[:0]
            self._frames.append(_frame(RESET, 0, stream.number, NUMBER.pack(CANCEL)))
            self._flush()
        if self.is_retired and not self._streams:
            self.abort()

    def abort(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(str(exc or "the connection closed"))

    def data_received(self, data: bytes) -> None:
        unread = self._unread
        unread += data
        while len(unread) >= HEAD.size:
            size_and_kind, flags, number = HEAD.unpack_from(unread)
            if len(unread) < (end := HEAD.size + (size_and_kind >> 8)):
                break
            self._take(size_and_kind & 0xFF, flags, number, unread[HEAD.size : end])
            del unread[:end]
        self._flush()

    def _take(self, kind: int, flags: int, number: int, body: bytearray) -> None:
        stream = self._streams.get(number)
        if kind == DATA:
            self._take_data(stream, body)
        elif kind == WINDOW and not number:
            self._credit += NUMBER.unpack(body)[0]
        elif kind == WINDOW and stream:
            stream.credit += NUMBER.unpack(body)[0]
        elif kind == SETTINGS and not flags & ACK:
            settings = dict(SETTING.iter_unpack(body))
            self._stream_credit = settings.get(INITIAL_WINDOW, self._stream_credit)
            self._frames.append(_frame(SETTINGS, ACK, 0, b""))
        elif kind == PING and not flags & ACK:
            self._frames.append(_frame(PING, ACK, 0, body))
        elif kind == GOAWAY:
            self._fail("it ended the connection")
            self.abort()
        if stream and (kind == RESET or (kind in (DATA, HEADERS) and flags & END_STREAM)):
            stream.messages.put_nowait("the ledger refused: it may have no leader, or an alarm")

    def _take_data(self, stream: Stream | None, body: bytearray) -> None:
        self._taken += len(body)
        if self._taken > OUR_WINDOW // 2:
            feeds = [stream.number] if stream and stream.is_feed else []  # which has it to itself
            self._frames += (_frame(WINDOW, 0, n, NUMBER.pack(self._taken)) for n in (0, *feeds))
            self._taken = 0
        if stream:
            unread = stream.unread
            unread += body
            while len(unread) >= PREFIX.size:
                if len(unread) < (end := PREFIX.size + PREFIX.unpack_from(unread)[1]):
                    break
                stream.messages.put_nowait(bytes(unread[PREFIX.size : end]))
                del unread[:end]

    def _flush(self) -> None:
        for _ in range(len(self._sending)):  # in turns, so that a large call holds up no other
            stream = self._sending.popleft()
            room = max(0, min(self._credit, self._stream_credit + stream.credit))
            part, stream.unsent = stream.unsent[:room], stream.unsent[room:]
            self._credit -= len(part)
            stream.credit -= len(part)
            while part:
                body, part = part[:MOST_FRAME], part[MOST_FRAME:]
                flags = 0 if part or stream.unsent or stream.is_feed else END_STREAM
                self._frames.append(_frame(DATA, flags, stream.number, body))
            if stream.unsent:
                self._sending.append(stream)
            if not self._credit:
                break
        frames, self._frames = self._frames, []
        if frames and not self._transport.is_closing():
            self._transport.write(b"".join(frames))

    def _fail(self, why: str) -> None:
        self.is_retired = True
        for stream in self._streams.values():
            stream.messages.put_nowait(f"cannot reach the ledger: {why}")


class Client:
    def __init__(self, dial: Dial) -> None:
        self._dial, self._dialling = dial, asyncio.Lock()
        self._shared: Connection | None = None

    async def call(self, path: str, message: bytes) -> bytes:
        """It is sent once at most. The caller limits the time."""
        async with self._dialling:
            if (connection := self._shared) is None or connection.is_retired:
                connection = self._shared = await self._connect()
        stream, reply = connection.open(path, message), None
        try:
            return (reply := await stream.receive())
        finally:
            connection.close(stream, reply is not None)

    async def feed(self, path: str, message: bytes) -> AsyncGenerator[bytes, None]:
        """Each reply, until it raises. It has a connection of its own, so no call can delay it."""
        connection = await self._connect()
        try:
            stream = connection.open(path, message, is_feed=True)
            while True:
                yield await stream.receive()
        finally:
            connection.abort()

    def close(self) -> None:
        if self._shared:
            self._shared.abort()

    async def _connect(self) -> Connection:
        try:
            return (await self._dial(Connection))[1]
        except OSError as error:
            raise Unavailable(f"cannot reach the ledger: {str(error) or 'timed out'}") from error


def _frame(kind: int, flags: int, stream: int, body: bytes | bytearray | memoryview) -> bytes:
    return HEAD.pack(len(body) << 8 | kind, flags, stream) + body


@cache
def _headers(path: str) -> bytes:
    """As HPACK's plain literals. With `hasleader`, a member that has none refuses at once."""
    headers = {":method": "POST", ":scheme": "http", ":path": path, ":authority": "localhost"}
    headers |= {"content-type": "application/grpc", "te": "trailers", "hasleader": "true"}
    return "".join(f"\0{len(k):c}{k}{len(v):c}{v}" for k, v in headers.items()).encode()
