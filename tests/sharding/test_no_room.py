"""Shards that are missing for lack of room are reported, and built once there is some."""

from pathlib import Path

import pytest

import foresum
from foresum.bench.adlog import AdLog
from foresum.model.tuning import RollupTuning, Tuning
from tests.waiting import eventually


def test_a_full_disk_shows_until_there_is_room(tmp_path, monkeypatch):
    (full := tmp_path / "full").touch()
    monkeypatch.setenv("FULL", str(full))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("cramped")))
    for number in range(4):
        AdLog(chunks=4, rows=5000).write(tmp_path, number)
    tuning = Tuning(rollups=RollupTuning(least_sharded_rows=0, total_budget=100))
    cluster = foresum.LocalCluster(workers=1, planners=1, tuning=tuning)
    with cluster, foresum.connect(cluster.url) as db:
        table = db.add_table("events", str(tmp_path / "*.parquet"))
        with pytest.warns(UserWarning, match="no room for its shards, so 4 of its files are"):
            table.wait()
        (row,) = db.system("tables")
        assert row["build"] == "delayed" and "no room" in row["problem"]
        full.unlink()
        eventually(lambda: db.system("tables")[0]["build"] == "stored")
        eventually(lambda: "shards" in {row["kind"] for row in db.system("synopses")})
        assert not table.wait().info.problem
