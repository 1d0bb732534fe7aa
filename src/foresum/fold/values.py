"""From totals to the `groups` relation. This is the one place where a sum is rounded."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.fold import limbs
from foresum.fold.rollup import group_types, roll_up
from foresum.fold.state import integers, read_limbs
from foresum.fold.variance import covariance, variance
from foresum.model.plan import Aggregate, Plan
from foresum.model.snapshot import Run
from foresum.model.sql.types import decimal_scale
from foresum.scan.columns import QUANTILES, VARIANCES, WEIGHTED, is_inexact

_CHOOSING = ("min", "max", *WEIGHTED)


def groups(engine: Engine, plan: Plan, run: Run) -> pa.Table:
    """The `groups` relation, exact over the run's chunks. Read it through `typed_groups`.

    An average, variance or quantile also has `n{i}`, the number of values in it, and a variance
    or covariance has `m{i}`, their mean.
    """
    totals = roll_up(engine, plan, run.state)
    table = groups_of(plan, totals)
    for i, aggregate in enumerate(plan.aggregates):
        if aggregate.function in ("avg", *VARIANCES, *QUANTILES):
            table = table.append_column(f"n{i}", pa.array(integers(totals, f"n{i}")))
        if aggregate.function in VARIANCES or aggregate.centre:
            mean = replace(aggregate, function="avg", argument_type="DOUBLE", centre=None)
            table = table.append_column(f"m{i}", _value(totals, i, mean))
    return table


def groups_of(plan: Plan, totals: pa.Table, is_transient: bool = False) -> pa.Table:
    """If only DuckDB is to read it, whole sums that fit stay int64, which is read much faster."""
    columns = {name: totals[name] for name in group_types(plan)}
    for i, aggregate in enumerate(plan.aggregates):
        total = (
            read_limbs(totals, f"sum{i}") if is_transient and aggregate.type == "HUGEINT" else {}
        )
        if aggregate.function == "sum" and total.keys() == {0}:
            columns[f"a{i}"] = pa.array(total[0], mask=integers(totals, f"n{i}") == 0)
        else:
            columns[f"a{i}"] = _value(totals, i, aggregate)
    if not plan.listing:
        chosen = (f"a{i}" for i, a in enumerate(plan.aggregates) if a.function in _CHOOSING)
        columns |= {name: _unsigned(columns[name]) for name in (*group_types(plan), *chosen)}
    return pa.table(columns | {"_rows": integers(totals, "_rows")})


def _unsigned(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """A zero's sign would be that of whichever zero was merged first."""
    is_float = pa.types.is_floating(values.type)
    return pc.add(values, pa.scalar(0, values.type)) if is_float else values


def _value(totals: pa.Table, i: int, aggregate: Aggregate) -> pa.Array | pa.ChunkedArray:
    function = aggregate.function
    if function in _CHOOSING:
        return totals[f"min{i}" if function == "min" else f"max{i}"]
    counts = integers(totals, f"n{i}")
    if function in ("count", "count_distinct"):
        has_own = f"own{i}" in totals.column_names
        return pa.array(counts + integers(totals, f"own{i}") if has_own else counts)

    total = read_limbs(totals, f"sum{i}")
    if aggregate.centre:
        values = covariance(
            counts, total, *(read_limbs(totals, f"sum{j}") for j in aggregate.centre)
        )
        infinities = (f"{way}{j}" for j in (i, *aggregate.centre) for way in ("up", "down"))
        is_finite = sum(integers(totals, name) for name in infinities) == 0
        return pa.array(np.where(is_finite, values, np.nan), mask=counts == 0)
    scale = decimal_scale(aggregate.argument_type)
    if function == "sum" and not is_inexact(aggregate):
        exact = limbs.to_decimals(total, scale)
        return exact if counts.all() else pc.if_else(counts > 0, exact, None)

    lost_degrees = int(function == "var_samp")
    if function in VARIANCES:
        values = variance(counts, total, read_limbs(totals, f"sq{i}"), lost_degrees)
    elif function == "avg":
        values = limbs.to_floats(total) / (np.maximum(counts, 1) * 10.0**scale)
    else:
        values = limbs.to_floats(total)
    for _ in range(aggregate.term):
        rounded = limbs.of_floats(-np.nan_to_num(values), np.arange(len(values)), len(values))
        total = limbs.add([limbs.carry(total), rounded])
        values = np.where(np.isfinite(values), limbs.to_floats(total), 0.0)
    if not (aggregate.term or {f"up{i}", f"down{i}"}.isdisjoint(totals.column_names)):
        up, down = integers(totals, f"up{i}") > 0, integers(totals, f"down{i}") > 0
        is_nan = up | down if function in VARIANCES else up & down
        values = np.select([is_nan, up, down], [np.nan, np.inf, -np.inf], values)
    return pa.array(values, mask=counts <= lost_degrees)
