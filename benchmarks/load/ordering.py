"""Replays the reads of shards in a large run's records, on a simulated pool.

python -m benchmarks.load.ordering RECORDS.jobs --error 3 --unevenness 2

The records are those of `scale/drive.py` on 100 machines. Each job needs as many seconds of the
pool as it did to be ready there, and the real planners and workers schedule it. The ideal is one
machine as fast as the whole pool, which serves the job that has least left.
"""

import json
import random
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from foresum.model.costs import SHARD_ROW_CPU
from foresum.model.job import Request
from foresum.model.synopses.synopsis import Synopsis
from foresum.worker.work import Result
from simulation.cluster import Cluster, table_of
from simulation.counting import Query
from simulation.meter import Lenient, Priced
from simulation.patching import patched
from simulation.prices import Prices
from simulation.scale import Setting, placed_shards
from simulation.workers import Runner
from simulation.world import World

CHUNKS, CALL_CPU, TABLE_CPU, START = 2000, 0.004, 300.0, 2.0
WARM_JOBS = 12


class LenientCluster(Cluster):
    checker_kind = Lenient


def ideal(arrivals: list[float], sizes: list[float]) -> list[float]:
    left, delays, now = dict[int, float](), [0.0] * len(sizes), 0.0
    for job, at in [*enumerate(arrivals), (-1, np.inf)]:
        while left and now < at:
            first = min(left, key=left.__getitem__)
            served = min(left[first], at - now)
            now, left[first] = now + served, left[first] - served
            if not left[first]:
                delays[first] = now - arrivals[first]
                del left[first]
        now, left[job] = at, sizes[job]
    return delays


@click.command()
@click.argument("records", type=click.Path(exists=True, path_type=Path))
@click.option("--error", default=3.0, help="The usual factor by which predictions are wrong.")
@click.option("--unevenness", default=2.0, help="The fastest real CPU over the slowest.")
@click.option("--workers", default=100)
@click.option("--seed", default=1)
def main(records: Path, error: float, unevenness: float, workers: int, seed: int) -> None:
    chance, machines = random.Random(seed), Setting(workers).machines()
    jobs = [j for j in map(json.loads, records.open()) if j.get("chunks", {}).get("layout")]
    jobs.sort(key=lambda job: job["at"] + job["submit"])
    speeds = {m.name: m.kind.cpu for m in machines}
    price = sum(m.kind.price for m in Setting(100).machines())
    real = {name: unevenness ** chance.uniform(-0.5, 0.5) for name in speeds}
    rate = sum(speeds[name] * real[name] for name in speeds)
    sizes = [job["cost_at_ready"] * 3600 / price for job in jobs]
    guesses = (size * rate * error ** chance.gauss(0, 1) / TABLE_CPU for size in sizes)
    counts = (min(max(1, round(share * CHUNKS)), CHUNKS) for share in guesses)
    queries = {str(n): Query(needs=None, pruned=CHUNKS - own) for n, own in enumerate(counts)}
    count = 1 << (5 * workers).bit_length()
    shards = placed_shards(table := table_of([10**10] * CHUNKS), count, speeds)
    span = replace(shards.spans[0], rows=int(TABLE_CPU / SHARD_ROW_CPU), size=0)
    load = Priced(table, Synopsis(table.summaries, shards=replace(shards, spans=(span,))), queries)
    load.prices = Prices(*[0.0] * len(Prices._fields))

    def perform(runner, step):
        shares = (sizes[int(w.job.spec.plan.filter)] * len(w.task.shards) for w in step.works)
        cpu = sum(CALL_CPU + share * rate / count for share in shares)
        cpu *= chance.uniform(0.85, 1.15) / real[runner._node.name]
        return cpu, Result(cpu, 0, [runner._product(work, step) for work in step.works])

    with load.installed(), patched(Runner, _perform=perform):
        cluster = LenientCluster(World(seed), load, machines, 1, 3)
        arrivals = [job["at"] + job["submit"] for job in jobs]
        middling = [f"{n}" for n, size in enumerate(sizes) if 0.15 < size < 0.5]
        for turn in range(WARM_JOBS):
            cluster.submit(Request(chance.choice(middling)), "warm", START + turn)
        cluster.settle(1000)
        ran = [cluster.submit(Request(f"{n}"), f"{n}", at) for n, at in enumerate(arrivals)]
        cluster.settle(1000)
    ends = [history.snapshots[max(history.snapshots)] for history in ran]
    delays, best = np.array([end.elapsed for end in ends]), np.array(ideal(arrivals, sizes))
    ratios = (delays / best)[np.array(sizes) > 0.2]
    for name, values in ("ideal", best), ("simulated", delays), ("ratio, over 0.2 s", ratios):
        print(f"{name}: p50, p80, p95 and most", np.percentile(values, [50, 80, 95, 100]).round(2))
    spent = sum(end.cost for end in ends) * 3600 / sum(m.kind.price for m in machines)
    print(f"cost over the work: {spent / sum(sizes):.2f}")


if __name__ == "__main__":
    main()
