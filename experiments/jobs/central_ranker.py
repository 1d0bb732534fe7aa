"""The naive design: one process ranks all jobs' chunks, and workers poll it for one at a time.

It plays the pool, traffic and prices of `python -m simulation scale`. It is given its samples for
nothing, and never duplicates a task or publishes a snapshot, so its costs are a floor.

python -m experiments.jobs.central_ranker WORKERS CHUNK_MB COPIES JOBS RATE RERANK_GAP SECONDS
"""

import sys
import time
from collections import defaultdict, deque

import numpy as np

from foresum.model.codec import encode
from foresum.model.costs import machine_seconds
from foresum.model.job import Request
from foresum.model.messages.tasks import Scan
from simulation.prices import measure_prices
from simulation.scale import WARM_UP, Setting
from simulation.world import World

POLL = 0.25
"""How long a worker that was given nothing waits."""


class Job:
    def __init__(self, load, sql, born):
        self.kind, self.born, self.ranked_at = sql.split()[0], born, born
        self.plan = load.compile(None, Request(sql), "t")
        query = load.query(self.plan)
        ids = load.table.ids[query.pruned :]
        order = np.random.default_rng(0).permutation(ids).tolist()
        self.untaken, self.left = set(order), len(order)
        self.needed = set(order[: query.needs])
        self.queues = defaultdict(deque)
        """Best first: by holder, or all under None on shared storage."""
        for chunk in map(load.table.by_id.get, order):
            for holder in chunk.holders or [None]:
                self.queues[holder].append(chunk)

    def best(self, holder):
        queue = self.queues.get(holder, ())
        while queue and queue[0].id not in self.untaken:
            queue.popleft()
        return queue[0] if queue else None


class Ranker:
    def __init__(self, world, load, rerank_gap):
        self.world, self.load, self.prices, self.gap = world, load, load.prices, rerank_gap
        self.is_local = bool(load.table.chunks[0].holders)
        self.jobs, self.delays = [], defaultdict(list)
        self.free = 0.0
        self.busy, self.messages = defaultdict(float), 0

    def spend(self, seconds):
        """Requests are served in turn. Returns how long this one takes, waiting included."""
        self.free = max(self.free, self.world.now) + seconds
        self.busy[int(self.free)] += seconds
        return self.free - self.world.now

    def admit(self, sql):
        began = time.thread_time()
        job = Job(self.load, sql, self.world.now)
        self.spend(time.thread_time() - began + self.prices.start + self.prices.rank)
        self.jobs.append(job)

    def poll(self, machine, done=None):
        began, bill = time.thread_time(), self.prices.heartbeat + self.prices.send
        if done:
            bill += self.take(*done)
        task = self.choose(machine.name if self.is_local else None)
        if task:
            encode(Scan([task[1]], 0.0, 0))
        wait = self.spend(time.thread_time() - began + bill) + 2 * self.world.latency()
        self.messages += 2
        if task:
            wait += machine_seconds(machine.kind, *self.load.cost([task[0].plan], [task[1]]))
        self.world.after(wait if task else wait + POLL, None, self.poll, machine, task)

    def choose(self, holder):
        """A chunk that holds up readiness, or else the oldest job's best."""
        fallback = None
        for job in self.jobs:
            if (job.needed or not fallback) and (chunk := job.best(holder)):
                fallback = fallback or (job, chunk)
                if chunk.id in job.needed and job.kind != "census":
                    fallback = job, chunk
                    break
        if fallback:
            fallback[0].untaken.remove(fallback[1].id)
        return fallback

    def take(self, job, chunk):
        bill, now = self.prices.outcome + self.prices.fold, max(self.free, self.world.now)
        job.left -= 1
        if chunk.id in job.needed and job.kind != "census":
            job.needed.remove(chunk.id)
            if now - job.ranked_at >= self.gap:
                job.ranked_at, bill = now, bill + self.prices.estimate + self.prices.rank
            if not job.needed:
                self.delays[job.kind, "ready"].append(now - job.born)
        if not job.left:
            self.jobs.remove(job)
            self.delays[job.kind, "exact"].append(now - job.born)
        return bill


def main(workers, chunk_mb, copies, count, rate, rerank_gap, seconds):
    setting = Setting(int(workers), 20_000, int(chunk_mb), int(copies), jobs=int(count), rate=rate)
    prices = measure_prices(setting.chunks)
    (load, jobs), world = setting.workload(prices), World(0)
    world.delay = 0.0003
    ranker = Ranker(world, load, rerank_gap)
    for machine in setting.machines():
        world.after(POLL * world.random.random(), None, ranker.poll, machine)
    for at, _, sql in jobs:
        world.after(WARM_UP + at, None, ranker.admit, sql)
    while (ranker.jobs or world.now <= WARM_UP + jobs[-1][0]) and world.now < seconds:
        world.run(world.now + 1)
    busy = np.array([ranker.busy[second] for second in range(int(world.now))])
    worst = np.convolve(busy, np.ones(10) / 10, "valid").max()
    print(f"{setting}, re-ranking every {rerank_gap} s\nprices: {prices}")
    ended = sum(len(delays) for (_, grade), delays in ranker.delays.items() if grade == "exact")
    print(f"{world.now:.0f} s simulated, {ended} of {len(jobs)} jobs exact")
    print(f"share of a core: mean {busy.mean():.0%}, worst 10 s {worst:.0%}")
    print(f"messages for each job: {ranker.messages / len(jobs):,.0f}")
    for (kind, grade), delays in sorted(ranker.delays.items()):
        p50, p95 = np.percentile(delays, [50, 95])
        print(f"{kind} {grade}: {len(delays)} jobs, p50 {p50:.2f} s, p95 {p95:.2f} s")


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
