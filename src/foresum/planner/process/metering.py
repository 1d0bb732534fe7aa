"""The cost of the SQL that a coordinator runs for a job, in place of a worker.

That is the last step of a job that was cut into stages, or all of a query whose tables are small.
Its CPU is priced as an unthrottled worker's is, and it is stopped when the job's money is gone.
Any other call for a job is priced alike once it is long, as a query over its groups may be.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from math import inf

from foresum.model.errors import JobStopped
from foresum.model.machine import UNTHROTTLED
from foresum.planner.process.executor_queue import Meter

PRICE_A_SECOND = UNTHROTTLED.price / 3600
LEAST_SHARE = 0.01
"""The step may always spend this share of `max_cost`, so that stages are not paid for in vain."""
BILL_SECONDS = 1.0
"""A long step is billed this often, in case its coordinator is lost."""
FREE_SECONDS = 1.0
"""Of each other call. Estimates and ordinary finishes take less."""


def long_call(charge: Callable[[float], None], bill: Callable[[], None]) -> Meter:
    used, billed = 0.0, FREE_SECONDS

    def meter(seconds: float) -> None:
        nonlocal used, billed
        if (used := used + seconds) > FREE_SECONDS:
            charge(min(seconds, used - FREE_SECONDS) * PRICE_A_SECOND)
        if used > billed + BILL_SECONDS:
            billed = used
            bill()

    return meter


class LastStep:
    def __init__(self, max_cost: float | None, bill: Callable[[], None]) -> None:
        """`bill` records all that the job has spent, for when no snapshot will."""
        self._most, self._bill = max_cost or inf, bill
        self.cost = 0.0

    @asynccontextmanager
    async def metered(self, spent: float) -> AsyncIterator[Meter]:
        """The job has `spent` so much already. The block raises `JobStopped` if it overspends."""
        allowed = max(self._most - spent, LEAST_SHARE * self._most)
        billed_at, is_open = time.monotonic(), True

        def meter(seconds: float) -> None:
            nonlocal billed_at, is_open
            self.cost += seconds * PRICE_A_SECOND
            if is_open and self.cost > allowed:
                is_open = False
                limit.reschedule(0)
            elif time.monotonic() - billed_at > BILL_SECONDS:
                billed_at = time.monotonic()
                self._bill()

        try:
            async with asyncio.timeout(None) as limit:
                yield meter
        except BaseException as error:
            self._bill()
            if isinstance(error, TimeoutError) and limit.expired():
                raise JobStopped(f"it reached its max_cost of {self._most:g}") from None
            raise
        finally:
            is_open = False
