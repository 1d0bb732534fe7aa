"""Hundreds of analysts who each submit a job at the same moment, round after round.

    python -m benchmarks.load.crowd FOLDER DATA [--rounds plain all]
        [--traffic WARM.jsonl PLAY.jsonl]

DATA is a folder of the ad log. The cluster has three coordinators and is kept in FOLDER, with the
synopses that it built from other traffic. A round is named for the kind of job that it plays, or is
`all`. Every job runs to its exact answer. Each round prints its times and failures, its CPU in
milliseconds a job, and what the coordinators logged. `--check` compares answers with DuckDB's.
"""

import argparse
import json
import os
import random
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from math import inf
from pathlib import Path

import foresum
from benchmarks.latency.fixed_cost import command, cpu_seconds
from foresum.bench import load
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.oracle import Oracle
from foresum.bench.traffic import Arrival

TIMES = [("submit", 50), ("submit", 95), ("ready", 50), ("ready", 95), ("exact", 100)]


def arrivals(path, seed, kind, count):
    if path:
        asked = (
            (job["kind"], job["sql"]) for job in map(json.loads, path.read_text().splitlines())
        )
    else:
        asked = Drilldowns(0, None).questions(random.Random(seed))
    wanted = islice((job for job in asked if kind in ("all", job[0])), count)
    return [Arrival(0.0, f"a{number}", *job) for number, job in enumerate(wanted)]


def gist(text):
    return re.sub(r"[0-9a-f]*\d[0-9a-f]*", "N", text)[-70:]


def logged(cluster):
    """How many submits the coordinators have answered, and each of their warnings."""
    counts = Counter()
    for node in cluster.nodes[:3]:
        for line in (node.folder / "node.log").read_text().splitlines():
            entry = json.loads(line) if line.startswith("{") else {"level": "", "message": line}
            if entry["level"] != "info" or entry["message"].startswith(
                ("job submitted", "adopted")
            ):
                counts[gist(entry["message"])] += 1
    return counts


def play(cluster, kind, seed, options):
    asked = arrivals(options.traffic[1], seed, kind, options.jobs)
    cpu, said = cpu_seconds(cluster), logged(cluster)
    jobs = load.run_load(cluster.url, asked, options.clients, patience=options.patience)
    cpu, said = cpu_seconds(cluster) - cpu, logged(cluster) - said
    line = [f"{kind}: {len(jobs)} jobs"]
    for figure, percent in TIMES:
        ordered = sorted(job[figure] or inf for job in jobs)
        line.append(f"{figure}{percent} {ordered[(len(jobs) - 1) * percent // 100]:.2f}")
    errors = Counter(gist(job["error"]) for job in jobs if job["error"])
    line += [f"failed {errors.total()}", f"submits {said.pop('job submitted', 0)}", "CPU"]
    line += [f"{name} {1000 * seconds / len(jobs):.1f}" for name, seconds in sorted(cpu.items())]
    if options.records:
        facts = ({name: job[name] for name in ("kind", "sql", "ready", "exact")} for job in jobs)
        options.records.write_text("".join(json.dumps(each) + "\n" for each in facts))
    if options.check:
        oracle = Oracle(options.data, os.cpu_count())
        verdicts = Counter(load.check(oracle, job)["is_right"] for job in jobs[: options.check])
        line.append(f"right {verdicts[True]} wrong {verdicts[False]}")
    print(*line, *errors.most_common(2), *said.most_common(2), flush=True)


def prepare(cluster, options):
    with foresum.connect(cluster.url) as db:
        if not db.tables():
            table = db.add_table("events", options.data.absolute(), seed=1).wait()
            warming = [[job] for job in arrivals(options.traffic[0], 1, "all", options.warm)]
            with ThreadPoolExecutor(8) as threads:
                for job in warming:
                    threads.submit(load.run_in_turn, cluster.url, job, stop_when_ready=True)
            table.wait()
    load.run_load(cluster.url, arrivals(options.traffic[0], 1, "all", options.warm), 2)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--rounds", nargs="*", default=["plain", "all"])
    parser.add_argument("--traffic", nargs=2, type=Path, default=[None, None])
    parser.add_argument("--jobs", type=int, default=600)
    parser.add_argument("--seed", type=int, default=2, help="and one more for each later round")
    parser.add_argument("--warm", type=int, default=200, help="jobs that the table learns from")
    parser.add_argument("--workers", type=int)
    parser.add_argument("--planners", type=int, help="of each coordinator")
    parser.add_argument("--gateways", type=int, help="of each coordinator")
    parser.add_argument("--clients", type=int, default=8, help="processes")
    parser.add_argument("--patience", type=float, default=150, help="seconds for a job")
    parser.add_argument("--check", type=int, default=0, help="answers of each round")
    parser.add_argument("--records", type=Path, help="for the last round's jobs")
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    settings = {"planners": options.planners, "gateways": options.gateways}
    if options.tls:
        if not (secrets := (options.folder / "secrets").absolute()).exists():
            command("certificates", secrets, "127.0.0.1")
        token = command("token", "root", "--operator", "--certificates", secrets)
        os.environ.update(FORESUM_TOKEN=token, FORESUM_CA=str(secrets / "ca.pem"))
        settings["certificates"] = secrets / "127.0.0.1"
    with foresum.LocalCluster(
        options.folder / "cluster", 3, options.workers, **settings
    ) as cluster:
        prepare(cluster, options)
        for seed, kind in enumerate(options.rounds, options.seed):
            time.sleep(1)
            play(cluster, kind, seed, options)


if __name__ == "__main__":
    main()
