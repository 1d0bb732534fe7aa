"""`foresum cluster drain` succeeds only on a recorded proof, as its disk is then thrown away."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from click.testing import CliRunner

import foresum
from foresum.cli import nodes
from foresum.coordinator.synopses.repair_loop import Rounds
from foresum.model.errors import LeftBehind, Unavailable
from foresum.tables.replicas import Handed
from foresum.worker.sources.leaving import Departure
from tests.repair import rig
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def drain(pool):
    """Gives its error."""
    return CliRunner().invoke(nodes.drain, ["--url", pool.cluster.url, "worker-0"]).exception


def test_it_names_what_was_left_and_an_earlier_proof_counts_for_nothing(pool, monkeypatch):
    pool.put([0], x=[1])
    pool.add(pinned=True)
    assert drain(pool) is None
    eventually(lambda: not pool.workers[0].is_running)
    pool.start_all()

    def crash(self, name, real=foresum.Connection.drain):
        real(self, name)
        pool.workers[0].kill()

    (hold := Path(os.environ["PHASES"], "hold")).touch()
    with monkeypatch.context() as patch:
        patch.setattr(nodes, "RECONNECT_SECONDS", 0.5)
        patch.setattr(foresum.Connection, "drain", crash)
        error = drain(pool)
    hold.unlink()
    assert isinstance(error, LeftBehind) and "it left with no proof" in str(error)
    pool.start_all()

    pool.put([0], "late.parquet", x=[10])
    assert isinstance(error := drain(pool), LeftBehind) and error.exit_status == 3
    assert "keep the disks of worker-0" in str(error) and "late.parquet" in str(error)
    eventually(lambda: not pool.workers[0].is_running)


async def test_a_worker_that_is_stopped_before_its_last_proof_has_none(tmp_path):
    (tmp_path / "a.csv").touch()
    host = Mock(data=tmp_path, ask_coordinator=AsyncMock(return_value=Handed("", True)))
    host.pieces.store.of().folder = tmp_path / "none"
    await (departure := Departure(host)).hand_over(1)
    assert "since its first proof" in departure.problem
    await departure.hand_over(1, is_last=True)
    assert not departure.problem


def test_cluster_up_fails_if_its_command_is_cut_short():
    words = "cluster", "up", "--workers=0", "--", "sh", "-c", "echo begun; exec sleep 600"
    with subprocess.Popen([sys.executable, "-m", "foresum", *words], stdout=subprocess.PIPE) as up:
        assert up.stdout.readline() == b"begun\n"
        up.terminate()
    assert up.returncode == 130


async def test_a_worker_is_kept_while_the_repair_of_its_synopses_fails():
    class Failing(Rounds):
        failures = 2

        async def repair(self, entry):
            if self.failures:
                self.failures -= 1
                raise Unavailable("the store is away")
            return set()

        def _tables(self):
            return [Mock()]

    rounds = Failing(Mock(), Mock(), Mock(live={"w": Mock()}), lambda: True)
    leaving = asyncio.create_task(rounds.hand_over("w"))
    running = asyncio.create_task(rounds.run())
    await leaving
    running.cancel()
    assert rounds.failures == 0
