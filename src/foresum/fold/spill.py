"""Where a job's large state goes on one worker, and how much of it stays in memory.

Large state passes between processes and machines only as files, which the page cache keeps in
memory while there is room. None outlives the worker, as a lost run is simply scanned again.
"""

from dataclasses import dataclass
from pathlib import Path

from foresum.model.codec import encode
from foresum.model.messages.labels import RunLabel
from foresum.model.messages.tasks import Held
from foresum.model.pieces import job_lease
from foresum.pieces import LeasedPieces

MEMORY_SHARE, MOST_MEMORY = 1 / 8, 128 << 20
"""Of an executor's memory, for the rows in hand. Grouping them takes a few times as much."""


@dataclass(frozen=True)
class Spill(LeasedPieces):
    memory: int = MOST_MEMORY
    """The bytes of rows to keep in hand at most."""
    lineage: str = ""
    """For the labels of the runs."""

    @classmethod
    def within(cls, root: Path, job: str, memory_mb: int, lineage: str = "") -> "Spill":
        memory = min(int(memory_mb * MEMORY_SHARE) << 20, MOST_MEMORY)
        return cls(root, job_lease(job).owner, memory, lineage)

    def commit(self, run: Held) -> Held:
        """Make a piece of the finished working file whose name is the run's id."""
        self.adopt(self.folder / run.id, encode(RunLabel(run, self.lineage)))
        return run
