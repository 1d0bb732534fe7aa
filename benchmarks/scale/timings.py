"""Sum up where jobs' time went, from the logs in drive.py's records.

    timings.py RECORDS.jobs...

For each access path and kind of task it gives the totals of all jobs, and then the parts of a job's
slowest call as p50/p95. `away` is that call's time in the network and in the planner's buffers.
"""

import json
import re
import sys
from collections import defaultdict
from pathlib import Path

EFFORT = r"waited (\S+) ran (\S+) CPU (\S+) s, (\S+) MB"
CALLS = re.compile(rf"time in ([\w ]+): (\d+) on .*?{EFFORT};.*? slowest (\S+) s .*?{EFFORT}")
PLANNING = re.compile(r"([a-z][a-z ]*) ([\d.]+) s")
WAIT = re.compile(r"wait until (\w+): (\S+) s = ([^;]*)(?:; longest on (\S+),)?")


def waits_of(job, goal):
    """The parts of its wait until `ready` or `exact`, and the worker that held it up longest.

    The log has those from the coordinator's taking it in until the commit. The client's own times
    give what came before and after.
    """
    for found in filter(None, map(WAIT.search, job.get("log") or [])):
        if found[1] == goal and job[goal]:
            parts = {name: float(x) for name, x in re.findall(r"([a-z][a-z ]*) ([\d.]+)", found[3])}
            outside = max(0.0, job[goal] - float(found[2]))
            before = min(max(0.0, job["submitted"] - job["clock"]), outside)
            return {"arrival": before, **parts, "delivery": outside - before}, found[4]
    return {}, None


def spread(values):
    ordered = sorted(values)
    return "/".join(f"{ordered[p * len(ordered) // 100]:.2f}" for p in (50, 95))


def path_of(job):
    """A job that ended with no exact answer may list nothing that served it."""
    path = job.get("access", "unknown")
    return "unknown" if path == "pruned" and not job["exact"] else path


def report(jobs):
    calls, planning = defaultdict(list), defaultdict(lambda: defaultdict(list))
    for job in filter(lambda job: job.get("log"), jobs):
        own, ages = planning[path_of(job)], [float(line.split()[0]) for line in job["log"]]
        own["until compiled"].append(ages[0])
        own["outside"] += [job["exact"] - ages[-1]] if job["exact"] else []
        for line in job["log"]:
            if found := CALLS.search(line):
                calls[path_of(job), found[1]].append(list(map(float, found.groups()[1:])))
            for purpose, seconds in PLANNING.findall(line.partition("in the planner: ")[2]):
                own[purpose].append(float(seconds))
    names = "jobs", "calls", "ran", "CPU", "MB"
    print(" " * 30, *(f"{n:>7}" for n in names), *(f"{n:>11}" for n in ("waited", "ran", "away")))
    for (path, kind), rows in sorted(calls.items()):
        count, _, ran, cpu, size, _, waited, last, _, _ = zip(*rows, strict=True)
        totals = (f"{sum(each):7.0f}" for each in (count, ran, cpu, size))
        parts = waited, last, [row[5] - row[6] - row[7] for row in rows]
        print(f"{path:7} {kind:22} {len(rows):7}", *totals, *(f"{spread(p):>11}" for p in parts))
    for path, own in sorted(planning.items()):
        print(f"{path:7}", "; ".join(f"{k} {spread(v)}" for k, v in own.items() if v), flush=True)


if __name__ == "__main__":
    for name in sys.argv[1:]:
        report(list(map(json.loads, Path(name).read_text().splitlines())))
