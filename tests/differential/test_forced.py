"""A short round of the differential test of forced shortcuts. See `forced.py` for long runs."""

from tests.differential.forced import run_round


def test_shards_that_sift_their_groups_give_duckdbs_answer():
    counts, faults = run_round("sifting", seed=2, queries=12)
    assert faults == []
    assert counts["reads sifted"]


def test_a_sharded_rollup_of_an_uneven_log_gives_duckdbs_answer():
    counts, faults = run_round("sharded-rollups", seed=1, queries=120, is_uneven=True)
    assert faults == []
    assert counts["sharded rollups"]
