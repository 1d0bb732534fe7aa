"""Second copies of the outputs that are at risk.

An output has one copy while the pool is calm, as making a lost one again costs less than sending
every one twice. But a lost output blocks all its readers until it is back, so under steady losses
they would seldom run. A job that keeps losing outputs therefore copies each one that it still
needs. So does any job for the outputs of a worker that drains.
"""

from collections.abc import Collection, Mapping
from heapq import heappop, heappush
from itertools import count

from pyroaring import AbstractBitMap

from foresum.model.costs import MERGED_BYTE_CPU, QUERY_CPU
from foresum.model.messages.exchange import CopyOutput, Source
from foresum.model.messages.tasks import Outcome
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.fragments.lineage import Lineage, Output
from foresum.scheduler.machines import Machine
from foresum.scheduler.tasks import Policy, TaskSet

STEADY_LOSSES, STEADY_SHARE = 2, 0.01
"""Losses are steady once so many holders have been lost, with such a share of all the copies."""
SURVEY_GAP, MOST_AT_ONCE = 0.2, 64
_STRIDE = 7919
"""A prime, by which the splits pick workers all over the pool."""


class Copies(TaskSet):
    """Each split is one copy. The job is right without any of them."""

    def __init__(self, dispatcher: Dispatcher, lineage: Lineage) -> None:
        super().__init__(dispatcher, Policy("early", tries=1))
        self._lineage, self._outputs = lineage, list[Output]()
        self._open_outputs = set[Output]()
        self._backlog: list[tuple[int, int, Output]] = []
        """The smallest go first, as they protect the most work for their bytes."""
        self._serial = count()
        self._takers_now, self._draining, self._next_survey = list[str](), set[str](), 0.0
        self._is_steady = False

    def step(self, now: float) -> bool:
        """Returns whether there is more to do at once."""
        lineage = self._lineage
        if now >= self._next_survey:
            self._survey(now)
        if not (self._is_steady or self._draining):
            lineage.changed.clear()
        for _ in range(min(4 * MOST_AT_ONCE, len(lineage.changed))):
            if self._is_at_risk(output := lineage.changed.popitem()[0]):
                heappush(self._backlog, (output.size(), next(self._serial), output))
        room = min(2 * len(self._takers_now) - len(self._open_outputs), MOST_AT_ONCE)
        for _ in range(min(room, len(self._backlog))):
            output = heappop(self._backlog)[2]
            if output not in self._open_outputs and self._is_at_risk(output):
                self._open_outputs.add(output)
                self.add([len(self._outputs)])
                self._outputs.append(output)
        self.schedule(now)
        return bool(lineage.changed or (room > 0 and self._backlog))

    def _survey(self, now: float) -> None:
        lineage, self._next_survey = self._lineage, now + SURVEY_GAP
        is_steady = lineage.lost_holders >= STEADY_LOSSES and lineage.lost_share >= STEADY_SHARE
        draining = {name for name, each in self.dispatcher.machines.items() if each.draining}
        if is_steady and not self._is_steady:
            self.dispatcher.note("workers keep leaving, so each output now gets a second copy")
            self._is_steady = True
            lineage.touch(self.dispatcher.machines)
        lineage.touch(sorted(draining - self._draining))
        self._draining, self._takers_now = draining, list(self.machines(now))

    def _is_at_risk(self, output: Output) -> bool:
        staying = sum(name not in self._draining for name in output.holders)
        return bool(output.holders) and staying < 1 + self._is_steady and output.is_needed

    def cost(self, split: int) -> float:
        return QUERY_CPU + self._outputs[split].size() * MERGED_BYTE_CPU

    def holders(self, split: int) -> Collection[str]:
        """A few workers that lack the output. If there are none, a name that is no worker's."""
        output, names = self._outputs[split], self._takers_now
        some = (names[(3 * split + n) * _STRIDE % len(names)] for n in range(3) if names)
        return [name for name in some if output.holders and name not in output.holders] or [""]

    def inputs(self, split: int) -> Mapping[str, str]:
        output = self._outputs[split]
        return {output.id: output.holders[0]} if output.holders else {}

    def task(self, splits: list[int], machine: Machine) -> CopyOutput:
        output = self._outputs[splits[0]]
        return CopyOutput(Source(output.id, output.holders[0], output.size()))

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        self._open_outputs.remove(output := self._outputs[splits.min()])
        self._lineage.add_holder(output, worker)

    def give_up(self, splits: AbstractBitMap, now: float) -> None:
        self._open_outputs -= {self._outputs[split] for split in splits}
