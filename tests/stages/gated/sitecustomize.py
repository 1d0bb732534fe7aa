"""On a worker's PYTHONPATH, this holds up each scan of stage N for as long as GATE/N exists."""

import asyncio
import os
from pathlib import Path

from foresum.model.messages.tasks import Scan
from foresum.worker.storage.transfers import Transfers
from foresum.worker.tasks import Tasks

gate, prepare = Path(os.environ["GATE"]), Transfers.prepare
review = Tasks.review


def review_at_gate(self, work, now):
    """A scan that needs no inputs would not be prepared."""
    if work.state == "queued" and is_held(work):
        self._prepare(work)
    return review(self, work, now)


def is_held(work):
    stage = work.job.name.partition("/")[0].partition(":")[2].partition(".")[0]
    return stage and isinstance(work.task, Scan) and (gate / stage).exists()


async def prepare_at_gate(self, work):
    while is_held(work):
        await asyncio.sleep(0.01)
    return await prepare(self, work)


Transfers.prepare, Tasks.review = prepare_at_gate, review_at_gate
