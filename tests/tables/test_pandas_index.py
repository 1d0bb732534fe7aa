"""pandas stores an evenly spaced index only in a file's footer."""

from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.upgrade.reassembly import keeps_samples
from foresum.tables.parquet import indexes, proving
from tests.tables.rig import add, ask, contents, summary, types
from tests.tables.upgrading import upgraded


def save(path, keys, name="store", **options):
    path.parent.mkdir(exist_ok=True)
    pd.DataFrame({"x": range(len(keys))}, keys.rename(name)).to_parquet(path, **options)


def test_a_named_range_is_read_beside_files_that_store_it(engine, tmp_path):
    indexes = [pd.Index([1, 2, 7]), pd.RangeIndex(1, 4), pd.RangeIndex(5, -9, -5), pd.RangeIndex(0)]
    for n, keys in enumerate(indexes):
        save(tmp_path / f"{n}.parquet", keys)
    table = add(engine, tmp_path)
    assert contents(engine, table) == [row for keys in indexes for row in enumerate(keys)]
    assert ask(engine, table, "SELECT count(store) FROM t", ["store"]) == [(9,)]
    assert summary(table, "min", "store") == [1, 1, -5, None]
    assert summary(table, "max", "store") == [7, 3, 5, None]


@pytest.mark.parametrize("is_split", [False, True])
def test_some_blocks_have_their_own_labels(engine, tmp_path, is_split):
    frame = pd.DataFrame({"d": map(Decimal, "0123")}, pd.RangeIndex(10, 14, name="k"))
    options = {"use_byte_stream_split": is_split, "use_dictionary": False}
    frame.to_parquet(tmp_path / "a.parquet", row_group_size=2, **options)
    table = add(engine, tmp_path)
    shapes = tuple(proving.distrusting(shape, {"d"}) for shape in table.layout.shapes)
    for each in table, replace(table, layout=replace(table.layout, shapes=shapes)):
        assert ask(engine, each, "SELECT k, d FROM t", blocks=lambda *_: [1]) == [(12, 2), (13, 3)]


def test_only_a_named_range_of_the_files_own_rows_is_a_column(engine, tmp_path):
    save(tmp_path / "unnamed.parquet", pd.RangeIndex(3), None)
    save(tmp_path / "stored.parquet", pd.RangeIndex(3), "X")
    rows = pa.Table.from_pandas(pd.DataFrame({"x": [1, 2]}).rename_axis("k"))
    pq.write_table(rows.slice(1), tmp_path / "part.parquet")
    pq.write_table(rows.replace_schema_metadata({"pandas": "{}"}), tmp_path / "odd.parquet")
    assert list(types(add(engine, tmp_path))) == ["x"]


def test_it_may_have_a_stated_type(engine, tmp_path):
    save(tmp_path / "a.parquet", pd.RangeIndex(9, 11))
    table = add(engine, tmp_path, types={"store": "VARCHAR"})
    assert contents(engine, table) == [(0, "9"), (1, "10")]


def test_an_old_table_learns_of_it(engine, tmp_path, monkeypatch):
    for n, keys in enumerate([pd.Index([1, 2, 7]), *[pd.RangeIndex(1, 4)] * 3]):
        save(tmp_path / f"{n}.parquet", keys)
    with monkeypatch.context() as patch:
        patch.setattr(indexes, "named_range", lambda _: ("", range(0)))
        old = add(engine, tmp_path, accept_duplicates=True)
    table = upgraded(engine, old)
    assert ask(engine, table, "SELECT count(store) FROM t") == [(12,)]
    assert not keeps_samples(old, table)


def test_jobs_count_it_before_and_after_a_build(tmp_path):
    save(tmp_path / "t/0.parquet", pd.Index([1, 2, 7]))
    for n in range(1, 70):
        save(tmp_path / f"t/{n}.parquet", pd.RangeIndex(n, n + 3))
    with foresum.LocalCluster(workers=1, planners=1) as cluster, foresum.connect(cluster.url) as db:
        table = db.add_table("t", tmp_path / "t")
        for _ in range(2):
            sql = "SELECT count(*) AS n, sum(x)::INT AS x FROM t WHERE store = 7"
            assert db.submit(sql, reuse=False).result().to_pylist() == [{"n": 4, "x": 5}]
            assert not table.wait().info.problem


def test_an_old_table_learns_of_it_in_any_file(engine, tmp_path, monkeypatch):
    for n, name in enumerate([None, "store", None]):
        save(tmp_path / f"{n}.parquet", pd.RangeIndex(3), name)
    with monkeypatch.context() as patch:
        patch.setattr(indexes, "named_range", lambda _: ("", range(0)))
        old = add(engine, tmp_path, accept_duplicates=True)
    assert ask(engine, upgraded(engine, old), "SELECT count(store) FROM t") == [(3,)]
