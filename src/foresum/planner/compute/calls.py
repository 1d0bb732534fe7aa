"""One job's side of the executors: what it has asked them for, and what to do with each answer.

A planner has no engine. All that needs one is a function of its arguments alone, which runs in an
executor while the planner gets on with other jobs.
"""

from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from foresum.planner.compute.computations import in_time_zone
from foresum.planner.compute.faults import note_of
from foresum.planner.inputs import Inputs
from foresum.planner.outlet import Computation, Outlet
from foresum.scheduler.critical_path import Path, Trail

T = TypeVar("T")


class Awaited(NamedTuple):
    then: Callable[[Any], None]
    path: Path
    """The job's, which ends when the call was made."""
    otherwise: Callable[[], None] | None


class Compute:
    def __init__(
        self, inputs: Inputs, time_zone: str, outlet: Outlet, clock: Callable[[], float]
    ) -> None:
        self._inputs, self._time_zone, self._outlet, self._clock = inputs, time_zone, outlet, clock
        self.open: dict[Computation, Awaited] = {}
        """The oldest first."""
        self.is_urgent = True
        born, compiling = clock() - inputs.age, {"compile": inputs.compiled_in}
        self.trail = Trail(Path(born).then(born + inputs.age, "submit", compiling))
        """The job's tasks continue it too."""

    def call(
        self,
        purpose: str,
        function: Callable[..., T],
        args: tuple[object, ...],
        then: Callable[[T], None],
        reused: tuple[object, ...] = (),
        is_light: bool = False,
        otherwise: Callable[[], None] | None = None,
    ) -> None:
        """Run the module-level `function(engine, *args)`.

        If it fails, the job does, unless it is an estimate that the job can do without. That goes
        on by `otherwise`.
        """
        inputs, args = self._inputs, (self._time_zone, function, *args)
        computation = Computation(
            inputs.key, inputs.job.user, purpose, in_time_zone, args, reused, self.is_urgent
        )
        computation.is_light = is_light
        self.open[computation] = Awaited(then, self.trail.at(self._clock()), otherwise)
        self._outlet.to_executor(computation)

    def hear(self, computation: Computation, result: object) -> None:
        awaited = self.open.pop(computation)
        self.trail.path = awaited.path.then(self._clock(), "executor")
        awaited.then(result)

    def fail(self, computation: Computation, error: Exception, note: Callable[[str], None]) -> None:
        if (otherwise := self.open[computation].otherwise) is None:
            raise error
        del self.open[computation]
        note(note_of(error, self._inputs.job.id))
        otherwise()

    def dismiss(self) -> None:
        if self.open:
            self.open.clear()
            self._outlet.withdraw(self._inputs.key)
