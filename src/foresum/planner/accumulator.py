"""The fold chain of one job, and the one place where a chunk is counted.

A run is taken only if none of its chunks has been counted, so retries and duplicates are harmless
whoever reports first. Small runs are folded here, once the new rows outweigh the folded ones, which
keeps the total work linear. Large runs stay on their workers, and only their labels are kept.
"""

from collections.abc import Callable

from pyroaring import BitMap

from foresum import fold
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.tasks import Held

FOLD_RUNS = 256
FOLD_ROWS = 100_000


class Accumulator:
    def __init__(self, engine: Engine, plan: Plan, resume: Run | None) -> None:
        self._engine, self._plan = engine, plan
        self._folded = resume or fold.empty(engine, plan)
        self._fresh: list[Run] = []
        self._fresh_rows = 0
        self.held: dict[str, Held] = {}
        self.inline = BitMap(self._folded.chunks)
        """The chunks whose state is here. It never shrinks."""
        self.counted = BitMap(self.inline)
        """`inline` and the held runs' chunks, which are all disjoint."""

    def take(self, run: Run | Held) -> bool:
        if self.counted.intersect(run.chunks):
            return False
        self.counted |= run.chunks
        if isinstance(run, Held):
            self.held[run.id] = run
            return True
        self.inline |= run.chunks
        self._fresh.append(run)
        self._fresh_rows += len(run.state) + FOLD_ROWS // FOLD_RUNS
        if self._fresh_rows >= max(FOLD_ROWS, len(self._folded.state)):
            self.run()
        return True

    def swap(self, parts: list[Held], whole: Run) -> None:
        """Count the merge of some held runs in their place, unless any has been dropped."""
        if all(part.id in self.held for part in parts):
            for part in parts:
                self.counted -= self.held.pop(part.id).chunks
            self.take(whole)

    def drop(self, is_lost: Callable[[Held], bool]) -> ChunkSet:
        """Forget held runs, and return the chunks that must be scanned again."""
        lost = [self.held.pop(run.id).chunks for run in list(self.held.values()) if is_lost(run)]
        chunks = ChunkSet.union(ChunkSet(), *lost)
        self.counted -= chunks
        return chunks

    def run(self) -> Run:
        """The fold of all that is inline."""
        if self._fresh:
            self._folded = fold.merge(self._engine, self._plan, [self._folded, *self._fresh])
            self._fresh, self._fresh_rows = [], 0
        return self._folded
