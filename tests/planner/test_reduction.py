"""The stages of jobs with large state, on a simulated pool."""

from itertools import cycle

import pytest
from msgspec.structs import replace

from foresum import fold
from foresum.model.disks import OutOfDisk
from foresum.model.job import Request
from foresum.model.machine import CLASSES
from foresum.model.messages.tasks import Failed, Gather, Reduce, Scan
from foresum.model.plan import Listing
from foresum.planner.reduce.reduction import ReduceStage, Reduction
from foresum.scheduler.dispatch import Dispatcher
from foresum.worker.work import Result
from simulation.cluster import Cluster, table_of
from simulation.counting import Counting, Query
from simulation.workers import Machine, Runner
from simulation.world import World

WIDE = {"share": 0.0, "needs": None, "rows": 10**6, "groups": 10**9}


@pytest.fixture
def play(monkeypatch):
    """Gives the job's last progress, its messages, and the tasks that were sent."""

    def play(query, on_task=lambda cluster, machine, task: None, chunks=40, holders=tuple):
        def send_and_note(self, machine, lane, task, *rest):
            tasks.append(task)
            on_task(cluster, machine, task)
            return send(self, machine, lane, task, *rest)

        tasks, messages, send = [], set(), Dispatcher.send
        monkeypatch.setattr(Dispatcher, "send", send_and_note)
        load = Counting(table_of([64_000_000] * chunks, holders), None, {"q": query})
        with load.installed():
            cluster = Cluster(World(1), load, [Machine(f"w{n}", CLASSES["slow"]) for n in range(4)])
            history = cluster.submit(Request("q"), after=0.1)
            cluster.world.run(0.5)
            while history.progress.state == "running" and cluster.world.now < 300:
                cluster.world.run(cluster.world.now + 0.1)
                messages.add(history.progress.message)
        return history.progress, messages, tasks

    return play


@pytest.fixture
def may_fail(monkeypatch):
    """The checker knows only faults that mend, for which no job should fail."""
    monkeypatch.setattr("simulation.checker.require", lambda *_: None)


@pytest.fixture
def meddle(monkeypatch):
    """Takes `fault(worker, task, now)`, which gives a slice's error or its seconds, or None."""

    def meddle(fault):
        def perform(self, step):
            found = fault(self._node.name, step.works[0].task, self._node.world.now)
            if isinstance(found, Exception):
                return 0.05, Result(0.05, 0, [], found)
            seconds, result = usual(self, step)
            return found or seconds, result

        usual = Runner._perform
        monkeypatch.setattr(Runner, "_perform", perform)

    return meddle


@pytest.fixture
def failures(monkeypatch):
    """The kinds of those that reduces have reported."""

    def hear(self, outcome, now):
        kinds.extend([outcome.kind] if isinstance(outcome, Failed) else [])
        usual(self, outcome, now)

    kinds, usual = [], ReduceStage.hear
    monkeypatch.setattr(ReduceStage, "hear", hear)
    return kinds


def cut_off(names, until=1000):
    def cut(cluster, *_):
        if cluster.world.now < until and not cluster.world.cuts:
            cluster.world.cuts.update((a, b) for a in names for b in cluster.machines if a != b)
            cluster.world.after(until - cluster.world.now, None, cluster.world.cuts.clear)

    return cut


def scanned(tasks):
    return sum(len(task.chunks) for task in tasks if isinstance(task, Scan))


def reduces(tasks, stage):
    return [task for task in tasks if isinstance(task, Reduce) and task.stage == stage]


def finished(tasks):
    return {t.partition + n for t in reduces(tasks, "finish") for n in range(t.span)}


@pytest.mark.parametrize(("chunks", "count"), [(40, 13), (400, 128)])
def test_ten_times_the_state_takes_more_reduces_and_not_larger_ones(play, chunks, count):
    progress, _, tasks = play(Query(**WIDE), chunks=chunks)
    assert (progress.state, len({t.partition for t in reduces(tasks, "finish")})) == (
        "exact",
        count,
    )


def test_a_wide_job_says_how_far_it_has_got(play):
    _, messages, _ = play(Query(**WIDE), chunks=400)
    assert any("of 400 chunks" in message for message in messages)
    assert any(message.endswith("of 128 parts are done") for message in messages)


def test_a_reduce_that_keeps_meeting_a_bug_ends_its_job_and_says_why(play, may_fail, meddle):
    meddle(lambda _, task, now: KeyError("k0") if isinstance(task, Reduce) else None)
    progress, messages, _ = play(Query(**WIDE))
    assert progress.state == "failed" and "KeyError('k0')" in progress.message
    assert any(message.startswith("trying again") for message in messages)


def test_a_reduce_waits_out_full_disks_and_says_why(play, meddle):
    full = OSError("the disk is full")
    meddle(lambda _, task, now: full if isinstance(task, Reduce) and now < 150 else None)
    progress, messages, _ = play(Query(**WIDE))
    assert progress.state == "exact"
    assert any(message.startswith("trying again: the disk is full") for message in messages)


def test_failing_duplicates_do_not_end_a_job_whose_task_is_only_slow(play, meddle):
    def fault(worker, task, _):
        if isinstance(task, Reduce) and task.partition == 0:
            first.append(worker)
            return 100.0 if worker == first[0] else OSError("the disk is full")
        return None

    first = []
    meddle(fault)
    assert play(Query(**WIDE))[0].state == "exact" and len(first) > 6


@pytest.mark.parametrize("kind", [Scan, Reduce])
@pytest.mark.parametrize(("roomy", "state"), [("w2", "exact"), (None, "failed")])
def test_state_fails_its_job_only_once_it_has_outgrown_every_disk(
    play, may_fail, meddle, kind, roomy, state
):
    error = OutOfDisk("it has filled a disk")
    meddle(lambda worker, task, _: error if isinstance(task, kind) and worker != roomy else None)
    progress, _, _ = play(Query(**WIDE), chunks=8)
    assert (progress.state, progress.message) == (state, "" if roomy else str(error))


def test_so_does_state_that_has_outgrown_the_only_holder_of_its_chunks(play, may_fail, meddle):
    meddle(lambda worker, *_: OutOfDisk("it has filled a disk") if worker == "w0" else None)
    progress, _, _ = play(Query(**WIDE), chunks=8, holders=cycle([("w0",), ("w1",)]).__next__)
    assert (progress.state, progress.message) == ("failed", "it has filled a disk")


@pytest.mark.parametrize("copies", [[()], [("w0", "w1"), ("w2", "w3"), ("w3", "w0")]])
def test_a_worker_that_is_cut_off_from_its_peers_costs_only_its_own_part(play, failures, copies):
    progress, _, tasks = play(Query(**WIDE), cut_off(["w0"]), holders=cycle(copies).__next__)
    assert progress.state == "exact" and scanned(tasks) < 80 and "missing" in failures


def test_workers_that_all_are_cut_off_leave_it_to_one(play, failures):
    progress, _, tasks = play(Query(**WIDE), cut_off(["w0", "w1", "w2", "w3"]), chunks=8)
    assert progress.state == "exact" and scanned(tasks) <= 4 * 8 and "missing" in failures


def test_the_only_holder_of_some_chunks_is_waited_for_and_not_rescanned_for_ever(play, failures):
    holders = cycle([("w0",), ("w1", "w2"), ("w2", "w3")]).__next__
    progress, messages, tasks = play(Query(**WIDE), cut_off(["w0"], 200), 9, holders)
    assert progress.state == "exact" and scanned(tasks) <= 3 * 9 and "missing" in failures
    assert any("cannot be had" in message for message in messages)


@pytest.mark.parametrize("is_sketch", [True, False])
def test_thinning_on_a_stuck_worker_is_given_up(play, meddle, is_sketch):
    def fault(worker, task, _):
        if isinstance(task, Gather) and bool(task.sketch_rows) == is_sketch and worker == "w1":
            stuck.append(worker)
        return 1000.0 if worker in stuck else None

    stuck = []
    meddle(fault)
    assert play(Query(**WIDE, has_quantile=True))[0].state == "exact" and stuck


def test_a_stage_of_one_task_is_duplicated_off_a_stuck_worker(play, meddle):
    def fault(_, task, now):
        if isinstance(task, Reduce) and task.stage == "answer":
            began.append(now)
            return 1000.0 if len(began) == 1 else None
        return None

    began = []
    meddle(fault)
    progress, _, _ = play(Query(**WIDE, stages=("finish", "answer")), chunks=3)
    assert progress.state == "exact" and len(began) == 2 and began[1] - began[0] < 15


def test_a_reduce_that_fails_on_one_worker_is_done_by_another(play, failures):
    def fill_disk(cluster, _, task):
        cluster.world.nodes["w0"].machine.is_full |= isinstance(task, Reduce)

    progress, _, tasks = play(Query(**WIDE), fill_disk)
    assert progress.state == "exact" and failures
    sent = [task.partition for task in reduces(tasks, "finish")]
    assert len(sent) > len(set(sent))


def test_a_lost_run_of_a_later_stage_costs_only_the_task_that_made_it(play, failures):
    def lose_one(cluster, _, task):
        if isinstance(task, Reduce) and task.stage == "finish" and not lost:
            lost.append(task.held[0])
            del cluster.world.nodes[lost[0].worker].held[lost[0].id]

    lost = []
    progress, _, tasks = play(Query(**WIDE, stages=("total", "finish")), lose_one)
    later = tasks[tasks.index(reduces(tasks, "finish")[0]) :]
    assert progress.state == "exact" and not any(isinstance(task, Scan) for task in later)
    assert {task.partition for task in reduces(later, "total")} == {0} and "missing" in failures


@pytest.mark.parametrize("has_twins", [False, True])
def test_a_stage_begins_again_if_its_input_may_have_come_out_otherwise(
    play, failures, monkeypatch, has_twins
):
    def lose_one(cluster, _, task):
        sent.extend(reduces([task], "finish"))
        if len(sent) == 20 and task is sent[-1]:
            del cluster.world.nodes[task.held[0].worker].held[task.held[0].id]

    sent = []
    monkeypatch.setattr(fold, "has_twins", lambda _: has_twins)
    progress, _, tasks = play(Query(**WIDE, stages=("total", "finish")), lose_one, chunks=120)
    later = tasks[max(at for at, task in enumerate(tasks) if reduces([task], "total")) :]
    assert progress.state == "exact" and "missing" in failures
    assert (finished(later) == finished(tasks)) == has_twins
    assert {task.restarts for task in reduces(later, "finish")} == {int(has_twins)}


def test_rows_in_no_order_are_never_put_together_from_different_scans(play, monkeypatch):
    def start(self, dispatcher, gathering, plan, *rest):
        usual(self, dispatcher, gathering, replace(plan, listing=Listing()), *rest)

    def hear(self, outcome, now):
        heard(self, outcome, now)
        if self.outcomes and not self.is_done and not killed:
            killed.append(len(sent))
            clusters[0].world.after(0, None, clusters[0].world.nodes["w3"].kill)

    usual, heard, killed, sent, clusters = Reduction.__init__, ReduceStage.hear, [], [], []
    monkeypatch.setattr(Reduction, "__init__", start)
    monkeypatch.setattr(ReduceStage, "hear", hear)
    progress, _, tasks = play(
        Query(**WIDE), lambda c, _, task: (clusters.append(c), sent.append(task))
    )
    last_scan = max(at for at, task in enumerate(tasks) if isinstance(task, Scan))
    assert progress.state == "exact" and last_scan >= killed[0]
    assert finished(tasks[last_scan:]) == finished(tasks)
    assert all(task.restarts for task in reduces(tasks[last_scan:], "finish"))


def test_a_quantiles_values_are_thinned_where_they_lie_before_any_is_moved(play):
    progress, _, tasks = play(Query(**WIDE, has_quantile=True))
    gathers = [task for task in tasks if isinstance(task, Gather)]
    assert {len({run.worker for run in task.held}) for task in gathers} == {1}
    assert sum(run.rows for run in reduces(tasks, "finish")[0].held) < 500_000
    assert progress.state == "exact"
