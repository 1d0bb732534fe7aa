"""Which coordinators are fit to own jobs, as all of them come to see it.

Each writes a beat to the ledger twice a second. It is fit if its beats arrive, a planner of its
answers, a majority could store its blobs, and it has workers if any able coordinator has. Since
beats go through the ledger, two that cannot reach each other do not take each other's jobs in turn.

Time is measured in the observer's own beats. So no clocks are compared, and a coordinator that
was paused or cut off, or a ledger that stalls, accuses nobody. A wrong verdict costs only time.

But it also adds load, as the moved jobs start again, and load makes beats late. So wrong verdicts
have a budget. A coordinator that is back just after it was found unfit has had a lapse. A few are
forgiven, and each further one doubles the time that it is given, until they have worn off. Nor can
coordinators whose event loops run late answer each other in time, so that too gives them longer,
unless their port refuses connections.

A coordinator can be fit and yet slow. Each beat names those that its writer finds far slower than
the rest (see `ledger.pace`). One that a majority has named for a while is *slow*: another takes its
leadership of etcd, clients go elsewhere, and it may lose its jobs. It still votes and answers.

It can also be cut off from some workers. Each beat counts its writer's, and one that has long had
fewer than another leaves that one the repairs. A beat names them too whenever they have changed, so
that none passes for absent which another reaches, and for `handovers`.
"""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from math import ceil, inf
from statistics import median

from msgspec import Struct
from msgspec.structs import replace

from foresum.coordinator.jobs.handovers import Handovers
from foresum.coordinator.pool.workers import Workers
from foresum.ledger import Ledger, Mirror, Pace, Record
from foresum.ledger.pace import Vitals, ailing
from foresum.model.codec import decode, encode
from foresum.model.config import Config, Member
from foresum.model.errors import Unavailable
from foresum.system import fair_timeout
from foresum.wire import Channel, Ping
from foresum.wire.tls import node_context

BEAT, REACH = "cluster/beat/", "cluster/reach/"
BEAT_SECONDS = 0.5
FAILOVER_SECONDS = 4 * BEAT_SECONDS
FORGIVEN, MOST_DOUBLINGS = 3, 4
LAPSE_SECONDS = 15.0
"""Each counts against a coordinator for so long, after those before it have."""
SUSPECT_SECONDS, RECOVERY_SECONDS = 1.5, 15.0
"""For how long a coordinator must be named to become slow, and then go unnamed to be quick."""
LEAST_LAG, LAGS_ALLOWED, LONGEST_GRACE = 0.15, 40, 15.0
"""While a loop runs later than the first, verdicts wait so many times its lag, up to the last."""
CUT_SECONDS = 15.0
"""Coordinators notice a worker's death at different times, but within so long."""
log = logging.getLogger(__name__)


class Beat(Struct, frozen=True):
    is_able: bool
    """Whether it has a planner and reaches a majority."""
    has_workers: bool
    format: int = 1
    slow: frozenset[str] = frozenset()
    """The coordinators that seem slow to it."""
    vitals: Vitals | None = None
    lag: float = 0.0
    """By how many seconds its event loop has lately been late."""
    workers: int = 0
    free: int | None = None
    """The bytes that are left on its disk."""


class Verdicts:
    """What one coordinator concludes from the beats in the ledger. It has no clock."""

    def __init__(self, me: str, names: list[str]) -> None:
        self._me, self._now = me, 0.0
        self._last_fit = dict.fromkeys(names, 0.0)
        self._last_with_workers: dict[str, float] = {}
        self._clear_at = dict.fromkeys(names, 0.0)
        self._beats: dict[str, Beat] = {}
        self._last_unnamed = dict.fromkeys(names, 0.0)
        self._slow_until = dict.fromkeys(names, 0.0)
        self._last_with_most = dict.fromkeys(names, 0.0)
        self.gone: set[str] = set()
        """The coordinators whose ports refuse connections, which load does not cause."""

    def hear(self, name: str, beat: Beat) -> None:
        if name == self._me:
            self._now += BEAT_SECONDS
        self._last_with_workers[name] = self._now if beat.is_able and beat.has_workers else -inf
        anyone_has_workers = self._now - max(self._last_with_workers.values()) < FAILOVER_SECONDS
        if beat.is_able and (beat.has_workers or not anyone_has_workers):
            if FAILOVER_SECONDS <= self.unfit_for(name) < 2 * self.patience(name):
                clear_at = max(self._clear_at[name], self._now) + LAPSE_SECONDS
                most = (FORGIVEN + MOST_DOUBLINGS) * LAPSE_SECONDS
                self._clear_at[name] = min(clear_at, self._now + most)
            self._last_fit[name] = self._now
        self._beats[name] = beat
        if not self.with_more_workers(name):
            self._last_with_most[name] = self._now
        if name == self._me:
            self._find_slow()

    def _find_slow(self) -> None:
        for name in self._last_fit:
            if not self.is_named(name):
                self._last_unnamed[name] = self._now
            elif self._now - self._last_unnamed[name] >= SUSPECT_SECONDS:
                self._slow_until[name] = self._now + RECOVERY_SECONDS

    def with_more_workers(self, name: str) -> list[str]:
        """The fit coordinators that reach more than this one does."""
        own = self._beats[name].workers if name in self._beats else inf
        return [other for other, beat in self.beats.items() if beat.workers > own]

    def is_cut_off(self, name: str) -> bool:
        """From some workers."""
        return self._now - self._last_with_most[name] >= CUT_SECONDS

    def is_named(self, name: str) -> bool:
        """Whether a majority's last beats say that this coordinator seems slow."""
        return 2 * sum(name in beat.slow for beat in self.beats.values()) > len(self._last_fit)

    def patience(self, name: str) -> float:
        """For how long it may be unfit before its jobs are taken."""
        lapses = ceil((self._clear_at.get(name, 0.0) - self._now) / LAPSE_SECONDS)
        lag = max(self._beats[each].lag if each in self._beats else 0 for each in (name, *self.fit))
        grace = (
            min(LAGS_ALLOWED * lag, LONGEST_GRACE)
            if lag > LEAST_LAG and name not in self.gone
            else 0.0
        )
        return FAILOVER_SECONDS * float(2 ** max(lapses - FORGIVEN, 0)) + grace

    def unfit_for(self, name: str) -> float:
        """In seconds, about. A name that is no longer a coordinator's has never been fit."""
        return self._now - self._last_fit.get(name, -inf)

    @property
    def fit(self) -> list[str]:
        return [name for name in self._last_fit if self.unfit_for(name) < FAILOVER_SECONDS]

    @property
    def beats(self) -> dict[str, Beat]:
        """The last beat of each fit coordinator."""
        return {name: self._beats[name] for name in self.fit if name in self._beats}

    @property
    def ailing(self) -> set[str]:
        """The coordinators whose own vitals are far worse than the others'."""
        return ailing({name: beat.vitals for name, beat in self.beats.items() if beat.vitals})

    @property
    def slow(self) -> set[str]:
        """The slow coordinators. There are none unless a majority is fit and quick."""
        slow = {name for name, until in self._slow_until.items() if self._now < until}
        return slow if 2 * len(set(self.fit) - slow) > len(self._last_fit) else set()


class FailureDetector:
    def __init__(
        self,
        config: Config,
        me: Member,
        ledger: Ledger,
        mirror: Mirror,
        workers: Workers,
        pace: Pace | None = None,
    ) -> None:
        """Without a `pace`, this coordinator names none as slow."""
        self._pace, self.slow = pace, set[str]()
        self.relieved: set[str] = set()
        """The slow coordinators that lose their jobs too. A moved job does work again, so these are
        only those whose own vitals show that load is not the cause."""
        self._me, self._ledger, self._workers = me.name, ledger, workers
        self._names = [member.name for member in config.coordinators]
        self.verdicts = Verdicts(me.name, self._names)
        tls = node_context(config.certificates, server=False)
        self._peers = {m.name: Channel(m.address, tls) for m in config.coordinators if m != me}
        self._own_beat, self.handovers = -inf, Handovers()
        self.free: int | None = None
        """On this coordinator's disk, for its next beat."""
        self._mirror, self._reach = mirror, dict[str, tuple[int, frozenset[str]]]()
        mirror.listeners.append(self._follow)
        workers.reached_by_others = self._reached_by_others

    def _reached_by(self, name: str) -> frozenset[str]:
        if (record := self._mirror.records.get(REACH + name)) is None:
            return frozenset()
        if self._reach.get(name, (None,))[0] != record.revision:
            self._reach[name] = record.revision, decode(record.value, frozenset[str])
        return self._reach[name][1]

    def _reached_by_others(self) -> list[frozenset[str]]:
        return [self._reached_by(name) for name in self.verdicts.fit if name != self._me]

    def free_bytes(self) -> list[int]:
        """On this coordinator's disk and on the other fit ones', as far as that is known."""
        others = (beat.free for name, beat in self.verdicts.beats.items() if name != self._me)
        return [free for free in (self.free, *others) if free is not None]

    @property
    def fit(self) -> list[str]:
        """Empty while this coordinator is out of touch with the ledger."""
        is_in_touch = not self._peers or time.monotonic() - self._own_beat < FAILOVER_SECONDS
        return self.verdicts.fit if is_in_touch else []

    @property
    def given_up(self) -> int:
        """How many others have been unfit for long enough to lose their jobs."""
        verdicts, others = self.verdicts, self._peers if self.fit else ()
        return sum(verdicts.unfit_for(name) >= verdicts.patience(name) for name in others)

    @property
    def is_slow(self) -> bool:
        """Whether this coordinator is slow. It knows that even if its own beats do not arrive."""
        return self._me in self.slow or self.verdicts.is_named(self._me)

    @property
    def quick(self) -> list[str]:
        """The fit coordinators that are not slow. Work goes to these."""
        return [name for name in self.fit if name not in self.slow]

    @property
    def repairer(self) -> str:
        return min(self.quick, key=lambda name: (self.verdicts.is_cut_off(name), name), default="")

    async def run(self, has_planner: Callable[[], bool]) -> None:
        if self._pace is None:
            return await self._beat(has_planner)
        async with asyncio.TaskGroup() as parts:
            parts.create_task(self._pace.run())
            parts.create_task(self._relieve_leader(self._pace))
            return await self._beat(has_planner)

    async def _relieve_leader(self, pace: Pace) -> None:
        while True:
            await asyncio.sleep(BEAT_SECONDS)
            if self.quick[:1] == [self._me]:
                await pace.take_lead_from(self.slow)

    async def _beat(self, has_planner: Callable[[], bool]) -> None:
        lags = deque([0.0] * 5, maxlen=5)
        while self._peers:
            due = time.monotonic() + BEAT_SECONDS
            beat = Beat(await self._reaches_majority() and has_planner(), self._workers.any_answer)
            beat = replace(beat, workers=len(self._workers.live), free=self.free)
            if pace := self._pace:
                slow = frozenset(pace.slow(self.verdicts.ailing))
                beat = replace(beat, slow=slow, vitals=pace.vitals, lag=median(lags))
            put = {BEAT + self._me: encode(beat)}
            if self._workers.live.keys() != self._reached_by(self._me):
                put[REACH + self._me] = encode(sorted(self._workers.live))
            with suppress(Unavailable, TimeoutError):
                async with fair_timeout(BEAT_SECONDS):
                    await self._ledger.commit({}, put)
            due = max(due, time.monotonic())
            await asyncio.sleep(due - time.monotonic())
            lags.append(time.monotonic() - due)

    async def _reaches_majority(self) -> bool:
        async def answers(name: str) -> bool:
            try:
                await self._peers[name].call(Ping(), type(None), 2 * BEAT_SECONDS)
            except Unavailable as error:
                if isinstance(error.__cause__, ConnectionRefusedError):
                    self.verdicts.gone.add(name)
                return False
            self.verdicts.gone.discard(name)
            return True

        lacking = len(self._names) // 2
        for answer in asyncio.as_completed([answers(name) for name in self._peers]):
            if not (lacking := lacking - await answer):
                break
        return not lacking

    def _follow(self, changes: Mapping[str, Record | None]) -> None:
        for name in self._names:
            if record := changes.get(BEAT + name):
                self.verdicts.hear(name, decode(record.value, Beat))
                if name == self._me:
                    self._own_beat = time.monotonic()
                else:
                    lacked = self._workers.live.keys() - self._reached_by(name)
                    self.handovers.note(name, lacked, time.monotonic())
                before, self.slow = self.slow, self.verdicts.slow
                self.relieved = self.slow and self.slow & self.verdicts.ailing
                for each in self.slow - before:
                    told = "%s is far slower than the others, which take over its work: %s"
                    log.warning(told, each, self._symptoms(each))
                for each in before - self.slow:
                    log.info("%s is given work again", each)

    def _symptoms(self, name: str) -> str:
        if not ((beat := self.verdicts.beats.get(name)) and beat.vitals):
            return "calls to it are late"
        late, sync, lag = (f"{1000 * seconds:.0f} ms" for seconds in (*beat.vitals, beat.lag))
        return f"its threads wake {late} late, a write takes {sync}, and its loop lags by {lag}"
