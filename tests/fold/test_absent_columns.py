"""A state may leave out any column that `stand_in` implies, and keeps its answer."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from foresum.fold.state import integers, settled, stand_in
from tests.fold.rig import Rig, assert_same

VALUES = ["NULL", "0", "'-inf'", "'inf'", "'nan'", "if(i % 4 = 0, NULL, i / 8 - 9)"]
"""Each fills one file."""
CALLS = "count(x), sum(x), avg(x), count(*), sum(whole), count(*) FILTER (x > 0), max(x)"
QUERIES = [
    f"SELECT {CALLS} FROM events",
    f"SELECT k, {CALLS}, count(DISTINCT whole), median(k) FROM events GROUP BY k ORDER BY k",
    f"SELECT k, {CALLS} FROM events GROUP BY ROLLUP (k) ORDER BY k",
    "SELECT k, sum(x) s, var_pop(x), covar_pop(x, k) FROM events GROUP BY k ORDER BY s, k LIMIT 2",
]


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    rows = "SELECT i % 3 AS k, {}::DOUBLE AS x, TRY_CAST(x AS INT) AS whole FROM range(600) r(i)"
    return Rig(tmp_path_factory.mktemp("uneven"), list(map(rows.format, VALUES)))


def spelled_out(plan, state):
    state = settled(state)
    for i, aggregate in enumerate(plan.aggregates):
        if aggregate.function in ("count", "sum", "avg", "var_pop"):
            for name in {f"n{i}", f"up{i}", f"down{i}", f"sum{i}:0"} - {*state.column_names}:
                state = state.append_column(name, [integers(state, name)])
    return state


def implied(state):
    names = (name for name in state.column_names if name.startswith(("n", "up", "down", "sum")))
    return [n for n in names if np.array_equal(integers(state.drop([n]), n), integers(state, n))]


@pytest.mark.parametrize("sql", QUERIES)
def test_leaving_out_any_implied_column_keeps_the_answer(rig, sql):
    plan = rig.plan(sql)
    runs = rig.runs(plan)
    for first, *others in [*combinations(runs, 1), *combinations(runs, 2)]:
        want, full = rig.finish(plan, [first, *others]).cells, spelled_out(plan, first.state)
        names = implied(full)
        for absent in [[], names, *([name] for name in names if not others)]:
            less = [replace(first, state=full.drop(absent)), *others]
            assert_same(rig.finish(plan, less).cells, want)
        less = [replace(first, state=full.drop(names)), *others]
        assert_same(rig.reduce(plan, less, tasks=1)[1], want)


def test_only_a_count_of_values_is_not_zero_when_absent():
    names = ["n0", "n12", "sum0:1", "sq1:0", "up0", "down0", "own2", "short0"]
    assert [stand_in(name) for name in names] == ["_rows", "_rows", *[None] * 6]
