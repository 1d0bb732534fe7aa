"""What coordinators do as their disks fill."""

from math import inf
from types import SimpleNamespace

import pytest

from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.excess import WANTED_FREE, Kept, excess
from foresum.coordinator.jobs.store import Status
from foresum.coordinator.room import Room
from foresum.ledger import Record
from foresum.model.catalog.entry import TABLES
from foresum.model.config import Limits
from foresum.model.errors import Overloaded
from foresum.model.job import Progress, Request
from foresum.model.messages.transactions import LEASES
from tests.durability.rig import ANN, COUNT
from tests.durability.test_excess import ENDED, job_of

MB = 1 << 20
IDS = list("01234")


def room_of(*free_mb):
    detector = SimpleNamespace(free_bytes=lambda: [mb * MB for mb in free_mb])
    return Room(int, detector, 3)


@pytest.mark.parametrize(
    ("free_mb", "most"), [((0, 500, 900), 500), ((0, 900), 0), ((0,), inf), ((7, 9, 8), 8)]
)
def test_the_room_is_what_a_majority_has(free_mb, most):
    assert room_of(*free_mb).free() == most * MB


def expired(free, horizon=9, keys={}, running=(), mb=50):  # noqa: B006
    """Of five jobs, oldest first."""
    view = {kind + id: Record(b"", int(id)) for id in IDS for kind in (rules.JOB, rules.PROGRESS)}
    view |= dict.fromkeys(keys, Record(b"", 9))
    jobs = {id: Status(job_of(id), Progress("only") if id in running else ENDED) for id in IDS}
    kept = Kept(view, jobs, {rules.JOB + id: [f"blob {id}"] for id in IDS} | keys, {})
    sizes = {f"blob {id}": mb * MB for id in IDS}
    return excess(kept, sizes, Limits(), horizon, free)


def test_the_oldest_jobs_expire_until_there_is_room():
    assert expired(WANTED_FREE) == []
    assert expired(WANTED_FREE - 60 * MB) == ["0", "1"]
    assert expired(128 * MB) == IDS
    assert expired(128 * MB, horizon=2) == ["0", "1", "2"]


def test_no_job_is_lost_for_room_that_it_cannot_make():
    assert expired(0) == []
    assert expired(128 * MB, keys={TABLES + "t": ["blob 0", "blob 1", "blob 2"]}) == []
    assert expired(WANTED_FREE - 1, keys={TABLES + "t": [f"blob {id}" for id in IDS]}) == []


@pytest.mark.parametrize("free", [255 * MB, 450 * MB, WANTED_FREE - 1])
def test_small_answers_outlast_a_stray_file_of_any_size(free):
    assert expired(free, mb=2) == []


def test_what_is_held_or_running_neither_expires_nor_counts_as_freed():
    assert expired(300 * MB, keys={LEASES + "0": []}, running="1") == ["2", "3", "4"]
    shared = {LEASES + "4": [], rules.JOB + "4": ["blob 0"]}
    assert expired(WANTED_FREE - 1, keys=shared) == ["0", "1"]


async def test_a_short_disk_has_jobs_and_their_versions_go(start, monkeypatch):
    monkeypatch.setattr("foresum.coordinator.jobs.excess.LEAST_GAIN", 1)  # a version has 9 bytes
    node = await start(kept_seconds=0)
    await node.jobs.submit("old", ANN, COUNT)
    await node.jobs.cancel("old")
    newest = await node.set_table(b"version 2")
    await node.retention.expire()
    assert "old" in node.store.jobs
    node.retention.free = lambda: 300 * MB
    await node.retention.expire()
    await node.retention.sweep(at_once=True)
    assert not node.store.jobs and await node.blobs.ids() == {newest}


async def test_new_jobs_are_refused_but_a_retry_is_told_the_truth(node):
    await node.jobs.submit("first", ANN, COUNT)
    node.admission.require_disk = room_of(150, 150, 900).require
    with pytest.raises(Overloaded, match="disks are full, with 150 MB free"):
        await node.jobs.submit("second", ANN, Request(COUNT.sql, reuse=False))
    assert (await node.jobs.submit("first", ANN, COUNT)).job.id == "first"
    await node.jobs.delete("first")
