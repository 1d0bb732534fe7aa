"""Nodes that import this estimate from shards however small the table is."""

from foresum.planner import shard_waves

shard_waves.ESTIMATE_SECONDS = 0.0
