"""What an excerpt must have to serve an aggregate.

The aggregate's argument must be a column, or be that column or null, as `CASE WHEN won THEN user_id
END` is. The excerpt must then hold the other columns that pick its rows and their groups, but not
those of the query's other aggregates. Columns are found in the plan's text, which may find too
many but never too few.
"""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.model.plan import Aggregate, Plan
from foresum.model.sql.types import INTEGERS
from foresum.model.synopses.excerpt import KEY, Extremes, KeySample, Use
from foresum.model.synopses.synopsis import Pack
from foresum.sql import Expr, read_expressions
from foresum.sql.expressions.expression import NULL
from foresum.synopses.bids import Inquiry
from foresum.synopses.excerpts.keys import hash_check
from foresum.synopses.excerpts.rounding import is_only_compared

FUNCTIONS = ("count_distinct", "min", "max")
_MATCHES = "=", "<>", "IN", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"
_TEXTS = "VARCHAR", "UUID"


class Need(NamedTuple):
    use: Use
    filter: str | None
    """The aggregate's own, and whatever else makes its argument null."""


class Excerpt(NamedTuple):
    """One that serves some of a plan's aggregates."""

    view: KeySample | Extremes
    packs: list[Pack]
    aggregates: tuple[int, ...]


def excerpts_for(kind: type[KeySample | Extremes], inquiry: Inquiry) -> list[Excerpt]:
    synopsis = inquiry.synopsis
    views = {name: view for name, view in synopsis.views.items() if isinstance(view, kind)}
    views = {name: view for name, view in views.items() if _is_current(inquiry.engine, view)}
    needs = needs_of(inquiry.engine, inquiry.plan) if views else {}
    return [
        Excerpt(view, synopsis.packs_of(name), own)
        for name, view in views.items()
        if (own := tuple(i for i, need in needs.items() if serves(view, need.use)))
    ]


def _is_current(engine: Engine, view: KeySample | Extremes) -> bool:
    return isinstance(view, Extremes) or view.hashing.check == hash_check(engine)


def serves(view: KeySample | Extremes, use: Use) -> bool:
    columns = {column.name for column in view.columns} - (set(view.rounded) - set(use.compared))
    return (use.function, use.column) == view.subject and columns.issuperset(use.others)


def needs_of(engine: Engine, plan: Plan) -> dict[int, Need]:
    """By aggregate, for those that an excerpt could serve."""
    needs = {}
    for i, aggregate in enumerate(plan.aggregates if plan.outer is None else ()):
        if aggregate.function in FUNCTIONS and (found := _column_of(engine, plan, aggregate)):
            column, *conditions = found
            conditions += [aggregate.filter] if aggregate.filter else []
            only = " AND ".join(f"({condition})" for condition in conditions)
            where = _where(plan, column)
            if aggregate.function == "count_distinct":
                where = by_keys(engine, where, column, aggregate.argument_type, lambda _: "0")
            texts = [where, plan.joins, only, *(key.sql for key in plan.keys)]
            others = tuple(sorted(c for c in plan.columns if any(_sql(c) in t for t in texts)))
            compared = tuple(c for c in others if is_only_compared(_sql(c), " ".join(texts)))
            use = Use(aggregate.function, column, others, compared)  # type: ignore[arg-type]
            needs[i] = Need(use, only or None)
    return needs


def narrowed(plan: Plan, needs: dict[int, Need], function: str, argument: str) -> Plan:
    """The plan's rows and groups, with just these aggregates, in their order, of `argument`.

    They are all of one column. Its null rows count for none of them, and may be missing.
    """
    (column,) = {need.use.column for need in needs.values()}
    aggregates = tuple(
        replace(plan.aggregates[i], function=function, argument=argument, filter=need.filter)
        for i, need in needs.items()
    )
    columns = tuple(sorted({name for need in needs.values() for name in need.use.others}))
    return replace(plan, columns=columns, filter=_where(plan, column), aggregates=aggregates)


def by_keys(engine: Engine, where: str, name: str, kind: str, key: Callable[[str], str]) -> str:
    """Gives the filter with each match of that id against constants made on their keys instead.

    A key sample stores no ids, and jobs often leave out a placeholder, as in `user_id <> 0`.
    """
    if _sql(name) not in where:
        return where

    def is_constant(x: Expr) -> bool:
        if (x.kind, x.text) == ("cast", kind):
            return is_constant(x.args[0])
        return x.is_whole if kind in INTEGERS else kind in _TEXTS and x.string is not None

    def rewritten(x: Expr) -> Expr:
        if x.kind == "operator" and x.text in _MATCHES and x.args[0].sql == _sql(name):
            if all(map(is_constant, x.args[1:])):
                keys = (key(f"TRY_CAST({item.sql} AS {kind})") for item in x.args[1:])
                return Expr(x.kind, x.text, tuple(Expr("literal", k) for k in (_sql(KEY), *keys)))
            return x
        return x.map(rewritten)

    return rewritten(read_expressions(engine, [where])[0]).sql


def _sql(column: str) -> str:
    return f"t.{quote(column)}"


def _where(plan: Plan, column: str) -> str:
    """The filter, for rows in which the column has a value."""
    where = plan.filter or "true"
    is_in_text = any(_sql(column) in text for text in where.split("'")[1::2])
    return where if is_in_text else where.replace(f"({_sql(column)} IS NULL)", "false")


def _column_of(engine: Engine, plan: Plan, aggregate: Aggregate) -> list[str] | None:
    """The column, and then the conditions under which the argument has its value."""
    if name := next((c for c in plan.columns if _sql(c) == aggregate.argument), None):
        return [name]
    (tree,) = read_expressions(engine, [aggregate.argument])
    return _guarded_column(tree)


def _guarded_column(x: Expr) -> list[str] | None:
    if x.is_column():
        return [x.text]
    if (x.kind, x.text) in (("operator", "CASE"), ("call", "if")) and x.args[2:] == (NULL,):
        inner = _guarded_column(x.args[1])
        return inner and [*inner, x.args[0].sql]
    if (x.kind, x.text) == ("call", "nullif"):
        inner = _guarded_column(x.args[0])
        return inner and [*inner, f"{x.sql} IS NOT NULL"]
    return None
