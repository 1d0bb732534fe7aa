"""A table is not called stale for an outage that has just ended, or a brief refresh."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

from foresum.coordinator.files import follower, reconcile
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
