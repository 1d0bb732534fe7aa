"""A backup holds the files of written tables, and a restore gives each table its own."""

import shutil
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

import foresum
from benchmarks.rig.seaweed import environment, seaweed
from foresum.cluster import operate
from foresum.model.messages.backup import EndRestore
from foresum.model.messages.backup_files import CheckFile, ReadFile, SaveFile, StageFile
from tests.purge.test_leftovers import purge
from tests.writes.rig import by_pyiceberg, days, run

TOTALS = "SELECT count(*), sum(spend) FROM t WHERE sin(n) < 2"
TABLES = {
    "t": days(0, 3),
    "twice": "SELECT 1::TINYINT AS x",
    "empty": "SELECT 1 AS x WHERE false",
}


@contextmanager
def started(*outputs):
    options = {"workers": 1, "planners": 1, "outputs": outputs}
    with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
        yield cluster, db


def fill(db):
    for name, sql in TABLES.items():
        run(db, f"CREATE TABLE {name} USING iceberg AS {sql}")
    run(db, f"INSERT INTO twice {TABLES['twice']}")
    run(db, f"INSERT INTO t {days(3, 5)}")
    run(db, "DELETE FROM t WHERE day = 3")
    return contents(db)


def contents(db):
    return {name: db.submit(f"FROM {name} ORDER BY ALL", reuse=False).result(60) for name in TABLES}


def copies(folder):
    return {path: path.stat().st_ino for path in folder.glob("foresum-files/*.parquet")}


def damage(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def command(*words, cluster):
    words = sys.executable, "-m", "foresum", *words, "--config", cluster.folder / "foresum.toml"
    return subprocess.run(words, capture_output=True, text=True, timeout=120, check=False)


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    """A backup's folder, and the rows in it. The cluster and its `outputs` have gone."""
    folder, out = tmp_path_factory.mktemp("backups"), tmp_path_factory.mktemp("outputs")
    with started(out) as (cluster, db):
        rows = fill(db)
        operate.backup(cluster.config, folder / "backup.tar")
    shutil.rmtree(out)
    return folder, rows


def test_a_backup_outlives_the_volume_and_a_restore_may_be_cut_short(saved, tmp_path, monkeypatch):
    folder, call = shutil.copytree(saved[0], tmp_path / "moved"), operate.AnyCoordinator.call

    async def until_the_end(self, message, *rest):
        if isinstance(message, EndRestore):
            raise foresum.Unavailable("cut")
        return await call(self, message, *rest)

    with started(out := tmp_path / "out") as (cluster, db):
        with monkeypatch.context() as patch:
            patch.setattr(operate.AnyCoordinator, "call", until_the_end)
            with pytest.raises(foresum.Unavailable, match="cut"):
                operate.restore(cluster.config, folder / "backup.tar")
        assert not operate.restore(cluster.config, folder / "backup.tar").missing
        before = copies(folder)
        operate.backup(cluster.config, folder / "next.tar")
        assert copies(folder) == before
        shutil.rmtree(folder)
        assert contents(db) == saved[1] and len(by_pyiceberg(db, "t")) == 4000
        run(db, "INSERT INTO empty VALUES (2)")
        assert run(db, "DELETE FROM t WHERE day < 4") == [(3000,)]
        assert run(db, "FROM empty") == [(2,)] and len(by_pyiceberg(db, "t")) == 1000
        for name in TABLES:
            run(db, f"DROP TABLE {name}")
            purge(db, name)
        assert not list(out.rglob("*.parquet"))


def test_a_damaged_copy_changes_nothing_unless_the_rest_is_asked_for(saved, tmp_path):
    folder = shutil.copytree(saved[0], tmp_path / "backups")
    damage(worst := max(copies(folder), key=lambda path: path.stat().st_size))
    with started(tmp_path / "out") as (cluster, db):
        refused = command("restore", folder / "backup.tar", cluster=cluster)
        assert refused.returncode and str(worst) in refused.stderr and not db.tables()
        done = command("restore", folder / "backup.tar", "--allow-missing", cluster=cluster)
        assert done.returncode == 1 and f"{worst}: it is damaged" in done.stderr
        assert run(db, "FROM twice") == [(1,), (1,)]


def test_a_backup_copies_what_is_new_or_damaged_and_fails_for_a_lost_file(tmp_path):
    with started(out := tmp_path / "out") as (cluster, db):
        run(db, f"CREATE TABLE t USING iceberg AS {days(0, 3)}")
        operate.backup(cluster.config, tmp_path / "monday.tar")
        (first,), (original,) = (monday := copies(tmp_path)), out.rglob("*.parquet")
        run(db, f"INSERT INTO t {days(3, 4)}")
        operate.backup(cluster.config, tmp_path / "tuesday.tar")
        assert len(copies(tmp_path)) == 2 and monday.items() < copies(tmp_path).items()

        damage(first)
        operate.backup(cluster.config, tmp_path / "tuesday.tar")
        assert first.read_bytes() == original.read_bytes()
        (elsewhere := tmp_path / "elsewhere").mkdir()
        original.rename(tmp_path / "away")
        with pytest.raises(foresum.Error, match=rf"files of t .*{original}: it is missing"):
            operate.backup(cluster.config, elsewhere / "backup.tar")
        assert not list(elsewhere.glob("*.tar"))
        (tmp_path / "away").rename(original)

        run(db, f"CREATE OR REPLACE TABLE t USING iceberg AS {days(4, 5)}")
        for earlier, left in ("tuesday.tar", 2), ("monday.tar", 1):
            (tmp_path / earlier).unlink()
            assert not command("backup", tmp_path / "b.tar", "--prune", cluster=cluster).returncode
            assert len(copies(tmp_path)) == left


def test_pruning_spares_the_backups_in_other_folders_that_share_the_files(tmp_path):
    place = str(tmp_path / "first/foresum-files")
    first, second, third = tars = [tmp_path / day / "b.tar" for day in ("first", "second", "third")]
    with started(tmp_path / "out") as (cluster, db):
        for n, tar in enumerate(tars):
            run(db, f"CREATE OR REPLACE TABLE t USING iceberg AS {days(n, n + 1)}")
            tar.parent.mkdir()
            operate.backup(cluster.config, tar, place)
            assert operate.prune(tar, place) == 0
    assert operate.prune(first) == 0
    second.parent.rename(tmp_path / "away")
    with pytest.raises(foresum.Error, match=f"{second.parent} is not there"):
        operate.prune(third, place)
    assert len(copies(first.parent)) == 3
    second.parent.mkdir()
    assert operate.prune(third, place) and len(copies(first.parent)) == 2
    second.parent.rmdir()
    assert operate.prune(third, place) == 0


def test_a_client_that_has_seen_more_versions_than_a_restored_job_has_is_told(db):
    last = (job := db.submit("SELECT 1")).wait_exact(60).version
    assert list(job.snapshots(after=last)) == []
    with pytest.raises(foresum.Error, match="follow the job again"):
        list(job.snapshots(after=last + 1))


def test_workers_need_not_share_the_backups_folder(tmp_path, monkeypatch):
    call, relayed = operate.AnyCoordinator.call, set()

    async def from_another_machine(self, order, *rest):
        if isinstance(order, SaveFile | CheckFile) and order.proof:
            order = replace(order, proof=f"{tmp_path}/elsewhere")
        elif isinstance(order, CheckFile | StageFile) and order.file.digest:
            order = replace(order, file=replace(order.file, path=f"{tmp_path}/elsewhere"))
        if isinstance(order, ReadFile) or (isinstance(order, StageFile) and order.data):
            relayed.add(type(order))
        return await call(self, order, *rest)

    monkeypatch.setattr(operate.AnyCoordinator, "call", from_another_machine)
    with started(out := tmp_path / "out") as (cluster, db):
        run(db, f"CREATE TABLE t USING iceberg AS {days(0, 3)}")
        truth = run(db, TOTALS)
        operate.backup(cluster.config, tmp_path / "backup.tar")
    shutil.rmtree(out)
    with started(out) as (cluster, db):
        operate.restore(cluster.config, tmp_path / "backup.tar")
        assert run(db, TOTALS, reuse=False) == truth and relayed == {ReadFile, StageFile}


@pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
def test_tables_and_their_copies_may_be_in_s3(saved, tmp_path, monkeypatch):
    (folder := tmp_path / "s3").mkdir()
    with seaweed(folder) as (port, store):
        monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
        for name, value in environment(port).items():
            monkeypatch.setenv(name, value)
        store.create_dir("lasting")
        with started("s3://lasting/first") as (cluster, db):
            operate.restore(cluster.config, saved[0] / "backup.tar")
            assert contents(db) == saved[1]
            operate.backup(cluster.config, tmp_path / "beside.tar")
            operate.backup(cluster.config, tmp_path / "apart.tar", "s3://lasting/copies")
            assert operate.prune(folder / "other.tar", "s3://lasting/copies") == 0
        store.delete_dir("lasting/first")
        for name, out in ("beside.tar", tmp_path / "out"), ("apart.tar", "s3://lasting/second"):
            with started(out) as (cluster, db):
                operate.restore(cluster.config, tmp_path / name)
                assert contents(db) == saved[1]
                assert Path(db.table("t").info.source).is_relative_to(out)
            shutil.rmtree(tmp_path / "foresum-files", ignore_errors=True)
