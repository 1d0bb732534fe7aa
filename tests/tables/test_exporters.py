"""Files are replaced, rewritten or appended to between a listing and their reading."""

import gzip
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.coordinator.catalog import surveying
from foresum.coordinator.catalog.looking import Looks
from foresum.coordinator.catalog.refreshing import Refresher
from foresum.model.entry import Places
from foresum.model.errors import TableError
from foresum.tables import SHARED, assembly, jsonl, storage
from foresum.tables.inspection import CLOCK_TICK, inspect
from foresum.tables.listing import list_files
from foresum.tables.rotation import FindStarts, find_starts
from foresum.tables.watching import Seen
from tests.tables.rig import add, ask
from tests.tables.test_growing import SUM, append, lines
from tests.tables.test_rotation import HALF_LINE, UNTOLD, take  # noqa: F401 (a fixture)


def text(rows, turn):
    return lines("jsonl", range(1000 * turn, 1000 * turn + rows))


def put(path, rows, turn):
    data, new = text(rows, turn).encode(), path.with_name(".new")
    new.write_bytes(gzip.compress(data) if path.suffix == ".gz" else data)
    new.rename(path)


def replace_in_turn(folder, turn):
    """The second gets the inode that the first gave up, as on ext4."""
    (north := folder / "north.jsonl").touch()
    spare = north.rename(folder / ".spare")
    put(north, 10, turn)
    spare.write_text(text(20, turn))
    spare.rename(folder / "south.jsonl")


def replace_namesakes(folder, turn):
    put(folder / "part-1.jsonl", 10, turn)
    put(folder / "part-10.jsonl", 20, turn)


def replace_archives(folder, turn):
    put(folder / "north.jsonl.gz", 10, turn)
    put(folder / "south.jsonl.gz", 20, turn)


def replace_an_archive_as_another_arrives(folder, turn):
    put(folder / "today.jsonl.gz", 10, turn)
    put(folder / f"batch{turn}.jsonl.gz", 1, turn)


def shorten_as_another_arrives(folder, turn):
    (folder / "open.jsonl").write_text(text(10 - turn, turn))
    put(folder / f"batch{turn}.jsonl", 20, turn)


def append_as_a_namesake_arrives(folder, turn):
    append(folder / "sales.jsonl", text(2, turn))
    put(folder / f"sales_eu{turn}.jsonl", 20, turn)


EXPORTS = pytest.mark.parametrize(
    "export",
    [
        replace_in_turn,
        replace_namesakes,
        replace_archives,
        replace_an_archive_as_another_arrives,
        shorten_as_another_arrives,
        append_as_a_namesake_arrives,
    ],
)


def contents(table, paths):
    return {chunk.path: chunk.size for chunk in table.chunks if chunk.path in paths}


def sizes(paths):
    return {path: Path(path).stat().st_size for path in paths}


def listed(folder):
    return [file.path for file in list_files(str(folder), Path())]


@EXPORTS
def test_an_add_takes_the_listed_files_as_they_now_are(engine, tmp_path, monkeypatch, export):
    def inspect_later(*facts):
        time.sleep(CLOCK_TICK)
        export(tmp_path, 2)
        return inspect(*facts)

    export(tmp_path, 1)
    paths = listed(tmp_path)
    monkeypatch.setattr(assembly, "inspect", inspect_later)
    assert contents(add(engine, tmp_path), paths) == sizes(paths)


@pytest.fixture
def refresh(tmp_path, monkeypatch, take):  # noqa: F811
    """Gives the survey that an asked refresh would commit. Its worker is this process."""

    async def refresh(table, after_first_listing):
        async def look(*_):
            seen = Seen(1, list_files(str(tmp_path), Path()), [], True, 0, 0, False, time.time())
            time.sleep(CLOCK_TICK)
            if changes:
                changes.pop()()
            return Looks({SHARED: seen}, {}, {SHARED: time.monotonic()}, {})

        changes = [after_first_listing]
        refresher = Refresher(Mock(), Mock(workers=Mock(live={}), look_thoroughly=look), Mock())
        refresher.table = AsyncMock(return_value=table)
        refresher.places = AsyncMock(return_value=Places())
        return await refresher._resurvey(Mock(source=str(tmp_path)), False)

    monkeypatch.setattr(surveying, "await_workers", AsyncMock())
    return refresh


@EXPORTS
async def test_a_refresh_takes_the_listed_files_as_they_now_are(engine, tmp_path, refresh, export):
    export(tmp_path, 1)
    table = add(engine, tmp_path)
    export(tmp_path, 2)
    paths = listed(tmp_path)
    found = await refresh(table, lambda: export(tmp_path, 3))
    assert (contents(found.table, paths), found.problem) == (sizes(paths), None)
    assert ask(engine, found.table, f"{SUM} WHERE i = 3000")[0][0]


async def test_a_refresh_that_a_rotation_overtakes_has_every_line(engine, tmp_path, refresh):
    def rotate():
        log.rename(log.with_stem("app-1"))
        append(log, lines("jsonl", [3]))

    append(log := tmp_path / "app.jsonl", lines("jsonl", [0, 1]))
    table = add(engine, tmp_path)
    append(log, lines("jsonl", [2]))
    found = await refresh(table, rotate)
    assert (ask(engine, found.table, SUM), found.problem) == ([(4, 6)], None)


async def test_a_followed_archive_is_taken_as_others_arrive(engine, tmp_path, take):  # noqa: F811
    export = replace_an_archive_as_another_arrives
    export(tmp_path, 1)
    table = add(engine, tmp_path)
    export(tmp_path, 2)
    found = await take(table, after_listing=lambda: export(tmp_path, 3))
    assert ask(engine, found.table, f"{SUM} WHERE i >= 3000") == [(10, 30045)]


@pytest.mark.parametrize("form", ["jsonl", "parquet"])
@pytest.mark.parametrize("is_moved", [False, True], ids=["reused", "renamed"])
async def test_an_inode_alone_drops_no_chunk(engine, tmp_path, take, form, is_moved):  # noqa: F811
    def write(path, rows, turn):
        if form == "jsonl":
            path.write_text(text(rows, turn))
        else:
            pq.write_table(pa.table({"i": [turn] * rows}), path)

    write(north := tmp_path / f"north.{form}", 10, 1)
    table = add(engine, tmp_path)
    south = north.rename(north.with_stem("south"))
    if not is_moved:
        write(south, 20, 2)
    north.write_text(HALF_LINE if form == "jsonl" else "PAR1 and no footer PAR1")
    rows = (await take(table, may_wait=False)).table.summaries["rows"].to_pylist()
    assert rows == ([10] if is_moved else [10, 20])


async def test_rewritten_files_are_not_searched_for_in_each_other(
    engine, tmp_path, refresh, monkeypatch
):
    def export(turn):
        for n in range(12):
            (tmp_path / f"shop{n:02}.jsonl").write_text(text(5, turn))

    export(1)
    table = add(engine, tmp_path)
    export(2)
    monkeypatch.setattr(storage, "fingerprint", hashing := Mock(wraps=storage.fingerprint))
    assert (await refresh(table, lambda: export(3))).problem is None
    assert hashing.call_count <= 3 * 12


def test_a_file_is_hashed_once_for_chunks_of_one_size(tmp_path, monkeypatch):
    (path := tmp_path / "a.jsonl").write_text(text(5, 1))
    size = path.stat().st_size
    sought = {"a": (size, storage.fingerprint(path)), "b": (size, "1"), "c": (size, "2")}
    monkeypatch.setattr(storage, "fingerprint", hashing := Mock(wraps=storage.fingerprint))
    assert (find_starts(FindStarts([path.name], sought), tmp_path), hashing.call_count) == (
        ["a"],
        1,
    )


@pytest.mark.parametrize("is_folder_changed", [True, pytest.param(False, marks=UNTOLD)])
async def test_a_rotation_into_a_file_that_has_been_read_loses_no_lines(
    engine, tmp_path, refresh, monkeypatch, is_folder_changed
):
    def examine(*facts, real=jsonl.examine):
        if facts[1].name == "app-b.jsonl" and rotations:
            append(archive, log.read_text())
            log.write_text(lines("jsonl", [rotations.pop()]))
        return real(*facts)

    append(archive := tmp_path / "app-all.jsonl", lines("jsonl", [0]))
    table, rotations = add(engine, tmp_path), [5]
    append(archive, lines("jsonl", [1]))
    append(log := tmp_path / "app.jsonl", lines("jsonl", [2]))
    table = add(engine, tmp_path, table)
    append(archive, lines("jsonl", [3]))
    append(tmp_path / "app-b.jsonl", lines("jsonl", [6, 7]))
    append(log, lines("jsonl", [4]))
    if is_folder_changed:
        time.sleep(CLOCK_TICK)
        (tmp_path / ".other").touch()
    monkeypatch.setattr(jsonl, "examine", examine)
    found = await refresh(table, lambda: None)
    assert (ask(engine, found.table, SUM), found.problem, rotations) == ([(8, 28)], None, [])


@pytest.mark.xfail(raises=TableError, strict=True, reason="so is a log renamed while it is read")
def test_an_add_takes_a_file_that_is_replaced_while_it_is_read(engine, tmp_path, monkeypatch):
    def examine(*facts, real=jsonl.examine):
        if turns:
            put(path, 3, turns.pop())
        return real(*facts)

    put(path := tmp_path / "today.jsonl", 2, 1)
    turns = [2]
    monkeypatch.setattr(jsonl, "examine", examine)
    assert ask(engine, add(engine, tmp_path), SUM) == [(3, 6003)]
