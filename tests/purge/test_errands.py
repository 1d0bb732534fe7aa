"""An earlier release's upload is converted by a planner's executor, as a new one is."""

from unittest.mock import AsyncMock, Mock

import pyarrow as pa
import pytest

from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.jobs.repinning import Repinning
from foresum.coordinator.upgrade.uploads import Uploads
from foresum.executors.errands import Errands, carry_out
from foresum.model.catalog.entry import Entry
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.job import Job, Request

HALVES = pa.array([1.5], pa.float32()).cast(pa.float16())


@pytest.mark.parametrize("is_for_a_job", [False, True])
@pytest.mark.parametrize("values", [HALVES, HALVES.cast(pa.float32())], ids=["old", "current"])
async def test_the_main_process_has_only_its_bytes(values, is_for_a_job):
    errands, entry = Errands(), Entry(name="old", lookup="rows")
    call = AsyncMock(side_effect=lambda sent, *_: carry_out(0, sent.module, sent.name, sent.args))
    errands.planner = lambda: Mock(call=call)
    blobs = Mock(get=AsyncMock(return_value=table_to_bytes(pa.table({"x": values}))))
    blobs.put = put = AsyncMock(return_value="new")
    if is_for_a_job:
        catalog = Mock(**{"columns.errands": errands, "access.entry.return_value": entry})
        job = Job("j", "ann", 0.0, Request("FROM old"), "", None, {"old": "rows"}, edition=0)
        await Repinning(catalog, blobs, (), None)._with_lookup(job, "old")
    else:
        entries = Entries(Mock(), blobs, errands)
        entries.require, entries.write = AsyncMock(return_value=(entry, 1)), AsyncMock()
        entries.put = put
        await Uploads(entries).for_job(entry)
    call.assert_awaited_once()
    stored = [table_from_bytes(bytes(each.args[0]))["x"].type for each in put.await_args_list]
    assert stored == [pa.float32()] * (values.type == pa.float16())
