"""Leaving out the *idle* leaves, in which every aggregate's argument is null or adds zero.

Rows are parted by their sparse columns, so most leaves are idle for a sum of such a column. All
that their rows add to a state is groups, and those groups' `_rows`. An answer that has a limit or
no keys makes no use of `_rows`. So idle leaves are read last, and only if they could add a group
that the answer would show.

A state that lacks them has the column `SPARED`. It is good only for its own plan's exact answer.
"""

import numpy as np
import pyarrow as pa

from foresum.fold import leaders
from foresum.fold.state import integers
from foresum.model.plan import Plan
from foresum.model.shortcuts import SPARING
from foresum.synopses.shards.segments import lowering
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.assembly import Assembly
from foresum.synopses.shards.segments.programs import Program

MOST_PARTS = 40
"""Arguments with more parts in all are not tried."""


def applies_to(plan: Plan, program: Program) -> bool:
    formulas = [*program.values, *(each.argument for each in program.measures)]
    if not 0 < sum(each.parts for each in formulas) <= MOST_PARTS:
        return False
    listed = {i for i, each in enumerate(plan.aggregates) if each.function == "count_distinct"}
    counts_rows = len(listed | {each.place for each in program.measures}) < len(plan.aggregates)
    return not counts_rows and bool(plan.limit or not plan.keys) and SPARING.applies_to(plan)


def add_trial(code: Assembly, plan: Plan, program: Program) -> None:
    """Appends the instructions that find idle leaves, which must be the first."""
    can_idle = True
    arguments = [(formula, False) for formula in program.values] + [
        (each.argument, each.function == plan.aggregates[each.place].function == "sum")
        for each in program.measures
    ]
    for formula, is_sum in arguments:
        value = (lowering.lower if is_sum else lowering.presence)(code, formula)
        can_idle &= bool(value.nulls) or (is_sum and value.low <= 0 <= value.high)
        code.emit(m.IDLE, value, x=is_sum)
    code.end_trial(can_idle)


def can_spare(plan: Plan, spared: int, groups: pa.Table, are_all: bool) -> bool:
    """Says whether idle leaves with those bits cannot change the answer.

    `groups` has the totals of the other leaves. They `are_all` if the keys can make no others.
    """
    if spared & m.ZEROS_BIT:  # a zero would turn a null sum into a number
        sums = (i for i, each in enumerate(plan.aggregates) if each.function == "sum")
        return are_all and all(integers(groups, f"n{i}").all() for i in sums)
    if are_all or (i := leaders.ranked_by(plan)) is None:
        return are_all
    function, first = plan.aggregates[i].function, plan.order[0]
    if function in ("min", "max"):
        ahead = len(groups) - groups[f"{function}{i}"].null_count
    else:
        name = f"own{i}" if function == "count_distinct" else f"n{i}"
        ahead = np.count_nonzero(integers(groups, name))
    is_last = first.descending if function.startswith("count") else not first.nulls_first
    return bool(is_last and ahead >= (plan.limit or 0) + plan.offset)
