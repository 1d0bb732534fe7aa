"""What a job pays for going through a relay, on real processes.

    python -m experiments.jobs.relay_cost FOLDER

The folder has a few files from `foresum generate`. One pool of 32 workers has no cells, and the
other has two. Each job reads every shard, and does little else.
"""

import sys
import time
from statistics import median

import psutil

import foresum
from foresum.model.tuning import CellTuning, RollupTuning, Tuning

SQL = "SELECT device, sum(price_micros) FROM t WHERE price_micros % 7 > 1 GROUP BY 1"
JOBS = 100


def cpu_of(nodes):
    return [sum(psutil.Process(node.pids[0]).cpu_times()[:2]) for node in nodes]


def ask(db):
    began = time.monotonic()
    (job := db.submit(SQL, reuse=False, error=1e-9)).result()
    return time.monotonic() - began, job


if __name__ == "__main__":
    rollups = RollupTuning(least_sharded_rows=0, total_budget=1000, least_shards=64)
    for groups in CellTuning(), CellTuning(size=16, least_cells=1):
        tuning = Tuning(groups=groups, rollups=rollups)
        with foresum.LocalCluster(workers=32, planners=4, tuning=tuning) as cluster:
            db, workers = foresum.connect(cluster.url), cluster.nodes[1:]
            db.add_table("t", sys.argv[1]).wait()
            log = [ask(db) for _ in range(20)][-1][1].log()
            before, seconds = cpu_of(workers), [ask(db)[0] for _ in range(JOBS)]
            each = sorted(
                1000 * (b - a) / JOBS for a, b in zip(before, cpu_of(workers), strict=True)
            )
            print([event.text for event in log if "shards" in event.text])
            print(f"{1000 * median(seconds):.0f} ms a job. Workers' own processes, in ms a job:")
            print(f"median {median(each):.1f}, most {each[-1]:.1f}", flush=True)
