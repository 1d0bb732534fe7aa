from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from foresum.coordinator.jobs.store import Status
from foresum.coordinator.jobs.stories import Stories
from foresum.model.config import Config
from foresum.model.job import Job, Progress, Request
from foresum.model.messages.control import Event, Story


@pytest.mark.parametrize(("submitted", "is_told"), [(1.0, True), (2.0, False)])
async def test_a_job_is_not_told_the_log_of_an_earlier_one_with_its_id(submitted, is_told):
    async def remember(*_):
        return Story(pa.table({"id": [0]}), [Event(0.0, "over", "a private value")], 1.0)

    async def load(*_):
        return SimpleNamespace(ids=np.array([0], np.uint32))

    stories = Stories(Config(()), None, SimpleNamespace(versions=SimpleNamespace(load=load)), None)
    stories._owners["c0"] = SimpleNamespace(call=remember)
    job = Job("j", "eve", submitted, Request("FROM t"), "version", None)
    assert bool((await stories.tell(Status(job, Progress("c0")))).events) == is_told
