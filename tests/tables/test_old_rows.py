"""Rows that an earlier release stored are read as this one would have stored them."""

import duckdb
import pyarrow as pa
import pytest

from foresum.coordinator.catalog.upgrading import Upgrades
from foresum.coordinator.workers import Workers
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.crossing import as_stored
from foresum.model.entry import Entry
from tests.tables.rig import add
from tests.tables.test_turns import catalog_in


async def stored(entries, rows, **fields):
    entry = Entry(name="t", lookup=await entries.put(table_to_bytes(rows)), **fields)
    assert await entries.write(entry, 0)
    return entry


async def test_an_uploads_arrays_of_categories(engine, tmp_path):
    tags = pa.FixedSizeListArray.from_arrays(pa.array(["red", "blue"]).dictionary_encode(), 2)
    async with catalog_in(tmp_path) as (catalog, _):
        entries = catalog._entries
        old = await stored(entries, pa.table({"tags": tags}))
        new = await catalog.following.for_job(old, is_joined=True)
        rows = table_from_bytes(await entries.blobs.get(new.lookup))
        assert engine.query("SELECT tags[2] FROM t", t=rows)[0].to_pylist() == ["blue"]
        assert await catalog.get("t") == new


@pytest.mark.parametrize(
    ("value", "is_noted", "is_kept"),
    [("md5('')::UUID", False, False), ("md5('')::UUID", True, True), ("1", False, True)],
)
async def test_a_small_tables_rows_that_lack_their_types(
    engine, tmp_path, value, is_noted, is_kept
):
    duckdb.sql(f"COPY (SELECT {value} AS x) TO '{tmp_path}/a.parquet'")
    rows = engine.query(f"SELECT {value} AS x")
    async with catalog_in(tmp_path) as (catalog, _):
        entries = catalog._entries
        table = await entries.store(add(engine, tmp_path / "a.parquet"))
        old = await stored(entries, as_stored(rows) if is_noted else rows, table=table, lineage="l")
        new = await Upgrades(entries, Workers(), catalog.refresher).for_job(old)
        assert (new.lookup, new.is_deferred) == ((old.lookup, False) if is_kept else (None, True))
