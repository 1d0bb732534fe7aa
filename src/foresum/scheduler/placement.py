"""Which machine does which piece of work."""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from typing import Generic, NamedTuple, TypeVar

from foresum.scheduler.machines import Machine
from foresum.scheduler.pacing import Steps, at_once

T = TypeVar("T")
LEAST_GAIN = 1e-9
MOVABLE = 32
"""So many of a taker's items are weighed for a move."""
STEP_ITEMS, STEP_MOVES = 4096, 64
"""One step of `balancing` deals so many items, or tries so many moves."""


@dataclass
class Placement(Generic[T]):
    assignments: dict[str, list[T]] = field(default_factory=lambda: defaultdict(list))
    """By machine, in the order given."""
    finish: dict[str, float] = field(default_factory=dict)
    """By machine, in seconds from now."""
    stranded: list[T] = field(default_factory=list)
    """What none of the machines may take."""

    @property
    def count(self) -> int:
        return sum(map(len, self.assignments.values()))

    def extend(self, later: "Placement[T]") -> None:
        for name, items in later.assignments.items():
            self.assignments[name] += items
        self.finish |= later.finish
        self.stranded += later.stranded


def without(machines: dict[str, Machine], names: Iterable[str]) -> dict[str, Machine]:
    """It may be the very same dict, so never change it."""
    rest = machines
    for name in names:
        if name in rest:
            rest = machines.copy() if rest is machines else rest
            del rest[name]
    return rest


def sample(machines: dict[str, Machine], least: int, turn: int) -> dict[str, Machine]:
    """An even share of the machines, of so many or more. Each turn has the next share."""
    if (stride := len(machines) // least) < 2:
        return machines
    return dict(islice(machines.items(), turn % stride, None, stride))


def assigning(
    items: Iterable[T],
    cost: Callable[[T], float],
    machines: dict[str, Machine],
    wait: Callable[[Machine], float],
    takers: Callable[[T], Iterable[str]] | None = None,
    *,
    horizon: float = inf,
    setup: float = 0.0,
    speed: Callable[[Machine], float] = lambda machine: machine.speed,
    each_step: int = 1 << 30,
) -> Steps[Placement[T]]:
    """Give each item in turn to the machine that would finish it soonest.

    So the first items go to fast machines, and predicted finish times come out level. `cost` is
    in seconds at full speed. Without `takers` any machine may take any item. An item is left out
    if it could not start within `horizon`.

    A machine spends `setup` before its first item. Among `takers`, that counts once more for each
    user whom it would delay there, so a busy pool is given a few large tasks and not many small.

    A step weighs `each_step` items or machines.
    """
    result: Placement[T] = Placement()
    free: dict[str, float] = {}
    slowness: dict[str, float] = {}
    heap: list[tuple[float, str]] = []

    def soonest(names: Iterable[str], work: float) -> Iterator[tuple[float, str]]:
        for name in names:
            if name in machines:
                if name not in free:  # a few chunks with their own holders meet only those
                    slowness[name] = 1 / speed(machines[name])
                    free[name] = wait(machines[name]) + setup * slowness[name]
                yield free[name] + work * slowness[name], name

    def with_delays(choice: tuple[float, str]) -> tuple[float, str]:
        finish, name = choice
        delayed = 0 if name in result.finish else machines[name].users
        return finish + delayed * setup * slowness[name], name

    for count, item in enumerate(items, 1):
        if not count % each_step:
            yield
        work = cost(item)
        if takers is None:
            for entry in () if heap else soonest(machines, work):
                heapq.heappush(heap, entry)
                if not len(heap) % each_step:
                    yield
            choice = heap[0] if heap else None
        else:
            choice = min(soonest(takers(item), work), key=with_delays, default=None)
        if choice is None:
            result.stranded.append(item)
        elif free[name := choice[1]] <= horizon:
            result.finish[name] = free[name] = free[name] + work * slowness[name]
            result.assignments[name].append(item)
            if heap:
                heapq.heapreplace(heap, (free[name] + work * slowness[name], name))
    return result


assign = at_once(assigning)


class Taker(NamedTuple):
    """A machine, as `balance` weighs it. Times are in seconds."""

    start: float
    each: float
    toll: float
    """The time that calling on it at all would cost other jobs."""
    weight: float
    """Its finish time counts so many times."""


def balancing(
    choices: Mapping[int, tuple[str, ...]], takers: Mapping[str, Taker]
) -> Steps[Placement[int]]:
    """Give each of many items of one size to one of its `choices`, so as to level finish times.

    Each item begins at its `usual` choice, and only as many move as must. So a worker reads much
    the same half of its copies for every job, and that half may fit in its page cache.
    """
    result = Placement[int]()
    shares: dict[str, list[int]] = {name: [] for name in takers}
    for count, (item, names) in enumerate(choices.items(), 1):
        (shares[usual(item, names)] if names else result.stranded).append(item)
        if not count % STEP_ITEMS:
            yield
    yield from _Levelling(choices, takers, shares).run()
    for name, own in shares.items():
        if own:
            result.assignments[name] = own
            result.finish[name] = takers[name].start + len(own) * takers[name].each
    return result


balance = at_once(balancing)


def usual(item: int, names: tuple[str, ...]) -> str:
    return names[item % len(names)]


class _Levelling:
    """Moves items between the shares, always from the taker that would end last."""

    def __init__(
        self,
        choices: Mapping[int, tuple[str, ...]],
        takers: Mapping[str, Taker],
        shares: dict[str, list[int]],
    ) -> None:
        self._choices, self._shares = choices, shares
        self._steps = {name: taker.each * taker.weight for name, taker in takers.items()}
        self._ends = {
            name: (t.start + t.toll + len(shares[name]) * t.each) * t.weight
            for name, t in takers.items()
        }

    def run(self) -> Steps[None]:
        """Until some taker proves to be stuck, another may pass an item on to make room for one."""
        ends, shares, hops = self._ends, self._shares, 2
        latest = sorted((-end, name) for name, end in ends.items())
        turns = 0
        while latest:
            if not (turns := turns + 1) % STEP_MOVES:
                yield
            end, name = heapq.heappop(latest)
            if -end != ends[name] or not shares[name]:
                continue
            limit = ends[name] * (1 - LEAST_GAIN)
            changed = self._pass(name, limit, 1) or (hops > 1 and self._pass(name, limit, hops))
            hops = hops if changed else 1
            for each in changed or ():
                heapq.heappush(latest, (-ends[each], each))

    def _pass(self, giver: str, limit: float, hops: int) -> tuple[str, ...]:
        """Gives the takers whose ends have changed. The one that gains ends before the limit."""
        ends, steps = self._ends, self._steps
        offers = sorted(
            (ends[other] + steps[other], item, other)
            for item in self._shares[giver][-MOVABLE:]
            for other in self._choices[item]
            if other != giver
        )
        for end, item, other in offers if hops > 1 else offers[:1]:
            if changed := (other,) if end < limit else hops > 1 and self._pass(other, limit, 1):
                if ends[other] + steps[other] < limit:
                    self._shares[giver].remove(item)
                    self._shares[other].append(item)
                    ends[giver] -= steps[giver]
                    ends[other] += steps[other]
                return giver, *changed
        return ()
