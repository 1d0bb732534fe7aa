"""A sampled row names the row group that a read of blocks finds it in."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import Sizes
from tests.tables.deleting import LAKES
from tests.tables.rig import add

ENDS = [100, 100, 9000, 9001, 70_000, 140_000, 150_000]


def blocks_of(engine, source, table, synopsis, store):
    """By `n`: the block that the sample names, and the one that a read of all blocks does."""
    packs = synopsis.packs_of("estimate")
    loan = store.lend(packs, ["n", "_block"])
    with (
        loan.open(engine, packs, ["n", "_block"]) as sample,
        source.open(engine, table.layout, table.chunks, ["n"], lambda _, n: range(n)) as rows,
    ):
        sql = f"SELECT s._block, t._block FROM {sample.sql} s LEFT JOIN {rows.sql} t USING (n)"
        return [column.to_pylist() for column in engine.query(sql, **sample.tables).columns]


@pytest.mark.parametrize("is_nested", [False, True])
def test_row_groups_of_any_size(lab, is_nested):
    n = np.arange(ENDS[-1])
    rows = pa.table({"n": n, "pad": np.random.default_rng(0).random(len(n))})
    rows = rows.append_column("tags", [[[1]] * len(n)]) if is_nested else rows
    with pq.ParquetWriter(lab.data / "0.parquet", rows.schema) as writer:
        for start, end in zip([0, *ENDS], ENDS, strict=False):
            writer.write_table(rows[start:end])
    synopsis = lab.build(sizes=Sizes(budget=0.1))
    named, found = blocks_of(lab.engine, ChunkSource(lab.data), lab.table, synopsis, lab.store)
    assert named == found and len(set(named)) >= 4


def test_a_file_with_deleted_rows(lab):
    n = np.arange(150_000)
    rows = pa.table({"n": n, "pad": np.random.default_rng(0).random(len(n))})
    name, kind = next(iter(LAKES.items()))
    lake = kind(lab.data, rows.schema, name)
    lake.append(rows, row_group_size=20_000)
    lake.delete({0: [*range(10_000, 45_000), *range(60_000, 150_000, 7)]})
    table, source = add(lab.engine, lake.source), ChunkSource(lab.data)
    synopsis = build_here(lab.engine, source, table, 1, lab.store, Sizes(budget=0.1))
    named, found = blocks_of(lab.engine, source, table, synopsis, lab.store)
    assert named == found and set(named) == {0, 2, 3, 4, 5, 6, 7}
