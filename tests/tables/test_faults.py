"""A file that is missing, corrupt or rewritten is named. It never gives an answer."""

import shutil

import pytest

from foresum.model.errors import ChunkError, QueryError, TableError
from foresum.tables.stores import storage
from tests.tables.rig import PLAIN, SOURCE, add, ask, flip, write

ROWS = 100_000
TOTAL = [(2 * sum(range(ROWS)),)]
SUM = "SELECT sum(x) FROM t"


@pytest.fixture(params=["small", "large"])
def victim(request, tmp_path, monkeypatch):
    """The second of two files. A large one is hashed only at its ends."""
    if request.param == "large":
        monkeypatch.setattr(storage, "HASHED_WHOLE", 200_000)
    write(tmp_path / "0.parquet", {"x": range(ROWS)[::-1]}, **PLAIN)
    return write(tmp_path / "1.parquet", {"x": range(ROWS)}, **PLAIN)


def blamed(cause: str):
    return pytest.raises(ChunkError, match=rf"1\.parquet: .*{cause}", check=lambda e: e.chunk == 1)


def test_a_missing_file(engine, victim):
    table = add(engine, victim.parent)
    assert ask(engine, table, SUM) == TOTAL
    victim.unlink()
    with blamed("missing"):
        ask(engine, table, SUM)


def test_a_rewrite_with_the_same_size_footer_and_modification_time(engine, victim):
    table = add(engine, victim.parent)
    assert ask(engine, table, SUM) == TOTAL
    flip(victim, 400_000)
    with blamed("changed since the table was added"):
        ask(engine, table, SUM)


def test_a_rewrite_during_the_query(engine, victim):
    table = add(engine, victim.parent)
    with (
        blamed("while it was being read"),
        SOURCE.open(engine, table.layout, table.chunks, ["x"]) as rows,
    ):
        flip(victim, 400_000)
        engine.query(f"SELECT sum(x) FROM {rows.sql}")


def test_a_removal_during_the_query(engine, victim):
    table = add(engine, victim.parent)
    with blamed("missing"), SOURCE.open(engine, table.layout, table.chunks, ["x"]) as rows:
        victim.unlink()
        engine.query(f"SELECT sum(x) FROM {rows.sql}")


def test_a_page_that_was_corrupt_when_the_table_was_added(engine, victim):
    with victim.open("r+b") as file:
        file.seek(4)
        file.write(b"\xff" * 64)
    table = add(engine, victim.parent)
    with blamed(""):
        ask(engine, table, SUM)


def test_a_failed_page_checksum_spoils_only_its_column(engine, victim):
    write(victim, {"x": range(ROWS), "y": [1] * ROWS}, write_page_checksum=True, **PLAIN)
    assert ask(engine, add(engine, victim.parent), SUM) == TOTAL
    flip(victim, 400_000)
    table = add(engine, victim.parent)
    assert ask(engine, table, "SELECT sum(y) FROM t", ["y"]) == [(ROWS,)]
    with blamed("checksum"):
        ask(engine, table, SUM, ["x"])


def test_a_sound_block_does_not_vouch_for_the_others(engine, victim):
    write(victim, {"x": range(ROWS)}, row_group_size=10, write_page_checksum=True, **PLAIN)
    flip(victim, victim.read_bytes().index((50_005).to_bytes(8, "little")))
    table = add(engine, victim)
    assert ask(engine, table, SUM, blocks=lambda *_: [0]) == [(45,)]
    for blocks in (None, lambda *_: [5000]):
        with pytest.raises(ChunkError, match="checksum"):
            ask(engine, table, SUM, blocks=blocks)


@pytest.mark.parametrize("sql", ["SELECT sum(x::TINYINT) FROM t", "SELECT nothing FROM t"])
def test_a_querys_own_error_is_not_blamed_on_a_file(engine, victim, sql):
    with pytest.raises(QueryError):
        ask(engine, add(engine, victim.parent), sql)


@pytest.mark.parametrize("keep", [0, 500_000])
def test_a_cut_off_file_is_refused_when_it_is_added(engine, victim, keep):
    victim.write_bytes(victim.read_bytes()[:keep])
    with pytest.raises(TableError, match=r"cannot read \S*1\.parquet: .*Parquet"):
        add(engine, victim.parent)


def test_a_small_file_may_be_restored_from_a_copy(engine, tmp_path):
    path = write(tmp_path / "t/0.parquet", {"x": [4]})
    table = add(engine, path)
    shutil.move(shutil.copy(path, tmp_path / "backup"), path)
    assert ask(engine, table, SUM) == [(4,)]
