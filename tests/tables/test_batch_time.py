"""An overloaded worker takes seconds over the smallest text file, and any over a small archive."""

import asyncio
import gzip
import os
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

import foresum
from foresum.coordinator.files import reconcile, worker_calls
from foresum.coordinator.files.evidence import Terms
from foresum.model.errors import Unavailable
from foresum.model.machine import CLASSES
from foresum.model.messages.tasks import SinceProgress
from foresum.tables import Listed, Survey


async def test_a_batch_of_a_workers_own_text_has_time_for_each_file(monkeypatch):
    monkeypatch.setattr(reconcile, "ask_each", ask := AsyncMock(side_effect=TimeoutError))
    listings = {"w": [Listed(f"{n}.csv", 9, 1) for n in range(24)]}
    with pytest.raises(TimeoutError):
        await reconcile._inspect(Mock(live={"w": None}), partial(Survey, "t"), listings, Terms())
    ((_, _, seconds),) = ask.call_args.args[1]
    assert seconds > 24 * 5


def test_an_inspection_outlasts_its_time_while_it_makes_progress(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "impatient"), os.pathsep)
    record = b'{"name": "beat", "params": [{"key": "a", "value": {"n": 1}}], "geo": {"c": "x"}}\n'
    (path := tmp_path / "a.json.gz").write_bytes(gzip.compress(record * 150_000))
    with foresum.LocalCluster(workers=0, planners=1) as cluster, foresum.connect(cluster.url) as db:
        cluster.add_worker(CLASSES["cheap"])
        cluster.wait()
        assert db.add_table("beats", path, samples=False).info.rows == 150_000


async def test_an_inspection_that_makes_none_is_given_up():
    async def call(message, *_):
        return idle.pop(0) if message == SinceProgress() else await asyncio.Future()

    idle = [0.0, 0.005, 0.01]
    with pytest.raises(Unavailable, match="no progress"):
        await worker_calls._call_while_reading(Mock(call=call), "order", str, 0.01)
    assert not idle
