"""Do mixed work on growing tables, and print each node's memory, descriptors and disk as it goes.

All of them should level off. Every query's text is new, so that every cache keeps being filled.
"""

import argparse
import os
import random
import resource
import shutil
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from itertools import count
from pathlib import Path

import duckdb
import numpy as np
import psutil
import psycopg
import pyarrow as pa

import foresum
from foresum.cluster.local import Node

QUERIES = [
    "SELECT campaign, count(*), sum(price) FROM shown WHERE price > {n} % 900 GROUP BY 1",
    "SELECT count(DISTINCT who), median(price + {n}) FROM shown",
    "SELECT who, sum(price + {n}) s FROM shown GROUP BY 1 ORDER BY s DESC, 1 LIMIT 10",
    "SELECT count(*) FROM shown WHERE id IN (SELECT id FROM clicks WHERE campaign = {n} % 400)",
    "SELECT c.campaign, sum(s.price) + {n} FROM shown s LEFT JOIN clicks c USING (id) GROUP BY 1",
    "SELECT max(d) + {n} FROM (SELECT lag(id) OVER (PARTITION BY who ORDER BY id) d FROM logs)",
    "SELECT k, count(*) FROM (SELECT count(*) + {n} k FROM logs GROUP BY who) GROUP BY 1",
    "SELECT team % 7, avg(price) + {n} FROM logs JOIN teams USING (campaign) GROUP BY 1",
    "SELECT count(*) FROM shown WHERE price > (SELECT avg(price) + {n} % 50 FROM logs)",
    "SELECT * FROM logs WHERE id % 20 = {n} % 20",
    "CREATE OR REPLACE TABLE made AS SELECT who, sum(price) + {n} AS s FROM logs GROUP BY 1",
    "CREATE OR REPLACE VIEW seen AS SELECT id + {n} AS id FROM shown",
    "SHOW TABLES",
]


def land(folder: Path, number: int, rows: int) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    select = f"""SELECT i AS id, (hash(i) % 400)::INT AS campaign, md5((i % 50021)::TEXT) AS who,
        (hash(i, 1) % 1000)::INT AS price FROM range({number * rows}, {(number + 1) * rows}) r(i)"""
    with duckdb.connect(config={"threads": 1}) as duck:
        duck.execute(f"COPY ({select}) TO '{folder}/.new' (FORMAT parquet)")
    (folder / ".new").rename(folder / f"{number}.parquet")


def usage(node: Node) -> str:
    """MB of its main process and of all, the most descriptors of any one, and MB and files."""
    sizes, opened, files = [], [], []
    for pid in node.pids:
        with suppress(psutil.Error):
            sizes.append(psutil.Process(pid).memory_full_info().pss >> 20)
            opened.append(psutil.Process(pid).num_fds())
    for folder, _, names in os.walk(node.folder):
        for name in names:
            with suppress(OSError):
                files.append(Path(folder, name).stat().st_size)
    memory, disk = f"{sizes[0]:4}/{sum(sizes):4} MB", f"{sum(files) >> 20:4} MB in {len(files):5}"
    return f"{node.name}: {memory} {max(opened):4} open {disk}"


def work(
    n: int, db: foresum.Connection, postgres: psycopg.Connection, top: Path, kept: int
) -> None:
    sql = random.Random(n).choice(QUERIES).format(n=n)
    if n % 10 == 0:
        teams = {"campaign": np.arange(100_000), "team": np.arange(100_000) + n}
        db.upload("teams", pa.table(teams), replace=True)
    elif n % 25 == 1:
        shutil.rmtree(top / "out" / str(n - 25), ignore_errors=True)
        sql = f"COPY (FROM logs WHERE id % 9 = {n % 9}) TO '{top}/out/{n}'"
    elif n % 25 == 2:
        land(top / f"side{n}", n, 20_000)
        db.add_table(f"side{n // 25 % 8}", top / f"side{n}", replace=True)
    if n % 4 == 3 and sql.startswith("SELECT"):
        postgres.execute(sql.encode()).fetchall()
    elif n % 7 == 6:
        db.submit(sql).cancel()
    else:
        db.submit(sql).result(120)
    for job in db.jobs(limit=1000)[kept:] if n % 10 == 0 else ():
        job.delete()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--pause", type=float, default=0.7, help="seconds between two jobs")
    parser.add_argument("--kept-jobs", type=int, default=100, help="older ones are deleted")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    with (
        tempfile.TemporaryDirectory() as scratch,
        foresum.LocalCluster(workers=2, outputs=[f"{scratch}/out"]) as cluster,
        foresum.connect(cluster.url) as db,
        psycopg.connect(cluster.postgres_url, autocommit=True) as postgres,
    ):
        top, over, outcomes = Path(scratch), threading.Event(), Counter[str]()
        (top / "out").mkdir()
        folders = [top / "shown", top / "clicks"]
        folders += [node.folder / "chunks" / "logs" for node in cluster.nodes[1:]]
        for number, (folder, rows) in enumerate(
            zip(folders, (2_100_000, 300_000, 100_000, 100_000), strict=True)
        ):
            land(folder, number, rows)
        for name, source in ("shown", folders[0]), ("clicks", folders[1]), ("logs", "workers:logs"):
            db.add_table(name, source).wait()

        def keep_landing() -> None:
            for number in count(len(folders)):
                if over.wait(1.5):
                    return
                land(folders[number % len(folders)], number, 200)

        (lander := threading.Thread(target=keep_landing, daemon=True)).start()
        began, minute = time.monotonic(), 0
        for n in count():
            if time.monotonic() - began >= 60 * minute:
                print(
                    f"{minute:3} min {n:5} jobs", *map(usage, cluster.nodes), sep=" | ", flush=True
                )
                if (minute := minute + 1) > args.minutes:
                    break
            try:
                work(n, db, postgres, top, args.kept_jobs)
                outcomes["done"] += 1
            except (foresum.Error, psycopg.Error) as error:
                outcomes["failed"] += 1
                print(n, repr(error), flush=True)
            time.sleep(args.pause)
        over.set()
        lander.join()
    print(dict(outcomes))


if __name__ == "__main__":
    main()
