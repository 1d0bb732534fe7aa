"""When to refuse a submit: once a queue has stood, and not merely because it is long.

A burst makes a long queue that drains by itself, and must be let in whole. An overload makes one
that stays. As in CoDel (Nichols and Jacobson, 2012), they are told apart by time: a queue is
overloaded once it has been too slow for a whole `INTERVAL`. It then takes only what
it expects to serve within the target, which by Little's law is its length over its pace. While new
jobs go on coming much faster than that pace, it takes only a fraction as many. So it stays busy,
and is soon empty when the arrivals stop. An interval with no refusal ends the overload.

Delays are those of jobs, and not of any one part. So it does not matter whether jobs are held up by
planners, executors, workers, the network or the ledger. Two queues are watched:

- This coordinator's jobs that have no snapshot yet. If even the quickest of them has to wait, any
  job may be refused. On a starved machine a burst arrives so slowly that it looks like an overload,
  so while this queue stands, `BURST` users with no job in the second may each put one in both.
- The cluster's jobs that are not yet ready. Long ones may pile up while small ones pass them, so
  only jobs that would scan are refused.

Ready jobs' exact work is in neither, as it gives way to both. And all work is shared out by user,
so a few users' jobs delay nobody else by much: they are a queue only once a crowd is waiting.
A job that waits for a fault to pass is in neither, and nor is one that new jobs pass at once.
But quick jobs pass a flood of scans too, so the second excuses only one such job of each user.
"""

import asyncio
import random
import time
from collections import deque
from collections.abc import Callable, Container
from itertools import takewhile
from math import inf

from foresum.coordinator.jobs.store import JobStore
from foresum.model.config import Config
from foresum.model.errors import Overloaded

INTERVAL, TICK = 4.0, 0.5
FIRST_SNAPSHOT_SECONDS = 2.0
"""The first queue stands if even its quickest job waits longer."""
BURST = 750
"""Of all coordinators together: the 600 analysts that a cluster is made for, unevenly dealt."""
PROBE_SECONDS, PROBE_GAPS = 1.0, 4
"""One job in so long is let into the first queue regardless, and shows how it really stands.
It must also have served so many meanwhile, or the probes alone could keep a slow queue full."""
SMALL_SECONDS = 1.0
"""A job that is ready sooner was never in the second queue."""
FORGOTTEN = 6
"""A job that has waited for so many targets may be long by nature, and no longer counts."""
PASSING_SHARE = 0.5
"""If so many of the new jobs have a snapshot at once, those with none are long by nature. Only
jobs that needed a worker show this of the second queue, as the others pass even a jammed pool."""
RETRIED_SECONDS = 20.0
"""For which a client may go on trying a submit that was refused."""
LONG_RETRY = 4 * INTERVAL
"""The longest time to retry, before it is spread. No client waits for so long by itself."""
HEAVY_SHARE = 0.5
"""A user who has a job in the second queue finds it full at this share of its length."""
FLOOD, FLOODED_SHARE = 1.5, 0.2
"""While new jobs come at so many times its pace, a queue that is refusing keeps to so much of its
target. Otherwise a whole target's worth would be left to wait behind when they stop."""


class StandingQueue:
    """Jobs that wait for something. It has no clock."""

    def __init__(self, target: float, crowd: int) -> None:
        self.target, self._crowd = target, crowd
        self.least_target = 0.0
        """Not even a flood is refused at a shorter wait."""
        self.seen = 1.0
        """The share of its arrivals that come through this coordinator."""
        self.waiting: dict[str, tuple[str, float]] = {}
        """The user of each, and when it came. The oldest is first."""
        self._served: deque[tuple[float, float]] = deque()
        """When each of the latest left, and how long it had waited."""
        self._arrivals: dict[str, float] = {}
        """When each of the latest first came, though it was refused. To try again is no arrival."""
        self._lately = deque[float]()
        """The same times, of the last interval."""
        self._over_since, self._last_overloaded, self._last_refused = inf, -inf, -inf
        self._refusing_since = inf

    @property
    def expected(self) -> float:
        """The wait of a job that came now."""
        return max(len(self.waiting) - self._crowd, 0) * self.gap

    def arrive(self, id: str, now: float) -> None:
        if id not in self._arrivals:
            self._arrivals[id] = now
            self._lately.append(now)

    def leave(self, id: str, now: float, least: float = 0.0) -> None:
        """It has been served. If that took under `least`, it tells nothing of the pace."""
        if (entry := self.waiting.pop(id, None)) and now - entry[1] >= least:
            self._served.append((now, now - entry[1]))

    def forget(self, now: float, is_live: Callable[[str], bool]) -> None:
        while self._served and now - self._served[0][0] > self._window:
            self._served.popleft()
        while self._lately and now - self._lately[0] > INTERVAL:
            self._lately.popleft()
        self._arrivals = {id: at for id, at in self._arrivals.items() if now - at < RETRIED_SECONDS}
        for id, (_, since) in list(self.waiting.items()):
            if now - since > FORGOTTEN * self._window or not is_live(id):
                del self.waiting[id]

    def drop(self, is_passed: Callable[[str], bool], before: float) -> None:
        """Such of those that came before then, as they hold up no new job."""
        old = takewhile(lambda id: self.waiting[id][1] < before, self.waiting)
        for id in list(filter(is_passed, old)):
            del self.waiting[id]

    def passing_share(self, now: float, but: int = 0) -> float:
        """Of the last interval's jobs, those that were served at once, less `but` of them."""
        quick = sum(now - at <= INTERVAL and waited < SMALL_SECONDS for at, waited in self._served)
        return (quick - but) / max(1, len(self._lately))

    def has(self, user: str) -> bool:
        return any(user == whose for whose, _ in self.waiting.values())

    def is_crowded(self, since: float) -> bool:
        """Whether a crowd of users has been waiting since then."""
        return len({user for user, came in self.waiting.values() if came <= since}) >= self._crowd

    def least_wait(self, now: float) -> float:
        """Of those that have just been served or, if there are none, of the next."""
        recent = [waited for at, waited in self._served if now - at <= 2 * TICK]
        return min(recent, default=next((now - came for _, came in self.waiting.values()), 0.0))

    def note(self, now: float, is_slow: bool) -> None:
        self._over_since = min(self._over_since, now) if is_slow else inf
        if now - self._over_since >= INTERVAL:
            self._last_overloaded = now

    def is_overloaded(self, now: float) -> bool:
        return now - self._last_overloaded < INTERVAL

    def is_full(self, now: float, share: float = 1.0) -> bool:
        return self.is_overloaded(now) and self.expected > share * self._bearable(now)

    def retry_after(self, now: float, share: float = 1.0) -> float:
        """0 if there is room. Otherwise about when there will be, spread so that few meet there.

        In a flood that lasts, new jobs take all the room that comes. Retries would only multiply
        the work of refusing, and keep the queue full for as long again after the flood.
        """
        if not self.is_full(now, share):
            return 0.0
        if now - self._last_refused >= INTERVAL:
            self._refusing_since = now
        is_lasting = self._is_flood and now - self._refusing_since > RETRIED_SECONDS
        late = inf if is_lasting else self.expected - self._bearable(now)
        self._last_overloaded = self._last_refused = now
        return min(max(late, INTERVAL / 2), LONG_RETRY) * random.uniform(1.0, 1.5)

    def _bearable(self, now: float) -> float:
        is_strict = self._is_flood and now - self._last_refused < INTERVAL
        return max(FLOODED_SHARE * self.target, self.least_target) if is_strict else self.target

    @property
    def _is_flood(self) -> bool:
        return len(self._lately) * self.gap > FLOOD * INTERVAL * self.seen

    @property
    def gap(self) -> float:
        """Between two jobs that are served."""
        span = self._served[-1][0] - self._served[0][0] if len(self._served) > self._crowd else inf
        return min(max(span, INTERVAL), self._window) / max(len(self._served), 1)

    @property
    def _window(self) -> float:
        """Over which its pace is measured."""
        return max(self.target, INTERVAL)


class Admission:
    def __init__(
        self,
        config: Config,
        store: JobStore,
        owned: Container[str],
        scan_seconds: Callable[[], float] = float,
    ) -> None:
        """`scan_seconds` is about how long the pool takes to read its largest table. A wait that
        is shorter than that is no sign of overload, whatever the limits say."""
        self._store, self._owned, self._scan_seconds = store, owned, scan_seconds
        self._least_target, crowd = config.limits.queue_seconds, config.tuning.planner.crowd_users
        self._unanswered = StandingQueue(self._least_target, crowd)
        self._unready = StandingQueue(self._least_target, crowd)
        self._probed = -inf
        self._free = deque[float]()
        """When each job of the last interval had a first snapshot that cost no worker's time."""
        self._excused: dict[str, str] = {}
        """By user, the job that is taken to be long by nature, until it is ready."""
        self._burst: set[str] = set()
        """The users let in since the first queue was last short, up to its share of a burst."""
        self.count_fit: Callable[[], int] = lambda: len(config.coordinators)
        """Of coordinators, which share the new jobs."""
        self.require_disk: Callable[[], None] = lambda: None
        """Raises while the coordinators have no room for new work."""
        store.listeners.append(self._follow)

    @property
    def _share(self) -> float:
        return 1 / max(1, self.count_fit())

    @property
    def is_full(self) -> bool:
        return self._unanswered.is_full(time.monotonic())

    def admit(self, id: str, user: str) -> float:
        """Raises `Overloaded`, or gives the time to retry should the job need scans. 0 is none."""
        now = time.monotonic()
        for queue in self._unanswered, self._unready:
            queue.arrive(id, now)
        is_new = user not in self._burst and len(self._burst) < BURST * self._share
        self._burst.update([user] * is_new)
        is_spared = is_new and self._unanswered.is_overloaded(now) and not self._unready.has(user)
        is_heavy = self._unready.is_overloaded(now) and self._unready.has(user)
        if id not in self._unanswered.waiting:
            if not (is_spared or self._may_be_cheap(user, now, is_heavy)):
                self.require_room()
            self._unanswered.waiting[id] = user, now
        return 0.0 if is_spared else self._unready.retry_after(now, HEAVY_SHARE if is_heavy else 1)

    def _may_be_cheap(self, user: str, now: float, is_heavy: bool) -> bool:
        """While scans are being refused, they are what the first queue waits for too. So one job of
        each light user is compiled, to see whether it needs any."""
        return self._unready.is_full(now) and not (is_heavy or self._unanswered.has(user))

    def withdraw(self, id: str) -> None:
        """The job was not started after all."""
        self._unanswered.waiting.pop(id, None)

    def require_room(self) -> None:
        if seconds := self._unanswered.retry_after(now := time.monotonic()):
            rest = min(max(PROBE_SECONDS, PROBE_GAPS * self._unanswered.gap), 2 * INTERVAL)
            if now - self._probed < rest:
                raise Overloaded.of("the cluster has more new jobs than it can start", seconds)
            self._probed = now

    def measure(self, now: float) -> None:
        first, second = self._unanswered, self._unready
        second.least_target = self._scan_seconds()
        second.target = max(self._least_target, second.least_target)
        first.forget(now, self._owned.__contains__)
        second.forget(now, self._store.running.__contains__)
        own = sum(id in self._owned for id in second.waiting)
        second.seen = max(self._share, own / len(second.waiting)) if second.waiting else 1.0
        if first.passing_share(now) >= PASSING_SHARE:
            first.drop(lambda _: True, now - SMALL_SECONDS)
        while self._free and now - self._free[0] > INTERVAL:
            self._free.popleft()
        running = self._store.running
        self._excused = {
            user: id
            for user, id in self._excused.items()
            if id in running and not running[id].progress.first_ready
        }
        if first.passing_share(now, but=len(self._free)) >= PASSING_SHARE:
            second.drop(self._excuse, now - SMALL_SECONDS)
        if not (first.is_crowded(now) or first.is_overloaded(now)):
            self._burst.clear()
        first.note(now, first.is_crowded(now) and first.least_wait(now) > FIRST_SNAPSHOT_SECONDS)
        second.note(now, second.is_crowded(now - SMALL_SECONDS) and second.expected > second.target)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK)
            self.measure(time.monotonic())

    def _excuse(self, id: str) -> bool:
        job, progress = self._store.running[id]
        return not progress.version and self._excused.setdefault(job.user, id) == id

    def _follow(self, id: str) -> None:
        if id in self._store.jobs:
            (job, progress), now = self._store.jobs[id], time.monotonic()
            if progress.version:
                is_local = progress.cost == 0 or job.whole or not job.table
                if is_local and id in self._unanswered.waiting:
                    self._free.append(now)
                self._unanswered.leave(id, now)
            if progress.first_ready:
                self._unready.leave(id, now, SMALL_SECONDS)
            elif progress.awaits:
                for queue in self._unanswered, self._unready:
                    queue.waiting.pop(id, None)
            elif progress.state == "running" and progress.version <= 1:
                self._unready.waiting.setdefault(id, (job.user, now))
