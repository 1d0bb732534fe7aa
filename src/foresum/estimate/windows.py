"""Bounds for windows over the groups, where keys alone decide what each one looks at.

DuckDB runs the very same window, on other columns. A sum of totals is a total too, so summing their
moments bounds it, unseen groups included. Any other window depends on which groups exist, and is
bounded only when it is proved that none is missing: LAG then picks a group's range, and a moving
sum or average acts on the ends of the ranges.

Groups that share no sampling unit have independent errors. So a total keeps its slopes, as its own
row's total and an outside error, and so does a value from another row. A share of the total, whose
errors mostly cancel, and a growth rate are then bounded as tightly as any ratio.
"""

import re
from collections.abc import Callable
from dataclasses import replace
from typing import Literal

import numpy as np

from foresum.estimate import ranges
from foresum.estimate.gamma import Floats
from foresum.estimate.ranges import Arithmetic, Outside, Range
from foresum.model.plan import Plan
from foresum.sql import Expr

Window = Callable[[list[Floats]], list[Floats]]
"""Runs the window on each of some columns, by group."""


Kind = Literal["total", "counted total", "shift", "moving"]
"""A counted total has a frame of so many rows, and is a total only if no group is missing."""


def kind_of(plan: Plan, node: Expr) -> Kind | None:
    """How a window over an uncertain first argument, and otherwise exact, can be bounded."""
    if node.kind != "window" or plan.having or not node.args:
        return None
    if re.match(r"((lag|lead)\(\{\}(, \{\})?|(first|last)_value\(\{\})\) OVER", node.text):
        return "shift"
    if not re.match(r"(sum|avg)\(\{\}\) OVER", node.text):
        return None
    totals = [f"a{i}" for i, a in enumerate(plan.aggregates) if a.function in ("sum", "count")]
    is_total = node.text.startswith("sum") and node.args[0].sql in totals
    counts_groups = re.search("ROWS|GROUPS", node.text) or plan.grouping_sets
    return "moving" if not is_total else "counted total" if counts_groups else "total"


def holds_own_row(node: Expr) -> bool:
    return not re.search(r"EXCLUDE|AND \{\} PRECEDING|FOLLOWING AND", node.text)


def total(math: Arithmetic, t: int, x: Range, window: Window, is_probed: bool) -> Range:
    """Groups' errors are independent, unless they share blocks: then they may all go one way.

    A row is shown only because a unit of its group was drawn, and its frame may hold little else.
    """
    tally = math.tally
    names = [f"{kind}{t}" for kind in ("up", "down", "upvar", "downvar")]
    powers = {
        name: 2 if is_probed and "var" in name else 1 for name in names if name in tally.moments
    }
    columns = [tally.moments[name] ** (1 / power) for name, power in powers.items()]
    slacks = np.zeros(tally.size) + tally.slack(t)
    value, known, slack, *sums = window([x.value, tally.known[t], slacks, *columns])
    moments = {name: column**p for (name, p), column in zip(powers.items(), sums, strict=True)}
    pooled = ranges.bound_total(known, moments, t, tally.tau[t], math.z, was_found=True)
    is_settled, is_wild = pooled.is_settled & ~np.isnan(value), np.any(x.is_wild)
    low, high = pooled.low - slack, pooled.high + slack
    low, high = np.fmax(low, -np.inf), np.fmin(high, np.inf)
    return Range(value, low, high, is_settled, is_wild=is_wild & (high == np.inf))


def with_own_part(math: Arithmetic, t: int, total: Range, window: Window) -> Range:
    """The total of a frame that holds its own row, with slopes."""
    own, tally = math.tally.covariance(t, t), math.tally
    others = np.maximum(window([own])[0] - own, 0)
    outside = math.outside(Outside(others, np.tile(tally.tau[t, :, None], tally.size)))
    return replace(total, slopes={t: np.ones(tally.size)} | outside)


def shift(math: Arithmetic | None, x: Range, window: Window) -> Range:
    """`math` is given if the groups' errors are independent."""
    (source,) = window([np.arange(len(x.value), dtype=np.float64)])
    is_null, at = np.isnan(source), np.nan_to_num(source).astype(np.intp)
    null = replace(ranges.unknown(np.ones(len(at), np.bool_)), is_null=np.True_).by_group
    parts = {name: np.where(is_null, null[name], part[at]) for name, part in x.by_group.items()}
    plain = replace(x, slopes=None, remainder=0.0, **parts)
    if math is None or x.slopes is None or any(t < 0 for t in x.slopes):
        return plain
    variance, tau = math.spread(x.slopes)
    is_other = ~is_null & (at != np.arange(len(at)))
    remainder = np.where(is_other, np.broadcast_to(x.remainder, len(at))[at], np.inf)
    return replace(
        plain, slopes=math.outside(Outside(variance[at], tau[:, at])), remainder=remainder
    )


def moving(x: Range, window: Window) -> Range:
    unsettled = np.zeros(len(x.value), np.bool_)
    if x.may_be_null[:-1].any():  # it is not known which groups an average would count
        return ranges.opaque(unsettled)
    value, low, high = window([x.value, x.low, x.high])
    low, high = np.fmax(low, -np.inf), np.fmin(high, np.inf)
    return Range(value, low, high, unsettled, is_wild=np.any(x.is_wild) & (high == np.inf))
