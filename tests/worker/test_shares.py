"""Groups share a worker by their weights, in made-up time."""

import pytest
from pytest import approx

from foresum.model.job import Allowance
from tests.worker.rig import Rig, read, scan
from tests.worker.test_queue import scanned, unshared

LARGE, SMALL = Allowance("large", 3.0), Allowance("small", 1.0)


def saturate(rig, allowance, users, urgent):
    jobs = [f"{allowance.group}{number}" for number in range(users)]
    for job in jobs:
        rig.assign(job, "sweep", unshared(4000, 0), job, urgent=urgent, allowance=allowance)
    return lambda: sum(scanned(rig, job) for job in jobs) * rig.chunk_cpu


@pytest.mark.parametrize("urgent", [True, False])
@pytest.mark.parametrize("users", [(1, 1), (1, 6), (6, 1)])
def test_busy_groups_get_their_weights_however_many_users_they_have(users, urgent):
    rig = Rig()
    large, small = saturate(rig, LARGE, users[0], urgent), saturate(rig, SMALL, users[1], urgent)
    rig.run(until=40)
    assert (large(), small()) == approx((30, 10), rel=0.1)


def test_so_they_do_when_their_scans_could_be_shared():
    rig = Rig()
    for job, allowance in enumerate([LARGE] * 2 + [SMALL] * 6):
        task = scan(range(9000), 0.5)
        rig.assign(str(job), "sweep", task, str(job), urgent=True, allowance=allowance)
    rig.run(until=60)
    had = rig.core._time.read_meter(0)
    assert (had["0"] + had["1"]) / sum(had.values()) == approx(0.75, rel=0.1)


def test_and_when_one_has_short_jobs_with_gaps_between_them():
    rig, job = Rig(), 0
    small = saturate(rig, SMALL, 6, True)
    while rig.now < 60:
        rig.assign(str(job := job + 1), "sweep", unshared(8), "ann", urgent=True, allowance=LARGE)
        while scanned(rig, str(job)) < 8:
            rig.run(until=rig.now + 0.02)
        rig.run(until=rig.now + 0.03)
    assert small() / rig.now == approx(0.25, abs=0.05)


def test_an_idle_groups_share_is_lent_and_not_owed():
    rig = Rig()
    small = saturate(rig, SMALL, 1, True)
    rig.run(until=30)
    assert small() == approx(30, rel=0.02)
    large = saturate(rig, LARGE, 1, True)
    rig.run(until=70)
    assert (large(), small() - 30) == approx((30, 10), rel=0.15)


def test_a_read_of_a_quiet_group_does_not_wait_for_a_heavier_one():
    rig = Rig()
    saturate(rig, LARGE, 3, True)
    rig.run(until=10)
    rig.assign("read", "early", read(), "bob", allowance=SMALL)
    rig.run(until=11)
    assert rig.ended("read") < 10.05


@pytest.mark.parametrize(("arrival", "is_passed"), [(1, False), (6, True)])
def test_a_job_that_is_long_in_getting_ready_stops_passing_short_exact_work(arrival, is_passed):
    rig = Rig()
    rig.assign("runaway", "sweep", unshared(4000), "intern", urgent=True)
    rig.run(until=arrival)
    rig.assign("scan", "sweep", unshared(20), "bob", urgent=False)
    rig.run(until=30)
    assert (rig.ended("scan") < arrival + 0.7) == is_passed
