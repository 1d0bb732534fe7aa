"""The frames of a link, and the credit under which they go.

A frame is a header (the lengths of the name and body, and a number), a name and a body. A name that
is a sign and not a word belongs to the link itself.

Each end opens with a greeting: a `Ping` that states its protocol. A link whose first frame is
anything else is closed, with nothing acted on. Neither end waits for the other's greeting before
it sends, so greetings cost no round trip. Without TLS, each end also closes a link whose other end
is another account's.

A small message goes whole and at once, on standing credit that the receiver tops up when half is
spent. Any other waits in a lane. `flow.py` has the limits.
"""

import asyncio
import logging
import socket
import struct
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from math import inf
from typing import cast

from msgspec import Struct

from foresum.model.codec import decode, encode
from foresum.model.errors import Unavailable
from foresum.wire.accounts import is_ours
from foresum.wire.allowance import Hold
from foresum.wire.flow import DEAD_AFTER, FIRST_SHARE, PIECE, WINDOW, Flow, share_among, this_flow
from foresum.wire.lanes import GRANT, OFFER, PART, RECEIPT, Incoming, Outgoing, Parcel

PROTOCOL = 9
"""Raise it in each release whose nodes cannot work with those of the release before."""
HEADER = struct.Struct("<BII")
CREDIT, LINKS = b"+", struct.Struct("<I")
"""Its number is the bytes that are added, and its body how many links the receiver has."""
OWN_FRAMES = frozenset([OFFER, GRANT, PART, RECEIPT, CREDIT])
REQUESTS, SMALL, LARGE_REPLIES = LANES = range(3)
"""The second is for small replies, and for small messages that may pass the requests."""
MIN_RTT = struct.Struct("=148xI")
"""From Linux's `tcp_info`, in microseconds."""
QUIET = DEAD_AFTER // 2
FAR_BYTES_S = 60e6
"""A window is widened by what this rate puts on a long wire, where it is in no queue."""
log = logging.getLogger(__name__)


class Ping(Struct, frozen=True):
    """Every link answers this, as long as its event loop turns."""

    protocol: int = 1
    """Read only in a greeting. The first release sent none."""


class Stream(asyncio.Protocol):
    def __init__(
        self, *, is_dialled: bool = False, flow: Flow | None = None, quiet: int = QUIET
    ) -> None:
        self._is_dialled, self.flow, self._quiet = is_dialled, flow or this_flow(), quiet
        self.allowances = self.flow.network
        self.credit = self.share = self._their_credit = FIRST_SHARE
        self._low_credit, self._is_trunk = 0, False
        self.their_links = 1
        """How many the other end has, as far as is known."""
        self._outgoing = [Outgoing(self, lane) for lane in LANES]
        self._incoming = [Incoming(self, lane) for lane in LANES]
        self._when_clear: list[Callable[[], object]] = []
        self._gathered: list[bytes | memoryview] = []
        self._unread: list[bytes] = []
        self._lacking = HEADER.size
        self._is_greeted = self._is_reading = self._owes_flush = self._has_written = False
        self._flush_by, self.heard_at = inf, -inf
        """The second is when bytes last came, by the loop's clock."""
        self._why_closed = "the link closed"
        self.closed: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    @property
    def is_clear(self) -> bool:
        """Whether all that was sent has left. If not, hold or merge what else there is to send."""
        return not self._outgoing[REQUESTS].queue

    def when_clear(self, callback: Callable[[], object]) -> None:
        """Call it once, in a later turn of the loop, when all has left or the link has closed."""
        self._when_clear.append(callback)
        if self.is_clear:
            self.lane_emptied(REQUESTS)

    @property
    def unsent(self) -> int:
        """The bytes that wait for the other end to take them."""
        if self.closed.done():
            return 0
        return self._transport.get_write_buffer_size() + sum(lane.size for lane in self._outgoing)

    @property
    def incoming(self) -> int:
        """The bytes that the other end has offered, and this one has yet to take."""
        return sum(lane.lacking for lane in self._incoming)

    def make_trunk(self) -> None:
        """The other end speaks for many, so it gets the most credit, however many links this
        process has. Only a number of links that the configuration bounds may be trunks."""
        self._is_trunk = True
        self._top_up()

    def probe_after(self, quiet: int = QUIET) -> None:
        """The kernel looks for the other machine whenever that has been quiet for so many seconds,
        which takes two packets. Bytes that are not acknowledged close the link in any case."""
        if quiet != self._quiet and not self._transport.is_closing():
            self._quiet = quiet
            self._keep_alive()

    def _keep_alive(self) -> None:
        """Else a link that was cut, and not closed, lasts 15 minutes."""
        if sys.platform == "linux" and (sock := self._transport.get_extra_info("socket")):
            gap = 1 if self._quiet < DEAD_AFTER else DEAD_AFTER  # so late a probe is the only one
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, self._quiet)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, gap)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_AFTER * 1000)

    def flush(self) -> None:
        frames, self._gathered, self._owes_flush = self._gathered, [], False
        self._flush_by = inf
        if frames and not self._transport.is_closing():
            self._transport.writelines(frames)
            self.allowances.sent += sum(map(len, frames))

    def flush_soon(self) -> None:
        """The first message in a turn of the loop leaves at once, and the rest in one write."""
        if self._has_written:
            self._owes_flush = True
        else:
            self._has_written = True
            self.closed.get_loop().call_soon(self._end_turn)
            self.flush()

    def flush_within(self, seconds: float) -> None:
        """What has been gathered leaves with the next write, or else after so long."""
        loop = self.closed.get_loop()
        if (due := loop.time() + seconds) < self._flush_by:
            self._flush_by = due
            loop.call_at(due, self._flush_if_due, due)

    def _flush_if_due(self, due: float) -> None:
        if due == self._flush_by:
            self.flush()

    def _end_turn(self) -> None:
        self._has_written = False
        if self._owes_flush:
            self.flush()

    def close(self) -> None:
        self._end_turn()
        self._transport.abort()

    def deliver(self, name: bytes, number: int, body: memoryview, hold: Hold | None) -> None:
        """Act on a message, and release `hold` when its memory is free."""
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.flow.links += 1
        here, there = (transport.get_extra_info(end) for end in ("sockname", "peername"))
        if here and there and here[0] == there[0]:
            self.allowances = self.flow.local
        self._keep_alive()
        try:
            is_known = transport.get_extra_info("sslcontext") or is_ours(
                transport, is_dialled=self._is_dialled
            )
        except Unavailable as error:
            self._refuse(f"must call again, as this one {error}")
            return
        if is_known:
            self._gathered += frame(b"Ping", 0, encode(Ping(PROTOCOL)))
            self._top_up()
        else:
            self._refuse("is not run by this account, so the two need certificates")

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.closed.done():
            self.closed.set_result(None)
        if hasattr(self, "_transport"):  # a failed handshake makes no connection
            self.flow.links -= 1
        for lane in (*self._outgoing, *self._incoming):
            lane.close()

    def data_received(self, data: bytes) -> None:
        self.heard_at = self.closed.get_loop().time()
        self._unread.append(data)
        self._lacking -= len(data)
        self.allowances.received += len(data)
        if self._lacking > 0:
            return
        rest, self._is_reading = memoryview(b"".join(self._unread)), True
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
                self._take_frame(name, number, rest[body:end])
            elif self._transport.is_closing() or not self._take_greeting(name, rest[body:end]):
                return
            rest = rest[end:]
        self._unread, self._lacking = [bytes(rest)] if rest else [], end - len(rest)
        self._is_reading = False
        if self._owes_flush:
            self.flush()

    def emit(self, name: bytes, number: int, body: bytes | memoryview = b"") -> None:
        """Write a frame that needs no credit. Those that one read gives rise to go together."""
        self._gathered += frame(name, number, body)
        self._owes_flush = True
        if not self._is_reading:
            self.flush()

    def emit_whole(self, parcel: Parcel) -> None:
        self.credit -= HEADER.size + len(parcel.name) + len(parcel.body)
        self.emit(parcel.name, parcel.number, parcel.body)

    def piece_cost(self) -> int:
        """How much of a window one piece takes."""
        seconds, sock = 0.0, self._transport.get_extra_info("socket")
        if sys.platform == "linux" and sock:
            with suppress(OSError, struct.error):
                facts = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, MIN_RTT.size)
                seconds = MIN_RTT.unpack(facts)[0] / 1e6
        return int(PIECE * WINDOW / (WINDOW + FAR_BYTES_S * seconds * (seconds < 1)))

    def lane_emptied(self, lane: int) -> None:
        if lane == REQUESTS:
            callbacks, self._when_clear = self._when_clear, []
            for callback in callbacks:
                asyncio.get_running_loop().call_soon(callback)

    def _can_go(self, lane: int, size: int) -> bool:
        return size <= self.share and self.credit > 0 and not self._outgoing[lane].queue

    def _gather_whole(self, name: bytes, number: int, body: bytes) -> None:
        self.credit -= HEADER.size + len(name) + len(body)
        self._gathered += HEADER.pack(len(name), len(body), number) + name, body

    def _take_frame(self, name: bytes, number: int, body: memoryview) -> None:
        if name not in OWN_FRAMES:
            self._their_credit -= HEADER.size + len(name) + len(body)
            if self._their_credit < self._low_credit:
                self._top_up()
            self.deliver(name, number, body, None)
        elif name == PART:
            self._incoming[number].take_piece(body)
        elif name == GRANT:
            self._outgoing[number].take_grant()
        elif name == RECEIPT:
            self._outgoing[number].take_receipt()
        elif name == OFFER:
            self._incoming[number].take_offer(body)
        else:
            self.credit += number
            (self.their_links,) = LINKS.unpack(body)
            self.share = share_among(self.their_links)
            for lane in (SMALL, REQUESTS, LARGE_REPLIES):
                self._outgoing[lane].advance()

    def _top_up(self) -> None:
        share = share_among(links := 1 if self._is_trunk else self.flow.links)
        added, self._low_credit = max(0, share - self._their_credit), share // 2
        self._their_credit += added
        self.emit(CREDIT, added, LINKS.pack(links))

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


@lru_cache(maxsize=4096)
def _log_once_a_minute(refusal: str, minute: int) -> None:
    """A node that is refused dials again every second."""
    log.error("refused a link: %s", refusal)


def frame(name: bytes, number: int, body: bytes | memoryview) -> list[bytes | memoryview]:
    head = HEADER.pack(len(name), len(body), number) + name
    return [head, body] if body else [head]
