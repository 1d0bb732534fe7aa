"""Whether a crowd's bounds miss by shared luck, or too often.

    python crowd_coverage.py SALT SECONDS

One table holds many populations with no id in common, so each has a dealing of its own. A crowd
asks overlapping questions of all of them at once, and of one at a time, which lets each job stop
on its own luck. Users differ widely in their rows, and so shards in their work.
"""

import random
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
import numpy as np

import foresum
from foresum.model.config import Limits
from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning

POPULATIONS, USERS, FILES, ROWS, CLIENTS = 200, 12_000, 16, 300_000, 16
MEASURES = {"users": "count(DISTINCT user_id)", "spend": "sum(price)", "mean": "avg(price)"}
TUNING = Tuning(
    planner=PlannerTuning(quick_scan=0),
    rollups=RollupTuning(least_sharded_rows=0, least_shards=32, total_budget=9),
)


def write(folder, salt):
    duckdb.sql(f"CREATE MACRO u(i, n) AS md5_number_lower(i || '/{salt}/' || n) / 2.0 ** 64")
    for n in range(FILES):
        duckdb.sql(f"""COPY (
            SELECT (i % {POPULATIONS})::INT AS pop,
                ({salt} * {POPULATIONS} + i % {POPULATIONS}) * {USERS}
                    + floor(u(i, 1) ** 1.3 * {USERS})::BIGINT AS user_id,
                u(i, 2) AS x, floor(u(i, 3) * 100)::INT AS price
            FROM range({n * ROWS}, {n * ROWS + ROWS}) r(i)) TO '{folder}/{n}.parquet'""")


def ask(db, chance, until):
    while time.monotonic() < until:
        is_alone, names = chance.random() < 0.7, [*MEASURES][: chance.choice([1, 1, 3])]
        low, own = chance.uniform(0, 0.3), f"AND pop = {chance.randrange(POPULATIONS)}"
        sql = f"""SELECT pop, {", ".join(f"{MEASURES[x]} AS {x}" for x in names)} FROM t
            WHERE x BETWEEN {low} AND {low + 0.7} {own * is_alone} GROUP BY 1"""
        job = db.submit(sql, error=chance.uniform(0.04, 0.08) * len(names), reuse=False)
        ready, exact = job.wait_ready(timeout=120), job.result(120).to_pylist()
        waves = sum(each.text.startswith("asking") for each in job.log())
        truth = {row["pop"]: row for row in exact}
        cells = [
            (x, is_alone, row["pop"], row[f"{x}_low"] <= truth[row["pop"]][x] <= row[f"{x}_high"])
            for row in (ready.to_arrow().to_pylist() if waves and not ready.exact else ())
            for x in names
        ]
        yield "exact" if ready.exact else f"{waves} waves", cells


def main(salt, seconds):
    with TemporaryDirectory() as root:
        (folder := Path(root, "t")).mkdir()
        write(folder, salt)
        with (
            foresum.LocalCluster(workers=5, tuning=TUNING, limits=Limits(lookup_mb=1)) as cluster,
            foresum.connect(cluster.url) as db,
            ThreadPoolExecutor(CLIENTS) as pool,
        ):
            db.add_table("t", str(folder)).wait()
            until = time.monotonic() + seconds
            crowd = (ask(db, random.Random(f"{salt} {n}"), until) for n in range(CLIENTS))
            jobs = [job for own in pool.map(list, crowd) for job in own]
    print(Counter(way for way, _ in jobs))
    held = defaultdict(lambda: np.zeros((2, POPULATIONS)))
    for name, is_alone, pop, holds in (cell for _, cells in jobs for cell in cells):
        held[name, "alone" if is_alone else "together"][:, pop] += holds, 1
    for kind, (good, asked) in sorted(held.items()):
        share, each = good.sum() / asked.sum(), good[asked > 0] / asked[asked > 0]
        error = np.linalg.norm(good - share * asked) / asked.sum()
        print(*kind, f"{share:.2%} ± {error:.2%} of {asked.sum():.0f};", end=" ")
        print(f"{(each <= 0.9).sum()} populations at 90% or less, the lowest {each.min():.0%}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
