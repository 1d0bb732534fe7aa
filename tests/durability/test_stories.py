from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from foresum.coordinator.jobs.stories import Stories
from foresum.model.config import Config
from foresum.model.job import Progress
from foresum.model.messages.control import Story


@pytest.mark.parametrize(
    ("state", "told"),
    [("running", ("running", "slow")), ("cancelled", ("waiting", None))],
)
async def test_chunks_run_only_while_their_job_does(state, told):
    async def remember(*_):
        return Story(pa.table({"state": ["scanned", "running"], "machine": ["fast", "slow"]}))

    stories = Stories(Config(()), None, None, None)
    stories._owners["c0"] = SimpleNamespace(call=remember)
    job = SimpleNamespace(id="j", moves=0)
    status = SimpleNamespace(job=job, progress=Progress("c0", state=state))
    chunks = (await stories.tell(status)).chunks.to_pylist()
    assert [tuple(chunk.values()) for chunk in chunks] == [("scanned", "fast"), told]


@pytest.mark.parametrize(("remembered", "told"), [([1, 2], "scanned"), ([0, 1], "waiting")])
async def test_a_planner_that_knew_a_job_before_it_moved_is_not_believed(remembered, told):
    async def remember(*_):
        return Story(pa.table({"id": remembered, "state": ["scanned"] * 2}))

    async def load(*_):
        return SimpleNamespace(ids=np.array([1, 2]))

    stories = Stories(Config(()), None, SimpleNamespace(versions=SimpleNamespace(load=load)), None)
    stories._owners["c0"] = SimpleNamespace(call=remember)
    job = SimpleNamespace(id="j", moves=1, table="v2")
    chunks = (await stories.tell(SimpleNamespace(job=job, progress=Progress("c0")))).chunks
    assert chunks.select(["id", "state"]).to_pydict() == {"id": [1, 2], "state": [told] * 2}
