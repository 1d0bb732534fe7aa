"""Delta Lake and Iceberg tables, written by their own libraries and compared with their reads."""

import datetime as dt
import json
import shutil
import subprocess
import sys
import threading
import uuid
from contextlib import nullcontext
from decimal import Decimal
from functools import partial
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, Field, write_deltalake
from pyiceberg import manifest, types
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import DayTransform

import foresum
from foresum.model.errors import TableError
from tests.tables.rig import add, ask, summary, write
from tests.tables.rig import types as types_of
from tests.waiting import eventually

NOON = dt.datetime(2026, 3, 1, 12, 0, 0, 5)
KEYS = {
    "text": pa.array(["a b/%20é=+'", "NULL", None]),
    "zip": pa.array(["01", "2", "3"]),
    "small": pa.array([-1, 0, None], pa.int32()),
    "amount": pa.array([Decimal("1.50"), Decimal("0.01"), None], pa.decimal128(9, 2)),
    "flag": pa.array([True, False, None]),
    "day": pa.array([NOON.date(), dt.date(1969, 12, 31), None]),
    "instant": pa.array([NOON, NOON, None], pa.timestamp("us", "UTC")),
    "local": pa.array([NOON, NOON, None], pa.timestamp("us")),
}


def rows(*numbers, **others):
    return pa.table({"x": pa.array(numbers, pa.int64()), **others})


def read(engine, table):
    names = list(types_of(table))
    found = ask(engine, table, "SELECT * EXCLUDE (_chunk) FROM t ORDER BY x")
    return [dict(zip(names, row, strict=True)) for row in found]


def by_x(arrow):
    return sorted(arrow.to_pylist(), key=lambda row: row["x"])


def commit(folder, *actions):
    """For what deltalake does not write."""
    path = folder / f"_delta_log/{DeltaTable(folder).version() + 1:020}.json"
    path.write_text("\n".join(map(json.dumps, actions)))


def action(folder, kind):
    lines = (folder / f"_delta_log/{0:020}.json").read_text().splitlines()
    return next(each[kind] for each in map(json.loads, lines) if kind in each)


def protocol(*features):
    lists = {"readerFeatures": features, "writerFeatures": features}
    return {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **lists}}


def catalog_in(folder):
    catalog = SqlCatalog("lake", uri=f"sqlite:///{folder}/catalog.db", warehouse=folder.as_uri())
    catalog.create_namespace("n")
    return catalog


@pytest.fixture
def catalog(tmp_path):
    return catalog_in(tmp_path)


def iceberg(catalog, first):
    table = catalog.create_table("n.t", first.schema)
    table.append(first)
    return table


def hinted(table):
    """Its folder, with a hint of what its catalog has committed."""
    folder, _, name = table.metadata_location.removeprefix("file://").rpartition("/")
    Path(folder, "version-hint.text").write_text(name.removesuffix(".metadata.json") + "\n")
    return table.location()


def commit_file(own, tmp_path, content, format):
    file = manifest.DataFile.from_args(
        content=manifest.DataFileContent(content),
        file_path=str(write(tmp_path / "deletes.parquet", {"x": [1]})),
        file_format=manifest.FileFormat(format),
        partition=manifest.Record(),
        record_count=1,
        file_size_in_bytes=1,
    )
    file.spec_id = 0
    with own.transaction() as changes, changes.update_snapshot().fast_append() as append:
        append.append_data_file(file)


def test_delta_counts_only_the_files_of_its_newest_commit(engine, tmp_path):
    folder = tmp_path / "k=outside" / "t é"
    write_deltalake(folder, rows(1, 2))
    table = add(engine, folder)
    for step in (
        lambda: write_deltalake(folder, rows(3, 4), mode="append"),
        lambda: DeltaTable(folder).delete("x = 3"),
        lambda: DeltaTable(folder).create_checkpoint(),
        lambda: DeltaTable(folder).update({"x": "x + 10"}, predicate="x = 1"),
        lambda: DeltaTable(folder).optimize.compact(),
        lambda: write(folder / "uncommitted.parquet", {"x": [99]}),
        lambda: write_deltalake(folder, rows(7), mode="overwrite"),
        lambda: DeltaTable(folder).restore(1),
    ):
        step()
        table = add(engine, f"{folder}/", table)
        assert read(engine, table) == by_x(pa.table(DeltaTable(folder).scan()))
    assert len(list(folder.glob("*.parquet"))) > len(table.chunks) == 2


@pytest.mark.parametrize("format", ["delta", "iceberg"])
def test_partition_values_have_their_types_in_any_time_zone(engine, tmp_path, catalog, format):
    given = rows(1, 2, 3, **KEYS)
    if format == "delta":
        write_deltalake(source := tmp_path / "t", given, partition_by=list(KEYS))
    else:
        own = catalog.create_table("n.t", given.schema)
        with own.update_spec() as spec:
            for key in KEYS:
                spec.add_identity(key)
        own.append(given)
        source = hinted(own)
    table = add(engine, source)
    engine.use_time_zone("Asia/Tokyo")
    assert read(engine, table) == given.to_pylist()
    engine.use_time_zone("UTC")
    assert [types_of(table)[key] for key in ("zip", "small")] == ["VARCHAR", "INTEGER"]
    assert sorted(summary(table, "min", "zip")) == ["01", "2", "3"]


def test_delta_takes_values_from_its_log_and_not_from_folders(engine, tmp_path):
    write_deltalake(tmp_path, rows(1, k=["a"]), partition_by=["k"])
    path = write(tmp_path / "k=wrong/j=1/f.parquet", {"x": [2], "k": ["stored"], "extra": [5]})
    facts = {"partitionValues": {"k": "right"}, "size": path.stat().st_size, "stats": None}
    commit(tmp_path, {"add": action(tmp_path, "add") | facts | {"path": path.as_uri()}})
    before = add(engine, tmp_path)
    assert read(engine, before) == [{"x": 1, "k": "a"}, {"x": 2, "k": "right"}]
    write_deltalake(tmp_path, rows(3, k=["a"], extra=[6]), mode="append", schema_mode="merge")
    after = add(engine, tmp_path, before)
    assert [row["extra"] for row in read(engine, after)] == [None, 5, 6]
    assert [chunk.path == str(path) for chunk in before.chunks if chunk.id in after.by_id] == [
        False
    ]
    assert sorted(summary(after, "nulls", "extra")) == [0, 0, 1]


def test_delta_follows_a_widened_type(engine, tmp_path):
    write_deltalake(tmp_path, pa.table({"x": pa.array([2**31 - 1], pa.int32())}))
    before, metadata = add(engine, tmp_path), action(tmp_path, "metaData")
    metadata["schemaString"] = metadata["schemaString"].replace("integer", "long")
    commit(tmp_path, protocol("typeWidening"), {"metaData": metadata})
    after = add(engine, tmp_path, before)
    assert ask(engine, after, "SELECT x + x FROM t") == [(2**32 - 2,)]
    assert after.everything == before.everything


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_delta_follows_a_partition_that_is_widened_to_a_time(engine, tmp_path, has_checkpoint):
    write_deltalake(tmp_path, rows(1, 2, at=[NOON.date(), None]), partition_by=["at"])
    before, metadata = add(engine, tmp_path), action(tmp_path, "metaData")
    file = action(tmp_path, "add") | {"path": "b.parquet", "stats": None}
    if has_checkpoint:
        DeltaTable(tmp_path).create_checkpoint()
    metadata["schemaString"] = metadata["schemaString"].replace('"date"', '"timestamp_ntz"')
    write(tmp_path / "b.parquet", rows(3))
    later = {"add": file | {"partitionValues": {"at": str(NOON)}}}
    commit(tmp_path, protocol("typeWidening", "timestampNtz"), {"metaData": metadata}, later)
    for previous in None, before:
        found = [row["at"] for row in read(engine, add(engine, tmp_path, previous))]
        assert found == [dt.datetime(2026, 3, 1), None, NOON]


def test_delta_refuses_by_name_what_it_does_not_apply(engine, tmp_path):
    write_deltalake(
        own := tmp_path / "t", rows(1, 2), configuration={"delta.enableDeletionVectors": "true"}
    )
    table = add(engine, own)
    file, metadata = action(own, "add"), action(own, "metaData")
    metadata["schemaString"] = metadata["schemaString"].replace("long", "variant")
    for name, actions in {
        "variantType": [protocol("variantType"), {"metaData": metadata}],
        "timeTravelToTheFuture": [protocol("timeTravelToTheFuture")],
        "gone.parquet is missing": [{"add": file | {"path": "gone.parquet"}}],
    }.items():
        commit(own, *actions)
        for previous in None, table:
            with pytest.raises(TableError, match=name):
                add(engine, own, previous)
        (own / f"_delta_log/{1:020}.json").unlink()


def test_a_commit_is_taken_whole_or_not_at_all(engine, tmp_path):
    write_deltalake(tmp_path, rows(1))
    table, old = add(engine, tmp_path), set(tmp_path.glob("*.parquet"))
    write_deltalake(tmp_path, rows(2), mode="append")
    (new,) = set(tmp_path.glob("*.parquet")) - old
    write_deltalake(tmp_path, rows(3), mode="append")
    new.write_bytes(new.read_bytes()[:-9])
    with pytest.raises(TableError, match=new.name):
        add(engine, tmp_path, table)


def test_no_way_in_reads_it_as_plain_parquet(engine, tmp_path, monkeypatch):
    write_deltalake(tmp_path, rows(1, k=["a"]), partition_by=["k"])
    write_deltalake(tmp_path, rows(2, k=["a"]), mode="overwrite")
    table = add(engine, tmp_path)
    for inside in "k=a", "*/*.parquet", "**", table.chunks[0].path:
        with pytest.raises(TableError, match="Add the table's own folder"):
            add(engine, tmp_path / inside)
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "deltalake", None)
        patch.delitem(sys.modules, "foresum.tables.lakes.delta")
        with pytest.raises(TableError, match=r"foresum\[delta\]"):
            add(engine, tmp_path)
    write(tmp_path / ".hoodie/hoodie.properties", {"x": [0]})
    with pytest.raises(TableError, match="Hudi"):
        add(engine, tmp_path)
    for log in ".hoodie", "_delta_log":
        shutil.rmtree(tmp_path / log)
    with pytest.raises(TableError, match="lost its log"):
        add(engine, tmp_path, table)


def test_iceberg_follows_its_snapshots_and_its_schema(engine, catalog):
    point = pa.struct([("a", pa.int32()), ("b", pa.string())])
    others = {
        "n": pa.array([1, 2], pa.int32()),
        "ts": [NOON, NOON + dt.timedelta(1)],
        "p": pa.array([{"a": 1, "b": "u"}, None], point),
        "tags": [["t"], []],
        "m": pa.array([[("k", 1)], None], pa.map_(pa.string(), pa.int64())),
        "id": pa.array([uuid.uuid4().bytes, None], pa.uuid()),
    }
    own = iceberg(catalog, rows(1, 2, **others))
    table = first = add(engine, hinted(own))
    for step in (
        lambda: own.update_schema().add_column("late", types.StringType()).commit(),
        lambda: own.update_schema().update_column("n", types.LongType()).commit(),
        lambda: own.update_spec().add_field("ts", DayTransform()).commit(),
        lambda: own.append(rows(3, 4, n=[2**40, 5], ts=others["ts"], late=["l", None])),
        lambda: own.update_schema().delete_column("p.b").commit(),
        lambda: own.update_schema().add_column(("p", "c"), types.StringType()).commit(),
        lambda: own.update_schema().delete_column("tags").move_first("late").commit(),
        lambda: own.delete("x = 4"),
    ):
        step()
        table = add(engine, hinted(own), table)
        truth = own.scan().to_arrow()
        assert list(types_of(table)) == truth.column_names
        for row, true in zip(read(engine, table), by_x(truth), strict=True):
            assert row | {"id": str(row["id"])} == true | {"id": str(true["id"])}
    assert first.everything <= table.everything
    pinned = add(engine, own.metadata.metadata_log[1].metadata_file)
    assert [row["x"] for row in read(engine, pinned)] == [1, 2] and not pinned.layout.notes


@pytest.mark.parametrize(
    ("change", "name"),
    [
        (lambda s: s.rename_column("y", "z"), None),
        (lambda s: s.rename_column("p.a", "c"), None),
        (lambda s: s.rename_column("x", "y").rename_column("y", "x"), None),
        (lambda s: s.delete_column("y").add_column("y", types.LongType()), None),
        (lambda s: s.rename_column("p.a", "b").rename_column("p.b", "a"), None),
        (lambda s: s.rename_column("l.element.a", 'a "b"').rename_column("m.value.a", "c"), None),
        (lambda s: s.delete_column("p.a").add_column(("p", "a"), types.LongType()), None),
        (lambda s: s.add_column("z", types.LongType(), default_value=5), "default value"),
    ],
)
@pytest.mark.parametrize("has_ids", [True, False])
def test_iceberg_knows_a_field_by_its_id(engine, catalog, tmp_path, change, name, has_ids):
    given = rows(
        1,
        y=[2],
        p=[{"a": 3, "b": 4}],
        l=[[{"a": 5}, None]],
        m=pa.array([[("k", {"a": 6})]], pa.map_(pa.string(), pa.struct({"a": pa.int64()}))),
    )
    own = catalog.create_table("n.t", given.schema)
    if has_ids:
        own.append(given)
    else:
        own.add_files([str(write(tmp_path / "k=v/imported.parquet", given))])
    table = add(engine, hinted(own))
    assert read(engine, table) == given.to_pylist()
    change(own.update_schema()).commit()
    if not (has_ids or name) and own.scan().to_arrow().to_pylist() == given.to_pylist():
        name = "two columns"  # the mapping has moved, and gives one column's values to another
    for previous in None, table:
        with pytest.raises(TableError, match=name) if name else nullcontext():
            after = add(engine, hinted(own), previous)
            truth = own.scan().to_arrow().to_pylist()
            assert read(engine, after) == truth
            assert truth == given.to_pylist() or not previous or after.ids[0] != table.ids[0]


@pytest.mark.parametrize(
    ("content", "format", "name"),
    [(1, "PARQUET", "not a position delete file"), (2, "PARQUET", "equality delete files"),
     (1, "PUFFIN", "does not say where"), (1, "ORC", "ORC delete"), (0, "ORC", "ORC files")],
)  # fmt: skip
def test_iceberg_refuses_files_that_it_cannot_apply(
    engine, catalog, tmp_path, content, format, name
):
    own = iceberg(catalog, rows(1, 2))
    commit_file(own, tmp_path, content, format)
    with pytest.raises(TableError, match=name):
        add(engine, hinted(own))


def test_iceberg_takes_from_its_log_a_partition_that_a_file_lacks(engine, catalog, tmp_path):
    own = catalog.create_table("n.t", rows(1, day=[NOON.date()]).schema)
    own.update_spec().add_identity("day").commit()
    own.add_files([str(path := write(tmp_path / "a.parquet", rows(1, day=[NOON.date()])))])
    write(path, rows(1))
    assert read(engine, add(engine, hinted(own))) == [{"x": 1, "day": NOON.date()}]


def test_iceberg_refuses_a_file_that_lacks_a_nested_partition_field(engine, catalog):
    given = rows(1, geo=[{"country": "AT", "city": "Graz"}])
    own = catalog.create_table("n.t", given.schema)
    own.update_spec().add_identity("geo.country").commit()
    own.append(given)
    table = add(engine, hinted(own))
    assert read(engine, table) == given.to_pylist()
    path = table.chunks[0].path
    pq.write_table(pq.ParquetFile(path).read(["x", "geo.city"]), path)
    with pytest.raises(TableError, match=r"lacks the field geo\.country"):
        add(engine, hinted(own))


def test_a_folder_is_read_only_at_a_metadata_file_that_is_known_to_be_committed(engine, catalog):
    own = iceberg(catalog, rows(1))
    folder, first = own.location(), Path(own.metadata_location.removeprefix("file://"))
    hint = first.with_name("version-hint.text")
    with pytest.raises(TableError, match=r"does not tell.*iceberg://CATALOG.*one metadata file"):
        add(engine, folder)
    hinted(own)
    own.append(rows(2))  # as far as the folder can tell, this failed
    second = Path(own.metadata_location.removeprefix("file://"))
    table = add(engine, folder)
    assert read(engine, table) == [{"x": 1}]
    for text in second.name, "2":
        hint.write_text(text)
        assert read(engine, add(engine, folder, table)) == [{"x": 1}, {"x": 2}]
    shutil.copy(first, first.with_name("00002-rival.metadata.json"))
    for text in "2", "9", "", "../elsewhere":
        hint.write_text(text)
        with pytest.raises(TableError, match="does not tell"):
            add(engine, folder, table)

    first.rename(first.with_name("v1.metadata.json"))
    second.rename(first.with_name("v2.metadata.json"))
    for path in first.parent.glob("0*.metadata.json"):
        path.unlink()
    hint.write_text("1")  # a Hadoop table's may lag
    assert read(engine, add(engine, folder)) == [{"x": 1}, {"x": 2}]
    catalog.drop_table("n.t")
    iceberg(catalog, rows(9))
    with pytest.raises(TableError, match="two tables"):
        add(engine, folder)


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    """A connection to a cluster whose workers know a catalog, and that catalog."""
    catalog = catalog_in(tmp_path_factory.mktemp("lake"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYICEBERG_CATALOG__LAKE__URI", catalog.properties["uri"])
        with foresum.LocalCluster(workers=2, planners=1) as up, foresum.connect(up.url) as db:
            yield db, catalog


@pytest.mark.filterwarnings("ignore:.*may differ from its files", "ignore:Delete operation")
@pytest.mark.parametrize("format", ["delta", "iceberg"])
def test_jobs_see_whole_commits_as_a_table_is_rewritten(lake, tmp_path, format):
    """Each commit replaces all three files, with rows that hold its number."""
    db, catalog = lake

    def version(number, **others):
        return rows(*[number] * 3000, k=["a", "b", "c"] * 1000, **others)

    if format == "delta":
        source = tmp_path

        def put(given):
            write_deltalake(
                source, given, mode="overwrite", partition_by=["k"], schema_mode="merge"
            )
    else:
        own, source = catalog.create_table("n.t", version(0).schema), "iceberg://lake/n.t"
        own.update_spec().add_identity("k").commit()

        def put(given):
            with own.transaction() as changes:
                changes.update_schema().union_by_name(given.schema).commit()
                changes.overwrite(given)

    put(version(0))
    table = db.add_table(format, source).wait()
    pinned = db.add_table(f"pinned_{format}", source, samples=False, pinned=True)
    assert not table.info.warnings

    def seen(name=format):
        sql = f"SELECT k, count(*) AS n, min(x) AS a, max(x) AS b FROM {name} GROUP BY k ORDER BY k"
        answer = db.submit(sql).result(allow_stale=True).to_pylist()
        number = answer[0]["a"]
        assert answer == [{"k": k, "n": 1000, "a": number, "b": number} for k in "abc"]
        return number

    writer = threading.Thread(target=lambda: [put(version(number)) for number in range(1, 16)])
    writer.start()
    numbers = [seen()]
    eventually(lambda: numbers.append(seen()) or numbers[-1] == 15)
    writer.join()
    assert numbers == sorted(numbers)
    assert seen(pinned.name) == 0
    eventually(lambda: db.table(pinned.name).info.stale)

    put(version(16, y=[2] * 3000))
    eventually(lambda: seen() == 16)
    assert db.submit(f"SELECT sum(y) FROM {format} WHERE k = 'b'").result()[0][0].as_py() == 2000
    if format == "iceberg":
        own.update_schema().rename_column("y", "z").commit()
        eventually(lambda: "z" in db.table(format).columns())
        assert db.submit("SELECT sum(z) FROM iceberg").result()[0][0].as_py() == 6000
        own.update_schema().delete_column("z").commit()
        assert list(table.refresh().columns()) == ["x", "k"]
        assert seen() == 16 and not table.info.stale


ON_NO_ROWS = [
    "SELECT count(*), sum(x), min(k), median(x), count(DISTINCT k) FROM {0}",
    "SELECT k, avg(x) FROM {0} WHERE x > 0 GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
    "SELECT k, count(*) FROM {0} GROUP BY ROLLUP (k)",
    "FROM {0} ORDER BY x LIMIT 5",
    "FROM {0} WHERE x = 1",
    "SELECT count(*) FROM {0} WHERE x >= (SELECT max(x) FROM {0})",
    "SELECT count(*), count(t.k) FROM {0}_other o LEFT JOIN {0} t USING (x)",
    "SELECT count(*) FROM {0} a JOIN {0} b USING (x)",
]


@pytest.mark.filterwarnings("ignore:Delete operation")
@pytest.mark.parametrize("format", ["delta", "iceberg"])
def test_a_commit_that_leaves_no_files_makes_an_empty_table(lake, tmp_path, format):
    (db, catalog), name = lake, f"empty_{format}"
    given, other = rows(1, 2, k=["a", "b"]), rows(*range(1000))
    if format == "delta":
        own = DeltaTable.create(source := tmp_path / "t", given.schema, partition_by=["k"])
        append, clear = partial(write_deltalake, own, mode="append"), own.delete
        widen = partial(own.alter.add_columns, Field("y", "long"))
    else:
        own, source = catalog.create_table("n.empty", given.schema), "iceberg://lake/n.empty"
        append, clear = own.append, own.delete

        def widen():
            own.update_schema().add_column("y", types.LongType()).commit()

    def agrees(truth):
        oracle = duckdb.connect().register(name, truth).register(f"{name}_other", other)
        for sql in (each.format(name) for each in ON_NO_ROWS):
            snapshot = (job := db.submit(sql)).wait_exact()
            found = [tuple(row.values()) for row in snapshot.values.to_pylist()]
            assert sorted(found, key=str) == sorted(oracle.sql(sql).fetchall(), key=str), sql
            assert not snapshot.stale and job.story() is not None
        assert len(db.submit("FROM system.synopses, system.tables").result())

    db.add_table(f"{name}_other", write(tmp_path / "other.parquet", other))
    table = db.add_table(name, source).wait()
    agrees(given[:0])
    for truth, step in (given, partial(append, given)), (given[:0], clear):
        step()
        eventually(lambda truth=truth: db.table(name).info.rows == len(truth))
        table.wait()
        agrees(truth)
    widen()
    eventually(lambda: list(db.table(name).columns()) == ["x", "k", "y"])
    db.purge(name)
    assert db.query(f"SELECT count(y) FROM {name}").values[0].to_pylist() == [0]


def test_nothing_else_needs_the_extras():
    code = "import sys, foresum.worker.node, foresum.coordinator.node; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "foresum.tables.lakes.finding" in loaded and not {"deltalake", "pyiceberg"} & {*loaded}
