"""A worker that was paused opens a staging for a coordinator that has given up."""

from unittest.mock import AsyncMock

import pytest

from foresum.model.errors import Unavailable
from foresum.model.unload import Allowance, Destination, OpenStaging
from foresum.worker.sources.files import _open_staging


async def test_a_staging_stays_only_if_its_caller_is_still_there(tmp_path):
    destination = Destination(f"{tmp_path}/a/b", token="t")
    order, link = OpenStaging(destination, Allowance([str(tmp_path)], [])), AsyncMock()
    link.call.side_effect = Unavailable("it has closed"), None
    with pytest.raises(Unavailable):
        await _open_staging(link, order, tmp_path)
    assert list(tmp_path.iterdir()) == []
    await _open_staging(link, order, tmp_path)
    assert list(map(str, tmp_path.glob("a/.*"))) == [destination.staging]
