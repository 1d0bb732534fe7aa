"""A file whose size and change time are as they were is not taken on trust, by any job or build."""

import mmap
import os
import shutil
import struct
import uuid
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.files.reconcile import LIGHT_BYTES
from foresum.coordinator.files.scrubbing import _unnumbered
from foresum.model.config import Limits
from foresum.model.errors import ChunkError, JobStopped
from foresum.model.table import NO_TABLE, Chunk
from foresum.tables import ON_WORKERS, Inspect, Listed
from foresum.tables.stores import storage
from tests.tables.rig import PLAIN, SOURCE, add, ask, rot, write
from tests.tables.test_freshness import answer
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")
SUM = "SELECT sum(x) FROM t"
ROWS = 4_400_000


@pytest.fixture(scope="module")
def db():
    with (
        foresum.LocalCluster(workers=2, planners=1, limits=Limits(lookup_mb=2)) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        yield db


@pytest.fixture
def name():
    return f"t{uuid.uuid4().hex}"


def numbers(path, first=0, rows=ROWS):
    return write(path, {"x": np.arange(first, first + rows)}, **PLAIN)


def rot_value(path, value):
    """Adds 2**32 to it."""
    rot(path, path.read_bytes().index(struct.pack("<2q", value, value + 1)) + 4)


def total(db, sql):
    return db.submit(sql, reuse=False).result()[0][0].as_py()


def test_damage_to_a_small_file_is_found_by_the_next_read(engine, in_memory):
    table = add(engine, path := numbers(in_memory / "a.parquet", rows=1000))
    assert ask(engine, table, SUM) == [(499_500,)]
    rot_value(path, 500)
    with pytest.raises(ChunkError, match="damaged"):
        ask(engine, table, SUM)


def test_damage_to_one_column_of_a_large_file_spares_the_others(engine, in_memory):
    path = write(in_memory / "a.parquet", {"x": range(1_200_000), "y": [0] * 1_200_000}, **PLAIN)
    table = add(engine, path)
    rot_value(path, 500_000)
    assert ask(engine, table, "SELECT sum(y) FROM t", ["y"]) == [(0,)]
    with pytest.raises(ChunkError, match="damaged"):
        ask(engine, table, SUM)
    with pytest.raises(ChunkError), SOURCE.local(table.layout, table.chunks[0], ["x"]):
        pass


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(x) FROM {0}",
        "SELECT sum(x), min(x::TEXT) FROM {0}",
        "SELECT count(DISTINCT x) FROM {0}",
        "SELECT count(*) FROM "
        "(SELECT lag(x) OVER (PARTITION BY x % 99 ORDER BY x) y FROM {0}) WHERE y > 9",
    ],
    ids=["kernel", "DuckDB", "listed", "fragments"],
)
def test_a_job_fails_by_the_name_of_a_file_that_it_has_read_before(db, name, in_memory, sql):
    table = db.add_table(name, path := numbers(in_memory / "a.parquet"), samples=False)
    job = db.submit(sql.format(name), reuse=False)
    assert bool(job.wait_exact().manifest.fragments) == ("OVER" in sql)
    rot_value(path, 500_000)
    with pytest.raises(JobStopped, match=r"a\.parquet: it is damaged"):
        total(db, sql.format(name))
    with pytest.raises(foresum.Error, match=r"a\.parquet: it is damaged"):
        job.verify()
    table.drop()


def test_a_heavy_adds_bytes_are_fixed_before_it_counts(db, name, in_memory):
    paths = [numbers(in_memory / f"{n}.parquet", n * ROWS) for n in range(2)]
    assert sum(path.stat().st_size for path in paths) > LIGHT_BYTES
    table = db.add_table(name, in_memory)
    rot_value(paths[1], ROWS + 500_000)
    sql = f"SELECT sum(x) FROM {name}"
    for _ in range(2):  # before its build has ended, and after
        try:
            assert total(db, sql) == ROWS * (2 * ROWS - 1)
        except JobStopped as error:
            assert "1.parquet" in str(error)
        try:
            table.wait()
        except foresum.TableError as error:
            assert "1.parquet" in str(error)
    table.drop()


def test_a_damaged_copy_is_passed_over_by_lookups_builds_and_scans(in_memory):
    with (
        foresum.LocalCluster(in_memory, workers=2, planners=1) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        disks = [node.folder / "chunks" for node in cluster.nodes if node.machine]
        for table, rows in ("large", ROWS // 2), ("small", 1000):
            for n in range(2):
                numbers(disks[0] / f"{table}/{n}.parquet", n * rows, rows)
            shutil.copytree(disks[0] / table, disks[1] / table)
            db.add_table(table, f"{ON_WORKERS}{table}", samples=False)
            for n, disk in enumerate(disks):
                rot_value(disk / f"{table}/{n}.parquet", n * rows + 500)
        assert total(db, "SELECT sum(x) FROM large") == ROWS * (ROWS - 1) // 2
        assert total(db, "SELECT sum(small.x) FROM large JOIN small USING (x)") == 1_999_000
        db.table("large").alter(samples=True).wait()
        assert total(db, "SELECT max(x) FROM large") == ROWS - 1


def swap(*paths):
    for path, other in zip(paths, [path.read_bytes() for path in paths[::-1]], strict=True):
        before = path.stat().st_ctime_ns
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            assert data[:] != other  # once it has been read, a page is written with no fault
            data[:] = other
        assert path.stat().st_ctime_ns == before


def test_with_no_inodes_a_rollups_read_sees_which_files_there_are(engine, in_memory, monkeypatch):
    monkeypatch.setattr(storage, "_keeps_inodes", {in_memory.stat().st_dev: False})
    paths = [numbers(in_memory / f"{n}.parquet", n, 1000) for n in (1, 2)]
    SOURCE.require_unchanged((table := add(engine, in_memory)).chunks)
    swap(*paths)
    with pytest.raises(ChunkError, match="has changed"):
        SOURCE.require_unchanged(table.chunks)
    with pytest.raises(ChunkError, match="has changed"):
        ask(engine, table, SUM)


def test_only_files_that_nothing_tells_apart_are_twins():
    chunks = [Chunk(id, f"/{id}", "", 9, stamps=(stamp,)) for id, stamp in enumerate([1, 1, 2, 1])]
    chunks[3] = replace(chunks[3], inodes=(7,))
    unnumbered, twins = _unnumbered(replace(NO_TABLE, chunks=chunks))
    assert (list(unnumbered), twins) == ([0, 1, 2], chunks[:2])


def test_with_no_inodes_a_swap_makes_answers_stale_that_read_no_file(in_memory, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "unnumbered"), os.pathsep)
    paths = [numbers(in_memory / f"day={n}/a.parquet", n, 1000) for n in (1, 2)]
    sql = "SELECT count(*) FROM t WHERE x > 1000 AND day = 1"
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        table = db.add_table("t", in_memory, samples=False)
        assert answer(db, sql) == (0, "")
        swap(*paths)
        eventually(lambda: "day=2/a.parquet is damaged, or is another" in answer(db, sql)[1])
        for path in paths:
            path.touch()
        table.refresh()
        eventually(lambda: answer(db, sql) == (1, ""))


def test_an_add_is_given_time_for_the_bytes_that_it_reads():
    order, files = Inspect([], may_put_off=True), ["/a.parquet", "s3://b/a.parquet"]
    assert [order.timed([Listed(path, 10**10, 0)]).reads for path in files] == [10**10, 0]
