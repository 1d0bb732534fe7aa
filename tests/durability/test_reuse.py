"""The same question shares an answer, and neither job can harm the other."""

import pytest
from msgspec.structs import replace

from foresum.model.codec import decode
from foresum.model.job import Request
from foresum.model.messages.control import Conclude, PutPage
from foresum.model.snapshot import Manifest
from tests.durability.rig import ANN, BOB, COUNT, until, value_of


def started(node):
    return [start.job.id for start in node.planner.starts]


async def test_an_answer_is_shared_and_outlives_the_job_that_made_it(node):
    await node.jobs.submit("a", ANN, COUNT)
    await node.publish("a", 1, ready=True)
    page = await node.jobs.put_page(PutPage("a", memoryview(b"rows")))
    await node.publish("a", 2, value=42, exact=True, pages=[page])
    await node.jobs.submit("b", BOB, COUNT)
    data, progress = await node.next("b", 0, timeout=30)
    copy = decode(data, Manifest)
    assert (copy.job, copy.version, copy.cost, value_of(data)) == ("b", 1, 0, 42)
    assert (progress.state, started(node)) == ("exact", ["a"])

    await node.jobs.delete("a")
    await node.retention.sweep()
    assert node.blobs.local.read(page) == b"rows"
    await node.jobs.delete("b")
    await node.retention.sweep()
    assert node.blobs.local.lacks([page]) == [page]


@pytest.mark.parametrize("ending", ["cancel", "delete"])
async def test_a_follower_carries_on_by_itself_from_what_it_copied(node, ending):
    await node.jobs.submit("a", ANN, COUNT)
    await node.jobs.submit("b", BOB, COUNT)
    await node.publish("a", 1, value=5)
    assert value_of((await node.next("b", 0, timeout=30))[0]) == 5
    await getattr(node.jobs, ending)("a")
    await until(lambda: "b" in started(node))
    assert node.planner.starts[-1].last == decode(await node.snapshot("b"), Manifest)


async def test_followers_stop_with_their_leader_but_cannot_stop_it(node):
    for id in "abc":
        await node.jobs.submit(id, ANN, Request(COUNT.sql, stop_when_ready=True))
    await node.jobs.cancel("b")
    await node.publish("a", 1, value=5, ready=True)
    await node.ownership.conclude(Conclude("a", 1, "stopped", "ready"))
    await until(lambda: not node.store.running)
    endings = {job.id: (now.state, now.version) for job, now in await node.jobs.list()}
    assert endings == {"a": ("stopped", 1), "b": ("cancelled", 0), "c": ("stopped", 1)}


async def test_nothing_else_is_shared(node):
    recent = Request("SELECT count(*) FROM events WHERE ts > NOW() - INTERVAL 1 DAY")
    requests = {
        "first": COUNT,
        "forbidden": Request(COUNT.sql, reuse=False),
        "tighter": Request(COUNT.sql, error=0.01),
        "elsewhere": Request(COUNT.sql, time_zone="Asia/Tokyo"),
        "now": recent,
        "later": recent,
    }
    for id, request in requests.items():
        await node.jobs.submit(id, ANN, request)
    await node.set_table(b"version 2")
    await node.jobs.submit("refreshed", ANN, COUNT)
    assert started(node) == [*requests, "refreshed"]


async def test_a_follower_says_what_its_leader_waits_for(node):
    for id in "ab":
        await node.jobs.submit(id, ANN, COUNT)
    for message in "waiting for one of w to read 1.parquet", "":
        await node.ownership.conclude(Conclude("a", 1, "running", message))
        await until(lambda said=message: node.store.status("b").progress.message == said)
    assert started(node) == ["a"]


async def test_any_kept_job_may_lead_whatever_has_come_and_gone_with_its_text(node):
    rough = replace(COUNT, error=0.5)
    for id, request in ("a", rough), ("b", COUNT), ("c", replace(COUNT, error=0.4)):
        await node.jobs.submit(id, ANN, replace(request, reuse=False))
    await node.jobs.delete("c")
    await node.jobs.submit("d", ANN, rough)
    assert len(node.planner.starts) == 3
    await node.jobs.delete("b")
    await node.jobs.submit("e", ANN, COUNT)
    assert len(node.planner.starts) == 4
