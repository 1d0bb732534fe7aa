"""From a run's state to totals, which have one row for each group of the query.

The two differ only under grouping sets, where a key belongs to a group in each set, and where the
state lists values. Those become `n{i}` for a COUNT(DISTINCT) and `max{i}` for a quantile or a
holistic aggregate, so totals are laid out as a state. They still combine, if they share no value of
a group's COUNT(DISTINCT), and no group of the others.
"""

import re
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from foresum import native
from foresum.engine import Engine
from foresum.fold.compact import plain
from foresum.fold.interpolation import between
from foresum.fold.limbs import Integers, array_of
from foresum.fold.numbering import number_groups, number_rows
from foresum.fold.ranks import Ranked, can_rank
from foresum.fold.state import add_up, can_add_up, combine, integers, settled, stack, totals_sql
from foresum.model.plan import Aggregate, Plan
from foresum.scan import from_state, to_state
from foresum.scan.columns import (
    QUANTILES,
    WEIGHTED,
    extreme_types,
    key_types,
    value_numbers,
    value_types,
)

LEAST_RANKED = 300
"""A process that ranks fewer values than this need not load the compiled loops."""


def roll_up(engine: Engine, plan: Plan, state: pa.Table) -> pa.Table:
    if plan.grouping_sets is None and not value_numbers(plan):
        return state if plan.keys or len(state) else combine_totals(engine, plan, [state])
    engine.use_time_zone(plan.time_zone)
    state = stack([state])
    if (totals := by_loops(engine, plan, state, list(value_numbers(plan)))) is not None:
        return totals
    state = stack([settled(state)])
    queries = [_set_sql(plan, state, number, keys) for number, keys in enumerate(_sets(plan))]
    totals = engine.query(" UNION ALL ".join(queries), state=state)
    for i, aggregate in enumerate(plan.aggregates):
        if aggregate.function in QUANTILES:
            low, high, part = (totals[f"{stem}{i}"] for stem in ("max", "high", "part"))
            found = between(engine, aggregate.type, low, high, part.to_numpy())
            totals = totals.set_column(totals.column_names.index(f"max{i}"), f"max{i}", found)
            totals = totals.drop_columns([f"high{i}", f"part{i}"])
    return totals


def by_loops(
    engine: Engine, plan: Plan, rows: pa.Table, valued: Sequence[int], ends: Sequence[int] = ()
) -> pa.Table | None:
    """The totals of a state or a section, with those of these aggregates of its values.

    None for a quantile of few rows, or for types that are left to DuckDB. A quantile's rows may
    repeat.
    """
    values = {i: f"d{value_numbers(plan)[i]}" for i in valued}
    ranked = [name for i, name in values.items() if plan.aggregates[i].function in QUANTILES]
    kinds = key_types(plan) | {name: value_types(plan)[name] for name in values.values()}
    is_worthwhile = len(rows) >= LEAST_RANKED and native.is_ready() if ranked else len(rows)
    if not (is_worthwhile and can_add_up(rows, kinds, extreme_types(plan))):
        return None
    if any(plan.aggregates[i].formula for i in valued):
        return None
    if not all(can_rank(plain(rows[name][:0])) for name in ranked):
        return None
    listed = [name for name in rows.column_names if re.fullmatch(r"[kdw]\d+", name)]
    keys, parts = rows.select(list(key_types(plan))).combine_chunks(), []
    for number, members in enumerate(_sets(plan)):
        is_whole = len(members) == len(plan.keys)
        chosen, groups = number_groups(keys.select(members), len(rows), ends if is_whole else ())
        columns = {
            name: plain(
                keys[name].take(chosen if place in members else pa.nulls(len(chosen), "i8"))
            )
            for place, name in enumerate(keys.column_names)
        }
        if plan.grouping_sets is not None:
            columns["_set"] = np.full(len(chosen), number, np.int32)
        columns |= add_up(rows.drop_columns(listed), groups, len(chosen))
        for name in dict.fromkeys(values.values()):
            own = [i for i in valued if values[i] == name]
            pairs = rows.select([n for n in listed if n[0] != "k" and n[1:] == name[1:]])
            pairs = pairs.append_column("group", pa.array(groups))
            pairs = pairs.filter(pairs[name].is_valid()) if pairs[name].null_count else pairs
            columns |= _of_values(engine, plan, own, pairs, len(chosen), is_whole)
        parts.append(pa.table(columns))
    return stack(parts)


def _of_values(
    engine: Engine, plan: Plan, own: list[int], pairs: pa.Table, count: int, are_unique: bool
) -> dict[str, Integers | pa.ChunkedArray]:
    """The columns of these aggregates, which share the values in `pairs`."""
    j, groups, columns, ranked = value_numbers(plan)[own[0]], array_of(pairs["group"]), {}, None
    for i in own:
        aggregate = plan.aggregates[i]
        if aggregate.function not in QUANTILES:
            is_settled = are_unique or not len(pairs)
            firsts = slice(None) if is_settled else number_rows([pairs["group"], pairs[f"d{j}"]])[0]
            columns[f"n{i}"] = np.bincount(groups[firsts], minlength=count)
            continue
        ranked = ranked or Ranked(plain(pairs[f"d{j}"]), integers(pairs, f"w{j}"), groups, count)
        *ends, parts = ranked.neighbours(aggregate)
        found = pa.table(ends, ["low", "high"])
        if aggregate.type == "DOUBLE" and not pa.types.is_decimal(found["low"].type):
            found = found.cast(pa.schema(dict.fromkeys(found.column_names, "f8")), safe=False)
        else:
            found = engine.query(f"SELECT CAST(COLUMNS(*) AS {aggregate.type}) FROM t", t=found)
        columns[f"max{i}"] = between(engine, aggregate.type, found[0], found[1], parts)
        columns[f"n{i}"] = ranked.totals
    return columns


def _sets(plan: Plan) -> tuple[tuple[int, ...], ...]:
    return plan.grouping_sets or (tuple(range(len(plan.keys))),)


def combine_totals(engine: Engine, plan: Plan, totals: list[pa.Table]) -> pa.Table:
    engine.use_time_zone(plan.time_zone)
    return combine(engine, stack(totals), group_types(plan), total_extremes(plan))


def total_extremes(plan: Plan) -> dict[str, str]:
    """The columns of totals that combine as a minimum or maximum, with their types."""
    ranked = {f"max{i}": a.type for i, a in enumerate(plan.aggregates) if a.function in WEIGHTED}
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
            low, high, part = _neighbours_sql(aggregate, value, j)
            select += [f"{low} AS max{i}", f"{high} AS high{i}", f"{part} AS part{i}"]
            select.append(f"coalesce(sum(w{j})::BIGINT, 0) AS n{i}")
        elif aggregate.formula:
            copies = f"OVER (PARTITION BY {', '.join([*keys, f'd{j}'])})"
            ranks[f"times{j}"] = f"sum(w{j}) {copies}::BIGINT"
            ranks[f"first{j}"] = f"row_number() {copies} = 1 AND d{j} IS NOT NULL"
            call = aggregate.holistic_sql(value, f"times{j}", f" FILTER (WHERE first{j})")
            select.append(f"{to_state(call, aggregate.type)} AS max{i}")
        else:
            are_unique = len(keys) == len(plan.keys)
            select.append(f"count({'' if are_unique else 'DISTINCT '}d{j}) AS n{i}")
    ranked = ", ".join(["*", *(f"{sql} AS {name}" for name, sql in ranks.items())])
    grouping = ", ".join(keys) or "()"
    return f"SELECT {', '.join(select)} FROM (SELECT {ranked} FROM state) GROUP BY {grouping}"


def _neighbours_sql(aggregate: Aggregate, value: str, j: int) -> tuple[str, str, str]:
    """The values on each side of a quantile, from each value's count, and how far between it is."""

    def at(rank: str) -> str:
        found = from_state(f"min(CASE WHEN upto{j} > {rank} THEN {value} END)", aggregate.type)
        return to_state(found, aggregate.type)

    if aggregate.function == "quantile_disc":
        low = at(f"greatest(ceil(total{j} * '{aggregate.quantile}'::DECIMAL(19, 18)), 1) - 1")
        return low, low, "0::DOUBLE"
    rank = f"((total{j} - 1) * '{aggregate.quantile}'::DOUBLE)"
    part = f"coalesce(max(CASE WHEN total{j} > 0 THEN {rank} - floor({rank}) END), 0)"
    return at(f"floor({rank})"), at(f"ceil({rank})"), part
