"""The workers that this coordinator can reach.

A worker joins with its `Hello`, and leaves when its link closes or it stops answering pings.
One that owes this coordinator a reply is pinged every second. The others share a fixed number of
pings, so a large idle pool costs no more than a small one. Planners do not go by these pings.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass
from itertools import count, islice

from cachetools import LRUCache

from foresum.model.errors import Unavailable
from foresum.model.machine import Hello
from foresum.synopses.samples.calls import Stock, TakeStock
from foresum.wire import Link, Ping

NAMES = "cluster/workers/"
"""The ledger has a key here for each worker that has ever joined: see `naming`."""
PING_SECONDS = 1.0
TURNS = 10
"""A large pool is pinged a part at a time, so as not to hold up the event loop."""
MOST_IDLE_PINGS = 64
"""In each round, to workers that owe no reply."""
MOST_MISSED = 8
REMEMBERED = 10_000
log = logging.getLogger(__name__)


@dataclass(eq=False)
class Worker:
    hello: Hello
    link: Link
    missed: int = 0
    """Counted in pings and not in seconds, so that a pause here is blamed on no worker."""
    stock: Stock | None = None
    """The packs that it has last said it holds."""

    @property
    def is_answering(self) -> bool:
        return self.missed <= 1


def cut_off(names: Collection[str]) -> Unavailable:
    more = f" and {len(names) - 1} more" * (len(names) > 1)
    return Unavailable(f"this coordinator cannot reach {min(names)}{more}, which another can")


class Workers:
    def __init__(self) -> None:
        self.live: dict[str, Worker] = {}
        self.relays: frozenset[str] = frozenset()
        """The names of those that are the relays of cells."""
        self.left = LRUCache[str, float](REMEMBERED)
        """When each worker that has left did so."""
        self.spent = defaultdict[str, float](float)
        """By a table's lineage, what builds have cost and is yet to be booked."""
        self.on_join: list[Callable[[Worker], object]] = []
        self.reached_by_others: Callable[[], list[frozenset[str]]] = list
        """The workers of each other fit coordinator."""
        self._silent_turns = 0
        """Since any worker answered. A busy loop takes fewer turns, and so blames no worker."""

    @property
    def any_answer(self) -> bool:
        return bool(self.live) and self._silent_turns < 1.5 * TURNS

    def elsewhere(self) -> frozenset[str]:
        """Those that only other coordinators reach. Such a worker is out of sight, not absent."""
        return frozenset[str]().union(*self.reached_by_others()).difference(self.live)

    def require_reach(self, names: Collection[str] | None = None) -> None:
        """Raises `Unavailable` if one of these, or else any, is `elsewhere`."""
        if lacking := self.elsewhere() if names is None else self.elsewhere().intersection(names):
            raise cut_off(lacking)

    def charge(self, lineage: str, seconds: float) -> None:
        """For so much time at full speed, on the pool's mix of machines."""
        if machines := [worker.hello.machine for worker in self.live.values()]:
            price = sum(each.price for each in machines) / sum(each.cpu for each in machines)
            self.spent[lineage] += seconds * price / 3600

    def join(self, link: Link, hello: Hello) -> None:
        if old := self.live.get(hello.name):
            old.link.close()
        worker = self.live[hello.name] = Worker(hello, link)
        self._hear(worker)
        link.closed.add_done_callback(lambda _: self._leave(worker))
        for listener in self.on_join:
            listener(worker)

    async def run(self) -> None:
        for step in count():
            await asyncio.sleep(PING_SECONDS / TURNS)
            self._silent_turns += 1
            (round, turn), stride = divmod(step, TURNS), -(-len(self.live) // MOST_IDLE_PINGS)
            for place, (name, worker) in enumerate(islice(self.live.items(), turn, None, TURNS)):
                is_awaited = worker.link.awaits_reply_besides(TakeStock)  # which is always open
                if not (worker.missed or is_awaited) and (place + round) % stride:
                    continue
                worker.missed += 1
                if worker.missed == 1:
                    self._ping(worker)
                elif worker.missed > MOST_MISSED:
                    log.warning("worker %s has gone silent", name)
                    worker.link.close()

    def _ping(self, worker: Worker) -> None:
        def answered(reply: asyncio.Future[None]) -> None:
            if reply.exception() is None:
                self._hear(worker)

        worker.link.begin_call(Ping(), type(None)).add_done_callback(answered)

    def _hear(self, worker: Worker) -> None:
        worker.missed = self._silent_turns = 0

    def _leave(self, worker: Worker) -> None:
        if self.live.get(worker.hello.name) is worker:
            del self.live[worker.hello.name]
            self.left[worker.hello.name] = time.monotonic()
