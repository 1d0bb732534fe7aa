"""Runs a job of fragments on slices of its keys until it is ready, and then on all of them.

The first slice is a few ranges of the key's hash, drawn at random. Its estimate tells how many more
are needed. Unless the query only counts keys, the heavy keys are then counted too, and nothing is
published before they are in. A slice that gives too many groups only ends the early part.
"""

import random
from collections.abc import Callable
from functools import partial
from math import inf

from msgspec import Struct

from foresum.estimate.shards.slices import Totals, estimate_slices
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.snapshot import Answer
from foresum.planner.slicing import SlicePlan
from foresum.scheduler import Execution, Host
from foresum.scheduler.pool import Machine

MOST_FIRST_RANGES, MOST_WAVES = 8, 3
SPARE_KEYS = 16
"""These stand for null, which a FULL JOIN may keep once for each side, and for the few keys that
share a heavy key's mark."""
MOST_SHARE = 0.25
"""The exact answer reads every slice again, so no more than this share of the keys are sliced."""


class Slice(Struct, frozen=True):
    """A snapshot's basis lists these."""

    ranges: ChunkSet
    has_heavy: bool = False


class SlicedExecution:
    def __init__(
        self,
        host: Host,
        plan: SlicePlan,
        request: Request,
        seed: str | int,
        run_slice: Callable[[Slice, Callable[[Answer], None]], Execution],
        publish: Callable[[Answer, list[Slice]], None],
        run_all: Callable[[], Execution] | None,
        replay: list[Slice] | None = None,
    ) -> None:
        """With `replay`, it publishes the estimate from just those slices, and has no `run_all`."""
        self._host, self._plan, self._request = host, plan, request
        self._run_slice, self._publish, self._run_all = run_slice, publish, run_all
        self._running: dict[Slice | None, Execution] = {}
        self._totals: dict[Slice, Totals | None] = {}
        first, count = () if plan.counts_keys else plan.first, 1 << plan.bits
        frame = [number for number in range(count) if number not in first]
        self._unread = random.Random(seed).sample(frame, int(MOST_SHARE * count))
        self._begin(replay or [self._draw(min(max(count // 64, 1), MOST_FIRST_RANGES))])

    def step(self, now: float) -> float:
        return min([inf, *(execution.step(now) for execution in list(self._running.values()))])

    def lose(self, machine: Machine, now: float) -> None:
        for execution in self._running.values():
            execution.lose(machine, now)

    def progress(self) -> str:
        return next(filter(None, (each.progress() for each in self._running.values())), "")

    def _draw(self, count: int) -> Slice:
        drawn, self._unread = self._unread[:count], self._unread[count:]
        return Slice(ChunkSet(drawn))

    def _begin(self, slices: list[Slice]) -> None:
        for each in slices:
            share = f"{len(each.ranges)} of {1 << self._plan.bits} ranges of the key"
            self._host.dispatcher.note(f"counting {'the heavy keys and ' * each.has_heavy}{share}")
            self._totals[each] = None
            self._running[each] = self._run_slice(each, partial(self._take, each))

    def _take(self, done: Slice, answer: Answer) -> None:
        plan = self._plan
        del self._running[done]
        if not answer.pages and len(answer.cells) < plan.outer.most_rows:
            self._totals[done] = Totals(done.ranges, answer.cells, done.has_heavy)
        if self._running:
            return
        if None in self._totals.values():
            self._end("it has too many groups to estimate")
            return
        unread = len(plan.heavy) // 4 + SPARE_KEYS if plan.counts_keys else 0
        args = plan.outer, self._request, plan.bits, list(self._totals.values()), unread
        self._host.call("estimating", estimate_slices, args, self._go_on)

    def _go_on(self, found: tuple[Answer, int]) -> None:
        (answer, more), slices = found, list(self._totals)
        lacks_heavy = not (self._plan.counts_keys or any(each.has_heavy for each in slices))
        if not lacks_heavy:
            self._publish(answer, slices)
        waves = sum(not each.has_heavy for each in slices)
        can_go_on = 0 < more <= len(self._unread) and waves < MOST_WAVES
        if self._run_all and (lacks_heavy if answer.ready else can_go_on):
            heavy = [Slice(self._plan.first, True)] * lacks_heavy
            self._begin(heavy if answer.ready else [*heavy, self._draw(more)])
        else:
            self._end("it is ready" if answer.ready else f"no slice would do: {answer.waiting_on}")

    def _end(self, why: str) -> None:
        if self._run_all:
            self._host.dispatcher.note(f"counting all the keys, as {why}")
            self._running[None] = self._run_all()
