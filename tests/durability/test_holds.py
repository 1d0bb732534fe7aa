"""A job that ends at once is recorded with its answer, and is known of until then."""

import asyncio

import pyarrow as pa
import pytest

from foresum.coordinator.jobs import holds, premises
from foresum.model.catalog.entry import FENCE, Entry
from foresum.model.catalog.purge import PURGE_BEGUN
from foresum.model.codec import table_to_bytes
from foresum.model.errors import Fenced, Refused, Unwanted
from foresum.model.job import Request
from foresum.model.messages.control import Conclude
from tests.durability.rig import ANN, BOB, COUNT, until, value_of

READ = {"audit/open/read": b""}
ROWS = table_to_bytes(pa.table({"x": [1]}))


@pytest.fixture
def is_inline():
    return True


@pytest.fixture(autouse=True)
def no_clock(monkeypatch):
    monkeypatch.setattr(holds, "HOLD_SECONDS", 600)
    monkeypatch.setattr(premises, "PATIENCE", 600)
    monkeypatch.setattr(premises, "STILL_SECONDS", 0)


async def held(node, id="a", request=COUNT, caller=ANN, **options):
    node.planner.is_brief = True
    submit = node.spawn(node.jobs.submit(id, caller, request, shown=lambda _: READ, **options))
    await until(lambda: id in (jobs := node.ownership.owned_jobs) and jobs[id].is_held)
    return submit


async def restarted(node):
    await until(lambda: len(node.planner.starts) == 2 and node.ownership.owned_jobs["a"].is_held)


def counted(node):
    def counting(call):
        def count(*change):
            calls.append(change)
            return call(*change)

        return count

    calls = []
    node.wire.commit, node.wire.revision = counting(node.wire.commit), counting(node.wire.revision)
    return calls


async def test_one_commit_has_the_job_its_answer_and_its_audit_records(node):
    await node.store.mirror.sync()
    calls = counted(node)
    submit = await held(node)
    await node.publish("a", 1, value=7, exact=True)
    assert (await submit).progress.state == "exact"
    ((_, put, _),) = calls
    kinds = sorted(key.partition("/")[0] for key in put)
    assert kinds == ["audit", "audit", "job", "progress", "snapshot"]
    assert value_of(await node.snapshot("a")) == 7
    assert not (node.ownership.owned_jobs or node.planner.stops)


async def test_nobody_hears_of_the_answer_before_the_ledger_has_it(node):
    submit = await held(node)
    node.wire.is_holding = True
    publish = node.publish("a", 1, exact=True)
    await until(lambda: node.wire.held)
    await asyncio.sleep(0.02)
    assert not (submit.done() or publish.done() or node.store.jobs)


async def test_a_commit_whose_reply_is_lost_is_not_made_again(node):
    submit = await held(node)
    node.wire.loses_next_reply = True
    await node.publish("a", 1, value=7, exact=True)
    assert (await submit).progress.version == 1
    assert (await node.jobs.submit("a", ANN, COUNT, shown=lambda _: READ)) == await submit
    assert len(node.planner.starts) == 1


async def test_two_attempts_give_one_job_and_one_answer(start):
    first, second = await start(), await start()
    await first.store.mirror.sync()
    submits = [await held(first), await held(second)]
    await second.publish("a", 1, value=2, exact=True)
    with pytest.raises(Fenced):
        await first.publish("a", 1, value=1, exact=True)
    assert await submits[0] == await submits[1]
    assert value_of(await first.snapshot("a")) == 2


async def test_an_answer_of_a_table_that_had_changed_is_never_recorded(start):
    first, behind = await start(), await start()
    await behind.store.mirror.sync()
    behind.wire.lag = asyncio.Event()
    current = await first.set_table(b"version 2")
    submit = await held(behind)
    with pytest.raises(Fenced):
        await behind.publish("a", 1, value=1, exact=True)
    await restarted(behind)
    await behind.publish("a", 1, value=2, exact=True)
    assert (await submit).job.table == current and value_of(await behind.snapshot("a")) == 2


async def test_a_table_that_keeps_changing_restarts_no_job(start, monkeypatch):
    monkeypatch.setattr(premises, "STILL_SECONDS", 600)
    node = await start()
    pinned = await node.set_table(b"version 2")
    await node.store.mirror.sync()
    submit = await held(node)
    await asyncio.sleep(0.02)
    await node.set_table(b"version 3")
    await node.publish("a", 1, exact=True)
    assert (await submit).job.table == pinned


async def test_an_answer_from_before_a_purge_began_is_never_recorded(node, ledger):
    await node.store.mirror.sync()
    submit = await held(node)
    await ledger.commit({}, {FENCE: b"", PURGE_BEGUN: b""})
    with pytest.raises(Fenced):
        await node.publish("a", 1, value=1, exact=True)
    await restarted(node)
    await node.publish("a", 1, value=2, exact=True)
    await submit
    assert value_of(await node.snapshot("a")) == 2


async def test_a_caller_who_has_gone_leaves_no_job(node):
    async def require_caller():
        if is_gone:
            raise Unwanted("gone")

    await node.store.mirror.sync()
    is_gone = False
    submit = await held(node, require_caller=require_caller)
    is_gone = True
    with pytest.raises(Fenced):
        await node.publish("a", 1, exact=True)
    with pytest.raises(Unwanted):
        await submit
    assert not node.store.jobs


async def test_it_counts_against_the_limits_and_can_be_cancelled(start):
    node = await start(running_jobs_per_user=1)
    submit = await held(node)
    with pytest.raises(Refused):
        await node.jobs.submit("b", ANN, Request(COUNT.sql, reuse=False))
    await node.jobs.cancel_all("a")
    await submit
    assert node.store.status("a").progress.state == "cancelled"


async def test_a_job_that_asks_the_same_waits_for_its_answer(node):
    submit = await held(node)
    other = node.spawn(node.jobs.submit("b", BOB, COUNT, shown=lambda _: READ))
    await asyncio.sleep(0.02)
    await node.publish("a", 1, value=7, exact=True)
    assert (await submit).progress.state == (await other).progress.state == "exact"
    assert len(node.planner.starts) == 1 and value_of(await node.snapshot("b")) == 7


@pytest.mark.parametrize("news", ["an estimate", "a message", "none"])
async def test_a_job_that_does_not_end_at_once_is_recorded_as_any_other(node, news, monkeypatch):
    monkeypatch.setattr(holds, "HOLD_SECONDS", 0.1 if news == "none" else 600)
    submit = await held(node)
    if news == "an estimate":
        await node.publish("a", 1)
    elif news == "a message":
        epoch = node.ownership.owned_jobs["a"].epoch
        await node.ownership.conclude(Conclude("a", epoch, "running", "waiting"))
    assert (await submit).progress.state == "running"
    assert READ.keys().isdisjoint(node.store.mirror.records)
    await node.publish("a", 2, value=7, exact=True)
    assert value_of(await node.snapshot("a")) == 7


async def test_a_job_that_must_scan_is_not_held(node):
    status = await node.jobs.submit("a", ANN, COUNT, shown=lambda _: READ)
    assert status.progress.state == "running"


async def test_a_job_on_more_tables_than_one_commit_can_expect_proves_them_by_catching_up(node):
    for name in (names := [f"t{number}" for number in range(70)]):
        await node.entries.write(Entry(name=name, lookup=await node.blobs.put(ROWS, "catalog")), 0)
    await node.store.mirror.sync()
    submit = await held(node, request=Request(f"SELECT count(*) FROM {', '.join(names)}"))
    await node.publish("a", 1, exact=True)
    assert (await submit).progress.state == "exact" and len(node.planner.starts) == 1
