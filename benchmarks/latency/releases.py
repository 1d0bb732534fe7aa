"""The same drill-downs on several checkouts in turn, one job at a time.

    python -m benchmarks.latency.releases DATA OLD_CHECKOUT . --seed 1

Each checkout gets a new cluster, which learns from one seed of traffic and is timed on another.
Only its `src` is used, so this environment must have its dependencies. A job that fails on any
checkout is left out of the times of all. Every exact answer is checked against DuckDB's.
"""

import argparse
import os
import pickle
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from statistics import geometric_mean, quantiles

import foresum


def play(data, workers, warming, asked):
    """Runs on the checkout's own code, so it uses only what every release has."""
    jobs = {}
    with foresum.LocalCluster(None, 3, workers) as cluster, foresum.connect(cluster.url) as db:
        began = time.monotonic()
        table = db.add_table("events", str(data.absolute()), seed=1).wait()
        built = time.monotonic() - began
        for sql in warming:
            with suppress(foresum.Error):
                db.submit(sql, stop_when_ready=True, reuse=False).wait_ready()
        table.wait()
        for number, sql in enumerate(asked):
            with suppress(foresum.Error):
                began, job = time.monotonic(), db.submit(sql, reuse=False)
                job.wait_ready().head(100)
                ready, answer = time.monotonic() - began, job.result()
                jobs[number] = {"ready": ready, "exact": time.monotonic() - began, "rows": answer}
    return built, jobs


def play_on(checkout, *arguments):
    environment = os.environ | {"PYTHONPATH": str(checkout.absolute() / "src")}
    command = [sys.executable, __file__, "--play"]
    output = subprocess.check_output(command, input=pickle.dumps(arguments), env=environment)
    return pickle.loads(output)


def main():
    from misses import questions  # the first releases lack what this imports

    from foresum.bench.oracle import Oracle, is_same

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("checkouts", type=Path, nargs="+")
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    parser.add_argument("--warm", type=int, default=150)
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    warming = [sql for _, sql in questions("ads", 2 * args.seed, args.warm)]
    asked = [sql for _, sql in questions("ads", 2 * args.seed + 1, args.jobs)]
    runs = [play_on(each, args.data, args.workers, warming, asked) for each in args.checkouts]
    oracle = Oracle(args.data, args.workers)
    truths = [oracle.answer(sql)[0] for sql in asked]
    common = set.intersection(*(set(jobs) for _, jobs in runs))
    for checkout, (built, jobs) in zip(args.checkouts, runs, strict=True):
        right = sum(is_same(asked[n], job["rows"], truths[n]) for n, job in jobs.items())
        line = f"{checkout}: built in {built:.1f} s; {len(jobs)} ran, {right} right"
        for figure in "ready", "exact":
            times = [1000 * jobs[number][figure] for number in common]
            p95 = quantiles(times, n=20, method="inclusive")[-1]
            line += f"; {figure} {geometric_mean(times):.0f} ms, p95 {p95:.0f}"
        print(line)


if __name__ == "__main__":
    if sys.argv[1:] == ["--play"]:
        pickle.dump(play(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
    else:
        main()
