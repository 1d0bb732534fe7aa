"""The cluster, table and traffic that the scenarios share, and the right answers."""

import itertools
import json
import math
import multiprocessing
import random
import re
import resource
import shutil
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress

import duckdb

import foresum
from benchmarks.failures import rig as r
from benchmarks.failures.rig import now
from benchmarks.failures.scenarios import PATIENCE, SCAN, SCENARIOS, Run, capacity
from foresum.bench.drilldowns import Drilldowns

FILES = {
    "shared": "in a folder that all workers see",
    "s3": "in S3",
    "disks": "on workers' disks, each put on two workers in different racks",
    "disk": "on workers' disks, each put on one worker, with --copies",
    "announced": "the same, and announced",
}
SETTINGS = "[tuning.rollups]\nfollows_traffic = false\n"
LACKS = "unreachable_files", "short_files", "short_shards"
AFTER = 12.0


def arrivals_in(traffic):
    if traffic:
        return [json.loads(line) for line in traffic.read_text().splitlines()]
    arrivals = Drilldowns(300, 2.0).arrivals()
    return [{"at_seconds": each.at, "analyst": each.user, "sql": each.sql} for each in arrivals]


def plain_rows(table):
    def plain(value):
        return math.inf if isinstance(value, float) and math.isnan(value) else value

    rows = zip(*(map(plain, column.to_pylist()) for column in table.columns), strict=True)
    return sorted(rows, key=lambda row: [str(v) for v in row if not isinstance(v, float)])


def truths(data, texts):
    resource.setrlimit(resource.RLIMIT_DATA, (4 << 30, 4 << 30))
    db = duckdb.connect(config={"threads": 2, "memory_limit": "2GB"})
    db.execute(f"CREATE VIEW events AS FROM '{data}/*.parquet'")
    return {sql: plain_rows(db.sql(sql).to_arrow_table()) for sql in texts}


def agrees(rows, truth):
    def is_same(a, b):
        is_float = None not in (a, b) and float in (type(a), type(b))
        return math.isclose(a, b, rel_tol=1e-9) if is_float else a == b

    pairs = (pair for a, b in zip(rows, truth, strict=True) for pair in zip(a, b, strict=True))
    return len(rows) == len(truth) and all(itertools.starmap(is_same, pairs))


class World:
    def __init__(self, args, folder):
        self.args, self.s3, self.homes, self.proved = args, None, [], {}
        self.arrivals = arrivals_in(args.traffic)
        self.truth = self._truths()
        self.rig = r.Rig(folder, args.workers, args.machine, SETTINGS, not args.no_zones)
        self.rig.env |= {"PYTHONPATH": str(args.old.resolve())} if args.old else {}
        files, source = sorted(args.data.glob("*.parquet")), args.data.resolve()
        if args.files == "s3":
            self.s3, source = r.S3(folder / "s3", files), "s3://logs/events"
            self.rig.env |= r.S3_ENV
        elif args.files != "shared":
            source = self._deal(files)
        self.rig.start()
        with self.rig.connect(timeout=600) as db:
            options = {"copies": args.copies} if self.homes else {}
            options |= {"follow": "announced"} if args.files == "announced" else {}
            options |= {"max_age": args.max_age} if args.max_age else {}
            table = db.add_table("events", source, seed=1, **options).wait()
            for each in self.arrivals[-60:]:  # so that the rollups and shards suit the traffic
                db.submit(each["sql"], reuse=False).wait_exact()
            table.wait()
        r.until(self.is_sound, 120, 1)

    def _truths(self):
        texts = {*(each["sql"] for each in self.arrivals), *map(SCAN.format, range(8))}
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            return pool.submit(truths, self.args.data, texts).result()

    def _deal(self, files):
        dice, workers = random.Random(1), self.rig.ws
        for number, file in enumerate(files):
            homes = [first := workers[number % len(workers)]]
            if self.args.files == "disks":
                homes.append(dice.choice([node for node in workers if node.rack != first.rack]))
            for node in homes:
                (node.data / "events").mkdir(exist_ok=True)
                shutil.copy(file, node.data / "events")
            self.homes.append({node.name for node in homes})
        return "workers:events"

    def holders(self):
        """Who has each file and each segment of shards, as seen on the disks."""
        files, segments = {}, {}
        for node in self.rig.ws:
            for path in node.data.rglob("*.parquet"):
                files.setdefault(path.name, set()).add(node.name)
            for label in (node.folder / "file-copies/all").rglob("*.label"):
                for name in re.findall(r"chunk-\d+\.parquet", label.read_text(errors="ignore"))[:1]:
                    files.setdefault(name, set()).add(node.name)
            for path in (node.folder / "packs").glob("shard*.pack"):
                segments.setdefault(path.name, set()).add(node.name)
        return {"files": list(files.values()), "segments": list(segments.values())}

    def pair(self):
        held = self.holders()
        pairs = Counter(frozenset(names) for names in held["files"] or held["segments"])
        names = min((names for names in pairs if len(names) == 2), key=pairs.get)
        return [node for node in self.rig.ws if node.name in names]

    def discard(self, node):
        self.rig.ws.remove(node)
        for folder in node.folder, node.data:
            shutil.rmtree(folder, ignore_errors=True)

    def state(self):
        with suppress(foresum.Error), self.rig.connect(timeout=3) as db:
            return db.system("tables")[0]
        return {}

    def is_sound(self):
        state = self.state()
        is_short = state.get("short_files") or state.get("short_shards")
        return state.get("build") == "stored" and not is_short

    def is_right(self, sql, rows):
        if sql in self.proved:  # later answers must have the same bits
            return rows.equals(self.proved[sql]) or plain_rows(rows) == plain_rows(self.proved[sql])
        if is_right := agrees(plain_rows(rows), self.truth[sql]):
            self.proved[sql] = rows
        return is_right

    def play(self, name):
        function, mark = SCENARIOS[name]
        if name in ("overload", "flood") and not hasattr(self, "capacity"):
            self.capacity = capacity(Run(self, 0))
        run = Run(self, mark.seconds if name == "calm" else self.args.seconds or mark.seconds)
        run.prepared = function.before(run)
        run.began = now()
        run.spawn(run.traffic)
        run.spawn(run.watch)
        with run.faults:
            function(run)
            time.sleep(max(run.left, 0))
            run.ended, state = now() - run.began, self.state()
        if state.get("build") != "stored" or state.get("problem"):
            run.notes["table"] = state.get("build"), state.get("problem")
        run.notes |= {k: state[k] for k in LACKS if state.get(k)}
        self.rig.start()
        time.sleep(AFTER * (name != "calm"))
        run.over.set()
        r.until(lambda: not any(thread.is_alive() for thread in run.threads), PATIENCE)
        for job in run.jobs:
            if (rows := job.pop("rows", None)) is not None:
                job["wrong"] = job["wrong"] or not self.is_right(job["sql"], rows)
        return run

    def mend(self):
        with suppress(foresum.Error), self.rig.connect() as db:
            if self.state().get("absent_workers"):
                db.table("events").refresh(forget_absent=True)
        r.until(self.is_sound, 90, 1)
