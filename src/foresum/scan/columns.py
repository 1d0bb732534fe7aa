"""The columns of a raw partial aggregate, and how values cross from DuckDB to Arrow and back.

A raw table has a row for each group, with `k0`, `k1`, ... (the keys), `_rows`, and for
aggregate i those of `n{i}` (values counted), `sum{i}`, `var{i}`, `min{i}` and `max{i}` that its
function needs.

No sum is ever rounded. `sum{i}` is an integer, a decimal, one row's double, or a sum of doubles in
pieces: a struct of whole numbers, each named for the power of two that it counts, and `rest`, a
list of the values that they cannot hold. `var{i}` is one row's double, or a list of them. Or either
comes as a state has it (see `fold.state`): as limbs `sum{i}:{p}` and `sq{i}:{p}`, with `n{i}`
unless it equals `_rows`, and `up{i}` and `down{i}` if need be.

COUNT(DISTINCT), quantiles and holistic aggregates need the values themselves, so each such argument
is one more key, `d{j}`, and `w{j}` counts the rows with that value where that matters. With
several, a row has a value for only one of them, and only those of `d0` carry the other aggregates.
"""

import re

from msgspec.structs import replace

from foresum.model.plan import Aggregate, Plan
from foresum.sql.expressions.read import sort_key

QUANTILES = ("quantile_cont", "quantile_disc")
WEIGHTED = (*QUANTILES, "holistic")
"""These need each value of a group, and how often it occurs."""
VARIANCES = ("var_pop", "var_samp")

_LOST = r"ENUM\((?:'[^']*'|, )*\)|BIT|BIGNUM|UHUGEINT|TIME WITH TIME ZONE"
_LOST_IN_ARROW = re.compile(rf'("[^"]*")|\b(?:{_LOST})(?=$|[,)\[])')
"""One of those types, at any depth, or else a member's name in quotes."""


def to_state(sql: str, kind: str) -> str:
    """A value of type `kind`, in a form that Arrow holds without loss."""
    held = _LOST_IN_ARROW.sub(lambda found: found[1] or "VARCHAR", kind)
    return sql if held == kind else f"CAST({sql} AS {held})"


def from_state(sql: str, kind: str) -> str:
    """The value that `to_state` was given."""
    return f"CAST({sql} AS {kind})"


def first_rows_sql(plan: Plan) -> str:
    """The clauses that keep only the rows that a listing needs, of a relation with its keys."""
    if plan.listing is None or plan.listing.most is None:
        return ""
    typed = {name: from_state(name, kind) for name, kind in key_types(plan).items()}
    terms = [sort_key(replace(term, sql=typed[term.sql])) for term in plan.listing.order]
    return f"ORDER BY {', '.join([*terms, *typed.values()])} LIMIT {plan.listing.most}"


def filtered(sql: str, condition: str | None) -> str:
    """An aggregate's argument, as null where its FILTER fails."""
    return f"CASE WHEN {condition} THEN {sql} END" if condition else f"({sql})"


def is_inexact(aggregate: Aggregate) -> bool:
    """Whether DuckDB adds it up in floating point."""
    if aggregate.function in ("sum", "avg"):
        return aggregate.argument_type in ("FLOAT", "DOUBLE", "UHUGEINT")
    return aggregate.function in VARIANCES


def counts_every_row(aggregate: Aggregate) -> bool:
    """Whether its count is `_rows`, so that it has no `n{i}`."""
    return aggregate.argument == "1" and aggregate.filter is None


def value_numbers(plan: Plan) -> dict[int, int]:
    """For each aggregate i that needs its argument's values, the j of its `d{j}`."""
    seen: dict[tuple[str, str | None], int] = {}
    return {
        i: seen.setdefault((aggregate.argument, aggregate.filter), len(seen))
        for i, aggregate in enumerate(plan.aggregates)
        if aggregate.function in ("count_distinct", *WEIGHTED)
    }


def key_types(plan: Plan) -> dict[str, str]:
    """The query's own keys, by column."""
    return {f"k{i}": key.type for i, key in enumerate(plan.keys)}


def value_types(plan: Plan) -> dict[str, str]:
    """The further keys, by column."""
    return {f"d{j}": plan.aggregates[i].argument_type for i, j in value_numbers(plan).items()}


def extreme_types(plan: Plan) -> dict[str, str]:
    """The minima and maxima, by column."""
    return {
        f"{aggregate.function}{i}": aggregate.type
        for i, aggregate in enumerate(plan.aggregates)
        if aggregate.function in ("min", "max")
    }
