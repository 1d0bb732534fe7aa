"""A burst of jobs on a simulated pool, with each rule for crowds turned off by itself.

    python -m experiments.jobs.busy_rules [JOBS [SEEDS [RULE ...]]]

Most jobs need only a rollup. To be ready, the others need a sample, a part of the table or all of
it. A few analysts ask far more than the rest.
"""

import random
import sys
from contextlib import ExitStack
from math import inf
from multiprocessing import Pool
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from foresum.model.job import Request
from foresum.model.machine import STANDARD_POOL
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.tuning import PlannerTuning, Tuning, WorkerTuning
from foresum.scheduler import placement, tasks
from foresum.synopses.samples.holders import spread
from foresum.worker.kinds.rollups import RollupKind
from foresum.worker.queueing import timeshare
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Counting, Query
from simulation.meter import Lenient
from simulation.workers import Machine
from simulation.world import World

CHUNKS, ANALYSTS = 120, 600
KINDS = {
    "rollup": (57, Query(is_rolled=True)),
    "sample": (13, Query(depth=1)),
    "part": (20, Query(depth=2, needs=12, rereads=False)),
    "all": (10, Query(depth=1, needs=None)),
}


def blind_to_users(items, cost, machines, wait, *rest, **options):
    users = {name: machine.users for name, machine in machines.items()}
    try:
        for machine in machines.values():
            machine.users = 0
        return placement.assign(items, cost, machines, wait, *rest, **options)
    finally:
        for name, machine in machines.items():
            machine.users = users[name]


WITHOUT = {
    "nothing": lambda: ExitStack(),
    "swept in a crowd": lambda: ExitStack(),
    "shared slice first": lambda: patch.object(timeshare, "SEVERAL_USERS", inf),
    "fewer reads": lambda: patch.object(tasks, "assign", blind_to_users),
    "closing work first": lambda: patch.object(RollupKind, "is_closing", False),
    "floods behind": lambda: ExitStack(),
}
TUNINGS = {
    "swept in a crowd": Tuning(PlannerTuning(crowd_users=10**6)),
    "floods behind": Tuning(worker=WorkerTuning(few_things=10**6)),
}


class LenientCluster(Cluster):
    checker_kind, shrink = Lenient, 1


def burst(rule, count, seed):
    chance = random.Random(seed)
    machines = [Machine(f"{kind.name}{n}", kind) for kind in STANDARD_POOL for n in range(3)]
    table = table_of([64_000_000] * CHUNKS)
    packs = [p for at, n in enumerate((1, 6, 16)) for p in layer_of(table, at, n, 300_000)]
    packs = spread(packs, {machine.name: machine.kind.cpu for machine in machines})
    kinds = chance.choices(list(KINDS), [weight for weight, _ in KINDS.values()], k=count)
    users = chance.choices(
        range(ANALYSTS), [rank**-0.9 for rank in range(1, ANALYSTS + 1)], k=count
    )
    queries = {f"{kind} {n}": KINDS[kind][1] for n, kind in enumerate(kinds)}
    load = Counting(table, Synopsis(table.summaries, None, packs), queries)
    rollup = [replace(p, id=f"r{p.id}", part="rollup") for p in layer_of(table, 0, 6, 200_000)]
    load.rollup = spread(rollup, {machine.name: machine.kind.cpu for machine in machines})
    with load.installed(), WITHOUT[rule]():
        cluster = LenientCluster(World(seed, TUNINGS.get(rule)), load, machines, 1, 2)
        for sql, user in zip(queries, users, strict=True):
            request = Request(sql)
            cluster.submit(request, f"user{user}", chance.uniform(0.1, 2.1))
        cluster.settle(600)
    ready, ends, cost = {kind: [] for kind in KINDS}, [], 0.0
    for job in cluster.checker.jobs.values():
        first, last = (job.snapshots[v] for v in (job.progress.first_ready, job.progress.version))
        ready[job.job.request.sql.split()[0]].append(first.elapsed)
        ends.append(last.elapsed)
        cost += last.cost
    everyone = [seconds for own in ready.values() for seconds in own]
    return [*(np.percentile(own, 95) for own in (*ready.values(), everyone)), max(ends), cost]


def main(count=300, seeds=3, *rules):
    print(f"{'without':22}p95 to ready: {', '.join(KINDS)}, every job; last exact; cost")
    with Pool(3) as pool:
        for rule in rules or WITHOUT:
            runs = np.array(pool.starmap(burst, [(rule, int(count), s) for s in range(int(seeds))]))
            ranges = zip(np.median(runs, axis=0), runs.min(axis=0), runs.max(axis=0), strict=True)
            print(
                f"{rule:22}" + "  ".join("{:.3g} ({:.3g} to {:.3g})".format(*r) for r in ranges),
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
