"""Files change, and workers leave, where the cluster cannot know of them."""

import shutil

import pytest

import foresum
from tests.repair import rig
from tests.repair.test_last_copies import drain, put_text, retire

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_an_empty_coordinator_does_not_vouch_for_a_workers_files(tmp_path):
    with rig.quick_cluster(tmp_path, workers=2) as own, foresum.connect(own.url) as db:
        (pool := rig.Pool(own, db)).put([0], x=[1])
        db.add_table(pool.name, f"workers:{pool.name}", samples=False)
        own.nodes[0].kill()
        shutil.rmtree(own.nodes[0].folder)
        own.nodes[0].start()
        own.wait()
        assert "no backup has been restored" in drain(pool, 0)
        assert not drain(pool, 1)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its originals were struck off")
def test_a_deletion_counts_when_a_forgotten_worker_returns(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    table = pool.add(copies=2)
    pool.heal()
    pool.lose(0, with_disk=False)
    table.refresh(forget_absent=True)
    pool.path(0).unlink()
    pool.start_all()
    table.refresh()
    assert pool.total() == 10


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no disk shows that it was there")
def test_a_rewrite_that_is_deleted_unseen_takes_the_old_file_with_it(pool):
    pool.put([0], x=[1])
    pool.put([1, 2], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    pool.lose(1, with_disk=False)
    pool.put([1], x=[2])
    pool.path(1).unlink()
    pool.start_all()
    table.refresh()
    assert pool.total() == 10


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
