"""A filter keeps its meaning when it is rewritten for a key sample."""

from foresum.engine import Engine
from foresum.synopses.excerpts.needs import by_keys


def test_a_subquery_is_not_dropped():
    engine = Engine()
    where = by_keys(engine, '(t."u" = ANY (SELECT 1))', "u", "BIGINT", str)
    assert engine.query(f"FROM range(3) t(u) WHERE {where}")[0].to_pylist() == [1]
