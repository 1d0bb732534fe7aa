"""A refresh takes so long that the version which it began from is swept away."""

from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.files.refresher import Refresher
from foresum.model.errors import NotFound


@pytest.mark.parametrize("step", ["_resurvey", "commit"])
@pytest.mark.parametrize("is_overtaken", [True, False])
async def test_it_begins_again_unless_the_newest_version_is_lost(step, is_overtaken):
    old, new = (Mock(survey=n, is_lookup=False, is_announced=False) for n in range(2))
    entries = Mock(require=AsyncMock(return_value=(old, 1)))

    async def load(entry, *_):
        entries.require.return_value = (new if is_overtaken else old), 2
        if entry is old:
            raise NotFound("there is no blob")
        return entry

    refresher = Refresher(entries, Mock(), Mock())
    refresher.table = refresher.histories.screen = refresher._terms = AsyncMock()
    refresher._resurvey, refresher.commit = AsyncMock(), AsyncMock()
    getattr(refresher, step).side_effect = load
    if is_overtaken:
        await refresher.refresh("t")
        assert refresher.commit.await_args.args[0] is new
    else:
        with pytest.raises(NotFound):
            await refresher.refresh("t")
