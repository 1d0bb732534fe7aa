"""While a loss is being taken, only a rewrite behind a slow listing makes its table stale."""

import time
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from foresum.coordinator.files.follower import Follower, _BeingTaken
from foresum.coordinator.files.freshness import Following
from foresum.coordinator.files.listings import Looks
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.table import NO_TABLE, Chunk
from foresum.tables import SHARED, Listed
from foresum.tables.sources.watching import Seen


@pytest.mark.parametrize(
    ("is_rewritten", "took", "is_stale"), [(True, 2.5, True), (True, 0.5, False), (False, 9, False)]
)
async def test_a_loss_that_awaits_its_second_listing(is_rewritten, took, is_stale):
    entry, looker, refresher = Entry(name="t", source="s3://logs"), MagicMock(), MagicMock()
    chunk = Chunk(0, "s3://logs/a.parquet", "etag", 5, stamps=(1,))
    refresher.table = AsyncMock(return_value=replace(NO_TABLE, chunks=[chunk]))
    looker.holders.return_value, looker.look = [SHARED], AsyncMock(side_effect=TimeoutError)
    entries = MagicMock(read=AsyncMock(return_value=(entry, 1)))
    follower = Follower(entry, True, entries, looker, refresher)
    files, gone = ([Listed(chunk.path, 6, 2)], []) if is_rewritten else ([], [chunk.path])
    seen = MagicMock(Seen, files=files, gone=gone, is_whole=False, declared=None, took=took)
    with pytest.raises(TimeoutError):
        await follower._take(entry, SourceState(), Looks({SHARED: seen}, {}, {}, {}))
    assert follower.doubts and bool(follower.firm_doubts) == is_stale


@pytest.mark.parametrize(("waited", "is_stale"), [(40, False), (5, True)])
async def test_a_job_that_has_waited_is_fresh_as_of_its_submit(waited, is_stale):
    entry, now = Entry(name="t", source="/logs", lineage="t"), time.monotonic()
    following = Following(*(MagicMock() for _ in range(4)), (0, 1), MagicMock())
    follower = following._followers["t"] = Follower(entry, True, *following._parts)
    follower.checked, follower.doubts = now - 45, {SHARED: _BeingTaken("a.csv has gone")}
    assert bool(following._pin(follower, entry, now - waited).refresh_problem) == is_stale
