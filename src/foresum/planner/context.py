"""What the jobs of one planner share, and what the parts of one stage share."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from foresum.model.config import Limits
from foresum.model.plan import Plan
from foresum.model.tuning import Tuning
from foresum.planner.compute.calls import Compute
from foresum.planner.inputs import Source
from foresum.planner.lifecycle import Lifecycle
from foresum.planner.outlet import Outlet
from foresum.planner.scans.affinity import Affinity
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.pool import Pool


@dataclass(frozen=True)
class Shared:
    tuning: Tuning
    limits: Limits
    pool: Pool
    affinity: Affinity
    outlet: Outlet
    clock: Callable[[], float]
    crowd: Callable[[], int]
    """How many jobs the planner has."""
    dispatchers: Callable[[], Iterable[Dispatcher]]
    """Of all those."""


@dataclass(frozen=True)
class Context:
    shared: Shared
    source: Source
    plan: Plan
    life: Lifecycle
    dispatcher: Dispatcher
    compute: Compute
