"""A worker's own folder is never taken for a table's files, or for another worker's."""

import subprocess
import sys

from foresum.cluster.local import CONFIG
from foresum.tables import list_files
from tests.repair import rig

cluster, pool = rig.cluster, rig.pool


def test_a_source_that_covers_it_lacks_what_the_worker_keeps(tmp_path):
    own = "foresum/file-copies/removed/id.1/logs/a.parquet", "foresum/packs/a.parquet"
    users = ["foresum/chunks/a.parquet", "logs/a.parquet", "staging/a.parquet"]
    for path in (tmp_path / each for each in (*own, *users, "foresum/worker.json")):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    assert [file.path for file in list_files("workers:**/*.parquet", tmp_path)] == users


def test_it_cannot_take_another_name_while_a_table_has_its_files(pool):
    pool.put([0], x=[1])
    pool.add()
    pool.lose(0, with_disk=False)
    words = "--config", pool.cluster.folder / CONFIG, "--folder", pool.workers[0].folder
    command = [sys.executable, "-m", "foresum", "worker", *words, "--name", "renamed"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert ended.returncode and "Give --name worker-0" in ended.stderr
