"""Which worker is at fault when one of a job's tasks fails, and whether the job can go on.

A worker that cannot keep or serve data is barred, as `bars` has it. A job fails only for its own
query, for a bug or a refusal that every worker meets, or for state that has outgrown every disk.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from math import inf

from foresum.model.causes import Sorted
from foresum.model.errors import ChunkError, Error
from foresum.model.messages.tasks import Failed
from foresum.model.tuning import Tuning
from foresum.scheduler.bars import Bars

FIRST_BACKOFF, REREAD_SECONDS = 0.125, 5.0
"""The second is for a worker that could not read a chunk: the file may be back by then."""
MOST_DISKS = 16
"""One task is taken to fit nowhere once it has outgrown so many."""
HINDERED_SECONDS = 300.0
"""For which every worker may refuse a job's tasks, if nothing is away that could come back."""


@dataclass
class History:
    """What has gone wrong with one split."""

    tried: dict[str, float] = field(default_factory=dict)
    """The workers that have failed at it. Each may try again at its time, if no other is left."""
    failures: int = 0
    retry_at: float = 0.0
    bugs: list[float] = field(default_factory=list)
    """When it met each."""
    workers: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """By kind of failure, the workers that reported one."""
    excused: str = ""
    """A worker whose last try failed by another's fault. It goes before those that are barred."""
    culprits: set[str] = field(default_factory=set)
    """Each excuses only one try, as the split may be possible only on that very worker."""


class Blame:
    def __init__(
        self, tuning: Tuning, workers: Collection[str], note: Callable[[str], None]
    ) -> None:
        """`workers` is a view of the pool's."""
        self._tuning, self._workers, self._note = tuning, workers, note
        self._patience = tuning.state.reduce_patience
        self._first_bug = inf
        """When a task first met a bug, if none has succeeded since."""
        self._hindered: dict[str, tuple[float, float]] = {}
        """By worker, its first and last fault that `may_recur`, since a task last succeeded."""
        self.bars = Bars()
        self.began = inf
        """When the job sent its first task."""
        self._losers: set[str] = set()
        """The workers that have lost an output."""
        self.cut_off: set[str] = set()
        """The workers that have been barred for it, until their stage has taken note."""
        self.cramped: set[str] = set()
        """The workers whose disks the job has outgrown."""
        self._awaited_until = -inf
        """A worker that has left may be back by then, with room or with a mount."""

    def lose(self, name: str, now: float) -> None:
        if name not in self.cramped:
            self._awaited_until = now + self._patience
            self.bars.lift(name)  # its peers may have seen it go before the planner did

    def note_success(self) -> None:
        self._first_bug = inf
        self._hindered.clear()

    def judge_hindrance(
        self, worker: str, outcome: Failed, holders: Iterable[Collection[str]], now: float
    ) -> None:
        """Raises if all who could do some task have long failed. `holders` are those of each."""
        since, last = self._hindered.pop(worker, (now, now))
        if not outcome.may_recur:
            return
        since += max(0.0, now - last - HINDERED_SECONDS / 2)  # it was paused, or was not asked
        self._hindered[worker] = since, now
        if now > since + HINDERED_SECONDS:
            lately = now - HINDERED_SECONDS / 2
            failing = {name for name, (_, last) in self._hindered.items() if last > lately}
            is_hopeless = any(failing.issuperset(each or self._workers) for each in holders)
            if is_hopeless or len(failing) >= MOST_DISKS:
                raise Error(f"its tasks have failed for {now - since:.0f} s: {outcome.message}")

    def judge_fault(self, outcome: Failed, now: float) -> None:
        """Raises if the fault is the query's, or the job's tasks meet nothing but bugs."""
        if outcome.kind == "query":
            raise Sorted(outcome.message, outcome.cause)
        if outcome.kind == "internal":
            self._first_bug = min(self._first_bug, now)
            if now > self._first_bug + self._tuning.planner.bug_seconds:
                raise Error(f"internal error on a worker: {outcome.message}")

    def judge_split(
        self,
        worker: str,
        outcome: Failed,
        history: History,
        holders: Collection[str],
        is_running: bool,
        now: float,
    ) -> None:
        """Add a failure to a split's history. Raises if the split can be done nowhere.

        `is_running` says whether the split has another attempt.
        """
        self.judge_hindrance(worker, outcome, [holders], now)
        history.failures += 1
        history.excused = "" if history.excused == worker else history.excused
        (failed := history.workers[outcome.kind]).add(worker)
        if outcome.kind == "chunk":
            history.tried[worker] = now + REREAD_SECONDS
            is_tried = not holders and len(failed) >= self._tuning.planner.tries
            is_awaited = not holders and now < self._awaited_until
            if is_tried or (failed.issuperset(holders or self._workers) and not is_awaited):
                raise ChunkError(outcome.message, outcome.chunk)
            return
        pause = min(FIRST_BACKOFF * 2 ** min(history.failures, 16), self._patience / 8)
        history.tried[worker] = history.retry_at = now + pause
        if outcome.kind == "disk":
            self.judge_disk(worker, outcome, holders, len(failed), now)
        elif outcome.kind == "internal":
            history.bugs.append(now)
            count, is_long = len(history.bugs), now >= history.bugs[0] + self._patience
            if count >= self._tuning.state.reduce_tries and is_long and not is_running:
                raise Error(f"a task has failed {count} times: {outcome.message}, on {worker}")

    def judge_disk(
        self, worker: str, outcome: Failed, holders: Collection[str], outgrown: int, now: float
    ) -> None:
        """Raises if no worker that could do a task has room for it, or it has `outgrown` many."""
        self.cramped.add(worker)
        self._bar(worker, "has too little disk", now)
        is_hopeless = self.cramped.issuperset(holders or self._workers) or outgrown >= MOST_DISKS
        if is_hopeless and now >= self._awaited_until:
            raise Sorted(outcome.message, outcome.cause)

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
            self.cut_off.add(name)
        is_believed = caller not in self.bars.at(now)
        return {id for id in missing if is_believed or inputs[id] not in silent}

    def excuse(self, caller: str, outcome: Failed, history: History, now: float) -> None:
        """After `judge_fetch`, which says whose fault it was."""
        barred = self.bars.at(now)
        if caller not in barred and (new := barred & set(outcome.unreached) - history.culprits):
            history.excused = caller
            history.culprits |= new

    def _bar(self, name: str, why: str, now: float) -> None:
        if name not in self.bars.at(now):
            self._note(f"{name} {why}: its work goes to others")
        self.bars.add(name, now, now - self.began)
