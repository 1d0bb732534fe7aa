"""Bounds of random expressions over two stages' estimates hold wherever the stages' own do."""

import itertools
import os

import pyarrow as pa
import pytest

from foresum.estimate.composing import Unbounded
from foresum.model.errors import QueryError
from tests.estimate import expressions
from tests.estimate.expressions import Writer, holds
from tests.stages.test_bounds import DAYS, ENGINE, answer, named, part

A = {"x": (100, 99, 101), "y": (0, 0, 0), "z": (1, 0, 2)}
B = {"x": (7, 7, 7), "y": (-2, -3, 1), "z": (-500, -501, -499)}
LEAVES = {
    "number": ["a.m", "b.m"],
    "day": ["(DATE '2026-03-01' + b.m::INTEGER)"],
    "text": ["a.m::INTEGER::VARCHAR"],
    "truth": ["(a.m > 0)", "b.m::BOOLEAN"],
}


def check(sql):
    """The number of cells that have bounds."""
    rows = answer(sql, part(A), part(B)).cells.to_pylist()
    if "lo1" not in rows[0]:
        return 0
    for i, j in itertools.product(range(3), repeat=2):
        a, b = (
            pa.table({"v0": list(stage), "v1": [float(ends[n]) for ends in stage.values()]})
            for stage, n in ((A, i), (B, j))
        )
        truths = ENGINE.query(named(sql), sa=a, sb=b, **DAYS)[1].to_pylist()
        for row, truth in zip(rows, truths, strict=True):
            assert holds(row, 1, truth), (sql, row, truth)
    return sum(row["lo1"] is not None for row in rows)


def over_both(expression):
    return f"SELECT k, {expression} FROM a JOIN b USING (k) ORDER BY k"


@pytest.mark.parametrize(
    "expression",
    [
        "DATE '2026-01-01' + (a.m + b.m)::INTEGER",
        "INTERVAL 1 SECOND * (a.m + b.m)",
        "a.m * (b.m % 5)",
        "if(b.m, a.m, -1)",
    ],
)
def test_an_estimate_is_not_taken_for_settled(expression):
    row = answer(over_both(expression), part(A), part(B)).cells.to_pylist()[0]
    assert row["lo1"] is None or row["lo1"] != row["hi1"]
    check(over_both(expression))


@pytest.mark.parametrize("seed", range(int(os.environ.get("FORESUM_ESTIMATE_SEEDS", "1"))))
def test_random_expressions(monkeypatch, seed):
    monkeypatch.setattr(expressions, "AGGREGATES", LEAVES)
    writer, bounded = Writer(seed), 0
    for kind, depth in itertools.product(["number", "number", "truth", "day"] * 6, (1, 2, 3)):
        try:
            bounded += check(over_both(writer.expression(kind, depth)))
        except (QueryError, Unbounded):
            continue
    assert bounded > 20
