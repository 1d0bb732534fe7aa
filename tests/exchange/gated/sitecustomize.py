"""On a node's PYTHONPATH, this logs the tasks of fragments, and holds up those of one phase.

Each task adds a line to GATE/log: its phase, its worker, and the holders of its sources. It then
waits for as long as GATE has a file that is named after its phase. Workers fetch from each
other, as if they were on different machines.
"""

import asyncio
import os
from pathlib import Path

from foresum.model.messages.exchange import RunFragment, ToAnswer, ToFilter
from foresum.worker.network.neighbours import Neighbours
from foresum.worker.storage.transfers import Transfers

gate, prepare, store = Path(os.environ["GATE"]), Transfers.prepare, Transfers.store


def phase_of(task):
    if task.scan:
        return "broadcast" if task.reads else "scan"
    if not task.reads:
        return "lookup"
    if isinstance(task.route, ToFilter | ToAnswer):
        return "filter" if isinstance(task.route, ToFilter) else "answer"
    return "relay" if task.sql.startswith("FROM") else "join"


async def wait_at(phase, worker, work):
    with (gate / "log").open("a") as log:
        log.write(" ".join([phase, worker, *work.peers]) + "\n")
    while (gate / phase).exists() and work.state != "over":
        await asyncio.sleep(0.01)


async def prepare_at_gate(self, work):
    if isinstance(work.task, RunFragment):
        await wait_at(phase_of(work.task), self._host.name, work)
    return await prepare(self, work)


async def store_at_gate(self, order):
    await wait_at("store", self._host.name, order.work)
    return await store(self, order)


Neighbours.among = lambda *_: asyncio.sleep(0, {})
Transfers.prepare, Transfers.store = prepare_at_gate, store_at_gate
