"""The client's side of a large run. It finds the cluster through FORESUM_URL.

drive.py FOLDER queries             list every query of the run, for truth.py
drive.py FOLDER STAGE...            run these stages, and keep their records in FOLDER
drive.py FOLDER check TRUTH         check all the kept records against truth.py's answers
"""

import json
import os
import sys
import time
from pathlib import Path

import duckdb
import pyarrow.parquet as pq
from truth import answer_path

import foresum
from foresum.bench import load
from foresum.bench.suite import queries
from foresum.bench.traffic import Arrival, Traffic

CROWDS = {
    "steady": Traffic(jobs=100, rate=0.5, wide_share=0.015, seed=11),
    "burst": Traffic(jobs=600, rate=None, wide_share=0, seed=12),
    "pileup": Traffic(jobs=600, rate=None, wide_share=0, seed=12),
    "calm": Traffic(jobs=100, rate=2, wide_share=0, seed=13),
    "faults": Traffic(jobs=100, rate=2, wide_share=0, seed=13),
}
SINGLES = [query for query in queries() if query.kind != "wide"]
BROAD = [query for query in SINGLES if query.kind == "broad"]
WIDE = "SELECT user_id, count(*) AS n, sum(price_micros) AS spend FROM events GROUP BY 1"
FOLDED = "SELECT user_id % 1009 AS k, {} AS n, sum({}) AS spend FROM events GROUP BY 1"
"""The wide answer is checked through these sums of it, and by its keys being distinct."""


def say(stage, **facts):
    print(json.dumps({"stage": stage, "clock": round(time.time(), 1)} | facts), flush=True)


def run(folder, stage, arrivals, **options):
    url = os.environ["FORESUM_URL"]
    jobs = load.run_load(url, arrivals, 8, **options)
    (folder / f"{stage}-{time.time():.0f}.jobs").write_text(json.dumps(jobs))
    for record in load.summarise(jobs):
        say(stage, **record)


def crowd(stage):
    """In the burst each analyst has one job. Elsewhere a few analysts have most of them."""
    arrivals = CROWDS[stage].arrivals()
    if stage == "burst":
        return [arrival._replace(user=f"analyst-{n}") for n, arrival in enumerate(arrivals)]
    return arrivals


def singles(folder, stage, chosen, gap, **options):
    arrivals = [Arrival(n * gap, "analyst", q.name, q.sql) for n, q in enumerate(chosen)]
    run(folder, stage, arrivals, **options)


def add_table(db, samples):
    began = time.monotonic()
    table = db.add_table("events", "workers:*.parquet", samples=samples, seed=1, replace=True)
    added = time.monotonic()
    table.wait()
    say("table", samples=samples, add=added - began, sample=time.monotonic() - added)


def wide(db, folder):
    began = time.monotonic()
    events = db.submit(WIDE, reuse=False).result()
    seconds, check = time.monotonic() - began, duckdb.connect()
    check.register("events", events)
    folded = check.sql(FOLDED.format("sum(n)::BIGINT", "spend")).to_arrow_table()
    pq.write_table(folded, folder / "wide.parquet")
    distinct = check.sql("SELECT count(DISTINCT user_id) FROM events").fetchall()[0][0]
    say("wide", seconds=seconds, groups=len(events), distinct=distinct)


class Truth:
    def __init__(self, folder):
        self._folder = folder

    def has(self, sql):
        return answer_path(self._folder, sql).exists()

    def answer(self, sql):
        return pq.read_table(answer_path(self._folder, sql)), 0.0


def check(folder, truth):
    for path in sorted(folder.glob("*.jobs")):
        every = json.loads(path.read_text())
        jobs = [load.check(truth, job) for job in every if truth.has(job["sql"])]
        sums = {
            name: sum(job[name] or 0 for job in jobs) for name in ("is_right", "covered", "bounds")
        }
        wrong = [job["sql"] for job in jobs if job["is_right"] is False]
        say(path.stem, jobs=len(every), unchecked=len(every) - len(jobs), wrong=wrong, **sums)
    if (folder / "wide.parquet").exists():
        want = truth.answer(FOLDED.format("count(*)", "price_micros"))[0].sort_by("k")
        say("wide", is_right=pq.read_table(folder / "wide.parquet").sort_by("k").equals(want))


def main(folder, *stages):
    folder = Path(folder)
    if stages == ("queries",):
        texts = {arrival.sql for stage in CROWDS for arrival in crowd(stage)}
        texts |= {query.sql for query in SINGLES} | {FOLDED.format("count(*)", "price_micros")}
        first = [query.sql for query in BROAD]
        return print(json.dumps(first + sorted(texts.difference(first))))
    if stages[0] == "check":
        return check(folder, Truth(stages[1]))
    with foresum.connect() as db:
        actions = {
            "table": lambda: add_table(db, samples=True),
            "singles": lambda: singles(folder, "singles", SINGLES, 3.0),
            "early": lambda: singles(folder, "early", BROAD * 10, 0.25, stop_when_ready=True),
            "idle": lambda: time.sleep(20),
            "wide": lambda: wide(db, folder),
            "cold": lambda: (add_table(db, samples=False), singles(folder, "cold", BROAD[:2], 6.0)),
        }
        for stage in stages:
            say(stage, event="begin")
            if stage in CROWDS:
                run(folder, stage, crowd(stage))
            else:
                actions[stage]()
            say(stage, event="end")
    return None


if __name__ == "__main__":
    main(*sys.argv[1:])
