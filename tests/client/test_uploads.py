"""An uploaded frame means what it meant."""

import datetime as dt
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum


def test_an_upload_keeps_a_frames_times_and_its_named_index(db):
    frame = pd.DataFrame(
        {
            "id": [1, 2],
            "mixed": pd.Series(
                [dt.date(2026, 1, 1), dt.datetime(2026, 1, 2, 10, 30)], dtype=object
            ),
            "month": pd.period_range("2026-01", periods=2, freq="M"),
            "span": pd.to_timedelta([None, "3 days 1s"]),
        }
    )
    table = db.upload("frame", frame.set_index(pd.RangeIndex(1, 3, name="place")))
    sql = (
        "SELECT max(place), max(mixed)::TEXT, max(month), date_part('day', max(span)), count(span)"
    )
    row = [column[0].as_py() for column in db.submit(f"{sql} FROM frame").result().columns]
    table.drop()
    assert row == [2, "2026-01-02 10:30:00", "2026-02", 3, 1]


@pytest.mark.parametrize(
    "values",
    [
        [dt.datetime(2026, 1, 1), dt.datetime(2026, 1, 1, tzinfo=dt.UTC)],
        [dt.time(1, tzinfo=dt.timezone(dt.timedelta(hours=2)))],
        [2**70],
        [dt.date(2026, 1, 1), 0],
        [dt.datetime(2026, 1, 1), 45000.0],
        [dt.timedelta(1), np.int64(5)],
        [[dt.time(1)], [5]],
        [pd.DateOffset(months=1, day=31)],
    ],
)
def test_an_upload_that_would_change_is_refused(db, values):
    for frame in (pd.DataFrame({"x": pd.Series(values, dtype=object)}), {"x": values}):
        with pytest.raises(foresum.TableError, match="cannot upload"):
            db.upload("changed", frame)


MONTHS = pd.period_range("2026-01", periods=2, freq="M")
MIXED = [dt.date(2026, 1, 1), dt.datetime(2026, 1, 2, 10, 30)]


@pytest.mark.parametrize(
    ("frame", "expected"),
    [
        (pd.DataFrame({"x": pd.Categorical(MONTHS)}), "2026-02"),
        (pd.DataFrame({"n": [1, 2]}, MONTHS), "2026-02"),
        ({"x": pd.Series(MONTHS)}, "2026-02"),
        ({"x": pd.Series(MIXED, dtype=object)}, "10:30"),
        ({"x": pd.Series(MIXED, dtype=object).to_numpy()}, "10:30"),
        (pd.DataFrame({"x": [MIXED[:1], MIXED[1:]]}), "10:30"),
        ({"x": [{"t": time} for time in MIXED]}, "10:30"),
    ],
)
def test_an_upload_keeps_times_wherever_they_are(db, frame, expected):
    table = db.upload("anywhere", frame)
    rows = db.submit("SELECT COLUMNS(*)::TEXT FROM anywhere").result()
    table.drop()
    assert any(expected in text for text in rows.columns[-1].to_pylist())


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({"b": 7, "a": 8}, ["7", "8"]),
        ({0: "a", 1: np.nan}, ["a", None]),
        (pd.Series([dt.date(2026, 1, 1), np.nan]), ["2026-01-01", None]),
        (
            pd.Series(
                [pd.Timestamp("2026-01-01 00:00:00.123456789"), MIXED[0], None], None, object
            ),
            ["2026-01-01 00:00:00.123456789", "2026-01-01 00:00:00", None],
        ),
        (np.array([b"a\0b"]), ["a\\x00b"]),
        (np.array(["a\0b"]), ["a\0b"]),
        ([3 * pd.DateOffset(months=1), -pd.DateOffset(days=2)], ["3 months", "-2 days"]),
        ([2 * pd.DateOffset()], ["2 days"]),
        (
            [pd.DateOffset(days=1.5), -pd.DateOffset(months=1, weeks=0.5), None],
            ["1 day 12:00:00", "-1 month -3 days -12:00:00", None],
        ),
        ([pd.DateOffset(hours=1.1), 3 * pd.DateOffset(seconds=0.7)], ["01:06:00", "00:00:02.1"]),
    ],
)
def test_an_upload_keeps_values_that_arrow_would_change(db, values, expected):
    assert answer(db, {"x": values}, "SELECT x::TEXT FROM t")[0].to_pylist() == expected


FINE = pd.Timestamp("2026-01-01 00:00:00.123456789")


@pytest.mark.parametrize(
    ("nest", "item"), [(lambda t: t, "x"), (lambda t: [t], "x[1]"), (lambda t: {"t": t}, "x.t")]
)
def test_zoned_objects_keep_their_nanoseconds(db, nest, item):
    times = [None, MIXED[1].replace(tzinfo=dt.UTC), FINE.tz_localize("Asia/Tokyo"), pd.NaT]
    values = list(map(nest, times))
    for frame in pd.DataFrame({"x": pd.Series(values, dtype=object)}), {"x": values}:
        found = answer(db, frame, f"SELECT epoch_ns({item}) FROM t")[0].to_pylist()
        assert found == [None, pd.Timestamp(times[1]).value, times[2].value, None]


@pytest.mark.parametrize("zone", [None, dt.UTC])
def test_nanoseconds_beside_a_time_that_they_do_not_reach_are_refused_by_name(db, zone):
    fine, far = FINE.tz_localize(zone), dt.datetime(9999, 12, 31, tzinfo=zone)
    with pytest.raises(foresum.TableError, match=r"x has 9999-12-31.*\.123456789.*floor"):
        db.upload("t", {"x": [fine, far]})
    found = answer(db, {"x": [fine.floor("us"), far]}, "SELECT year(x) FROM t")
    assert found[0].to_pylist() == [2026, 9999]


def test_dicts_of_different_labels_are_not_paired_by_place(db):
    with pytest.raises(foresum.TableError, match="different indexes"):
        db.upload("crossed", {"x": {"a": 1, "b": 2}, "y": {"b": 2, "a": 1}})


def answer(db, frame, sql):
    table = db.upload("t", frame)
    try:
        return db.submit(sql).result()
    finally:
        table.drop()


TWICE = pd.DataFrame({"k": [3, 1, 1], "x": [30, 10, 10]})


@pytest.mark.parametrize(
    "frame",
    [
        TWICE.sort_values("k"),
        pd.concat([TWICE, TWICE]),
        TWICE.set_index("k", drop=False),
        TWICE.set_index("x", append=True),
    ],
)
def test_row_numbers_do_not_become_a_column(db, frame):
    found = answer(db, frame, "SELECT DISTINCT * FROM t ORDER BY k")
    assert found.to_pydict() == {"k": [1, 3], "x": [10, 30]}


DAYS = dt.timedelta(days=3)


@pytest.mark.parametrize(
    ("frame", "item", "expected"),
    [
        ({"x": [MIXED[0], pd.NaT]}, "min(x)", "2026-01-01"),
        ({"x": [[MIXED[0], pd.NaT]]}, "x", "[2026-01-01, NULL]"),
        (pd.DataFrame({"x": [tuple(MIXED)]}), "x[2]", "2026-01-02 10:30:00"),
        (pd.DataFrame({"x": [np.array(MIXED)]}), "x[2]", "2026-01-02 10:30:00"),
        (pd.DataFrame({"x": pd.Categorical([DAYS])}), "x", "3 days"),
        (pa.table({"x": [[], None, [None, DAYS]]})[1:], "max(x)", "[NULL, 3 days]"),
        (pa.table({"x": [None, {"a": [DAYS], "b": 1}]})[1:], "x.a[1]", "3 days"),
        ({"x": pa.array([[(1, DAYS)]], pa.map_("int8", "duration[s]"))}, "x[1]", "3 days"),
        ({"x": [pa.MonthDayNano([0, 3, 0])]}, "x", "3 days"),
    ],
)
def test_nested_and_missing_times_are_kept(db, frame, item, expected):
    assert answer(db, frame, f"SELECT ({item})::TEXT FROM t")[0].to_pylist() == [expected]


TIERS, SOME = ["low", "it's mid", "unused", "high"], ["high", None, "low", "it's mid"]


@pytest.mark.parametrize(
    "frame",
    [
        pd.DataFrame({"tier": pd.Categorical(SOME, TIERS, ordered=True)}),
        pl.DataFrame({"tier": pl.Series(SOME, dtype=pl.Enum(TIERS))}),
    ],
)
@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT max(tier) FROM t", ["high"]),
        ("SELECT tier FROM t ORDER BY 1", ["low", "it's mid", "high", None]),
        (
            "SELECT tier, count(*) FROM events, t GROUP BY 1 ORDER BY 1 DESC",
            ["high", "it's mid", "low", None],
        ),
        ("SELECT list(tier ORDER BY tier)[2] FROM (FROM events LIMIT 1), t", ["it's mid"]),
        ("SELECT count(*) FROM t WHERE tier = 'unused' OR tier IN ('low', 'none')", [1]),
        ("SELECT count(*) FROM events JOIN t ON tier = country OR upper(tier) = ''", [0]),
    ],
)
def test_ordered_categories_keep_their_order(db, frame, sql, expected):
    assert answer(db, frame, sql)[0].to_pylist() == expected


def pieces(*lists):
    coded = (pa.DictionaryArray.from_arrays([*range(len(n)), None], n, ordered=True) for n in lists)
    return pa.table({"tier": pa.chunked_array(coded)})


@pytest.mark.parametrize(
    ("lists", "expected"),
    [
        ([["low", "high"], ["low", "mid", "high"]], ["low", "mid", "high"]),
        ([["mid", "high"], ["low"], ["low", "mid"]], ["low", "mid", "high"]),
        ([["c", "d"], ["b"], ["a", "d"]], ["a", "b", "c", "d"]),
    ],
)
def test_pieces_with_different_categories_keep_the_order_of_each(db, lists, expected):
    found = answer(db, pieces(*lists), "SELECT tier FROM t ORDER BY 1")[0].to_pylist()
    values = sorted((name for names in lists for name in names), key=expected.index)
    assert found == values + [None] * len(lists)


def test_pieces_that_disagree_about_an_order_are_refused(db):
    with pytest.raises(foresum.Error, match="pieces of tier disagree"):
        db.upload("t", pieces(["a", "b"], ["b", "a"]))


def by_way_of_parquet(folder, tiers, **options):
    frame = pd.DataFrame({"tier": pd.Categorical(tiers, TIERS, ordered=True)})
    frame.to_parquet(folder / "t.parquet", row_group_size=2, **options)
    return pq.read_table(folder / "t.parquet")


def test_an_order_that_parquet_did_not_keep_is_refused_with_the_cause(db, tmp_path):
    tiers = ["high", "low", "low", "high"]
    with pytest.raises(foresum.TableError, match=r"pieces of tier disagree.*use_dictionary"):
        db.upload("t", by_way_of_parquet(tmp_path, tiers, use_dictionary=False))
    found = answer(db, by_way_of_parquet(tmp_path, tiers), "SELECT max(tier) FROM t")
    assert found[0].to_pylist() == ["high"]


def test_such_a_file_has_no_trace_of_the_order():
    frames = (pd.DataFrame({"t": pd.Categorical(["a", "b"], list(o), True)}) for o in ("ab", "ba"))
    assert len({frame.to_parquet(use_dictionary=False) for frame in frames}) == 1


@pytest.mark.xfail(strict=True, reason="Arrow gives the rows' order as that of the categories")
def test_an_order_that_parquet_did_not_keep_is_not_made_up(db, tmp_path):
    rows = by_way_of_parquet(tmp_path, ["high", "low"], use_dictionary=False)
    with pytest.raises(foresum.TableError, match="tier"):
        answer(db, rows, "SELECT max(tier) FROM t")


def test_polars_objects_are_uploaded_as_their_values(db):
    frame = pl.DataFrame({"n": [1, 2], "x": pl.Series([Decimal("1.5"), None], dtype=pl.Object)})
    table = db.upload("objects", frame)
    rows = db.submit("FROM objects ORDER BY n").result().to_pydict()
    table.drop()
    assert rows == {"n": [1, 2], "x": [Decimal("1.5"), None]}
    with pytest.raises(foresum.TableError, match="cannot upload"):
        db.upload("objects", pl.DataFrame({"x": pl.Series([object()], dtype=pl.Object)}))


def test_series_are_paired_only_if_their_indexes_agree(db):
    low, high = pd.Series([1, 2], ["x", "y"]), pd.Series([20, 10], ["y", "x"])
    with pytest.raises(foresum.TableError, match="a and b have different indexes"):
        db.upload("paired", {"a": low, "b": high})
    table = db.upload("paired", {"a": low, "b": high.sort_index(), "c": high.array})
    rows = db.submit("FROM paired ORDER BY a").result().to_pydict()
    table.drop()
    assert rows == {"a": [1, 2], "b": [10, 20], "c": [20, 10]}


NOONS = pd.date_range("2024-01-01 12:00", periods=2, tz="UTC")
PAIRS = pd.DataFrame({"k": [1, 2], "at": NOONS})


@pytest.mark.parametrize(
    ("one", "other"),
    [
        (pd.Index([1, 2]), pd.Index([1, 2], "Int64")),
        (pd.Index([1, 2]), pd.Index([1, 2], "int64[pyarrow]")),
        (pd.Index([1, np.nan]), pd.Index([1, None], "Int64")),
        (NOONS, NOONS.tz_convert("Asia/Tokyo")),
        (
            pd.MultiIndex.from_frame(PAIRS),
            pd.MultiIndex.from_frame(PAIRS.convert_dtypes(dtype_backend="pyarrow")),
        ),
    ],
)
def test_the_same_labels_in_another_type_pair_series(db, one, other):
    low = pd.Series([1, 2], one)
    with pytest.raises(foresum.TableError, match="different indexes"):
        db.upload("paired", {"a": low, "b": pd.Series([20, 10], other[::-1])})
    table = db.upload("paired", {"a": low, "b": pd.Series([10, 20], other)})
    rows = db.submit("FROM paired ORDER BY a").result().to_pydict()
    table.drop()
    assert rows == {"a": [1, 2], "b": [10, 20]}


def test_a_tensor_of_half_floats_keeps_its_values(db):
    halves = np.array([[0.1, 2], [3, 4]], np.float16)
    tensor = pa.FixedShapeTensorArray.from_numpy_ndarray(halves)
    rows = pa.table({"x": tensor, "inner": pa.StructArray.from_arrays([tensor], ["x"])})[1:]
    table = db.upload("tensors", rows)
    found = db.submit("FROM tensors").result().to_pylist()
    table.drop()
    assert found == [{"x": [3, 4], "inner": {"x": [3, 4]}}]


def test_numbers_of_types_that_duckdb_lacks_keep_their_values(db):
    half, cents = pa.array(np.array([0.1], np.float16)), [Decimal("1.25")]
    rows = pa.table(
        {
            "half": half,
            "vector": pa.FixedSizeListArray.from_arrays(half, 1),
            "coded": pa.DictionaryArray.from_arrays([0], half),
            "wide": pa.array(cents, pa.decimal256(20, 2)),
            "widest": pa.array([{"a": cents}], pa.struct({"a": pa.list_(pa.decimal256(76, 2))})),
            "round": pa.array([Decimal(99900)], pa.decimal128(3, -2)),
            "small": pa.array([Decimal(12)]).view(pa.decimal128(2, 5)),
        }
    )
    table = db.upload("numbers", rows)
    found = db.submit("FROM numbers").result().to_pylist()
    table.drop()
    assert found == rows.to_pylist()


@pytest.mark.parametrize(
    "values",
    [
        pa.array([Decimal(10**40)]),
        pa.array([Decimal("0." + "1" * 45)]),
        pa.UnionArray.from_dense(pa.array([0], "int8"), pa.array([0], "int32"), [pa.array([1])]),
    ],
)
def test_a_column_that_no_query_could_read_is_refused(db, values):
    with pytest.raises(foresum.TableError, match=r"x is (decimal256|dense_union)"):
        db.upload("unreadable", pa.table({"x": values}))


def test_columns_that_share_categories_compare_by_them(db):
    was, now = (pd.Categorical([each], TIERS, ordered=True) for each in ("low", "high"))
    sql = "SELECT now > was, (lag(was, 1, 'unused') OVER ())::TEXT FROM t"
    found = answer(db, pd.DataFrame({"was": was, "now": now}), sql)
    assert [column[0].as_py() for column in found.columns] == [True, "unused"]


def test_the_keys_of_an_index_of_several_levels_are_kept(db):
    found = answer(db, pd.concat({2020: TWICE, 2021: TWICE}), "SELECT DISTINCT * FROM t")
    assert (len(found), set(found["__index_level_0__"].to_pylist())) == (4, {2020, 2021})


def test_an_index_keeps_its_name_beside_two_levels_of_columns(db):
    frame = TWICE.groupby("k").agg({"x": ["sum", "max"]})
    assert answer(db, frame, "SELECT k FROM t ORDER BY k")[0].to_pylist() == [1, 3]


def test_durations_are_refused_if_they_would_lose_nanoseconds(db):
    fine = pa.array([1000, None, -1002], pa.duration("ns"))
    for column in fine, fine.dictionary_encode(), pa.ListArray.from_arrays([0, 3], fine):
        with pytest.raises(foresum.TableError, match="x has durations with nanoseconds"):
            db.upload("fine", pa.table({"x": column}))
    frame = {"x": pa.array([1000, None, -2000], pa.duration("ns"))}
    assert answer(db, frame, "SELECT count(DISTINCT x) FROM t")[0].to_pylist() == [2]


@pytest.mark.parametrize("wrap", [list, lambda v: pd.Series(v, dtype=object), lambda v: [v]])
def test_a_duration_that_is_an_object_keeps_its_nanoseconds_or_is_refused(db, wrap):
    with pytest.raises((ValueError, foresum.Error), match="wait has durations with nanoseconds"):
        db.upload("waits", {"wait": wrap([pd.Timedelta(1000), pd.Timedelta(1500)])})
