"""On a node's PYTHONPATH, this holds each gather up at a gate.

A gatherer lists its group's holders in GATE/NAME.group, and waits until GATE/open exists.
"""

import asyncio
import os
from pathlib import Path

from foresum.model.messages.tasks import Gather
from foresum.worker.storage.transfers import Transfers

gate, prepare = Path(os.environ["GATE"]), Transfers.prepare


async def prepare_at_gate(self, work):
    if isinstance(work.task, Gather):
        draft = gate / self._host.name
        draft.write_text(" ".join(work.peers))
        draft.rename(draft.with_suffix(".group"))
        while not (gate / "open").exists():
            await asyncio.sleep(0.01)
    return await prepare(self, work)


Transfers.prepare = prepare_at_gate
