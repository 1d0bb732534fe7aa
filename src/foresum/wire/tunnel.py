"""A two-way stream of messages through a relay, which outlives that relay.

Each end numbers what it sends, and keeps it until the other end acknowledges it. The end that
opened the tunnel chooses its *route*, which is a link to some relay. When the route changes, both
ends send again all that is unacknowledged. So messages arrive once and in order, or else the tunnel
closes. Only the first few, which say who has opened it, may reach more than one other end.

An end has at most `WINDOW` bytes and one more message on the way, which bounds what a relay holds.
"""

import asyncio
import logging
import random
from collections import deque
from collections.abc import Callable, Mapping
from itertools import islice
from typing import Any

from msgspec import Struct

from foresum.model.codec import decode, encode
from foresum.wire.link import Link

WINDOW = 64 << 10
CLOSED = "x"
LAZY_SECONDS = 0.25
log = logging.getLogger(__name__)


class Parcel(Struct, frozen=True, array_like=True):
    """With no `kind`, a parcel only acknowledges. One of kind `CLOSED` ends its tunnel."""

    peer: str
    """On its way to the relay it names the receiver, and from the relay it names the sender."""
    source: int
    target: int
    """These two are the ends' tokens. The target is 0 until that end has been heard."""
    route: int
    number: int = 0
    received: int = 0
    kind: str = ""
    body: bytes = b""
    is_lazy: bool = False
    """Whether it may wait `LAZY_SECONDS` on each link, to share another's write."""

    def refusal(self) -> "Parcel":
        """The answer of an end that knows no such tunnel."""
        return Parcel(self.peer, self.target, self.source, self.route, kind=CLOSED)


class Post:
    """Sends parcels. All that one turn of the loop has for a link go in one write."""

    def __init__(self) -> None:
        self._links: dict[Link, None] = {}

    def send(self, link: Link, parcel: Parcel) -> None:
        link.gather_in(parcel.peer, parcel)
        if parcel.is_lazy:
            link.flush_within(LAZY_SECONDS)
            return
        if not self._links:
            asyncio.get_running_loop().call_soon(self._flush)
        self._links[link] = None

    def refuse(self, link: Link, parcel: Parcel) -> None:
        if parcel.kind != CLOSED:
            self.send(link, parcel.refusal())

    def _flush(self) -> None:
        links, self._links = self._links, {}
        for link in links:
            link.flush()


class Tunnel:
    """One end. It is used as a `Link` is, but carries no calls."""

    def __init__(
        self, peer: str, handlers: Mapping[type, Callable[[Any, Any], object]], post: Post
    ) -> None:
        self._peer, self._post, self._loop = peer, post, asyncio.get_running_loop()
        self._handlers = {kind.__name__: (kind, handle) for kind, handle in handlers.items()}
        self._token, self._their_token = 1 + random.getrandbits(62), 0
        self.link: Link | None = None
        self._route = 0
        self._kept = deque[tuple[str, bytes, bool]]()
        """The messages that are not acknowledged. The first `_sent` went by the present route."""
        self._acknowledged = self._sent = self._sent_bytes = 0
        self._received = self._unacknowledged_bytes = 0
        self._when_clear: list[Callable[[], object]] = []
        self.closed: asyncio.Future[None] = self._loop.create_future()

    @property
    def is_clear(self) -> bool:
        """Whether another message would leave at once."""
        return self._sent_bytes < WINDOW

    def when_clear(self, callback: Callable[[], object]) -> None:
        self._when_clear.append(callback)
        self._advance()

    def send(self, message: object, *, is_lazy: bool = False) -> None:
        if not self.closed.done():
            self._kept.append((type(message).__name__, encode(message), is_lazy))
            self._advance()

    beat = send

    def close(self) -> None:
        self._emit(0, CLOSED)
        self._end()

    def reroute(self, link: Link) -> None:
        """Only the end that opened the tunnel may call this."""
        self._follow(link, self._route + 1)
        self._advance()
        if not self._sent:
            self._emit()

    def is_for(self, parcel: Parcel) -> bool:
        return self._their_token in (0, parcel.source) and parcel.target in (0, self._token)

    def take(self, link: Link, parcel: Parcel) -> None:
        """Act on a parcel that `is_for` this end."""
        if parcel.route > self._route:
            self._follow(link, parcel.route)
        if parcel.route < self._route or link is not self.link or self.closed.done():
            return
        if parcel.kind == CLOSED:
            self._end()
            return
        self._their_token = parcel.source
        while self._acknowledged < parcel.received:
            self._acknowledged, size = self._acknowledged + 1, len(self._kept.popleft()[1])
            if self._sent:
                self._sent, self._sent_bytes = self._sent - 1, self._sent_bytes - size
        self._unacknowledged_bytes += len(parcel.body)
        if parcel.number == self._received + 1:
            self._received += 1
            self._deliver(parcel)
        self._advance()
        if 2 * self._unacknowledged_bytes >= WINDOW:
            self._emit()

    def _deliver(self, parcel: Parcel) -> None:
        try:
            kind, handle = self._handlers[parcel.kind]
            handle(self, decode(parcel.body, kind))
        except Exception:
            log.exception("a handler failed")
            self.close()  # the sender must not go on as if its message had been taken

    def _follow(self, link: Link, route: int) -> None:
        self.link, self._route, self._sent, self._sent_bytes = link, route, 0, 0

    def _advance(self) -> None:
        for kind, body, is_lazy in islice(self._kept, self._sent, None):
            if not self.is_clear:
                return
            self._sent, self._sent_bytes = self._sent + 1, self._sent_bytes + len(body)
            self._emit(self._acknowledged + self._sent, kind, body, is_lazy)
        while self._when_clear and self.is_clear:
            self._loop.call_soon(self._when_clear.pop())

    def _emit(
        self, number: int = 0, kind: str = "", body: bytes = b"", is_lazy: bool = False
    ) -> None:
        if self.link is not None and not self.closed.done():
            head = self._peer, self._token, self._their_token, self._route
            self._post.send(self.link, Parcel(*head, number, self._received, kind, body, is_lazy))
            self._unacknowledged_bytes = 0

    def _end(self) -> None:
        if not self.closed.done():
            self._kept.clear()
            self.closed.set_result(None)


Line = Link | Tunnel
"""A planner and a worker speak over one or the other."""
