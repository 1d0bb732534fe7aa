"""An answer that Arrow finishes has the very types, order and bits that DuckDB would give."""

import random

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.fold.answer import headline_sizes, rows_sql
from foresum.fold.plain import plain_rows
from foresum.model.plan import Aggregate, Key, Order, Output, Plan
from foresum.scan import to_state
from tests.fold.rig import Rig

MOMENTS = ["2026-11-01 12:00:00", "1969-12-31 23:59:59.999999", "0001-01-01"]
INFINITE = ["infinity", "-infinity"]
VALUES = {
    "BIGINT": ([1, -3, 7, 2**53], [0, 2**53 + 1, -(2**63)]),
    "UBIGINT": ([1, 3], [0, 2**64 - 1]),
    "TINYINT": ([1, -128, 127], [0]),
    "HUGEINT": ([1, -3, 10**15 + 1], [0, -(2**64) - 1, 10**38 + 7, -(10**38) - 7]),
    "DOUBLE": ([0.1, -2.5, 3, 1e-300], [0, "-0.0", "nan", "-nan", 1e300, 5e-324, *INFINITE]),
    "DECIMAL(38,2)": ([21.08, 131.17, -0.01, 0], ["123456789012345678901234.57"]),
    "DECIMAL(38,30)": (["1e-28", "-7e-30", 0], [1.5]),
    "DECIMAL(38,22)": (["7e-22", "-1234567e-20"], ["1e-6"]),
    "DECIMAL(4,1)": ([0.3, -999.9], []),
    "VARCHAR": (["", "a", "B", "a ", "é", "\uff5e", "😀", "a" * 20 + "b", "a" * 20 + "A"], []),
    "BOOLEAN": (["true", "false"], []),
    "DATE": (MOMENTS, INFINITE),
    "TIMESTAMP": (MOMENTS, INFINITE),
    "TIMESTAMP WITH TIME ZONE": (MOMENTS, INFINITE),
    "FLOAT": ([0.1, 2], ["nan"]),
    "ENUM('z', 'a')": (["z", "a"], []),
    "INTERVAL": (["1 month", "31 days"], []),
}
"""Each type's usual values, and its odd ones."""
NUMBERS = list(VALUES)[:9]


def drawn(engine, draw):
    keys = {f"k{i}": draw.choice(list(VALUES)) for i in range(draw.randrange(3))}
    sums = {f"a{i}": draw.choice(NUMBERS) for i in range(draw.randrange(1, 4))}
    types, is_odd = keys | sums, draw.random() < 0.4

    def cell(name):
        usual, odd = VALUES[types[name]]
        value = draw.choice([*(f"'{each}'" for each in usual + odd * is_odd), "NULL"])
        return f"{to_state(f'CAST({value} AS {types[name]})', types[name])} AS {name}"

    def term():
        return draw.choice([*types, f"({draw.choice([*sums])} / {draw.choice([*sums])})"])

    rows = (f"SELECT {', '.join(map(cell, types))}, {n}::BIGINT AS _rows" for n in range(12))
    rows = f"SELECT DISTINCT ON ({', '.join(keys) or '_rows < 0'}) * FROM ({' UNION '.join(rows)})"
    groups = engine.query(f"{rows} LIMIT {draw.choice([0, 1, 12, 12, 12])}")
    plan = Plan(
        "events",
        (),
        None,
        tuple(Key("", kind) for kind in keys.values()),
        tuple(Aggregate(draw.choice(["sum", "max"]), "", kind, kind) for kind in sums.values()),
        tuple(Output("", term(), True) for _ in range(draw.randrange(1, 4))),
        order=tuple(
            Order(term(), *draw.choices([False, True], k=2)) for _ in range(draw.randrange(3))
        ),
        limit=draw.choice([None, None, 0, 3, 2**62]),
        offset=draw.choice([0, 0, 0, 2, 50]),
    )
    return plan, pa.concat_tables([groups[:5], groups[5:]])


def bits(column):
    values = column.combine_chunks()
    if pa.types.is_string(values.type) or pa.types.is_boolean(values.type):
        return values.to_pylist()
    return values.view(pa.binary(values.type.byte_width)).to_pylist()


@pytest.mark.parametrize("zone", ["UTC", "Asia/Kolkata"])
def test_drawn_answers_are_duckdbs_own(zone):
    engine, taken = Engine(), 0
    engine.use_time_zone(zone)
    for seed in range(600):
        plan, groups = drawn(engine, random.Random(f"{zone}{seed}"))
        if (rows := plain_rows(engine, plan, groups, headline_sizes(plan))) is not None:
            want, taken = engine.query(rows_sql(plan), _groups=groups), taken + 1
            assert rows.schema.equals(want.schema, check_metadata=True), plan
            assert list(map(bits, rows.columns)) == list(map(bits, want.columns)), plan
    assert 200 < taken < 600


def test_a_drill_down_takes_no_statement_unless_it_computes(tmp_path, monkeypatch):
    rig = Rig(tmp_path, ["SELECT 'c' || i % 7 AS country, i AS price FROM range(100) t(i)"])
    sql = "SELECT country, sum(price) / count(*) AS x FROM events GROUP BY 1 ORDER BY x LIMIT 3"
    runs = rig.runs(plan := rig.plan(sql))
    first = rig.finish(plan, runs)
    assert not len(rig.finish(replace(plan, having="false"), runs).cells)
    monkeypatch.setattr(rig.engine, "_db", None)
    assert rig.finish(plan, runs) == first
    assert first.cells.columns == rig.oracle.query(sql).columns
