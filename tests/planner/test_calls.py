"""The queue before a planner's executors, with real executors and calls that wait at gates."""

import asyncio
import os
import signal
import time
from contextlib import closing
from pathlib import Path

import psutil
import pyarrow as pa
import pytest

from foresum.executors import Executors
from foresum.model.disks import Hindered
from foresum.model.errors import Crashed, Error, QueryError, Unavailable
from foresum.model.tuning import PlannerTuning
from foresum.planner import Computation
from foresum.planner.process.executor_queue import COMPILING, CallQueue

TUNING = PlannerTuning(most_executors=4, quick_call=0.02, slow_call=0.1, cancel_grace=0.05)


def wait_at(_, gate: Path) -> str:
    with gate.with_suffix(".pids").open("a") as pids:
        pids.write(f"{os.getpid()}\n")
    while not gate.exists():
        time.sleep(0.005)
    return gate.name


def echo(_, value):
    return value


def nap(_, seconds: float) -> int:
    time.sleep(seconds)
    return os.getpid()


def spin(_) -> None:
    while True:
        pass


def crash(_, gate: Path) -> None:
    gate.touch()
    wait_at(_, gate)
    os.kill(os.getpid(), signal.SIGKILL)


def pids_at(gate: Path) -> list[int]:
    listed = gate.with_suffix(".pids")
    return [int(pid) for pid in listed.read_text().split()] if listed.exists() else []


async def until(condition) -> None:
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


@pytest.fixture
async def queue(tmp_path):
    executors = Executors(tmp_path / "spill", 512, 128)
    yield CallQueue(executors, TUNING)
    executors.close()


def ask(queue, user, function, *args, seconds=600.0, job="j/1"):
    return queue.submit(Computation(job, user, "finishing", function, args), seconds)


@pytest.mark.parametrize("users", ["aaaaaaaa", "aabbccdd"])
async def test_endless_calls_leave_room_for_quick_ones_and_all_end_once_they_can(
    queue, tmp_path, users
):
    gate = tmp_path / "gate"
    slow = [ask(queue, user, wait_at, gate) for user in users]
    await until(lambda: len(pids_at(gate)) >= 2)
    for user in "az":
        assert await asyncio.wait_for(ask(queue, user, echo, user), 60) == user
    assert not any(call.done() for call in slow)
    gate.touch()
    assert await asyncio.gather(*slow) == ["gate"] * len(users)
    assert len(pids_at(gate)) <= 2 * len(users)  # none was put off twice


async def test_a_withdrawn_call_loses_its_process_and_no_other_does(queue, tmp_path):
    doomed, spared = tmp_path / "doomed", tmp_path / "spared"
    first, second = ask(queue, "a", wait_at, doomed), ask(queue, "a", wait_at, spared, job="k/1")
    await until(lambda: pids_at(doomed) and pids_at(spared))
    queue.withdraw("j/1")
    await until(lambda: not psutil.pid_exists(*pids_at(doomed)))
    spared.touch()
    assert (first.cancelled(), await second, len(pids_at(spared))) == (True, "spared", 1)


async def test_a_call_that_ends_its_executor_fails_by_name_after_a_few_tries(queue, tmp_path):
    with pytest.raises(Crashed, match=r"while finishing, .*Killed"):
        await ask(queue, "a", crash, tmp_path / "gate")
    assert len(pids_at(tmp_path / "gate")) == TUNING.tries
    assert await ask(queue, "a", echo, 1) == 1


async def test_a_call_fails_at_its_limit_of_cpu(queue):
    with pytest.raises(QueryError, match=r"limit of 1 s while finishing"):
        await ask(queue, "a", spin, seconds=1)


async def test_a_call_whose_executor_is_paused_for_long_is_made_in_another(queue, tmp_path):
    gate = tmp_path / "gate"
    call = ask(queue, "a", wait_at, gate, seconds=0.5)
    await until(lambda: pids_at(gate))
    os.kill(pids_at(gate)[0], signal.SIGSTOP)
    gate.touch()
    assert (await call, len(pids_at(gate))) == ("gate", 2)


async def test_no_executor_is_added_for_calls_that_are_only_as_slow_as_compiles(tmp_path):
    tuning = PlannerTuning(quick_call=0.001, slow_call=600.0)
    executors = Executors(tmp_path / "spill", 512, 128)
    queue, compiling = CallQueue(executors, tuning), Computation("", "a", COMPILING, nap, (0.5,))
    try:
        await queue.submit(compiling, 600.0)
        pids = await asyncio.gather(*(ask(queue, user, nap, 0.05) for user in "abcdef"))
    finally:
        executors.close()
    assert len(set(pids)) == tuning.executors


def spill(_, tries: Path) -> str:
    with tries.open("a") as file:
        file.write(".")
    if tries.stat().st_size <= 2 * TUNING.tries:
        raise Unavailable("a node's disk is full")
    return "sorted"


async def test_a_jobs_call_waits_out_a_fault_of_the_machine(tmp_path):
    with closing(Executors(tmp_path / "spill", 512, 128)) as executors:
        queue = CallQueue(executors, PlannerTuning(failure_rest=0.01))
        assert await ask(queue, "ann", spill, tmp_path / "tries") == "sorted"


def refuse(_) -> None:
    raise Hindered("too many open files")


async def test_but_not_a_refusal_that_keeps_coming(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "foresum.planner.process.executor_queue.HINDERED_SECONDS", 0.1, raising=False
    )
    with closing(Executors(tmp_path / "spill", 512, 128)) as executors:
        queue = CallQueue(executors, PlannerTuning(failure_rest=0.01))
        with pytest.raises(Error, match=r"finishing has failed for .* too many open files"):
            await asyncio.wait_for(ask(queue, "ann", refuse), 60)


def work(_, seconds: float, _table=None) -> int:
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass
    return os.getpid()


@pytest.fixture
async def patient_queue(tmp_path):
    with closing(Executors(tmp_path / "spill", 512, 128)) as executors:
        yield CallQueue(executors, PlannerTuning(quick_call=0.05, slow_call=600))


async def test_no_executor_is_added_for_calls_that_are_late_without_working(patient_queue):
    calls = [ask(patient_queue, user, nap, 0.3) for user in "abcd"]
    assert len(set(await asyncio.gather(*calls))) == 2


async def test_no_executor_is_added_while_the_others_take_in_a_large_table(patient_queue):
    table = pa.table({"x": pa.repeat(1, 12_000_000)})
    loads = (Computation("", user, COMPILING, work, (0.2, table), (table,)) for user in "abc")
    assert len(set(await asyncio.gather(*(patient_queue.submit(x, 600.0) for x in loads)))) == 2


async def test_an_executor_is_added_beside_calls_that_work_for_long(patient_queue):
    endless = [ask(patient_queue, user, spin) for user in "ab"]
    assert await asyncio.wait_for(ask(patient_queue, "c", echo, 1), 60) == 1
    assert all(call.cancel() for call in endless)


def spin_at(_, gate: Path) -> None:
    gate.with_suffix(".pids").write_text(f"{os.getpid()}\n")
    while not gate.exists():
        pass


async def test_a_call_that_has_worked_is_put_off_and_not_one_that_is_only_late(queue, tmp_path):
    busy, late = tmp_path / "busy", tmp_path / "late"
    calls = [ask(queue, user, spin_at, busy) for user in "abc"]
    calls.append(ask(queue, "z", wait_at, late))
    await until(lambda: pids_at(late))
    os.kill(*pids_at(late), signal.SIGSTOP)
    await asyncio.sleep(2 * TUNING.slow_call)
    assert await ask(queue, "d", echo, 1) == 1
    os.kill(*pids_at(late), signal.SIGCONT)
    late.touch()
    busy.touch()
    await asyncio.gather(*calls)
    assert len(pids_at(late)) == 1


async def test_a_late_call_that_was_put_off_takes_its_turn_beside_endless_ones(queue, tmp_path):
    gate, late = tmp_path / "gate", tmp_path / "late"
    call = ask(queue, "z", wait_at, late)
    await until(lambda: pids_at(late))
    os.kill(*pids_at(late), signal.SIGSTOP)
    late.touch()
    endless = [ask(queue, user, wait_at, gate) for user in "abcd"]
    assert await asyncio.wait_for(call, 60) == "late"
    gate.touch()
    await asyncio.gather(*endless)
