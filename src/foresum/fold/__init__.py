"""Runs of exact partial aggregates: making them, merging them, and finishing the answer.

raw scan → `runs` (state, as `limbs`) → `rollup` (totals) → `values` (groups) → `answer`

State that is too large for one process takes the same path in `stages`, a partition at a time.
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
from foresum.fold.blocks import Block, Extent, select
from foresum.fold.runs import empty, merge, run_of
from foresum.fold.spill import Spill
from foresum.fold.stages import (
    Partition,
    Shuffle,
    find_brackets,
    finish_digests,
    split,
    stages_of,
    thinnable,
)
from foresum.fold.values import groups

__all__ = [
    "Block",
    "Extent",
    "Partition",
    "Shuffle",
    "Spill",
    "answer_sql",
    "empty",
    "find_brackets",
    "finish",
    "finish_digests",
    "first_rows",
    "groups",
    "headline",
    "merge",
    "order_sql",
    "run_of",
    "select",
    "select_sql",
    "split",
    "stages_of",
    "thinnable",
    "typed_groups",
]
