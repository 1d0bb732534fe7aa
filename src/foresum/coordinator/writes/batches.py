"""Group commit for one table: INSERTs that wait for their turn go with the one that has it.

They make one version between them, which costs little more than one's own. If that is refused, each
goes alone, so that only those fail which are at fault.
"""

from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from foresum.coordinator.catalog.receipts import Call
from foresum.ledger import Change as Commit
from foresum.ledger import View as Records
from foresum.model.catalog.access import Caller, Step
from foresum.model.catalog.entry import TABLES
from foresum.model.errors import Error
from foresum.model.snapshot import Manifest

MOST_STEPS = 20
"""Each takes about five of a commit's keys."""
Rule = Callable[[Records], Commit | None]
Check = Callable[[], Awaitable[None]]
"""Raises if the client has hung up. Its call may then be so old that the job's id has been used,
deleted and forgotten since."""


@dataclass(eq=False)
class Writes:
    """Steps that are to take effect together with what a rule gives, unless it gives nothing."""

    caller: Caller
    steps: Sequence[Step]
    rule: Rule
    calls: Callable[[str], Call]
    """By which each name takes its turn."""
    require_caller: Check
    answers: Mapping[str, Manifest] = field(default_factory=dict)
    """By job, those that are not yet published."""
    holder: str = ""
    """Under which it may have reserved some turns."""
    was_carried: bool = False
    """Whether it has taken effect in a batch."""


def table_of(writes: Writes) -> str:
    """Its name in lower case, if they only insert into one."""
    names = {step.change.name.lower() for step in writes.steps}
    is_plain = all(step.change.verb == "insert" for step in writes.steps)
    return names.pop() if is_plain and len(names) == 1 else ""


class Inserts:
    def __init__(self, records: Records) -> None:
        self._records = records
        self._waiting: dict[str, dict[Writes, None]] = {}
        """By table, those that may share a commit, in the order in which they came."""

    @contextmanager
    def waiting(self, writes: Writes) -> Iterator[None]:
        if table := table_of(writes):
            self._waiting.setdefault(table, {})[writes] = None
        try:
            yield
        finally:
            self.part([writes])

    def batch_of(self, first: Writes) -> list[Writes]:
        """It, and others of its caller's."""
        batch, line = [first], self._waiting.get(table_of(first), {})
        if first not in line or len(line) == 1 or not self._may_share(first):
            return batch
        room, caller = MOST_STEPS - len(first.steps), replace(first.caller, uncommitted=None)
        jobs = {step.job for step in first.steps}
        for other in line:
            is_alike = replace(other.caller, uncommitted=None) == caller
            is_new = jobs.isdisjoint(own := [step.job for step in other.steps])
            if len(own) <= room and is_alike and is_new and self._may_share(other):
                batch.append(other)
                jobs.update(own)
                room -= len(own)
        return batch

    def part(self, batch: Sequence[Writes]) -> None:
        """From now on, each goes alone."""
        for writes in batch:
            (line := self._waiting.get(table := table_of(writes), {})).pop(writes, None)
            if not line:
                self._waiting.pop(table, None)

    def note_carried(self, batch: Sequence[Writes]) -> None:
        for writes in batch[1:]:
            with suppress(Error):
                writes.was_carried = writes.rule(self._records) is None

    def _may_share(self, writes: Writes) -> bool:
        """Not if it rests on a table as it read it, since the others' rows are a change."""
        with suppress(Error):
            if own := writes.rule(self._records):
                return not any(key.startswith(TABLES) for key in own.expect)
        return False
