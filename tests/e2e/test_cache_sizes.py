"""What a coordinator remembers of past work is bounded in bytes, however large that work was."""

from unittest.mock import AsyncMock, Mock

import pyarrow as pa
from msgspec.structs import replace

from foresum.coordinator.audit import records
from foresum.coordinator.audit.recorder import Recorder
from foresum.model.caching import bytes_of
from foresum.model.config import Config
from foresum.model.job import STAGE_MARK
from foresum.model.table import NO_TABLE, Chunk
from foresum.planner.process.server import PlannerProcess
from foresum.planner.process.staged_jobs import StagedJobs


async def test_the_audit_log_remembers_a_record_without_its_text():
    recorder = Recorder(mirror := Mock(deliver=AsyncMock()))
    for number in [*range(10), 3]:
        await recorder.record(replace(records.blank("ann", "query"), sql=f"c{number}" * 30_000))
    assert mirror.deliver.await_count == 10
    assert bytes_of(list(recorder._stored)) < 10_000


async def test_a_planner_keeps_only_so_many_bytes_of_its_stages_runs():
    jobs, runs = StagedJobs(Mock(), Mock()), bytes(8 << 20)
    for number in range(20):
        jobs.bundle(f"{number}{STAGE_MARK}1", runs)
    assert bytes_of(list(jobs._kept.values())) <= 64 << 20


async def test_a_planner_keeps_only_so_many_bytes_of_tables_with_new_holders():
    summaries = pa.table({"rows": pa.repeat(0, 4 << 20)})
    table = replace(NO_TABLE, chunks=[Chunk(0, "a", "f", 1, ("w",))], summaries=summaries)
    planner = PlannerProcess(Config(()), Mock())
    planner._versions.load = AsyncMock(return_value=table)
    await planner._relocate({f"v{n}": "newest" for n in range(64)})
    assert "v63" in planner._relocated
    assert len(planner._relocated) * summaries.nbytes <= 512 << 20
