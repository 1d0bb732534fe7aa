"""Rows that an earlier release stored are read as this one would have stored them."""

import asyncio
from datetime import timedelta
from unittest.mock import AsyncMock, Mock

import duckdb
import pyarrow as pa
import pytest

from foresum.client.uploading import rows_of
from foresum.coordinator.catalog.receipts import Call
from foresum.coordinator.catalog.uploads import errands
from foresum.coordinator.files.follower import Follower
from foresum.coordinator.files.upgrades import Upgrades
from foresum.coordinator.pool.workers import Workers
from foresum.model.arrow.crossing import as_stored
from foresum.model.catalog.entry import Entry
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.synopses.synopsis import Synopsis
from tests.durability.rig import until
from tests.tables.rig import add, write
from tests.tables.test_misreading import as_of_the_last_release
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


async def test_a_job_that_read_the_entry_just_before_its_upgrade(engine, tmp_path):
    write(tmp_path / "a.parquet", {"x": [1]})
    table = add(engine, tmp_path / "a.parquet")
    async with catalog_in(tmp_path) as (catalog, _):
        entries = catalog._entries
        synopsis = await entries.store_synopsis(Synopsis(table.summaries, edition=1), table, None)
        fields = {"table": await entries.store(table), "synopsis": synopsis, "lineage": "l"}
        old = await stored(entries, pa.table({"x": [1]}), **fields)
        upgrades = Upgrades(entries, Workers(), catalog.refresher)
        first, second = [await upgrades.for_job(old) for _ in range(2)]
        assert second.synopsis == first.synopsis != synopsis


async def test_many_tables_are_upgraded_a_few_at_a_time_and_a_job_waits_for_none_of_them():
    upgrades = Upgrades(AsyncMock(), Mock(), Mock())
    entries = [Entry(name=f"t{n}", table="version", lineage=str(n)) for n in range(50)]
    begun, may_end = [], asyncio.Event()

    async def upgrade(entry):
        begun.append(entry)
        if entry is not entries[-1]:
            await may_end.wait()
        upgrades._current[entry.lineage] = set()

    upgrades._upgrade = upgrade
    upgrades.look_after(entries)
    await until(lambda: begun)
    await upgrades.for_job(entries[-1])
    assert len(begun) < 10
    may_end.set()
    await until(lambda: len(begun) == len(entries))


async def test_a_follower_leaves_an_outdated_table_to_its_upgrade(engine, tmp_path):
    (tmp_path / "a.csv").write_text("k,v\n1,2\n")
    new = add(engine, tmp_path / "a.csv")
    versions = {"old": as_of_the_last_release(new), "new": new}
    refresher = Mock(table=AsyncMock(side_effect=lambda entry: versions[entry.table]))
    follower = Follower(Entry(name="t", table="old"), True, Mock(), Mock(), refresher)
    follower._round = AsyncMock()
    following = asyncio.create_task(follower.run())
    await until(lambda: refresher.table.called or follower._round.called)
    assert not follower._round.called
    follower.learn(Entry(name="t", table="new", surveys=1))
    await until(lambda: follower._round.called)
    following.cancel()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its bytes are those of text")
async def test_a_made_tables_rows_that_lack_their_types(engine, tmp_path):
    async with catalog_in(tmp_path) as (catalog, _):
        old = await stored(catalog._entries, engine.query("SELECT md5('')::UUID AS x"))
        new = await catalog.following.for_job(old, is_joined=True)
        rows = table_from_bytes(await catalog._entries.blobs.get(new.lookup))
    assert engine.query("SELECT typeof(x) FROM t", t=rows)[0].to_pylist() == ["UUID"]
