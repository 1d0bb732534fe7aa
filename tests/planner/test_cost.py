"""A job's recorded cost, against the time that simulated workers really gave it."""

import pytest

from foresum.model.job import Request
from foresum.model.machine import CLASSES
from foresum.worker.queueing.timeshare import Timeshare
from simulation.cluster import Cluster, table_of
from simulation.counting import Counting, Query
from simulation.workers import Machine
from simulation.world import World

KIND = CLASSES["fast"]
FAULTS = {
    "none": lambda cluster, job: None,
    "a worker dies": lambda cluster, job: cluster.world.nodes["w0"].kill(),
    "a worker crawls": lambda cluster, job: setattr(cluster.machines["w0"], "slow_until", 99.0),
    "its planner dies": lambda cluster, job: cluster.world.nodes["c0.p0"].kill(),
    "it is cancelled": lambda cluster, job: cluster.cancel(job),
}


@pytest.fixture
def play(monkeypatch):
    """Gives the job's last progress, and the price of all the slices that workers ran."""

    def play(fault="none", **ask):
        def end(self, ended):
            seconds.append(usual(self, ended))
            return seconds[-1]

        seconds, usual = [], Timeshare.end
        monkeypatch.setattr(Timeshare, "end", end)
        query = Query(cpu=1.0, share=0.0, needs=None)
        load = Counting(table_of([64_000_000] * 24), None, {"q": query})
        with load.installed():
            cluster = Cluster(World(1), load, [Machine(f"w{n}", KIND) for n in range(3)])
            history = cluster.submit(Request("q", **ask), after=0.1)
            cluster.world.run(6.5)
            FAULTS[fault](cluster, history)
            cluster.settle(120)
        return history.progress, sum(seconds) * KIND.price / 3600

    return play


@pytest.mark.parametrize("fault", FAULTS)
def test_a_job_costs_what_was_spent_on_it(play, fault):
    progress, spent = play(fault)
    assert progress.cost == pytest.approx(spent, rel=0.08)


@pytest.mark.parametrize("limit", [{"max_cost": 0.001}, {"deadline": 3.0}])
def test_a_job_that_stops_short_costs_what_was_spent_with_or_without_a_snapshot(play, limit):
    progress, spent = play(**limit)
    assert (progress.state, progress.version > 0) == ("stopped", "deadline" in limit)
    assert progress.cost == pytest.approx(spent)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it had not billed its last moments")
def test_nothing_that_was_spent_is_lost_with_a_planner(play):
    progress, spent = play("its planner dies")
    assert progress.cost == pytest.approx(spent)
