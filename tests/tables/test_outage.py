"""A table is not called stale for an outage that has just ended, or a brief refresh."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from foresum.coordinator.files import follower, freshness, reconcile
from foresum.coordinator.files.freshness import Following
from foresum.coordinator.files.listings import Looker
from foresum.model.catalog.entry import Entry, SourceState
from foresum.tables import SHARED
from foresum.tables.sources.unfinished import CLOSED_SECONDS
from foresum.tables.sources.watching import Seen

NO_UPGRADES = AsyncMock(for_job=AsyncMock(side_effect=lambda entry: entry))


async def test_the_first_job_after_an_outage_has_the_files_checked(monkeypatch):
    entry, workers = Entry(name="t", source="/t"), Mock(live={})
    monkeypatch.setattr(follower, "LEAST_GAP", 3600)
    monkeypatch.setattr(reconcile, "WORKER_WAIT_SECONDS", 0)
    refresher = Mock(
        table=AsyncMock(return_value=Mock(chunks=[])),
        places=AsyncMock(return_value=SourceState([SHARED], digests={SHARED: 1})),
        correct=AsyncMock(return_value=entry),
    )
    following = Following(Mock(), Looker(workers), refresher, Mock(), (0, 1), NO_UPGRADES)
    unchanged = Seen(1, [], [], False, 0, 0, True, time.time())
    worker = Mock(link=Mock(call=AsyncMock(return_value=unchanged)))
    for _ in "before any look", "after one":
        assert "no worker is connected" in (await following.for_job(entry, False)).refresh_problem
        workers.live["w"] = worker
        assert (await following.for_job(entry, False)).refresh_problem is None
        workers.live.clear()
        own = following._followers[entry.lineage]
        own._as_of[SHARED] -= 60
        own.stir([SHARED])
        await own.await_round(time.monotonic(), 30)
    following.stop()
    await asyncio.sleep(0)


async def test_a_job_outwaits_a_deletion_that_lets_a_new_file_lie_still(monkeypatch):
    async def take_loss(self):
        self.checked, self.doubts = self.began, {SHARED: "a.csv has gone"}
        await asyncio.sleep(self.began + CLOSED_SECONDS - time.monotonic())
        self.doubts = {}

    entry = Entry(name="t", source="/t")
    monkeypatch.setattr(follower.Follower, "_round", take_loss)
    refresher = Mock(correct=AsyncMock(return_value=entry))
    following = Following(Mock(), Looker(Mock(live={})), refresher, Mock(), (0, 1), NO_UPGRADES)
    following.learn(entry)
    following._followers[entry.lineage].checked = time.monotonic()
    following.suspect(entry.lineage)
    assert (await following.for_job(entry, False)).refresh_problem is None
    following.stop()
    await asyncio.sleep(0)


async def test_nobody_waits_for_a_round_that_cannot_clear_an_absence(monkeypatch):
    async def one_round(self):
        if rounds:
            await asyncio.Event().wait()  # a worker is late
        rounds.append(self.began)
        self._asked["live"] = self.began, workers.live["live"].link
        self._as_of = {"live": self.began, "gone": self.began - 60}
        await self._reckon(["live"], Mock(failed={}))

    rounds, workers = [], Mock(live={"live": Mock()})
    entry = Entry(name="t", source="workers:", table="v", places="with gone")
    places = {
        "with gone": SourceState(["live"], digests={"live": 1, "gone": 1}, loners=["gone"]),
        "without": SourceState(["live"], digests={"live": 1}),
    }
    monkeypatch.setattr(follower.Follower, "_round", one_round)
    monkeypatch.setattr(freshness, "ROUND_SECONDS", 3600)
    refresher = Mock(
        table=AsyncMock(return_value=Mock(chunks=[], holders=set())),
        places=AsyncMock(side_effect=lambda entry: places[entry.places]),
        correct=AsyncMock(return_value=entry),
    )
    following = Following(Mock(), Looker(workers), refresher, Mock(), (0, 1), NO_UPGRADES)
    await following.for_job(entry, False)
    repaired = replace(entry, table="w", surveys=1)
    async with asyncio.timeout(30):
        assert "on gone alone" in (await following.for_job(repaired, False)).refresh_problem
        assert await following.has_looked(entry.lineage, time.monotonic())
    forgotten = replace(repaired, places="without", surveys=2)
    submit = asyncio.create_task(following.for_job(forgotten, False))
    assert not (await asyncio.wait([submit], timeout=0.2))[0], "a round would now clear it"
    submit.cancel()
    following.stop()
    await asyncio.sleep(0)
