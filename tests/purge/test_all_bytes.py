"""A purge knows a file by all its bytes and live rows, and erases only what no disk has."""

import pyarrow as pa
import pytest

import foresum
from tests.purge import test_leftovers
from tests.purge.test_leftovers import is_over, purge, put, stop
from tests.tables.deleting import Delta
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
cluster, db = test_leftovers.cluster, test_leftovers.db


def test_a_large_file_is_masked_twice(db, tmp_path):
    filler = ("x" * 999 + ",1\n") * 4500
    (folder := tmp_path / "t").mkdir()

    def write(name, emails):
        (tmp_path / "draft").write_text(f"email,n\n{filler}{emails},1\n{filler}")
        (tmp_path / "draft").rename(folder / name)

    write("a.csv", "ann bob")
    table = db.add_table("twice", folder, samples=False, pinned=True)
    for emails in "*** bob", "*** ***":
        write("a.csv", emails)
        assert purge(db, "twice").is_clean and db.table("twice").info.rows == 9001
    write("back.csv", "*** bob")
    with pytest.raises(foresum.TableError, match=r"back\.csv has rows that were purged"):
        table.refresh()


def test_a_table_is_dropped_while_its_purge_waits(cluster, db, tmp_path):
    node = cluster.nodes[-1]
    put(node.folder / "chunks/ended/good.parquet", ["kept"])
    bad = put(node.folder / "chunks/ended/bad.parquet", ["gone"])
    table = db.add_table("ended", "workers:ended", samples=False)
    stop(db, node)
    bad.rename(tmp_path / "bad")
    purge(db, "ended")
    table.drop()
    node.start()
    eventually(lambda: db.last_purge("ended").is_clean)
    (tmp_path / "bad").rename(bad)
    info = db.add_table("ended", "workers:ended", samples=False).info
    assert info.rows == 1 and "bad.parquet" in info.stale


def test_a_file_moves_between_two_absent_workers(cluster, db, tmp_path):
    *_, first, last = cluster.nodes
    paths = [put(first.folder / f"chunks/moved/{n}.parquet", [n]) for n in ("own", "good", "bad")]
    other = put(last.folder / "chunks/moved/other.parquet", ["other"])
    table = db.add_table("moved", "workers:moved", samples=False)
    third = cluster.add_worker()
    first.kill(), last.kill()
    eventually(lambda: [worker.name for worker in db.pool().workers] == [third.name])
    paths[1].rename(other.with_name("good.parquet")), paths[2].rename(tmp_path / "bad")
    began = purge(db, "moved").began
    first.start()
    eventually(lambda: db.last_purge("moved").began > began)
    last.start()
    eventually(lambda: is_over(db, "moved"))
    with pytest.raises(foresum.TableError, match=r"^moved/good\.parquet"):  # it had ended
        table.refresh()
    assert table.refresh(accept_erased=True).info.rows == 3
    (tmp_path / "bad").rename(paths[2])
    with pytest.raises(foresum.TableError, match=r"^moved/bad\.parquet .* purged"):
        table.refresh()


@pytest.mark.parametrize("name", ["restored", "readded"])
def test_a_lake_takes_back_a_deletion(db, tmp_path, name):
    rows = pa.table({"email": ["a", "b", "c", "zoe"]})
    (lake := Delta(tmp_path / "lake", rows.schema, "name")).append(rows)
    lake.append(rows[:1])
    table = db.add_table(name, lake.source, samples=False, pinned=True)
    if name == "readded":
        table.drop()
    lake.delete({0: [3]})
    assert purge(db, name).is_clean
    lake.delete({0: [0]})
    assert db.add_table(name, lake.source, samples=False, pinned=True).refresh().info.rows == 3
    lake.files[0][1].clear()
    lake.delete({0: [1]})
    with pytest.raises(foresum.TableError, match="has rows that were purged"):
        table.refresh()
    assert table.refresh(accept_erased=True).info.rows == 4
    lake.delete({0: [2]})
    assert table.refresh().info.rows == 3
