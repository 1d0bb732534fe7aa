"""How well rollups that are chosen on one run of traffic serve another.

    python -m experiments.synopses.rollup_choice DATA WARM TEST [JOBS...]

WARM and TEST have a JSON line with `sql` for each job on the table `events`. For each number of
JOBS to choose from, it builds the rollups of one chunk and plans every job of TEST. `scanned` is
the share of unpruned chunks that would still be scanned.
"""

import json
import sys
import time
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.synopses.synopsis import Choice, Pack, Synopsis
from foresum.scan.source import ChunkSource
from foresum.sql import prune
from foresum.synopses.access import access_paths
from foresum.synopses.kinds import pack_of
from foresum.synopses.rollups import building, choosing
from foresum.synopses.rollups.layout import ranged_columns
from foresum.synopses.samples.executor import spread_few
from foresum.tables import survey_here

engine, source = Engine(), ChunkSource(Path())
table = survey_here(engine, "events", sys.argv[1])
layout, size = table.layout, int(table.sizes.sum())
bare = Synopsis(table.summaries, ranged=ranged_columns(layout, table.summaries))


def planned(path):
    for line in Path(path).read_text().splitlines():
        plan = compile_query(engine, Request(json.loads(line)["sql"]), "events", layout, {}, 0.0)
        yield plan, ChunkSet(table.ids[~prune(engine, plan, layout, table.summaries)].tolist())


def built(rollups):
    """A synopsis as if every chunk were like one, its share of the bytes, and a chunk's CPU."""
    chunk, began = table.chunks[len(table.chunks) // 2], time.process_time()
    tables = building.roll_up(engine, source, layout, chunk, rollups)
    sizes = [pack_of(layout, *pair) for pair in zip(rollups, ([t] for t in tables), strict=True)]
    seconds, views = time.process_time() - began, {str(n): r for n, r in enumerate(rollups)}
    packs = [
        Pack(name, name, 0, table.everything, rows, len(data), ())
        for name, (rows, data) in zip(views, sizes, strict=True)
    ]
    return replace(bare, views=views, packs=packs), sum(p.size for p in packs) / chunk.size, seconds


warm, test = list(planned(sys.argv[2])), list(planned(sys.argv[3]))
demands = [access_paths(engine, plan, table, bare, wanted).demand for plan, wanted in warm]
rows = int(table.summaries["rows"].to_numpy().sum())
for jobs in map(int, sys.argv[4:] or ["0", "150", "600"]):
    asked = list(filter(None, demands[:jobs]))
    choice = Choice(layout, spread_few(table.chunks), size, rows, 1, bare.ranged, asked, [])
    began = time.process_time()
    rollups = choosing.choose(engine, source, choice, choice.tuning.budget * size)
    choosing_seconds = time.process_time() - began
    synopsis, share, seconds = built(rollups)
    counts = Counter()
    for plan, wanted in test:
        paths = access_paths(engine, plan, table, synopsis, wanted)
        kind = "whole" if paths.rolled == wanted else "edges" if paths.rolled else "none"
        counts.update({kind: 1, "servable": bool(paths.demand or not wanted)})
        counts.update({"wanted": len(wanted), "scanned": len(wanted - paths.rolled)})
    for rollup, pack in zip(rollups, synopsis.packs, strict=True):
        print(f"  {pack.rows:7} rows {pack.size:8} bytes {len(rollup.measures):2}", rollup.title)
    shares = [f"{k} {counts[k] / len(test):.1%}" for k in ("whole", "edges", "none", "servable")]
    print(f"{jobs} jobs:", *shares, f"scanned {counts['scanned'] / counts['wanted']:.1%};", end=" ")
    print(f"{share:.2%} of the bytes, {seconds:.2f} s a chunk, {choosing_seconds:.1f} s to choose")
