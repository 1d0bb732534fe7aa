"""A real worker, while its coordinators cannot store pages, and with rows that are wide."""

import asyncio

import pytest
from msgspec.structs import replace

from foresum.coordinator.jobs.pages import PageCount
from foresum.model.config import Member
from foresum.model.errors import Unavailable
from foresum.model.machine import Hello
from foresum.model.messages.control import Planners, PutPage
from foresum.model.messages.tasks import Reduce, Reduced, Scan
from foresum.pieces.store import FOLDERS
from foresum.wire import listen
from tests.waiting import eventually
from tests.worker.test_node import BY_USER, boss  # noqa: F401


async def test_pages_go_round_a_coordinator_that_is_cut_off_and_wait_for_a_quorum(boss):  # noqa: F811
    def put(number, link, call):
        calls.append(number)
        if number or len(calls) <= 4:
            raise Unavailable("there is no quorum")
        return boss._put(link, call)

    async def coordinator(number):
        planners = Planners([f"127.0.0.1:{boss.planner.sockets[0].getsockname()[1]}"])
        handlers = {Hello: lambda *_: planners, PutPage: lambda *call: put(number, *call)}
        return await listen("127.0.0.1:0", handlers, None)

    calls, servers = [], [await coordinator(number) for number in range(2)]
    ports = (server.sockets[0].getsockname()[1] for server in servers)
    members = tuple(Member(str(port), port=port - 1) for port in ports)
    boss.config = replace(boss.config, coordinators=members)
    await boss.hire("a")
    held = await boss.hold("a", boss.table.chunks)
    for partition in [0, 1] * 4:
        boss.assign("a", BY_USER, Reduce(partition, held))
        outcome = await boss.outcomes.get()
        assert isinstance(outcome, Reduced) and outcome.pages, outcome
    for server in servers:
        server.close()


async def test_pages_from_before_a_restart_do_not_count_against_the_limit(boss):  # noqa: F811
    def put(link, page):
        count.add(replace(page, data=memoryview(bytes(600_000))))
        return boss._put(link, page)

    count, planners = (
        PageCount(result_mb=1),
        [f"127.0.0.1:{boss.planner.sockets[0].getsockname()[1]}"],
    )
    server = await listen("127.0.0.1:0", {Hello: lambda *_: Planners(planners), PutPage: put}, None)
    member = Member("c", port=server.sockets[0].getsockname()[1] - 1)
    boss.config = replace(boss.config, coordinators=(member,))
    await boss.hire("a")
    held, ends = await boss.hold("a", boss.table.chunks), []
    for partition, restarts in (0, 0), (1, 1), (0, 1):
        boss.assign("a", BY_USER, Reduce(partition, held, restarts=restarts))
        ends.append(await boss.outcomes.get())
    assert all(isinstance(end, Reduced) for end in ends[:2]) and "1 MB" in ends[2].message
    server.close()


@pytest.mark.parametrize(("width", "is_held"), [(1, False), (1500, True)])
async def test_a_run_of_few_rows_is_held_if_they_are_wide(boss, width, is_held):  # noqa: F811
    await boss.hire("a")
    sql = f"SELECT user_id, max(repeat(country, {width})) FROM events GROUP BY 1"
    boss.assign("a", sql, Scan(boss.table.chunks[:1], 100.0, 10_000, 10_000))
    assert ((await boss.outcomes.get()).held is not None) == is_held


async def test_a_jobs_runs_are_held_while_its_planner_is_behind_in_taking_them(boss):  # noqa: F811
    await boss.hire("a")
    wide = "SELECT user_id, max(rpad(country, 8000, 'x')) FROM events GROUP BY 1"
    boss.assign("a", wide, Scan(boss.table.chunks, 0.0, 10**6, 10**6))
    boss.links["a"].when_clear((has_left := asyncio.Event()).set)
    await has_left.wait()
    files = boss.folder / "a" / FOLDERS["job"]
    eventually(lambda: any(path.is_file() for path in files.rglob("*")))  # it blocks the planner
    outcomes = [await boss.outcomes.get() for _ in boss.table.chunks]
    assert [outcome.held is None for outcome in outcomes[:2]] == [True, True]
    assert any(outcome.held for outcome in outcomes)
    assert sum(len((each.held or each.run).chunks) for each in outcomes) == len(outcomes)

    boss.assign("a", wide, Scan(boss.table.chunks[:1], 0.0, 10**6, 10**6))
    assert (await boss.outcomes.get()).held is None
