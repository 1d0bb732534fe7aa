"""A relay's own merge gives an executor's state, or leaves the runs as they were."""

import duckdb
import pyarrow as pa
import pytest

from foresum import fold, scan
from foresum.engine import Engine
from foresum.fold import loops
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import ALL_ROWS, Held
from foresum.model.plan import Aggregate, Key, Plan
from foresum.planner.packs.merging import Partial, merged_here

ROWS = """
    SELECT hash(i) % 7 AS n, nullif('k' || i % 5, 'k0') AS text, hash(i, 1) % 999 / 7 AS x,
        if(i % 50 = 0, 'nan'::DOUBLE, i % 3) AS odd, [i % 2] AS list
    FROM range({0} * 100, {0} * 100 + 100) r(i)
"""
SUM = Aggregate("sum", 't."x"', "DOUBLE", "DOUBLE")
MOST = Aggregate("max", 't."odd"', "DOUBLE", "DOUBLE")
TEXT, LIST = Key('t."text"', "VARCHAR"), Key('t."list"', "BIGINT[]")


def parts_of(engine, keys, aggregates):
    plan, parts = Plan("t", ("n", "text", "x", "odd", "list"), None, keys, aggregates, ()), []
    for n in range(4):
        raw = scan.aggregate_table(engine, plan, pa.table(duckdb.sql(ROWS.format(n))), {})
        parts.append(Partial(fold.run_of(engine, plan, ChunkSet([n]), raw), [n]))
    return plan, parts


@pytest.mark.parametrize("keys", [(), (TEXT,), (TEXT, Key('t."n"', "UBIGINT"))])
def test_plain_runs_become_one_and_held_ones_stay(keys):
    plan, parts = parts_of(engine := Engine(), keys, (SUM,))
    held = Partial(Held("id", "worker", ChunkSet([9]), 10), [9])
    [made, rest] = merged_here(plan, [held, *parts], ALL_ROWS)
    wanted = fold.merge(engine, plan, [part.value for part in parts])
    assert (made.value, made.of, rest) == (wanted, [0, 1, 2, 3], held)


@pytest.mark.parametrize(("most_rows", "count"), [(11, 1), (10, 4)])
def test_runs_are_merged_a_few_at_a_time(monkeypatch, most_rows, count):
    plan, parts = parts_of(engine := Engine(), (TEXT,), (SUM,))
    wanted = fold.merge(engine, plan, [part.value for part in parts])
    monkeypatch.setattr(loops, "LEAST_ROWS", most_rows)
    made = merged_here(plan, parts, ALL_ROWS)
    got = fold.merge(engine, plan, [part.value for part in made])
    assert len(made) == count and [n for part in made for n in part.of] == [0, 1, 2, 3]
    assert got.chunks == wanted.chunks and got.state.sort_by("k0") == wanted.state.sort_by("k0")


@pytest.mark.parametrize(
    ("keys", "aggregate", "most"),
    [((LIST,), SUM, ALL_ROWS), ((), MOST, ALL_ROWS), ((TEXT,), SUM, 4)],
)
def test_what_takes_sql_or_must_be_held_is_left_to_an_executor(keys, aggregate, most):
    plan, parts = parts_of(Engine(), keys, (aggregate,))
    assert merged_here(plan, parts, most) == parts
