"""A large pool under the benchmark's traffic, to see what its planners spend."""

import asyncio
import gc
import random
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import accumulate, cycle, repeat
from statistics import fmean

import numpy as np

from foresum.bench.adlog import DAYS
from foresum.bench.traffic import RECENT_SHARE, SPAN_SHARE, Traffic
from foresum.model.costs import FETCH_BYTE_SECONDS
from foresum.model.job import Request
from foresum.model.machine import STANDARD_POOL
from foresum.model.messages.tasks import Gather, Reduce
from foresum.model.synopses.placement import Site, place_shards, shard_copies
from foresum.model.synopses.shards import Facts, Sharding, Shards, Span, tabulate
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.synopses.samples.holders import spread
from foresum.worker.work import Inputs, Work
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Query
from simulation.meter import Lenient, MeteredPlanner, Priced
from simulation.patching import patched
from simulation.prices import Prices
from simulation.workers import ROW_BYTES, Machine, Transfers
from simulation.world import World

KINDS = {
    "broad": Query(depth=1, needs=0),
    "concentrated": Query(depth=4, needs=100, rows=1, groups=1, rereads=False),
    "sparse": Query(depth=5, needs=2000, rows=1, groups=1, rereads=False),
    "narrow": Query(depth=4, needs=0, rows=1, groups=1, rereads=False, waves=2),
    "census": Query(needs=None, rows=20, groups=10_000),
    "wide": Query(cpu=0.17, share=0.3, needs=None, rows=500_000, groups=10_000_000),
}
"""The chunks that each needs are for a table of `FULL_SIZE`."""
FULL_SIZE = 20_000
LAYER_PACKS = (1, 1, 4, 16, 64, 256)
PACK_ROWS, ROW_SIZE = 300_000, 43
MEETING, WARM_UP = 3.0, 7.0
"""The pool has joined by the first, and is idle until the second."""
PROGRESS_EVERY = 10


@dataclass(frozen=True)
class Setting:
    workers: int = 3000
    chunks: int = FULL_SIZE
    chunk_mb: int = 2000
    copies: int = 0
    """On workers' own disks. At 0, storage is shared."""
    coordinators: int = 3
    planners: int = 2
    """On each coordinator."""
    jobs: int = 60
    rate: float = 1.0
    """Jobs a second. At 0, all come at once."""
    wide_share: float = 0.0
    only: str | None = None
    """A kind that every job is of, and then over the whole table."""
    shards: int = 0
    """A power of two. With any, every job is counted from them."""
    peers: bool = True
    """Whether workers fetch from each other over simulated links. Otherwise a fetch only takes
    time: a shuffle's links and bytes take 23 GB of memory at 1,000 workers."""
    lost_share: float = 0.0
    """Of the workers, that are drawn at random and lost with a coordinator once half of the jobs
    have come. Nothing is repaired."""
    seed: int = 0
    """Of that draw."""

    def machines(self) -> list[Machine]:
        shares = STANDARD_POOL.items()
        kinds = [kind for kind, share in shares for _ in range(round(share * self.workers))]
        return [Machine(f"w{number}", kind) for number, kind in enumerate(kinds)]

    def workload(self, prices: Prices) -> tuple[Priced, list[tuple[float, str, str]]]:
        """Also each job's time, user and SQL, which begins with its kind."""
        chance, speeds = random.Random(0), {m.name: m.kind.cpu for m in self.machines()}
        names, weights = list(speeds), list(accumulate(speeds.values()))

        def holders() -> tuple[str, ...]:
            drawn = dict.fromkeys(chance.choices(names, cum_weights=weights, k=4 * self.copies))
            return tuple(drawn)[: self.copies]

        sizes = [int(self.chunk_mb * 1e6 * chance.uniform(0.7, 1.3)) for _ in range(self.chunks)]
        table = table_of(sizes, holders)
        packs = [p for at, n in enumerate(LAYER_PACKS) for p in layer_of(table, at, n, PACK_ROWS)]
        traffic = Traffic(self.jobs, self.rate or None, burst=1, wide_share=self.wide_share)
        queries, jobs = {}, []
        for number, arrival in enumerate(traffic.arrivals()):
            is_recent = chance.random() < RECENT_SHARE + SPAN_SHARE
            days = chance.choice((1, 3, 7, 7, 14)) if is_recent else DAYS
            kind, days = (self.only, DAYS) if self.only else (arrival.kind, days)
            pruned, sql = self.chunks * (DAYS - days) // DAYS, f"{kind} {number}"
            query = KINDS[kind]
            needs = query.needs and -(-query.needs * self.chunks // FULL_SIZE)
            queries[sql] = replace(query, pruned=pruned, needs=needs)
            jobs.append((arrival.at, arrival.user, sql))
        copies = shard_copies(self.copies)
        shards = placed_shards(table, self.shards, speeds, copies) if self.shards else None
        synopsis = Synopsis(table.summaries, None, spread(packs, speeds), shards=shards)
        load = Priced(table, synopsis, queries)
        load.prices = prices
        return load, jobs


def placed_shards(table: Table, count: int, speeds: dict[str, float], copies: int = 2) -> Shards:
    """Three copies lie in ten zones."""
    size = int(table.sizes.sum())
    span = Span("s", table.everything, (), rows=size // ROW_SIZE, size=size // 3)
    zones = cycle(map(str, range(10))) if copies > 2 else repeat("")
    pool = {name: Site(name, weight=own, zone=next(zones)) for name, own in speeds.items()}
    holders = place_shards(count, pool, 0, copies=copies)
    sharding = Sharding("g", None, count.bit_length() - 1)
    return Shards(sharding, (span,), tuple(holders), tabulate([Facts()] * count))


class MeteredCluster(Cluster):
    planner_kind, checker_kind, shrink = MeteredPlanner, Lenient, 1


def run_at_scale(setting: Setting, prices: Prices, seconds: float) -> Iterator[str]:
    """Play it until all jobs end, or for so long. Yields the lines of a report."""
    (load, jobs), world = setting.workload(prices), World(0)
    world.delay = 0.0003
    gc.disable()  # else one planner would pay for looking through the whole simulated cluster
    with load.installed(), patched(Transfers, **({} if setting.peers else {"prepare": _wait})):
        cluster = MeteredCluster(
            world, load, setting.machines(), setting.coordinators, setting.planners
        )
        for at, user, sql in jobs:
            cluster.submit(Request(sql), user, WARM_UP + at)
        planners = [world.nodes[name] for name in cluster.planners]
        if count := round(setting.lost_share * setting.workers):
            at = WARM_UP + jobs[len(jobs) // 2][0] + 0.5
            lost = random.Random(setting.seed).sample(sorted(cluster.machines), count)
            for name in *lost, "c0":
                world.after(at - world.now, None, world.nodes[name].kill)
            holders = load.synopsis.shards.holders if load.synopsis and load.synopsis.shards else ()
            yield f"{sum(map(set(lost).issuperset, holders))} shards will lose every copy"
        world.run(MEETING)
        yield f"meeting the pool took a planner {sum(_upkeep(planners)):.2f} s"
        world.run(WARM_UP)
        beats, timers = (cpu / (WARM_UP - MEETING) for cpu in _upkeep(planners))
        yield f"the idle pool takes {beats + timers:.1%} of a planner's core"
        while cluster.unfinished() and world.now < seconds:
            world.run(int(world.now) + 1)
            if world.now % PROGRESS_EVERY == 0:
                yield _progress(cluster)
    gc.enable()
    yield f"{world.now:.0f} s simulated, {len(cluster.unfinished())} of {len(jobs)} jobs unfinished"
    ends = (job.progress for job in cluster.checker.jobs.values() if job.progress)
    yield f"failures: {[end.message for end in ends if end.state == 'failed'] or 'none'}"
    yield from _costs(planners, len(jobs), world.now, timers)
    taken = sum(cluster.network.host(name).received for name in cluster.coordinators)
    yield f"into coordinators, with heartbeats: {taken / len(jobs) / 1e6:.1f} MB for each job"
    yield from _delays(cluster)
    yield f"changes of owner: {world.seen['a job changed owner']}"


async def _wait(_: Transfers, work: Work) -> Inputs:
    if isinstance(task := work.task, Gather | Reduce):
        rows = sum(run.rows for run in task.held) * min(task.span / work.job.spec.partitions, 1)
        await asyncio.sleep(rows * ROW_BYTES * FETCH_BYTE_SECONDS)
    return Inputs({}, [])


def _upkeep(planners: list[MeteredPlanner]) -> list[float]:
    """Takes from the meters a planner's mean seconds on heartbeats, and on all else."""
    return [fmean(p.spent.pop(what) for p in planners) for what in ("heartbeats", "the rest")]


def _progress(cluster: Cluster) -> str:
    now, planners = int(cluster.world.now), [cluster.world.nodes[n] for n in cluster.planners]
    busy = [sum(p.by_second[now - 1 - s] for s in range(PROGRESS_EVERY)) for p in planners]
    states = Counter(job.progress.state for job in cluster.checker.jobs.values() if job.progress)
    return f"at {now} s: {dict(states)}, busiest planner {max(busy) / PROGRESS_EVERY:.0%}"


def _costs(
    planners: list[MeteredPlanner], jobs: int, seconds: float, timers: float
) -> Iterator[str]:
    """`timers` is the share of a core that looking for silent workers took in the idle pool."""
    busy = np.array([[p.by_second[s] for s in range(int(seconds))] for p in planners])
    span = min(10, int(seconds))
    worst = max(np.convolve(row, np.ones(span) / span, "valid").max() for row in busy)
    yield (
        f"share of a core: mean {busy.mean():.0%}, busiest planner {busy.mean(axis=1).max():.0%}, "
        f"its worst {span} s {worst:.0%}"
    )
    spent = {what: sum(p.spent[what] for p in planners) for what in planners[0].spent}
    beats = timers + spent.pop("heartbeats") / len(planners) / (seconds - WARM_UP)
    each = ", ".join(f"{what} {1000 * cost / jobs:.0f} ms" for what, cost in spent.items())
    yield f"heartbeats take {beats:.1%} of a core; each job takes: {each}"
    steps = 1000 * np.array([step for planner in planners for step in planner.steps])
    yield f"longest step: {steps.max():.1f} ms; over 10 ms: {sum(steps > 10)} of {len(steps):,}"
    messages = sum((planner.messages for planner in planners), Counter[str]())
    del messages["Attach"]
    yield f"{messages.total() / jobs:,.0f} messages for each job: " + ", ".join(
        f"{kind} {count / jobs:,.0f}" for kind, count in messages.most_common()
    )


def _delays(cluster: Cluster) -> Iterator[str]:
    delays: dict[tuple[str, str], list[float]] = defaultdict(list)
    for history in cluster.checker.jobs.values():
        kind, snapshots = history.job.request.sql.split()[0], list(history.snapshots.values())
        if ready := [snapshot for snapshot in snapshots if snapshot.answer.ready]:
            delays[kind, "ready"].append(ready[0].elapsed)
        if snapshots and snapshots[-1].exact:
            delays[kind, "exact"].append(snapshots[-1].elapsed)
    for (kind, grade), seconds in sorted(delays.items()):
        p50, p95 = np.percentile(seconds, [50, 95])
        yield f"{kind} {grade}: {len(seconds)} jobs, p50 {p50:.2f} s, p95 {p95:.2f} s"
