"""Short rounds of the differential test of shards' routes. See `sharded.py` for long runs."""

from tests.differential.logs import KINDS
from tests.differential.sharded import run_round

BY_USER = "frequent", "cohorts"


def test_scouts_waves_and_slices_end_in_duckdbs_answer():
    kinds = [kind for kind in KINDS if kind not in BY_USER]
    counts, faults = run_round(seed=2, queries=64, kinds=(*kinds, "top", "top", "series"))
    assert faults == []
    assert [name for name in ("narrowed", "waves", "slices") if not counts[name]] == []


def test_frequencies_and_cohorts_end_in_duckdbs_answer():
    assert run_round(seed=4, queries=16, kinds=BY_USER)[1] == []
