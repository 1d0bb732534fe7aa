"""Aggregate whole chunks, in one DuckDB query, into the raw table of `columns`.

The query has two levels. The inner one names each distinct expression over the matching rows
once, and the outer one groups and aggregates those names.

DuckDB rounds as it adds doubles, so each is cut into whole numbers, which it adds exactly. Their
squares would take too many, so a variance's values are listed, and added afterwards.
"""

import re
from collections.abc import Iterator

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.plan import PLACE_BITS, Aggregate, Plan
from foresum.model.rows import Rows
from foresum.model.sql.types import FLOATS
from foresum.model.table import Chunk, Layout
from foresum.scan.columns import (
    VARIANCES,
    WEIGHTED,
    counts_every_row,
    extreme_types,
    filtered,
    first_rows_sql,
    from_state,
    is_inexact,
    key_types,
    to_state,
    value_numbers,
    value_types,
)
from foresum.scan.source import ChunkSource
from foresum.sql.pruning.listing import cut_off

_COLUMN = re.compile(r'\w+\."[^"]*"')
_NUMBERED = "(SELECT *, row_number() OVER () AS _weight FROM {})"
"""No table has a column of that name."""
_FEW_MATCHES = 2**20


def aggregate(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    chunks: list[Chunk],
    lookups: dict[str, pa.Table],
    source: ChunkSource,
) -> pa.Table:
    """The raw table of `chunks`."""
    engine.use_time_zone(plan.time_zone)
    if plan.listing and plan.listing.is_by_place and chunks[1:]:
        parts = [aggregate(engine, plan, layout, [chunk], lookups, source) for chunk in chunks]
        return pa.concat_tables(parts).sort_by("k0")[: plan.listing.most]
    with source.open(engine, layout, chunks, plan.columns) as rows:
        plan = cut_off(engine, plan, rows, lookups)
        relation = _needed(engine, plan, rows, lookups)
        return engine.query(raw_sql(plan, relation), **rows.tables, **lookups)


def _needed(engine: Engine, plan: Plan, rows: Rows, lookups: dict[str, pa.Table]) -> str:
    """The rows or, for a join under an unordered LIMIT, enough of the first of them to fill it."""
    if not (plan.joins and plan.listing and plan.listing.is_by_place and plan.listing.most):
        return rows.sql
    most, enough, tried = plan.listing.most, "", rows.sql
    while True:
        some = f"SELECT t._weight {plan.rows(_NUMBERED.format(tried))} LIMIT {most}"
        sql = f"SELECT count(*), coalesce(max(_weight), 0) FROM ({some})"
        count, last = (c[0].as_py() for c in engine.query(sql, **rows.tables, **lookups).columns)
        if count == most or not enough:
            enough, tried = (f"(FROM {rows.sql} LIMIT {n})" for n in (last, last // 2))
        if count < most or last * plan.fanout <= _FEW_MATCHES:
            return enough


def aggregate_table(
    engine: Engine, plan: Plan, table: pa.Table, lookups: dict[str, pa.Table]
) -> pa.Table:
    """The raw table of rows that are in memory."""
    engine.use_time_zone(plan.time_zone)
    return engine.query(raw_sql(plan, "_rows_in_memory"), _rows_in_memory=table, **lookups)


def stream_rows(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    chunk: Chunk,
    lookups: dict[str, pa.Table],
    source: ChunkSource,
    length: int,
    first_block: int = 0,
) -> Iterator[pa.Table]:
    """The chunk's raw table in pieces, with a row for each matching row.

    For a chunk with nearly as many groups as rows, grouping is most of the cost and saves little.
    Such a row has a value for every `d{j}`. The pieces count only if the last is reached.
    """
    engine.use_time_zone(plan.time_zone)
    blocks = (lambda _, count: range(first_block, count)) if first_block else None
    with source.open(engine, layout, [chunk], plan.columns, blocks) as rows:
        yield from engine.stream(_rows_sql(plan, rows.sql), length, **rows.tables, **lookups)


def _rows_sql(plan: Plan, relation: str) -> str:
    """A listing with no order takes a chunk's first rows, and so stops reading at its limit."""
    if plan.joins and plan.listing and plan.listing.is_by_place:
        return _joined_in_place(plan, relation)
    sql = f"SELECT {_row_sql(plan)} {plan.rows(relation)}"
    if plan.listing is None or plan.listing.most is None:
        return sql
    if plan.listing.order:
        return f"SELECT * FROM ({sql}) {first_rows_sql(plan)}"
    return f"{sql} LIMIT {plan.listing.most}"


def _joined_in_place(plan: Plan, relation: str) -> str:
    """DuckDB's joins do not keep the order of the rows, so their places are given after a sort."""
    assert plan.listing
    values = [from_state(name, kind) for name, kind in key_types(plan).items()][1:]
    places = {"_weight": "t._weight"} | {f"_item{i}": x for i, x in enumerate(plan.listing.items)}
    order, own = ", ".join([*places, *values, "k0"]), ", ".join(places)
    named = ", ".join(f"{sql} AS {name}" for name, sql in places.items())
    rows = f"SELECT {_row_sql(plan)}, {named} {plan.rows(_NUMBERED.format(relation))}"
    if plan.listing.most is not None:
        rows = f"FROM ({rows}) ORDER BY {order} LIMIT {plan.listing.most}"
    place = f"(k0 >> {PLACE_BITS} << {PLACE_BITS}) + row_number() OVER (ORDER BY {order})"
    return f"FROM (SELECT * EXCLUDE ({own}) REPLACE ({place} AS k0) FROM ({rows})) ORDER BY k0"


def _row_sql(plan: Plan) -> str:
    columns = {f"k{i}": to_state(key.sql, key.type) for i, key in enumerate(plan.keys)}
    columns["_rows"] = "1::TINYINT"
    numbers = value_numbers(plan)
    for i, each in enumerate(plan.aggregates):
        function, value = each.function, filtered(each.argument, each.filter)
        is_counted = f"({value} IS NOT NULL)::TINYINT"
        if function in ("count", "avg", *VARIANCES) and not counts_every_row(each):
            columns[f"n{i}"] = is_counted
        if function in ("sum", "avg"):
            columns[f"sum{i}"] = f"CAST({value} AS {_sum_type(each.argument_type)})"
        if function in VARIANCES:
            columns[f"var{i}"] = f"CAST({value} AS DOUBLE)"
        if function in ("min", "max"):
            columns[f"{function}{i}"] = to_state(value, each.type)
        if i in numbers:
            columns[f"d{numbers[i]}"] = to_state(value, each.argument_type)
        if function in WEIGHTED:
            columns[f"w{numbers[i]}"] = is_counted
    return ", ".join(f"{sql} AS {name}" for name, sql in columns.items())


def _sum_type(kind: str) -> str:
    if kind.startswith("DECIMAL"):
        return kind
    if kind in (*FLOATS, "UHUGEINT"):
        return "DOUBLE"
    return "HUGEINT" if kind in ("UBIGINT", "HUGEINT") else "BIGINT"


def raw_sql(plan: Plan, relation: str) -> str:
    """The query for the raw table of a relation's rows."""
    if plan.listing:
        return _rows_sql(plan, relation)
    inputs = _Inputs()
    keys = {f"k{i}": key.sql for i, key in enumerate(plan.keys)}
    values: dict[str, str] = {}
    weights: dict[str, str] = {}
    for i, j in value_numbers(plan).items():
        aggregate = plan.aggregates[i]
        values[f"d{j}"] = filtered(aggregate.argument, aggregate.filter)
        if aggregate.function in WEIGHTED:
            weights[f"w{j}"] = f"CASE WHEN d{j} IS NULL THEN 0 ELSE count(*) END"

    totals = {"_rows": "count(*)"}
    for i, aggregate in enumerate(plan.aggregates):
        totals |= {f"{name}{i}": sql for name, sql in _partials(aggregate, inputs)}
    if len(values) > 1:
        totals = {n: f"CASE WHEN grouping(d0) = 0 THEN {sql} END" for n, sql in totals.items()}
        sets = ", ".join(f"({', '.join([*keys, value])})" for value in values)
        grouping = f"GROUPING SETS ({sets})"
    else:
        grouping = ", ".join([*keys, *values]) or "()"

    types = key_types(plan) | value_types(plan)
    outer = [f"{to_state(name, kind)} AS {name}" for name, kind in types.items()]
    for name, kind in extreme_types(plan).items():
        totals[name] = to_state(totals[name], kind)
    outer += [f"{sql} AS {name}" for name, sql in (totals | weights).items()]
    inner = [f"{sql} AS {name}" for name, sql in (keys | values).items()]
    inner += [f"{sql} AS {name}" for sql, name in inputs.items()]
    return (
        f"SELECT {', '.join(outer)} FROM (SELECT {', '.join(inner) or 1} {plan.rows(relation)}) "
        f"GROUP BY {grouping}"
    )


class _Inputs(dict[str, str]):
    """The name of each expression in the inner query, given when it is first asked for."""

    def __missing__(self, sql: str) -> str:
        return self.setdefault(sql, f"x{len(self)}")


def _partials(aggregate: Aggregate, inputs: _Inputs) -> Iterator[tuple[str, str]]:
    """The stem of each column that the aggregate needs, with its SQL."""

    def call(function: str, cast: str = "", factor: str = "") -> str:
        """A CASE spares the rows that the filter excludes. FILTER alone would evaluate them."""
        argument = aggregate.argument
        value = f"CAST({argument} AS {cast})" if cast else argument
        if not _COLUMN.fullmatch(argument):
            value = filtered(value, aggregate.filter)
        only = f" FILTER (WHERE {inputs[aggregate.filter]})" if aggregate.filter else ""
        return f"{function}({inputs[value]}{factor}){only}"

    function = aggregate.function
    if function == "max" and aggregate.type in FLOATS:
        # DuckDB would take a bare column's maximum from the footer, as the NaN that it may omit.
        yield function, call(function, factor=" * 1")
    elif function in ("min", "max"):
        yield function, call(function)
    is_counted = function in ("count", "avg") or is_inexact(aggregate)
    if is_counted and not counts_every_row(aggregate):
        is_tally = aggregate.argument == "1"  # count_if is the quicker
        yield (
            "n",
            f"count_if({inputs[str(aggregate.filter)]})::BIGINT" if is_tally else call("count"),
        )
    if function in VARIANCES:
        yield "var", call("list", "DOUBLE")
    elif is_inexact(aggregate):
        yield "sum", _float_sum_sql(aggregate, inputs)
    elif function in ("sum", "avg"):
        yield "sum", call("sum")


def _float_sum_sql(aggregate: Aggregate, inputs: _Inputs) -> str:
    """The pieces of an exact sum. Three of 62 bits hold any double from 2^-72 to 2^62."""
    value = filtered(f"CAST({aggregate.argument} AS DOUBLE)", aggregate.filter)
    fits = f"abs({value}) BETWEEN {2.0**-72!r} AND {2.0**62!r}"
    left = held = inputs[f"CASE WHEN {fits} THEN {value} ELSE 0 END"]
    fields = []
    for exponent in (0, -62, -124):
        fields.append(f"'{exponent}': sum(trunc({left})::BIGINT)")
        left = f"(({left} - trunc({left})) * {2.0**62!r})"
    rest = f"list({inputs[value]}) FILTER (WHERE {inputs[value]} != {held})"
    return f"{{{', '.join(fields)}, 'rest': {rest}}}"
