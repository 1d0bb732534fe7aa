"""A comparison that is read without DuckDB changes just where DuckDB has it change."""

from itertools import product

import numpy as np
import pytest

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.units import places_of
from foresum.sql import read_expressions
from foresum.sql.pruning.cutoffs import cutoff_of

PLAIN = "'2026-11-24'", "'1969-12-31 23:59:59'", "TIMESTAMP '2024-02-29 09:41:07'", "'0001-01-01'"
ZONED = "TIMESTAMP WITH TIME ZONE"


@pytest.mark.parametrize("type, zone", [("TIMESTAMP", "Asia/Kolkata"), (ZONED, "UTC")])
def test_a_cutoff_is_where_duckdb_changes_its_verdict(type, zone):
    (engine := Engine()).use_time_zone(zone)
    for symbol, constant in product(["<", "<=", ">", ">="], PLAIN):
        (x,) = read_expressions(engine, [f"t.ts {symbol} {constant}"])
        micros, holds_after = cutoff_of(x, type, zone)
        times = f"SELECT make_timestamp({micros} + unnest([-1, 0]))::{type} AS ts"
        verdicts = engine.query(f"SELECT {x.sql} FROM ({times}) AS t")[0].to_pylist()
        assert verdicts == [not holds_after, holds_after], x.sql


@pytest.mark.parametrize(
    "condition, type, zone",
    [
        ("t.ts >= '2026-11-24'", ZONED, "Asia/Kolkata"),
        ("t.ts >= '2026-11-24 09:41:00'", "DATE", "UTC"),
        ("t.ts > '2026-11-24'", "TIMESTAMP_NS", "UTC"),
        ("t.ts >= '2026-11-24'", "VARCHAR", "UTC"),
        ("t.ts >= '2026-11-24 09:41:00+02'", "TIMESTAMP", "UTC"),
        ("t.ts >= '2026-02-30'", "TIMESTAMP", "UTC"),
        ("t.ts >= DATE '2026-11-24 09:41:00'", "TIMESTAMP", "UTC"),
        ("t.ts::DATE > '2026-11-24'", "TIMESTAMP", "UTC"),
    ],
)
def test_any_other_comparison_is_left_to_duckdb(condition, type, zone):
    assert cutoff_of(read_expressions(Engine(), [condition])[0], type, zone) is None


@pytest.mark.parametrize("chunks", [[], [9], [4, 5, 6], [4, 6], [5, 6, 9], [3, 9], [3, 6, 20]])
def test_the_places_of_chunks_pick_them_out_of_a_table_with_gaps(chunks):
    ids = np.array([3, 4, 5, 6, 9, 20], np.uint32)
    assert ids[places_of(ids, ChunkSet(chunks))].tolist() == chunks
