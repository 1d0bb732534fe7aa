"""What narrow questions cost until they are ready, on a table with many row groups in each file.

    python -m benchmarks.latency.narrow FOLDER [--files 288] [--error 0.02] [--workers 16]

FOLDER gets the table and a cluster's state, and keeps them for the next run. Each cell holds 0.02
to 0.1% of its column's total. No rollup or shard serves it. The last line is the geometric mean of
the jobs' costs until ready, in millionths.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import geometric_mean

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import foresum

GROUPS, GROUP_ROWS, PAGES = 128, 16_384, 2000
SECTIONS = {"checkout": 1e-3, "cart": 5e-4, "podcast": 2e-4, "error": 9e-4, "promo": 0.0}
QUERIES = {
    "count, 0.1%": "SELECT count(*) FROM events WHERE page LIKE '%/checkout/%'",
    "count, 0.05%": "SELECT count(*) FROM events WHERE page LIKE '%/cart/%'",
    "count, 0.02%": "SELECT count(*) FROM events WHERE page LIKE '%/podcast/%'",
    "sum, 0.1%": "SELECT sum(price) FROM events WHERE page LIKE '%/checkout/%'",
    "signed sum, 0.1%": "SELECT sum(price - 20) FROM events WHERE page LIKE '%/checkout/%'",
    "mean, 0.05%": "SELECT avg(price) FROM events WHERE page LIKE '%/cart/%'",
    "bursts, 0.09%": "SELECT count(*) FROM events WHERE page LIKE '%/error/%'",
    "two groups, 0.05%": "SELECT site_id % 2, count(*) FROM events WHERE page LIKE '%/checkout/%' "
    "GROUP BY 1",
    "ratio, 0.05%": "SELECT count_if(page LIKE '%/cart/%') / count_if(page LIKE '%/checkout/%') "
    "FROM events",
    "a campaign, 0.05%": "SELECT sum(price) FROM events WHERE page LIKE '%/promo/%'",
}


def write(folder: Path, files: int, number: int) -> None:
    chance, rows = np.random.default_rng([3, number]), GROUPS * GROUP_ROWS
    shares = np.tile(list(SECTIONS.values()), (GROUPS, 1))
    shares[:, 3] *= 0.5 + 50 * (chance.random(GROUPS) < 0.01)
    shares[:, 4] = 2e-3 * (0.4 < number / files <= 0.65)
    edges = np.repeat(shares.cumsum(axis=1), GROUP_ROWS, axis=0)
    section = (chance.random((rows, 1)) >= edges).sum(axis=1)
    names = [f"/{name}/{n}" for name in (*SECTIONS, "news") for n in range(PAGES)]
    columns = {
        "ts": np.datetime64("2026-03-01", "ms") + (number * rows + np.arange(rows)) // 1000 * 1000,
        "user_id": chance.integers(0, 2**31, rows, np.int32),
        "site_id": chance.zipf(1.3, rows).astype(np.int32) % 4096 * 7 // 3,
        "page": pa.array(names).take(section * PAGES + chance.integers(0, PAGES, rows)),
        "price": (100 * chance.lognormal(0, 0.7, rows)).astype(np.int32),
    }
    path = folder / f"{number:04}.parquet"
    pq.write_table(pa.table(columns), path, row_group_size=GROUP_ROWS, compression="zstd")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, default=288)
    parser.add_argument("--error", type=float, default=0.02)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--build-only", action="store_true")
    args, costs = parser.parse_args(), []
    if not (data := args.folder.absolute() / "events").exists():
        data.mkdir(parents=True)
        with ProcessPoolExecutor(args.workers) as pool:
            list(pool.map(partial(write, data, args.files), range(args.files)))
    cluster = foresum.LocalCluster(args.folder / "cluster", workers=args.workers)
    with cluster, foresum.connect(cluster.url) as db:
        if not db.tables():
            db.add_table("events", data, seed=11, rollups=False)
        db.table("events").wait()
        for name, sql in () if args.build_only else QUERIES.items():
            snapshots = list(db.submit(sql, error=args.error, reuse=False).snapshots())
            ready, exact = next(each for each in snapshots if each.ready), snapshots[-1]
            measure = exact.low.column_names[0]
            truth, low, high = (
                np.sort(own[measure].to_numpy()) for own in (exact.values, ready.low, ready.high)
            )
            costs.append(ready.cost * 1e6)
            print(
                f"{name:18} {ready.cost / exact.cost:6.1%} of {exact.cost * 1e6:6.0f}, ready in "
                f"{ready.elapsed:5.2f} of {exact.elapsed:5.2f} s, "
                f"{np.sum((low <= truth) & (truth <= high))} of {len(truth)} held",
                flush=True,
            )
    if costs:
        print(f"cost {geometric_mean(costs):.0f}")


if __name__ == "__main__":
    main()
