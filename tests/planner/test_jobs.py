"""Whole jobs on a simulated pool with one worker of each class."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from foresum.model.job import Request
from foresum.model.machine import STANDARD_POOL
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.tuning import PlannerTuning, Tuning
from simulation.checker import History
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Counting, Query
from simulation.workers import Machine
from simulation.world import World

CHUNKS = 200
BROAD = Query(share=0.0)
WIDE = Query(share=0.0, needs=None, rows=600_000, groups=10**7)


def run(
    query: Query = BROAD, meddle: Callable[[Cluster], None] | None = None, tuning=None, **ask
) -> History:
    table = table_of([64_000_000] * CHUNKS)
    packs = [replace(pack, holders=("fast", "standard")) for pack in layer_of(table, 0, 2, 10_000)]
    load = Counting(table, Synopsis(table.summaries, None, packs), {"q": query})
    with load.installed():
        cluster = Cluster(
            World(1, tuning), load, [Machine(kind.name, kind) for kind in STANDARD_POOL]
        )
        history = cluster.submit(Request("q", **ask), after=0.1)
        if meddle:
            meddle(cluster)
        cluster.settle(120)
    return history


def last(history: History):
    return history.snapshots[history.progress.version]


def first_ready(history: History):
    return history.snapshots[history.progress.first_ready]


def test_a_broad_job_is_ready_on_samples_alone_and_exact_near_the_ideal_time():
    history, ideal = run(), CHUNKS * BROAD.cpu / sum(kind.cpu for kind in STANDARD_POOL)
    assert (history.progress.first_ready, len(first_ready(history).scanned)) == (1, 0)
    assert last(history).exact and last(history).elapsed < 1.25 * ideal


def test_a_concentrated_job_scans_little_but_its_top_chunks_and_can_stop_there():
    history = run(Query(needs=10), stop_when_ready=True)
    assert history.progress.state == "stopped"
    assert 10 <= len(first_ready(history).scanned) <= 20


def test_a_paused_worker_delays_readiness_by_under_a_second():
    def pause(cluster: Cluster) -> None:
        cluster.world.run(0.15)
        cluster.world.nodes["fast"].pause(30)

    usual, paused = (first_ready(run(Query(needs=5), meddle)) for meddle in (None, pause))
    assert usual.elapsed < paused.elapsed < usual.elapsed + 1


def test_a_worker_lost_in_the_reduce_costs_a_rescan_and_not_the_answer():
    def kill_in_reduce(cluster: Cluster) -> None:
        cluster.world.run(0.2)
        [job] = cluster.world.nodes["c0.p0"].planner.jobs.values()
        reduction = job.output.finishing.reduction
        while not reduction.stages or len(reduction.outcomes()) < 10:
            cluster.world.run(cluster.world.now + 0.01)
        cluster.world.nodes["standard"].kill()

    usual, hurt = run(WIDE), run(WIDE, kill_in_reduce)
    assert last(hurt).exact and last(hurt).elapsed > last(usual).elapsed


@pytest.mark.parametrize(("groups", "reduces"), [(50_000, 0), (60_000, 4), (10**7, 16)])
def test_the_less_state_the_workers_have_the_fewer_reduces_fetch_it(groups, reduces):
    def keep_job(cluster: Cluster) -> None:
        cluster.world.run(0.2)
        jobs.extend(cluster.world.nodes["c0.p0"].planner.jobs.values())

    jobs = []
    query = Query(cpu=0.002, share=0.0, needs=None, rows=groups, groups=groups)
    assert last(run(query, keep_job, Tuning(PlannerTuning(sent_rows=4 * 50_000)))).exact
    assert sum(len(stage.splits) for stage in jobs[0].output.finishing.reduction.stages) == reduces


def test_a_loose_deadline_is_met_for_at_least_a_third_less():
    usual, patient = run(), run(deadline=100)
    assert last(patient).exact and last(patient).cost < 2 / 3 * last(usual).cost


def test_a_deadline_that_cannot_be_met_stops_the_job_with_its_ready_snapshot():
    history = run(deadline=0.5)
    assert (history.progress.state, last(history).grade) == ("stopped", "ready")
    assert "deadline of 0.5 s" in history.progress.message


def test_a_job_warns_of_a_deadline_long_before_it_is_missed():
    def look(cluster: Cluster) -> None:
        cluster.world.run(PlannerTuning().progress_gap)
        [history] = cluster.checker.jobs.values()
        assert history.progress.message == "it is not expected to meet its deadline of 5 s"

    assert run(Query(cpu=0.2, share=0.0, needs=None), look, deadline=5).progress.state == "stopped"


def test_a_job_keeps_to_a_cost_that_only_cheaper_classes_can_meet():
    most = 0.8 * last(run()).cost
    history = run(max_cost=most)
    assert last(history).exact and last(history).cost <= most


def test_a_cost_that_cannot_be_met_stops_the_job_with_its_ready_snapshot():
    history = run(max_cost=0.1 * last(run()).cost)
    assert (history.progress.state, last(history).grade) == ("stopped", "ready")
    assert "max_cost" in history.progress.message


def test_a_job_that_cannot_pay_for_probes_scans_instead_and_has_a_snapshot():
    load = Counting(table_of([64_000_000] * CHUNKS), None, {"q": Query(share=0.0, needs=100)})
    with load.installed():
        cluster = Cluster(World(1), load, [Machine(kind.name, kind) for kind in STANDARD_POOL])
        history = cluster.submit(Request("q", max_cost=3e-4), after=0.1)
        cluster.settle(120)
    assert history.progress.state == "stopped"
    assert len(last(history).scanned) > 5 and last(history).cost <= 1.1 * 3e-4


def test_by_default_even_a_quick_sweep_waits_for_the_first_answer():
    quick = Query(cpu=0.0001, share=0.0, is_cheap=True)
    usual, eager = (run(quick, tuning=t) for t in (None, Tuning(PlannerTuning(head_start=0.0))))
    assert (first_ready(usual).exact, len(first_ready(usual).scanned)) == (False, 0)
    assert last(usual).elapsed > last(eager).elapsed
