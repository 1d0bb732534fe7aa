"""A call on an announced table takes only the files that it names, and vouches for what it says."""

import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.files.announcements import _still_counted
from foresum.model.table import NO_TABLE, Chunk
from foresum.tables.sources.listing import list_files, matches
from tests.repair import rig
from tests.repair.test_announced import announced
from tests.waiting import eventually

cluster, pool = rig.cluster, rig.pool
PATHS = "logs/a.parquet", "logs/ab/c.parquet", "logs/day=1/a.parquet", "logs/day=1/h/b.parquet"
GLOBS = (
    "logs/*.parquet",
    "logs/*",
    "logs/a*",
    "*/*/a.parquet",
    "**/a.parquet",
    "logs/day=?",
    "*.parquet",
)


@pytest.mark.parametrize("glob", GLOBS)
def test_a_glob_names_what_it_would_as_a_source(tmp_path, glob):
    for path in (tmp_path / each for each in PATHS):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    listed = [file.path for file in list_files(f"workers:{glob}", tmp_path)]
    assert [path for path in PATHS if matches(path, glob)] == listed


def test_a_glob_names_a_counted_file_that_a_listing_of_its_parent_would_skip():
    assert matches("_raw/a.parquet", "*") and matches("/x/.y/a.csv", "**/a.csv")
    assert not matches("logs/a.parquet", "")


def test_a_compaction_takes_no_file_of_a_subfolder_and_its_repeat_takes_none(pool):
    table, glob = announced(pool), f"{pool.name}/a*.parquet"
    pool.put([1], "also/b.parquet", x=[10])
    table.announce(f"{pool.name}/also/b.parquet")
    pool.put([1], "merged.parquet", x=[1, 0])
    table.announce(merged := f"{pool.name}/merged.parquet", remove=glob)
    pool.put([2], "a2.parquet", x=[100])
    table.announce(f"{pool.name}/a2.parquet")
    with pytest.raises(foresum.TableError, match=r"merged\.parquet counts already"):
        table.announce(merged, remove=glob)
    assert pool.total() == 111


def test_a_call_that_is_overtaken_removes_only_what_it_had_matched():
    old, other = Chunk(0, "a", "old", 1), Chunk(1, "b", "b", 1)
    table = replace(NO_TABLE, chunks=[other, Chunk(2, "a", "new", 1), Chunk(3, "c", "c", 1)])
    assert _still_counted(table, {"a": old, "b": other}, needs_all=False) == {"b"}
    with pytest.raises(foresum.TableError, match="a has just been removed or replaced"):
        _still_counted(table, {"a": old, "b": other}, needs_all=True)


def test_a_repeat_does_not_vouch_for_a_file_that_has_gone(pool):
    table = announced(pool, copies=1)
    pool.put([1], "b.parquet", x=[10])
    table.announce(b := f"{pool.name}/b.parquet")
    pool.path(1, "b.parquet").unlink()
    with pytest.raises(foresum.TableError, match=r"b\.parquet counts, but could not be given"):
        table.announce(b)


def test_only_a_deletion_after_it_is_watched_again_ends_a_file(pool):
    table = announced(pool)
    for name, x in ("b", 10), ("c", 100):
        pool.put([1], f"{name}.parquet", x=[x])
        table.announce(f"{pool.name}/{name}.parquet")
    pool.path(1, "b.parquet").unlink()
    table.alter(follow="watched")
    pool.path(1, "c.parquet").unlink()
    eventually(lambda: table.refresh().info.chunks < 3)
    assert pool.total() == 11


def test_a_refused_add_names_an_option_of_the_add(pool):
    table = announced(pool)
    pool.put([1], "b.parquet", x=[10])
    table.announce(f"{pool.name}/b.parquet", remove=f"{pool.name}/a.parquet")
    table.drop()
    with pytest.raises(foresum.TableError, match="--accept GLOB to this add") as refusal:
        pool.add(follow="announced")
    assert "refresh" not in str(refusal.value)
    assert pool.add(follow="announced", accept="*").info.chunks == 2
