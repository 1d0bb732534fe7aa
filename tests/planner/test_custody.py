"""Large state on a simulated pool that loses owners, links, relays and workers."""

from collections import Counter

import pytest

from foresum.model.job import Request
from foresum.model.machine import CLASSES
from foresum.model.messages.tasks import Reduce, Scan
from foresum.model.tuning import CellTuning, StateTuning, Tuning
from simulation.cluster import Cluster, table_of
from simulation.counting import Counting, Query
from simulation.workers import Machine, Runner
from simulation.world import World

CHUNKS, PARTITIONS = 96, StateTuning().least_partitions
WIDE = Query(cpu=0.17, share=0.0, needs=None, rows=600_000, groups=10**9)


class Play:
    """One job. It counts the chunks that workers scan, and the partitions that they reduce."""

    def __init__(self, load, monkeypatch, group):
        def perform(runner, step):
            task = step.works[0].task
            self.work[type(task)] += task.span if isinstance(task, Reduce) else len(step.chunks)
            return usual(runner, step)

        self.work, usual = Counter(), Runner._perform
        monkeypatch.setattr(Runner, "_perform", perform)
        state = StateTuning(most_partitions=PARTITIONS, task_bytes=1 << 30)
        self.world = World(1, Tuning(cells=CellTuning(group, 2), state=state))
        machines = [Machine(f"w{n}", CLASSES["slow"]) for n in range(12)]
        self.cluster = Cluster(self.world, load, machines, 1, 2)
        self.job = self.cluster.submit(Request("q"), after=1.0)
        self.world.run(self.world.now + 1.2)

    @property
    def owner(self):
        nodes = map(self.world.nodes.get, self.cluster.planners)
        return next(node for node in nodes if node.is_alive and node.planner.jobs)

    @property
    def stage(self):
        return next(iter(self.owner.planner.jobs.values())).output

    def until(self, is_time):
        while not is_time():
            assert self.job.progress.state == "running"
            self.world.run(self.world.now + 0.01)

    def finish(self):
        self.cluster.settle(120)
        assert self.job.progress.state == "exact"
        return self.job.snapshots[self.job.progress.version].elapsed


@pytest.fixture
def start(monkeypatch):
    load = Counting(table_of([64_000_000] * CHUNKS), None, {"q": WIDE})
    with load.installed():
        yield lambda group=32: Play(load, monkeypatch, group)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("kind", [Scan, Reduce])
def test_a_new_owner_takes_over_what_the_workers_have(start, kind, fault):
    play = start()
    play.until(lambda: play.work[kind] >= (CHUNKS if kind is Scan else PARTITIONS))
    play.owner.kill() if fault == "kill" else play.owner.freeze(20)
    play.finish()
    assert play.work[Scan] <= 1.2 * CHUNKS and play.work[Reduce] == PARTITIONS


def test_a_worker_that_dies_with_the_owner_costs_only_its_own_part(start):
    play = start()
    play.until(lambda: play.work[Reduce] >= PARTITIONS)
    play.owner.kill()
    play.world.nodes["w3"].kill()
    play.finish()
    assert play.work[Scan] <= 1.2 * CHUNKS and PARTITIONS < play.work[Reduce] <= 1.2 * PARTITIONS


def test_a_link_that_closes_loses_no_run(start):
    play = start()
    play.until(lambda: len(play.stage.accumulator.counted) >= CHUNKS // 2)
    runs = play.stage.accumulator.held
    own = {id for id, run in runs.items() if run.worker == "w3"}
    play.owner.later(0.0, play.owner.process._hub.lines["w3"].close)
    play.until(lambda: own.isdisjoint(runs))
    play.until(lambda: play.work[Reduce])
    assert own and own <= runs.keys()
    play.finish()


def test_a_lost_relay_takes_only_its_own_runs_with_it(start):
    play = start(group=6)
    play.until(lambda: len(play.stage.accumulator.counted) == CHUNKS)
    runs, relay = play.stage.accumulator.held, play.owner.planner.pool.machines["w0"].cell.relay
    others = {id for id, run in runs.items() if run.worker != relay}
    play.world.nodes[relay].kill()
    play.until(lambda: play.job.progress.state == "exact")
    assert others <= runs.keys()
    play.cluster.settle(2)


def test_steady_losses_do_not_stall_a_job(start):
    calm, play = start().finish(), start()
    while play.job.progress.state == "running" and play.world.now < 10 * calm:
        name = play.world.random.choice(list(play.cluster.machines))
        play.world.nodes[name].kill()
        play.world.after(0.3, None, play.cluster.start, name)
        play.world.run(play.world.now + 1.5)
    assert play.finish() < 2 * calm and play.work[Scan] < 1.3 * CHUNKS


def test_a_small_job_has_few_partitions_on_any_pool():
    assert StateTuning().partitions(1e6) == PARTITIONS < StateTuning().partitions(1e11)
