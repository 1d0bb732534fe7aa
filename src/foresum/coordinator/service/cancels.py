"""Any gateway may take a Postgres cancel. This brings it to the one that has the connection."""

import asyncio

from foresum.coordinator.service.dispatch import Answers, Visit
from foresum.model.errors import Unavailable
from foresum.model.messages.transactions import HearCancels, Interrupt
from foresum.wire import WHILE_ALIVE, Link


class Cancels:
    def __init__(self) -> None:
        self._gateways = set[Link]()
        self.answers: Answers = {HearCancels: self._add, Interrupt: self._pass_on}

    async def _add(self, visit: Visit, _: HearCancels) -> None:
        self._gateways.add(visit.link)

    async def _pass_on(self, _: Visit, ask: Interrupt) -> bool:
        async def tell(gateway: Link) -> bool:
            try:
                return await gateway.call(ask, bool, WHILE_ALIVE)
            except Unavailable:
                if gateway.closed.done():
                    self._gateways.discard(gateway)
                return False

        return any(await asyncio.gather(*map(tell, self._gateways)))
