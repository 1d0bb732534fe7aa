"""An overloaded worker takes seconds over the smallest text file."""

from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.files import reconcile
from foresum.tables import Listed, Survey
from foresum.tables.erased import Screen


async def test_a_batch_of_a_workers_own_text_has_time_for_each_file(monkeypatch):
    monkeypatch.setattr(reconcile, "ask_each", ask := AsyncMock(side_effect=TimeoutError))
    listings = {"w": [Listed(f"{n}.csv", 9, 1) for n in range(24)]}
    with pytest.raises(TimeoutError):
        await reconcile._inspect(Mock(live={"w": None}), partial(Survey, "t"), listings, Screen())
    ((_, _, seconds),) = ask.call_args.args[1]
    assert seconds > 24 * 5
