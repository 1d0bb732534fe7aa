"""A footer or page index that is wrong in a known way hides no rows, and shifts no times."""

import re
import struct
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from foresum.model.errors import ChunkError, TableError
from tests.tables.rig import INT96, add, ask, contents, summary, write, write_as_spark
from tests.tables.upgrading import upgraded


def rewrite_footer(path, change):
    data = path.read_bytes()
    start = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    footer = change(data[start:-8])
    assert footer != data[start:-8]
    path.write_bytes(data[:start] + footer + struct.pack("<I", len(footer)) + b"PAR1")


def claim_writer(path, writer):
    old, new = pq.read_metadata(path).created_by.encode(), writer.encode()
    rewrite_footer(path, lambda f: f.replace(bytes([len(old)]) + old, bytes([len(new)]) + new))


def claim(path, true, false):
    """Put one 64-bit statistic in the place of another."""
    rewrite_footer(path, lambda f: f.replace(struct.pack("<q", true), struct.pack("<q", false)))


def count(engine, table, condition):
    return ask(engine, table, f"SELECT count(*) FROM t WHERE {condition}")[0][0]


def test_only_what_needs_no_care_is_plain(engine, tmp_path):
    write(tmp_path / "day=1/0.parquet", {"x": [1], "s": ["é"], "none": pa.nulls(1, pa.string())})
    write(tmp_path / "day=1/1.parquet", {"x": pa.array([1], pa.int8())}, write_statistics=False)
    layout = add(engine, tmp_path).layout
    assert [shape.quirks for shape in layout.shapes] == [(), ()]
    assert layout.is_plain(0, ["x", "s", "none"])
    assert not any([layout.is_plain(0, ["day"]), *(layout.is_plain(1, [c]) for c in "xs")])


@pytest.mark.parametrize(
    "writer",
    [
        "parquet-mr version 1.8.1 (build 4a)",
        "parquet-cpp version 1.5.1",
        "parquet-rs version 4.0.0",
    ],
)
def test_a_writer_known_for_wrong_statistics_is_not_believed(engine, tmp_path, writer):
    for name in "01":
        path = write(tmp_path / f"{name}.parquet", {"x": [1000, 1001, 70_000]}, row_group_size=3)
        claim(path, 70_000, 1001)
        claim_writer(path, writer)
    table = add(engine, tmp_path, accept_duplicates=True)
    assert not table.layout.is_plain(0, ["x"])
    assert summary(table, "max", "x") == summary(table, "nulls", "x") == [None, None]
    assert count(engine, table, "x > 2000") == 2
    sql = "SELECT x, count(*) FROM t WHERE x > 1000 GROUP BY x ORDER BY x DESC LIMIT 2"
    assert ask(engine, table, sql) == [(70_000, 2), (1001, 2)]
    assert ask(engine, table, sql, blocks=lambda _, n: range(n)) == [(70_000, 2), (1001, 2)]


@pytest.mark.parametrize(("column", "field"), [(lambda n: n, "x"), (lambda n: {"n": n}, "x.n")])
def test_a_range_that_runs_backwards_is_not_believed(engine, tmp_path, column, field):
    path = write(tmp_path / "0.parquet", {"x": [column(1000), column(3000)], "y": [1, 2]})
    claim(path, 1000, 5000)
    table = add(engine, tmp_path)
    assert table.layout.shapes[0].quirks == (("x", "statistics"),)
    assert count(engine, table, f"{field} = 1000 AND y = 1") == 1
    assert summary(table, "max", "y") == [2]


@pytest.mark.parametrize(
    ("values", "condition"),
    [(["b", "y"], "x = 'a'"), ([Decimal("0.98"), Decimal("1.21")], "x < 0.98")],
)
def test_a_range_in_the_old_fields_is_not_believed(engine, tmp_path, values, condition):
    lower = "a" if isinstance(values[0], str) else Decimal("0.97")
    path = write(tmp_path / "0.parquet", {"x": [lower, *values]}, store_schema=False)
    # Fields 3, 5, 6, 7 and 8 of the statistics become 1, 2 and 3, with a minimum that is too high.
    modern = re.compile(
        rb"(?:\x36|\x18\x02\x00y\x18\x02\x00a\x16)\x00\x28([\x01\x02].?y)\x18([\x01\x02]\x00?)a\x11\x11",
        re.DOTALL,
    )
    rewrite_footer(path, lambda f: modern.sub(b"\x18\\1\x18\\2b\x16\x00", f))
    claim_writer(path, "homemade")
    table = add(engine, tmp_path)
    assert summary(table, "min", "x") == [None]
    assert count(engine, table, condition) == 1


def test_an_old_writers_null_count_is_not_believed(engine, tmp_path):
    path = write(tmp_path / "0.parquet", {"x": ["a", None, "b"]})
    rewrite_footer(path, lambda f: f.replace(b"\x36\x02\x28", b"\x36\x00\x28"))
    claim_writer(path, "parquet-cpp-arrow version 5.0.0")
    table = add(engine, tmp_path)
    assert (count(engine, table, "x IS NOT NULL"), count(engine, table, "x IS NULL")) == (2, 1)


def test_a_null_count_that_leaves_no_room_for_the_range_is_refused(engine, tmp_path):
    path = write(tmp_path / "0.parquet", {"x": ["a", "b"]})
    rewrite_footer(path, lambda f: f.replace(b"\x36\x00\x28", b"\x36\x04\x28"))
    with pytest.raises(TableError, match="statistics say that x is all null"):
        add(engine, tmp_path)


def test_rows_are_counted_by_row_group_and_not_by_the_footers_total(engine, tmp_path):
    path = write(tmp_path / "0.parquet", {"x": range(37)})
    rewrite_footer(path, lambda f: f.replace(b"\x16\x4a", b"\x16\x00", 1))
    assert pq.read_metadata(path).num_rows == 0
    table = add(engine, tmp_path)
    assert table.summaries["rows"].to_pylist() == [37]
    assert count(engine, table, "true") == 37


@pytest.mark.parametrize("rows", [0, 1])
def test_a_row_group_that_claims_fewer_rows_than_it_has_values_is_refused(engine, tmp_path, rows):
    path = write(tmp_path / "0.parquet", {"x": range(37)})
    rewrite_footer(path, lambda f: bytes([0x16, 2 * rows]).join(f.rsplit(b"\x16\x4a", 1)))
    with pytest.raises(TableError, match=f"row count of {rows} for .* values"):
        add(engine, tmp_path)


@pytest.mark.parametrize("writer", ["fastparquet-python version 2024.5.0 (build 0)", "Polars"])
def test_a_range_that_may_follow_the_order_of_categories_is_not_believed(engine, tmp_path, writer):
    """Of the categories 1000, 9000 and 5000, fastparquet gives the last as the greatest."""
    columns = {"x": [1000, 9000, 5000], "s": pa.array("bzc").dictionary_encode(), "y": [1, 2, 3]}
    path = write(tmp_path / "0.parquet", columns, use_dictionary=["x", "s"])
    claim_writer(path, writer)
    rewrite_footer(path, lambda f: f.replace(b"\x01z", b"\x01c"))
    if "fast" in writer:
        claim(path, 9000, 5000)
    table = add(engine, tmp_path)
    assert (count(engine, table, "x > 6000"), count(engine, table, "s > 'd'")) == (1, 1)
    assert (summary(table, "max", "s"), summary(table, "max", "y")) == ([None], [3])
    assert summary(table, "max", "x") == [None if "fast" in writer else 9000]


def test_a_wrong_page_index_hides_no_rows(engine, tmp_path):
    options = {"write_page_index": True, "data_page_size": 64, "write_batch_size": 100}
    path = write(tmp_path / "0.parquet", {"x": range(1000)}, use_dictionary=False, **options)
    true, false = (b"\x08" + struct.pack("<q", n) for n in (499, 400))
    data = path.read_bytes()
    assert true in data
    path.write_bytes(false.join(data.rsplit(true, 1)))
    assert count(engine, add(engine, tmp_path), "x = 450") == 1


def test_int96_is_utc_beside_timestamps_with_a_zone(engine, tmp_path):
    noon = datetime(2024, 7, 1, 12, tzinfo=UTC)
    write(tmp_path / "0.parquet", {"t": [noon]}, **INT96)
    assert contents(engine, add(engine, tmp_path)) == [(noon.replace(tzinfo=None),)]
    write(tmp_path / "1.parquet", {"t": [noon]})
    table = add(engine, tmp_path)
    engine.use_time_zone("America/Lima")
    assert contents(engine, table) == [(noon,), (noon,)]


@pytest.mark.parametrize(
    "marks", [{"version": "2.4.8"}, {"version": "3.4.1", "legacyDateTime": ""}]
)
def test_sparks_julian_days_keep_their_names(engine, tmp_path, marks):
    days = {
        date(1, 1, 1): -719_164,
        date(1000, 2, 28): -354_222,
        date(1000, 3, 1): -354_220,
        date(1582, 10, 4): -141_428,
        date(1582, 10, 15): -141_427,
    }
    columns = {
        "d": pa.array(days.values(), pa.date32()),
        "t": pa.array([n * 86_400_000 + 1000 for n in days.values()], pa.timestamp("ms", "UTC")),
        "late": [date(2020, 1, 1)] * len(days),
    }
    write_as_spark(tmp_path / "0.parquet", columns, marks | {"timeZone": "UTC"})
    table = add(engine, tmp_path)
    assert ask(engine, table, "SELECT d, t FROM t") == [
        (day, datetime(day.year, day.month, day.day, 0, 0, 1, tzinfo=UTC)) for day in days
    ]
    assert table.layout.is_plain(0, ["late"])


def test_sparks_int96_times_are_instants_at_any_depth(engine, tmp_path):
    late = datetime(2024, 3, 1, 23, 30, tzinfo=UTC)
    columns = {
        "t": [late, None],
        "s": [{'a "(, b': [[late]], "TIMESTAMP": "x", "n": Decimal("1.5")}, None],
        "m": pa.array([[("k", late)], None], pa.map_(pa.string(), pa.timestamp("us", "UTC"))),
    }
    write_as_spark(tmp_path / "0.parquet", columns, {"version": "3.5.0"}, **INT96)
    table = add(engine, tmp_path)
    engine.use_time_zone("Asia/Tokyo")
    sql = """SELECT t::DATE, s."a ""(, b"[1][1]::DATE, m['k']::DATE, s.n, s IS NULL FROM t"""
    assert ask(engine, table, sql) == [
        (*[date(2024, 3, 2)] * 3, Decimal("1.5"), False),
        (*[None] * 4, True),
    ]
    table = add(engine, tmp_path, types={"t": "TIMESTAMP"})
    engine.use_time_zone("Asia/Tokyo")
    assert ask(engine, table, "SELECT max(t) FROM t") == [(late.replace(tzinfo=None),)]


def test_early_times_that_depend_on_sparks_time_zone_are_refused(engine, tmp_path):
    path, marks = tmp_path / "0.parquet", {"version": "3.0.1"}
    write_as_spark(path, {"t": [datetime(1999, 1, 1)]}, marks, **INT96)
    assert contents(engine, add(engine, path)) == [(datetime(1999, 1, 1, tzinfo=UTC),)]
    write_as_spark(path, {"t": [datetime(1850, 1, 1)]}, marks, **INT96)
    with pytest.raises(ChunkError, match="legacy calendar"):
        contents(engine, add(engine, path))


def test_an_upgrade_inspects_the_files_of_an_older_release_again(engine, tmp_path):
    write(tmp_path / "0.parquet", {"x": [1]})
    claim(write(tmp_path / "1.parquet", {"x": [1000, 3000]}), 1000, 5000)
    table = add(engine, tmp_path)
    layout = replace(
        table.layout, shapes=(replace(table.layout.shapes[0], quirks=None, edition=0),)
    )
    old = replace(table, layout=layout, chunks=[replace(c, shape=0) for c in table.chunks])
    assert not old.layout.is_plain(0, ["x"])
    new = upgraded(engine, old)
    assert new.summaries.equals(table.summaries)
    assert new.layout == table.layout


@pytest.mark.parametrize("has_dictionary", [True, False])
def test_text_that_is_not_utf_8_is_read_if_stated_as_bytes(engine, tmp_path, has_dictionary):
    raw = [b"plain", None, b"caf\xe9"]
    texts = pa.array(raw).view(pa.string())
    nested = pa.StructArray.from_arrays([texts, pa.array(["1", "2", "3"])], ["agent", "n"])
    columns = {"a": texts, "b": pa.ListArray.from_arrays([0, 1, 2, 3], nested), "c": list("xyz")}
    columns["m"] = pa.MapArray.from_arrays([0, 1, 2, 3], pa.array(list("kkk")), texts)
    write(tmp_path / "a.parquet", columns, use_dictionary=has_dictionary, row_group_size=2)
    with pytest.raises(ChunkError, match="state that column as BLOB"):
        ask(engine, add(engine, tmp_path), "SELECT count(DISTINCT a) FROM t")
    stated = {"a": "BLOB", "b": "STRUCT(agent BLOB, n INTEGER)[]", "m": "MAP(VARCHAR, BLOB)"}
    table = add(engine, tmp_path, types=stated)
    found = ask(engine, table, "SELECT a, b[1].agent, m['k'], b[1].n, c FROM t")
    assert found == [(*[value] * 3, n + 1, "xyz"[n]) for n, value in enumerate(raw)]
