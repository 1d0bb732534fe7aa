from types import SimpleNamespace

import pyarrow as pa
import pytest

from foresum.coordinator.jobs.stories import Stories
from foresum.model.config import Config
from foresum.model.control import Story
from foresum.model.job import Progress


@pytest.mark.parametrize(
    ("state", "told"),
    [("running", ("running", "slow")), ("cancelled", ("waiting", None))],
)
async def test_chunks_run_only_while_their_job_does(state, told):
    async def remember(*_):
        return Story(pa.table({"state": ["scanned", "running"], "machine": ["fast", "slow"]}))

    stories = Stories(Config(()), None, None, None)
    stories._owners["c0"] = SimpleNamespace(call=remember)
    status = SimpleNamespace(job=SimpleNamespace(id="j"), progress=Progress("c0", state=state))
    chunks = (await stories.tell(status)).chunks.to_pylist()
    assert [tuple(chunk.values()) for chunk in chunks] == [("scanned", "fast"), told]
