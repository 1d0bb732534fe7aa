"""A file that a worker holds can be read once it has gone, and only as it was."""

import time
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.catalog.sources.racing import Races
from foresum.model.catalog.purge import DropDrafts
from foresum.model.errors import ChunkError
from foresum.model.table import Chunk
from foresum.scan.source import ChunkSource
from foresum.tables.stores import downloads, holding, storage
from foresum.tables.stores.holding import HoldFiles, Holdings, key_of
from foresum.worker.storage import inventory
from tests.tables.rig import add, write


def hold(table, folder, may_copy=False):
    (held := Holdings()).hold(HoldFiles(list(map(key_of, table.chunks)), may_copy), folder, folder)
    return held


def total(engine, table, folder, loan):
    with ChunkSource(folder).holding(loan).open(engine, table.layout, table.chunks, ["x"]) as rows:
        return engine.query(f"SELECT sum(x) FROM {rows.sql}")[0][0].as_py()


@pytest.mark.parametrize("fate", ["deleted", "archived", "replaced"])
def test_a_held_file_is_read_until_it_is_let_go(engine, tmp_path, monkeypatch, fate):
    table = add(engine, path := write(tmp_path / "a.parquet", {"x": [1, 2]}))
    loan = (held := hold(table, tmp_path)).loan
    other = write(tmp_path / "b.parquet", {"x": [3, 4]})
    if fate == "replaced":
        other = other.rename(path)
    else:
        path.unlink() if fate == "deleted" else path.rename(tmp_path / "old")
    assert total(engine, table, tmp_path, loan) == 3
    monkeypatch.setattr(holding, "UNUSED_SECONDS", 0)
    assert not held.hold(HoldFiles([]), tmp_path, tmp_path)
    with other.open("rb"), other.open("rb"), pytest.raises(ChunkError):
        total(engine, table, tmp_path, loan)


def test_a_held_file_that_was_written_to_is_not_read(engine, tmp_path):
    table = add(engine, path := write(tmp_path / "a.parquet", {"x": [1, 2]}))
    loan = hold(table, tmp_path).loan
    path.write_bytes(write(tmp_path / "b.parquet", {"x": [3, 4]}).read_bytes())
    path.unlink()
    with pytest.raises(ChunkError):
        total(engine, table, tmp_path, loan)


def test_files_on_a_network_mount_are_copied_while_there_is_room(engine, tmp_path, monkeypatch):
    table = add(engine, path := write(tmp_path / "a.parquet", {"x": [1, 2]}))
    monkeypatch.setattr(storage, "is_remote", lambda _: True)
    assert hold(table, tmp_path).loan is None
    loan = hold(table, tmp_path, may_copy=True).loan
    monkeypatch.setattr(holding, "MOST_COPIED_BYTES", 10)
    assert hold(table, tmp_path, may_copy=True).loan is None
    path.write_bytes(b"")
    assert total(engine, table, tmp_path, loan) == 3


@pytest.mark.parametrize("is_copy", [False, True])
async def test_a_purge_leaves_no_erased_file_held(engine, tmp_path, monkeypatch, is_copy):
    table = add(engine, path := write(tmp_path / "a.parquet", {"x": [1, 2]}))
    monkeypatch.setattr(storage, "is_remote", lambda _: is_copy)
    order = HoldFiles(list(map(key_of, table.chunks)), is_copy)
    assert holding.HOLDINGS.hold(order, tmp_path, tmp_path)
    loan, pieces = holding.HOLDINGS.loan, Mock(store=Mock(folder=tmp_path))
    path.unlink()
    await inventory.handlers(Mock(), pieces)[DropDrafts](None, DropDrafts())
    assert not holding.HOLDINGS.hold(order, tmp_path, tmp_path)
    with pytest.raises(ChunkError):
        total(engine, table, tmp_path, loan)


def test_copies_leave_room_on_the_disk_and_give_way_when_it_fills(engine, tmp_path, monkeypatch):
    for n in range(8):
        write(tmp_path / f"{n}.parquet", {"x": [n]})
    order, held = HoldFiles(list(map(key_of, add(engine, tmp_path).chunks)), True), Holdings()
    monkeypatch.setattr(storage, "is_remote", lambda _: True)
    for free, copies in (8, 2), (6, 2), (3, 2), (1, 0):
        usage = Mock(free=free * order.files[0].size)
        monkeypatch.setattr(holding.shutil, "disk_usage", Mock(return_value=usage))
        assert held.hold(order, tmp_path, tmp_path) == copies


def test_nothing_is_fetched_ahead_onto_a_full_disk(engine, tmp_path, monkeypatch):
    table = add(engine, write(tmp_path / "a.parquet", {"x": [1, 2]}))
    monkeypatch.setattr(holding.shutil, "disk_usage", lambda _: Mock(free=0))
    monkeypatch.setattr(downloads, "_fetched_ahead", Mock(return_value=(ahead := Mock())))
    downloads.Window([], table.chunks).start(lambda _: None, 1.0)
    assert not ahead.start.called


def test_new_versions_are_held_while_an_old_job_loses_files(monkeypatch):
    """With no other job submitted. Its own version has lost a file before it is held."""
    monkeypatch.setattr(races := Races(Mock(), Mock(), Mock()), "_enter", enter := Mock())
    follower = Mock(used=time.monotonic() - 60, lost_at=time.monotonic())
    for version in "ab":
        follower.entry = Mock(lineage="t", table=version, pinned=False)
        races.meet_loss(follower)
    assert enter.call_args.args[1]() == (["b"], 2)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="workers hold only so many")
async def test_a_job_that_keeps_losing_files_has_all_of_them_held():
    """Or else it starts again for as long as more than those go before it reads them."""
    chunks = [Chunk(n, f"{n}.parquet", "", 1, stamps=(n,)) for n in range(5000)]
    entries, worker = Mock(load=AsyncMock(return_value=Mock(chunks=chunks))), AsyncMock()
    await Races(entries, Mock(live={"w": worker}), Mock())._hold("version", losses=999)
    assert len(worker.link.call.call_args.args[0].files) == len(chunks)
