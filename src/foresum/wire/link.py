"""A two-way stream of typed messages over TCP or TLS.

A frame is a header (the lengths of the name and body, and a call number), the name of the
message's class, and its MessagePack body. Either end may `send` a message or `call` with it.
The receiver decodes only classes that it has a handler for. A handler's result, awaited if it
must be, is the reply to a call, and a `foresum.Error` that it raises is raised in the caller.

Each end opens with a greeting: a `Ping` that states its protocol. A link whose first frame is
anything else is closed, with nothing acted on. Neither end waits for the other's greeting before
it sends, so greetings cost no round trip. Without TLS, each end also closes a link whose other end
is another account's.
"""

import asyncio
import inspect
import logging
import socket
import ssl
import struct
import sys
import time
from collections.abc import Awaitable, Callable, Mapping
from functools import lru_cache
from itertools import count
from typing import Any, TypeVar, cast

from msgspec import Struct

from foresum.model.codec import decode, encode
from foresum.model.errors import Error, Unavailable, rebuild
from foresum.system import Background
from foresum.wire.accepting import accept
from foresum.wire.accounts import is_ours

T = TypeVar("T")
Handlers = Mapping[type, Callable[["Link", Any], Any]]

PROTOCOL = 2
"""Raise it in each release whose nodes cannot work with those of the release before."""
HEADER = struct.Struct("<BII")
REPLY, FAILURE = b"=", b"!"
DEAD_AFTER = 10
"""The seconds without an answer from the other machine after which a link closes."""
log = logging.getLogger(__name__)


class Ping(Struct, frozen=True):
    """Every link answers this, as long as its event loop turns."""

    protocol: int = 1
    """Read only in a greeting. The first release sent none."""


class Link(asyncio.Protocol):
    def __init__(self, handlers: Handlers, *, is_dialled: bool = False) -> None:
        self._is_dialled = is_dialled
        handlers = {Ping: lambda link, ping: None, **handlers}
        self._handlers = {k.__name__.encode(): (k, handle) for k, handle in handlers.items()}
        self._calls: dict[int, tuple[Any, asyncio.Future[Any]]] = {}
        self._numbers = count(1)
        self._serving = Background()
        self._gathered: list[bytes] = []
        self._pieces: list[bytes] = []
        self._lacking = HEADER.size
        self._is_greeted = False
        self._why_closed = "the link closed"
        self.closed: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def send(self, message: object) -> None:
        """Send without waiting. On a closed link the message is lost."""
        self._write(type(message).__name__.encode(), 0, message)

    def gather(self, message: object) -> None:
        """Send with the next write."""
        self._gathered += _frame(type(message).__name__.encode(), 0, message)

    def flush(self) -> None:
        frames, self._gathered = self._gathered, []
        if frames and not self._transport.is_closing():
            self._transport.writelines(frames)

    async def call(self, message: object, reply: type[T], timeout: float | None = None) -> T:
        """Raises `Unavailable` if the link closes or time runs out; it may still take effect."""
        try:
            async with asyncio.timeout(timeout):
                return await self.begin_call(message, reply)
        except TimeoutError:
            raise Unavailable(f"no reply to {type(message).__name__} in {timeout} s") from None

    def begin_call(self, message: object, reply: type[T]) -> "asyncio.Future[T]":
        """Send a call before returning, without waiting for its reply."""
        number, future = next(self._numbers), asyncio.get_running_loop().create_future()
        if self.closed.done():
            future.set_exception(Unavailable(self._why_closed))
            return future
        self._write(type(message).__name__.encode(), number, message)
        self._calls[number] = reply, future
        future.add_done_callback(lambda _: self._calls.pop(number))
        return future

    @property
    def awaits_reply(self) -> bool:
        return bool(self._calls)

    @property
    def unsent(self) -> int:
        """The bytes that have been written, and wait for the other end to take them."""
        return 0 if self.closed.done() else self._transport.get_write_buffer_size()

    def close(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if sys.platform == "linux":  # else a link that was cut, and not closed, lasts 15 minutes
            sock = transport.get_extra_info("socket")
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, DEAD_AFTER // 2)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_AFTER * 1000)
        if transport.get_extra_info("sslcontext") or is_ours(
            transport, is_dialled=self._is_dialled
        ):
            self.send(Ping(PROTOCOL))
        else:
            self._refuse("is not run by this account, so the two need certificates")

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.closed.done():
            self.closed.set_result(None)
        for _, future in self._calls.values():
            if not future.done():
                future.set_exception(Unavailable(self._why_closed))

    def data_received(self, data: bytes) -> None:
        self._pieces.append(data)
        self._lacking -= len(data)
        if self._lacking > 0:
            return
        rest = memoryview(b"".join(self._pieces))
        while True:
            end = HEADER.size
            if len(rest) >= end:
                name_size, body_size, number = HEADER.unpack_from(rest)
                body = end + name_size
                end = body + body_size
            if len(rest) < end:
                break
            name = bytes(rest[HEADER.size : body])
            if self._is_greeted:
                self._receive(name, number, rest[body:end])
            elif self._transport.is_closing() or not self._take_greeting(name, rest[body:end]):
                return
            rest = rest[end:]
        self._pieces, self._lacking = [bytes(rest)] if rest else [], end - len(rest)

    def _write(self, name: bytes, number: int, message: object) -> None:
        self._gathered += _frame(name, number, message)
        self.flush()

    def _take_greeting(self, name: bytes, body: memoryview) -> bool:
        theirs = (decode(body, Ping) if name == b"Ping" else Ping()).protocol
        self._is_greeted = theirs == PROTOCOL
        if not self._is_greeted:
            self._refuse(
                f"speaks protocol {theirs}, and this one {PROTOCOL}: "
                "run the same release of Foresum on every node"
            )
        return self._is_greeted

    def _refuse(self, fault: str) -> None:
        host = (self._transport.get_extra_info("peername") or ("an unknown address",))[0]
        self._why_closed = f"the node at {host} {fault}"
        _log_once_a_minute(self._why_closed, int(time.monotonic() // 60))
        self.close()

    def _receive(self, name: bytes, number: int, body: memoryview) -> None:
        if name in (REPLY, FAILURE):
            reply, future = self._calls.get(number, (None, None))
            if future is None or future.done():
                return
            if name == REPLY:
                future.set_result(decode(body, cast(Any, reply)))
            else:
                future.set_exception(rebuild(*decode(body, tuple[str, str])))
            return
        kind, handle = self._handlers[name]
        try:
            result = handle(self, decode(body, kind))
        except Exception as error:
            self._fail(number, error)
            return
        if inspect.isawaitable(result):
            self._serving.start(self._serve(number, result))
        elif number:
            self._write(REPLY, number, result)

    async def _serve(self, number: int, result: Awaitable[object]) -> None:
        try:
            reply = await result
            if number:
                self._write(REPLY, number, reply)
        except Exception as error:
            self._fail(number, error)

    def _fail(self, number: int, error: Exception) -> None:
        if not (number and isinstance(error, Error)):
            log.error("a handler failed", exc_info=error)
        if number:
            self._write(FAILURE, number, (type(error).__name__, str(error)))
        else:
            self.close()  # the sender must not go on as if its message had been taken


@lru_cache(maxsize=4096)
def _log_once_a_minute(refusal: str, minute: int) -> None:
    """A node that is refused dials again every second."""
    log.error("refused a link: %s", refusal)


def _frame(name: bytes, number: int, message: object) -> tuple[bytes, bytes]:
    body = encode(message)
    return HEADER.pack(len(name), len(body), number) + name, body


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


async def listen(address: str, handlers: Handlers, tls: ssl.SSLContext | None) -> asyncio.Server:
    return await accept(lambda: Link(handlers), *_split(address), tls)


async def dial(
    address: str, handlers: Handlers, tls: ssl.SSLContext | None, timeout: float = 5.0
) -> Link:
    loop = asyncio.get_running_loop()
    try:
        async with asyncio.timeout(timeout):
            _, link = await loop.create_connection(
                lambda: Link(handlers, is_dialled=True), *_split(address), ssl=tls
            )
    except OSError as error:
        raise Unavailable(f"cannot reach {address}: {error or 'timed out'}") from error
    return link
