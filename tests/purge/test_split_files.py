"""A file was split before a purge, so it is erased though its rows count. They are merged again."""

import uuid

import pytest

import foresum
from tests.purge import test_traces
from tests.purge.test_leftovers import purge
from tests.tables.test_merged_files import put, total

pytestmark = test_traces.pytestmark
out, cluster, db = test_traces.out, test_traces.cluster, test_traces.db


@pytest.fixture
def name():
    return f"t{uuid.uuid4().hex[:8]}"


@pytest.fixture
def change(db, name, tmp_path):
    """It deletes files and makes others, and gives the complaint of a refresh, or the sum."""

    def change(gone="", **new):
        for file in gone:
            (tmp_path / f"{file}.parquet").unlink()
        for file, values in new.items():
            put(tmp_path / f"{file}.parquet", values)
        try:
            db.table(name).refresh()
        except foresum.TableError as error:
            return str(error)
        return total(db, name)

    put(tmp_path / "a.parquet", [10, 100])
    put(tmp_path / "keep.parquet", [1000])
    table = db.add_table(name, tmp_path, samples=False, pinned=True)
    assert change("a", c=[10], d=[100]) == 1110
    purge(db, name)
    yield change

    table.drop()


def test_they_count_once_their_parts_have_gone(change):
    assert "has just the rows of other files" in change(merged=[100, 10])
    assert change("cd") == 1110


def test_they_stay_out_once_a_part_is_purged(db, name, change):
    change(merged=[100, 10])
    change("c")
    purge(db, name)
    assert "merged.parquet has rows that were purged" in change("d")


@pytest.mark.xfail(raises=AssertionError, reason="the parts that are left no longer add up to it")
def test_they_count_if_their_parts_go_one_by_one(change):
    change(merged=[100, 10])
    change("c")
    assert change("d") == 1110
