"""A worker's links: to every coordinator, to its planners, and on demand to peers.

The first two kinds are dialled again for ever. `uplinks` has those to the planners.
"""

import asyncio
import random
from contextlib import closing
from operator import itemgetter
from typing import TypeVar
from weakref import WeakSet

from cachetools import TTLCache
from msgspec.structs import replace

from foresum.model.config import Config
from foresum.model.errors import Refused, Unavailable
from foresum.model.machine import Hello
from foresum.model.messages.control import Planners
from foresum.wire import Handlers, Link, Ping, dial, keep
from foresum.wire.flow import WORKER_WINDOW, this_flow
from foresum.wire.tls import node_context
from foresum.worker.network.uplinks import Follower, Uplinks

T = TypeVar("T")

HELLO_TIMEOUT = 30.0
UNFIT_SECONDS = 30.0
PING_TIMEOUTS = (0.2, 3.0)
PEER_DIAL = 15.0
"""Connections take seconds when a large pool makes thousands at once."""
PEER_IDLE, KEPT_IDLE, KEPT_PEERS = 3.0, 3600.0, 128
"""A handshake costs more than most fetches, so this many idle links are kept for longer. Links
between all pairs of a large pool would be too many."""
IDLE_QUIET, CALLERS_QUIET = 25, 120
"""The seconds between probes of an idle link to a peer, and of one from a peer. A worker has
hundreds, whose probes would be most of its packets. The first is short enough for any NAT."""


class Links:
    def __init__(self, config: Config) -> None:
        self._config = config
        this_flow().network.widen(WORKER_WINDOW)
        self._tls = node_context(config.certificates, server=False)
        self._coordinators: list[Link] = []
        self._refused: set[str] = set()
        self._greeted = self._stint = 0
        """The links to coordinators that are open, and how often the last has closed."""
        self._unfit: TTLCache[Link, Unavailable] = TTLCache(len(config.coordinators), UNFIT_SECONDS)
        self._peers: dict[str, asyncio.Task[Link]] = {}
        self._wanted: dict[str, float] = {}
        """When each peer's link was last in use."""
        self._sweeping: asyncio.TimerHandle | None = None

    async def run(
        self, hello: Hello, for_coordinators: Handlers, orders: Handlers, follower: Follower
    ) -> Refused:
        """Returns only if a coordinator refuses this worker."""
        tuning, refusals = self._config.tuning.cells, asyncio.Queue[Refused]()
        uplinks = Uplinks(replace(hello, tenancy=None), orders, follower, tuning, self._tls)
        told = WeakSet[Link]()

        def learn(link: Link, news: Planners) -> None:
            told.add(link)
            uplinks.learn(news)

        async def greet(link: Link) -> None:
            self._greeted += 1
            try:
                await serve(link)
            finally:
                self._greeted -= 1
                self._stint += not self._greeted

        async def serve(link: Link) -> None:
            try:
                reply = await link.call(replace(hello, stint=self._stint), Planners, HELLO_TIMEOUT)
            except Refused as refusal:
                refusals.put_nowait(refusal)
                return
            if link not in told:  # or a later map has overtaken this one
                uplinks.learn(reply)
            self._coordinators.append(link)
            await asyncio.shield(link.closed)
            self._coordinators.remove(link)
            uplinks.lose_coordinator(reply)
            for other in self._coordinators:  # after a cut, only sending shows that they are closed
                other.send(Ping())

        handlers = {**for_coordinators, Planners: learn}
        kept = [
            keep(each.address, handlers, self._tls, greet, self._refused)
            for each in self._config.coordinators
        ]
        with closing(uplinks):
            async with asyncio.TaskGroup() as group:
                keeping = list(map(group.create_task, kept))
                refusal = await refusals.get()
                for task in keeping:
                    task.cancel()
        return refusal

    def are_all_refused(self) -> bool:
        return len(self._refused) == len(self._config.coordinators)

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
        self._wanted[address] = asyncio.get_running_loop().time()
        (link := await asyncio.shield(self._peers[address])).probe_after()
        return link

    async def _dial_peer(self, address: str) -> Link:
        try:
            link = await dial(address, {}, self._tls, PEER_DIAL)
        except BaseException:
            del self._peers[address], self._wanted[address]
            raise
        link.closed.add_done_callback(lambda _: self._forget(address, link))
        self._wanted[address] = (loop := asyncio.get_running_loop()).time()
        self._sweeping = self._sweeping or loop.call_later(PEER_IDLE, self._sweep)
        return link

    def _sweep(self) -> None:
        """Rests the links that are idle, and closes those that are too many or too old."""
        loop = asyncio.get_running_loop()
        now = loop.time()
        for address, used in sorted(self._wanted.items(), key=itemgetter(1)):
            if not self._peers[address].done():
                continue
            if (link := self._peers[address].result()).awaits_reply:
                self._wanted[address] = now
            elif now - used >= (PEER_IDLE if len(self._peers) > KEPT_PEERS else KEPT_IDLE):
                self._forget(address, link)  # at once, or a caller could be handed it as it closes
                link.close()
            elif now - used >= PEER_IDLE:
                link.probe_after(IDLE_QUIET)
        self._sweeping = loop.call_later(PEER_IDLE, self._sweep) if self._peers else None

    def _forget(self, address: str, link: Link) -> None:
        dialled = self._peers.get(address)
        if dialled and dialled.done() and dialled.result() is link:
            del self._peers[address], self._wanted[address]
