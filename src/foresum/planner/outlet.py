"""All that a planner asks of the world around it."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

from foresum.model.messages.control import Bill, Conclude, Publish
from foresum.scheduler.dispatch import WorkerOrder as WorkerOrder
from foresum.scheduler.dispatch import WorkerOutlet


@dataclass(eq=False)
class Computation:
    """A call of `function(engine, *args)` in an executor. It has no effects, so may be retried."""

    job: str
    """The job's id and epoch."""
    user: str
    purpose: str
    """In words that follow "while", such as "estimating"."""
    function: Callable[..., Any]
    args: tuple[object, ...]
    reused: tuple[object, ...] = ()
    """The large immutable objects within `args`, which other jobs have too."""
    is_urgent: bool = True
    """Whether the job needs it to be ready."""
    is_light: bool = False
    """Whether it only finishes a little state, and so may need no executor."""


class SnapshotOutlet(Protocol):
    def to_coordinator(self, message: Publish | Conclude) -> None:
        """A snapshot is answered by `Planner.acknowledge`, `reject` or `stop`."""


class Outlet(WorkerOutlet, SnapshotOutlet, Protocol):
    def to_executor(self, computation: Computation) -> None:
        """It is answered by `Planner.computed`, unless it is withdrawn."""

    def bill(self, bill: Bill) -> None:
        """It reaches the coordinator before any later `Conclude`."""

    def withdraw(self, job: str) -> None:
        """Drop the computations of a job, running or not."""
