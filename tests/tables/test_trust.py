"""A file whose size and change time are as they were is not taken on trust for good."""

import mmap
import time

import pytest
from msgspec.structs import replace

import foresum
from foresum.model.errors import ChunkError
from foresum.tables.inspection import identify
from foresum.tables.stores import storage
from tests.tables.rig import PLAIN, SOURCE, add, ask, flip, write

SUM = "SELECT sum(x) FROM t"


def damaged_after_a_read(engine, path, between):
    """A write to a mapped page that is dirty already leaves the change time, as a bad disk does."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        data[2000] = data[2000]
        ask(engine, table := add(engine, path), SUM)
        data[2000] ^= 1
        between()
        return ask(engine, table, SUM)


def test_damage_to_a_small_file_with_no_checksums_is_found(engine, tmp_path):
    path = write(tmp_path / "a.parquet", {"x": range(1000)}, **PLAIN)
    with pytest.raises(ChunkError, match="has changed"):
        damaged_after_a_read(
            engine, path, lambda: storage._examine.cache.expire(time.monotonic() + 601)
        )


def test_with_no_inodes_every_read_sees_which_file_it_has(engine, tmp_path, monkeypatch):
    monkeypatch.setattr(storage, "_keeps_inodes", {tmp_path.stat().st_dev: False})
    path = write(tmp_path / "a.parquet", {"x": range(1000)}, **PLAIN)
    with pytest.raises(ChunkError, match="has changed"):
        damaged_after_a_read(engine, path, lambda: None)


def test_damage_in_the_middle_of_a_large_file_with_no_checksums_is_found(engine, tmp_path):
    path = write(tmp_path / "a.parquet", {"x": range(1_200_000), "y": [0] * 1_200_000}, **PLAIN)
    table, known = add(engine, path), identify(str(path), tmp_path)
    flip(path, 4_000_000)
    chunk = replace(table.chunks[0], stamps=(path.stat().st_ctime_ns,), sums=known.sums)
    table = replace(table, chunks=[chunk])
    assert ask(engine, table, "SELECT sum(y) FROM t", ["y"]) == [(0,)]
    with pytest.raises(ChunkError, match="column 1 is damaged"):
        ask(engine, table, SUM)
    with pytest.raises(ChunkError), SOURCE.local(table.layout, chunk, ["x"], verifies=False):
        pass


def test_a_job_fails_by_the_name_of_such_a_file(tmp_path):
    path = write(tmp_path / "a.parquet", {"x": range(4_400_000)}, **PLAIN)  # too many for a lookup
    with (
        path.open("r+b") as file,
        mmap.mmap(file.fileno(), 0) as data,
        foresum.LocalCluster(workers=1, planners=1) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        data[4_000_000] = data[4_000_000]
        db.add_table("t", path, samples=False, pinned=True)
        data[4_000_000] ^= 1
        with pytest.raises(foresum.Error, match=r"a\.parquet"):
            db.submit("SELECT sum(x) FROM t").result()
