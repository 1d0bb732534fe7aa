"""A disk may lie behind a link, whose own parents are on another."""

import shutil

import pytest

from foresum.tables.sources import mounts
from tests.tables.rig import write
from tests.tables.test_lost_disks import check


@pytest.mark.parametrize("how", ["replaced", "unmounted", "made again", "deleted", "switched"])
def test_files_behind_a_link_are_lost_only_with_their_disk(tmp_path, monkeypatch, how):
    disk, other, link = tmp_path / "disk", tmp_path / "other", tmp_path / "data/logs"
    ids = {disk: 5, other: 6, tmp_path: 7}
    monkeypatch.setattr(
        mounts, "_file_system_id", lambda at: next(ids[d] for d in ids if at.is_relative_to(d))
    )
    for folder in disk / "logs", other, link.parent:
        write(folder / f"{folder.name}.parquet", {"x": [1]})
    link.symlink_to(disk / "logs")
    noted = check(link.parent, ["logs/logs.parquet"]).identities
    shutil.rmtree(disk / "logs")
    ids[disk] += 9 * (is_lost := how in ("replaced", "unmounted"))
    if how in ("replaced", "made again"):
        write(disk / "logs/new.parquet", {"x": [1]})
    elif how == "switched":
        link.unlink()
        link.symlink_to(other)
    noted = mounts.notes_on("logs/logs.parquet", noted)
    assert check(link.parent, [], ["logs"], noted).lost == ({"logs": "logs"} if is_lost else {})
