"""A worker that was paused opens a staging for a coordinator that has given up."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.jobs import copy_to
from foresum.model.catalog.access import Caller
from foresum.model.errors import Unavailable
from foresum.model.unload import Allowance, Destination, OpenStaging
from foresum.unload.committing import close_staging
from foresum.worker.sources.files import _open_staging


async def test_a_staging_stays_only_if_its_caller_is_still_there(tmp_path):
    destination = Destination(f"{tmp_path}/a/b", token="t")
    order, link = OpenStaging(destination, Allowance([str(tmp_path)], [])), AsyncMock()
    link.call.side_effect = Unavailable("it has closed"), None
    with pytest.raises(Unavailable):
        await _open_staging(link, order, tmp_path)
    assert list(tmp_path.iterdir()) == []
    await _open_staging(link, order, tmp_path)
    assert list(map(str, tmp_path.glob("a/.*"))) == [destination.staging]


async def test_a_disk_that_stalls_past_the_submit_keeps_no_staging(tmp_path, monkeypatch):
    recovered, removed = asyncio.Event(), asyncio.Event()

    async def stalled(order):
        await recovered.wait()
        await _open_staging(AsyncMock(), order, tmp_path)

    async def call(order, _, seconds):
        if isinstance(order, OpenStaging):
            if not (await asyncio.wait([asyncio.create_task(stalled(order))], timeout=seconds))[0]:
                raise Unavailable("no reply")
        else:
            assert list(tmp_path.iterdir())
            close_staging(order)
            removed.set()

    monkeypatch.setattr(copy_to, "SUBMIT_SECONDS", 0.01)
    monkeypatch.setattr(copy_to, "_folder_ids", lambda _: set())
    store = Mock(settle=AsyncMock(), mirror=Mock(records={}))
    workers = Mock(live={"w0": Mock(link=Mock(call=call))})
    unloads = copy_to.Unloads([str(tmp_path)], store, Mock(), Mock(), workers)
    with pytest.raises(Unavailable):
        await unloads.open("job", Caller("ann", False, False), Destination(f"{tmp_path}/a/b"))
    recovered.set()
    await asyncio.wait_for(removed.wait(), 30)
    assert list(tmp_path.iterdir()) == []
