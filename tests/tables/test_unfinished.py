"""A file that is open for writing, or is still changing, is never counted in part."""

import gzip
import os
import shutil
import time
from math import inf
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.files import losses, reconcile
from foresum.coordinator.files.follower import Follower
from foresum.coordinator.files.listings import Looks
from foresum.coordinator.files.refresher import Refresher, Unsettled
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.errors import ChunkError, TableError
from foresum.tables import SHARED, inspection
from foresum.tables.sources import unfinished, watching
from foresum.tables.sources.listing import list_files
from foresum.tables.sources.watching import Look, Notifier, Seen, Watch
from foresum.tables.stores import storage
from tests.tables.rig import add, ask, flip
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|table waits)")
SUM = "SELECT count(*), sum(i)::BIGINT FROM t"
ROTATIONS = pytest.mark.parametrize("way", ["rename", "copy", "gzip", "cat"])


def lines(*numbers):
    return "".join(f'{{"i":{i}}}\n' for i in numbers).encode()


def append(path, data):
    with path.open("ab") as file:
        file.write(data)
    return path


def rotate(log, way):
    """Its lines go to another file of the source, and it is left empty."""
    old = log.with_stem("monday")
    if way == "gzip":
        old.with_suffix(".jsonl.gz").write_bytes(gzip.compress(log.read_bytes()))
    elif way == "cat":
        append(log.with_stem("all"), log.read_bytes())
    else:
        (os.rename if way == "rename" else shutil.copy)(log, old)
    log.write_bytes(b"")


@pytest.fixture
def log(tmp_path):
    append(tmp_path / "all.jsonl", lines(100))
    return append(tmp_path / "app.jsonl", lines(1, 2))


@pytest.fixture
def take(engine, tmp_path, monkeypatch):
    """Gives the survey that a follower would commit. Its worker is this process."""

    async def take(table, may_wait=True, after_listing=lambda: None, busy=frozenset()):
        seen = Seen(1, list_files(str(tmp_path), Path()), [], True, 0, 0, False, time.time())
        looks = Looks({SHARED: seen}, {}, {SHARED: time.monotonic()}, {})
        time.sleep(inspection.CLOCK_TICK)
        after_listing()
        refresher = Refresher(Mock(), Mock(workers=Mock(live={})), Mock())
        refresher.histories.last_purge = AsyncMock(return_value=None)
        refresher.table = AsyncMock(return_value=table)
        refresher.places = AsyncMock(return_value=SourceState())
        refresher.commit = AsyncMock(side_effect=lambda _, found, __: found)
        entry = Entry(name="t", source=str(tmp_path))
        return await refresher.take(entry, looks, [SHARED], may_wait, busy)

    async def ask_each(_, orders, __):
        return [inspection.inspect(engine, order, Path()) for order, *_ in orders]

    monkeypatch.setattr(reconcile, "ask_each", ask_each)
    monkeypatch.setattr(losses, "check_folders", AsyncMock(return_value=losses.Checked({}, {}, {})))
    monkeypatch.setattr(reconcile, "SETTLING_SECONDS", 3600)
    monkeypatch.setattr(unfinished, "CLOSED_SECONDS", 0)
    return take


@pytest.mark.parametrize(
    ("suffix", "start", "rest"),
    [
        ("csv", b"i\n1\n", b"2\n"),
        ("csv", b"i\n1", b"\n2"),
        ("jsonl", lines(1), lines(2)),
        ("jsonl.gz", gzip.compress(lines(1)), gzip.compress(lines(2))),
    ],
    ids=["csv", "no last line end", "json", "archive"],
)
async def test_a_file_counts_only_once_it_is_closed(engine, tmp_path, take, suffix, start, rest):
    append(tmp_path / f"a.{suffix}", start)
    table = add(engine, tmp_path)
    with (tmp_path / f"b.{suffix}").open("wb", buffering=0) as export:
        for piece in b"", start, rest:
            export.write(piece)
            assert (await take(table)).table.chunks == table.chunks
    assert ask(engine, (await take(table)).table, SUM) == [(3, 4)]


@pytest.mark.parametrize("has_writer", [False, None], ids=["closed", "unknown"])
async def test_a_file_that_is_written_by_turns_is_not_counted(
    engine, log, take, monkeypatch, has_writer
):
    def pause(seconds):
        if seconds > 1:
            append(export, lines(4))

    table, export = add(engine, log.parent), append(log.with_stem("export"), lines(3))
    monkeypatch.setattr(unfinished, "_has_writer", lambda *_: has_writer)
    monkeypatch.setattr(
        unfinished, "UNKNOWN_SECONDS" if has_writer is None else "CLOSED_SECONDS", 99
    )
    monkeypatch.setattr(inspection, "time", Mock(time=time.time, sleep=pause))
    assert (await take(table)).table.chunks == table.chunks


def test_a_table_says_that_it_waits_and_then_takes_the_file_by_itself(shared_cluster, log):
    with foresum.connect(shared_cluster.url) as db:
        db.add_table("before_export", log.parent, samples=False)
        with log.with_stem("export").open("wb", buffering=0) as export:
            export.write(lines(3))
            added = db.add_table("during_export", log.parent, samples=False).info
            assert added.rows == 3 and "export.jsonl: it is still being written" in added.stale
            eventually(lambda: "export.jsonl" in repr(db.table("before_export").info))
            assert db.table("before_export").info.rows == 3
            export.write(lines(4))
        for name in "before_export", "during_export":
            eventually(lambda name=name: "export.jsonl" not in repr(db.table(name).info))
            assert db.submit(f"SELECT sum(i) FROM {name}").result(50)[0][0].as_py() == 110
            db.table(name).drop()


async def test_a_refresh_that_ends_a_wait_has_the_next_job_look_again():
    """Or else the job would be stale for the time that the follower had waited."""
    waiting = Entry(name="t", source="/t", refresh_problem="a.csv is still being written")
    follower = Follower(waiting, True, Mock(), Mock(), Mock())
    follower.tried = time.monotonic()
    follower.learn(replace(waiting, surveys=1, refresh_problem=None))
    assert follower.relearnt > follower.tried


@pytest.mark.parametrize(
    ("name", "is_heard", "seconds"),
    [
        ("export.jsonl", True, 0),
        ("day=2/export.jsonl", True, 0),
        ("export.jsonl", True, 100),
        ("export.jsonl", False, inf),
        ("app.jsonl", True, inf),
    ],
)
async def test_a_new_file_is_awaited_from_when_it_was_made(
    engine, log, monkeypatch, name, is_heard, seconds
):
    """A follower that has just begun, or has been idle, has no recent look to count from."""

    def look():
        notifier.drain()
        for _ in range(3):
            watch.update(order, time.monotonic())
        return watch.seen(order, 0)

    table, path = add(engine, log.parent), log.parent / name
    notifier, order = Notifier(), Look(str(log.parent))
    watch = Watch(order.source, Path(), notifier, lambda _: None)
    if is_heard:
        look()
    places = SourceState(pending={SHARED: [str(path)]})
    refresher = Mock(table=AsyncMock(return_value=table), places=AsyncMock(return_value=places))
    follower = Follower(Entry(name="t", source=order.source), True, Mock(), Mock(), refresher)
    made = time.monotonic() - seconds
    path.parent.mkdir(exist_ok=True)
    path.unlink(missing_ok=True)
    with path.open("wb", buffering=0) as export:
        export.write(lines(3))
        with monkeypatch.context() as patch:
            patch.setattr(watching, "time", Mock(monotonic=lambda: max(made, -1000)))
            notifier.drain()
        follower.began = time.monotonic()
        looks = Looks({SHARED: look()}, {}, {SHARED: follower.began}, {})
    took = time.monotonic() - follower.began
    await follower._note_unfinished(looks)
    follower._as_of |= looks.as_of
    await follower._reckon([SHARED], looks)
    assert made - took <= follower.checked <= made


def test_a_writer_that_always_has_a_file_open_does_not_keep_a_table_stale(shared_cluster, log):
    with foresum.connect(shared_cluster.url) as db, log.with_stem("1").open("wb", 0) as first:
        first.write(lines(3))
        assert db.add_table("rolling", log.parent, samples=False).info.stale
        with log.with_stem("2").open("wb", buffering=0) as second:
            first.close()
            eventually(lambda: second.write(b" ") and db.table("rolling").info.rows == 4)
            eventually(lambda: second.write(b" ") and not db.table("rolling").info.stale)
        db.table("rolling").drop()


async def test_an_open_file_holds_up_no_deletion_unless_it_was_a_chunk(engine, log, take):
    table = add(engine, log.parent)
    with log.with_stem("export").open("wb"), log.open("ab"):
        log.rename(log.with_stem("renamed"))
        with pytest.raises(Unsettled):
            await take(table)
        log.with_stem("renamed").unlink()
        found = await take(table)
    assert (ask(engine, found.table, SUM), found.problem) == ([(1, 100)], None)


def test_a_watch_tells_that_another_users_file_is_open(engine, log, monkeypatch):
    def problems():
        notifier.drain()
        for _ in range(3):
            watch.update(order, time.monotonic())
        listed = {file.path: file for file in watch.seen(order, 0).files}
        asked = inspection.Inspect(list(listed), listed=listed, is_patient=False)
        return list(inspection.inspect(engine, asked, Path()).problems)

    monkeypatch.setattr(unfinished, "_has_writer", lambda *_: None)
    notifier, order = Notifier(), Look(str(log.parent))
    watch = Watch(order.source, Path(), notifier, lambda _: None)
    assert problems() == []
    with log.with_stem("export").open("wb", buffering=0) as export:
        export.write(lines(3))
        assert problems() == [export.name]
    assert problems() == []


async def test_a_file_that_is_opened_again_for_long_is_left_out(engine, log, take):
    table = add(engine, log.parent)
    with log.open("ab", buffering=0) as file:
        file.write(lines(3))
        assert (await take(table)).table.chunks == table.chunks
        with pytest.raises(ChunkError, match="has changed"):
            ask(engine, table, SUM)
        found = await take(table, busy={str(log)})
        assert ask(engine, found.table, SUM) == [(1, 100)] and "app.jsonl" in found.problem
    assert ask(engine, (await take(found.table)).table, SUM) == [(4, 106)]


@ROTATIONS
async def test_rotated_rows_count_once_while_the_new_log_is_open(engine, log, take, way):
    table = add(engine, log.parent)
    rotate(log, way)
    with log.open("ab", buffering=0) as file:
        file.write(lines(3))
        with pytest.raises(Unsettled):
            await take(table)
        found = await take(table, may_wait=False)
        assert ask(engine, found.table, SUM) == [(3, 103)] and "app.jsonl" in found.problem
    found = await take(found.table)
    assert (ask(engine, found.table, SUM), found.problem) == ([(4, 106)], None)


@ROTATIONS
async def test_a_rotation_after_the_listing_loses_no_rows(engine, log, take, way):
    table = add(engine, log.parent)
    append(log, lines(3))
    found = await take(table, after_listing=lambda: (rotate(log, way), append(log, lines(4))))
    assert found.table.chunks == table.chunks
    assert ask(engine, (await take(table)).table, SUM) == [(5, 110)]


@pytest.mark.parametrize("other", ["name,i\na,1\n", "name,i\na,1"], ids=["ended", "unended"])
def test_a_last_line_that_is_cut_at_the_end_of_a_block_is_not_counted(engine, tmp_path, other):
    """As by a writer that was killed with a buffer half full, or that filled its disk."""
    (tmp_path / "a.csv").write_text(other)
    table, text = add(engine, tmp_path), "name,i\n" + "b,123456\n" * 1000
    (tmp_path / "b.csv").write_text(text[:8192])
    with pytest.raises(TableError, match=r"b\.csv seems to be cut short"):
        add(engine, tmp_path)
    assert add(engine, tmp_path, table).chunks == table.chunks
    (tmp_path / "b.csv").write_text(text if other.endswith("\n") else text.rstrip())
    assert ask(engine, add(engine, tmp_path, table), SUM) == [(1001, 123_456_001)]


def test_a_log_that_a_release_saw_grow_is_still_read(engine, tmp_path, monkeypatch):
    monkeypatch.setattr(storage, "HASHED_WHOLE", 1000)
    monkeypatch.setattr(storage, "END_BYTES", 100)
    table = add(engine, path := append(tmp_path / "a.jsonl", lines(*range(1000))))
    grown = replace(table.chunks[0], fingerprint=storage.fingerprint(path, whole=True) + "+")
    table = add(engine, path, replace(table, chunks=[grown]))
    assert (table.chunks, ask(engine, table, SUM)) == ([grown], [(1000, 499_500)])
    flip(path, 5)
    with pytest.raises(ChunkError, match="has changed"):
        ask(engine, table, SUM)
    assert ask(engine, add(engine, path, table), SUM) == [(1000, 499_501)]
