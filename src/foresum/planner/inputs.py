"""What a job is given."""

from dataclasses import dataclass

import pyarrow as pa

from foresum.model.job import Job
from foresum.model.snapshot import Manifest
from foresum.model.synopsis import Synopsis
from foresum.model.table import Table


@dataclass(frozen=True)
class Source:
    """A job, and what its blob ids stand for. It is all that an executor knows of the job."""

    job: Job
    table: Table
    synopsis: Synopsis | None
    lookups: dict[str, pa.Table]

    @property
    def reused(self) -> tuple[object, ...]:
        """What an executor need be sent only once, for all jobs."""
        return self.table, *self.lookups.values(), *([self.synopsis] if self.synopsis else [])


@dataclass(frozen=True)
class Inputs:
    """One epoch of a job."""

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

    @property
    def source(self) -> Source:
        return Source(self.job, self.table, self.synopsis, self.lookups)
