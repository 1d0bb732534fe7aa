"""What one worker's segments cost to write and to read, in one process.

    python -m benchmarks.storage.segments WORK --schema ads --check

The worker has 10 of the 1,024 shards of a table of 2,000 chunks, in 20 spans: 30 million rows. They
are made by thinning each chunk, and giving its rows the ids of those shards. Segments are sorted
for one seed of traffic, and timed on another, through the worker's own kind of task. Each job is
timed the first time that it is run, once earlier jobs have opened the segments.
"""

import argparse
import json
import re
from collections import Counter, defaultdict
from itertools import islice
from pathlib import Path
from random import Random
from time import thread_time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum import fold, native, scan
from foresum.bench.adlog import AdLog
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.parcels import Parcels
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.messages.tasks import JobSpec, ShardRead
from foresum.model.synopses.shards import SPREAD, segment_id
from foresum.scan.source import ChunkSource
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.samples.loan import PackLoan
from foresum.synopses.shards import dealing, segments
from foresum.synopses.shards.segments.sparing import with_zeros
from foresum.tables import survey_here
from foresum.worker.kinds import Context, Order, perform
from foresum.worker.work import Inputs

CHUNKS, SPANS, SHARDS, BITS, ROWS, BOT = 2000, 20, 10, 10, 15_000, 1
SCHEMAS = {"ads": (AdLog, "user_id", 0.3), "parcels": (Parcels, "recipient", 0.6)}
"""Each has its generator, its key, and the power by which the first n keys' share of rows grows."""


def chunks_of(span):
    return range(span * CHUNKS // SPANS, (span + 1) * CHUNKS // SPANS)


def shards_of(ids):
    return (dealing.hashes(ids) >> np.uint64(64 - BITS)).astype(int)


def generate(folder, schema):
    generator, key, power = SCHEMAS[schema]
    ranks = np.arange(100, 10_000_000)
    ids, weights = ranks[1:] * 0x5DEECE66D % 2**40, np.diff(ranks**power)
    weights *= shards_of(pa.array(ids)) < SHARDS
    folder.mkdir(parents=True)
    for span in range(SPANS):
        rows = pa.concat_tables(map(generator(CHUNKS, ROWS).chunk, chunks_of(span)))
        rows = rows.drop_columns({"auction_id", "parcel"} & set(rows.column_names))
        drawn = np.random.default_rng(span).choice(ids, len(rows), p=weights / weights.sum())
        drawn[rows[key].to_numpy() == BOT] = BOT
        drawn = pa.array(drawn, mask=rows[key].is_null().to_numpy())
        rows = rows.set_column(rows.column_names.index(key), key, drawn)
        pq.write_table(rows, folder / f"{span:02}.parquet")


class Worker:
    def __init__(self, folder, schema):
        self.folder, self.key, self.engine = folder, SCHEMAS[schema][1], Engine(4096)
        self.source = ChunkSource(folder / "rows")
        self.table = survey_here(self.engine, "events", str(folder / "rows"))

    def plan(self, sql):
        return compile_query(self.engine, Request(sql), "events", self.table.layout, {}, 1.8e9)

    def write(self, jobs):
        columns, filters = self.table.layout.columns, [self.plan(sql).filter for _, sql in jobs]
        sort_by = {c.name: np.mean([f'"{c.name}"' in (f or "") for f in filters]) for c in columns}
        ranged = set(re.findall(r'"(\w+)" [<>]=? ', str(filters)))
        texts, seconds, sizes = [c.name for c in columns if c.type == "VARCHAR"], 0, Counter()
        (self.folder / "packs").mkdir(exist_ok=True)
        for span, chunk in enumerate(self.table.chunks):
            rows, chunks = pq.read_table(chunk.path, read_dictionary=texts), chunks_of(span)
            keys, places = rows[self.key].fill_null(BOT).combine_chunks(), np.arange(len(rows))
            shards = np.where(is_spread := keys.to_numpy() == BOT, places % SHARDS, shards_of(keys))
            owners = np.uint32(chunks[0] + places * len(chunks) // len(rows))
            rows = rows.append_column("_chunk", [owners]).append_column(SPREAD, [is_spread])
            rows = rows.combine_chunks()
            for shard in range(SHARDS):
                path = self.folder / "packs" / f"{segment_id('g', str(span), shard)}.pack"
                own, began = rows.filter(shards == shard), thread_time()
                segments.write(path, own, ChunkSet(chunks), columns, self.key, sort_by, ranged)
                seconds += thread_time() - began
                sizes.update(segments.Segment(path).sizes | {"": len(own)})
        count = sizes.pop("")
        print(f"a row takes {1e9 * seconds / count:.0f} ns, {8 * sizes.total() / count:.0f} bits:")
        print(*(f"{name} {8 * size / count:.1f}" for name, size in sizes.items()), sep=", ")

    def order(self, sql):
        plan, layout = self.plan(sql), self.table.layout
        program = segments.translate(self.engine, plan, layout)
        task = ShardRead(
            "g",
            tuple(map(str, range(SPANS))),
            ChunkSet(range(CHUNKS)),
            list(range(SHARDS)),
            sole_key=self.key,
            inline_rows=2**40,
            may_spare=True,
            program=with_zeros(program, plan, Summaries(layout, self.table.summaries)),
        )
        return Order("job", JobSpec("", 0.0, plan, layout, {}, 1), task, Inputs({}, []))

    def read(self, orders):
        """Gives the CPU milliseconds, the megabytes, and the first order's run."""
        context, began = Context("", self.folder, 2**16, self.source, PackLoan()), thread_time()
        made, size, _ = perform(self.engine, context, orders)
        return 1e3 * (thread_time() - began), size / 1e6, made[0].runs[0]

    def check(self, plan, run):
        raw = scan.scan(self.engine, plan, self.table.layout, self.table.chunks, {}, self.source)
        runs = run, fold.run_of(self.engine, plan, ChunkSet(), raw)
        ours, theirs = (fold.finish(self.engine, plan, each, Request("")).cells for each in runs)
        assert ours == theirs or str(ours.to_pylist()) == str(theirs.to_pylist()), plan  # NaN


def traffic(args, seed):
    if args.traffic:
        lines = Path(args.traffic.format(seed=seed)).read_text().splitlines()[: args.jobs]
        return [(job["kind"], job["sql"]) for job in map(json.loads, lines)]
    questions = Drilldowns(args.jobs, None, schema=args.schema).questions(Random(seed))
    return list(islice(questions, args.jobs))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("work", type=Path, help="rows and segments are kept here for the next run")
    parser.add_argument("--schema", default="ads", choices=SCHEMAS)
    parser.add_argument("--traffic", help="JSON Lines of kind and sql, with {seed} in the path")
    parser.add_argument("--jobs", type=int, default=400)
    parser.add_argument("--seed", type=int, default=2, help="of the jobs that are timed")
    parser.add_argument("--check", action="store_true", help="compare each answer with a scan's")
    args = parser.parse_args()
    native.wait()
    if not (args.work / "rows").exists():
        generate(args.work / "rows", args.schema)
    worker, earlier, jobs = (
        Worker(args.work, args.schema),
        traffic(args, 1),
        traffic(args, args.seed),
    )
    if not (args.work / "packs").exists():
        worker.write(earlier)
    cold = [worker.read([worker.order(sql)])[0] for _, sql in earlier[:100]]
    print(f"the first jobs take {', '.join(f'{ms:.0f}' for ms in cold[:4])} ms")
    orders, figures = [worker.order(sql) for _, sql in jobs], defaultdict(list)
    for (kind, _), order in zip(jobs, orders, strict=True):
        ms, megabytes, run = worker.read([order])
        for name in kind, "~ all":
            figures[name].append((ms, megabytes, len(run.state)))
    print(f"{'':12} jobs  mean ms  median     p95  mean MB  state rows")
    for kind, own in sorted(figures.items()):
        ms, megabytes, rows = np.array(own).T
        times = "".join(f"{each:8.1f}" for each in (ms.mean(), *np.percentile(ms, [50, 95])))
        print(f"{kind:12} {len(own):4} {times} {megabytes.mean():8.1f} {rows.mean():11.0f}")
    for size in 8, 32:
        shared = sum(worker.read(orders[i : i + size])[1] for i in range(0, len(orders), size))
        print(f"{shared / len(orders):.1f} MB a job if {size} share their reads")
    for order in orders if args.check else ():
        worker.check(order.spec.plan, worker.read([order])[2])


if __name__ == "__main__":
    main()
