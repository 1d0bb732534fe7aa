"""The one budget for the time that a job spends on planning.

Placing chunks and checking for stragglers weigh every machine or task, and can always be done again
to some gain. So each rests afterwards, for long enough that all the planner's jobs together would
keep to its `planning_share`. The rest of its time is left for hearing workers.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Protocol

from foresum.model.tuning import Tuning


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
        self.next = self._ended + (self._ended - began) * shared.crowd() * (1 - share) / share

    def keep_within(self, least: float, most: float) -> None:
        """Bound the rest that has just begun."""
        self.next = self._ended + max(least, min(self.next - self._ended, most))
