"""The replicas that 0.4.0 stored are all kept. `make_replicas.py` has the fixture."""

import shutil
from pathlib import Path

import pytest

import foresum
from tests.waiting import eventually

SQL = "SELECT sum(x) FROM logs WHERE sin(x) < 2"


@pytest.mark.filterwarnings("ignore:.*may differ from its files")
@pytest.mark.parametrize("release", ["replicas-5"], indirect=True)
def test_they_are_read_and_labelled_so_that_they_outlive_a_drop():
    replicas = list(Path("one").glob("*/file-copies/all/*"))
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        assert db.submit(SQL, allow_stale=True).result(90)[0].to_pylist() == [111]
        eventually(lambda: sum((folder / ".label").exists() for folder in replicas) == 4)
        db.table("logs").drop()
        db.add_table("logs", "workers:logs", samples=False, forget_absent=True)
        assert db.submit(SQL).result(90)[0].to_pylist() == [111]


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("release", ["replicas-5"], indirect=True)
def test_a_lost_file_makes_the_table_stale_until_it_is_back():
    original = Path("one/worker-0/chunks/logs/0.parquet")
    data = original.read_bytes()
    for copy in original, *Path("one").glob("*/file-copies/all/*/[!.]*"):
        if copy.read_bytes() == data:
            original.unlink() if copy == original else shutil.rmtree(copy.parent)
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        last = db.submit(SQL).wait_exact(90)
        assert last.values[0].to_pylist() == [110] and "0.parquet" in str(last.stale)
        original.write_bytes(data)
        db.table("logs").refresh(forget_absent=True)
        assert db.submit(SQL, allow_stale=True).result(90)[0].to_pylist() == [111]
