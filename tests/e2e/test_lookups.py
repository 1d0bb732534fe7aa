"""Large lookups: read by their first join, spread between workers, and kept to their limit."""

import asyncio
from types import SimpleNamespace

import duckdb
import pyarrow as pa

import foresum
from foresum.blobs.local import blob_id
from foresum.coordinator.pool.broadcast import CHILDREN, Spreading
from foresum.model.codec import table_to_bytes
from foresum.model.config import Limits
from foresum.model.errors import Unavailable
from foresum.model.messages.control import GetBlob
from foresum.wire import Ping
from foresum.worker.storage.lookups import WorkerLookups
from foresum.worker.storage.pieces import WorkerPieces

BY_SEGMENT = """SELECT segment, count(*) AS n FROM users JOIN events ON id = user_id % 3000000
    GROUP BY 1 ORDER BY 1"""
RANKED = "SELECT max(r) AS r FROM (SELECT rank() OVER (ORDER BY id) AS r FROM users)"
USERS = "SELECT range AS id, 'segment ' || range % 7 AS segment FROM range(3000000)"
ROWS = pa.table({"x": pa.arange(0, 100_000)})
DATA = bytes(table_to_bytes(ROWS))
BLOB = blob_id(DATA, "tables")


def test_a_raised_limit_admits_millions_of_rows_without_adding_them_again(
    tmp_path, ad_log, true_answer
):
    duckdb.sql(USERS).write_parquet(str(tmp_path / "users.parquet"))
    options = {"folder": tmp_path / "cluster", "workers": CHILDREN + 1, "planners": 1}
    with foresum.LocalCluster(**options, limits=Limits(lookup_mb=24)) as cluster:
        db = foresum.connect(cluster.url)
        db.add_table("events", ad_log, samples=False)
        db.add_table("users", tmp_path / "users.parquet", samples=False)
        with db:
            assert db.submit(BY_SEGMENT).wait_exact().manifest.fragments
    options["limits"] = Limits()  # or the folder's own would stay
    with foresum.LocalCluster(**options) as cluster, foresum.connect(cluster.url) as db:
        assert db.submit(RANKED).result()["r"].to_pylist() == [3_000_000]
        job = db.submit(BY_SEGMENT)
        assert job.result() == true_answer(f"WITH users AS ({USERS}) {BY_SEGMENT}")
        assert not job.snapshot().manifest.fragments
        assert job.verify() == []


class Pool:
    """Workers and a coordinator whose links are plain calls."""

    def __init__(self, size, folder):
        self.sent, self.faults, self.pieces, self._folder = [], {}, {}, folder
        names = [f"w{number}" for number in range(size)]
        live = {
            n: SimpleNamespace(is_answering=True, hello=SimpleNamespace(address=n)) for n in names
        }
        self._spreading = Spreading(self, SimpleNamespace(live=live))
        self.workers = {name: WorkerLookups(self._host(name), 32) for name in names}

    async def get(self, _):
        self.sent.append("coordinator")
        await asyncio.sleep(0)
        return DATA

    def _host(self, name):
        async def ask_coordinator(message, *_):
            is_plain = isinstance(message, GetBlob)
            return await (self.get(message.id) if is_plain else self._spreading.locate(message))

        async def peer(address):
            async def ask(message, *_):
                if self.faults.get(address) == "down":
                    raise Unavailable("it is down")
                if not isinstance(message, Ping):
                    return await self.pieces[address].handlers[type(message)](None, message)
                return None

            async def fetch(message, *_):
                reply = await ask(message)
                self.sent += [] if message.skip else [address]
                if address in self.faults:
                    reply.data[0] = memoryview(b"!" + bytes(reply.data[0][1:]))
                return reply

            return SimpleNamespace(call=ask, call_while_alive=fetch)

        self.pieces[name] = pieces = WorkerPieces(self._folder / name, peer)
        return SimpleNamespace(name=name, ask_coordinator=ask_coordinator, pieces=pieces)

    def fetch_twice(self):
        async def fetch():
            return await asyncio.gather(*(w.get(BLOB) for w in [*self.workers.values()] * 2))

        assert all(rows == ROWS for rows in asyncio.run(fetch()))


def test_each_worker_gets_one_copy_and_no_node_sends_more_than_a_few(tmp_path):
    (pool := Pool(50, tmp_path)).fetch_twice()
    assert len(pool.sent) == 50
    assert max(map(pool.sent.count, pool.sent)) == CHILDREN


def test_a_peer_that_is_down_or_damages_its_copy_costs_only_its_children_a_fetch(tmp_path):
    pool = Pool(50, tmp_path)
    pool.faults = {"w0": "down", "w1": "damaging"}
    pool.fetch_twice()
    assert pool.sent.count("coordinator") == 3 * CHILDREN
