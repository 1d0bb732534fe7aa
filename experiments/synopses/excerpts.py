"""What key samples and extremes each gain on some traffic: the jobs that are ready early, the share
of their chunks that is scanned by then, and the CPU that reading and estimating take.

python -m experiments.synopses.excerpts FOLDER CACHE TRAFFIC.jsonl KIND [VARIANT...]

Jobs are played in this process. CACHE keeps the table's synopsis and packs between runs. The
variants are in `VARIANTS`. With a KIND such as "extreme alone", other measures are left out.
"""

import json
import re
import sys
from pathlib import Path
from statistics import fmean, median
from time import process_time
from unittest.mock import patch

import numpy as np

from foresum.bench.calibration_job import Rehearsal
from foresum.engine import Engine
from foresum.estimate import distinct, extremes
from foresum.model.codec import decode, encode
from foresum.model.job import Request
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore
from foresum.tables import survey_here

MOST_SCANNED = 0.3
"""A job that needs more is swept, and counts as not ready early."""
SPAN, CONTEST = distinct.KeyReads._span, extremes.ExtremeReads._contest


def one_depth(self, tally, groups, wanted, base):
    """The loser: every group is read as deep as the smallest that matters."""
    return SPAN(self, tally, groups, wanted, max(base, wanted[wanted < 0.05].max(initial=0)))


def without_sure_rows(self, *args):
    self._study.is_weighted = False
    return CONTEST(self, *args)


VARIANTS = {
    "all": {},
    "no files": {"estimate.distinct.FILE_SHARE": 0, "estimate.distinct.FEW_FILES": 0},
    "one depth": {"estimate.distinct.KeyReads._span": one_depth},
    "no rounding": {"synopses.excerpts.needs.is_only_compared": lambda *_: False},
    "no excerpts": {"estimate.study.excerpts_for": lambda *_: []},
    "summaries only": {
        "estimate.study.excerpts_for": lambda *_: [],
        "estimate.extremes.ExtremeReads._contest": without_sure_rows,
    },
}


def play(job, synopsis):
    found = {"ready": False, "why": "", "rounds": 0, "reading": 0.0, "estimating": 0.0, "sent": 0}

    def timed(part, function, *args):
        began = process_time()
        result = function(*args)
        found[part] += process_time() - began
        return result

    estimator, run = timed("estimating", job.estimator, synopsis, 0), job.run([])
    chunks = len(job.table.chunks) - len(estimator.pruned)
    while len(run.chunks) < chunks:
        while tasks := estimator.wants(run.chunks):
            found["rounds"] += 1
            for task in tasks:
                moments = timed("reading", job.moments, task)
                found["sent"] += moments.nbytes
                timed("estimating", estimator.receive, task, moments)
        estimate = timed("estimating", estimator.estimate, run)
        found |= {"ready": estimate.answer.ready, "why": estimate.answer.waiting_on}
        if estimate.answer.ready or estimator.is_hopeless:
            break
        if not estimate.deepen:
            ranking = timed("estimating", estimator.rank, run)
            best = ranking.order[: max(1, min(ranking.needed, chunks // 10))].tolist()
            if len(run.chunks) + len(best) > MOST_SCANNED * chunks or len(run.state) > 200_000:
                break
            run = job.run(best, run)
    return found | {"chunks": chunks, "scanned": len(run.chunks) if found["ready"] else chunks}


def main(folder, cache, traffic, kind, *variants):
    engine, source, cache = Engine(4096), ChunkSource(Path(folder)), Path(cache)
    store = PackStore(cache / "packs", 3000)
    if not (cache / "synopsis.bin").exists():
        table = survey_here(engine, "events", folder)
        (cache / "table.bin").write_bytes(encode(table))
        (cache / "synopsis.bin").write_bytes(encode(build_here(engine, source, table, 1, store)))
    table = decode((cache / "table.bin").read_bytes(), Table)
    synopsis = decode((cache / "synopsis.bin").read_bytes(), Synopsis)
    lines = map(json.loads, Path(traffic).read_text().splitlines())
    queries = [j["sql"] for j in lines if j["kind"] in kind and "quantile" not in j["sql"]]
    if "alone" in kind:
        queries = [re.sub(r", (avg|count_if)\(\w+\) AS \w+", "", sql) for sql in queries]
    for variant in variants or VARIANTS:
        records = []
        for name, value in VARIANTS[variant].items():
            patch(f"foresum.{name}", value).start()
        for sql in queries:
            records.append(play(Rehearsal(engine, source, store, table, Request(sql)), synopsis))
            print(json.dumps(records[-1] | {"sql": sql}), file=sys.stderr, flush=True)
        patch.stopall()
        column = {key: [record[key] for record in records] for key in records[0]}
        print(
            f"{variant}: {sum(column['ready'])} of {len(records)} ready early; "
            f"{sum(column['scanned']) / sum(column['chunks']):.0%} of chunks scanned first; "
            f"{fmean(column['rounds']):.1f} rounds; "
            + "; ".join(
                f"{key} median {median(column[key]) / unit:.3g}, "
                f"p95 {np.quantile(column[key], 0.95) / unit:.3g}"
                for key, unit in (("reading", 1), ("estimating", 1), ("sent", 1e6))
            )
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
