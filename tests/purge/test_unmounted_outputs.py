"""An output has gone only if no worker that is asked can see it."""

from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.purging.outputs import Outputs
from foresum.model.errors import Unavailable

KEPT, DELETED = "/out/kept", "/out/deleted"


def worker(sees):
    async def call(order, *_):
        if sees is None:
            raise Unavailable("its mount hangs")
        return [path for path in order.paths if path in sees]

    return Mock(link=Mock(call=AsyncMock(side_effect=call)))


@pytest.mark.parametrize(
    ("views", "left"),
    [
        ([[], [KEPT], []], [KEPT]),
        ([[KEPT], []], [KEPT]),
        ([[], None], [DELETED, KEPT]),
        ([], [DELETED, KEPT]),
        ([[], []], []),
    ],
)
async def test_a_worker_that_lacks_the_mount_proves_nothing(views, left):
    workers = Mock(live={str(n): worker(sees) for n, sees in enumerate(views)})
    outputs = Outputs(Mock(), Mock(mirror=Mock(records={})), workers)
    assert list(await outputs._left({KEPT: 0.0, DELETED: 0.0}, set(), [])) == left
