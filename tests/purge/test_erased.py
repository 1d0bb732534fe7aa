"""An erased file is known by its bytes, and a purge names the tables made from it."""

import shutil
import time
from unittest.mock import AsyncMock, Mock

import numpy as np
import pyarrow as pa
import pytest

import foresum
from faults.decoding import files_with
from foresum.coordinator.files.history import Histories
from foresum.coordinator.purging import erasing
from foresum.model.catalog.entry import SourceState
from foresum.model.catalog.purge import History, Purge, Removed
from foresum.model.codec import decode, encode
from foresum.model.table import Chunk
from foresum.tables import Findings, Listed
from foresum.tables.erased import Screen, folder_bar
from foresum.tables.inspection import Group
from tests.purge import test_leftovers
from tests.purge.test_leftovers import ERASED, purge, put

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")
cluster, db = test_leftovers.cluster, test_leftovers.db


def emails(db, name):
    return sorted(db.submit(f"FROM {name}", allow_stale=True).result(60)["email"].to_pylist())


def test_a_file_is_restored_under_another_name_until_it_is_accepted(db, tmp_path):
    put(tmp_path / "t/a.parquet", ["kept"])
    backup = shutil.copy(put(tmp_path / "t/b.parquet", [ERASED]), tmp_path)
    table = db.add_table("restored", tmp_path / "t", samples=False)
    (tmp_path / "t/b.parquet").unlink()
    for _ in range(2):
        purge(db, "restored")
        copy = shutil.copy(backup, tmp_path / "t/c.parquet")
        purge(db, "restored")  # which finds it there, and still does not let it in
        with pytest.raises(foresum.TableError, match=r"c\.parquet has rows that were purged"):
            table.refresh()
        assert emails(db, "restored") == ["kept"]
        assert table.refresh(accept_erased=True).info.rows == 2
        copy = copy.rename(copy.with_stem("d"))
        assert table.refresh().info.rows == 2
        copy.unlink()


def test_the_erased_value_is_in_the_name_of_a_folder(db, tmp_path):
    for who in "ann", "bob":
        put(tmp_path / f"t/who={who}/a.parquet", ["same"])
    table = db.add_table("foldered", tmp_path / "t", samples=False)
    (tmp_path / "t/who=ann").rename(tmp_path / "away")
    purge(db, "foldered")
    (tmp_path / "away").rename(tmp_path / "t/who=ann")
    put(tmp_path / "t/who=cy/a.parquet", ["same"])
    with pytest.raises(foresum.TableError, match=r"who=ann/a\.parquet has rows"):
        table.refresh()
    assert db.table("foldered").info.rows == 2


def test_many_files_are_erased_with_their_table(db, tmp_path):
    for number in range(600):
        put(tmp_path / f"t/{number}.parquet", [f"u{number}"])
    db.add_table("many", tmp_path / "t", samples=False).drop()
    (tmp_path / "t").rename(tmp_path / "away")
    for _ in range(2):
        purge(db, "many")
    with pytest.raises(foresum.TableError, match="597 more has rows that were purged"):
        db.add_table("many", tmp_path / "away", samples=False)
    table = db.add_table("many", tmp_path / "away", samples=False, accept_erased=True)
    assert table.refresh().info.rows == 600


def test_a_purge_is_not_clean_while_a_table_made_from_the_rows_remains(cluster, db, tmp_path):
    db.add_table("people", put(tmp_path / "a.parquet", ["kept", secret := "made@erased.org"]))
    statements = (
        "CREATE VIEW seen AS FROM people",
        "CREATE TABLE step AS SELECT email FROM seen",
        "CREATE TABLE mailing AS FROM step",
        "CREATE TABLE spare AS FROM step",
        "FROM step",
        "DROP TABLE step",
        "CREATE TABLE unrelated AS SELECT 1 AS x",
    )
    for sql in statements:
        db.submit(sql).result(60)
    put(tmp_path / "a.parquet", ["kept"])
    info = purge(db, "people")
    assert info.made_tables == ("mailing", "spare") and not info.is_clean
    for sql in "CREATE TABLE late AS FROM spare", "CREATE OR REPLACE TABLE mailing AS FROM people":
        db.submit(sql).result(60)
    purge(db, "mailing"), purge(db, "spare")
    assert db.last_purge("people").made_tables == ("late", "spare")
    for name in "late", "spare":
        db.table(name).drop()
        purge(db, name)
    assert db.last_purge("people").is_clean
    assert files_with(secret, cluster.folder) == []


def denied(bars, *files, **more):
    rows = pa.table({"rows": [1]})
    groups = [(h, Group(None, [Listed(p, 1, int(at * 1e9))], [p], rows)) for h, p, at in files]
    found = Screen(bars=bars, **more).denials((h, Findings([group], {})) for h, group in groups)
    return sorted(path for _, path in found)


def test_the_bars_that_0_3_0_stored_hold():
    bars = {"gone": 9.0, "w\x00146d428a4e751458": 9.0}  # the second is on the tree t/disk/
    files = ("gone", "t/a", 5), ("gone", "t/b", 10), ("w", "t/disk/d/c", 5), ("w", "t/d", 5)
    assert denied(bars, *files) == ["t/a", "t/disk/d/c"]


async def test_the_files_that_a_purge_finds_of_a_table_that_0_3_0_dropped_are_spared(monkeypatch):
    found = [Chunk(0, "t/a", "t/a", 1)]
    monkeypatch.setattr(erasing, "_found_at", AsyncMock(return_value=found))
    entries = Mock(put=AsyncMock(side_effect=bytes))
    after = await erasing.after_purge(Histories(entries), None, History(source="workers:t"), None)
    files, spared = [("w", "t/a", 1), ("w", "t/b", 1)], np.frombuffer(after.departed, np.uint64)
    assert denied({folder_bar("w", "t"): 9.0}, *files, departed=spared) == ["t/b"]


def test_what_0_3_0_noted_is_barred_by_the_next_purge():
    former = {"source": "workers:t", "ended": 1.0, "places": {"folders": {"x": {"t": 7}}}}
    places = {"forgotten": ["y"], "unmounted": {"z": {"t/disk/": 1}}, "barred": {}}
    notes = decode(encode(former), History).with_notes(decode(encode(places), SourceState)).places
    begun = Purge("t", "", time.time(), Removed(), frozenset(), frozenset())
    bars = erasing.with_bars(begun, None, "workers:t", set(), notes).barred
    files = ("x", "t/a", 1), ("y", "t/b", 1), ("z", "t/disk/c", 1), ("z", "t/d", 1)
    assert denied(bars, *files) == ["t/a", "t/b", "t/disk/c"]
