"""Ten times more jobs than a cluster can do, for a minute: what is refused, and how it recovers.

    python -m benchmarks.load.flood FOLDER DATA [--kind plain|scan] [--cores 4]

DATA is a folder of `foresum generate`'s ads. The cluster has three coordinators, and is held to
`--cores` of this machine's. `plain` jobs are answered from rollups, so they fill the coordinators.
`scan` jobs are ready only once they have read the whole table, so they fill the workers.

Capacity is measured first, by 16 clients that each keep one job running. The flood then comes from
a new user for each job, at fixed times, and a refused job is not sent again. Throughout, a probe
runs one plain job after another with the Python client, and each coordinator's health is read.
"""

import argparse
import asyncio
import os
import secrets
import statistics
import threading
import time
from collections import Counter
from itertools import count, cycle
from pathlib import Path

import aiohttp

import foresum
from benchmarks.latency.fixed_cost import drilldowns, run_job

SCAN = "SELECT var_pop(hash(user_id + {}) % 1000) FROM events"


class Flood:
    def __init__(self, cluster, kind, session):
        self.urls = [f"http://{m.host}:{m.port}" for m in cluster.config.coordinators]
        plain = cycle(drilldowns(5000, 7, False))
        self._jobs = (
            {"sql": next(plain), "error": 0.1, "stop_when_ready": True, "reuse": False}
            if kind == "plain"
            else {"sql": SCAN.format(number), "error": 1e-9}
            for number in count()
        )
        self._session, self._turns = session, cycle(self.urls)
        self.statuses, self.refusals, self.health = Counter(), [], Counter()

    async def submit(self):
        id, began = secrets.token_hex(8), time.monotonic()
        url, user = f"{next(self._turns)}/v1/jobs/{id}", {"Foresum-User": id}
        async with self._session.put(url, json=next(self._jobs), headers=user) as reply:
            self.statuses[reply.status] += 1
            if reply.status == 429:
                self.refusals.append(time.monotonic() - began)
        return url

    async def capacity(self, seconds):
        async def client():
            done = 0
            while time.monotonic() < began + seconds:
                async with self._session.get(await self.submit() + "/snapshots") as stream:
                    done += b"event: end" in await stream.read()
            return done

        began = time.monotonic()
        return sum(await asyncio.gather(*(client() for _ in range(16)))) / (
            time.monotonic() - began
        )

    async def pour(self, rate, seconds):
        self.statuses.clear()
        async with asyncio.TaskGroup() as submits:
            began = time.monotonic()
            for number in range(int(rate * seconds)):
                await asyncio.sleep(began + number / rate - time.monotonic())
                submits.create_task(self.submit())

    async def watch(self, url):
        while True:
            async with self._session.get(f"{url}/health") as reply:
                self.health[(await reply.json())["problem"] or "well"] += 1
            await asyncio.sleep(0.25)


def probe(connect, times, over):
    for sql in cycle(drilldowns(500, 8, False)):
        began = time.time()
        try:
            times.append((began, run_job(connect, "probe", sql, began)[1]))
        except foresum.Error:
            times.append((began, float("inf")))
        if over.wait(0.2):
            return


async def play(cluster, options):
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        flood, times, over = Flood(cluster, options.kind, session), [], threading.Event()
        capacity = await flood.capacity(10)
        watches = [asyncio.create_task(flood.watch(url)) for url in flood.urls]
        args = lambda user: foresum.connect(cluster.url, user), times, over
        probing = asyncio.create_task(asyncio.to_thread(probe, *args))
        await asyncio.sleep(10)
        began = time.time()
        pouring = asyncio.create_task(flood.pour(options.load * capacity, options.seconds))
        await asyncio.sleep(options.seconds + 50)
        over.set()
        await asyncio.gather(pouring, probing)
        for watch in watches:
            watch.cancel()
    print(f"capacity {capacity:.1f} jobs a second; submits by status {dict(flood.statuses)}")
    if len(flood.refusals) > 1:
        cuts = statistics.quantiles(flood.refusals, n=20)
        print(f"a refusal took {1000 * cuts[9]:.0f} ms at p50, {1000 * cuts[18]:.0f} at p95")
    print("health", dict(flood.health))
    for start in range(-10, options.seconds + 50, 10):
        if took := [seconds for at, seconds in times if start <= at - began < start + 10]:
            middle, most = statistics.median(took), max(took)
            print(
                f"from {start:4} s: {len(took):3} probes, p50 {middle:6.2f} s, most {most:6.2f} s"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--kind", choices=["plain", "scan"], default="plain")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--load", type=float, default=10)
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: options.cores])
    with foresum.LocalCluster(options.folder, 3, options.workers, gateways=1) as cluster:
        os.sched_setaffinity(0, cores[options.cores :] or cores)
        with foresum.connect(cluster.url) as db:
            table = db.add_table("events", options.data.absolute(), seed=1).wait()
            for sql in drilldowns(60, 1, False):
                db.query(sql, error=0.1)
            table.wait()
            asyncio.run(play(cluster, options))
            jobs = db.jobs(limit=10**6)
            running = sum(job.progress.state == "running" for job in jobs)
        logs = "".join((node.folder / "node.log").read_text() for node in cluster.nodes)
        print(f"{running} still running; {logs.count('adopted the job')} adoptions")


if __name__ == "__main__":
    main()
