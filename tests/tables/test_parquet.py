"""Parquet files that differ give one right table, or an error that names them."""

from datetime import UTC, date, datetime
from decimal import Decimal
from math import nan

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.model.errors import ChunkError, TableError
from tests.tables.rig import SOURCE, add, ask, contents, summary, types, write


def test_columns_may_be_added_missing_reordered_or_recased(engine, tmp_path):
    write(tmp_path / "0.parquet", {"a": [1], "b": ["x"]})
    write(tmp_path / "1.parquet", {"c": [True], "B": ["y"], "a": [2]})
    write(tmp_path / "2.parquet", {"a": [3, 4]})
    table = add(engine, tmp_path)
    assert contents(engine, table) == [
        (1, "x", None),
        (2, "y", True),
        (3, None, None),
        (4, None, None),
    ]
    assert summary(table, "nulls", "c") == [1, 0, 2]
    assert summary(table, "max", "b") == ["x", "y", None]
    assert ask(engine, table, "SELECT count(*), count(c) FROM t", ["c"]) == [(4, 1)]


@pytest.mark.parametrize("names", ["01", "10"])
@pytest.mark.parametrize(
    ("narrow", "wide", "kind"),
    [
        (pa.array([1]), pa.array([2.5]), "DOUBLE"),
        (pa.array([2**24 + 1], pa.int32()), pa.array([0.5], pa.float32()), "DOUBLE"),
        (pa.array([1], pa.int8()), pa.array([2**40]), "BIGINT"),
        (pa.array([-1]), pa.array([2**64 - 1], pa.uint64()), "HUGEINT"),
        (pa.array([Decimal("123456.5")]), pa.array([Decimal("0.0625")]), "DECIMAL(10,4)"),
        (pa.array([7], pa.int32()), pa.array([Decimal("0.25")]), "DECIMAL(12,2)"),
    ],
)
def test_numbers_widen_in_either_order(engine, tmp_path, names, narrow, wide, kind):
    write(tmp_path / f"{names[0]}.parquet", {"x": narrow})
    write(tmp_path / f"{names[1]}.parquet", {"x": wide})
    table = add(engine, tmp_path)
    values = sorted(narrow.to_pylist() + wide.to_pylist())
    assert types(table) == {"x": kind}
    assert sorted(x for (x,) in contents(engine, table)) == values
    assert sorted(summary(table, "min", "x")) == sorted(summary(table, "max", "x")) == values


@pytest.mark.parametrize(
    "other", [pa.array(["1"]), pa.array([True]), pa.array([date(2024, 1, 1)]), pa.array([[1]])]
)
def test_types_that_cannot_meet_are_refused_by_file(engine, tmp_path, other):
    write(tmp_path / "0.parquet", {"x": [1]})
    write(tmp_path / "1.parquet", {"x": other})
    with pytest.raises(TableError, match=r"x is BIGINT in \S*0.parquet and .* in \S*1.parquet"):
        add(engine, tmp_path)


def test_a_decimal_that_no_common_type_holds_names_its_file(engine, tmp_path):
    write(tmp_path / "0.parquet", {"x": pa.array([10**37], pa.decimal128(38, 0))})
    write(tmp_path / "1.parquet", {"x": pa.array([Decimal("0.125")], pa.decimal128(38, 3))})
    with pytest.raises(TableError, match=r"0\.parquet"):
        contents(engine, add(engine, tmp_path))


def test_files_with_no_rows_or_an_untyped_column(engine, tmp_path):
    write(tmp_path / "0.parquet", {"x": pa.array([], pa.int64())})
    write(tmp_path / "1.parquet", {"x": pa.nulls(1), "y": pa.nulls(1)})
    write(tmp_path / "2.parquet", {"x": [5]})
    table = add(engine, tmp_path)
    assert contents(engine, table) == [(None, None), (5, None)]
    assert table.summaries["rows"].to_pylist() == [0, 1, 1]
    assert summary(table, "min", "x") == [None, None, 5]


def test_missing_statistics_are_unknown(engine, tmp_path):
    write(tmp_path / "0.parquet", {"x": [1, None]}, write_statistics=False)
    write(tmp_path / "1.parquet", {"x": [None, None, 3, 2]}, row_group_size=2)
    table = add(engine, tmp_path)
    assert [summary(table, fact, "x") for fact in ("min", "max", "nulls")] == [
        [None, 2],
        [None, 3],
        [None, 2],
    ]


def test_numbers_that_duckdb_reads_as_floats_have_no_range(engine, tmp_path):
    columns = {"half": pa.array([1.5], pa.float16()), "wide": pa.array([2**140], pa.decimal256(50))}
    with pytest.raises(ChunkError, match="wide has values that its type, DOUBLE, would round"):
        contents(engine, add(engine, write(tmp_path / "0.parquet", columns)))
    table = add(engine, tmp_path, types={"wide": "double"})
    assert contents(engine, table) == [(1.5, pytest.approx(2**140))]
    assert summary(table, "max", "half") == summary(table, "max", "wide") == [None]


def test_a_footer_does_not_hide_nan(engine, tmp_path):
    write(tmp_path / "0.parquet", {"x": [1.0, nan, 2.0]})
    write(tmp_path / "1.parquet", {"x": [nan, nan, 1.0]}, row_group_size=2)
    table = add(engine, tmp_path)
    assert summary(table, "nan", "x") == [None, None]
    assert summary(table, "max", "x") == [2.0, None]
    assert ask(engine, table, "SELECT count(*) FROM t WHERE x > 5") == [(3,)]


def test_ranges_of_times_keep_their_units(engine, tmp_path):
    noon = datetime(2024, 1, 1, 12)
    for number, unit in enumerate(["s", "ms", "us"]):
        columns = {"t": pa.array([noon], pa.timestamp(unit))}
        columns["z"] = pa.array([noon], pa.timestamp(unit, "Asia/Tokyo"))
        columns["n"] = pa.array([1001 + number], pa.timestamp("ns"))
        write(tmp_path / f"{number}.parquet", columns)
    write(tmp_path / "3.parquet", {"t": [noon.date()]})
    table = add(engine, tmp_path)
    assert summary(table, "min", "t") == [noon, noon, noon, datetime(2024, 1, 1)]
    assert summary(table, "max", "z") == [noon.replace(tzinfo=UTC)] * 3 + [None]
    assert table.summaries["max2"].cast(pa.int64()).to_pylist() == [1001, 1002, 1003, None]


def test_nested_fields_may_differ(engine, tmp_path):
    write(tmp_path / "0.parquet", {"geo": [{"zip": 1, "city": "a"}], "tags": [[1]], "x": [7]})
    write(tmp_path / "1.parquet", {"geo": [{"city": "b", "lat": 0.5}], "tags": [[1.5]], "x": [8]})
    table = add(engine, tmp_path)
    assert ask(engine, table, "SELECT geo.zip, geo.city, geo.lat, tags[1] FROM t ORDER BY x") == [
        (1, "a", None, 1.0),
        (None, "b", 0.5, 1.5),
    ]
    assert summary(table, "min", "x") == [7, 8]


def test_nested_fields_widen_as_columns_do(engine, tmp_path):
    write(tmp_path / "0.parquet", {"s": [{"a b": [2**24 + 1]}]})
    write(
        tmp_path / "1.parquet",
        {"s": pa.array([{"a b": [0.5]}], pa.struct({"a b": pa.list_(pa.float32())}))},
    )
    assert contents(engine, add(engine, tmp_path)) == [({"a b": [2**24 + 1]},), ({"a b": [0.5]},)]
    write(tmp_path / "2.parquet", {"s": [{"a b": ["text"]}]})
    with pytest.raises(TableError, match=r"2\.parquet: no one type"):
        add(engine, tmp_path)


def test_hive_folders_are_typed_columns_with_exact_ranges(engine, tmp_path):
    write(tmp_path / "day=2024-01-01/n=7/site=a%2Fb/0.parquet", {"x": [1, 2]})
    write(tmp_path / "day=2024-01-02/n=__HIVE_DEFAULT_PARTITION__/site=it's/0.parquet", {"x": [3]})
    write(tmp_path / "loose.parquet", {"x": [4], "n": [9]})
    table = add(engine, tmp_path)
    assert ask(engine, table, "SELECT x, day, n, site FROM t ORDER BY x") == [
        (1, date(2024, 1, 1), 7, "a/b"),
        (2, date(2024, 1, 1), 7, "a/b"),
        (3, date(2024, 1, 2), None, "it's"),
        (4, None, 9, None),
    ]
    assert summary(table, "max", "n") == [7, None, 9]
    assert summary(table, "nulls", "n") == [0, 1, 0]


def test_folders_with_different_keys_are_not_confused(engine, tmp_path):
    write(tmp_path / "a=1/0.parquet", {"x": [1]})
    write(tmp_path / "b=1/0.parquet", {"x": [2]})
    write(tmp_path / "A=2/0.parquet", {"x": [3]})
    table = add(engine, tmp_path)
    assert ask(engine, table, "SELECT x, a, b FROM t ORDER BY x") == [
        (1, 1, None),
        (2, None, 1),
        (3, 2, None),
    ]


def test_blocks_are_row_groups(engine, tmp_path):
    write(tmp_path / "0.parquet", {"x": range(10)}, row_group_size=4)
    write(tmp_path / "1.parquet", {"x": range(10, 13)})
    write(tmp_path / "2.parquet", {"x": pa.array([], pa.int64())})
    table = add(engine, tmp_path)
    assert table.summaries["blocks"].to_pylist() == [3, 1, 1]
    assert table.summaries["block_rows"].to_pylist() == [4, 3, 0]
    sql = "SELECT _chunk, _block, list(x ORDER BY x) FROM t GROUP BY ALL ORDER BY ALL"
    assert ask(engine, table, sql, blocks=lambda _, count: range(0, count, 2)) == [
        (0, 0, [0, 1, 2, 3]),
        (0, 2, [8, 9]),
        (1, 0, [10, 11, 12]),
    ]
    assert ask(engine, table, sql, blocks=lambda _, count: []) == []


def test_columns_may_have_the_names_of_duckdbs_virtual_ones(engine, tmp_path):
    for number in range(2):
        columns = {"file_index": [50, 60], "file_row_number": [70, 80]}
        write(tmp_path / f"{number}.parquet", columns, row_group_size=1)
    table = add(engine, tmp_path, accept_duplicates=True)
    sql = "SELECT _chunk, sum(file_index + file_row_number) FROM t GROUP BY 1 ORDER BY 1"
    assert table.summaries["blocks"].to_pylist() == [1, 1]
    assert ask(engine, table, sql) == [(0, 260), (1, 260)]
    assert ask(engine, table, sql, blocks=lambda _, count: range(count)) == [(0, 260), (1, 260)]


def test_a_reserved_column_name_is_refused(engine, tmp_path):
    write(tmp_path / "0.parquet", {"_weight": [1]})
    with pytest.raises(TableError, match=r"_weight .*0\.parquet: its name is reserved"):
        add(engine, tmp_path)


def test_clean_files_are_one_scan_with_projection_and_filter_pushed_down(engine, tmp_path):
    for number in range(3):
        write(tmp_path / f"{number}.parquet", {"wanted": [1, 9], "key": [2, 8], "unused": [3, 7]})
    table = add(engine, tmp_path, accept_duplicates=True)
    with SOURCE.open(engine, table.layout, table.chunks, list(types(table))) as rows:
        explained = engine.query(
            f"EXPLAIN (FORMAT json) SELECT sum(wanted) FROM {rows.sql} WHERE key = 2"
        )
    plan = explained[1][0].as_py()
    assert plan.count('"Function": "READ_PARQUET"') == 1
    assert '"Filters"' in plan
    assert not any(word in plan for word in ("unused", "file_index", '"FILTER"', "CAST"))


@pytest.mark.parametrize("source", ["site=eu/logs", "site=eu", "site=eu/logs/*.parquet"])
def test_a_folder_above_the_source_only_supplies_a_column_that_is_not_stored(
    engine, tmp_path, source
):
    write(tmp_path / "year=2024/site=eu/logs/0.parquet", {"Site": ["fr"]})
    source = tmp_path / "year=2024" / source
    assert contents(engine, add(engine, source)) == [("fr", 2024)]
    assert contents(engine, add(engine, tmp_path)) == [("fr", 2024)]
    write(tmp_path / "year=2024/site=eu/logs/1.parquet", {"x": [1]})
    with pytest.raises(TableError, match=r"site is stored in \S*0.parquet, but not in"):
        add(engine, source)


def test_a_folder_never_replaces_stored_values_and_fills_in_where_there_are_none(engine, tmp_path):
    write(tmp_path / "ts=2024-03-01/n=1/0.parquet", {"TS": [datetime(2024, 3, 1, 19)], "n": ["x"]})
    write(tmp_path / "ts=2024-03-02/n=2/0.parquet", {"n": pa.nulls(1)})
    table = add(engine, tmp_path)
    assert contents(engine, table) == [(datetime(2024, 3, 1, 19), "x"), (datetime(2024, 3, 2), "2")]
    assert summary(table, "max", "TS") == [datetime(2024, 3, 1, 19), datetime(2024, 3, 2)]


@pytest.mark.parametrize(("name", "text"), [("0.csv", "k\n7\n"), ("0.jsonl", '{"k": 7}')])
def test_nor_does_it_replace_those_of_text(engine, tmp_path, name, text):
    (tmp_path / "k=1").mkdir()
    (tmp_path / "k=1" / name).write_text(text)
    assert contents(engine, add(engine, tmp_path)) == [(7,)]


def test_a_name_that_was_made_up_for_a_column_is_not_matched_to_a_real_one(engine, tmp_path):
    pq.write_table(pa.table([[1], [2]], names=["a", "a"]), tmp_path / "0.parquet")
    write(tmp_path / "1.parquet", {"a": [3], "a_1": [4]})
    with pytest.raises(TableError, match=r"1\.parquet has a column a_1, and in \S*0\.parquet"):
        add(engine, tmp_path)


def test_a_folder_named_null_is_ambiguous_beside_hives_null(engine, tmp_path):
    write(tmp_path / "name=NULL/0.parquet", {"x": [1]})
    assert contents(engine, add(engine, tmp_path)) == [(1, None)]
    write(tmp_path / "name=__HIVE_DEFAULT_PARTITION__/0.parquet", {"x": [2]})
    with pytest.raises(TableError, match="name=NULL"):
        add(engine, tmp_path)
    table = add(engine, tmp_path, types={"name": "text"})
    assert contents(engine, table) == [(1, "NULL"), (2, None)]
    assert summary(table, "nulls", "name") == [0, 1]


@pytest.mark.parametrize("nest", [dict, lambda **fields: {"s": pa.table(fields).to_pylist()}])
def test_names_that_differ_only_in_case_are_not_mixed_up(engine, tmp_path, nest):
    write(tmp_path / "0.parquet", nest(key=[1], KEY=[10]))
    write(tmp_path / "1.parquet", nest(key=[2], KEY=[20]))
    assert len(contents(engine, add(engine, tmp_path))) == 2
    write(tmp_path / "2.parquet", nest(KEY=[30]))
    with pytest.raises(TableError, match=r"0\.parquet has two .* but for case.*2\.parquet"):
        add(engine, tmp_path)


def test_long_ids_are_not_rounded_for_a_file_of_floats(engine, tmp_path):
    write(tmp_path / "0.parquet", {"id": [2**62 + 1]})
    write(tmp_path / "1.parquet", {"id": [7.0, None]})
    with pytest.raises(TableError, match=r"in \S*0.parquet and floats in \S*1.parquet.*round"):
        add(engine, tmp_path)
    table = add(engine, tmp_path, types={"ID": "int8"})
    assert contents(engine, table) == [(2**62 + 1,), (7,), (None,)]
    write(tmp_path / "2.parquet", {"id": [7.5]})
    with pytest.raises(ChunkError, match=r"2\.parquet.*would round"):
        contents(engine, add(engine, tmp_path, table))


@pytest.mark.parametrize(
    ("long", "floats"),
    [
        (2**62 + 1, 0.5),
        ([2**62 + 1], [0.5]),
        ({"id": 2**62 + 1}, {"id": 0.5, "more": 1}),
        (Decimal("1000000000000000.01"), 0.5),
    ],
)
def test_rounding_that_no_footer_shows_fails_the_read(engine, tmp_path, long, floats):
    write(tmp_path / "0.parquet", {"x": [long]}, write_statistics=False)
    write(tmp_path / "1.parquet", {"x": [floats]})
    with pytest.raises(ChunkError, match=r"0\.parquet.*would round"):
        contents(engine, add(engine, tmp_path))


def test_stated_types_settle_files_that_disagree(engine, tmp_path):
    noon = datetime(2024, 1, 1, 12)
    write(tmp_path / "0.parquet", {"x": [10], "t": [noon]})
    write(tmp_path / "1.parquet", {"x": ["9"], "t": [noon.replace(tzinfo=UTC)]})
    table = add(engine, tmp_path, types={"x": "INTEGER", "t": "TIMESTAMP"})
    engine.use_time_zone("Asia/Tokyo")
    assert contents(engine, table) == [(10, noon), (9, noon)]
    assert summary(table, "max", "x") == [None, None]


@pytest.mark.parametrize(
    ("stated", "cause"), [({"y": "INT"}, "names y"), ({"x": "INT) FROM t --"}, "is not a type")]
)
def test_a_stated_type_must_be_one_and_name_a_column(engine, tmp_path, stated, cause):
    with pytest.raises(TableError, match=cause):
        add(engine, write(tmp_path / "0.parquet", {"x": [1]}), types=stated)


def write_split(path, columns, split, **options):
    encodings = dict.fromkeys(split, "BYTE_STREAM_SPLIT")
    return write(path, columns, use_dictionary=False, column_encoding=encodings, **options)


@pytest.mark.parametrize(
    ("value", "kind"),
    [
        (Decimal("1.25"), pa.decimal256(50, 2)),
        (Decimal("-1234567890123456789012.25"), pa.decimal128(30, 2)),
        (Decimal("1.25"), pa.decimal128(9, 2)),
        (1.5, pa.float16()),
        (b"a\0\xff", pa.binary(3)),
        (bytes(range(16)), pa.uuid()),
    ],
)
def test_fixed_length_values_in_byte_stream_split_are_read(engine, tmp_path, value, kind):
    values = pa.array([value, None], kind)
    columns = {"n": [1, 2], "x": values, "xs": pa.ListArray.from_arrays([0, 2, 2], values)}
    plain = add(engine, write(tmp_path / "0.parquet", columns))
    write_split(tmp_path / "1.parquet", columns, ["x", "xs.list.element"])
    write_split(tmp_path / "2.parquet", columns, ["x"])
    table = add(engine, tmp_path)
    assert contents(engine, table) == contents(engine, plain) * 3
    for name in columns:
        sql = f"SELECT {name} FROM t ORDER BY _chunk"
        assert ask(engine, table, sql, [name]) == ask(engine, plain, sql, [name]) * 3


def test_some_row_groups_of_a_split_file_are_read(engine, tmp_path):
    columns = {"s": list("abcdefg"), "x": [Decimal(n) for n in range(7)], "n": range(7)}
    table = add(engine, write_split(tmp_path / "0.parquet", columns, ["x"], row_group_size=2))
    found = ask(engine, table, "SELECT _block, n, x FROM t", ["n", "x"], lambda *_: [3, 1])
    assert sorted(found) == [(1, 2, 2), (1, 3, 3), (3, 6, 6)]


@pytest.mark.parametrize("has_int96", [False, True])
def test_the_columns_beside_a_split_one_keep_their_values(engine, tmp_path, has_int96):
    columns = {
        "x": [Decimal("1.25")],
        "X": [2**63 - 1],
        "": pa.array([2**64 - 1], pa.uint64()),
        "far": [datetime(9999, 12, 31, 1, 2, 3, 4)],
        "fine": pa.array([-1], pa.timestamp("ns", "Asia/Tokyo")),
        "clock": pa.array([1], pa.time64("ns")),
        "span": pa.array([5], pa.duration("s")),
        "coded": pa.array(["a"]).dictionary_encode(),
        "nested": [{"a.b": [date(1, 1, 1)], "f": nan}],
        "map": pa.array([[(1, b"\xff")]], pa.map_(pa.int8(), pa.binary())),
        "json": pa.array(['{"a": 1}'], pa.json_()),
        "nothing": [None],
    }
    options = {"use_deprecated_int96_timestamps": has_int96}
    plain = add(engine, write(tmp_path / "0.parquet", columns, **options))
    split = add(engine, write_split(tmp_path / "1.parquet", columns, ["x"], **options))
    sql = "SELECT COLUMNS(*)::VARCHAR FROM t"
    assert ask(engine, split, sql) == ask(engine, plain, sql)
