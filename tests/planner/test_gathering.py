"""Jobs on a simulated pool in which every worker holds runs."""

import pytest

from foresum.model.job import Request
from foresum.model.machine import CLASSES
from foresum.model.messages.tasks import Gather, Reduce
from foresum.model.tuning import PlannerTuning, StateTuning, Tuning
from foresum.planner.reduce.gathering import groups_of, holders_of
from foresum.scheduler.dispatch import Dispatcher
from simulation.cluster import Cluster, table_of
from simulation.counting import Counting, Query
from simulation.workers import Machine
from simulation.world import World

NO_MERGES = Tuning(PlannerTuning(few_senders=1000), state=StateTuning(few_holders=64))
"""So that every held run is left to the gathers, and 100 workers have some."""
SHARED = Query(share=0.0, needs=None, rows=30_000, groups=30_000)
DISTINCT = Query(share=0.0, needs=None, rows=30_000, groups=10**7)
WIDE = Query(share=0.0, needs=None, rows=10**6, groups=10**6)


def test_a_thousand_holders_make_groups_of_neighbours_whatever_order_they_reported_in():
    names = [f"w{n:04}" for n in range(1000)]
    assert groups_of(reversed(names)) == [names[n : n + 32] for n in range(0, 1000, 32)]


@pytest.fixture
def play(monkeypatch):
    """Gives the job's gathers, the most holders that a reduce calls on, and its seconds."""

    def play(query: Query, meddle=lambda nodes, gatherer, others: None, workers=100):
        def send_and_note(self, machine, lane, task, *rest):
            if isinstance(task, Gather) and not any(isinstance(t, Gather) for t in tasks):
                others = sorted({run.worker for run in task.held} - {machine.name})
                cluster.world.after(0.0, None, meddle, cluster.world.nodes, machine.name, others)
            tasks.append(task)
            return send(self, machine, lane, task, *rest)

        tasks, send = [], Dispatcher.send
        monkeypatch.setattr(Dispatcher, "send", send_and_note)
        load = Counting(table_of([64_000_000] * 4 * workers), None, {"q": query})
        with load.installed():
            machines = [Machine(f"w{n:03}", CLASSES["standard"]) for n in range(workers)]
            cluster = Cluster(World(1, NO_MERGES), load, machines)
            history = cluster.submit(Request("q"), after=0.1 if workers < 128 else 0.5)
            cluster.settle(120)
        last = history.snapshots[history.progress.version]
        assert last.exact
        holders = [len(holders_of(task.held)) for task in tasks if isinstance(task, Reduce)]
        gathers = sum(isinstance(task, Gather) for task in tasks)
        return gathers, max(holders, default=0), last.elapsed

    return play


def test_groups_that_all_workers_share_need_no_reduce(play):
    assert play(SHARED)[:2] == (10, 0)


def test_values_that_do_not_merge_are_reduced_from_the_gatherers(play):
    assert play(DISTINCT)[:2] == (10 * 4, 10)  # a member has four fetches' worth of rows


def test_large_runs_are_merged_by_several_of_a_group_and_a_reducer_calls_on_one_of_each(play):
    assert play(WIDE, workers=144)[:2] == (12 * 8, 12)  # a member has two runs of 16 MB


def test_fewer_holders_go_straight_to_the_reduce(play):
    assert play(DISTINCT, workers=64)[:2] == (0, 64)


def test_a_gather_that_fails_is_not_tried_again_and_leaves_its_runs_to_the_reduce(play):
    def fill_disk(nodes, gatherer, _):
        nodes[gatherer].machine.is_full = True
        nodes[gatherer].later(0.5, setattr, nodes[gatherer].machine, "is_full", False)

    assert play(SHARED, fill_disk)[:2] == (10, 10)


def test_a_gatherer_that_cannot_reach_a_holder_is_not_waited_for(play):
    def cut(nodes, gatherer, others):
        nodes[gatherer].world.cuts.add((gatherer, others[0]))

    gathers, holders, seconds = play(SHARED, cut)
    assert (gathers, holders) == (10, 10) and seconds < 10
