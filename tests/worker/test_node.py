"""Real worker processes, ordered about by a stand-in for a coordinator and its planner."""

import asyncio
import multiprocessing
import sys
from itertools import count

import duckdb
import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum import fold
from foresum.bench.adlog import AdLog
from foresum.bench.oracle import is_same
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.config import Config, Limits, Member
from foresum.model.errors import Denied
from foresum.model.job import Request
from foresum.model.machine import CLASSES, UNTHROTTLED, Hello
from foresum.model.messages.control import Planners, PutPage
from foresum.model.messages.lookups import GetLookup, Located
from foresum.model.messages.tasks import (
    Assign,
    Failed,
    Forget,
    Gather,
    JobSpec,
    Reduce,
    Report,
    Scan,
)
from foresum.tables import survey_here
from foresum.wire import listen
from foresum.worker.memory import Neighbours
from foresum.worker.node import Worker, serve_worker

BY_COUNTRY = "SELECT country AS v0, sum(price_micros) AS v1 FROM events GROUP BY 1"
BY_USER = "SELECT user_id AS v0, count(*) AS v1 FROM events GROUP BY 1"


class Boss:
    def __init__(self, folder):
        self.folder, self.engine = folder, Engine()
        (folder / "log").mkdir()
        for number in range(6):
            AdLog(chunks=6, rows=2000, users=3000).write(folder / "log", number)
        self.table = survey_here(self.engine, "events", str(folder / "log"))
        self.links, self.addresses, self.processes, self.blobs = {}, {}, {}, {}
        self.outcomes, self.joined = asyncio.Queue(), asyncio.Queue()
        self.draining = asyncio.Event()
        self._numbers = count()

    async def open(self):
        self.planner = await listen("127.0.0.1:0", {Hello: self._greet, Report: self._hear}, None)
        planners = Planners([f"127.0.0.1:{self.planner.sockets[0].getsockname()[1]}"])
        handlers = {
            Hello: lambda *_: planners,
            GetLookup: lambda _, call: Located(bytes(self.blobs[call.blob])),
            PutPage: self._put,
        }
        self.coordinator = await listen("127.0.0.1:0", handlers, None)
        member = Member("c", port=self.coordinator.sockets[0].getsockname()[1] - 1)
        self.config = Config((member,), limits=Limits(worker_memory_mb=256))

    async def hire(self, *names, machine=UNTHROTTLED, serve=serve_worker):
        for name in names:
            self.processes[name] = multiprocessing.get_context("spawn").Process(
                target=serve, args=(self.config, name, self.folder / name, machine)
            )
            self.processes[name].start()
        for _ in names:
            await self.joined.get()

    def assign(self, name, sql, task, lookups=None):
        """Each text is a job. Returns its plan."""
        lookups, layout = lookups or {}, self.table.layout
        plan = compile_query(self.engine, Request(sql), "events", layout, lookups, 0.0)
        self.blobs |= {key: table_to_bytes(rows) for key, rows in lookups.items()}
        spec = JobSpec("ann", 0.0, plan, layout, dict(zip(plan.lookups, lookups, strict=True)), 2)
        number = next(self._numbers)
        self.links[name].send(Assign(f"{sql}/1", number, "sweep", task, spec, self.addresses))
        return plan

    async def answer(self, name, sql, lookups=None):
        plan = self.assign(name, sql, Scan(self.table.chunks, 100.0, 10_000), lookups)
        outcome = await self.outcomes.get()
        return fold.finish(self.engine, plan, outcome.run, Request(sql), lookups).cells

    async def hold(self, name, chunks):
        self.assign(name, BY_USER, Scan(chunks, 100.0, 100))
        held = []
        while sum(len(run.chunks) for run in held) < len(chunks):
            held.append((await self.outcomes.get()).held)
        return held

    def is_right(self, sql, found, **tables):
        db = duckdb.connect()
        db.read_parquet(str(self.folder / "log" / "*.parquet")).create_view("events")
        for name, rows in tables.items():
            db.register(name, rows)
        return is_same(sql, found, db.sql(sql).to_arrow_table())

    def _greet(self, link, hello):
        self.links[hello.name], self.addresses[hello.name] = link, hello.address
        self.joined.put_nowait(hello)

    def _hear(self, _, report):
        for outcome in report.outcomes:
            self.outcomes.put_nowait(outcome)
        if report.draining:
            self.draining.set()

    def _put(self, _, call):
        assert call.job == BY_USER
        name = f"page{len(self.blobs)}"
        self.blobs[name] = bytes(call.data)
        return name


@pytest.fixture
async def boss(tmp_path):
    boss = Boss(tmp_path)
    await boss.open()
    yield boss
    for process in boss.processes.values():
        process.kill()
        process.join()
    boss.planner.close()
    boss.coordinator.close()


async def test_a_throttled_worker_scans_with_a_lookup_and_redials(boss):
    await boss.hire("w", machine=CLASSES["standard"])
    assert boss.is_right(BY_COUNTRY, await boss.answer("w", BY_COUNTRY))

    boss.links["w"].close()
    await boss.joined.get()
    names = pa.table({"code": ["US", "DE"], "name": ["United States", "Germany"]})
    sql = "SELECT name AS v0, count(*) AS v1 FROM events JOIN names ON country = code GROUP BY 1"
    assert boss.is_right(sql, await boss.answer("w", sql, {"names": names}), names=names)


async def test_large_runs_are_held_and_reduced_into_pages(boss):
    await boss.hire("a", "b")
    chunks = boss.table.chunks
    held = await boss.hold("a", chunks[:3]) + await boss.hold("b", chunks[3:])
    for partition, name in enumerate("ab"):
        plan = boss.assign(name, BY_USER, Reduce(partition, held))
    parts = [await boss.outcomes.get() for _ in "ab"]
    answer = fold.finish_digests(boss.engine, plan, parts, Request(BY_USER))
    pages = [table_from_bytes(boss.blobs[page.blob]) for page in answer.pages]
    assert [len(page) for page in pages] == [page.rows for page in answer.pages] != []
    assert boss.is_right(BY_USER, pa.concat_tables([answer.cells, *pages]))

    boss.processes["b"].kill()
    boss.processes["b"].join()
    boss.assign("a", BY_USER, Reduce(0, held))
    failure = await boss.outcomes.get()
    assert (failure.kind, failure.missing) == ("missing", [h.id for h in held if h.worker == "b"])


async def test_held_runs_are_gathered_into_one_that_is_sent_or_held(boss):
    await boss.hire("a", "b")
    chunks = boss.table.chunks
    held = await boss.hold("a", chunks[:3]) + await boss.hold("b", chunks[3:])
    plan = boss.assign("a", BY_USER, Gather(held, 0, 2, 3000))
    sent = (await boss.outcomes.get()).run
    assert boss.is_right(BY_USER, fold.finish(boss.engine, plan, sent, Request(BY_USER)).cells)

    parts = []
    for partition, (gatherer, reducer) in enumerate(["ab", "ba"]):
        boss.assign(gatherer, BY_USER, Gather(held, partition, 1))
        merged = (await boss.outcomes.get()).held
        assert merged.rows < merged.size < sum(run.size for run in held)
        boss.assign(reducer, BY_USER, Reduce(partition, [merged]))
        parts.append(await boss.outcomes.get())
    answer = fold.finish_digests(boss.engine, plan, parts, Request(BY_USER))
    pages = [table_from_bytes(boss.blobs[page.blob]) for page in answer.pages]
    assert boss.is_right(BY_USER, pa.concat_tables([answer.cells, *pages]))


async def test_a_corrupt_file_is_named_and_the_others_are_counted(boss):
    await boss.hire("w")
    bad = replace(boss.table.chunks[2], path=str(boss.folder / "torn.parquet"))
    (boss.folder / "torn.parquet").write_bytes(b"PAR1")
    boss.assign("w", BY_COUNTRY, Scan([*boss.table.chunks[:2], bad], 100.0, 1000))
    failure, rest = await boss.outcomes.get(), await boss.outcomes.get()
    assert (failure.kind, failure.chunk) == ("chunk", bad.id)
    assert "torn.parquet" in failure.message
    assert list(rest.run.chunks) == [chunk.id for chunk in boss.table.chunks[:2]]


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux enforces the ceiling")
async def test_a_query_that_exhausts_memory_fails_alone(boss):
    await boss.hire("w")
    greedy = "SELECT max(ascii(repeat(country, 900000000 + latency_ms))) FROM events"
    boss.assign("w", greedy, Scan(boss.table.chunks, 100.0, 1000))
    failure = await boss.outcomes.get()
    assert failure.kind == "query"
    assert "more memory than it may have" in failure.message
    assert boss.is_right(BY_COUNTRY, await boss.answer("w", BY_COUNTRY))


def serve_in_a_crowd(*args):
    Neighbours.count = lambda _: (100_000, 100_000)
    serve_worker(*args)


async def test_a_query_that_outgrows_a_small_share_borrows_memory(boss):
    """It has 300 MB of text at once. DuckDB has 256 of the share, and 1,024 of the setting."""
    boss.config = replace(boss.config, limits=Limits())
    await boss.hire("w", serve=serve_in_a_crowd)
    sql = "SELECT max(strlen(list_max([repeat(country, 75000 + latency_ms)]))) AS v0 FROM events"
    boss.assign("w", sql, Scan(boss.table.chunks[:1], 100.0, 1000))
    outcome = await boss.outcomes.get()
    assert not isinstance(outcome, Failed), outcome
    assert list(outcome.run.chunks) == [boss.table.chunks[0].id]


async def test_a_draining_worker_stays_while_it_holds_runs(boss):
    await boss.hire("w")
    held = await boss.hold("w", boss.table.chunks)
    boss.processes["w"].terminate()
    await boss.draining.wait()
    boss.assign("w", BY_USER, Reduce(0, held))
    assert (await boss.outcomes.get()).pages
    boss.links["w"].send(Forget(f"{BY_USER}/1"))
    await asyncio.to_thread(boss.processes["w"].join)
    assert boss.processes["w"].exitcode == 0


async def test_it_will_not_listen_beyond_loopback_in_the_clear(tmp_path):
    worker = Worker(Config((Member("c"),)), "w", tmp_path, UNTHROTTLED, tmp_path, executors=None)
    with pytest.raises(Denied, match="certificates"):
        await worker.run("0.0.0.0:0")
