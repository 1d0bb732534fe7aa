"""What one checkout adds to a small job's time to ready, over another, on a machine that is busy.

    python -m experiments.jobs.fixed_cost_paired OLD NEW DATA [--jobs 400] [--coordinators 3]

The jobs are those of `fixed_cost.py --tls --pruned`, so only the fixed cost is left.
Both clusters run at once, and each job is given to both in turn, in a random order. So the two meet
the same noise, and the median of the differences is far steadier than the difference of two runs.
"""

import argparse
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2]))
import foresum
from benchmarks.latency.fixed_cost import command, drilldowns, run_job


def serve(data, coordinators):
    """Times the job on each line of the input."""
    with tempfile.TemporaryDirectory() as folder:
        command("certificates", secrets := Path(folder, "secrets"), "127.0.0.1")
        token = command("token", "root", "--operator", "--certificates", secrets)
        settings = {"certificates": secrets / "127.0.0.1", "planners": 1, "gateways": 1}
        with foresum.LocalCluster(Path(folder, "cluster"), coordinators, 2, **settings) as cluster:
            connect = partial(foresum.connect, cluster.url, token=token, ca=secrets / "ca.pem")
            connect().add_table("events", data, seed=1, rollups=False).wait()
            for sql in sys.stdin:
                print(1000 * run_job(connect, "ann", sql, time.time())[1], flush=True)


def compare(options):
    def ask(side, sql):
        print(" ".join(sql.split()), file=sides[side].stdin, flush=True)
        return float(sides[side].stdout.readline())

    def start(checkout):
        words = sys.executable, __file__, *sys.argv[1:], "--serve"
        env, pipe = os.environ | {"PYTHONPATH": str(checkout / "src")}, subprocess.PIPE
        return subprocess.Popen(words, stdin=pipe, stdout=pipe, env=env, text=True)

    with ExitStack() as stack:
        sides = [stack.enter_context(start(checkout)) for checkout in (options.old, options.new)]
        pairs = [
            {side: ask(side, sql) for side in random.sample([0, 1], 2)}
            for sql in drilldowns(options.jobs + 40, 2, is_pruned=True)
        ][40:]
    old, new = (statistics.median(pair[side] for pair in pairs) for side in (0, 1))
    added = [pair[1] - pair[0] for pair in pairs]
    medians = sorted(statistics.median(random.choices(added, k=len(added))) for _ in range(1000))
    print(
        f"old {old:.1f} ms, new {new:.1f} ms, added {statistics.median(added):.2f} ms "
        f"({medians[25]:.2f} to {medians[974]:.2f})"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("old", "new", "data"):
        parser.add_argument(name, type=lambda text: Path(text).absolute())
    parser.add_argument("--jobs", type=int, default=400)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--serve", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    serve(options.data, options.coordinators) if options.serve else compare(options)
