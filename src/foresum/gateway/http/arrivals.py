"""When a request reached this machine, which may be long before this process sees it.

The kernel takes requests while a process is paused, and on Linux it tells how long ago a socket
last received or sent. For a short request that is the answer. A long one fills the socket, and its
rest comes only once the process wakes. So until the process has caught up after a stall, a long
request is taken to be as old as the stall, or as its connection's opening or last reply if later.
The time before the process started is such a stall. A request that is sent without waiting for the
reply to the one before may have been held up behind it, and so takes its date.
"""

import asyncio
import socket
import struct
import sys
import time
from math import inf
from weakref import WeakKeyDictionary

from aiohttp import web
from aiohttp.web_urldispatcher import _default_expect_handler

from foresum.wire.accepting import BACKLOG

ARRIVED = web.RequestKey("arrived", float)
"""As `time.monotonic` gives it."""
TICK, WAKING_SECONDS = 0.1, 2.0
WAKING_TURNS = BACKLOG
"""Of the event loop: enough to accept and read every connection that waited out a stall."""
IDLE_MILLISECONDS = struct.Struct("44xI4xI")
"""Of `tcp_info`: since data was last sent, or the connection made, and since it was received."""


class Arrivals:
    def __init__(self) -> None:
        self._stalled, self._turns_left = -inf, 0
        self._ticked = time.monotonic()
        self._wake(self._ticked)
        self._behind = WeakKeyDictionary[asyncio.Task[None], float]()
        self._tick()

    def time_of(self, request: web.Request) -> float:
        """Call it as soon as the request's head has been read."""
        transport = None if request.method == "GET" else request.transport
        body, expects = request.content, "Expect" in request.headers
        is_long = not body.is_eof() and (expects or body.total_bytes > 0)
        return min(self.time_on(transport, is_long), self._behind.pop(request.task, inf))

    async def prompt(self, request: web.Request) -> None:
        """Dates a request that expects a 100 before that is sent, as it would pass for a reply."""
        request[ARRIVED] = self.time_of(request)
        await _default_expect_handler(request)

    def note_end(self, request: web.Request) -> None:
        """Call it before the reply is whole."""
        if request.protocol._messages:  # which are the connection's next requests
            self._behind[request.task] = request[ARRIVED]

    def time_on(self, transport: asyncio.BaseTransport | None, is_long: bool) -> float:
        """Of what has just been read."""
        self._note_stall(now := time.monotonic())
        earliest = self._stalled if self._is_waking(now) else now
        sock = transport and transport.get_extra_info("socket")
        if sys.platform != "linux" or not sock:
            return earliest
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, IDLE_MILLISECONDS.size)
        sent, received = (now - idle / 1000 for idle in IDLE_MILLISECONDS.unpack(info))
        return min(received, max(earliest, sent)) if is_long and sent <= self._woke else received

    def _is_waking(self, now: float) -> bool:
        return self._turns_left > 0 and now < self._woke + WAKING_SECONDS

    def _tick(self) -> None:
        self._note_stall(time.monotonic())
        asyncio.get_running_loop().call_later(TICK, self._tick)

    def _note_stall(self, now: float) -> None:
        if now > self._ticked + 2 * TICK:
            if not self._is_waking(self._ticked):
                self._stalled = self._ticked
            self._wake(now)
        self._ticked = now

    def _wake(self, now: float) -> None:
        if not self._turns_left:
            asyncio.get_running_loop().call_soon(self._count_turn)
        self._woke, self._turns_left = now, WAKING_TURNS

    def _count_turn(self) -> None:
        self._turns_left -= 1
        if self._turns_left:
            asyncio.get_running_loop().call_soon(self._count_turn)
