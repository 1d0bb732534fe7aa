"""The client's side of a large run. It finds the cluster through FORESUM_URL.

    drive.py FOLDER STAGE...

A stage is `add`, `add,announced` or `add,announced,COPIES`, `copies,COUNT` (until files have them),
`first` (the time until the table gives a ready answer), `samples` (until they are stored), `wait`
(for all its synopses), `scan,TIMES` (full scans, with no synopses), `idle`, `bare,NAME=GLOB` (adds
a table with no synopses), `repair,SECONDS` (follows what is short of copies), `collect,SECONDS`
(fetches the machines' logs, and their new usage at that grain), or a file of traffic with options,
as in `steady.jsonl,patience=90,jobs=50`. That has lines of JSON with `at_seconds`, `analyst`,
`kind` and `sql`. The options are `patience` in seconds, `jobs`, `speed` (a multiple of the rate),
`clients` (processes), `connected` (beforehand), `at_once` and `stop_when_ready`. Each job's record
is kept in FOLDER. Exact answers are checked against truth.py's digests in FOLDER/truth.jsonl, if it
is there, and against earlier answers to the same text. Bounds are checked against exact answers. Of
a long load, only some jobs' logs are kept and their answers compared.
"""

import json
import os
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime
from math import ceil, inf
from pathlib import Path

import collect
import timings
import truth

import foresum
from foresum.bench import load
from foresum.bench.oracle import coverage
from foresum.bench.traffic import Arrival
from foresum.bench.trial import run_trial

TIMES = [
    ("submit", 95),
    ("ready", 50),
    ("ready", 95),
    ("ready", 100),
    ("exact", 50),
    ("exact", 100),
]
SOURCE = "workers:*.parquet"
SHORTAGES = "chunks", "short_files", "unreachable_files", "short_shards", "build", "problem"
MOST_STUDIED = 1000
PLAIN = "SELECT country, sum(price_micros) AS spend FROM {} GROUP BY 1"


def say(stage, **facts):
    print(json.dumps({"stage": stage, "clock": round(time.time(), 2)} | facts), flush=True)


def arrivals_of(path, jobs=None, speed=1.0, at_once=False):
    lines = [json.loads(line) for line in Path(path).read_text().splitlines()][: jobs and int(jobs)]
    if at_once:
        return [Arrival(0.0, f"a{n}", a["kind"], a["sql"]) for n, a in enumerate(lines)]
    return [Arrival(a["at_seconds"] / speed, a["analyst"], a["kind"], a["sql"]) for a in lines]


def play(
    db, folder, path, patience=300, stop_when_ready=False, connected=False, clients=0, **options
):
    arrivals, url = arrivals_of(path, **options), os.environ["FORESUM_URL"]
    clients, stop = int(clients) or min(16, os.cpu_count()), bool(stop_when_ready)
    jobs = load.run_load(
        url, arrivals, clients, bool(connected), patience=patience, stop_when_ready=stop
    )
    say(Path(path).stem, event="played")
    studied = jobs[:: ceil(len(jobs) / MOST_STUDIED)]
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(lambda job: note_log(db, job), studied))
    with suppress(foresum.Error):
        note_access(db, jobs)
    check(folder, studied)
    for job in jobs:
        del job["answer"], job["early"]
    records = "".join(json.dumps(job) + "\n" for job in jobs)
    (folder / f"{Path(path).stem}-{time.time():.0f}.jobs").write_text(records)
    report(jobs)
    report_trend(Path(path).stem, jobs)
    timings.report(studied)


def note_log(db, job):
    with suppress(foresum.Error):
        events = db.job(job["id"]).log() if job["id"] else []
        job["log"] = [f"{e.age:.2f} {e.state}: {e.text}" for e in events]


def note_access(db, jobs):
    """The dearest thing that each job read, and when its coordinator took it in."""
    rows = {row["id"]: row for row in db.system("jobs")}
    for job in filter(lambda job: job["id"] in rows, jobs):
        served = rows[job["id"]]["served_by"] or []
        found = [path for path in ("layout", "files", "rollups") if path in served]
        job["submitted"] = datetime.fromisoformat(rows[job["id"]]["submitted"]).timestamp()
        job["access"] = [*found, "pruned"][0].replace("layout", "shards")


def check(folder, jobs):
    lines = (path := folder / "truth.jsonl").exists() and path.read_text().splitlines()
    digests, db = {e["sql"]: e for e in map(json.loads, lines or [])}, truth.connect()
    earlier = json.loads(seen.read_text()) if (seen := folder / "seen.json").exists() else {}
    for job in jobs:
        trial, right = load.answers_of(job), digests.get(name := truth.name_of(job["sql"]), {})
        if trial.answer is None:
            continue
        rows = db.from_arrow(trial.answer).filter(right.get("where", "true"))
        job["digest"] = digest = truth.digest(db, rows)
        if right:
            job["checked"], job["wrong"] = True, not truth.is_same(digest, right["digest"])
        if name in earlier:
            job["repeated"], job["changed"] = True, not truth.is_same(digest, earlier[name])
        earlier.setdefault(name, digest)
        if trial.early:
            job["held"], job["bounds"] = coverage(*trial.early, trial.answer)
    seen.write_text(json.dumps(earlier))


def percentile(jobs, figure, percent):
    """A job that never gets there counts as the slowest."""
    times = sorted(job[figure] or inf for job in jobs)
    return times[min(len(times) - 1, percent * len(times) // 100)]


def report_trend(stage, jobs, parts=10):
    """By when they were due. If the waits rise from part to part, a queue is growing."""
    if jobs[-1]["at"] and len(jobs) >= parts:
        cuts = [jobs[n * len(jobs) // parts : (n + 1) * len(jobs) // parts] for n in range(parts)]
        waits = {f"ready{p}": [round(percentile(c, "ready", p), 2) for c in cuts] for p in (50, 95)}
        say(stage, event="trend", **waits, lag=round(max(job["lag"] for job in jobs), 2))


def report(jobs):
    rows = defaultdict(list)
    counts = ["error", "checked", "wrong", "repeated", "changed", "held", "bounds"]
    for name in ("kind", "access"):
        for job in sorted(jobs, key=lambda job: job.get(name, "unknown")):
            rows[job.get(name, "unknown")].append(job)
    names = [
        "jobs",
        *(f"{figure}{percent}" for figure, percent in TIMES),
        *counts,
        "to ready",
        "cost",
    ]
    print(" " * 11, *(f"{name:>8}" for name in names))
    for name, some in [*rows.items(), ("all", jobs)]:
        times = [percentile(some, *each) for each in TIMES]
        sums = [sum(v if type(v := job.get(c)) is int else bool(v) for job in some) for c in counts]
        costs = [sum(job[name] or 0 for job in some) for name in ("cost_at_ready", "cost")]
        cells = [
            *(f"{t:8.2f}" for t in times),
            *(f"{n:8}" for n in sums),
            *(f"{c:8.3f}" for c in costs),
        ]
        print(f"{name:11} {len(some):8}", *cells, flush=True)


def time_first(db):
    trial = run_trial(db, PLAIN.format("events"), time.monotonic(), stop_when_ready=True)
    say("first", event="timed", ready=trial.ready, is_early=not trial.exact, error=trial.error)
    note_log(db, job := {"id": trial.id})
    say("first", event="logged", log=job.get("log"))


def add(db, follow="watched", copies=None):
    copies = copies and int(copies)
    db.add_table("events", SOURCE, seed=1, replace=True, follow=follow, copies=copies)


def await_copies(db, count):
    db.table("events").alter(copies=count)
    while time.sleep(3) or any(row["short_files"] for row in db.system("tables")):
        pass


def await_samples(db):
    ask = "SELECT progress FROM system.synopses WHERE table_name = 'events' AND kind = 'samples'"
    while db.submit(ask).result()[0].to_pylist() != [1]:
        time.sleep(1)


def time_scans(db, times=8):
    table = db.add_table("bare", SOURCE, samples=False, replace=True)
    for _ in range(int(times)):  # the first reads from disk, and each planner loads the table
        began, job = time.monotonic(), db.submit(PLAIN.format("bare"), reuse=False)
        *_, last = job.snapshots()
        seconds = time.monotonic() - began
        rate = round(len(last.chunks.scanned) / seconds)
        say("scan", event="timed", seconds=round(seconds, 2), chunks_a_second=rate)
        note_log(db, record := {"id": job.id})
        say("scan", event="logged", log=record.get("log"))
    table.drop()


def describe_table(db, stage):
    (row,) = (row for row in db.system("tables") if row["name"] == "events")
    synopses = {row["kind"]: row["bytes"] for row in db.system("synopses")}
    facts = {name: row[name] for name in ("rows", "bytes", *SHORTAGES)}
    say(stage, event="table", **facts, synopses=synopses)


def follow_repair(db, seconds):
    """Says each change in what the table is short of."""
    end, last = time.monotonic() + seconds, None
    while time.monotonic() < end:
        with suppress(foresum.Error):
            (row,) = (row for row in db.system("tables") if row["name"] == "events")
            facts = {name: row[name] for name in SHORTAGES}
            facts |= {row["kind"]: row["chunks"] for row in db.system("synopses")}
            if facts != last:
                say("repair", event="timed", **(last := facts))
        time.sleep(3)


@contextmanager
def watched(db, stage):
    """Says the fewest workers and fit coordinators that the pool showed, and its slowest reply."""
    done, seen = threading.Event(), []

    def watch():
        while not done.wait(2):
            began, workers, fit = time.monotonic(), 0, 0
            with suppress(foresum.Error):
                pool = db.pool()
                workers, fit = len(pool.workers), sum(pool.coordinators.values())
            seen.append((workers, fit, time.monotonic() - began))

    say(stage, event="begin")
    start = time.monotonic()
    threading.Thread(target=watch, daemon=True).start()
    yield
    done.set()
    workers, fit, seconds = zip(*seen or [(None, None, 0)], strict=True)
    pool = {"workers": min(workers), "fit": min(fit), "status": round(max(seconds), 2)}
    say(stage, event="end", seconds=round(time.monotonic() - start, 1), **pool)


def main(folder, *stages):
    Path(folder).mkdir(parents=True, exist_ok=True)
    with foresum.connect(timeout=120) as db:
        for stage, *options in (stage.split(",") for stage in stages):
            with watched(db, Path(stage).stem):
                if stage == "add":
                    add(db, *options)
                elif stage == "copies":
                    await_copies(db, int(options[0]))
                elif stage == "first":
                    time_first(db)
                elif stage == "samples":
                    await_samples(db)
                elif stage == "scan":
                    time_scans(db, *options)
                elif stage == "collect":
                    collect.main(Path(folder), *map(float, options))
                elif stage == "wait":
                    db.table("events").wait()
                elif stage == "bare":
                    for name, _, glob in (option.partition("=") for option in options):
                        db.add_table(name, f"workers:{glob}", samples=False, replace=True)
                elif stage == "repair":
                    follow_repair(db, float(options[0]))
                elif stage == "idle":
                    time.sleep(20)
                else:
                    pairs = (option.partition("=") for option in options)
                    play(db, Path(folder), stage, **{k: float(v or 1) for k, _, v in pairs})
            if stage in ("add", "wait"):
                describe_table(db, stage)


if __name__ == "__main__":
    main(*sys.argv[1:])
