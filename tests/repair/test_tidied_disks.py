"""A disk that was lost is not back just because its mount point or link has been removed."""

import pytest

from foresum.tables.sources.mounts import TOP, CheckFolders, check_folders


@pytest.mark.parametrize("is_link", [False, True])
def test_the_folder_above_a_lost_disk_does_not_show_it_to_be_back(tmp_path, is_link):
    (data := tmp_path / "data").mkdir()
    (disk := tmp_path / "disk" if is_link else data / "disk").mkdir()
    if is_link:
        (data / "disk").symlink_to(disk)
    (day := disk / "day").mkdir()
    (day / "a").touch()
    noted = check_folders(CheckFolders({"disk/day": "disk/day/a"}), data).identities
    noted |= {} if is_link else {"disk" + TOP: noted["." + TOP]}
    (day / "a").unlink()
    day.rmdir()
    order = CheckFolders({}, ["disk/day"], noted)
    assert check_folders(order, data).found == ["disk/day"]
    (data / "disk").rename(tmp_path / "tidied")
    assert not check_folders(order, data).found
