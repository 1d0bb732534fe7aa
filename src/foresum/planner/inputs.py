"""What a job is given."""

from dataclasses import dataclass

import pyarrow as pa

from foresum.model.catalog.versions import reusable
from foresum.model.job import ANSWERS_EDITION, Job
from foresum.model.snapshot import Manifest, Run
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table


def resume_of(job: Job, last: Manifest | None) -> Run | None:
    """The state that a job's last snapshot carries, unless another edition may have made it."""
    return last.resume if last and job.edition == ANSWERS_EDITION else None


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
        shared = *reusable(self.table), *(reusable(self.synopsis) if self.synopsis else ())
        return *shared, *self.lookups.values()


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
    spent: float = 0.0
    """By earlier owners, if that is more than `last` says."""
    compiled_in: float = 0.0
    """The part of its `age` since this planner was given it."""

    @property
    def key(self) -> str:
        return f"{self.job.id}/{self.epoch}"

    @property
    def resume(self) -> Run | None:
        return resume_of(self.job, self.last)

    @property
    def source(self) -> Source:
        return Source(self.job, self.table, self.synopsis, self.lookups)
