"""A raw table in pieces that are not grouped, for state that is nearly as long as the table.

With no further keys, a piece has a row for each matching row. With some, it is they that are long.
The groups are then aggregated into one piece, which has no `d{j}`. The other pieces have the keys
and one `d{j}`, for each row where that is not null, and no `_rows`.

A key with few values that is not an integer comes with a dictionary. A chunk is taken in spans of
row groups, each given whole or not at all, so that DuckDB can go on from where the kernel declines.
"""

from collections.abc import Generator, Iterable, Iterator
from contextlib import suppress

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.plan import Plan
from foresum.model.table import Chunk, Layout
from foresum.scan import decode
from foresum.scan.decode import Numbering, ParquetChunk, Texts, Unsupported, Vector, to_arrow
from foresum.scan.decode.vector import counting, take
from foresum.scan.kernel.aggregation import Aggregation, key_fields
from foresum.scan.kernel.program import SCANS_OFF, Field, Program, programs_of
from foresum.scan.kernel.rows import Batch, Rows, batch_of
from foresum.scan.source import ChunkSource
from foresum.tables.relation import ROW_NUMBER, hides

SPAN_ROWS = 2_000_000
FEW_VALUES = 1000

Piece = dict[str, Vector]


def list_rows(
    engine: Engine, plan: Plan, layout: Layout, chunk: Chunk, source: ChunkSource
) -> Generator[pa.Table, None, int | None]:
    """Returns the first row group that is left for DuckDB, if any is."""
    is_divisible = not hides(layout.shapes[chunk.shape].columns, ROW_NUMBER)
    if not (is_divisible and decode.can_read(layout, chunk, plan.columns)):
        return 0
    cache, done = programs_of(engine), 0
    if not (program := cache.find([plan], layout)[0]):
        return 0
    with suppress(Unsupported):
        with decode.open_chunk(source, layout, chunk, plan.columns, cache.texts) as file:
            for span in _spans(file):
                batches = (batch_of(file, groups) for groups in span)
                yield from _pieces(program, batches, cache.texts)
                done = span[-1][-1] + 1
        return None
    program.scans_off = SCANS_OFF
    return done


def _spans(file: ParquetChunk) -> Iterator[list[list[int]]]:
    batches = list(file.batches())
    length = max(1, len(batches) * SPAN_ROWS // max(sum(file.rows), 1))
    return (batches[start : start + length] for start in range(0, len(batches), length))


def _pieces(program: Program, span: Iterable[Batch], texts: Texts) -> list[pa.Table]:
    keys = key_fields(program)
    groups = Aggregation((), tuple(key.node for key in program.keys))
    groups.want(program.measures)
    pieces: list[Piece] = []
    tables = []
    for batch in span:
        if rows := Rows(batch).meeting(program.conditions):
            piece = {name: rows.value(key.node) for name, key in keys.items()}
            if not program.values:
                pieces.append(piece)
                tables.append(_measures(program, rows, texts))
                continue
            groups.add(rows)
            for j, value in enumerate(program.values):
                pieces.append(_present(piece | {f"d{j}": rows.value(value.node)}, f"d{j}"))
                count = len(pieces[-1][f"d{j}"].codes)
                tables.append({f"w{j}": _ones(count)} if j in program.weighted else {})
    fields = keys | {f"d{j}": value for j, value in enumerate(program.values)}
    for name, field in fields.items():
        own = [
            (piece[name], table)
            for piece, table in zip(pieces, tables, strict=True)
            if name in piece
        ]
        arrays = _arrays([vector for vector, _ in own], field, texts, may_encode=name in keys)
        for (_, table), array in zip(own, arrays, strict=True):
            table[name] = array
    if program.values:
        tables.append(groups.columns(keys, program.measures, texts))
    return [pa.table({n: table[n] for n in fields if n in table} | table) for table in tables]


def _measures(program: Program, rows: Rows, texts: Texts) -> dict[str, pa.Array]:
    columns = {"_rows": _ones(rows.count)}
    for i, function, argument in program.measures:
        vector = rows.value(argument.node)
        if function in ("min", "max"):
            columns[f"{function}{i}"] = to_arrow(vector, argument.type, texts)
            continue
        if function == "squares":
            columns[f"var{i}"] = columns.pop(f"sum{i}")
            continue
        if vector.has_nulls:
            columns[f"n{i}"] = pa.array((vector.codes != 0).view(np.int8))
        if function != "count":
            columns[f"sum{i}"] = pa.array(vector.by_row()[1:])
    return columns


def _present(piece: Piece, name: str) -> Piece:
    if not piece[name].has_nulls:
        return piece
    rows = np.flatnonzero(piece[name].codes != 0).astype(np.uint32)
    piece = {each: vector.take(rows) for each, vector in piece.items()}
    return piece | {name: piece[name]._replace(has_nulls=False)}


def _arrays(vectors: list[Vector], field: Field, texts: Texts, may_encode: bool) -> list[pa.Array]:
    """With one dictionary, or none."""
    is_narrow = pa.types.is_integer(field.type) or pa.types.is_boolean(field.type)
    if may_encode and not is_narrow and all(map(_has_few_values, vectors)):
        numbering = Numbering()
        tables = [numbering.number(vector.whole_values()[1:]) for vector in vectors]
        tables = [np.append(np.uint32(1), table) - 1 for table in tables]
        if len(numbering) <= FEW_VALUES:
            values = numbering.values.view(np.float64 if pa.types.is_floating(field.type) else "i8")
            entries = Vector(counting(len(numbering))[1:], values, False)
            dictionary = to_arrow(entries, field.type, texts)
            return [
                pa.DictionaryArray.from_arrays(
                    take(table, vector.codes).astype(np.int16),
                    dictionary,
                    vector.codes == 0 if vector.has_nulls else None,
                    safe=False,
                )
                for vector, table in zip(vectors, tables, strict=True)
            ]
    return [to_arrow(vector, field.type, texts) for vector in vectors]


def _has_few_values(vector: Vector) -> bool:
    """By the look of its first ones."""
    if len(vector.values) <= 8 * FEW_VALUES:
        return True
    return int(Numbering().number(vector.whole_values()[: 8 * FEW_VALUES]).max()) < FEW_VALUES


def _ones(count: int) -> pa.Array:
    return pa.array(np.ones(count, np.int8))
