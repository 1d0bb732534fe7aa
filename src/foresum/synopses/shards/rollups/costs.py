"""What jobs cost with and without a sharded rollup, and what one costs to build.

journal/design/synopses/few-segments.md has the runs that the constants come from.
"""

from typing import NamedTuple

from foresum.model.tuning import RollupTuning
from foresum.synopses.shards.building.spans import SEGMENT_ROWS
from foresum.synopses.shards.rollups.access import ROW_WORK

ROW_SECONDS, CALL_SECONDS, JOB_SECONDS = 4e-9, 0.015, 0.1
"""Of a full core: for a usual job's row of the shards, a call to a holder with its messages, and
any job at all."""
BUILT_ROW_SECONDS, BUILD_SECONDS = 2.5e-7, 20.0
FILE_WORK = 7.0
"""A file costs so many times as much to scan as its rows in the shards."""
LEAST_SPEEDUP = 1.5
"""A job that would not be so many times cheaper counts for nothing."""


class Costs(NamedTuple):
    """Each is a multiple of what it takes to read all the rows of the shards."""

    rows: int
    holders: int

    @property
    def calls(self) -> float:
        """To every holder."""
        return self._of(self.holders * CALL_SECONDS)

    @property
    def job(self) -> float:
        return self._of(JOB_SECONDS)

    def least_saving(self, tuning: RollupTuning) -> float:
        """A new rollup must save the jobs that it is chosen from so much."""
        build = self._of(BUILD_SECONDS + BUILT_ROW_SECONDS * self.rows)
        return build / tuning.sharded_payback if tuning.sharded_payback else 0.0

    def read(self, ratio: float) -> float:
        """Of all of a rollup that keeps this share of the rows."""
        calls = self._of(ratio * self.rows / SEGMENT_ROWS * CALL_SECONDS)
        return ROW_WORK * ratio + min(calls, self.calls)

    def rest(self, share: float) -> float:
        """Of reading this share of the table, from the shards or from its files."""
        return min(FILE_WORK * share, self.calls + share)

    def may_pay(self, jobs: int, tuning: RollupTuning) -> bool:
        """Whether any rollup could, even if so many jobs all read the whole table without it."""
        saving = (1 + self.calls) * (1 + self.calls + self.job >= LEAST_SPEEDUP * self.job)
        return self.least_saving(tuning) <= jobs * saving

    def _of(self, seconds: float) -> float:
        return seconds / (ROW_SECONDS * self.rows)
