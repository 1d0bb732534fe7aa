"""Standing plans: which holder reads each shard, for the jobs that read them all.

To weigh thousands of holders would take longer than to read their shards. So a planner's jobs share
a few plans, each of which is kept until the pool has changed.

A plan is made for a run of like jobs, which would take the pool some seconds. It ends that run
everywhere at once, counting what each worker has queued. So a worker that has fallen behind, for
whatever reason, is given less of each job until it has caught up.
"""

from statistics import median_low
from typing import NamedTuple
from weakref import WeakKeyDictionary

from cachetools import LRUCache

from foresum.model.synopses.shards import Shards
from foresum.planner.shards.reads import weight_of
from foresum.scheduler.pacing import Steps, step_on
from foresum.scheduler.placement import Taker, balancing
from foresum.scheduler.pool import Pool

PLAN_SECONDS, CROWD_PLAN_SECONDS = 30.0, 3.0
"""The longest that a plan is kept."""
SECONDS_EACH, LEAST_SECONDS = 1e-3, 0.4
"""It is kept for so long for each worker, which is some twenty times what it takes to make."""
DRIFT = 0.1
"""After that it is made again if some queue has changed by this share of its run."""
LONGEST = 3
"""A worker that is so many runs behind is given only the shards that no other can read."""
CALLS_SHARE = 0.5
"""Of a light job's time, that goes on calling the workers."""
STEP_SHARDS, PLANS_KEPT = 2048, 16

Shares = dict[str, list[int]]


class Aim(NamedTuple):
    is_thrifty: bool
    levelling: float
    """The seconds of the run. At 0, queues are ignored."""
    is_light: bool
    """Whether a job's calls cost more than its shards. The slowest workers are then left out."""


class _Plan:
    def __init__(self, pool: Pool, catalog: Shards, aim: Aim, now: float) -> None:
        self.holders, self._pool, self._aim, self._made = catalog.holders, pool, aim, now
        self._lags = self._lags_at(now)
        self.shares: Shares = {}
        self.making: Steps[None] | None = self._make(now)

    def is_stale(self, now: float) -> bool:
        pool, age = self._pool, now - self._made
        if age > (CROWD_PLAN_SECONDS if pool.is_crowded else PLAN_SECONDS):
            return True
        if age < max(LEAST_SECONDS, SECONDS_EACH * len(pool.machines)):
            return False
        lags, most = self._lags_at(now), DRIFT * self._aim.levelling
        return any(abs(lags.get(n, 0) - self._lags.get(n, 0)) > most for n in lags | self._lags)

    def _lags_at(self, now: float) -> dict[str, float]:
        """By how much each queue is longer than usual. A short one counts for a run at most."""
        if not (run := self._aim.levelling):
            return {}
        waits = {name: m.wait("early", now) for name, m in self._pool.usable(now).items()}
        usual = median_low(waits.values()) if waits else 0.0
        return {
            n: min(max(wait - usual, -run), LONGEST * run)
            for n, wait in waits.items()
            if wait != usual
        }

    def _make(self, now: float) -> Steps[None]:
        pool, aim, usable = self._pool, self._aim, self._pool.usable(now)
        takers, choices = {}, dict[int, tuple[str, ...]]()
        work, calls = (aim.levelling or 1.0) * pool.speed(now), CALLS_SHARE * aim.is_light
        call, shard = calls * work / max(1, len(usable)), (1 - calls) * work / len(self.holders)
        for name, machine in usable.items():
            speed = machine.speed
            start = self._lags.get(name, 0.0) + aim.levelling + call / speed
            takers[name] = Taker(start, shard / speed, 0.0, weight_of(machine, aim.is_thrifty))
        for number, names in enumerate(self.holders):
            if not number % STEP_SHARDS:
                yield
            choices[number] = tuple(filter(takers.__contains__, names))
        self.shares = (yield from balancing(choices, takers)).assignments


_plans = WeakKeyDictionary[Pool, LRUCache[object, _Plan]]()


def standing_plan(
    pool: Pool, generation: str, catalog: Shards, aim: Aim, now: float
) -> Steps[Shares]:
    """The jobs that want it before it is made take turns at making it."""
    plans, key = _plans.setdefault(pool, LRUCache(PLANS_KEPT)), (generation, pool.is_crowded, aim)
    plan = plans.get(key)
    if not plan or plan.holders != catalog.holders or (not plan.making and plan.is_stale(now)):
        plan = plans[key] = _Plan(pool, catalog, aim, now)
    while plan.making:
        plan.making = step_on(plan.making)
        yield
    return plan.shares
