"""What a read of shards is predicted to take, where only its program shows the cost."""

import pyarrow as pa
import pytest

from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.model.synopses.shards import Design, Sharding, Shards
from foresum.model.table import Column, Layout
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.shards import effort
from foresum.synopses.shards.segments import translate

TYPES = {"bid": "DOUBLE", "id": "BIGINT", "delay": "INTEGER", "ts": "TIMESTAMP"}
LAYOUT = Layout("parquet", tuple(Column(*each) for each in TYPES.items()))
ENDS = {"rows": [9], "min1": [0], "max1": [10**9], "min2": [0], "max2": [300]}


@pytest.mark.parametrize(
    ("where", "is_decoded", "size"),
    [
        ("bid * 4 > 100 AND ts >= '2026-01-01'", False, 0),
        ("hour(ts) = 3 AND bit_count(delay) = 2", False, 0),
        ("id // 16 % 500 = 3", False, 2),
        ("delay > bid * 9", False, 4),
        ("(bid * 1000)::BIGINT = 7", True, 2),
        ("epoch_ms(ts) % 60000 < 9", True, 2),
        ("bit_count(id) = 2", True, 2),
    ],
)
def test_a_filter_is_priced_by_what_the_loop_can_do_with_it(where, is_decoded, size):
    engine, request = Engine(), Request(f"SELECT count(*) FROM t WHERE {where}")
    plan = compile_query(engine, request, "t", LAYOUT, {}, 0.0)
    program, known = translate(engine, plan, LAYOUT), Summaries(LAYOUT, pa.table(ENDS))
    shards = Shards(Sharding("g", None, 5), (), (), pa.table({}), Design(LAYOUT.columns, {}, 8))
    assert bool(effort.decoding_cpu(program, 1, known)) == is_decoded
    assert effort.testing_size(plan, program, shards, known) == size
