"""An unordered LIMIT of a join to a lookup keeps the same rows as a stage and as fragments."""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.compiler.runner import Runner
from tests.sql.desk import Desk

BIDS = """SELECT i AS id, (hash(i) % 7)::INT AS slot, (hash(-i) % 999)::INT AS price
    FROM range(9000) r(i)"""
LOOKUPS = {
    "tags": pa.table({"slot": pa.array([3, 1, 2, 1, 3, 3, 9], "int32"), "tag": list("qwertyu")}),
    "wide": pa.table({"n": pa.arange(0, 300_000)}),
}


@pytest.fixture(scope="module")
def duck():
    duck = duckdb.connect(config={"threads": 1})
    duck.execute(f"CREATE TABLE bids AS {BIDS}")
    for name, rows in LOOKUPS.items():
        duck.register(name, rows)
    return duck


@pytest.fixture(scope="module", params=["stage", "fragments"])
def route(request, duck, tmp_path_factory):
    bids, folder = duck.sql("FROM bids").to_arrow_table(), tmp_path_factory.mktemp("bids")
    chunks = [bids[:5000], bids[5000:]]
    if request.param == "fragments":
        return Runner({"bids": chunks}, LOOKUPS)
    for number, chunk in enumerate(chunks):
        pq.write_table(chunk, folder / f"{number}.parquet")
    return Desk({"bids": folder}, LOOKUPS)


@pytest.mark.parametrize("cut", ["LIMIT 7", "LIMIT 5000 OFFSET 2001", "OFFSET 99"])
@pytest.mark.parametrize(
    "rows",
    [
        "bids JOIN tags USING (slot)",
        "bids LEFT JOIN tags USING (slot)",
        "bids LEFT JOIN tags t ON bids.slot = t.slot AND price > 9 * ascii(tag)",
        "bids JOIN tags t ON bids.slot < t.slot WHERE id > 6000",
        "bids, tags",
    ],
)
def test_each_rows_matches_come_together_in_the_order_of_the_files(duck, route, rows, cut):
    sql = f"SELECT price, tag FROM {rows} {{}} {cut}"
    truth = duck.sql(sql.format("ORDER BY id, tag")).to_arrow_table()
    assert route.answer(sql.format("")).to_pydict() == truth.to_pydict()


def test_a_row_with_very_many_matches_gives_its_least(duck, route):
    found = route.answer("SELECT id, -n AS x FROM bids, wide WHERE id BETWEEN 40 AND 49 LIMIT 2")
    assert found.to_pydict() == {"id": [40, 40], "x": [-299_999, -299_998]}


def test_the_items_of_a_joined_rows_list_keep_their_order(duck, route):
    rows = "bids JOIN tags USING (slot) WHERE tag = 'e'"
    ((first,),) = duck.sql(f"SELECT min(id) FROM {rows}").fetchall()
    found = route.answer(f"SELECT unnest([id + 2, id, id + 1]) AS x FROM {rows} LIMIT 2")
    assert found["x"].to_pylist() == [first + 2, first]


ITEMS = "unnest([id + 2, id, id + 1])"


@pytest.mark.parametrize(
    ("rows", "order"),
    [
        (f"SELECT tag, {ITEMS} AS x FROM bids JOIN tags USING (slot)", "(x - id + 1) % 3, tag"),
        (f"SELECT tag, x FROM bids JOIN tags USING (slot), {ITEMS} u(x)", "(x - id + 1) % 3, tag"),
        (f"SELECT x FROM bids LEFT JOIN {ITEMS} u(x) ON true", "(x - id + 1) % 3"),
        (f"SELECT x FROM bids, {ITEMS} u(x) WHERE x IN (FROM range(9))", "(x - id + 1) % 3"),
        ("SELECT id, tag FROM bids, LATERAL (FROM tags WHERE tags.slot >= bids.slot)", "tag"),
        ("SELECT id, tag FROM bids JOIN (FROM tags ORDER BY tag DESC) USING (slot)", "tag"),
    ],
)
def test_one_rows_parts_go_by_their_places_in_its_lists_and_then_by_value(duck, route, rows, order):
    named = rows.replace(" FROM bids", ", id AS own FROM bids", 1)
    sql = f"SELECT * EXCLUDE (own) FROM ({named}) ORDER BY own, {order.replace('id', 'own')}"
    truth = duck.sql(f"{sql} LIMIT 20 OFFSET 1").to_arrow_table()
    assert route.answer(f"{rows} LIMIT 20 OFFSET 1").to_pydict() == truth.to_pydict()
