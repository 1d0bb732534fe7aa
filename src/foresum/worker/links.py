"""A worker's links: to every coordinator, to every planner, and on demand to peers.

The first two kinds are dialled again for ever. Each coordinator names its own planners.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, TypeVar

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.model.config import Config
from foresum.model.control import Planners
from foresum.model.errors import Refused, Unavailable
from foresum.model.machine import Hello
from foresum.model.tasks import Scanned
from foresum.wire import Handlers, Link, Ping, dial, keep
from foresum.wire.flow import ROOM, WORKER_WINDOW, this_flow
from foresum.wire.tls import node_context

T = TypeVar("T")

HELLO_TIMEOUT = 30.0
UNFIT_SECONDS = 30.0
PING_TIMEOUTS = (0.2, 3.0)
PEER_DIAL = 15.0
"""Connections take seconds when a large pool makes thousands at once."""
PEER_IDLE, KEPT_IDLE, KEPT_PEERS = 3.0, 120.0, 128
"""A handshake costs more than most fetches, so this many idle links are kept for longer. Links
between all pairs of a large pool would be too many."""
BUSY_BEAT, IDLE_BEAT = 0.25, 1.0


class Reporter:
    """Sends one planner its outcomes, a loop turn's worth in a frame, and its heartbeats.

    While the planner gives no credit, outcomes are held and only heartbeats go.
    """

    def __init__(
        self, link: Link, build: Callable[[list[Any]], object], is_busy: Callable[[], bool]
    ) -> None:
        self._link, self._build, self._is_busy = link, build, is_busy
        self._loop = asyncio.get_running_loop()
        self._outcomes: list[object] = []
        self._waiting, self._leaving = Counter[str](), Counter[str]()
        """By job, the bytes of the runs in those outcomes, and in the last report."""
        self._pause, self.busy_beat = 0.0, BUSY_BEAT
        self._timer = self._loop.call_soon(self._flush)

    def add(self, outcome: object) -> None:
        self._outcomes.append(outcome)
        if isinstance(outcome, Scanned) and outcome.run:
            self._waiting[outcome.job] += outcome.run.state.nbytes
        if self._link.is_clear:
            self.hasten(0.0)
        elif len(self._outcomes) == 1:
            self._link.when_clear(self._resume)

    def is_behind(self, job: str) -> bool:
        """Whether more of the job's runs are unsent than the planner takes at once."""
        return self._waiting[job] + (0 if self._link.is_clear else self._leaving[job]) > ROOM

    def hasten(self, pause: float) -> None:
        """See that the next report is at most so far away."""
        if pause < self._pause:
            self._timer.cancel()
            self._pause, self._timer = pause, self._loop.call_later(pause, self._flush)

    def close(self) -> None:
        """Report no more, though the link stays open."""
        self._timer.cancel()
        self._pause = -1.0

    def _resume(self) -> None:
        if self._outcomes:
            self.hasten(0.0)

    def _flush(self) -> None:
        link = self._link
        if link.closed.done():
            return
        if link.is_clear:
            outcomes, self._outcomes = self._outcomes, []
            self._leaving, self._waiting = self._waiting, Counter()
            link.send(self._build(outcomes))
        else:
            if self._outcomes:
                link.when_clear(self._resume)
            link.beat(self._build([]))
        self._pause = self.busy_beat if self._is_busy() or not link.is_clear else IDLE_BEAT
        self._timer = self._loop.call_later(self._pause, self._flush)


class Links:
    def __init__(self, config: Config) -> None:
        self._config = config
        this_flow().network.widen(WORKER_WINDOW)
        self._tls = node_context(config.certificates, server=False)
        self._coordinators: list[Link] = []
        self._unfit: TTLCache[Link, Unavailable] = TTLCache(len(config.coordinators), UNFIT_SECONDS)
        self._peers: dict[str, asyncio.Task[Link]] = {}
        self._wanted: set[str] = set()
        """The peers asked for since their links were last looked at."""

    async def run(
        self,
        hello: Hello,
        for_coordinators: Handlers,
        for_planners: Handlers,
        serve_planner: Callable[[Link], Awaitable[None]],
    ) -> Refused:
        """Returns only if a coordinator refuses this worker."""
        planners: set[str] = set()
        refusals: asyncio.Queue[Refused] = asyncio.Queue()
        keeping: list[asyncio.Task[None]] = []

        async def greet_planner(link: Link) -> None:
            link.send(replace(hello, tenancy=None))
            await serve_planner(link)

        async def greet_coordinator(group: asyncio.TaskGroup, link: Link) -> None:
            try:
                reply = await link.call(hello, Planners, HELLO_TIMEOUT)
            except Refused as refusal:
                refusals.put_nowait(refusal)
                return
            for address in sorted(set(reply.addresses) - planners):
                planners.add(address)
                kept = keep(address, for_planners, self._tls, greet_planner)
                keeping.append(group.create_task(kept))
            self._coordinators.append(link)
            await asyncio.shield(link.closed)
            self._coordinators.remove(link)

        async with asyncio.TaskGroup() as group:
            for member in self._config.coordinators:
                greet = partial(greet_coordinator, group)
                kept = keep(member.address, for_coordinators, self._tls, greet)
                keeping.append(group.create_task(kept))
            refusal = await refusals.get()
            for task in keeping:
                task.cancel()
        return refusal

    async def ask_coordinator(self, message: object, reply: type[T], patience: float) -> T:
        """Each in turn, until one can do it, and last those that have lately failed to.

        One that is paused may still have an open link, and one that is cut off from the others
        still answers a ping.
        """
        failure = Unavailable("no coordinator can be reached")
        links = random.sample(self._coordinators, len(self._coordinators))
        links.sort(key=self._unfit.__contains__)
        for timeout in PING_TIMEOUTS:
            for link in list(links):
                try:
                    await link.call(Ping(), type(None), timeout)
                except Unavailable:
                    continue
                try:
                    return await link.call_while_alive(message, reply, patience)
                except Unavailable as error:
                    self._unfit[link] = failure = error
                    links.remove(link)
        raise failure

    async def peer(self, address: str) -> Link:
        if address not in self._peers:
            self._peers[address] = asyncio.create_task(self._dial_peer(address))
        self._wanted.add(address)
        return await asyncio.shield(self._peers[address])

    async def _dial_peer(self, address: str) -> Link:
        try:
            link = await dial(address, {}, self._tls, PEER_DIAL)
        except Unavailable:
            del self._peers[address]
            raise
        link.closed.add_done_callback(lambda _: self._forget(address, link))
        self._close_when_idle(address, link)
        return link

    def _close_when_idle(self, address: str, link: Link, idle: float = 0.0) -> None:
        if link.closed.done():
            return
        idle = 0.0 if address in self._wanted or link.awaits_reply else idle + PEER_IDLE
        if not idle or (idle < KEPT_IDLE and len(self._peers) <= KEPT_PEERS):
            self._wanted.discard(address)
            look_again = partial(self._close_when_idle, address, link, idle)
            asyncio.get_running_loop().call_later(PEER_IDLE, look_again)
        else:
            self._forget(address, link)  # at once, or a caller could be handed it as it closes
            link.close()

    def _forget(self, address: str, link: Link) -> None:
        dialled = self._peers.get(address)
        if dialled and dialled.done() and dialled.result() is link:
            del self._peers[address]
