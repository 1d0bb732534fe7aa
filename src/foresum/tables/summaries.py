"""Summaries, as `Synopsis.summaries` lays them out, moved from one list of columns to another."""

import re
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import TableError
from foresum.model.synopsis import Synopsis
from foresum.model.table import Chunk, Column, Layout, Table
from foresum.model.types import FLOATS, is_numeric
from foresum.tables.conversion import DOUBLE_WHOLE, would_round
from foresum.tables.schema import UNTYPED, is_ordered, keeps_order

FIGURES = re.compile(r"\W{0,2}\d[\d\W]*|\d\d?\W[A-Za-z]{3,9}\W\d{2,4}\b.*")


def convert(
    engine: Engine, summaries: pa.Table, before: Sequence[Column], after: Sequence[Column]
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
        changes = {
            f"min{i}": f"value::{columns[i].type}",
            f"max{i}": f"value::{columns[i].type}",
            f"nulls{i}": 'if(value IS NULL, "rows", 0)',
            f"bytes{i}": "0",
        }
        replaced = ", ".join(f"if(given, {new}, {old}) AS {old}" for old, new in changes.items())
        summaries = engine.query(
            f"SELECT s.* REPLACE ({replaced}) FROM s POSITIONAL JOIN f", s=summaries, f=values
        )
    return summaries


def refuse_rounding(layout: Layout, chunks: Sequence[Chunk], summaries: pa.Table) -> None:
    """Refuse long numbers that one file's floats would make DOUBLE, if their ranges show it."""
    for i, column in enumerate(layout.columns):
        if column.type != "DOUBLE" or column.name in layout.stated:
            continue
        name = column.name.lower()
        kinds = [
            next((c.type for c in shape.columns if c.name.lower() == name), "")
            for shape in layout.shapes
        ]
        if not any(is_numeric(kind) for kind in set(kinds) - FLOATS):
            continue
        ends = (summaries[f"{end}{i}"].fill_null(0).to_pylist() for end in ("min", "max"))
        for chunk, low, high in zip(chunks, *ends, strict=True):
            if max(-low, high) >= DOUBLE_WHOLE and kinds[chunk.shape] not in FLOATS:
                floats = (f" and floats in {c.path}" for c in chunks if kinds[c.shape] in FLOATS)
                raise TableError(
                    f"there are long numbers in {chunk.path}{next(floats, '')}: "
                    + would_round(column.name, column.type)
                )


def carry_over(synopsis: Synopsis, before: Table, after: Table) -> Synopsis | None:
    """One version's synopsis, fitted to a later version. Samples have the columns of their time."""
    if before.layout.columns != after.layout.columns:
        return None
    kept = np.flatnonzero(np.isin(before.ids, after.ids))  # these lead, as new ids are higher
    rows = [synopsis.summaries.take(kept), after.summaries.slice(len(kept))]
    return replace(
        synopsis,
        summaries=pa.concat_tables(rows, promote_options="permissive").combine_chunks(),
        packs=[pack for pack in synopsis.packs if pack.chunks.intersect(after.everything)],
    )


def doubts(table: Table) -> list[str]:
    """A warning for each column of text files that is read as text but may not be meant so."""
    found = []
    for i, column in enumerate(table.layout.columns if table.layout.format != "parquet" else ()):
        if column.type != "VARCHAR":
            continue
        kinds = {c.type for s in table.layout.shapes for c in s.columns if c.name == column.name}
        is_typed_elsewhere = bool(kinds - {"VARCHAR", UNTYPED})
        ends = (table.summaries[f"{end}{i}"].to_pylist() for end in ("min", "max"))
        for chunk, low, high in zip(table.chunks, *ends, strict=True):
            if low is not None and (is_typed_elsewhere or any(map(FIGURES.fullmatch, (low, high)))):
                found.append(
                    f"{column.name} is read as text, as its values are not all plain numbers or "
                    f"all ISO dates. In {chunk.path} they run from {low[:40]!r} to {high[:40]!r}"
                )
                break
    return found


def shares(summaries: pa.Table, count: int) -> tuple[float, ...]:
    """Each column's share of the stored bytes."""
    sizes = [int(summaries[f"bytes{i}"].fill_null(0).to_numpy().sum()) for i in range(count)]
    total = max(1, sum(sizes))
    return tuple(size / total for size in sizes)
