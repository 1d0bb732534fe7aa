"""A small table may change while its rows are read for a join."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from contextvars import Context
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.blobs import Blobs, LocalBlobStore
from foresum.coordinator.catalog.entries import Entries
from foresum.coordinator.files.lookups import Lookups
from foresum.model.catalog.entry import Entry
from foresum.model.codec import ChunkSet
from tests.tables.rig import write


@pytest.mark.parametrize(("step", "purges", "joined"), [(1, 1, "10"), (-1, 1, "7"), (-1, 0, "10")])
async def test_it_is_read_again_only_if_it_has_lost_files_beside_a_purge(step, purges, joined):
    """A version is named for its number of files, and each of the first three is overtaken."""
    state = SimpleNamespace(entry=Entry(name="users", table="10"), reads=0)

    async def load(version, _):
        return SimpleNamespace(name=version, everything=ChunkSet(range(int(version))))

    async def read(table, _):
        state.reads += 1
        if state.reads <= 3:
            state.entry = replace(state.entry, table=str(int(table.name) + step))
        return f"rows of {table.name}"

    async def require(_):
        return state.entry, 1

    async def write(*_):
        return True

    entries = SimpleNamespace(load=load, require=require, write=write, blobs=AsyncMock())
    entries.ledger = SimpleNamespace(get=AsyncMock(side_effect=lambda _: state.reads * purges))
    entries.drafted = lambda *_: nullcontext()
    lookups = Lookups(entries, None, 1)
    lookups._read = read
    entry = await lookups.complete(state.entry)
    assert (entry.table, entry.lookup) == (joined, f"rows of {joined}")


async def test_rows_that_a_refresh_overtakes_do_not_stay_in_memory(tmp_path):
    entries = Entries(AsyncMock(), blobs := Blobs(LocalBlobStore(tmp_path), [], None))
    entries.require = AsyncMock(return_value=(Entry(name="users", table="new"), 1))
    entries.load = AsyncMock(return_value=SimpleNamespace(everything=ChunkSet()))
    lookups = Lookups(entries, None, 1)
    lookups._read = lambda *_: entries.put(b"rows")
    entry = await lookups.complete(Entry(name="users", table="old"))
    assert await blobs.get(entry.lookup) == b"rows"
    assert not blobs.drafts


async def test_drafts_are_bounded_by_their_bytes_and_one_under_way_is_kept(tmp_path):
    entries = Entries(None, blobs := Blobs(LocalBlobStore(tmp_path), [], None))
    data = bytes(100 << 20)
    with entries.drafted("upload", b"rows"):
        for number in range(100):
            Context().run(blobs.drafts.add, str(number), {str(number): data})  # another's
        assert len(blobs.drafts) == 5 + 1 and await blobs.get_or_draft("upload") == b"rows"


def test_a_join_is_answered_while_files_keep_coming(db, tmp_path):
    """The table is large enough for its rows to be left to the first join."""

    def add(number, rows):
        ids = np.arange(number * 50_000, number * 50_000 + rows)
        write(tmp_path / "_draft", {"id": ids, "name": pa.array(ids + 10**17).cast(pa.string())})
        (tmp_path / "_draft").rename(tmp_path / f"{number}.parquet")

    for number in range(30):
        add(number, 50_000)
    table = db.add_table("growing", tmp_path, samples=False)
    sql = "SELECT count(DISTINCT g.id) FROM events JOIN growing g ON g.id = price_micros % 2"
    with ThreadPoolExecutor(1) as thread:
        job = thread.submit(db.submit, sql)
        for number in range(30, 600):
            if not job.done():
                add(number, 1)
                table.refresh()
        assert job.done() and job.result().result()[0][0].as_py() > 0
    table.drop()
