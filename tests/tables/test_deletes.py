"""No way of reading a lake counts a row that its log has deleted, or mistakes a renamed column."""

from decimal import Decimal
from itertools import count

import duckdb
import numpy as np
import pyarrow as pa
import pytest

import foresum
from foresum import native
from foresum.model.errors import TableError
from foresum.scan import decode
from foresum.tables.lakes import deletes, delta
from tests.tables.deleting import LAKES
from tests.tables.rig import SOURCE, add, ask, summary
from tests.tables.test_lakes import by_x, read, rows
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|new version)")
QUERIES = [
    "SELECT count(*), count(b), min(a), max(a), sum(a), sum(b) FROM {}",
    "SELECT k, count(*), sum(a), max(b) FROM {} GROUP BY k ORDER BY k",
    "SELECT count(DISTINCT x), sum(b) FROM {} WHERE k = 'k1' AND a % 3 = 0",
    "SELECT x, a FROM {} ORDER BY a DESC NULLS LAST, x LIMIT 5",
    "SELECT count(*) FROM {} WHERE b IS NULL OR k = 'doomed'",
]


@pytest.fixture(params=LAKES)
def make(request, tmp_path):
    def make(first, **options):
        lake = LAKES[request.param](tmp_path / "lake", first.schema, request.param)
        lake.append(first, **options)
        return lake

    return make


def test_a_delete_makes_new_chunks_of_just_its_own_files(engine, make):
    lake = make(rows(*range(6), y=[None, 1, 1, None, 1, 1]), row_group_size=2)
    lake.append(rows(6, 7, y=[1, 1]))
    lake.append(rows(8, y=[1]))
    table = add(engine, lake.source)
    for step in {0: [0, 5]}, {0: [2, 3], 2: [0]}, {1: [1]}:
        lake.delete(step)
        before, table = table, add(engine, lake.source, table)
        assert len(table.everything - before.everything) == len(step)
        assert read(engine, table) == by_x(lake.truth())
        assert sum(table.summaries["rows"].to_pylist()) == len(lake.truth())
    assert (summary(table, "nulls", "x"), summary(table, "nulls", "y")) == ([0] * 3, [None, 0, 0])
    later = ask(engine, table, "SELECT x, _block FROM t", blocks=lambda _, n: range(1, n))
    assert later == [(4, 2)]


def test_the_decoder_reads_a_renamed_column(engine, make):
    lake = make(rows(1, 2, y=[3, 4]))
    lake.rename({"x": "y", "y": "x"})
    table = add(engine, lake.source)
    eventually(native.is_ready)
    with decode.open_chunk(SOURCE, table.layout, table.chunks[0], ["x"], decode.Texts()) as file:
        assert file.read("x", [0]).by_row()[1:].tolist() == [3, 4]


def test_a_deleted_value_fails_no_query(engine, make):
    texts = ["bad" if n % 1000 == 7 else "1" for n in range(300_000)]
    lake = make(rows(*range(len(texts)), y=texts))
    lake.delete({0: range(7, len(texts), 1000)})
    table = add(engine, lake.source)
    for sql in "sum(y::INT) FROM t", "count(*) FROM t WHERE y::INT = 1":
        assert ask(engine, table, f"SELECT {sql}") == [(299_700,)]


def test_deletes_and_renames_apply_to_a_file_that_is_read_from_a_copy(engine, make):
    prices = pa.array(map(Decimal, range(6)), pa.decimal128(20, 2))
    split = {"use_byte_stream_split": True, "use_dictionary": False, "row_group_size": 2}
    lake = make(rows(*range(6), y=prices), **split)
    lake.delete({0: [0, 3]})
    lake.rename({"y": "price"})
    table = add(engine, lake.source)
    assert table.layout.shapes[0].dialect.is_copied
    assert ask(engine, table, "SELECT sum(price) FROM t", blocks=lambda *_: [1, 2]) == [(11,)]


@pytest.mark.parametrize("is_missing", [False, True], ids=["damaged", "missing"])
def test_a_commit_whose_deletes_cannot_be_read_is_not_taken(engine, make, is_missing):
    lake = make(rows(1, 2, 3))
    table, old = add(engine, lake.source), set(lake.source.rglob("*"))
    lake.delete({0: [1]})
    (path,) = (p for p in set(lake.source.rglob("*")) - old if p.suffix not in (".json", ".avro"))
    data = path.read_bytes()
    path.unlink()
    if not is_missing:
        path.write_bytes(data[:36] + b"\xff" + data[37:-1])
    with pytest.raises(TableError, match=path.name):
        add(engine, lake.source, table)


def test_delta_names_its_vectors_in_z85():
    """The first and the last are the examples in Delta Lake's protocol."""
    vector = {"storageType": "u", "pathOrInlineDv": "ab^-aqEH.-t@S}K{vb[*k^", "offset": 4}
    vector |= {"sizeInBytes": 36, "cardinality": 2}
    name = "deletion_vector_d2c639aa-8816-431a-aaf6-d3fe2512ff61.bin"
    assert delta._deletes(vector, "/t").path == f"/t/ab/{name}"
    vector |= {
        "storageType": "i",
        "pathOrInlineDv": "^Bg9^0rr910000000000iXQKl0rr91000315c8Xg0@@Ma",
    }
    assert list(deletes.positions((delta._deletes(vector, "/t"),))) == [3, 7]
    vector |= {"pathOrInlineDv": "wi5b=000010000siXQKl0rr91000f55c8Xg0@@D72lkbi5=-{L"}
    vector |= {"sizeInBytes": 40, "cardinality": 6}
    assert list(deletes.positions((delta._deletes(vector, "/t"),))) == [3, 4, 7, 11, 18, 29]


def test_answers_follow_random_deletes_updates_and_renames(shared_cluster, make, request):
    dice, starts, size = np.random.default_rng(1), count(), 50_000
    name = f"changing_{request.node.callspec.id}"

    def batch():
        a, keys = dice.integers(0, 1000, size), dice.choice(["k1", "k2", "k3"], size).tolist()
        a[0], keys[0] = 10**9, "doomed"
        b = pa.array(dice.integers(0, 9, size), mask=dice.random(size) < 0.1)
        return pa.table({"x": np.arange(size) + size * next(starts), "k": keys, "a": a, "b": b})

    def delete():
        files = dice.permutation(len(lake.files))[:3].tolist()
        shares = zip(files, [0.001, 0.5, 1], strict=True)
        lake.delete({n: {0, *np.flatnonzero(dice.random(size) < p).tolist()} for n, p in shares})

    def update():
        delete()
        lake.append(batch(), row_group_size=8000)

    lake = make(batch())
    for _ in range(4):
        lake.append(batch(), row_group_size=8000)
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table(name, lake.source, seed=1)
        for step in list, delete, lambda: lake.rename({"a": "b", "b": "a"}), update:
            step()
            oracle = duckdb.connect().register(name, lake.truth())
            for settle in table.refresh, table.wait:
                settle()
                for sql in (each.format(name) for each in QUERIES):
                    job = db.submit(sql, reuse=settle == table.refresh)
                    found = [tuple(row.values()) for row in job.result(50).to_pylist()]
                    assert found == oracle.sql(sql).fetchall(), sql
            assert not db.table(name).info.problem
        (job := db.submit(QUERIES[2].format(name), reuse=False)).result(50)
        assert job.verify() == []
        table.drop()


def test_a_purge_keeps_a_file_whose_rows_are_all_deleted(tmp_path):
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        for mode in "name", "parquet":
            lake = LAKES[mode](tmp_path / mode, rows(1, y=[1]).schema, mode)
            for x in 1, 2:
                lake.append(rows(x, y=[10 * x]))
            table = db.add_table(mode, lake.source)
            lake.delete({0: [0]})
            db.purge(mode)
            lake.rename({"x": "y", "y": "x"})
            table.refresh()
            assert db.submit(f'SELECT sum(x) FROM "{mode}"').result(60)[0].to_pylist() == [20]
