"""What ranking is worth on drill-downs that need scans, with rollups off and on.

    python -m benchmarks.latency.ranking DATA FOLDER PICTURE [JOBS [PROCESSES]]

It builds samples in FOLDER, and rollups for one seed of the traffic, unless they are there. Then it
takes JOBS of another seed, and keeps those that neither rollups nor samples alone make ready. Each
is played up to its first ready snapshot, in significance order and in random order. There is no
cluster, so the counts of chunks do not depend on the machine.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import product
from multiprocessing import get_context
from pathlib import Path
from statistics import geometric_mean
from typing import NamedTuple

import numpy as np
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter
from msgspec.structs import replace

from foresum.bench.calibration_job import Rehearsal
from foresum.bench.drilldowns import Drilldowns
from foresum.engine import Engine
from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.job import Request
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.tuning import RollupTuning
from foresum.scan.source import ChunkSource
from foresum.sql import prune
from foresum.synopses.access import access_paths
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.rollups.layout import ranged_columns
from foresum.synopses.samples import PackStore
from foresum.tables import survey_here

KINDS = ("plain", "entity", "many-groups")
WARM_JOBS, FEW_CHUNKS = 600, 8
STEP = 0.12
"""Between looks it scans this share of what is left, or of twice what is done if that is less."""
VARIANTS = list(product(("off", "on"), ("significance", "random")))


class Played(NamedTuple):
    scanned: int
    """At the first ready snapshot, which may be the exact one."""
    shortfall: float
    """How many times too wide the bounds were before any scan."""


class Stage:
    """A table with its samples and rollups, on which jobs are played."""

    def __init__(self, data, folder, warm):
        self.engine, self._source = Engine(4096), ChunkSource(data)
        self.store = PackStore(folder / "packs", 2048)
        self.table = table = survey_here(self.engine, "events", str(data))
        if not (stored := folder / "synopsis").exists():
            ranged = ranged_columns(table.layout, table.summaries)
            self.synopsis = Synopsis(table.summaries, ranged=ranged)
            demands = [demand for sql in warm if (demand := self.paths(self.job(sql)).demand)]
            wanted = Wanted(1, True, demands, tuning=RollupTuning(key_budget=0, extremes_budget=0))
            built = build_here(self.engine, self._source, table, 1, self.store, wanted=wanted)
            stored.write_bytes(encode(built))
        self.synopsis = decode(stored.read_bytes(), Synopsis)

    def job(self, sql):
        return Rehearsal(self.engine, self._source, self.store, self.table, Request(sql))

    def wanted(self, job):
        """The chunks that the summaries leave."""
        table, summaries = self.table, self.synopsis.summaries
        is_pruned = prune(self.engine, job.plan, table.layout, summaries, table.summaries)
        return ChunkSet(table.ids[~is_pruned].tolist())

    def paths(self, job):
        return access_paths(self.engine, job.plan, self.table, self.synopsis, self.wanted(job))

    def is_rolled_up(self, job):
        return len(self.wanted(job) - self.paths(job).rolled) <= FEW_CHUNKS

    def play(self, job, rollups="on", order="significance"):
        job.request = replace(job.request, order=order)
        synopsis = self.synopsis if rollups == "on" else replace(self.synopsis, views={})
        estimator, run, first = job.estimator(synopsis, len(job.request.sql)), job.run([]), None
        while True:
            if (estimate := job.look(estimator, run)).deepen:
                continue
            first = estimate.shortfall if first is None else first
            left = len(self.table.everything - estimator.pruned - run.chunks)
            if estimate.answer.ready or estimator.is_hopeless or not left:
                return Played(len(run.chunks) + (0 if estimate.answer.ready else left), first)
            count = max(1, round(STEP * min(left, 4 + 2 * len(run.chunks))))
            run = job.run(estimator.rank(run).order[:count].tolist(), run)


@cache
def stage_of(data, folder):
    return Stage(data, folder, [each.sql for each in Drilldowns(WARM_JOBS, None).arrivals()])


def counts_of(data, folder, sql):
    """The chunks that the summaries leave, and then those scanned in each variant."""
    stage = stage_of(data, folder)
    if stage.is_rolled_up(job := stage.job(sql)):
        return None
    first = stage.play(job, *VARIANTS[0]).scanned
    others = [stage.play(job, *variant).scanned for variant in VARIANTS[1:] if first]
    print(counts := [len(stage.wanted(job)), first, *others], sql, flush=True)
    return counts


def draw(shares, picture):
    figure = Figure(figsize=(7.5, 4.5), layout="constrained")
    axes = figure.subplots()
    for (rollups, order), each in zip(VARIANTS, shares.T, strict=True):
        style = {"color": f"C{int(order == 'random')}", "ls": "--" if rollups == "off" else "-"}
        axes.ecdf(each, label=f"{order} order, rollups {rollups}", **style)
    axes.set(xlim=(0, 1), xlabel="chunks scanned, of those that the summaries leave")
    axes.set(ylabel=f"ready, of {len(shares)} jobs")
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(PercentFormatter(1))
    axes.legend()
    figure.savefig(picture, dpi=100)


def main(data, folder, picture, jobs="600", processes="3"):
    places = Path(data).absolute(), Path(folder)
    stage_of(*places)
    asked = [a.sql for a in Drilldowns(int(jobs), None, seed=2).arrivals() if a.kind in KINDS]
    with ProcessPoolExecutor(int(processes), get_context("spawn")) as pool:
        left = list(filter(None, pool.map(partial(counts_of, *places), asked)))
    counts = np.array([each for each in left if each[1]])
    print(f"of {len(asked)} jobs, rollups leave {len(left)}, and samples alone {len(counts)}")
    shares = counts[:, 1:] / counts[:, :1]
    for variant, scanned, share in zip(VARIANTS, counts.T[1:], shares.T, strict=True):
        mean, whole = geometric_mean(np.maximum(scanned, 1)), scanned.sum() / counts[:, 0].sum()
        print(
            *variant, f"geometric mean {mean:.1f}, median {np.median(share):.0%}, all {whole:.0%}"
        )
    draw(shares, picture)


if __name__ == "__main__":
    main(*sys.argv[1:])
