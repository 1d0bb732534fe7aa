"""Plays steady traffic against a real cluster while things fail, and says what analysts got.

    foresum generate DATA --chunks 240 --rows 25000
    python -m benchmarks.failures.run DATA --files announced rack churn slow_worker
    python -m benchmarks.failures.run --list

The named scenarios run in turn on one cluster, which is mended after each. Each plays the same
jobs at the same times as `calm`, which always runs first. Times run from when a job was due, and a
job that fails or is refused counts as the slowest. Every exact answer is held against DuckDB's.
"Bad until" is when the last job that failed, was refused, stale or slow was due, counted from the
fault's start. "Mended" is when no file or shard was last short of copies. The exit status is 1 if a
scenario misses its mark. See rig.py for what it needs.
"""

import argparse
import json
import math
import os
import re
import resource
import shutil
import sys
import tempfile
import warnings
from collections import Counter
from pathlib import Path

from benchmarks.failures import rig as r
from benchmarks.failures.scenarios import SCENARIOS
from benchmarks.failures.world import FILES, World


def percentile(jobs, percent, figure="ready"):
    times = sorted(job.get(figure, math.inf) for job in jobs) or [math.nan]
    return times[min(len(times) - 1, percent * len(times) // 100)]


def figures(run, group, slow):
    every = [job for job in run.jobs if job["group"] == group]
    jobs = [job for job in every if job["at"] < run.ended]
    found = {"jobs": len(jobs), "p50": percentile(jobs, 50), "p95": percentile(jobs, 95)}
    found["exact95"] = percentile(jobs, 95, "exact")
    flags = "failed", "refused", "stale", "wrong"
    found |= {flag: sum(bool(job.get(flag)) for job in every) for flag in flags}
    found["hung"] = sum(not job.keys() & {"exact", "failed", "refused"} for job in every)
    bad = [j["at"] for j in every if j.get("ready", math.inf) > slow or any(map(j.get, flags))]
    return found | {"bad": len(bad), "bad_until": max(bad, default=0.0), "mended": run.unsound}


def passes(name, found, yardsticks):
    mark = SCENARIOS[name][1]
    is_clean = not any(found[flag] for flag in ("failed", "stale", "wrong", "hung"))
    is_clean = is_clean and found["refused"] <= mark.refused * found["jobs"]
    if name.startswith("crowd"):
        return is_clean and found["p95"] <= yardsticks.get("crowd", math.inf) + 5
    is_quick = found["p95"] <= mark.times * yardsticks["calm"] + 1
    is_over = found["bad_until"] <= mark.bad_until or found["bad"] <= 0.02 * found["jobs"]
    return is_clean and is_quick and is_over


def report(name, run, yardsticks, records):
    groups = sorted({job["group"] for job in run.jobs}, key=lambda group: group != "steady")
    slow, is_passed = max(3.0, 3 * yardsticks.get("calm", math.inf)), True
    for group in groups:
        found, verdict = figures(run, group, slow), ""
        if group == ("crowd" if "crowd" in groups else "steady"):
            yardsticks[name] = found["p95"]
            verdict = "pass" if (is_passed := passes(name, found, yardsticks)) else "MISS"
        cells = (f"{k} {v:.2f}" if isinstance(v, float) else f"{k} {v}" for k, v in found.items())
        print(f"{name:22}{group:7}{verdict:5}", *cells, sep="  ")
    reasons = (job.get("failed") or job.get("refused") or job.get("stale") for job in run.jobs)
    gists = Counter(re.sub(r"[0-9a-f]{16}|\d+", "_", why)[:200] for why in reasons if why)
    print(f"{'':22}lasted {run.ended:.0f} s", run.notes or "", gists.most_common(3) or "")
    sys.stdout.flush()
    if records:
        records.mkdir(parents=True, exist_ok=True)
        (records / f"{name}.jsonl").write_text("".join(json.dumps(j) + "\n" for j in run.jobs))
    return is_passed


def arguments():
    layout = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=layout)
    parser.add_argument("data", type=Path)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS, metavar="SCENARIO")
    parser.add_argument("--files", choices=FILES, default="shared", help=str(FILES))
    parser.add_argument("--workers", type=int, default=18)
    parser.add_argument("--machine", default="cheap", help="the workers' class")
    parser.add_argument("--seconds", type=float, help="for each fault, in place of its own")
    parser.add_argument(
        "--traffic", type=Path, help="JSON lines, in place of two drill-downs a second"
    )
    parser.add_argument("--copies", type=int, default=2, help="of files on workers' disks")
    parser.add_argument("--max-age", type=float, help="the table's")
    parser.add_argument("--no-zones", action="store_true", help="tell no worker its rack")
    parser.add_argument("--old", type=Path, help="an earlier release's src, to start on")
    parser.add_argument("--records", type=Path, help="a folder for each job's times, and the logs")
    return parser.parse_intermixed_args()


def main():
    if "--list" in sys.argv:
        for name, (function, mark) in SCENARIOS.items():
            print(f"{name:22}{function.__doc__}\n{'':22}{mark}")
        return 0
    args = arguments()
    r.enter()
    warnings.simplefilter("ignore")
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        world, yardsticks, verdicts = World(args, Path(folder)), {}, []
        try:
            for name in ["calm", *args.scenarios]:
                verdicts.append(report(name, world.play(name), yardsticks, args.records))
                world.mend()
        finally:
            world.rig.close()
            for log in Path(folder).glob("*.log") if args.records else ():
                shutil.copy(log, args.records)
    return int(not all(verdicts))


if __name__ == "__main__":
    sys.exit(main())
