"""Whether a query that stages could answer is better run as a graph of fragments.

A stage's result passes through the coordinator, which is slow for a row for each user. Only a query
that no early answer would serve sooner is moved, and only for keys that are too many for a rollup.
"""

from collections.abc import Sequence
from contextlib import suppress
from math import inf, sqrt

import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.compiler import TableFacts, lookup_facts, plan_query
from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.plan import Plan
from foresum.model.sql.types import INTEGERS
from foresum.model.table import Table
from foresum.planner.composite.graphs import most_values
from foresum.planner.composite.scripts import Question, StagePlan
from foresum.sql import read_expressions
from foresum.sql.expressions.expression import BETWEEN, TRUE, Expr
from foresum.sql.pruning.summary import Summaries

LEAST_ROWS = 2_000_000
MOST_PASSED_ROWS = 2**26
"""More cannot pass through a coordinator."""
WIDE_BYTES = 5
"""A column that takes more for each row has many values. A dictionary's codes take under half."""
_RANGES = "<", "<=", ">", ">=", BETWEEN
_ARITHMETIC = "+", "-", "*", "/", "//", "%"
_PLAIN_KINDS = "name", "field", "literal", "cast", "try_cast"
RANGE_KEEPS = 0.5
UNIQUE_BYTES = 7.5
"""Integers that take more hardly repeat within a row group, so other groups have other values."""
LEAST_IDS, ID_BYTES = 100_000, 0.5
"""Integers are taken for serial ids if they span so many values, and each row stores so much."""


def has_bulky_result(
    engine: Engine, stage_plan: StagePlan, tables: Sequence[Table], lookup_bytes: int
) -> bool:
    """Whether some stage is likely to hand on millions of groups, for no early answer.

    There is none either if a later stage needs those groups, and they cannot fit in a lookup, or
    would take longer to pass on than the whole query takes as fragments.
    """
    if not stage_plan.plans:
        return False
    (stages, rest, *_), last = stage_plan.script, stage_plan.plans[-1]
    is_early = stage_plan.early and (rest is not None or last.outer is None)
    # Listed rows come in the order of their files, which fragments do not keep.
    is_listed = any(plan.listing for plan in stage_plan.plans)
    needed = {name for stage in stages for name in stage.lookups}
    by_name = {table.name: table for table in tables}
    for stage, plan in zip(stages, stage_plan.plans, strict=True):
        if plan is not last or rest is not None or last.outer is not None:
            # With nothing to lose, a filter is not trusted to keep few rows.
            judged = plan if is_early or is_listed or plan.steps[1:] else replace(plan, filter=None)
            size = _key_bytes(engine, judged, table := by_name[plan.table], lookup_bytes)
            is_sure = size and not (is_listed or _ranges_in(_filter_of(engine, plan)))
            is_most = is_sure and _is_most_of_the_work(table, size, by_name[last.table])
            is_in_the_way = stage.name in needed and (size > lookup_bytes or is_most)
            if size and (not (is_early or is_listed) or is_in_the_way):
                return True
    return False


def _is_most_of_the_work(table: Table, size: float, last: Table) -> bool:
    """Whether to pass on so many keys takes longer than all that an early answer could spare."""
    likely = size * sqrt(pc.sum(table.summaries["blocks"]).as_py())
    return bool(likely > 8 * LEAST_ROWS and table.sizes.sum() >= last.sizes.sum())


def is_copied_by_fragments(stage_plan: StagePlan) -> bool:
    """Whether a COPY need not run these stages first, to write the rows that they would give.

    Fragments give the same rows for one plain aggregation. And only they can list any number.
    """
    listings = [plan.listing for plan in stage_plan.plans if plan.listing]
    if any(each.is_by_place for each in listings) or stage_plan.script.minds_order:
        return False
    if any(plan.has_windows for plan in stage_plan.plans):
        return False
    is_plain = stage_plan.script.rest is None
    return is_plain or any(each.most is None or each.most > MOST_PASSED_ROWS for each in listings)


def has_many_groups(engine: Engine, plan: Plan, table: Table) -> bool:
    return _key_bytes(engine, plan, table, 0) > 0


def can_be_graph(engine: Engine, question: Question) -> bool:
    tables = {name: lookup_facts(rows) for name, rows in question.lookups.items()}
    for name, layout in question.layouts.items():
        tables[name] = TableFacts(layout.columns, LEAST_ROWS, is_large=True)
    with suppress(QueryError):
        graph = plan_query(question.request, tables, question.submitted)
        return not any(fragment.last_resort for fragment in graph.fragments)
    return False


def _filter_of(engine: Engine, plan: Plan) -> Expr:
    return read_expressions(engine, [plan.filter])[0] if plan.filter else TRUE


def _ranges_in(condition: Expr) -> int:
    return sum(p.kind in ("operator", "form") and p.text in _RANGES for p in condition.walk())


def _keeps_many(condition: Expr) -> bool:
    """Only ranges, `<>` and `IS NOT NULL` are taken to, and only of columns and their sums."""
    match condition.kind, condition.text, condition.args:
        case "operator", "NOT", (test,) if test.text == "IS NULL":
            return test.args[0].is_column()
        case "operator", "AND" | "OR" | "NOT", parts:
            return all(map(_keeps_many, parts))
        case "operator" | "form", symbol, sides if symbol in (*_RANGES, "<>"):
            values = (part for side in sides for part in side.walk())
            return all(p.kind in _PLAIN_KINDS or p.text in _ARITHMETIC for p in values)
    return condition.kind == "literal"


def _key_bytes(engine: Engine, plan: Plan, table: Table, lookup_bytes: int) -> float:
    """At least what the values of a key take, if the plan keeps many. Otherwise 0."""
    if plan.having or plan.qualify or plan.is_cut or plan.joins:
        return 0
    condition = _filter_of(engine, plan)
    known, keys = Summaries(table.layout, table.summaries), {key.sql for key in plan.keys}
    rows = known.rows.sum()
    kept = rows * RANGE_KEEPS ** _ranges_in(condition)
    if not (_keeps_many(condition) and kept >= LEAST_IDS):
        return 0
    names = [name for name in known.types if f"t.{quote(name)}" in keys]
    if plan.steps[1:]:  # Its groups stay on workers, and the scan's kernel is quicker for numbers.
        names = [name for name in names if known.types[name] == "VARCHAR" and kept >= LEAST_ROWS]
    size = max((_values_bytes(known, name, kept, lookup_bytes) for name in names), default=0)
    return size if kept >= LEAST_ROWS or size > lookup_bytes else 0


def _values_bytes(known: Summaries, name: str, kept: float, lookup_bytes: int) -> float:
    """A low guess at the bytes of a column's values in so many rows, or 0 if they are few."""
    at, rows = known.name("bytes", name), known.rows.sum()
    stored, size = (pc.sum(known.table[at]).as_py() or 0) if at else 0, 0.0
    if stored > WIDE_BYTES * rows:
        blocks = pc.sum(known.table["blocks"]).as_py()
        is_unique = known.types[name] in INTEGERS and stored > UNIQUE_BYTES * rows
        size = min(stored * kept / rows, stored / blocks * (8 * sqrt(blocks) if is_unique else 1))
    ids = most_values(known, name) or inf
    if stored > ID_BYTES * rows and LEAST_IDS <= ids <= 4 * rows:
        spanned = 8 * min(kept, ids / 2)
        return max(min(size, 8 * ids), spanned * (spanned > min(lookup_bytes, 8 * LEAST_ROWS)))
    return size
