"""What a job with large state pays for losing its owner, or a worker every 0.6 s.

    python -m experiments.sql.state_under_churn [WORKERS] [FILES]

The workers are real processes of the cheap class. Every answer is checked against DuckDB's. Work is
the CPU time of the workers' processes, so it does not rest on the job's own account of its cost.
"""

import os
import random
import signal
import sys
import tempfile
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

import duckdb
import psutil

import foresum
from foresum.model.machine import CLASSES

ROWS, GAP, REPEATS, PATIENCE = 300_000, 0.6, 3, 60
SQL = "SELECT k, count(DISTINCT hash(id // 2)) AS n, sum(id) AS s FROM t GROUP BY k ORDER BY k"


def cpu_of(nodes):
    seconds = 0.0
    for pid in {pid for node in nodes for pid in node.pids}:
        with suppress(psutil.Error):
            seconds += sum(psutil.Process(pid).cpu_times()[:4])
    return seconds


def run(meddle=lambda job: None):
    """The job's seconds, and its workers' CPU seconds."""
    cluster.wait()
    time.sleep(3)
    before, job = cpu_of(workers), db.submit(SQL, reuse=False, error=1e-9)
    meddle(job)
    last = job.wait_exact(10 * PATIENCE)
    assert [tuple(row.values()) for row in last.values.to_pylist()] == truth
    if "-v" in sys.argv:
        print(*(f"  {event.age:.2f} {event.text[:100]}" for event in job.log()), sep="\n")
    return last.elapsed, cpu_of(workers) - before


def lose_workers(job):
    """Each comes back two losses later. The losses end if the job has stalled for long."""
    down, began = deque(), time.monotonic()
    for number in range(1, int(PATIENCE / GAP)):
        time.sleep(max(0.0, began + number * GAP - time.monotonic()))
        if job.refresh().state != "running":
            break
        down.append(random.choice([node for node in workers if node not in down]))
        down[-1].kill()
        if len(down) > 2:
            down.popleft().start()
    for node in down:
        node.start()


def lose_owner(job, how):
    """At 80% of the time that the job before took."""
    began = time.monotonic()
    [owner] = [node for node in cluster.nodes if node.name == job.refresh().owner]
    time.sleep(max(0.0, began + 0.8 * usual - time.monotonic()))
    if how == signal.SIGTERM:
        os.kill(owner.pids[0], how)
        while owner.is_running:
            time.sleep(0.05)
    owner.kill()
    job.wait_exact(10 * PATIENCE)
    print(f"  ended by {'the same' if job.refresh().owner == owner.name else 'another'} owner")
    owner.start()


if __name__ == "__main__":
    numbers = [int(word) for word in sys.argv[1:] if word.isdigit()]
    count, files = numbers + [40, 400][len(numbers) :]
    random.seed(0)
    with (
        tempfile.TemporaryDirectory() as folder,
        foresum.LocalCluster(coordinators=3, workers=0, planners=1) as cluster,
    ):
        for n in range(files):
            rows = f"SELECT range AS id, range % 7 AS k FROM range({n * ROWS}, {(n + 1) * ROWS})"
            duckdb.sql(f"COPY ({rows}) TO '{Path(folder, f'{n}.parquet')}'")
        with duckdb.connect(config={"threads": 3}) as duck:
            truth = duck.sql(SQL.replace("FROM t", f"FROM '{folder}/*.parquet'")).fetchall()
        workers = [cluster.add_worker(CLASSES["cheap"]) for _ in range(count)]
        cluster.wait()
        db = foresum.connect(cluster.url)
        db.add_table("t", folder, samples=False)
        for how in signal.SIGKILL, signal.SIGTERM, signal.SIGKILL, signal.SIGTERM:
            run()
            usual, work = run()
            took, used = run(lambda job, how=how: lose_owner(job, how))
            print(f"owner, {how.name}: {took:.1f} s, {used / work - 1:.0%} more work")
        for _ in range(REPEATS):
            run()  # which warms the new workers
            (usual, _), (took, _) = run(), run(lose_workers)
            print(f"a worker every {GAP} s: {took:.1f} s, {took / usual:.2f} times", flush=True)
