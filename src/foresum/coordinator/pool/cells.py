"""The map of cells, which tells each worker how to reach this coordinator's planners.

The map is a function of the live workers alone. So coordinators that see the same pool have the
same map, though they agree nothing and store nothing. While they differ, workers keep more links.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Container
from functools import lru_cache
from hashlib import blake2b

from foresum.coordinator.pool.workers import Worker, Workers
from foresum.model.config import Config, Member
from foresum.model.machine import Hello
from foresum.model.messages.cells import in_turn
from foresum.model.messages.control import Planners
from foresum.model.synopses.placement import host_of

REVIEW_SECONDS = 0.2
MEMBERS_A_RELAY = 8
"""A cell has a relay for so many of its intended size, and at least two."""
MOST_MISSED = 3
"""A relay may miss so many pings. Another serves meanwhile, and a new one costs many links."""


def relays_of(
    pool: Collection[Hello], size: int, unfit: Container[str] = ()
) -> dict[str, list[str]]:
    """By worker, the addresses of its cell's relays. Cells have about `size` members.

    The relays are among the cell's fastest members, and on different hosts if they can be.
    """
    cells, count = defaultdict[int, list[Hello]](list), -(-len(pool) // size)
    for hello in pool:
        cells[cell_of(hello.name, count)].append(hello)
    relays: dict[str, list[str]] = {}
    for members in cells.values():
        fit = [hello for hello in members if hello.name not in unfit] or members
        fit = sorted(fit, key=lambda hello: (-hello.machine.cpu, _hash(hello.name)))
        addresses = [hello.address for hello in fit]
        firsts = set({host_of(address): address for address in reversed(addresses)}.values())
        addresses.sort(key=lambda address: address not in firsts)
        chosen = addresses[: max(2, size // MEMBERS_A_RELAY)]
        relays |= {hello.name: chosen for hello in members}
    return relays


@lru_cache(maxsize=1 << 14)
def cell_of(name: str, count: int) -> int:
    """A jump consistent hash: one more cell takes its share from the others, and no more moves."""
    state, cell, jump = _hash(name), 0, 0
    while jump < count:
        state = (state * 6364136223846793005 + 1) % 2**64
        cell, jump = jump, ((jump + 1) << 31) // ((state >> 33) + 1)
    return cell


@lru_cache(maxsize=1 << 14)
def _hash(name: str) -> int:
    return int.from_bytes(blake2b(name.encode(), digest_size=8).digest())


class CellMap:
    def __init__(self, workers: Workers, config: Config, member: Member) -> None:
        self._workers, self._tuning = workers, config.tuning.cells
        self._planners = [member.planner_address(number) for number in range(config.planners)]
        self._turn = config.coordinators.index(member) * config.planners
        """So many planners come before this coordinator's, as they take turns at the relays."""
        self._has_cells = False
        self._told: dict[Worker, list[str] | None] = {}

    def welcome(self) -> Planners:
        """The answer to a worker that has just joined. It is told its relays a moment later."""
        self._has_cells |= len(self._workers.live) >= self._tuning.least_pool
        return Planners(self._planners, [] if self._has_cells else None)

    async def run(self) -> None:
        seen: object = None
        while True:
            await asyncio.sleep(REVIEW_SECONDS)
            if self._has_cells:
                live = list(self._workers.live.values())
                unfit = {worker.hello.name for worker in live if worker.missed > MOST_MISSED}
                if seen != (seen := (live, unfit)):
                    self._tell(live, unfit)

    def _tell(self, live: list[Worker], unfit: set[str]) -> None:
        """A pool keeps its cells until it has halved, so that it does not change back and forth."""
        self._has_cells = 2 * len(live) >= self._tuning.least_pool
        pool = [worker.hello for worker in live if self._has_cells]
        relays, before = relays_of(pool, self._tuning.size, unfit), self._told
        self._told = {worker: relays.get(worker.hello.name) for worker in live}
        chosen = set[str]().union(*relays.values())
        self._workers.relays = frozenset(hello.name for hello in pool if hello.address in chosen)
        for worker, own in self._told.items():
            if own != before.get(worker, []):
                worker.link.send(Planners(self._planners, own and in_turn(own, self._turn)))
