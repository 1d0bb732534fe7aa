"""What a plan's rows can be in each chunk, proved from summaries alone.

Nothing here looks at a sample, so these limits also hold for the rows that no sample saw.
They take two calls to DuckDB for most plans, however many chunks there are.

Building samples sharpens the summaries. That must not decide whether a query fails, so a condition
that may raise an error prunes only by the files' footers, or where it was tried on every value.
"""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.plan import Plan
from foresum.model.shortcuts import PRUNING
from foresum.model.sql.types import is_numeric
from foresum.model.synopses.synopsis import Recipe
from foresum.model.table import Layout
from foresum.sql.expressions.expression import conjoin, conjuncts
from foresum.sql.expressions.fallible import partition
from foresum.sql.expressions.read import read_expressions
from foresum.sql.pruning import span
from foresum.sql.pruning.infer import Inference, simplify, tests
from foresum.sql.pruning.probe import probe
from foresum.sql.pruning.span import Flags, Floats, Span
from foresum.sql.pruning.summary import Summaries

_LEAST_SQUARABLE = 1e-140
"""Smaller values would seem to have no variance, so no sample may bound them."""


class Limits(NamedTuple):
    """Each array is by chunk, and each list by aggregate.

    A row counts for an aggregate if it passes WHERE and the FILTER and its argument is not null.
    The argument of a count is taken as 1. An end is infinite where it is not known, or where the
    argument may be NaN or is no number. Where no row counts, the ends are 0 and the weight 1.
    """

    pruned: Flags
    """Proved to hold no matching row."""
    row_weight: Floats
    """The least weight of a matching row."""
    possible: list[Flags]
    """Whether any row may count."""
    low: list[Floats]
    high: list[Floats]
    weight: list[Floats]
    """The least weight of a row that counts."""
    up: list[Floats]
    down: list[Floats]
    """The most that one row of the table can add, and take away, over its weight."""
    skipping: list[Flags]
    """Whether any matching row may not count."""


def prune(
    engine: Engine, plan: Plan, layout: Layout, summaries: pa.Table, footers: pa.Table | None = None
) -> Flags:
    """By chunk, whether it is proved to hold no matching row."""
    return limits(engine, replace(plan, aggregates=()), layout, summaries, None, footers).pruned


@np.errstate(all="ignore")
def limits(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    summaries: pa.Table,
    recipe: Recipe | None,
    footers: pa.Table | None = None,
    heaviest: Floats | None = None,
) -> Limits:
    """`footers` are the summaries that the table has without samples, if those are other.

    With `heaviest`, by chunk, the limits need hold only for rows that weigh no more.
    """
    if not PRUNING.applies_to(plan):
        return _no_limits(plan, len(summaries))
    texts = [text for a in plan.aggregates for text in (a.filter or "true", a.argument)]
    written = read_expressions(engine, [plan.filter or "true", *texts])
    where, *rest = map(simplify, written)
    filters, arguments = rest[::2], rest[1::2]
    asked = [test for condition in (where, *filters) for test in tests(condition, (True,))]
    asked += [test for argument in arguments for test in tests(argument)]
    known = Summaries(layout, summaries)
    ranges = {sql: (low, high) for sql, low, high in plan.lookup_ranges}
    inference = Inference(known, recipe, probe(engine, known, asked, plan.time_zone), ranges)
    if heaviest is not None:
        inference.keep_to(heaviest)
    matching = inference.assume(where, True, inference.all_rows)
    pruned = np.isinf(matching.weight)
    safe, fallible = partition(conjuncts(written[0]), known.types)
    if fallible and footers is not None and footers is not summaries and pruned.any():
        reached = inference.assume(simplify(conjoin(safe)), True, inference.all_rows)
        whole = [(condition, True) for condition in fallible]
        for may_pass in probe(engine, known, whole, plan.time_zone, ends=False).values():
            reached = reached.only(may_pass)
        pruned = np.isinf(reached.weight) | prune(engine, plan, layout, footers)
        matching = matching.only(~pruned)
    weight = np.where(np.isinf(matching.weight), 1.0, matching.weight)
    result = Limits(pruned, weight, [], [], [], [], [], [], [])
    for aggregate, condition, argument in zip(plan.aggregates, filters, arguments, strict=True):
        x = inference.value(argument, inference.assume(condition, True, matching))
        result.skipping.append((x.nullable | bool(aggregate.filter)) & ~pruned)
        if aggregate.function in ("count", "count_distinct"):
            x = span.between(1, 1, x.weight, False)
        elif not is_numeric(aggregate.argument_type):
            x = span.unknown(x.weight)
        _append(result, x, plan.fanout)
    return result


def _no_limits(plan: Plan, chunks: int) -> Limits:
    result = Limits(np.zeros(chunks, bool), np.ones(chunks), [], [], [], [], [], [], [])
    for _ in plan.aggregates:
        result.skipping.append(np.ones(chunks, bool))
        _append(result, span.unknown(result.row_weight), plan.fanout)
    return result


def _append(result: Limits, x: Span, fanout: int) -> None:
    possible = np.isfinite(x.weight)
    result.possible.append(possible)
    result.weight.append(np.where(possible, x.weight, 1.0))
    if 0 < np.maximum(-x.low, x.high)[possible].max(initial=0) < _LEAST_SQUARABLE:
        x = x._replace(up=x.up + np.inf, down=x.down + np.inf)
    ends = (x.low, x.high, x.up * fanout, x.down * fanout)
    for lists, end in zip((result.low, result.high, result.up, result.down), ends, strict=True):
        lists.append(np.where(possible, end, 0.0))
