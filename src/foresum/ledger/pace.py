"""Measures how quickly each coordinator's machine answers, and moves etcd's leadership.

A coordinator times a small call to each other's etcd. That call passes through neither the Raft log
nor the other's front process. So it is late if the machine is starved, stalled or badly connected,
and not if the front process merely has many clients. Each also measures its own `Vitals`.
"""

import asyncio
import logging
import os
import random
import time
from collections import deque
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from math import inf
from pathlib import Path
from statistics import median, median_low
from typing import NamedTuple

from foresum.ledger.etcd import EtcdLedger
from foresum.model.errors import Unavailable

PROBE_SECONDS, LONGEST_PROBE = 0.4, 1.0
SAMPLES = 9
"""A figure is the median of so many, so a short stall counts for nothing."""
SLOWER = 4
CALL_SLACK, SYNC_SLACK = 0.005, 0.02
"""In seconds. A coordinator is slow if it takes `SLOWER` times as long, and so much more."""
HISTORY, STRAIN_SECONDS = 1500, 0.025
"""A coordinator is strained if it takes so much longer than the best of so many calls."""
LONGEST_NAP, LATE_SECONDS = 0.1, 0.01
"""A machine is stalling if a thread that naps on it usually wakes so much too late."""
BUSY_SECONDS = 10.0
"""For so long after a crowd, late calls still prove nothing."""
log = logging.getLogger(__name__)


class Vitals(NamedTuple):
    """What a coordinator measures of its own machine, in seconds."""

    lateness: float
    """By how much a thread that naps oversleeps."""
    sync: float
    """How long a write to its disk takes."""


def laggards(seconds: Mapping[str, float], slack: float) -> set[str]:
    """The names that take far longer than the others do. Load that slows all alike gives none."""

    def usual(name: str) -> float:
        return median_low([each for other, each in seconds.items() if other != name])

    return {n for n in seconds if len(seconds) > 1 and seconds[n] > SLOWER * usual(n) + slack}


def ailing(vitals: Mapping[str, Vitals]) -> set[str]:
    """The coordinators whose machines are far slower than the others', by their own account."""
    late = laggards({name: each.lateness for name, each in vitals.items()}, LATE_SECONDS)
    return late | laggards({name: each.sync for name, each in vitals.items()}, SYNC_SLACK)


def slow_to_answer(calls: Mapping[str, Collection[float]]) -> set[str]:
    """The laggards, by the seconds that calls to each have taken, oldest first.

    There are none while all are strained, as overloaded machines differ widely by chance.
    """
    now = {n: median(list(each)[-SAMPLES:]) for n, each in calls.items() if len(each) >= SAMPLES}
    is_any_calm = any(now[name] < min(calls[name]) + STRAIN_SECONDS for name in now)
    return laggards(now, CALL_SLACK) if is_any_calm else set()


class Pace:
    def __init__(self, own: EtcdLedger, others: Mapping[str, EtcdLedger], scratch: Path) -> None:
        """`scratch` is a file to write, on the disk that has the member's log."""
        self._own, self._others, self._scratch = own, dict(others), scratch
        self._calls = {name: deque[float](maxlen=HISTORY) for name in others}
        self._syncs = deque[float](maxlen=SAMPLES)
        self._lateness = deque([0.0], maxlen=SAMPLES)
        self.is_busy: Callable[[], bool] = bool
        """Whether a crowd of jobs is waiting in the cluster."""
        self._busy_at = -inf
        self._leaders: set[str] = set()
        """The others that led etcd when they last answered."""

    @property
    def vitals(self) -> Vitals | None:
        """This coordinator's own, once they are known."""
        is_known = len(self._syncs) == SAMPLES
        return Vitals(median(self._lateness), median(self._syncs)) if is_known else None

    def slow(self, ailing: set[str]) -> set[str]:
        """The coordinators that seem slow from here, given those whose own vitals are bad.

        A crowd can fill a sound coordinator's network link, so during one only the vitals count.
        A machine that is itself stalling names none: it would favour those that stall in step.
        """
        if self.is_busy():
            self._busy_at = time.monotonic()
        if median(self._lateness) > LATE_SECONDS:
            return set()
        is_calm = time.monotonic() - self._busy_at > BUSY_SECONDS
        return ailing | slow_to_answer(self._calls) if is_calm else ailing

    async def run(self) -> None:
        async with asyncio.TaskGroup() as probes:
            probes.create_task(self._time_self())
            while True:  # the calls leave together, so this process's own delays fall on all alike
                await asyncio.gather(_rest(), *map(self._time_call, self._others))

    async def take_lead_from(self, names: Collection[str]) -> None:
        """Make this member etcd's leader, if one of these is. The caller tries again if need be."""
        for name in self._leaders.intersection(names):
            with suppress(Unavailable):
                id = (await self._own.request("maintenance/status", {}))["header"]["member_id"]
                await self._others[name].request(
                    "maintenance/transfer-leadership", {"targetID": id}
                )
                self._leaders.discard(name)
                log.warning("took the lead of etcd from %s, which is slow", name)

    async def _time_call(self, name: str) -> None:
        began = time.monotonic()
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(LONGEST_PROBE):
                    status = await self._others[name].request("maintenance/status", {})
                leads = status.get("leader") == status["header"]["member_id"]
                (self._leaders.add if leads else self._leaders.discard)(name)
        except Unavailable:  # to be down is not to be slow
            self._calls[name].clear()
        else:
            self._calls[name].append(time.monotonic() - began)

    async def _time_self(self) -> None:
        while True:
            await _rest()
            self._lateness.append(await asyncio.to_thread(_oversleep))
            with suppress(OSError):
                self._syncs.append(await asyncio.to_thread(self._sync))

    def _sync(self) -> float:
        file = os.open(self._scratch, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        try:
            began = time.monotonic()
            os.write(file, b".")
            return time.monotonic() - began
        finally:
            os.close(file)


def _oversleep() -> float:
    """This runs on a thread, which a busy event loop hardly delays."""
    due = time.monotonic() + (seconds := random.uniform(0, LONGEST_NAP))
    time.sleep(seconds)
    return time.monotonic() - due


async def _rest() -> None:
    """The time varies, or the probes could keep in step with a machine's regular stalls."""
    await asyncio.sleep(PROBE_SECONDS * random.uniform(0.5, 1.5))
