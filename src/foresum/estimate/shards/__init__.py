"""Early answers from some of a table's shards.

    estimate = the exact part + the swollen shards + the other counted shards, scaled up

A light key lies in one shard, chosen by its hash, so shards that are chosen without regard to their
rows are a sample of keys. A worker makes a `digest` of each batch of shards that it counts. The
differences between batches give a variance (`tally`), and the catalog's facts give the most that
one unseen key can add (`reach`). From there an answer takes the same path as one from samples.
"""

from foresum.estimate.shards.digests import digest
from foresum.estimate.shards.estimator import Forecast, ShardBasis, ShardEstimator
from foresum.estimate.shards.prospects import Prospect, Prospector, can_estimate
from foresum.estimate.shards.significance import significant

__all__ = [
    "Forecast",
    "Prospect",
    "Prospector",
    "ShardBasis",
    "ShardEstimator",
    "can_estimate",
    "digest",
    "significant",
]
