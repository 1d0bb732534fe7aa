"""Unseen drill-downs, one at a time on an idle pool, and what each kind waited for.

    foresum generate DATA --chunks 236 --rows 1500000
    python benchmarks/latency/lone.py FOLDER DATA --workers 32
    python -m benchmarks.latency.peers DATA FOLDER/jobs.jsonl --sorted clickhouse

The cluster is kept in FOLDER. The first call only builds its synopses, from other traffic. Each
later one plays the next seed. It uses only what 0.5.0 has, so another checkout can run it.
"""

import argparse
import json
import random
import re
from collections import Counter, defaultdict
from itertools import islice
from pathlib import Path
from statistics import geometric_mean

import foresum
from foresum.bench import load
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.oracle import Oracle
from foresum.bench.traffic import Arrival
from foresum.model.tuning import RollupTuning, Tuning

WARM_SEED, FIRST_SEED, WARM_JOBS = 1, 701, 300
WAIT = re.compile(r"wait until exact[^=]*= ([^;]*)")


def arrivals(seed: int, count: int) -> list[Arrival]:
    asked = Drilldowns(0, None).questions(random.Random(seed))
    return [Arrival(0.0, "ann", *job) for job in islice(asked, count)]


def report(db, jobs) -> None:
    ways, waits = defaultdict(list), defaultdict(Counter)
    for job in jobs:
        texts = [event.text for event in db.job(job["id"]).log()]
        found = (way for way in ("shards", "scanned") if any(way in text for text in texts))
        ways[way := next(found, "rollups")].append(job["exact"])
        for parts in filter(None, map(WAIT.match, texts)):
            pairs = (part.rsplit(" ", 1) for part in parts[1].split(", "))
            waits[way].update({name: float(seconds) for name, seconds in pairs})
    for way, times in sorted(ways.items()):
        parts = (f"{name} {1000 * s / len(times):.1f}" for name, s in waits[way].most_common(7))
        print(f"{way}: {len(times)} jobs, {1000 * geometric_mean(times):.1f} ms; means:", *parts)


def play(cluster, db, seed: int, options) -> None:
    load.run_in_turn(cluster.url, arrivals(WARM_SEED, WARM_JOBS // 2))
    jobs = load.run_in_turn(cluster.url, arrivals(seed, options.jobs))
    report(db, done := [job for job in jobs if not job["error"]])
    oracle, some = Oracle(options.data, options.workers), done[: options.check]
    wrong = sum(load.check(oracle, job)["is_right"] is False for job in some)
    print(f"seed {seed}: failed {len(jobs) - len(done)}, wrong {wrong} of {len(some)}")
    facts = ({name: job[name] for name in ("kind", "sql", "ready", "exact")} for job in done)
    (options.folder / "jobs.jsonl").write_text("".join(json.dumps(each) + "\n" for each in facts))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--jobs", type=int, default=120)
    parser.add_argument("--check", type=int, default=120, help="answers, against DuckDB's")
    options = parser.parse_args()
    seeds, tuning = options.folder / "seed", Tuning(rollups=RollupTuning(follows_traffic=False))
    with (
        foresum.LocalCluster(
            options.folder / "cluster", 3, options.workers, tuning=tuning
        ) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        if seeds.exists():
            play(cluster, db, seed := int(seeds.read_text()) + 1, options)
        else:
            db.add_table("events", str(options.data.absolute()), seed=1).wait()
            load.warm_up(cluster.url, arrivals(WARM_SEED, WARM_JOBS))
            seed = FIRST_SEED - 1
        seeds.write_text(str(seed))


if __name__ == "__main__":
    main()
