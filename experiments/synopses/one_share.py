"""What drill-downs cost one worker that reads its own shards, by kind of job.

    python -m experiments.synopses.one_share FOLDER [--schema parcels] [--rows-a-key 20]

The worker has eight shards of three spans, sorted for other jobs. Each read runs twice in this
process, and the quicker counts. Every job reads the shards, though rollups would answer most.
See journal/measurements/what-jobs-on-shards-cost.md.
"""

import argparse
import random
import re
import shutil
from collections import defaultdict
from itertools import islice
from pathlib import Path
from time import thread_time

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from foresum import native
from foresum.bench.adlog import AdLog
from foresum.bench.drilldowns import Drilldowns
from foresum.bench.parcels import Parcels
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.messages.tasks import JobSpec, ShardRead
from foresum.model.synopses.shards import SPREAD, Sharding, heavy_list
from foresum.scan.pieces import Entries
from foresum.scan.source import ChunkSource
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.samples.loan import PackLoan
from foresum.synopses.shards import dealing, segments
from foresum.synopses.shards.segments.sparing import with_points, with_zeros
from foresum.tables import survey_here
from foresum.worker.kinds import Context, Order, perform
from foresum.worker.work import Inputs

SPANS, CHUNKS, BITS, HEAVY, MEMORY_MB, INLINE_ROWS = 3, 60, 3, 256, 2048, 4000
SCHEMAS = {"ads": (AdLog, "user_id"), "parcels": (Parcels, "recipient")}


class Share:
    def __init__(self, options):
        self._options, self._engine, self._data = (
            options,
            Engine(MEMORY_MB),
            options.folder / "data",
        )
        writer, self._key = SCHEMAS[options.schema]
        if is_new := not self._data.exists():
            self._data.mkdir(parents=True)
            log = writer(CHUNKS, options.rows // CHUNKS, users=options.rows // options.rows_a_key)
            for number in range(CHUNKS):
                log.write(self._data, number)
        self._table = survey_here(self._engine, "events", self._data)
        if is_new:
            self._write()

    def questions(self, seed, count):
        asked = Drilldowns(0, None, schema=self._options.schema).questions(random.Random(seed))
        return list(islice(asked, count))

    def _plan(self, sql):
        return compile_query(self._engine, Request(sql), "events", self._table.layout, {}, 1.8e9)

    def _write(self):
        filters = [self._plan(sql).filter or "" for _, sql in self.questions(1, 300)]
        columns, packs = self._table.layout.columns, self._options.folder / "packs"
        order = {c.name: float(np.mean([f'"{c.name}"' in f for f in filters])) for c in columns}
        ranged, sharding = set(re.findall(r'"(\w+)" [<>]=? ', str(filters))), None
        packs.mkdir()
        for span, ids in enumerate(np.array_split(self._table.ids, SPANS)):
            files = [pq.read_table(self._table.by_id[id].path) for id in ids]
            owners = np.repeat(ids, list(map(len, files))).astype(np.uint32)
            rows = pa.concat_tables(files).append_column("_chunk", [owners]).combine_chunks()
            sharding, keys = sharding or _sharding(rows[self._key]), rows[self._key].chunk(0)
            dealt = dealing.deal(sharding, Entries(keys), owners, np.arange(len(rows), dtype="u8"))
            rows = rows.append_column(SPREAD, [dealt.is_spread])
            for shard in range(sharding.count):
                path = packs / f"{sharding.segment_id(str(span), shard)}.pack"
                own = rows.filter(dealt.shards == shard)
                segments.write(path, own, ChunkSet(ids), columns, self._key, order, ranged)

    def read(self, sql):
        """Gives its CPU in ms, the MB that it reads, and the kB of its state."""
        plan, layout, folder = self._plan(sql), self._table.layout, self._options.folder
        program = segments.translate(self._engine, plan, layout)
        known = Summaries(layout, self._table.summaries)
        task = ShardRead(
            "g",
            tuple(map(str, range(SPANS))),
            self._table.everything,
            list(range(1 << BITS)),
            self._key,
            inline_rows=INLINE_ROWS,
            program=with_points(with_zeros(program, plan, known), plan, known, slice(None)),
            may_spare=True,
        )
        order, times = Order("job", JobSpec("", 0, plan, layout, {}, 64), task, Inputs({}, [])), []
        for _ in range(2):
            context = Context("", folder, MEMORY_MB, ChunkSource(self._data), PackLoan())
            began, ((made,), size, _) = thread_time(), perform(self._engine, context, [order])
            times.append(thread_time() - began)
        shutil.rmtree(folder / "held", ignore_errors=True)
        state = sum(run.state.nbytes for run in made.runs) + sum(run.size for run in made.held)
        return 1e3 * min(times), size / 1e6, state / 1e3


def _sharding(keys):
    values, counts = pc.value_counts(keys.drop_null()).flatten()
    marks = dealing.marks(dealing.hashes(values.take(pc.top_k_unstable(counts, HEAVY))))
    return Sharding("g", None, BITS, heavy_list(set(marks.tolist())))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--schema", choices=SCHEMAS, default="ads")
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--rows-a-key", type=int, default=1500)
    parser.add_argument("--seed", type=int, default=2)
    parser.add_argument("--jobs", type=int, default=300)
    parser.add_argument("--dearest", type=int, default=0, help="List so many jobs.")
    options = parser.parse_args()
    native.wait()
    share, costs = Share(options), defaultdict(list)
    jobs = [
        (share.read(sql), kind, sql) for kind, sql in share.questions(options.seed, options.jobs)
    ]
    for cost, kind, _ in jobs:
        costs[kind].append(cost)
    print(f"{'':12} jobs  CPU ms   MB read  kB of state")
    for kind, own in sorted(costs.items()):
        print(f"{kind:12} {len(own):4}", *(f"{total:9.0f}" for total in np.sum(own, axis=0)))
    for cost, _, sql in sorted(jobs, reverse=True)[: options.dearest]:
        print(*(f"{each:7.0f}" for each in cost), sql)


if __name__ == "__main__":
    main()
