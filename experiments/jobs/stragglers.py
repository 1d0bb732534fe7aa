"""Stragglers and double counting, on the real planner and worker cores in made-up time.

    python -m experiments.jobs.stragglers

One job needs its top 40 of 512 chunks to be ready, on 40 workers of the standard classes.
"""

from contextlib import contextmanager, nullcontext

import numpy as np

from foresum.model.job import Request
from foresum.model.synopses.synopsis import Synopsis
from foresum.planner.scans.stealing import Stealing
from foresum.planner.scans.tasks import Scans
from foresum.synopses.samples.holders import spread
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Counting, Query
from simulation.patching import patched
from simulation.plants import PLANTS
from simulation.scale import Setting
from simulation.world import Violation, World

SEEDS, START, TROUBLE = 40, 1.0, 8.0


@contextmanager
def patient():
    with patched(Stealing, check=lambda *_: None), patched(Scans, check=lambda *_: None):
        yield


DESIGNS = {
    "wait for every task": patient,
    "duplicate, add what arrives": PLANTS["a duplicate is counted"].planted,
    "ours": nullcontext,
}


def nothing(cluster):
    pass


def four_slowed(cluster):
    for machine in cluster.world.random.sample(list(cluster.machines.values()), 4):
        machine.slow_until = START + TROUBLE


def one_stalls(cluster):
    """For a second, from some time in the job."""
    world = cluster.world
    worker = world.nodes[world.random.choice(list(cluster.machines))]
    world.after(START + world.random.uniform(0.05, 1), None, worker.pause, 1.0)


def play(seed, harm):
    """Seconds to ready and to exact, and the cost. None if a chunk was counted twice."""
    machines, table = Setting(workers=40).machines(), table_of([64_000_000] * 512)
    packs = spread(layer_of(table, 0, 1, 100_000), {m.name: m.kind.cpu for m in machines})
    query = Query(needs=40, rereads=False)
    load = Counting(table, Synopsis(table.summaries, None, packs), {"q": query})
    with load.installed():
        cluster = Cluster(World(seed), load, machines)
        history = cluster.submit(Request("q"), after=START)
        harm(cluster)
        try:
            cluster.settle(60)
        except Violation:
            return None
    ready = [snapshot for snapshot in history.snapshots.values() if snapshot.answer.ready]
    return ready[0].elapsed, ready[-1].elapsed, ready[-1].cost


if __name__ == "__main__":
    for harm in (nothing, four_slowed, one_stalls):
        for name, design in DESIGNS.items():
            with design():
                runs = [run for seed in range(SEEDS) if (run := play(seed, harm))]
            line = f"{harm.__name__}, {name}: {SEEDS - len(runs)} of {SEEDS} wrong"
            if runs:
                (ready, exact, cost), (readiest, exactest, _) = np.percentile(
                    runs, (50, 95), axis=0
                )
                line += f"; ready {ready:.2f} / {readiest:.2f} s"
                line += f", exact {exact:.2f} / {exactest:.2f} s, cost {cost:.4f}"
            print(line, flush=True)
