"""An output has gone only if no worker that is asked can see it."""

import os
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.purging.outputs import Outputs
from foresum.model.catalog.purge import CheckVolumes
from foresum.model.errors import Unavailable
from foresum.unload.volumes import check_volumes, volume_of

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


def test_only_the_volume_that_was_written_shows_that_an_output_has_gone(tmp_path, monkeypatch):
    (out := tmp_path / "out").mkdir()
    path, places = f"{out}/2027/a", [str(out)]

    def is_seen(volume):
        return not check_volumes(CheckVolumes({path: {volume}}, places))

    assert is_seen(volume := volume_of(path, places))
    with monkeypatch.context() as patch:
        patch.setattr(os.path, "ismount", lambda folder: folder == out / "2027")
        assert is_seen(inner := volume_of(path, places))
    assert not is_seen(inner)
    out.rename(tmp_path / "unmounted")
    assert not is_seen(volume) and not is_seen("")
    out.mkdir()
    assert not is_seen(volume) and not is_seen("")
    (out / "other").mkdir()
    assert not is_seen(volume) and is_seen("")
    (out / "2027/a").mkdir(parents=True)
    assert is_seen(volume) and is_seen(inner)
