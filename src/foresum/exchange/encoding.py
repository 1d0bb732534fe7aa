"""How rows lie in a part of a piece.

A part is a series of frames. Each frame is a length and then one Arrow record batch, with no
schema, as both ends derive that from the columns' types. The fragments' own SQL has encoded the
types that Arrow would harm.
"""

import struct
from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.table import Column

_LENGTH = struct.Struct("<Q")


def typed(columns: Sequence[Column]) -> str:
    """A select list that gives each column its declared type, on its way out or back in."""
    return ", ".join(f"CAST({quote(c.name)} AS {c.type}) AS {quote(c.name)}" for c in columns)


def schema_of(engine: Engine, columns: Sequence[Column]) -> pa.Schema:
    values = [f"CAST(NULL AS {column.type})" for column in columns]

    def ask(places: list[int]) -> pa.Schema:
        return engine.query(f"SELECT {', '.join(f'{values[p]} AS c{p}' for p in places)}").schema

    fields = engine.recall([f"the Arrow field of {value}" for value in values], ask)
    return pa.schema(field.with_name(c.name) for field, c in zip(fields, columns, strict=True))


def to_frame(batch: pa.RecordBatch) -> tuple[bytes, memoryview]:
    """The frame's two halves, which are not joined, as that would copy the rows again."""
    body = batch.serialize()
    return _LENGTH.pack(body.size), memoryview(body)


def from_frames(
    stretches: Iterable[memoryview], schema: pa.Schema
) -> Iterator[tuple[pa.RecordBatch, int]]:
    """Each batch, with its bytes. It is a view of its stretch, unless it lies across several."""
    waiting: list[memoryview] = []
    lacking = 0
    for stretch in stretches:
        waiting.append(stretch)
        if (lacking := lacking - len(stretch)) > 0:
            continue
        data = memoryview(b"".join(waiting)) if waiting[1:] else stretch
        while (lacking := _LENGTH.size - len(data)) <= 0:
            end = _LENGTH.size + _LENGTH.unpack_from(data)[0]
            if (lacking := end - len(data)) > 0:
                break
            yield pa.ipc.read_record_batch(pa.py_buffer(data[_LENGTH.size : end]), schema), end
            data = data[end:]
        waiting = [data] if data else []
    if waiting:
        raise ValueError("a part of an exchange ends inside a frame")
