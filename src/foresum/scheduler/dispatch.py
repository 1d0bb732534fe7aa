"""A job's one way to the workers and back: who is there, task numbers, specs and urgency."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import count
from math import inf
from operator import attrgetter
from typing import Protocol, TypeVar, cast

from foresum.model.errors import QueryError
from foresum.model.messages.cells import Delegation
from foresum.model.messages.custody import CustodyOrder
from foresum.model.messages.tasks import (
    Assign,
    Failed,
    Forget,
    JobSpec,
    Lane,
    Order,
    Outcome,
    Prefetch,
    Recall,
    Task,
    Urgency,
)
from foresum.model.plan import Plan
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import Chunk
from foresum.model.tuning import Tuning
from foresum.scheduler.blame import Blame
from foresum.scheduler.machines import Cell, Machine, Queue
from foresum.scheduler.pacing import Steps, step_on
from foresum.scheduler.pool import Pool
from foresum.scheduler.speculation import Speculation
from foresum.scheduler.timings import Timings

T = TypeVar("T")
WorkerOrder = Order | CustodyOrder | Delegation | Prefetch


class WorkerOutlet(Protocol):
    """No method may call back into the planner."""

    def to_worker(self, name: str, message: WorkerOrder) -> None: ...


class Owner(Protocol):
    """A task set, as its dispatcher sees it."""

    def hear(self, outcome: Outcome, now: float) -> None: ...

    def lose(self, machine: Machine, now: float) -> None: ...

    def check(self, now: float) -> None: ...

    def stop(self) -> None: ...


class Dispatcher:
    def __init__(
        self,
        key: str,
        spec: JobSpec | None,
        pool: Pool,
        outlet: WorkerOutlet,
        tuning: Tuning,
        table: str = "",
        note: Callable[[str], None] = lambda _: None,
    ) -> None:
        """Work that is no query's has no `spec`. `table` names the version that is scanned.

        `note` takes a line for the job's log.
        """
        self.pool, self.tuning, self.note = pool, tuning, note
        self.partitions, self.user = (spec.partitions, spec.user) if spec else (1, "")
        self.group = spec.allowance.group if spec else ""
        self.time_zone = spec.plan.time_zone if spec else ""
        self._key, self._spec, self._outlet = key, spec, outlet
        self.speculation = Speculation(tuning.planner, self.user)
        self.table, self._numbers = table, count()
        self.addresses: dict[str, str] = {}
        """Of peers that are not in the pool: those in other cells."""
        self._have_spec: set[Machine] = set()
        self._keepers: set[Machine] = set()
        """These keep the job's pieces for this planner, though they may have no spec."""
        self.is_urgent, self.need = True, 0.0
        """As in `Urgency`. Every task carries both."""
        self.placed_at = -inf
        """When its read of all the shards had its turn. It is infinite while that waits."""
        self.open: dict[int, Machine] = {}
        """The machine of each task that is still awaited."""
        self.owners: dict[int, Owner] = {}
        self._aside: set[int] = set()
        self.is_behind = False
        """Whether work was put off to keep a step short, so that the next is due at once."""
        self.fallback: Callable[[QueryError], None] | None = None
        """While the job has another way to its answer, this hears of each task's refusal."""
        self.blame = Blame(tuning, pool.machines, note)
        self.bars, self.timings = self.blame.bars, Timings()

    @property
    def plan(self) -> Plan:
        assert self._spec
        return self._spec.plan

    @property
    def machines(self) -> dict[str, Machine]:
        return self.pool.machines

    def usable(self, now: float) -> dict[str, Machine]:
        return self.pool.usable(now)

    def queue(self, lane: Lane) -> Queue:
        """What the job's tasks in a lane now wait behind."""
        return "urgent" if lane == "sweep" and self.is_urgent else lane

    def wait(self, machine: Machine, lane: Lane, now: float) -> float:
        """The seconds before a task given now would start. A job that is not ready passes all that
        is larger, so each user there holds it up by about its own size at most."""
        wait = machine.wait(queue := self.queue(lane), now)
        is_passing = queue == "urgent" and self.need
        return min(wait, (1 + machine.users) * self.need) if is_passing else wait

    def hear(self, machine: Machine, outcome: Outcome, now: float) -> None:
        """The outcome of a task that is no longer awaited is dropped."""
        self.timings.note_outcome(machine, outcome, now)
        if isinstance(outcome, Failed):
            self.note(f"a task failed on {machine.name} ({outcome.kind}): {outcome.message}")
        try:
            if owner := self.owners.get(outcome.number):
                owner.hear(outcome, now)
        except QueryError as refusal:
            self.refuse(refusal)

    def refuse(self, refusal: QueryError) -> None:
        """Fails the job, or recalls all its tasks and turns to its `fallback`."""
        if self.fallback is None:
            raise refusal
        self.stop()
        self.fallback(refusal)

    def stop(self) -> None:
        for owner in dict.fromkeys(self.owners.values()):
            owner.stop()

    def lose(self, machine: Machine, now: float) -> None:
        self.blame.lose(machine.name, now)
        if isinstance(machine, Cell) and machine in self._have_spec:  # the members' runs outlive it
            for member in self._linked(filter(None, map(self.machines.get, machine.members))):
                self._keepers.add(member)
                self._tell(member, Urgency(self._key, self.is_urgent, self.need))
        for owner in dict.fromkeys(self.owners.values()):
            owner.lose(machine, now)

    def check(self, now: float) -> None:
        """Have every task set look for attempts that are silent or late."""
        for owner in dict.fromkeys(self.owners.values()):
            owner.check(now)

    def bundle(self, shares: dict[str, T]) -> tuple[dict[str, T], dict[Cell, dict[str, T]]]:
        """Of some workers' shares of a task: those to send straight to them, and those by cell.

        A cell's scheduler knows of no bars.
        """
        if len(shares) <= self.tuning.cells.size or not self.pool.cells or self.bars:
            return shares, {}
        bundles: dict[Cell | None, dict[str, T]] = defaultdict(dict)
        for name, share in shares.items():
            bundles[self.machines[name].cell][name] = share
        direct = bundles.pop(None, {})
        for cell in [cell for cell, bundle in bundles.items() if len(bundle) == 1]:
            direct |= bundles.pop(cell)
        return direct, cast(dict[Cell, dict[str, T]], bundles)

    def enlist(self, machine: Machine) -> int:
        """Await a new task from a machine, and return its number."""
        self.open[number := next(self._numbers)] = machine
        return number

    def send(
        self, machine: Machine, lane: Lane, task: Task, now: float, peers: Iterable[str] = ()
    ) -> int:
        order = self._assign(machine, lane, task, peers, now)
        self._outlet.to_worker(machine.name, order)
        machine.take_task(now, self.pool.silence)
        self.blame.began = min(self.blame.began, now)
        return order.number

    def ask(self, machine: Machine, make: Callable[[str, int], CustodyOrder], now: float) -> int:
        """As `send`, for an order that `make` makes of the job's name and a task's number."""
        self._keepers.add(machine)
        self._outlet.to_worker(machine.name, order := make(self._key, self.enlist(machine)))
        machine.take_task(now, self.pool.silence)
        return order.number

    def prefetch(self, pack: Pack, names: Iterable[str]) -> None:
        """Have these of a pack's holders fetch it, each from its parent among them."""
        for name in names:
            self._outlet.to_worker(name, Prefetch(pack, self.addresses_of(pack.holders)))

    def addresses_of(self, peers: Iterable[str]) -> dict[str, str]:
        known, others = self.pool.machines, self.addresses
        names = (name for name in sorted(peers) if name in known or name in others)
        return {n: known[n].hello.address if n in known else others[n] for n in names}

    def delegate(
        self,
        cell: Cell,
        lane: Lane,
        task: Task,
        shares: dict[str, list[int]],
        now: float,
        peers: Iterable[str] = (),
        pace: float = 0.0,
        files: dict[str, list[Chunk]] | None = None,
        may_move: bool = False,
    ) -> int:
        """The arguments are as in a `Delegation`."""
        order = self._assign(cell, lane, task, peers, now)
        delegation = Delegation(cell.relay, order, shares, self.table, pace, files or {}, may_move)
        self._outlet.to_worker(cell.relay, delegation)
        cell.take_task(now, self.tuning.cells.silence)
        return order.number

    def recall(self, number: int, chunks: int, *, spares_begun: bool = False) -> None:
        self._tell(self.open[number], Recall(self._key, number, chunks, spares_begun))

    def demote(self, need: float) -> None:
        """The job is ready, so the work that it has out yields to that of jobs which are not."""
        self.is_urgent, self.need = False, need
        for machine in self._linked(self.open.values()):
            self._tell(machine, Urgency(self._key, False, need))

    def set_aside(self, number: int) -> None:
        """The task stays open, but its worker has done with it, and need not report as if busy."""
        self._aside.add(number)
        self.open[number].answered += 1

    def close(self, number: int) -> None:
        if number in self._aside:
            self._aside.remove(number)
            self.open[number].answered -= 1
        self.open.pop(number).tasks -= 1
        self.owners.pop(number, None)
        self.timings.note_closed(number)

    def abandon(self, number: int, chunks: int = 0) -> None:
        """Stop waiting for a task, and save the worker what it has not begun."""
        if number not in self.open:  # the stage has been dismissed
            return
        if self.pool.has(self.open[number]):
            self.recall(number, chunks)
        self.close(number)

    def dismiss(self, *, is_over: bool = True) -> None:
        """Free every worker that heard of the job. Unless it is over, they keep its pieces."""
        for number in list(self.open):
            self.close(number)
        machines = sorted(self._have_spec | self._keepers, key=attrgetter("hello.name"))
        if rest := step_on(self._tell_all(machines, Forget(self._key, is_over))):
            self.pool.chores.append(rest)
        self._keepers.clear()
        self._have_spec.clear()

    def _assign(
        self, machine: Machine, lane: Lane, task: Task, peers: Iterable[str], now: float
    ) -> Assign:
        number, addresses = self.enlist(machine), self.addresses_of(peers)
        kind = type(task).__name__ + ("" if self.is_urgent else " after ready")
        self.timings.note_sent(number, kind, machine, now)
        spec = None if machine in self._have_spec else self._spec
        self._have_spec.add(machine)
        stretch = self.pool.stretch
        return Assign(
            self._key, number, lane, task, spec, addresses, stretch, self.is_urgent, self.need
        )

    def _tell_all(self, machines: list[Machine], order: Order) -> Steps[None]:
        for told, machine in enumerate(filter(self.pool.has, machines), 1):
            self._tell(machine, order)
            if not told % (4 * self.tuning.planner.burst):
                yield

    def _tell(self, machine: Machine, order: Order) -> None:
        if isinstance(machine, Cell):
            self._outlet.to_worker(machine.relay, Delegation(machine.relay, order))
        else:
            self._outlet.to_worker(machine.name, order)

    def _linked(self, machines: Iterable[Machine]) -> list[Machine]:
        return sorted(filter(self.pool.has, set(machines)), key=attrgetter("hello.name"))
