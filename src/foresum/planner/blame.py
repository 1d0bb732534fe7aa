"""Which worker is at fault when a stage's state cannot be fetched or kept, and what follows.

That worker is barred, as `bars` has it, and the runs that it keeps from others are made again.
None of this fails a job, but for state that has outgrown every disk that it could be on.
"""

from collections.abc import Callable
from math import inf

from foresum.model.errors import QueryError
from foresum.model.tasks import Failed, Held
from foresum.planner.context import Context
from foresum.planner.scans import Scans

MOST_DISKS = 16
"""One task is taken to fit nowhere once it has outgrown so many."""


class Blame:
    def __init__(self, context: Context, scans: Scans) -> None:
        self._dispatcher, self._life, self._scans = context.dispatcher, context.life, scans
        self._table = context.source.table
        self._patience = context.shared.tuning.state.reduce_patience
        self._losers: set[str] = set()
        """The workers that have lost a run."""
        self._cramped: set[str] = set()
        """Those whose disks the stage has outgrown."""
        self._awaited_until = -inf
        """A worker that has left may be back by then, with room."""

    def lose(self, name: str, now: float) -> None:
        if name not in self._cramped:
            self._awaited_until = now + self._patience

    def heed_disk(self, worker: str, outcome: Failed, tried: int, now: float) -> None:
        """Raises if no worker has room. `tried`: how many disks this very task has outgrown."""
        self._cramped.add(worker)
        self._bar(worker, "has too little disk", now)
        is_hopeless = self._cramped.issuperset(self._dispatcher.machines) or tried >= MOST_DISKS
        if outcome.number in self._scans.grants and self._scans.is_local:
            chunks = (self._table.by_id[chunk] for chunk in self._scans.uncounted)
            is_hopeless = any(self._cramped.issuperset(chunk.holders) for chunk in chunks)
        if is_hopeless and now >= self._awaited_until:
            raise QueryError(outcome.message)

    def heed_fetch(
        self, reducer: str, inputs: list[Held], outcome: Failed, now: float
    ) -> Callable[[Held], bool]:
        """Gives whether a run that it lacked is to be made again."""
        missing, holders = set(outcome.missing), {run.worker for run in inputs}
        lacked = {run.worker for run in inputs if run.id in missing}
        for name in sorted(lacked.difference(outcome.unreached)):
            if name in self._losers:
                self._bar(name, "keeps losing state", now)
            self._losers.add(name)
        bars, silent = self._dispatcher.bars, set(outcome.unreached)
        for name in sorted(bars.culprits(reducer, holders, lacked & silent, now)):
            self._bar(name, "is cut off from its peers", now)
        barred = bars.at(now)
        others = self._dispatcher.usable(now).keys() - barred
        return lambda run: (
            run.worker not in silent or (reducer not in barred and self._can_move(run, others))
        )

    def _can_move(self, run: Held, others: set[str]) -> bool:
        """If only barred workers can read its chunks, it stays until it can be fetched."""
        if not (self._scans.is_local and run.chunks):
            return True
        return any(not others.isdisjoint(self._table.by_id[c].holders) for c in run.chunks)

    def _bar(self, name: str, why: str, now: float) -> None:
        if name not in self._dispatcher.bars.at(now):
            self._life.note(f"{name} {why}: its work goes to others")
        self._dispatcher.bars.add(name, now, self._life.age)
