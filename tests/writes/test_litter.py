"""A sweep deletes only what nothing needs, whatever is committed while it lists the folder."""

import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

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
from foresum.model.config import Limits
from foresum.model.errors import Error
from foresum.model.table import Chunk, Column, Layout, Table
from foresum.model.table_files import Folder, ListFolder, MatchFiles, folder_key
from foresum.model.unload import STAGINGS, AddSnapshot, Destination, StagedFile, Staging
from foresum.unload.stores import store_of
from foresum.unload.table_folders import add_snapshot, list_folder, match_files, sweep_folder
from foresum.unload.volumes import volume_of
from foresum.unload.writing import write_files


class Rig:
    def __init__(self, engine, place):
        self.engine, self.path, self.view, self.source = engine, f"{place}/_foresum/f", {}, ""
        self.folder = Folder(self.path, volume_of(self.path, [str(place)]), frozenset("t"), ())
        self.view[folder_key(self.path)] = Record(encode(self.folder), 1)
        self.after_listing = lambda: None
        self.listeners, self.tables = [], {}
        self.litter = self.sweeper()

    def sweeper(self):
        mirror = SimpleNamespace(records=self.view, sync=AsyncMock(), listeners=self.listeners)
        worker = SimpleNamespace(is_answering=True, link=self)
        store = SimpleNamespace(mirror=mirror, settle=AsyncMock())
        entries = SimpleNamespace(load=AsyncMock(side_effect=lambda blob, _: self.tables[blob]))
        litter = Litter(store, entries, SimpleNamespace(live={"w": worker}), 1)
        self.listeners[-1](self.view)
        return litter

    def put(self, name, record):
        self.view.pop(key_of(name), None)
        self.view |= {key_of(name): record} if record else {}
        for listener in self.listeners:
            listener({key_of(name): record})

    def add(self, name, source, files):
        chunks = [Chunk(n, str(f), "", Path(f).stat().st_size) for n, f in enumerate(files)]
        self.tables[name] = Table(name, Layout("parquet", ()), chunks, None)
        self.put(name, Record(encode(Entry(name=name, source=str(source), table=name)), 2))

    async def purge(self):
        return await self.litter.purge(decode(self.view[folder_key(self.path)].value, Folder))

    async def call(self, order, *_):
        if isinstance(order, MatchFiles):
            return match_files(order)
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
        entry = Entry(name="t", source=self.source, folders=(self.path,), table="t")
        self.put("t", Record(encode(entry), 1))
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
    await rig.purge()
    rig.commit(still_open)
    assert rig.on_disk() == rig.in_table() == [3, 4, 5, 6]


async def test_litter_is_kept_for_a_while_and_may_be_needed_again_after_a_restore(rig, monkeypatch):
    then = rig.view[key_of("t")], rig.source
    rig.commit(rig.stage(4), 2)
    await rig.litter._sweep(rig.folder, 3600)
    assert rig.on_disk() == [1, 2, 3, 4]
    rig.put("t", then[0])
    rig.source = then[1]
    pass_time(monkeypatch, 3600)
    await rig.litter._sweep(rig.folder, 3600)
    assert (rig.on_disk(), rig.in_table()) == ([2, 3, 4], [2, 3])


async def test_only_time_that_a_sweeper_has_seen_pass_ages_litter_and_only_once(rig, monkeypatch):
    first, second = rig.litter, rig.sweeper()
    await first._sweep(rig.folder, 3600)
    monkeypatch.setattr(time, "time", lambda: 4e9)
    await first._sweep(rig.folder, 3600)
    await second._sweep(rig.folder, 3600)
    pass_time(monkeypatch, 2000)
    await second._sweep(rig.folder, 3600)
    await first._sweep(rig.folder, 3600)
    assert rig.on_disk() == [1, 2, 3]
    pass_time(monkeypatch, 3600)
    await first._sweep(rig.folder, 3600)
    assert rig.on_disk() == [2, 3]


async def test_a_restored_folder_keeps_the_files_of_later_writes_until_a_purge(rig):
    then, key = (rig.view[key_of("t")], rig.source), folder_key(rig.path)
    rig.commit(rig.stage(4), 2)
    rig.put("t", then[0])
    rig.source = then[1]
    rig.view[key] = Record(_rebased(key, rig.view[key].value, "attempt", 2), 2)
    entry, folder = decode(then[0].value, Entry), decode(rig.view[key].value, Folder)
    assert folder_for(rig.view, str(Path(rig.path).parents[1]), entry) != rig.path
    await rig.litter._sweep(folder, 0)
    rig.put("t", None)
    await rig.litter._sweep(folder, 0)
    assert rig.on_disk() == [1, 2, 3, 4]
    rig.put("t", then[0])
    await rig.purge()
    assert rig.on_disk() == rig.in_table() == [2, 3]


async def test_a_table_that_was_added_from_its_metadata_keeps_the_files(rig):
    rig.add("t", rig.source, [])
    assert await rig.purge() == ["t"]
    assert rig.on_disk() == rig.in_table() == [2, 3]


@pytest.mark.parametrize("way", ["path", "linked folder", "linked file"])
async def test_so_does_one_that_was_added_from_a_file_by_any_path(rig, tmp_path, way):
    (old,), (current,) = (Path(rig.path).glob(f"{x}/*.parquet") for x in (1, 2))
    if way == "linked folder":
        (tmp_path / "link").symlink_to(old.parent)
        old = tmp_path / "link" / old.name
    elif way == "linked file":
        (tmp_path / "link.parquet").symlink_to(old)
        old = tmp_path / "link.parquet"
    rig.add("old", old, [old])
    rig.add("current", current, [current])
    assert await rig.purge() == ["old"] and rig.on_disk() == [1, 2, 3]
    rig.put("old", None)
    assert await rig.purge() == [] and rig.on_disk() == [2, 3]


async def test_a_look_at_many_folders_reads_each_record_once(rig, monkeypatch):
    for number in range(1000):
        folder = Folder(
            f"/_foresum/{number}", "", frozenset(), (), swept=("m",), origins=frozenset()
        )
        rig.view[folder_key(folder.path)] = Record(encode(folder), 1)
        entry = Entry(name=f"t{number}", source="m", folders=(folder.path,), table="t")
        rig.put(entry.name, Record(encode(entry), 1))
    del rig.view[folder_key(rig.path)]
    monkeypatch.setattr("foresum.coordinator.writes.litter.LOOK_SECONDS", 0)
    monkeypatch.setattr("foresum.coordinator.writes.litter.decode", spy := Mock(wraps=decode))
    with pytest.raises(InterruptedError):
        await rig.litter.run(Mock(side_effect=[True, InterruptedError]))
    assert spy.call_count == 1000


@pytest.mark.parametrize("hours", [-1.0, float("nan")])
def test_files_cannot_be_kept_for_less_than_no_time(hours):
    with pytest.raises(ValueError, match="kept_files_hours must be 0 or more"):
        Limits(kept_files_hours=hours)


@pytest.mark.parametrize("doubt", ["a restore", "lost metadata", "no listing", "another volume"])
async def test_nothing_goes_while_it_is_not_known_what_is_needed(rig, doubt, monkeypatch):
    if doubt == "a restore":
        rig.put("t", None)
        rig.view[CLOSED] = Record(b"", 1)
    elif doubt == "no listing":
        monkeypatch.setattr(f"{__name__}.list_folder", lambda _: {})
    elif doubt == "lost metadata":
        Path(rig.source).unlink()
    else:
        rig.view[folder_key(rig.path)] = Record(encode(replace(rig.folder, volume="/\0" * 2)), 1)
    with pytest.raises(Error):
        await rig.purge()
    assert rig.on_disk() == [1, 2, 3]
