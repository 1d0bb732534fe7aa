"""How wide each query's first bounds are, and how much any tighter method could still gain.

    python -m experiments.estimates.bound_headroom FOLDER QUERIES

QUERIES has one query over `events` on each line. For each, this gives how many times too wide the
widest headline bound is for ±2%: at the shallowest depth, at the last depth read, and there again
with plain normal limits that allow nothing for unseen rows or lucky picks. Those do not hold, but
no bound that holds can be narrower on the same sample.
See journal/design/estimates/bounds-tighter.md.
"""

import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np

from foresum.bench.calibration_job import Rehearsal
from foresum.engine import Engine
from foresum.estimate import choice, gamma
from foresum.model.job import Request
from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore
from foresum.tables import survey_here

NORMAL = {
    "lower": lambda total, variance, z, _: np.maximum(total - z * np.sqrt(variance), 0),
    "upper": lambda total, variance, _, z: total + z * np.sqrt(variance),
    "allowance": lambda variance, tau, z: z * np.sqrt(variance) + np.zeros_like(tau),
}


def shortfalls(job, synopsis):
    estimator, run = job.estimator(synopsis, 1), job.run([])
    first = last = job.look(estimator, run)
    while last.deepen:
        last = job.look(estimator, run)
    no_price = patch.object(choice, "_level", lambda in_doubt, *_: np.ones(len(in_doubt)))
    with patch.multiple(gamma, **NORMAL), no_price:
        return first.shortfall, last.shortfall, job.look(estimator, run).shortfall


def main(folder, queries):
    engine, source = Engine(4096), ChunkSource(folder)
    table = survey_here(engine, "events", str(folder))
    with tempfile.TemporaryDirectory() as scratch:
        store = PackStore(Path(scratch))
        synopsis = build_here(engine, source, table, 1, store)
        print("| First | Last | Normal limits | Query |\n| --- | --- | --- | --- |")
        for sql in filter(None, queries.read_text().splitlines()):
            found = shortfalls(Rehearsal(engine, source, store, table, Request(sql)), synopsis)
            print(f"| {' | '.join(f'{x:.3g}' for x in found)} | `{sql}` |")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:3]))
