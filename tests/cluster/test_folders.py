"""A node takes only a folder and a name that are its own. If it refuses, it destroys nothing."""

import errno
import json
import os
import shutil
import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.cluster import certificates, settings
from foresum.coordinator.folder import claim
from foresum.model.config import Audit, Limits
from tests.waiting import eventually

FORESUM = sys.executable, "-m", "foresum"


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=1, planners=1) as cluster:
        yield cluster


@pytest.fixture
def hire(cluster):
    """Starts a worker as an operator does. With `wait`, until it has joined."""
    processes = []

    def addresses():
        with foresum.connect(cluster.url) as db:
            return {worker.address for worker in db.pool().workers}

    def hire(folder, *options, wait=False):
        before, config = addresses(), cluster.folder / "foresum.toml"
        command = [*FORESUM, "worker", "--config", config, "--folder", folder, *options]
        processes.append(process := subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        if wait:
            eventually(lambda: addresses() - before)
        return process

    yield hire
    for process in processes:
        process.kill()
        process.communicate()


def refusal(process):
    words = process.communicate(timeout=60)[1]
    assert process.returncode == 1 and "Traceback" not in words, words
    return words


def test_a_second_disk_does_not_take_the_default_name_of_the_first(hire, tmp_path):
    first = hire(tmp_path / "disk1/foresum", wait=True)
    assert "another --name" in refusal(hire(tmp_path / "disk2/foresum"))
    first.kill()
    first.wait()
    assert "disk1/foresum has that name" in refusal(hire(tmp_path / "disk3/foresum"))
    shutil.rmtree(tmp_path / "disk1")
    hire(tmp_path / "disk1/foresum", wait=True)  # a replaced disk does


def test_a_name_is_not_taken_from_a_worker_that_runs(hire, tmp_path):
    first = hire(tmp_path / "a", "--name", "w", wait=True)
    (tmp_path / "copy").mkdir()
    shutil.copy(tmp_path / "a/worker.json", tmp_path / "copy")
    rivals = [hire(tmp_path / folder, "--name", "w") for folder in ("a", "b", "copy")]
    reasons = "another worker is using", "is running under that name", "a copy of this folder"
    assert all(why in refusal(rival) for rival, why in zip(rivals, reasons, strict=True))
    assert first.poll() is None
    first.kill()
    first.wait()
    assert "has that name" in refusal(hire(tmp_path / "b", "--name", "w"))
    hire(tmp_path / "a", "--name", "w", wait=True)


def test_a_worker_deletes_nothing_that_it_did_not_make(hire, cluster, tmp_path):
    places = [tmp_path / name / name for name in ("staging", "spill", "held", "held.trash")]
    places += [tmp_path / "packs/packs", tmp_path / "used/staging"]
    shutil.copytree(cluster.nodes[-1].folder, tmp_path / "used")
    for place in places:
        (place / "2024").mkdir(parents=True)
        pq.write_table(pa.table({"x": [1]}), place / "2024/0.parquet")
    workers = [hire(place.parent) for place in places]
    for place, worker in zip(places, workers, strict=True):
        assert f"would delete {place}/2024" in refusal(worker)
        assert (place / "2024/0.parquet").exists()
    assert "its chunks" in refusal(hire(tmp_path / "new", "--data", tmp_path / "new/staging"))


def test_a_worker_deletes_what_the_first_release_had_spilled(hire, tmp_path):
    left = [tmp_path / "spill" / slot / "duckdb_temp" for slot in ("sweep", "early", "express")]
    left += [tmp_path / "held" / ("0f" * 16), tmp_path / "packs" / f".{'0f' * 16}.tmp"]
    for path in left:
        path.parent.mkdir(parents=True)
        path.touch()
    (foreign := tmp_path / "held/2024").touch()
    assert f"would delete {foreign}" in refusal(hire(tmp_path, "--name", "first"))
    foreign.unlink()
    hire(tmp_path, "--name", "first", wait=True)
    eventually(lambda: not any(path.exists() for path in left))


def test_nor_does_a_coordinator(tmp_path):
    (tmp_path / "spill-0").mkdir()
    with pytest.raises(foresum.Error, match="would delete"), claim(tmp_path, "a", 1):
        pass
    assert [path.name for path in tmp_path.iterdir()] == ["spill-0"]


def test_a_folder_takes_a_format_that_earlier_releases_refuse(tmp_path):
    (path := tmp_path / "identity.json").write_text('{"name": "a", "coordinators": 1, "format": 1}')
    inode = path.stat().st_ino
    with claim(tmp_path, "a", 1):
        assert (json.loads(path.read_text())["format"], path.stat().st_ino) == (6, inode)
    path.write_text('{"name": "a", "coordinators": 1, "format": 7}')
    with pytest.raises(foresum.Error, match="needs another Foresum"), claim(tmp_path, "a", 1):
        pass


def test_a_coordinator_with_an_empty_folder_waits_for_room(tmp_path, monkeypatch):
    fsync, failures = os.fsync, [OSError(errno.ENOSPC, "No space left on device")] * 2

    def on_a_full_disk(file):
        if failures:
            raise failures.pop()
        fsync(file)

    monkeypatch.setattr(os, "fsync", on_a_full_disk)
    with claim(tmp_path, "a", 3):
        assert not failures and json.loads((tmp_path / "identity.json").read_text())["name"] == "a"


def test_a_local_cluster_keeps_the_settings_of_its_folder(tmp_path):
    limits, audit = Limits(kept_jobs=500_000), Audit(days=3650)
    foresum.LocalCluster(tmp_path, workers=0, planners=1, limits=limits).close()
    path = tmp_path / "foresum.toml"
    path.write_text(text := "# Kept for the auditors\n" + path.read_text())
    with foresum.LocalCluster(tmp_path, workers=0) as cluster:
        assert (cluster.config.limits, path.read_text()) == (limits, text)
    foresum.LocalCluster(tmp_path, workers=0, audit=audit).close()
    saved = settings.load(path)
    assert (saved.limits, saved.audit, saved.planners) == (limits, audit, 1)


@pytest.mark.parametrize("moved", ["ca.pem", "ca.key", "tokens.key"])
def test_secrets_are_not_made_again_if_one_of_them_has_been_moved(tmp_path, moved):
    certificates.make(tmp_path, ["c1"], days=1)
    (tmp_path / moved).unlink()
    before = {path: path.read_bytes() for path in tmp_path.rglob("*.*")}
    with pytest.raises(foresum.Error, match=f"lacks {moved}"):
        certificates.make(tmp_path, ["c1"], days=1)
    assert {path: path.read_bytes() for path in tmp_path.rglob("*.*")} == before
