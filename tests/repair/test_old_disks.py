"""A machine that is put back from a snapshot has lost its newer files. Nobody deleted them."""

import json
import os
import shutil
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

import foresum
from foresum.tables import Listed
from foresum.tables.replicas import FindWitnessed
from foresum.worker.folder import claim
from foresum.worker.sources import witness
from tests.repair import rig
from tests.repair.test_last_copies import retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_only_a_folder_that_has_changed_since_a_file_came_shows_its_deletion(tmp_path):
    """The files with later stamps are those that a disk lacks once it has gone back."""
    for name in "logs", "linked", "targets", "earlier", "own":
        (tmp_path / name).mkdir()
    for name in "link", "late":
        (tmp_path / "linked" / name).symlink_to(tmp_path / "targets" / name)
    (tmp_path / "logs/old").touch()
    time.sleep(0.02)  # a tick of the clock that stamps files
    for name in "targets/link", "logs/deleted":
        (tmp_path / name).touch()
    stamps = {p: (tmp_path / p).stat().st_ctime_ns for p in ("linked/link", "logs/deleted")}
    later = ["logs/new", "logs/day=2/new", "logs/old", "linked/late"]
    stamps |= dict.fromkeys(later, time.time_ns() + 10**12)
    files = [Listed(path, 0, stamp) for path, stamp in stamps.items()]
    (worker := witness.Witness("w", tmp_path, tmp_path / "own")).note(files)
    for name in "targets/link", "logs/deleted":
        (tmp_path / name).unlink()
    restarted = witness.Witness("w", tmp_path, tmp_path / "own")
    for each in worker, restarted:
        assert each.find(FindWitnessed(stamps)) == ["linked/link", "logs/deleted"]
    (tmp_path / "logs").rename(tmp_path / "moved")
    (tmp_path / "earlier").rename(tmp_path / "logs")
    assert restarted.find(FindWitnessed({p: stamps[p] for p in stamps if "logs" in p})) == []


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
        table.refresh(accept="*")
        assert pool.total() == 211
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
    table.refresh(accept="*")
    assert pool.total() == 3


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
    table.refresh(accept="*")
    assert pool.total() == 3


def test_a_copy_of_a_replica_is_no_newer_than_its_file(pool):
    pool.put([0], x=[1])
    table = pool.add()
    retire(pool, 0)
    table.refresh(forget_absent=True)
    pool.put([0], x=[2])
    retire(pool, *pool.keepers())
    table.drop()
    pool.start_all()
    table = pool.add()
    assert "a.parquet has other bytes than a replica that is set aside" in str(pool.total())
    table.refresh(accept="*/a.parquet")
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
    snapshot = (record := pool.workers[0].folder / witness.FILE).read_bytes()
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
    table = pool.add(copies=2) if is_dropped else table.refresh()
    total, why = pool.stale_total()
    assert total == 111 and "lost.parquet may have been" in why and "deleted.parquet" not in why
    table.refresh(accept="*/lost.parquet")
    assert pool.total() == 111


def test_the_files_of_a_disk_apart_are_in_doubt_if_they_go_while_it_is_stopped(pool):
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
        assert table.refresh().info.chunks == 4
        table.refresh(remove="*/deleted.parquet")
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
    table.refresh(accept="*/a.parquet")
    assert pool.total() == 11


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
        table.refresh(accept="*/other.parquet")
        last = pool.db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2").wait_exact(90)
        assert last.values[0].to_pylist() == [22] and "--accept" in str(last.stale)
        pool.path(0).chmod(0o640)
    table.refresh(accept="*/a.parquet")
    assert pool.total() == 21


def test_a_correction_is_taken_back_only_on_an_operators_word(pool):
    pool.put([0], x=[1])
    table = pool.add()
    pool.put([0], x=[2])
    retire(pool, 0)
    pool.put([1], x=[1])
    table.refresh()
    assert pool.stale_total()[0] == 2 and "a.parquet on worker-1" in str(pool.total())
    table.refresh(accept="*/a.parquet")
    assert pool.total() == 1


def test_a_backup_with_new_times_does_not_undo_a_correction(pool):
    """The table never had the old bytes."""
    pool.put([0], x=[2])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0)
    pool.put([0], x=[1])
    pool.start_all()
    table.refresh()
    total, why = pool.stale_total()
    assert total == 2 and "a.parquet on worker-0 has other bytes" in why
    pool.path(0).unlink()
    eventually(lambda: pool.total() == 2)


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
    assert "lost.parquet may have been deleted on worker-0" in stale


@pytest.mark.parametrize("how", ["dropped", "renamed", "replaced"])
def test_an_add_names_a_lone_file_that_an_earlier_table_lost_to_a_rollback(pool, how):
    for number, name in enumerate(["lost", "undone", "moved", "kept"]):
        pool.put([0], f"{name}.parquet", x=[10**number])
    table, source = pool.add(pinned=True), f"workers:{pool.name}"
    pool.power_off(0)
    if how != "replaced":
        table.drop()
    pool.path(0, "lost.parquet").unlink()
    pool.put([0], "undone.parquet", x=[20])
    pool.path(0, "moved.parquet").rename(pool.path(0, "new.parquet"))
    pool.start_all()
    pool.name += "_2" * (how == "renamed")
    add = partial(pool.db.add_table, pool.name, source, samples=False, replace=how == "replaced")
    with pytest.raises(foresum.TableError, match=r"^\w+/lost.parquet, \w+/undone.parquet counted"):
        add(forget_absent=True)
    with pytest.raises(foresum.TableError, match=r"^\w+/undone.parquet counted.* on worker-0"):
        add(accept="*/lost.parquet")
    add(accept="*/[lu]*.parquet")
    assert pool.total() == 1120
    pool.db.add_table(other := pool.name + "_3", source, samples=False)
    pool.db.table(other).drop()


@pytest.mark.parametrize("has_original", [True, False])
def test_an_add_names_a_file_that_has_lost_its_replicas_since_a_drop(pool, has_original):
    pool.put([0], "lost.parquet", x=[1])
    pool.put([0, 1, 2, 3], "kept.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    if has_original:
        table.drop()
        eventually(lambda: not pool.keepers())
        pool.workers[0].kill()
        (pool.workers[0].folder / witness.FILE).unlink()
        pool.path(0, "lost.parquet").unlink()
    else:
        pool.lose(0)
        table.refresh(forget_absent=True)
        pool.start_all()
        pool.put([0], "kept.parquet", x=[10])
        table.refresh().drop()
        for keeper in set(pool.keepers()):
            pool.workers[keeper].kill()
            shutil.rmtree(pool.workers[keeper].folder / "file-copies")
    pool.start_all()
    with pytest.raises(foresum.TableError, match=r"^\w+/lost.parquet counted in an earlier table"):
        pool.add()
    pool.add(**{"accept": "*/lost.parquet"} if has_original else {"forget_absent": True})
    assert pool.total() == 10


@pytest.mark.parametrize("is_cleared", [False, True])
def test_files_that_are_seen_to_change_between_a_drop_and_an_add_need_no_operator(pool, is_cleared):
    for number, name in enumerate(["deleted", "rewritten"]):
        pool.put([0], f"{name}.parquet", x=[10**number])
    pool.add().drop()
    if is_cleared:
        pool.path(0, "").rename(pool.workers[0].folder / "old")
        pool.path(0, "").mkdir()
    else:
        pool.path(0, "deleted.parquet").unlink()
    pool.put([1 if is_cleared else 0], "rewritten.parquet", x=[20])
    pool.add()
    assert pool.total() == 20
