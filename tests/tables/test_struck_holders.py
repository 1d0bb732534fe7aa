"""A coordinator that cannot reach a worker may strike off files that the worker still has."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.files.freshness import Following
from foresum.coordinator.files.listings import UNKNOWN_LISTING
from foresum.model.catalog.entry import Entry, SourceState


@pytest.mark.parametrize("is_listed_again", [True, False])
async def test_a_job_is_fresh_only_once_such_a_live_worker_is_listed_again(is_listed_again):
    entry = Entry(name="t", source="workers:logs")
    places = SourceState(["a", "b"], digests={"a": 1, "b": UNKNOWN_LISTING})
    refresher = Mock(places=AsyncMock(return_value=places), correct=AsyncMock(return_value=entry))
    looker = Mock(workers=SimpleNamespace(live={"a": None, "b": None}))
    following = Following(Mock(), looker, refresher, Mock(), (0, 3), AsyncMock())
    stirred = set()

    async def await_round(*_):
        places.digests.update(dict.fromkeys(stirred if is_listed_again else (), 2))

    follower = Mock(entry=entry, checked=float("inf"), deletes="", await_round=await_round)
    follower.newcomers, follower.stir = list, stirred.update
    following._upgrades.for_job = AsyncMock(return_value=entry)
    following._follower, following._pin = lambda _: follower, lambda *_: entry
    problem = (await following.for_job(entry, False)).refresh_problem
    assert stirred == {"b"}
    assert problem == (None if is_listed_again else "the files on b are not yet counted")
