"""A planner's orders about a job's held runs. Each is answered by an outcome.

They need no executor, so they pass a worker's queue. Each also has the worker keep the job's runs
until that planner forgets the job.
"""

from msgspec import Struct

from foresum.model.messages.tasks import Held, Reduce


class FindRuns(Struct, frozen=True):
    """List the job's scanned runs of this lineage, whichever owner or link they were made for."""

    job: str
    number: int
    lineage: str


class CopyRuns(Struct, frozen=True):
    """Keep a copy of these runs. The answer leaves out any that could not be copied."""

    job: str
    number: int
    held: list[Held]
    peers: dict[str, str]
    """The holders' addresses."""
    is_urgent: bool


class ResumeReduce(Struct, frozen=True):
    """Report the outcome of one of the reduces that a `Holding` listed, once it has ended."""

    job: str
    number: int
    task: Reduce


CustodyOrder = FindRuns | CopyRuns | ResumeReduce
