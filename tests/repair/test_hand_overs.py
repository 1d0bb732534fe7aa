"""Drains, purges and rot meet replicas that no table names, and files that come late."""

import os
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from click.testing import CliRunner

import foresum
from faults.decoding import files_with
from foresum.cli import main
from foresum.cluster import launch, operate
from foresum.coordinator.replicas.repair import FileRepair
from foresum.coordinator.restoring import CLOSED
from foresum.model.errors import LeftBehind
from foresum.model.sealing import seal
from foresum.pieces.store import index_of
from foresum.tables.replicas import Handed, HandOverFiles
from tests.purge.test_leftovers import is_over
from tests.repair import rig
from tests.repair.test_last_copies import put_text, retire
from tests.repair.test_purged_copies import stop
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_a_drain_hands_over_what_is_set_aside(pool):
    pool.put([0], x=[1], who=["eve@erased.org"])
    table = pool.add()
    retire(pool, 0)
    table.drop()
    [keeper] = pool.keepers()
    [(id, made)] = [(f.name, (f / f.name).stat().st_mtime) for f in pool.replicas(keeper)]
    retire(pool, keeper)
    [heir, _] = pool.keepers()
    assert (next(pool.replicas(heir)) / id).stat().st_mtime == pytest.approx(made, abs=1e-3)
    table = pool.add(forget_absent=True)
    assert pool.total() == 1
    table.drop()
    assert pool.db.purge(pool.name).is_clean
    assert files_with("eve@erased.org", pool.cluster.folder) == []
    pool.put([heir], "b.parquet", x=[10])
    pool.add(forget_absent=True)
    assert pool.total() == 10


def test_a_worker_whose_last_proof_fails_is_absent(pool):
    pool.put([0], x=[1])
    pool.add(pinned=True)
    (hold := Path(os.environ["PHASES"], "hold")).touch()
    try:
        pool.db.drain("worker-0")
        eventually(hold.with_name("held").exists)
        pool.put([0], "late.parquet", x=[10])
    finally:
        hold.unlink()
    eventually(lambda: not pool.workers[0].is_running and len(pool.db.pool().workers) == 3)
    assert "late.parquet" in (pool.workers[0].folder / "node.log").read_text()
    assert pool.standing()[2] == ["worker-0"]


@pytest.mark.parametrize("records", [{}, {CLOSED: b""}])
async def test_a_half_restored_cluster_does_not_vouch_for_a_drain(records):
    catalog, mirror = (
        Mock(access=Mock(tables=lambda _: [])),
        Mock(records=records, sync=AsyncMock()),
    )
    worker = Mock(link=Mock(call=AsyncMock(return_value=[])))
    repair = FileRepair(catalog, None, mirror, Mock(live={"w": worker}), lambda: True)
    repair._muster()
    repair._members["w"].stock = []
    assert await repair.hand_over(HandOverFiles("w", 0.01)) == Handed("", not records)


def test_a_log_may_be_copied_to_a_name_outside_its_table_and_cut(pool):
    log = put_text(pool, 0, "a.jsonl", rows := b'{"x":1}\n' * 100)
    put_text(pool, 1, "b.jsonl", b'{"x":7}\n')
    source = f"workers:{pool.name}/*.jsonl"
    table = pool.db.add_table(pool.name, source, copies=2, samples=False)
    pool.heal()
    put_text(pool, 0, "a.jsonl.1", rows)
    os.truncate(log, 0)
    table.refresh()
    assert pool.total() == 7


def test_a_purge_that_repeats_after_a_restore_keeps_the_replicas_of_newer_files(tmp_path):
    with rig.quick_cluster(tmp_path, workers=3) as cluster:
        pool, coordinator = rig.Pool(cluster, foresum.connect(cluster.url)), cluster.nodes[0]
        pool.put([0], x=[1])
        table = pool.add(pinned=True)
        retire(pool, 0)
        table.refresh(forget_absent=True)
        pool.start_all()
        assert pool.db.purge(pool.name).unseen_files
        operate.backup(cluster.config, tmp_path / "backup.tar")
        [first] = pool.keepers()
        pool.put([0], "b.parquet", x=[10])
        table.refresh()
        stop(pool, first)
        retire(pool, 0)
        pool.workers[3 - first].kill(), coordinator.kill()
        shutil.rmtree(coordinator.folder)
        coordinator.start(), pool.workers[0].start(), pool.workers[first].start()
        pool.db = foresum.connect(cluster.url)
        eventually(lambda: len(pool.db.pool().workers) == 2)
        operate.restore(cluster.config, tmp_path / "backup.tar")
        began = pool.db.last_purge(pool.name).began
        pool.put([0], x=[2])
        table = pool.db.table(pool.name).refresh(accept="*/a.parquet")
        eventually(lambda: pool.db.last_purge(pool.name).began > began)
        pool.start_all()
        eventually(lambda: is_over(pool.db, pool.name))
        table.refresh(accept="*/b.parquet")
        assert pool.total() == 12


def test_the_unit_does_not_undo_a_drain_that_has_failed(monkeypatch, tmp_path):
    monkeypatch.setattr(launch, "run_worker", Mock(side_effect=LeftBehind("keep the disks")))
    monkeypatch.setattr(os, "environ", os.environ.copy())
    words = ["worker", "--coordinator", "c=127.0.0.1:1", "--folder", str(tmp_path)]
    ended = CliRunner().invoke(main, words)
    unit = Path(__file__).parents[2] / "examples/deploy/foresum-worker@.service"
    assert "keep the disks" in ended.output and ended.exit_code > 2
    assert f"\nRestartPreventExitStatus={ended.exit_code}\n" in unit.read_text()


def test_a_neighbour_with_other_rows_does_not_make_an_emptied_file_a_rotated_log(pool):
    victim = put_text(pool, 0, "a.csv", sound := b"x\n1\n")
    table = pool.add(copies=2)
    pool.heal()
    put_text(pool, 0, "a_eu.csv", b"x\n10\n10\n")
    os.truncate(victim, 0)
    with pytest.raises(foresum.TableError, match="cut to no bytes"):
        table.refresh()
    put_text(pool, 0, "a.csv", sound)
    eventually(lambda: pool.total() == 21)


def test_a_purge_of_another_name_on_the_same_files_leaves_a_table_its_last_copies(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[0])
    table = pool.add()
    pool.db.add_table("trial", f"workers:{pool.name}", samples=False).drop()
    retire(pool, 0)
    table.refresh(forget_absent=True)
    pool.start_all()
    pool.db.purge("trial")
    table.drop()
    log = pool.cluster.nodes[0].folder / "node.log"
    eventually(lambda: f"copies of {pool.name}/" in log.read_text() or not pool.keepers())
    pool.add()
    assert pool.total() == 1


def test_a_drain_hands_over_a_replica_that_nothing_names(pool):
    pool.put([0], x=[1])
    pool.put([0, 1, 2, 3], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    (keeper,) = pool.keepers()
    stop(pool, keeper)
    (named,) = pool.replicas(keeper)
    stray = shutil.copytree(named, named.with_name(id := f"{named.name[:17]}{'0' * 24}"))
    (stray / named.name).rename(stray / id)
    (stray / ".label").unlink()
    for index in ".index", ".spare":
        (stray / index).write_bytes((data := index_of(stray / id)) + seal(data))
    pool.start_all()
    retire(pool, keeper)
    copies = [path.read_bytes() for path in pool.cluster.folder.glob(f"*/file-copies/all/*/{id}")]
    assert copies == [pool.path(0).read_bytes()] * 2
    assert table.refresh().info.rows == 2


def test_a_last_replica_with_no_label_is_taken_back_after_a_drop(pool):
    pool.put([0], x=[1])
    table = pool.add()
    retire(pool, 0)
    stop(pool, *pool.keepers())
    next(pool.cluster.folder.glob("*/file-copies/all/*/.label")).unlink()
    table.drop()
    pool.start_all()
    table = pool.add()
    assert pool.stale_total()[0] == 1
    table.refresh(accept="*")
    assert pool.total() == 1
