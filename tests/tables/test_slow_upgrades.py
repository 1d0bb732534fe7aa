"""An old table with many shapes takes long to search for pandas' indexes."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.coordinator.files import upgrades as upgrading
from foresum.coordinator.pool.workers import Workers
from tests.durability.rig import until
from tests.tables.rig import add, write
from tests.tables.test_old_rows import stored
from tests.tables.test_turns import catalog_in


async def test_a_slow_search_is_made_once_and_ends(engine, tmp_path, monkeypatch):
    table = add(engine, write(tmp_path / "a.parquet", {"x": [1]}))
    shapes = tuple(replace(shape, edition=2) for shape in table.layout.shapes)
    table = replace(table, layout=replace(table.layout, shapes=shapes))
    begun, ended, may_end, workers = [], [], asyncio.Event(), Workers()

    async def inspect_chunks(_, chunks, reader):
        begun.append(chunks)
        await may_end.wait()
        ended.append(chunks)
        return []

    monkeypatch.setattr(upgrading, "inspect_chunks", inspect_chunks)
    monkeypatch.setattr(upgrading, "EXAMPLE_SECONDS", 0.05)
    monkeypatch.setitem(workers.live, "w", None)
    async with catalog_in(tmp_path) as (catalog, _):
        entries = catalog._entries
        old = await stored(
            entries, pa.table({"x": [1]}), table=await entries.store(table), lineage="l"
        )
        upgrades = upgrading.Upgrades(entries, workers, catalog.refresher)
        for _ in range(3):
            await upgrades.for_job(old)
        await until(lambda: begun)
        assert len(begun) == 1 and "l" not in upgrades._current
        may_end.set()
        await until(lambda: ended)
        await upgrades.for_job(old)
        assert len(begun) == 1 and "l" in upgrades._current


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a source may hang for long")
async def test_no_job_goes_on_before_it_ends(monkeypatch):
    monkeypatch.setattr(upgrading, "EXAMPLE_SECONDS", 0)
    upgrades = upgrading.Upgrades(AsyncMock(), Mock(), Mock())
    upgrades._find_indexed = lambda _: asyncio.sleep(0.2, set())
    try:
        assert await upgrades._indexed(Mock(lineage="l")) is not None
    finally:
        upgrades.stop()
