"""Footers, checksums, pins and logs that say an answer would be wrong are acted on."""

import mmap
import os
import struct
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.synopses import upkeep
from foresum.coordinator.synopses.build_workers import Troubles
from foresum.model.errors import ChunkError, JobStopped, TableError, Unavailable
from foresum.model.synopses.synopsis import Synopsis
from foresum.synopses import witness
from foresum.synopses.reading import read_chunk
from foresum.synopses.samples.calls import Reading
from foresum.tables.parquet import proving
from foresum.tables.parquet.unproved import as_proved
from tests.tables.rig import PLAIN, SOURCE, add, ask, summary, write
from tests.tables.test_freshness import answer
from tests.tables.test_lakes import catalog_in, commit_file, hinted, iceberg, rows
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")


def falsify(path, true, false):
    data = path.read_bytes()
    start = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    assert true in data[start:]
    path.write_bytes(data[:start] + data[start:].replace(true, false))


@pytest.mark.parametrize(
    ("values", "true", "false", "above"),
    [
        (np.arange(5000), struct.pack("<q", 4999), struct.pack("<q", 10), "10"),
        (np.arange(5000.0), struct.pack("<d", 4999), struct.pack("<d", 10), "10"),
        (np.arange(5000).astype("M8[us]"), struct.pack("<q", 4999), bytes(8), "make_timestamp(10)"),
        ([f"{n:04}" for n in range(5000)], b"4999", b"0010", "'0010'"),
    ],
)
def test_a_small_files_range_is_held_to_its_rows(engine, tmp_path, values, true, false, above):
    path = write(tmp_path / "a.parquet", {"x": values})
    assert summary(add(engine, path), "max", "x") != [None]
    falsify(path, true, false)
    table = add(engine, path)
    assert summary(table, "max", "x") == [None]
    assert ask(engine, table, f"SELECT count(*) FROM t WHERE x > {above}") == [(4989,)]


def test_a_column_of_one_value_that_is_called_all_null_is_refused(engine, tmp_path):
    null_count = b"\x16%c\x28\x08"
    falsify(write(tmp_path / "a.parquet", {"x": [7] * 20}), null_count % 0, null_count % 40)
    with pytest.raises(TableError, match="x is all null, yet has values"):
        add(engine, tmp_path)


def test_a_large_files_range_is_dropped_once_its_samples_disprove_it(db, tmp_path):
    write(tmp_path / "b.parquet", {"x": [0]})
    path = write(tmp_path / "a.parquet", {"x": np.arange(1_200_000)}, row_group_size=2**21, **PLAIN)
    falsify(path, struct.pack("<q", 1_199_999), struct.pack("<q", 1000))
    table = db.add_table("disproved", tmp_path, rollups=False).wait()
    for _ in range(2):
        assert answer(db, "SELECT count(*) FROM disproved WHERE x > 5000") == (1_194_999, "")
        assert table.wait().info.chunks == 2
    table.drop()


@pytest.mark.parametrize("beside", [{}, {"nested": [{"y": 1}]}], ids=["decoded", "streamed"])
def test_so_is_the_range_of_one_row_group(db, tmp_path, beside):
    columns = {"x": np.arange(1_200_000)} | {k: v * 1_200_000 for k, v in beside.items()}
    path = write(tmp_path / "a.parquet", columns, row_group_size=90_000, **PLAIN)
    falsify(path, struct.pack("<q", 179_999), struct.pack("<q", 90_001))
    table = db.add_table("one_group", tmp_path, rollups=False).wait()
    assert answer(db, "SELECT count(*) FROM one_group WHERE x > 100000") == (1_099_999, "")
    table.drop()


@pytest.mark.parametrize("small_rows", [0, 5000], ids=["singly", "together"])
@pytest.mark.parametrize("is_false", [False, True])
@pytest.mark.parametrize("is_coded", [False, True])
@pytest.mark.parametrize(
    ("kind", "true", "false"),
    [
        *(
            (k, struct.pack("<q", 1999), struct.pack("<q", 1001))
            for k in ("int64", "timestamp[ms]")
        ),
        ("date32", struct.pack("<i", 1999), struct.pack("<i", 1001)),
        ("double", struct.pack("<d", 1999), struct.pack("<d", 1001)),
        ("string", b"1999", b"1001"),
        ("int64", b"\x16\x0e\x28\x08", b"\x16\x00\x28\x08"),  # 7 nulls, and none
    ],
)
def test_a_build_disproves_only_a_false_row_group(
    engine, tmp_path, monkeypatch, kind, true, false, is_coded, is_false, small_rows
):
    monkeypatch.setattr(witness, "SMALL_ROWS", small_rows)
    monkeypatch.setattr(proving, "is_proved", lambda *_: False)
    monkeypatch.setattr(proving, "places_of_times", lambda _: [])  # as for an object
    numbers = [None if 1500 <= n < 1507 else n for n in range(3000)]
    values = pa.array(numbers, "int32" if kind == "date32" else "int64").cast(kind)
    options = {"row_group_size": 1000, "use_dictionary": is_coded}
    path = write(tmp_path / "a.parquet", {"x": values}, **options)
    falsify(path, true, false if is_false else true)
    table, reading = add(engine, path), Reading(summarise=True)
    found, _ = read_chunk(engine, SOURCE, table.layout, table.chunks[0], reading, tmp_path / "kept")
    assert (proving.corrected(table, found.summary) is not None) == is_false


def test_a_large_files_false_range_is_not_believed_before_it_has_samples(engine, tmp_path):
    path = write(tmp_path / "a.parquet", {"x": np.arange(1_200_000)}, row_group_size=2**21, **PLAIN)
    falsify(path, struct.pack("<q", 1_199_999), struct.pack("<q", 1000))
    table, _ = as_proved(add(engine, path), None)
    assert ask(engine, table, "SELECT count(*) FROM t WHERE x > 5000") == [(1_194_999,)]


@pytest.mark.parametrize("is_false", [False, True])
def test_a_large_files_times_are_proved_as_it_is_added(engine, tmp_path, monkeypatch, is_false):
    monkeypatch.setattr(proving, "is_proved", lambda *_: False)
    times = pa.array([10**15, 10**15 + 7, 2 * 10**15], pa.timestamp("us"))
    path = write(tmp_path / "a.parquet", {"x": [1, 2, 3], "at": times}, **PLAIN)
    if is_false:
        falsify(path, struct.pack("<q", 2 * 10**15), struct.pack("<q", 10**15 + 8))
    table, _ = as_proved(add(engine, path), None)
    assert table.chunks[0].is_unproved and summary(table, "max", "x") == [None]
    assert summary(table, "max", "at") == [None if is_false else times[2].as_py()]
    assert ask(engine, table, "SELECT count(*) FROM t WHERE t.at > '2020-01-01'") == [(1,)]


def test_only_what_an_unproved_footer_claims_is_set_aside(engine, tmp_path, monkeypatch):
    monkeypatch.setattr(proving, "is_proved", lambda path, _: "k=0" in path)
    for k in range(4):
        write(tmp_path / f"k={k}/a.parquet", {"x": [k]} | {"y": [1]} if k else {"x": [0]})
    table = add(engine, tmp_path)
    counted = table.summaries.append_column("id", pa.array([None, None, 2, 3], pa.uint32()))
    counted = counted.append_column("is_disproved", [[None, None, False, True]])
    taken, synopsis = as_proved(table, Synopsis(counted))
    for each in taken, replace(taken, summaries=synopsis.summaries):
        assert summary(each, "max", "x") == [0, None, 2, None]
        assert summary(each, "nulls", "y") == [1, None, 0, None]
        assert summary(each, "max", "k") == [0, 1, 2, 3]
    doubted = [proving.distrusted(taken.layout.shapes[chunk.shape]) for chunk in taken.chunks]
    assert doubted == [set(), {"x", "y"}, set(), {"x", "y"}]


def test_a_file_that_has_been_replaced_is_no_problem_of_the_samples(engine, tmp_path):
    write(tmp_path / "a.parquet", {"x": [1]})
    old, unread = add(engine, tmp_path), Synopsis(pa.table({"id": pa.nulls(1, pa.uint32())}))
    write(tmp_path / "a.parquet", {"x": [2, 3]})
    assert "a.parquet" in upkeep._why_unsampled(old, unread, Troubles(), old)
    assert upkeep._why_unsampled(old, unread, Troubles(), add(engine, tmp_path, old)) is None


def test_no_job_runs_on_a_file_that_awaits_its_inspection(tmp_path, monkeypatch):
    """Nor does the inspection bring a pinned table other files."""
    for number in range(2):
        (folder := tmp_path / f"worker-{number}/chunks").mkdir(parents=True)
        (folder / f"{number}.csv").write_text(f"k,x\na,{number}\n")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent / "escaping"), os.pathsep)
        with foresum.LocalCluster(tmp_path, workers=2) as up, foresum.connect(up.url) as db:
            db.add_table("t", "workers:", samples=False, pinned=True)
    (folder / "late.csv").write_text("k,x\na,5\n")
    with foresum.LocalCluster(tmp_path, workers=1) as up:
        with foresum.connect(up.url, timeout=8) as db, pytest.raises(Unavailable):
            db.submit("SELECT count(*) FROM t WHERE x = 0")
        up.add_worker()
        up.wait()
        with foresum.connect(up.url) as db:
            assert answer(db, "SELECT sum(x) FROM t")[0] == 1


def test_checksums_are_verified_at_every_read(engine, tmp_path):
    """A write to a mapped page that is dirty already leaves the change time, as a bad disk does."""
    path = write(tmp_path / "a.parquet", {"x": range(1000)}, write_page_checksum=True, **PLAIN)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        data[2000] = data[2000]
        table = add(engine, path)
        assert ask(engine, table, "SELECT sum(x) FROM t") == [(499_500,)]
        data[2000] ^= 1
        with pytest.raises(ChunkError, match=r"fails its checksum|has changed"):
            ask(engine, table, "SELECT sum(x) FROM t")


@pytest.mark.parametrize("is_refreshed", [False, True])
def test_a_lake_that_gains_equality_deletes_takes_no_job(db, tmp_path, is_refreshed):
    def outcome(name="deleting"):
        try:
            return answer(db, f"SELECT count(*) FROM {name}")[0]
        except TableError as error:
            return str(error)

    own = iceberg(catalog_in(tmp_path), rows(1, 2))
    table, first = db.add_table("deleting", hinted(own), samples=False), own.current_snapshot()
    pinned = db.add_table("undeleted", hinted(own), samples=False, pinned=True)
    commit_file(own, tmp_path, 2, "PARQUET")
    hinted(own)
    if is_refreshed:
        with pytest.raises(TableError, match="equality delete"):
            table.refresh()
    eventually(lambda: "would count rows that are deleted" in str(outcome()))
    assert "equality delete" in outcome() and outcome("undeleted") == 2
    own.manage_snapshots().rollback_to_snapshot(first.snapshot_id).commit()
    hinted(own)
    table.refresh()
    assert outcome() == 2
    table.drop(), pinned.drop()


def test_rollups_do_not_stand_in_for_a_pinned_file_that_was_rewritten():
    def put(number, value):
        columns = {"k": np.arange(50_000) % 2, "v": [value] * 50_000, "w": np.random.random(50_000)}
        write(cluster.nodes[1].folder / f"chunks/{number}.parquet", columns)

    sql = "SELECT k, sum(v) FROM t GROUP BY k"
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        for number in range(12):
            put(number, 1)
        db.add_table("t", "workers:", pinned=True).wait()
        put(12, 1)
        eventually(lambda: db.table("t").info.stale)
        (job := db.submit(sql)).result(allow_stale=True)
        assert set(job.story()["access"].to_pylist()) == {"rollup"}
        put(0, 1000)
        eventually(lambda: "has changed" in db.table("t").info.stale)
        with pytest.raises(JobStopped, match=r"0\.parquet"):
            db.submit(sql).result()


def test_true_ranges_of_fields_are_kept(engine, tmp_path):
    rows = [None, {"w": None, "in": None}, {"w": "a", "in": {"x": 1.5, "list": [1]}}] * 3
    write(tmp_path / "a.parquet", {"s": rows}, row_group_size=2)
    duckdb.sql(f"COPY (FROM '{tmp_path}/a.parquet') TO '{tmp_path}/b.parquet'")
    assert not any(map(proving.distrusted, add(engine, tmp_path).layout.shapes))


NESTINGS = {
    "struct": lambda n: {"w": 0, "x": n},
    "structs": lambda n: {"a": {"x": n}},
    "list": lambda n: [n, None],
    "lists": lambda n: [[n], []],
    "list of structs": lambda n: [{"w": 0, "x": n}],
    "struct of lists": lambda n: {"x": [n]},
    "map's keys": lambda n: [(n, 0)],
    "map's values": lambda n: [(0, n)],
}


def disproved_by_a_build(engine, table, folder):
    reading, chunk = Reading(summarise=True), table.chunks[0]
    found, _ = read_chunk(engine, SOURCE, table.layout, chunk, reading, folder / "kept")
    first = replace(table, chunks=[chunk], summaries=table.summaries[:1])
    return proving.corrected(first, found.summary) is not None


@pytest.mark.parametrize("is_false", [False, True])
@pytest.mark.parametrize("nesting", NESTINGS)
def test_an_add_and_a_build_hold_nested_values_to_their_ranges(
    engine, tmp_path, monkeypatch, nesting, is_false
):
    kind = pa.map_(pa.int64(), pa.int64()) if "map" in nesting else None
    values = pa.array(map(NESTINGS[nesting], range(2000)), kind)
    path = write(tmp_path / "a.parquet", {"s": values}, **PLAIN)
    if is_false:
        falsify(path, struct.pack("<q", 1999), struct.pack("<q", 1000))
    assert bool(proving.distrusted(add(engine, path).layout.shapes[0])) == is_false
    monkeypatch.setattr(proving, "is_proved", lambda *_: False)
    assert disproved_by_a_build(engine, add(engine, path), tmp_path) == is_false


@pytest.mark.parametrize("is_false", [False, True])
def test_a_build_holds_a_column_to_its_range_though_the_table_has_widened_it(
    engine, tmp_path, monkeypatch, is_false
):
    monkeypatch.setattr(proving, "is_proved", lambda *_: False)
    path = write(tmp_path / "t/a.parquet", {"x": np.arange(2000, dtype="i4")}, row_group_size=1000)
    write(tmp_path / "t/b.parquet", {"x": [2**40]})
    if is_false:
        falsify(path, b"\x04" + struct.pack("<i", 999), b"\x04" + struct.pack("<i", 5))
    assert disproved_by_a_build(engine, add(engine, path.parent), tmp_path) == is_false


@pytest.mark.parametrize(
    "kind", [pa.float16(), pa.duration("s"), pa.string_view(), pa.json_()], ids=str
)
def test_ranges_of_rarer_types_are_tried_too(tmp_path, kind):
    def values(*numbers):
        if kind in (pa.string_view(), pa.json_()):
            return pa.array(map(str, numbers), kind)
        return pa.array(numbers).cast(kind)

    path = write(tmp_path / "a.parquet", {"x": values(1, 2)})
    stated = pq.read_metadata(path).row_group(0).column(0).statistics
    assert not proving.exceeds(values(1, 2), stated) and proving.exceeds(values(1, 3), stated)


def test_the_range_of_a_structs_field_is_held_to_its_rows(engine, tmp_path):
    path = write(tmp_path / "a.parquet", {"s": [{"w": 0, "x": n} for n in range(2000)]}, **PLAIN)
    falsify(path, struct.pack("<q", 1999), struct.pack("<q", 1000))
    assert ask(engine, add(engine, path), "SELECT count(*) FROM t WHERE s.x > 1500") == [(499,)]
