"""A stage and a fragment agree on which conditions may fail."""

import pytest

from foresum.compiler import Binder, TableFacts
from foresum.compiler.fallible import may_fail
from foresum.engine import Engine
from foresum.model.table import Column
from foresum.sql.expressions.fallible import partition
from foresum.sql.expressions.read import read_expressions

TYPES = {"s": "VARCHAR", "u": "VARCHAR", "n": "INTEGER", "ts": "TIMESTAMP"}


@pytest.mark.parametrize(
    ("condition", "fails"),
    [
        ("regexp_matches(t.s, 'a.*b+')", False),
        ("regexp_matches('a', t.s)", True),
        ("contains(t.s, t.u)", False),
        ("left(t.s, 2) > 'a'", False),
        ("epoch(t.ts) > 5", False),
        ("t.n::VARCHAR > '1'", False),
        ("t.n::BIGINT IS NULL", False),
        ("t.n::TINYINT IS NULL", True),
        ("t.s::INT > 1", True),
        ("date_trunc(t.s, t.ts) IS NULL", True),
    ],
)
def test_both_judge_alike(condition, fails):
    table = TableFacts(tuple(Column(*each) for each in TYPES.items()), 9, is_large=True)
    tree = Binder({"t": table}).bind(f"SELECT {condition} FROM t")
    assert any(may_fail(x) for rel in tree.walk() for x in rel.reads) == fails
    assert bool(partition(read_expressions(Engine(), [condition]), TYPES)[1]) == fails
