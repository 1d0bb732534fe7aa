"""How closely jobs keep to `deadline` and `max_cost`, on 16 throttled workers with no samples.

python -m experiments.jobs.limits DATA
"""

import sys
import time
from pathlib import Path

import foresum

SQL = "SELECT country, sum(price_micros) AS spend FROM events GROUP BY 1"


def run(db, **limit):
    began, warned = time.monotonic(), []
    job = db.submit(SQL, reuse=False, **limit)
    last = list(job.snapshots(on_wait=lambda _: warned.append(time.monotonic() - began)))[-1]
    line = f"{limit}: {job.progress.state} at {time.monotonic() - began:.2f} s"
    line += f", cost {last.cost:.4f}, {len(last.chunks.scanned)} chunks"
    print(line + (f", warned at {warned[0]:.2f} s" if warned else ""), job.progress.message)
    return last.cost


if __name__ == "__main__":
    with (
        foresum.LocalCluster(None, 3, 16, throttle=True) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("events", Path(sys.argv[1]).absolute(), samples=False)
        run(db)
        cost = run(db)
        for deadline in (0.7, 3, 5, 10, 30):
            run(db, deadline=deadline)
        for share in (0.05, 0.3, 0.7, 0.9):
            run(db, max_cost=float(f"{share * cost:.3g}"))
        print("behind ten other jobs:")
        for n in range(10):
            foresum.connect(cluster.url, f"user{n}").submit(f"{SQL} LIMIT {n + 50}", reuse=False)
        run(db, deadline=10)
