"""Rows that an earlier release stored are read as this one would have stored them."""

from datetime import timedelta

import duckdb
import pyarrow as pa
import pytest

from foresum.client.uploading import rows_of
from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.catalog.uploads import errands
from foresum.coordinator.upgrade.old_rows import renewed
from foresum.model.catalog.access import Guard
from foresum.model.catalog.entry import Entry
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.synopses.synopsis import Synopsis
from tests.tables.rig import add
from tests.tables.test_turns import ROOT, assume_waiting, catalog_in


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


async def test_a_small_tables_rows_and_summaries_are_not_kept(engine, tmp_path):
    duckdb.sql(f"COPY (SELECT md5('')::UUID AS x) TO '{tmp_path}/a.parquet'")
    table, rows = add(engine, tmp_path / "a.parquet"), engine.query("SELECT md5('')::UUID AS x")
    async with catalog_in(tmp_path) as (catalog, _):
        entries = catalog._entries
        synopsis = await entries.store_synopsis(Synopsis(table.summaries, edition=1), table, None)
        fields = {"table": await entries.store(table), "synopsis": synopsis, "sampled": True}
        old = await stored(entries, rows, source="/t", lineage="l", **fields)
        await catalog.upgrades._commit(old, table, table)
        new = await catalog.upgrades.for_job(old)
        assert (new.lookup, new.is_deferred, new.sampled) == (None, True, False)
        assert new.synopsis != synopsis and not new.is_outdated


async def test_an_uploads_durations_beside_a_column_that_would_now_be_refused(engine, tmp_path):
    long = pa.array([10**50], pa.decimal256(60))
    async with catalog_in(tmp_path) as (catalog, _):
        old = await stored(catalog._entries, pa.table({"long": long, "d": [timedelta(hours=49)]}))
        new = await catalog.following.for_job(old, is_joined=True)
        rows = table_from_bytes(await catalog._entries.blobs.get(new.lookup))
        assert rows["long"].to_pylist() == [10**50]
        days = engine.query("SELECT day(d) FROM t", t=rows.select(["d"]))
        assert days[0].to_pylist() == [2]


async def test_an_upload_can_still_be_repeated(tmp_path):
    frame = pa.table({"d": [timedelta(hours=49)]})
    async with catalog_in(tmp_path) as (catalog, _):
        old = await stored(catalog._entries, frame)
        attempt = catalog.attempt(Call("again", "t"), assume_waiting)
        new = await catalog.put_lookup(
            attempt, "t", errands.stored("t", rows_of(frame), 256), False, ROOT
        )
        assert (new.version, new.guard) == (old.version, old.guard)


@pytest.mark.parametrize(
    ("value", "guard", "lost"),
    [
        ("md5('')::UUID", "g", "UUID"),
        ("md5('')", "g", ""),
        ("md5('')::UUID", "", ""),
        *((f"'{text}'::JSON", "g", "JSON") for text in ("12", "true", "null", "NaN", "[1,]")),
        ("[{'a': '1.5'::JSON}]", "g", "JSON"),
        ("unnest(['12', '012'])", "g", ""),
    ],
)
async def test_a_made_tables_rows_that_lack_their_types(engine, tmp_path, value, guard, lost):
    """Only 0.1.0, which made no tables, gave no guard."""
    async with catalog_in(tmp_path) as (catalog, _):
        rows = engine.query(f"SELECT {value} AS x")
        old = await stored(catalog._entries, rows, guard=Guard(guard))
        for _ in range(2):
            new = await catalog.following.for_job(old, is_joined=True)
            assert f"x ({lost})" in new.refresh_problem if lost else not new.refresh_problem


@pytest.mark.parametrize(
    ("value", "fields", "lost"),
    [
        ("md5('')::UUID", {}, "UUID"),
        ("['a']::ENUM('b', 'a')[1]", {}, "ENUM"),
        ("union_value(e := 'a'::ENUM('b', 'a'))", {}, "ENUM"),
        ("['a']", {}, ""),
        ("md5('')::UUID::TEXT", {"kinds": ()}, ""),
        ("md5('')::UUID::TEXT", {"origins": {}}, ""),
    ],
)
async def test_lost_types_that_a_later_release_passed_over(engine, tmp_path, value, fields, lost):
    """0.4.0 and 0.5.0 stamped each table whose rows they converted."""
    rows = engine.query(f"SELECT {value} AS x, ['a']::ENUM('b', 'a')[1] AS why")
    rows = table_from_bytes(bytes(renewed(table_to_bytes(rows)))).select(["x"])
    async with catalog_in(tmp_path) as (catalog, _):
        entry = await stored(catalog._entries, rows, guard=Guard("g"), is_retyped=True, **fields)
        for _ in range(2):
            entry = await catalog.following.for_job(entry, is_joined=True)
            assert f"x ({lost})" in entry.refresh_problem if lost else not entry.refresh_problem
