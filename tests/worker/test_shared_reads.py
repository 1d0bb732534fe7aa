"""Reads of shards that wait together share a slice, and small jobs pass large ones."""

import pytest
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.machine import CLASSES
from foresum.model.messages.tasks import (
    Failed,
    Forget,
    Recall,
    Reduce,
    RollupRead,
    ShardRead,
    ShardsCounted,
)
from foresum.model.pieces import FetchHeavy
from foresum.model.synopses.rollup import Rollup
from foresum.worker.queueing.yielding import kind_of_fetch
from foresum.worker.work import Prepare
from tests.worker.rig import PLAN, Rig, read, scan

READ = ShardRead("generation", ("span",), ChunkSet([0]), [0], size=5_000_000, rows=100_000)
JOBS = [f"job-{number}" for number in range(60)]


def crowd(rig):
    for job in JOBS:
        rig.assign(job, "early", READ, user=job)
    return rig


def test_a_crowd_on_a_slow_disk_reads_the_bytes_a_few_times_and_not_once_each():
    (rig := crowd(Rig(CLASSES["cheap"]))).run()
    assert all(len(rig.outcomes(job, ShardsCounted)) == 1 for job in JOBS)
    assert rig.now < len(JOBS) * READ.size / 25e6 / 4


@pytest.mark.parametrize("most_reads", [None, 3])
def test_each_read_has_one_outcome_whatever_becomes_of_the_others(most_reads):
    rig = Rig()
    rig.most_reads, rig.slow["job-9"] = most_reads, 100.0
    rig.fault = lambda step: next((QueryError() for w in step.works if w.user == "job-7"), None)
    crowd(rig).run(0.01)
    rig.send(Forget("job-5"))
    rig.run()
    kinds = {job: [type(outcome) for outcome in rig.outcomes(job)] for job in JOBS}
    assert kinds == {job: [ShardsCounted] for job in JOBS} | {"job-5": [], "job-7": [Failed]}
    assert max(at for at, outcome in rig.sent if outcome.job != "job-9") < 10


def test_a_flood_does_not_join_another_users_read():
    rig = Rig()
    for job in JOBS:
        rig.assign(job, "early", READ, user="flooder")
    rig.assign("small", "early", READ, user="bob")
    rig.run()
    assert rig.ended("small") < 3 * rig.read_cpu


def test_a_windows_edge_passes_a_crowd_of_reads():
    rig = crowd(Rig(CLASSES["cheap"]))
    rig.assign("edge", "sweep", scan([0]), user="bob", urgent=True, need=0.01)
    rig.run()
    assert sum(rig.ended(job) < rig.ended("edge") for job in JOBS) <= 1


@pytest.mark.parametrize("job", ["own", "other"])
def test_a_rollup_pauses_a_short_read_of_shards_only_for_another_job(job):
    rig = Rig()
    rig.assign("own", "sweep", READ, urgent=True)
    rig.run(0.001)
    task = RollupRead(read(100).packs, ChunkSet(), Rollup((), (), "", 1, ()), [])
    rig.assign(job, "early", task, urgent=True)
    rig.run(0.002)
    assert len(rig.paused) == (job == "other")


def test_the_small_folds_of_a_large_job_give_way():
    rig = Rig()
    rig.assign("job", "sweep", scan(range(40)), urgent=True)
    rig.run()
    rig.assign("job", "sweep", Reduce(0, []), urgent=True, need=0.05)
    [prepare] = [each for each in rig.given if isinstance(each, Prepare)]
    assert kind_of_fetch(prepare.work) is FetchHeavy


def test_a_read_that_loses_a_race_does_not_have_the_others_done_again():
    rig = Rig()
    rig.read_cpu = 0.1
    numbers = {job: rig.assign(job, "early", READ, user=job) for job in JOBS[:20]}
    rig.run(0.15)
    loser = rig.steps[-1].works[-1].job.name
    rig.send(Recall(loser, numbers[loser], 1))
    rig.run()
    assert sum(len(step.works) for step in rig.steps) == len(numbers) > len(rig.steps)


@pytest.mark.parametrize("report_every", [100.0, 0.0], ids=["first", "duplicate"])
def test_a_windows_edge_neither_waits_for_a_crowds_scan_nor_carries_it(report_every):
    rig = Rig(CLASSES["cheap"])
    for job in JOBS:
        rig.assign(job, "sweep", scan(range(12)), user=job, urgent=True, need=2.0)
    rig.run(3.0)
    rig.assign("edge", "sweep", scan([11], report_every), user="bob", urgent=True, need=0.01)
    rig.run()
    assert rig.ended("edge") - 3.0 < 0.5


def planned(rig, job, shards, need, columns=("x",)):
    """Each shard is worth 30 ms of a core, and has bytes that take longer than that to read."""
    task = replace(READ, shards=list(range(shards)), size=shards * 6_000_000, work=0.03)
    plan = replace(PLAN, columns=columns)
    return rig.assign(job, "sweep", task, user=job, plan=plan, urgent=True, need=need)


def test_jobs_go_in_the_order_of_their_needs_whatever_this_workers_shares():
    rig = Rig(CLASSES["cheap"])
    planned(rig, "larger", 1, need=0.3)
    planned(rig, "smaller", 3, need=0.2, columns=("y",))
    rig.run()
    assert rig.ended("smaller") < rig.ended("larger")


def test_a_read_that_runs_a_little_long_is_not_put_back():
    rig = Rig(CLASSES["cheap"])
    for number, job in enumerate(JOBS[:10]):
        rig.slow[job] = 0.12
        planned(rig, job, 2, need=0.4 + number / 100, columns=(job,))
    rig.run()
    assert [rig.ended(job) for job in JOBS[:10]] == pytest.approx([0.8 * n for n in range(1, 11)])


@pytest.mark.parametrize("is_alike", [True, False])
def test_only_reads_of_the_same_columns_share_a_slice(is_alike):
    rig = Rig(CLASSES["cheap"])
    for job in JOBS[:10]:
        planned(rig, job, 1, need=0.2, columns=("x" if is_alike else job,))
    rig.run()
    assert (len(rig.steps) < 10) == is_alike


def test_a_small_job_passes_the_equally_small_part_of_a_large_read_of_rollups():
    rig = Rig()
    rig.assign("running", "early", read())
    rig.run(0.001)
    for job, rows, need in ("large", 400_000, 0.05), ("small", 500_000, 0.001):
        task = RollupRead(read(rows).packs, ChunkSet(), Rollup((), (), "", 1, ()), [])
        rig.assign(job, "early", task, user=job, urgent=True, need=need)
    rig.run(0.005)
    assert rig.steps[1].works[0].job.name == "small"


def test_only_a_read_that_has_not_begun_is_given_back():
    rig = Rig(CLASSES["cheap"])
    numbers = {job: planned(rig, job, 2, need=0.4, columns=(job,)) for job in ("begun", "queued")}
    rig.run(0.01)
    for job, number in numbers.items():
        rig.send(Recall(job, number, 2, spares_begun=True))
    rig.run()
    assert [type(outcome) for outcome in rig.outcomes("begun")] == [ShardsCounted]
    assert [outcome.chunks for outcome in rig.outcomes("queued")] == [ChunkSet([0, 1])]


def test_ready_jobs_share_their_passes_and_a_new_job_passes_them():
    rig, task = Rig(CLASSES["cheap"]), replace(READ, size=25_000_000, work=0.15)
    for job in JOBS[:20]:
        rig.assign(job, "sweep", task, user=job, urgent=False, need=1.0)
    rig.run(1.5)
    planned(rig, "new", 1, need=0.2)
    rig.run()
    assert rig.ended("new") < 1.8 and rig.now < 20 / 4


def test_a_windows_edge_on_a_slow_machine_passes_a_light_read_of_every_shard():
    rig = Rig(CLASSES["cheap"])
    for number, job in enumerate(JOBS[:10]):
        planned(rig, job, 1, need=0.025 + number / 1000, columns=(job,))
    rig.assign("edge", "sweep", scan([0]), user="bob", urgent=True, need=0.002)
    rig.run()
    assert sum(rig.ended(job) < rig.ended("edge") for job in JOBS[:10]) <= 1


@pytest.mark.parametrize("rows", [1000, 100_000_000], ids=["unforeseen", "foreseen"])
def test_a_long_read_of_a_rollup_does_not_hold_up_jobs_that_call_every_worker(rows):
    rig = Rig()
    rig.slow["long"] = 5.0
    task = RollupRead(read(rows).packs, ChunkSet(), Rollup((), (), "", 1, ()), [])
    rig.assign("long", "early", task, user="bob", urgent=True, need=0.05)
    planned(rig, "every", 1, need=0.2)
    rig.run(1.6)
    assert rig.outcomes("every") and not rig.outcomes("long")


def test_a_backlog_is_in_the_seconds_that_reads_lately_take():
    def backlog(seconds):
        rig = Rig()
        for job in JOBS[:30]:
            rig.slow[job] = seconds
            planned(rig, job, 1, need=0.2, columns=(job,))
        rig.run(20.5 * seconds)
        return rig.core.backlogs()[0] / (9.5 * seconds)

    assert 0.9 < backlog(0.033) < 1.1 and 0.55 < backlog(0.1) < 1.1


@pytest.mark.parametrize("jobs", [3, 30])
def test_only_a_crowds_reads_share_a_slice_for_one_column_in_four(jobs):
    rig = Rig()
    for job in JOBS[:jobs]:
        planned(rig, job, 1, need=0.2, columns=("ts", job, f"{job} b", f"{job} c"))
    rig.run()
    assert all(len(rig.outcomes(job, ShardsCounted)) == 1 for job in JOBS[:jobs])
    assert len(rig.steps) == 3 if jobs == 3 else len(rig.steps) < jobs / 2
