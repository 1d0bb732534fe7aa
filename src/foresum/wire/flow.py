"""What one process takes in and sends out, over all its links together.

    standing credit   small messages, which go at once     4 MB, divided among the links
    windows           pieces that are on the network       1 MB each way, or 4 on a worker
    arrivals          large messages, until handled        32 MB for each class of message
    replies           those being made, or not yet sent    32 MB for each class of call

A relay's links to the planners are *trunks*. Each carries a whole cell, and has the most standing
credit that any link can have.

None of these grows with the number of peers. A window is a few milliseconds of a network's time,
so that is the longest queue in which a beat or the ledger can find itself, whatever the network's
speed. Classes have separate room because the handler of one may wait for another to arrive.
journal/design/jobs/flow-control.md has the alternatives, and their figures.
"""

import asyncio
from collections import defaultdict
from math import inf
from typing import NamedTuple
from weakref import WeakKeyDictionary

from foresum.wire.allowance import Allowance

STANDING, LEAST_SHARE, MOST_SHARE = 4 << 20, 4 << 10, 256 << 10
FIRST_SHARE = 16 << 10
"""What a link may send before it has heard from the other end."""
PIECE, WINDOW, LOCAL_WINDOW = 128 << 10, 1 << 20, 8 << 20
WORKER_WINDOW = 4 << 20
"""A worker carries no ledger, and shares its core with executors, so its turns are far apart."""
ROOM = 32 << 20
DEAD_AFTER = 10
"""The seconds without an answer from the other machine after which a link closes."""


def share_among(links: int) -> int:
    """A link's standing credit. It is also the largest message that goes whole."""
    return min(max(STANDING // max(links, 1), LEAST_SHARE), MOST_SHARE)


class Carried(NamedTuple):
    """Bytes, since the process began. A local link has both its ends on one address."""

    in_network: int = 0
    out_network: int = 0
    in_local: int = 0
    out_local: int = 0


class Allowances:
    def __init__(self, window: int) -> None:
        self.inward, self.outward = (Allowance(window, 0.05, 0.25) for _ in range(2))
        self.link_window = window // 2
        """No sender gets more, as it may be slow to use it. TLS keeps a buffer of this size."""
        self.arrivals = defaultdict[bytes, Allowance](lambda: Allowance(ROOM, 0.5, 1.0))
        self.replies = defaultdict[bytes, Allowance](lambda: Allowance(ROOM, 1.0, DEAD_AFTER))
        self.received = self.sent = 0
        self.last_reply: dict[bytes, int] = {}
        """For each class of call, the size of the newest reply that had to wait."""

    def widen(self, window: int) -> None:
        """For more links at once."""
        self.inward.size = self.outward.size = window


class Flow:
    def __init__(self) -> None:
        self.links = 0
        self.network, self.local = Allowances(WINDOW), Allowances(LOCAL_WINDOW)
        """Links within the machine crowd nothing out, and do not wait for the network."""
        self.redials_paid = -inf
        """The time up to which the budget for redials is spent."""

    @property
    def carried(self) -> Carried:
        network, local = self.network, self.local
        return Carried(network.received, network.sent, local.received, local.sent)


_flows: WeakKeyDictionary[asyncio.AbstractEventLoop, Flow] = WeakKeyDictionary()


def this_flow() -> Flow:
    loop = asyncio.get_running_loop()
    return _flows.get(loop) or _flows.setdefault(loop, Flow())
