"""Parquet's older forms of lists are read by the format's compatibility rules, or refused."""

import random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.model.errors import TableError
from tests.tables.nesting import Node, draw, meaning, parse, write_nested
from tests.tables.rig import add, ask, types
from tests.tables.test_lakes import catalog, iceberg

__all__ = ["catalog"]
FORMS = [
    "?a:LIST(*item)",
    "?a:LIST(*item(!x?y))",
    "?a:LIST(*array:LIST(*array))",
    "?a:LIST(*list(*x))",
    "?a:LIST(*array(?x))",
    "?a:LIST(*a_tuple(!x))",
    "?a:LIST(*b_tuple(?x))",
    "?a:LIST(*bag(?array))",
    "?a:LIST(*array(?x(?x)))",
    "?a:LIST(*list(?element(?x)))",
    "?a:LIST(*array:LIST(*array(?y)))",
    "?a:LIST(*array(?x:LIST(*array(?y))))",
    "?a:MAP(*map:KV(!key?value:LIST(*array(?x))))",
    "*a",
    "*a(?x)",
    "*a(*x(?select))",
    "?a(*x(!y)?z)",
]


def written(path, nodes, seed=0):
    """Gives its rows."""
    chance = random.Random(seed)
    groups = [[draw(nodes, chance) for _ in range(20)] for _ in range(2)]
    write_nested(path, nodes, *groups)
    return [tuple(meaning(nodes, record).values()) for group in groups for record in group]


def read(engine, table):
    return ask(engine, table, "SELECT * EXCLUDE (_chunk) FROM t")


@pytest.mark.parametrize("schema", FORMS)
def test_each_form_is_read_alone_and_beside_the_newer_one(engine, tmp_path, schema):
    rows = written(path := tmp_path / "old.parquet", parse(schema))
    assert read(engine, table := add(engine, tmp_path)) == rows
    pq.write_table(pq.read_table(path), tmp_path / "new.parquet")
    assert types(both := add(engine, tmp_path)) == types(table)
    assert sorted(read(engine, both), key=str) == sorted(rows * 2, key=str)


def test_an_item_whose_one_field_has_no_name_is_read(engine, tmp_path):
    pq.write_table(pa.table({"x": [[{"": 7}]]}), tmp_path / "a.parquet")
    assert ask(engine, add(engine, tmp_path), "SELECT x[1][1] FROM t") == [(7,)]


def any_node(chance, depth, name="a", repetitions="!?*"):
    repetition = chance.choice(repetitions)
    form = chance.choice(["leaf", "one", "one", "two", "LIST", "LIST", "MAP"]) if depth else "leaf"
    if form == "LIST":
        inner = chance.choice(["list", "array", f"{name}_tuple"])
        return Node(repetition, name, form, [any_node(chance, depth - 1, inner, "*")])
    if form == "MAP":
        pair = [Node("!", "key", "", []), any_node(chance, depth - 1, "value", "!?")]
        return Node(repetition, name, form, [Node("*", "map", chance.choice(["", "KV"]), pair)])
    names = {"leaf": "", "one": "x", "two": "xy"}[form]
    return Node(repetition, name, "", [any_node(chance, depth - 1, each) for each in names])


def test_no_nesting_is_misread(engine, tmp_path):
    """Only what pyarrow rejects too is refused."""
    chance, path, taken = random.Random(0), tmp_path / "a.parquet", 0
    for seed in range(200):
        rows = written(path, nodes := [any_node(chance, 4)], seed)
        try:
            table = add(engine, path)
        except TableError:
            with pytest.raises((pa.ArrowInvalid, OSError)):
                pq.read_schema(path)
        else:
            assert read(engine, table) == rows, nodes
            taken += 1
    assert taken > 100


def test_a_lake_renames_the_field_of_an_old_list(engine, catalog, tmp_path):
    rows = written(path := tmp_path / "old.parquet", parse("?a:LIST(*array(?x))"))
    kind = pa.list_(pa.struct({"x": "int64"}))
    table = iceberg(catalog, pa.table({"a": pa.array([], kind)}))
    pq.write_table(pq.read_table(path).cast(pa.schema({"a": kind})), tmp_path / "lake.parquet")
    table.add_files([f"file://{tmp_path}/lake.parquet"])
    path.replace(tmp_path / "lake.parquet")
    table.update_schema().rename_column("a.element.x", "price").commit()
    renamed = [(own and [{"price": item["x"]} for item in own],) for (own,) in rows]
    assert read(engine, add(engine, table.metadata_location.removeprefix("file://"))) == renamed


def test_scans_and_synopses_agree_on_an_old_list(shared_cluster, tmp_path):
    nodes = parse("!n ?deals:LIST(*array(?price))")
    rows = [row for n in range(3) for row in written(tmp_path / f"{n}.parquet", nodes, n)]
    firsts = [deals[0] for _, deals in rows if deals]
    total = sum(first["price"] or 0 for first in firsts)
    with foresum.connect(shared_cluster.url) as db:
        (table := db.add_table("old_lists", tmp_path)).wait()
        job = db.submit("SELECT count(deals[1]), sum(deals[1].price), sum(n) FROM old_lists")
        found = [column[0].as_py() for column in job.result(60).columns]
        assert found == [len(firsts), total, sum(n for n, _ in rows)]
        assert not table.info.problem
        table.drop()
