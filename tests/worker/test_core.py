"""The worker's decisions, in made-up time."""

import errno
import random

import pytest
from msgspec.structs import replace
from pytest import approx

from foresum.model.errors import ChunkError, Crashed, NotFound, OutOfMemory, QueryError, Unavailable
from foresum.model.machine import CLASSES
from foresum.model.messages.tasks import (
    Failed,
    Forget,
    Gather,
    Measured,
    Recall,
    Reduce,
    Released,
    Scanned,
    Urgency,
)
from foresum.worker.queueing.queue import Demand
from foresum.worker.work import Abort, Chore, Discard, Prepare, Resolve
from tests.worker.rig import PLAN, Rig, read, scan

CHEAP, FAST = CLASSES["cheap"], CLASSES["fast"]


def counted(rig, job):
    return [list(outcome.run.chunks) for outcome in rig.outcomes(job, Scanned)]


def test_a_sweep_is_batched_and_reported_as_one_run():
    rig = Rig()
    rig.assign("j", "sweep", scan(range(12)))
    rig.run()
    assert counted(rig, "j") == [list(range(12))]
    assert [len(step.chunks) for step in rig.steps] == [1, 4, 4, 3]
    assert rig.core.is_idle


def test_without_patience_each_chunk_is_a_run():
    rig = Rig()
    rig.assign("j", "early", scan([7, 3, 5], report_every=0))
    rig.run()
    assert counted(rig, "j") == [[7], [3], [5]]


def test_a_long_scan_reports_as_it_goes():
    rig = Rig()
    rig.assign("j", "sweep", scan(range(100), report_every=0.95))
    rig.run()
    assert [at for at, _ in rig.sent] == approx([1.025, 2.025, 2.5])


@pytest.mark.parametrize(("size", "seconds"), [(1_000_000, 0.025 / 0.15), (10_000_000, 0.4)])
def test_a_result_waits_until_its_cpu_and_its_bytes_are_paid(size, seconds):
    rig = Rig(CHEAP)
    rig.chunk_bytes = size
    rig.assign("j", "early", scan([1]))
    rig.run()
    [(at, outcome)] = rig.sent
    assert at == outcome.seconds == approx(seconds)


def test_jobs_that_wait_for_the_same_chunks_share_steps_and_pay_for_bytes_once():
    rig = Rig(CHEAP)
    rig.chunk_cpu, rig.chunk_bytes = 0.001, 25_000_000
    rig.assign("running", "sweep", scan([99]))
    wanted = {"all": [0, 1, 2, 3], "backwards": [3, 2, 1, 0], "recent": [2, 3]}
    for job, ids in wanted.items():
        rig.assign(job, "sweep", scan(ids), user=job)
    rig.run()
    assert {job: counted(rig, job) for job in wanted} == {j: [sorted(w)] for j, w in wanted.items()}
    assert rig.now == approx(1 + 4) == sum(outcome.seconds for _, outcome in rig.sent)


def test_scans_of_other_files_or_in_other_zones_are_not_shared():
    rig = Rig()
    rig.assign("running", "sweep", scan([99]))
    rig.assign("plain", "sweep", scan([0]))
    rig.assign("zoned", "sweep", scan([0]), plan=replace(PLAN, time_zone="Asia/Tokyo"))
    rewritten = replace(scan([0]).chunks[0], fingerprint="newer")
    rig.assign("other", "sweep", replace(scan([0]), chunks=[rewritten]))
    rig.run()
    assert [len(step.works) for step in rig.steps] == [1, 1, 1, 1]


def test_a_recall_is_answered_at_once_from_the_unstarted_end():
    rig = Rig()
    number = rig.assign("j", "sweep", scan(range(10)))
    rig.send(Recall("j", number, 2))
    rig.send(Recall("j", number, 100))
    rig.send(Recall("j", number + 50, 1))
    assert [list(o.chunks) for o in rig.outcomes("j", Released)] == [[8, 9], [*range(1, 8)], []]
    rig.run()
    assert counted(rig, "j") == [[0]]


def test_forgetting_a_job_kills_its_slice_and_forgives_its_debt():
    rig = Rig(CHEAP)
    rig.chunk_cpu = 1.0
    rig.assign("j", "sweep", scan(range(10)))
    rig.send(Forget("j"))
    rig.run(until=0.0)
    assert Abort(rig.steps[0]) in rig.given
    assert isinstance(rig.given[-1], Discard)
    assert (rig.sent, rig.computing, rig.core.is_idle) == ([], {}, True)


def test_a_closed_link_ends_only_its_own_work():
    rig = Rig()
    rig.assign("lost", "sweep", scan(range(10)), origin=1)
    rig.assign("kept", "sweep", scan(range(10, 20)), origin=2)
    rig.tell(rig.core.disconnect, 1)
    rig.run()
    assert (counted(rig, "lost"), counted(rig, "kept")) == ([], [list(range(10, 20))])


def test_a_bad_file_fails_alone():
    rig = Rig()
    rig.fault = lambda step: ChunkError("torn", 2) if 2 in [c.id for c in step.chunks] else None
    rig.assign("j", "sweep", scan(range(6)))
    rig.run()
    assert [(o.kind, o.chunk) for o in rig.outcomes("j", Failed)] == [("chunk", 2)]
    assert counted(rig, "j") == [[0, 1, 3, 4, 5]]


def test_a_batch_too_large_for_memory_is_halved():
    rig = Rig()
    rig.fault = lambda step: OutOfMemory() if len(step.chunks) > 1 else None
    rig.assign("j", "sweep", scan(range(6)))
    rig.run()
    assert counted(rig, "j") == [list(range(6))]


@pytest.mark.parametrize(
    ("error", "kind"),
    [
        (OutOfMemory(), "query"),
        (QueryError(), "query"),
        (OSError(), "transient"),
        (Unavailable(), "transient"),
        (OSError(errno.ENAMETOOLONG, ""), "internal"),
        (NotFound(), "internal"),
        (TypeError(), "internal"),
    ],
)
def test_a_failure_ends_its_task_and_no_other(error, kind):
    rig = Rig()
    rig.fault = lambda step: error if any(w.job.name == "bad" for w in step.works) else None
    rig.assign("first", "sweep", scan([9]))
    rig.assign("bad", "sweep", scan(range(6)))
    rig.assign("good", "sweep", scan(range(6)))
    rig.run()
    assert [outcome.kind for outcome in rig.outcomes("bad")] == [kind]
    assert counted(rig, "good") == [list(range(6))]


def test_one_bad_query_does_not_stop_the_others_sharing():
    rig = Rig()
    rig.chunk_cpu = 0.0001
    rig.fault = lambda step: QueryError() if any(w.job.name == "j20" for w in step.works) else None
    rig.assign("running", "sweep", scan([99]))
    for n in range(64):
        rig.assign(f"j{n}", "sweep", scan(range(50)))
    rig.run()
    assert [o.job for _, o in rig.sent if isinstance(o, Failed)] == ["j20"]
    assert all(counted(rig, f"j{n}") == [list(range(50))] for n in range(64) if n != 20)
    assert sum(len(step.chunks) for step in rig.steps) < 3 * 50


def test_a_file_that_crashes_its_executor_is_named_and_the_rest_is_scanned():
    rig = Rig()
    rig.fault = lambda step: Crashed("Aborted") if 2 in [c.id for c in step.chunks] else None
    rig.assign("j", "sweep", scan(range(6)))
    rig.run()
    [failure] = rig.outcomes("j", Failed)
    assert (failure.kind, failure.chunk) == ("chunk", 2)
    assert "2.parquet" in failure.message and "Aborted" in failure.message
    assert counted(rig, "j") == [[0, 1, 3, 4, 5]]


@pytest.mark.parametrize("task", [scan(range(500)), read()], ids=["scan", "read"])
def test_a_query_that_always_crashes_fails_within_a_few_tries(task):
    rig = Rig()
    rig.fault = lambda _: Crashed("Segmentation fault")
    rig.assign("j", "early", task)
    rig.run()
    last = rig.outcomes("j")[-1]
    assert last.kind == "query" and "Segmentation fault" in last.message
    assert len(rig.steps) <= 10


def test_an_executor_that_dies_once_costs_only_time():
    rig = Rig()
    rig.fault = lambda _: Crashed("Killed") if len(rig.steps) in (1, 3) else None
    rig.assign("j", "early", read())
    rig.assign("j", "sweep", scan(range(6)))
    rig.run()
    assert [type(outcome) for outcome in rig.outcomes("j")] == [Measured, Scanned]


def test_table_work_is_throttled():
    rig = Rig(CHEAP)
    rig.tell(
        rig.core.add_chore,
        Chore(
            user="",
            demand=Demand(0.0),
            is_urgent=False,
            order=(),
            is_runnable=True,
            function=id,
            args=(),
        ),
    )
    rig.run()
    assert isinstance(rig.given[-1], Resolve)
    assert rig.now == approx(rig.read_cpu / CHEAP.cpu)


def test_only_three_partitions_are_in_memory_at_once():
    rig = Rig()
    for partition in range(5):
        rig.assign("j", "sweep", Reduce(partition, []))
    assert sum(isinstance(instruction, Prepare) for instruction in rig.given) == 3
    rig.run()
    assert len(rig.outcomes("j")) == 5


def test_a_gather_that_runs_out_of_memory_does_not_condemn_its_query():
    rig = Rig()
    rig.fault = lambda _: OutOfMemory()
    rig.assign("j", "sweep", Gather([], 0, 2))
    rig.run()
    assert [outcome.kind for outcome in rig.outcomes("j")] == ["transient"]


def test_the_backlog_is_predicted_from_measured_speed():
    rig = Rig(FAST)
    rig.chunk_cpu = 0.1
    rig.assign("j", "sweep", scan(range(50)))
    rig.run(until=1.05)
    assert rig.core.backlogs() == (0.0, approx(3.95, abs=0.1))


@pytest.mark.parametrize("seed", range(30))
def test_every_chunk_is_accounted_for_exactly_once(seed):
    chance = random.Random(seed)
    rig = Rig(chance.choice(list(CLASSES.values())))

    def fault(step):
        if step.chunks and chance.random() < 0.1:
            return ChunkError("torn", chance.choice(step.chunks).id)
        return OutOfMemory() if len(step.chunks) > 1 and chance.random() < 0.1 else None

    rig.fault, assigned = fault, {}
    for n in range(40):
        ids, user = chance.sample(range(30), chance.randint(1, 30)), chance.choice("abc")
        task = scan(ids, chance.choice([0, 0.2, 100]))
        assigned[f"j{n}"] = rig.assign(f"j{n}", chance.choice(["early", "sweep"]), task, user), ids
        rig.assign(f"r{n}", "early", read(), user)
        job = chance.choice(list(assigned))
        rig.send(Recall(job, assigned[job][0], chance.randint(1, 10)))
        rig.send(Urgency(chance.choice(list(assigned)), chance.random() < 0.5, chance.random()))
        rig.slow[f"j{n}"] = chance.choice([0.001, 0.025, 0.025, 3.0])
        rig.run(until=rig.now + chance.expovariate(5))
    rig.run()
    for n, (job, (_, ids)) in enumerate(assigned.items()):
        heard = [chunk for run in counted(rig, job) for chunk in run]
        heard += [chunk for outcome in rig.outcomes(job, Released) for chunk in outcome.chunks]
        heard += [outcome.chunk for outcome in rig.outcomes(job, Failed)]
        assert sorted(heard) == sorted(ids)
        assert len(rig.outcomes(f"r{n}", Measured)) == 1
    assert rig.core.is_idle


def test_large_state_is_scanned_in_long_batches():
    rig = Rig()
    rig.chunk_cpu, rig.is_wide = 0.1, True
    rig.assign("j", "sweep", scan(range(70)))
    rig.run()
    assert [len(outcome.held.chunks) for outcome in rig.outcomes("j")] == [1, *[10] * 6, 9]
    assert [chunk for o in rig.outcomes("j") for chunk in o.held.chunks] == list(range(70))


@pytest.mark.parametrize(("rows", "cuts_first"), [(60_000, False), (2_000_000, True)])
def test_rows_are_cut_before_grouping_only_once_a_run_has_outgrown_the_cache(rows, cuts_first):
    rig = Rig()
    rig.is_wide, rig.held_rows = True, rows
    rig.assign("j", "sweep", scan(range(4)))
    [work] = rig.steps[0].works
    assert not work.cuts_first
    rig.run(0.03)
    assert work.cuts_first == cuts_first
