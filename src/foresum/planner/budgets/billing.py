"""What a job has spent under one owner, and when the ledger is told.

A snapshot carries its job's cost. A bill records what no snapshot will: it is sent when a job ends
or leaves short of its exact answer, and now and then while it runs, in case its owner is lost.
"""

from foresum.model.job import STAGE_MARK
from foresum.model.messages.control import Bill
from foresum.planner.context import Shared

BILLS_A_SECOND = 2
"""For all of a planner's jobs together, as each is a commit."""


class Account:
    """The stages of a job that was cut up share one."""

    def __init__(self, shared: Shared, job: str, epoch: int) -> None:
        self._shared, self._job, self._epoch = shared, payer_of(job), epoch
        self.spent = self._billed = 0.0
        self._opened = self.recorded_at = shared.clock()

    def settle(self) -> None:
        if self.spent > self._billed:
            self._billed, self.recorded_at = self.spent, self._shared.clock()
            self._shared.outlet.bill(Bill(self._job, self._epoch, self.spent))

    def settle_first(self) -> None:
        if not self._billed:
            self.settle()

    def settle_if_due(self, now: float) -> None:
        tuning = self._shared.tuning.planner
        gap = min(tuning.round_gap * (now - self._opened), tuning.longest_snapshot_gap)
        if now >= self.recorded_at + max(gap, (1 + self._shared.crowd()) / BILLS_A_SECOND):
            self.settle()


def payer_of(job: str) -> str:
    return job.partition(STAGE_MARK)[0]
