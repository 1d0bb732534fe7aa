"""Which worker is at fault when one of a job's tasks fails, and whether the job can go on.

A worker that cannot keep or serve data is barred, as `bars` has it. A job fails only for its own
query, for a bug that every worker meets, or for state that has outgrown every disk.
"""

from collections.abc import Callable, Collection, Mapping
from math import inf

from foresum.model.errors import Error, QueryError
from foresum.model.tasks import Failed
from foresum.model.tuning import Tuning
from foresum.scheduler.bars import Bars

MOST_DISKS = 16
"""One task is taken to fit nowhere once it has outgrown so many."""


class Blame:
    def __init__(self, tuning: Tuning, note: Callable[[str], None]) -> None:
        self._patience, self._note = tuning.state.reduce_patience, note
        self._bug_seconds, self._first_bug = tuning.planner.bug_seconds, inf
        """The second is when a task first met a bug, if none has succeeded since."""
        self.bars = Bars()
        self.began = inf
        """When the job sent its first task."""
        self._losers: set[str] = set()
        """The workers that have lost an output."""
        self.cramped: set[str] = set()
        """The workers whose disks the job has outgrown."""
        self._awaited_until = -inf
        """A worker that has left may be back by then, with room."""

    def lose(self, name: str, now: float) -> None:
        if name not in self.cramped:
            self._awaited_until = now + self._patience
            self.bars.lift(name)  # its peers may have seen it go before the planner did

    def note_success(self) -> None:
        self._first_bug = inf

    def judge_fault(self, outcome: Failed, now: float) -> None:
        """Raises if the fault is the query's, or the job's tasks meet nothing but bugs."""
        if outcome.kind == "query":
            raise QueryError(outcome.message)
        if outcome.kind == "internal":
            self._first_bug = min(self._first_bug, now)
            if now > self._first_bug + self._bug_seconds:
                raise Error(f"internal error on a worker: {outcome.message}")

    def judge_disk(
        self, worker: str, outcome: Failed, able: Collection[str], outgrown: int, now: float
    ) -> None:
        """Raises if none of the `able` workers has room for a task that has `outgrown` so many."""
        self.cramped.add(worker)
        self._bar(worker, "has too little disk", now)
        is_hopeless = self.cramped.issuperset(able) or outgrown >= MOST_DISKS
        if is_hopeless and now >= self._awaited_until:
            raise QueryError(outcome.message)

    def judge_fetch(
        self, caller: str, inputs: Mapping[str, str], outcome: Failed, now: float
    ) -> set[str]:
        """The ids of the inputs that must be made again. `inputs` has each one's holder.

        A barred caller is not believed when it says that a holder does not answer.
        """
        missing, silent = inputs.keys() & outcome.missing, set(outcome.unreached)
        lacked = {inputs[id] for id in missing}
        for name in sorted(lacked - silent):
            if name in self._losers:
                self._bar(name, "keeps losing state", now)
            self._losers.add(name)
        for name in sorted(self.bars.culprits(caller, set(inputs.values()), lacked & silent, now)):
            self._bar(name, "is cut off from its peers", now)
        is_believed = caller not in self.bars.at(now)
        return {id for id in missing if is_believed or inputs[id] not in silent}

    def _bar(self, name: str, why: str, now: float) -> None:
        if name not in self.bars.at(now):
            self._note(f"{name} {why}: its work goes to others")
        self.bars.add(name, now, now - self.began)
