"""A worker tells a job's new owner of the runs that it holds."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from foresum.model.codec import encode
from foresum.model.messages.exchange import OUTPUT_PREFIX, TaskOutput
from foresum.worker.storage.custody import Custody


async def test_the_outputs_of_an_earlier_owners_fragments_are_not_taken_for_runs():
    output, pieces = TaskOutput(f"{OUTPUT_PREFIX}1", 0, 0, b""), Mock()
    held = [SimpleNamespace(id=output.id, label=encode(output))]
    pieces.server.pieces_of = AsyncMock(return_value=held)
    custody = Custody("worker", pieces, Mock(), Mock())
    assert await custody._find(SimpleNamespace(job="j", lineage=b"")) == []
