"""Segments give the bits that DuckDB's scan of the files gives, for any schema and query."""

import os
import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest

from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.synopses.shards.segments import Segment, counting, grouping, pairs, totalling, tree
from tests.scan.files import random_table
from tests.scan.test_kernel import ZONES, Queries
from tests.segments.rig import Sharded

KEYS = [("id", [3, 7]), ("name", ["shop-7"]), (None, []), ("wide", []), ("small", [1])]
SEEDS = int(os.environ.get("FORESUM_SEGMENT_SEEDS", "6"))


class KeyedQueries(Queries):
    counted = "id"

    def key(self):
        return self.counted if self.random() < 0.1 else super().key()

    def aggregate(self):
        if self.random() < 0.8:
            return super().aggregate()
        only = f" FILTER ({self.condition(0)})" if self.random() < 0.4 else ""
        return f"count(DISTINCT {self.counted}){only}"


def with_parents(rows):
    """Each `small` and `label` follows from the row's `tiny`, and that from its `id`."""
    ids = rows["id"].fill_null(0).to_numpy()
    for name, places in ("tiny", ids % 60), ("small", ids % 12), ("label", ids % 6):
        rows = rows.set_column(rows.column_names.index(name), name, rows[name].take(80 * places))
    return rows


def some_chunks(events, chance):
    """Narrows the table, as pruning or a removal would. A segment may be copied anew meanwhile."""
    chunks = chance.sample(events.table.chunks, chance.choice([1, 2, 3, 3]))
    events.place, ids = (events.table.layout, chunks), ChunkSet(chunk.id for chunk in chunks)
    if chance.random() < 0.3:
        path = events.path(chance.choice(events.spans), chance.choice(events.shards))
        shutil.copy(path, path.with_suffix(".draft")).replace(path)
    spans = [span for span in events.spans if Segment(events.path(span, 0)).footer.chunks & ids]
    return {"chunks": ids, "spans": tuple(spans)}


@pytest.mark.parametrize("seed", range(SEEDS))
def test_random_queries_on_random_segments_get_duckdbs_bits(tmp_path, monkeypatch, seed):
    random, chance = np.random.default_rng(seed), KeyedQueries(seed)
    if seed % 2:
        monkeypatch.setattr(grouping, "FEW_CELLS", 64)
        monkeypatch.setattr(grouping, "SLOTS_A_ROW", 0 if seed % 4 == 3 else 1000)
        monkeypatch.setattr(counting, "MOST_WORDS", 300)
        monkeypatch.setattr(pairs, "FEW_WORDS", 0)
        monkeypatch.setattr(pairs, "FIRST_ROOM", tree.MOST_ROWS + 100)
        monkeypatch.setattr(totalling, "PIECE_PART", 2**16)
    for number in range(3):
        rows = random_table(random, 5000)
        pq.write_table(with_parents(rows) if seed % 3 else rows, tmp_path / f"{number}.parquet")
    key, heavy = KEYS[seed // 2 % len(KEYS)]
    sort_by = {name: chance.random() for name in chance.sample(rows.column_names, 5)}
    events, chance.counted, compiled = (
        Sharded(tmp_path, key, heavy, sort_by, span_chunks=1 + seed % 3),
        key or "id",
        [],
    )
    while len(compiled) < 40:
        some = some_chunks(events, chance)
        try:
            plan = events.plan(sql := chance.query(), ZONES[seed % len(ZONES)])
            want = events.from_files(plan)
        except QueryError:
            continue
        how = {"is_apart": chance.random() < 0.3, "owns_keys": chance.random() < 0.7}
        print(sql, how)
        got, is_compiled = events.from_shards(plan, **how, **some)
        assert got == want, sql
        if not plan.keys:
            events.compare_answer(plan, **some)
        compiled.append(is_compiled)
    assert sum(compiled) >= 10
