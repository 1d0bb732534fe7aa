"""Files change, and workers leave, where the cluster cannot know of them."""

import asyncio
import os
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

import foresum
from faults.inject import paused
from foresum.pieces import PieceStore
from foresum.tables.replicas import LEASE
from foresum.worker.sources import leaving
from foresum.worker.sources.shelf import Shelf
from tests.repair import rig
from tests.repair.test_last_copies import drain, put_text, retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_an_empty_coordinator_does_not_vouch_for_a_workers_files(tmp_path):
    """The third worker's lie behind a link, and the second has only a link that leads back."""
    with rig.quick_cluster(tmp_path, workers=3) as own, foresum.connect(own.url) as db:
        (pool := rig.Pool(own, db)).put([0], x=[1])
        for worker, name, target in (2, pool.name, tmp_path / "disk"), (1, "loop", "."):
            (data := pool.path(worker, "").parent).mkdir(exist_ok=True)
            (data / name).symlink_to(target)
        (tmp_path / "disk").mkdir()
        pool.put([2], "b.parquet", x=[10])
        db.add_table(pool.name, f"workers:{pool.name}", samples=False)
        own.nodes[0].kill()
        shutil.rmtree(own.nodes[0].folder)
        own.nodes[0].start()
        own.wait()
        assert "no backup has been restored" in drain(pool, 0)
        assert not drain(pool, 1)
        assert "no backup has been restored" in drain(pool, 2)


def test_a_worker_with_files_behind_a_link_does_not_leave_without_a_proof(tmp_path, monkeypatch):
    monkeypatch.setattr(leaving, "COORDINATOR_SECONDS", 0.0)
    host = Mock(data=tmp_path / "data", ask_coordinator=AsyncMock(side_effect=foresum.Error))
    host.pieces.store = PieceStore(tmp_path)
    rig.write(tmp_path / "disk/a.parquet", {"x": [1]})
    host.data.mkdir()
    (host.data / "logs").symlink_to(tmp_path / "disk")
    asyncio.run((departure := leaving.Departure(host)).prove(1))
    assert "no coordinator vouched" in departure.problem


def forget_first(pool, with_disk=False, **options):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    pool.put([1], "c.parquet", x=[100])
    table = pool.add(copies=2, **options)
    pool.heal()
    pool.lose(0, with_disk=with_disk)
    return table.refresh(forget_absent=True)


@pytest.mark.parametrize("pinned", [False, True])
def test_a_deletion_and_a_rename_count_when_a_forgotten_worker_returns(pool, pinned):
    table = forget_first(pool, pinned=pinned)
    pool.path(0).unlink()
    pool.path(0, "b.parquet").rename(pool.path(0, "renamed.parquet"))
    pool.start_all()
    table.refresh()
    assert pool.total() == 110


def drop_forgotten(pool):
    table = forget_first(pool)
    shelves = [Shelf(PieceStore(worker.folder).of(LEASE)) for worker in pool.workers[1:]]
    eventually(
        lambda: not any(r.label and "worker-0" in r.label.homes for s in shelves for r in s.stock())
    )
    table.drop()


def test_a_deletion_on_a_forgotten_worker_counts_in_a_new_table(pool):
    drop_forgotten(pool)
    table = pool.add(forget_absent=True)
    pool.path(0).unlink()
    pool.start_all()
    table.refresh()
    assert pool.total() == 110


def test_a_deletion_is_in_doubt_if_a_forgotten_worker_returns_between_a_drop_and_an_add(pool):
    drop_forgotten(pool)
    pool.path(0).unlink()
    pool.start_all()
    table = pool.add()
    assert "a.parquet may have been deleted on worker-0" in str(pool.total())
    table.refresh(remove_doubted=True)
    assert pool.total() == 110


@pytest.mark.parametrize("is_new", [False, True])
def test_one_that_returns_with_no_files_between_a_drop_and_an_add_deletes_none(pool, is_new):
    drop_forgotten(pool)
    shutil.rmtree(pool.workers[0].folder if is_new else pool.path(0, ""))
    pool.start_all()
    table = pool.add()
    assert "a.parquet" in (why := str(pool.total())) and "may have been deleted" in why
    table.refresh(keep_doubted=True)
    assert pool.total() == 111


@pytest.mark.parametrize("pinned", [False, True])
def test_a_disk_that_is_mounted_late_with_no_file_left_puts_them_in_doubt(pool, pinned):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=2, pinned=pinned)
    pool.heal()
    pool.lose(0, with_disk=False)
    pool.path(0).unlink()
    disk = (data := pool.workers[0].folder / "chunks").rename(data.with_name("disk"))
    data.mkdir()
    pool.start_all()
    eventually(lambda: "worker-0" not in dict(pool.replicated()))
    assert pool.total() == 11
    disk.rename(data)
    if pinned:
        table.refresh()
    eventually(lambda: "a.parquet may have been deleted on worker-0" in str(pool.total()))
    table.refresh(remove="*/a.parquet")
    assert pool.total() == 10


def test_a_deletion_counts_when_its_disk_is_mounted_late(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0, with_disk=False)
    pool.path(0).unlink()
    disk = (data := pool.workers[0].folder / "chunks").rename(data.with_name("disk"))
    data.mkdir()
    pool.start_all()
    table.refresh().refresh()
    assert pool.total() == 11
    disk.rename(data)
    table.refresh()
    assert pool.total() == 10


def test_a_deletion_counts_in_a_pinned_table_when_its_disk_is_mounted_late(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add(copies=2, pinned=True)
    pool.heal()
    pool.lose(0, with_disk=False)
    pool.path(0).unlink()
    disk = (data := pool.workers[0].folder / "chunks").rename(data.with_name("disk"))
    data.mkdir()
    pool.start_all()
    eventually(lambda: not pool.replicated())
    disk.rename(data)
    eventually(lambda: pool.originals() <= pool.replicated())
    table.refresh()
    assert pool.total() == 10


def test_a_forgotten_worker_may_return_with_a_new_disk(pool):
    table = forget_first(pool, with_disk=True)
    pool.start_all()
    table.refresh()
    assert pool.total() == 111


@pytest.mark.parametrize("keeps_folder", [False, True])
def test_an_operator_says_what_a_forgotten_worker_meant_by_clearing_its_folder(pool, keeps_folder):
    table = forget_first(pool)
    pool.path(0).unlink(), pool.path(0, "b.parquet").unlink()
    if not keeps_folder:
        pool.path(0, "").rmdir()
    pool.start_all()
    assert table.refresh().refresh().info.chunks == 3
    assert "b.parquet may have been deleted on worker-0" in str(pool.total())
    table.refresh(remove="*/a.parquet")
    assert "b.parquet" in (why := str(pool.total())) and "a.parquet" not in why
    assert "b.parquet" in table.refresh(forget_absent=True).info.stale
    table.refresh(keep_doubted=True)
    assert pool.total() == 110


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_file_that_comes_and_goes_at_its_path_does_not_end_one_that_has_only_replicas(
    pool, is_stopped
):
    pool.put([0], x=[1])
    pool.put([1, 2], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    if is_stopped:
        pool.lose(1, with_disk=False)
    with paused([] if is_stopped else pool.workers[1].pids):
        pool.put([1], x=[2])
        pool.path(1).unlink()
    pool.start_all()
    table.refresh()
    assert pool.total() == 11


@pytest.mark.xfail(raises=foresum.TableError, strict=True, reason="damage leaves the same")
def test_a_replicated_log_may_be_cut_with_no_copy_beside_it(pool):
    log = put_text(pool, 0, "a.jsonl", b'{"x":1}\n')
    put_text(pool, 1, "b.jsonl", b'{"x":10}\n')
    table = pool.add(copies=2)
    pool.heal()
    log.write_bytes(b"")
    try:
        table.refresh()
        assert pool.total() == 10
    finally:
        log.unlink()


def test_a_forgotten_workers_file_stays_though_its_replica_had_yet_to_be_named(pool, request):
    """As just after a restore."""
    (mark := Path(os.environ["PHASES"], "unnamed")).touch()
    request.addfinalizer(mark.unlink)
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add(copies=2)
    eventually(lambda: pool.originals() <= pool.replicated())
    pool.lose(0)
    assert table.refresh(forget_absent=True).info.chunks == 2
    assert pool.total() == 11
