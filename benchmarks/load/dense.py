"""A crowd's dearest jobs, on a table that is as dense as one of 15 billion rows.

    python -m benchmarks.load.dense FOLDER [--fold 12] [--seeds 2 3 4] [--all]

What totals can save depends on the rows for each combination of keys, so an ordinary small table
cannot show it. This one has a twelfth of the campaigns, advertisers and publishers, and 1/144 of
the rows and users. A day then has the large table's rows for each pair of ids, and a chunk has its
rows for each single id, but a day has only a twelfth of its rows for each. Each of four throttled
workers has about the rows that one of 500 would. Jobs ask for 2% times the root of the fold, which
takes as many shards for one id as 2% would there.

The cluster chooses its own synopses from 600 other jobs, and is kept in FOLDER. Of each crowd of
600, only the jobs that the chunks' rollups miss are played, unless `--all` is given: a large pool
spreads the others thin. So p95 is the 31st time from the last. Every answer is held against
DuckDB's, and so is every bound.
"""

import argparse
import json
import os
import random
import re
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from itertools import islice
from math import inf
from pathlib import Path

import pyarrow.parquet as pq

import foresum
from foresum.bench import adlog, load
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.oracle import Oracle
from foresum.bench.traffic import Arrival
from foresum.model.tuning import RollupTuning, Tuning

CHUNKS, CHUNK_ROWS, USERS, CROWD = 10_000, 1_500_000, 10_000_000, 600
BUDGET = 1.08
"""Small chunks' rollups and shards take more of their table. This leaves the same room."""
FULL = adlog.CAMPAIGNS, adlog.ADVERTISERS


def folded(ids, fold):
    return (ids - 1) // fold + 1


def write_chunk(folder, fold, number):
    adlog.CAMPAIGNS, adlog.ADVERTISERS = (folded(count, fold) for count in FULL)
    rows = adlog.AdLog(CHUNKS // fold, CHUNK_ROWS // fold, users=USERS // fold**2).chunk(number)
    place = rows.column_names.index("publisher_id")
    rows = rows.set_column(place, "publisher_id", [folded(rows[place].to_numpy(), fold)])
    pq.write_table(rows, folder / f"chunk-{number:05}.parquet")


def make_table(folder, fold):
    if not folder.exists():
        (draft := folder.with_suffix(".draft")).mkdir(parents=True, exist_ok=True)
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as processes:
            list(processes.map(partial(write_chunk, draft, fold), range(CHUNKS // fold)))
        draft.rename(folder)


def crowd(seed, fold):
    def fitted(sql):
        return re.sub(r"(?<=_id = )\d+", lambda id: str(folded(int(id[0]), fold)), sql)

    asked = islice(Drilldowns(0, None).questions(random.Random(seed)), CROWD)
    return [Arrival(0.0, f"a{n}", kind, fitted(sql)) for n, (kind, sql) in enumerate(asked)]


def is_missed(db, job):
    counts = re.findall(r"([\d,]+) chunks (come from the rollup|come|are scanned)", plan(db, job))
    sizes = [(int(count.replace(",", "")), "rollup" in way) for count, way in counts]
    return 2 * sum(size for size, is_rolled in sizes if not is_rolled) > sum(s for s, _ in sizes)


def plan(db, job):
    return str(db.query(f"EXPLAIN {job.sql}").values.to_pylist())


def prepare(cluster, options):
    with foresum.connect(cluster.url) as db:
        began = time.monotonic()
        if not db.tables():
            table = db.add_table("events", options.data.absolute(), seed=1).wait()
            print(f"built in {time.monotonic() - began:.0f} s", flush=True)
            hasty = {"error": 0.9, "stop_when_ready": True}
            with ThreadPoolExecutor(8) as threads:
                for job in crowd(1, options.fold):
                    threads.submit(load.run_in_turn, cluster.url, [job], **hasty)
            began = time.monotonic()
            table.wait()
            print(f"chosen again in {time.monotonic() - began:.0f} s")
        print({row["kind"]: row["bytes"] >> 20 for row in db.system("synopses")}, flush=True)


def play(cluster, seed, options):
    asked = crowd(seed, options.fold)
    with foresum.connect(cluster.url) as db:
        asked = [job for job in asked if options.all or is_missed(db, job)]
    return load.run_load(cluster.url, asked, 2, error=0.02 * options.fold**0.5, patience=300)


def report(cluster, seed, jobs):
    price = sum(node.machine.price for node in cluster.nodes if node.machine) / 3600
    ready = sorted(job["ready"] or inf for job in jobs)
    costs = [sum(job[name] or inf for job in jobs) / price for name in ("cost_at_ready", "cost")]
    print(
        f"seed {seed}: {len(jobs)} jobs, ready p95 {ready[-1 - CROWD // 20]:.2f}, "
        f"median {ready[len(ready) // 2]:.2f}, last {ready[-1]:.2f}; "
        f"pool seconds to ready {costs[0]:.2f}, to exact {costs[1]:.2f}",
        flush=True,
    )


def check(jobs, data):
    oracle = Oracle(data, len(os.sched_getaffinity(0)))
    jobs = [load.check(oracle, job) for job in jobs]
    right, held, bounds = (sum(j[n] or 0 for j in jobs) for n in ("is_right", "covered", "bounds"))
    print(f"{right} of {len(jobs)} answers are right, and {held} of {bounds} bounds held")
    if wrong := [job["sql"] for job in jobs if not job["is_right"]]:
        raise SystemExit("\n".join(["These are wrong or missing:", *wrong]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--data", type=Path, help="to share the table between folders")
    parser.add_argument("--fold", type=int, default=12)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seeds", type=int, nargs="*", default=[2, 3, 4])
    parser.add_argument("--all", action="store_true")
    parser.add_argument("--unchecked", action="store_true")
    parser.add_argument("--records", type=Path, help="for each job's times and costs")
    options = parser.parse_args()
    options.data = options.data or options.folder / "data"
    make_table(options.data, options.fold)
    tuning, played = Tuning(rollups=RollupTuning(total_budget=BUDGET, follows_traffic=False)), []
    folder = options.folder / "cluster"
    with foresum.LocalCluster(folder, 1, options.workers, True, tuning=tuning) as cluster:
        prepare(cluster, options)
        if options.seeds:
            play(cluster, 1, options)  # opens the segments
        for seed in options.seeds:
            report(cluster, seed, jobs := play(cluster, seed, options))
            played += jobs
    if options.records:
        options.records.write_text("".join(json.dumps(job) + "\n" for job in played))
    if played and not options.unchecked:
        check(played, options.data)


if __name__ == "__main__":
    main()
