"""A build's share of a busy worker, in made-up time."""

import pytest
from pytest import approx

from foresum.executors.pool import CrowdedOut
from foresum.model.config import Config, Member
from foresum.model.errors import OutOfMemory, Unavailable
from foresum.model.machine import UNTHROTTLED
from foresum.worker import node
from foresum.worker.queueing.queue import Demand
from foresum.worker.queueing.timeshare import BUILD_SHARE, CHORE_SECONDS
from foresum.worker.work import TABLE_WORK, Chore, Resolve, Slice
from tests.worker.rig import Rig, read, scan


def add_chore(rig, seconds, reads=0):
    rig.read_cpu = seconds
    queued = {"demand": Demand(rig.now), "order": (0,), "is_runnable": True, "left": seconds}
    chore = Chore(user=TABLE_WORK, is_urgent=False, function=id, args=(), reads=reads, **queued)
    rig.tell(rig.core.add_chore, chore)


def resolved(rig):
    while not (ends := [each for each in rig.given if isinstance(each, Resolve)]):
        rig.run(until=rig.now + 0.5)
    return ends[0].result


@pytest.mark.parametrize("urgent", [True, False])
def test_a_build_keeps_its_share_among_many_users_and_is_not_ended_for_waiting(urgent):
    rig = Rig()
    rig.chunk_cpu = 0.1
    for user in range(40):
        chunks = scan(range(100 * user, 100 * user + 100))
        rig.assign(f"job{user}", "sweep", chunks, f"user{user}", urgent=urgent)
    add_chore(rig, 60.0)
    assert resolved(rig).error is None
    assert CHORE_SECONDS < rig.now == approx(60.0 / BUILD_SHARE, rel=0.1)


def first_samples(rig):
    """Gives when a build of 40 chores of a second ends."""
    rig.tell(rig.core.expect_samples, "new", 40e6)
    for done in range(40):
        add_chore(rig, 1.0, reads=10**6)
        while sum(isinstance(each, Resolve) for each in rig.given) == done:
            rig.run(until=rig.now + 0.01)
    rig.tell(rig.core.expect_samples, "new", 0)
    return rig.now


def test_scans_that_await_first_samples_delay_them_by_a_quarter_at_most():
    rig = Rig()
    rig.chunk_cpu = 0.1
    for job, chunks in ("first", range(60)), ("second", range(100, 1100)):
        rig.assign(job, "sweep", scan(chunks), urgent=True, awaits="new")
    assert first_samples(rig) < 1.27 * 40
    assert rig.ended("first") < 9
    rig.run()
    assert rig.ended("second") == approx(146, rel=0.02)


def test_first_samples_do_not_pass_the_jobs_of_other_tables():
    ends = []
    for lineage in "new", "":
        rig = Rig()
        rig.chunk_cpu = 0.1
        rig.assign("held", "sweep", scan(range(2000)), "ann", urgent=True, awaits=lineage)
        rig.assign("other", "sweep", scan(range(2000, 2300)), "bob", urgent=True)
        first_samples(rig)
        ends.append(rig.ended("other"))
    assert ends[0] <= 1.02 * ends[1]


def test_a_slow_inspection_keeps_its_share_of_a_full_worker():
    rig = Rig()
    rig.read_cpu, rig.chunk_cpu = 3.0, 0.1
    queued = {"demand": Demand(0.0), "order": (0,), "is_runnable": True, "left": 0.003}
    rig.tell(rig.core.add_chore, Chore(user="t", is_urgent=True, function=id, args=(), **queued))
    rig.run(until=1.0)
    for user in range(3):
        chunks = scan(range(1000 * user, 1000 * user + 300))
        rig.assign(f"job{user}", "sweep", chunks, f"user{user}", urgent=True)
    assert resolved(rig).error is None
    assert rig.now < 1.5 * 3.0 / BUILD_SHARE


def test_a_read_passes_a_build():
    rig = Rig()
    add_chore(rig, 60.0)
    rig.run(until=10.0)
    rig.read_cpu = 0.004
    rig.assign("broad", "early", read())
    rig.run(until=11.0)
    assert rig.ended("broad") == approx(10.004)


def test_a_chore_that_hangs_is_ended():
    rig = Rig()
    add_chore(rig, 1e6)
    assert isinstance(resolved(rig).error, Unavailable)
    assert rig.now == approx(CHORE_SECONDS, abs=1)


def test_a_chore_goes_on_for_as_long_as_it_reads():
    rig = Rig()
    add_chore(rig, 1e6)
    [running] = (each for each in rig.given if isinstance(each, Slice))
    for _ in range(5):
        rig.run(until=rig.now + CHORE_SECONDS / 2)
        rig.tell(rig.core.progressed, running)
    assert isinstance(resolved(rig).error, Unavailable)
    assert rig.now == approx(3.5 * CHORE_SECONDS, abs=1)


def test_a_lone_job_is_not_slowed_by_the_builds_share():
    rig = Rig()
    add_chore(rig, 60.0)
    rig.assign("first", "sweep", scan(range(76)), urgent=True)
    rig.run(until=3.0)
    assert rig.ended("first") == approx(76 * rig.chunk_cpu)


async def test_a_chore_that_is_put_off_for_jobs_runs_again(tmp_path, monkeypatch):
    async def run_chore(*_):
        if outcomes:
            raise outcomes.pop()
        return "done"

    worker = node.Worker(Config((Member("c"),)), "w", tmp_path, UNTHROTTLED, tmp_path, None)
    monkeypatch.setattr(worker, "_run_chore", run_chore)
    monkeypatch.setattr(node, "CROWDED_SECONDS", 0)
    outcomes = [CrowdedOut()] * 5
    assert await worker.background(id) == "done"
    outcomes = [OutOfMemory()]
    with pytest.raises(OutOfMemory):
        await worker.background(id)
