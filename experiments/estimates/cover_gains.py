"""What covers gain, each use by itself, on the jobs of some traffic that rollups do not answer.

    python -m experiments.estimates.cover_gains DATA WARM TEST FOLDER [PART PARTS [unlisted]]

It runs on commit 46e8dcd8, before `synopses.access` chose a job's covers.

WARM and TEST have a JSON line with `sql` for each job on the table `events`. Rollups are chosen for
WARM and built in FOLDER, unless they are there. Each job of TEST that has a cover is then played in
this process up to its first ready snapshot, once for each variant. A line gives the chunks scanned
by then, and how many times too wide the bounds were before any was.

With `unlisted`, the summaries list the values of no integer column, as when ids are many.

`limit` and `ideal` are prototypes. The second is the most that a known total could give: wherever
some rollup has the job's keys and a term's measure, that term's variance is cut to what the best
mix of the sample and the total would leave. Nothing is allowed for unseen rows of the rest.
"""

import json
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.latency.ranking import Stage
from foresum.estimate import Estimator, measure, study
from foresum.estimate.cells import find_rows
from foresum.estimate.covers import CoverReads
from foresum.estimate.measure import key_names
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import CoverRead, Read
from foresum.model.sql.types import INTEGERS
from foresum.sql import read_expressions
from foresum.sql.expressions.expression import conjoin, conjuncts
from foresum.synopses.access import access_paths, covers_for
from foresum.synopses.rollups.access import smallest_first
from foresum.synopses.rollups.covers import relax

data, warm, test, folder = map(Path, sys.argv[1:5])
part, parts = map(int, sys.argv[5:7] or (0, 1))
warm, test = ([json.loads(x)["sql"] for x in f.read_text().splitlines()] for f in (warm, test))
stage = Stage(data, folder, warm)
if "unlisted" in sys.argv:
    known, columns = stage.synopsis.summaries, enumerate(stage.table.layout.columns)
    lists = [f"values{i}" for i, column in columns if column.type in INTEGERS]
    stage.synopsis = replace(stage.synopsis, summaries=known.drop_columns(lists))
engine, table, store, synopsis = stage.engine, stage.table, stage.store, stage.synopsis


def variances(job, plan, wanted):
    packs = [p for p in synopsis.packs if p.part == "estimate" and p.chunks.intersect(wanted)]
    task = Read(packs, synopsis.recipe.rates["estimate"][-1], table.everything - wanted)
    with store.open(engine, packs, job.plan.columns) as rows:
        return measure(engine, plan, rows, task, {})


@np.errstate(all="ignore")
def calibration(job, wanted):
    """A patch that cuts the variances of the job's tallies, or None if no total is known."""
    plan, best = job.plan, {}
    (where,) = read_expressions(engine, [plan.filter or "true"])
    times = [c for c in conjuncts(where) if set(c.columns()) <= synopsis.ranged.keys()]
    for rollup, _ in smallest_first(synopsis):
        cover = relax(engine, plan, table.layout, CoverRead([], 1.0, ChunkSet(), rollup=rollup))
        kept = [conjuncts(where)[i] for i in cover.conditions]
        for i, aggregate in enumerate(plan.aggregates):
            alone = replace(plan, filter=conjoin([*times, *kept]).sql, aggregates=(aggregate,))
            rolled = access_paths(engine, alone, table, synopsis, wanted).rolled
            if len(rolled) > 0.8 * len(wanted) and len(kept) > best.get(i, (-1,))[0]:
                best[i] = len(kept), alone.filter
    own, keys, factors = variances(job, plan, wanted), key_names(plan), {}
    wholes = {f: variances(job, replace(plan, filter=f), wanted) for _, f in set(best.values())}
    for i, (_, condition) in best.items():
        whole = wholes[condition]
        at = find_rows(engine, whole.select(keys), own.select(keys)) if keys else [0] * len(own)
        for t in study.terms_of(plan).of[i].values():
            inner, outer = (m[f"upvar{t}"].fill_null(0).to_numpy() for m in (own, whole))
            factors[t] = np.append(np.nan_to_num(1 - inner / outer[at], nan=1).clip(0, 1), 1)
    tally_of = study.Study.tally

    def tally(self, of, *args):
        made = tally_of(self, of, *args)
        if of.keys == plan.keys and len(own):
            at = find_rows(engine, own.select(keys), made.exact.select(keys)) if keys else [0]
            cut = {t: factor[np.append(at, -1)] for t, factor in factors.items()}
            for t, factor in cut.items():
                made.moments[f"upvar{t}"] *= factor
            for s, t in made.terms.pairs:
                made.moments[f"cov{s}_{t}"] *= np.sqrt(cut.get(s, 1) * cut.get(t, 1))
        return made

    return patch.object(study.Study, "tally", tally) if factors else None


def play(job, patches):
    with ExitStack() as stack:
        for each in patches:
            stack.enter_context(each)
        return stage.play(job)


def limited(receive):
    """What unscanned chunks can add is held to a cover's count times their largest value."""

    def receive_and_limit(self, task, totals):
        receive(self, task, totals)
        reach = self._study.reach
        reach._rows = np.fmin.reduce([reach._rows, *self._study.covers._rows.values()])

    return receive_and_limit


no_cover = patch.object(study, "covers_for", lambda *_: [])
no_total = patch.object(study, "covers_for", lambda *args: covers_for(*args[:-1], ()))
no_rank = patch.multiple(
    CoverReads,
    share=lambda *_: None,
    conditions=property(lambda _: (), lambda *_: None),
    create=True,
)
VARIANTS = {
    "none": [no_cover],
    "prune": [no_total, no_rank],
    "limit": [no_total, no_rank, patch.object(Estimator, "receive", limited(Estimator.receive))],
    "rank": [no_total],
    "calibrate": [no_rank],
    "all": [],
}
for number, sql in list(enumerate(test))[part::parts]:
    if "max(" in sql or stage.is_rolled_up(job := stage.job(sql)):  # extremes are not built here
        continue
    wanted, estimator, variants = stage.wanted(job), job.estimator(synopsis, 1), {}
    record = {"job": number, "chunks": len(wanted), "sql": sql}
    if tasks := [task for task in estimator.wants(ChunkSet()) if isinstance(task, CoverRead)]:
        for _ in range(2):  # the first time decodes
            began = time.process_time()
            list(map(job.moments, tasks))
        record["cover_ms"] = round(1000 * (time.process_time() - began))
        variants |= VARIANTS
        if not estimator.is_hopeless and (calibrated := calibration(job, wanted)):
            variants["ideal"] = [calibrated, no_total, no_rank]
    print(json.dumps(record | {name: play(job, v) for name, v in variants.items()}), flush=True)
