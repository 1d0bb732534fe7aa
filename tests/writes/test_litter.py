"""A sweep deletes only what nothing needs, whatever is committed while it lists the folder."""

import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import duckdb
import pytest
from msgspec.structs import replace
from pyiceberg.table import StaticTable

from foresum.coordinator.backup import _rebased
from foresum.coordinator.restoring import CLOSED
from foresum.coordinator.writes.litter import Litter, folder_for
from foresum.engine import Engine
from foresum.ledger import Record
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import decode, encode
from foresum.model.errors import Error
from foresum.model.table import Column
from foresum.model.table_files import Folder, ListFolder, folder_key
from foresum.model.unload import STAGINGS, AddSnapshot, Destination, StagedFile, Staging
from foresum.unload.stores import store_of
from foresum.unload.table_folders import add_snapshot, list_folder, sweep_folder
from foresum.unload.volumes import volume_of
from foresum.unload.writing import write_files


class Rig:
    def __init__(self, engine, place):
        self.engine, self.path, self.view, self.source = engine, f"{place}/_foresum/f", {}, ""
        self.folder = Folder(self.path, volume_of(self.path, [str(place)]), frozenset("t"), ())
        self.view[folder_key(self.path)] = Record(encode(self.folder), 1)
        self.after_listing = lambda: None
        mirror = SimpleNamespace(records=self.view, sync=AsyncMock())
        worker = SimpleNamespace(is_answering=True, link=self)
        store = SimpleNamespace(mirror=mirror, settle=AsyncMock())
        self.litter = Litter(store, SimpleNamespace(live={"w": worker}), 1)

    async def call(self, order, *_):
        if not isinstance(order, ListFolder):
            return sweep_folder(order)
        files = list_folder(order)
        self.after_listing()
        return files

    def stage(self, x):
        destination = Destination(f"{self.path}/{x}", token=str(x), is_table=True)
        staging = Staging("job", Caller("ann", False, False), destination, 0)
        self.view[STAGINGS + str(x)] = Record(encode(staging), 1)
        store_of(destination).open()
        files = write_files(self.engine, f"SELECT {x}", {}, [Column("x", "INTEGER")], destination)
        return AddSnapshot(destination, "", [StagedFile(**row) for row in files.to_pylist()], [])

    def commit(self, order, *without):
        removed = [str(path) for x in without for path in Path(self.path).glob(f"{x}/*.parquet")]
        self.source = add_snapshot(replace(order, base=self.source, removed=removed)).metadata
        entry = Entry(name="t", source=self.source, folders=(self.path,))
        self.view[key_of("t")] = Record(encode(entry), 1)
        del self.view[STAGINGS + order.destination.token]

    def on_disk(self):
        return [x for (x,) in duckdb.sql(f"FROM '{self.path}/*/*.parquet' ORDER BY 1").fetchall()]

    def in_table(self):
        return sorted(StaticTable.from_metadata(self.source).scan().to_arrow()["x"].to_pylist())


def pass_time(monkeypatch, seconds):
    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + seconds)
    monkeypatch.setattr("foresum.coordinator.writes.litter.time", clock)


@pytest.fixture
def rig(tmp_path):
    rig = Rig(Engine(), tmp_path)
    rig.commit(rig.stage(1))
    rig.commit(rig.stage(2))
    rig.commit(rig.stage(3), 1)
    return rig


async def test_writes_that_are_open_or_land_meanwhile_keep_their_files(rig):
    early, still_open = rig.stage(4), rig.stage(5)
    rig.after_listing = lambda: (rig.commit(early, 2), rig.commit(rig.stage(6)))
    await rig.litter.purge(["t"])
    rig.commit(still_open)
    assert rig.on_disk() == rig.in_table() == [3, 4, 5, 6]


async def test_litter_is_kept_for_a_while_and_may_be_needed_again_after_a_restore(rig, monkeypatch):
    then = rig.view[key_of("t")], rig.source
    rig.commit(rig.stage(4), 2)
    await rig.litter._sweep("", rig.folder, 3600)
    assert rig.on_disk() == [1, 2, 3, 4]
    rig.view[key_of("t")], rig.source = then
    pass_time(monkeypatch, 3600)
    await rig.litter._sweep("", rig.folder, 3600)
    assert (rig.on_disk(), rig.in_table()) == ([2, 3, 4], [2, 3])


async def test_only_time_that_a_sweeper_has_seen_pass_ages_litter_and_only_once(rig, monkeypatch):
    first, second = rig.litter, Litter(rig.litter._store, rig.litter._workers, 1)
    await first._sweep("", rig.folder, 3600)
    monkeypatch.setattr(time, "time", lambda: 4e9)
    await first._sweep("", rig.folder, 3600)
    await second._sweep("", rig.folder, 3600)
    pass_time(monkeypatch, 2000)
    await second._sweep("", rig.folder, 3600)
    await first._sweep("", rig.folder, 3600)
    assert rig.on_disk() == [1, 2, 3]
    pass_time(monkeypatch, 3600)
    await first._sweep("", rig.folder, 3600)
    assert rig.on_disk() == [2, 3]


async def test_a_restored_folder_keeps_the_files_of_later_writes_until_a_purge(rig, monkeypatch):
    then, key = (rig.view[key_of("t")], rig.source), folder_key(rig.path)
    rig.commit(rig.stage(4), 2)
    rig.view[key_of("t")], rig.source = then
    rig.view[key] = Record(_rebased(key, rig.view[key].value, "attempt", 2), 2)
    monkeypatch.setattr("foresum.coordinator.writes.litter.is_foreign", lambda *_: False)
    entry, folder = decode(then[0].value, Entry), decode(rig.view[key].value, Folder)
    assert folder_for(rig.view, str(Path(rig.path).parents[1]), entry) != rig.path
    await rig.litter._sweep(key, folder, 0)
    del rig.view[key_of("t")]
    await rig.litter._sweep(key, folder, 0)
    assert rig.on_disk() == [1, 2, 3, 4]
    rig.view[key_of("t")] = then[0]
    await rig.litter.purge(["t"])
    assert rig.on_disk() == rig.in_table() == [2, 3]


async def test_a_table_that_was_added_from_its_metadata_keeps_the_files(rig):
    rig.view[key_of("t")] = Record(encode(Entry(name="t", source=rig.source)), 2)
    await rig.litter.purge(["t"])
    assert rig.on_disk() == rig.in_table() == [2, 3]


@pytest.mark.parametrize("doubt", ["a restore", "lost metadata", "another volume"])
async def test_nothing_goes_while_it_is_not_known_what_is_needed(rig, doubt):
    if doubt == "a restore":
        del rig.view[key_of("t")]
        rig.view[CLOSED] = Record(b"", 1)
    elif doubt == "lost metadata":
        Path(rig.source).unlink()
    else:
        rig.view[folder_key(rig.path)] = Record(encode(replace(rig.folder, volume="/\0" * 2)), 1)
    with pytest.raises(Error):
        await rig.litter.purge(["t"])
    assert rig.on_disk() == [1, 2, 3]
