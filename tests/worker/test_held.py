import asyncio
from types import SimpleNamespace

import pyarrow as pa
import pytest

from foresum.fold import Block
from foresum.model.codec import ChunkSet
from foresum.model.errors import Unavailable
from foresum.model.messages.tasks import Held, Reduce
from foresum.model.pieces import Fetch, PiecesMissing, RunRows, job_lease
from foresum.worker.queueing.queue import Demand
from foresum.worker.storage.pieces import WorkerPieces
from foresum.worker.storage.transfers import Transfers

JOB = "job/1"
BLOCK = Block("groups", pa.table({"k0": range(1, 7)}), [0, 2, 3, 6])


def hold(held, blocks=1):
    spill = held.store.of(job_lease(JOB))
    path = spill.create()
    for _ in range(blocks):
        spill.append(path, BLOCK.encode())
    return spill.adopt(path).id


def keys(inputs):
    blocks = [block for extent in inputs.runs for block in extent.read()]
    return sorted(key for block in blocks for key in block.rows["k0"].to_pylist())


class Peer:
    """A holder, and the link to it."""

    def __init__(self, folder):
        self.held, self.calls, self.failures = WorkerPieces(folder, None), 0, []

    async def dial(self, _):
        if self.failures:
            raise self.failures.pop()
        return self

    def call_while_alive(self, request, *_):
        self.calls += 1
        return asyncio.create_task(self.held.server.serve(request))


@pytest.fixture
def peer(tmp_path):
    return Peer(tmp_path / "peer")


@pytest.fixture
def own(tmp_path, peer):
    return WorkerPieces(tmp_path / "own", peer.dial)


@pytest.fixture
def fetch(peer, own):
    async def fetch(ids, first, span=1, holder="peer"):
        runs = [Held(id, holder, ChunkSet([n]), 6) for n, id in enumerate(ids)]
        job = SimpleNamespace(name=JOB, spec=SimpleNamespace(lookups={}), demand=Demand(0.0))
        task, peers = Reduce(first, runs, span), {"peer": "address"}
        work = SimpleNamespace(
            job=job,
            task=task,
            peers=peers,
            state="preparing",
            is_urgent=True,
            demand=Demand(0.0),
            order=(),
            left=0.0,
        )
        return await Transfers(SimpleNamespace(name="w", pieces=own)).prepare(work)

    return fetch


async def test_partitions_come_back_until_their_job_ends(peer, fetch):
    id = hold(peer.held)
    peer.held.server.release(job_lease("another job"))
    assert keys(await fetch([id], 2)) == [4, 5, 6]
    assert keys(await fetch([id], 1, span=2)) == [3, 4, 5, 6]
    assert peer.held.server.has_jobs()
    peer.held.server.release(job_lease(JOB))
    assert not peer.held.server.has_jobs()
    with pytest.raises(PiecesMissing, match="held on peer") as failure:
        await fetch([id], 2)
    assert failure.value.ids == [id]


async def test_a_workers_own_runs_are_not_copied(own, fetch):
    inputs = await fetch([hold(own), hold(own)], 0, holder="w")
    assert keys(inputs) == [1, 1, 2, 2]
    assert len(list(own.store.root("job").glob("*/*"))) == 2


@pytest.mark.parametrize("kept", [0, 0.5, 0.99], ids=["nothing", "one block", "nearly all"])
async def test_a_truncated_run_is_missing_and_not_short(own, kept):
    id = hold(own, blocks=2)
    path = own.store.of(job_lease(JOB)).path(id)
    path.write_bytes(path.read_bytes()[: int(kept * path.stat().st_size)])
    assert (await own.server.serve(Fetch(job_lease(JOB), [id], RunRows()))).missing == [id]


@pytest.mark.parametrize("reply_bytes", [0, 8, 20, 24, 50])
async def test_a_large_partition_comes_in_several_calls_to_a_file_that_goes_with_its_task(
    peer, own, fetch, monkeypatch, reply_bytes
):
    monkeypatch.setattr("foresum.worker.storage.held.REPLY_BYTES", reply_bytes)
    inputs = await fetch([hold(peer.held, blocks=2) for _ in range(3)], 2)
    assert keys(inputs) == sorted([4, 5, 6] * 6)
    assert peer.calls > 2
    del inputs
    await asyncio.sleep(0)
    assert not list(own.store.root("job").glob("*/*"))


async def test_a_peer_that_misses_one_call_has_not_lost_its_run(peer, fetch):
    peer.failures.append(Unavailable("timed out"))
    assert keys(await fetch([hold(peer.held)], 2)) == [4, 5, 6]
