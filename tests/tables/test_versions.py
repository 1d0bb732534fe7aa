"""Refreshing a table, and tables whose copies lie on several workers."""

import shutil
from decimal import Decimal

import pytest

from foresum.model.errors import TableError
from foresum.model.synopses.synopsis import Synopsis
from foresum.synopses.carrying import carry_over
from foresum.tables import Inspect, Survey, hash_whole, inspect, list_files
from foresum.tables.stores import storage
from tests.tables.rig import PLAIN, add, contents, flip, summary, types, write


def ids(table):
    return {chunk.path.rpartition("/")[2].partition(".")[0]: chunk.id for chunk in table.chunks}


def survey(engine, folder, workers, previous=None):
    """The table over these workers' folders, and the paths that had to be inspected."""
    found = Survey("t", {w: list_files("workers:", folder / w) for w in workers}, previous)
    asked = {worker: [file.path for file in files] for worker, files in found.wanted.items()}
    for worker, paths in asked.items():
        found.receive(worker, inspect(engine, Inspect(paths), folder / worker))
    for worker, chunk in found.to_compare():
        found.receive_hash(worker, hash_whole(chunk.path, folder / worker))
    return found.table(engine), asked


def holders(table):
    return {chunk.path: (chunk.id, "".join(chunk.holders)) for chunk in table.chunks}


@pytest.fixture
def disks(tmp_path):
    for name, workers in {"a": "xy", "b": "yz", "c": "z"}.items():
        for worker in workers:
            write(tmp_path / worker / name, {"n": [ord(name)] * 50_000}, **PLAIN)
    return tmp_path


def test_ids_stay_with_unchanged_files_and_are_never_used_again(engine, tmp_path):
    for number, name in enumerate("bcde"):
        write(tmp_path / f"{name}.parquet", {"x": [number]})
    first = add(engine, tmp_path)
    assert add(engine, tmp_path, first) == first
    (tmp_path / "e.parquet").unlink()
    second = add(engine, tmp_path, first)
    write(tmp_path / "a.parquet", {"x": [10]})
    write(tmp_path / "c.parquet", {"x": [11]})
    (tmp_path / "d.parquet").touch()
    third = add(engine, tmp_path, second)
    assert ids(third) == {"b": 0, "d": 2, "a": 4, "c": 5}
    assert contents(engine, third) == [(0,), (2,), (10,), (11,)]
    assert summary(third, "min", "x") == [0, 2, 10, 11]


def test_the_schema_follows_the_files_both_ways(engine, tmp_path):
    fine = Decimal("1.000000000000000001")  # a DOUBLE lacks it
    write(tmp_path / "b.parquet", {"x": [fine], "s": ["b"]})
    first = add(engine, tmp_path)
    wider = write(tmp_path / "a.parquet", {"y": [1], "x": [0.5]})
    second = add(engine, tmp_path, first)
    assert types(second) == {"x": "DOUBLE", "s": "VARCHAR", "y": "BIGINT"}
    assert summary(second, "nulls", "y") == [1, 0]
    wider.unlink()
    third = add(engine, tmp_path, second)
    assert contents(engine, third) == [(fine, "b")]
    assert summary(third, "max", "x") in ([None], [fine])


def test_a_synopsis_is_carried_over_row_by_row(engine, tmp_path):
    for number in range(3):
        write(tmp_path / f"{number}.parquet", {"x": [number]})
    before = add(engine, tmp_path)
    synopsis = Synopsis(before.summaries.append_column("id", [[0, 1, 2]]))
    write(tmp_path / "1.parquet", {"x": [7]})
    carried = carry_over(synopsis, before, add(engine, tmp_path, before)).summaries
    assert carried.select(["id", "min0"]).to_pydict() == {"id": [0, 2, None], "min0": [0, 2, 7]}


def test_a_large_file_that_was_touched_is_a_new_chunk(engine, tmp_path, monkeypatch):
    monkeypatch.setattr(storage, "HASHED_WHOLE", 200_000)
    path = write(tmp_path / "a.parquet", {"x": range(100_000)}, **PLAIN)
    before = add(engine, tmp_path)
    flip(path, 400_000)
    assert ids(add(engine, tmp_path, before)) == {"a": 1}


def test_one_path_on_several_workers_is_one_chunk(engine, disks):
    table, _ = survey(engine, disks, "xyz")
    assert holders(table) == {"a": (0, "xy"), "b": (1, "yz"), "c": (2, "z")}
    assert summary(table, "min", "n") == [97, 98, 99]


def test_copies_that_differ_are_refused(engine, disks):
    write(disks / "x/a", {"n": [0]})
    with pytest.raises(TableError, match="copies of a on x, y differ"):
        survey(engine, disks, "xyz")


def test_an_unreadable_copy_is_passed_over_unless_it_is_the_last(engine, disks):
    (disks / "z/b").write_bytes(b"torn")
    assert holders(survey(engine, disks, "xyz")[0])["b"] == (1, "y")
    (disks / "z/c").write_bytes(b"torn")
    with pytest.raises(TableError, match=r"cannot read c: .*\(on z\)"):
        survey(engine, disks, "xyz")


def test_an_absent_worker_keeps_its_chunks_in_a_refresh(engine, disks):
    before, _ = survey(engine, disks, "xyz")
    shutil.copy(disks / "y/b", disks / "x/b")
    after, asked = survey(engine, disks, "xy", before)
    assert asked == {"x": ["b"]}
    assert holders(after) == {"a": (0, "xy"), "b": (1, "xyz"), "c": (2, "z")}


def test_a_rewrite_takes_effect_once_no_copy_of_the_old_file_is_left(engine, disks):
    first, _ = survey(engine, disks, "xyz")
    write(disks / "x/a", {"n": [0]})
    second, _ = survey(engine, disks, "xyz", first)
    assert holders(second)["a"] == (0, "y")
    write(disks / "y/a", {"n": [0]})
    assert holders(survey(engine, disks, "xyz", second)[0])["a"] == (3, "xy")


def test_a_large_copy_rewritten_in_its_middle_does_not_rejoin(engine, disks, monkeypatch):
    monkeypatch.setattr(storage, "HASHED_WHOLE", 200_000)
    table, _ = survey(engine, disks, "xyz")
    flip(disks / "x/a", 200_000)
    for _ in range(2):
        table, _ = survey(engine, disks, "xyz", table)
        assert holders(table)["a"] == (0, "y")
    shutil.copy(disks / "y/a", disks / "x/a")
    assert holders(survey(engine, disks, "xyz", table)[0])["a"] == (0, "xy")


def test_large_copies_that_differ_in_their_middle_make_no_chunk(engine, disks, monkeypatch):
    monkeypatch.setattr(storage, "HASHED_WHOLE", 200_000)
    before, _ = survey(engine, disks, "xyz")
    flip(disks / "x/a", 200_000)
    with pytest.raises(TableError, match="copies of a on x, y differ"):
        survey(engine, disks, "xyz")
    (disks / "y/a").touch()
    for worker in "xy":
        shutil.copy(disks / worker / "a", disks / worker / "new")
    assert survey(engine, disks, "xyz", before)[0].chunks == before.chunks


def test_a_file_that_is_half_rewritten_keeps_its_old_chunk(engine, tmp_path):
    for number, name in enumerate("ab"):
        write(tmp_path / f"{name}.parquet", {"x": [number]})
    before = add(engine, tmp_path)
    (tmp_path / "a.parquet").write_bytes(b"PAR1")
    write(tmp_path / "c.parquet", {"x": [2]})
    assert ids(add(engine, tmp_path, before)) == {"a": 0, "b": 1, "c": 2}


def test_a_new_file_whose_columns_conflict_holds_up_no_other(engine, tmp_path):
    write(tmp_path / "a.parquet", {"x": [1]})
    before = add(engine, tmp_path)
    write(tmp_path / "b.parquet", {"x": ["text"]})
    write(tmp_path / "c.parquet", {"x": [2], "y": [3]})
    assert contents(engine, add(engine, tmp_path, before)) == [(1, None), (2, 3)]


@pytest.mark.parametrize("is_alike", [True, False])
def test_large_copies_that_were_hashed_as_they_were_inspected_are_read_once(
    engine, tmp_path, is_alike
):
    for worker in "xy":
        text = b"x\n" + b"1\n" * storage.HASHED_WHOLE
        odd = b"1\n" if is_alike or worker == "x" else b"2\n"
        (tmp_path / worker).mkdir()
        (tmp_path / worker / "a.csv").write_bytes(text[:3_000_000] + odd + text[3_000_000:])
    found = Survey("t", {worker: list_files("workers:", tmp_path / worker) for worker in "xy"})
    for worker in "xy":
        order = Inspect(["a.csv"], is_hashed=True, is_patient=False)
        found.receive(worker, inspect(engine, order, tmp_path / worker))
    assert not found.to_compare()
    if is_alike:
        assert holders(found.table(engine)) == {"a.csv": (0, "xy")}
    else:
        with pytest.raises(TableError, match=r"copies of a\.csv on x, y differ"):
            found.table(engine)
