"""The one budget for the time that a job spends on planning.

Placing chunks and checking for stragglers weigh every machine or task, and can always be done again
to some gain. So each rests afterwards, for long enough that all the planner's jobs together would
keep to its `planning_share`. The rest of its time is left for hearing workers.

Planning that grows with the pool is written as `Steps`, so that other jobs wait for only a slice.
"""

from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager
from typing import ParamSpec, Protocol, TypeVar

from foresum.model.tuning import Tuning

P = ParamSpec("P")
T = TypeVar("T")
Steps = Generator[None, None, T]
"""Work that yields wherever its caller may put the rest off. Anything may change meanwhile."""


def step_on(steps: Steps[None]) -> Steps[None] | None:
    """Take one step. Returns what is left, if anything is."""
    return steps if next(steps, "done") is None else None


def at_once(steps: Callable[P, Steps[T]]) -> Callable[P, T]:
    """The same work, with no pause."""

    def run(*args: P.args, **options: P.kwargs) -> T:
        work = steps(*args, **options)
        try:
            while True:
                next(work)
        except StopIteration as end:
            result: T = end.value
            return result

    return run


class Paced(Protocol):
    """A planner, or a scheduler."""

    @property
    def tuning(self) -> Tuning: ...

    @property
    def clock(self) -> Callable[[], float]: ...

    @property
    def crowd(self) -> Callable[[], int]: ...


class Pace:
    def __init__(self, shared: Paced, part: float) -> None:
        """`part` is this activity's, of the budget."""
        self._shared, self._share = shared, part * shared.tuning.planner.planning_share
        self.next = 0.0
        """When the activity may next be done."""

    @contextmanager
    def spending(self) -> Iterator[None]:
        shared, share, began = self._shared, self._share, self._shared.clock()
        yield
        self._ended = shared.clock()
        rest = (self._ended - began) * shared.crowd() * (1 - share) / share
        self.next = max(self.next, self._ended) + rest

    def keep_within(self, least: float, most: float) -> None:
        """Bound the rest that has just begun."""
        self.next = self._ended + max(least, min(self.next - self._ended, most))
