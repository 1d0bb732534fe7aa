"""Keeps the jobs whose rows a Postgres connection holds, for just as long as it does.

Such a job is recorded with a lease, which spares it from expiry, and its files from the sweep. Its
coordinator keeps asking the connection's gateway, and ends the lease once that has let go or died.
No connection outlives its coordinator, so one that starts ends all that it had.

    cluster/leases/<job>    the name of the coordinator that has the connection
"""

import asyncio
from collections import defaultdict
from collections.abc import Container
from contextlib import suppress

from foresum.coordinator.catalog.quotas import Held
from foresum.ledger import Change, Mirror, keys_under
from foresum.ledger.batcher import MOST_KEYS
from foresum.model.errors import Unavailable
from foresum.model.messages.transactions import LEASES, StillHeld
from foresum.wire import WHILE_ALIVE, Link

ASK_SECONDS = 2.0


class Leases:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._me = mirror, b""
        self._gateways: dict[str, Link] = {}
        """By job, from before its submit until it is let go."""
        self._held: dict[str, Held] = {}
        """By job, the rows of temporary tables."""

    def note(self, job: str, gateway: Link) -> None:
        self._gateways[job] = gateway

    def weigh(self, job: str, held: Held) -> None:
        if job in self._gateways:
            self._held[job] = held

    def held_beside(self, job: str, kept: Container[str]) -> list[Held]:
        """Of its own connection's jobs, only those that are `kept` count."""
        label = job.rpartition("-")[0]
        others = (id for id in self._held if id in kept or not id.startswith(label))
        return [self._held[id] for id in others if id != job]

    def of(self, job: str) -> Change:
        """For the commit that records it."""
        return Change({}, {LEASES + job: self._me} if job in self._gateways else {})

    async def run(self, me: str) -> None:
        self._me = me.encode()
        while True:
            await asyncio.sleep(ASK_SECONDS)
            with suppress(Unavailable):
                await self.end_unheld()

    async def end_unheld(self) -> None:
        jobs, view = defaultdict[Link, list[str]](list), self._mirror.records
        for job, gateway in self._gateways.items():
            jobs[gateway].append(job)
        await asyncio.gather(*(self._ask(gateway, ids) for gateway, ids in jobs.items()))
        own = (key for key in keys_under(view, LEASES) if view[key].value == self._me)
        over = [key for key in own if key.removeprefix(LEASES) not in self._gateways]
        for start in range(0, len(over), MOST_KEYS):
            await self._mirror.commit(Change({}, {}, tuple(over[start : start + MOST_KEYS])))

    async def _ask(self, gateway: Link, jobs: list[str]) -> None:
        try:
            held = await gateway.call(StillHeld(jobs), list[str], WHILE_ALIVE)
        except Unavailable:
            held = [] if gateway.closed.done() else jobs
        for job in set(jobs).difference(held):
            del self._gateways[job]
            self._held.pop(job, None)
