"""Leaving out the *idle* leaves, in which every aggregate's argument is null or adds zero.

Rows are parted by their sparse columns, so most leaves are idle for a sum of such a column. All
that their rows add to a state is groups, and those groups' `_rows`. An answer makes no use of
`_rows` if it has a limit or no keys, or is a short series. So idle leaves are read last, and only
if they could add a group that the answer would show.

A state that lacks them has the column `SPARED`. It is good only for its own plan's exact answer.
"""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.fold import leaders, limbs
from foresum.fold.answer import MOST_POINTS
from foresum.fold.state import integers, read_limbs
from foresum.model.codec import encode
from foresum.model.plan import Plan
from foresum.model.shortcuts import SPARING
from foresum.native import Int64s
from foresum.scan.kernel.formulas import Formula
from foresum.sql.expressions.expression import column
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.shards.segments import lowering
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.assembly import Assembly
from foresum.synopses.shards.segments.programs import Measure, Program, program_of

MOST_PARTS = 40
"""Arguments with more parts in all are not tried."""
_PERIODS = {
    "date_trunc('hour', {})": 3_600,
    "date_trunc('day', {})": 86_400,
    "CAST({} AS DATE)": 86_400,
}


def applies_to(plan: Plan, program: Program) -> bool:
    formulas = [*program.values, *(each.argument for each in program.measures)]
    if not 0 < sum(each.parts for each in formulas) <= MOST_PARTS:
        return False
    listed = {i for i, each in enumerate(plan.aggregates) if each.function == "count_distinct"}
    counts_rows = len(listed | {each.place for each in program.measures}) < len(plan.aggregates)
    needs_sizes = plan.keys and not (plan.limit or program.has_few_points)
    return not (counts_rows or needs_sizes) and SPARING.applies_to(plan)


def with_points(data: bytes, plan: Plan, summaries: Summaries, wanted: Int64s | slice) -> bytes:
    """Marks the program of a series by hour or day, if the `wanted` chunks span few enough."""
    if plan.limit or not (plan.is_series and len(plan.keys) == 1):
        return data
    for name in plan.columns:
        time, kind = column("t", name).sql, summaries.types[name]
        kind = kind.removesuffix(" WITH TIME ZONE" * (plan.time_zone == "UTC"))
        units = {form.format(time): seconds for form, seconds in _PERIODS.items()}
        if kind == "TIMESTAMP" and (unit := units.get(plan.keys[0].sql)):
            span = summaries.seconds(name)
            seconds = span.high[wanted].max() - span.low[wanted].min()
            if seconds / unit + 3 <= MOST_POINTS:  # for both ends, and for null
                return encode(replace(program_of(data), has_few_points=True))
    return data


def with_zeros(data: bytes, plan: Plan, summaries: Summaries) -> bytes:
    """Marks a top N's program if the whole table's summaries show that it needs no zeros.

    Its score must never be negative, so that a zero ranks last. Its other sums' arguments must
    never be null, so that a winner's are numbers without the zeros too.
    """
    if not plan.limit or (ranked := leaders.ranked_by(plan)) is None:
        return data
    program = program_of(data)
    sums = [each for each in program.measures if _is_sum(plan, each)]
    if sums and all(_is_tame(each.argument, each.place == ranked, summaries) for each in sums):
        return encode(replace(program, spares_zeros=True))
    return data


def _is_sum(plan: Plan, measure: Measure) -> bool:
    return measure.function == plan.aggregates[measure.place].function == "sum"


def _is_tame(formula: Formula, is_score: bool, summaries: Summaries) -> bool:
    """Says whether a score's argument is surely never negative, or another's never null."""
    match formula.kind:
        case "Column" if is_score:
            return bool(np.all(summaries.span(formula.columns[0]).low >= 0))
        case "Column":
            return not summaries.has_nulls(formula.columns[0])
        case "Constant":
            value = formula.details[0]
            return isinstance(value, int) and (value >= 0 or not is_score)
        case "Compare":
            parts = () if is_score else formula.args
        case "Case":
            parts = (*formula.args[1::2], formula.args[-1])
        case _:
            return False
    return all(_is_tame(each, is_score, summaries) for each in parts)


def add_trial(code: Assembly, plan: Plan, program: Program) -> None:
    """Appends the instructions that find idle leaves, which must be the first."""
    can_idle = True
    arguments = [(formula, False) for formula in program.values] + [
        (each.argument, _is_sum(plan, each)) for each in program.measures
    ]
    for formula, is_sum in arguments:
        value = (lowering.lower if is_sum else lowering.presence)(code, formula)
        can_idle &= bool(value.nulls) or (is_sum and value.low <= 0 <= value.high)
        code.emit(m.IDLE, value, x=is_sum)
    code.end_trial(can_idle)


def can_spare(plan: Plan, program: Program, spared: int, groups: pa.Table, are_all: bool) -> bool:
    """Says whether idle leaves with those bits cannot change the answer.

    `groups` has the totals of the other leaves. They `are_all` if the keys can make no others.
    """
    has_zeros = bool(spared & m.ZEROS_BIT)  # which would turn a null sum into a number
    sums = (i for i, each in enumerate(plan.aggregates) if has_zeros and each.function == "sum")
    if are_all and all(integers(groups, f"n{i}").all() for i in sums):
        return True
    if not plan.limit or (i := leaders.ranked_by(plan)) is None or has_zeros > program.spares_zeros:
        return False
    function, first = plan.aggregates[i].function, plan.order[0]
    is_last = first.descending if function.startswith("count") else not first.nulls_first
    if function in ("min", "max"):
        ahead = len(groups) - groups[f"{function}{i}"].null_count
    elif function == "sum" and has_zeros:
        ahead = np.count_nonzero(limbs.to_floats(read_limbs(groups, f"sum{i}")) > 0)
        is_last &= first.descending
    else:
        name = f"own{i}" if function == "count_distinct" else f"n{i}"
        ahead = np.count_nonzero(integers(groups, name))
    return bool(is_last and ahead >= plan.limit + plan.offset)
