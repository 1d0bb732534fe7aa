"""Remote tasks on workers that only sleep, through the scheduler of jobs' scans."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from foresum.coordinator.pool.workers import Worker
from foresum.coordinator.synopses import build_tasks
from foresum.coordinator.synopses.build_tasks import Lane, RemoteTask, assign
from foresum.coordinator.synopses.paces import Paces
from foresum.model.errors import ChunkError, Unavailable
from foresum.model.machine import UNTHROTTLED, Hello


@pytest.fixture
def pool(monkeypatch):
    monkeypatch.setattr(build_tasks, "NO_WORKER_SECONDS", 0.2)
    monkeypatch.setattr(build_tasks, "STUCK_SECONDS", 0.2)
    return {name: Worker(Hello(name, "", UNTHROTTLED), None) for name in "abcd"}


async def play(pool, count, faults={}, **options):  # noqa: B006
    """A fault is an error to raise, or the seconds to take. Gives the tasks, and who did each."""

    async def run(number, worker):
        if isinstance(fault := faults.get(worker.hello.name, 0.005), Exception):
            raise fault
        await asyncio.sleep(fault)
        doers.setdefault(number, worker.hello.name)

    doers, tasks = {}, [RemoteTask(partial(run, n), seconds=0.005, **options) for n in range(count)]
    await asyncio.wait_for(assign(tasks, lambda: pool), 30)
    return tasks, Counter(doers.values())


@pytest.mark.parametrize("options", [{}, {"only": "abc"}, {"best": "a"}])
@pytest.mark.parametrize("fault", [3600, Unavailable("disk full"), ChunkError("bad copy")])
async def test_one_bad_worker_costs_no_task(pool, fault, options):
    tasks, done = await play(pool, 40, {"a": fault}, **options)
    assert done.total() == 40 and "a" not in done and not any(e.error for e in tasks)


async def test_a_slow_worker_does_less(pool):
    _, done = await play(pool, 200, {"a": 0.2})
    assert done.total() == 200 and done["a"] < 20


async def test_a_worker_that_has_proved_slow_leaves_the_last_task_to_others(pool):
    async def run(worker):
        doers.append(worker.hello.name)

    paces, doers = Paces(), []
    for _ in range(5):
        paces.note(pool["a"], seconds=5.0, usual=1.0)
        paces.note(pool["b"], seconds=0.05, usual=0.01)  # too short to tell
    assert paces.speed(pool["a"]) < 0.3 and paces.speed(pool["b"]) == 1
    for only in ["ab"] * 20 + ["a"]:
        await assign([RemoteTask(run, only)], lambda: pool, paces=paces)
    assert doers == ["b"] * 20 + ["a"]


async def test_the_last_tasks_go_to_several_workers_that_have_proved_quick():
    async def run(worker):
        doers.append(worker.hello.name)
        await asyncio.sleep(0.05)

    pool = {str(n): Worker(Hello(str(n), "", UNTHROTTLED), None) for n in range(40)}
    paces, doers = Paces(), []
    for n, worker in enumerate(pool.values()):
        paces.note(worker, seconds=1 + n / 10, usual=1.0)
    await assign([RemoteTask(run) for _ in range(4)], lambda: pool, paces=paces)
    assert sorted(doers[:4]) == ["0", "1", "2", "3"]


async def test_tasks_stay_with_the_worker_that_is_best_for_them(pool, monkeypatch):
    monkeypatch.setattr(build_tasks, "STUCK_SECONDS", 60)
    assert (await play(pool, 40, best="b"))[1] == {"b": 40}


async def test_a_worker_that_misses_pings_is_asked_only_what_no_other_can_do(pool):
    pool["a"].missed = 2
    assert "a" not in (await play(pool, 40))[1]
    asyncio.get_running_loop().call_later(0.5, setattr, pool["a"], "missed", 0)
    assert (await play(pool, 2, only="a"))[1] == {"a": 2}


@pytest.mark.parametrize("only", ["", "ab"])
@pytest.mark.parametrize("error", [Unavailable("storage is down"), ChunkError("damaged")])
async def test_a_task_that_fails_everywhere_has_the_error(pool, error, only):
    tasks, _ = await play(pool, 3, dict.fromkeys(pool, error), only=only)
    assert [task.error for task in tasks] == [error] * 3


async def test_tasks_whose_workers_are_gone_are_given_up(pool):
    asyncio.get_running_loop().call_later(0.1, pool.pop, "a")
    tasks, _ = await play(pool, 3, {"a": 3600}, only="a")
    assert all(isinstance(task.error, Unavailable) for task in tasks)


async def test_a_worker_takes_two_of_a_lanes_calls_at_once(pool):
    async def run(step, _):
        steps.append(step)
        running.append(step)
        most.append(len(running))
        while len(steps) < 2 or (len(steps) == 2 and len(lane.batches) < 3):
            await asyncio.sleep(0.01)
        await asyncio.sleep(0)
        running.remove(step)

    lane, steps, running, most, batches = Lane({}), [], [], [], []
    for step in range(3):
        tasks = [RemoteTask(partial(run, step)) for _ in range(5)]
        batches.append(assign(tasks, lambda: {"a": pool["a"]}, lane=lane.at(0, step)))
    await asyncio.gather(*batches)
    assert max(most) == 2 and len(steps) == 15


async def test_idle_workers_take_over_a_lanes_long_tasks(pool, monkeypatch):
    async def run(worker):
        await asyncio.sleep(3600 * (worker.hello.name == "a"))

    for name, value in ("LONG_SECONDS", 0), ("STUCK_SECONDS", 3600), ("LANE_PATIENCE", 10**6):
        monkeypatch.setattr(build_tasks, name, value)
    tasks = [RemoteTask(run, best="a", seconds=0.005) for _ in range(6)]
    await asyncio.wait_for(assign(tasks, lambda: pool, lane=Lane({}).at(0)), 30)
    assert not any(task.error for task in tasks)


async def test_calls_aside_from_a_lane_neither_wait_nor_hold_up_others(pool):
    def batch(own):
        return assign([RemoteTask(lambda _: together.wait())], lambda: {"a": pool["a"]}, lane=own)

    lane, together = Lane({}), asyncio.Barrier(5)
    lanes = lane.aside, lane.at(0, 0), lane.aside, lane.at(0, 1), lane.aside
    await asyncio.wait_for(asyncio.gather(*map(batch, lanes)), 30)
