"""Ordered categories keep their order inside a list, a struct or a map."""

import polars as pl
import pyarrow as pa
import pytest

import foresum

LEVEL = pl.Enum(["low", "mid", "high"])


def coded(names, *places):
    return pa.DictionaryArray.from_arrays(pa.array(places, pa.int8()), names, ordered=True)


def listed(*pieces):
    return pa.chunked_array(pa.ListArray.from_arrays([0, len(each)], each) for each in pieces)


PAIR = coded(["low", "mid", "high"], 2, 0)
MIXED = pl.Struct({"a b": LEVEL, "at": pl.Date, "n": pl.List(pl.Float32), "text": pl.String})
COLUMNS = {
    "list": (pl.Series([["high", None], None, [], ["low"]], dtype=pl.List(LEVEL)), "x[1]"),
    "array": (pl.Series([["high"], None, ["low"]], dtype=pl.Array(LEVEL, 1)), "x[1]"),
    "lists": (pl.Series([[["high"]], [["low"]]], dtype=pl.List(pl.List(LEVEL))), "x[1][1]"),
    "struct": (pl.Series([{"a b": "high", "n": [1]}, {"a b": "low"}], dtype=MIXED), 'x."a b"'),
    "map": (pa.MapArray.from_arrays([0, 1, 2], ["k", "k"], PAIR), "x['k']"),
    "slice": (pa.ListArray.from_arrays([0, 0, 1, 2], PAIR)[1:], "x[1]"),
    "pieces": (listed(coded(["mid", "high"], 1), coded(["low", "mid"], 0)), "x[1]"),
}


@pytest.fixture(autouse=True)
def tidied(db):
    yield
    for table in db.tables():
        if table.name.startswith("nested_"):
            table.drop()


@pytest.mark.parametrize("kind", COLUMNS)
def test_they_compare_in_their_order_also_once_saved(db, kind):
    column, item = COLUMNS[kind]
    is_polars = isinstance(column, pl.Series)
    db.upload("nested_a", (pl.DataFrame if is_polars else pa.table)({"x": column}))
    db.upload("nested_mid", pl.DataFrame({"mid": pl.Series(["mid"], dtype=LEVEL)}))
    db.query("CREATE TABLE nested_b AS FROM nested_a")
    for table in "nested_a", "nested_b":
        sql = f"SELECT min(y) a, max(y) b, count_if(y > mid) n FROM (SELECT {item} y FROM {table})"
        sql += ", nested_mid"
        assert db.submit(sql).result().to_pylist() == [{"a": "low", "b": "high", "n": 1}]
        back = db.submit(f"FROM {table}").result()["x"].to_pylist()
        assert back == (column.to_list() if is_polars else column.to_pylist())


def test_so_they_do_in_a_tuple(db):
    pair = pa.StructArray.from_arrays([PAIR, pa.array([1, 2])], ["", ""])
    db.upload("nested_a", pa.table({"x": pair}))
    sql = "SELECT min(x[1]) a, max(x)::TEXT b FROM nested_a"
    assert db.submit(sql).result().to_pylist() == [{"a": "low", "b": "(high, 1)"}]


def test_no_rows_are_taken_and_two_orders_are_refused(db):
    db.upload("nested_none", pl.DataFrame(schema={"x": pl.List(LEVEL)}))
    assert not db.submit("FROM nested_none").result()
    with pytest.raises(foresum.TableError, match="disagree"):
        db.upload("nested_a", pa.table({"x": listed(coded(["a", "b"], 0), coded(["b", "a"], 0))}))
