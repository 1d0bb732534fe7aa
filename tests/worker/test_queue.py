"""Whose turn it is on a worker, in made-up time."""

from itertools import count

import pytest
from msgspec.structs import replace
from pytest import approx

from foresum.model.codec import ChunkSet
from foresum.model.costs import STATE_ROW_CPU
from foresum.model.machine import CLASSES
from foresum.model.messages.tasks import Forget, Gather, Held, Reduce, Scanned, Urgency
from foresum.model.pieces import Fetch
from foresum.model.plan import Aggregate
from foresum.model.tuning import WorkerTuning
from foresum.worker.queueing.queue import Demand, Item, Queue
from foresum.worker.queueing.yielding import kind_of_fetch
from foresum.worker.work import Abort, Chore, Prepare
from tests.worker.rig import PLAN, Rig, read, scan

CHEAP, FAST = CLASSES["cheap"], CLASSES["fast"]
ENDLESS = 1e6
_ids = count(1000)


def unshared(chunks, report_every=100.0):
    return scan([next(_ids) for _ in range(chunks)], report_every)


def scanned(rig, job):
    return sum(len(outcome.run.chunks) for outcome in rig.outcomes(job, Scanned))


@pytest.mark.parametrize("user", ["ann", "bob"])
@pytest.mark.parametrize("lane", ["early", "sweep"])
@pytest.mark.parametrize("arrival", [0.5, 3.0], ids=["computing", "owing"])
def test_a_read_passes_a_long_scan_and_its_debt(lane, user, arrival):
    rig = Rig(CHEAP)
    rig.chunk_cpu = 1.0
    rig.assign("long", lane, scan([1]))
    rig.run(until=arrival)
    rig.assign("broad", "early", read(), user)
    rig.run()
    assert rig.ended("broad") == approx(arrival + rig.read_cpu / CHEAP.cpu)
    assert rig.ended("long") == approx((1.0 + rig.read_cpu) / CHEAP.cpu)


def test_a_sweep_that_a_job_needs_to_be_ready_passes_exact_work_until_it_is_ready():
    rig = Rig()
    rig.assign("ready", "sweep", unshared(20), "bob", urgent=False)
    rig.assign("distinct", "sweep", unshared(400, 0), urgent=True)
    rig.run(until=1.0)
    assert (scanned(rig, "distinct"), scanned(rig, "ready")) == (approx(40, abs=1), 0)
    rig.send(Urgency("distinct", False, 9.0))
    rig.run()
    assert rig.ended("ready") < 1.6


@pytest.mark.parametrize("task", [lambda: unshared(8), read], ids=["scans", "reads"])
def test_exact_work_keeps_its_floor_under_endless_urgent_work(task):
    rig = Rig(FAST)
    rig.assign("tail", "sweep", unshared(1000, 0), "bob")
    for n in range(400):
        rig.slow[f"j{n}"] = 0.04
        rig.assign(f"j{n}", "early", task(), f"user{n}")
    rig.run(until=15)
    assert scanned(rig, "tail") * rig.chunk_cpu == approx(0.15 * 12.5, rel=0.1)


@pytest.mark.parametrize(("user", "share"), [("bob", 0.5), ("ann", 0.15)])
def test_a_user_with_endless_urgent_work_leaves_half_to_others_exact_work(user, share):
    rig = Rig()
    rig.assign("endless", "early", unshared(9000))
    rig.assign("tail", "sweep", unshared(5000, 0), user)
    rig.run(until=60)
    before = scanned(rig, "tail")
    rig.run(until=120)
    assert (scanned(rig, "tail") - before) * rig.chunk_cpu == approx(share * 60, rel=0.05)


def test_a_users_reads_go_before_their_scans_and_ranked_chunks_before_the_sweep():
    rig = Rig()
    numbers = [
        rig.assign("j", lane, task, urgent=True)
        for lane, task in [("sweep", unshared(9)), ("early", unshared(9)), ("early", read())]
    ]
    rig.run()
    assert [outcome.number for _, outcome in rig.sent] == numbers[::-1]


def test_a_job_that_needs_little_passes_one_that_needs_much():
    rig = Rig(FAST)
    rig.assign("long", "early", unshared(10), "bob", urgent=True, need=2.0)
    rig.assign("short", "early", unshared(12), urgent=True, need=0.3)
    rig.run()
    assert rig.ended("short") == approx(12 * rig.chunk_cpu)


def test_a_users_large_job_does_not_count_against_their_small_one():
    rig = Rig()
    rig.assign("huge", "early", unshared(2000))
    rig.run(until=20)
    rig.assign("medium", "early", unshared(80), "bob")
    rig.assign("small", "early", unshared(8))
    rig.run()
    assert rig.ended("small") == approx(20 + 8 * rig.chunk_cpu)


@pytest.mark.parametrize("lane", ["early", "sweep"])
@pytest.mark.parametrize("flood", [lambda: unshared(2), lambda: scan(range(20)), read])
def test_a_flood_neither_delays_another_user_nor_joins_their_scans(lane, flood):
    rig = Rig()
    for n in range(500):
        rig.assign(f"flood{n}", lane, flood(), "flooder")
    rig.assign("mine", lane, scan(range(20)), "bob")
    rig.run()
    assert rig.ended("mine") == approx(20 * rig.chunk_cpu)


@pytest.mark.parametrize("lane", ["early", "sweep"])
@pytest.mark.parametrize("flood", [lambda: unshared(2), read])
def test_a_flood_that_is_under_way_delays_another_user_by_one_slice_at_most(lane, flood):
    rig = Rig()
    for n in range(1000):
        rig.assign(f"flood{n}", lane, flood(), "flooder")
    rig.run(until=1.0)
    rig.assign("mine", lane, unshared(20), "bob")
    rig.run()
    assert rig.ended("mine") < 1.0 + 22 * rig.chunk_cpu < rig.now


def test_a_users_read_passes_their_own_of_a_larger_size_class():
    rig = Rig()
    rig.assign("running", "early", scan([0]))
    rig.assign("dearest", "early", read(rows=25_000_000))
    rig.assign("dear", "early", read(rows=5_000_000))
    rig.run()
    assert rig.ended("dear") < rig.ended("dearest")


def test_a_crowd_of_users_shares_one_pass_whatever_the_sizes_of_their_jobs():
    rig = Rig()
    rig.assign("running", "sweep", scan([999]))
    for n in range(300):
        rig.assign(f"j{n}", "sweep", scan(range(1 + n % 32)), f"user{n % 7 if n % 2 else n}")
    rig.run()
    assert sum(len(step.chunks) for step in rig.steps) < 1.3 * 32


def test_a_floods_small_jobs_do_not_pass_another_users_larger_one():
    rig = Rig()
    for n in range(100):
        rig.assign(f"flood{n}", "early", unshared(20 if n < 3 else 200), "flooder")
    rig.assign("mine", "early", unshared(120), "bob")
    rig.run(until=4)
    assert rig.ended("mine") == approx(120 * rig.chunk_cpu)


def test_no_slice_is_killed_for_an_executor_that_will_soon_be_free():
    rig = Rig()
    rig.chunk_cpu = 0.45
    for n, chunks in enumerate([200, 40, 10, 2, 1]):
        rig.assign(f"j{n}", "early", unshared(chunks), f"user{n}", urgent=True, need=chunks)
        rig.run(until=rig.now + 0.2)
    rig.run()
    assert not any(isinstance(each, Abort) for each in rig.given)


def test_a_flood_is_no_backlog_to_others():
    rig = Rig()
    for n in range(500):
        rig.assign(f"flood{n}", "early", unshared(2), "flooder")
    rig.assign("mine", "early", unshared(8), "bob")
    assert rig.core.backlogs() == (approx(0.2, rel=0.2), approx(25, rel=0.2))


def test_a_flood_counts_as_one_job_in_the_urgent_backlog():
    rig = Rig()
    for n in range(100):
        rig.assign(f"flood{n}", "sweep", unshared(40), "flooder", urgent=True)
    rig.assign("mine", "sweep", unshared(80), "bob", urgent=True)
    assert rig.core.urgent_backlog() == approx(120 * rig.chunk_cpu, rel=0.2)


def test_like_jobs_finish_one_by_one_oldest_first():
    rig = Rig()
    for n in range(5):
        rig.assign(f"j{n}", "sweep", unshared(8), user=f"user{n}")
    rig.run()
    assert [rig.ended(f"j{n}") for n in range(5)] == approx([0.2, 0.4, 0.6, 0.8, 1.0])


def test_users_who_always_have_work_get_equal_shares_however_many_jobs():
    rig = Rig()
    rig.chunk_cpu = 0.25
    rig.assign("one", "sweep", unshared(5000, 0), "bob")
    for n in range(10):
        rig.assign(f"many{n}", "sweep", unshared(2000, 0))
    rig.run(until=400)
    before = scanned(rig, "one")
    rig.run(until=600)
    assert (scanned(rig, "one") - before) * rig.chunk_cpu == approx(100, rel=0.1)


def test_a_large_job_is_not_starved_by_a_stream_of_small_ones():
    rig = Rig()
    rig.assign("large", "early", unshared(100, 0))
    for n in range(int(10 * WorkerTuning().half_life / 0.5)):
        rig.assign(f"small{n}", "early", unshared(20), f"user{n}")
        rig.run(until=0.5 * (n + 1))
    assert scanned(rig, "large") == 100


@pytest.mark.parametrize("hogs", [1, 10])
def test_slices_that_never_end_do_not_hold_the_machine(hogs):
    rig = Rig()
    for n in range(hogs):
        rig.slow[f"hog{n}"] = ENDLESS
        rig.assign(f"hog{n}", "early", read(), f"hog{n}")
        rig.assign(f"hog{n}", "early", unshared(5), f"hog{n}")
    rig.run(until=60)
    rig.assign("read", "early", read(), "bob")
    rig.assign("scan", "early", unshared(20), "bob")
    rig.assign("sweep", "sweep", unshared(20), "bob")
    rig.run(until=70)
    assert rig.ended("read") < 60.01 and rig.ended("scan") < 60.6 and rig.ended("sweep") < 66


def test_slow_slices_all_end_though_there_are_more_than_executors():
    rig = Rig()
    for n in range(10):
        rig.slow[f"slow{n}"] = 5.0
        rig.assign(f"slow{n}", "early", unshared(2), f"user{n}")
    for n in range(100):
        rig.assign(f"small{n}", "early", unshared(2), f"other{n}")
        rig.run(until=n + 1.0)
    rig.run()
    assert [scanned(rig, f"slow{n}") for n in range(10)] == [2] * 10
    assert rig.now < 1.3 * (10 * 2 * 5.0 + 100 * 2 * rig.chunk_cpu)


def share_with_a_slow_job():
    rig = Rig()
    rig.slow["slow"] = ENDLESS
    rig.assign("running", "sweep", scan([99]))
    for job in ("slow", "a", "b", "c"):
        rig.assign(job, "sweep", scan(range(8)), job)
    rig.run(until=0.1)
    assert [len(step.works) for step in rig.computing] == [4]
    return rig


def test_jobs_get_away_from_a_slow_one_that_shares_their_scan():
    rig = share_with_a_slow_job()
    rig.run(until=2.5)
    assert [scanned(rig, job) for job in "abc"] == [8, 8, 8]


def test_nobody_joins_the_scan_of_a_job_that_has_proved_slow():
    rig = Rig()
    rig.slow["slow"] = ENDLESS
    rig.assign("slow", "sweep", scan([0]))
    rig.run(until=1.0)
    rig.assign("slow", "sweep", scan(range(1, 8)))
    rig.assign("quick", "sweep", scan(range(1, 200)), "bob")
    rig.run(until=60)
    assert all(len(step.works) == 1 for step in rig.steps)
    assert scanned(rig, "quick") == 199


def test_a_cancelled_job_stops_within_a_second_even_in_a_shared_scan():
    rig = share_with_a_slow_job()
    [shared] = rig.computing
    rig.send(Forget("slow"))
    rig.run(until=1.0)
    assert Abort(shared) in rig.given
    rig.run()
    assert [scanned(rig, job) for job in "abc"] == [8, 8, 8]


def test_table_work_that_hangs_soon_yields_to_exact_work():
    rig = Rig()
    rig.read_cpu = ENDLESS
    queued = {"demand": Demand(0.0), "order": (), "is_runnable": True, "left": 0.1}
    rig.tell(rig.core.add_chore, Chore(user="", is_urgent=True, function=id, args=(), **queued))
    rig.assign("j", "sweep", unshared(20))
    rig.run(until=2.0)
    assert scanned(rig, "j") == 20


def test_the_last_step_of_a_long_job_passes_the_scans_of_a_shorter_one():
    rig = Rig()
    rig.assign("long", "sweep", unshared(400), urgent=True)
    rig.run()
    rig.assign("shorter", "sweep", unshared(80), "bob", urgent=True)
    rig.assign("long", "sweep", Reduce(0, []), urgent=True)
    rig.run()
    assert rig.ended("long") < rig.ended("shorter") - 1


@pytest.mark.parametrize(("need", "is_first"), [(0.02, True), (0.5, False)])
@pytest.mark.parametrize("kind", [Gather, Reduce])
def test_a_fold_ranks_by_its_jobs_need_though_few_workers_have_one(kind, need, is_first):
    rig, held = Rig(), [Held("id", "w", ChunkSet(), int(0.5 / STATE_ROW_CPU))]
    rig.slow["folding"] = 0.5
    rig.assign("folding", "sweep", kind(held=held, partition=0, span=2), urgent=True, need=need)
    for user in map(str, range(20)):
        rig.slow[user] = 0.1
        rig.assign(user, "sweep", unshared(1), user, urgent=True, need=0.1)
    [prepare] = [each for each in rig.given if isinstance(each, Prepare)]
    assert (kind_of_fetch(prepare.work) is Fetch) == is_first
    rig.run()
    assert (rig.ended("folding") < 1) == is_first


def test_a_jobs_reduces_do_not_wait_for_another_jobs():
    rig = Rig()
    for partition in range(9):
        rig.assign("huge", "sweep", Reduce(partition, []))
    rig.assign("small", "sweep", Reduce(0, []), "bob")
    assert "small" in [each.work.job.name for each in rig.given if isinstance(each, Prepare)]


def test_a_newcomer_waits_for_a_crowds_slice_and_then_shares_the_next():
    rig = Rig()
    rig.assign("running", "sweep", scan([999]), urgent=True)
    for n in range(10):
        rig.assign(f"j{n}", "sweep", scan(range(40)), f"user{n}", urgent=True)
    rig.run(until=0.3)
    rig.assign("late", "sweep", scan([38, 39]), "bob", urgent=True)
    assert rig.core.users() == 11
    rig.run()
    steps = [step for step in rig.steps if any(w.job.name == "late" for w in step.works)]
    assert {len(step.works) for step in steps} == {11}


def test_a_floods_reads_do_not_pass_another_users_long_scan():
    rig = Rig()
    for n in range(100):
        rig.assign(f"flood{n}", "early", read(), "flooder")
    rig.assign("mine", "early", unshared(160), "bob")
    rig.run()
    assert rig.ended("mine") == approx(160 * rig.chunk_cpu)


@pytest.mark.parametrize(("rollups", "is_first"), [(20, True), (400, False)])
def test_a_busy_users_rollup_reads_pass_others_reads_unless_they_are_a_flood(rollups, is_first):
    queue = Queue(FAST, WorkerTuning())

    def put(user, left, is_closing):
        item = Item(user=user, demand=Demand(0.0), is_urgent=True, order=(0,), left=left)
        item.is_runnable, item.is_closing = True, is_closing
        queue.put(item)

    put("bob", 0.1, is_closing=False)
    for _ in range(rollups):
        put("ann", 0.02, is_closing=True)
        put("ann", 1.0, is_closing=False)
    assert queue.first(is_urgent=True).is_closing == is_first


@pytest.mark.parametrize(("rest", "is_first"), [(10.0, True), (0.0, False)])
def test_a_busy_analysts_small_job_passes_a_large_one_if_they_have_rested(rest, is_first):
    rig = Rig()
    for n in range(60):
        rig.assign(f"past{n}", "early", unshared(4))
        rig.run()
    rig.run(until=rig.now + rest)
    rig.assign("large", "early", unshared(100), "bob")
    rig.assign("small", "early", unshared(4))
    rig.run()
    assert (rig.ended("small") < rig.ended("large")) == is_first


def test_a_distinct_count_shares_no_scan_until_its_values_have_proved_few():
    rig, distinct = Rig(), Aggregate("count_distinct", 't."x"', "BIGINT", "BIGINT")
    rig.assign("running", "early", unshared(1), "bob")
    for job in "one", "two":
        rig.assign(job, "sweep", scan(range(20)), plan=replace(PLAN, aggregates=(distinct,)))
    rig.run()
    assert len(rig.steps[1].works) == 1
    assert all(work.job.time_rate for work in rig.steps[-1].works)


def test_exact_work_waits_for_a_crowd_that_is_not_ready_but_not_for_ever():
    rig = Rig(FAST)
    rig.assign("tail", "sweep", unshared(1000, 0), "bob")
    for n in range(100):
        rig.assign(f"j{n}", "sweep", unshared(40), f"user{n}", urgent=True, need=1.0)
    rig.run(until=30)
    assert scanned(rig, "tail") <= 1
    rig.run(until=60)
    assert scanned(rig, "tail") * rig.chunk_cpu == approx(0.15 * 28, rel=0.1)
