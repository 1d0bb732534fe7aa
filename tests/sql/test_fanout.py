"""A join's fanout is never below what DuckDB really matches, whatever types it compares."""

from itertools import product

import numpy as np
import pyarrow as pa
import pytest

from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.table import Column, Layout

NUMBERS = [
    "1",
    "01",
    "1.0",
    "1.4",
    "2",
    "16777216",
    "16777217",
    *(str(2**53 + i) for i in range(2)),
]
TIMES = ["2026-01-01", "2026-01-01 00:00:00", "2026-01-01 00:00:00.4", "2026-01-01 12:00:00"]
FAMILIES = [
    (NUMBERS, ["VARCHAR", "INTEGER", "UBIGINT", "FLOAT", "DOUBLE", "DECIMAL(20, 1)"]),
    (TIMES, ["VARCHAR", "DATE", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMPTZ"]),
]


@pytest.mark.parametrize("condition", ["x = a", "x BETWEEN a AND a"])
@pytest.mark.parametrize(("texts", "types"), FAMILIES, ids=["numbers", "times"])
def test_it_is_what_duckdb_matches_at_most(condition, texts, types):
    engine, checked = Engine(), 0
    values = f"(VALUES {', '.join(f'({text!r})' for text in texts)}) v(text)"
    for ours, theirs in product(types, repeat=2):
        rows, lookup = (
            f"(SELECT DISTINCT TRY_CAST(text AS {kind}) AS {name} FROM {values})"
            for kind, name in ((ours, "x"), (theirs, "a"))
        )
        joined = f"JOIN {lookup} ON {condition}"
        try:
            counts = engine.query(f"SELECT count(*) FROM {rows} {joined} GROUP BY x")[0]
        except QueryError:  # DuckDB does not compare these
            continue
        layout = Layout("parquet", (Column("x", engine.describe(rows)[0].type),))
        request = Request(f"SELECT count(*) FROM t {joined}")
        fanout = compile_query(engine, request, "t", layout, {}, 0.0).fanout
        assert max(counts.to_pylist()) <= fanout <= 4, (ours, theirs)
        checked += 1
    assert checked > 15


@pytest.mark.parametrize(("rows", "passes"), [(1000, 2), (2_000_000, 0)])
def test_compiling_seldom_runs_a_joined_subquery_and_never_a_costly_one(rows, passes):
    engine, asked = Engine(), []
    run, names = engine.query, [f"s{n}" for n in range(20)]
    engine.query = lambda sql, **tables: asked.append(sql) or run(sql, **tables)
    totals = ", ".join(f"max(a + {n}) AS {name}" for n, name in enumerate(names))
    sums = ", ".join(f"sum({name})" for name in names)
    sql = f"SELECT {sums} FROM t JOIN (SELECT a, {totals} FROM orders GROUP BY 1) ON x = a"
    layout, orders = Layout("parquet", (Column("x", "BIGINT"),)), pa.table({"a": np.arange(rows)})
    plan = compile_query(engine, Request(sql), "t", layout, {"orders": orders}, 0.0)
    assert sum('"orders"' in each for each in asked) == passes
    assert (plan.fanout, len(plan.lookup_ranges)) == ((1, 20) if passes else (2**62, 0))
