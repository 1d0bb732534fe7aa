"""Synopses come back from the store when their workers are lost, and purges reach it."""

import shutil
from itertools import count
from pathlib import Path

import pytest
from inotify_simple import INotify, flags
from pyarrow import fs

import foresum
from benchmarks.rig.seaweed import environment, seaweed
from foresum.bench.adlog import AdLog
from foresum.cluster import operate
from foresum.model.synopses.shards import PREFIX
from foresum.model.tuning import RollupTuning, Tuning
from tests.waiting import eventually

CHUNKS, SEEDS = 6, count(1)
QUERIES = [
    "SELECT format, sum(price_micros) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT country, count(DISTINCT user_id) FROM t GROUP BY 1 ORDER BY 1",
]
TUNING = Tuning(rollups=RollupTuning(least_sharded_rows=0, total_budget=100))


class Scene:
    def __init__(self, cluster, db, logs, files):
        self.cluster, self.db, self.logs, self.files = cluster, db, logs, files
        self.root = cluster.config.synopsis_store

    def add(self):
        log = AdLog(chunks=CHUNKS, rows=20_000, seed=next(SEEDS))  # erased rows stay out
        for number in range(CHUNKS):
            log.write(self.logs, number)
        table = self.db.add_table("t", self.logs, replace=True)
        table.wait()
        answers = self.answers()
        table.wait()
        total = sum(row["packs"] for row in self.db.system("synopses"))
        eventually(lambda: self.stored().keys() == self.held() and len(self.held()) == total)
        return answers

    def answers(self):
        return [self.db.submit(sql, reuse=False).result() for sql in QUERIES]

    def workers(self):
        return [node for node in self.cluster.nodes if node.role == "worker" and node.is_running]

    def held(self):
        return {path.stem for node in self.workers() for path in node.folder.glob("packs/*.pack")}

    def stored(self):
        below = fs.FileSelector(self.root.removeprefix("s3://"), True, recursive=True)
        return {f.base_name: Path(f.path) for f in self.files.get_file_info(below) if f.is_file}

    def lose_workers(self):
        for node in self.workers():
            node.kill()
            shutil.rmtree(node.folder)

    def renew_workers(self):
        for node in self.cluster.nodes:
            if not node.is_running:
                node.start()

    def files_read_until_stored(self, start_workers):
        with INotify() as notifier:
            notifier.add_watch(self.logs, flags.OPEN)
            start_workers()
            self.cluster.wait()
            self.db.table("t").wait()
            return {event.name for event in notifier.read(0) if event.name}

    def add_workers(self):
        self.cluster.nodes[1:] = [self.cluster.add_worker() for _ in range(2)]

    def erase_a_file(self):
        min(self.logs.iterdir()).unlink()

    def states(self):
        return {row["build"] for row in self.db.system("synopses")}


@pytest.fixture(scope="module")
def in_folder(tmp_path_factory):
    root, logs = tmp_path_factory.mktemp("store"), tmp_path_factory.mktemp("logs")
    options = {"workers": 2, "planners": 1, "tuning": TUNING, "synopsis_store": root}
    with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
        yield Scene(cluster, db, logs, fs.LocalFileSystem())


def _replace_the_pool_and_purge(scene):
    answers, pieces = scene.add(), scene.held()
    assert {id.startswith(PREFIX) for id in pieces} == {False, True}
    scene.lose_workers()
    eventually(lambda: "stored" not in scene.states())
    assert not scene.files_read_until_stored(scene.add_workers)
    assert pieces == scene.held()
    assert scene.answers() == answers
    assert scene.states() == {"stored"}

    scene.db.table("t").refresh(forget_absent=True)
    scene.erase_a_file()
    assert scene.db.purge("t").is_clean
    assert pieces.isdisjoint(scene.stored())
    assert pieces.isdisjoint(scene.held())
    scene.db.table("t").wait()
    assert scene.stored()
    scene.db.table("t").drop()
    eventually(lambda: not scene.stored())


def test_a_new_pool_takes_synopses_from_a_folder(in_folder):
    _replace_the_pool_and_purge(in_folder)


@pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
def test_a_new_pool_takes_synopses_from_s3(tmp_path, monkeypatch):
    (logs := tmp_path / "logs").mkdir()
    (folder := tmp_path / "s3").mkdir()
    with seaweed(folder) as (port, store):
        monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
        for name, value in environment(port).items():
            monkeypatch.setenv(name, value)
        store.create_dir("lasting")
        options = {"planners": 1, "tuning": TUNING, "synopsis_store": "s3://lasting/synopses"}
        with (
            foresum.LocalCluster(workers=2, **options) as cluster,
            foresum.connect(cluster.url) as db,
        ):
            _replace_the_pool_and_purge(Scene(cluster, db, logs, store))


def test_damaged_pieces_are_built_again(in_folder):
    answers, stored = in_folder.add(), in_folder.stored()
    pack, segment = min(id for id in stored if not id.startswith(PREFIX)), max(stored)
    damaged = {}
    for id in pack, segment:
        data = bytearray(stored[id].read_bytes())
        data[len(data) // 2 :: 7] = bytes(byte ^ 1 for byte in data[len(data) // 2 :: 7])
        stored[id].write_bytes(data)
        damaged[id] = data
    in_folder.lose_workers()
    assert in_folder.files_read_until_stored(in_folder.renew_workers)
    assert in_folder.answers() == answers
    assert not any(stored[id].exists() and stored[id].read_bytes() == damaged[id] for id in damaged)


def test_a_purge_waits_for_a_store_that_is_not_mounted(in_folder):
    in_folder.add()
    pieces, root = in_folder.held(), Path(in_folder.root)
    away = root.rename(root.with_name("away"))
    root.mkdir()
    try:
        in_folder.erase_a_file()
        in_folder.db._transport.call("POST", "/v1/tables/t/purge")
        eventually(lambda: "synopsis store" in str(in_folder.db.last_purge("t").waiting))
        assert not in_folder.db.last_purge("t").is_clean
    finally:
        root.rmdir()
        away.rename(root)
    eventually(lambda: in_folder.db.last_purge("t").is_clean)
    assert pieces.isdisjoint(in_folder.stored())


def test_a_restored_cluster_names_the_first_ones_pieces_and_leaves_them(in_folder, tmp_path):
    in_folder.add()
    pieces = in_folder.stored()
    operate.backup(in_folder.cluster.config, backup := tmp_path / "backup")
    options = {"workers": 2, "planners": 1, "synopsis_store": in_folder.root}
    with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
        operate.restore(cluster.config, backup)
        db.table("t").wait()
        assert db.purge("t").stray_folders == (str(next(iter(pieces.values())).parent),)
        db.table("t").drop()
        eventually(lambda: in_folder.stored() == pieces)
        in_folder.db.table("t").drop()
        eventually(lambda: not db.last_purge("t").stray_folders)
