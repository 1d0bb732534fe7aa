"""One short round of the differential test of shards' routes. See `sharded.py` for long runs."""

from tests.differential.logs import KINDS
from tests.differential.sharded import run_round


def test_scouts_waves_and_slices_end_in_duckdbs_answer():
    counts, faults = run_round(seed=2, queries=64, kinds=(*KINDS, "top", "top", "series"))
    assert faults == []
    assert [name for name in ("narrowed", "waves", "slices") if not counts[name]] == []
