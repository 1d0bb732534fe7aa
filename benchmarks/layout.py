"""What the layout spares a table's jobs, on real blocks, in one process.

    python benchmarks/layout.py DATA --schema ads --budgets 0.15,0.3,0.5

Synopses are built with no traffic, and then again after one seed of it. Jobs from another seed are
each done twice, by their access paths and as they would be without the layout, and the answers must
match. Rollups serve the same jobs in both, so only the others are timed.
"""

import argparse
import dataclasses
import json
import shutil
import tempfile
from itertools import islice
from pathlib import Path
from random import Random
from time import process_time

import numpy as np
from msgspec.structs import replace

from foresum import fold, native
from foresum.bench.drilldowns import Drilldowns
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.model.tasks import Brief, Gather, Held, Scan
from foresum.model.tuning import RollupTuning
from foresum.scan.source import ChunkSource
from foresum.sql import compile_query
from foresum.synopses import access, lifecycle
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore
from foresum.synopses.samples.loan import PackLoan
from foresum.tables import survey_here
from foresum.worker.kinds import Context, Order, perform
from foresum.worker.kinds.base import shuffle_of
from foresum.worker.work import Inputs

EVERYTHING = 2**40


class Bench:
    def __init__(self, data, folder):
        self.engine, self.source, self.folder = Engine(4096), ChunkSource(data), folder
        self.store, self.synopsis = PackStore(folder / "packs"), None
        self.table = survey_here(self.engine, "events", str(data))
        self._plain = {}

    def build(self, sqls, budget):
        demands = [demand for sql in sqls if (demand := self.paths(sql)[2].demand)]
        wanted = lifecycle.Wanted(1, True, demands, True, RollupTuning(total_budget=budget))
        lay_out, laying, began = lifecycle.lay_out, [], process_time()

        def timed(*args):
            laying.append(process_time())
            return lay_out(*args)

        lifecycle.lay_out, old = timed, self.synopsis
        self.engine.use_time_zone("UTC")
        places = self.engine, self.source, self.table, 1, self.store
        self.synopsis = build_here(*places, previous=old, wanted=wanted)
        lifecycle.lay_out, ended, size = lay_out, process_time(), self.table.sizes.sum()
        for id in self.store.on_disk() - {pack.id for pack in self.synopsis.packs}:
            self.store.remove(id)
        blocks = [pack for pack in self.synopsis.packs if pack.is_block]
        print(
            f"built in {laying[0] - began:.1f} + {ended - laying[0]:.1f} CPU s for the layout;",
            f"synopses {sum(p.size for p in self.synopsis.packs) / size:.1%},",
            f"of which {len(blocks)} blocks {sum(p.size for p in blocks) / size:.1%}",
        )
        for tree in self.synopsis.layouts:
            print(
                f"  {tree.cells} cells:",
                *(c.name + "~" * (c.name in tree.coarse) for c in tree.columns),
            )

    def paths(self, sql):
        engine, table = self.engine, self.table
        engine.use_time_zone("UTC")
        plan = compile_query(engine, Request(sql), "events", table.layout, {}, 1.8e9)
        pruned = access.pruned_by_summaries(engine, plan, table, self.synopsis)
        wanted = table.everything - pruned
        return plan, wanted, access.access_paths(engine, plan, table, self.synopsis, wanted, pruned)

    def scan(self, plan, chunks, cells):
        """Its CPU seconds, its megabytes and its answer."""
        brief = Brief("", 0.0, plan, self.table.layout, {}, 1, cells)
        context = Context("", self.folder, 4096, self.source, PackLoan())
        order = Order("", brief, Scan(chunks, 1.0, EVERYTHING, EVERYTHING), Inputs({}, []))
        began = process_time()
        (run,), size, _ = perform(self.engine, context, [order])
        seconds = process_time() - began
        if isinstance(run, Held):
            run = read_back(shuffle_of(self.engine, context, order), run)
        rows = fold.finish(self.engine, plan, run, Request(""), {}).cells
        return (
            seconds,
            size / 1e6,
            rows.sort_by([(name, "ascending") for name in rows.column_names]),
        )

    def measure(self, jobs, is_timed):
        shares, times, unserved = [], [], 0
        for kind, sql in jobs:
            plan, wanted, paths = self.paths(sql)
            left = wanted - paths.rolled
            laid = sum(len(each.chunks) for each in paths.leaves)
            read = len(left) - laid + sum(len(each.chunks) * each.share for each in paths.leaves)
            shares.append((len(left) / max(len(wanted), 1), read / max(len(wanted), 1)))
            unserved += 2 * laid < len(left) > len(wanted) / 10
            if left and is_timed and kind != "wide":
                routed = access.chunks_to_scan(self.table, self.synopsis, paths.leaves)
                cells = {each.layout: each.cells for each in paths.leaves}
                new = self.scan(plan, [routed[chunk] for chunk in left], cells)
                if (sql, left) not in self._plain:
                    self._plain[sql, left] = self.scan(
                        plan, [self.table.by_id[c] for c in left], {}
                    )
                old = self._plain[sql, left]
                assert new[2].equals(old[2]), sql
                times.append((kind, *old[:2], *new[:2]))
        before, after = np.array(shares).T
        print(
            f"  jobs that read over a tenth of their range: {np.mean(before > 0.1):.1%}",
            f"-> {np.mean(after > 0.1):.1%} ({unserved / len(jobs):.1%} for lack of a block);",
            f"mean share {before.mean():.1%} -> {after.mean():.1%}",
        )
        for kind in [*sorted({each[0] for each in times}), "all"] if times else ():
            own = np.array([each[1:] for each in times if kind in (each[0], "all")])
            cpu, size, new_cpu, new_size = own.mean(axis=0)
            print(
                f"  {kind:12} {len(own):4} jobs: CPU ms {1e3 * cpu:7.1f} -> {1e3 * new_cpu:6.1f},",
                f"MB {size:6.1f} -> {new_size:6.1f},",
                f"median speed-up {np.median(own[:, 0] / own[:, 2]):.1f}",
            )


def read_back(shuffle, held):
    """A run that was too large to stay in memory."""
    spill = fold.Spill(shuffle.spill.root, shuffle.spill.owner, EVERYTHING)
    path = spill.path(held.id)
    whole, file = Gather([held], 0, 1, EVERYTHING), fold.Extent(str(path))
    run = dataclasses.replace(shuffle, spill=spill).gather(whole, [file])
    shutil.rmtree(spill.folder)
    return run


def traffic(args, seed, count):
    if args.traffic:
        lines = Path(args.traffic.format(seed=seed)).read_text().splitlines()[:count]
        return [(job["kind"], job["sql"]) for job in map(json.loads, lines)]
    return list(islice(Drilldowns(count, None, schema=args.schema).questions(Random(seed)), count))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data", type=Path)
    parser.add_argument("--schema", default="ads", help="whose built-in traffic to use")
    parser.add_argument("--traffic", help="or JSON Lines of kind and sql, with {seed} in the path")
    parser.add_argument("--budgets", default="0.5")
    parser.add_argument("--warm", type=int, default=600)
    parser.add_argument("--jobs", type=int, default=400)
    parser.add_argument("--untimed", action="store_true", help="only count the rows")
    args = parser.parse_args()
    native.wait()
    warm, jobs = [sql for _, sql in traffic(args, 1, args.warm)], traffic(args, 2, args.jobs)
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(args.data, Path(folder))
        budgets = [float(budget) for budget in args.budgets.split(",")]
        print("with no traffic")
        bench.build([], budgets[-1])
        bench.measure(jobs, is_timed=False)
        for budget in budgets:
            print(f"after {len(warm)} jobs, within {budget:.0%}")
            bench.build(warm, budget)
            bench.measure(jobs, not args.untimed)
            bench.synopsis = replace(bench.synopsis, layouts=[])


if __name__ == "__main__":
    main()
