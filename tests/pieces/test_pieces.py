"""The store of pieces and its fetch, over real links, while holders fail and disks fill."""

import asyncio
import random
from collections import defaultdict
from types import SimpleNamespace

import pytest

from foresum.model.errors import DiskFull, NotFound, Unavailable
from foresum.model.pieces import (
    REPLY_BYTES,
    Fetch,
    Lease,
    ListPieces,
    Parts,
    Piece,
    PiecesMissing,
    Release,
    Replicate,
    job_lease,
)
from foresum.pieces import PieceStore, fetching, leases, room
from foresum.pieces.extents import MOST_EXTENT_BYTES
from foresum.pieces.fetching import Caller, Wanted
from foresum.pieces.sinks import Spool
from foresum.system import files_under
from foresum.wire import WHILE_ALIVE, dial, listen
from foresum.worker.storage.pieces import WorkerPieces
from tests.durability.rig import until

JOB, TABLE = job_lease("job/1"), Lease("table", "lineage")


def write(store, id, size=1000, seed=0, lease=JOB):
    """Writes ten parts out of order, each in three stretches. Returns their bytes."""
    chance, parts = random.Random(seed), defaultdict(bytes)
    with store.of(lease).draft() as draft:
        for _ in range(3):
            added = [(n, chance.randbytes(size)) for n in chance.sample(range(0, 20, 2), 10)]
            draft.extend(added)
            for number, data in added:
                parts[number] += data
        draft.commit(id, b"label")
    return dict(parts)


def read(piece):
    return {number: bytes(data) for number, data in piece.parts()}


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)


class Node:
    """It dies once it has answered `lives` fetches."""

    def __init__(self, folder):
        self.pieces, self.lives, self.sizes = WorkerPieces(folder, self.dial), -1, []
        self.store, self._links = self.pieces.store, {}

    async def start(self):
        handlers = {kind: self._mortal(handle) for kind, handle in self.pieces.handlers.items()}
        self._server = await listen("127.0.0.1:0", handlers, None)
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    def _mortal(self, handle):
        async def serve(link, call):
            if not isinstance(call, Fetch):
                return await handle(link, call)
            if not self.lives:
                self.stop()
                return link.close()
            self.lives -= 1
            reply = await handle(link, call)
            self.sizes.append(sum(map(len, reply.data)))
            return reply

        return serve

    async def dial(self, address):
        if address not in self._links or self._links[address].closed.done():
            self._links[address] = await dial(address, {}, None)
        return self._links[address]

    async def call(self, message, reply):
        return await (await self.dial(self.address)).call(message, reply, WHILE_ALIVE)

    def stop(self):
        self._server.close()
        for link in self._links.values():
            link.close()


class Pool(dict):
    def peers(self, names="ab"):
        return {name: self[name].address for name in names}

    async def fetch(self, wanted, *parts):
        spool, fetcher = Spool(self["c"].store.of(JOB), self), self["c"].pieces.fetcher
        await fetcher.fetch(Caller(self.peers()), JOB, wanted, Parts(*parts), spool.take)
        return {id: read(piece) for id, piece in (await spool.finish()).items()}


@pytest.fixture
async def pool(tmp_path):
    pool = Pool({name: Node(tmp_path / name) for name in "abc"})
    for node in pool.values():
        await node.start()
    yield pool
    for node in pool.values():
        node.stop()


def test_the_first_commit_stands_and_a_draft_leaves_nothing(tmp_path):
    first = write(store := PieceStore(tmp_path), "p")
    before = files_under(tmp_path)
    write(store, "p", seed=1)
    with store.of(JOB).draft() as draft:
        draft.append(0, b"never committed")
    assert read(store.of(JOB).open("p")) == first
    assert read(store.of(JOB).open("p").select(Parts(3, 8))) == {4: first[4], 6: first[6]}
    assert files_under(tmp_path) == before


@pytest.mark.parametrize("id", ["", "..", "../other", "/etc", ".index"])
def test_an_id_names_nothing_outside_its_lease(tmp_path, id):
    with pytest.raises(PiecesMissing, match="no piece's id"):
        PieceStore(tmp_path).of(JOB).remove([id])


@pytest.mark.parametrize("harm", ["a bit", "a bit of the index", "cut short", "no index"])
def test_a_damaged_piece_is_lost_and_can_be_written_again(tmp_path, harm):
    write(store := PieceStore(tmp_path), "p")
    path = store.of(JOB).path("p")
    {
        "a bit": lambda: flip(path, 17_000),
        "a bit of the index": lambda: flip(path.with_name(".index"), 40),
        "cut short": lambda: path.write_bytes(path.read_bytes()[:-1]),
        "no index": path.with_name(".index").unlink,
    }[harm]()
    with pytest.raises(PiecesMissing) as failure:
        read(store.of(JOB).open("p"))
    assert (failure.value.ids, files_under(tmp_path)) == (["p"], set())
    assert write(store, "p", seed=1) == read(store.of(JOB).open("p"))


async def test_one_call_brings_a_range_of_parts_of_many_pieces(pool):
    parts = {f"p{n}": write(pool["a"].store, f"p{n}", seed=n) for n in range(50)}
    found = await pool.fetch([Wanted(id, "a") for id in parts], 4, 7)
    assert found == {id: {4: own[4], 6: own[6]} for id, own in parts.items()}
    assert pool["a"].sizes == [50 * 2 * 3000]
    assert await pool.fetch([Wanted("p0", "a")], 5, 6) == {"p0": {}}


@pytest.mark.parametrize("lives", [0, 1, 2, 3])
async def test_a_holder_that_dies_in_any_phase_leaves_none_of_its_bytes_in_the_next_ones(
    pool, lives
):
    attempts = [write(pool[name].store, "p", 300_000, seed=name) for name in "ab"]
    pool["a"].lives = lives
    assert await pool.fetch([Wanted("p", "ab")]) == {"p": attempts[lives < 3]}
    assert max(pool["a"].sizes + pool["b"].sizes) < REPLY_BYTES + MOST_EXTENT_BYTES


async def test_missing_damaged_and_unreached_are_told_apart(pool):
    for id in "sound", "damaged":
        write(pool["a"].store, id)
    flip(pool["a"].store.of(JOB).path("damaged"), 5)
    pool["b"].stop()
    wanted = [Wanted(id, "a") for id in ("absent", "damaged", "sound")]
    with pytest.raises(PiecesMissing) as failure:
        await pool.fetch([*wanted, Wanted("far", "b")])
    assert (failure.value.ids, failure.value.unreached) == (["absent", "damaged", "far"], ["b"])


async def test_a_slow_sink_bounds_what_is_taken_in(pool):
    async def sink(reply):
        held.append(sum(map(len, reply.data)))
        await gate.wait()

    held, gate, ids = [], asyncio.Event(), [f"p{n}" for n in range(8)]
    for id in ids:
        write(pool["a"].store, id, 150_000)
    caller = Caller(dict.fromkeys(ids, pool["a"].address))
    wanted = [Wanted(id, [id]) for id in ids]
    fetch = asyncio.create_task(pool["c"].pieces.fetcher.fetch(caller, JOB, wanted, Parts(), sink))
    await until(lambda: sum(held) >= fetching.FETCHED_BYTES)
    await asyncio.sleep(0.2)
    assert len(pool["a"].sizes) == fetching.FETCHED_BYTES // REPLY_BYTES
    gate.set()
    await fetch


@pytest.mark.parametrize("lives", [0, 1, 2])
async def test_a_copy_is_whole_or_leaves_nothing_and_outlives_a_restart(pool, lives):
    parts = write(pool["a"].store, "f.parquet", 300_000, lease=TABLE)
    pool["a"].lives, copy = lives, Replicate(TABLE, "f.parquet", pool.peers())
    with pytest.raises(Unavailable, match="from a"):
        await pool["c"].call(copy, Piece)
    assert not files_under(pool["c"].store.folder)
    write(pool["b"].store, "f.parquet", 300_000, lease=TABLE)
    piece = await pool["c"].call(copy, Piece)
    assert [piece] == await pool["b"].call(ListPieces(TABLE), list[Piece])
    before = files_under(folder := pool["c"].store.folder)
    pool["c"].store.of(TABLE).create()
    assert read(WorkerPieces(folder, None).store.of(TABLE).open("f.parquet")) == parts
    assert files_under(folder) == before
    await pool["c"].call(Release(TABLE), type(None))
    await until(lambda: not files_under(folder))
    with pytest.raises(NotFound):
        await pool["b"].call(Replicate(TABLE, "other", pool.peers("c")), Piece)


async def test_a_full_disk_refuses_a_copy_and_a_fetch_by_name(pool, monkeypatch):
    for lease in JOB, TABLE:
        write(pool["a"].store, "p", lease=lease)
    monkeypatch.setattr(room.shutil, "disk_usage", lambda _: SimpleNamespace(total=10**9, free=0))
    with pytest.raises(DiskFull, match=str(pool["c"].store.folder)):
        await pool["c"].call(Replicate(TABLE, "p", pool.peers()), Piece)
    with pytest.raises(DiskFull, match=str(pool["c"].store.folder)):
        await pool.fetch([Wanted("p", "a")])
    assert not files_under(pool["c"].store.folder)


@pytest.mark.parametrize("has_heir", [False, True])
async def test_a_jobs_pieces_wait_for_its_next_owner_and_no_longer(pool, monkeypatch, has_heir):
    node = pool["a"]
    node.pieces.leases.take(1, "job/1")
    write(node.store, "p")
    node.pieces.leases.disconnect(1)
    monkeypatch.setattr(leases, "LEASE_SECONDS", 0.0)
    node.pieces.leases.tidy(JOB)
    assert [piece.label for piece in node.store.of(JOB).list()] == [b"label"]
    node.pieces.leases.renew(JOB)
    if has_heir:
        node.pieces.leases.take_over(2, "job/2")
        await asyncio.sleep(0.05)
        assert len(await node.call(ListPieces(job_lease("job/2")), list[Piece])) == 1
        node.pieces.leases.give_up(2, "job/2", is_over=True)
    await until(lambda: not files_under(node.store.folder))
