"""Nothing that 0.4.0 derived is kept, where a stated type is now read in another way."""

import os
from pathlib import Path
from unittest.mock import Mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.files import rechecking, reconcile
from foresum.model.errors import TableError, Unavailable
from foresum.tables import misreading
from tests.tables.rig import add, table_of, write

LATE = 86_399_700_000
"""In microseconds. It would be rounded into the next day."""


def as_of_040(table):
    shapes = tuple(replace(shape, edition=2) for shape in table.layout.shapes)
    return replace(table, layout=replace(table.layout, shapes=shapes))


@pytest.mark.parametrize(
    ("values", "kind", "is_anew"),
    [
        (pa.array([LATE], pa.timestamp("us", "UTC")), "TIMESTAMP_S", True),
        (pa.array([[LATE]], pa.list_(pa.timestamp("us", "UTC"))), "TIMESTAMP_MS[]", True),
        (["2026-01-01 23:59:59.7"], "TIMESTAMP_S", True),
        (pa.array([LATE * 1000 + 999], pa.time64("ns")), "TIME", True),
        (pa.array([LATE], pa.timestamp("us")), "TIMESTAMP", False),
        ([b"a"], "VARCHAR", False),
    ],
)
def test_a_parquet_file_with_rounded_times_is_a_new_chunk(engine, tmp_path, values, kind, is_anew):
    table = add(engine, write(tmp_path / "a.parquet", {"t": values}), types={"t": kind})
    mended = misreading.mended(as_of_040(table))
    assert bool(mended) == is_anew and misreading.mended(mended or table) is None
    assert not (mended and mended.everything & table.everything)


@pytest.mark.parametrize(
    ("value", "reader", "is_inspected", "is_anew"),
    [
        ("[2026-01-01 23:59:59.7]", {"types": {"t": "TIMESTAMP_S[]"}}, True, True),
        (
            "01.01.2026 23:59:59.999999999",
            {"types": {"t": "TIMESTAMP"}, "date_format": "%d.%m.%Y %H:%M:%S.%n"},
            True,
            True,
        ),
        ("[1]", {"types": {"t": "INTEGER[]"}}, True, False),
        ("1.5", {"types": {"t": "DECIMAL(4,1)"}}, False, False),
        ("2026-01-01 23:59:59.7", {}, False, False),
    ],
)
def test_text_is_inspected_again_once(engine, tmp_path, value, reader, is_inspected, is_anew):
    old = as_of_040(table_of(engine, tmp_path, f"k,t\n1,{value}\n", **reader))
    old = misreading.mended(old) or old
    assert bool(old.layout.outdated) == is_inspected and misreading.mended(old) is None
    new = add(engine, tmp_path, old)
    assert not new.layout.outdated and (new.everything != old.everything) == is_anew
    assert misreading.mended(new) is None


def test_text_that_has_only_replicas_waits_for_no_inspection(engine, tmp_path):
    old = as_of_040(
        table_of(engine, tmp_path, "k,t\n1,[2026-01-01 23:59:59.7]\n", types={"t": "TIMESTAMP_S[]"})
    )
    chunk = replace(old.chunks[0], holders=("w",), stamps=(), inodes=(), piece="p")
    new = misreading.mended(old := replace(old, chunks=[chunk]))
    assert not (old.layout.outdated or new.layout.outdated or new.everything & old.everything)
    assert new.chunks[0].piece == "p" and misreading.mended(new) is None


def test_a_list_in_text_that_has_replicas_is_checked_too(engine, tmp_path):
    old = as_of_040(table_of(engine, tmp_path, "k,t\n1,[1]\n", types={"t": "INTEGER[]"}))
    old = replace(old, chunks=[replace(old.chunks[0], piece="p")])
    assert misreading.unchecked(old) == old.chunks


async def test_no_survey_is_awaited_of_a_file_that_may_have_only_replicas(
    engine, tmp_path, monkeypatch
):
    monkeypatch.setattr(reconcile, "WORKER_WAIT_SECONDS", 0.0)
    old = as_of_040(table_of(engine, tmp_path, "k,t\n1,[1]\n", types={"t": "INTEGER[]"}))
    old = replace(old, chunks=[replace(old.chunks[0], holders=("home",))])
    assert await rechecking.rechecked(Mock(live={"home": None}), "workers:", old) is None
    with pytest.raises(Unavailable, match="must be inspected again"):
        await rechecking.rechecked(Mock(live={"other": None}), "workers:", old)


def test_a_list_whose_item_does_not_fit_is_refused(engine, tmp_path):
    old = as_of_040(table_of(engine, tmp_path, 'k,t\n1,"[1,b]"\n', types={"t": "VARCHAR[]"}))
    columns = (old.layout.columns[0], replace(old.layout.columns[1], type="INTEGER[]"))
    reader = replace(old.reader, types={"t": "INTEGER[]"})
    old = replace(old, layout=replace(old.layout, columns=columns), reader=reader)
    with pytest.raises(TableError, match="stated to be INTEGER"):
        add(engine, tmp_path, misreading.mended(old))


def test_an_upgrade_drops_the_rounded_times(tmp_path, monkeypatch):
    def days(db):
        """By summaries, by rollups or samples, and by the rows that are stored for joins."""
        queries = [
            "SELECT day(max(ts)) FROM t",
            "SELECT day(ts), count(*) FROM t GROUP BY 1",
            "SELECT max(day(ts)) FROM facts JOIN t USING (x)",
        ]
        snapshots = (snapshot for sql in queries for snapshot in db.submit(sql).snapshots())
        return {day for snapshot in snapshots for day in snapshot.values[0].to_pylist() if day}

    times = pa.array([LATE] * 20_000, pa.timestamp("us", "UTC"))
    for number in range(4):
        write(tmp_path / f"t/{number}.parquet", {"ts": times, "x": range(20_000)})
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent / "rounding"), os.pathsep)
        with foresum.LocalCluster(tmp_path / "c", workers=1) as up, foresum.connect(up.url) as db:
            db.add_table("facts", write(tmp_path / "facts.parquet", {"x": range(1_000_000)}))
            db.add_table("t", tmp_path / "t", types={"ts": "TIMESTAMP_S"}).wait()
            assert days(db) == {2}
    with foresum.LocalCluster(tmp_path / "c", workers=1) as up, foresum.connect(up.url) as db:
        assert days(db) == {1}
        db.table("t").wait()
        assert days(db) == {1}
