"""Rows through one task's piece and back."""

import random
import tracemalloc
from itertools import count, pairwise
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from foresum.engine import Engine
from foresum.exchange import Workspace, bloom, run_fragment
from foresum.exchange.encoding import from_frames, to_frame
from foresum.model.messages.exchange import ByHash, ExchangeRead, RunFragment, Source, ToAnswer
from foresum.model.pieces import job_lease
from foresum.model.table import Column
from foresum.pieces import PieceStore
from foresum.scan.source import ChunkSource

PARTITIONS = 16
ENCODED_BY_THE_PLAN = "ENUM", "UHUGEINT", "TIME WITH TIME ZONE", "BIT", "BIGNUM"


@pytest.fixture
def shuffle(tmp_path):
    """Hashes a query's rows by `k`, and gives what a second query makes of each partition."""
    engine, ids = Engine(), (f"piece{number}" for number in count())
    space = Workspace(
        PieceStore(tmp_path).of(job_lease("job")), {}, {}, ChunkSource(Path()), 1 << 20
    )

    def run(sql, reading, partitions=PARTITIONS):
        columns, id = tuple(engine.describe(sql)), next(ids)
        run_fragment(engine, RunFragment(id, sql, columns, ByHash(("k",), partitions)), space)
        for part in range(partitions):
            read = ExchangeRead("x", columns, [Source(id, "", 0)], 1, part, part + 1)
            task = RunFragment("", reading, (Column("v", ""),), ToAnswer(1 << 30), reads=[read])
            yield run_fragment(engine, task, space).digest[0].to_pylist()

    return run


@pytest.mark.parametrize("rows", [5, 8_000])
def test_every_type_survives_with_its_least_and_greatest_values(shuffle, rows):
    """With more rows, and with no nulls, compiled loops arrange them."""
    table = duckdb.sql("FROM test_all_types()")
    kinds = zip(table.columns, map(str, table.types), strict=True)
    names = ", ".join(f'"{n}"' for n, kind in kinds if not kind.startswith(ENCODED_BY_THE_PLAN))
    reading = f"SELECT sum(hash(k, {names}))::VARCHAR FROM x"
    for condition, times in ("true", rows), ('"int" IS NOT NULL', 2 * rows):
        sql = f"SELECT k, {names} FROM test_all_types(), range({times}) t(k) WHERE {condition}"
        ((truth,),) = duckdb.sql(f"WITH x AS ({sql}) {reading}").fetchall()
        assert sum(int(total or 0) for (total,) in shuffle(sql, reading, 3)) == int(truth)


@pytest.mark.parametrize(
    "values",
    [
        "0.0::DOUBLE, -(0.0::DOUBLE)",
        "'nan'::DOUBLE, -'nan'::DOUBLE",
        "INTERVAL 1 MONTH, INTERVAL 30 DAYS, INTERVAL 720 HOURS",
        "{'a': [0.0::FLOAT], 'b': INTERVAL 1 DAY}, {'a': [-(0.0::FLOAT)], 'b': INTERVAL 24 HOURS}",
    ],
)
def test_keys_that_are_equal_with_unlike_bytes_meet(shuffle, values):
    parts = list(shuffle(f"SELECT unnest([{values}]) AS k", "SELECT 1 FROM x"))
    assert sum(map(bool, parts)) == 1


def test_many_rows_pass_in_little_memory_and_spread_evenly(shuffle):
    tracemalloc.start()
    try:
        counts = [
            n
            for (n,) in shuffle(
                "SELECT range * 1024 AS k FROM range(4000000)", "SELECT count(k) FROM x"
            )
        ]
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert sum(counts) == 4_000_000
    assert max(counts) < 1.02 * min(counts)
    assert peak < 8 << 20


def test_frames_are_read_however_their_bytes_are_cut():
    batches = [pa.record_batch({"a": [f"{n}"] * n}) for n in (1, 300, 2, 40)]
    data, rng = (
        memoryview(b"".join(half for b in batches for half in to_frame(b))),
        random.Random(1),
    )
    for cuts in (0, 1, 5, 100, len(data) - 1):
        ends = [0, *sorted(rng.sample(range(1, len(data)), cuts)), len(data)]
        read = from_frames((data[a:b] for a, b in pairwise(ends)), batches[0].schema)
        assert [batch for batch, _ in read] == batches
    with pytest.raises(ValueError, match="inside a frame"):
        list(from_frames([data[:-8]], batches[0].schema))


def test_a_bloom_filter_keeps_every_key_and_few_others():
    keys, others = np.random.default_rng(1).integers(0, 2**64, (2, 40_000), np.uint64)
    bloom.add(words := np.zeros(len(keys) * 16 // 64, np.uint64), keys)
    assert bloom.may_have(words, keys).all()
    assert bloom.may_have(words, others).mean() < 0.01
