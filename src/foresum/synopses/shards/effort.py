"""What a read of one shard should take, judged from the catalog alone.

The figures order jobs on the workers until a shard has been measured, and `EXPLAIN` prices them.
journal/design/jobs/predicting-cost.md says how the constants were fitted.
"""

import re
from collections.abc import Collection, Sequence
from math import inf, prod, sqrt
from typing import NamedTuple

import pyarrow.compute as pc

from foresum.fold import race_of
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.sql.types import FLOATS, INTEGERS, is_moment
from foresum.model.synopses.shards import Design, Shards, Span
from foresum.model.table import Column
from foresum.scan.kernel.formulas import Formula
from foresum.sql.expressions.expression import column
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.shards.segments.forms import minute_of
from foresum.synopses.shards.segments.machine import LEAF_ROWS
from foresum.synopses.shards.segments.programs import program_of
from foresum.synopses.shards.segments.tabulating import MOST_VALUES, is_by_minute

LEAF_SKEW, ROW_SKEW = 0.55, 0.25
"""Filters favour common values. One that should meet 1/n of the leaves, or of the rows in a leaf,
is taken to meet that share to these powers."""
TIME_SHARE, FILTERED_SHARE = 0.05, 0.1
"""So much is read of a time, of which most jobs want the day or hour, and of a column that only
aggregates with a FILTER use."""
TAIL_SHARE = 0.4
"""A filter that asks for values above some number is taken to keep this share of the rows. They lie
in nearly every block, so it spares no bytes."""
ROW_BYTES, MOST_TESTED = 0.15, 1.0
"""These are read of each row that is met: for the leaf's bounds, and at most to test a column."""
KEY_SHARE = 0.85
COLUMN_CPU, KEPT_CPU, GROUP_CPU = 1e-9, 1e-8, 5e-8
"""For each value that is used, each that is kept to be counted or sorted, and each group."""
RACED_CPU = 1.2e-8
"""For each group by the shards' own key under a top N, as a shard sends only its best."""
DECODED_CPU, TEXT_KEY_CPU = 6e-8, 3e-8
"""For each row that the loop leaves to DuckDB, and each whose key is a text that the plan uses."""
USUAL_VALUES, USUAL_PERIODS = 1000, 100
"""A column that the summaries do not tell of has so many values, and any other key so many."""
KEPT_VALUES = ("count_distinct", "quantile_cont", "quantile_disc", "holistic")
_TAIL = re.compile(r" >=? [1-9]")


class Effort(NamedTuple):
    rows: float
    """Those of the leaves that the filter meets."""
    size: float
    cpu: float


def effort_of(
    plan: Plan,
    summaries: Summaries,
    shards: Shards,
    spans: Sequence[Span],
    chunks: ChunkSet,
    named: Collection[str],
) -> Effort:
    """The filter asks for particular values of the `named` columns."""
    count, key = shards.sharding.count, shards.sharding.key
    names = {column("t", name).sql: name for name in plan.columns}
    rows = sum(s.rows * _share_of(s, chunks, named) * share_met(s, count, named) for s in spans)
    has_tail = _TAIL.search(plan.filter or "") and " OR " not in (plan.filter or "")
    met, tail = rows / count, TAIL_SHARE if has_tail else 1.0
    rows = met * tail

    def values(name: str | None) -> float:
        if name is None:
            return USUAL_PERIODS
        return max(rows, 1.0) if key and name == key.name else _values(summaries, name)

    kept = rows * prod(map(values, named)) ** -ROW_SKEW
    keys = [names.get(each.sql) for each in plan.keys]
    *others, widest = sorted([1.0, *(values(name) for name in keys if name not in named)])
    groups = min(kept, widest * sqrt(prod(others)))  # keys are seldom independent
    group_cpu = RACED_CPU if key and key.name in keys and race_of(plan) else GROUP_CPU
    size = met * ROW_BYTES * bool(names)
    cpu = len(spans) * costs.SEGMENT_CPU + rows * costs.SHARD_ROW_CPU + groups * group_cpu
    keepers = (each for each in plan.aggregates if each.function in KEPT_VALUES)
    cpu += kept * KEPT_CPU * max((FILTERED_SHARE if a.filter else 1.0 for a in keepers), default=0)
    cpu += kept * TEXT_KEY_CPU * bool(key and key.type == "VARCHAR" and key.name in plan.columns)
    widths, first = _widths(shards.design, key), max(sorted(named), key=values, default=None)
    for sql, name in names.items():
        used, width = kept * _share_used(plan, sql), widths.get(name, 1.0)
        tested = (met if name == first else kept / tail) * min(width, MOST_TESTED)
        tested *= sql in (plan.filter or "")
        size, cpu = size + max(tested, used / tail * width), cpu + used * COLUMN_CPU
    return Effort(rows, size, cpu)


def decoding_cpu(program: bytes, rows: float, summaries: Summaries) -> float:
    """Gives what so many rows cost besides, if the loop cannot run the whole of their plan."""
    if not program:
        return 0.0
    own = program_of(program)
    formulas = *own.conditions, *own.keys, *own.values, *(each.argument for each in own.measures)
    is_whole = own.is_whole and all(_has_tables(each, summaries) for each in formulas)
    return 0.0 if is_whole else rows * DECODED_CPU


def testing_size(plan: Plan, program: bytes, shards: Shards, summaries: Summaries) -> float:
    """Gives the further bytes of each row for conditions that no leaf's bounds can settle."""
    names = set[str]()
    for each in program_of(program).conditions:
        is_spread = len(each.columns) > 1 and each.kind != "Junction"
        if is_spread or _has_remainder(each) or not _has_tables(each, summaries):
            names.update(each.columns)
    usual, whole = (_widths(shards.design, shards.sharding.key, x) for x in (TIME_SHARE, 1.0))
    used = (usual.get(name, 1.0) * _share_used(plan, column("t", name).sql) for name in names)
    return sum(whole.get(name, 1.0) for name in names) - sum(used)


def _has_remainder(x: Formula) -> bool:
    return (x.kind == "Divide" and x.details[1]) or any(map(_has_remainder, x.args))


def _has_tables(x: Formula, summaries: Summaries) -> bool:
    """The loop runs DuckDB's functions only from tables of all their results."""
    if x.kind != "Lookup":
        return all(_has_tables(each, summaries) for each in x.args)
    if len(x.columns) > 1 or (kind := summaries.types.get("".join(x.columns), "")) in FLOATS:
        return False
    if kind in INTEGERS and len(summaries.table):
        span = summaries.span(x.columns[0])
        return not MOST_VALUES <= span.high.max() - span.low.min() < inf
    return not minute_of(kind) or is_by_minute(x)


def keeps_values(plan: Plan) -> bool:
    return any(aggregate.function in KEPT_VALUES for aggregate in plan.aggregates)


def share_met(span: Span, shards: int, named: Collection[str]) -> float:
    """Guesses the share of a span's leaves that hold the values which the filter names."""
    leaves = max(1.0, span.rows / shards / LEAF_ROWS)
    depth = sum(span.order.get(name, 0.0) for name in named) / (sum(span.order.values()) or 1.0)
    return float(leaves ** (-LEAF_SKEW * depth))


def _share_of(span: Span, chunks: ChunkSet, named: Collection[str]) -> float:
    """Chunks that a named value rules out still share leaves with those on both sides of them."""
    own = span.chunks & chunks
    between = span.chunks.rank(own.max()) - span.chunks.rank(own.min()) + 1
    return (between if named else len(own)) / len(span.chunks)


def _share_used(plan: Plan, sql: str) -> float:
    if any(sql in key.sql for key in plan.keys):
        return 1.0
    users = (each for each in plan.aggregates if sql in each.argument)
    return max((FILTERED_SHARE if each.filter else 1.0 for each in users), default=0.0)


def _widths(design: Design, key: Column | None, time_share: float = TIME_SHARE) -> dict[str, float]:
    """A design does not list the key or its most useful column. The key has most of their bytes."""
    known = dict(design.spare)
    rest = max(0.0, design.row_bytes - sum(known.values()))
    if key and known:
        known[key.name], rest = KEY_SHARE * rest, (1 - KEY_SHARE) * rest
    usual = rest / max(1, len(design.columns) - len(known))
    return {
        each.name: known.get(each.name, usual) * (time_share if is_moment(each.type) else 1.0)
        for each in design.columns
    }


def _values(summaries: Summaries, name: str) -> float:
    def count() -> float:
        if summaries.is_complete("values", name):
            return len(pc.list_flatten(summaries.table[summaries.name("values", name)]).unique())
        if summaries.types[name] in INTEGERS and len(summaries.table):
            span = summaries.span(name)
            return min(float(span.high.max() - span.low.min()), 10.0 * USUAL_VALUES)
        return USUAL_VALUES

    return max(1.0, summaries.kept(("usual values", name), count))
