"""What a job's next owner takes from a stage that was joined to the result of another."""

import time
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from foresum.model.config import Config
from foresum.model.job import ANSWERS_EDITION, Request
from foresum.model.snapshot import StageSnapshot
from foresum.planner.process.staged_job import StagedJob
from tests.stages.test_withheld import EARLY


@pytest.mark.parametrize("has_rows", [False, True])
@pytest.mark.parametrize("result", ["the same", "another"])
async def test_its_state_is_kept_only_if_that_result_is_the_same_again(result, has_rows):
    stage = Mock(needs=set(), sql="SELECT 1")
    manifest = replace(EARLY, exact=has_rows, resume=None if has_rows else Mock())
    before = StageSnapshot(
        stage.name, "t", Request(stage.sql), {"r": "the same"}, manifest, has_rows
    )
    last = Mock(stages=[before], elapsed=0.0)
    order = Mock(last=last, kept=None, job=Mock(submitted=time.time()))
    host = Mock(config=Config(()), start_stage=AsyncMock(return_value=None))
    job = StagedJob(host, order, Mock(), Mock(), Mock(script=Mock(stages=[stage])))
    job._job_of = AsyncMock(return_value=Mock(lookups={"r": result}, edition=ANSWERS_EDITION))
    await job._start_due()
    starts = [call.args[0] for call in host.start_stage.call_args_list]
    begins_afresh = [start.last.resume is None for start in starts] == [True]
    assert begins_afresh == (result == "another")
