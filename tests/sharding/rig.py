"""A small table whose shards are built in this process, and checked against its files."""

from collections import Counter

import numpy as np
import pyarrow as pa

from foresum.model.synopses.excerpt import Use
from foresum.model.synopses.rollup import Demand, Footprint
from foresum.model.synopses.shards import SPREAD
from foresum.model.tuning import RollupTuning
from foresum.scan.pieces import Entries
from foresum.scan.source import ChunkSource
from foresum.synopses.carrying import carry_over
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.shards import dealing, segments
from tests.samples.lab import SMALL, Lab

ROWS = 3000
VISITS = """n, TIMESTAMP '2026-10-22' + to_seconds(n * 9) AS ts,
    CASE WHEN n % 9 = 0 THEN NULL WHEN n % 7 = 0 THEN -1
        ELSE (hash(n) % 2000)::BIGINT END AS user_id,
    (hash(n, 1) % 40)::INTEGER AS shop_id,
    ['red', 'green', '', NULL][(1 + hash(n + 1) % 4)::INT] AS colour,
    if(n % 5 = 0, NULL, '/é/' || hash(n + 2) % 9000) AS page,
    n % 3 = 0 AS paid,
    ((hash(n + 3) % 99999) / 100 - 200)::DECIMAL(12, 2) AS price,
    CASE n WHEN 77 THEN 'inf'::DOUBLE WHEN 99 THEN 'nan'
        ELSE hash(n + 4) % 2001 / 7 - 140 END AS score"""
TUNING = {"least_sharded_rows": 0, "least_shards": 8, "total_budget": 100, "budget": 0}


def wanted(jobs=None, **tuning):
    return Wanted(1, True, jobs or [], jobs is not None, RollupTuning(**TUNING | tuning))


def job(*columns, filters=(), counts=None, share=1.0):
    """What a job that rollups missed leaves in the traffic."""
    footprint = Footprint((*columns, *filters), (), tuple((name, "") for name in filters), share)
    uses = (Use("count_distinct", counts, ()),) if counts else ()
    return Demand("t", (), (), 1.0, (), uses, footprint)


class Rig(Lab):
    def __init__(self, folder, files=6, columns=VISITS):
        super().__init__(folder)
        self.source, self.synopsis = ChunkSource(self.data), None
        self.fill(files, columns, ROWS)

    def refresh(self):
        before = self.table
        after = self.survey()
        self.synopsis = self.synopsis and carry_over(self.synopsis, before, after)
        return self.synopsis

    def update(self, jobs=None, **tuning):
        """With jobs, the shards are chosen again."""
        old, asked = self.refresh(), wanted(jobs, **tuning)
        self.synopsis = build_here(
            self.engine, self.source, self.table, 1, self.store, SMALL, old, asked
        )
        if self.synopsis.shards:
            self.assert_dealt(self.synopsis.shards, lambda _, id: [self.store.path(id)])
        return self.synopsis.shards

    def assert_dealt(self, shards, paths_of):
        """Every copy of every segment has just the rows that the rule deals to it."""
        for span in shards.spans:
            live = span.chunks & self.table.everything
            expected = self._dealt(shards.sharding, span, live)
            for shard, facts in enumerate(shards.by_shard()):
                paths = paths_of(shard, shards.sharding.segment_id(span.name, shard))
                assert paths and facts.rows >= expected[shard].total()
                for path in paths:
                    rows = segments.read(self.engine, path, span.columns).to_pylist()
                    assert Counter(_text(r) for r in rows if r["_chunk"] in live) == expected[shard]

    def _dealt(self, sharding, span, chunks):
        names, found = [c.name for c in span.columns], [Counter() for _ in range(sharding.count)]
        for id in chunks:
            chunk = self.table.by_id[id]
            with self.source.open(self.engine, self.table.layout, [chunk], names) as opened:
                rows = self.engine.query(f"FROM {opened.sql}", **opened.tables).select(names)
            keys = sharding.key and Entries(rows[sharding.key.name].combine_chunks())
            owners, places = np.full(len(rows), id, np.uint32), np.arange(len(rows), dtype="u8")
            shards, is_spread = dealing.deal(sharding, keys, owners, places)
            rows = rows.append_column("_chunk", [owners]).append_column(SPREAD, pa.array(is_spread))
            for shard, row in zip(shards, rows.to_pylist(), strict=True):
                found[shard][_text(row)] += 1
        return found


def _text(row):
    return repr(sorted(row.items()))
