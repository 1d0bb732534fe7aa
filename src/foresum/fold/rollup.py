"""From a run's state to totals, which have one row for each group of the query.

The two differ only under grouping sets, where a key belongs to a group in each set, and where the
state lists values. Those become `n{i}` for a COUNT(DISTINCT) and `max{i}` for a quantile, so
totals are laid out as a state. They still combine, if no value of a group's COUNT(DISTINCT), and
no group's quantile, is shared between them.
"""

import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.state import combine, stack, totals_sql
from foresum.model.plan import Aggregate, Plan
from foresum.model.types import decimal_scale
from foresum.scan import from_state, to_state
from foresum.scan.columns import QUANTILES, extreme_types, key_types, value_numbers, value_types


def roll_up(engine: Engine, plan: Plan, state: pa.Table) -> pa.Table:
    if plan.grouping_sets is None and not value_numbers(plan):
        return state if plan.keys or len(state) else combine_totals(engine, plan, [state])
    engine.use_time_zone(plan.time_zone)
    state = stack([state])
    sets = plan.grouping_sets or (tuple(range(len(plan.keys))),)
    queries = [_set_sql(plan, state, number, keys) for number, keys in enumerate(sets)]
    return engine.query(" UNION ALL ".join(queries), state=state)


def combine_totals(engine: Engine, plan: Plan, totals: list[pa.Table]) -> pa.Table:
    engine.use_time_zone(plan.time_zone)
    return combine(engine, stack(totals), group_types(plan), total_extremes(plan))


def total_extremes(plan: Plan) -> dict[str, str]:
    """The columns of totals that combine as a minimum or maximum, with their types."""
    ranked = {f"max{i}": a.type for i, a in enumerate(plan.aggregates) if a.function in QUANTILES}
    return extreme_types(plan) | ranked


def group_types(plan: Plan) -> dict[str, str]:
    """The columns that name a group, with their types."""
    return key_types(plan) | ({} if plan.grouping_sets is None else {"_set": "INTEGER"})


def _set_sql(plan: Plan, state: pa.Table, number: int, members: tuple[int, ...]) -> str:
    keys = [f"k{i}" for i in members]
    select = [
        f"{name if name in keys else to_state(f'NULL::{kind}', kind)} AS {name}"
        for name, kind in key_types(plan).items()
    ]
    if plan.grouping_sets is not None:
        select.append(f"{number} AS _set")
    select += totals_sql(state, key_types(plan) | value_types(plan), extreme_types(plan))

    group = f"PARTITION BY {', '.join(keys)}" if keys else ""
    ranks: dict[str, str] = {}
    for i, j in value_numbers(plan).items():
        aggregate = plan.aggregates[i]
        value = from_state(f"d{j}", aggregate.argument_type)
        if aggregate.function in QUANTILES:
            running = f"{group} ORDER BY {value} ROWS UNBOUNDED PRECEDING"
            ranks[f"upto{j}"] = f"sum(w{j}) OVER ({running})::BIGINT"
            ranks[f"total{j}"] = f"sum(w{j}) OVER ({group})::BIGINT"
            quantile = from_state(_quantile_sql(aggregate, value, j), aggregate.type)
            select.append(f"{to_state(quantile, aggregate.type)} AS max{i}")
            select.append(f"coalesce(sum(w{j})::BIGINT, 0) AS n{i}")
        else:
            are_unique = len(keys) == len(plan.keys)
            select.append(f"count({'' if are_unique else 'DISTINCT '}d{j}) AS n{i}")
    ranked = ", ".join(["*", *(f"{sql} AS {name}" for name, sql in ranks.items())])
    grouping = ", ".join(keys) or "()"
    return f"SELECT {', '.join(select)} FROM (SELECT {ranked} FROM state) GROUP BY {grouping}"


def _quantile_sql(aggregate: Aggregate, value: str, j: int) -> str:
    """DuckDB's quantile, from each value's count instead of a list of them all."""

    def at(rank: str) -> str:
        return f"min({value}) FILTER (WHERE upto{j} > {rank})"

    if aggregate.function == "quantile_disc":
        return at(f"greatest(ceil(total{j} * '{aggregate.quantile}'::DECIMAL(19, 18)), 1) - 1")
    rank = f"((total{j} - 1) * '{aggregate.quantile}'::DOUBLE)"
    low, high, part = at(f"floor({rank})"), at(f"ceil({rank})"), f"max({rank} - floor({rank}))"
    low, high = from_state(low, aggregate.type), from_state(high, aggregate.type)
    between = from_state(_between_sql(low, high, part, aggregate.type), aggregate.type)
    return f"CASE WHEN {low} = {high} THEN {low} ELSE {between} END"


def _between_sql(low: str, high: str, part: str, kind: str) -> str:
    """The value `part` of the way from `low` to `high`, rounded as DuckDB rounds that type."""
    if kind == "TIMESTAMP_NS":
        step = f"round((epoch_ns({high}) - epoch_ns({low})) * {part})::BIGINT"
        return f"make_timestamp_ns(epoch_ns({low}) + {step})"
    if kind.startswith("TIME"):
        step = f"round((epoch_us({high}) - epoch_us({low})) * {part})::BIGINT"
        return f"{low} + to_microseconds({step})"
    if not kind.startswith("DECIMAL"):
        return f"{low} * (1 - {part}) + {high} * {part}"
    low, high = (f"replace({end}::VARCHAR, '.', '')::HUGEINT" for end in (low, high))
    if int(kind.removeprefix("DECIMAL(").partition(",")[0]) > 18:
        digits = f"{low} + trunc(({high} - {low}) * {part})::HUGEINT"
    else:
        digits = f"trunc({_between_sql(low, high, part, 'DOUBLE')})::HUGEINT"
    scale, size = decimal_scale(kind), f"abs({digits})"
    whole, fraction = (f"({size} {sign} {10**scale}::HUGEINT)::VARCHAR" for sign in ("//", "%"))
    return f"if({digits} < 0, '-', '') || {whole} || '.' || lpad({fraction}, {scale}, '0')"
