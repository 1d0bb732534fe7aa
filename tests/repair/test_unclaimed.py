"""A refresh takes back files that were set aside, so what was known of them is out of date."""

from unittest.mock import AsyncMock, MagicMock, Mock

from msgspec.structs import replace

from foresum.coordinator.files.follower import Follower
from foresum.coordinator.files.orphan_replicas import Search
from foresum.model.catalog.entry import Entry

OLD = Entry(name="t", source="workers:logs", pinned=True)
NEW = replace(OLD, surveys=1)


async def test_jobs_await_a_new_search_after_a_refresh():
    follower = Follower(OLD, True, Mock(), Mock(), Mock())
    follower.unclaimed = {"b.parquet"}
    follower.learn(NEW)
    assert follower.tried < follower.relearnt


async def test_a_search_that_a_refresh_overtakes_is_made_again():
    async def reclaim(entry, _):
        follower.learn(NEW)
        return entry, Search([], [], {"w"}), {"b.parquet"} if entry == OLD else set()

    follower = Follower(OLD, True, Mock(), MagicMock(), Mock(reclaim=reclaim))
    follower._holders = AsyncMock(return_value={"w"})
    await follower._reclaim({"w": Mock()})
    assert not follower.unclaimed
