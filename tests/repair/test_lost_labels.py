"""A replica's label is damaged, so only the ledger can say that its file was deleted."""

import shutil

import pytest

from tests.repair import rig

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_a_file_that_was_renamed_between_a_drop_and_an_add_counts_once(pool, tmp_path):
    """The old replica is put back, as if its original's disk was lost before any sweep."""
    pool.put([0], x=[1])
    table = pool.add(copies=2)
    pool.heal()
    (keeper,) = set(pool.keepers())
    (old,) = pool.replicas(keeper)
    kept = shutil.copytree(old, tmp_path / "replica")
    table.drop()
    pool.path(0).rename(pool.path(0, "b.parquet"))
    pool.add(copies=2)
    pool.heal()
    pool.lose(0)
    pool.workers[keeper].kill()
    shutil.copytree(kept, old, dirs_exist_ok=True)
    (old / ".label").write_bytes(b"damaged")
    pool.cluster.nodes[0].kill()
    pool.cluster.nodes[0].start()
    pool.start_all()
    pool.db.table(pool.name).refresh()
    assert pool.total() == 1
