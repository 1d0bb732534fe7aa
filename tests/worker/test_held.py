import asyncio
from types import SimpleNamespace

import pyarrow as pa
import pytest

from foresum.model.codec import ChunkSet
from foresum.model.errors import Unavailable
from foresum.model.snapshot import Run
from foresum.model.tasks import Held, Reduce
from foresum.worker.held import FetchRuns, HeldRuns
from foresum.worker.transfers import Transfers

PARTITIONS = [Run(ChunkSet([1]), pa.table({"k0": keys})) for keys in ([1, 2], [3], [4, 5, 6])]


@pytest.mark.parametrize(("memory", "files"), [(10_000, 0), (0, 1)])
def test_a_partition_comes_back_from_memory_or_disk_until_its_job_ends(tmp_path, memory, files):
    held = HeldRuns(tmp_path / "held", memory)
    name = held.put("job", PARTITIONS)
    assert len(list(tmp_path.glob("held/*"))) == files
    held.discard("another job")
    parts = held.fetch(FetchRuns([name, "unknown"], 2))
    assert parts == {name: PARTITIONS[2].state}
    [both] = held.fetch(FetchRuns([name], 1, span=2)).values()
    assert both["k0"].to_pylist() == [3, 4, 5, 6]
    held.discard("job")
    assert held.fetch(FetchRuns([name], 2)) == {}
    assert not list(tmp_path.glob("held/*"))


def test_a_truncated_run_is_missing_and_not_short(tmp_path):
    held = HeldRuns(tmp_path / "held", 0)
    name = held.put("job", PARTITIONS)
    path = tmp_path / "held" / name
    path.write_bytes(path.read_bytes()[:-20])
    assert held.fetch(FetchRuns([name], 2)) == held.fetch(FetchRuns([name], 1, span=2)) == {}


def test_a_large_partition_is_gathered_in_several_calls_and_kept_on_disk(tmp_path, monkeypatch):
    monkeypatch.setattr("foresum.worker.held.REPLY_BYTES", 20)
    monkeypatch.setattr("foresum.worker.transfers.GATHERED_BYTES", 30)
    monkeypatch.setattr("foresum.worker.transfers.LEAST_PARKED_BYTES", 0)
    held = HeldRuns(tmp_path / "held", 10_000)
    runs = [Held(held.put("job", PARTITIONS), "w", ChunkSet([n]), 6) for n in range(3)]
    assert len(held.fetch(FetchRuns([run.id for run in runs], 2))) == 1
    work = SimpleNamespace(task=Reduce(2, runs, None), peers={})
    inputs = asyncio.run(Transfers(SimpleNamespace(name="w"), held).prepare(work))
    assert [run.state for run in inputs.runs] == [PARTITIONS[2].state] * 3
    assert not list((tmp_path / "held").iterdir())


def test_a_peer_that_misses_one_call_has_not_lost_its_run(tmp_path):
    async def serve(request):
        return held.fetch(request)

    async def dial(_):
        if failures:
            raise failures.pop()
        return SimpleNamespace(begin_call=lambda ask, _: asyncio.create_task(serve(ask)))

    held, failures = HeldRuns(tmp_path / "held", 10_000), [Unavailable("timed out")]
    run = Held(held.put("job", PARTITIONS), "peer", ChunkSet([1]), 6)
    work = SimpleNamespace(task=Reduce(2, [run], None), peers={"peer": "address"})
    inputs = asyncio.run(Transfers(SimpleNamespace(name="w", peer=dial), held).prepare(work))
    assert [run.state for run in inputs.runs] == [PARTITIONS[2].state]
