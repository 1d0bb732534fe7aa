"""An index of a large table's listed values prunes just what the lists themselves would."""

import random

import pyarrow as pa
import pytest

from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.model.table import Column, Layout
from foresum.sql import prune
from foresum.sql.pruning import value_index
from foresum.sql.pruning.summary import Summaries

LAYOUT = Layout("parquet", (Column("id", "INTEGER"), Column("word", "VARCHAR")))


def summaries(has_counts_of_nulls):
    chance, columns = random.Random(1), {"rows": [9] * 600}
    for number, (pool, kind) in enumerate([(range(-5, 20), pa.int32()), ("abcdefgh", pa.string())]):
        lists = [sorted(chance.sample(pool, chance.randint(0, 3))) for _ in range(600)]
        listed = [own if chance.random() < 0.8 else None for own in lists]
        columns[f"values{number}"] = pa.array(listed, pa.list_(kind))
        for end in (min, max):
            ends = [end(own, default=None) for own in lists]
            columns[f"{end.__name__}{number}"] = pa.array(ends, kind)
        if has_counts_of_nulls:
            columns[f"nulls{number}"] = [chance.choice([0, 0, 2, None]) if x else 9 for x in lists]
    return pa.table(columns).slice(3)


@pytest.mark.parametrize("has_counts_of_nulls", [True, False])
@pytest.mark.parametrize(
    "condition",
    [
        "id = 7",
        "id IN (-5, 19) AND word <> 'a'",
        "id % 2 = 0",
        "coalesce(id, 3) = 3 AND word < 'c'",
        "word = 'b' OR id > 17",
        "NOT (upper(word) > 'C')",
    ],
)
def test_it_prunes_the_same_chunks(monkeypatch, condition, has_counts_of_nulls):
    engine = Engine(256)
    request = Request(f"SELECT count(*) FROM t WHERE {condition}")
    plan, indexed = (
        compile_query(engine, request, "t", LAYOUT, {}, 0),
        summaries(has_counts_of_nulls),
    )
    assert all(value_index.index_of(Summaries(LAYOUT, indexed), name) for name in ("id", "word"))
    found = prune(engine, plan, LAYOUT, indexed)
    monkeypatch.setattr(value_index, "LEAST_CHUNKS", 10**9)
    assert found.tolist() == prune(engine, plan, LAYOUT, summaries(has_counts_of_nulls)).tolist()
    assert 0 < found.sum() < len(found)


@pytest.mark.parametrize("value", [7, -5, 19, 20, 2**40])
def test_an_id_is_sought_as_duckdb_would_seek_it(value):
    def pruned(condition):
        request = Request(f"SELECT count(*) FROM t WHERE {condition}")
        return prune(engine, compile_query(engine, request, "t", LAYOUT, {}, 0), LAYOUT, known)

    engine, known = Engine(256), pa.concat_tables([summaries(True)] * 2)
    assert pruned(f"id = {value}").tolist() == pruned(f"{value} = id").tolist()
