"""Seeded random queries over random messy tables. FORESUM_SQL_SEEDS sets how many tables."""

import os

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from foresum.model.errors import QueryError
from foresum.model.synopses.synopsis import Recipe
from foresum.sql import limits
from tests.samples.oracle import weight_sql
from tests.sql.generate import Writer
from tests.sql.harness import Bench
from tests.sql.messy import write_messy

SEEDS = range(int(os.environ.get("FORESUM_SQL_SEEDS", "4")))
ZONES = ["UTC", "UTC", "America/New_York", "Asia/Kolkata"]
SCALES = {"n": 2, "price": 300, "bid": 4, "wild": 2, "ratio": 0.3, "cash": 9, "fraud": 0.01}
RECIPE = Recipe(0, SCALES, {}, {"device": {"tv": 6.0}, "country": {"DE": 3.0, "": 9.0}})


@pytest.fixture(params=SEEDS)
def seed(request):
    return request.param


@pytest.fixture
def bench(tmp_path, seed):
    write_messy(tmp_path, seed, is_ragged=seed % 2 == 1)
    return Bench(tmp_path)


def test_answers_agree_with_duckdb(bench, seed):
    writer, compared = Writer(seed, is_tame=True), 0
    for _ in range(60):
        (sql, is_ordered), zone = writer.query(), writer.pick(*ZONES)
        try:
            bench.truth(sql, zone)
        except duckdb.Error:
            continue
        bench.check(sql, is_ordered, zone)
        compared += 1
    assert compared > 40


def forget_some(summaries: pa.Table, rng) -> pa.Table:
    """Drop some statistics altogether, and blank others for some chunks."""
    columns = {}
    for name in summaries.column_names:
        if name == "rows" or rng.random() > 0.15:
            rows = [None if rng.random() < 0.15 else i for i in range(len(summaries))]
            columns[name] = summaries[name].take(pa.array(rows, pa.int64()))
    return pa.table(columns)


def test_every_row_is_within_its_chunks_limits(bench, seed):
    writer, checked, pruned, bounded = Writer(seed, is_tame=False), 0, 0, 0
    for _ in range(150):
        x, where, only = writer.number(), writer.condition(), writer.pick("true", writer.condition)
        zone = writer.pick(*ZONES)
        sql = (
            f"SELECT sum({x}) FILTER ({only}), count({x}) FILTER ({only}) FROM events WHERE {where}"
        )
        try:
            plan = bench.plan(sql, time_zone=zone)
            rows = bench.truth(
                f"""SELECT id // 100, {weight_sql(RECIPE)}, ({x})::DOUBLE,
                coalesce({only}, false) AND ({x}) IS NOT NULL FROM events WHERE {where}""",
                zone,
            )
        except (duckdb.Error, QueryError):
            continue
        chunk, weight, value, counts = (column.to_numpy() for column in rows.columns)
        for summaries in (
            bench.summaries,
            forget_some(bench.summaries, writer.rng),
            bench.table.summaries,
        ):
            found = limits(bench.engine, plan, bench.layout, summaries, RECIPE)
            assert not found.pruned[chunk].any(), sql
            assert (found.row_weight[chunk] <= weight * (1 + 1e-12)).all(), sql
            for i, values in enumerate((value[counts], np.ones(counts.sum()))):
                assert is_within(found, i, chunk[counts], weight[counts], values), sql
            pruned += found.pruned.sum()
            bounded += (found.possible[0] & np.isfinite(found.up[0])).sum()
        checked += 1
    assert checked > 100
    assert pruned > 3 * checked
    assert bounded > 3 * checked


def is_within(found, i, chunk, weight, value) -> bool:
    value = np.where(np.isnan(value), np.inf, value)  # A NaN leaves the upper side open.
    weight = weight * (1 + 1e-12)
    return bool(
        found.possible[i][chunk].all()
        and (found.weight[i][chunk] <= weight).all()
        and ((found.low[i][chunk] <= value) & (value <= found.high[i][chunk])).all()
        and (value / weight <= found.up[i][chunk]).all()
        and (-value / weight <= found.down[i][chunk]).all()
    )
