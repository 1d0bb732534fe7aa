"""Values that a cast or a folder's name would change, and what an older release stored of them."""

import datetime as dt
import os
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import convert_to_deltalake, write_deltalake
from msgspec.structs import replace
from pyiceberg import types

import foresum
from foresum.coordinator.upgrade.reassembly import keeps_samples
from foresum.model.errors import ChunkError, TableError
from foresum.tables import list_files
from foresum.tables.stores import s3
from tests.tables.rig import add, ask, contents, summary, table_of, write
from tests.tables.test_lake_changes import looker
from tests.tables.test_lakes import catalog_in, hinted, iceberg, read, rows
from tests.tables.upgrading import upgraded

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")
CITIES = ["Zürich", "O'Hare", "a\\x41"]
APRIL = 20_544 * 86_400 * 10**9


def as_if_stated(table, **kinds):
    """As an edition that did not check them stored it."""
    columns = tuple(replace(c, type=kinds.get(c.name, c.type)) for c in table.layout.columns)
    layout = replace(table.layout, columns=columns, stated=tuple(kinds))
    return replace(table, layout=layout, reader=replace(table.reader, types=kinds))


def with_text(kind):
    return {
        "x": [1, 2, 3],
        "city": pa.array(CITIES, kind),
        "all": pa.array([[city] for city in CITIES], pa.list_(kind)),
        "in": pa.array([{"a b": city} for city in CITIES], pa.struct([("a b", kind)])),
        "by": pa.array([[(city, city)] for city in CITIES], pa.map_(kind, kind)),
    }


@pytest.mark.parametrize("stored", [pa.binary(), pa.string()])
def test_text_and_bytes_turn_into_each_other_unescaped(engine, tmp_path, stored):
    wanted, name = (pa.string(), "VARCHAR") if stored == pa.binary() else (pa.binary(), "BLOB")
    kinds = {"city": "{0}", "all": "{0}[]", "in": 'STRUCT("a b" {0})', "by": "MAP({0}, {0})"}
    write(tmp_path / "a.parquet", with_text(stored))
    table = add(engine, tmp_path, types={key: kind.format(name) for key, kind in kinds.items()})
    assert read(engine, table) == pa.table(with_text(wanted)).to_pylist()


def test_a_lakes_text_needs_no_annotation(engine, tmp_path):
    own = catalog_in(tmp_path).create_table("n.t", rows(1, city=["a"]).schema)
    given = rows(1, 2, 3, city=pa.array(CITIES, pa.binary()))
    own.add_files([str(write(tmp_path / "a.parquet", given, write_statistics=False))])
    assert [row["city"] for row in read(engine, add(engine, hinted(own)))] == CITIES


def test_bytes_that_are_no_text_fail_by_their_file(engine, tmp_path):
    write(tmp_path / "a.parquet", {"s": [b"\xff"]})
    with pytest.raises(ChunkError, match=r"a\.parquet"):
        ask(engine, add(engine, tmp_path, types={"s": "VARCHAR"}), "SELECT s FROM t")


@pytest.mark.parametrize("zone", [None, "UTC"])
def test_a_lakes_nanoseconds_stay_in_their_day(engine, tmp_path, zone):
    times = pa.array([APRIL - 1, -1, 1999, None], pa.timestamp("ns", zone))
    write(tmp_path / "a.parquet", rows(1, 2, 3, 4, ts=times))
    convert_to_deltalake(str(tmp_path))
    found = ask(engine, add(engine, tmp_path), "SELECT epoch_us(ts) FROM t ORDER BY x")
    assert found == [(APRIL // 1000 - 1,), (-1,), (1,), (None,)]


@pytest.mark.parametrize(
    "kind", ["TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_MS", "TIMESTAMP_S", "DATE"]
)
def test_so_do_those_whose_type_is_stated(engine, tmp_path, kind):
    write(tmp_path / "a.parquet", {"ts": pa.array([APRIL - 1], pa.timestamp("ns"))})
    table = add(engine, tmp_path, types={"ts": kind})
    assert ask(engine, table, "SELECT ts::DATE FROM t") == [(dt.date(2026, 3, 31),)]


def test_a_struct_may_lose_all_the_fields_of_an_old_file(engine, tmp_path):
    own = iceberg(catalog_in(tmp_path), rows(1, 2, s=[{"a": 1}, None], l=[[{"a": 1}], []]))
    for parent in ("s",), ("l", "element"):
        own.update_schema().add_column((*parent, "b"), types.LongType()).commit()
        own.update_schema().delete_column((*parent, "a")).commit()
    assert read(engine, add(engine, hinted(own))) == [
        {"x": 1, "s": {"b": None}, "l": [{"b": None}]},
        {"x": 2, "s": None, "l": []},
    ]


def test_a_file_whose_nested_field_comes_back_is_a_new_chunk(engine, tmp_path):
    own = iceberg(catalog_in(tmp_path), rows(1, s=[{"a": 1, "b": 2}]))
    whole = own.metadata_location
    first = add(engine, whole)
    own.update_schema().delete_column("s.b").commit()
    without = add(engine, own.metadata_location, first)
    assert without.everything == first.everything
    assert not add(engine, whole, without).everything & first.everything


@pytest.mark.parametrize(
    ("kind", "good", "bad"),
    [
        ("TIMESTAMPTZ", "2026-03-01T02:00:00Z", "2026-03-01T02:00:00"),
        ("TIMESTAMPTZ", "2026-03-01 02:00:00+01", "2026-03-01"),
        ("DATE", "2026-03-01", "01-03-26"),
        ("INTEGER", "01", "1.5"),
        ("INTEGER", "NULL", "one"),
    ],
)
def test_a_folder_must_hold_a_value_of_its_stated_type(engine, tmp_path, kind, good, bad):
    write(tmp_path / f"k={good}/a.parquet", {"x": [1]})
    upgraded(engine, add(engine, tmp_path, types={"k": kind}))
    write(tmp_path / f"k={bad}/a.parquet", {"x": [2]})
    with pytest.raises(TableError, match="the folder k="):
        add(engine, tmp_path, types={"k": kind})
    with pytest.raises(TableError, match="the folder k="):
        upgraded(engine, as_if_stated(add(engine, tmp_path, types={"k": "VARCHAR"}), k=kind))


@pytest.mark.parametrize("kind", ["TIMESTAMPTZ", "TIMESTAMPTZ_NS", "TIMESTAMP", "DATE"])
@pytest.mark.parametrize(
    "value",
    [dt.date(2024, 1, 1), dt.datetime(2024, 1, 1, 3), dt.datetime(2024, 1, 1, 3, tzinfo=dt.UTC)],
)
def test_a_partition_takes_a_stated_type_as_a_stored_column_does(engine, tmp_path, value, kind):
    write_deltalake(tmp_path, rows(1, 2, k=[value, None], own=[value, None]), partition_by=["k"])
    table = add(engine, tmp_path, types={"k": kind, "own": kind})
    assert upgraded(engine, table).summaries.equals(table.summaries)
    least = {*summary(table, "min", "k")} - {None}
    engine.use_time_zone("America/New_York")
    same = ask(engine, table, "SELECT bool_and(k IS NOT DISTINCT FROM own) FROM t")
    engine.use_time_zone("UTC")
    assert same == [(True,)] and least == {*ask(engine, table, "SELECT min(own) FROM t")[0]}


@pytest.mark.parametrize(
    ("kind", "good", "bad", "is_told_by_text"),
    [
        ("TIMESTAMPTZ", "2026-03-01 02:00:00+01", "2026-03-01 02:00:00", False),
        ("TIMESTAMPTZ", "2026-03-01 02:00:00+01", "01-03-26", True),
        ("DATE", "2026-03-01", "01-03-26", True),
        ("INTEGER", "01", "1.5", True),
    ],
)
def test_a_partition_must_hold_a_value_of_its_stated_type(
    engine, tmp_path, kind, good, bad, is_told_by_text
):
    write_deltalake(tmp_path, rows(1, k=[good]), partition_by=["k"])
    upgraded(engine, add(engine, tmp_path, types={"k": kind}))
    write_deltalake(tmp_path, rows(2, k=[bad]), mode="append")
    with pytest.raises(TableError, match="the partition k="):
        add(engine, tmp_path, types={"k": kind})
    old = as_if_stated(add(engine, tmp_path), k=kind)
    for seen in looker(tmp_path)(), *[None] * is_told_by_text:
        with pytest.raises(TableError, match="the partition k="):
            upgraded(engine, old, seen)


@pytest.mark.parametrize(
    ("suffix", "texts"),
    [
        ("csv", ["k,n\nNA,1\n", "k,n\nSA,2\n", "k,n\n,3\n"]),
        ("jsonl", ['{"k":"NA","n":1}\n', '{"k":"SA","n":2}\n', '{"k":null,"n":3}\n']),
    ],
)
def test_a_folder_does_not_replace_a_stored_word_for_null(engine, tmp_path, suffix, texts):
    (folder := tmp_path / "k=west").mkdir()
    for number, text in enumerate(texts):
        (folder / f"{number}.{suffix}").write_text(text)
    table = add(engine, tmp_path)
    assert contents(engine, table) == [("NA", 1), ("SA", 2), ("west", 3)]
    assert summary(table, "min", "k")[0] in (None, "NA") and not summary(table, "nulls", "k")[0]


@pytest.mark.parametrize("code", ["1234e567", "9876E543", "0e123456"])
def test_a_code_that_is_no_double_is_text(engine, tmp_path, code):
    table = table_of(engine, tmp_path, f"id,n\n{code},1\n12345678,2\n")
    assert contents(engine, table) == sorted([("12345678", 2), (code, 1)])
    assert "read as text" in dict(table.layout.notes)["id"]


@pytest.mark.parametrize("number", ["1e-400", "-1.5e+400", "0.001e-999"])
def test_a_number_beyond_a_double_is_not_rounded_unasked(engine, tmp_path, number):
    with pytest.raises(TableError, match="a DOUBLE keeps"):
        table_of(engine, tmp_path, f"p,n\n{number},1\n0.5,2\n")
    assert len(contents(engine, table_of(engine, tmp_path, types={"p": "DOUBLE"}))) == 2


def test_zeros_and_infinities_are_doubles(engine, tmp_path):
    values = ["0", "0.0", "0.000e+00", "0.0E000", "0e0", "inf", "-Infinity", "1e308", "4.9e-324"]
    table = table_of(engine, tmp_path, "p\n" + "\n".join(values) + "\n")
    assert contents(engine, table) == sorted((float(value),) for value in values)


@pytest.mark.parametrize("is_in_s3", [False, True])
@pytest.mark.parametrize(
    ("names", "source", "counted"),
    [
        (["day=1/a", "_tmp_day=1/b", "_swap_day=1/c", "_day=1/d"], "", "a"),
        (["day=1/a", "_swap_day=1/c"], "**/*", "a"),
        (["day=1/a", "_swap_day=1/c"], "_swap_day=*", "c"),
        (["_old_day=1/a", "_tmp_day=1/b", "_day=2", "c"], "", "c"),
        (["_day=1/a", "_day=2/b", "_tmp__day=2/c"], "", "ab"),
    ],
)
def test_a_copy_of_a_partition_is_left_out(tmp_path, monkeypatch, is_in_s3, names, source, counted):
    for name in names:
        write(tmp_path / f"{name}.parquet", {"x": [1]})
    monkeypatch.setattr(
        s3, "objects", lambda url, *_: [(f"{url}/{n}.parquet", 1, 1, 0) for n in names]
    )
    monkeypatch.setattr(s3, "inside", lambda _: [])
    found = list_files(f"{'s3://logs/t' if is_in_s3 else tmp_path}/{source}", tmp_path)
    assert "".join(file.path.removesuffix(".parquet")[-1] for file in found) == counted


def test_no_sample_is_kept_of_a_table_with_some_files_that_were_misread(engine, tmp_path):
    write(tmp_path / "a.parquet", {"x": [1], "s": [b"a"]})
    write(tmp_path / "b.parquet", {"x": [2], "s": ["b"]})
    new = upgraded(engine, old := add(engine, tmp_path, types={"s": "VARCHAR"}))
    assert not keeps_samples(old, new) and read(engine, new) == read(engine, old)


def test_an_upgrade_drops_all_that_was_derived_from_a_misreading(tmp_path, monkeypatch):
    def cities(db):
        """By rollups or samples, and by the rows that are stored for joins."""
        grouped = db.submit("SELECT city, count(*) FROM t GROUP BY 1").snapshots()
        joined = db.submit("SELECT DISTINCT city FROM facts JOIN t ON x = length(city)").result(
            allow_stale=True
        )
        return {city for s in grouped for city in s.values[0].to_pylist()}, joined[0].to_pylist()

    for number in range(4):
        write(tmp_path / f"t/{number}.parquet", {"city": ["Zürich".encode()] * 20_000})
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent / "escaping"), os.pathsep)
        with foresum.LocalCluster(tmp_path / "c", workers=1) as up, foresum.connect(up.url) as db:
            db.add_table("facts", write(tmp_path / "facts.parquet", {"x": range(100_000)}))
            db.add_table(
                "t", tmp_path / "t", types={"city": "VARCHAR"}, pinned=True, accept_duplicates=True
            ).wait()
    write(tmp_path / "t/late.parquet", {"city": [b"Oslo"]})
    with foresum.LocalCluster(tmp_path / "c", workers=1) as up, foresum.connect(up.url) as db:
        assert cities(db) == ({"Zürich"}, ["Zürich"])
        db.table("t").wait()
        assert cities(db) == ({"Zürich"}, ["Zürich"])


def test_a_folder_fills_in_a_column_of_empty_json_strings(engine, tmp_path):
    (tmp_path / "p=2024").mkdir()
    (tmp_path / "p=2024/a.jsonl").write_text('{"p":"","v":1}\n')
    (tmp_path / "p=2025").mkdir()
    (tmp_path / "p=2025/a.jsonl").write_text('{"v":2}\n')
    assert ask(engine, add(engine, tmp_path), "SELECT p FROM t ORDER BY v") == [(2024,), (2025,)]
