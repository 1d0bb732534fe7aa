"""Groups, the queue for a turn, and usage, on coordinators whose planners are stand-ins."""

import time
from functools import partial
from types import SimpleNamespace

import pytest

from foresum.coordinator.jobs import groups, pinning, rules
from foresum.coordinator.jobs.usage import forget_deletions, totals
from foresum.model.catalog.groups import DAY, USAGE
from foresum.model.errors import Fenced, QueryError, Refused
from foresum.model.job import Request
from foresum.model.messages.control import Bill
from tests.durability.rig import ANN, BOB, COUNT, until

OWN = Request(COUNT.sql, reuse=False)


@pytest.fixture
def is_inline():
    return True


async def set_group(node, name, **changes):
    await node.store.settle(partial(groups.write, name=name, changes=changes, since=None))


async def owned(node, *ids):
    await until(lambda: {id for id, x in node.ownership.owned_jobs.items() if x.planner} == {*ids})


async def spend(node, id, cost):
    await node.ownership.bill(Bill(id, node.store.status(id).progress.epoch, cost))


def spent(node):
    return {
        (x.user, x.label): (x.jobs, x.cost)
        for x in totals(node.jobs.governor.groups.usage.charges())
    }


async def test_a_users_excess_waits_unplanned_until_a_job_is_ready(node):
    await set_group(node, "everyone", unready_jobs_per_user=2)
    for id in "abcd":
        await node.jobs.submit(id, ANN, OWN)
    await node.jobs.submit("other", BOB, OWN)
    await owned(node, "a", "b", "other")
    assert node.jobs.governor.turns.standing("d").startswith("it is number 2 in line")
    await node.publish("b", 1, ready=True)
    await owned(node, "a", "b", "c", "other")
    assert node.store.status("c").progress.restarts == 0


async def test_a_groups_users_take_turns_and_a_new_limit_holds_at_once(node):
    await set_group(node, "team", users=["ann", "bob"], running_jobs=1)
    for id, caller in zip("abcd", (ANN, ANN, ANN, BOB), strict=True):
        await node.jobs.submit(id, caller, OWN)
    await set_group(node, "team", running_jobs=2)
    node.jobs.governor.turns.reconsider()
    await owned(node, "a", "d")


async def test_a_group_that_is_past_its_limit_has_its_newest_blank_jobs_put_back(node):
    await set_group(node, "team", users=["ann"])
    for id in "abcd":
        await node.jobs.submit(id, ANN, OWN)
    await node.publish("d", 1)
    await set_group(node, "team", running_jobs=2)
    await node.jobs.governor.enforce(time.time())
    await owned(node, "a", "b", "d")
    await node.jobs.cancel("a")
    await node.jobs.cancel("b")
    await owned(node, "c", "d")


async def test_no_job_follows_one_that_is_served_more_slowly(node):
    await set_group(node, "heavy", users=["bob"], weight=5)
    await node.jobs.submit("light", ANN, COUNT)
    await node.jobs.submit("heavy", BOB, COUNT)
    await node.jobs.submit("follower", ANN, COUNT)
    await node.jobs.submit("urgent", ANN, Request(COUNT.sql, awaits_exact=True))
    await owned(node, "light", "heavy", "urgent")


async def test_a_jobs_time_is_counted_on_one_clock(node, monkeypatch):
    await set_group(node, "everyone", job_seconds=300)
    monkeypatch.setattr(pinning, "time", SimpleNamespace(time=lambda: time.time() - 600))
    await node.jobs.submit("new", ANN, OWN)
    await node.jobs.governor.enforce(time.time())
    assert "new" in node.store.running


async def test_a_queued_job_leads_no_other_and_stops_at_its_deadline(node):
    await set_group(node, "team", users=["ann"], running_jobs=1)
    await node.jobs.submit("first", ANN, Request(COUNT.sql, seed=1))
    await node.jobs.submit("queued", ANN, COUNT)
    await node.jobs.submit("hurried", ANN, Request(COUNT.sql, deadline=5))
    await node.jobs.submit("same", BOB, COUNT)
    await owned(node, "first", "same")
    await node.jobs.governor.enforce(time.time() + 6)
    assert set(node.store.running) == {"first", "queued", "same"}


async def test_nor_does_one_that_its_group_has_stopped(node):
    await set_group(node, "team", users=["ann"], job_seconds=5)
    await node.jobs.submit("first", ANN, COUNT)
    await node.jobs.submit("follower", BOB, COUNT)
    await node.jobs.governor.enforce(time.time() + 6)
    await owned(node, "follower")
    await node.jobs.cancel("follower")
    await node.jobs.submit("later", BOB, COUNT)
    await owned(node, "later")


async def test_defaults_fill_in_and_limits_stop_whatever_a_job_states(node):
    await set_group(node, "team", users=["ann"], deadline=60, job_seconds=100, job_cost=2)
    plain, _ = await node.jobs.submit("plain", ANN, OWN)
    long, _ = await node.jobs.submit("long", ANN, Request(COUNT.sql, deadline=900))
    assert (plain.request.deadline, plain.written, long.request.deadline) == (60, OWN, 900)
    await node.jobs.submit("free", BOB, OWN)
    await spend(node, "plain", 3)
    await node.jobs.governor.enforce(time.time())
    assert "2 credits" in node.store.status("plain").progress.message
    await node.jobs.governor.enforce(time.time() + 101)
    assert "100 s" in node.store.status("long").progress.message
    await owned(node, "free")


async def test_a_budget_outlasts_its_jobs_and_its_coordinator(node, start):
    await set_group(node, "team", users=["ann"], daily_cost=5)
    for id, cost in ("a", 2), ("b", 2), ("c", 1.5):
        await node.jobs.submit(id, ANN, Request(COUNT.sql, reuse=False, label="board"))
        await spend(node, id, cost)
    await node.jobs.governor.enforce(node.store.status("c").job.submitted)
    assert "daily budget" in node.store.status("c").progress.message
    await node.jobs.delete("a")
    await node.jobs.delete("b")
    await node.ownership.bill(Bill("b", 1, 2.5))
    keys = [rules.DELETED + "a"]
    await node.store.settle(partial(forget_deletions, keys=keys, up_to=node.store.mirror.revision))
    assert any(key.startswith(USAGE) for key in node.store.mirror.records)
    node.crash()
    node = await start()
    assert spent(node) == {("ann", "board"): (3, 6.0)}
    with pytest.raises(Refused, match="daily budget of 5"):
        await node.jobs.submit("late", ANN, OWN)
    await node.jobs.submit("other", BOB, OWN)
    assert node.jobs.governor.groups.usage.today("team", time.time() + DAY) == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a tombstone has no cost by epoch")
async def test_a_deleted_jobs_last_bill_adds_to_what_its_earlier_owner_spent(node):
    await node.jobs.submit("a", ANN, OWN)
    await spend(node, "a", 2)
    later = node.store.status("a").progress.epoch + 1
    await node.ownership.bill(Bill("a", later, 1))
    await node.jobs.delete("a")
    await node.ownership.bill(Bill("a", later, 1.5))
    assert spent(node) == {("ann", ""): (1, 3.5)}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it is booked by its submit's clock")
async def test_a_job_from_a_coordinator_that_is_a_day_behind_spends_todays_budget(
    node, monkeypatch
):
    await set_group(node, "team", users=["ann"], daily_cost=5)
    monkeypatch.setattr(pinning, "time", SimpleNamespace(time=lambda: time.time() - DAY))
    await node.jobs.submit("a", ANN, OWN)
    await spend(node, "a", 6)
    await node.jobs.governor.enforce(time.time())
    assert "daily budget" in node.store.status("a").progress.message


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it counts as running")
async def test_a_job_that_waits_for_an_absent_holder_lets_its_groups_next_one_run(node):
    await set_group(node, "team", users=["ann", "bob"], running_jobs=1)
    await node.jobs.submit("a", ANN, OWN)
    await node.jobs.submit("b", BOB, OWN)
    epoch = node.store.status("a").progress.epoch
    await node.store.settle(lambda v: rules.conclude(v, "a", epoch, "running", "", 0.0, "holder"))
    assert node.jobs.governor.turns.is_due("b")


async def test_the_queue_outlasts_its_coordinator(node, start):
    await set_group(node, "team", users=["ann"], running_jobs=1)
    for id in "ab":
        await node.jobs.submit(id, ANN, OWN)
    node.crash()
    node = await start()
    await owned(node, "a")
    await node.jobs.cancel("a")
    await owned(node, "b")


async def test_a_builds_cost_is_written_once_however_often_and_then_expires(node):
    usage, now = node.jobs.governor.groups.usage, time.time()
    charge = rules.Charge(int(now // 3600 * 3600), "ann", "", "build of t", 0, 1.0)
    for charges in [charge], [], [charge]:
        await usage.record_builds(charges, now)
    assert spent(node) == {("ann", "build of t"): (0, 2.0)}
    await usage.expire(now + DAY)
    assert not spent(node)


async def test_a_late_write_undoes_no_newer_one_and_a_bad_one_changes_nothing(node):
    before = node.store.mirror.revision
    await set_group(node, "team", weight=3)
    with pytest.raises(Fenced):
        groups.write(node.store.mirror.records, "team", {"weight": 1}, before)
    for changes in {"weight": 0}, {"wieght": None}, {"users": "ann"}, {"running_jobs": 1.5}:
        with pytest.raises(QueryError, match="bad option"):
            await set_group(node, "team", **changes)
    assert node.jobs.governor.groups["team"].weight == 3
