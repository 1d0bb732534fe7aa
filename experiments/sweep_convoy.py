"""Two ways to put more jobs in each shared scan. See journal/sweep-convoy.md.

    python -m experiments.sweep_convoy [riders] [convoy]

It plays three loads on a simulated pool, with the named changes made to the workers.
"""

import sys
from collections import Counter
from contextlib import ExitStack
from itertools import islice

from foresum.worker import batching, core, fairness
from simulation.patching import patched
from simulation.prices import measure_prices
from simulation.scale import Setting, run_at_scale

LOADS = (
    {"chunk_mb": 2000, "chunks": 140, "rate": 0.1, "jobs": 100},
    {"chunk_mb": 64, "chunks": 400, "rate": 2, "jobs": 300},
    {"chunk_mb": 64, "chunks": 400, "rate": 1, "jobs": 200},
)


def more_riders(machine, shares, leader, able):
    """Each user may also bring a job for every user in the scan beyond the second."""
    fair = set(fairness.fair_sharers(machine, shares, leader, able))
    quota, brought, riders = len(set(map(fairness.user_of, [leader, *able]))) - 2, Counter(), []
    for work in able:
        brought[fairness.user_of(work)] += 1
        if work in fair or brought[fairness.user_of(work)] <= quota:
            riders.append(work)
    return riders


def convoy(leader, queued):
    """The leader starts with the chunk that most other sweeps still want."""
    if leader.is_scan:
        first = max(islice(leader.queue, 128), key=lambda c: sum(c in w.queue for w in queued))
        leader.queue = {first: leader.queue[first]} | leader.queue
    return batching.able_sharers(leader, queued)


CHANGES = {"riders": {"fair_sharers": more_riders}, "convoy": {"able_sharers": convoy}}

if __name__ == "__main__":
    with ExitStack() as stack:
        for name in sys.argv[1:]:
            stack.enter_context(patched(core, **CHANGES[name]))
        for load in LOADS:
            setting = Setting(workers=20, planners=1, copies=2, **load)
            lines = run_at_scale(setting, measure_prices(setting.chunks), 12_000)
            print(load, *(line for line in lines if line.startswith("broad exact")))
