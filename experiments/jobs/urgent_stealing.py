"""How soon a job that needs every chunk is ready, beside the sweeps of jobs that are ready already.

python -m experiments.jobs.urgent_stealing

It is simulated: 20 workers of the four classes and 400 chunks. Each figure is a mean of five seeds.
"""

import random
from statistics import mean

from msgspec.structs import replace

from foresum.model.job import Request
from foresum.model.synopses.synopsis import Synopsis
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Counting, Query
from simulation.meter import Lenient
from simulation.scale import Setting
from simulation.world import World

QUERIES = {"broad": Query(share=0.0), "census": Query(cpu=0.05, share=0.0, needs=None)}


class Pool(Cluster):
    checker_kind = Lenient


def play(seed: int, copies: int, others: int, has_straggler: bool) -> tuple[float, float]:
    """The seconds until it is ready, and until all jobs are exact."""
    chance, machines = random.Random(seed), Setting(workers=20).machines()
    names, speeds = [m.name for m in machines], [m.kind.cpu for m in machines]

    def holders() -> tuple[str, ...]:
        return tuple(dict.fromkeys(chance.choices(names, speeds, k=4 * copies)))[:copies]

    table = table_of([int(64e6 * chance.uniform(0.7, 1.3)) for _ in range(400)], holders)
    packs = [replace(pack, holders=("w0", "w1")) for pack in layer_of(table, 0, 2, 10_000)]
    load = Counting(table, Synopsis(table.summaries, None, packs), QUERIES)
    with load.installed():
        cluster = Pool(World(seed), load, machines, 1, 2)
        jobs = [cluster.submit(Request("broad"), f"user{n}", 0.1) for n in range(others)]
        jobs.append(cluster.submit(Request("census"), "bob", 1.0))
        if has_straggler:
            cluster.world.after(1.0, None, setattr, chance.choice(machines), "slow_until", 60.0)
        cluster.settle(600)
    ends = [job.snapshots[job.progress.version].elapsed for job in jobs]
    return ends[-1], max(ends)


if __name__ == "__main__":
    print("| Copies | Other jobs | A straggler | Ready | All exact |")
    for copies in (0, 2):
        for others, has_straggler in ((0, False), (20, False), (0, True), (20, True)):
            runs = [play(seed, copies, others, has_straggler) for seed in range(5)]
            times = " | ".join(f"{mean(each):.2f}" for each in zip(*runs, strict=True))
            print(f"| {copies or 'shared'} | {others} | {has_straggler} | {times} |", flush=True)
