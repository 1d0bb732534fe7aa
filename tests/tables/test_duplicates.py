"""A file that is moved by a copy and a deletion counts once all along."""

import gzip
import shutil
import uuid
from pathlib import Path

import botocore.session
import numpy as np
import pytest
from msgspec.structs import replace

import foresum
from benchmarks.rig.seaweed import environment, put, seaweed
from foresum.model.errors import TableError
from foresum.model.table import Column, ReaderOptions
from foresum.model.unload import Destination
from foresum.tables import duplicates
from foresum.unload import writing
from tests.tables.rig import PLAIN, add, table_of, write

LARGE = 2_300_000
"""Rows of a file that is counted before it has been read whole, if it comes among others."""


def names(table):
    return sorted(Path(chunk.path).name for chunk in table.chunks)


def test_a_copy_is_left_out_until_either_file_goes(engine, tmp_path):
    before = table_of(engine, tmp_path, "x\n1\n", "x\n2\n")
    (tmp_path / "copy.csv").write_text("x\n1\n")
    (tmp_path / "new.csv").write_text("x\n3\n")
    with pytest.raises(TableError, match=r"copy\.csv has the same bytes as .*`accept_duplicates`"):
        add(engine, tmp_path)
    assert len(add(engine, tmp_path, accept_duplicates=True).chunks) == 4
    assert names(table := add(engine, tmp_path, before)) == ["0.csv", "1.csv", "new.csv"]
    (tmp_path / "0.csv").unlink()
    assert names(add(engine, tmp_path, table)) == ["1.csv", "copy.csv", "new.csv"]


@pytest.mark.parametrize("stems", ["ab", "abc"])
def test_of_new_files_that_are_alike_one_counts(engine, tmp_path, stems):
    before = table_of(engine, tmp_path, "x\n1\n")
    for name in stems:
        (tmp_path / f"{name}.csv").write_text("x\n2\n")
    assert names(add(engine, tmp_path, before)) == ["0.csv", "a.csv"]


@pytest.mark.parametrize(
    ("copies", "others"),
    [
        (["in/a", "done/a", "backup/a"], ["in/b"]),
        (["0", "1", "2", "done/0"], ["b"]),
        (["a", "a (1)", "a (2)"], ["b"]),
        (["a", "a (1)", "a (2)"], []),
        (["a", "a.final"], []),
        (["in/a", "done/a"], []),
        (["export-1432", "export-1433", "export-1501"], ["july"]),
        (["0", "1", "2"], []),
    ],
)
def test_an_add_refuses_copies_however_many(engine, tmp_path, copies, others):
    for stem in *copies, *others:
        write(tmp_path / f"{stem}.parquet", {"x": [stem in copies]})
    with pytest.raises(TableError, match="has the same bytes as"):
        add(engine, tmp_path)


def test_a_file_that_is_overwritten_by_a_copy_no_longer_counts(engine, tmp_path):
    before = table_of(engine, tmp_path, "x\n1\n", "x\n2\n")
    shutil.copy(tmp_path / "1.csv", tmp_path / "0.csv")
    assert names(add(engine, tmp_path, before)) == ["1.csv"]


def test_files_may_take_each_others_places(engine, tmp_path):
    before = table_of(engine, tmp_path, "x\n1\n", "x\n2\n")
    for number in 1, 0:
        (tmp_path / f"{number}.csv").rename(tmp_path / f"{number + 1}.csv")
    assert names(add(engine, tmp_path, before)) == ["1.csv", "2.csv"]


@pytest.mark.parametrize("count", [2, 3])
def test_twins_that_an_earlier_release_added_count_and_may_move(engine, tmp_path, count):
    before = table_of(engine, tmp_path, *["x\n1\n"] * count, accept_duplicates=True)
    assert not duplicates.warnings(before)
    before = replace(before, reader=ReaderOptions())
    assert ("both count" in str(duplicates.warnings(before))) == (count == 2)
    shutil.copy(tmp_path / "0.csv", tmp_path / "moved.csv")
    assert len(before.chunks) == count and names(add(engine, tmp_path, before)) == names(before)
    (tmp_path / "0.csv").unlink()
    assert names(add(engine, tmp_path, before)) == [*names(before)[1:], "moved.csv"]


@pytest.mark.parametrize(
    ("suffix", "full", "empty"),
    [("csv", "x\n1\n", ""), ("csv", "x\n1\n", "x\n"), ("json", '{"x":1}', "[]")],
)
def test_files_with_no_rows_may_be_alike(engine, tmp_path, suffix, full, empty):
    before = table_of(engine, tmp_path, full, empty, empty, suffix=suffix)
    (tmp_path / f"new.{suffix}").write_text(empty)
    assert len(add(engine, tmp_path, before).chunks) == 4


def test_only_the_same_partition_makes_a_duplicate(engine, tmp_path):
    before = add(engine, write(tmp_path / "day=1/a.parquet", {"x": [1]}).parent.parent)
    write(tmp_path / "day=2/b.parquet", {"x": [1]})
    write(tmp_path / "done/day=1/c.parquet", {"x": [1]})
    assert names(add(engine, tmp_path, before)) == ["a.parquet", "b.parquet"]


def test_a_table_that_is_one_pair_is_refused_until_either_goes(db, tmp_path):
    for folder in "in", "done":
        path = write(tmp_path / folder / "a.parquet", {"x": [1]})
    with pytest.raises(TableError, match=r"in/a\.parquet has the same bytes as .*`accept_dupl"):
        db.add_table("pair", tmp_path, samples=False)
    meant = db.add_table("meant", tmp_path, samples=False, accept_duplicates=True)
    assert (meant.info.rows, meant.info.warnings) == (2, ())
    meant.drop()
    path.unlink()
    table = db.add_table("pair", tmp_path, samples=False)
    assert (table.info.rows, table.info.warnings) == (1, ())
    table.drop()


@pytest.mark.parametrize("keys", [(), ("k",)])
def test_parts_that_copy_wrote_with_the_same_rows_all_count(engine, tmp_path, keys):
    columns = [Column("k", "INTEGER"), Column("x", "INTEGER")]
    destination = Destination(str(tmp_path / "out"), keys)
    (tmp_path / "t").mkdir()
    for task in "ab":
        (scratch := tmp_path / task).mkdir()
        write_part = writing._write_partitions if keys else writing._write_whole
        (file,) = write_part(engine, "SELECT 1, 2", {}, columns, destination, scratch)
        file.rename(tmp_path / f"t/{task}.parquet")
    assert names(add(engine, tmp_path / "t")) == ["a.parquet", "b.parquet"]


def test_a_log_that_is_being_compressed_counts_once(db, tmp_path):
    (tmp_path / "a.csv").write_text("x\n1\n")
    table = db.add_table("packed", tmp_path, samples=False)
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(b"x\n1\n"))
    for take in table.refresh, lambda: db.add_table("both", tmp_path):
        with pytest.raises(TableError, match=r"a\.csv\.gz has the same bytes as"):
            take()
    (tmp_path / "a.csv").unlink()
    assert table.refresh().info.rows == 1
    table.drop()


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    if not shutil.which("weed"):
        pytest.skip("SeaweedFS is not installed")
    with seaweed(tmp_path_factory.mktemp("s3")) as (port, store), pytest.MonkeyPatch.context() as p:
        for name, value in environment(port).items():
            p.setenv(name, value)
        with foresum.LocalCluster(workers=2) as cluster, foresum.connect(cluster.url) as db:
            yield db, store, [n.folder / "chunks" for n in cluster.nodes if n.role == "worker"]


@pytest.mark.parametrize("rows", [100, LARGE])
@pytest.mark.parametrize("place", ["shared", "workers", "s3"])
def test_a_moved_file_counts_once_wherever_it_lies(pool, tmp_path, place, rows):
    (db, store, disks), name = pool, f"t{uuid.uuid4().hex}"
    sources = {"shared": tmp_path / name, "workers": f"workers:{name}", "s3": f"s3://logs/{name}"}

    def local(path):
        return (disks[path.startswith("done")] if place == "workers" else tmp_path) / name / path

    def save(path, first):
        draft = write(tmp_path / "draft", {"x": np.arange(first, first + rows)}, **PLAIN)
        if place != "s3":
            local(path).parent.mkdir(parents=True, exist_ok=True)
            draft.rename(local(path))
        elif path.startswith("done"):  # in one part, so that it has another ETag
            client = botocore.session.get_session().create_client("s3")
            client.put_object(Bucket="logs", Key=f"{name}/{path}", Body=draft.read_bytes())
        else:
            put(store, f"s3://logs/{name}/{path}", draft.read_bytes())

    def count(**options):
        return db.submit(f"SELECT count(*) FROM {name}").result(**options)[0][0].as_py()

    for number in range(4):
        save(f"in/{number}.parquet", number)
    table = db.add_table(name, sources[place], rollups=False)
    save("done/3.parquet", 3)
    with pytest.raises(TableError, match=r"done/3\.parquet has the same bytes as .*in/3\.parquet"):
        table.refresh()
    with pytest.warns(UserWarning, match="accept_duplicates"):
        assert count(allow_stale=True) == 4 * rows
    with pytest.raises(TableError, match="has the same bytes as"):
        db.add_table("again", sources[place])
    if place == "s3":
        store.delete_file(f"logs/{name}/in/3.parquet")
    else:
        local("in/3.parquet").unlink()
    table.refresh()
    assert count() == 4 * rows
    table.drop()
