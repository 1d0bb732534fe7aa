"""Runs: made from a raw scan, and merged only while their chunks are disjoint."""

from collections.abc import Sequence

import pyarrow as pa

from foresum.engine import Engine
from foresum.fold import doubles, limbs
from foresum.fold.limbs import Floats, Integers
from foresum.fold.state import combine, limb_columns, narrow, stack
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Held
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.scan import to_state
from foresum.scan.columns import (
    WEIGHTED,
    extreme_types,
    first_rows_sql,
    is_inexact,
    key_types,
    value_numbers,
    value_types,
)

LEAST_NARROWED = 200
"""Fewer rows would spare less than the passes cost."""


def empty(engine: Engine, plan: Plan) -> Run:
    """The run over no chunks."""
    types = key_types(plan) | value_types(plan) | extreme_types(plan) | {"_rows": "BIGINT"}
    for i, j in value_numbers(plan).items():
        if plan.aggregates[i].function in WEIGHTED:
            types[f"w{j}"] = "BIGINT"
    nulls = [f"{to_state(f'NULL::{kind}', kind)} AS {name}" for name, kind in types.items()]
    engine.use_time_zone(plan.time_zone)
    sql = f"SELECT {', '.join(nulls)} LIMIT 0"
    return Run(ChunkSet(), engine.recall([sql], lambda _: [engine.query(sql)])[0])


def run_of(engine: Engine, plan: Plan, chunks: ChunkSet, raw: pa.Table) -> Run:
    """The run of what `scan.scan` gave for exactly `chunks`."""
    return Run(chunks, state_of(plan, raw))


def state_of(plan: Plan, raw: pa.Table) -> pa.Table:
    """The raw table's rows, one for one, with the columns of a state."""
    columns = {}
    for name, column in zip(raw.column_names, raw.columns, strict=True):
        if name.startswith(("_rows", "n", "w")):
            columns[name] = column.fill_null(0) if column.null_count else column
        elif ":" in name or not name.startswith(("sum", "var")):
            columns[name] = column
    if not len(raw):
        return pa.table(columns)
    for i, aggregate in enumerate(plan.aggregates):
        if f"var{i}" in raw.column_names:
            values = raw[f"var{i}"]
            is_listed = pa.types.is_nested(values.type)
            columns |= (
                _listed_columns(i, values.combine_chunks(), with_squares=True)
                if is_listed
                else {f"root{i}": _floats(values)}
            )
        elif f"sum{i}" in raw.column_names:
            sums = raw[f"sum{i}"]
            if pa.types.is_struct(sums.type):
                columns |= _pieced_columns(i, sums.combine_chunks())
                continue
            if aggregate.function == "sum" and sums.null_count:
                columns[f"n{i}"] = sums.is_valid().cast(pa.int8())
            if is_inexact(aggregate):
                columns[f"term{i}"] = _floats(sums)
            else:
                columns |= limb_columns(f"sum{i}", limbs.of_exact(sums))
    return pa.table(columns)


def merge(engine: Engine, plan: Plan, runs: list[Run]) -> Run:
    """One run over all their chunks. Raises ValueError if any chunk would count twice."""
    if not runs:
        return empty(engine, plan)
    chunks = disjoint_union(runs)
    states = [run.state for run in runs if len(run.state)] or [runs[0].state]
    return Run(chunks, states[0] if len(states) == 1 else combined(engine, plan, states))


def narrowed(plan: Plan, run: Run) -> Run:
    """The same run in about a third of the bytes, to be sent."""
    if len(run.state) < LEAST_NARROWED or plan.listing:
        return run
    return Run(
        run.chunks, narrow(run.state, key_types(plan) | value_types(plan) | extreme_types(plan))
    )


def disjoint_union(runs: Sequence[Run | Held]) -> ChunkSet:
    """Raises ValueError if any chunk would count twice."""
    chunks = ChunkSet.union(ChunkSet(), *(run.chunks for run in runs))
    if len(chunks) != sum(len(run.chunks) for run in runs):
        raise ValueError("runs that share a chunk cannot be merged")
    return chunks


def combined(engine: Engine, plan: Plan, states: list[pa.Table]) -> pa.Table:
    engine.use_time_zone(plan.time_zone)
    if plan.listing:
        return _first_rows(engine, plan, stack(states))
    return combine(engine, stack(states), key_types(plan) | value_types(plan), extreme_types(plan))


def _first_rows(engine: Engine, plan: Plan, rows: pa.Table) -> pa.Table:
    if plan.listing is None or plan.listing.most is None or len(rows) <= plan.listing.most:
        return rows
    numbered = rows.append_column("_row", pa.arange(0, len(rows)))
    sql = f"SELECT _row FROM _numbered {first_rows_sql(plan)}"
    return rows.take(engine.query(sql, _numbered=numbered)[0])


def _floats(column: pa.ChunkedArray) -> Floats:
    return limbs.array_of(column.fill_null(0.0) if column.null_count else column)


def _pieced_columns(i: int, sums: pa.StructArray) -> dict[str, Integers]:
    """From exact sums of doubles, in the pieces that `scan.columns` describes."""
    pieces = dict(zip(sums.type.names, sums.flatten(), strict=True))
    rest = pieces.pop("rest")
    terms = [limbs.scaled(limbs.of_exact(pa.chunked_array([p])), int(e)) for e, p in pieces.items()]
    columns = limb_columns(f"sum{i}", limbs.shrink(limbs.add(terms)))
    for name, limb in _listed_columns(i, rest, with_squares=False).items():
        columns[name] = columns.get(name, 0) + limb
    return columns


def _listed_columns(i: int, lists: pa.ListArray, *, with_squares: bool) -> dict[str, Integers]:
    values, owners = _floats(pa.chunked_array([lists.flatten()])), lists.value_parent_indices()
    return doubles.added(i, values, owners.to_numpy(), len(lists), with_squares=with_squares)
