"""An answer whose own pages fill the coordinator's disk."""

import shutil
from types import SimpleNamespace

import pytest

from foresum.blobs.local import RESERVE, SMALL, LocalBlobStore, blob_id
from foresum.model.tasks import Reduce
from simulation.counting import Query
from tests.planner.test_reduction import WIDE, may_fail, meddle, play  # noqa: F401


@pytest.mark.xfail(reason="it is tried again for ever, and keeps its pages", strict=True)
def test_it_fails_its_job(play, may_fail, meddle, tmp_path, monkeypatch):  # noqa: F811
    def usage(_):
        return SimpleNamespace(total=2 * RESERVE, free=room - sum(store.sizes().values()))

    def store_pages(_, task, __):
        try:
            for number in range(8 if isinstance(task, Reduce) else 0):
                page = bytes([number]) * 2 * SMALL
                store.write(blob_id(page, "job"), page)
        except Exception as error:
            return error

    store, room = LocalBlobStore(tmp_path), RESERVE + 8 * SMALL
    monkeypatch.setattr(shutil, "disk_usage", usage)
    meddle(store_pages)
    assert play(Query(**WIDE), chunks=8)[0].state == "failed"
