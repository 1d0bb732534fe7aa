"""A worker's queueing rule and its rivals, on the real core in made-up time.

python -m experiments.jobs.worker_orders
"""

import random
from itertools import count
from unittest.mock import patch

import numpy as np

from foresum.model.machine import CLASSES
from foresum.worker.queueing import queue
from tests.worker.rig import Rig, read, scan

JOBS = 600
ids = count()


def chunks(n: int) -> list[int]:
    """Never the same twice, so that no scans are shared."""
    return [next(ids) for _ in range(n)]


def play(neighbour: str) -> str:
    """A standard machine, 60% busy. A job is a read, an urgent scan half the time, and a sweep."""
    rig, chance = Rig(CLASSES["standard"]), random.Random(1)
    began: dict[str, dict[str, float]] = {"read": {}, "scan": {}, "sweep": {}}
    for n in range({"none": 0, "heavy": 1, "flood": 300}[neighbour]):
        size = 12_000 if neighbour == "heavy" else 40
        rig.assign(f"neighbour{n}", "sweep", scan(chunks(size), 1e9), "neighbour", urgent=True)
    for n in range(JOBS):
        user = f"user{chance.choices(range(100), [1 / k for k in range(1, 101)])[0]}"
        tasks = {"read": read(), "scan": scan(chunks(chance.choice([1, 2, 4, 25])), 1e9)}
        tasks["sweep"] = scan(chunks(16), 1e9)
        for name in ("read", "scan", "sweep") if n % 2 else ("read", "sweep"):
            began[name][f"{name}{n}"] = rig.now
            rig.assign(f"{name}{n}", "sweep" if name == "sweep" else "early", tasks[name], user)
        rig.run(rig.now + chance.expovariate(0.6 * 0.6 / (20 * rig.chunk_cpu)))
    rig.run()
    ended = {outcome.job: at for at, outcome in rig.sent}
    p95 = {k: np.percentile([ended[j] - at for j, at in v.items()], 95) for k, v in began.items()}
    return "  ".join(f"{name} p95 {seconds:7.3f} s" for name, seconds in p95.items())


def rank(account, usage):
    return np.log2(usage + 1e-4) + account.at / 60


def oldest_first(account, item):
    return item.order[0] / 1e6, 0, *item.order


def least_served_user(account, item):
    return rank(account, sum(account.given)), item.demand.size_class, *item.order


def smallest_first(account, item):
    return item.demand.size_class, 0, *item.order


RULES = {"least usage": queue._place} | {
    rule.__name__.replace("_", " "): rule
    for rule in (oldest_first, least_served_user, smallest_first)
}
for name, rule in RULES.items():
    with patch.object(queue, "_place", rule):
        for neighbour in ("none", "heavy", "flood"):
            print(f"{name:18} {neighbour:6}", play(neighbour), flush=True)
