"""A job's new owner asks the workers which outputs they still hold."""

from collections.abc import Collection
from math import inf

from pyroaring import AbstractBitMap

from foresum.model.costs import QUERY_CPU
from foresum.model.exchange import FindOutputs
from foresum.model.tasks import Outcome, Produced
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.fragments.stage import Outputs
from foresum.scheduler.pool import Machine
from foresum.scheduler.tasks import Policy, TaskSet

PATIENCE = 2.0
"""The seconds after which the job goes on without the workers that have not answered."""


class Inheritance(TaskSet):
    """It has a split for each worker. What is not found is only made again."""

    def __init__(self, dispatcher: Dispatcher, outputs: Outputs) -> None:
        super().__init__(dispatcher, Policy("early", tries=1))
        self._outputs, self._names, self._deadline = outputs, list[str](), inf

    def is_settled(self, now: float) -> bool:
        if not self._names:
            self._names, self._deadline = list(self.machines(now)), now + PATIENCE
            self.add(range(len(self._names)))
        if now >= self._deadline:
            self.withdraw(self.wanted - self.done)
        self.schedule(now)
        return bool(self._names) and self.is_done

    def cost(self, split: int) -> float:
        return QUERY_CPU

    def holders(self, split: int) -> Collection[str]:
        return (self._names[split],)

    def task(self, splits: list[int], machine: Machine) -> FindOutputs:
        return FindOutputs()

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, Produced)
        for output in outcome.outputs:
            first, holders = self._outputs.inherited.setdefault(output.id, (output, []))
            if first.digest == output.digest:
                holders.append(worker)
