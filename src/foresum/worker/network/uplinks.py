"""How a worker reaches each planner: by a link of its own, or by a tunnel through a relay.

Each coordinator says which, for its own planners. The planners take turns at the cell's relays, and
a tunnel goes through the first that answers promptly and reaches its planner. The next is its
standby, and nothing is lost when it moves there.

A change between a link and a tunnel is like leaving and joining again, so it waits until the
planner has no job here. A worker for which no relay works dials the planner itself.
"""

import asyncio
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Protocol

from foresum.model.machine import Hello
from foresum.model.messages.cells import Enrol, Reach, in_turn
from foresum.model.messages.control import Planners
from foresum.model.tuning import CellTuning
from foresum.system import Background, fair_timeout
from foresum.wire import Handlers, Link, Ping, keep
from foresum.wire.tunnel import Line, Parcel, Post, Tunnel

SHUNNED_SECONDS = 10.0
"""A relay that was slow to answer is the last choice for so long."""
STRANDED_SECONDS = 4.0
"""A worker dials a planner itself once it has had no route for so long."""
LINGER_SECONDS = 3.0
"""The link to a former relay outlasts its last use by so long."""
LEAST_PAUSE = 0.05


class Follower(Protocol):
    def follow(self, line: Line, is_retiring: Callable[[], bool] | None = None) -> None:
        """Take orders on a line until it closes. Only a relay's has `is_retiring`, which says
        whether to ask that relay for no more work."""

    def has_jobs_from(self, line: Line) -> bool: ...

    def report_with_next_write(self, line: Line) -> None: ...


@dataclass(eq=False)
class _Relay:
    dialling: asyncio.Task[None] = field(init=False)
    link: Link | None = None
    reach: Reach = field(default_factory=lambda: Reach([], False))
    is_answering: bool = True
    shunned_until: float = -inf
    is_listed: bool = True
    used: float = 0.0


@dataclass(eq=False)
class _Planner:
    address: str
    relays: list[str] | None = None
    dials_at: float = inf
    """When to dial it, if there is no route until then."""
    dialling: asyncio.Task[None] | None = None
    link: Link | None = None
    tunnel: Tunnel | None = None
    via: _Relay | None = None


class Uplinks:
    def __init__(
        self,
        hello: Hello,
        orders: Handlers,
        follower: Follower,
        tuning: CellTuning,
        tls: ssl.SSLContext | None,
    ) -> None:
        self._hello, self._orders, self._follower = hello, orders, follower
        self._tuning, self._tls, self._post = tuning, tls, Post()
        self._planners: dict[str, _Planner] = {}
        self._background = Background()
        self._relays: dict[str, _Relay] = {}
        self._timer: asyncio.TimerHandle | None = None

    def learn(self, news: Planners) -> None:
        is_more = not self._planners.keys() >= set(news.addresses)
        for turn, address in enumerate(news.addresses):
            planner = self._planners.setdefault(address, _Planner(address))
            planner.relays = news.relays and in_turn(news.relays, turn)
            planner.dials_at = min(planner.dials_at, time.monotonic() + STRANDED_SECONDS)
        for relay in self._relays.values() if is_more else ():
            if relay.link:
                relay.link.send(Enrol(self._hello, list(self._planners)))
        for address in news.relays or ():
            if address not in self._relays:
                relay = self._relays[address] = _Relay()
                handlers: Handlers = {
                    **self._orders,
                    Parcel: self._take,
                    Reach: partial(self._note, relay),
                }
                kept = keep(address, handlers, self._tls, partial(self._attend, relay))
                relay.dialling = self._background.start(kept)
        self._review()

    def lose_coordinator(self, news: Planners) -> None:
        """Its planners are probably down, so having no route to them is no fault of the relays."""
        for address in self._planners.keys() & news.addresses:
            self._planners[address].dials_at = inf

    def close(self) -> None:
        tasks = [planner.dialling for planner in self._planners.values()]
        tasks += [relay.dialling for relay in self._relays.values()]
        self._planners, self._relays = {}, {}
        for task in filter(None, tasks):
            task.cancel()

    def _review(self) -> None:
        now = time.monotonic()
        for planner in self._planners.values():
            self._steer(planner, now)
        listed = {address for each in self._planners.values() for address in each.relays or ()}
        ridden = {planner.via for planner in self._planners.values()}
        for address, relay in list(self._relays.items()):
            relay.is_listed = address in listed
            if relay.is_listed or relay in ridden or self._has_jobs(relay.link):
                relay.used = now
            elif now > relay.used + LINGER_SECONDS:
                self._relays.pop(address).dialling.cancel()
        if self._timer:
            self._timer.cancel()
        if self._relays or any(each.relays is not None for each in self._planners.values()):
            self._timer = asyncio.get_running_loop().call_later(1.0, self._review)

    def _steer(self, planner: _Planner, now: float) -> None:
        if planner.tunnel and planner.tunnel.closed.done():
            self._ride(planner, None)
            planner.tunnel = None
        if planner.via and planner.address not in planner.via.reach.planners:
            planner.via = None
        relays = (self._relays[address] for address in planner.relays or ())
        able = [r for r in relays if r.is_answering and planner.address in r.reach.planners]
        if able:
            best = min(able, key=lambda r: (r.reach.is_draining, max(r.shunned_until, now)))
            if best is not planner.via and (planner.tunnel or not self._has_jobs(planner.link)):
                self._ride(planner, best)
        is_routed = planner.via is not None and planner.via.is_answering
        if is_routed and planner.dials_at < inf:
            planner.dials_at = now + STRANDED_SECONDS
        if planner.relays is None:
            wants_link = not (is_routed and self._has_jobs(planner.tunnel))
        else:
            wants_link = now >= planner.dials_at
        if wants_link and not planner.dialling:
            kept = keep(planner.address, self._orders, self._tls, partial(self._greet, planner))
            planner.dialling = self._background.start(kept)
        elif planner.dialling and not (wants_link or planner.link):
            planner.dialling.cancel()
            planner.dialling = None

    def _has_jobs(self, line: Line | None) -> bool:
        return line is not None and self._follower.has_jobs_from(line)

    def _ride(self, planner: _Planner, relay: _Relay | None) -> None:
        """Send a planner's tunnel through a relay. That planner closes the link it replaces."""
        if planner.via and planner.via.link:
            self._post.send(planner.via.link, Parcel(planner.address, 0, 0, 0))
        planner.via = relay
        if relay and relay.link:
            if planner.tunnel is None:
                planner.tunnel = Tunnel(planner.address, self._orders, self._post)
                planner.tunnel.send(self._hello)
                planner.tunnel.closed.add_done_callback(lambda _: self._review())
                self._follower.follow(planner.tunnel)
            planner.tunnel.reroute(relay.link)

    def _take(self, link: Link, parcel: Parcel) -> None:
        planner = self._planners.get(parcel.peer)
        if planner and planner.tunnel and planner.tunnel.is_for(parcel):
            planner.tunnel.take(link, parcel)
        else:
            self._post.refuse(link, parcel)

    async def _greet(self, planner: _Planner, link: Link) -> None:
        link.send(self._hello)
        self._follower.follow(link)
        planner.link = link
        if planner.tunnel and not (planner.via and planner.via.is_answering):
            planner.tunnel.close()  # the planner has no way to say that it has
        try:
            await asyncio.shield(link.closed)
        finally:
            planner.link = None
        self._review()

    def _note(self, relay: _Relay, _: Link, reach: Reach) -> None:
        relay.reach = reach
        self._review()

    async def _attend(self, relay: _Relay, link: Link) -> None:
        link.send(Enrol(self._hello, list(self._planners)))
        self._follower.follow(link, lambda: not relay.is_listed)
        relay.link, relay.is_answering = link, True
        loop, pause = asyncio.get_running_loop(), self._tuning.beat
        try:
            while not (await asyncio.wait([link.closed], timeout=pause))[0]:
                # A relay that has just sent something is alive, and is spared a ping.
                if (pause := link.heard_at + self._tuning.beat - loop.time()) < LEAST_PAUSE:
                    pause = self._tuning.beat
                    if any(planner.via is relay for planner in self._planners.values()):
                        await self._probe(relay, link)
        finally:
            relay.link, relay.reach = None, Reach([], False)
            self._review()

    async def _probe(self, relay: _Relay, link: Link) -> None:
        self._follower.report_with_next_write(link)
        answer = link.begin_call(Ping(), type(None))
        answer.add_done_callback(lambda _: answer.cancelled() or answer.exception())
        with suppress(TimeoutError):
            async with fair_timeout(self._tuning.patience):
                await asyncio.shield(answer)
            return
        relay.is_answering = False
        self._review()
        await answer
        relay.is_answering, relay.shunned_until = True, time.monotonic() + SHUNNED_SECONDS
        self._review()
