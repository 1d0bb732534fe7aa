"""A way to put more jobs in each shared scan. See journal/design/jobs/sweep-convoy.md.

    python -m experiments.jobs.sweep_convoy [convoy]

It plays three loads on a simulated pool, with or without the change.
"""

import sys
from contextlib import nullcontext
from itertools import islice

from foresum.worker.queueing import batching
from simulation.patching import patched
from simulation.prices import measure_prices
from simulation.scale import Setting, run_at_scale

LOADS = (
    {"chunk_mb": 2000, "chunks": 140, "rate": 0.1, "jobs": 100},
    {"chunk_mb": 64, "chunks": 400, "rate": 2, "jobs": 300},
    {"chunk_mb": 64, "chunks": 400, "rate": 1, "jobs": 200},
)
able_sharers = batching.able_sharers


def convoy(tuning, leader, scans):
    """The leader starts with the chunk that most other scans still want."""
    first = max(islice(leader.queue, 128), key=lambda c: sum(c in w.queue for w in scans))
    leader.queue = {first: leader.queue[first]} | leader.queue
    return able_sharers(tuning, leader, scans)


if __name__ == "__main__":
    with patched(batching, able_sharers=convoy) if sys.argv[1:] else nullcontext():
        for load in LOADS:
            setting = Setting(workers=20, planners=1, copies=2, **load)
            lines = run_at_scale(setting, measure_prices(setting.chunks), 12_000)
            print(load, *(line for line in lines if line.startswith("broad exact")))
