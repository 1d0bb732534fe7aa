"""Bounds for windows over the groups, where keys alone decide what each one looks at.

DuckDB runs the very same window, on other columns. A sum of totals is a total too, so summing their
moments bounds it, unseen groups included. Any other window depends on which groups exist, and is
bounded only when it is proved that none is missing: LAG then picks a group's range, and a moving
sum or average acts on the ends of the ranges.
"""

import re
from collections.abc import Callable
from typing import Literal

import numpy as np

from foresum.estimate import ranges
from foresum.estimate.gamma import Floats
from foresum.estimate.ranges import Arithmetic, Range
from foresum.model.plan import Plan
from foresum.sql import Expr

Window = Callable[[list[Floats]], list[Floats]]
"""Runs the window on each of some columns, by group."""


def kind_of(plan: Plan, node: Expr) -> Literal["total", "shift", "moving"] | None:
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
    return "total" if is_total and not counts_groups else "moving"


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
    value, known, *sums = window([x.value, tally.known[t], *columns])
    moments = {name: column**p for (name, p), column in zip(powers.items(), sums, strict=True)}
    pooled = ranges.bound_total(known, moments, t, tally.tau[t], math.z, was_found=True)
    return Range(value, pooled.low, pooled.high, pooled.is_settled & ~np.isnan(value))


def shift(x: Range, window: Window) -> Range:
    (source,) = window([np.arange(len(x.value), dtype=np.float64)])
    is_null, at = np.isnan(source), np.nan_to_num(source).astype(np.intp)
    value, low, high = (np.where(is_null, np.nan, part[at]) for part in (x.value, x.low, x.high))
    return Range(value, np.fmax(low, -np.inf), np.fmin(high, np.inf), is_null | x.is_settled[at])


def moving(x: Range, window: Window) -> Range:
    unsettled = np.zeros(len(x.value), np.bool_)
    if np.isnan(x.value[:-1]).any():  # it is not known which groups an average would count
        return ranges.unknown(unsettled)
    value, low, high = window([x.value, x.low, x.high])
    return Range(value, np.fmax(low, -np.inf), np.fmin(high, np.inf), unsettled)
