"""Rules that let a query of joins and windows be estimated from a slice of its keys.

If every join, window and inner aggregation of a query has one key in common, then each key adds to
the outer aggregation on its own. A range of the key's hash is then a sample. `locality` finds that
key and the most that one key can add, with the help of `amounts`. `totals` rewrites the query to
give totals by batch of keys, and describes the outer aggregation as a `Plan` for the estimator.
`series` and `grids` find which groups there can be, and `fragments` cuts the totals for workers.
`absence` and `histograms` find what a group's keys prove of its aggregates, and `edges` counts a
series' small ends.
"""

from foresum.compiler.slicing.amounts import Amount
from foresum.compiler.slicing.edges import Core, edge_totals
from foresum.compiler.slicing.fragments import can_cut_by_key, cut_by_key
from foresum.compiler.slicing.locality import KeyFacts, NoSlice, Unbounded, WrongKey
from foresum.compiler.slicing.totals import BATCH_BITS, Outer, goes_by, measures_by, slice_tree

__all__ = [
    "BATCH_BITS",
    "Amount",
    "Core",
    "KeyFacts",
    "NoSlice",
    "Outer",
    "Unbounded",
    "WrongKey",
    "can_cut_by_key",
    "cut_by_key",
    "edge_totals",
    "goes_by",
    "measures_by",
    "slice_tree",
]
