"""Which machine does which piece of work."""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from typing import Generic, NamedTuple, TypeVar

from foresum.scheduler.pacing import Steps, at_once
from foresum.scheduler.pool import Machine

T = TypeVar("T")
PLACED_AGAIN = 4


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


def balance(choices: Mapping[T, tuple[str, ...]], takers: Mapping[str, Taker]) -> Placement[T]:
    """Give each of many items of one size to one of its `choices`, so as to level finish times.

    An item is placed blind to the later ones, so the last few of each taker are placed again.
    """
    steps = {name: taker.each * taker.weight for name, taker in takers.items()}
    ends = {name: (t.start + t.each + t.toll) * t.weight for name, t in takers.items()}
    result = Placement[T]()
    shares = result.assignments

    def place(items: Iterable[tuple[T, tuple[str, ...]]]) -> None:
        for item, names in items:
            if len(names) == 2:
                name, other = names
                name = name if ends[name] <= ends[other] else other
            elif not (name := min(names, key=ends.__getitem__, default="")):
                result.stranded.append(item)
                continue
            if name not in shares:
                ends[name] -= takers[name].toll * takers[name].weight
            ends[name] += steps[name]
            shares[name].append(item)

    place(choices.items())
    for name in sorted(shares, key=lambda name: steps[name] - ends[name]):
        shares[name], last = shares[name][:-PLACED_AGAIN], shares[name][-PLACED_AGAIN:]
        for item in last:
            ends[name] -= steps[name]
            place([(item, choices[item])])
    for name, own in list(shares.items()):
        if own:
            result.finish[name] = takers[name].start + len(own) * takers[name].each
        else:
            del shares[name]
    return result
