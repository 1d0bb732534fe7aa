"""A table of small files that gains one a second and then loses a day, under drill-down traffic.

    python -m benchmarks.load.growing FOLDER [--files 20000] [--seconds 600]
        [--runs refresh growing ...]

The files are written to FOLDER once and kept. They take about 1 GB however many there are, unless
ROWS in the environment asks for other than 20 million rows. Each run starts a new cluster there,
and prints a line of JSON for each step. Answers are checked against DuckDB over the files that they
list: some of the dashboards' last ones, and of the traffic's.

`versions` weighs what a new file and its synopses add to a coordinator. `refresh` adds one file at
a time, and times the refresh and the next count. `dashboard` times twenty queries that repeat, and
`sliding` eight whose windows move with `now()`. `still` and `growing` ask the same questions at
the same times. Give each a cluster of its own, or the second would find rollups that were chosen
for its very questions.
"""

import argparse
import json
import os
import random
import shutil
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from itertools import islice
from pathlib import Path

import duckdb
import numpy as np
import psutil
import pyarrow.parquet as pq

import foresum
from foresum.bench.adlog import DAYS, AdLog
from foresum.bench.drilldowns import Drilldowns

ROWS, SPARE = int(os.environ.get("ROWS", 20_000_000)), 700
RUNS = ["versions", "refresh", "dashboard", "sliding", "still", "growing"]


def write(folder, count, number):
    """The files past `count` have more rows of the last day."""
    extra, of_a_day = divmod(number - count, count // DAYS)
    log = AdLog(count, ROWS // count, seed=1 + max(0, extra + 1))
    rows = log.chunk(number if number < count else count - 1 - of_a_day)
    pq.write_table(rows, folder / f"chunk-{number:05}.parquet")


class Files:
    """All lie in `all`. The table's folder has copies of some, and is made anew for each run."""

    def __init__(self, folder, count):
        self.all, self.table, self.count = folder / f"files-{count}", folder / "events", count
        if not self.all.exists():
            (draft := folder / "draft").mkdir(parents=True, exist_ok=True)
            with ProcessPoolExecutor(min(8, os.cpu_count())) as pool:
                list(pool.map(partial(write, draft, count), range(count + SPARE), chunksize=50))
            draft.rename(self.all)
        self._names = sorted(path.name for path in self.all.iterdir())
        shutil.rmtree(self.table, ignore_errors=True)
        self.table.mkdir()
        self.added = 0
        for _ in range(count):
            self.add()

    def add(self):
        shutil.copyfile(self.all / self._names[self.added], draft := self.table / ".draft")
        draft.rename(self.table / self._names[self.added])
        self.added += 1

    def lose_a_day(self):
        for name in self._names[: self.count // DAYS]:
            (self.table / name).unlink()

    def check(self, sql, snapshot):
        paths = [
            str(self.all / Path(p).name) for p in snapshot.chunks.scanned + snapshot.chunks.pruned
        ]
        with duckdb.connect(config={"threads": 4}) as duck:
            duck.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
            duck.read_parquet(paths).create_view("events")
            truth = duck.sql(sql).to_arrow_table()
        rows = [
            sorted(map(repr, zip(*(map(rounded, c.to_pylist()) for c in t.columns), strict=True)))
            for t in (truth, snapshot.values)
        ]
        assert rows[0] == rows[1], sql


def rounded(value):
    return float(f"{value:.7g}") if isinstance(value, float) else value


def say(step, **figures):
    print(json.dumps({"step": step, **figures}, default=float), flush=True)


def spread(seconds):
    return {name: round(np.percentile(seconds, p), 3) for name, p in (("p50", 50), ("p95", 95))} | {
        "max": round(max(seconds), 3)
    }


def megabytes(paths):
    sizes = 0
    for path in paths:
        with suppress(FileNotFoundError):
            sizes += path.stat().st_size
    return round(sizes / 1e6, 2)


def footprint(cluster):
    memory = dict.fromkeys(("coordinator", "worker"), 0)
    for node in cluster.nodes:
        for pid in node.pids:
            with suppress(psutil.Error):
                memory[node.role] += psutil.Process(pid).memory_full_info().pss >> 20
    packs = megabytes(cluster.folder.glob("worker-*/packs/*"))
    return {"packs_mb": packs, "memory_mb": memory, "tables_mb": megabytes(blobs(cluster))}


def blobs(cluster):
    return set(cluster.nodes[0].folder.glob("blobs/*/catalog*"))


def timed(work):
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def refresh(cluster, db, files, _):
    def count():
        manifest = db.submit("SELECT count(*) FROM events", reuse=False).wait_exact().manifest
        assert len(manifest.scanned) == files.added

    table, refreshes, answers, settled = db.table("events"), [], [], []
    for _ in range(12):
        files.add()
        refreshes.append(timed(table.refresh))
        answers.append(refreshes[-1] + timed(count))
        time.sleep(0.5)
        settled.append(timed(count))
    times = {"refresh": refreshes, "and_answer": answers, "settled_answer": settled}
    say("refresh", **{name: spread(each) for name, each in times.items()})


def versions(cluster, db, files, _):
    sizes = []
    for _ in range(6):
        db.table("events").wait()
        before = blobs(cluster)
        files.add()
        db.table("events").refresh().wait()
        sizes.append(megabytes(blobs(cluster) - before))
    say("versions", version_mb=spread(sizes))


def questions(count, seed):
    asked = Drilldowns(0, None).questions(random.Random(seed))
    return list(islice((sql for kind, sql in asked if kind != "wide"), count))


def dashboard(cluster, db, files, _, tiles=None, step="dashboard"):
    def show():
        snapshots[:] = [db.submit(sql).wait_exact() for sql in tiles]

    tiles, snapshots = tiles or list(dict.fromkeys(questions(40, 7)))[:20], []
    first, unchanged, changed = timed(show), [], []
    for _ in range(6):
        show()
        unchanged.append(timed(show))
        files.add()
        db.table("events").refresh()
        changed.append(timed(show))
    for sql, snapshot in [*zip(tiles, snapshots, strict=True)][::5]:
        moment = datetime.fromtimestamp(db.job(snapshot.manifest.job).submitted, UTC)
        files.check(sql.replace("now()", f"TIMESTAMPTZ '{moment}'"), snapshot)
    say(step, first=round(first, 2), unchanged=spread(unchanged), after_a_file=spread(changed))


def sliding(cluster, db, files, options):
    """The windows begin inside the data, and pass about a file a second."""
    speed, origin = DAYS * 86_400 // files.count, time.time()
    passed = f"to_seconds((epoch(now()) - {origin}) * {speed})"
    tiles = [
        f"SELECT {key}, sum(bid_cpm * latency_ms), count(*) FROM events "
        f"WHERE ts >= TIMESTAMP '2026-11-{day:02}' + {passed} AND user_id % 7 = 3 GROUP BY ALL"
        for key in ("country", "device", "format", "advertiser_id")
        for day in (16, 23)
    ]
    tiles = [sql.replace("= 3", f"= {number % 5}") for number, sql in enumerate(tiles)]
    dashboard(cluster, db, files, options, tiles, "sliding")


def traffic(cluster, db, files, options, step, change):
    def ask(number, sql, due):
        time.sleep(max(0, due - time.monotonic()))
        try:
            job = users[number % len(users)].submit(sql, reuse=False)
            job.wait_ready()
            waited = time.monotonic() - due
            return waited, job.wait_exact()
        except foresum.Error as error:
            return float("inf"), error

    users = [foresum.connect(cluster.url, f"user{number}") for number in range(16)]
    for job in [db.submit(sql, error=0.5, stop_when_ready=True) for sql in questions(40, 2)]:
        job.wait_ready()  # rollups are chosen by these
    db.table("events").wait()
    asked, dice = questions(int(options.seconds * options.rate), 3), random.Random(1)
    began = time.monotonic()
    dues = sorted(began + dice.uniform(0, options.seconds) for _ in asked)
    with ThreadPoolExecutor(64) as threads:
        jobs = threads.map(ask, range(len(asked)), asked, dues)
        for second in range(options.seconds):
            time.sleep(max(0, began + second - time.monotonic()))
            change(second)
            if second % (options.seconds // 5) == 0:
                say(f"{second} s", **footprint(cluster))
        waits, ends = zip(*jobs, strict=True)
    failures = [str(end) for end in ends if isinstance(end, Exception)]
    done = [(sql, e) for sql, e in zip(asked, ends, strict=True) if not isinstance(e, Exception)]
    moved = [(sql, end) for sql, end in done if end.moves]
    counts = {"jobs": len(asked), "stale": sum(bool(e.stale) for _, e in done), "moved": len(moved)}
    say(step, ready=spread(np.minimum(waits, 1e6)), **counts, failures=failures)
    say(f"after {step}", **footprint(cluster), waits=np.round(waits, 2).tolist())
    for sql, snapshot in done[:: len(done) // 6 + 1] + moved:
        files.check(sql, snapshot)


def still(cluster, db, files, options):
    traffic(cluster, db, files, options, "still", lambda _: None)


def growing(cluster, db, files, options):
    def grow(second):
        files.lose_a_day() if second == options.seconds * 9 // 10 else files.add()

    traffic(cluster, db, files, options, "growing", grow)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--rate", type=float, default=0.2, help="jobs a second")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--runs", nargs="*", choices=RUNS, default=RUNS[:4])
    options = parser.parse_args()
    files, home = Files(options.folder.absolute(), options.files), options.folder / "cluster"
    shutil.rmtree(home, ignore_errors=True)
    with (
        foresum.LocalCluster(home, options.coordinators, options.workers) as cluster,
        foresum.connect(cluster.url, timeout=600) as db,
    ):
        adding = timed(lambda: db.add_table("events", files.table, seed=1))
        building = timed(db.table("events").wait)
        size = megabytes(files.table.iterdir())
        say("build", add=round(adding, 1), build=round(building, 1), mb=size, **footprint(cluster))
        for run in options.runs:
            globals()[run](cluster, db, files, options)


if __name__ == "__main__":
    main()
