"""The load benchmark: analysts who arrive on a schedule and do not wait for each other.

The arrivals are dealt to several client processes, and each job has a thread. Times run from when
a job was due, so a client that falls behind makes the figures worse and never better; `lag` shows
by how much. Answers are checked afterwards, so that DuckDB does not compete with the cluster.
"""

import base64
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from math import inf
from statistics import geometric_mean
from threading import Barrier, Event

import numpy as np
import pyarrow as pa

import foresum
from foresum.bench.oracle import Oracle
from foresum.bench.pool import Record
from foresum.bench.suite import judge
from foresum.bench.traffic import FLOODER, Arrival
from foresum.bench.trial import Trial, run_trial
from foresum.system import spawning

PERCENTILES = (50, 95, 99)
START_TIMEOUT = 120.0
WAKING_SECONDS = 0.3
"""An event wakes its threads one after another, which takes seconds if some are at work."""


def run_load(
    url: str,
    arrivals: list[Arrival],
    clients: int,
    is_connected: bool = False,
    /,
    **options: object,
) -> list[Record]:
    """A record for each job, with its answers. An analyst who `is_connected` needs no handshake."""
    clients = min(clients, len(arrivals))
    with (
        spawning() as context,
        context.Manager() as manager,
        ProcessPoolExecutor(clients, context) as processes,
    ):
        start = manager.Barrier(clients, timeout=START_TIMEOUT)
        shares = [
            processes.submit(_run_client, url, arrivals[n::clients], start, is_connected, options)
            for n in range(clients)
        ]
        return sorted((job for share in shares for job in share.result()), key=lambda j: j["at"])


def run_in_turn(url: str, arrivals: list[Arrival], **options: object) -> list[Record]:
    began, jobs = time.monotonic(), []
    with foresum.connect(url) as db:
        for arrival in arrivals:
            due = time.monotonic()
            trial = run_trial(db, arrival.sql, due, **options)
            jobs.append(_record(arrival._replace(at=due - began), 0.0, trial))
    return jobs


def warm_up(url: str, arrivals: list[Arrival]) -> None:
    """Show the cluster some traffic, and wait for the rollups that it chooses from that."""
    if arrivals:
        run_in_turn(url, arrivals, stop_when_ready=True)
        with foresum.connect(url) as db:
            db.table("events").wait()


def _run_client(
    url: str,
    arrivals: list[Arrival],
    start: Barrier,
    is_connected: bool,
    options: dict[str, object],
) -> list[Record]:
    def run(arrival: Arrival) -> tuple[float, Trial]:
        started.wait()
        time.sleep(max(0.0, (due := began + arrival.at) - time.monotonic()))
        return time.monotonic() - due, run_trial(dbs[arrival.user], arrival.sql, due, **options)

    with ExitStack() as stack:
        users = {arrival.user for arrival in arrivals}
        dbs = {user: stack.enter_context(foresum.connect(url, user)) for user in users}
        for db in dbs.values() if is_connected else ():
            for _ in url.split(","):  # calls go to the coordinators in turn
                db.table("events")
        threads = stack.enter_context(ThreadPoolExecutor(len(arrivals)))
        stack.callback((started := Event()).set)
        # To start a thread takes long once others are at work, and analysts do not take turns.
        running, began = [threads.submit(run, arrival) for arrival in arrivals], -inf
        start.wait()
        began, clock = time.monotonic() + WAKING_SECONDS, time.time() + WAKING_SECONDS
        started.set()
        results = [job.result() for job in running]
    pairs = zip(arrivals, results, strict=True)
    return [_record(arrival, *result) | {"clock": clock + arrival.at} for arrival, result in pairs]


def _record(arrival: Arrival, lag: float, trial: Trial) -> Record:
    answers = {
        "answer": None if trial.answer is None else _to_text(trial.answer),
        "early": trial.early and [_to_text(table) for table in trial.early],
    }
    return {"record": "job", **arrival._asdict(), "lag": lag, **trial.figures(), **answers}


def answers_of(job: Record) -> Trial:
    trial = Trial(answer=job["answer"] and _from_text(job["answer"]))
    if job["early"]:
        values, low, high = map(_from_text, job["early"])
        trial.early = values, low, high
    return trial


def check(oracle: Oracle, job: Record) -> Record:
    """The record, with DuckDB's time and verdict."""
    return job | judge(oracle, job["sql"], answers_of(job))


def summarise(jobs: list[Record]) -> Iterator[Record]:
    """A record for each kind of query, with the flooder's jobs apart, for all, and for the run."""
    by_kind: dict[str, list[Record]] = {}
    for job in jobs:
        by_kind.setdefault(FLOODER if job["user"] == FLOODER else job["kind"], []).append(job)
    others = [job for job in jobs if job["user"] != FLOODER]
    for kind, some in [*sorted(by_kind.items()), ("all", others)]:
        record: Record = {"record": "kind", "kind": kind} | _totals(some)
        for figure in ("ready", "exact"):
            times = [job[figure] for job in some if job[figure] is not None]
            for p in PERCENTILES:
                value = float(np.percentile(times, p, method="higher")) if times else None
                record[f"{figure}_p{p}"] = value
            record[f"{figure}_geomean"] = geometric_mean(times) if times else None
        yield record
    ends = (job["at"] + (job["exact"] or job["ready"] or 0.0) for job in jobs)
    texts = len({job["sql"] for job in jobs})
    whole = {"texts": texts, "seconds": max(ends), "lag": max(job["lag"] for job in jobs)}
    yield {"record": "run"} | _totals(jobs) | whole | _verdicts(jobs)


def _totals(jobs: list[Record]) -> Record:
    refused = sum(job["is_refused"] for job in jobs)
    return {
        "jobs": len(jobs),
        "refused": refused,
        "failed": sum(job["error"] is not None for job in jobs) - refused,
        "cost": sum(job["cost"] or 0.0 for job in jobs),
    }


def _verdicts(jobs: list[Record]) -> Record:
    if "duckdb" not in jobs[0]:
        return {}
    sums = {name: sum(job[name] for job in jobs) for name in ("duckdb", "covered", "bounds")}
    return sums | {"wrong": sum(job["is_right"] is False for job in jobs)}


def _to_text(table: pa.Table) -> str:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return base64.b64encode(sink.getvalue()).decode()


def _from_text(text: str) -> pa.Table:
    return pa.ipc.open_stream(base64.b64decode(text)).read_all()
