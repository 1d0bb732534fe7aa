"""Runs of exact partial aggregates: making them, merging them, and finishing the answer.

raw scan → `runs` (state, as `limbs`) → `rollup` (totals) → `values` (groups) → `answer`
"""

from foresum.fold.answer import (
    answer_sql,
    finish,
    first_rows,
    headline,
    order_sql,
    select_sql,
    typed_groups,
)
from foresum.fold.cutting import has_quantile, merge_partition
from foresum.fold.partition import finish_digests, finish_partition, join, scan_split, split
from foresum.fold.runs import empty, merge, run_of
from foresum.fold.values import groups

__all__ = [
    "answer_sql",
    "empty",
    "finish",
    "finish_digests",
    "finish_partition",
    "first_rows",
    "groups",
    "has_quantile",
    "headline",
    "join",
    "merge",
    "merge_partition",
    "order_sql",
    "run_of",
    "scan_split",
    "select_sql",
    "split",
    "typed_groups",
]
