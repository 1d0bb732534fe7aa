"""The fold chain of one job, and the one place where a chunk is counted.

A run is taken only if none of its chunks has been counted, so retries and duplicates are harmless
whoever reports first. Small runs are kept here, and merged once the new rows outweigh the merged
ones, which keeps the total work linear. Large runs stay on their workers, and only their labels are
kept. Small runs can add up to a large state, so there is a size at which no more are asked for.
"""

from collections.abc import Callable

from pyroaring import BitMap

from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import USUAL_ROW_BYTES, Held
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.tuning import PlannerTuning
from foresum.planner.compute import computations
from foresum.planner.compute.calls import Compute

FOLD_RUNS = 256
FOLD_ROWS = 100_000


class Accumulator:
    def __init__(self, compute: Compute, plan: Plan, resume: Run | None) -> None:
        self._compute, self._plan = compute, plan
        self.parts = [resume] if resume else []
        """The runs that are here. The first holds all that has been merged."""
        self._inline_bytes = _bytes_in(self.parts)
        self._fresh_rows = 0
        self._is_merging = False
        self.held: dict[str, Held] = {}
        self.largest = 0
        """The rows of the largest run that has been held."""
        self.revision = 0
        """It rises with each change to `held`."""
        self.on_held: list[Callable[[Held], None]] = []
        self.on_inline: Callable[[Run], None] = lambda _: None
        self.inline = BitMap(resume.chunks if resume else ())
        """The chunks whose state is here. It never shrinks."""
        self.counted = BitMap(self.inline)
        """`inline` and the held runs' chunks, which are all disjoint."""

    def take(self, run: Run | Held) -> bool:
        if self.counted.intersect(run.chunks):
            return False
        self.counted |= run.chunks
        if isinstance(run, Held):
            self.held[run.id], self.revision = run, self.revision + 1
            self.largest = max(self.largest, run.rows)
            for listener in self.on_held:
                listener(run)
            return True
        self.inline |= run.chunks
        self.parts.append(run)
        self._inline_bytes += _bytes_in([run])
        self.on_inline(run)
        self._fresh_rows += len(run.state) + FOLD_ROWS // FOLD_RUNS
        if self._fresh_rows >= max(FOLD_ROWS, len(self.parts[0].state)):
            self._merge()
        return True

    def absorb(self, other: "Accumulator") -> None:
        """Take all its runs, which must be disjoint from these. They are not merged meanwhile."""
        was_merging, self._is_merging = self._is_merging, True
        runs: list[Run | Held] = [*other.parts, *other.held.values()]
        if not all(map(self.take, runs)):
            raise RuntimeError("a unit would be counted twice")
        self._is_merging = was_merging

    def swap(self, parts: list[Held], whole: Run) -> None:
        """Count the merge of some held runs in their place, unless any has been dropped."""
        if all(part.id in self.held for part in parts):
            for part in parts:
                self.counted -= self.held.pop(part.id).chunks
            self.revision += 1
            self.take(whole)

    def move(self, runs: list[Held]) -> None:
        """Those that it counts of these runs have another holder."""
        self.held.update((run.id, run) for run in runs if run.id in self.held)
        self.revision += 1

    def drop(self, is_lost: Callable[[Held], bool]) -> ChunkSet:
        """Forget held runs, and return the chunks that must be scanned again."""
        lost = [self.held.pop(run.id).chunks for run in list(self.held.values()) if is_lost(run)]
        chunks = ChunkSet.union(ChunkSet(), *lost)
        self.counted -= chunks
        self.revision += bool(lost)
        return chunks

    @property
    def rows(self) -> int:
        """Of the parts together. Merging may leave fewer."""
        return sum(len(part.state) for part in self.parts)

    @property
    def size(self) -> int:
        """The bytes of all its runs, here or held."""
        return self._inline_bytes + sum(run.size for run in self.held.values())

    def is_full(self, tuning: PlannerTuning) -> bool:
        """Whether what is here outweighs the most that a round of reports may bring."""
        return self._inline_bytes > tuning.sent_rows * USUAL_ROW_BYTES

    def merge(self) -> bool:
        """Whether all that is inline is one run at most. If not, that is seen to."""
        self._merge()
        return len(self.parts) <= 1

    def replace(self, parts: list[Run], whole: Run) -> None:
        """Keep the merge of the first parts in their place, unless another merge came first."""
        if self.parts[0] is parts[0]:
            self.parts[: len(parts)] = [whole]
            self._inline_bytes = _bytes_in(self.parts)

    def _merge(self) -> None:
        def take_merged(whole: Run) -> None:
            self._is_merging = False
            self.replace(parts, whole)

        if len(self.parts) > 1 and not self._is_merging:
            parts, self._is_merging, self._fresh_rows = list(self.parts), True, 0
            self._compute.call("merging", computations.merge, (self._plan, parts), take_merged)


def _bytes_in(runs: list[Run]) -> int:
    return sum(run.state.get_total_buffer_size() for run in runs)
