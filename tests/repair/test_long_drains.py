"""A drain lasts for as long as its files need, and ends by itself only if it gets nowhere."""

import asyncio
import os
import time
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from foresum.model.errors import Unavailable
from foresum.pieces import PieceStore
from foresum.tables.replicas import Handed
from foresum.worker.sources import leaving
from tests.repair import rig
from tests.waiting import eventually

cluster, pool = rig.cluster, rig.pool
CUT, DONE = Unavailable("cut off"), Handed("", True)


@pytest.mark.parametrize(
    ("replies", "has_stopped", "is_safe"),
    [
        ([*(Handed("a", False, n) for n in range(500, 0, -1)), DONE], False, True),
        ([Handed("a", False, 1)] * 500 + [DONE], False, False),
        ([CUT] * 10 + [DONE], False, True),
        ([CUT] * 10 + [DONE], True, False),
        ([CUT] * 100 + [DONE], False, False),
    ],
)
def test_what_a_worker_waits_for(tmp_path, monkeypatch, replies, has_stopped, is_safe):
    """Each reply takes 5 s."""
    monkeypatch.setattr(leaving, "time", SimpleNamespace(monotonic=count(step=5).__next__))
    monkeypatch.setattr(leaving, "RETRY_SECONDS", 0.0)
    rig.write(tmp_path / "data/a.parquet", {"x": [1]})
    host = Mock(data=tmp_path / "data", ask_coordinator=AsyncMock(side_effect=replies))
    host.pieces.store, host.has_cluster_stopped = PieceStore(tmp_path), lambda: has_stopped
    asyncio.run((departure := leaving.Departure(host)).prove(1))
    assert bool(departure.problem) != is_safe


def test_it_shows_its_progress_and_outlasts_a_restart_of_its_coordinator(pool):
    pool.put([0], x=[1])
    pool.put([0], "b.parquet", x=[10])
    pool.add()
    (cut := Path(os.environ["PHASES"], "cut-worker-0")).touch()
    pool.db.drain("worker-0")
    eventually(lambda: [w.files_left for w in pool.db.pool().workers] == [2, 0, 0, 0])
    pool.cluster.nodes[0].kill()
    pool.cluster.nodes[0].start()
    eventually(lambda: [w.files_left for w in pool.db.pool().workers] == [2, 0, 0, 0])
    cut.unlink()
    eventually(lambda: not pool.workers[0].is_running)
    assert "did not hand over" not in (pool.workers[0].folder / "node.log").read_text()
    pool.lose(drained=[0])
    assert pool.total() == 11


def test_it_waits_long_for_old_files_but_not_for_one_that_the_table_refuses(pool):
    pool.put([0], x=[1])
    pool.add()
    pool.path(0, "junk.parquet").write_bytes(b"PAR1 no footer PAR1")
    phases = [Path(os.environ["PHASES"], name) for name in ("hasty", "cut-worker-0")]
    for phase in phases:
        phase.touch()
    pool.db.drain("worker-0")
    time.sleep(5)
    assert pool.workers[0].is_running
    phases[1].unlink()
    eventually(lambda: not pool.workers[0].is_running)
    phases[0].unlink()
    told = (pool.workers[0].folder / "node.log").read_text().rpartition("did not hand over")[2]
    assert "junk.parquet" in told and "a.parquet" not in told and len(pool.keepers()) == 1


def test_it_outlasts_a_writer_that_keeps_giving_it_files(pool):
    pool.put([0], x=[1])
    pool.add()
    earlier = len((log := pool.workers[0].folder / "node.log").read_text())
    (cut := Path(os.environ["PHASES"], "cut-worker-0")).touch()
    pool.db.drain("worker-0")
    eventually(lambda: pool.db.pool().workers[0].files_left)
    for number in range(4):
        pool.put([0], f"{number}.parquet", x=[10 ** (number + 1)])
        cut.unlink(missing_ok=True)
        time.sleep(1.5)
    eventually(lambda: not pool.workers[0].is_running)
    assert "did not hand over" not in log.read_text()[earlier:]
    pool.lose(drained=[0])
    assert pool.total() == 11111


def test_only_a_drain_has_first_replicas_made_before_the_first_samples(pool):
    pool.put([0], x=[1])
    pool.put([1], "b.parquet", x=[10])
    (slow := Path(os.environ["PHASES"], "slow-build")).touch()
    try:
        pool.add(copies=2, samples=True, follow="announced")
        pool.db.drain("worker-0")
        eventually(lambda: not pool.workers[0].is_running)
        assert len(pool.keepers()) == 2 and pool.standing()[0] >= 1
    finally:
        slow.unlink()
    pool.heal()
    assert len(pool.keepers()) == 3


@pytest.mark.parametrize("has_come", [False, True])
def test_it_looks_again_if_its_synopses_outlast_its_last_proof(tmp_path, monkeypatch, has_come):
    files, proved = [], asyncio.Event()

    async def vouch(*_):
        proved.set()
        return Handed("".join(files), True)

    async def synopses(*_):
        await proved.wait()
        files.extend(["b.parquet"] * has_come)

    monkeypatch.setattr(leaving, "hand_over", synopses)
    rig.write(tmp_path / "data/a.parquet", {"x": [1]})
    host = Mock(data=tmp_path / "data", ask_coordinator=vouch)
    host.pieces.store = PieceStore(tmp_path)
    asyncio.run((departure := leaving.Departure(host)).hand_over(1, is_last=True))
    assert departure.problem == "b.parquet" * has_come
