"""A submit that begins on a mirror which is behind ends as if it had waited."""

import asyncio

import pytest

from foresum.model.errors import NotFound, QueryError, Refused, Unavailable
from foresum.model.job import Request
from foresum.model.messages.control import Stop
from tests.durability.rig import ANN, BOB, COUNT


@pytest.fixture
def is_inline():
    return True


@pytest.fixture
def pair(start):
    async def pair(**limits):
        """Two coordinators that adopt nothing. The second has yet to hear what the first does."""
        first, behind = await start(**limits), await start(**limits)
        behind.adopting.cancel()
        first.adopting.cancel()
        await behind.store.mirror.sync()
        behind.wire.lag = asyncio.Event()
        return first, behind

    return pair


async def test_it_pins_the_version_that_was_acknowledged_before_it(pair):
    first, behind = await pair()
    current = await first.set_table(b"version 2")
    assert (await behind.jobs.submit("a", ANN, COUNT)).job.table == current
    ahead, again = behind.planner.starts
    assert ahead.job.table != current and ahead.epoch < again.epoch
    assert behind.planner.stops == [Stop("a", ahead.epoch)]


async def test_it_finds_a_new_table_and_misses_a_dropped_one(pair, ledger):
    first, behind = await pair()
    await first.set_table(b"new", "clicks")
    await behind.jobs.submit("a", ANN, Request("SELECT count(*) FROM clicks"))
    behind.wire.lag.clear()
    await ledger.commit({}, {}, ["catalog/tables/events"])
    with pytest.raises(NotFound, match="no table events"):
        await behind.jobs.submit("b", ANN, COUNT)
    assert "job/b" not in ledger.records


async def test_sql_is_refused_only_for_what_the_table_is_now(pair):
    first, behind = await pair()
    current, start = await first.set_table(b"version 2"), behind.planner.begin_call

    def lacks_a_column_before(order, kind):
        if order.job.table != current:
            raise QueryError("there is no such column")
        return start(order, kind)

    behind.planner.begin_call = lacks_a_column_before
    assert (await behind.jobs.submit("a", ANN, COUNT)).job.table == current


async def test_it_respects_an_id_that_was_taken_or_deleted(pair):
    first, behind = await pair()
    taken = await first.jobs.submit("a", ANN, COUNT)
    assert await behind.jobs.submit("a", ANN, COUNT) == taken
    behind.wire.lag.clear()
    await first.jobs.submit("b", ANN, COUNT)
    await first.jobs.delete("b")
    with pytest.raises(NotFound, match="deleted"):
        await behind.jobs.submit("b", ANN, COUNT)
    assert not behind.ownership.owned_jobs


async def test_the_limits_count_what_began_and_ended_before_it(pair):
    first, behind = await pair(running_jobs=1)
    await first.jobs.submit("a", ANN, COUNT)
    with pytest.raises(Refused):
        await behind.jobs.submit("b", ANN, Request(COUNT.sql, reuse=False))
    behind.wire.lag.clear()
    await first.jobs.cancel("a")
    await behind.jobs.submit("b", ANN, COUNT)


async def test_it_shares_with_a_job_that_was_submitted_just_before(pair):
    first, behind = await pair()
    await first.jobs.submit("a", ANN, COUNT)
    await behind.jobs.submit("b", BOB, COUNT)
    assert behind.ownership.owned_jobs["b"].planner is None


async def test_a_caller_who_hangs_up_meanwhile_leaves_no_job(pair, ledger):
    _, behind = await pair()

    async def require_caller():
        if behind.planner.starts:
            raise Unavailable("the caller has hung up")

    with pytest.raises(Unavailable):
        await behind.jobs.submit("a", ANN, COUNT, require_caller)
    assert "job/a" not in ledger.records and not behind.ownership.owned_jobs


async def test_a_table_that_is_only_mentioned_is_not_taken_for_the_one_queried(node):
    spaced = await node.set_table(b"other", "my clicks")
    start = node.planner.begin_call

    def knows_one_table(order, kind):
        if order.job.table != spaced:
            raise QueryError("there is no such table")
        return start(order, kind)

    node.planner.begin_call = knows_one_table
    request = Request('SELECT count(*) AS events FROM "my clicks"')
    assert (await node.jobs.submit("a", ANN, request)).job.table == spaced
    with pytest.raises(NotFound, match="no table clicks"):
        await node.jobs.submit("b", ANN, Request("SELECT count(*) AS events FROM clicks"))


async def test_bad_sql_is_compiled_once(node):
    start, orders = node.planner.begin_call, []
    node.planner.begin_call = lambda order, kind: orders.append(order) or start(order, kind)
    with pytest.raises(QueryError, match="nonsense"):
        await node.jobs.submit("a", ANN, Request("SELECT sum(nonsense) FROM Events"))
    assert len(orders) == 1
