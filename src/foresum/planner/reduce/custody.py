"""Keeping a job's held runs while its owners, links and workers come and go.

A run stays on its worker when a link closes or the job changes owner, so `Salvage` asks for it.
It also asks for the reduces that an earlier owner began, which `worker.storage.reduces` keeps.

A run does go with its worker, and to scan one worker's part again is cheap. But every reduce needs
every run, so losses that come faster than those scans would stall the job. `Spares` therefore gives
each run a second holder, once the pool loses workers more than once in a job's time.
"""

from bisect import bisect
from collections.abc import Callable, Iterable
from functools import partial
from math import inf

from msgspec.structs import replace
from pyroaring import AbstractBitMap

from foresum.model.costs import FETCH_BYTE_SECONDS, FETCH_SECONDS, QUERY_CPU
from foresum.model.messages.custody import CopyRuns, FindRuns
from foresum.model.messages.tasks import Held, Holding, Outcome, Reduce
from foresum.pieces.leases import LEASE_SECONDS
from foresum.scheduler import Attempt, Dispatcher, Machine, Policy, TaskSet

LOSSES = 2
"""In a time as long as the job's, after which its runs are copied."""
PARTNERS = 4
"""A worker's runs are copied to so many others, so that it is called on by few."""


class Salvage(TaskSet):
    """A split is one question to one worker."""

    def __init__(self, dispatcher: Dispatcher, lineage: str, take: Callable[[Held], bool]) -> None:
        """`take` counts a run, unless the job has no use for it."""
        super().__init__(dispatcher, Policy(tries=1))
        self.lineage, self._take = lineage, take
        self.reduces: list[tuple[Reduce, str]] = []
        """The tasks that earlier owners began, each with the worker that has its outcome."""
        self.absent: set[str] = set()
        """The workers that have left with some of the job's work."""
        self._names: list[str] = []
        self._found: list[Held] = []
        self._waits_until = self._asks_until = -inf

    def take_over(self, now: float) -> None:
        """Ask every worker. A planner that has just started has yet to meet some of them."""
        self._ask(self.dispatcher.machines)
        self._waits_until = now + 2 * self.dispatcher.pool.silence
        self._asks_until = now + LEASE_SECONDS

    def join(self, name: str, now: float) -> None:
        if name in self.absent or now < self._asks_until:
            self.absent.discard(name)
            self._ask([name])

    def step(self, now: float) -> float:
        """Returns the time until which the job should begin no scan, unless it hears more."""
        self.schedule(now)
        pool = self.dispatcher.pool
        until = pool.first_met + pool.silence if self.is_done else inf
        if now >= (until := min(until, self._waits_until)) and self._found:
            # A duplicate of one chunk must not shut out the run that it was a duplicate of.
            found, self._found = sorted(self._found, key=lambda run: -len(run.chunks)), []
            if taken := sum(len(run.chunks) for run in found if self._take(run)):
                self.dispatcher.note(f"took over the state of {taken} chunks from the workers")
        return until

    def _ask(self, names: Iterable[str]) -> None:
        first = len(self._names)
        self._names += names
        self.add(range(first, len(self._names)))

    def cost(self, split: int) -> float:
        return QUERY_CPU

    def holders(self, split: int) -> list[str]:
        return [self._names[split]]

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, Holding)
        self.reduces += [(task, worker) for task in outcome.reduces]
        self._found += outcome.held

    def _speculate(self, late: list[Attempt], now: float) -> None:
        """No other worker can answer."""

    def _send(self, splits: list[int], machine: Machine, now: float) -> int:
        return self.dispatcher.ask(machine, partial(FindRuns, lineage=self.lineage), now)


class Spares(TaskSet):
    """A split is one copy of one run."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        super().__init__(dispatcher, Policy(tries=2, is_batched=True))
        self.is_on = False
        self._copies: list[Held] = []
        self._places: dict[str, Held] = {}
        """By id, each run that it protects, with its present holders."""

    def is_due(self, age: float, now: float) -> bool:
        """Whether to turn it on."""
        since = now - age - self.dispatcher.need
        return not self.is_on and self.dispatcher.pool.losses_since(since) >= LOSSES

    def protect(self, run: Held) -> None:
        if self.is_on:
            self._places[run.id] = run
            self.add([len(self._copies)])
            self._copies.append(run)

    def locate(self, run: Held) -> Held:
        return self._places.get(run.id, run)

    def drop(self, is_gone: Callable[[Held], bool]) -> list[Held]:
        """Returns the runs that are left with one of their two holders, and so are copied again."""
        left = []
        for run in self._places.values():
            if run.spare and is_gone(run):
                left.append(replace(run, worker=run.spare, spare=""))
            elif run.spare and run.spare not in self.dispatcher.machines:
                left.append(replace(run, spare=""))
        for run in left:
            self.protect(run)
        return left

    def cost(self, split: int) -> float:
        return FETCH_SECONDS + FETCH_BYTE_SECONDS * self._copies[split].size

    def speed(self, machine: Machine) -> float:
        return 1.0

    def holders(self, split: int) -> list[str]:
        """Workers whose names are far from the holder's, and so seldom on its machine."""
        names, holder = self.dispatcher.pool.names, self._copies[split].worker
        far = bisect(names, holder) + len(names) // 2
        partners = (names[(far + step) % len(names)] for step in range(min(PARTNERS, len(names))))
        return [name for name in partners if name != holder] or [""]

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, Holding)
        for run in outcome.held:
            if self._places[run.id].worker == run.worker:
                self._places[run.id] = replace(run, spare=worker)

    def _wait(self, machine: Machine, now: float) -> float:
        """A copy passes the worker's queue."""
        return self._loads.get(machine, 0.0)

    def _book(self, machine: Machine, work: float, now: float) -> None:
        """Nor does a copy lengthen that queue."""

    def late(self, now: float) -> list[Attempt]:
        """Nothing waits for a copy."""
        return []

    def _send(self, splits: list[int], machine: Machine, now: float) -> int:
        dispatcher, held = self.dispatcher, [self._copies[split] for split in splits]
        peers = dispatcher.addresses_of(run.worker for run in held)
        order = partial(CopyRuns, held=held, peers=peers, is_urgent=dispatcher.is_urgent)
        return dispatcher.ask(machine, order, now)
