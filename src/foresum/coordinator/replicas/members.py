"""What the repair of files knows of each worker, for as long as its link lasts."""

import asyncio
import time
from dataclasses import dataclass, field
from math import inf

from foresum.coordinator.pool.placement import Copy
from foresum.coordinator.pool.workers import Worker
from foresum.tables.replicas import Replica


def _set() -> asyncio.Event:
    (event := asyncio.Event()).set()
    return event


@dataclass(eq=False)
class Member:
    worker: Worker
    joined: float = field(default_factory=time.monotonic)
    stock: list[Replica] | None = None
    ids: frozenset[str] = frozenset()
    rotten: tuple[str, ...] = ()
    """Of its stock: the replicas that are not removed, and those that are damaged."""
    stocked: float = -inf
    rests_until: float = -inf
    """Its disk is taken to be full until then."""
    strikes: int = 0
    """How many of its transfers in a row have failed, at whichever end."""
    queued: dict[str, Copy] = field(default_factory=dict)
    """The replicas that it is making, or is about to."""
    promised: int = 0
    """How many it is sending, or is about to."""
    can_send: asyncio.Event = field(default_factory=_set)
    can_receive: asyncio.Event = field(default_factory=_set)
    is_leaving: bool = False
    leaving_since: float = inf
    first_new: dict[str, int] = field(default_factory=dict)
    """By lineage, the id of the first chunk to come after its drain began."""
    only_new_since: float = inf
    """Since when its drain has waited for nothing but such files, and those that no table takes."""

    def take_stock(self, stock: list[Replica] | None) -> None:
        """One that is as before stays the same object, which each round compares for nothing."""
        if stock != self.stock:
            self.stock, own = stock, stock or ()
            self.ids = frozenset(replica.id for replica in own if not replica.is_removed)
            self.rotten = tuple(replica.id for replica in own if replica.is_rotten)

    def queued_from(self, sources: tuple[str, ...]) -> list[int]:
        """The sizes of those. Sources that are stuck take no room from others."""
        return [copy.size for copy in self.queued.values() if copy.sources == sources]
