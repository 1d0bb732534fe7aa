"""A two-way stream of typed messages over TCP or TLS.

A message goes as the name of its class and a MessagePack body. Either end may `send` a message or
`call` with it. The receiver decodes only classes that it has a handler for. A handler's result,
awaited if it must be, is the reply to a call, and a `foresum.Error` that it raises is raised in the
caller. Sends and calls arrive in order. Replies, pings, beats and a series may pass them.

The receiver decides when a message may come: see `flow.py`. A large one is counted against it until
its handler returns, so a slow handler slows its senders. A call waits for its turn while the
replies to others of its class fill their room. One that its caller gives up on is dropped wherever
it waits, so that an overload is not prolonged by work that nobody wants. A handler that
has begun runs to its end, as a write must, unless its message's class `is_cancellable`.
"""

import asyncio
import inspect
import logging
import ssl
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import Any, TypeVar, cast

from msgspec import Struct

from foresum.model.codec import decode, encode
from foresum.model.errors import Error, Unavailable, facts_of, kind_of, rebuild, sort_shortage
from foresum.system import Background, fair_timeout
from foresum.wire.accepting import accept
from foresum.wire.allowance import Hold, rank_of
from foresum.wire.flow import ROOM, Flow
from foresum.wire.lanes import Parcel
from foresum.wire.stream import LARGE_REPLIES, QUIET, REQUESTS, SMALL, Ping, Stream

T = TypeVar("T")
Handler = Callable[["Link", Any], Any]
Handlers = Mapping[type, Handler]

REPLY, FAILURE, WITHDRAWAL = b"=", b"!", b"x"
TINY = 256
"""A reply of so few bytes, such as a ping's, never waits for credit."""
BULK_AT_ONCE = 8
SLOW_HANDLER = 5.0
"""After so many seconds, one may be waiting for a message that its own is keeping out."""
PING_GAP = 1.0
WHILE_ALIVE = inf
"""The timeout for work that takes as long as its input or its queue demands, and which the other
end limits itself. Such a call fails once that end has missed `MOST_PULSES` in a row."""
PULSE_SECONDS, MOST_PULSES = 15.0, 8
"""Silence is counted in these, so that a pause of this process is not blamed on the other."""
log = logging.getLogger(__name__)


class Inquiry(Struct, frozen=True):
    """The reply is the seconds for which that call's handler has run, or 0 if it is not running."""

    number: int


@dataclass(frozen=True)
class bulk:
    """Marks a handler whose replies can be large. It is run only when there is room for one."""

    handle: Handler

    def __call__(self, link: "Link", message: Any) -> Any:
        return self.handle(link, message)


class CountBytes(Struct, frozen=True):
    """Every link answers this, with all that its process has `Carried`."""


class Link(Stream):
    def __init__(
        self,
        handlers: Handlers,
        *,
        is_dialled: bool = False,
        flow: Flow | None = None,
        quiet: int = QUIET,
    ) -> None:
        super().__init__(is_dialled=is_dialled, flow=flow, quiet=quiet)
        handlers = {Ping: lambda link, ping: None, Inquiry: Link._running_for, **handlers}
        handlers[CountBytes] = lambda link, _: link.flow.carried
        self._handlers = {k.__name__.encode(): (k, handle) for k, handle in handlers.items()}
        self._calls: dict[int, tuple[type, Any, asyncio.Future[Any]]] = {}
        """Each has its message's class, and that of its reply."""
        self._last_number = 0
        self._serving = Background(is_vital=False)
        self._turns: dict[int, tuple[Hold, Hold | None]] = {}
        """Of each call that waits to be served: room for its reply, and its own."""
        self._wanted: dict[int, float] = {}
        """When each call's handler began, unless that has ended or the call is withdrawn."""
        self._cancellable: dict[int, asyncio.Task[None]] = {}
        self._lasting: set[asyncio.Future[Any]] = set()
        """The calls that wait `WHILE_ALIVE`."""
        self._pulse: asyncio.TimerHandle | None = None

    def send(self, message: object) -> None:
        """Send without waiting. On a closed link the message is lost."""
        self._request(0, message)
        self.flush()

    def gather(self, message: object) -> None:
        """Send with the next write."""
        self._request(0, message)

    def gather_in(self, series: str, message: object) -> None:
        """As `gather`, but it keeps its order only within its series. A small one passes the
        large messages of others, each of which takes several round trips."""
        name, body = type(message).__name__.encode(), encode(message)
        lanes = [lane for lane in (SMALL, REQUESTS) if series in self._outgoing[lane].series]
        lane = lanes[0] if lanes else REQUESTS if len(body) > self.share else SMALL
        if self._can_go(lane, len(body)):
            self._gather_whole(name, 0, body)
        elif not self.closed.done():
            self._outgoing[lane].add(Parcel(name, 0, body, series=series))

    def beat(self, message: object) -> None:
        """Send a small message now, ahead of any that wait for credit."""
        self._gather_whole(type(message).__name__.encode(), 0, encode(message))
        self.flush()

    async def call(self, message: object, reply: type[T], timeout: float) -> T:
        """Raises `Unavailable` if the link closes or time runs out; it may still take effect."""
        if timeout == WHILE_ALIVE:
            if not (future := self.begin_call(message, reply)).done():
                self._lasting.add(future)
                self._pulse = self._pulse or future.get_loop().call_later(PULSE_SECONDS, self._feel)
            return await future
        try:
            async with asyncio.timeout(timeout):
                return await self.begin_call(message, reply)
        except TimeoutError:
            raise Unavailable(f"no reply to {type(message).__name__} in {timeout} s") from None

    async def call_while_alive(self, message: object, reply: type[T], patience: float) -> T:
        """As `call`, but time spent in queues does not count. It fails if the handler runs for
        `patience`, or if the other end takes that long to say how the call stands."""
        future, number = self.begin_call(message, reply), self._last_number
        try:
            while not (await asyncio.wait([future], timeout=PING_GAP))[0]:
                running = await self.call(Inquiry(number), float, patience)
                if running > patience and not future.done():
                    raise Unavailable(f"no reply to {type(message).__name__} in {patience} s")
            return future.result()
        finally:
            if not future.cancel():
                future.exception()

    def begin_call(self, message: object, reply: type[T]) -> "asyncio.Future[T]":
        """Put a call in line before returning, without waiting for its reply."""
        self._last_number += 1
        number, future = self._last_number, asyncio.get_running_loop().create_future()
        if self.closed.done():
            future.set_exception(Unavailable(self._why_closed))
            return future
        self._request(number, message)
        self.flush_soon()
        self._calls[number] = type(message), reply, future
        future.add_done_callback(partial(self._end_call, number))
        return future

    @property
    def awaits_reply(self) -> bool:
        return bool(self._calls)

    def awaits_reply_besides(self, kind: type) -> bool:
        return any(asked is not kind for asked, _, _ in self._calls.values())

    def connection_lost(self, exc: Exception | None) -> None:
        for turn, _ in self._turns.values():
            turn.then = None
        super().connection_lost(exc)
        if self._pulse:
            self._pulse.cancel()
        for number in [*self._turns, *self._cancellable]:
            self._drop(number)
        for *_, future in self._calls.values():
            if not future.done():
                future.set_exception(Unavailable(self._why_closed))

    def deliver(self, name: bytes, number: int, body: memoryview, hold: Hold | None) -> None:
        if name in (REPLY, FAILURE):
            if hold:
                hold.release()
            self._take_reply(name, number, body)
            return
        if name == WITHDRAWAL:
            self._drop(number)
            return
        if hold:
            hold.stuck_since = _stuck_after(SLOW_HANDLER)
        is_bulk, room = isinstance(self._handlers[name][1], bulk), self.allowances.replies[name]
        if number and (is_bulk or (room.used and room.is_full)):
            expected = max(self.allowances.last_reply.get(name, 0), ROOM // BULK_AT_ONCE)
            size = expected if is_bulk else 1
            serve = partial(self._handle, name, number, body, hold)
            self._turns[number] = Hold(room, size, _stuck_after(0.0), then=serve), hold
            room.request(self._turns[number][0], rank_of(0))
        else:
            self._handle(name, number, body, hold)

    def _request(self, number: int, message: object) -> None:
        name, body = type(message).__name__.encode(), encode(message)
        if self._can_go(REQUESTS, len(body)) or type(message) in (Ping, Inquiry):
            self._gather_whole(name, number, body)
        elif not self.closed.done():
            self._outgoing[REQUESTS].add(Parcel(name, number, body))

    def _end_call(self, number: int, future: "asyncio.Future[Any]") -> None:
        del self._calls[number]
        self._lasting.discard(future)
        if future.cancelled() and not self.closed.done():
            self._outgoing[REQUESTS].withdraw(number)
            self._gather_whole(WITHDRAWAL, number, b"\0")
            self.flush()

    def _feel(self, ping: "asyncio.Future[None] | None" = None, missed: int = 0) -> None:
        """One ping at a time serves all the lasting calls, so a quick one costs no timer."""
        self._pulse = None
        if ping and not ping.done() and missed >= MOST_PULSES:
            ping.cancel()
            why = f"the other node has been silent for {missed * PULSE_SECONDS:g} s"
            for future in self._lasting:
                if not future.done():
                    future.set_exception(Unavailable(why))
        elif self._lasting:
            if ping is None or ping.done():
                ping, missed = self.begin_call(Ping(), type(None)), 0
                ping.add_done_callback(lambda ended: ended.cancelled() or ended.exception())
            loop = asyncio.get_running_loop()
            self._pulse = loop.call_later(PULSE_SECONDS, self._feel, ping, missed + 1)

    def _running_for(self, inquiry: Inquiry) -> float:
        now = asyncio.get_running_loop().time()
        return now - self._wanted.get(inquiry.number, now)

    def _drop(self, number: int) -> None:
        self._wanted.pop(number, None)
        if task := self._cancellable.pop(number, None):
            task.get_loop().call_soon(task.cancel)  # it has begun by then, and so cleans up
        _release(*self._turns.pop(number, ()))
        for lane in (SMALL, LARGE_REPLIES):
            self._outgoing[lane].withdraw(number)

    def _take_reply(self, name: bytes, number: int, body: memoryview) -> None:
        _, reply, future = self._calls.get(number, (None, None, None))
        if future is None or future.done():
            return
        if name == REPLY:
            future.set_result(decode(body, cast(Any, reply)))
        else:
            future.set_exception(rebuild(*decode(body, tuple[str, str, dict[str, Any]])))

    def _handle(
        self,
        name: bytes,
        number: int,
        body: memoryview,
        hold: Hold | None,
        turn: Hold | None = None,
    ) -> None:
        kind, handle = self._handlers[name]
        if turn:
            del self._turns[number]
            turn.stuck_since = _stuck_after(0.0)
        try:
            result = handle(self, decode(body, kind))
            if result is not None and inspect.isawaitable(result):
                self._wanted[number] = asyncio.get_running_loop().time()
                task = self._serving.start(self._serve(name, number, result, hold, turn))
                if number and getattr(kind, "is_cancellable", False):
                    self._cancellable[number] = task
                return
            if number:
                self._reply(name, REPLY, number, result)
        except Exception as error:
            self._fail(name, number, error)
        if hold or turn:
            _release(hold, turn)

    async def _serve(
        self, name: bytes, number: int, result: Awaitable[object], *holds: Hold | None
    ) -> None:
        try:
            reply = await result
            if number and number in self._wanted:
                self._reply(name, REPLY, number, reply)
        except Exception as error:
            self._fail(name, number, error)
        finally:
            self._wanted.pop(number, None)
            self._cancellable.pop(number, None)
            _release(*holds)

    def _reply(self, call: bytes, name: bytes, number: int, reply: object) -> None:
        body = encode(reply)
        if (size := len(body)) <= TINY or self._can_go(SMALL, size):
            self._gather_whole(name, number, body)
            self.flush_soon()
        elif not self.closed.done():
            lane = self._outgoing[LARGE_REPLIES if size > self.share else SMALL]
            room, self.allowances.last_reply[call] = self.allowances.replies[call], size
            hold = room.take(Hold(room, size, lane.stuck_since, self.close))
            lane.add(Parcel(name, number, body, hold))

    def _fail(self, call: bytes, number: int, error: Exception) -> None:
        if not (number and isinstance(error, Error)):
            log.error("a handler failed", exc_info=error)
        if number:
            error = sort_shortage(error)
            text = str(error).encode(errors="backslashreplace").decode()  # it may name any file
            self._reply(call, FAILURE, number, (kind_of(error).__name__, text, facts_of(error)))
        else:
            self.close()  # the sender must not go on as if its message had been taken


def _stuck_after(seconds: float) -> Callable[[], float]:
    then = asyncio.get_running_loop().time() + seconds
    return lambda: then


def _release(*holds: Hold | None) -> None:
    for hold in holds:
        if hold:
            hold.release()


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


async def listen(
    address: str, handlers: Handlers, tls: ssl.SSLContext | None, quiet: int = QUIET
) -> asyncio.Server:
    """`quiet` is as in `probe_after`."""
    return await accept(lambda: Link(handlers, quiet=quiet), *_split(address), tls)


async def dial(
    address: str, handlers: Handlers, tls: ssl.SSLContext | None, timeout: float = 5.0
) -> Link:
    loop = asyncio.get_running_loop()
    try:
        async with fair_timeout(timeout):
            _, link = await loop.create_connection(
                lambda: Link(handlers, is_dialled=True), *_split(address), ssl=tls
            )
    except OSError as error:
        raise Unavailable(f"cannot reach {address}: {error or 'timed out'}") from error
    return link
