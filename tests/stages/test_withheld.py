"""A job of several stages publishes its newest answer even if its stages then stall."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.config import Config
from foresum.model.snapshot import Answer, Manifest
from foresum.planner.process.staged_job import StagedJob

NONE = ChunkSet()
EARLY = Manifest(
    job="j",
    version=0,
    table="t",
    names=[],
    measures=[],
    subtotals=[],
    answer=Answer(pa.table({}), [], False),
    exact=False,
    confidence=0.95,
    scanned=NONE,
    sampled=NONE,
    pruned=NONE,
    cost=0.0,
    elapsed=0.0,
)


@pytest.mark.parametrize("set_back", [0, 3600])
async def test_an_answer_that_came_too_soon_is_published_when_it_is_due(monkeypatch, set_back):
    sent = asyncio.Queue()
    order = Mock(epoch=1, last=None, job=Mock(submitted=time.time(), unloads=None))
    order.job.request.stop_when_ready = False
    job = StagedJob(Mock(config=Config(()), send=sent.put), order, Mock(), Mock(), Mock())
    job._take_results = job._offer = job._narrow = AsyncMock(return_value=False)
    job._publisher.offer(EARLY)
    job._publisher.offer(replace(EARLY, scanned=ChunkSet([1])))
    assert job._publisher.is_withholding
    monkeypatch.setattr(time, "time", lambda wall=time.time: wall() - set_back)
    running = asyncio.create_task(job.run())
    try:
        published = [(await asyncio.wait_for(sent.get(), 30)).manifest for _ in range(2)]
    finally:
        running.cancel()
    assert [(each.version, len(each.scanned)) for each in published] == [(1, 0), (2, 1)]
