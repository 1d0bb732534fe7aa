"""What a table builds again as its traffic goes on, and then changes.

    python -m experiments.synopses.changing_traffic DATA [WORKERS]

DATA has chunks of the ad log. Each turn plays some jobs, and waits for the table. It prints the
workers' CPU seconds for the jobs and for the rebuild, and how much of each synopsis is new.
"""

import random
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice

import psutil

import foresum
from foresum.bench.drilldowns import Drilldowns
from foresum.model.tuning import RollupTuning, Tuning

JOBS = 300
TURNS = {
    "first": lambda _: True,
    "same": lambda _: True,
    "same again": lambda _: True,
    "half by device": lambda sql: "device" in sql or random.random() < 0.15,
    "all by publisher": lambda sql: "publisher_id" in sql.partition("WHERE")[2],
    "the same": lambda sql: "publisher_id" in sql.partition("WHERE")[2],
}


def cpu_of(workers):
    seconds = 0.0
    for pid in (pid for worker in workers for pid in worker.pids):
        with suppress(psutil.Error):
            seconds += sum(psutil.Process(pid).cpu_times()[:4])
    return seconds


def stored(workers):
    paths = (path for worker in workers for path in (worker.folder / "packs").iterdir())
    return {path.name: path.stat().st_size for path in paths if path.is_file()}


def main(data, count="4"):
    random.seed(1)
    tuning = Tuning(rollups=RollupTuning(follows_traffic=False))
    with foresum.LocalCluster(None, 1, int(count), tuning=tuning) as cluster:
        db, workers = foresum.connect(cluster.url, timeout=900), cluster.nodes[1:]
        (table := db.add_table("events", data, seed=1)).wait()
        print(f"build: {cpu_of(workers):.0f} s", flush=True)
        for seed, (turn, is_asked) in enumerate(TURNS.items()):
            asked = Drilldowns(0, None).questions(random.Random(seed))
            texts = islice((sql for kind, sql in asked if kind != "wide" and is_asked(sql)), JOBS)
            began = cpu_of(workers)
            with ThreadPoolExecutor(4) as threads:
                list(threads.map(lambda sql: db.submit(sql, reuse=False).result(), texts))
            played, before = cpu_of(workers), stored(workers)
            table.wait()
            new = {name: size for name, size in stored(workers).items() if name not in before}
            shards = sum(size for name, size in new.items() if name.startswith("shard"))
            print(
                f"{turn}: jobs {played - began:.0f} s, rebuild {cpu_of(workers) - played:.0f} s, "
                f"new shards {shards / 1e6:.0f} MB, views {(sum(new.values()) - shards) / 1e6:.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
