"""A machine that is put back from a snapshot has lost its newer files. Nobody deleted them."""

import json
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.files.orphan_replicas import _is_later
from foresum.model.catalog.entry import Places
from foresum.tables.replicas import Replica, label_of
from foresum.tables.sources.mounts import CheckFolders, check_folders
from foresum.tables.sources.rewinding import FindRewound, find_rewound
from foresum.worker.folder import claim
from foresum.worker.sources import sightings
from foresum.worker.sources.sightings import Sightings
from simulation.cluster import table_of
from tests.repair import rig
from tests.repair.test_last_copies import retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_only_the_same_folder_from_before_a_file_came_has_never_had_it(tmp_path):
    for name in "logs", "earlier":
        (tmp_path / name).mkdir()
    (tmp_path / "logs/link").symlink_to(tmp_path / "deleted")
    (tmp_path / "logs/old").touch()
    (deleted := tmp_path / "logs/deleted").touch()
    stamps = {"logs/deleted": (now := deleted.stat().st_ctime_ns)}
    deleted.unlink()
    later = ["logs/new", "logs/day=2/new", "logs/old"]
    stamps |= dict.fromkeys([*later, "logs/link"], now + 10**12)
    noted = check_folders(CheckFolders({"logs": "logs/old"}), tmp_path).identities
    assert find_rewound(FindRewound(stamps, noted), tmp_path) == later
    (tmp_path / "logs").rename(tmp_path / "moved")
    (tmp_path / "earlier").rename(tmp_path / "logs")
    assert find_rewound(FindRewound(stamps, noted), tmp_path) == []


@pytest.mark.parametrize("is_dropped", [False, True])
def test_replicas_keep_the_files_that_came_after_the_snapshot(pool, is_dropped):
    pool.put([0], "old.parquet", x=[1])
    pool.put([0], ".uncorrected", x=[900])
    (mark := Path(os.environ["PHASES"], "rewound")).touch()
    try:
        table = pool.add(copies=2)
        pool.put([0], "new.parquet", x=[10])
        pool.put([0], "corrected.parquet", x=[100])
        table.refresh()
        pool.heal()
        pool.lose(0, with_disk=False)
        pool.path(0, "new.parquet").unlink()
        (corrected := pool.path(0, "corrected.parquet")).unlink()
        table.drop() if is_dropped else corrected.symlink_to(".uncorrected")  # for its old stamp
        pool.start_all()
        table = pool.add(copies=2) if is_dropped else table.refresh().refresh()
        job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", allow_stale=True)
        assert job.result(90)[0].to_pylist() == [111]
        pool.put([0], "corrected.parquet", x=[200])
        eventually(lambda: pool.total() == 211)
    finally:
        mark.unlink()


def test_an_old_copy_does_not_undo_a_correction_in_a_table_that_never_knew_it(pool):
    pool.put([0, 1], x=[1])
    table = pool.add()
    pool.lose(1, with_disk=False)
    pool.put([0], x=[2])
    table.refresh()
    retire(pool, 0)
    table.drop()
    table = pool.add(forget_absent=True)
    pool.start_all()
    table.refresh()
    pool.path(1).chmod(0o640)
    table.refresh()
    job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", allow_stale=True)
    assert job.result(90)[0].to_pylist() == [2]
    pool.put([1], x=[3])
    eventually(lambda: pool.total() == 3)


def test_an_old_copy_does_not_become_new_by_a_change_of_its_rights(pool):
    pool.put([0, 1], x=[1])
    table = pool.add()
    pool.lose(1, with_disk=False)
    pool.put([0], x=[2])
    table.refresh()
    pool.put([0], ".third", x=[3])
    third = pool.path(0, ".third").read_bytes()
    retire(pool, 0)
    pool.path(1).chmod(0o640)
    pool.start_all()
    table.refresh()
    job = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", allow_stale=True)
    assert job.result(90)[0].to_pylist() == [2]
    pool.path(1).write_bytes(third)
    eventually(lambda: pool.total() == 3)


def test_a_copy_of_a_replica_is_no_newer_than_its_file(pool):
    pool.put([0], x=[1])
    table = pool.add()
    retire(pool, 0)
    table.refresh(forget_absent=True)
    pool.put([0], x=[2])
    retire(pool, *pool.keepers())
    table.drop()
    pool.start_all()
    pool.add()
    assert pool.total() == 2


def test_an_abandoned_copy_does_not_hide_a_deletion_on_an_absent_worker(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0, with_disk=False)
    pool.path(1).write_bytes(pool.path(0).read_bytes()[:50])
    with suppress(foresum.TableError):
        table.refresh()
    pool.path(1).unlink(), pool.path(0).unlink()
    pool.start_all()
    assert table.refresh().info.chunks == 1


def test_a_pinned_table_names_its_originals_again_when_their_disk_is_back(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add(copies=2, pinned=True)
    pool.heal()
    pool.lose(0, with_disk=False)
    away = (folder := pool.path(0, "")).rename(pool.workers[0].folder / "away")
    folder.mkdir()
    pool.start_all()
    eventually(lambda: len(pool.keepers()) == 4)
    pool.workers[0].kill()
    away.rename(folder)
    pool.start_all()
    eventually(lambda: len(pool.keepers()) == 2)
    pool.path(0).unlink()
    assert table.refresh().info.chunks == 1


@pytest.mark.parametrize("size", [100, 10**8])
def test_a_restored_table_is_older_than_a_correction_on_one_of_its_own_holders(size):
    table = table_of([size], lambda: ("a", "b"))
    table = replace(table, chunks=[chunk := replace(table.chunks[0], stamps=(5, 6))])
    for stamp, is_later in (9, True), (4, False):
        mark = "new" if size == 100 else chunk.fingerprint
        label = label_of(replace(chunk, fingerprint=mark, stamps=(stamp,)), Places())
        assert _is_later(Replica("id", label), label, table) == is_later


def test_the_last_release_refuses_a_workers_folder(tmp_path):
    (mark := tmp_path / "worker.json").write_text('{"id": "a", "format": 2}')
    with claim(tmp_path, tmp_path / "chunks", False) as tenancy:
        assert tenancy.folder == "a" and json.loads(mark.read_text())["format"] > 2


@pytest.mark.parametrize("is_dropped", [False, True])
def test_an_old_disk_is_known_though_it_has_been_written_to_since(pool, is_dropped):
    """Of the worker's own folder, only its record goes back."""
    pool.put([0], "old.parquet", x=[1])
    pool.put([0], "deleted.parquet", x=[1000])
    table = pool.add(copies=2)
    snapshot = (record := pool.workers[0].folder / sightings.FILE).read_bytes()
    pool.put([0], "lost.parquet", x=[10])
    table.refresh()
    pool.heal()
    pool.lose(0, with_disk=False)
    record.write_bytes(snapshot)
    pool.path(0, "lost.parquet").unlink(), pool.path(0, "deleted.parquet").unlink()
    pool.put([0], "since.parquet", x=[100])
    if is_dropped:
        table.drop()
    pool.start_all()
    pool.add(copies=2) if is_dropped else table.refresh()
    assert pool.total() == 111


def test_the_newest_files_of_a_disk_apart_are_in_doubt_if_they_go_while_it_is_stopped(pool):
    with TemporaryDirectory(dir="/dev/shm") as disk:
        pool.path(0, "").parent.mkdir(exist_ok=True)
        pool.path(0, "").symlink_to(disk)
        for number, name in enumerate(["deleted", "old", "renamed", "lost"]):
            time.sleep(0.02)  # for a later stamp
            pool.put([0], f"{name}.parquet", x=[10**number])
        table = pool.add(copies=2)
        pool.heal()
        pool.lose(0, with_disk=False)
        lost = pool.path(0, "lost.parquet").read_bytes()
        pool.path(0, "lost.parquet").unlink(), pool.path(0, "deleted.parquet").unlink()
        pool.path(0, "renamed.parquet").rename(pool.path(0, "new.parquet"))
        pool.start_all()
        assert table.refresh().info.chunks == 3
        assert "lost.parquet may have been deleted on worker-0" in str(pool.total())
        pool.path(0, "lost.parquet").write_bytes(lost)
        eventually(lambda: pool.total() == 1110)
        pool.path(0, "lost.parquet").unlink()
        eventually(lambda: pool.total() == 110)
        pool.path(0, "").unlink()


@pytest.mark.parametrize("is_late", [False, True])
def test_a_backup_on_a_new_disk_does_not_undo_a_correction(pool, tmp_path, is_late):
    pool.put([0], x=[1])
    pool.put([0], "same.parquet", x=[10])
    backup = shutil.copytree(pool.path(0, ""), tmp_path / "backup")
    table = pool.add(copies=2)
    pool.put([0], x=[2])
    table.refresh()
    pool.heal()
    pool.lose(0)
    if is_late:
        pool.start_all()
        table.refresh()
    shutil.copytree(backup, draft := pool.workers[0].folder / "chunks/.draft")
    draft.rename(pool.path(0, ""))
    pool.start_all()
    table.refresh().refresh()
    last = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2").wait_exact(90)
    assert last.values[0].to_pylist() == [12]
    assert "a.parquet" in str(last.stale) and "same.parquet" not in str(last.stale)
    pool.path(0).touch()
    eventually(lambda: pool.total() == 11)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_backup_with_new_times_is_known_by_its_bytes(pool, is_late):
    pool.put([0], x=[1])
    pool.put([0], "other.parquet", x=[10])
    table = pool.add(copies=2)
    pool.put([0], x=[2])
    table.refresh()
    pool.heal()
    pool.lose(0)
    if is_late:
        pool.start_all()
        table.refresh()
    pool.put([0], x=[1])
    pool.put([0], "other.parquet", x=[20])
    pool.start_all()
    for _ in range(2):
        table.refresh()
        last = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2").wait_exact(90)
        assert last.values[0].to_pylist() == [22] and "touch it" in str(last.stale)
        pool.path(0).chmod(0o640)
    pool.path(0).touch()
    eventually(lambda: pool.total() == 21)


def test_a_correction_may_be_taken_back_on_a_disk_that_has_lost_nothing(pool):
    pool.put([0], x=[1])
    table = pool.add()
    pool.put([0], x=[2])
    retire(pool, 0)
    pool.put([1], x=[1])
    table.refresh()
    assert pool.total() == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a rewrite leaves just the same")
def test_a_backup_with_new_times_does_not_undo_a_correction(pool):
    """The table never had the old bytes."""
    pool.put([0], x=[2])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0)
    pool.put([0], x=[1])
    pool.start_all()
    table.refresh()
    assert pool.total() != 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a deletion leaves just the same")
def test_a_disk_apart_may_go_back_and_lose_a_file_that_has_no_replica(pool):
    with TemporaryDirectory(dir="/dev/shm") as disk:
        pool.path(0, "").parent.mkdir(exist_ok=True)
        pool.path(0, "").symlink_to(disk)
        pool.put([0], "lost.parquet", x=[1])
        table = pool.add()
        pool.lose(0, with_disk=False)
        pool.path(0, "lost.parquet").unlink()
        pool.put([0], "since.parquet", x=[10])
        pool.start_all()
        with suppress(foresum.TableError):
            table.refresh()
        stale = pool.db.table(pool.name).info.stale
        pool.path(0, "").unlink()
    assert stale


def test_a_record_of_listings_takes_in_every_time_but_not_those_that_it_missed(tmp_path):
    (first := Sightings(tmp_path)).add([listed := time.time_ns() + 1000])
    missed = listed + 1
    while time.time_ns() < missed + 10**7:
        time.sleep(0.001)
    meanwhile = range(missed + 10**6, missed + 10**6 + 10 * sightings.MOST_SPANS, 2)
    Sightings(tmp_path).add([*meanwhile, later := time.time_ns() + 10**9])
    last = Sightings(tmp_path)
    assert all(stamp in last for stamp in (1, listed, *meanwhile, later))
    assert missed not in first and missed not in last and later + 1 not in last
    assert (tmp_path / sightings.FILE).stat().st_size < 20 * sightings.MOST_SPANS


def test_a_record_that_cannot_be_kept_up_shows_no_return_to_a_snapshot(tmp_path, monkeypatch):
    record = Sightings(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(sightings, "drafted", Mock(side_effect=OSError("no space")))
        record.add([stamp := time.time_ns()])
    assert stamp in Sightings(tmp_path)
