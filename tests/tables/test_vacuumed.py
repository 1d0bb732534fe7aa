"""A lake's file is vacuumed between its listing and its inspection."""

from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from foresum.coordinator.files.follower import Follower
from foresum.coordinator.files.listings import Looks
from foresum.coordinator.files.refresher import Unsettled
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import TableError
from foresum.tables import SHARED
from foresum.tables.sources.watching import Seen


def looks_at(commit):
    seen = Seen(commit, [], [], False, 0.0, 0.0, False, 0.0, declared=Mock())
    return Looks({SHARED: seen}, {}, {SHARED: 0.0}, {})


@pytest.mark.parametrize("has_moved_on", [True, False])
async def test_it_is_a_doubt_only_while_the_log_still_names_it(has_moved_on):
    entry = Entry(name="t", table="blob", source="s3://logs/t", chunks=1, samples=False)
    refresher = AsyncMock(take=AsyncMock(side_effect=TableError("it is missing")))
    refresher.table.return_value = MagicMock(by_path={})
    follower = Follower(entry, True, Mock(), MagicMock(), refresher)
    follower._is_newest = AsyncMock(return_value=True)
    follower._look = AsyncMock(return_value=looks_at(1 + has_moved_on))
    if has_moved_on:
        with pytest.raises(Unsettled, match="it is missing"):
            await follower._take(entry, SourceState(), looks_at(1))
    else:
        await follower._take(entry, SourceState(), looks_at(1))
    assert follower.firm_doubts == ([] if has_moved_on else ["it is missing"])
