"""What is noted of a worker's lost disks, so that a purge can bar their files."""

import errno
import os
from types import SimpleNamespace

import psutil
import pytest

from foresum.coordinator.catalog.barring import Past, at_first, key_for, on_lost
from foresum.coordinator.catalog.mounting import about, not_back, still_unmounted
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
    assert (lost := note(Places())) == {"w": {"disk/": 10, "disk//": 10}}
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
    assert (
        places.unmounted
        == still_unmounted(places, {}, {}, seen)
        == {"w": {"disk/": 10, "disk//": 10}}
    )
    mounts.append(mount)
    assert not survey(places, []).unmounted


@pytest.mark.parametrize("point", [".", "t"])
def test_a_hidden_file_is_no_sign_to_a_later_table_either(tmp_path, monkeypatch, point):
    base = tmp_path / "chunks"
    mounts = [SimpleNamespace(mountpoint=str(base / point))]
    monkeypatch.setattr(psutil, "disk_partitions", lambda **_: mounts)
    (base / "t/d").mkdir(parents=True)
    noted = check_folders(CheckFolders(["t/d"], [], {}), base).identities
    (base / point).rename(tmp_path / "away")
    (base / "t/d").mkdir(parents=True)
    (base / "t/d/early").touch()
    mount, seen = mounts.pop(), {"w": SimpleNamespace(files=[Listed("t/d/early", 1, 5)])}

    def replaced(places, held):
        reply = check_folders(about("w", ["t/d"], places), base)
        return Places(unmounted=still_unmounted(places, {"w": reply}, {"w": held}, seen))

    places = replaced(replaced(Places(folders={"w": noted}), [Listed("t/d/a", 1, 10)]), [])
    assert on_lost(places.unmounted, {}, 9.0)[key_for("w", f"{point}/")] == 9.0
    mounts.append(mount)
    assert not replaced(places, []).unmounted


def test_a_disk_that_is_back_does_not_vouch_for_one_that_was_mounted_inside_it():
    inner = {"t/d/": 10, "t/d//": 10, "t/d/e": 10}
    assert not_back({"t/": 10, "t//": 10, "t/f": 8} | inner, [], ["t"]) == inner


def test_a_file_under_a_bare_mount_point_ends_a_bar_only_if_it_came_after_the_drop():
    lost = {"w": {"t/": 10**9, "t//": 10**9}}
    seen = {"w": [Listed("t/hidden", 1, 2 * 10**9), Listed("t/new", 1, 6 * 10**9)]}
    assert on_lost(lost, seen, began=9.0) == {key_for("w", "t/"): 9.0}
    assert on_lost(lost, seen, began=9.0, ended=4.0) == {key_for("w", "t/"): pytest.approx(6.0)}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a bar cannot name the files it spares"
)
def test_a_later_table_counts_a_hidden_file_that_the_purge_saw(tmp_path, monkeypatch):
    mounts = [SimpleNamespace(mountpoint=str(tmp_path / "t"))]
    monkeypatch.setattr(psutil, "disk_partitions", lambda **_: mounts)
    (tmp_path / "t").mkdir()
    places = Places(folders={"w": check_folders(CheckFolders(["t"], [], {}), tmp_path).identities})
    (tmp_path / "t").rename(tmp_path / "away")
    (tmp_path / "t").mkdir()
    (tmp_path / "t/hidden").touch()
    mounts.clear()
    reply, shown = (
        check_folders(about("w", ["t"], places), tmp_path),
        [Listed("t/hidden", 1, 10**9)],
    )
    lost = still_unmounted(places, {"w": reply}, {"w": [Listed("t/a", 1, 2 * 10**9)]}, {})
    past = Past(barred=on_lost(lost, {"w": shown}, began=9.0, ended=4.0))
    assert not any(at_first(past, {"w": SimpleNamespace(files=shown)}).values())
