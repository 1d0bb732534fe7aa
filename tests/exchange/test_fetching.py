"""What a worker has left of a fragment's inputs once the task is recalled."""

import asyncio
from types import SimpleNamespace

import pytest

from foresum.model.messages.exchange import ExchangeRead, RunFragment, Source, Together
from foresum.worker.storage.pieces import WorkerPieces
from foresum.worker.storage.transfers import Transfers


@pytest.mark.parametrize("job_is_over", [True, False])
async def test_a_recalled_task_leaves_no_file(tmp_path, job_is_over):
    """A worker that thaws reads a task's order and its recall together."""

    async def dial_a_frozen_holder(_):
        work.state = "over"
        await asyncio.Event().wait()

    pieces = WorkerPieces(tmp_path, dial_a_frozen_holder)
    if not job_is_over:
        pieces.leases.take(0, "job/1")
    lookups = SimpleNamespace(get_all=lambda _: asyncio.sleep(0, {}))
    read = ExchangeRead("x", (), [Source("rows-1", "peer", 10)], 1)
    work = SimpleNamespace(
        task=RunFragment("rows-2", "", (), Together(), reads=[read]),
        job=SimpleNamespace(name="job/1"),
        state="over" if job_is_over else "preparing",
        peers={"peer": "frozen"},
        is_urgent=False,
        demand=SimpleNamespace(size_class=0),
        order=(),
    )
    inputs = await Transfers(SimpleNamespace(name="me", pieces=pieces, lookups=lookups)).prepare(
        work
    )
    await asyncio.sleep(0.05)
    assert not inputs.parts
    assert not list(tmp_path.glob("held/job" if job_is_over else "held/job/*"))
