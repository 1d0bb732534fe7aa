"""What a running job is given."""

from collections.abc import Callable
from dataclasses import dataclass

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.job import Job
from foresum.model.snapshot import Manifest
from foresum.model.synopsis import Synopsis
from foresum.model.table import Table
from foresum.model.tuning import Tuning
from foresum.planner import sweep
from foresum.planner.dispatch import Outlet
from foresum.planner.pool import Pool


@dataclass(frozen=True)
class Inputs:
    """A job, and what its blob ids stand for."""

    job: Job
    epoch: int
    last: Manifest | None
    table: Table
    synopsis: Synopsis | None
    lookups: dict[str, pa.Table]
    age: float
    """The seconds since it was submitted."""

    @property
    def key(self) -> str:
        return f"{self.job.id}/{self.epoch}"


@dataclass(frozen=True)
class Shared:
    """What the jobs of one planner have in common."""

    tuning: Tuning
    engine: Engine
    pool: Pool
    affinity: sweep.Affinity
    outlet: Outlet
    clock: Callable[[], float]
    crowd: Callable[[], int]
    """How many they are."""
