"""A small table may change while its rows are read for a join."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from foresum.coordinator.catalog.lookups import Lookups
from foresum.model.codec import ChunkSet
from foresum.model.entry import Entry


@pytest.mark.parametrize(("step", "joined"), [(1, "10"), (-1, "7")], ids=["grows", "shrinks"])
async def test_it_is_read_again_only_if_it_has_lost_files(step, joined):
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

    lookups = Lookups(SimpleNamespace(load=load, require=require, write=write), None, 1)
    lookups._read = read
    entry = await lookups.complete(state.entry)
    assert (entry.table, entry.lookup) == (joined, f"rows of {joined}")
