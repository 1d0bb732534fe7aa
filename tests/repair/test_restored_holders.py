"""A backup may name only holders that have since handed their replicas to others."""

import shutil

import pytest

import foresum
from foresum.cluster import operate
from tests.repair import rig
from tests.repair.test_last_copies import retire
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_a_job_waits_for_a_replica_that_its_restored_table_has_yet_to_name(tmp_path):
    with rig.quick_cluster(tmp_path, workers=3) as cluster, foresum.connect(cluster.url) as db:
        pool, coordinator = rig.Pool(cluster, db), cluster.nodes[0]
        pool.put([0], x=[1, 10])
        pool.add()
        retire(pool, 0)
        (keeper,) = pool.keepers()
        operate.backup(cluster.config, tmp_path / "backup.tar")
        retire(pool, keeper)

        coordinator.kill()
        shutil.rmtree(coordinator.folder)
        (tmp_path / "unnamed").touch()
        coordinator.start()
        pool.start_all()
        operate.restore(cluster.config, tmp_path / "backup.tar")
        job = db.submit(f"SELECT sum(x) FROM {pool.name} WHERE sin(x) < 2", allow_stale=True)
        eventually(lambda: (now := job.refresh()).state != "running" or "to settle" in now.message)
        (tmp_path / "unnamed").unlink()
        assert job.wait_exact(90).values[0].to_pylist() == [11]
