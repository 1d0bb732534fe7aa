"""Overload: what is refused, when, and that it ends."""

import asyncio
from collections import deque
from heapq import heappop, heappush
from itertools import count, cycle
from types import SimpleNamespace

import pytest

from foresum.client.transport import RETRIES, RETRY_SECONDS
from foresum.coordinator.jobs import admission
from foresum.coordinator.jobs.admission import INTERVAL, TICK, Admission
from foresum.coordinator.jobs.store import Status
from foresum.model.config import Config, Member
from foresum.model.errors import Overloaded
from foresum.model.job import Note, Progress, Request
from tests.durability.rig import ANN, BOB, COUNT

SILENT = Note()

RATE = 100
"""Jobs a second."""


@pytest.fixture
def is_inline():
    return True


@pytest.fixture
def play(monkeypatch):
    """Each arrival's wait for a server of `RATE`, or None if it was refused."""
    clock, store, owned_jobs = (
        SimpleNamespace(),
        SimpleNamespace(listeners=[], jobs={}, running={}),
        {},
    )
    monkeypatch.setattr(admission, "time", clock)
    door = Admission(Config(()), store, owned_jobs)

    def commit(id, **progress):
        store.jobs[id] = store.running[id] = Status(owned_jobs[id], Progress("", **progress))
        store.listeners[0](id)

    def play(
        arrivals, user=str, is_stuck=lambda number: False, has_estimate=False, stuck_says=SILENT
    ):
        queue, free, waits, ticks, tick = deque(), 0.0, [], count(TICK, TICK), 0.0
        for number, now in enumerate(arrivals):
            while queue and queue[0][0] <= now:
                clock.monotonic, id = (done := queue.popleft())[0].__float__, done[1]
                commit(id, version=2, first_ready=2)
            clock.monotonic = now.__float__
            while tick <= now:
                door.measure(now)
                tick = next(ticks)
            try:
                if seconds := door.admit(id := str(number), user(number)):
                    door.withdraw(id)
                    raise Overloaded.of("it would scan", seconds)
            except Overloaded as refusal:
                assert 1 <= refusal.retry_after <= 8 * INTERVAL
                waits.append(None)
                continue
            owned_jobs[id] = SimpleNamespace(user=user(number), table="t", whole=None)
            for version in range(1 + has_estimate):
                commit(id, version=version)
            if is_stuck(number) and stuck_says:
                commit(id, version=version, **stuck_says._asdict())
            if not is_stuck(number):
                queue.append((free := max(free, now) + 1 / RATE, id))
            waits.append(free - now)
        return waits

    return play


def steady(start, seconds, load):
    return [start + n / (load * RATE) for n in range(int(seconds * load * RATE))]


def test_a_burst_is_let_in_whole_however_large(play):
    assert None not in play(steady(0, 5, load=10))


def test_so_are_its_stragglers_if_the_wait_is_tolerable(play):
    assert None not in play(steady(0, 1, load=9) + steady(1, 20, load=1))


@pytest.mark.parametrize(("users", "is_whole"), [(600, True), (50, False)])
def test_a_burst_that_a_starved_machine_takes_in_slowly_is_not_refused(
    play, monkeypatch, users, is_whole
):
    monkeypatch.setitem(globals(), "RATE", 8)
    waits = play([n / 20 for n in range(600)], user=lambda number: str(number % users))
    assert (None not in waits) == is_whole


@pytest.mark.parametrize("load", [2, 10])
def test_an_overload_is_shed_but_keeps_the_server_busy_and_ends_with_its_cause(play, load):
    flood, after = steady(0, 120, load), steady(120, 30, load=0.5)
    waits = play(flood + after)
    admitted = [wait for wait in waits[: len(flood)] if wait is not None]
    assert 115 * RATE <= len(admitted) < 125 * RATE and max(admitted[-10 * RATE :]) < 3
    assert all(wait is not None and wait < 0.02 for wait in waits[-10 * RATE :])


def test_so_is_one_of_jobs_that_have_estimates_at_once_but_are_slow_to_be_ready(play):
    flood, after = steady(0, 120, load=10), steady(120, 30, load=0.5)
    waits = play(flood + after, has_estimate=True)
    admitted = [wait for wait in waits[: len(flood)] if wait is not None]
    assert 115 * RATE <= len(admitted) < 125 * RATE and max(admitted[-10 * RATE :]) < 3
    assert all(wait is not None and wait < 0.02 for wait in waits[-10 * RATE :])


def test_a_flood_is_known_as_one_though_two_thirds_of_it_come_through_others(monkeypatch):
    def commit(id, **progress):
        job = SimpleNamespace(user=id, table="t", whole=None)
        store.jobs[id] = store.running[id] = Status(job, Progress("", **progress))
        store.listeners[0](id)

    now, store = 0.0, SimpleNamespace(listeners=[], jobs={}, running={})
    monkeypatch.setattr(admission, "time", SimpleNamespace(monotonic=lambda: now))
    owned, queue, config = [set(), set(), set()], deque(), Config(tuple(map(Member, "abc")))
    doors = [Admission(config, store, own) for own in owned]
    store.listeners[:] = [lambda id, each=store.listeners[:]: [hear(id) for hear in each]]
    for tick in range(120):  # 30 jobs come in a second, and 10 are served
        now = tick * TICK
        for id, door, own in zip(
            map(str, range(15 * tick, 15 * tick + 15)), cycle(doors), cycle(owned)
        ):
            if door.admit(id, id):
                door.withdraw(id)
            else:
                own.add(id)
                queue.append(id)
                commit(id, version=1)
        for _ in range(min(5, len(queue))):
            commit(queue.popleft(), version=2, first_ready=2)
        for door in doors:
            door.measure(now)
    assert 0 < len(queue) < 40


def test_a_user_who_has_a_scan_waiting_is_not_spared_as_part_of_a_burst(monkeypatch):
    store = SimpleNamespace(listeners=[], jobs={}, running={})
    door, now = Admission(Config(()), store, ()), admission.time.monotonic()
    monkeypatch.setattr(admission, "time", SimpleNamespace(monotonic=lambda: now))
    for queue in door._unanswered, door._unready:
        queue.note(now - INTERVAL, is_slow=True)
        queue.note(now, is_slow=True)
    door._unready.waiting = {str(number): (str(number), now) for number in range(50)}
    assert door.admit("another", "7") and not door.admit("first", "ann")


def test_one_users_flood_has_nobody_refused(play):
    assert None not in play(steady(0, 20, load=2), user=lambda _: "ann")


def test_nor_do_jobs_that_are_long_by_nature(play):
    arrivals = steady(0, 0.2, load=1) + steady(10, 60, load=0.01) + steady(70, 10, load=0.9)
    assert None not in play(arrivals, is_stuck=lambda number: number < 20 or number % 3 == 0)


@pytest.mark.parametrize("awaited", ["holder", "retry"])
def test_nor_do_jobs_that_only_wait_for_a_worker(play, awaited):
    arrivals, why = steady(0, 0.5, load=1) + steady(1, 40, load=0.02), Note("why", awaited)
    waits = play(arrivals, is_stuck=lambda n: n < 50, has_estimate=True, stuck_says=why)
    assert None not in waits


def test_an_overload_of_a_minute_is_over_within_20_s(play):
    flood, after = steady(0, 60, load=10), steady(60, 30, load=0.5)
    assert all(wait is not None and wait < 0.02 for wait in play(flood + after)[-5 * RATE :])


def with_retries(arrivals):
    """When each job is let in by a queue that serves 5 a second, if its client retries as ours."""
    queue, tries = admission.StandingQueue(10, 8), [(at, at, 0) for at in arrivals]
    let_in, served, ticks = {}, 0.0, 0
    while tries:
        now, began, refusals = heappop(tries)
        for id, (_, since) in list(queue.waiting.items()):
            if (due := max(served, since) + 0.2) <= now:
                queue.leave(id, served := due)
        while ticks * TICK <= now:
            queue.forget(now, lambda _: True)
            queue.note(now, queue.expected > queue.target)
            ticks += 1
        queue.arrive(str(began), now)
        if not (seconds := queue.retry_after(now)):
            queue.waiting[str(began)], let_in[began] = (str(began), now), now
        elif refusals < RETRIES and now + seconds - began <= RETRY_SECONDS:
            heappush(tries, (now + seconds, began, refusals + 1))
    return let_in


def test_retries_do_not_keep_the_queue_full_after_a_long_flood():
    let_in = with_retries([n / 25 for n in range(60 * 25)]).values()
    assert max(let_in) <= 60 and len(let_in) >= 60 * 5


@pytest.mark.parametrize(("rate", "seconds"), [(10, 20), (6, 120)])
def test_a_short_flood_or_a_slight_excess_is_still_told_to_come_back_soon(rate, seconds):
    let_in = with_retries([n / rate for n in range(seconds * rate)])
    assert any(began > seconds - 5 and at > began for began, at in let_in.items())


async def test_a_refusal_leaves_no_job_and_spares_reuse_and_repeats(node):
    def refuse():
        raise Overloaded.of("full", 3)

    await node.jobs.submit("first", ANN, COUNT)
    node.admission.require_room = refuse
    with pytest.raises(Overloaded):
        await node.jobs.submit("late", BOB, Request(COUNT.sql, reuse=False))
    await node.jobs.submit("copy", BOB, COUNT)
    await node.jobs.submit("first", ANN, COUNT)
    assert set(node.store.jobs) == set(node.ownership.owned_jobs) == {"first", "copy"}


@pytest.mark.parametrize("is_published_first", [True, False])
async def test_a_job_that_is_exact_at_once_costs_one_commit_after_its_submit(
    node, is_published_first, monkeypatch
):
    def counted(call):
        async def count(*change):
            commits.append(change)
            await asyncio.sleep(0.002)
            return await call(*change)

        return count

    monkeypatch.setattr("foresum.coordinator.jobs.ownership.FOLLOWER_SECONDS", 60)
    await node.jobs.submit("a", ANN, COUNT)
    commits, steps = [], [lambda: node.publish("a", 1, exact=True)]
    node.wire.commit, node.wire.revision = counted(node.wire.commit), counted(node.wire.revision)
    steps.insert(is_published_first, lambda: node.spawn(node.next("a", 0, 30)))
    first = steps[0]()
    await asyncio.sleep(0.01)
    results = await asyncio.gather(first, steps[1]())
    assert results[is_published_first][1].state == "exact" and len(commits) == 1


def test_probes_do_not_keep_a_very_slow_queue_full(play, monkeypatch):
    monkeypatch.setitem(globals(), "RATE", 0.5)
    monkeypatch.setattr(admission, "SMALL_SECONDS", 1e9)  # so that only the first queue counts
    waits = play(steady(0, 120, load=10), user=lambda number: str(number % 20))
    assert sum(wait is not None for wait in waits[len(waits) // 2 :]) <= 60 * RATE
