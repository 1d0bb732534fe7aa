"""Real executors, and what becomes of calls that misbehave."""

import asyncio
import ctypes
import os
import signal
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.engine import MOST_FOLDERS
from foresum.executors import Executors, Shared, known, pool
from foresum.model.errors import ChunkError, Crashed, OutOfMemory, QueryError, Unavailable
from foresum.tables.relation import file_list

ENDLESS = "SELECT max(hash(range)) FROM range(1e15::BIGINT)"


def echo(_, value):
    return value


def pid(_):
    return os.getpid()


def identity(_, holder):
    return id(holder[0]), len(holder[0])


def share(_, count):
    return [Shared.of(pa.table({"n": [n]})) for n in range(count)]


def total(_, shared):
    return sum(each.table[0][0].as_py() for each in shared)


def ask(engine, sql, allowed=()):
    engine.allow(allowed)
    return engine.query(sql)[0][0].as_py()


def fail(_, error):
    raise error


def abort(_):
    tempfile.mkstemp()
    os.write(2, b"what(): the page is encrypted\n")
    ctypes.CDLL(None).abort()


def await_file(_, path):
    while not path.exists():
        time.sleep(0.01)
    return "seen"


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.fixture
async def executors(tmp_path):
    executors = Executors(tmp_path / "spill", memory_mb=256, engine_mb=128)
    yield executors
    executors.close()


@pytest.mark.parametrize("rows", [0, 3, 12_000, 2_000_000])
async def test_tables_and_bytes_cross_whole(executors, rows):
    table = pa.table({"n": pa.array(range(rows + 1), pa.int64())}, metadata={"mark": "x"}).slice(1)
    back = await executors.run(echo, {"table": table, "bytes": memoryview(b"abc" * rows)})
    assert back["table"].equals(table, check_metadata=True)
    assert back["bytes"] == b"abc" * rows


async def test_a_reused_object_is_sent_once_and_again_after_it_is_forgotten(executors, monkeypatch):
    monkeypatch.setattr(known, "MOST_OBJECTS", 2)
    tables = [pa.table({"n": range(n)}) for n in range(1, 7)]
    first = await executors.run(identity, [tables[0]], reused=tables[:1])
    assert await executors.run(identity, [tables[0]], reused=tables[:1]) == first
    for table in tables * 2:
        assert (await executors.run(identity, [table], reused=[table]))[1] == len(table)


@pytest.mark.parametrize(("budget_mb", "sends"), [(4, 3), (1, 9)])
async def test_tables_that_take_turns_are_sent_once_if_they_fit(tmp_path, budget_mb, sends):
    tables, sent = [pa.table({"n": range(100_000)}) for _ in range(3)], 0
    with closing(Executors(tmp_path, 512, 256, reused_bytes=budget_mb << 20)) as executors:
        for table in tables * 3:
            call = executors.start(identity, [table], reused=[table])
            assert (await call.result)[1] == len(table)
            sent += call.sent > table.nbytes
    assert sent == sends


@pytest.mark.parametrize("count", [1, 300])
async def test_shared_tables_outlive_the_executor_that_made_them(executors, count):
    made = await executors.run(share, count)
    with pytest.raises(Crashed):
        await executors.run(abort)
    for _ in range(2):
        assert await executors.run(total, made, reused=made) == sum(range(count))


async def test_an_executor_forgets_what_the_node_has_let_go(executors):
    for n in range(20):
        made = [Shared.of(pa.table({"n": [n]}))]
        assert await executors.run(total, made, reused=made) == n
        del made
    assert psutil.Process(await executors.run(pid)).num_fds() < 10


async def test_an_error_keeps_its_class_and_its_executor(executors):
    before = await executors.run(pid)
    with pytest.raises(ChunkError, match="torn") as caught:
        await executors.run(fail, ChunkError("torn", 7))
    assert caught.value.chunk == 7
    assert await executors.run(pid) == before != os.getpid()


async def test_a_crash_names_its_cause_and_leaves_nothing(executors, tmp_path):
    with pytest.raises(Crashed, match=r"Abort.*the page is encrypted"):
        await executors.run(abort)
    await until(lambda: not list((tmp_path / "spill").iterdir()))
    assert await executors.run(ask, "SELECT 42") == 42


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux enforces the ceiling")
async def test_a_greedy_call_fails_alone(executors):
    with pytest.raises(OutOfMemory):
        await executors.run(ask, "SELECT max(ascii(repeat('x', 900000000 + range))) FROM range(9)")
    assert await executors.run(ask, "SELECT 42") == 42


async def test_a_query_larger_than_the_engine_spills(executors):
    ranks = "SELECT row_number() OVER (ORDER BY hash(range)) AS r FROM range(10000000)"
    assert await executors.run(ask, f"SELECT max(r) FROM ({ranks})") == 10_000_000


async def test_cancelling_kills_the_process(executors):
    process = await executors.run(pid)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(executors.run(ask, ENDLESS), 0.05)
    await until(lambda: not psutil.pid_exists(process))


async def test_a_paused_call_stands_still_while_others_run(executors, tmp_path):
    process = psutil.Process(await executors.run(pid))
    call = executors.start(await_file, tmp_path / "flag")
    call.pause()
    await until(lambda: process.status() == psutil.STATUS_STOPPED)
    (tmp_path / "flag").touch()
    assert await executors.run(pid) != process.pid
    assert not call.result.done()
    call.resume()
    assert await call.result == "seen"


async def test_the_loss_of_the_fork_server_costs_only_the_calls_under_way(executors):
    process = psutil.Process(await executors.run(pid))
    call = executors.start(ask, ENDLESS)
    process.parent().send_signal(signal.SIGKILL)
    with pytest.raises(Unavailable):
        await call.result
    assert await executors.run(ask, "SELECT 42") == 42


async def test_executors_that_are_killed_together_cost_a_call_one_try(executors):
    for _ in range(10):
        pids = await asyncio.gather(*(executors.start(pid).result for _ in range(4)))
        first = executors.start(ask, ENDLESS)
        for each in pids:
            psutil.Process(each).send_signal(signal.SIGKILL)
        with pytest.raises(Crashed):
            await first.result
        assert await executors.start(pid).result not in pids


async def test_idle_executors_go_but_for_a_spare(executors, monkeypatch):
    monkeypatch.setattr(pool, "IDLE_SECONDS", 0.01)
    pids = await asyncio.gather(*(executors.run(pid) for _ in range(3)))
    await until(lambda: sum(map(psutil.pid_exists, set(pids))) == 1)
    assert await executors.run(pid) in pids


async def test_a_large_parent_does_not_count_against_a_spare(tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "IDLE_SECONDS", 0.01)
    ballast = b"x" * (pool.SPARE_MB << 20)
    with closing(Executors(tmp_path, 512, 256)) as executors:
        first = await executors.run(pid)
        await asyncio.sleep(0.1)
        assert await executors.run(pid) == first
    del ballast


async def test_the_engine_opens_only_allowed_folders_and_keeps_its_settings(executors, tmp_path):
    paths = [tmp_path / "logs" / str(day) / "a.parquet" for day in range(MOST_FOLDERS + 2)]
    secret, link = tmp_path / "private" / "a.parquet", tmp_path / "link.parquet"
    wild = tmp_path / "logs" / "[a]*" / "b" / "?.parquet"
    for path in [*paths, secret, wild]:
        path.parent.mkdir(parents=True)
        pq.write_table(pa.table({"n": [1]}), path)
    link.symlink_to(paths[0])

    async def read(path: Path, allowed):
        return await executors.run(ask, f"FROM read_parquet({file_list([str(path)])})", allowed)

    for path in [link, wild, *paths]:
        assert await read(path, [path]) == 1
    with pytest.raises(QueryError, match="Permission"):
        await read(secret, [])
    with pytest.raises(QueryError, match="locked"):
        await executors.run(ask, "SET memory_limit = '1TB'")


def hoard(_, megabytes, folder):
    """Holds that much until it is told to go on."""
    held = b"x" * (megabytes << 20)
    (folder / f"{megabytes}-{os.getpid()}").touch()
    while not (folder / "go").exists():
        time.sleep(0.005)
    return len(held) >> 20


async def hoarding(executors, megabytes, folder):
    call = executors.start(hoard, megabytes, folder)
    while not (call.executor.pid and list(folder.glob(f"{megabytes}-*"))):
        await asyncio.sleep(0.01)
    return call


async def test_a_paused_call_gives_up_its_memory_and_starts_again_in_its_turn(executors, tmp_path):
    paused = await hoarding(executors, 100, tmp_path)
    paused.pause()
    running = await hoarding(executors, 120, tmp_path)
    assert 220 << 20 < executors.size() < 300 << 20
    assert executors.shed(0, 400 << 20) == executors.shed(1 << 30, None) == 0
    assert paused.executor
    assert executors.shed(1, 200 << 20) > 100 << 20
    assert not paused.executor and not paused.result.done()
    (tmp_path / "go").touch()
    paused.resume()
    assert [await paused.result, await running.result] == [100, 120]
    assert len(list(tmp_path.glob("100-*"))) == 2


async def test_a_running_call_fails_only_for_its_own_size(executors, tmp_path):
    call = await hoarding(executors, 100, tmp_path)
    executors.size()
    assert executors.shed(1 << 30, 200 << 20) == 0
    assert not call.result.done()
    executors.shed(0, 50 << 20)
    with pytest.raises(OutOfMemory, match="had taken 10"):
        await call.result


async def test_calls_that_settle_keep_one_executor_which_outlasts_the_others(
    executors, monkeypatch
):
    monkeypatch.setattr(pool, "IDLE_SECONDS", 0.5)
    calls = [executors.start(pid, settles=settles).result for settles in (True, False, False)]
    home, *others = await asyncio.gather(*calls)
    for settles in (False, True, True, False, False, True, False):
        assert (await executors.start(pid, settles=settles).result == home) == settles
    await until(lambda: not any(map(psutil.pid_exists, others)))
    assert await executors.start(pid, settles=True).result == home
