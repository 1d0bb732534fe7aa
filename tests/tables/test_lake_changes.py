"""What a commit must not make of a lake's files: changed, stale, or another column's."""

import json
import time
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace
from pyiceberg.types import LongType

from foresum.coordinator.files.listings import differences
from foresum.coordinator.upgrade.lakes import as_logged
from foresum.model.errors import TableError
from foresum.tables.sources import watching
from foresum.tables.sources.watching import Look, Watch
from tests.tables.deleting import Delta
from tests.tables.rig import add, ask, write
from tests.tables.test_lakes import action, catalog_in, commit, hinted, iceberg, rows

NESTED = rows(1, s=[{"a": 1, "b": [2]}], m=pa.array([[("k", 1)]], pa.map_("string", "int64")))


def looker(source):
    watch = Watch(str(source).removeprefix("file://"), Path(), None, print)

    def look():
        order, asked = Look(""), time.monotonic()
        watch.update(order, asked)
        return watch.seen(order, asked)

    return look


def test_a_mapped_schema_has_one_digest(tmp_path):
    (lake := Delta(tmp_path, NESTED.schema, "name")).append(NESTED)
    digests = {looker(tmp_path)().declared.digest for _ in range(12)}
    assert len(digests) == 1
    lake.rename({"x": "y"})
    assert looker(tmp_path)().declared.digest not in digests


def test_an_identity_columns_mark_is_no_change_of_schema(tmp_path):
    write_deltalake(tmp_path, NESTED)
    before, metadata = looker(tmp_path)().files, action(tmp_path, "metaData")
    schema = json.loads(metadata["schemaString"])
    schema["fields"][0]["metadata"] = {"delta.identity.highWaterMark": 7}
    commit(tmp_path, {"metaData": metadata | {"schemaString": json.dumps(schema)}})
    assert looker(tmp_path)().files == before


def test_a_pinned_table_with_an_old_digest_differs_only_if_its_schema_does(engine, tmp_path):
    (lake := Delta(tmp_path, NESTED.schema, "name")).append(NESTED)
    table = add(engine, tmp_path)
    old = [replace(c, logged=replace(c.logged, schema="0" * 16)) for c in table.chunks]
    table = replace(table, chunks=old)

    def changed():
        return differences(as_logged(table, seen := looker(tmp_path)())[0], "", seen).lost

    assert changed() == []
    lake.rename({"x": "y"})
    assert changed() == [old[0].path]


def test_a_lagging_hint_is_a_doubt_only_once_it_has_lagged_for_long(tmp_path, monkeypatch):
    own = iceberg(catalog_in(tmp_path), rows(1))
    monkeypatch.setattr(watching, "DOUBT_SECONDS", 3600, raising=False)
    (look := looker(hinted(own)))()
    before = time.monotonic()
    own.append(rows(2))
    lag = time.monotonic() - before
    for seen in look(), look():
        assert (seen.doubt, len(seen.files)) == ("", 1)
        assert seen.age > lag  # so no answer claims to have the commit
    monkeypatch.setattr(watching, "DOUBT_SECONDS", lag)
    assert "may have been committed" in look().doubt
    hinted(own)
    assert (look().doubt, len(look().files), look().age <= 0) == ("", 2, True)


def test_an_empty_delta_commit_is_a_doubt_until_a_checkpoint(tmp_path):
    for n in range(3):
        write_deltalake(tmp_path, rows(n), mode="append")
    (tmp_path / f"_delta_log/{1:020}.json").write_bytes(b"")
    assert "1.json is empty" in looker(tmp_path)().doubt
    DeltaTable(tmp_path).create_checkpoint()
    assert looker(tmp_path)().doubt == ""


@pytest.mark.parametrize("stored", [["x", "new", "price"], ["x", "price", "new"], ["x", "price"]])
@pytest.mark.parametrize("is_dropped", [True, False])
def test_a_name_that_two_iceberg_columns_have_had_is_refused(engine, tmp_path, stored, is_dropped):
    given = rows(1, price=[2], new=[200])
    own = catalog_in(tmp_path).create_table("n.t", given.schema)
    own.add_files([str(write(tmp_path / "old.parquet", given.select(stored)))])
    with own.update_schema() as change:
        change.delete_column("price") if is_dropped else change.rename_column("price", "old")
    own.update_schema().rename_column("new", "price").commit()
    with pytest.raises(TableError, match=r"old\.parquet.*price.*Rewrite the file"):
        add(engine, hinted(own))


@pytest.mark.parametrize("is_dropped", [True, False])
@pytest.mark.parametrize("has_ids", [True, False])
def test_so_is_one_that_a_new_column_has_taken(engine, tmp_path, is_dropped, has_ids):
    given = rows(1, price=[2])
    own = catalog_in(tmp_path).create_table("n.t", given.schema)
    own.append(given) if has_ids else own.add_files([str(write(tmp_path / "old.parquet", given))])
    with own.update_schema() as change:
        change.delete_column("price") if is_dropped else change.rename_column("price", "old")
    own.update_schema().add_column("price", LongType()).commit()
    own.add_files([str(write(tmp_path / "new.parquet", rows(1, price=[30])))])
    if has_ids:
        assert ask(engine, add(engine, hinted(own)), "SELECT sum(price) FROM t") == [(30,)]
    else:
        with pytest.raises(TableError, match=r"old\.parquet.*price.*Rewrite the file"):
            add(engine, hinted(own))
