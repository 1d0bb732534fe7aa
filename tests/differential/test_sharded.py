"""One short round of the differential test of shards' routes. See `sharded.py` for long runs."""

from tests.differential.sharded import run_round


def test_scouts_waves_and_slices_end_in_duckdbs_answer():
    counts, faults = run_round(seed=0, queries=64)
    assert faults == []
    assert [name for name in ("narrowed", "waves", "slices") if not counts[name]] == []
