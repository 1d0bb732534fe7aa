"""Backups that earlier releases wrote restore whole, into SQLite and into etcd."""

import shutil
from pathlib import Path

import pytest

import foresum
from foresum.cluster import operate
from tests.upgrade.checking import check_whole


@pytest.mark.parametrize(("name", "size"), [("one", 3), ("three", 1)])
def test_a_backup(name, size):
    for worker in ("worker-0", "worker-1"):
        shutil.copytree(f"{name}/{worker}/chunks", f"new/{worker}/chunks")
    with foresum.LocalCluster("new", size, workers=2, planners=1) as cluster:
        operate.restore(cluster.config, Path(f"{name}.tar"))
        check_whole(foresum.connect(cluster.url), name)
