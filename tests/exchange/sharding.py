"""Tables' chunks dealt into segments, with no cluster and no build."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from foresum.model.codec import ChunkSet
from foresum.model.messages.exchange import ShardRows
from foresum.model.plan import Plan
from foresum.model.synopses.shards import SPREAD, Sharding
from foresum.scan.pieces import Entries
from foresum.scheduler.fragments import ShardedChunks
from foresum.synopses.shards import dealing, segments


class Dealt:
    """All but the last `fresh` chunks of a scan, in two spans. Every worker can read the folder."""

    def __init__(self, folder, name, scan, key, heavy=(), bits=2, fresh=0):
        self.scan, chunks = scan, scan.chunks[: len(scan.chunks) - fresh]
        self.columns = [column for column in scan.layout.columns if segments.can_store(column.type)]
        marks = np.unique(dealing.marks(dealing.hashes(pa.array(heavy)))) if heavy else b""
        by = next(column for column in self.columns if column.name == key)
        self.sharding, self.ids = Sharding(name, by, bits, bytes(marks)), [c.id for c in chunks]
        self.spans = ("a", "b")[: len(chunks)]
        for span, own in zip(self.spans, (chunks[::2], chunks[1::2]), strict=False):
            tables = [pq.read_table(chunk.path) for chunk in own]
            rows, listed = pa.concat_tables(tables), [chunk.id for chunk in own]
            ids = np.repeat(listed, list(map(len, tables))).astype(np.uint32)
            keys, places = Entries(rows[key].combine_chunks()), np.arange(len(rows), dtype="u8")
            shards, is_spread = dealing.deal(self.sharding, keys, ids, places)
            rows = rows.append_column("_chunk", [ids]).append_column(SPREAD, [is_spread])
            for shard in range(1 << bits):
                path = folder / f"{self.sharding.segment_id(span, shard)}.pack"
                part = rows.filter(shards == shard)
                segments.write(path, part, ChunkSet(listed), self.columns, key, {})

    def scan_of(self, engine, read, holders):
        """`holders` gives a shard's workers by its number."""
        if not set(read.columns) <= set(self.columns):
            return self.scan
        plan = Plan(read.table, tuple(c.name for c in read.columns), read.filter, (), (), ())
        program = segments.translate(engine, plan, self.scan.layout)
        what = read.columns, self.sharding, self.spans, ChunkSet(self.ids), 100, 0, program
        placed = list(map(holders, range(self.sharding.count)))
        return self.scan._replace(sharded=ShardedChunks(ShardRows("", *what), placed))
