"""Bugs to plant in the product, to show that the simulation catches them.

Each is one edit to the source of one function, so a plant that no longer fits fails loudly.
"""

import inspect
import sys
import textwrap
from contextlib import AbstractContextManager
from typing import NamedTuple

from foresum.coordinator.catalog import receipts
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.ownership import Ownership
from foresum.pieces.leases import JobLeases
from foresum.planner.accumulator import Accumulator
from foresum.planner.publisher import Publisher
from foresum.planner.reduce.finishing import Finishing
from foresum.planner.reduce.gathering import Gathering
from foresum.planner.reduce.reduction import Reduction
from foresum.scheduler import TaskSet
from foresum.scheduler.dispatch import Dispatcher
from simulation.patching import patched


class Plant(NamedTuple):
    owner: object
    function: str
    right: str
    wrong: str

    def planted(self) -> AbstractContextManager[None]:
        function = getattr(self.owner, self.function)
        source = textwrap.dedent(inspect.getsource(function))
        if self.right not in source:
            raise LookupError(f"{self.function} no longer says {self.right}")
        scope = dict(vars(sys.modules[function.__module__]))
        exec(source.replace(self.right, self.wrong), scope)
        return patched(self.owner, **{self.function: scope[self.function]})


PLANTS = {
    "a duplicate is counted": Plant(
        Accumulator, "take", "self.counted.intersect(run.chunks)", "False"
    ),
    "a lost run stays counted": Plant(Accumulator, "drop", "self.counted -= chunks", "pass"),
    "a gathered run counts beside its parts": Plant(
        Accumulator, "swap", "self.held.pop(part.id)", "self.held[part.id]"
    ),
    "a reducer fetches a merged run and its parts": Plant(
        Gathering, "_stand_ins", "del runs[id]", "pass"
    ),
    "a merged run is fetched for partitions that it lacks": Plant(
        Gathering, "sources", "partition - partition % self.span", "0"
    ),
    "a stage begins before the last is whole": Plant(
        Reduction,
        "_is_whole",
        "self.stages[stage].is_done",
        "stage + 1 < len(self.stages) or self.stages[stage].is_done",
    ),
    "a reduce that is taken over is also done anew": Plant(
        Reduction, "_begin_stage", "if taken else", "if False else"
    ),
    "brackets rest on some of the runs": Plant(Gathering, "sketches", "is_all and ", ""),
    "a lost worker keeps its attempts": Plant(TaskSet, "lose", "a.machine is machine", "False"),
    "a missing run is asked for again": Plant(Finishing, "_lose_runs", "r.id in ids", "False"),
    "a late read and its duplicate both count": Plant(
        TaskSet, "_claim", "self.done |= splits", "self.done |= splits - self._doubled"
    ),
    "a new owner publishes fewer chunks": Plant(
        Publisher, "offer", "not self.floor <= manifest.scanned", "False"
    ),
    "ready is taken back": Plant(Publisher, "offer", "ready < self.is_ready", "False"),
    "workers never hear that a job is over": Plant(
        Dispatcher, "dismiss", "self._tell_all(machines,", "self._tell_all([],"
    ),
    "held runs outlive their job": Plant(JobLeases, "give_up", "self.tidy(lease)", "pass"),
    "a commit does not compare": Plant(rules, "_swap", "{key: view[key].revision}", "{}"),
    "a cancelled job goes on": Plant(rules, "_held", 'progress.state != "running"', "False"),
    "every attempt at a table write is carried out": Plant(
        receipts, "settle", "    if (key :=", "    return Change({}, {})\n    if (key :="
    ),
    "a receipt is not looked for": Plant(
        receipts, "settle", "RECEIPTS + call.id", "RECEIPTS + str(len(view))"
    ),
    "a write that was given up lands on a later one": Plant(
        receipts, "require_turn", "call.since < mark.revision", "False"
    ),
    "a held-up commit does not compare the mark": Plant(
        receipts, "take_turn", "mark: revision_of(view, mark), ", ""
    ),
    "an attempt outlives its receipt": Plant(
        receipts, "require_turn", "call.since < floor_of(view)", "False"
    ),
    "an old owner is not fenced": Plant(rules, "_held", "progress.epoch != epoch", "False"),
}
HOLD_PLANTS = {
    "a submit is answered before its commit": Plant(
        Ownership,
        "begin",
        "await (settle or self._store.settle)(queuing if must_wait else rule)",
        "await asyncio.wait([asyncio.ensure_future(self._store.settle(rule))], timeout=1e-5)",
    ),
    "an answer is acknowledged before its commit": Plant(
        Ownership, "publish", "async with owned.turn:", "if not owned.is_held:"
    ),
    "a second attempt's answer replaces the first's": Plant(
        rules, "then", "after.expect | change.expect", "{}"
    ),
}
"""These need jobs whose records wait for their answers."""
