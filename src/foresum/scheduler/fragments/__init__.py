"""Running a graph of fragments to its exact answer. docs/internals/exchange.md describes the whole.

execution   the steps of a job, and what it does when workers or shards are lost
shaping     which fragment runs when, and which fragments share their tasks
programs    the SQL of such a task
sizing      how many tasks a fragment has, and whether a join's side is broadcast or hashed
colocating  which fragments run on shards, whose rows then stay
shuffling   which partitions make one task: second levels, ranges and hot keys
stage       the task set that runs one SQL text over its splits
lineage     who holds each output, and what must be made again when one is lost
datasets    what has been measured of the outputs
"""

from foresum.scheduler.fragments.datasets import ShardedChunks
from foresum.scheduler.fragments.execution import FragmentExecution
from foresum.scheduler.fragments.forecast import TableScan

__all__ = ["FragmentExecution", "ShardedChunks", "TableScan"]
