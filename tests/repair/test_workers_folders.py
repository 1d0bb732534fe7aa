"""A worker's own folder is never taken for a table's files, or for another worker's."""

import subprocess
import sys
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.cluster.local import CONFIG
from foresum.coordinator.pool.workers import NAMES
from foresum.coordinator.worker_names import Binding, Names
from foresum.model.codec import encode
from foresum.model.errors import Refused
from foresum.model.machine import Tenancy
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


async def test_it_keeps_a_name_that_another_coordinator_has_just_given_it():
    records = {NAMES + "w": Mock(value=encode(Binding("folder", "/w")))}
    names = Names(Mock(mirror=Mock(records=records)), Mock(live={}), AsyncMock(return_value=True))
    await names._require_unnamed("w", asker := Tenancy("folder", "/w", "process", False))
    with pytest.raises(Refused, match="Give --name w"):
        await names._require_unnamed("other", asker)
