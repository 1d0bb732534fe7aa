"""Replays a crowd that was measured on 496 machines, on a simulated pool of any size.

    python -m benchmarks.load.ordering --workers 256 --crowd crowd1

Each job needs as many seconds of the pool as it did there, and the real planners, relays and
workers schedule it. A worker's messages take its core from its tasks, hosts differ in speed, and
predictions are wrong: they miss most of a call's fixed cost, which also blurs a trial. There
are no disks, shuffles, waves or shared bytes, and submits cost nothing. The limit is one machine as
fast as the whole pool, which serves the cheapest job first.
"""

import csv
import gc
import random
import re
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np
from msgspec import toml
from msgspec.structs import replace

from foresum.model import costs
from foresum.model.job import Request
from foresum.model.messages.tasks import RollupRead, ShardRead
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.tuning import Tuning
from foresum.planner.shards import cells
from foresum.planner.stage import RunningStage
from foresum.synopses.samples.holders import spread
from foresum.synopses.shards import access
from foresum.worker.queueing.timeshare import Timeshare
from foresum.worker.work import Result
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Query
from simulation.meter import Lenient, Priced
from simulation.network import End, Process
from simulation.patching import patched
from simulation.prices import Prices
from simulation.scale import Setting, placed_shards
from simulation.workers import Runner
from simulation.world import World, this_node

RECORDS = Path(__file__).parents[2] / "journal/measurements/the-full-run/jobs.csv"
POOL_PRICE, BILLED = 1040 / 3600, 1.55
"""Of a second of that pool, and how many times its limit each job was billed."""
CPU_SHARE, CHUNKS, ROLLUPS, START = 0.68, 200, 6, 3.0
"""A read of shards needs about this share of its time for CPU, and all of it for bytes."""
CALM_JOBS, CALM_ROLLUPS = 16, 60
WAIT = re.compile(r"wait until ready[^=]*= ([^;]*); longest on (\w+)")
HOST_SHARE, PACKET_CPU, MESSAGE_CPU, SLICE_CPU = 0.7, 0.0005, 0.0003, 0.002
"""What the host leaves of a core, and what the worker's own process takes of that."""
CALL_CPU, SHARD_CPU, COLD_CPU, COLD_SHARE = 0.002, 0.0007, 0.015, 0.1
"""For a read, for each of its shards, and for the share of reads that meet a cold executor."""
EVERY_HOLDER, ROLLUP_ERROR = 0.022, 2.5
"""Those come to so many seconds of the pool. Rollups cost so many times their prediction."""


@dataclass
class Job:
    path: str
    at: float
    size: float
    """In seconds of the pool."""
    later: float = 0.0
    """What is left for the exact answer. That is played as a job which is ready from the start."""
    cpu: float = 1.0
    guess: float = 1.0
    """Its true size over its predicted size."""


def read_jobs(crowd: str, share: float, error: float, chance: random.Random) -> list[Job]:
    jobs = []
    for row in csv.DictReader(RECORDS.open()):
        if row["load"] == crowd and chance.random() < share:
            ready, exact = (float(row[c]) / POOL_PRICE / BILLED for c in ("cost_at_ready", "cost"))
            is_whole = row["path"] == "shards" and ready > EVERY_HOLDER / 2  # or a wave did
            path = "shards" if is_whole else "rollups"
            at = sum(float(row[part]) for part in ("arrival", "submit", "compile"))
            cpu, guess = CPU_SHARE * 1.6 ** chance.gauss(0, 1), error ** chance.gauss(0, 1)
            jobs.append(Job(path, at, ready, exact - ready, cpu, guess))
    return jobs


class LenientCluster(Cluster):
    checker_kind = Lenient


class Crowd(Priced):
    """Jobs are named by their places in `jobs`."""

    def __init__(self, machines, unevenness: float, copies: int, chance: random.Random) -> None:
        speeds = {m.name: m.kind.cpu for m in machines}
        self.cores, self.rate = sum(speeds.values()), 1e6 * sum(m.kind.read_mb_s for m in machines)
        self.hosts = {name: unevenness ** chance.uniform(-0.5, 0.5) for name in speeds}
        self.count, self.jobs, self.chance = 1 << (6 * len(machines)).bit_length(), [], chance
        table = table_of([10**12] * CHUNKS)
        shards = placed_shards(table, self.count, speeds, copies)
        super().__init__(table, Synopsis(table.summaries, shards=shards), {})
        self.prices = Prices(*[0.0] * len(Prices._fields))
        packs = layer_of(table, 0, max(1, len(machines) // 20), 400_000)
        packs = [
            replace(pack, id=f"{n}-{pack.id}", part=f"rollup-{n}", spans=(pack.chunks,))
            for n in range(ROLLUPS)
            for pack in packs
        ]
        self.packs = spread(packs, speeds)
        self.taken, self.sent = Counter(), Counter()
        """By node, the CPU that its messages have taken; and by kind, how many were sent."""
        self.first = 0
        """The jobs before this one only taught the pool."""
        self.given = []
        """The time, worker, job and seconds of each stint of a slice."""

    def add(self, job: Job) -> Request:
        self.jobs.append(job)
        self.queries[name := str(len(self.jobs) - 1)] = Query(
            needs=None, is_rolled=job.path == "rollups"
        )
        return Request(name)

    def job(self, plan) -> Job:
        return self.jobs[int(plan.filter)]

    def needs(self, job: Job) -> tuple[float, float]:
        """The CPU and the bytes of all of it, but for the fixed costs of reading shards."""
        fixed = 0.0 if job.path == "rollups" else EVERY_HOLDER
        share = max(job.size - fixed, job.size / 10) / max(1.0, job.cpu)
        return share * job.cpu * self.cores, share * self.rate

    def effort(self, plan, *_):
        cpu, size = (
            need / self.job(plan).guess / self.count for need in self.needs(self.job(plan))
        )
        return cpu / costs.SHARD_ROW_CPU / 2, size, cpu

    def _prepare(self, usual, engine, source, plan, *rest):
        synopsis = self.synopsis
        if self.job(plan).path == "rollups":
            part = f"rollup-{int(ROLLUPS ** self.chance.random()) - 1}"
            own = [pack for pack in self.packs if pack.part == part]
            cpu = self.needs(self.job(plan))[0] / ROLLUP_ERROR
            rows = 1 + int(cpu / costs.ROLLUP_ROW_CPU / len(own))
            self.rollup, self.synopsis = [replace(pack, rows=rows) for pack in own], None
        try:
            return super()._prepare(usual, engine, source, plan, *rest)
        finally:
            self.synopsis = synopsis

    def perform(self, runner, step):
        cpu, size = 0.002, 0.0
        for work in step.works:
            whole = self.needs(self.job(work.job.spec.plan))
            if isinstance(task := work.task, ShardRead):
                share = len(task.shards) / self.count
                cpu += CALL_CPU * 1.4 ** self.chance.gauss(0, 1) + SHARD_CPU * len(task.shards)
                cpu += COLD_CPU * (self.chance.random() < COLD_SHARE)
            elif isinstance(task, RollupRead):
                share = ROLLUPS * len(task.packs) / len(self.packs)
            else:
                share = 0.0
            cpu, size = cpu + costs.ITEM_CPU + share * whole[0], size + share * whole[1]
        cpu *= self.chance.uniform(0.85, 1.15) / self.hosts[name := runner._node.name]
        step.taken, self.taken[name] = self.taken[name], self.taken[name] + SLICE_CPU
        products = [runner._product(work, step) for work in step.works]
        return cpu / HOST_SHARE, Result(cpu, int(size), products)


def contending(load: Crowd):
    """Stand-ins by which a slice ends later for all that its worker's own process does."""
    post, finish, steer, meter = End.post, Runner._finish, Runner.steer, Timeshare._meter

    def posting(end, data):
        load.taken.update({end.node.name: PACKET_CPU, end.far.node.name: PACKET_CPU})
        load.sent["writes"] += 1
        post(end, data)

    def sending(node, message):
        load.taken[node.name] += MESSAGE_CPU
        load.sent[type(message).__name__] += 1

    def hearing(node, _):
        load.taken[node.name] += MESSAGE_CPU

    def finishing(runner, ended, stint):
        owed = (taken := load.taken[runner._node.name]) - ended.taken
        if owed > 1e-6 and runner._computing.get(ended) is stint:
            ended.taken = taken
            runner._compute(
                ended, min(owed / HOST_SHARE / load.hosts[runner._node.name], 10.0), stint[1]
            )
        else:
            finish(runner, ended, stint)

    def steering(runner, order):
        order.slice.taken = load.taken[runner._node.name]
        steer(runner, order)

    def perform(runner, step):
        return load.perform(runner, step)

    def metering(share, each, seconds):
        node = this_node()
        for work in each.works if seconds else ():
            job = int(work.job.spec.plan.filter)
            load.given.append((node.world.now, node.name, job, seconds * each.share_of(work)))
        meter(share, each, seconds)

    yield patched(Timeshare, _meter=metering)
    yield patched(End, post=posting)
    yield patched(Process, sent=sending, heard=hearing)
    yield patched(Runner, _finish=finishing, steer=steering, _perform=perform)
    yield patched(cells, LEAST_STANDING=256)  # so that a small pool can stand for a large one
    yield patched(access, effort_of=load.effort)
    yield patched(RunningStage, step=_demoting(RunningStage.step, load))


def _demoting(step, load):
    def demoting(stage, now):
        if stage.dispatcher.is_urgent and load.job(stage.plan).path == "exact":
            stage.dispatcher.demote(stage.shards.need(now))
        return step(stage, now)

    return demoting


def play(cluster, load: Crowd, jobs: list[Job], to_exact: bool):
    """Gives each job's seconds to ready, and those until all were exact."""
    began, world = cluster.world.now, cluster.world
    ran = [cluster.submit(load.add(job), f"{len(load.jobs)}", job.at) for job in jobs]
    waiting = dict(enumerate(ran))
    while waiting or (to_exact and cluster.unfinished()):
        world.run(world.now + 0.1)
        for n in [
            n for n, each in waiting.items() if any(s.exact for s in each.snapshots.values())
        ]:
            if (job := jobs[n]).later > job.size / 5:
                rest = Job("exact", 0.0, job.later, 0.0, job.cpu, job.guess)
                cluster.submit(load.add(rest), waiting[n].job.user)
            del waiting[n]
    ends = (history.snapshots[max(history.snapshots)].elapsed for history in ran)
    return np.array([job.at for job in jobs]) + list(ends), world.now - began


def print_waits(cluster, jobs: list[Job], delays) -> None:
    """Mean seconds on the critical paths, and the classes that held those up longest."""
    planners = [cluster.world.nodes[name].planner for name in cluster.planners]
    ids = list(cluster.checker.jobs)[cluster.load.first :]
    low, high = np.percentile(delays, [88, 97])
    groups = {
        "rollups": [n for n, job in enumerate(jobs) if job.path == "rollups"],
        "near p95": [n for n, delay in enumerate(delays) if low <= delay <= high],
    }
    for title, own in groups.items():
        waits, holders = Counter(), Counter()
        for n in own:
            for planner in (each for each in planners if ids[n] in each._ended):
                for event in planner.story(ids[n]).events:
                    if found := WAIT.match(event.text):
                        parts = (part.rsplit(" ", 1) for part in found[1].split(", "))
                        waits.update({name: float(s) / len(own) for name, s in parts})
                        holders[cluster.machines[found[2]].kind.name] += 1
        print(f"{title}:", *(f"{name} {s:.2f}" for name, s in waits.most_common(5)), dict(holders))


def print_shares(cluster, load: Crowd, began: float, delays) -> None:
    """What each class of worker did until p95: the least, mean and most seconds."""
    p95, first = np.percentile(delays, 95), load.first
    seconds = defaultdict(Counter)
    for when, worker, job, given in load.given:
        if began < when <= began + p95:
            is_exact = load.jobs[job].path == "exact"
            use = "exact" if is_exact else "ready" if delays[job - first] <= p95 else "later"
            seconds[use][worker] += given
    relays = cluster.world.nodes[cluster.planners[0]].planner.pool.cells
    classes = defaultdict(list)
    for name, machine in cluster.machines.items():
        classes[machine.kind.name + " relays" * (name in relays)].append(name)
    for kind, names in classes.items():
        spans = {use: [own[name] for name in names] for use, own in sorted(seconds.items())}
        cells = (f"{use} {min(s):.1f} {np.mean(s):.1f} {max(s):.1f}" for use, s in spans.items())
        print(f"{len(names)} {kind}:", "; ".join(cells))


@click.command()
@click.option("--crowd", default="crowd1", type=click.Choice(["crowd1", "crowd2", "crowd3"]))
@click.option("--after", type=click.Choice(["crowd1", "crowd2", "crowd3"]), help="Play this first.")
@click.option("--share", default=1.0, help="Of the crowd's jobs, that are played.")
@click.option("--only", type=click.Choice(["shards", "rollups"]), help="Play just these jobs.")
@click.option("--error", default=2.0, help="The usual factor by which predictions are wrong.")
@click.option("--unevenness", default=2.0, help="The fastest real CPU over the slowest.")
@click.option("--sick", default=0, help="So many hosts are three times slower during the crowd.")
@click.option("--workers", default=128)
@click.option("--copies", default=3, help="Of each shard.")
@click.option("--planners", default=4, help="Of each of three coordinators.")
@click.option("--to-exact", is_flag=True, help="Go on until every job is exact.")
@click.option("--tuning", default="", help="Settings in TOML, such as planner.move_patience=9.")
@click.option("--seed", default=1)
def main(
    crowd,
    after,
    share,
    only,
    error,
    unevenness,
    sick,
    workers,
    copies,
    planners,
    to_exact,
    tuning,
    seed,
) -> None:
    chance, machines = random.Random(seed), Setting(workers).machines()
    load, jobs = Crowd(machines, unevenness, copies, chance), read_jobs(crowd, share, error, chance)
    jobs = [job for job in jobs if only in (None, job.path)]
    gc.disable()
    with ExitStack() as stack:
        for each in load.installed(), *contending(load):
            stack.enter_context(each)
        cluster = LenientCluster(
            World(seed, toml.decode(tuning, type=Tuning)), load, machines, 3, planners
        )
        cluster.world.run(START)
        calm = [Job("shards", 0.25 * n, 0.07) for n in range(CALM_JOBS)]
        play(cluster, load, [Job("rollups", 0.02 * n, 0.003) for n in range(CALM_ROLLUPS)], True)
        lone, _ = play(cluster, load, calm, True)
        for name in chance.sample(sorted(load.hosts), sick):
            load.hosts[name] /= 3
        if after:
            play(cluster, load, read_jobs(after, share, error, chance), True)
            cluster.world.run(cluster.world.now + START)
        load.sent.clear()
        load.first = len(load.jobs)
        before, began = load.taken.copy(), cluster.world.now
        delays, seconds = play(cluster, load, jobs, to_exact)
    is_rolled = np.array([job.path == "rollups" for job in jobs])
    limit = np.sort([job.size for job in jobs])[: len(jobs) * 95 // 100].sum()
    print(f"lone {np.median(lone - [job.at for job in calm]):.3f} s; limit {limit:.1f} s", end="; ")
    for name, own in ("all", delays), ("rollups", delays[is_rolled]):
        print(
            name,
            "p50 {:.2f} p95 {:.2f} last {:.1f};".format(*np.percentile(own, [50, 95, 100])),
            end=" ",
        )
    most = max((load.taken - before)[m.name] for m in machines) / seconds
    print(f"ended at {seconds:.1f} s; messages took up to {most:.0%} of a core")
    first = np.array([job.size for job in jobs])[np.argsort(delays)[: len(jobs) * 95 // 100]]
    print(f"the first 95% to be ready need {first.sum():.1f} s")
    print_waits(cluster, jobs, delays)
    print_shares(cluster, load, began, delays)
    print(", ".join(f"{kind} {count:,}" for kind, count in load.sent.most_common(9)))


if __name__ == "__main__":
    main()
