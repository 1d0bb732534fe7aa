"""What rollups cost to read, with each chunk's rows apart and with spans merged.

    python -m experiments.synopses.merged_rollups FOLDER DATA WARM TEST

WARM and TEST have a JSON line with `sql` for each job on the table `events`. The rollups that WARM
chooses are built in FOLDER, once. Each job of TEST is then read both ways, in this process, and the
two runs are compared.
"""

import json
import sys
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from foresum import fold, native
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.codec import decode, encode
from foresum.model.job import Request
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.synopsis import Synopsis
from foresum.scan.source import ChunkSource
from foresum.synopses import kinds
from foresum.synopses.access import access_paths, pruned_by_summaries
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.rollups import reading
from foresum.synopses.rollups.layout import ranged_columns
from foresum.synopses.samples import PackStore
from foresum.tables import survey_here

engine, source, folder = Engine(), ChunkSource(Path()), Path(sys.argv[1])
table, store = survey_here(engine, "events", sys.argv[2]), PackStore(folder, 8000)
native.wait()


def planned(path, synopsis):
    for line in Path(path).read_text().splitlines():
        request = Request(json.loads(line)["sql"])
        plan = compile_query(engine, request, "events", table.layout, {}, 0.0)
        pruned, began = pruned_by_summaries(engine, plan, table, synopsis), time.process_time()
        paths = access_paths(engine, plan, table, synopsis, table.everything - pruned, pruned)
        yield plan, paths, time.process_time() - began


def built():
    if not (saved := folder / "synopsis").exists():
        for kind in set(kinds.KINDS) - {Rollup}:
            kinds.KINDS[kind] = kinds.KINDS[kind]._replace(choose=lambda *_: [])
        bare = Synopsis(table.summaries, ranged=ranged_columns(table.layout, table.summaries))
        demands = [paths.demand for _, paths, _ in planned(sys.argv[3], bare) if paths.demand]
        wanted = Wanted(1, demands=demands)
        saved.write_bytes(encode(build_here(engine, source, table, 1, store, wanted=wanted)))
    return decode(saved.read_bytes(), Synopsis)


def read(plan, task):
    for _ in range(2):  # the first decodes the packs
        began, loan = time.process_time(), store.lend(task.packs, reading.columns_of(plan, task))
        run = reading.read(engine, plan, task, loan, {})
        store.take_back(loan.fresh)
        if not loan.fresh.columns:
            break
    return run, time.process_time() - began


synopsis, groups = built(), {}
for name, view in synopsis.views.items():
    own = [pack for pack in synopsis.packs if pack.part.startswith(name)]
    layers = {p.layer: sum(q.size for q in own if q.layer == p.layer) >> 10 for p in own}
    print(view.title, "kB by level:", layers)
apart = replace(synopsis, packs=[pack for pack in synopsis.packs if not pack.spans])
for name, each in (("apart", apart), ("merged", synopsis)):
    figures = []
    for plan, paths, choosing in planned(sys.argv[4], each):
        if paths.reads:
            runs, seconds = zip(*(read(plan, task) for task in paths.reads), strict=True)
            packs = [pack for task in paths.reads for pack in task.packs]
            figures.append((sum(p.rows for p in packs), len(packs), sum(seconds), choosing))
            found = fold.groups(engine, plan, fold.merge(engine, plan, list(runs)))
            found = found.sort_by([(column, "ascending") for column in found.column_names])
            assert groups.setdefault(plan, found).equals(found), plan
    rows, packs, seconds, choosing = np.mean(figures, 0)
    worst = np.percentile(figures, 95, 0)[2]
    print(f"{name:7}{len(figures)} jobs, mean {rows:,.0f} rows in {packs:.1f} packs,", end=" ")
    print(f"{seconds * 1e3:.1f} ms (p95 {worst * 1e3:.0f}), {choosing * 1e3:.1f} ms to choose")
