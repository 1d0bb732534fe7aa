import gzip
import os
from pathlib import Path

import pytest

from foresum.model.errors import TableError
from foresum.tables import list_files, settle
from tests.tables.rig import add, contents, write

FILES = [
    "a.parquet",
    "b.csv",
    "_SUCCESS",
    "README",
    "2024/queries.sql",
    ".a.parquet.crc",
    "2024/c.parquet",
    "2024/deep/d.parquet",
    "_temporary/0/e.parquet",
    "_day=1/f.parquet",
]


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("", "cdfab"),
        ("a.parquet", "a"),
        ("*.parquet", "a"),
        ("**/*.parquet", "cdfa"),
        ("20??", "cd"),
        ("*/[cd].parquet", "c"),
        ("_temporary", "e"),
        ("_t*/*/*", "e"),
        ("absent/*", ""),
    ],
)
def test_a_source_names_these_files(tmp_path, source, expected):
    for name in FILES:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    shared = list_files(settle(f"{tmp_path}/{source}"), Path("/elsewhere"))
    own = list_files(settle(f"workers:{source}"), tmp_path)
    assert "".join(Path(file.path).stem for file in shared) == expected
    assert [str(tmp_path / file.path) for file in own] == [file.path for file in shared]


def test_a_relative_path_is_recorded_absolute(engine, tmp_path, monkeypatch):
    path = write(tmp_path / "logs/a.parquet", {"x": [1]})
    monkeypatch.chdir(tmp_path)
    assert add(engine, "logs").chunks[0].path == str(path)


def test_wildcards_and_quotes_in_a_name_are_only_text(engine, tmp_path):
    write(tmp_path / "it's [1]/g[1].parquet", {"x": [1]})
    write(tmp_path / "it's [1]/g1.parquet", {"x": [2]})
    assert contents(engine, add(engine, tmp_path / "it's [1]")) == [(2,), (1,)]


@pytest.mark.parametrize("source", ["workers:/etc", "workers:../x", "http://host/x", ""])
def test_a_source_that_is_not_one_is_refused(source):
    with pytest.raises(TableError):
        settle(source)


@pytest.mark.parametrize(
    ("other", "message"),
    [("rows.txt", "rows.txt is not named as"), ("b.csv", "b.csv.* differ in format")],
)
def test_a_stray_file_is_never_skipped(engine, tmp_path, other, message):
    write(tmp_path / "a.parquet", {"x": [1]})
    (tmp_path / other).write_text("x\n2\n")
    with pytest.raises(TableError, match=message):
        add(engine, tmp_path)


def test_parquet_may_be_named_after_its_codec_or_lie_in_a_folder_named_as_a_note(engine, tmp_path):
    write(tmp_path / "a.parquet.gzip", {"x": [1]})
    write(tmp_path / "site=pypi.py/b.parquet.snappy", {"x": [2]})
    assert [row[0] for row in contents(engine, add(engine, tmp_path))] == [1, 2]


def test_a_broken_link_is_never_skipped(engine, tmp_path):
    write(tmp_path / "a.parquet", {"x": [1]})
    (tmp_path / "b.parquet").symlink_to("nowhere")
    with pytest.raises(TableError, match=r"b\.parquet"):
        add(engine, tmp_path)


def test_a_link_to_a_listed_folder_is_not_counted_twice(engine, tmp_path):
    write(tmp_path / "2024/a.parquet", {"x": [1]})
    (tmp_path / "latest").symlink_to("2024")
    with pytest.raises(TableError, match="count twice"):
        add(engine, tmp_path)
    assert contents(engine, add(engine, tmp_path / "latest")) == [(1,)]


@pytest.mark.parametrize(
    "source", ["", "data", "data/day=1", "data/day=1/a.parquet", "*/*/*.parquet"]
)
@pytest.mark.parametrize(
    ("mark", "name"),
    [
        ("_delta_log/0.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("_spark_metadata/0", "Spark streaming"),
        ("metadata/v3.metadata.json", "Iceberg"),
        ("metadata/00001-6f1c.gz.metadata.json", "Iceberg"),
        ("snapshot/snapshot-1", "Paimon"),
    ],
)
def test_no_path_inside_a_table_with_a_log_is_read(tmp_path, mark, name, source):
    write(tmp_path / "sales/data/day=1/a.parquet", {"x": [1]})
    write(tmp_path / "sales" / mark, {"x": [1]})
    (tmp_path / "link").symlink_to("sales/data")
    for spelling in (f"{tmp_path}/sales/{source}", f"workers:sales/{source}", "workers:link"):
        with pytest.raises(TableError, match=name):
            list_files(settle(spelling), tmp_path)


@pytest.mark.parametrize(
    "folder",
    ["base_0000009_v0000021", "delta_0000003_0000003_0000", "delete_delta_0000004_0000004"],
)
def test_no_path_inside_a_transactional_hive_table_is_read(engine, tmp_path, folder):
    path = write(tmp_path / "day=1" / folder / "000000_0", {"x": [1]})
    for source in (tmp_path, path.parent, path):
        with pytest.raises(TableError, match="Hive"):
            add(engine, source)


def test_folders_that_only_resemble_a_table_format_are_read(engine, tmp_path):
    write(tmp_path / "other/_delta_log/0.parquet", {"x": [0]})
    write(tmp_path / "metadata/sites.metadata.json", {"x": [0]})
    write(tmp_path / "logs/base_20240101/a.parquet", {"x": [1]})
    write(tmp_path / "logs/snapshot/a.parquet", {"x": [2]})
    assert contents(engine, add(engine, tmp_path / "logs")) == [(1,), (2,)]


def test_files_whose_names_tell_no_format_need_it_stated(engine, tmp_path):
    (tmp_path / "feed-1").write_text('{"x": 1}\n')
    with pytest.raises(TableError, match=r"feed-1: it has no extension.*`format`"):
        add(engine, tmp_path)
    (tmp_path / "feed-2.gz").write_bytes(gzip.compress(b'{"x": 2}\n'))
    first = add(engine, tmp_path, format="jsonl")
    (tmp_path / "feed-3.txt").write_text('{"x": 3}\n')
    assert contents(engine, add(engine, tmp_path, first)) == [(1,), (2,), (3,)]


def test_a_pipe_is_refused_and_not_waited_on(engine, tmp_path):
    os.mkfifo(tmp_path / "a.csv")
    with pytest.raises(TableError, match="not an ordinary file"):
        add(engine, tmp_path)


def test_a_source_with_no_files_is_refused(engine, tmp_path):
    with pytest.raises(TableError, match="no files"):
        add(engine, tmp_path / "absent")
