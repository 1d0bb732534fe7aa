"""A disk with little room keeps no coordinator from starting."""

import shutil
from types import SimpleNamespace

import pytest

from foresum.blobs import local
from tests.blobs.test_blobs import LARGE, store, three

__all__ = ["three"]


@pytest.mark.parametrize("holders", [1, 2])
async def test_it_copies_only_what_has_no_majority_without_it(three, monkeypatch, holders):
    cramped, *others = three
    copies = store([LARGE], *others[:holders])
    monkeypatch.setattr(local, "RESERVE", 1 << 60)
    await cramped.catch_up()
    assert cramped.local.ids() == (copies.keys() if holders == 1 else set())


@pytest.mark.parametrize("is_vital", [False, True])
def test_no_blob_takes_the_ledgers_room(tmp_path, monkeypatch, is_vital):
    disk, floor = local.LocalBlobStore(tmp_path), (16 if is_vital else 128) << 20
    old, new = (local.blob_id(data, "job") for data in (b"old", b"new"))
    disk.vital = {old, new} if is_vital else set()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free))
    free = floor + 3
    disk.write(old, b"old")
    free = floor
    with pytest.raises(OSError, match=f"under {floor >> 20} MB is free"):
        disk.write(new, b"new")
    condemned = disk.condemn()
    disk.write(old, b"old")  # which takes no room
    disk.remove(condemned)
    assert disk.ids() == {old}
