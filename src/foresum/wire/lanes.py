"""The messages of a link that cannot go at once, and their way across it.

A lane keeps its messages in order. A small one waits for standing credit. A large one crosses like
this, with several pieces under way at a time:

    sender                                        receiver
    OFFER its class and size        ──▶           waits for room for all of it
                                    ◀── GRANT     for each piece that fits its inward window
    PIECE, when it fits the outward window  ──▶
                                    ◀── RECEIPT   which frees both windows
"""

import asyncio
import struct
from collections import Counter, deque
from dataclasses import dataclass
from math import inf
from typing import Protocol

from foresum.wire.allowance import Hold, rank_of
from foresum.wire.flow import PIECE, Allowances

OFFER, GRANT, PART, RECEIPT = b"?", b">", b".", b"<"
"""The names of those frames. Each has its lane as its number."""
OFFERED = struct.Struct("<II")
"""The size of the body, and the call's number. The name of the class follows."""


@dataclass(slots=True, eq=False)
class Parcel:
    name: bytes
    number: int
    body: bytes
    hold: Hold | None = None
    """What accounts for its memory, until it has left."""
    series: str = ""


class Carrier(Protocol):
    """What a lane needs of its link."""

    allowances: Allowances
    credit: int
    share: int

    def emit(self, name: bytes, number: int, body: bytes | memoryview = b"") -> None: ...
    def emit_whole(self, parcel: Parcel) -> None: ...
    def piece_cost(self) -> int: ...
    def deliver(self, name: bytes, number: int, body: memoryview, hold: Hold | None) -> None: ...
    def lane_emptied(self, lane: int) -> None: ...


class _Lane:
    def __init__(self, carrier: Carrier, lane: int) -> None:
        self._carrier, self._lane, self._now = carrier, lane, asyncio.get_running_loop().time
        self._pieces: deque[Hold] = deque()
        """The window of each piece that is asked for or under way, oldest first."""
        self._moved = self._rank = 0.0
        self._cost = PIECE

    def _begin(self, size: int) -> None:
        self._moved, self._rank, self._cost = self._now(), rank_of(size), self._carrier.piece_cost()

    def close(self) -> None:
        for hold in self._pieces:
            hold.then = None
        while self._pieces:
            self._pieces.popleft().release()


class Outgoing(_Lane):
    def __init__(self, carrier: Carrier, lane: int) -> None:
        super().__init__(carrier, lane)
        self.queue: deque[Parcel] = deque()
        self.size = 0
        self.series = Counter[str]()
        """How many parcels of each are in the queue."""
        self._rest: memoryview | None = None
        """Of the first parcel, once that is offered."""

    def stuck_since(self) -> float:
        return inf if self._pieces and self._pieces[0].then else self._moved

    def add(self, parcel: Parcel) -> None:
        if not self.queue:
            self._moved = self._now()
        self.queue.append(parcel)
        self.size += len(parcel.body)
        self.series[parcel.series] += 1
        self.advance()

    def withdraw(self, number: int) -> None:
        """Drop that call or reply, unless it is on offer."""
        parcel = next((parcel for parcel in self.queue if parcel.number == number), None)
        if parcel and (self._rest is None or parcel is not self.queue[0]):
            self._remove(parcel)
            self.advance()

    def advance(self) -> None:
        carrier = self._carrier
        while self.queue and self._rest is None:
            parcel = self.queue[0]
            if (size := len(parcel.body)) > carrier.share:
                self._rest = memoryview(parcel.body)
                self._begin(size)
                carrier.emit(OFFER, self._lane, OFFERED.pack(size, parcel.number) + parcel.name)
            elif carrier.credit > 0:
                self._moved = self._now()
                carrier.emit_whole(parcel)
                self._remove(parcel)
            else:
                break

    def take_grant(self) -> None:
        window = self._carrier.allowances.outward
        self._pieces.append(Hold(window, self._cost, self.stuck_since, then=self._send_piece))
        window.request(self._pieces[-1], self._rank)

    def take_receipt(self) -> None:
        self._moved = self._now()
        self._pieces.popleft().release()

    def close(self) -> None:
        super().close()
        while self.queue:
            self._remove(self.queue[0])

    def _send_piece(self, _: Hold) -> None:
        assert self._rest is not None
        piece, self._rest, self._moved = self._rest[:PIECE], self._rest[PIECE:], self._now()
        self._carrier.emit(PART, self._lane, piece)
        if not self._rest:
            self._rest = None
            self._remove(self.queue[0])
            self.advance()

    def _remove(self, parcel: Parcel) -> None:
        self.queue.remove(parcel)
        self.size -= len(parcel.body)
        self.series[parcel.series] -= 1
        if not self.series[parcel.series]:
            del self.series[parcel.series]
        if parcel.hold:
            parcel.hold.release()
        if not self.queue:
            self._carrier.lane_emptied(self._lane)


class Incoming(_Lane):
    def __init__(self, carrier: Carrier, lane: int) -> None:
        super().__init__(carrier, lane)
        self.lacking = self._unasked = self._number = 0
        self._name, self._body = b"", bytearray()
        self._room: Hold | None = None

    def take_offer(self, offer: memoryview) -> None:
        self.lacking, self._number = OFFERED.unpack_from(offer)
        self._unasked, self._name = self.lacking, bytes(offer[OFFERED.size :])
        self._begin(self.lacking)
        room = self._carrier.allowances.arrivals[self._name]
        self._room = Hold(room, self.lacking, self._stuck_since, then=lambda _: self._ask())
        room.request(self._room, self._rank)

    def take_piece(self, piece: memoryview) -> None:
        self._body += piece
        self.lacking, self._moved = self.lacking - len(piece), self._now()
        self._carrier.emit(RECEIPT, self._lane)
        window = self._pieces.popleft()
        self._ask()
        window.release()
        if not self.lacking:
            body, room, self._body, self._room = self._body, self._room, bytearray(), None
            self._carrier.deliver(self._name, self._number, memoryview(body).toreadonly(), room)

    def close(self) -> None:
        super().close()
        self.lacking, self._body = 0, bytearray()
        if self._room:
            self._room.release()

    def _stuck_since(self) -> float:
        return self._moved if self._pieces and not self._pieces[0].then else inf

    def _ask(self) -> None:
        window, most = self._carrier.allowances.inward, self._carrier.allowances.link_window
        while self._unasked > 0 and len(self._pieces) * self._cost < most:
            self._unasked -= PIECE
            self._pieces.append(Hold(window, self._cost, self._stuck_since, then=self._grant))
            window.request(self._pieces[-1], self._rank)

    def _grant(self, hold: Hold) -> None:
        if hold is self._pieces[0]:
            self._moved = self._now()
        self._carrier.emit(GRANT, self._lane)
