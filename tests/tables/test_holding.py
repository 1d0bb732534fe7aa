"""A file that a worker holds can be read once it has gone, and only as it was."""

import time
from math import inf
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.files.open_files import Races
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import DropDrafts
from foresum.model.errors import ChunkError
from foresum.model.table import Chunk
from foresum.scan.source import ChunkSource
from foresum.system import Background
from foresum.tables import SHARED, Survey, list_files
from foresum.tables.inspection import Inspect, holdable
from foresum.tables.sources import unfinished
from foresum.tables.sources.watching import Look
from foresum.tables.stores import downloads, holding, storage
from foresum.tables.stores.holding import HoldFiles, Holdings, key_of
from foresum.worker.sources import files
from foresum.worker.storage import inventory
from tests.durability.rig import until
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
    monkeypatch.setattr(holding, "FEWEST_COPIED_BYTES", 10)
    assert hold(table, tmp_path, may_copy=True).loan is None
    assert Holdings().hold(HoldFiles([key_of(table.chunks[0])], True, 10), tmp_path, tmp_path)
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


def test_a_joins_rows_are_read_though_a_held_file_goes_meanwhile(engine, tmp_path):
    table = add(engine, path := write(tmp_path / "a.parquet", {"x": [1, 2]}))
    source = ChunkSource(tmp_path).holding(hold(table, tmp_path).loan._replace(is_eager=True))
    with source.open(engine, table.layout, table.chunks, ["x"]) as rows:
        path.unlink()
        assert engine.query(f"SELECT sum(x) FROM {rows.sql}")[0][0].as_py() == 3


async def test_a_file_that_goes_before_its_version_is_committed_is_held(engine, tmp_path):
    table = add(engine, path := write(tmp_path / "a.parquet", {"x": [1, 2]}))
    held, worker, background = Holdings(), AsyncMock(), Background()
    worker.link.call.side_effect = lambda order, *_: held.hold(order, tmp_path, tmp_path)
    entries = Mock(load=AsyncMock(return_value=Mock(chunks=[])))
    races = Races(entries, Mock(live={"w": worker}), background)
    follower = Mock(used=0, lost_at=0, arriving={SHARED: list_files(str(path), tmp_path)})
    for version in "ab":
        follower.entry = Entry(name="t", source=str(path), lineage="t", table=version)
        races.meet_loss(follower)
    await until(lambda: held.loan)
    background.cancel()
    path.unlink()
    assert total(engine, table, tmp_path, held.loan) == 3


def test_versions_are_held_however_slowly_they_come(monkeypatch):
    """The first loss is remembered while a job waits, and a join's own version is held."""
    monkeypatch.setattr(races := Races(Mock(), Mock(), Mock()), "_enter", enter := Mock())
    first, second, third = (Entry(name="t", lineage="t", table=version) for version in "abc")
    races.meet_loss(follower := Mock(used=-inf, lost_at=-inf, entry=first))
    with races.recovering(first):
        races._met.clear()  # as time does
    follower.entry = second
    races.meet_loss(follower)
    follower.entry, wanted = third, enter.call_args.args[1]
    races._met.clear()
    with races.reading(second):
        assert wanted()[0] == ["c", "b"]
    assert not wanted()[0]


@pytest.mark.parametrize("fate", ["deleted", "deleted at once", "renamed", "written to"])
async def test_a_file_that_goes_before_its_turn_is_still_inspected(
    engine, tmp_path, monkeypatch, fate
):
    """Or else a table is stale for as long as its worker is a file's life behind."""

    async def in_its_turn(function, *args, **_):
        time.sleep(0.05)
        if fate == "written to":
            path.write_text("x\n1\n3\n")
        path.rename(tmp_path / "b") if fate == "renamed" else path.unlink()
        return function(engine, *args)

    (path := tmp_path / "a.csv").write_text("x\n1\n2\n")
    table, listed = add(engine, path), list_files(str(path), tmp_path)
    monkeypatch.setattr(unfinished, "UNKNOWN_SECONDS", 600 if "at once" in fate else 0.01)
    survey = Survey("t", {SHARED: listed})
    host = Mock(data=tmp_path, folder=tmp_path, background=in_its_turn)
    found = await files.handlers(host)[Inspect](None, survey.order(listed))
    assert bool(found.problems) == (fate != "deleted")
    if fate == "deleted":
        survey.receive(SHARED, found)
        assert survey.table(engine).chunks == table.chunks


async def test_a_worker_that_holds_files_for_jobs_holds_those_that_it_lists(tmp_path, monkeypatch):
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text("x\n1\n")
    old, new = holdable(listed := list_files(str(tmp_path), tmp_path)).values()
    seen = Mock(files=listed[1:], is_whole=False)
    monkeypatch.setattr(files.Watches, "look", AsyncMock(return_value=seen))
    holding.HOLDINGS.hold(HoldFiles([old]), tmp_path, tmp_path)
    try:
        await files.handlers(Mock(data=tmp_path, folder=tmp_path))[Look](None, Mock(source="/"))
        await until(lambda: new in holding.HOLDINGS.loan.files)
    finally:
        holding.HOLDINGS.let_go()


async def test_a_job_that_keeps_losing_files_has_all_of_them_held():
    """Or else it starts again for as long as more than those go before it reads them."""
    chunks = [Chunk(n, f"{n}.parquet", "", 1, stamps=(n,)) for n in range(5000)]
    entries, worker = Mock(load=AsyncMock(return_value=Mock(chunks=chunks))), AsyncMock()
    await Races(entries, Mock(live={"w": worker}), Mock())._hold("version", losses=999)
    assert len(worker.link.call.call_args.args[0].files) == len(chunks)
    assert worker.link.call.call_args.args[0].doublings > 20
