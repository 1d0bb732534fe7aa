"""How many more shards a wave's estimate asks for."""

from math import inf
from types import SimpleNamespace

import numpy as np
import pytest

from foresum.estimate.shards.estimator import MOST_SHARE, ShardEstimator


@pytest.mark.parametrize("total", [31, 64, 1024])
def test_a_doubtful_cut_gets_a_size_though_a_smaller_trial_rounds_to_the_last(total):
    sample = SimpleNamespace(frame=np.ones(total, np.bool_), sizes=np.ones(4))
    for at_half in np.linspace(0, 0.99, 1000):

        def shortfall_at(tally, sample, shards, like, at_half=at_half):
            return at_half * (total / shards - 1) ** 0.5

        estimator = SimpleNamespace(_shortfall_at=shortfall_at)
        with np.errstate(all="ignore"):
            more = ShardEstimator._more_shards(estimator, None, sample, inf, None, MOST_SHARE)
        assert 0 <= more <= MOST_SHARE * total - 4 and (more or at_half > 0.9)
