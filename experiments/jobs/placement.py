"""Our placement beside placement that ignores classes, one job at a time on a throttled pool.

    python -m experiments.jobs.placement DATA FOLDER ours blind static ours ...

`blind` assigns as if all machines were alike, but still moves and duplicates late work. `static`
does neither. Both place the stored samples blindly too, so they need a FOLDER of their own.

`ideal` is the time that the job would take with every machine busy to the end: the pool's price a
second, into the job's cost. Work done twice would flatter that, so `floor` is worked out apart,
from the CPU time and bytes of the same scan in this process.
"""

import os
import sys
import time
from pathlib import Path
from statistics import geometric_mean, median

import psutil

import foresum
from foresum import scan, tables
from foresum.bench.oracle import Oracle, is_same
from foresum.bench.suite import queries
from foresum.bench.trial import run_trial
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.costs import machine_seconds
from foresum.model.job import Request
from foresum.scan.source import ChunkSource

WORKERS, REPEATS, LOOSE = 16, 5, 600
CONCENTRATED = [query for query in queries() if query.kind == "concentrated"]
BROAD = [query for query in queries() if query.kind == "broad"][:2]


def floor(data, sql, machines):
    engine, process = Engine(), psutil.Process()
    table = tables.survey_here(engine, "events", str(data))
    plan = compile_query(engine, Request(sql), "events", table.layout, {}, 0.0)
    some, source = table.chunks[:: len(table.chunks) // 32], ChunkSource(data)
    cpu, size = time.thread_time(), process.io_counters().read_chars
    for start in range(0, len(some), 4):
        scan.scan(engine, plan, table.layout, some[start : start + 4], {}, source)
    cpu, size = time.thread_time() - cpu, process.io_counters().read_chars - size
    size = min(size, sum(source.stored_bytes(table.layout, c, plan.columns) for c in some))
    return len(table.chunks) / sum(len(some) / machine_seconds(m, cpu, size) for m in machines)


def measure(db, data, machines, truths):
    def run(query, **options):
        trial = run_trial(db, query.sql, time.monotonic(), **options)
        assert trial.error is None, trial.error
        assert trial.answer is None or is_same(query.sql, trial.answer, truths[query.sql])
        return trial

    ready = {
        query.name: median(run(query, stop_when_ready=True).ready for _ in range(REPEATS))
        for query in CONCENTRATED
    }
    each = ", ".join(f"{name} {seconds:.2f}" for name, seconds in ready.items())
    print(f"  ready: {geometric_mean(ready.values()):.3f} s ({each})")
    price = sum(machine.price for machine in machines) / 3600
    for query in BROAD:
        lone = sorted((run(query) for _ in range(REPEATS)), key=lambda t: t.exact)[REPEATS // 2]
        loose = run(query, deadline=LOOSE)
        print(
            f"  {query.name}: exact {lone.exact:.2f} s, ideal {lone.cost / price:.2f} s, floor "
            f"{floor(data, query.sql, machines):.2f} s, cost {lone.cost:.5f}; "
            f"loose deadline {loose.exact:.1f} s, cost {loose.cost:.5f}",
            flush=True,
        )


def main(data, folder, *modes):
    data, path = Path(data).absolute(), os.environ.get("PYTHONPATH", "")
    oracle = Oracle(data, 4)
    truths = {query.sql: oracle.answer(query.sql)[0] for query in CONCENTRATED + BROAD}
    blind = f"{Path(__file__).parent.absolute() / 'class_blind'}:{path}"
    for mode in modes:
        os.environ.update(FORESUM_BLIND=mode, PYTHONPATH=path if mode == "ours" else blind)
        home = Path(folder) / ("ours" if mode == "ours" else "blind")
        with (
            foresum.LocalCluster(home, 3, WORKERS, throttle=True) as cluster,
            foresum.connect(cluster.url) as db,
        ):
            db.add_table("events", data, seed=1).wait()
            print(f"{mode}, load average {os.getloadavg()[0]:.0f}")
            measure(db, data, [node.machine for node in cluster.nodes if node.machine], truths)


if __name__ == "__main__":
    main(*sys.argv[1:])
