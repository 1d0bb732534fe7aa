"""A file whose size and change time are as they were is not taken on trust for good."""

import mmap
import time

import pytest
from msgspec.structs import replace

from foresum.model.errors import ChunkError
from foresum.tables.stores import storage
from tests.tables.rig import PLAIN, add, ask, flip, write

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


@pytest.mark.xfail(strict=True, reason="only reading every byte at every scan would find it")
def test_damage_in_the_middle_of_a_large_file_with_no_checksums_is_found(engine, tmp_path):
    table = add(engine, path := write(tmp_path / "a.parquet", {"x": range(1_200_000)}, **PLAIN))
    flip(path, 4_000_000)
    table = replace(table, chunks=[replace(table.chunks[0], stamps=(path.stat().st_ctime_ns,))])
    with pytest.raises(ChunkError):
        ask(engine, table, SUM)
