"""A worker's or a relay's reports to one planner."""

import asyncio
from collections import Counter
from collections.abc import Callable
from math import inf
from typing import Any

from foresum.model.messages.tasks import Scanned, ShardsCounted
from foresum.wire import Link
from foresum.wire.flow import ROOM
from foresum.wire.tunnel import Line, Tunnel

BUSY_BEAT, IDLE_BEAT = 0.25, 1.0
LONG_WAIT = 2.0
"""A read of shards that has waited so long is reported with the next beat, to save a write."""


class Reporter:
    """Sends one planner its outcomes, a loop turn's worth in a frame, and its heartbeats.

    While the planner gives no credit, outcomes are held and only heartbeats go. An idle tunnel has
    no heartbeats, as its relay vouches for the worker.
    """

    def __init__(
        self,
        link: Line,
        build: Callable[[list[Any]], object],
        is_busy: Callable[[], bool],
        busy_beat: float = BUSY_BEAT,
    ) -> None:
        """`build` makes a report of some outcomes, or gives None if there is nothing to say."""
        self._link, self._build, self._is_busy = link, build, is_busy
        self._loop = asyncio.get_running_loop()
        self._outcomes: list[object] = []
        self._waiting, self._leaving = Counter[str](), Counter[str]()
        """By job, the bytes of the runs in those outcomes, and in the last report."""
        self._pause, self.busy_beat = 0.0, busy_beat
        self._timer = self._loop.call_soon(self._flush)

    def add(self, outcome: object) -> None:
        self._outcomes.append(outcome)
        if isinstance(outcome, Scanned) and outcome.run:
            self._waiting[outcome.job] += outcome.run.state.nbytes
        if self._link.is_clear:
            is_queued = isinstance(outcome, ShardsCounted) and outcome.waited > LONG_WAIT
            self.hasten(self.busy_beat if is_queued else 0.0)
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

    def report_with_next_write(self) -> None:
        """The caller must write at once. If it does so at each beat, no beat needs its own."""
        self._timer.cancel()
        self._flush(is_riding=True)

    def _resume(self) -> None:
        if self._outcomes:
            self.hasten(0.0)

    def _flush(self, is_riding: bool = False) -> None:
        link = self._link
        if link.closed.done():
            return
        if link.is_clear:
            outcomes, self._outcomes = self._outcomes, []
            self._leaving, self._waiting = self._waiting, Counter()
            if report := self._build(outcomes):
                (link.gather if is_riding and isinstance(link, Link) else link.send)(report)
        else:
            if self._outcomes:
                link.when_clear(self._resume)
            if report := self._build([]):
                link.beat(report)
        idle_beat = inf if isinstance(link, Tunnel) else IDLE_BEAT
        self._pause = self.busy_beat if self._is_busy() or not link.is_clear else idle_beat
        if self._pause < inf:
            self._timer = self._loop.call_later(self._pause * (1 + is_riding / 2), self._flush)
