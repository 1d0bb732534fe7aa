"""The contract between a planner and a job that brings its own task sets.

The planner keeps the budget, publishes, fences and cancels. The job's `Execution` only schedules.
An `Error` that is raised in any of its methods or its task sets' hooks fails that job alone.
"""

from collections.abc import Callable
from math import inf
from typing import Protocol, TypeVar

from foresum.model.job import Note
from foresum.model.snapshot import Manifest
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.machines import Machine

T = TypeVar("T")


class Execution(Protocol):
    """Outcomes reach its task sets through the dispatcher. A `step` follows every event."""

    def step(self, now: float) -> float:
        """Schedule what can run. Returns when the next step is due, which may be `inf`: there is
        also one after each check for late attempts, a few times a second."""

    def lose(self, machine: Machine, now: float) -> None:
        """A worker has left. Its attempts' splits are waiting already: reopen what it held."""

    def progress(self) -> Note:
        """Why the job waits or how far it has got, for its message."""


class Replanned:
    """An execution that plans as it goes, and runs one other at a time."""

    _running: Execution | None = None

    def step(self, now: float) -> float:
        return self._running.step(now) if self._running else inf

    def lose(self, machine: Machine, now: float) -> None:
        if self._running:
            self._running.lose(machine, now)

    def progress(self) -> Note:
        return self._running.progress() if self._running else Note()


class Host(Protocol):
    """Once the job is over, for any reason, its workers are told to forget it."""

    @property
    def dispatcher(self) -> Dispatcher:
        """For all the job's task sets. Its `note` takes a line for the job's log."""

    def call(
        self,
        purpose: str,
        function: Callable[..., T],
        args: tuple[object, ...],
        then: Callable[[T], None],
        *,
        otherwise: Callable[[], None] | None = None,
    ) -> None:
        """Run the module-level `function(engine, *args)` in one of the planner's executors.

        If it fails, the job does. But after an estimate, the job goes on by `otherwise`.
        """

    def publish(self, manifest: Manifest) -> None:
        """Publish an early answer. Once one is ready, the job's work is no longer urgent."""

    def finish(self, manifest: Manifest) -> None:
        """Publish the exact answer, and end the job. The host sets its version, cost and age."""
