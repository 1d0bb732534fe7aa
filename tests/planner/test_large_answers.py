"""An answer whose own pages fill the coordinators' disks, and disks that something else fills."""

import shutil
from itertools import count
from types import SimpleNamespace

import pytest

from foresum.blobs.local import RESERVE, SMALL, LocalBlobStore, blob_id
from foresum.blobs.pages import PageWriter
from foresum.model.config import Limits
from foresum.model.errors import QueryError, Unavailable
from foresum.model.job import Request
from foresum.model.messages.control import PutPage
from foresum.model.messages.tasks import Reduce
from simulation.counting import Query
from tests.blobs.test_blobs import three  # noqa: F401
from tests.durability.conftest import ledger  # noqa: F401
from tests.durability.rig import ANN, COUNT, Node
from tests.planner.test_reduction import WIDE, may_fail, meddle, play  # noqa: F401

PAGE = 2 * SMALL
pages = ((b"%d" % number).ljust(PAGE) for number in count())


@pytest.fixture
def disks(monkeypatch):
    """Set `disks[folder]` to the pages that a store's disk has room for, its own included.

    `disks["others"]` are those that other programs take on each, besides.
    """

    def usage(folder):
        used = sum(file.stat().st_size for file in folder.iterdir() if file.suffix != ".part")
        total = RESERVE + rooms.get(folder.parent, 1000) * PAGE
        return SimpleNamespace(free=total - used, total=total + rooms.get("others", 0) * PAGE)

    rooms = {}
    monkeypatch.setattr(shutil, "disk_usage", usage)
    return rooms


async def store(blobs, jobs):
    """A page of each job in turn."""
    for job in jobs:
        await blobs.put(next(pages), job, is_page=True)


def test_its_job_ends_failed_by_itself(play, may_fail, meddle, disks, tmp_path):  # noqa: F811
    def store_pages(_, task, __):
        try:
            for number in range(8 if isinstance(task, Reduce) else 0):
                page = bytes([number]) * PAGE
                writer.write(blob_id(page, "job"), page)
        except Exception as error:
            return error

    local = LocalBlobStore(tmp_path / "store")
    disks[local._folder.parent], writer = 4, PageWriter(local)
    meddle(store_pages)
    last = play(Query(**WIDE), chunks=8)[0]
    assert last.state == "failed" and "has filled a coordinator's disk" in str(last)


@pytest.mark.parametrize(
    ("rooms", "error"),
    [([4, 4, 4], QueryError), ([0, 4, 4], QueryError), ([0, 4, 99], Unavailable)],
)
async def test_it_fails_its_job_if_no_majority_can_hold_it(three, disks, tmp_path, rooms, error):  # noqa: F811
    disks.update({tmp_path / str(n): room for n, room in enumerate(rooms)}, others=1)
    with pytest.raises(error, match="has filled a coordinator's disk"):
        await store(three[0], ["job"] * 20)


async def test_one_small_disk_fails_nothing(three, disks, tmp_path):  # noqa: F811
    disks[tmp_path / "0"] = 4
    await store(three[0], ["job"] * 20)


@pytest.mark.parametrize(("stored", "room"), [(0, 0), (3, 0), (0, 4)])
async def test_disks_that_something_else_has_filled_are_waited_for(
    three,  # noqa: F811
    disks,
    tmp_path,
    stored,
    room,
):
    await store(three[0], ["job"] * stored)
    disks.update({tmp_path / str(n): room for n in range(3)}, others=1000 - room)
    with pytest.raises(Unavailable, match="256 MB is free"):
        await store(three[0], ["job"] * (room + 1))
    disks.clear()
    await store(three[0], ["job"])


async def test_of_answers_that_fill_a_disk_together_only_the_largest_fails(ledger, disks, tmp_path):  # noqa: F811
    async def put(job):
        await node.jobs.put_page(PutPage(job, memoryview(next(pages)), None))

    node = Node(ledger, tmp_path, Limits())
    try:
        await node.set_table(b"version 1")
        for job in "abc":
            await node.jobs.submit(job, ANN, Request(COUNT.sql, reuse=False))
        disks[node.blobs.local._folder.parent] = 7.5
        for job in "abcabca":
            await put(job)
        with pytest.raises(Unavailable):
            await put("b")
        with pytest.raises(QueryError, match="has filled a coordinator's disk"):
            await put("a")
        await node.jobs.cancel("a")
        await node.retention.sweep()
        await put("b")
    finally:
        node.crash()
