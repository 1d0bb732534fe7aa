"""Summaries, as `Synopsis.summaries` lays them out, moved from one list of columns to another."""

from collections.abc import Sequence

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.model.sql.types import FLOATS
from foresum.model.table import Column
from foresum.tables.conversion import given_column
from foresum.tables.schema import is_ordered, keeps_order

MOST_RUNS = 8


def of_nothing() -> pa.Table:
    """Of no chunks and no columns."""
    return pa.table(dict.fromkeys(("rows", "blocks", "block_rows"), pa.array([], pa.int64())))


def convert(
    engine: Engine,
    summaries: pa.Table,
    before: Sequence[Column],
    after: Sequence[Column],
    is_text: bool,
) -> pa.Table:
    """Renumber and cast. A column that `before` lacks is null in every row."""
    known = set(summaries.column_names)
    old = {column.name.lower(): (j, column.type) for j, column in enumerate(before)}

    def carried(name: str) -> str:
        return name if name in known else "NULL"

    outputs = [f'"{name}"::BIGINT AS "{name}"' for name in ("rows", "blocks", "block_rows")]
    for i, column in enumerate(after):
        j, kind = old.get(column.name.lower(), (None, ""))
        nulls, size = ('"rows"', "0") if j is None else (carried(f"nulls{j}"), carried(f"bytes{j}"))
        if column.type == "VARCHAR" and kind not in ("", "VARCHAR"):
            nulls = "NULL"  # as text, "NA" is a value
        if column.type == "VARCHAR" and is_text:
            outputs.append(f"{carried(f'odd{j}')}::VARCHAR AS odd{i}")
        if column.type in FLOATS:
            nan = carried(f"nan{j}") if kind in FLOATS else "NULL" if kind == "VARCHAR" else "false"
            outputs.append(f"{nan}::BOOLEAN AS nan{i}")
        outputs += [f"{nulls}::BIGINT AS nulls{i}", f"{size}::BIGINT AS bytes{i}"]
        if is_ordered(column.type):
            is_kept = keeps_order(engine, kind, column.type)
            for end in ("min", "max"):
                value = carried(f"{end}{j}") if is_kept else "NULL"
                outputs.append(f"TRY_CAST({value} AS {column.type}) AS {end}{i}")
    return engine.query(f"SELECT {', '.join(outputs)} FROM summaries", summaries=summaries)


def with_folders(
    engine: Engine,
    summaries: pa.Table,
    by_folder: dict[Column, pa.Table],
    columns: Sequence[Column],
) -> pa.Table:
    """A folder's value is the value of every row below it."""
    numbers = {column.name.lower(): i for i, column in enumerate(columns)}
    for key, values in by_folder.items():
        i = numbers[key.name.lower()]
        value = given_column(columns[i].type)
        changes = {
            f"min{i}": f"{value}::{columns[i].type}",
            f"max{i}": f"{value}::{columns[i].type}",
            f"nulls{i}": f'if({value} IS NULL, "rows", 0)',
            f"bytes{i}": "0",
        }
        kept = [name for name in changes if name in summaries.column_names]  # not all have ranges
        replaced = ", ".join(f"if(given, {changes[old]}, {old}) AS {old}" for old in kept)
        summaries = engine.query(
            f"SELECT s.* REPLACE ({replaced}) FROM s POSITIONAL JOIN f", s=summaries, f=values
        )
    return summaries


def rows_at(summaries: pa.Table, places: npt.NDArray[np.intp]) -> pa.Table:
    """The rows at these rising places. A few long runs are not copied."""
    runs = np.split(places, np.flatnonzero(np.diff(places) != 1) + 1)
    if len(runs) <= MOST_RUNS:
        return pa.concat_tables(
            summaries.slice(run[0] if len(run) else 0, len(run)) for run in runs
        )
    start, taken = 0, []
    for batch in summaries.to_batches():  # `take` on the whole would first copy it into one
        inside = places[(start <= places) & (places < start + len(batch))]
        taken.append(batch.take(inside - start))
        start += len(batch)
    return pa.Table.from_batches(taken)


def shares(summaries: pa.Table, count: int) -> tuple[float, ...]:
    """Each column's share of the stored bytes."""
    sizes = [pc.sum(summaries[f"bytes{i}"]).as_py() or 0 for i in range(count)]
    total = max(1, sum(sizes))
    return tuple(size / total for size in sizes)
