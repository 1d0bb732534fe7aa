"""Whether two groups that each saturate a pool get the shares that their weights give them.

    python -m benchmarks.load.shares DATA [--workers 6] [--seconds 30]

The group of weight 3 has two users, and that of weight 1 has six. Each group keeps 12 scans of
the ad log in DATA running. The aim is shares within a tenth of 75% and 25%, and all of the pool
for the lighter group once the other is idle. Then a coordinator is killed, and that group's budget
must still stop it.
"""

import argparse
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import foresum

SCAN = "SELECT country, count(DISTINCT device) FROM events WHERE auction_id % {} > 0 GROUP BY 1"
GROUPS = {"large": (3, 2), "small": (1, 6)}
"""The weight and the number of users of each."""
DRAWS = itertools.count(1009)
SCANS, WARM_UP = 12, 5.0


def keep_asking(url, user, must_stop):
    with foresum.connect(url, user) as db, suppress(foresum.Refused):
        while not must_stop.is_set():
            with suppress(foresum.JobStopped):
                db.query(SCAN.format(next(DRAWS)), stop_when_ready=False)


def spent(db):
    return {row["name"]: row["cost_today"] for row in db.system("groups") if row["name"] in GROUPS}


def rates(db, seconds):
    """Credits a second, by group."""
    time.sleep(WARM_UP)
    before, _, after = spent(db), time.sleep(seconds), spent(db)
    return {name: (after[name] - before[name]) / seconds for name in GROUPS}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--seconds", type=float, default=30)
    args = parser.parse_args()
    with (
        foresum.LocalCluster(coordinators=3, workers=args.workers, throttle=True) as cluster,
        foresum.connect(cluster.url) as db,
        ThreadPoolExecutor(32) as threads,
    ):
        db.add_table("events", args.data, samples=False)
        stops, askers = {name: Event() for name in GROUPS}, []
        for name, (weight, count) in GROUPS.items():
            db.set_group(name, weight=weight, users=(users := [f"{name}{n}" for n in range(count)]))
            for user in users * (SCANS // count):
                askers.append(threads.submit(keep_asking, cluster.url, user, stops[name]))
        try:
            both = rates(db, args.seconds)
            print(f"the group of weight 3 had {both['large'] / sum(both.values()):.1%}")
            stops["large"].set()
            lent = rates(db, args.seconds / 2)["small"]
            print(f"alone, the other had {lent / sum(both.values()):.1%} of what both had")
            budget = spent(db)["small"] + 15 * lent
            db.set_group("small", daily_cost=budget)
            next(node for node in cluster.nodes if node.role == "coordinator").kill()
            for each in askers:
                each.result(timeout=120)
            over = (spent(db)["small"] - budget) / lent
            print(f"after a failover, it was stopped {over:.1f} s of the pool past its budget")
        finally:
            for stop in stops.values():
                stop.set()


if __name__ == "__main__":
    main()
