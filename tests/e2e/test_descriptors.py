"""A node that runs out of open files for a while carries on once it has some again."""

import resource
import time
from contextlib import suppress
from threading import Timer

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.coordinator.retention import TICK
from foresum.worker.memory import COUNT_GAP
from tests.waiting import PATIENCE


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_a_node_outlives_a_lack_of_descriptors(role, tmp_path):
    pq.write_table(pa.table({"x": [1, 2]}), tmp_path / "0.parquet")
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("t", tmp_path).wait()
        (node,) = (node for node in cluster.nodes if node.role == role)
        main = psutil.Process(node.pids[0])
        limits = main.rlimit(resource.RLIMIT_NOFILE)
        main.rlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        time.sleep(2 * max(TICK, COUNT_GAP))
        with suppress(psutil.NoSuchProcess):
            main.rlimit(resource.RLIMIT_NOFILE, limits)
        assert node.is_running
        assert db.submit("SELECT max(x) AS x FROM t").result(PATIENCE).to_pylist() == [{"x": 2}]


def test_nor_does_it_take_its_owner_for_a_stranger():
    with (
        foresum.LocalCluster(workers=0, planners=1, gateways=0) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        assert not db.tables()
        main = psutil.Process(cluster.nodes[0].pids[0])
        limits = main.rlimit(resource.RLIMIT_NOFILE)
        main.rlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        Timer(2, main.rlimit, (resource.RLIMIT_NOFILE, limits)).start()
        assert not db.tables()
