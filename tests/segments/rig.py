"""A folder of files, dealt into segments in this process."""

import re

import numpy as np
import pyarrow as pa

from foresum import fold
from foresum.fold.state import SPARED
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.snapshot import Run
from foresum.model.synopses.shards import SPREAD, Sharding, segment_id
from foresum.scan.pieces import Entries
from foresum.synopses.shards import dealing, segments
from tests.scan.test_kernel import Events


class Sharded(Events):
    def __init__(self, folder, key=None, heavy=(), sort_by=None, bits=1, span_chunks=2):
        super().__init__(folder)
        (layout, chunks), self.key, self.sort_by = self.place, key, sort_by or {}
        self.packs = folder.with_name(f"{folder.name}-worker") / "packs"
        self.packs.mkdir(parents=True)
        self.shards, self.spans = list(range(1 << bits)), ()
        self.chunks = ChunkSet(chunk.id for chunk in chunks)
        marks = np.sort(dealing.marks(dealing.hashes(pa.array(heavy)))).tobytes() if heavy else b""
        for start in range(0, len(chunks), span_chunks):
            own, names = chunks[start : start + span_chunks], [c.name for c in layout.columns]
            with self.source.open(self.engine, layout, own, names) as found:
                rows = self.engine.query(f"FROM {found.sql}", **found.tables).combine_chunks()
            keys = Entries(rows[key].chunk(0)) if key else None
            ids, places = rows["_chunk"].to_numpy(), np.arange(len(rows), dtype=np.uint64)
            dealt = dealing.deal(Sharding("g", None, bits, marks), keys, ids, places)
            rows = rows.append_column(SPREAD, pa.array(dealt.is_spread))
            self.spans += (f"s{start}",)
            for shard in self.shards:
                path, part = self.path(f"s{start}", shard), rows.filter(dealt.shards == shard)
                listed = ChunkSet(chunk.id for chunk in own)
                segments.write(path, part, listed, layout.columns, key, self.sort_by, ["count"])

    def path(self, span, shard):
        return self.packs / f"{segment_id('g', span, shard)}.pack"

    def scan(self, plan, meter=None, **changes):
        query = segments.Query(plan, self.table.layout, self.spans, self.chunks, owns_keys=True)
        shelf, query = segments.shelf_of(self.engine, self.packs, "g"), query._replace(**changes)
        return segments.ShardScan(self.engine, shelf, query, self.shards, meter or segments.Meter())

    def from_shards(self, plan, is_apart=False, **changes):
        """The groups as text, and whether the loop did all the work."""
        scan = self.scan(plan, **changes)
        batches = [[shard] for shard in self.shards] if is_apart else [self.shards]
        runs = [Run(ChunkSet(batch), scan.state(batch)) for batch in batches]
        return self.rows(plan, fold.merge(self.engine, plan, runs)), scan.is_compiled

    def rows(self, plan, run):
        """A group of both zeros, or one of several NaNs, has whichever sign was met first."""
        rows = super().rows(plan, run)
        return sorted(re.sub(r"(?<='k\d': )-(?=0\.0\b)|-(?=nan\b)", "", row) for row in rows)

    def from_files(self, plan):
        return self.groups(plan, self.by_duckdb(plan))[1]

    def compare(self, sql, is_compiled=True, **changes):
        plan = self.plan(sql)
        assert self.from_shards(plan, **changes) == (self.from_files(plan), is_compiled), sql

    def compare_answer(self, plan, **changes):
        """Compares the exact answer of a read that may spare rows. Says whether it spared any."""
        state = self.scan(plan, may_spare=True, **changes).state(self.shards)
        runs = (
            Run(self.chunks, state),
            fold.run_of(self.engine, plan, self.chunks, self.by_duckdb(plan)),
        )
        ours, theirs = (fold.finish(self.engine, plan, run, Request("")) for run in runs)
        assert ours.headline == theirs.headline
        assert _unsigned(ours.cells) == _unsigned(theirs.cells)
        return SPARED in state.column_names

    def bytes_read(self, *queries):
        meter = segments.Meter()
        for sql in queries:
            self.scan(self.plan(sql), meter).state(self.shards)
        return meter.bytes_read


def _unsigned(cells):
    return re.sub(r"-(?=(0\.0|nan)\b)", "", str(cells.to_pylist()))
