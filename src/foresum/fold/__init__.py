"""Runs of exact partial aggregates: making them, merging them, and finishing the answer.

raw scan → `runs` (state, as `limbs`) → `rollup` (totals) → `values` (groups) → `answer`

State that is too large for one process takes the same path in `stages` and `reducing`, a
partition at a time.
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
from foresum.fold.floors import floor_of
from foresum.fold.leaders import race_of
from foresum.fold.reducing import Partition, finish_digests, has_twins, stages_of, step_at
from foresum.fold.runs import empty, merge, narrowed, run_of
from foresum.fold.sifting import can_sift, sifted
from foresum.fold.spill import Spill
from foresum.fold.stages import Shuffle, find_brackets, listed, split, thinnable
from foresum.fold.values import groups

__all__ = [
    "Block",
    "Extent",
    "Partition",
    "Shuffle",
    "Spill",
    "answer_sql",
    "can_sift",
    "empty",
    "find_brackets",
    "finish",
    "finish_digests",
    "first_rows",
    "floor_of",
    "groups",
    "has_twins",
    "headline",
    "listed",
    "merge",
    "narrowed",
    "order_sql",
    "race_of",
    "run_of",
    "select",
    "select_sql",
    "sifted",
    "split",
    "stages_of",
    "step_at",
    "thinnable",
    "typed_groups",
]
