"""Submitting, publishing and adopting, with the ledger failing at chosen moments."""

import asyncio
from itertools import product

import pytest

from foresum.coordinator.jobs import ownership, rules, submitting
from foresum.ledger import mirror
from foresum.model.errors import Fenced, NotFound, QueryError, Refused, Unavailable
from foresum.model.job import Request
from foresum.model.messages.control import PagePlace, PutPage, Stop
from tests.durability.rig import ANN, BOB, COUNT, PlannerLink, until, value_of

ALONE = Request(COUNT.sql, reuse=False)


async def test_refused_sql_leaves_no_record(node):
    with pytest.raises(QueryError, match="nonsense"):
        await node.jobs.submit("a", ANN, Request("SELECT sum(nonsense) FROM events"))
    with pytest.raises(NotFound, match="Did you mean events"):
        await node.jobs.submit("a", ANN, Request("SELECT count(*) FROM event"))
    assert await node.jobs.list() == []


async def test_racing_and_repeated_submits_make_one_job(node):
    node.wire.loses_next_reply = True
    tries = await asyncio.gather(*(node.jobs.submit("a", ANN, COUNT) for _ in range(3)))
    tries.append(await node.jobs.submit("a", ANN, COUNT))
    assert [status.job for status in tries] == [start.job for start in node.planner.starts] * 4


async def test_submits_are_a_crowd_only_when_they_pile_up(start, monkeypatch):
    node = await start(unready_jobs_per_user=100)
    monkeypatch.setattr(submitting, "CROWD_SECONDS", 3600)
    for number in range(2 * submitting.CROWD):
        await node.jobs.submit(f"calm-{number}", ANN, ALONE)
        with pytest.raises(QueryError):
            await node.jobs.submit("bad", ANN, Request("SELECT sum(nonsense) FROM events"))
    few = range(submitting.CROWD - 1)
    await asyncio.gather(*(node.jobs.submit(f"few-{n}", ANN, ALONE) for n in few))
    assert not node.jobs.is_crowded
    await asyncio.gather(*(node.jobs.submit(f"j{n}", ANN, ALONE) for n in range(submitting.CROWD)))
    assert node.jobs.is_crowded
    monkeypatch.setattr(submitting, "CROWD_SECONDS", 0)
    assert not node.jobs.is_crowded


async def test_a_submit_that_commits_after_its_coordinator_died_is_run(start, ledger):
    first = await start()
    first.wire.is_holding = True
    first.spawn(first.jobs.submit("a", ANN, COUNT))
    await until(lambda: first.wire.held)
    first.crash()
    second = await start()
    await ledger.commit(*first.wire.held[0])
    await until(lambda: second.planner.starts)
    assert (await second.jobs.submit("a", ANN, COUNT)).job == first.planner.starts[0].job
    assert [start.epoch for start in second.planner.starts] == [2]


async def test_a_submit_retried_after_its_planner_was_lost_gets_a_new_epoch(node):
    node.wire.is_holding = True
    node.spawn(node.jobs.submit("a", ANN, COUNT))
    await until(lambda: node.wire.held)
    node.planner.closed.set_result(None)
    await until(lambda: not node.ownership.owned_jobs)
    node.planners.attach(second := PlannerLink(), 0)
    node.spawn(node.jobs.submit("a", ANN, COUNT))
    await until(lambda: second.starts)
    assert second.starts[0].epoch > node.planner.starts[0].epoch


async def test_a_publish_waits_for_the_jobs_record(node):
    node.wire.is_holding = True
    submit = node.spawn(node.jobs.submit("a", ANN, COUNT))
    await until(lambda: node.wire.held)
    publish = node.publish("a", 1, value=7)
    await asyncio.sleep(0.05)
    assert len(node.wire.held) == 1 and not publish.done()
    node.wire.is_holding = False
    await asyncio.gather(submit, publish)
    assert value_of(await node.snapshot("a", 1)) == 7


async def test_a_commit_whose_reply_is_lost_is_acknowledged_once(node):
    await node.jobs.submit("a", ANN, COUNT)
    node.wire.loses_next_reply = True
    await node.publish("a", 1, exact=True)
    progress = (await node.jobs.status("a")).progress
    assert (progress.state, progress.version, progress.first_ready) == ("exact", 1, 1)


@pytest.mark.parametrize("commit", ["unsent", "before adoption", "after adoption"])
async def test_a_crash_while_publishing_leaves_one_history(start, ledger, commit, is_inline):
    first = await start()
    await first.jobs.submit("a", ANN, COUNT)
    await first.publish("a", 1, value=10)
    first.wire.is_holding = True
    first.publish("a", 2, value=20)
    await until(lambda: first.wire.held)
    first.crash()
    if commit == "before adoption":
        assert await ledger.commit(*first.wire.held[0])
    second = await start()
    await until(lambda: second.planner.starts)
    if commit == "after adoption":
        assert await ledger.commit(*first.wire.held[0]) is None

    last = second.planner.starts[0].last
    await second.publish("a", last.version + 1, value=30, exact=True)
    history = [value_of(await second.snapshot("a", v + 1)) for v in range(last.version + 1)]
    assert history == ([10, 20, 30] if commit == "before adoption" else [10, 30])
    await second.retention.sweep()
    blobs = sum(id.startswith("a.") for id in second.blobs.local.ids())
    assert blobs == (0 if is_inline else len(history))


@pytest.mark.parametrize("fault", ["ends", "stalls"])
async def test_a_lost_planners_job_moves_on_and_its_epoch_is_fenced(node, fault):
    await node.jobs.submit("a", ANN, COUNT)
    await node.publish("a", 1, value=10)
    node.planners.attach(other := PlannerLink(), 1)
    if fault == "ends":
        node.planner.closed.set_result(None)
    else:
        node.planners.attached[0].silence = 3.0
    await until(lambda: other.starts)
    assert (other.starts[0].epoch, other.starts[0].last.version) == (2, 1)
    with pytest.raises(Fenced):
        await node.publish("a", 2, epoch=1)
    await node.publish("a", 2, epoch=2)


async def test_waiters_get_the_first_ready_snapshot_and_then_the_newest(node):
    await node.jobs.submit("a", ANN, COUNT)
    assert (await node.next("a", 0, timeout=0))[0] is None
    waiter = node.spawn(node.next("a", 0, timeout=600))
    await node.publish("a", 1, value=1)
    assert value_of((await waiter)[0]) == 1
    for version in (2, 3, 4):
        await node.publish("a", version, value=version, ready=True)
    assert [value_of((await node.next("a", v, 0))[0]) for v in (0, 2)] == [2, 4]

    waiter = node.spawn(node.next("a", 4, timeout=600))
    await node.jobs.cancel("a")
    data, progress = await waiter
    assert (data, progress.state, node.planner.stops) == (None, "cancelled", [Stop("a", 1)])
    assert value_of(await node.snapshot("a")) == 4


async def test_a_coordinator_that_is_cut_off_refuses_to_read(node, monkeypatch):
    monkeypatch.setattr(mirror, "SYNC_TRIES", (0.05,))
    await node.jobs.submit("a", ANN, COUNT)
    await node.publish("a", 1)
    waiter = node.spawn(node.next("a", 1, timeout=600))
    await asyncio.sleep(0.05)
    node.wire.is_cut = True
    for read in (node.snapshot("a"), node.jobs.next("a", 0, 0), node.jobs.list(), waiter):
        with pytest.raises(Unavailable):
            await read


async def test_limits_are_refused_with_their_figure(start):
    node = await start(running_jobs=3, running_jobs_per_user=2, query_bytes=100, result_mb=1)
    submits = [node.jobs.submit(id, ANN, ALONE) for id in "abc"]
    *_, third = await asyncio.gather(*submits, return_exceptions=True)
    assert isinstance(third, Refused) and "ann is running the limit of 2" in str(third)
    await node.jobs.submit("d", BOB, ALONE)
    with pytest.raises(Refused, match="limit of 3"):
        await node.jobs.submit("e", BOB, ALONE)
    with pytest.raises(Refused, match="100 bytes"):
        await node.jobs.submit("e", BOB, Request(COUNT.sql + " " * 100))
    await node.jobs.submit("a", ANN, ALONE)  # a retry is not a new job
    await node.jobs.put_page(PutPage("a", memoryview(bytes(600_000))))
    with pytest.raises(QueryError, match="1 MB"):
        await node.jobs.put_page(PutPage("a", memoryview(bytes(600_001))))


async def test_pages_that_are_stored_again_count_once_against_the_limit(start):
    async def put(*place):
        data = memoryview(repr(place).encode().ljust(400_000))
        await node.jobs.put_page(PutPage("a", data, PagePlace(*place)))

    node = await start(result_mb=1)
    await node.jobs.submit("a", ANN, ALONE)
    for answer, attempt, part in product(["epoch 1", "epoch 2"], "xyy", "pq"):
        await put(answer, part, attempt, 0)
    with pytest.raises(QueryError, match="1 MB"):
        await put("epoch 2", "q", "y", 1)


def test_no_two_coordinators_use_the_same_epoch():
    for after in range(12):
        epochs = [rules.next_epoch(after, seat, 5) for seat in range(5)]
        assert sorted(epochs) == list(range(after + 1, after + 6))
        assert [(epoch - 1) % 5 for epoch in epochs] == list(range(5))


async def test_a_job_that_ends_every_planner_it_is_given_fails(node, monkeypatch):
    monkeypatch.setattr(ownership, "MOST_RESTARTS", 2)
    await node.jobs.submit("a", ANN, COUNT)
    link = node.planner
    for _ in range(3):
        await until(lambda link=link: link.starts)
        link.closed.set_result(None)
        node.planners.attach(link := PlannerLink(), 0)
    _, progress = await node.next("a", 0, timeout=30)
    assert (progress.state, link.starts) == ("failed", [])
    assert "lost its planner 2 times" in progress.message


@pytest.mark.parametrize("step", ["adopt", "resume"])
async def test_a_bug_in_an_adoption_leaves_no_job_owned_and_idle(start, monkeypatch, step):
    first = await start()
    await first.jobs.submit("a", ANN, ALONE)
    first.crash()
    owner, name = (rules, "adopt") if step == "adopt" else (PlannerLink, "begin_call")
    sound = getattr(owner, name)

    def fail_once(*_):
        monkeypatch.setattr(owner, name, sound)
        raise KeyError("a bug")

    monkeypatch.setattr(owner, name, fail_once)
    node = await start()
    if step == "adopt":
        await until(lambda: node.planner.starts)
    else:
        await until(lambda: node.store.status("a").progress.state == "failed")
        assert "a bug" in node.store.status("a").progress.message
