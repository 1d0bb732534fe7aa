import asyncio

import pytest

from foresum.model.messages.tasks import Reduce
from foresum.model.pieces import Fetch, Fetched, FetchExact, FetchHeavy, job_lease
from foresum.wire import dial, listen
from foresum.worker.queueing import yielding
from foresum.worker.queueing.yielding import RightOfWay, kind_of_fetch
from foresum.worker.storage.pieces import WorkerPieces
from foresum.worker.work import Prepare
from tests.worker.rig import Rig, read, scan


@pytest.mark.parametrize(("computing", "passing"), [("light", 1), ("heavy", 2)])
async def test_a_fetch_waits_until_work_that_outranks_it_ends(monkeypatch, computing, passing):
    monkeypatch.setattr(yielding, "SHUT", 600.0)
    way = RightOfWay()
    way.set(computing)
    fetches = [asyncio.create_task(way.give_way(kind)) for kind in (Fetch, FetchHeavy, FetchExact)]
    await asyncio.sleep(0.01)
    assert [fetch.done() for fetch in fetches] == [place < passing for place in range(3)]
    way.set("nothing urgent")
    await asyncio.gather(*fetches)


async def test_under_endless_light_work_many_fetches_wait_for_one_turn(monkeypatch):
    monkeypatch.setattr(yielding, "OPEN", 600.0)
    way = RightOfWay()
    way.set("light")
    async with asyncio.timeout(60):
        for _ in range(10_000):
            await way.give_way(FetchHeavy)


def test_a_read_is_light_work_and_a_long_scan_is_not():
    rig = Rig()
    rig.assign("long", "sweep", scan(range(1000)), urgent=True)
    assert rig.core.computing == "heavy"
    rig.assign("short", "early", read(), "bob")
    rig.run(0.001)
    assert rig.core.computing == "light"
    rig.run(0.1)
    assert rig.core.computing == "heavy"


@pytest.mark.parametrize(
    ("is_urgent", "need", "kind"),
    [(True, 0.05, Fetch), (True, 5.0, FetchHeavy), (False, 0.05, FetchExact)],
)
def test_a_reduces_fetches_are_of_its_jobs_size_and_urgency(is_urgent, need, kind):
    rig = Rig()
    rig.assign("job", "sweep", Reduce(0, []), urgent=is_urgent, need=need)
    [prepare] = [each for each in rig.given if isinstance(each, Prepare)]
    assert kind_of_fetch(prepare.work) is kind


async def test_a_small_jobs_fetch_passes_any_number_that_wait_at_the_holder(tmp_path, monkeypatch):
    monkeypatch.setattr(yielding, "SHUT", 600.0)
    holder = WorkerPieces(tmp_path, None)
    holder.right_of_way.set("light")
    server = await listen("127.0.0.1:0", holder.handlers, None)
    link = await dial(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", {}, None)

    def fetch(kind):
        return link.begin_call(kind(job_lease("job"), ["lost-1"]), Fetched)

    large = [fetch(kind) for kind in (FetchHeavy, FetchExact) for _ in range(100)]
    assert (await asyncio.wait_for(fetch(Fetch), 60)).missing == ["lost-1"]
    assert not any(each.done() for each in large)
    holder.right_of_way.set("nothing urgent")
    await asyncio.wait_for(asyncio.gather(*large), 60)
    link.close()
    server.close()
