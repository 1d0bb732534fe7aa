"""A log is moved or copied to another name, and begun anew."""

import gzip
import os
import shutil
import time
from contextlib import suppress
from itertools import count, product
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

import foresum
from foresum.coordinator.catalog import surveying
from foresum.coordinator.catalog.busy import BUSY_SECONDS, Busy
from foresum.coordinator.catalog.looking import Looks
from foresum.coordinator.catalog.refreshing import Refresher, Unsettled
from foresum.model.entry import Places
from foresum.model.errors import TableError
from foresum.tables import SHARED, assembly, jsonl, storage
from foresum.tables.inspection import CLOCK_TICK, inspect
from foresum.tables.listing import list_files
from foresum.tables.rotation import FindStarts, find_starts
from foresum.tables.watching import Seen
from tests.tables.rig import add, ask
from tests.tables.test_growing import SUM, append, begin, lines

HALF_LINE = '{"i":'


@pytest.fixture(params=["rename", "copytruncate"])
def rotate(request):
    def rotate(log, text):
        if request.param == "rename":
            log.rename(log.with_stem("app-1"))
        else:
            shutil.copy(log, log.with_stem("app-1"))
            os.truncate(log, 0)
        append(log, text)

    return rotate


@pytest.fixture
def log(tmp_path):
    return begin(tmp_path / "app.jsonl", 3)


@pytest.fixture
def take(engine, tmp_path, monkeypatch):
    """Gives the survey that a follower would commit at that time. Its worker is this process."""
    busy = Busy()

    async def take(table, may_wait=True, after_listing=lambda: None, at=0.0):
        files = list_files(str(tmp_path), Path())
        seen = Seen(1, files, [], True, 0, 0, False, max(file.stamp for file in files) / 1e9)
        looks = Looks({SHARED: seen}, {}, {SHARED: time.monotonic()}, {})
        after_listing()
        refresher = Refresher(Mock(), Mock(workers=Mock(live={})), Mock())
        refresher.table = AsyncMock(return_value=table)
        refresher.places = AsyncMock(return_value=Places())
        refresher._commit = AsyncMock(side_effect=lambda _, found, __: found)
        entry = Mock(source=str(tmp_path), refresh_problem=None)
        paths = busy.paths(table, looks.seen, at)
        return await refresher.take(entry, looks, [SHARED], may_wait, paths)

    def answer(order):
        is_search = isinstance(order, FindStarts)
        return find_starts(order, Path()) if is_search else inspect(engine, order, Path())

    async def ask_each(_, orders, __):
        return [answer(order) for order, *_ in orders]

    monkeypatch.setattr(surveying, "ask_each", ask_each)
    monkeypatch.setattr(surveying, "check_folders", AsyncMock(return_value={}))
    monkeypatch.setattr(surveying, "SETTLING_SECONDS", 3600)
    return take


def keep_busy(monkeypatch, log):
    """It gains a line whenever a file is examined."""

    def examine(*facts, real=jsonl.examine):
        append(log, lines("jsonl", [len(log.read_text().splitlines()) + 100]))
        return real(*facts)

    monkeypatch.setattr(jsonl, "examine", examine)


def put_away(log, way, name):
    """Its lines go to another file of the source, and it is left empty."""
    (old := log.parent / name).parent.mkdir(exist_ok=True)
    if way.startswith("gzip"):
        old.with_name(f"{old.name}.gz").write_bytes(gzip.compress(log.read_bytes()))
    else:
        (os.rename if way == "rename" else shutil.copy)(log, old)
    if way == "gzip and replace":
        log.with_name(".new").touch()
        log.with_name(".new").rename(log)
    log.write_text("")


async def test_old_rows_are_not_counted_under_both_names(engine, log, rotate, take):
    table = add(engine, log.parent)
    rotate(log, HALF_LINE)
    with pytest.raises(Unsettled):
        await take(table)
    assert "app.jsonl" in (await take(table, may_wait=False)).problem
    append(log, "3}\n")
    found = await take(table)
    assert (ask(engine, found.table, SUM), found.problem) == ([(4, 6)], None)


@pytest.mark.parametrize("text", [HALF_LINE, "?" * 500 + "\n"], ids=["shorter", "longer"])
@pytest.mark.parametrize("rows", [3, 4], ids=["as it was", "grown unseen"])
async def test_old_rows_count_once_while_the_new_file_stays_unreadable(
    engine, log, rotate, take, text, rows
):
    table = add(engine, log.parent)
    append(log, lines("jsonl", range(3, rows)))
    rotate(log, text)
    found = await take(table, may_wait=False)
    assert found.table.summaries["rows"].to_pylist() == [rows]
    assert "app.jsonl" in found.problem


async def test_compressed_rows_count_once_while_the_new_file_stays_unreadable(engine, log, take):
    table = add(engine, log.parent)
    append(log, lines("jsonl", [3]))
    table = add(engine, log.parent, table)
    log.with_name("monday.jsonl.gz").write_bytes(gzip.compress(log.read_bytes()))
    log.write_text(HALF_LINE)
    assert ask(engine, (await take(table, may_wait=False)).table, SUM) == [(4, 6)]


async def test_a_damaged_file_keeps_its_chunk_though_another_arrives(engine, log, take):
    table = add(engine, log.parent)
    log.write_text(HALF_LINE)
    log.with_stem("other").write_text(lines("jsonl", range(1, 6)))
    assert (await take(table, may_wait=False)).table.summaries["rows"].to_pylist() == [3, 5]


async def test_a_smaller_file_is_no_copy_though_it_is_named_like_one(engine, log, take):
    table = add(engine, log.parent)
    log.write_text(HALF_LINE)
    begin(log.with_stem("app-2"), 2)
    assert (await take(table, may_wait=False)).table.summaries["rows"].to_pylist() == [3, 2]


@pytest.mark.parametrize("name", ["app-2.jsonl", "app-2.jsonl.gz"])
@pytest.mark.parametrize("has_grown", [False, True])
async def test_a_larger_file_is_no_copy_if_it_begins_otherwise(engine, log, take, name, has_grown):
    table = add(engine, log.parent)
    if has_grown:
        append(log, lines("jsonl", [3]))
        table = add(engine, log.parent, table)
    log.write_text(HALF_LINE)
    text = lines("jsonl", range(1, 10)).encode()
    log.with_name(name).write_bytes(gzip.compress(text) if name.endswith(".gz") else text)
    found = await take(table, may_wait=False)
    assert found.table.summaries["rows"].to_pylist() == [3 + has_grown, 9]


@pytest.mark.parametrize("way", ["copy", "gzip"])
@pytest.mark.parametrize("rows", [3, 4], ids=["as it was", "grown unseen"])
async def test_old_rows_count_once_under_an_unlike_name(engine, log, take, way, rows):
    table = add(engine, log.parent)
    append(log, lines("jsonl", range(3, rows)))
    put_away(log, way, "old/monday.jsonl")
    append(log, HALF_LINE)
    found = await take(table, may_wait=False)
    assert found.table.summaries["rows"].to_pylist() == [rows]
    assert "app.jsonl" in found.problem


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no file begins with its bytes")
async def test_old_rows_count_once_at_the_end_of_an_archive(engine, log, take):
    archive = log.with_name("all.jsonl")
    archive.write_text(lines("jsonl", [7, 8]))
    table = add(engine, log.parent)
    append(archive, log.read_text())
    log.write_text(HALF_LINE)
    found = await take(table, may_wait=False)
    assert found.table.summaries["rows"].to_pylist() == [5]


@pytest.mark.parametrize(
    ("name", "old", "more", "is_found"),
    [
        ("app.csv.gz", gzip.compress(b"i\n1\n"), gzip.compress(b"2\n"), True),
        ("app.csv", b"i\n1", b"\n2", True),
        ("app.csv", b"i\r\n1", b"\r\n2", True),
        ("app.csv", b"i\n1", b"2\n", False),
    ],
    ids=["an archive", "a line end before each row", "and a return", "another value"],
)
def test_a_log_that_ends_in_no_line_end_is_traced(tmp_path, name, old, more, is_found):
    (log := tmp_path / name).write_bytes(old)
    start = len(old), storage.fingerprint(log)
    (tmp_path / f"old-{name}").write_bytes(old + more)
    assert find_starts(FindStarts([f"old-{name}"], {name: start}), tmp_path) == [name] * is_found


@pytest.mark.filterwarnings("ignore:.*may differ from its files")
def test_a_worker_finds_the_old_rows_in_an_archive(shared_cluster, log):
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("archived_log", log.parent, samples=False, pinned=True)
        append(log, lines("jsonl", [3]))
        put_away(log, "gzip", "monday.jsonl")
        append(log, HALF_LINE)
        with pytest.raises(TableError, match=r"app\.jsonl"):
            table.refresh()
        assert db.submit("SELECT count(*) FROM archived_log").result(50)[0][0].as_py() == 4
        table.drop()


async def test_a_half_line_that_is_only_appended_holds_up_no_other_file(engine, log, take):
    table = add(engine, log.parent)
    append(log, HALF_LINE)
    begin(log.with_stem("other"), 2)
    found = await take(table)
    assert (ask(engine, found.table, SUM), found.problem) == ([(5, 4)], None)


@pytest.mark.parametrize("has_grown", [False, True])
async def test_a_new_log_that_never_holds_still_is_taken(
    engine, log, rotate, take, monkeypatch, has_grown
):
    table = add(engine, log.parent)
    if has_grown:
        append(log, lines("jsonl", [3]))
        table = add(engine, log.parent, table)
        append(log, lines("jsonl", [4]))
    rotate(log, lines("jsonl", [100]))
    keep_busy(monkeypatch, log)
    found = await take(table)
    old = ask(engine, found.table, f"{SUM} WHERE i < 100")
    assert (old, found.problem) == ([(5, 10) if has_grown else (3, 3)], None)
    assert ask(engine, found.table, f"{SUM} WHERE i = 100") == [(1, 100)]


async def test_a_busy_log_is_taken_if_it_grew_unseen_before_it_was_renamed(
    engine, log, take, monkeypatch
):
    table = add(engine, log.parent)
    append(log, lines("jsonl", [3]))
    log.rename(log.with_stem("app.1"))
    append(log, lines("jsonl", [100]))
    keep_busy(monkeypatch, log)
    assert ask(engine, (await take(table)).table, f"{SUM} WHERE i <= 100") == [(5, 106)]


async def test_a_file_that_is_no_log_is_not_taken_while_it_is_rewritten(
    engine, log, take, monkeypatch
):
    table = add(engine, log.parent)
    log.write_text(lines("jsonl", [100]))
    keep_busy(monkeypatch, log)
    assert (await take(table)).table.chunks == table.chunks


async def test_a_rotation_after_the_listing_loses_no_rows(engine, log, rotate, take):
    table = add(engine, log.parent)
    append(log, lines("jsonl", [3]))
    table = add(engine, log.parent, table)
    append(log, lines("jsonl", [4]))
    found = await take(table, after_listing=lambda: rotate(log, lines("jsonl", [5])))
    assert found.table.chunks == table.chunks


@pytest.mark.parametrize("rows", [1, 9], ids=["shorter", "longer"])
@pytest.mark.parametrize("had", [0, 1, None], ids=["header", "a row", "new"])
async def test_a_log_not_seen_to_grow_loses_no_rows_by_a_rotation_after_the_listing(
    engine, tmp_path, rotate, take, had, rows
):
    def rotate_later():
        time.sleep(CLOCK_TICK)
        rotate(log, "i,v\n" + lines("csv", range(3, 3 + rows)))

    log = begin(tmp_path / "old.csv", 1).with_stem("app")
    if had is not None:
        begin(log, had)
    table = add(engine, tmp_path)
    begin(log, 3)
    assert (await take(table, after_listing=rotate_later)).table.chunks == table.chunks
    assert ask(engine, (await take(table)).table, SUM) == [(4 + rows, sum(range(3 + rows)))]


UNTOLD = pytest.mark.xfail(strict=True, reason="so does a file change while another arrives")


@UNTOLD
@pytest.mark.parametrize(
    ("way", "had", "rows"),
    [
        *product(["rename", "gzip and replace"], [1, None], [1, 9]),
        *product(["copy", "gzip"], [1, None], [1]),
        *product(["copy", "gzip"], [1], [9]),
        ("copy", None, 9),
    ],
)
async def test_a_rotation_to_any_name_after_the_listing_loses_no_rows(
    engine, tmp_path, take, way, had, rows
):
    def rotate_later():
        time.sleep(CLOCK_TICK)
        put_away(log, way, "old/monday.csv")
        append(log, "i,v\n" + lines("csv", range(3, 3 + rows)))

    log = begin(tmp_path / "first.csv", 1).with_stem("app")
    if had is not None:
        begin(log, had)
    table = add(engine, tmp_path)
    begin(log, 3)
    assert (await take(table, after_listing=rotate_later)).table.chunks == table.chunks
    assert ask(engine, (await take(table)).table, SUM) == [(4 + rows, sum(range(3 + rows)))]


@UNTOLD
def test_an_add_does_not_lack_a_log_that_is_rotated_after_its_listing(
    engine, log, rotate, monkeypatch
):
    def inspect_later(*facts):
        rotate(log, lines("jsonl", [3]))
        return inspect(*facts)

    monkeypatch.setattr(assembly, "inspect", inspect_later)
    with suppress(TableError):
        assert ask(engine, add(engine, log.parent), SUM) == [(4, 6)]


@pytest.mark.parametrize("is_replaced", [False, True], ids=["appended to", "replaced"])
async def test_a_file_is_taken_though_it_changes_as_another_arrives(engine, log, take, is_replaced):
    def change():
        begin(log.with_stem("other"), 9)
        if is_replaced:
            begin(log.with_name(".new.jsonl"), 2).rename(log)
        else:
            append(log, lines("jsonl", [1]))

    table = add(engine, log.parent)
    begin(log, 1)
    found = await take(table, after_listing=change)
    assert (ask(engine, found.table, SUM), found.problem) == ([(2, 1)], None)


@pytest.mark.xfail(raises=Unsettled, strict=True, reason="the namesake may be the log's copy")
async def test_a_rotated_log_is_taken_beside_a_busy_namesake(engine, log, rotate, take):
    def go_on():
        time.sleep(CLOCK_TICK)
        append(log, lines("jsonl", [101]))
        append(errors, lines("jsonl", [6]))
        begin(log.with_stem("other"), 9)

    errors = begin(log.with_stem("app-error"), 5)
    table = add(engine, log.parent)
    rotate(log, lines("jsonl", [100]))
    append(errors, lines("jsonl", [5]))
    found = await take(table, after_listing=go_on)
    assert (ask(engine, found.table, SUM), found.problem) == ([(3 + 7 + 2, 3 + 21 + 201)], None)


@pytest.mark.xfail(strict=True, reason="a log is written in just the same way")
async def test_a_file_that_is_slow_to_write_is_not_counted_in_part(engine, log, take, monkeypatch):
    table = add(engine, log.parent)
    keep_busy(monkeypatch, begin(log.with_stem("export"), 2))
    await take(table)
    assert (await take(table, at=BUSY_SECONDS)).table.chunks == table.chunks


async def test_a_log_that_never_grew_is_taken_after_its_old_lines_are_moved_away(
    engine, log, take, monkeypatch
):
    table = add(engine, log.parent)
    log.rename(log.with_name(".old"))
    append(log, lines("jsonl", [100]))
    keep_busy(monkeypatch, log)
    assert (await take(table)).table.chunks == table.chunks
    found = await take(table, at=BUSY_SECONDS)
    assert (ask(engine, found.table, f"{SUM} WHERE i <= 100"), found.problem) == ([(1, 100)], None)


async def test_a_new_file_that_never_holds_still_is_taken(engine, log, take, monkeypatch):
    table = add(engine, log.parent)
    append(today := log.with_stem("today"), lines("jsonl", [100]))
    keep_busy(monkeypatch, today)
    assert (await take(table)).table.chunks == table.chunks
    found = await take(table, at=BUSY_SECONDS)
    assert (ask(engine, found.table, f"{SUM} WHERE i <= 100"), found.problem) == ([(4, 103)], None)


async def test_a_file_that_is_often_rewritten_does_not_become_a_log(engine, log, take, monkeypatch):
    table = add(engine, log.parent)
    log.write_text(lines("jsonl", [7]))
    table = (await take(table)).table
    log.write_text(lines("jsonl", [100]))
    keep_busy(monkeypatch, log)
    assert (await take(table, at=BUSY_SECONDS)).table.chunks == table.chunks


async def test_a_log_is_still_one_after_a_listing_in_the_midst_of_its_rotation(
    engine, log, take, monkeypatch
):
    table = add(engine, log.parent)
    append(log, lines("jsonl", [3]))
    table = (await take(table)).table
    log.rename(log.with_stem("app.1"))
    table = (await take(table)).table
    append(log, lines("jsonl", [100]))
    keep_busy(monkeypatch, log)
    assert ask(engine, (await take(table)).table, f"{SUM} WHERE i <= 100") == [(5, 106)]


@pytest.mark.xfail(reason="each rotation has all the numbered files inspected again")
async def test_a_version_is_made_though_rotations_come_faster_than_all_files_are_read(
    engine, log, take, monkeypatch
):
    def rotate():
        for n in range(len(list(log.parent.iterdir())) - 1, 0, -1):
            log.with_stem(f"app.{n}").rename(log.with_stem(f"app.{n + 1}"))
        log.rename(log.with_stem("app.1"))
        append(log, lines("jsonl", [100 + len(list(log.parent.iterdir()))]))

    def examine(*facts, real=jsonl.examine):
        found = real(*facts)
        if next(examined) % 5 == 0:
            rotate()
        return found

    for _ in range(6):
        rotate()
    table, examined = add(engine, log.parent), count(1)
    rotate()
    monkeypatch.setattr(jsonl, "examine", examine)
    found = await take(table)
    assert (len(found.table.chunks), found.problem) == (8, None)


@pytest.mark.xfail(raises=Unsettled, strict=True, reason="each new file may be the log's copy")
async def test_a_rotated_log_is_taken_while_larger_namesakes_arrive(engine, log, rotate, take):
    def go_on():
        time.sleep(CLOCK_TICK)
        append(log, lines("jsonl", [next(numbers)]))
        append(log.with_stem(f"app-{next(numbers)}"), lines("jsonl", range(1000, 1020)))

    table, numbers = add(engine, log.parent), count(101)
    rotate(log, lines("jsonl", [100]))
    found = await take(table, after_listing=go_on)
    assert ask(engine, found.table, f"{SUM} WHERE i <= 100") == [(4, 103)]
