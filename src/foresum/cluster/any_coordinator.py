"""An operator's link to whichever coordinator answers."""

import asyncio
import copy
import time
from collections import deque
from typing import TypeVar

from foresum.model.config import Config
from foresum.model.errors import Unavailable
from foresum.wire import Link, Ping, dial
from foresum.wire.tls import node_context

T = TypeVar("T")

SILENCE = 1.0
SECONDS, FIRST_SECONDS = 60.0, 8.0
"""For which a call is tried: once the cluster has answered, and before."""


class AnyCoordinator:
    """Every call of a backup or restore is safe to repeat, so each goes to whichever answers."""

    def __init__(self, config: Config) -> None:
        self._members = deque(config.coordinators)
        self._tls = node_context(config.certificates, server=False)
        self._link: Link | None = None
        self._has_answered = False

    def another(self) -> "AnyCoordinator":
        """Each makes one call at a time."""
        other = copy.copy(self)
        other._members, other._link = self._members.copy(), None
        return other

    async def call(self, message: object, reply: type[T], seconds: float = SECONDS) -> T:
        """A slow call is waited for, as long as its coordinator answers pings."""
        began, patience = time.monotonic(), SILENCE
        while True:
            problems = []
            for _ in range(len(self._members)):
                try:
                    answer = await self._ask(message, reply, patience)
                except Unavailable as error:
                    problems.append(f"{self._members[0].name}: {error}")
                    self.close()
                    self._members.rotate(-1)
                else:
                    self._has_answered = True
                    return answer
            waited = time.monotonic() - began
            if waited > (seconds if self._has_answered else FIRST_SECONDS):
                raise Unavailable("; ".join(problems))
            patience = max(patience, waited / 4)
            await asyncio.sleep(0.25)

    async def _ask(self, message: object, reply: type[T], patience: float) -> T:
        if self._link is None:
            self._link = await dial(self._members[0].address, {}, self._tls, patience)
        answer = self._link.begin_call(message, reply)
        try:
            while not (await asyncio.wait([answer], timeout=SILENCE / 2))[0]:
                await self._link.call(Ping(), type(None), patience)
            return answer.result()
        finally:
            if not answer.cancel():
                answer.exception()

    def close(self) -> None:
        if self._link is not None:
            self._link.close()
        self._link = None
