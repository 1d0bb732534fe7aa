"""Grants, purges and backups reach the tables that statements write."""

import shutil
from pathlib import Path

import psycopg
import pytest

import foresum
from faults.decoding import files_with
from foresum.cluster import operate
from foresum.model.config import Limits
from tests.purge.test_leftovers import ERASED, purge
from tests.waiting import eventually
from tests.writes.rig import by_pyiceberg, files_in, run

STORES = pytest.mark.parametrize("using", ["", "USING iceberg"])


@pytest.fixture
def bob(cluster):
    with foresum.connect(cluster.url, "bob") as db:
        yield db


@STORES
def test_a_grant_lets_another_read_a_table_and_not_change_it(db, bob, using):
    run(db, f"CREATE TABLE t {using} AS SELECT 1 AS x, 'secret' AS y")
    with pytest.raises(foresum.Denied):
        run(bob, "FROM t")
    db.grant("t", "bob", columns=["x"])
    job = db.submit("INSERT INTO t VALUES (2, 'more')")
    job.result(60)
    with pytest.raises(foresum.Error, match="only counts what it wrote"):
        job.verify()
    assert run(bob, "FROM t ORDER BY 1") == [(1,), (2,)]
    assert job.id not in [each.id for each in bob.jobs("ann")]
    for sql in "INSERT INTO t (x) VALUES (3)", "DELETE FROM t", "ALTER TABLE t RENAME TO u":
        with pytest.raises(foresum.Denied):
            run(bob, sql)


def test_an_insert_shows_nobody_what_they_could_not_read(db, pg, bob):
    db.upload("pay", {"x": [4711]})
    pg.execute("CREATE TABLE t AS SELECT 1 AS x")
    db.grant("t", "bob")
    pg.execute("CREATE TEMP TABLE own AS SELECT 2 AS x; CREATE TEMP TABLE copied AS FROM pay")
    pg.execute("INSERT INTO t FROM own")
    for sql in (
        "INSERT INTO t FROM pay",
        "INSERT INTO t FROM copied",
        "DELETE FROM t WHERE x IN (FROM pay)",
    ):
        with pytest.raises(psycopg.Error, match="reads private data"), pg.transaction():
            pg.execute(sql)
    db.grant("pay", "bob")
    pg.execute("INSERT INTO t FROM copied")
    assert run(bob, "FROM t") == [(1,), (2,), (4711,)]


def test_to_make_a_table_private_closes_its_jobs_under_an_earlier_name(db, bob):
    db.upload("old", {"x": [1]}, private=False)
    (job := db.submit("FROM old")).result(60)
    run(db, "ALTER TABLE old RENAME TO new")
    assert bob.job(job.id).result(60)
    db.table("new").alter(private=True)
    with pytest.raises(foresum.Denied):
        bob.job(job.id)


@pytest.fixture(scope="module")
def lasting(tmp_path_factory):
    """One that keeps old files, as it does by default."""
    outputs, limits = [tmp_path_factory.mktemp("outputs")], Limits(lookup_mb=1)
    with foresum.LocalCluster(workers=1, planners=1, outputs=outputs, limits=limits) as cluster:
        yield cluster


def test_a_purge_deletes_the_files_that_had_a_deleted_row_under_any_name(lasting):
    places = Path(lasting.config.outputs[0]), lasting.folder
    with foresum.connect(lasting.url) as db:
        db.upload("people", {"email": ["kept", ERASED]})
        run(db, "CREATE TABLE draft USING iceberg AS FROM people")
        run(db, "FROM draft")
        run(db, "ALTER TABLE draft RENAME TO t")
        run(db, "DROP TABLE people")
        assert purge(db, "people").made_tables == ("t",)
        assert run(db, "DELETE FROM t WHERE email = ?", params=[ERASED]) == [(1,)]
        assert len(files_in(lasting)) == 2 and files_with(ERASED, places[0])
        assert purge(db, "t").is_clean
        assert not [path for place in places for path in files_with(ERASED, place)]
        assert run(db, "FROM t") == [("kept",)] and len(by_pyiceberg(db, "t")) == 1
        run(db, "DROP TABLE t")
        assert purge(db, "t").is_clean and not files_in(lasting)


def test_no_table_is_written_to_a_bare_mount_point(lasting):
    place = Path(lasting.config.outputs[0])
    with foresum.connect(lasting.url) as db:
        run(db, "CREATE TABLE one USING iceberg AS SELECT 1 AS x")
        volume = place.rename(place.with_name("unmounted"))
        place.mkdir()
        try:
            with pytest.raises(foresum.TableError, match="Mount its volume"):
                run(db, "CREATE TABLE two USING iceberg AS SELECT 2 AS x")
        finally:
            volume.rename(place)
        run(db, "CREATE TABLE two USING iceberg AS SELECT 2 AS x")
        assert run(db, "FROM one, two") == [(1, 2)]
        for name in "one", "two":
            run(db, f"DROP TABLE {name}")
            assert purge(db, name).is_clean


def test_a_restored_copy_reads_its_tables_and_leaves_the_originals_files(lasting, tmp_path):
    with foresum.connect(lasting.url) as db:
        run(db, "CREATE SCHEMA lab")
        run(db, "CREATE TABLE lab.t USING iceberg AS FROM range(3)")
        operate.backup(lasting.config, tmp_path / "backup.tar")
        run(db, "DELETE FROM lab.t WHERE range = 0")
        run(db, "INSERT INTO lab.t VALUES (7)")
        theirs, hasty = files_in(lasting), Limits(kept_files_hours=0)
        with (
            foresum.LocalCluster(workers=1, limits=hasty, outputs=lasting.config.outputs) as copy,
            foresum.connect(copy.url) as other,
        ):
            operate.restore(copy.config, tmp_path / "backup.tar")
            run(other, "INSERT INTO lab.t VALUES (9)")
            assert run(other, "FROM lab.t ORDER BY 1") == [(0,), (1,), (2,), (9,)]
            assert purge(db, "lab.t").is_clean
            theirs &= files_in(lasting)
            run(other, "DROP SCHEMA lab CASCADE")
            assert len(purge(other, "lab.t").stray_folders) == 1
            eventually(lambda: files_in(lasting) == theirs)
        assert run(db, "FROM lab.t ORDER BY 1") == [(1,), (2,), (7,)]


@pytest.mark.filterwarnings("ignore:job .* may differ from its files")
def test_a_restored_table_that_lacks_some_files_gives_no_answer_and_a_later_one_is_named(tmp_path):
    lost = {"rows": "*.parquet", "manifest": "[0-9]*.avro", "metadata": "*.json", "all": "*"}
    options = {"workers": 1, "planners": 1, "outputs": [tmp_path / "out"]}
    with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
        for name, files in lost.items():
            run(db, f"CREATE TABLE no_{name} USING iceberg AS FROM range(3)")
            run(db, f"INSERT INTO no_{name} VALUES (3)")
            lost[name] = list(Path(db.table(f"no_{name}").info.source).parent.glob(files))
        operate.backup(cluster.config, tmp_path / "backup.tar", files=None)
        run(db, "CREATE TABLE later USING iceberg AS FROM no_all")
        forgotten = Path(db.table("later").info.source).parents[1]
    for files in lost.values():
        for file in files:
            file.unlink()
    with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
        missing = operate.restore(cluster.config, tmp_path / "backup.tar").missing
        del lost["manifest"]  # which is written anew
        assert run(db, "FROM no_manifest ORDER BY 1") == [(0,), (1,), (2,), (3,)]
        assert run(db, "SELECT count(*) FROM no_manifest") == [(4,)]
        run(db, "INSERT INTO no_manifest VALUES (4)")
        assert run(db, "FROM no_manifest ORDER BY 1") == [(n,) for n in range(5)]
        for name, files in lost.items():
            assert any(str(file) in missing[f"no_{name}"][0] for file in files)
            for sql in "SELECT count(*) FROM {}", "INSERT INTO {} VALUES (4)", "FROM {}":
                with pytest.raises(foresum.Error, match=r"is missing|No such file"):
                    run(db, sql.format(f"no_{name}"))
        db.upload("other", {"x": [1]})
        assert purge(db, "other").stray_folders == (str(forgotten),)
        shutil.rmtree(forgotten)
        assert db.last_purge("other").is_clean
