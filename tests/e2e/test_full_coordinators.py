"""Three coordinators whose disks all run short."""

import os
import time
from pathlib import Path

import pyarrow as pa
import pytest

import foresum
from faults.cluster import wait_until


def test_new_work_is_refused_and_room_can_still_be_made(tmp_path, monkeypatch):
    def is_refused(ask):
        try:
            ask()
        except foresum.Refused as error:
            return "the coordinators' disks are full, with 150 MB free" in str(error)
        return False

    monkeypatch.setenv("SHORT_DISK", str(flag := tmp_path / "short"))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "short_disk"), os.pathsep)
    cluster = foresum.LocalCluster(tmp_path / "cluster", 3, 1, planners=1, gateways=0)
    with cluster, foresum.connect(cluster.url) as db:
        for name in "tu":
            db.upload(name, pa.table({"x": [1]}))
        (job := db.submit("SELECT sum(x) FROM t")).wait_exact()
        flag.touch()
        with foresum.connect(cluster.url, timeout=4) as hasty:
            assert wait_until(lambda: is_refused(lambda: hasty.query(f"SELECT {time.time()}")), 60)
            assert is_refused(lambda: hasty.query("INSERT INTO t VALUES (2)"))
            assert is_refused(lambda: hasty.upload("v", pa.table({"x": [1]})))
        assert job.wait_exact().values[0][0].as_py() == 1
        job.delete()
        db.query("DROP TABLE u")
        with pytest.raises(foresum.NotFound):
            db.table("v")
        flag.unlink()
        assert db.submit("SELECT sum(x) FROM t").wait_exact().values[0][0].as_py() == 1
