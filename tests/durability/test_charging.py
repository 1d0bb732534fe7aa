"""Which blobs are a job's, and which a table's."""

import pytest

from foresum.coordinator import retention
from foresum.model.job import Request
from foresum.model.messages.control import PutPage
from tests.durability.rig import ANN, COUNT


async def test_jobs_are_not_charged_for_what_a_table_still_has(start):
    node = await start(kept_mb=1, kept_seconds=0)
    await node.set_table(bytes(2 << 20))
    for id in "ab":
        await node.jobs.submit(id, ANN, Request(COUNT.sql, reuse=False))
        await node.publish(id, 1, exact=True)
    await node.retention.expire()
    assert node.store.jobs.keys() == {"a", "b"}
    await node.set_table(b"replaced")
    await node.retention.expire()
    assert not node.store.jobs


@pytest.mark.parametrize("id", ["catalog", "catalog-root"])
async def test_a_job_named_as_the_tables_owner_keeps_its_own_blobs_only(node, monkeypatch, id):
    monkeypatch.setattr(retention, "UNNAMED_SECONDS", -1.0)
    await node.jobs.submit(id, ANN, COUNT)
    page = await node.jobs.put_page(PutPage(id, memoryview(b"not yet published")))
    erased = await node.blobs.put(b"of a version that has been replaced", id)
    await node.retention.sweep(at_once=True)
    assert node.blobs.local.lacks([page, erased]) == [erased]
