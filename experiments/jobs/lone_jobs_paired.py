"""Lone drill-downs' time to ready in one checkout, against another.

    python -m experiments.jobs.lone_jobs_paired OLD NEW DATA [--seeds 11 12 13]

Each checkout needs its own `.venv`. Both clusters run at once, and are warmed on the same jobs.
Each timed job is given to both in turn, in a random order, and runs to its end before the next.
"""

import argparse
import pickle
import random
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import ExitStack
from itertools import islice
from pathlib import Path

import numpy as np

import foresum
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.oracle import Oracle, is_same

WAIT = "wait"


def send(message, pipe):
    pickle.dump(message, pipe)
    pipe.flush()


def serve(options):
    """Runs each job of the input, and gives its time and its exact rows."""
    with (
        foresum.LocalCluster(coordinators=3, workers=options.workers) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        table = db.add_table("events", options.data, seed=1)
        while sys.stdin.buffer.peek():
            sql = pickle.load(sys.stdin.buffer)
            if sql == WAIT:
                table.wait()
                send(None, sys.stdout.buffer)
                continue
            began = time.perf_counter()
            job = db.submit(sql, reuse=False)
            job.wait_ready()
            ready = time.perf_counter() - began
            send((1000 * ready, job.result()), sys.stdout.buffer)


def questions(count, seed):
    asked = Drilldowns(0, None).questions(random.Random(seed))
    return islice(((kind, sql) for kind, sql in asked if kind != "wide"), count)


def report(seed, kind, pairs):
    old, new = (
        f"{statistics.geometric_mean(times):.0f} ({np.percentile(times, 95):.0f})"
        for times in zip(*pairs, strict=True)
    )
    added = statistics.median(new - old for old, new in pairs)
    print(f"seed {seed}, {len(pairs)} {kind}: old {old}, new {new}, added {added:.1f}", flush=True)


def compare(options):
    def start(checkout):
        words = checkout / ".venv/bin/python", __file__, *sys.argv[1:], "--serve"
        return subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def ask(sql):
        answers = [None, None]
        for side in random.sample([0, 1], 2):
            send(sql, sides[side].stdin)
            answers[side] = pickle.load(sides[side].stdout)
        return answers

    with ExitStack() as stack:
        sides = [stack.enter_context(start(checkout)) for checkout in (options.old, options.new)]
        for sql in (WAIT, *(sql for _, sql in questions(options.warm, 1)), WAIT):
            ask(sql)
        oracle = Oracle(options.data, options.workers)
        for seed in options.seeds:
            times = defaultdict(list)
            for kind, sql in questions(options.jobs, seed):
                (old, old_rows), (new, new_rows) = ask(sql)
                truth, _ = oracle.answer(sql)
                if not (is_same(sql, old_rows, truth) and is_same(sql, new_rows, truth)):
                    print("differs:", sql)
                for name in (kind, "all"):
                    times[name].append((old, new))
            for kind, pairs in sorted(times.items()):
                report(seed, kind, pairs)
            ask(WAIT)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("old", "new", "data"):
        parser.add_argument(name, type=lambda text: Path(text).absolute())
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--jobs", type=int, default=100)
    parser.add_argument("--warm", type=int, default=200)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--serve", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    serve(options) if options.serve else compare(options)
