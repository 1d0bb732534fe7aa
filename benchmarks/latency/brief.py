"""What a job that rollups answer costs: alone through each interface, and 600 at once.

    python -m benchmarks.latency.brief FOLDER DATA [--runs alone crowd stalls] [--kept 10000]

DATA is a folder of the ad log, such as 20,000 chunks of 300 rows. The cluster has three
coordinators and TLS, and is kept in FOLDER. It first learns from other drill-downs, and is given
`--kept` jobs to keep. Timed jobs have shapes that its rollups answer, over ranges of their own.

Each analyst of a crowd has a token and an open connection. Their client is a bare one, which takes
little of the machine. CPU is in milliseconds a job. The script runs on earlier releases too.
"""

import argparse
import asyncio
import json
import os
import random
import re
import secrets
import ssl
import time
from collections import Counter
from itertools import count, islice
from pathlib import Path
from statistics import median, quantiles

import msgspec
import psycopg
import urllib3
import uvloop

import foresum
from benchmarks.latency.fixed_cost import command
from benchmarks.latency.job_cost import COORDINATORS, Meter, show, way_of
from foresum.bench.drilldowns import Drilldowns
from foresum.client.transport import parse_url
from foresum.gateway import tokens
from foresum.model.tuning import RollupTuning, Tuning

RANGE = re.compile("ts >= '.*?' AND ts < '.*?'")
WEEK = "ts >= '2026-11-24 00:00:00' AND ts < '2026-12-01 00:00:00'"
ODD = re.compile(r"\d:(?!00:00')\d\d:00'|(?<!00):00:00'|(<|>|>=|-) \d")
"""An odd minute or a new number nearly always needs shards or files."""
AS_IF_LARGE = {"least_sharded_rows": 0, "budget": 0.3, "most_ratio": 0.7, "row_work": 0.2}
OPTIONS = {"reuse": False, "stop_when_ready": True}


def plain(seed):
    asked = Drilldowns(0, None).questions(random.Random(seed))
    return (sql for kind, sql in asked if kind == "plain")


def rolled(db, folder):
    """Each shape is tried on one week, which also finds those that have a rollup."""
    path = folder / "shapes.json"
    known = json.loads(path.read_text()) if path.exists() else {}
    for sql in plain(secrets.randbits(32)):
        if not ODD.search(sql):
            if (shape := RANGE.sub(WEEK, sql)) not in known and len(known) < 400:
                known[shape] = way_of(db.query(shape).manifest) == "rollups"
                path.write_text(json.dumps(known))
            if known.get(shape):
                yield sql


class Analyst:
    accept = "Accept: application/vnd.msgpack\r\n"

    def __init__(self, stream, token):
        (self._reader, self.writer), self._token = stream, token

    async def call(self, method, path, body=b""):
        head = f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n"
        head += f"Authorization: Bearer {self._token}\r\nPrefer: respond-async, wait=3\r\n"
        head += f"Idempotency-Key: {secrets.token_hex(8)}\r\n{self.accept}\r\n"
        while True:
            self.writer.write(head.encode() + body)
            lines = (await self._reader.readuntil(b"\r\n\r\n")).lower()
            data = await self._reader.readexactly(int(re.search(rb"length: (\d+)", lines)[1]))
            if lines[9:12] == b"200":
                return data
            if lines[9:12] != b"202":
                raise RuntimeError(data[:300])

    async def run(self, sql, **options):
        """It makes the Python client's calls, until it holds a ready snapshot."""
        path, after = f"/v1/jobs/{secrets.token_hex(8)}", 0
        body = json.dumps({"sql": sql, **OPTIONS, **options}).encode()
        data = await self.call("PUT", path, body)
        update = None if data[:1] == b"{" else msgspec.msgpack.decode(data)["update"]
        while not (update and 0 < (update["progress"]["first_ready"] or 0) <= after + 1):
            assert not update or update["progress"]["state"] == "running", update["progress"]
            data = await self.call("GET", f"{path}/next?after={after}&wait=5")
            update = msgspec.msgpack.decode(data)
            if update["progress"]["first_ready"]:
                break
            after = update["progress"]["version"]


async def connected(cluster, keys, number):
    tls, addresses = ssl.create_default_context(cafile=keys / "ca.pem"), parse_url(cluster.url)[1]
    key = tokens.read_key(keys / "127.0.0.1")
    return [
        Analyst(
            await asyncio.open_connection(*addresses[n % 3], ssl=tls),
            tokens.issue(key, f"a{n}", False, 1),
        )
        for n in range(number)
    ]


async def fill(cluster, keys, jobs):
    async def repeat(analyst):
        while next(done) < jobs:
            await analyst.run("SELECT count(*) FROM events", reuse=True)
        analyst.writer.close()

    done = count()
    await asyncio.gather(*map(repeat, await connected(cluster, keys, 100)))


async def crowd(cluster, keys, rounds):
    async def timed(analyst, sql):
        await analyst.run(sql)
        return time.monotonic() - began

    analysts = await connected(cluster, keys, len(rounds[0]))
    for number, texts in enumerate(rounds):
        await asyncio.sleep(3)
        meter, began = Meter(cluster), time.monotonic()
        p50, p95 = quantiles(await asyncio.gather(*map(timed, analysts, texts)), n=20)[9::9]
        used, most = Counter(), Counter()
        for pid, seconds in meter.lap()[1].items():
            used[kind := meter.kinds[pid]] += seconds
            most[kind] = max(most[kind], seconds)
        if number:  # the first records each token's use
            show(f"crowd p50 {p50:.2f} p95 {p95:.2f} s", used, len(texts))
            print("  seconds in one process:", *(f"{k} {most[k]:.2f}" for k in COORDINATORS))
    for analyst in analysts:
        analyst.writer.close()


async def stalls(cluster, keys):
    """For long enough to meet a sweep."""

    async def longest(analyst):
        most, end = 0.0, time.monotonic() + 35
        while (began := time.monotonic()) < end:
            await analyst.call("GET", "/health")
            most = max(most, time.monotonic() - began)
            await asyncio.sleep(0.02)
        analyst.writer.close()
        return f"{1000 * most:.0f}"

    times = await asyncio.gather(*map(longest, await connected(cluster, keys, 3)))
    print("the longest reply of each front, ms:", *times)


def alone(cluster, keys, db, texts, jobs):
    url, token = cluster.url.split(",")[0], os.environ["FORESUM_TOKEN"]
    web = urllib3.PoolManager(
        ca_certs=keys / "ca.pem", headers={"Authorization": f"Bearer {token}"}
    )

    def over_http(sql):
        body = json.dumps({"sql": sql, **OPTIONS})
        job = web.request("POST", f"{url}/v1/jobs?snapshot=true", body=body).json()
        if not job.get("snapshot"):
            web.request("GET", f"{url}/v1/jobs/{job['id']}/snapshots")

    with psycopg.connect(
        f"postgresql://root@{url.partition('://')[2]}/foresum", password=token, autocommit=True
    ) as pg:
        pg.execute("SET foresum.reuse = off")
        ways = {
            "Python": lambda sql: db.query(sql, reuse=False).values,
            "HTTP": over_http,
            "Postgres": lambda sql: pg.execute(sql.replace(") / ", ")::float8 / ")).fetchall(),
        }
        for name, way in ways.items():
            times, asked = [], list(islice(texts, jobs))
            meter = Meter(cluster)
            for sql in asked:
                began = time.monotonic()
                way(sql)
                times.append(1000 * (time.monotonic() - began))
                time.sleep(0.005)
            show(f"{name} p50 {median(times):.1f} ms", meter.by_kind()[1], jobs)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--runs", nargs="*", default=["alone", "crowd"])
    numbers = {"kept": 10_000, "jobs": 100, "crowd": 600, "rounds": 3, "workers": 8, "planners": 4}
    for name, default in (numbers | {"gateways": 2}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--submit", action="store_true", help="a crowd's calls are db.submit's")
    options = parser.parse_args()
    Analyst.accept *= not options.submit
    if not (keys := (options.folder / "secrets").absolute()).exists():
        command("certificates", keys, "127.0.0.1")
    token = command("token", "root", "--operator", "--certificates", keys)
    os.environ.update(FORESUM_TOKEN=token, FORESUM_CA=str(keys / "ca.pem"))
    cluster = foresum.LocalCluster(
        options.folder / "cluster",
        3,
        options.workers,
        planners=options.planners,
        gateways=options.gateways,
        certificates=keys / "127.0.0.1",
        tuning=Tuning(rollups=RollupTuning(follows_traffic=False, **AS_IF_LARGE)),
    )
    with cluster, foresum.connect(cluster.url) as db:
        if not db.tables():
            db.add_table("events", options.data.absolute(), seed=1).wait()
            for sql in islice(plain(1), 200):
                db.query(sql, reuse=False)
            db.table("events").wait()
            uvloop.run(fill(cluster, keys, options.kept))
        texts = rolled(db, options.folder)
        for sql in list(islice(texts, 1000))[:30]:  # to list them tries their shapes
            db.query(sql, reuse=False)
        print(f"{len(db.jobs(limit=10**6)):,} jobs are kept", flush=True)
        for run in options.runs:
            if run == "alone":
                alone(cluster, keys, db, texts, options.jobs)
            elif run == "crowd":
                rounds = [list(islice(texts, options.crowd)) for _ in range(1 + options.rounds)]
                uvloop.run(crowd(cluster, keys, rounds))
            else:
                uvloop.run(stalls(cluster, keys))


if __name__ == "__main__":
    main()
