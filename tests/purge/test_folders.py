"""A purge records what it leaves outside the nodes' folders, and strikes it off only on proof."""

import shutil
from contextlib import contextmanager
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

import foresum
from faults.decoding import files_with
from foresum.cli import main
from foresum.cluster import operate
from tests.purge.test_leftovers import ERASED, purge, put
from tests.waiting import eventually
from tests.writes.rig import run

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting|absent)")


@contextmanager
def started(out, folder=None, **options):
    options = {"workers": 1, "planners": 1, "outputs": [out]} | options
    with foresum.LocalCluster(folder, **options) as cluster, foresum.connect(cluster.url) as db:
        yield cluster, db


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with started(out := tmp_path_factory.mktemp("outputs")) as (cluster, db):
        yield cluster, db, out


def write(db, name):
    db.upload("rows", {"email": ["kept", ERASED]}, replace=True)
    run(db, f"CREATE TABLE {name} USING iceberg AS FROM rows")
    return Path(db.table(name).info.source).parents[1]


def erase(db, name):
    assert run(db, f"DELETE FROM {name} WHERE email <> 'kept'") == [(1,)]


def test_a_dropped_table_loses_its_files_to_the_purge_of_its_source(shared):
    _, db, _ = shared
    folder = write(db, "scratch")
    run(db, "CREATE TABLE apart USING iceberg AS SELECT 1 AS x")
    apart = Path(db.table("apart").info.source)
    for name in "scratch", "apart":
        run(db, f"DROP TABLE {name}")
    assert purge(db, "rows").is_clean and not folder.exists() and apart.exists()


def test_folders_go_by_the_table_and_not_by_its_names(shared):
    _, db, _ = shared
    first = write(db, "draft")
    run(db, "CREATE OR REPLACE TABLE draft USING iceberg AS FROM (VALUES ('a'), ('b')) v(email)")
    run(db, "ALTER TABLE draft RENAME TO final")
    litter = set(Path(db.table("final").info.source).parent.glob("*.parquet"))
    run(db, "DELETE FROM final WHERE email = 'a'")
    run(db, "CREATE TABLE draft AS SELECT 1 AS x")
    purge(db, "draft")
    assert all(path.exists() for path in litter)
    assert purge(db, "final").is_clean
    assert not any(path.exists() for path in (first, *litter))


@pytest.mark.parametrize("source", ["metadata", "file"])
def test_a_table_that_keeps_an_old_file_is_named_until_it_is_dropped_and_purged(shared, source):
    cluster, db, _ = shared
    (file,) = (folder := write(db, source)).rglob("*.parquet")
    kept, path = f"from_{source}", db.table(source).info.source if source == "metadata" else file
    db.add_table(kept, path)
    erase(db, source)
    assert purge(db, source).made_tables == (kept,) and len(run(db, f"FROM {kept}")) == 2
    words = "tables", "purge", source, "--status", "--url", cluster.url
    assert CliRunner().invoke(main, words).exit_code == 1
    db.table(kept).drop()
    eventually(lambda: not files_with(ERASED, folder))
    assert not db.last_purge(source).is_clean
    purge(db, kept)
    eventually(lambda: db.last_purge(source).is_clean)


def test_a_folder_that_cannot_be_swept_is_named_and_holds_up_no_other(shared, tmp_path):
    _, db, _ = shared
    folder = write(db, "stuck")
    erase(db, "stuck")
    (listing,) = Path(db.table("stuck").info.source).parent.glob("snap-*")
    db.upload("other", {"x": [1]})
    db.table("stuck").alter(pinned=True)
    for path in (manifests := list(listing.parent.glob("[0-9]*.avro"))):
        path.rename(tmp_path / path.name)
    info = purge(db, "stuck")
    assert info.unseen_files == (str(folder),) and info.waiting and not info.stray_folders
    assert purge(db, "other").is_clean
    for path in manifests:
        (tmp_path / path.name).rename(path)
    eventually(lambda: db.last_purge("stuck").is_clean)
    assert not files_with(ERASED, folder)


def test_a_table_that_was_added_from_its_copy_is_named(shared, tmp_path):
    _, db, out = shared
    put(tmp_path / "people/a.parquet", [ERASED])
    db.add_table("people", tmp_path / "people", samples=False)
    run(db, f"COPY (FROM people) TO '{out}/export'")
    db.add_table("export", out / "export", samples=False).drop()
    shutil.rmtree(out / "export")
    assert purge(db, "people").made_tables == ("export",)
    purge(db, "export")
    assert db.last_purge("people").is_clean


def test_the_partition_of_a_file_that_was_set_aside_is_forgotten(shared, tmp_path):
    cluster, db, _ = shared
    for number, who in enumerate(["zz.hidd3n", "bob"]):
        put(tmp_path / f"t/who={who}/a.parquet", [str(number)])
    db.add_table("parted", tmp_path / "t", samples=False).refresh(set_aside="**/who=zz.hidd3n/*")
    shutil.rmtree(tmp_path / "t/who=zz.hidd3n")
    assert purge(db, "parted").is_clean
    assert not [p for p in files_with("zz.hidd3n", cluster.folder) if not p.endswith(".log")]


def test_labels_go_with_the_jobs_on_the_table(shared):
    _, db, _ = shared
    for name in "asked", "unasked":
        db.upload(name, {"x": [1]})
    for label, table in ("zoe", "asked"), ("both", "asked"), ("both", "unasked"):
        run(db, f"FROM {table}", label=label)
    for label, table in ("earlier zoe", "asked"), ("earlier", "unasked"):
        (job := db.submit(f"FROM {table}", label=label)).result(60)
        job.delete()
    before = sum(row["jobs"] for row in db.system("usage"))
    assert purge(db, "asked").is_clean
    labels = {row["label"] for row in db.system("usage") if row["jobs"]}
    assert labels == {"", "both", "earlier"}
    assert sum(row["jobs"] for row in db.system("usage")) >= before


def test_a_restored_cluster_names_what_it_has_forgotten_and_no_folder_in_use(tmp_path):
    out, store, backup = tmp_path / "out", tmp_path / "store", tmp_path / "backup.tar"
    out.mkdir()
    with started(out, synopsis_store=store) as (cluster, db):
        quiet, busy = write(db, "quiet"), write(db, "busy")
        run(db, f"COPY (SELECT 1 AS x) TO '{out}/before'")
        operate.backup(cluster.config, backup)
        run(db, "INSERT INTO busy VALUES ('later')")
        run(db, f"COPY (FROM rows) TO '{out}/after'")
        later = db.table("busy").info.source
    forgotten = put(store / ("0" * 16) / "piece", [ERASED]).parent
    with started(out, synopsis_store=store) as (cluster, db):
        operate.restore(cluster.config, backup)
        db.upload("other", {"x": [1]})
        info = purge(db, "other")
        assert info.written_results == (f"{out}/after",)
        assert {str(busy), str(forgotten)} <= set(info.stray_folders)
        assert str(quiet) not in info.stray_folders
        db.add_table("rescued", later, samples=False)
        info = db.last_purge("other")
        assert str(busy) not in info.stray_folders and info.made_tables == ("rescued",)

        erase(db, "quiet")
        assert str(quiet) in purge(db, "quiet").stray_folders
        for volume in out, store:
            volume.rename(f"{volume}-unmounted")
            volume.mkdir()
        info = db.last_purge("quiet")
        assert str(quiet) in info.unseen_files and str(forgotten) in info.stray_folders
        assert info.written_results == (f"{out}/after",)
        for volume in out, store:
            shutil.rmtree(volume)
            Path(f"{volume}-unmounted").rename(volume)
        db.table("rescued").drop()
        purge(db, "rescued")
        for path in (info := db.last_purge("quiet")).stray_folders + info.written_results:
            shutil.rmtree(path)
        eventually(lambda: db.last_purge("quiet").is_clean)
        assert run(db, "FROM quiet") == [("kept",)] and len(run(db, "FROM busy")) == 2


def test_an_old_folder_is_swept_once_an_old_worker_returns(tmp_path):
    with started(out := tmp_path / "out", tmp_path / "old") as (cluster, db):
        folder, worker = write(db, "t"), cluster.nodes[-1].folder
        operate.backup(cluster.config, tmp_path / "backup.tar")
    with started(out, workers=2) as (cluster, db):
        (returning := cluster.nodes[-2]).kill()
        eventually(lambda: len(db.pool().workers) == 1)
        operate.restore(cluster.config, tmp_path / "backup.tar")
        erase(db, "t")
        assert purge(db, "t").stray_folders == (str(folder),)
        shutil.copy(worker / "worker.json", returning.folder)
        returning.start()
        eventually(lambda: not folder.exists())
        assert not files_with(ERASED, out)


def test_a_restore_in_place_undoes_a_later_purge_and_counts_each_job_once(tmp_path):
    with started(tmp_path / "out") as (cluster, db):
        db.upload("people", {"email": ["kept", ERASED]})
        run(db, "FROM people", label="mine")
        db.upload("earlier", {"x": [1]})
        assert purge(db, "earlier").is_clean
        operate.backup(cluster.config, tmp_path / "backup.tar")
        erase(db, "people")
        assert purge(db, "people").is_clean
        for each in *db.tables(), *db.jobs():
            each.drop() if isinstance(each, foresum.Table) else each.delete()
        operate.restore(cluster.config, tmp_path / "backup.tar")
        assert sum(row["jobs"] for row in db.system("usage")) == 1
        assert db.last_purge("people").made_tables == ("people",)
        assert db.last_purge("earlier").is_clean and purge(db, "people").is_clean


def test_a_coordinator_that_missed_a_purge_deletes_no_later_file(tmp_path):
    with started(tmp_path / "out", coordinators=3) as (cluster, db):
        folder = write(db, "t")
        erase(db, "t")
        (away := cluster.nodes[2]).kill()
        eventually(lambda: purge(db, "t").absent == (away.name,))
        (file,) = folder.rglob("*.parquet")
        run(db, "DELETE FROM t")
        away.start()
        eventually(lambda: db.last_purge("t").is_clean)
        assert pq.read_table(file)["email"].to_pylist() == ["kept"]


def test_an_original_stays_named_while_its_worker_is_away_or_its_table_has_gone(tmp_path):
    with started(tmp_path / "out", workers=2) as (cluster, db):
        stayer, leaver = cluster.nodes[-2:]
        old = put(leaver.folder / "chunks/logs/old.parquet", [ERASED])
        table = db.add_table("t", "workers:logs", follow="announced", copies=1, samples=False)
        put(stayer.folder / "chunks/logs/new.parquet", ["kept"])
        table.announce(["logs/new.parquet"], remove=["logs/old.parquet"])
        assert (named := purge(db, "t").old_originals) == (f"logs/old.parquet on {leaver.name}",)
        leaver.kill()
        eventually(lambda: len(db.pool().workers) == 1)
        assert db.last_purge("t").old_originals == named
        table.drop()
        leaver.start()
        eventually(lambda: len(db.pool().workers) == 2)
        assert db.last_purge("t").old_originals == named
        old.unlink()
        eventually(lambda: not db.last_purge("t").old_originals)


def test_a_former_synopsis_store_that_is_not_mounted_is_not_empty(tmp_path):
    put(tmp_path / "people/a.parquet", [f"{n}" for n in range(200_000)])
    out, folder, store = tmp_path / "out", tmp_path / "cluster", tmp_path / "store"
    with started(out, folder, synopsis_store=store) as (_, db):
        db.add_table("people", tmp_path / "people").wait()
    (own,) = store.iterdir()
    volume = store.rename(tmp_path / "unmounted")
    (store / "lost+found").mkdir(parents=True)
    with started(out, folder, synopsis_store=tmp_path / "later") as (_, db):
        assert purge(db, "people").stray_folders == (str(own),)
        shutil.rmtree(store)
        shutil.rmtree(volume.rename(store) / own.name)
        assert db.last_purge("people").is_clean
