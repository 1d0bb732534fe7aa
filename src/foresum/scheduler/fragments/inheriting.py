"""A job's new owner asks the workers which outputs they still hold."""

from collections.abc import Collection, Iterable
from itertools import islice
from math import inf

from pyroaring import AbstractBitMap

from foresum.model.costs import QUERY_CPU
from foresum.model.messages.exchange import FindOutputs
from foresum.model.messages.tasks import Outcome, Produced
from foresum.pieces.leases import LEASE_SECONDS
from foresum.scheduler.dispatch import Dispatcher
from foresum.scheduler.fragments.copying import MOST_AT_ONCE, SURVEY_GAP
from foresum.scheduler.fragments.stage import Outputs
from foresum.scheduler.machines import Machine
from foresum.scheduler.tasks import Policy, TaskSet

PATIENCE = 2.0
"""The seconds after which the job goes on without the workers that have not answered."""


class Inheritance(TaskSet):
    """A split asks one worker. What is not found is only made again.

    A coordinator that has just started meets its workers one by one, so each is asked as it comes,
    for as long as it would keep the pieces of a job that has no owner.
    """

    def __init__(self, dispatcher: Dispatcher, outputs: Outputs) -> None:
        super().__init__(dispatcher, Policy("early", tries=1))
        self._outputs, self._names, self._asked = outputs, list[str](), set[str]()
        self._began, self._next_survey = inf, 0.0

    def step(self, now: float) -> bool:
        """Returns whether the job may go on."""
        if self._next_survey <= now < self._began + LEASE_SECONDS:
            self._next_survey = now + SURVEY_GAP
            if fresh := sorted(self.machines(now).keys() - self._asked):
                self.add(range(len(self._names), len(self._names) + len(fresh)))
                self._names += fresh
                self._asked.update(fresh)
                self._began = min(self._began, now)
        self.schedule(now)
        self.dispatcher.is_behind |= bool(self.waiting - self.stranded)
        return (self.is_done and self._outputs.workers > 0) or now >= self._began + PATIENCE

    def runnable(self, splits: AbstractBitMap) -> Iterable[int]:
        return islice(splits, MOST_AT_ONCE)

    def give_up(self, splits: AbstractBitMap, now: float) -> None:
        self._asked -= {self._names[split] for split in splits}

    def cost(self, split: int) -> float:
        return QUERY_CPU

    def holders(self, split: int) -> Collection[str]:
        return (self._names[split],)

    def task(self, splits: list[int], machine: Machine) -> FindOutputs:
        return FindOutputs()

    def accept(self, splits: AbstractBitMap, outcome: Outcome, worker: str, now: float) -> None:
        assert isinstance(outcome, Produced)
        for output in outcome.outputs:
            self._outputs.inherit(output, worker)
