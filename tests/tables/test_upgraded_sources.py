"""Each kind of source is inspected again, on real nodes. Edition 1 escaped bytes read as text."""

import os
import shutil
from contextlib import contextmanager
from pathlib import Path

import pytest
from deltalake import write_deltalake

import foresum
from benchmarks.rig.seaweed import environment, put, seaweed
from foresum.cluster import operate
from tests.tables.rig import write
from tests.tables.test_lakes import rows
from tests.tables.test_s3 import parquet
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
CITY, AS_TEXT = "Zürich", {"types": {"city": "VARCHAR"}}


def columns(x):
    return {"x": [x], "city": [CITY.encode()]}


@contextmanager
def earlier(folder, *sizes, edition="escaping", **options):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent / edition), os.pathsep)
        cluster = foresum.LocalCluster(folder, *sizes, planners=1, **options)
        with cluster, foresum.connect(cluster.url) as db:
            yield cluster, db


def total(db, table):
    job = db.submit(f"SELECT sum(x) FROM {table} WHERE city = '{CITY}'")
    return job.result(90, allow_stale=True)[0][0].as_py()


@pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
def test_objects_and_lakes_in_s3_under_three_coordinators(tmp_path, monkeypatch):
    with seaweed(tmp_path) as (port, store):
        monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
        for name, value in environment(port).items():
            monkeypatch.setenv(name, value)
        for x in 1, 10:
            put(store, f"s3://logs/plain/{x}.parquet", parquet(columns(x)))
        lake = {"storage_options": {"AWS_ALLOW_HTTP": "true"}, "mode": "append"}
        write_deltalake("s3://logs/lake", rows(1, city=[CITY.encode()]), **lake)
        with earlier(tmp_path / "c", 3, workers=1) as (_, db):
            for name in "plain", "lake":
                db.add_table(name, f"s3://logs/{name}", **AS_TEXT).wait()
                db.add_table(f"pinned_{name}", f"s3://logs/{name}", pinned=True, **AS_TEXT)
                assert total(db, name) is None
        put(store, "s3://logs/plain/100.parquet", parquet(columns(100)))
        wider = rows(10, city=[CITY.encode()], more=[0])
        write_deltalake("s3://logs/lake", wider, schema_mode="merge", **lake)
        with foresum.LocalCluster(tmp_path / "c", 3, workers=1, planners=1) as cluster:
            db = foresum.connect(cluster.url)
            names = "plain", "pinned_plain", "lake", "pinned_lake"
            assert [total(db, name) for name in names] == [111, 11, 11, 1]


def test_a_restored_table_that_knows_of_no_replica_of_a_file_which_has_only_those(tmp_path):
    for number in range(2):
        write(tmp_path / f"worker-{number}/chunks/t/{number}.parquet", columns(10**number))
    with earlier(tmp_path, workers=2) as (cluster, db):
        db.add_table("t", "workers:t", samples=False, **AS_TEXT)
        operate.backup(cluster.config, backup := tmp_path / "backup.tar")
        db.drain((leaver := cluster.nodes[-1]).name)
        eventually(lambda: not leaver.is_running)
    for folder in leaver.folder, cluster.nodes[0].folder:
        shutil.rmtree(folder)
    with foresum.LocalCluster(tmp_path, workers=1, planners=1) as cluster:
        operate.restore(cluster.config, backup)
        assert total(foresum.connect(cluster.url), "t") == 11


def test_a_file_that_has_changed_holds_up_only_a_pinned_table_and_until_a_refresh(tmp_path):
    (logs := tmp_path / "logs").mkdir()
    (logs / "a.csv").write_text(f"city,x\n{CITY},1\n")
    (logs / "b.csv").write_text(f"city,x\n{CITY},10\n")
    with earlier(tmp_path / "c", workers=1) as (_, db):
        db.add_table("t", logs, pinned=True)
        db.add_table("followed", logs)
    (logs / "b.csv").write_text(f"city,x\n{CITY},100\n")
    with foresum.LocalCluster(tmp_path / "c", workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        assert total(db, "followed") == 101
        with pytest.raises(foresum.TableError, match=r"older release.*b\.csv has changed.*pinned"):
            db.submit("SELECT sum(x) FROM t").result(90)
        assert total(db, "t") == 1
        db.table("t").refresh()
        assert total(db, "t") == 101


def test_a_file_at_fault_makes_only_its_own_partition_stale(tmp_path):
    for day, lines in enumerate([f"{CITY},1\n", f"{CITY},10\n", f"{CITY},100\n{CITY},200"]):
        (logs := tmp_path / f"logs/day={day}").mkdir(parents=True)
        (logs / "a.csv").write_text(f"city,x\n{lines}")
    with earlier(tmp_path / "c", workers=1, edition="lenient") as (_, db):
        db.add_table("t", tmp_path / "logs", samples=False)
    with foresum.LocalCluster(tmp_path / "c", workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        answer = db.submit("SELECT sum(x) FROM t").wait_exact(60)
        assert answer.values[0][0].as_py() == 11 and "day=2/a.csv" in answer.stale[0]
        assert db.submit("SELECT sum(x) FROM t WHERE day = 1").result(60)[0][0].as_py() == 10
