"""A commit of a lake that changes after it was read moves no rows, and loses none."""

import shutil
from contextlib import suppress

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from foresum.model.errors import TableError
from foresum.tables.lakes.finding import Source
from tests.tables.rig import add, ask


def append(lake, day):
    write_deltalake(lake, pa.table({"day": [day], "x": [10]}), partition_by=["day"], mode="append")
    return max(lake.glob("_delta_log/*.json"))


def test_a_file_keeps_its_partition_whichever_worker_reads_the_log(engine, tmp_path):
    sound = (commit := append(tmp_path, 2)).read_bytes()
    before = add(engine, tmp_path)
    commit.write_bytes(sound.replace(b'{"day":"2"}', b'{"day":"3"}'))
    append(tmp_path, 4)
    with pytest.raises(TableError, match=r"another day.*damaged"):
        add(engine, tmp_path, before)
    commit.write_bytes(sound)
    assert ask(engine, add(engine, tmp_path, before), "SELECT sum(day) FROM t") == [(6,)]


@pytest.mark.parametrize(
    "spoil",
    [lambda text: text.replace(b'"add"', b'"ade"'), lambda text: text.partition(b'{"add"')[0]],
    ids=["a flipped bit", "cut short"],
)
def test_a_commit_that_loses_a_file_is_found(tmp_path, spoil):
    append(lake := tmp_path / "lake", 1)
    sound, source = (commit := append(lake, 2)).read_bytes(), Source(str(lake))
    assert len(source.list(list).files) == 2
    commit.write_bytes(spoil(sound))
    with pytest.raises(TableError, match=r"1\.json has changed since it was read"):
        source.list(list, afresh=True)
    commit.write_bytes(sound)
    assert len(source.list(list).files) == 2
    shutil.rmtree(lake)
    append(lake, 5)
    assert len(source.list(list).files) == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only a worker keeps the hashes")
def test_it_is_found_by_a_worker_that_never_read_it_whole(engine, tmp_path):
    append(tmp_path, 1)
    commit, before = append(tmp_path, 2), add(engine, tmp_path)
    commit.write_bytes(commit.read_bytes().replace(b'"add"', b'"ade"'))
    with suppress(TableError):
        assert len(add(engine, tmp_path, before).chunks) == 2
