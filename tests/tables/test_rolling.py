"""Jobs end, and are fresh, while their tables' files roll or cannot be looked at for a while."""

import struct
import threading
import time
from contextlib import contextmanager
from itertools import count

import numpy as np
import pytest

import foresum
from tests.tables.rig import write
from tests.tables.test_proving import PLAIN, falsify
from tests.waiting import eventually


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=1, planners=1) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with foresum.connect(cluster.url) as db:
        yield db
        db.table("t").drop()


@contextmanager
def rolling(db, folder, suffix, put, files, gap, is_renamed=True):
    """A table whose newest file comes just before its oldest is deleted."""

    def place(n):
        path = folder / f"{n % 7}-{n}.{suffix}"
        put(draft := folder / ".draft" if is_renamed else path, n)
        if is_renamed:
            draft.rename(path)

    def roll():
        for n in count():
            if has_ended.wait(gap):
                return
            place(files + n)
            (folder / f"{n % 7}-{n}.{suffix}").unlink()

    for n in range(files):
        place(n)
    db.add_table("t", folder, rollups=False).wait()
    has_ended = threading.Event()
    (roller := threading.Thread(target=roll)).start()
    try:
        time.sleep(3 * gap)
        yield
    finally:
        has_ended.set()
        roller.join()


def is_one_window(job, files, rows):
    try:
        low, high, total = job.result(120).to_pylist()[0].values()
    finally:
        job.cancel()
    return high - low + 1 in (files, files + 1) and total == (high - low + 1) * rows


@pytest.mark.parametrize("is_renamed", [True, False])
def test_jobs_end_on_csv_files_that_roll_each_second(db, tmp_path, is_renamed):
    def put(path, n):
        path.write_text("k,x\n" + "".join(f"{n},{x}\n" for x in range(100)))

    with rolling(db, tmp_path, "csv", put, 20, 1.0, is_renamed):
        for rows in "t", "t JOIN t AS other USING (k, x)":
            job = db.submit(f"SELECT min(k), max(k), count(*) FROM {rows} WHERE x % 2 = 0")
            assert is_one_window(job, 20, 50)


def test_a_file_that_is_added_to_after_its_rename_is_not_counted_in_part(db, tmp_path):
    def put(path, n):
        path.write_text(f"k,x\n{n},0\n{n},1\n")

    with rolling(db, tmp_path, "csv", put, 30, 1.0):
        time.sleep(6)
    (draft := tmp_path / ".draft").write_text("k,x\n99,0\n")
    path = draft.rename(tmp_path / "late.csv")
    (tmp_path / "1-29.csv").unlink()

    def finish():
        with path.open("a") as file:
            file.write("99,1\n")

    threading.Timer(0.7, finish).start()
    sql = "SELECT count(*) FROM t WHERE k = 99"
    counts = set()
    eventually(lambda: counts.add(db.submit(sql).result(120)[0][0].as_py()) or 2 in counts)
    assert 1 not in counts


def test_a_job_ends_though_each_file_goes_before_it_has_been_read(db, tmp_path):
    def put(path, n):
        write(path, {"k": np.full(12_000, n), "x": np.arange(12_000) + (n + 10) * 10**5})

    with rolling(db, tmp_path, "parquet", put, 16, 0.7):
        slow = "levenshtein(repeat(x::VARCHAR, 30), repeat('abcdefg', 30)) > 0"
        job = db.submit(f"SELECT min(k), max(k), count(*) FROM t WHERE {slow}")
        assert is_one_window(job, 16, 12_000)


def test_a_disproved_footer_stays_so_when_its_file_is_moved(db, tmp_path):
    path = write(tmp_path / "a.parquet", {"x": np.arange(1_200_000)}, row_group_size=2**21, **PLAIN)
    falsify(path, struct.pack("<q", 1_199_999), struct.pack("<q", 1000))
    table, sql = db.add_table("t", tmp_path, rollups=False), "SELECT count(*) FROM t WHERE x > 5000"
    table.wait()
    assert db.submit(sql).result()[0].to_pylist() == [1_194_999]
    table.alter(samples=False)
    path.rename(tmp_path / "b.parquet")
    table.refresh()
    assert db.submit(sql).result()[0].to_pylist() == [1_194_999]


@pytest.mark.parametrize("is_later", [False, True])
def test_a_table_with_no_samples_proves_a_large_files_footer(db, tmp_path, is_later):
    write(tmp_path / "t/a.parquet", {"x": [1]})
    path = write(tmp_path / "b.parquet", {"x": np.arange(1_200_000)}, row_group_size=2**21, **PLAIN)
    falsify(path, struct.pack("<q", 1_199_999), struct.pack("<q", 1000))
    if is_later:
        db.add_table("t", tmp_path / "t", samples=False)
    path.rename(tmp_path / "t/b.parquet")
    db.add_table("t", tmp_path / "t", samples=False)
    assert db.submit("SELECT count(*) FROM t WHERE x > 5000").result()[0].to_pylist() == [1_194_999]


def test_jobs_wait_for_a_look_that_could_not_be_had_at_their_submit(cluster, db, tmp_path):
    write(tmp_path / "t/a.parquet", {"x": range(100)})
    write(tmp_path / "small/a.parquet", {"x": [2]})
    db.add_table("t", tmp_path / "t", samples=False)
    db.add_table("small", tmp_path / "small", samples=False)
    coordinator, worker = cluster.nodes
    worker.kill()
    coordinator.kill()
    write(tmp_path / "t/b.parquet", {"x": [1000]})
    write(tmp_path / "small/b.parquet", {"x": [1000]})
    coordinator.start()
    try:
        queries = "count(*) FROM t", "sum(x) FROM t JOIN small USING (x)"
        jobs = [db.submit(f"SELECT {query}") for query in queries]
        making = db.submit("CREATE TABLE made AS SELECT sum(x) AS x FROM t WHERE x % 2 = 0")
        eventually(lambda: jobs[0].refresh().message or jobs[0].refresh().state != "running")
    finally:
        worker.start()
        cluster.wait()
    assert [job.result(120)[0].to_pylist() for job in jobs] == [[101], [1002]]
    making.result(120)
    assert db.submit("FROM made").result()[0].to_pylist() == [3450]
