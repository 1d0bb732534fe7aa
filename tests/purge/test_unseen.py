"""A purge is clean only about what it has seen, and keeps no good file out."""

import shutil

import pyarrow as pa
import pytest

import foresum
from faults.decoding import files_with
from tests.purge import test_leftovers
from tests.purge.test_leftovers import ERASED, is_over, purge, put, stop
from tests.tables.deleting import Delta
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
cluster, db = test_leftovers.cluster, test_leftovers.db


def run(db, *statements):
    for sql in statements:
        (job := db.submit(sql)).result(60)
    return job


def test_a_worker_returns_before_its_disk(cluster, db):
    *_, other, node = cluster.nodes
    disk, away = node.folder / "chunks", node.folder / "away"
    put(disk / "late/a.parquet", ["kept", ERASED])
    put(other.folder / "chunks/late/b.parquet", ["also kept"])
    db.add_table("late", "workers:late", copies=2, samples=False)
    eventually(lambda: db.system("tables")[0]["short_files"] == 0)
    stop(db, node)
    put(disk / "late/a.parquet", ["kept"])
    purge(db, "late")
    job = db.submit("SELECT max(email) FROM late", allow_stale=True)
    disk.rename(away), disk.mkdir(), node.start()
    eventually(lambda: is_over(db, "late"))
    info = db.last_purge("late")
    assert not info.is_clean and info.unseen_files == ("late/a.parquet",)

    disk.rmdir(), away.rename(disk)
    eventually(lambda: db.last_purge("late").is_clean)
    with pytest.raises(foresum.NotFound):
        db.job(job.id)
    assert files_with(ERASED, cluster.folder) == []


def test_only_the_files_that_an_absent_worker_has_lost_stay_erased(cluster, db, tmp_path):
    node = cluster.nodes[-1]
    put(node.folder / "chunks/spared/good.parquet", ["kept"])
    bad = put(node.folder / "chunks/spared/bad.parquet", ["gone"])
    db.add_table("spared", "workers:spared", samples=False).drop()
    stop(db, node)
    shutil.move(bad, tmp_path)
    purge(db, "spared")
    node.start()
    eventually(lambda: is_over(db, "spared"))
    table = db.add_table("spared", "workers:spared", samples=False)
    assert table.info.rows == 1
    shutil.move(tmp_path / bad.name, bad)
    with pytest.raises(foresum.TableError, match=r"bad\.parquet .* purged"):
        table.refresh()


def test_a_made_table_counts_until_it_is_purged_without_the_old_rows(cluster, db):
    db.upload("first", {"email": [secret := "chain@erased.org"]})
    run(db, "CREATE TABLE second AS FROM first")
    db.table("first").drop()
    purge(db, "first"), purge(db, "second")
    run(db, "CREATE TABLE third AS FROM second", "DROP TABLE second")
    assert db.last_purge("first").made_tables == ("second", "third")
    purge(db, "second")
    run(db, "FROM third", "DROP TABLE third")
    assert db.last_purge("first").made_tables == ("third",)
    purge(db, "third")
    assert db.last_purge("first").is_clean and files_with(secret, cluster.folder) == []


def test_a_table_of_earlier_jobs_texts_is_named(db):
    db.upload("asked", {"email": ["a"]})
    run(db, "CREATE TABLE texts AS SELECT sql FROM system.jobs")
    assert purge(db, "asked").made_tables == ("texts",)
    run(db, "CREATE OR REPLACE TABLE texts AS SELECT sql FROM system.jobs")
    assert purge(db, "texts").is_clean and db.last_purge("asked").is_clean


def test_a_lakes_deleted_value_leaves_its_files_summary_for_good(cluster, db, tmp_path):
    rows = pa.table({"email": ["a", "b", "c", secret := "lake@erased.org"]})
    (lake := Delta(tmp_path / "lake", rows.schema, "name")).append(rows)
    table = db.add_table("lake", lake.source).wait()
    lake.delete({0: [3]})
    assert purge(db, "lake").is_clean
    table.wait()
    assert files_with(secret, cluster.folder) == []
    lake.delete({0: [0]})
    table.refresh().wait()
    assert run(db, "FROM lake WHERE email > 'b'").result().to_pydict() == {"email": ["c"]}
    assert files_with(secret, cluster.folder) == []


@pytest.mark.parametrize("name", ["masked", "dropped"])
def test_a_large_file_is_known_by_all_its_bytes(db, tmp_path, name):
    filler = ("x" * 999 + ",1\n") * 4500
    path = tmp_path / "t/a.csv"
    path.parent.mkdir()

    def write(email):
        (tmp_path / "draft").write_text(f"email,n\n{filler}{email},1\n{filler}")
        (tmp_path / "draft").rename(path)

    write("zoe")
    table = db.add_table(name, path.parent, samples=False, pinned=True)
    if name == "dropped":
        table.drop()
    write("***")
    assert purge(db, name).is_clean
    write("***")
    db.add_table(name, path.parent, samples=False, pinned=True)
    assert table.refresh().info.rows == 9001
    write("zoe")
    with pytest.raises(foresum.TableError, match=r"a\.csv has rows that were purged"):
        table.refresh()
