"""A limit on how often a planner writes to its workers.

A swept job has a message for every worker, so a crowd of jobs could fill the coordinator's network
with small packets, and that network also carries its votes. Within its allowance a planner writes
each message at once. Beyond it the links take turns, and one write carries all that a link has
gathered meanwhile. So the packets have a ceiling, whatever the number of jobs.
"""

import asyncio
from collections import OrderedDict

from foresum.model.tuning import PlannerTuning
from foresum.wire import Link

TURN = 0.005


class Outbox:
    def __init__(self, planners: int, tuning: PlannerTuning) -> None:
        self._loop = asyncio.get_running_loop()
        self._cost, self._saved = planners / tuning.writes, tuning.saved_writes
        self._paid_until = 0.0
        self._waiting: OrderedDict[Link, None] = OrderedDict()

    def send(self, link: Link, message: object, *, is_urgent: bool) -> None:
        """An urgent message is written at once, behind what its link has gathered."""
        link.gather(message)
        if is_urgent or (not self._waiting and self._may_write()):
            link.flush()
            return
        if not self._waiting:
            self._loop.call_later(TURN, self._take_turns)
        self._waiting[link] = None

    def _may_write(self) -> bool:
        now = self._loop.time()
        if self._paid_until > now:
            return False
        self._paid_until = max(self._paid_until, now - self._saved) + self._cost
        return True

    def _take_turns(self) -> None:
        while self._waiting and self._may_write():
            self._waiting.popitem(last=False)[0].flush()
        if self._waiting:
            self._loop.call_later(TURN, self._take_turns)
