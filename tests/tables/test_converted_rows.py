"""Nothing that 0.4.0 derived is kept, where a stated type is now read in another way."""

import os
from pathlib import Path

import pyarrow as pa
import pytest
from msgspec.structs import replace

import foresum
from foresum.coordinator.upgrade.reassembly import keeps_samples
from foresum.model.errors import TableError
from tests.tables.rig import add, table_of, write
from tests.tables.test_misreading import as_if_stated
from tests.tables.upgrading import upgraded

LATE = 86_399_700_000
"""In microseconds. It would be rounded into the next day."""


@pytest.mark.parametrize(
    ("values", "kind"),
    [
        (pa.array([LATE], pa.timestamp("us", "UTC")), "TIMESTAMP_S"),
        (pa.array([[LATE]], pa.list_(pa.timestamp("us", "UTC"))), "TIMESTAMP_MS[]"),
        (["2026-01-01 23:59:59.7"], "TIMESTAMP_S"),
        (pa.array([LATE * 1000 + 999], pa.time64("ns")), "TIME"),
    ],
)
def test_a_parquet_file_with_rounded_times_is_sampled_again(engine, tmp_path, values, kind):
    old = add(engine, write(tmp_path / "a.parquet", {"t": values}), types={"t": kind})
    assert not keeps_samples(old, upgraded(engine, old))


@pytest.mark.parametrize(
    ("value", "reader"),
    [
        ("[2026-01-01 23:59:59.7]", {"types": {"t": "TIMESTAMP_S[]"}}),
        (
            "01.01.2026 23:59:59.999999999",
            {"types": {"t": "TIMESTAMP"}, "date_format": "%d.%m.%Y %H:%M:%S.%n"},
        ),
    ],
)
@pytest.mark.parametrize("is_replica", [False, True])
def test_so_is_text_even_if_it_has_only_replicas(engine, tmp_path, value, reader, is_replica):
    old = table_of(engine, tmp_path, f"k,t\n1,{value}\n", **reader)
    new = upgraded(engine, old := as_replicas(old) if is_replica else old)
    assert new.layout == old.layout and not keeps_samples(old, new)


@pytest.mark.parametrize("is_replica", [False, True])
def test_a_list_whose_item_does_not_fit_is_refused(engine, tmp_path, is_replica):
    old = table_of(engine, tmp_path, 'k,t\n1,"[1,b]"\n', types={"t": "VARCHAR[]"})
    with pytest.raises(TableError, match="stated to be INTEGER"):
        upgraded(engine, as_if_stated(as_replicas(old) if is_replica else old, t="INTEGER[]"))


def as_replicas(table):
    chunk = replace(table.chunks[0], holders=("w",), stamps=(), inodes=(), piece="p")
    return replace(table, chunks=[chunk])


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
            db.add_table(
                "t", tmp_path / "t", types={"ts": "TIMESTAMP_S"}, accept_duplicates=True
            ).wait()
            assert days(db) == {2}
    with foresum.LocalCluster(tmp_path / "c", workers=1) as up, foresum.connect(up.url) as db:
        assert days(db) == {1}
        db.table("t").wait()
        assert days(db) == {1}
