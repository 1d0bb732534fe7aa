"""What is noted of a worker's lost disks, so that a purge can bar their files."""

import errno
import os
from types import SimpleNamespace

import psutil

from foresum.coordinator.catalog.mounting import still_unmounted
from foresum.model.entry import Places
from foresum.tables import Listed
from foresum.tables.mounts import CheckFolders, check_folders


def test_a_mount_point_that_is_written_to_at_once_is_lost_until_it_is_mounted(
    tmp_path, monkeypatch
):
    mounts = [SimpleNamespace(mountpoint=str(tmp_path / "disk"))]
    monkeypatch.setattr(psutil, "disk_partitions", lambda **_: mounts)
    (tmp_path / "disk/d").mkdir(parents=True)
    noted = check_folders(CheckFolders(["disk/d"], [], {}), tmp_path).identities
    (tmp_path / "disk").rename(tmp_path / "away")
    (tmp_path / "disk/d").mkdir(parents=True)
    old, new = Listed("disk/d/a", 1, 10), Listed("disk/d/b", 1, 20)

    def note(places):
        folders = {"w": check_folders(CheckFolders(["disk/d"], [], noted), tmp_path)}
        return still_unmounted(places, folders, {"w": [old]}, {"w": SimpleNamespace(files=[new])})

    mount = mounts.pop()
    assert (lost := note(Places())) == {"w": {"disk/": 10}}
    mounts.append(mount)
    assert not note(Places(unmounted=lost))


def test_a_folder_of_a_replaced_table_may_be_closed(tmp_path, monkeypatch):
    """No mode closes a folder to root."""

    def stat(path, real=os.stat, **options):
        if "closed/" in str(path):
            raise PermissionError(errno.EACCES, "Permission denied")
        return real(path, **options)

    (tmp_path / "closed/d").mkdir(parents=True)
    noted = check_folders(CheckFolders(["closed/d"], [], {}), tmp_path).identities
    monkeypatch.setattr(os, "stat", stat)
    assert not check_folders(CheckFolders([], ["closed/d"], noted), tmp_path).unmounted


def test_an_old_file_that_a_disk_hid_is_not_taken_for_its_return(tmp_path, monkeypatch):
    mounts = [SimpleNamespace(mountpoint=str(tmp_path / "disk"))]
    monkeypatch.setattr(psutil, "disk_partitions", lambda **_: mounts)
    (tmp_path / "disk/d").mkdir(parents=True)
    (tmp_path / "hidden/d").mkdir(parents=True)
    (tmp_path / "hidden/d/early").touch()
    seen = {"w": SimpleNamespace(files=[Listed("disk/d/early", 1, 5)])}

    def survey(places, held):
        order = CheckFolders(["disk/d"], [], places.folders["w"], {"disk/d": "disk/d/early"})
        reply = check_folders(order, tmp_path)
        lost = still_unmounted(places, {"w": reply}, {"w": held}, seen)
        return Places(folders={"w": reply.identities}, unmounted=lost)

    places = survey(Places(folders={"w": {}}), [])
    (tmp_path / "disk").rename(tmp_path / "away")
    (tmp_path / "hidden").rename(tmp_path / "disk")
    mount = mounts.pop()
    places = survey(survey(places, [Listed("disk/d/a", 1, 10)]), [])
    assert places.unmounted == still_unmounted(places, {}, {}, seen) == {"w": {"disk/": 10}}
    mounts.append(mount)
    assert not survey(places, []).unmounted
