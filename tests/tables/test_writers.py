"""Folders as other systems write them, and new files that would change what a column means."""

import gzip
import json

import pyarrow as pa
import pytest

import foresum
from foresum.model.errors import TableError
from foresum.tables.parquet import maps
from tests.tables.rig import add, ask, summary, table_of, types, write
from tests.tables.test_logs import bucket  # noqa: F401 (a fixture)
from tests.waiting import eventually

SUM = "SELECT sum(v) FROM t"


@pytest.fixture(params=["disk", "s3"])
def source(request, tmp_path):
    """Names the folder `t` in `tmp_path`."""
    if request.param == "disk":
        return f"{tmp_path}/t"
    request.getfixturevalue("bucket")
    return "s3://logs/t"


def begin_job(folder, job, value, attempt=0):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"_started_{job}").touch()
    return write(folder / f"part-00000-tid-{job}-ab-{attempt}-c000.parquet", {"v": [value]}).name


def commit_job(folder, job, added, removed=()):
    (folder / f"_committed_{job}").write_text(json.dumps({"added": added, "removed": removed}))


@pytest.mark.parametrize("glob", ["", "/day=1/part-*.parquet"])
def test_only_the_files_that_databricks_has_committed_count(engine, tmp_path, source, glob):
    def total():
        return ask(engine, add(engine, source + glob), SUM)[0][0]

    folder = tmp_path / "t/day=1"
    commit_job(folder, 1, [first := begin_job(folder, 1, 1)])
    begin_job(folder, 1, 1, attempt=1)
    second = begin_job(folder, 2, 10)
    assert total() == 1
    commit_job(folder, 2, [second], [first])
    assert total() == 10
    begin_job(folder, 3, 100)
    (folder / "_started_3").unlink()  # as when its markers have been vacuumed
    assert total() == 110
    (folder / "_committed_2").write_text('{"added": [')
    with pytest.raises(TableError, match="_committed_2"):
        total()


def test_a_table_follows_the_commits_of_databricks(shared_cluster, tmp_path):
    commit_job(tmp_path, 1, [first := begin_job(tmp_path, 1, 1)])
    with foresum.connect(shared_cluster.url) as db:

        def total():
            return db.submit("SELECT sum(v) FROM databricks").result(50)[0][0].as_py()

        table = db.add_table("databricks", tmp_path, samples=False)
        second = begin_job(tmp_path, 2, 10)
        write(tmp_path / "plain.parquet", {"v": [100]})
        eventually(lambda: total() != 1)
        assert total() == 101
        commit_job(tmp_path, 2, [second], [first])
        eventually(lambda: total() != 101)
        assert total() == 110
        table.drop()


@pytest.mark.parametrize(
    "other",
    [
        "processing-failed/2024/b.json",
        "+tmp/b.json",
        "beam-temp-a-1f/b.json",
        "manifest-files.json",
    ],
)
def test_a_writers_side_files_count_only_if_they_are_named(engine, tmp_path, source, other):
    for name, value in ("2024/a.json", 1), (other, 10):
        (path := tmp_path / "t" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps({"v": value}))
    for glob, total in ("", 1), ("/**/*.json", 1), (f"/{other.partition('/')[0]}", 10):
        assert ask(engine, add(engine, source + glob), SUM) == [(total,)]


@pytest.mark.parametrize("prefix", ["errors", "failed/type=processing-failed"])
def test_error_records_under_a_custom_prefix_count_only_if_asked_for(engine, tmp_path, prefix):
    failure = {"attemptsMade": 4, "errorCode": "Lambda.FunctionError", "rawData": "e30="}
    for name, row in ("2024", {"v": 1}), (prefix, failure), ("processing-failed", failure):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "a.json").write_text(json.dumps(row))
    with pytest.raises(TableError, match="Firehose's error records"):
        add(engine, tmp_path)
    for table in (
        add(engine, tmp_path / "processing-failed"),
        add(engine, tmp_path / prefix, types={"rawData": "VARCHAR"}),
    ):
        assert ask(engine, table, "SELECT sum(attemptsMade) FROM t") == [(4,)]


@pytest.mark.parametrize("stem", ["bids+0+7", "bids_3_0000000007"])
def test_kafka_connects_keys_and_headers_count_only_if_named(engine, tmp_path, source, stem):
    for part, value in ("", 1), (".keys", 10), (".headers", 100):
        write(tmp_path / f"t/partition=0/{stem}{part}.snappy.parquet", {"v": [value]})
    for glob, total in ("", 1), ("/*/bids*", 1), ("/**/*.parquet", 1), ("/*/*.keys.*", 10):
        assert ask(engine, add(engine, source + glob), SUM) == [(total,)]


def test_keys_beside_a_file_of_another_name_are_refused(engine, tmp_path):
    write(tmp_path / "a.parquet", {"id": [1], "v": [1]})
    write(tmp_path / "b.keys.parquet", {"id": [2]})
    assert ask(engine, add(engine, tmp_path), SUM) == [(1,)]
    write(tmp_path / "a.keys.parquet", {"id": [1]})
    with pytest.raises(TableError, match=r"a\.keys\.parquet seems to hold the keys"):
        add(engine, tmp_path)


def test_a_file_that_shares_no_column_is_refused_until_a_type_is_stated(engine, tmp_path):
    for name, row in ("a", {"u": 0, "v": 1}), ("b", {"v": 2}), ("c", {"u": 3}):
        (tmp_path / f"{name}.json").write_text(json.dumps(row))
    table = add(engine, tmp_path)
    (tmp_path / "0.json").write_text('{"exported": 3}')
    assert len(add(engine, tmp_path, table).chunks) == 3
    with pytest.raises(TableError, match=r"0\.json shares no column .* type of exported"):
        add(engine, tmp_path, types={"v": "BIGINT"})
    assert len(add(engine, tmp_path, types={"exported": "BIGINT"}).chunks) == 4
    for name in "0a":  # the second had joined the other two
        (tmp_path / f"{name}.json").unlink()
    assert len(add(engine, tmp_path, table).chunks) == 2


def test_gzip_is_read_under_a_name_that_does_not_say_so(engine, tmp_path):
    (tmp_path / "logs-1-2024-03-01-7c1e").write_bytes(gzip.compress(b'{"v": 1}{"v": 2}'))
    assert ask(engine, add(engine, tmp_path, format="jsonl"), SUM) == [(3,)]


def test_a_warning_blames_the_number_whose_point_is_in_doubt(engine, tmp_path):
    table = table_of(engine, tmp_path, "v;spend\n3;80,25\n1.200;3.400,75\n7;12,50\n")
    assert "'1.200'" in dict(table.layout.notes)["v"]


def partitioned(engine, folder, *values, previous=None):
    for value in values:
        write(folder / f"k={value}/a.parquet", {"v": [1]})
    return add(engine, folder, previous)


def keys(engine, table):
    return [key for (key,) in ask(engine, table, "SELECT k FROM t ORDER BY k")]


@pytest.mark.parametrize("null", ["__DEFAULT_PARTITION__", "null", "None", "nan", "%5CN", ""])
def test_the_folder_of_nulls_leaves_numbers_as_numbers(engine, tmp_path, null):
    before = partitioned(engine, tmp_path, 9, 10)
    for previous in None, before:
        table = partitioned(engine, tmp_path, null, previous=previous)
        assert keys(engine, table) == [9, 10, None]
        assert sorted(summary(table, "nulls", "k")) == [0, 0, 1]


def test_among_words_only_a_writers_own_name_is_null(engine, tmp_path):
    table = partitioned(engine, tmp_path, "NA", "None", "US", "__DEFAULT_PARTITION__")
    assert keys(engine, table) == ["NA", "None", "US", None]


@pytest.mark.parametrize(
    ("first", "later", "values"),
    [
        (["11", "12"], ["01"], [1, 11, 12]),
        (["09", "10"], [], [9, 10]),
        (["1000"], ["0999"], [999, 1000]),
        (["08", "09"], ["10"], ["08", "09", "10"]),
        (["02134", "90210"], [], ["02134", "90210"]),
        (["01", "1"], [], ["01", "1"]),
        (["9"], ["unknown", "10"], [9, 10]),
    ],
)
def test_a_folders_column_keeps_its_type(engine, tmp_path, first, later, values):
    table = partitioned(engine, tmp_path, *later, previous=partitioned(engine, tmp_path, *first))
    assert keys(engine, table) == values


def test_padded_numbers_stay_numbers_when_the_others_go(engine, tmp_path):
    table = partitioned(engine, tmp_path, "01", "12")
    (tmp_path / "k=12/a.parquet").unlink()
    assert keys(engine, add(engine, tmp_path, table)) == [1]


@pytest.mark.parametrize(
    ("suffix", "good", "bad"),
    [
        ("csv", "k,x\n1,9\n", "k,x\n2,-\n3,7\n"),
        ("csv", "k,x\n1,2024-01-02\n", "k,x\n2,5\n"),
        ("csv", "k,x\n1,true\n", "k,x\n2,maybe\n"),
        ("jsonl", '{"x": 9}', '{"x": "100"}'),
        ("jsonl", '{"x": {"a": [9]}}', '{"x": {"a": ["-"]}}'),
        ("jsonl", '{"x": {"a": 9}}', '{"x": 5}'),
    ],
)
def test_a_refresh_never_turns_a_column_into_text(engine, tmp_path, suffix, good, bad):
    before = table_of(engine, tmp_path, good, suffix=suffix)
    for name, text in ("bad", bad), ("good", good + "\n"):
        (tmp_path / f"{name}.{suffix}").write_text(text)
    table = add(engine, tmp_path, before)
    assert types(table) == types(before)
    assert [chunk.path for chunk in table.chunks[1:]] == [f"{tmp_path}/good.{suffix}"]


def test_a_refresh_names_the_only_file_if_it_is_rewritten_with_a_dash(shared_cluster, tmp_path):
    (path := tmp_path / "a.csv").write_text("k,x\n1,9\n")
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("dashed", path, samples=False, pinned=True)
        path.write_text("k,x\n1,9\n2,-\n")
        with pytest.raises(TableError, match=r"x is VARCHAR in .*a\.csv.*into text.*`nulls`"):
            table.refresh()
        path.write_text("k,x\n1,9\n2,many\n")
        with pytest.raises(TableError, match=r"a\.csv.*never turns BIGINT into text"):
            table.refresh()
        table.drop()


def test_a_column_keeps_its_type_when_its_last_value_goes(engine, tmp_path):
    table = table_of(engine, tmp_path, "k,x\n1,9\n", "k,x\n2,NA\n")
    (tmp_path / "0.csv").unlink()
    assert ask(engine, add(engine, tmp_path, table), "SELECT k, x + 1 FROM t") == [(2, None)]


@pytest.mark.parametrize("is_large", [False, True])
def test_a_repeated_key_has_its_last_value(engine, tmp_path, source, monkeypatch, is_large):
    monkeypatch.setattr(maps, "MOST_VALUES", 0 if is_large else 100)
    kind = pa.map_(pa.string(), pa.int64())
    twice = pa.array([[("a", 1), ("b", 2), ("a", 10)], [("a", 100)], None, []], kind)
    nested = pa.StructArray.from_arrays([pa.ListArray.from_arrays(range(5), twice)], ["all"])
    once = pa.array([[("a", 1)]] * 4, kind)
    write(tmp_path / "t/a.parquet", {"m": twice, "n": nested, "once": once})
    table = add(engine, source)
    sql = "SELECT sum(m['a']), sum(n.all[1]['a']), sum(cardinality(m)), count(m) FROM t"
    assert ask(engine, table, sql) == [(110, 110, 3, 3)]
    assert bool(table.layout.shapes[0].quirks_of("once")) == is_large
