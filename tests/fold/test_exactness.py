"""The invariants of runs: each chunk once, nothing lost, and the same bits however they fold."""

import math
import random
import statistics

import pytest

from foresum import fold
from foresum.fold import cutting, state
from tests.fold.rig import Rig, assert_same

WILD = """
SELECT i % 3 AS k, ((hash(i) % 2001)::INTEGER - 1000) / 7 * 10 ** (hash(i, 1) % 24) AS x
FROM range({0}, {0} + 9000) AS r(i)
"""


@pytest.fixture(scope="module")
def wild(tmp_path_factory):
    return Rig(tmp_path_factory.mktemp("wild"), [WILD.format(9000 * n) for n in range(7)])


def only_row(rig, sql):
    plan = rig.plan(sql)
    return [column[0].as_py() for column in rig.finish(plan, rig.runs(plan)).cells.columns]


def test_runs_that_share_a_chunk_do_not_merge(wild):
    plan, chunks = wild.plan("SELECT count(*) FROM events WHERE k > 5"), wild.table.chunks
    runs = [wild.run(plan, chunks[:3]), wild.run(plan, chunks[2:4])]
    with pytest.raises(ValueError, match="share a chunk"):
        fold.merge(wild.engine, plan, runs)
    with pytest.raises(ValueError, match="share a chunk"):
        wild.reduce_held(plan, [wild.shuffle(plan).hold(run) for run in runs])


def test_float_bits_do_not_depend_on_batches_order_or_partitions(wild):
    plan = wild.plan("SELECT k, sum(x), avg(x), var_pop(x) FROM events GROUP BY k ORDER BY k")
    first = wild.finish(plan, wild.runs(plan)).cells
    for batch in (1, 2, 3, 7):
        runs = wild.runs(plan, batch)
        assert wild.reduce(plan, runs, tasks=2 ** (batch % 4), inline_rows=batch)[1] == first
        while len(runs) > 1:
            random.Random(batch).shuffle(runs)
            runs.append(fold.merge(wild.engine, plan, [runs.pop(), runs.pop()]))
        assert wild.finish(plan, runs).cells == first


@pytest.mark.parametrize("x", ["x", "x / 1e25", "1 / x", "x * 1e280", "x / 1e300 / 1e20"])
def test_a_float_sum_is_the_exact_sum_of_its_rows_rounded_once(wild, x):
    plan = wild.plan(f"SELECT k, sum({x}) FILTER (x != 0) FROM events GROUP BY k ORDER BY k")
    rows = wild.oracle.query(f"SELECT list({x}) FROM events WHERE x != 0 GROUP BY k ORDER BY k")
    sums = [math.fsum(values) for values in rows[0].to_pylist()]
    for batch in (1, 7):
        assert wild.finish(plan, wild.runs(plan, batch)).cells[1].to_pylist() == sums
    assert (
        wild.reduce_held(plan, [wild.scan_held(plan, wild.table.chunks)])[1][1].to_pylist() == sums
    )


def test_floats_that_cancel_across_chunks_leave_the_small_ones(tmp_path):
    values = [1e300, 0.1, 1e-300, -1e300, 0.2, 1e16, -1e16]
    rig = Rig(tmp_path, [f"SELECT '{value}'::DOUBLE AS x" for value in values])
    assert only_row(rig, "SELECT sum(x) FROM events") == [math.fsum(values)]


def test_floats_that_cancel_inside_a_chunk_leave_the_small_ones(tmp_path):
    rig = Rig(tmp_path, ["SELECT unnest([1e100, 1, -1e100]::DOUBLE[]) AS x"] * 2)
    assert only_row(rig, "SELECT sum(x) FROM events") == [2.0]


def test_a_small_variance_survives_a_large_mean(tmp_path):
    rig = Rig(
        tmp_path, [f"SELECT 1e12::DOUBLE + {n} + i AS x FROM range(2) r(i)" for n in range(5)]
    )
    values = [10**12 + n + i for n in range(5) for i in range(2)]
    assert only_row(rig, "SELECT var_samp(x) FROM events") == [statistics.variance(values)]


def test_equal_values_have_no_variance(tmp_path):
    rig = Rig(tmp_path, [f"SELECT 1000.01::DOUBLE AS x FROM range({n})" for n in range(30)])
    assert only_row(rig, "SELECT var_pop(x) FROM events") == [0.0]


def test_sums_that_fit_64_bits_alone_do_not_wrap_together(tmp_path):
    rig = Rig(tmp_path, [f"SELECT {2**62 + n}::BIGINT AS x" for n in range(9)])
    assert only_row(rig, "SELECT sum(x), sum(-x) FROM events") == [9 * 2**62 + 36, -9 * 2**62 - 36]


def test_a_total_that_fits_is_right_though_a_partial_sum_would_not(tmp_path):
    rig = Rig(tmp_path, [f"SELECT '{n}e37'::DECIMAL(38, 0) AS x" for n in (9, 9, 9, -9, -9)])
    assert only_row(rig, "SELECT sum(x) FROM events") == [9 * 10**37]


def test_large_merges_agree_with_small_ones(wild, monkeypatch):
    plan = wild.plan("SELECT k, sum(x), min(k), count(DISTINCT x) FROM events GROUP BY k")
    runs = wild.runs(plan)
    small = wild.finish(plan, runs).cells
    monkeypatch.setattr(state, "_MOST_ARROW_BYTES", 0)
    assert wild.finish(plan, runs).cells == small
    assert_same(wild.reduce(plan, runs)[1], small, is_ordered=False)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT x, count(*), sum(k) FROM events WHERE abs(x) < 99 GROUP BY x ORDER BY x",
        "SELECT k, sum(x), min(k), count(DISTINCT x) FROM events GROUP BY ALL",
        "SELECT k::VARCHAR, x > 0, count(DISTINCT x), count(DISTINCT k) FROM events GROUP BY ALL",
        "SELECT k > 1, median(x), count(DISTINCT x) FROM events GROUP BY ROLLUP (k > 1)",
    ],
)
def test_state_many_times_the_memory_gives_the_same_answer(wild, monkeypatch, sql):
    monkeypatch.setattr(wild, "memory", 300_000)
    monkeypatch.setattr(cutting, "MORSEL_ROWS", 5000)
    monkeypatch.setattr(cutting, "_GROUPED_ROWS", 5000)
    wild.check(sql)
