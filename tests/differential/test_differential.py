"""One short round. `python -m tests.differential` runs as many as it is asked to."""

from tests.differential import nested
from tests.differential.compare import run_round
from tests.differential.queries import KINDS


def test_every_variant_gives_duckdbs_answers():
    kinds = tuple(kind for kind in KINDS if kind != "stages")
    result = run_round(seed=1, queries=96, kinds=kinds, then=("stages",))
    assert result.faults == []
    assert result.counts["answered"] > 64
    assert result.counts["rolled up"] > 8
    assert result.counts["pruned by rollups"] > 0
    assert result.counts["read from shards"] > 32
    assert result.counts["in stages"] > 32


def test_nested_queries_give_duckdbs_answers():
    """The rarest rewrites are in one query of 25, so there are enough to meet each twice."""
    counts, faults = nested.run_round(seed=0, queries=200)
    assert faults == []
    assert counts["refused"] < 6
    assert [name for name in nested.REWRITES if counts[name] < 2] == []
