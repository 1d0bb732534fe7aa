"""Two short rounds. `python -m tests.differential` runs as many as it is asked to."""

import pytest

from tests.differential.compare import run_round


@pytest.mark.parametrize("seed", [1, 2])
def test_every_variant_gives_duckdbs_answers(seed):
    result = run_round(seed, queries=72)
    assert result.faults == []
    assert result.counts["answered"] > 48
