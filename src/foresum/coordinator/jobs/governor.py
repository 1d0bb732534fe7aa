"""Holds running jobs to their groups' limits. One coordinator does so, and two only waste commits.

These limits are kept here, and not by planners, so that they hold for every kind of job, follow an
operator's changes, and make no job thrifty that is within them.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.groups import Groups
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.turns import Turns
from foresum.coordinator.restoring import CLOSED
from foresum.ledger import Change, View
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.catalog.groups import DAY, HOUR, Charge
from foresum.model.codec import decode
from foresum.model.config import Limits
from foresum.model.errors import Fenced, Unavailable

TICK, BOOKING_SECONDS = 0.25, 10.0


class Governor:
    def __init__(self, limits: Limits, store: JobStore) -> None:
        self._limits, self._store = limits, store
        self.groups = Groups(limits, store)
        self.turns = Turns(store, self.groups)

    async def run(self, is_leader: Callable[[], bool], builds: dict[str, float]) -> None:
        """`builds` gathers what this coordinator's builds spend, by their tables' lineages."""
        booked = time.monotonic()
        while True:
            await asyncio.sleep(TICK)
            self.turns.reconsider()
            if CLOSED in self._store.mirror.records:
                continue
            with suppress(Unavailable):
                if is_leader():
                    await self.enforce(time.time())
                if time.monotonic() - booked > BOOKING_SECONDS:
                    booked = time.monotonic()
                    await self._book(builds, time.time(), is_leader())

    async def enforce(self, now: float) -> None:
        running, why_to_stop = self._store.running, self.groups.why_to_stop
        if late := [id for id, status in running.items() if why_to_stop(*status, now)]:
            await self._apply(partial(self._stop, now=now), late)
        if excess := list(self.turns.excess()):
            await self._apply(self._requeue, excess)

    async def _apply(self, rule: Callable[[View, str], Change | None], ids: list[str]) -> None:
        for at in range(0, len(ids), rules.AT_ONCE):
            batch = ids[at : at + rules.AT_ONCE]
            await self._store.settle(partial(rules.for_each, rule=rule, names=batch))

    def _stop(self, view: View, id: str, now: float) -> Change | None:
        status = self._store.running.get(id)
        if status and (why := self.groups.why_to_stop(*status, now)):
            with suppress(Fenced):  # it is a COPY that can only be finished
                epoch = status.progress.epoch
                return rules.conclude(view, id, epoch, "stopped", why, now, cause="limit")
        return None

    def _requeue(self, view: View, id: str) -> Change | None:
        return rules.requeue(view, id) if id in self.turns.excess() else None

    async def _book(self, builds: dict[str, float], now: float, is_leader: bool) -> None:
        """A build is booked to its table's owner, and to no group."""
        view, hour, charges = self._store.mirror.records, int(now // HOUR * HOUR), []
        if builds:
            entries = (decode(view[key].value, Entry) for key in view if key.startswith(TABLES))
            named = {e.lineage: (e.guard.owner, f"build of {e.name}") for e in entries}
            for lineage, cost in builds.items():
                user, label = named.get(lineage, ("", "build"))
                charges.append(Charge(hour, user, "", label, 0, cost))
            builds.clear()
        await self.groups.usage.record_builds(charges, now)
        if is_leader:
            await self.groups.usage.expire(now - self._limits.usage_days * DAY)
