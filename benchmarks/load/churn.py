"""Drill-down traffic on a pool whose workers are replaced, or doubled.

    python -m benchmarks.load.churn FOLDER [--workers 40] [--own-disks] [--runs rolling waves ...]

Each run starts a cluster, builds the table's synopses for the traffic, and measures the calm pool.

    rolling    replaces each worker in turn, one in --gap seconds, every other with no notice
    waves      replaces 30% of the workers at a time, with 30 s of notice, until all are new
    doubling   keeps a pool of half the size busy, and then adds the other half
    whole      keeps a pool busy that had the full size from the start, which doubling cannot beat

A new worker has a new name and an empty disk. With --own-disks, the files are on the first workers'
own disks, in two copies. Every exact answer is checked against DuckDB's. The files are written to
FOLDER once and kept. Each worker needs about 0.5 GB of memory, and its class's share of a core.
"""

import argparse
import json
import os
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import partial
from itertools import islice
from pathlib import Path

import numpy as np

import foresum
from foresum.bench.adlog import AdLog
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.oracle import Oracle, is_same
from foresum.bench.trial import run_trial
from foresum.model.machine import CLASSES
from foresum.model.tuning import CellTuning, RollupTuning, Tuning

QUESTIONS, USERS, PATIENCE = 40, 16, 120
ROUND, BUSY_JOBS = 3 * QUESTIONS, 2
"""A busy pool has so many jobs open for each worker of its full size."""
NOTICE_SECONDS, WAVE_SHARE, SETTLING_SECONDS = 30, 0.3, 20
SETTLED = RollupTuning(follows_traffic=False)
"""A large table's synopses rest for hours between two choices. This one's are made to do so."""


def say(step, **figures):
    print(json.dumps({"step": step, **figures}), flush=True)


class Bench:
    def __init__(self, options):
        self.options, self.folder = options, options.folder.absolute()
        self.files = self.folder / f"files-{options.chunks}-{options.rows}"
        if not self.files.exists():
            (draft := self.folder / "draft").mkdir(parents=True, exist_ok=True)
            log = AdLog(options.chunks, options.rows, seed=1)
            with ProcessPoolExecutor(options.cores) as processes:
                list(processes.map(partial(log.write, draft), range(options.chunks)))
            draft.rename(self.files)
        asked = Drilldowns(0, None).questions(random.Random(3))
        self.questions = list(islice((sql for kind, sql in asked if kind != "wide"), QUESTIONS))
        oracle = Oracle(self.files, threads=options.cores)
        self.truths = {sql: oracle.answer(sql)[0] for sql in self.questions}

    @contextmanager
    def pool(self, size):
        shutil.rmtree(home := self.folder / "cluster", ignore_errors=True)
        tuning = Tuning(cells=CellTuning(self.options.cell_size), rollups=SETTLED)
        with foresum.LocalCluster(
            home, self.options.coordinators, 0, tuning=tuning
        ) as self.cluster:
            workers = [self.add_worker() for _ in range(size)]
            self.cluster.wait()
            self.users = [foresum.connect(self.cluster.url, f"user{n}") for n in range(USERS)]
            self.db, source = foresum.connect(self.cluster.url, timeout=1800), self.files
            if self.options.own_disks:
                source = "workers:logs"
                for number, path in enumerate(sorted(self.files.iterdir())):
                    step = 1 + number // size % (size - 1)
                    for worker in workers[number % size], workers[(number + step) % size]:
                        (logs := worker.folder / "chunks/logs").mkdir(parents=True, exist_ok=True)
                        shutil.copy(path, logs)
            table = self.db.add_table("events", source, seed=1)
            for sql in self.questions:
                self.db.submit(sql, error=0.5, stop_when_ready=True).wait_ready()
            table.wait()
            yield workers
            self.check_nodes()
        shutil.rmtree(home)

    def check_nodes(self):
        """A replaced worker has no folder. Any other exit fails the run, and its log stays."""
        for node in self.cluster.nodes:
            if node.folder.exists() and not node.is_running:
                raise RuntimeError(f"{node.name} has exited by itself: see {node.folder}")

    def add_worker(self):
        return self.cluster.add_worker(CLASSES[self.options.machine])

    def replace(self, workers, notice):
        """Returns the seconds that the slowest took to leave."""
        self.check_nodes()
        began = time.monotonic()
        for worker in workers:
            self.add_worker()
            if notice:
                os.kill(worker.pids[0], signal.SIGTERM)
        while any(w.is_running for w in workers) and time.monotonic() < began + notice:
            time.sleep(0.1)
        for worker in workers:
            worker.kill()
            shutil.rmtree(worker.folder)
        return round(time.monotonic() - began, 1)

    def ask(self, number, due):
        sql = self.questions[number % QUESTIONS]
        trial = run_trial(self.users[number % USERS], sql, due, PATIENCE)
        is_wrong = trial.answer is not None and not is_same(sql, trial.answer, self.truths[sql])
        return trial.ready or PATIENCE, trial.error, is_wrong, time.monotonic()

    def steadily(self, step, meanwhile):
        """Jobs arrive at a fixed rate until `meanwhile` returns."""
        with ThreadPoolExecutor(256) as threads:
            changes, began, jobs = threads.submit(meanwhile), time.monotonic(), []
            while not changes.done():
                due = began + len(jobs) / self.options.rate
                time.sleep(max(0, due - time.monotonic()))
                jobs.append(threads.submit(self.ask, len(jobs), due))
        self.report(
            step,
            [job.result() for job in jobs],
            slowest_drain=changes.result(),
            seconds=round(time.monotonic() - began),
        )

    def report(self, step, jobs, **more):
        waits, errors, wrong, _ = zip(*jobs, strict=True)
        ready = {f"p{p}": round(float(np.percentile(waits, p)), 2) for p in (50, 95, 100)}
        packs = sorted(w["packs"] or 0 for w in self.db.system("workers") if w["state"] != "absent")
        failures = [error for error in errors if error]
        counts = {"jobs": len(jobs), "wrong": sum(wrong), "failed": len(failures)}
        info = self.db.table("events").info
        [row] = self.db.system("tables")
        state = {"packs": [packs[0], packs[-1]], "files": info.chunks, "samples": info.samples}
        state |= {name: row[name] for name in ("short_files", "unreachable_files", "short_shards")}
        say(step, **counts, ready=ready, **state, **more, errors=failures[:3])


def in_turns(bench, step, at_once, gap, notice_of):
    def replace_all():
        took = []
        for turn, first in enumerate(range(0, len(workers), at_once)):
            took.append(bench.replace(workers[first : first + at_once], notice_of(turn)))
            time.sleep(max(0, gap - took[-1]))
        time.sleep(SETTLING_SECONDS / 2)
        return max(took)

    with bench.pool(bench.options.workers) as workers:
        bench.steadily("calm", lambda: time.sleep(bench.options.calm))
        bench.steadily(step, replace_all)


def rolling(bench):
    in_turns(bench, "rolling", 1, bench.options.gap, lambda turn: turn % 2 * NOTICE_SECONDS)


def waves(bench):
    at_once = int(np.ceil(WAVE_SHARE * bench.options.workers))
    in_turns(bench, "waves", at_once, 1.5 * NOTICE_SECONDS, lambda _: NOTICE_SECONDS)


@contextmanager
def kept_busy(bench):
    """Gives the jobs, and a function that waits for some seconds and gives their jobs a second.

    No job is asked until the one a round before it has ended, or short jobs would take over.
    """

    def ask_all():
        while not is_over.is_set():
            wait(jobs[-ROUND : 1 - ROUND])
            room.acquire()
            jobs.append(threads.submit(bench.ask, len(jobs), time.monotonic()))
            jobs[-1].add_done_callback(lambda _: room.release())

    def rate_over(seconds):
        """It times whole sets of the questions."""
        first, began = len(jobs), time.monotonic()
        time.sleep(seconds)
        count = -(-(len(jobs) - first) // QUESTIONS) * QUESTIONS
        while len(jobs) < first + count:
            time.sleep(0.02)
        return round(count / (time.monotonic() - began), 2)

    most, jobs, is_over = BUSY_JOBS * bench.options.workers, [], threading.Event()
    room = threading.Semaphore(most)
    with ThreadPoolExecutor(1 + most) as threads:
        asking = threads.submit(ask_all)
        try:
            rate_over(2 * SETTLING_SECONDS)
            yield jobs, rate_over
        finally:
            is_over.set()
            asking.result()


def whole(bench):
    with bench.pool(bench.options.workers):
        with kept_busy(bench) as (jobs, rate_over):
            rate = rate_over(bench.options.calm)
        bench.report("whole", [job.result() for job in jobs], rate=rate)


def doubling(bench):
    with bench.pool(bench.options.workers // 2) as workers:
        with kept_busy(bench) as (jobs, rate_over):
            before, began = rate_over(bench.options.calm), time.monotonic()
            for _ in workers:
                bench.add_worker()
            at_first, after = rate_over(2 * SETTLING_SECONDS), rate_over(bench.options.calm)
            rates = {"before": before, "at_first": at_first, "after": after}
            rates |= {"gain": round(after / before, 2), "seconds": round(time.monotonic() - began)}
        bench.report("doubling", [job.result() for job in jobs], **rates)


def main():
    runs = {run.__name__: run for run in (rolling, waves, doubling, whole)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--workers", type=int, default=40)
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--machine", choices=CLASSES, default="slow")
    parser.add_argument("--chunks", type=int, default=400)
    parser.add_argument("--rows", type=int, default=250_000, help="of each chunk")
    parser.add_argument("--cores", type=int, default=4, help="for the files and true answers")
    parser.add_argument("--cell-size", type=int, default=32, help="at 8, 40 workers have cells")
    parser.add_argument("--own-disks", action="store_true")
    parser.add_argument("--rate", type=float, default=1.0, help="jobs a second")
    parser.add_argument("--calm", type=float, default=80, help="seconds")
    parser.add_argument("--gap", type=float, default=15, help="seconds")
    parser.add_argument("--runs", nargs="*", choices=runs, default=list(runs))
    bench = Bench(options := parser.parse_args())
    for name in options.runs:
        runs[name](bench)


if __name__ == "__main__":
    main()
