"""What is removed, and what must never be."""

import asyncio

import pytest

from foresum.coordinator import retention
from foresum.coordinator.backup import Backups
from foresum.model.catalog.entry import Entry
from foresum.model.codec import encode
from foresum.model.errors import Fenced, NotFound, Refused
from foresum.model.job import Request
from foresum.model.messages.backup import LoadRecords
from foresum.model.messages.control import PutPage, Started
from tests.durability.rig import ANN, COUNT, until


async def test_pages_stay_while_their_job_runs_and_then_only_if_named(node):
    await node.jobs.submit("a", ANN, COUNT)
    used, spare = [await node.jobs.put_page(PutPage("a", memoryview(p))) for p in (b"1", b"2")]
    await node.retention.sweep()
    assert node.blobs.local.lacks([used, spare]) == []
    await node.publish("a", 1, exact=True, pages=[used])
    await node.retention.sweep()
    assert node.blobs.local.lacks([used, spare]) == [spare]
    with pytest.raises(Fenced):
        await node.jobs.put_page(PutPage("a", memoryview(b"late")))


async def test_deleting_a_job_removes_all_it_stored_and_frees_its_table_version(node, ledger):
    pinned = (await node.jobs.submit("a", ANN, COUNT)).job.table
    await node.publish("a", 1)
    current = await node.set_table(b"version 2")
    await node.retention.sweep()
    assert await node.blobs.get(pinned) == b"version 1"

    await node.jobs.delete("a")
    await node.retention.sweep()
    assert node.blobs.local.ids() == {current}
    assert not [key for key in ledger.records if key.startswith(("job", "progress", "snapshot"))]
    with pytest.raises(NotFound, match="deleted"):
        await node.jobs.submit("a", ANN, COUNT)


async def test_a_sweep_that_spares_its_version_does_not_have_a_submit_compiled_again(node):
    compiled, start = asyncio.Future(), node.planner.begin_call
    node.planner.begin_call = lambda *call: start(*call) and compiled
    submit = node.spawn(node.jobs.submit("a", ANN, COUNT))
    await until(lambda: node.planner.starts)
    await asyncio.sleep(0.01)
    await node.retention._raise_fence()
    compiled.set_result(Started({}, None))
    await submit
    assert len(node.planner.starts) == 1


async def test_a_slow_submit_cannot_bring_back_a_job_whose_deletion_is_forgotten(start, ledger):
    slow, other = await start(), await start(kept_seconds=0)
    slow.wire.is_holding = True
    slow.spawn(slow.jobs.submit("a", ANN, COUNT))
    await until(lambda: slow.wire.held)
    await other.jobs.submit("a", ANN, COUNT)
    await other.jobs.delete("a")
    await other.retention.expire()
    assert "deleted/a" not in ledger.records
    assert await ledger.commit(*slow.wire.held[0]) is None


async def test_a_late_batch_of_a_restore_brings_back_no_table(node):
    restore = Backups(node.store, node.blobs, node.retention).handlers[LoadRecords]
    with pytest.raises(Refused, match="no restore"):
        await restore(None, LoadRecords({"catalog/tables/dropped": encode(Entry(name="dropped"))}))


async def test_a_slow_submit_cannot_pin_a_version_that_was_swept(start, ledger):
    slow, other = await start(), await start()
    slow.wire.is_holding = True
    submit = slow.spawn(slow.jobs.submit("a", ANN, COUNT))
    await until(lambda: slow.wire.held)
    current = await other.set_table(b"version 2")
    await other.retention.sweep()
    assert other.blobs.local.ids() == {current}
    assert await ledger.commit(*slow.wire.held[0]) is None
    other.crash()
    slow.wire.is_holding = False
    assert (await submit).job.table == current
    assert [start.epoch for start in slow.planner.starts] == [1, 2]


async def test_a_slow_commit_cannot_name_a_table_that_was_swept(start, ledger, monkeypatch):
    monkeypatch.setattr(retention, "UNNAMED_SECONDS", -1)
    slow, other = await start(), await start()
    blob = await slow.blobs.put(b"new table", "catalog")
    slow.wire.is_holding = True
    slow.spawn(slow.entries.write(Entry(name="new", table=blob), 0))
    await until(lambda: slow.wire.held)
    await other.retention.sweep()
    assert other.blobs.local.lacks([blob]) == [blob]
    assert await ledger.commit(*slow.wire.held[0]) is None


@pytest.mark.parametrize(
    ("limits", "kept"),
    [
        ({"kept_jobs": 2, "kept_seconds": 0}, "bar"),
        ({"kept_mb": 1, "kept_seconds": 0}, "ar"),
        ({"kept_jobs": 0, "kept_seconds": 600}, "cbar"),
    ],
)
async def test_the_jobs_that_ended_longest_ago_expire(start, limits, kept):
    node = await start(**limits)
    for id in "rabc":
        await node.jobs.submit(id, ANN, Request(COUNT.sql, reuse=False))
    for id in "cba":
        page = await node.jobs.put_page(PutPage(id, memoryview(bytes(600_000))))
        await node.publish(id, 1, exact=True, pages=[page])
    await node.retention.expire()
    assert {status.job.id for status in await node.jobs.list()} == set(kept)


async def test_only_a_blob_that_the_ledger_names_is_reported_lost(node, caplog):
    await node.jobs.submit("a", ANN, COUNT)
    used, spare = [await node.jobs.put_page(PutPage("a", memoryview(p))) for p in (b"1", b"2")]
    await node.publish("a", 1, exact=True, pages=[used])
    node.blobs.local.remove(node.blobs.local.condemn() & {used, spare})
    await node.retention.repair({used, spare})
    assert caplog.messages == [
        f"blob {used} is lost: the ledger names it, and no coordinator has it"
    ]
