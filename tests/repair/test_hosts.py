"""Workers in containers have addresses of their own, and are told their machines."""

import subprocess
import sys
from contextlib import ExitStack

import pytest

import foresum
from foresum.cluster.local import CONFIG
from tests.tables.rig import PLAIN, write
from tests.waiting import eventually


@pytest.mark.parametrize("option", ["host", "zone"])
def test_two_copies_on_one_named_machine_or_in_one_zone_count_as_one(tmp_path, option):
    with foresum.LocalCluster(workers=0, planners=1) as cluster, ExitStack() as stack:
        db = stack.enter_context(foresum.connect(cluster.url))
        for n, host in enumerate("aab"):
            options = f"--name=w{n}", f"--folder={tmp_path / str(n)}", f"--listen=127.0.0.{n + 1}"
            command = sys.executable, "-m", "foresum", "worker", *options, f"--{option}={host}"
            node = subprocess.Popen([*command, f"--config={cluster.folder / CONFIG}"])
            stack.callback(stack.enter_context(node).kill)
        for n in "01":
            write(tmp_path / n / "chunks/logs/a.parquet", {"x": [1]}, **PLAIN)
        eventually(lambda: len(db.pool().workers) == 3)
        db.add_table("t", "workers:logs", copies=2, samples=False)
        eventually(lambda: list(tmp_path.glob("2/file-copies/all/*/.label")))
